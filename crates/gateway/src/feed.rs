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
use crate::work::map_items;

/// The limit of `Othr/Id`.
const MAX_ACCOUNT_LENGTH: usize = 34;
/// The limit of `Ustrd`.
const MAX_LINE_LENGTH: usize = 140;
/// A page ends with the entry that reaches this size. Another member's entry can have 400 kB.
const MAX_OUTPUT_BYTES: usize = 2_000_000;
/// The entries that are written at once, on all cores.
const CHUNK_ENTRY_COUNT: usize = 64;

/// A statement entry with its message.
pub(crate) struct Booking<'a> {
    pub entry: &'a StatementEntry,
    /// Those of the debtor and the creditor member.
    pub agent_ids: [String; 2],
    pub settlement: Settlement,
    /// Whether `message` is the debtor's. Otherwise it is built from the transfer's fields.
    pub has_details: bool,
    /// `None` for a transfer without details whose amount has more digits than ISO 20022 allows.
    pub message: Option<Message>,
}

fn build_plain_message(
    agent_ids: &[String; 2],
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
        debtor_agent: &agent_ids[0],
        creditor_agent: &agent_ids[1],
        debtor_account,
        creditor_account,
        remittance: &body.remittance,
        ..PlainPayment::default()
    };
    (Message::from_document(payment.build_document()).ok())
        .filter(|message| message.rejection.is_none())
}

/// A full line continues in the next, as in the message of a JSON payment.
fn join_lines(lines: &[&str]) -> String {
    let mut text = String::new();
    for (index, line) in lines.iter().enumerate() {
        text.push_str(line);
        if index + 1 < lines.len() && line.chars().count() < MAX_LINE_LENGTH {
            text.push('\n');
        }
    }
    text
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

impl<'a> From<&'a Booking<'_>> for IncomingPayment<'a> {
    fn from(booking: &'a Booking<'_>) -> Self {
        let (body, message) = (&booking.entry.body, booking.message.as_ref());
        let parties = (message.filter(|_| booking.has_details)).map(Message::summarize_parties);
        // Databases refuse U+0000 in text, so one such transfer would stop a consumer.
        let [debtor_account, creditor_account, remittance] = match &parties {
            Some(parties) => [
                parties.debtor_account.into(),
                parties.creditor_account.into(),
                join_lines(&parties.remittance_lines),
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
            document: message.map(|message| message.get_document().write_portable_xml()),
        }
    }
}

impl Gateway {
    /// Fails if the gateway lacks a key that is not lost, because the details would be missing for ever. No
    /// other member's transfer can make it fail.
    fn build_booking<'a>(
        &self,
        directory: &Directory,
        entry: &'a StatementEntry,
    ) -> Result<Booking<'a>, HttpError> {
        let (body, number) = (&entry.body, entry.number);
        let result = self.key_ring.decrypt_details(directory, body);
        if let Err(error @ DetailsError::MissingKey(_)) = result {
            return Err(HttpError::defer_request(format!(
                "statement number {number}: {error}; add its file, or list it in lost_encryption_keys"
            )));
        }
        let settlement = build_settlement(body, entry.slot.0, entry.timestamp_ms);
        let agent_ids =
            [body.debtor_member, body.creditor_member].map(|member| directory.get_agent_id(member));
        Ok(Booking {
            has_details: result.is_ok(),
            message: (result.ok()).or_else(|| build_plain_message(&agent_ids, body, &settlement)),
            entry,
            agent_ids,
            settlement,
        })
    }

    /// Returns the text of each of the first `entries`, through the one that reaches [`MAX_OUTPUT_BYTES`].
    pub(crate) async fn write_bookings(
        &self,
        entries: &[StatementEntry],
        write_booking: impl Fn(&Booking<'_>) -> String + Sync,
    ) -> Result<Vec<String>, HttpError> {
        let mut directory = self.get_directory();
        if (entries.iter()).any(|entry| self.key_ring.has_unknown_key(&directory, &entry.body)) {
            // Only a directory that is in force proves that the debtor named a key that does not exist.
            directory = self.get_current_directory().await.map_err(|error| {
                HttpError::defer_request(format!(
                    "a payment names an unknown encryption key, and the directory is not proved to be current: {error}"
                ))
            })?;
        }
        let _permit = self.statement.writers.acquire().await;
        let (mut texts, mut byte_size) = (Vec::new(), 0);
        for chunk in entries.chunks(CHUNK_ENTRY_COUNT) {
            let results = map_items(Vec::from_iter(chunk), |entry| {
                (self.build_booking(&directory, entry)).map(|booking| write_booking(&booking))
            });
            for result in results {
                let text = result?;
                byte_size += text.len();
                texts.push(text);
                if byte_size >= MAX_OUTPUT_BYTES {
                    return Ok(texts);
                }
            }
        }
        Ok(texts)
    }

    /// Like [`Self::write_bookings`]. Also returns the number through which the texts cover the statement.
    pub(crate) async fn write_page(
        &self,
        page: Page,
        write_booking: impl Fn(&Booking<'_>) -> String + Sync,
    ) -> Result<(u64, Vec<String>), HttpError> {
        let texts = self.write_bookings(&page.entries, write_booking).await?;
        let omitted = page.entries.get(texts.len());
        Ok((
            omitted.map_or(page.last_number, |entry| entry.number - 1),
            texts,
        ))
    }

    /// Returns the JSON of a page of the incoming feed.
    pub(crate) async fn write_incoming_page(&self, page: Page) -> Result<String, HttpError> {
        let write_payment = |booking: &Booking<'_>| {
            serde_json::to_string(&IncomingPayment::from(booking))
                .expect("it has only strings and numbers")
        };
        let (last_number, payments) = self.write_page(page, write_payment).await?;
        Ok(format!(
            r#"{{"last_number":{last_number},"payments":[{}]}}"#,
            payments.join(",")
        ))
    }
}
