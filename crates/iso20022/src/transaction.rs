//! What the ledger needs of one transaction: its reference, date, amount and agents.

use std::fmt::Display;

use delmora_types::currency::check_currency_code;
use delmora_types::directory::normalize_agent_id;
use jiff::civil::Date;

use crate::element::Element;
use crate::validation::parse_date;
use crate::{Amount, MessageKind, Reason, ReasonCode};

/// The `EndToEndId` of a payment that has none.
pub(crate) const NOT_PROVIDED: &str = "NOTPROVIDED";
/// Separates a return's reference from that of the payment, which the same member may have forwarded.
const RETURN_PREFIX: &str = "pacs.004:";
/// More than the 35 characters of any valid part of an agent's id.
const MAX_AGENT_TEXT_BYTES: usize = 144;

/// The bank on one side of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Agent {
    /// The path of its element.
    pub path: String,
    /// Its BIC and its clearing id, as far as they are stated, in the directory's form.
    pub ids: Vec<String>,
}

/// One transaction of a payment, or the one that a status message is about. Fields of an invalid one may be absent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    /// The text from which the payment's id is derived.
    pub reference: Option<String>,
    /// The interbank settlement date.
    pub settlement_date: Option<Date>,
    /// The interbank settlement amount.
    pub amount: Option<Amount>,
    /// The bank that pays.
    pub debtor_agent: Agent,
    /// The bank that is paid.
    pub creditor_agent: Agent,
    /// The `TxSts` of a pacs.002.
    pub status: Option<String>,
    /// Why it must not be paid.
    pub rejection: Option<Reason>,
    /// The path of its element.
    pub path: String,
    /// The index of its element in the document's body.
    pub(crate) child_index: usize,
}

impl MessageKind {
    /// Returns the paths of the values that a status message has in `OrgnlInstrId`, `OrgnlEndToEndId`,
    /// `OrgnlTxId` and `OrgnlUETR` for the transaction `element`.
    pub(crate) fn get_identifier_paths(self, element: &Element) -> [&'static str; 4] {
        match self {
            Self::CreditTransfer => [
                "PmtId/InstrId",
                "PmtId/EndToEndId",
                "PmtId/TxId",
                "PmtId/UETR",
            ],
            Self::Return if element.find_element("RtrId").is_some() => {
                ["OrgnlInstrId", "OrgnlEndToEndId", "RtrId", "OrgnlUETR"]
            }
            _ => ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"],
        }
    }
}

/// What a message states for all its transactions. It is read once, and its size is bounded also if it is invalid.
pub(crate) struct GroupDefaults {
    settlement_date: Option<Date>,
    debtor_agent: Option<Agent>,
    creditor_agent: Option<Agent>,
    /// Whether the original groups are returns. It is `None` if only some are.
    is_about_return: Option<bool>,
}

impl GroupDefaults {
    pub fn read_body(body: &Element, body_path: &str) -> Self {
        let header = body.find_element("GrpHdr");
        let find_agent = |name| read_agent(header?, format_args!("{body_path}/GrpHdr"), name);
        let mut groups = (body.children.iter())
            .filter(|child| child.name.starts_with("OrgnlGrpInf"))
            .map(is_return_group);
        let is_return = groups.next().unwrap_or(false);
        Self {
            settlement_date: header
                .and_then(|header| parse_date(header.find_text("IntrBkSttlmDt")?)),
            debtor_agent: find_agent("InstgAgt"),
            creditor_agent: find_agent("InstdAgt"),
            is_about_return: groups.all(|other| other == is_return).then_some(is_return),
        }
    }
}

/// A transaction's element with the defaults of its message.
pub(crate) struct TransactionSource<'a> {
    pub kind: MessageKind,
    pub element: &'a Element,
    pub path: String,
    pub defaults: &'a GroupDefaults,
}

fn is_return_group(group: &Element) -> bool {
    let definition = group.find_text("OrgnlMsgNmId").unwrap_or_default().trim();
    (definition.get(..8)).is_some_and(|start| start.eq_ignore_ascii_case("pacs.004"))
}

/// Returns the first of `paths` below `element` that holds an identifier.
pub(crate) fn find_identifier<'a>(element: &'a Element, paths: &[&str]) -> Option<&'a str> {
    let mut texts = paths
        .iter()
        .filter_map(|path| Some(element.find_text(path)?.trim()));
    texts.find(|text| !text.is_empty() && !text.eq_ignore_ascii_case(NOT_PROVIDED))
}

fn read_agent(parent: &Element, parent_path: impl Display, path: &str) -> Option<Agent> {
    Some(Agent {
        ids: list_agent_ids(parent.find_element(path)?),
        path: format!("{parent_path}/{path}"),
    })
}

pub(crate) fn list_agent_ids(agent: &Element) -> Vec<String> {
    let find_text = |path| {
        let text = agent.find_element("FinInstnId")?.find_text(path)?.trim();
        Some(&text[..text.floor_char_boundary(MAX_AGENT_TEXT_BYTES)])
    };
    let system =
        find_text("ClrSysMmbId/ClrSysId/Cd").or_else(|| find_text("ClrSysMmbId/ClrSysId/Prtry"));
    let clearing_id = find_text("ClrSysMmbId/MmbId")
        .map(|member| format!("{}:{member}", system.unwrap_or_default()));
    (find_text("BICFI")
        .map(normalize_agent_id)
        .into_iter()
        .chain(clearing_id))
    .collect()
}

impl TransactionSource<'_> {
    fn find_identifier(&self, paths: &[&str]) -> Option<&str> {
        find_identifier(self.element, paths)
    }

    fn is_about_return(&self) -> Option<bool> {
        match self.kind {
            MessageKind::CreditTransfer => Some(false),
            MessageKind::Return => Some(true),
            _ => (self.element.find_element("OrgnlGrpInf"))
                .map(is_return_group)
                .or(self.defaults.is_about_return),
        }
    }

    fn find_reference(&self) -> Option<String> {
        let identifier = self.find_identifier(match self.kind {
            MessageKind::CreditTransfer => &["PmtId/UETR", "PmtId/TxId", "PmtId/EndToEndId"],
            MessageKind::Return => &["OrgnlUETR", "RtrId", "OrgnlTxId", "OrgnlEndToEndId"],
            _ => &["OrgnlUETR", "OrgnlTxId", "OrgnlEndToEndId"],
        })?;
        let identifier =
            uuid::Uuid::try_parse(identifier).map_or_else(|_| identifier.to_owned(), String::from);
        if !self.is_about_return()? {
            return Some(identifier);
        }
        // One UETR can have several returns: partial ones, or a corrected one after a rejection.
        let return_id = (self.find_identifier(&["OrgnlUETR"]))
            .and(self.find_identifier(&["RtrId", "OrgnlTxId"]));
        Some(match return_id {
            Some(return_id) => format!("{RETURN_PREFIX}{identifier}:{return_id}"),
            None => format!("{RETURN_PREFIX}{identifier}"),
        })
    }

    /// Returns the agent `name` of the transaction or the group, or else the first of `fallback_paths`.
    fn find_agent(&self, name: &str, group: &Option<Agent>, fallback_paths: &[&str]) -> Agent {
        let read_own = |path: &&str| read_agent(self.element, &self.path, path);
        let found = (read_own(&name).or_else(|| group.clone()))
            .or_else(|| fallback_paths.iter().find_map(read_own));
        found.unwrap_or_else(|| Agent {
            path: format!("{}/{name}", self.path),
            ids: Vec::new(),
        })
    }

    fn read_payment_amount(&self) -> Result<Amount, Reason> {
        let name = self.kind.get_amount_names().0;
        let element = self.element.find_element(name);
        let amount =
            element.ok_or_else(|| Reason::new(ReasonCode::MissingElement, "the amount is missing"));
        (amount.and_then(Amount::from_element)).map_err(|reason| Reason {
            path: format!("{}/{name}", self.path),
            ..reason
        })
    }

    fn check_payment(&self, transaction: &Transaction, amount: &Amount) -> Result<(), Reason> {
        let get_amount_path = || format!("{}/{}", self.path, self.kind.get_amount_names().0);
        check_currency_code(&amount.currency).map_err(|error| {
            Reason::for_element(ReasonCode::InvalidCurrency, get_amount_path(), error)
        })?;
        if amount.amount_minor == 0 {
            return Err(Reason::for_element(
                ReasonCode::ZeroAmount,
                get_amount_path(),
                "the amount is zero",
            ));
        }
        if transaction.reference.is_none() {
            let text =
                format!("the transaction has no UETR and no other identifier than {NOT_PROVIDED}");
            return Err(Reason::for_element(
                ReasonCode::MissingElement,
                &self.path,
                text,
            ));
        }
        Ok(())
    }

    pub fn read_transaction(self, child_index: usize) -> Transaction {
        let (debtor_paths, creditor_paths): (&[_], &[_]) = match self.kind {
            MessageKind::CreditTransfer => (&["DbtrAgt"], &["IntrmyAgt1", "CdtrAgt"]),
            MessageKind::Return => (
                &["RtrChain/DbtrAgt", "OrgnlTxRef/CdtrAgt"],
                &[
                    "RtrChain/IntrmyAgt1",
                    "RtrChain/CdtrAgt",
                    "OrgnlTxRef/DbtrAgt",
                ],
            ),
            _ => (&[], &[]),
        };
        let (defaults, element) = (self.defaults, self.element);
        let settlement_date = match self.kind.is_payment() {
            true => {
                (element.find_text("IntrBkSttlmDt")).map_or(defaults.settlement_date, parse_date)
            }
            false => (element.find_text("OrgnlTxRef/IntrBkSttlmDt")).and_then(parse_date),
        };
        let mut transaction = Transaction {
            reference: self.find_reference(),
            settlement_date,
            debtor_agent: self.find_agent("InstgAgt", &defaults.debtor_agent, debtor_paths),
            creditor_agent: self.find_agent("InstdAgt", &defaults.creditor_agent, creditor_paths),
            status: self.element.find_text("TxSts").map(String::from),
            child_index,
            ..Transaction::default()
        };
        if self.kind.is_payment() {
            let amount = self.read_payment_amount();
            transaction.amount = amount.clone().ok();
            transaction.rejection = amount
                .and_then(|amount| self.check_payment(&transaction, &amount))
                .err();
        } else {
            let element = self.element.find_element("OrgnlTxRef/IntrBkSttlmAmt");
            transaction.amount = element.and_then(|element| Amount::from_element(element).ok());
        }
        transaction.path = self.path;
        transaction
    }
}
