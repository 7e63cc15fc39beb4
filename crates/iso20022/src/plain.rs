//! The pacs.008 of a payment that has only a few fields.

use jiff::Timestamp;
use uuid::Uuid;

use crate::Document;
use crate::amount::CURRENCY_ATTRIBUTE;
use crate::element::{Element, find_invalid_character};
use crate::transaction::NOT_PROVIDED;

/// The fields of a pacs.008 with one transaction. Empty text is omitted.
#[derive(Clone, Debug, Default)]
pub struct PlainPayment<'a> {
    /// A UUID, or up to 35 characters.
    pub reference: &'a str,
    /// The message's creation time. Its UTC date is the settlement date.
    pub creation_time: Timestamp,
    /// A decimal number.
    pub amount: &'a str,
    /// The ISO 4217 code.
    pub currency: &'a str,
    /// A BIC, or a clearing id in the form `SYSTEM:MEMBER`.
    pub debtor_agent: &'a str,
    /// The same.
    pub creditor_agent: &'a str,
    /// Up to 140 characters.
    pub debtor_name: &'a str,
    /// The same.
    pub creditor_name: &'a str,
    /// An IBAN, or up to 34 characters.
    pub debtor_account: &'a str,
    /// The same.
    pub creditor_account: &'a str,
    /// Any text. Each 140 characters become one `Ustrd`.
    pub remittance: &'a str,
}

/// Returns the element of `text` with its invalid characters replaced. Validation checks its length.
fn build_text(name: &'static str, text: &str) -> Option<Element> {
    Element::from_free_text(name, Some(text), usize::MAX)
}

/// Splits `text` into elements of the type `Max{max_length}Text`.
pub(crate) fn split_text(name: &'static str, text: &str, max_length: usize) -> Vec<Element> {
    let characters = Vec::from_iter(text.chars());
    let build_line = |line: &[char]| build_text(name, &String::from_iter(line));
    characters
        .chunks(max_length)
        .filter_map(build_line)
        .collect()
}

/// Returns the element of the agent with the BIC or clearing id `agent_id`.
pub(crate) fn build_agent(name: &'static str, agent_id: &str) -> Element {
    let identification = match agent_id.split_once(':') {
        None => build_text("BICFI", agent_id),
        Some((system, member)) => {
            let system = build_text(if system.len() <= 5 { "Cd" } else { "Prtry" }, system);
            let system = system.map(|system| system.wrap_in_path("ClrSysId"));
            Some(Element::from_children(
                "ClrSysMmbId",
                [system, build_text("MmbId", member)],
            ))
        }
    };
    Element::from_children("FinInstnId", [identification]).wrap_in_path(name)
}

pub(crate) fn build_account(name: &'static str, account: &str) -> Option<Element> {
    let bytes = account.as_bytes();
    let is_iban = (15..=34).contains(&bytes.len())
        && bytes[..2].iter().all(u8::is_ascii_uppercase)
        && bytes[2..4].iter().all(u8::is_ascii_digit)
        && bytes.iter().all(u8::is_ascii_alphanumeric);
    let identification = match is_iban {
        true => build_text("IBAN", account)?.wrap_in_path("Id"),
        false => build_text("Id", account)?.wrap_in_path("Id/Othr"),
    };
    Some(identification.wrap_in_path(name))
}

/// Returns `text` as a `UETR`, which is a UUIDv4.
pub(crate) fn format_uetr(text: &str) -> Option<String> {
    let uuid = Uuid::try_parse(text.trim()).ok()?;
    (uuid.get_version_num() == 4 && uuid.get_variant() == uuid::Variant::RFC4122)
        .then(|| uuid.into())
}

/// Returns the UTC date of `time`.
pub(crate) fn format_date(time: Timestamp) -> String {
    jiff::tz::Offset::UTC.to_datetime(time).date().to_string()
}

impl PlainPayment<'_> {
    /// Returns a character of a field that XML lacks, which [`Self::build_document`] would replace.
    pub fn find_invalid_character(&self) -> Option<char> {
        let parties = [
            self.debtor_agent,
            self.creditor_agent,
            self.debtor_name,
            self.creditor_name,
        ];
        let others = [
            self.reference,
            self.amount,
            self.currency,
            self.debtor_account,
            self.creditor_account,
            self.remittance,
        ];
        parties
            .into_iter()
            .chain(others)
            .find_map(find_invalid_character)
    }

    /// Returns a pacs.008.001.08, which is invalid if a field is.
    pub fn build_document(&self) -> Document {
        let uetr = format_uetr(self.reference).map(|uetr| Element::from_text("UETR", uetr));
        let uuid = Uuid::try_parse(self.reference.trim()).map(|uuid| uuid.simple().to_string());
        let reference = uuid.as_deref().unwrap_or(self.reference);
        let header = [
            Element::from_free_text("MsgId", Some(reference), 35)
                .unwrap_or(Element::from_text("MsgId", NOT_PROVIDED)),
            Element::from_text("CreDtTm", self.creation_time),
            Element::from_text("NbOfTxs", 1),
            Element::from_text("SttlmMtd", "CLRG").wrap_in_path("SttlmInf"),
        ];
        let remittance = split_text("Ustrd", self.remittance, 140);
        let transaction = [
            Some(Element::from_children(
                "PmtId",
                [build_text("EndToEndId", reference), uetr],
            )),
            build_text("IntrBkSttlmAmt", self.amount)
                .map(|amount| amount.with_attribute(CURRENCY_ATTRIBUTE, self.currency)),
            Some(Element::from_text(
                "IntrBkSttlmDt",
                format_date(self.creation_time),
            )),
            Some(Element::from_text("ChrgBr", "SLEV")),
            Some(Element::from_children(
                "Dbtr",
                [build_text("Nm", self.debtor_name)],
            )),
            build_account("DbtrAcct", self.debtor_account),
            Some(build_agent("DbtrAgt", self.debtor_agent)),
            Some(build_agent("CdtrAgt", self.creditor_agent)),
            Some(Element::from_children(
                "Cdtr",
                [build_text("Nm", self.creditor_name)],
            )),
            build_account("CdtrAcct", self.creditor_account),
            (!remittance.is_empty()).then(|| Element::from_children("RmtInf", remittance)),
        ];
        let children = [
            Element::from_children("GrpHdr", header),
            Element::from_children("CdtTrfTxInf", transaction),
        ];
        Document::from_body(
            "pacs.008.001.08",
            Element::from_children("FIToFICstmrCdtTrf", children),
        )
    }
}
