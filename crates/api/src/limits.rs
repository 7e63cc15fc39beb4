//! Limits on the size and concurrency of requests.

use delmora_types::api::{MAX_REQUEST_BYTES, MAX_TIMEOUT_MS, MAX_TRANSFERS_PER_REQUEST};

/// What the HTTP library buffers of one response, and the largest HTTP/1.1 request head.
pub(crate) const HTTP_BUFFER_BYTES: usize = 32 << 10;

/// Bounds on what clients can make a validator hold. `docs/api.md` lists the defaults.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Transfers in one submission.
    pub max_transfers_per_request: usize,
    /// Bytes in one request body.
    pub max_request_bytes: usize,
    /// The memory of all connections, requests and streams, the kernel's queues included. One
    /// client is admitted up to two thirds of it.
    pub max_memory_bytes: usize,
    /// The largest accepted `timeout_ms`.
    pub max_timeout_ms: u64,
    /// The memory of one member's pending transfers: the sum of their `Transfer::get_pending_size`.
    pub max_member_pending_bytes: usize,
    /// The memory of all pending transfers. A quarter is reserved in equal shares for the members.
    pub max_pending_bytes: usize,
    /// Open connections. One client can have three quarters of them, whose 80 KiB each must fit
    /// into its share of `max_memory_bytes`.
    pub max_connections: usize,
    /// Storage reads and large computations that one connection may have waiting, per work class.
    pub max_queued_jobs_per_connection: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_transfers_per_request: MAX_TRANSFERS_PER_REQUEST,
            max_request_bytes: MAX_REQUEST_BYTES,
            max_memory_bytes: 256 << 20,
            max_timeout_ms: MAX_TIMEOUT_MS,
            max_member_pending_bytes: 20_000_000,
            max_pending_bytes: 40_000_000,
            max_connections: 2560,
            max_queued_jobs_per_connection: 1024,
        }
    }
}
