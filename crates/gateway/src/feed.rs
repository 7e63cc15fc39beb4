//! The entries of the member's statement as ISO 20022 messages, and the JSON of the incoming feed.

use delmora_iso20022::{Message, PlainPayment, Settlement};
use delmora_types::{MemberId, TransferBody};
use serde::Serialize;
use uuid::Uuid;

use crate::details::DetailsError;
use crate::directory::Directory;
use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::statement_reader::{Page, StatementEntry};
use crate::statuses::build_settlement;
use crate::work::{MAX_INLINE_ITEM_COUNT, map_items, run_work};

/// The limit of `Othr/Id`.
const MAX_ACCOUNT_LENGTH: usize = 34;

/// A statement entry with its message.
pub(crate) struct Booking {
    pub entry: StatementEntry,
    pub settlement: Settlement,
    /// Whether `message` is the debtor's. Otherwise it is built from the transfer's fields.
    pub has_details: bool,
    /// `None` for a transfer without details whose amount has more digits than ISO 20022 allows.
    pub message: Option<Message>,
}

fn build_plain_message(
    directory: &Directory,
    body: &TransferBody,
    settlement: &Settlement,
) -> Option<Message> {
    let [debtor_account, creditor_account] =
        [&body.debtor_account, &body.creditor_account].map(|account| {
            if account.chars().count() <= MAX_ACCOUNT_LENGTH {
                account.as_str()
            } else {
                ""
            }
        });
    let payment = PlainPayment {
        reference: &settlement.id.to_string(),
        creation_time: settlement.time,
        amount: &settlement.amount.format_decimal(),
        currency: &body.currency,
        debtor_agent: &directory.get_agent_id(body.debtor_member),
        creditor_agent: &directory.get_agent_id(body.creditor_member),
        debtor_account,
        creditor_account,
        remittance: &body.remittance,
        ..PlainPayment::default()
    };
    (Message::from_document(payment.build_document()).ok())
        .filter(|message| message.rejection.is_none())
}

#[derive(Serialize)]
struct IncomingPayment<'a> {
    statement_number: u64,
    slot: u64,
    settlement_time: String,
    id: Uuid,
    debtor_member: MemberId,
    amount_minor: String,
    currency: &'a str,
    has_details: bool,
    reference: Option<&'a str>,
    debtor_name: &'a str,
    debtor_account: String,
    creditor_name: &'a str,
    creditor_account: String,
    remittance: String,
    message_definition: Option<&'a str>,
    document: Option<String>,
}

impl<'a> From<&'a Booking> for IncomingPayment<'a> {
    fn from(booking: &'a Booking) -> Self {
        let (body, message) = (&booking.entry.body, booking.message.as_ref());
        let parties = (message.filter(|_| booking.has_details)).map(Message::summarize_parties);
        // Databases refuse U+0000 in text, so one such transfer would stop a consumer.
        let [debtor_account, creditor_account, remittance] = match &parties {
            Some(parties) => [
                parties.debtor_account.into(),
                parties.creditor_account.into(),
                parties.remittance_lines.concat(),
            ],
            None => [
                &body.debtor_account,
                &body.creditor_account,
                &body.remittance,
            ]
            .map(|text| text.replace('\0', "\u{fffd}")),
        };
        Self {
            statement_number: booking.entry.number,
            slot: booking.settlement.slot,
            settlement_time: booking.settlement.time.to_string(),
            id: booking.settlement.id,
            debtor_member: body.debtor_member,
            amount_minor: body.amount_minor.to_string(),
            currency: &body.currency,
            has_details: booking.has_details,
            reference: message.and_then(|message| message.transactions[0].reference.as_deref()),
            debtor_name: parties.as_ref().map_or("", |parties| parties.debtor_name),
            creditor_name: parties.as_ref().map_or("", |parties| parties.creditor_name),
            debtor_account,
            creditor_account,
            remittance,
            message_definition: message.map(|message| message.get_document().get_definition()),
            document: message.map(|message| message.get_document().write_xml()),
        }
    }
}

impl Gateway {
    /// Fails if the gateway lacks a key that is not lost, because the details would be missing for ever. No
    /// other member's transfer can make it fail.
    pub(crate) async fn build_bookings(
        &self,
        entries: Vec<StatementEntry>,
    ) -> Result<Vec<Booking>, HttpError> {
        let results = self
            .decrypt_bodies(&Vec::from_iter(entries.iter().map(|entry| &entry.body)))
            .await?;
        let directory = self.get_directory();
        let build_booking = |(entry, result): (StatementEntry, Result<Message, DetailsError>)| {
            if let Err(error @ DetailsError::MissingKey(_)) = result {
                let number = entry.number;
                return Err(HttpError::defer_request(format!(
                    "statement number {number}: {error}; add its file, or list it in lost_encryption_keys"
                )));
            }
            let settlement = build_settlement(&entry.body, entry.slot.0, entry.timestamp_ms);
            Ok(Booking {
                has_details: result.is_ok(),
                message: (result.ok())
                    .or_else(|| build_plain_message(&directory, &entry.body, &settlement)),
                entry,
                settlement,
            })
        };
        map_items(entries.into_iter().zip(results).collect(), build_booking)
            .into_iter()
            .collect()
    }

    /// Returns the JSON of a page of the incoming feed.
    pub(crate) async fn write_incoming_page(&self, page: Page) -> Result<String, HttpError> {
        let bookings = self.build_bookings(page.entries).await?;
        let payments = map_items(bookings, |booking| {
            serde_json::to_string(&IncomingPayment::from(&booking))
                .expect("it has only strings and numbers")
        });
        Ok(run_work(
            payments.len() > MAX_INLINE_ITEM_COUNT,
            move || {
                format!(
                    r#"{{"last_number":{},"payments":[{}]}}"#,
                    page.last_number,
                    payments.join(",")
                )
            },
        ))
    }
}
