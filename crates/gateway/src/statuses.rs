//! The ISO 20022 status of each of the ledger's answers.

use delmora_client::Finality;
use delmora_iso20022::{Reason, ReasonCode, Settlement, Status};
use delmora_types::TransferBody;
use uuid::Uuid;

use crate::details::get_amount;
use crate::instruction::convert_time;

pub(crate) fn build_settlement(body: &TransferBody, slot: u64, timestamp_ms: u64) -> Settlement {
    Settlement {
        id: Uuid::from_bytes(body.id),
        slot,
        time: convert_time(timestamp_ms),
        amount: get_amount(body),
    }
}

pub(crate) fn report_settled(body: &TransferBody, finality: &Finality) -> Status {
    Status::Settled(build_settlement(
        body,
        finality.slot.0,
        finality.receipt.header.timestamp_ms,
    ))
}

pub(crate) fn report_pending(cause: impl ToString) -> Status {
    Status::Pending(Reason::new(ReasonCode::Narrative, cause))
}

pub(crate) fn report_uncompared(finality: &Finality, cause: &str) -> Status {
    report_pending(format!(
        "the id was paid in slot {}, but the content cannot be compared: {cause}",
        finality.slot
    ))
}

pub(crate) fn describe_other_use(body: &TransferBody, finality: &Finality) -> Reason {
    let (amount, slot) = (get_amount(body).format_decimal(), finality.slot);
    let text = format!(
        "the id was used with other content in slot {slot}, which paid {} {amount} to member {}; if this is a resend of that payment, do not pay it under a new id",
        body.currency, body.creditor_member
    );
    Reason::new(ReasonCode::Duplication, text)
}

pub(crate) fn report_cancelled() -> Status {
    let text = "the id was cancelled: after an invalid message, at a timeout or on request";
    Status::Rejected(Reason::new(ReasonCode::Cancelled, text))
}

pub(crate) fn describe_limit_exceeded() -> Reason {
    Reason::new(
        ReasonCode::InsufficientFunds,
        "the payment was over the net debit cap",
    )
}

pub(crate) fn report_limit_exceeded() -> Status {
    Status::Rejected(describe_limit_exceeded())
}

pub(crate) fn report_expired() -> Status {
    Status::Rejected(Reason::new(
        ReasonCode::InvalidDate,
        "the period in which its dated id is valid has ended; a reference that reads as a UUIDv7 is such an id",
    ))
}
