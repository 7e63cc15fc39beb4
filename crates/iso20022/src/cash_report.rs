//! Writes camt.054 and camt.053 in parts, so that a report of any size can be streamed.

use jiff::Timestamp;
use uuid::Uuid;

use crate::amount::build_amount_element;
use crate::document::{DOCUMENT_END, write_document_start};
use crate::element::Element;
use crate::plain::{build_account, build_agent, format_date, format_uetr};
use crate::{Message, MessageKind, Settlement};

/// One side of a transfer in a member's statement.
pub struct Entry<'a> {
    /// The transfer's number in the statement.
    pub statement_number: u64,
    /// Whether the member received it.
    pub is_credit: bool,
    /// The ledger's fields.
    pub settlement: &'a Settlement,
    /// The payment's valid message, with one transaction.
    pub message: Option<&'a Message>,
}

/// Returns `Amt` and `CdtDbtInd`. An amount of more than 18 digits, which ISO 20022 does not allow, takes
/// several pairs that add up to it.
fn split_amount(mut amount_minor: u128, currency: &str, is_credit: bool) -> Vec<[Element; 2]> {
    const PART_UNIT: u128 = 1_000_000_000_000_000_000;
    let mut amounts = Vec::new();
    loop {
        let (part_minor, element) = [amount_minor, PART_UNIT - 1]
            .into_iter()
            .find_map(|part_minor| {
                Some((
                    part_minor,
                    build_amount_element("Amt", part_minor, currency)?,
                ))
            })
            .expect("18 digits are allowed");
        amounts.push([
            element,
            Element::from_text("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" }),
        ]);
        amount_minor -= part_minor;
        if amount_minor == 0 {
            return amounts;
        }
    }
}

fn build_details(message: &Message) -> Element {
    let (element, transaction) = (message.get_element(0), &message.transactions[0]);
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
    let agents = [
        ("InstgAgt", &transaction.debtor_agent),
        ("InstdAgt", &transaction.creditor_agent),
    ]
    .map(|(name, agent)| Some(build_agent(name, agent.ids.first()?)));
    let lines = Vec::from_iter(
        summary
            .remittance_lines
            .iter()
            .map(|line| Element::from_text("Ustrd", line)),
    );
    let return_code = Element::from_free_text("Cd", element.find_text("RtrRsnInf/Rsn/Cd"), 4);
    let details = [
        Some(Element::from_children("Refs", references)),
        Some(Element::from_children("RltdPties", parties)),
        Some(Element::from_children("RltdAgts", agents)),
        (!lines.is_empty()).then(|| Element::from_children("RmtInf", lines)),
        return_code.map(|code| code.wrap_in_path("RtrInf/Rsn")),
    ];
    Element::from_children("TxDtls", details).wrap_in_path("NtryDtls")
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
            entry.children.extend(self.message.map(build_details));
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
    /// A statement's currency, the member's net position in it, and the time of that position.
    pub position: Option<(&'a str, i128, Timestamp)>,
}

fn build_balances(code: &str, currency: &str, net_minor: i128, time: Timestamp) -> Vec<Element> {
    let amounts = split_amount(net_minor.unsigned_abs(), currency, net_minor >= 0).into_iter();
    let build_balance = |[amount, indicator]: [Element; 2]| {
        let balance_type = Element::from_text("Cd", code).wrap_in_path("Tp/CdOrPrtry");
        let date = Element::from_text("Dt", format_date(time)).wrap_in_path("Dt");
        Element::from_children("Bal", [balance_type, amount, indicator, date])
    };
    amounts.map(build_balance).collect()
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

    /// Appends everything of a section before its entries.
    pub fn write_section_start(self, section: &Section<'_>, output: &mut String) {
        let mut account = Element::from_text("Id", section.member).wrap_in_path("Acct/Id/Othr");
        let mut balances = Vec::new();
        if let Some((currency, net_minor, time)) = section.position {
            account.children.push(Element::from_text("Ccy", currency));
            balances.extend(build_balances("OPBD", currency, 0, time));
            balances.extend(build_balances("CLBD", currency, net_minor, time));
        }
        let children = [Element::from_text("Id", section.id), account]
            .into_iter()
            .chain(balances);
        Element::from_children(self.get_names()[2], children).write_start(output);
    }

    /// Appends the end of a section.
    pub fn write_section_end(self, output: &mut String) {
        output.extend(["</", self.get_names()[2], ">"]);
    }

    /// Appends everything after the last section.
    pub fn write_end(self, output: &mut String) {
        output.extend(["</", self.get_names()[1], ">", DOCUMENT_END]);
    }
}
