//! The proved parts that one validator streams, with the timeout that applies without a comparison.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::link::Link;
use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::{Pool, Tip};

/// A stream fails after a timeout's length without a proof and with fewer bytes.
pub(super) const MIN_PROGRESS_BYTES: u64 = 16 << 10;
/// HTTP/2 releases only whole frames, of up to 256 KiB. So for this many timeouts in a row, the bytes
/// of the connection count too, although they may be those of another response.
const MAX_PARTIAL_FRAME_COUNT: u32 = 16;

/// Verifies one kind of stream. It bounds what it holds without a proof, and has no timeout.
pub(crate) trait PartReader: Sized + Send + 'static {
    /// A proved position, from which any validator can continue.
    type Cursor: Clone + Send + Sync + 'static;
    type Item: Send + 'static;

    const FIRST_TIMEOUT: Duration;
    /// The time between the proofs of a stream at the tip, beyond one slot interval.
    const PROOF_INTERVAL: Duration;

    fn new(link: Arc<Link>, cursor: Self::Cursor) -> Self;

    /// Returns the next part. It is not called again after an error or the last part.
    fn read_part(&mut self) -> impl Future<Output = Result<Part<Self>, RequestError>> + Send;

    /// Returns whether `_witness` contradicts what `_link` has delivered after `_cursor` without a proof.
    /// One of the two validators is then faulty. It has no timeout.
    fn is_disputed(
        _link: Arc<Link>,
        _cursor: Self::Cursor,
        _witness: EndpointIndex,
    ) -> impl Future<Output = bool> + Send + 'static {
        std::future::ready(false)
    }

    /// Returns the error that ends the read once `f + 1` validators have answered with `error`.
    fn convert_refusal(_error: &RequestError) -> Option<Error> {
        None
    }
}

/// Consecutive proved slots.
pub(crate) struct Part<R: PartReader> {
    pub item: R::Item,
    /// The position after it.
    pub cursor: R::Cursor,
    pub tip: Tip,
    /// Whether it ends the range.
    pub is_last: bool,
}

pub(super) enum StreamError {
    /// The validator has since proved a configuration that may explain the failure.
    Outdated,
    Failed(RequestError),
}

pub(super) struct PartStream<R: PartReader> {
    pub link: Arc<Link>,
    parts: BoxStream<'static, Result<Part<R>, StreamError>>,
    /// The byte count of `link` at the last part.
    proved_bytes: u64,
}

impl<R: PartReader> PartStream<R> {
    pub fn new(
        pool: &Arc<Pool>,
        endpoint: EndpointIndex,
        cursor: R::Cursor,
        timeout: Duration,
    ) -> Self {
        let link = Link::new(pool.clone(), endpoint);
        let state = (R::new(link.clone(), cursor), link.clone(), timeout);
        let parts = stream::unfold(state, |(mut reader, link, mut timeout)| async move {
            let result = wait_for_part(&mut reader, &link, &mut timeout).await;
            Some((result, (reader, link, timeout)))
        });
        Self {
            link,
            parts: parts.boxed(),
            proved_bytes: 0,
        }
    }

    /// It is cancel safe.
    pub async fn next_part(&mut self) -> Result<Part<R>, StreamError> {
        let part = self.parts.next().await.expect("it has no end")?;
        self.proved_bytes = self.link.get_byte_count();
        Ok(part)
    }

    /// Returns the bytes that have arrived since the last part.
    pub fn get_unproved_bytes(&self) -> u64 {
        self.link.get_byte_count() - self.proved_bytes
    }
}

async fn wait_for_part<R: PartReader>(
    reader: &mut R,
    link: &Link,
    timeout: &mut Duration,
) -> Result<Part<R>, StreamError> {
    let (pool, started_at) = (&link.pool, Instant::now());
    let known_number = pool.verifier.get_configuration().get_number();
    let mut reading = pin!(reader.read_part());
    let (connection, mut partial_frame_count) = (link.get_connection(), 0);
    let error = loop {
        let (byte_count, socket_bytes) = (link.get_byte_count(), connection.get_received_bytes());
        match apply_timeout(*timeout, async { Ok(reading.as_mut().await) }).await {
            Ok(Ok(part)) => {
                link.record_proved_timestamp(part.tip.timestamp_ms);
                pool.lower_timeouts(R::FIRST_TIMEOUT, started_at.elapsed());
                *timeout = R::FIRST_TIMEOUT.max(4 * started_at.elapsed()).min(*timeout);
                return Ok(part);
            }
            Err(_) if link.get_byte_count() >= byte_count + MIN_PROGRESS_BYTES => {
                partial_frame_count = 0;
            }
            Err(_)
                if partial_frame_count < MAX_PARTIAL_FRAME_COUNT
                    && connection.get_received_bytes() >= socket_bytes + MIN_PROGRESS_BYTES =>
            {
                partial_frame_count += 1;
            }
            Ok(Err(error)) | Err(error) => break error,
        }
    };
    match (pool.explain_failure(link.endpoint, &error, known_number)).await {
        true => Err(StreamError::Outdated),
        false => Err(StreamError::Failed(error)),
    }
}
