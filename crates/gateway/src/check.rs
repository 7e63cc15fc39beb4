//! `delmora gateway check`: what a gateway makes of a message, without a network.

use anyhow::Result;
use delmora_iso20022::{Message, Reason, ReasonCode, encode_document};
use delmora_types::MemberId;
use jiff::civil::Date;
use serde::Serialize;
use uuid::Uuid;

use crate::details::{DetailsError, MAX_PLAINTEXT_BYTES, list_known_values};
use crate::directory::Directory;
use crate::instruction::{
    Instruction, check_ids, derive_id, has_dated_ids, list_instructions, resolve_creditor,
};
use crate::json::ReasonJson;

#[derive(Serialize)]
struct TransactionLine<'a> {
    message_definition: &'static str,
    id: Option<Uuid>,
    reference: Option<&'a str>,
    amount_minor: Option<String>,
    currency: Option<&'a str>,
    settlement_date: Option<String>,
    debtor_agent: Option<&'a String>,
    creditor_agent: Option<&'a String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    creditor_member: Option<MemberId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<ReasonJson>,
}

fn check_size(message: &Message, index: usize, id: Option<[u8; 16]>) -> Option<Reason> {
    let transaction = &message.transactions[index];
    let known_values = list_known_values(id?, transaction.amount.clone()?);
    let known_values = known_values.each_ref().map(String::as_str);
    let encoded = encode_document(
        &message.extract_document(index),
        &known_values,
        MAX_PLAINTEXT_BYTES,
    );
    (encoded.is_none()).then(|| {
        Reason::for_element(
            ReasonCode::InvalidFormat,
            &transaction.path,
            DetailsError::TooLarge,
        )
    })
}

/// Calls `print_line` with one line of JSON for each transaction of the message in `bytes`, and fails with the
/// first reason for a rejection. With `debtor`, it also resolves the agents of a payment of that member.
pub fn check_message(
    bytes: &[u8],
    dated_ids_from: Option<Date>,
    debtor: Option<(MemberId, &Directory)>,
    mut print_line: impl FnMut(String),
) -> Result<()> {
    let message = Message::parse_bytes(bytes)?;
    let is_payment = message.get_kind().is_payment();
    let is_dated = |date| has_dated_ids(date, dated_ids_from);
    let instructions = match is_payment {
        true => list_instructions(&message, is_dated),
        false => Vec::from_iter(message.transactions.iter().map(|transaction| Instruction {
            id: derive_id(transaction, is_dated),
            rejection: transaction.rejection.clone(),
        })),
    };
    let id_error = check_ids(&message, dated_ids_from)
        .err()
        .filter(|_| is_payment);
    let mut first_rejection = message.rejection.clone().or(id_error);
    for (index, Instruction { id, mut rejection }) in instructions.into_iter().enumerate() {
        let transaction = &message.transactions[index];
        let creditor = (debtor.filter(|_| is_payment))
            .map(|(member, directory)| resolve_creditor(transaction, directory, member));
        if is_payment && rejection.is_none() {
            rejection = (creditor.clone().and_then(Result::err))
                .or_else(|| check_size(&message, index, id));
        }
        first_rejection = first_rejection.or(rejection.clone());
        print_line(serde_json::to_string(&TransactionLine {
            message_definition: message.get_document().get_definition(),
            id: id.map(Uuid::from_bytes),
            reference: transaction.reference.as_deref(),
            amount_minor: (transaction.amount.as_ref())
                .map(|amount| amount.amount_minor.to_string()),
            currency: (transaction.amount.as_ref()).map(|amount| amount.currency.as_str()),
            settlement_date: transaction.settlement_date.map(|date| date.to_string()),
            debtor_agent: transaction.debtor_agent.ids.first(),
            creditor_agent: transaction.creditor_agent.ids.first(),
            creditor_member: creditor.and_then(Result::ok),
            status: transaction.status.as_deref(),
            reason: rejection.map(ReasonJson::from),
        })?);
    }
    first_rejection.map_or(Ok(()), |reason| Err(anyhow::anyhow!("{reason}")))
}
