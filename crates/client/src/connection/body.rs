//! Reads whole response bodies within limits, for each one and for those of one validator together.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;

use crate::error::RequestError;

pub(super) const MAX_RESPONSE_BYTES: usize = delmora_types::size_limits::MAX_FRAME_BYTES;
const MAX_UNFINISHED_BYTES: usize = MAX_RESPONSE_BYTES + (32 << 20);

/// Counts the bytes of one validator's responses that are unfinished or still held. A client can have a thousand open.
#[derive(Default)]
pub(super) struct BodyBudget(Arc<AtomicUsize>);

/// A body with its bytes in a [`BodyBudget`].
struct ChargedBody {
    bytes: Bytes,
    charged_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ChargedBody {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.charged_bytes, Relaxed);
    }
}

impl BodyBudget {
    /// The result is charged until it is dropped.
    pub async fn read_body(
        &self,
        body: impl Body<Data = Bytes, Error: Display> + Unpin,
        max_bytes: usize,
    ) -> Result<Bytes, RequestError> {
        let mut charged = ChargedBody {
            bytes: Bytes::new(),
            charged_bytes: 0,
            total_bytes: self.0.clone(),
        };
        let add_bytes = |byte_count| {
            charged.charged_bytes += byte_count;
            match self.0.fetch_add(byte_count, Relaxed) + byte_count > MAX_UNFINISHED_BYTES {
                true => Err(RequestError::Transport(format!(
                    "its unfinished responses exceed {MAX_UNFINISHED_BYTES} bytes"
                ))),
                false => Ok(()),
            }
        };
        charged.bytes = read_chunks(body, max_bytes, add_bytes).await?;
        Ok(Bytes::from_owner(charged))
    }
}

pub(super) async fn read_body(
    body: impl Body<Data = Bytes, Error: Display> + Unpin,
    max_bytes: usize,
) -> Result<Bytes, RequestError> {
    read_chunks(body, max_bytes, |_| Ok(())).await
}

/// Passes the memory of each chunk to `add_bytes`. A body of one chunk is not copied.
async fn read_chunks(
    mut body: impl Body<Data = Bytes, Error: Display> + Unpin,
    max_bytes: usize,
    mut add_bytes: impl FnMut(usize) -> Result<(), RequestError>,
) -> Result<Bytes, RequestError> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    while let Some(frame) = body.frame().await {
        let chunk = (frame.map_err(RequestError::from_transport)?.into_data()).unwrap_or_default();
        byte_count += chunk.len();
        if byte_count > max_bytes {
            let reason = format!("the response exceeds {max_bytes} bytes");
            return Err(RequestError::Invalid(reason));
        }
        add_bytes(chunk.len() + size_of::<Bytes>())?;
        chunks.extend(Some(chunk).filter(|chunk| !chunk.is_empty()));
    }
    Ok(match chunks.len() {
        1 => chunks.remove(0),
        _ => chunks.concat().into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB1013. A complete response can wait for a slot proof that its validator never sends.
    #[tokio::test]
    async fn a_body_stays_charged_until_it_is_dropped() {
        let budget = BodyBudget::default();
        let body = Bytes::from(vec![0; MAX_UNFINISHED_BYTES / 2]);
        let read_body = || budget.read_body(http_body_util::Full::new(body.clone()), usize::MAX);
        let first = read_body().await.unwrap();
        assert!(read_body().await.is_err());
        drop(first);
        read_body().await.unwrap();
    }
}
