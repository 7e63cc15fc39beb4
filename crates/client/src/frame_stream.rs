//! The frames of a streamed response, with a limit on the time spent waiting for them.

mod lag;
mod resumable;
mod unproved_limit;

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::BytesMut;
use delmora_types::api::decode_frame;
use delmora_types::clock::get_unix_time_ms;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::Instant;

use self::lag::LagMonitor;
pub(crate) use self::resumable::Resumable;
pub(crate) use self::unproved_limit::UnprovedLimit;
use crate::Error;
use crate::attempts::Attempts;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::get_transmission_time;
use crate::pool::Pool;

pub(crate) struct FrameStream {
    body: Incoming,
    buffer: BytesMut,
    /// The remaining time to wait on this stream. Only bytes and proofs replenish it, so a validator
    /// that is silent, withholds proofs or is slower than the chain is replaced.
    pub credit: Duration,
    /// The bound on `credit` that its reader applies.
    pub max_credit: Duration,
    /// The time waited since the last proof.
    wait: Duration,
}

impl FrameStream {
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
            self.wait += started_at.elapsed();
            self.buffer.extend_from_slice(&data);
        }
        Err(RequestError::Timeout(self.max_credit))
    }
}

/// The open stream of one follower, and the choice of its validator.
#[derive(Default)]
pub(crate) struct StreamSource {
    stream: Option<(EndpointIndex, FrameStream)>,
    lag: LagMonitor,
    /// The endpoint that replaces a lagging one.
    next_endpoint: Option<EndpointIndex>,
}

impl StreamSource {
    pub fn select_endpoint(&mut self, pool: &Pool, attempts: &Attempts) -> EndpointIndex {
        (self.stream.as_ref().map(|(endpoint, _)| *endpoint))
            .or(self.next_endpoint.take())
            .unwrap_or_else(|| attempts.select_endpoint(pool))
    }

    /// Returns the open stream, or opens `path` at `endpoint` with a credit of `timeout`.
    pub async fn open_stream(
        &mut self,
        pool: &Pool,
        endpoint: EndpointIndex,
        path: &str,
        timeout: Duration,
    ) -> Result<&mut FrameStream, RequestError> {
        if self.stream.is_none() {
            let body = apply_timeout(timeout, pool.connections[endpoint].open_stream(path)).await?;
            let stream = FrameStream {
                body,
                buffer: BytesMut::new(),
                credit: timeout,
                max_credit: timeout,
                wait: Duration::ZERO,
            };
            self.stream = Some((endpoint, stream));
        }
        Ok(&mut self.stream.as_mut().expect("it is open").1)
    }

    /// Records a proof through a block of `timestamp_ms`. Returns whether it closed the stream,
    /// because that does not catch up with the chain.
    pub fn record_proof(
        &mut self,
        pool: &Pool,
        timestamp_ms: u64,
        first_timeout: Duration,
    ) -> bool {
        let Some((endpoint, stream)) = &mut self.stream else {
            return false;
        };
        let wait = std::mem::take(&mut stream.wait);
        pool.lower_timeouts(first_timeout, wait);
        stream.max_credit = stream.max_credit.min(first_timeout.max(4 * wait));
        if !(self.lag).record_proof(get_unix_time_ms(), timestamp_ms, wait) {
            return false;
        }
        let Some(&alternative) = pool.list_alternatives(*endpoint).first() else {
            return false;
        };
        let error = RequestError::from_transport("its stream lags behind the chain");
        pool.avoid_endpoint(*endpoint, &error);
        (self.stream, self.next_endpoint) = (None, Some(alternative));
        true
    }

    /// Closes the stream after `error`, and waits until the next attempt is due. `has_unproved_items`
    /// is whether it delivered any since its last proof.
    pub async fn handle_failure(
        &mut self,
        pool: &Pool,
        attempts: &mut Attempts,
        (endpoint, error): (EndpointIndex, RequestError),
        has_unproved_items: bool,
    ) -> Result<(), Error> {
        let wait = self.stream.take().map(|(_, stream)| stream.wait);
        let was_open = wait.is_some();
        if let Some(wait) = wait.filter(|_| has_unproved_items) {
            attempts.discount_wait(pool, wait);
        }
        let error = match error {
            // As in a halt, which must not lengthen the timeouts.
            RequestError::Timeout(timeout)
                if was_open && self.lag.is_current && !has_unproved_items =>
            {
                RequestError::Transport(format!("no new slot within {timeout:?}"))
            }
            error => error,
        };
        attempts.handle_failures(pool, &[(endpoint, error)]).await
    }

    pub fn close_stream(&mut self) {
        self.stream = None;
    }
}
