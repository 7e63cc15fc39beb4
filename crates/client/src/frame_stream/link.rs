//! The responses that make up one stream, and the count of their bytes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::BytesMut;
use delmora_types::api::decode_frame;
use delmora_types::{Slot, StatementHead};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::pool::Pool;

/// What the responses of one stream from `endpoint` share.
pub(crate) struct Link {
    pub pool: Arc<Pool>,
    pub endpoint: EndpointIndex,
    byte_count: AtomicU64,
    has_response: AtomicBool,
    /// The timestamp of the last slot that the stream has proved, or 0.
    timestamp_ms: AtomicU64,
    /// The last slot of a statement's entries that have no proof yet, and the head after them.
    pub unproved_head: Mutex<Option<(Slot, StatementHead)>>,
}

impl Link {
    pub fn new(pool: Arc<Pool>, endpoint: EndpointIndex) -> Arc<Self> {
        Arc::new(Self {
            pool,
            endpoint,
            byte_count: AtomicU64::new(0),
            has_response: AtomicBool::new(false),
            timestamp_ms: AtomicU64::new(0),
            unproved_head: Mutex::default(),
        })
    }

    pub fn get_connection(&self) -> &Connection {
        &self.pool.connections[self.endpoint]
    }

    /// Returns the bytes that were received, proved or not.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    pub fn record_bytes(&self, byte_count: u64) {
        self.byte_count.fetch_add(byte_count, Relaxed);
    }

    pub(super) fn record_response(&self) {
        self.has_response.store(true, Relaxed);
    }

    pub(super) fn has_response(&self) -> bool {
        self.has_response.load(Relaxed)
    }

    pub(super) fn get_timestamp_ms(&self) -> u64 {
        self.timestamp_ms.load(Relaxed)
    }

    pub fn record_proved_timestamp(&self, timestamp_ms: u64) {
        self.timestamp_ms.store(timestamp_ms, Relaxed);
    }

    pub async fn open_stream(
        self: &Arc<Self>,
        connection: &Connection,
        path: &str,
    ) -> Result<FrameStream, RequestError> {
        let body = connection.open_stream(path).await?;
        self.record_response();
        Ok(FrameStream {
            link: self.clone(),
            body,
            buffer: BytesMut::new(),
            byte_count: 0,
        })
    }
}

/// The frames of one response. It has no timeout.
pub(crate) struct FrameStream {
    link: Arc<Link>,
    body: Incoming,
    buffer: BytesMut,
    byte_count: usize,
}

impl FrameStream {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub async fn read_item<T: BorshDeserialize>(
        &mut self,
        max_frame_bytes: usize,
    ) -> Result<T, RequestError> {
        loop {
            let item = decode_frame(&mut self.buffer, max_frame_bytes)
                .map_err(RequestError::from_invalid)?;
            if let Some(item) = item {
                return Ok(item);
            }
            let frame = (self.body.frame().await)
                .ok_or_else(|| RequestError::from_transport("the stream ended early"))?;
            let data = frame
                .map_err(RequestError::from_transport)?
                .into_data()
                .unwrap_or_default();
            self.link.record_bytes(data.len() as u64);
            self.byte_count += data.len();
            self.buffer.extend_from_slice(&data);
        }
    }
}

/// Returns the response time of `connection`, after a request that establishes it.
pub(crate) async fn measure_round_trip(connection: &Connection) -> Result<Duration, RequestError> {
    connection.probe_slot(REQUEST_TIMEOUT).await?;
    let sent_at = Instant::now();
    connection.probe_slot(REQUEST_TIMEOUT).await?;
    Ok(sent_at.elapsed())
}
