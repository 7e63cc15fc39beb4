//! Writes pacs.002.

use std::fmt::Write;

use jiff::Timestamp;
use uuid::Uuid;

use crate::document::{DOCUMENT_END, write_document_start};
use crate::element::Element;
use crate::plain::{format_date, format_uetr, split_text};
use crate::transaction::NOT_PROVIDED;
use crate::{Amount, Message, Reason};

/// What a verified receipt proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The ledger's id of the transfer.
    pub id: Uuid,
    /// The slot of its block.
    pub slot: u64,
    /// The timestamp of that block.
    pub time: Timestamp,
    /// What was paid.
    pub amount: Amount,
}

/// The status of one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// ACSC: it is paid.
    Settled(Settlement),
    /// RJCT: it is not paid, and never will be.
    Rejected(Reason),
    /// PDNG: nothing is proved.
    Pending(Reason),
}

impl Status {
    /// Returns the ISO code.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Settled(_) => "ACSC",
            Self::Rejected(_) => "RJCT",
            Self::Pending(_) => "PDNG",
        }
    }
}

fn build_reason(reason: &Reason) -> Element {
    let code = Element::from_text("Cd", reason.code.as_str()).wrap_in_path("Rsn");
    let lines = [&reason.path, &reason.text].map(|text| split_text("AddtlInf", text, 105));
    Element::from_children(
        "StsRsnInf",
        [code].into_iter().chain(lines.into_iter().flatten()),
    )
}

fn build_original_group(name: &'static str, message_id: Option<&str>, definition: &str) -> Element {
    let message_id = message_id
        .filter(|text| !text.is_empty())
        .or(Some(NOT_PROVIDED));
    let fields = [
        ("OrgnlMsgId", message_id),
        ("OrgnlMsgNmId", Some(definition)),
    ];
    Element::from_children(
        name,
        fields.map(|(name, text)| Element::from_free_text(name, text, 35)),
    )
}

fn copy_original_group(group: &Element) -> Option<Element> {
    Some(build_original_group(
        "OrgnlGrpInf",
        group.find_text("OrgnlMsgId"),
        group.find_text("OrgnlMsgNmId")?,
    ))
}

/// Returns the elements that identify transaction `index`. `default_group` is the `OrgnlGrpInf` of its message.
fn build_transaction(message: &Message, index: usize, default_group: &Option<Element>) -> Element {
    let element = message.get_element(index);
    let [
        instruction_path,
        end_to_end_path,
        transaction_path,
        uetr_path,
    ] = message.get_kind().get_identifier_paths(element);
    let group = (element.find_element("OrgnlGrpInf"))
        .filter(|_| !message.get_kind().is_payment())
        .map_or_else(|| default_group.clone(), copy_original_group);
    let copy_identifier = |name, path| Element::from_free_text(name, element.find_text(path), 35);
    let children = [
        group,
        copy_identifier("OrgnlInstrId", instruction_path),
        copy_identifier("OrgnlEndToEndId", end_to_end_path),
        copy_identifier("OrgnlTxId", transaction_path),
        (element.find_text(uetr_path).and_then(format_uetr))
            .map(|uetr| Element::from_text("OrgnlUETR", uetr)),
    ];
    Element::from_children("TxInfAndSts", children)
}

fn get_group_code(statuses: &[Status]) -> &'static str {
    let has_code = |code| statuses.iter().any(|status| status.get_code() == code);
    match (has_code("PDNG"), has_code("ACSC"), has_code("RJCT")) {
        (true, ..) => "PDNG",
        (_, true, true) => "PART",
        (_, true, false) => "ACSC",
        (_, false, _) => "RJCT",
    }
}

/// No value of a settlement has a character that needs an escape.
fn write_status(status: &Status, output: &mut String) {
    output.extend(["<TxSts>", status.get_code(), "</TxSts>"]);
    match status {
        Status::Rejected(reason) | Status::Pending(reason) => {
            build_reason(reason).write_xml(output)
        }
        Status::Settled(Settlement {
            id,
            slot,
            time,
            amount,
        }) => {
            let (date, id) = (format_date(*time), id.simple());
            _ = write!(
                output,
                "<AccptncDtTm>{time}</AccptncDtTm><FctvIntrBkSttlmDt><Dt>{date}</Dt></FctvIntrBkSttlmDt>"
            );
            _ = write!(
                output,
                "<AcctSvcrRef>{id}</AcctSvcrRef><ClrSysRef>{slot}</ClrSysRef>"
            );
            if let Some(amount) = amount.build_element("IntrBkSttlmAmt") {
                amount.wrap_in_path("OrgnlTxRef").write_xml(output);
            }
        }
    }
}

/// The parts of a pacs.002.001.10 that do not depend on the statuses. A whole block's payments get those at one
/// instant, so the rest is written before.
pub struct StatusReport {
    message_id: Uuid,
    /// The start of `OrgnlGrpInfAndSts`, for a payment.
    group_start: Option<String>,
    group_reason: Option<Reason>,
    /// The start of each `TxInfAndSts`.
    transaction_starts: Vec<String>,
}

impl StatusReport {
    /// Prepares the report on `message`.
    pub fn new(message: &Message) -> Self {
        let write_start = |element: Element| {
            let mut output = String::with_capacity(element.estimate_byte_size());
            element.write_start(&mut output);
            output
        };
        let document = message.get_document();
        let message_id = document.get_body().find_text("GrpHdr/MsgId");
        let group = (message.get_kind().is_payment()).then(|| {
            build_original_group("OrgnlGrpInfAndSts", message_id, document.get_definition())
        });
        let default_group = match message.get_kind().is_payment() {
            true => Some(build_original_group(
                "OrgnlGrpInf",
                message_id,
                document.get_definition(),
            )),
            false => (document.get_body().children.get(1)).and_then(copy_original_group),
        };
        let transactions = (0..message.transactions.len())
            .map(|index| build_transaction(message, index, &default_group));
        Self {
            message_id: Uuid::now_v7(),
            group_start: group.map(write_start),
            group_reason: message.rejection.clone(),
            transaction_starts: transactions.map(write_start).collect(),
        }
    }

    /// Returns the XML with the status of each transaction, in order.
    pub fn write_xml(&self, statuses: &[Status]) -> String {
        let mut output = String::with_capacity(512 + 768 * statuses.len());
        write_document_start("pacs.002.001.10", &mut output);
        let (message_id, time) = (self.message_id.simple(), Timestamp::now());
        _ = write!(
            output,
            "<FIToFIPmtStsRpt><GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{time:.3}</CreDtTm></GrpHdr>"
        );
        if let Some(start) = &self.group_start {
            let code = get_group_code(statuses);
            output.extend([start, "<GrpSts>", code, "</GrpSts>"]);
            if let Some(reason) = self.group_reason.as_ref().filter(|_| code == "RJCT") {
                build_reason(reason).write_xml(&mut output);
            }
            output.push_str("</OrgnlGrpInfAndSts>");
        }
        for (start, status) in self.transaction_starts.iter().zip(statuses) {
            output.push_str(start);
            write_status(status, &mut output);
            output.push_str("</TxInfAndSts>");
        }
        output + "</FIToFIPmtStsRpt>" + DOCUMENT_END
    }
}
