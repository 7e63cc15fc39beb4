//! A validated message and its transactions.

use std::borrow::Cow;

use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::amount::{CURRENCY_ATTRIBUTE, Decimal};
use crate::element::Element;
use crate::transaction::{GroupDefaults, TransactionSource};
use crate::{Document, MessageKind, ParseError, Reason, ReasonCode, Transaction};

/// The decimals of `CtrlSum`, which no amount exceeds.
const SUM_DECIMAL_COUNT: usize = 17;
/// The limit on the parts of a message that each of its transactions carries.
const MAX_SHARED_BYTES: usize = 32_768;

/// A document, with the result of its validation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    document: Document,
    /// The transactions, in order. Each has the message's `rejection`, if there is one.
    pub transactions: Vec<Transaction>,
    /// Why the whole message is invalid.
    pub rejection: Option<Reason>,
}

/// The names, accounts and unstructured remittance of a transaction. An absent one is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartySummary<'a> {
    /// `Dbtr/Nm`.
    pub debtor_name: &'a str,
    /// The IBAN or other id of `DbtrAcct`.
    pub debtor_account: &'a str,
    /// `Cdtr/Nm`.
    pub creditor_name: &'a str,
    /// The IBAN or other id of `CdtrAcct`.
    pub creditor_account: &'a str,
    /// Each `RmtInf/Ustrd`.
    pub remittance_lines: Vec<&'a str>,
}

impl Message {
    /// The limit on the transactions of one message.
    pub const MAX_TRANSACTION_COUNT: usize = 10_000;

    /// Reads and validates XML. An invalid message of a supported definition is no error: it has a `rejection`.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self, ParseError> {
        Self::from_document(Document::parse_bytes(bytes)?)
    }

    /// Validates `document`.
    pub fn from_document(mut document: Document) -> Result<Self, ParseError> {
        let validation = document.validate_schema();
        let (kind, body) = (document.get_kind(), document.get_body());
        let name = kind.get_transaction_name();
        let elements = body
            .children
            .iter()
            .enumerate()
            .filter(|(_, child)| child.name == name);
        let (count, limit) = (elements.clone().count(), Self::MAX_TRANSACTION_COUNT);
        if count > limit {
            return Err(ParseError(format!(
                "the message has {count} transactions, expected at most {limit}"
            )));
        }
        // Each transaction copies it, and the name in an invalid message can be long.
        let body_path = format!("/Document/{:.40}", body.name.as_str());
        let defaults = &GroupDefaults::read_body(body, &body_path);
        let transactions = elements.zip(1..).map(|((child_index, element), number)| {
            let source = TransactionSource {
                kind,
                element,
                path: format!("{body_path}/{name}[{number}]"),
                defaults,
            };
            source.read_transaction(child_index)
        });
        let mut message = Self {
            transactions: transactions.collect(),
            rejection: None,
            document,
        };
        message.rejection = validation.and_then(|()| message.check_group()).err();
        if message.rejection.is_some() {
            for transaction in &mut message.transactions {
                transaction.rejection.clone_from(&message.rejection);
            }
        }
        Ok(message)
    }

    /// Checks the count and the sums of a message that is valid under its schema.
    fn check_group(&self) -> Result<(), Reason> {
        let (kind, body, count) = (
            self.get_kind(),
            self.document.get_body(),
            self.transactions.len(),
        );
        let reject_element = |code, path: &str, text: String| {
            Err(Reason::for_element(
                code,
                format!("/Document/{}/{path}", body.name),
                text,
            ))
        };
        if count == 0 && kind != MessageKind::StatusReport {
            let text = "the message lists no transaction".into();
            return reject_element(
                ReasonCode::MissingElement,
                kind.get_transaction_name(),
                text,
            );
        }
        if !kind.is_payment() {
            return Ok(());
        }
        let stated_count = body.find_text("GrpHdr/NbOfTxs").unwrap_or_default();
        if stated_count.parse() != Ok(count) {
            let text = format!("it is {stated_count}, but the message has {count} transactions");
            return reject_element(ReasonCode::InvalidTransactionCount, "GrpHdr/NbOfTxs", text);
        }
        let (amount_name, total_name) = kind.get_amount_names();
        let amounts =
            (0..count).filter_map(|index| self.get_element(index).find_element(amount_name));
        let scale_amount =
            |element: &Element| Decimal::parse_text(&element.text)?.scale_value(SUM_DECIMAL_COUNT);
        for name in ["CtrlSum", total_name] {
            let Some(stated) = body
                .find_element("GrpHdr")
                .and_then(|header| header.find_element(name))
            else {
                continue;
            };
            let currency = stated.get_attribute(CURRENCY_ATTRIBUTE);
            let sum = (amounts.clone())
                .try_fold(0u128, |sum, amount| sum.checked_add(scale_amount(amount)?));
            let text = if sum.is_none() || sum != scale_amount(stated) {
                format!(
                    "{} is not the sum of the transactions' {amount_name}",
                    stated.text
                )
            } else if let Some(currency) = currency
                && (amounts.clone())
                    .any(|amount| amount.get_attribute(CURRENCY_ATTRIBUTE) != Some(currency))
            {
                format!("not every transaction is in {currency}")
            } else {
                continue;
            };
            return reject_element(
                ReasonCode::InvalidControlSum,
                &format!("GrpHdr/{name}"),
                text,
            );
        }
        let shared =
            (body.children.iter()).filter(|child| child.name != kind.get_transaction_name());
        if shared.map(Element::estimate_byte_size).sum::<usize>() > MAX_SHARED_BYTES {
            let text =
                format!("the elements outside the transactions exceed {MAX_SHARED_BYTES} bytes");
            return reject_element(ReasonCode::InvalidFormat, "GrpHdr", text);
        }
        Ok(())
    }

    /// Returns the validated document.
    pub fn get_document(&self) -> &Document {
        &self.document
    }

    /// Returns the kind of its definition.
    pub fn get_kind(&self) -> MessageKind {
        self.document.get_kind()
    }

    pub(crate) fn get_element(&self, index: usize) -> &Element {
        &self.document.get_body().children[self.transactions[index].child_index]
    }

    /// Returns `GrpHdr/CreDtTm` in Unix milliseconds, or 0 if it is invalid. A time without an offset is UTC.
    pub fn get_creation_time_ms(&self) -> u64 {
        let text = self
            .document
            .get_body()
            .find_text("GrpHdr/CreDtTm")
            .unwrap_or_default();
        let time =
            (text.parse::<Timestamp>()).or_else(|_| TimeZone::UTC.to_timestamp(text.parse()?));
        time.map_or(0, |time| time.as_millisecond().max(0) as u64)
    }

    /// Summarizes the first transaction of a payment. The parties of a return are those of its `RtrChain`.
    pub fn summarize_parties(&self) -> PartySummary<'_> {
        let element = self.get_element(0);
        let chain = element.find_element("RtrChain").unwrap_or(element);
        let find_text = |name, paths: [&str; 2]| {
            let texts = paths.map(|path| chain.find_element(name)?.find_text(path));
            texts[0].or(texts[1]).unwrap_or_default()
        };
        let remittance =
            (element.find_element("RmtInf").into_iter()).flat_map(|parent| &parent.children);
        PartySummary {
            debtor_name: find_text("Dbtr", ["Nm", "Pty/Nm"]),
            debtor_account: find_text("DbtrAcct", ["Id/IBAN", "Id/Othr/Id"]),
            creditor_name: find_text("Cdtr", ["Nm", "Pty/Nm"]),
            creditor_account: find_text("CdtrAcct", ["Id/IBAN", "Id/Othr/Id"]),
            remittance_lines: (remittance.filter(|line| line.name == "Ustrd"))
                .map(|line| &*line.text)
                .collect(),
        }
    }

    /// Returns the message that has only transaction `index`. The count and the sums of a batch are restated.
    pub fn extract_document(&self, index: usize) -> Cow<'_, Document> {
        if self.transactions.len() == 1 {
            return Cow::Borrowed(&self.document);
        }
        let (body, element) = (self.document.get_body(), self.get_element(index));
        let (amount_name, total_name) = self.get_kind().get_amount_names();
        let first_index = self.transactions[0].child_index;
        let end_index = self.transactions[self.transactions.len() - 1].child_index + 1;
        let children = (body.children[..first_index].iter().chain([element]))
            .chain(&body.children[end_index..]);
        let mut body = Element {
            name: body.name.clone(),
            children: children.cloned().collect(),
            ..Element::default()
        };
        for field in &mut body.children[0].children {
            if field.name == "NbOfTxs" {
                field.text = "1".into();
            } else if field.name == "CtrlSum" || field.name == total_name {
                field.text = element.find_text(amount_name).unwrap_or_default().into();
            }
        }
        Cow::Owned(Document::from_body(self.document.definition, body))
    }
}
