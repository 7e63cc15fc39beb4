//! Writes camt.054 and camt.053 in parts, so that a report of any size can be streamed.

use jiff::Timestamp;
use uuid::Uuid;

use crate::amount::build_amount_element;
use crate::document::{DOCUMENT_END, write_document_start};
use crate::element::Element;
use crate::grammar::{ElementType, GRAMMAR};
use crate::plain::{build_account, build_agent, format_date, format_uetr};
use crate::validation::validate_element;
use crate::{Message, MessageKind, Settlement};

/// One side of a transfer in a member's statement.
pub struct Entry<'a> {
    /// The transfer's number in the statement.
    pub statement_number: u64,
    /// Whether the member received it.
    pub is_credit: bool,
    /// The ledger's fields.
    pub settlement: &'a Settlement,
    /// The agent ids of the transfer's debtor and creditor members. The debtor may state others in `message`.
    pub agent_ids: [&'a str; 2],
    /// The payment's valid message, with one transaction.
    pub message: Option<&'a Message>,
}

/// Returns `Amt` and `CdtDbtInd`. An amount of more than 18 digits, which ISO 20022 does not allow, takes
/// several pairs that add up to it.
fn split_amount(
    amount_minor: u128,
    currency: &str,
    is_credit: bool,
) -> impl Iterator<Item = [Element; 2]> {
    const PART_UNIT: u128 = 1_000_000_000_000_000_000;
    let mut remaining_minor = Some(amount_minor);
    std::iter::from_fn(move || {
        let amount_minor = remaining_minor?;
        let (part_minor, element) = [amount_minor, PART_UNIT - 1]
            .into_iter()
            .find_map(|part_minor| {
                Some((
                    part_minor,
                    build_amount_element("Amt", part_minor, currency)?,
                ))
            })
            .expect("18 digits are allowed");
        remaining_minor = Some(amount_minor - part_minor).filter(|rest| *rest > 0);
        let indicator = Element::from_text("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" });
        Some([element, indicator])
    })
}

/// Returns `element` without the descendants that `element_type` does not allow, unless nothing valid remains.
fn retain_valid(element: &Element, element_type: &ElementType) -> Option<Element> {
    let retain_child = |child: &Element| retain_valid(child, element_type.find_child(&child.name)?);
    let mut copy = Element {
        name: element.name.clone(),
        attributes: element.attributes.clone(),
        text: element.text.clone(),
        children: element.children.iter().filter_map(retain_child).collect(),
    };
    let has_content = !copy.children.is_empty() || !copy.text.is_empty();
    (has_content && validate_element(&mut copy, element_type).is_ok()).then_some(copy)
}

/// Returns the `RmtInf` of `transaction`. Both reports have its type in pacs.008.001.08.
fn copy_remittance(transaction: &Element) -> Option<Element> {
    let (_, root_type) = GRAMMAR.find_message("pacs.008.001.08")?;
    let remittance_type = (["FIToFICstmrCdtTrf", "CdtTrfTxInf", "RmtInf"].into_iter())
        .try_fold(root_type, ElementType::find_child)?;
    retain_valid(transaction.find_element("RmtInf")?, remittance_type)
}

/// Returns the children of `TxDtls`.
fn build_details(message: &Message, agents: Element) -> [Option<Element>; 5] {
    let element = message.get_element(0);
    let is_return = message.get_kind() == MessageKind::Return;
    let find_text =
        |path, return_path| element.find_text(if is_return { return_path } else { path });
    let copy_text =
        |name, path, return_path| Element::from_free_text(name, find_text(path, return_path), 35);
    let references = [
        Element::from_free_text(
            "MsgId",
            message.get_document().get_body().find_text("GrpHdr/MsgId"),
            35,
        ),
        copy_text("InstrId", "PmtId/InstrId", "OrgnlInstrId"),
        copy_text("EndToEndId", "PmtId/EndToEndId", "OrgnlEndToEndId"),
        (find_text("PmtId/UETR", "OrgnlUETR").and_then(format_uetr))
            .map(|uetr| Element::from_text("UETR", uetr)),
        copy_text("TxId", "PmtId/TxId", "OrgnlTxId"),
    ];
    let summary = message.summarize_parties();
    let build_party = |name, text| {
        Some(
            Element::from_free_text("Nm", Some(text), 140)?
                .wrap_in_path("Pty")
                .wrap_in_path(name),
        )
    };
    let parties = [
        build_party("Dbtr", summary.debtor_name),
        build_account("DbtrAcct", summary.debtor_account),
        build_party("Cdtr", summary.creditor_name),
        build_account("CdtrAcct", summary.creditor_account),
    ];
    let return_code = Element::from_free_text("Cd", element.find_text("RtrRsnInf/Rsn/Cd"), 4);
    [
        Some(Element::from_children("Refs", references)),
        Some(Element::from_children("RltdPties", parties)),
        Some(agents),
        copy_remittance(element),
        return_code.map(|code| code.wrap_in_path("RtrInf/Rsn")),
    ]
}

impl Entry<'_> {
    /// Appends its `Ntry`.
    pub fn write_xml(&self, output: &mut String) {
        let Settlement {
            id, time, amount, ..
        } = self.settlement;
        let is_return =
            (self.message).is_some_and(|message| message.get_kind() == MessageKind::Return);
        // The family of a return is that of the payment which it returns.
        let family = [
            Element::from_text(
                "Cd",
                if self.is_credit != is_return {
                    "RCDT"
                } else {
                    "ICDT"
                },
            ),
            Element::from_text("SubFmlyCd", if is_return { "RRTN" } else { "DMCT" }),
        ];
        let domain = [
            Element::from_text("Cd", "PMNT"),
            Element::from_children("Fmly", family),
        ];
        for [amount, indicator] in
            split_amount(amount.amount_minor.into(), &amount.currency, self.is_credit)
        {
            let mut entry = Element::from_children(
                "Ntry",
                [
                    Element::from_text("NtryRef", self.statement_number),
                    amount,
                    indicator,
                    Element::from_text("Cd", "BOOK").wrap_in_path("Sts"),
                    Element::from_text("DtTm", time).wrap_in_path("BookgDt"),
                    Element::from_text("Dt", format_date(*time)).wrap_in_path("ValDt"),
                    Element::from_text("AcctSvcrRef", id.simple()),
                    Element::from_children("Domn", domain.clone()).wrap_in_path("BkTxCd"),
                ],
            );
            let [debtor_id, creditor_id] = self.agent_ids;
            let agents = [
                build_agent("InstgAgt", debtor_id),
                build_agent("InstdAgt", creditor_id),
            ];
            let agents = Element::from_children("RltdAgts", agents);
            let details = match self.message {
                Some(message) => Element::from_children("TxDtls", build_details(message, agents)),
                None => agents.wrap_in_path("TxDtls"),
            };
            entry.children.push(details.wrap_in_path("NtryDtls"));
            entry.write_xml(output);
        }
    }
}

/// The two reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportKind {
    /// camt.054.001.08
    Notification,
    /// camt.053.001.08
    Statement,
}

/// The heading of one account's entries.
pub struct Section<'a> {
    /// Up to 35 characters.
    pub id: &'a str,
    /// The member, whose number identifies the account.
    pub member: u32,
    /// A statement's currency.
    pub currency: Option<&'a str>,
}

/// Yields each `Bal` of a statement that goes from zero to `net_minor` at `time`. A position of more than 18
/// digits has any number of them.
pub fn iter_balances(
    currency: &str,
    net_minor: i128,
    time: Timestamp,
) -> impl Iterator<Item = String> {
    [("OPBD", 0), ("CLBD", net_minor)]
        .into_iter()
        .flat_map(move |(code, net_minor)| {
            split_amount(net_minor.unsigned_abs(), currency, net_minor >= 0).map(
                move |[amount, indicator]| {
                    let balance_type = Element::from_text("Cd", code).wrap_in_path("Tp/CdOrPrtry");
                    let date = Element::from_text("Dt", format_date(time)).wrap_in_path("Dt");
                    let mut xml = String::new();
                    Element::from_children("Bal", [balance_type, amount, indicator, date])
                        .write_xml(&mut xml);
                    xml
                },
            )
        })
}

impl ReportKind {
    /// Returns the definition, and the names of the body and of a section.
    fn get_names(self) -> [&'static str; 3] {
        match self {
            Self::Notification => ["camt.054.001.08", "BkToCstmrDbtCdtNtfctn", "Ntfctn"],
            Self::Statement => ["camt.053.001.08", "BkToCstmrStmt", "Stmt"],
        }
    }

    /// Appends everything before the first section.
    pub fn write_start(self, output: &mut String) {
        let [definition, body_name, _] = self.get_names();
        let header = [
            Element::from_text("MsgId", Uuid::now_v7().simple()),
            Element::from_text("CreDtTm", format_args!("{:.3}", Timestamp::now())),
        ];
        write_document_start(definition, output);
        Element::from_children("GrpHdr", header)
            .wrap_in_path(body_name)
            .write_start(output);
    }

    /// Appends everything of a section before its balances and entries.
    pub fn write_section_start(self, section: &Section<'_>, output: &mut String) {
        let mut account = Element::from_text("Id", section.member).wrap_in_path("Acct/Id/Othr");
        (account.children).extend(section.currency.map(|code| Element::from_text("Ccy", code)));
        let children = [Element::from_text("Id", section.id), account];
        Element::from_children(self.get_names()[2], children).write_start(output);
    }

    /// Appends the end of a section. Only a statement may have a `note`.
    pub fn write_section_end(self, note: Option<&str>, output: &mut String) {
        if let Some(note) = Element::from_free_text("AddtlStmtInf", note, 500) {
            note.write_xml(output);
        }
        output.extend(["</", self.get_names()[2], ">"]);
    }

    /// Appends everything after the last section.
    pub fn write_end(self, output: &mut String) {
        output.extend(["</", self.get_names()[1], ">", DOCUMENT_END]);
    }
}
