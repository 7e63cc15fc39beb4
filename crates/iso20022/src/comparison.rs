//! Decides which payment a transaction is about.

use delmora_types::Hash;
use jiff::civil::Date;

use crate::amount::Amount;
use crate::canonical::build_canonical;
use crate::element::Element;
use crate::grammar::ElementType;
use crate::plain::format_uetr;
use crate::transaction::{find_identifier, list_agent_ids};
use crate::validation::{parse_date, validate_element};
use crate::{Message, MessageKind};

/// The elements that name a payment, its date and its two members. The gateway compares what they mean.
const NAMING_ELEMENTS: [&str; 10] = [
    "UETR",
    "TxId",
    "EndToEndId",
    "RtrId",
    "OrgnlUETR",
    "OrgnlTxId",
    "OrgnlEndToEndId",
    "IntrBkSttlmDt",
    "InstgAgt",
    "InstdAgt",
];
/// The other elements that a message may state once for all its transactions. A resend may have another group.
const GROUP_ELEMENTS: [&str; 3] = ["PmtTpInf", "OrgnlGrpInf", "RtrRsnInf"];
/// The elements by which a resend with other identifiers is recognized, beside its amount.
const TERM_ELEMENTS: [&str; 7] = [
    "PmtId",
    "RtrId",
    "OrgnlTxId",
    "OrgnlEndToEndId",
    "IntrBkSttlmDt",
    "DbtrAcct",
    "CdtrAcct",
];
/// The original groups of a pacs.028 that are compared with each payment.
const MAX_GROUP_COUNT: usize = 16;

/// What names a transaction. For a return and a pacs.028, the first three are those of the original payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identifiers<'a> {
    /// The `UETR`.
    pub uetr: Option<&'a str>,
    /// The `TxId`.
    pub transaction_id: Option<&'a str>,
    /// The `EndToEndId`.
    pub end_to_end_id: Option<&'a str>,
    /// The `RtrId` of a return.
    pub return_id: Option<&'a str>,
    /// The ids of `DbtrAcct` and `CdtrAcct` of a pacs.008.
    pub accounts: [Option<&'a str>; 2],
}

/// Hashes of the compared values of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValuesHashes {
    /// Of the values with their elements.
    pub structured: Hash,
    /// Of the values alone, since the versions of a message name and nest some elements differently. It is a stored format.
    pub unstructured: Hash,
}

fn collect_values<'a>(element: &'a Element, values: &mut Vec<&'a str>) {
    values.extend(Some(&*element.text).filter(|text| !text.is_empty()));
    for child in &element.children {
        collect_values(child, values);
    }
}

fn has_known_children(element: &Element, element_type: Option<&ElementType>) -> bool {
    element_type.is_some_and(|parent| {
        (element.children.iter()).all(|child| parent.find_child(&child.name).is_some())
    })
}

/// Returns whether `element` has only known children, and those of `names` are valid.
fn has_valid_children(
    element: &Element,
    element_type: Option<&ElementType>,
    names: &[&str],
) -> bool {
    (element.children.iter()).all(|child| {
        (element_type.and_then(|parent| parent.find_child(&child.name))).is_some_and(|child_type| {
            !names.contains(&&*child.name)
                || validate_element(&mut child.clone(), child_type).is_ok()
        })
    })
}

/// Removes the [`NAMING_ELEMENTS`] and the `inherited` ones from a canonical transaction.
fn remove_uncompared(transaction: &mut Element, inherited: [Option<&str>; 3]) {
    let is_compared = |child: &Element| {
        !NAMING_ELEMENTS.contains(&&*child.name) && !inherited.contains(&Some(&child.name))
    };
    transaction.children.retain_mut(|child| {
        if child.name != "PmtId" {
            return is_compared(child);
        }
        child.children.retain(is_compared);
        !child.children.is_empty()
    });
}

/// Returns whether the canonical `element` has each value of the canonical `stated`, in its order.
fn has_stated_values(element: &Element, stated: &Element) -> bool {
    // Only some messages wrap a party in `Pty`.
    fn get_party(element: &Element) -> &Element {
        element.find_element("Pty").unwrap_or(element)
    }
    let (element, stated) = (get_party(element), get_party(stated));
    if matches!(&*stated.name, "DbtrAgt" | "CdtrAgt") {
        let (ids, stated_ids) = (list_agent_ids(element), list_agent_ids(stated));
        if !stated_ids.is_empty() {
            return stated_ids.iter().any(|id| ids.contains(id));
        }
    }
    let mut children = element.children.iter();
    (&element.text, &element.attributes) == (&stated.text, &stated.attributes)
        && stated.children.iter().all(|stated| {
            children.any(|child| child.name == stated.name && has_stated_values(child, stated))
        })
}

impl Message {
    fn get_body_type(&self) -> Option<&'static ElementType> {
        let document = self.get_document();
        document.get_type().find_child(&document.get_body().name)
    }

    fn get_transaction_type(&self) -> Option<&'static ElementType> {
        (self.get_body_type()?).find_child(self.get_kind().get_transaction_name())
    }

    fn build_canonical_transaction(&self, index: usize) -> Element {
        build_canonical(self.get_element(index), self.get_transaction_type())
    }

    /// Returns the identifiers that transaction `index` states. `NOTPROVIDED` and empty text are none.
    pub fn get_identifiers(&self, index: usize) -> Identifiers<'_> {
        let element = self.get_element(index);
        let paths = match self.get_kind() {
            MessageKind::CreditTransfer => ["PmtId/UETR", "PmtId/TxId", "PmtId/EndToEndId"],
            _ => ["OrgnlUETR", "OrgnlTxId", "OrgnlEndToEndId"],
        };
        let [uetr, transaction_id, end_to_end_id] =
            paths.map(|path| find_identifier(element, &[path]));
        let find_account =
            |name| find_identifier(element.find_element(name)?, &["Id/IBAN", "Id/Othr/Id"]);
        Identifiers {
            uetr,
            transaction_id,
            end_to_end_id,
            return_id: find_identifier(element, &["RtrId"]),
            accounts: ["DbtrAcct", "CdtrAcct"].map(find_account),
        }
    }

    /// Returns the settlement date and the amount of the original payment, as far as return `index` states them.
    pub fn find_original_terms(&self, index: usize) -> (Option<Date>, Option<Amount>) {
        let find_element = |name: &str| {
            let element = self.get_element(index);
            (element.find_element(&format!("Orgnl{name}")))
                .or_else(|| element.find_element("OrgnlTxRef")?.find_element(name))
        };
        (
            find_element("IntrBkSttlmDt").and_then(|date| parse_date(&date.text)),
            find_element("IntrBkSttlmAmt").and_then(|amount| Amount::from_element(amount).ok()),
        )
    }

    /// Returns what the returns of one payment may add up to, as return `index` states it: the original
    /// amount, and its own `CompstnAmt` in that currency.
    pub fn find_return_limit(&self, index: usize) -> Option<Amount> {
        let mut limit = self.find_original_terms(index).1?;
        let compensation = self.get_element(index).find_element("CompstnAmt");
        if let Some(Ok(added)) = compensation.map(Amount::from_element)
            && added.currency == limit.currency
        {
            limit.amount_minor = limit.amount_minor.saturating_add(added.amount_minor);
        }
        Some(limit)
    }

    /// Returns whether no error can have hidden a transaction or changed its reference, or with `needs_dates`
    /// its date. Otherwise a corrected form may be paid under another id, so this one must get no status.
    pub fn has_certain_references(&self, needs_dates: bool) -> bool {
        if self.rejection.is_none() {
            return true;
        }
        let (kind, transaction_type) = (self.get_kind(), self.get_transaction_type());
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
            let uetr = element.find_text(kind.get_identifier_paths(element)[3]);
            match uetr.map(format_uetr) {
                Some(Some(_)) => {
                    kind == MessageKind::CreditTransfer && !needs_dates || has_known_names
                }
                Some(None) => false,
                None => has_known_names,
            }
        };
        has_known_children(self.get_document().get_body(), self.get_body_type())
            && !self.transactions.is_empty()
            && (0..self.transactions.len()).all(is_certain)
    }

    /// Returns, for each transaction, whether no error can have changed its identifiers, date, amount or accounts.
    pub fn list_term_certainties(&self) -> Vec<bool> {
        if self.rejection.is_none() {
            return vec![true; self.transactions.len()];
        }
        let header_type = (self.get_body_type()).and_then(|body| body.find_child("GrpHdr"));
        let is_header_certain = (self.get_document().get_body().find_element("GrpHdr"))
            .is_some_and(|header| has_valid_children(header, header_type, &TERM_ELEMENTS));
        let amount_name = self.get_kind().get_amount_names().0;
        let names = [&TERM_ELEMENTS[..], &[amount_name]].concat();
        Vec::from_iter((0..self.transactions.len()).map(|index| {
            let element = self.get_element(index);
            element.find_element(amount_name).is_some()
                && has_valid_children(element, self.get_transaction_type(), &names)
                && (is_header_certain || element.find_element("IntrBkSttlmDt").is_some())
        }))
    }

    /// Returns whether transaction `index` has the values of the one of `paid`, in any spelling and in any
    /// group. The caller compares their [`Identifiers`], settlement dates and creditor agents.
    pub fn has_same_values(&self, index: usize, paid: &Self) -> bool {
        let mut pair = [
            self.build_canonical_transaction(index),
            paid.build_canonical_transaction(0),
        ];
        let inherited = GROUP_ELEMENTS.map(|name| {
            (pair.iter().any(|side| side.find_element(name).is_none())).then_some(name)
        });
        for side in &mut pair {
            remove_uncompared(side, inherited);
        }
        pair[0] == pair[1]
    }

    /// Returns hashes that all transactions share for which [`Self::has_same_values`] holds.
    pub fn hash_values(&self, index: usize) -> ValuesHashes {
        let (mut element, mut xml) = (self.build_canonical_transaction(index), String::new());
        remove_uncompared(&mut element, GROUP_ELEMENTS.map(Some));
        element.write_xml(&mut xml);
        let mut values = Vec::new();
        collect_values(&element, &mut values);
        values.sort_unstable();
        ValuesHashes {
            structured: Hash::compute_in_domain("delmora/v4/values", &[xml.as_bytes()]),
            unstructured: Hash::compute_in_domain(
                "delmora/v4/sorted-values",
                &[values.join("\0").as_bytes()],
            ),
        }
    }

    /// Returns the text of transaction `index`, with all that it takes from its message and that is compared.
    pub fn get_text_key(&self, index: usize) -> impl std::hash::Hash {
        let transaction = &self.transactions[index];
        (
            self.get_document().get_definition(),
            self.get_element(index),
            transaction.settlement_date,
            [
                &transaction.debtor_agent.ids,
                &transaction.creditor_agent.ids,
            ],
        )
    }

    /// Returns whether transaction `index` of this pacs.028 names only other messages than `paid`.
    fn names_other_message(&self, index: usize, paid: &Self) -> bool {
        let paid_id = find_identifier(paid.get_document().get_body(), &["GrpHdr/MsgId"]);
        let groups = match self.get_element(index).find_element("OrgnlGrpInf") {
            Some(group) => std::slice::from_ref(group),
            None => &self.get_document().get_body().children[1..self.transactions[0].child_index],
        };
        let mut ids = groups.iter().take(MAX_GROUP_COUNT);
        !groups.is_empty()
            && !ids.any(|group| [None, paid_id].contains(&find_identifier(group, &["OrgnlMsgId"])))
    }

    /// Returns the name of an element for which transaction `index` of this valid pacs.028 states a value that
    /// the one of `paid` lacks. `is_paid_date` judges its date. The caller compares the two members.
    pub fn find_contradiction(
        &self,
        index: usize,
        paid: &Self,
        is_same_identifier: impl Fn(&str, &str) -> bool,
        is_paid_date: impl Fn(Date) -> bool,
    ) -> Option<String> {
        let (stated, element) = (
            self.build_canonical_transaction(index),
            paid.build_canonical_transaction(0),
        );
        let paths = paid.get_kind().get_identifier_paths(&element);
        for (name, path) in ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"]
            .into_iter()
            .zip(paths)
        {
            if let Some(text) = find_identifier(&stated, &[name])
                && !find_identifier(&element, &[path])
                    .is_some_and(|id| is_same_identifier(text, id))
            {
                return Some(name.into());
            }
        }
        let (own, others) = (&self.transactions[index], &paid.transactions[0]);
        let has_amount = stated.find_element("OrgnlTxRef/IntrBkSttlmAmt").is_some();
        if has_amount && own.amount != others.amount {
            return Some("IntrBkSttlmAmt".into());
        }
        if own.settlement_date.is_some_and(|date| !is_paid_date(date)) {
            return Some("IntrBkSttlmDt".into());
        }
        // Another message has a resend, or a second use of the id, which is rejected.
        let has_period =
            own.settlement_date.is_some() || stated.find_element("OrgnlUETR").is_some();
        if !(has_amount && has_period) && self.names_other_message(index, paid) {
            return Some("OrgnlMsgId".into());
        }

        let header = paid
            .get_document()
            .get_body()
            .children
            .first()
            .map(|header| {
                let header_type = paid
                    .get_body_type()
                    .and_then(|body| body.find_child("GrpHdr"));
                build_canonical(header, header_type)
            });
        let parents = [
            Some(&element),
            element.find_element("RtrChain"),
            element.find_element("OrgnlTxRef"),
            element.find_element("AddtlDtTm"),
            header.as_ref(),
        ];
        let references = (stated.find_element("OrgnlTxRef").into_iter())
            .flat_map(|reference| &reference.children);
        let mut values = references.chain(stated.find_element("AccptncDtTm"));
        let is_contradiction = |value: &&Element| {
            let ids = list_agent_ids(value);
            let is_implied = match &*value.name {
                "IntrBkSttlmAmt" | "IntrBkSttlmDt" => true,
                // No pacs.008 has these.
                "PmtMtd" | "ReqdExctnDt" | "ReqdColltnDt" | "CdtrSchmeId" => true,
                "DbtrAgt" => (others.debtor_agent.ids.iter()).any(|id| ids.contains(id)),
                "CdtrAgt" => (others.creditor_agent.ids.iter()).any(|id| ids.contains(id)),
                _ => false,
            };
            let value = value.find_element("InstdAmt").unwrap_or(value);
            let mut found =
                (parents.iter()).filter_map(|parent| (*parent)?.find_element(&value.name));
            !is_implied && !found.any(|element| has_stated_values(element, value))
        };
        (values.find(is_contradiction)).map(|value| value.name.to_string())
    }
}
