//! The frames of a streamed response, with a limit on the time spent waiting for them.

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::BytesMut;
use delmora_types::api::decode_frame;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::Instant;

use crate::error::RequestError;
use crate::failover::timing::{REQUEST_TIMEOUT, get_transmission_time};

pub(crate) struct FrameStream {
    body: Incoming,
    buffer: BytesMut,
    /// The remaining time to wait on this stream. Only bytes and proofs replenish it, so a validator
    /// that is silent, withholds proofs or is slower than the chain is replaced.
    pub credit: Duration,
}

impl FrameStream {
    pub fn new(body: Incoming, credit: Duration) -> Self {
        Self {
            body,
            buffer: BytesMut::new(),
            credit,
        }
    }

    pub async fn read_item<T: BorshDeserialize>(
        &mut self,
        max_frame_bytes: usize,
    ) -> Result<T, RequestError> {
        while !self.credit.is_zero() {
            let started_at = Instant::now();
            let item = decode_frame(&mut self.buffer, max_frame_bytes)
                .map_err(RequestError::from_invalid)?;
            if let Some(item) = item {
                return Ok(item);
            }
            let Ok(frame) = tokio::time::timeout(self.credit, self.body.frame()).await else {
                break;
            };
            let frame =
                frame.ok_or_else(|| RequestError::from_transport("the stream ended early"))?;
            let data = frame
                .map_err(RequestError::from_transport)?
                .into_data()
                .unwrap_or_default();
            self.credit = (self.credit + get_transmission_time(data.len()))
                .saturating_sub(started_at.elapsed());
            self.buffer.extend_from_slice(&data);
        }
        Err(RequestError::Timeout(REQUEST_TIMEOUT))
    }
}
