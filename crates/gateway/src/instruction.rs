//! From a message's transactions to the ledger's ids and members, without I/O.

use std::collections::HashMap;

use delmora_client::make_dated_id;
use delmora_client::reference::{derive_reference_id, is_integer, normalize_text};
use delmora_iso20022::{Message, Reason, ReasonCode, Transaction};
use delmora_types::{MemberId, TransferKey};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;
use uuid::Uuid;

use crate::directory::Directory;

/// 2032-01-01. One in 64 references of 32 hexadecimal digits reads as a UUIDv7. From this time on it is hashed,
/// whereas release 0.5.0 can pay or reject an earlier one as a dated id. This is a stored format.
const MIN_HASHED_TIME_MS: u64 = 1_956_528_000_000;

/// Returns midnight UTC of `date`, or 0 before 1970.
pub(crate) fn convert_date(date: Date) -> u64 {
    let days = date.duration_since(Date::constant(1970, 1, 1));
    days.as_millis().max(0) as u64
}

pub(crate) fn convert_time(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms as i64).unwrap_or(Timestamp::MAX)
}

/// Returns the latest date that has begun anywhere at `time`: that of the easternmost time zone.
pub(crate) fn get_last_date(time: Timestamp) -> Date {
    Offset::constant(14).to_datetime(time).date()
}

pub(crate) fn has_dated_ids(date: Date, dated_ids_from: Option<Date>) -> bool {
    dated_ids_from.is_some_and(|first_date| date >= first_date)
}

/// Returns the ledger's id of `transaction`, or `None` if it has no reference.
pub(crate) fn derive_id(
    transaction: &Transaction,
    is_dated: impl Fn(Date) -> bool,
) -> Option<[u8; 16]> {
    let reference = transaction.reference.as_ref()?;
    Some(match transaction.settlement_date {
        Some(date) if is_dated(date) => make_dated_id(convert_date(date), reference),
        _ => {
            let (debtor_member, id) = (MemberId(0), derive_reference_id(reference));
            match (TransferKey { debtor_member, id }).get_time_ms() {
                Some(MIN_HASHED_TIME_MS..) => derive_reference_id(&format!("uuid:{reference}")),
                _ => id,
            }
        }
    })
}

/// Fails unless the id of every transaction of a payment is beyond doubt. A status under a wrong id says nothing
/// about the payment, which may be paid under the right one.
pub(crate) fn check_ids(message: &Message, dated_ids_from: Option<Date>) -> Result<(), Reason> {
    if let Some(reason) = message
        .rejection
        .as_ref()
        .filter(|_| !message.has_certain_references(dated_ids_from.is_some()))
    {
        return Err(reason.clone());
    }
    let undated =
        (message.transactions.iter()).find(|transaction| transaction.settlement_date.is_none());
    match undated.filter(|_| dated_ids_from.is_some()) {
        Some(transaction) => Err(Reason::for_element(
            ReasonCode::InvalidDate,
            format!("{}/IntrBkSttlmDt", transaction.path),
            "this gateway uses dated ids, so each transaction needs a valid settlement date",
        )),
        None => Ok(()),
    }
}

/// One transaction of a payment, with its id.
pub(crate) struct Instruction {
    pub id: Option<[u8; 16]>,
    /// Why it must not be paid.
    pub rejection: Option<Reason>,
}

/// Returns the instructions of a pacs.008 or pacs.004. Transactions that share an id are all rejected.
pub(crate) fn list_instructions(
    message: &Message,
    is_dated: impl Fn(Date) -> bool,
) -> Vec<Instruction> {
    let last_date = get_last_date(Timestamp::now());
    let build_instruction = |transaction: &Transaction| {
        let reject_date = || {
            let date = transaction
                .settlement_date
                .filter(|date| *date > last_date)?;
            let text = format!(
                "the settlement date {date} is in the future, and a payment settles at once"
            );
            Some(Reason::for_element(
                ReasonCode::InvalidDate,
                format!("{}/IntrBkSttlmDt", transaction.path),
                text,
            ))
        };
        Instruction {
            id: derive_id(transaction, &is_dated),
            rejection: transaction.rejection.clone().or_else(reject_date),
        }
    };
    let mut instructions = Vec::from_iter(message.transactions.iter().map(build_instruction));
    let mut first_indexes = HashMap::new();
    for index in 0..instructions.len() {
        let first_index = instructions[index]
            .id
            .map_or(index, |id| *first_indexes.entry(id).or_insert(index));
        if first_index == index {
            continue;
        }
        for (own, other) in [(index, first_index), (first_index, index)] {
            let text = format!("transaction {} of this message has the same id", other + 1);
            let reason = Reason::for_element(
                ReasonCode::Duplication,
                &message.transactions[own].path,
                text,
            );
            instructions[own].rejection.get_or_insert(reason);
        }
    }
    instructions
}

/// Requires that `debtor` pays `transaction`, and returns the member that is paid.
pub(crate) fn resolve_creditor(
    transaction: &Transaction,
    directory: &Directory,
    debtor: MemberId,
) -> Result<MemberId, Reason> {
    let (agent, code) = (&transaction.debtor_agent, ReasonCode::InvalidDebtorAgent);
    let member = directory.resolve_agent(agent, code)?;
    if member != debtor {
        let text = format!(
            "{} is member {member}, but this gateway pays for member {debtor}",
            agent.ids.join(" or ")
        );
        return Err(Reason::for_element(code, &agent.path, text));
    }
    directory.resolve_agent(
        &transaction.creditor_agent,
        ReasonCode::InvalidCreditorAgent,
    )
}

pub(crate) fn get_today() -> Date {
    Offset::UTC.to_datetime(Timestamp::now()).date()
}

/// Returns the one spelling of a `UETR` or another identifier.
pub(crate) fn normalize_identifier(text: &str) -> String {
    match Uuid::try_parse(text) {
        Ok(uuid) if !is_integer(text) => uuid.into(),
        _ => normalize_text(text),
    }
}
