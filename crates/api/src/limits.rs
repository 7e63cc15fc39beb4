//! Limits on the size and concurrency of requests.

use delmora_mempool::PendingLimits;
use delmora_types::Parameters;
use delmora_types::api::{MAX_REQUEST_BYTES, MAX_TIMEOUT_MS, MAX_TRANSFERS_PER_REQUEST};

/// What the HTTP library buffers of one response, and the largest HTTP/1.1 request head.
pub(crate) const HTTP_BUFFER_BYTES: usize = 32 << 10;

/// Serves runs of lookups in one old block with one read.
pub(crate) const ARCHIVED_BLOCK_BYTES: usize = 2 << 20;
/// Results take about 16 times the wire size of their transfers, and exist for one slot. Connections
/// get as much again.
const MEMORY_BLOCK_COUNT: usize = 32;

/// Bounds on what clients can make a validator hold, before [`Limits::scale_to_block_size`].
/// `docs/api.md` lists the defaults.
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
    /// The memory of one member's pending transfers: the sum of their `Run::get_pending_size`.
    pub max_member_pending_bytes: usize,
    /// The memory of all pending transfers. A third is reserved in equal shares for the members.
    pub max_pending_bytes: usize,
    /// Open connections. One client can have three quarters of them, whose 80 KiB each must fit
    /// into its share of `max_memory_bytes`.
    pub max_connections: usize,
    /// Storage reads and large computations that one connection may have waiting, per work class.
    pub max_queued_jobs_per_connection: usize,
    /// The blocks that stay in memory for resends, polls and followers.
    pub max_recent_block_bytes: usize,
    /// The threads that admit transfers at a time. The other classes of work scale with it.
    pub thread_count: usize,
}

impl Limits {
    /// Returns the limits in force on a chain with `max_block_bytes`, with which one validator can fill its blocks.
    pub fn scale_to_block_size(&self, max_block_bytes: usize) -> Self {
        let default_bytes = Parameters::new(0).max_block_bytes;
        if max_block_bytes <= default_bytes {
            return self.clone();
        }
        let pending = self
            .get_pending_limits()
            .scale_to_block_size(max_block_bytes);
        let max_memory_bytes = (self.max_memory_bytes).max(MEMORY_BLOCK_COUNT * max_block_bytes);
        Self {
            max_memory_bytes,
            max_connections: self.max_connections * max_memory_bytes / self.max_memory_bytes,
            max_member_pending_bytes: pending.max_member_bytes,
            max_pending_bytes: pending.max_total_bytes,
            max_recent_block_bytes: self.max_recent_block_bytes * max_block_bytes / default_bytes,
            ..self.clone()
        }
    }

    pub(crate) fn get_pending_limits(&self) -> PendingLimits {
        PendingLimits {
            max_member_bytes: self.max_member_pending_bytes,
            max_total_bytes: self.max_pending_bytes,
        }
    }

    /// Returns the size of the cache of receipt sources. One takes about 2% of its block.
    pub(crate) fn get_receipt_source_bytes(&self) -> usize {
        self.max_recent_block_bytes / 4
    }

    /// Returns the memory of the cached blocks. The trees and tables of a recent one can double its size.
    pub fn get_cached_block_bytes(&self) -> usize {
        2 * self.max_recent_block_bytes + self.get_receipt_source_bytes() + ARCHIVED_BLOCK_BYTES
    }
}

impl Default for Limits {
    fn default() -> Self {
        let pending = PendingLimits::default();
        Self {
            max_transfers_per_request: MAX_TRANSFERS_PER_REQUEST,
            max_request_bytes: MAX_REQUEST_BYTES,
            max_memory_bytes: 256 << 20,
            max_timeout_ms: MAX_TIMEOUT_MS,
            max_member_pending_bytes: pending.max_member_bytes,
            max_pending_bytes: pending.max_total_bytes,
            max_connections: 2560,
            max_queued_jobs_per_connection: 1024,
            // Four full blocks, or 2.5 s of the reference load, which covers the retries of a failover.
            max_recent_block_bytes: 8_000_000,
            thread_count: 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_mempool::Run;

    use super::*;

    #[test]
    fn blocks_of_32_mb_admit_the_national_peak_on_four_validators() {
        let limits = Limits::default().scale_to_block_size(32_000_000);
        for (rate, transfer_bytes) in [(100_000, 400), (300_000, 215)] {
            // One second of the load, of which the largest bank sends 26%.
            let byte_count = rate * (transfer_bytes + Run::TRANSFER_OVERHEAD_BYTES);
            assert!(limits.max_member_pending_bytes > byte_count * 26 / 100);
            assert!(limits.max_pending_bytes > byte_count);
        }
        // Each of 10,000 banks connects to three validators.
        assert!(limits.max_connections > 10_000 * 3 / 4);
    }
}
