//! Reads whole response bodies within limits, for each one and for those of one validator together.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;

use crate::error::RequestError;

pub(super) const MAX_RESPONSE_BYTES: usize = delmora_types::size_limits::MAX_FRAME_BYTES;
const MAX_UNFINISHED_BYTES: usize = MAX_RESPONSE_BYTES + (32 << 20);

/// Counts the bytes of one validator's unfinished responses. A client can have a thousand open.
#[derive(Default)]
pub(super) struct BodyBudget(AtomicUsize);

/// The bytes of one body in a [`BodyBudget`].
struct Charge<'a>(&'a BodyBudget, usize);

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

impl BodyBudget {
    pub async fn read_body(&self, body: Incoming, max_bytes: usize) -> Result<Bytes, RequestError> {
        let mut charge = Charge(self, 0);
        let add_bytes = move |byte_count| {
            let charge = &mut charge;
            charge.1 += byte_count;
            match self.0.fetch_add(byte_count, Relaxed) + byte_count > MAX_UNFINISHED_BYTES {
                true => Err(RequestError::Transport(format!(
                    "its unfinished responses exceed {MAX_UNFINISHED_BYTES} bytes"
                ))),
                false => Ok(()),
            }
        };
        read_chunks(body, max_bytes, add_bytes).await
    }
}

pub(super) async fn read_body(body: Incoming, max_bytes: usize) -> Result<Bytes, RequestError> {
    read_chunks(body, max_bytes, |_| Ok(())).await
}

/// Passes the size of each chunk to `add_bytes`. A body of one chunk is not copied.
async fn read_chunks(
    mut body: Incoming,
    max_bytes: usize,
    mut add_bytes: impl FnMut(usize) -> Result<(), RequestError>,
) -> Result<Bytes, RequestError> {
    let (mut first, mut joined) = (Bytes::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        let chunk = (frame.map_err(RequestError::from_transport)?.into_data()).unwrap_or_default();
        if first.len() + joined.len() + chunk.len() > max_bytes {
            let reason = format!("the response exceeds {max_bytes} bytes");
            return Err(RequestError::Invalid(reason));
        }
        add_bytes(chunk.len())?;
        if first.is_empty() && joined.is_empty() {
            first = chunk;
        } else if !chunk.is_empty() {
            joined.extend_from_slice(&std::mem::take(&mut first));
            joined.extend_from_slice(&chunk);
        }
    }
    Ok(match joined.is_empty() {
        true => first,
        false => joined.into(),
    })
}
