//! Decides which payment a transaction is about.

use crate::amount::{CURRENCY_ATTRIBUTE, Decimal};
use crate::element::{Element, trim_white_space};
use crate::grammar::ElementType;
use crate::plain::format_uetr;
use crate::transaction::{NOT_PROVIDED, list_agent_ids};
use crate::{Message, MessageKind};

/// Compares values, so that the spelling of an amount and surrounding white space do not count.
fn has_equal_values(left: &Element, right: &Element) -> bool {
    let has_equal_text = match (
        left.get_attribute(CURRENCY_ATTRIBUTE),
        Decimal::parse_text(&left.text),
    ) {
        (Some(_), Some(amount)) => Some(amount) == Decimal::parse_text(&right.text),
        _ => trim_white_space(&left.text) == trim_white_space(&right.text),
    };
    has_equal_text
        && (&left.name, left.get_plain_attributes(), left.children.len())
            == (
                &right.name,
                right.get_plain_attributes(),
                right.children.len(),
            )
        && (left.children.iter().zip(&right.children))
            .all(|(left, right)| has_equal_values(left, right))
}

fn has_known_children(element: &Element, element_type: Option<&ElementType>) -> bool {
    element_type.is_some_and(|parent| {
        (element.children.iter()).all(|child| parent.find_child(&child.name).is_some())
    })
}

impl Message {
    fn find_uetr(&self, index: usize) -> Option<&str> {
        let element = self.get_element(index);
        element.find_text(self.get_kind().get_identifier_paths(element)[3])
    }

    /// Returns whether no error can have hidden a transaction or changed its reference. Otherwise a corrected
    /// form of this payment may be paid under another id, so it must get no status.
    pub fn has_certain_references(&self) -> bool {
        if self.rejection.is_none() {
            return true;
        }
        let (kind, body) = (self.get_kind(), self.get_document().get_body());
        let body_type = self.get_document().get_type().find_child(&body.name);
        let transaction_type =
            body_type.and_then(|parent| parent.find_child(kind.get_transaction_name()));
        let is_certain = |index| {
            let element = self.get_element(index);
            let has_known_names = has_known_children(element, transaction_type)
                && element.find_element("PmtId").map_or(
                    kind == MessageKind::Return,
                    |identifiers| {
                        has_known_children(
                            identifiers,
                            transaction_type.and_then(|parent| parent.find_child("PmtId")),
                        )
                    },
                );
            match self.find_uetr(index).map(format_uetr) {
                Some(Some(_)) => kind == MessageKind::CreditTransfer || has_known_names,
                Some(None) => false,
                None => has_known_names,
            }
        };
        has_known_children(body, body_type)
            && !self.transactions.is_empty()
            && (0..self.transactions.len()).all(is_certain)
    }

    /// Returns whether transaction `index` has the values of the one of `paid`, whatever their group headers are.
    /// The same UETR may come with another date, whereas another reference may recur in each period.
    pub fn has_same_transaction(&self, index: usize, paid: &Self) -> bool {
        let [own, others] = [self.get_element(index), paid.get_element(0)].map(|element| {
            Vec::from_iter(
                element
                    .children
                    .iter()
                    .filter(|child| child.name != "IntrBkSttlmDt"),
            )
        });
        let has_same_date =
            self.transactions[index].settlement_date == paid.transactions[0].settlement_date;
        (has_same_date || self.find_uetr(index).is_some())
            && own.len() == others.len()
            && own
                .iter()
                .zip(others)
                .all(|(left, right)| has_equal_values(left, right))
    }

    /// Returns the name of an element for which transaction `index` of this pacs.028 states another value than
    /// the one of `paid`.
    pub fn find_contradiction(&self, index: usize, paid: &Self) -> Option<&'static str> {
        let (stated, element) = (self.get_element(index), paid.get_element(0));
        let names = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"];
        let identifiers = names
            .into_iter()
            .zip(paid.get_kind().get_identifier_paths(element))
            .map(|(name, path)| {
                let values = stated.find_text(name).zip(element.find_text(path));
                (
                    name,
                    values.is_some_and(|(stated, value)| {
                        ![value.trim(), NOT_PROVIDED].contains(&stated.trim())
                    }),
                )
            });
        let find_pair = |name| {
            Some((
                stated.find_element("OrgnlTxRef")?.find_element(name)?,
                element.find_element(name)?,
            ))
        };
        let agents = ["DbtrAgt", "CdtrAgt"].map(|name| {
            let ids = find_pair(name).map(|(stated, agent)| [stated, agent].map(list_agent_ids));
            (
                name,
                ids.is_some_and(|[stated, ids]| {
                    !stated.is_empty() && !stated.iter().any(|id| ids.contains(id))
                }),
            )
        });
        let accounts = ["DbtrAcct", "CdtrAcct"].map(|name| {
            let ids = find_pair(name).and_then(|(stated, account)| {
                stated.find_element("Id").zip(account.find_element("Id"))
            });
            (
                name,
                ids.is_some_and(|(stated, id)| !has_equal_values(stated, id)),
            )
        });
        let (own, others) = (&self.transactions[index], &paid.transactions[0]);
        let terms = [
            (
                "IntrBkSttlmAmt",
                own.amount.is_some() && own.amount != others.amount,
            ),
            (
                "IntrBkSttlmDt",
                (own.settlement_date.zip(others.settlement_date))
                    .is_some_and(|(left, right)| left != right),
            ),
        ];
        let mut differences = identifiers.chain(agents).chain(accounts).chain(terms);
        differences.find_map(|(name, is_different)| is_different.then_some(name))
    }
}
