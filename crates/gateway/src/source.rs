//! A request's body. An open payment keeps it in place of its message, which takes five times the memory.

use delmora_iso20022::Message;
use delmora_types::MemberId;
use tokio::sync::OwnedSemaphorePermit;

use crate::directory::format_number_id;
use crate::http_error::HttpError;
use crate::json::parse_payment;
use crate::work::run_work;

const LARGE_BODY_BYTES: usize = 64_000;

pub(crate) struct MessageSource {
    pub bytes: Vec<u8>,
    /// For JSON, the member that pays.
    pub json_debtor: Option<MemberId>,
    /// Its share of the limit on open bytes.
    pub _permit: OwnedSemaphorePermit,
}

impl MessageSource {
    pub fn is_large(&self) -> bool {
        self.bytes.len() > LARGE_BODY_BYTES
    }

    /// Each call has the same result.
    pub fn parse_message(&self) -> Result<Message, HttpError> {
        run_work(self.is_large(), || match self.json_debtor {
            Some(member) => parse_payment(&self.bytes, &format_number_id(member)),
            None => Message::parse_bytes(&self.bytes).map_err(HttpError::reject_request),
        })
    }
}
