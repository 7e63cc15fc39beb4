//! A request's body. An open payment keeps it in place of its message, which takes five times the memory.

use std::ops::Deref;
use std::sync::Arc;

use delmora_iso20022::{Document, Message};
use delmora_types::MemberId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::directory::format_number_id;
use crate::http_error::HttpError;
use crate::json::parse_payment;
use crate::open_bytes::OpenBytes;
use crate::work::run_work;

pub(crate) const MAX_BODY_BYTES: usize = 32_000_000;
const LARGE_BODY_BYTES: usize = 64_000;
/// The message of a JSON payment has this many bytes of XML beyond its values.
const JSON_MARKUP_BYTES: usize = 1_000;

/// The memory of the process's parsed messages. Small ones have their own, so that they never wait for a large one.
static SMALL_MESSAGE_BYTES: Semaphore = Semaphore::const_new(64_000_000);
static LARGE_MESSAGE_BYTES: Semaphore =
    Semaphore::const_new(Document::estimate_parsing_bytes(MAX_BODY_BYTES));

pub(crate) struct MessageSource {
    pub bytes: Vec<u8>,
    /// For JSON, the member that pays.
    pub json_debtor: Option<MemberId>,
    /// The request's share of the limit on open bytes.
    pub open_bytes: Arc<OpenBytes>,
}

/// A message with the reservation of its memory. A task that holds one must not wait for another.
pub(crate) struct ParsedMessage {
    message: Message,
    _permit: SemaphorePermit<'static>,
}

impl Deref for ParsedMessage {
    type Target = Message;

    fn deref(&self) -> &Message {
        &self.message
    }
}

impl MessageSource {
    pub fn is_large(&self) -> bool {
        self.bytes.len() > LARGE_BODY_BYTES
    }

    /// Waits until its message can have memory. Each call has the same result.
    pub async fn parse_message(&self) -> Result<ParsedMessage, HttpError> {
        let semaphore = match self.is_large() {
            true => &LARGE_MESSAGE_BYTES,
            false => &SMALL_MESSAGE_BYTES,
        };
        let max_bytes = Document::estimate_parsing_bytes(self.bytes.len().max(JSON_MARKUP_BYTES));
        let mut permit =
            (semaphore.acquire_many(max_bytes as u32).await).expect("it is never closed");
        run_work(self.is_large(), || {
            let message = match self.json_debtor {
                Some(member) => parse_payment(&self.bytes, &format_number_id(member)),
                None => Message::parse_bytes(&self.bytes).map_err(HttpError::reject_request),
            }?;
            drop(
                permit.split(
                    max_bytes.saturating_sub(message.get_document().estimate_memory_bytes()),
                ),
            );
            Ok(ParsedMessage {
                message,
                _permit: permit,
            })
        })
    }
}
