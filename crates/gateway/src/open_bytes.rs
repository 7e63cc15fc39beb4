//! The reservations that bound the memory of open requests.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use delmora_iso20022::Message;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::details::MAX_PLAINTEXT_BYTES;
use crate::http_error::HttpError;

/// All requests that are being read, whose payments are open, or whose response is not sent.
pub(crate) const MAX_OPEN_BYTES: usize = 256_000_000;
/// What a request costs beyond its body and its transactions.
const REQUEST_BYTES: usize = 4_000;
/// What a transaction costs beyond its details: its fields, its receipt and its part of the response.
const TRANSACTION_BYTES: usize = 4_000;
/// Details are in base64, in the plan, in the signed transfer and in the request to a validator.
const DETAILS_FACTOR: usize = 4;

/// One request's share of [`MAX_OPEN_BYTES`].
pub(crate) struct OpenBytes(Mutex<OwnedSemaphorePermit>);

fn acquire_bytes(
    semaphore: &Arc<Semaphore>,
    count: usize,
) -> Result<OwnedSemaphorePermit, HttpError> {
    let count = u32::try_from(count).unwrap_or(u32::MAX);
    semaphore.clone().try_acquire_many_owned(count).map_err(|_| {
        HttpError::defer_request(format!(
            "too many payments are open: they would take over {MAX_OPEN_BYTES} bytes; this request was not processed"
        ))
    })
}

impl OpenBytes {
    pub fn reserve_request(semaphore: &Arc<Semaphore>) -> Result<Arc<Self>, HttpError> {
        Ok(Arc::new(Self(
            acquire_bytes(semaphore, REQUEST_BYTES)?.into(),
        )))
    }

    pub fn add_bytes(&self, count: usize) -> Result<(), HttpError> {
        let mut permit = self.0.lock();
        let addition = acquire_bytes(permit.semaphore(), count)?;
        permit.merge(addition);
        Ok(())
    }

    /// Adds what the transactions of `message` take until they are answered.
    pub fn add_transactions(&self, message: &Message) -> Result<(), HttpError> {
        let count = message.transactions.len();
        let details_bytes = match message.get_kind().is_payment() {
            true => (message.get_document()).estimate_compact_bytes(MAX_PLAINTEXT_BYTES),
            // Any paid details can come back, and they are not sent on.
            false => count * MAX_PLAINTEXT_BYTES / 2,
        };
        self.add_bytes(count * TRANSACTION_BYTES + details_bytes * DETAILS_FACTOR)
    }
}

/// Returns a body that keeps `reservation` until `text` is sent, however slow its reader is.
pub(crate) fn build_reserved_body<R: Send + 'static>(
    text: impl Into<Vec<u8>>,
    reservation: R,
) -> Body {
    struct ReservedText<R>(Vec<u8>, R);

    impl<R> AsRef<[u8]> for ReservedText<R> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(ReservedText(text.into(), reservation)).into()
}
