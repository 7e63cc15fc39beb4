//! How much an origin may seal (D7). Every validator receives, verifies and logs each sealed batch,
//! so a backlog must wait at its origin. See `journal/origin-flow-control.md`.

use delmora_types::Block;

use super::Pool;
use crate::context::Context;

/// The unfinalized batches of all origins may fill this many blocks, and half of the overdue ones.
const SHARED_LIMIT_BLOCKS: usize = 6;
/// Slow start begins at this fraction of a block, and doubles with each slot interval.
const SLOW_START_SHIFT: u64 = 6;

pub(super) struct FlowControl {
    /// When the validator started or last reached its share.
    slow_start_ms: u64,
    /// The bytes that may be sealed for one target while blocks are full.
    congestion_limit_bytes: Option<usize>,
}

impl FlowControl {
    pub fn new(now_ms: u64) -> Self {
        Self {
            slow_start_ms: now_ms,
            congestion_limit_bytes: None,
        }
    }

    /// Returns the bytes that may be sealed for one target, apart from its closing batch.
    pub fn get_target_limit_bytes(&self, context: &Context) -> usize {
        let parameters = context.get_parameters();
        let elapsed_slots =
            (context.now.monotonic_ms - self.slow_start_ms) / parameters.slot_interval_ms;
        let limit_bytes =
            parameters.max_block_bytes >> SLOW_START_SHIFT.saturating_sub(elapsed_slots);
        limit_bytes.min(self.congestion_limit_bytes.unwrap_or(usize::MAX))
    }

    /// Returns whether an origin with `sealed_bytes` in unfinalized batches has reached its share.
    fn has_reached_share(context: &Context, pool: &Pool, sealed_bytes: usize) -> bool {
        let limit_blocks = SHARED_LIMIT_BLOCKS + context.get_overdue_slot_count() as usize / 2;
        let limit_bytes = limit_blocks * context.get_parameters().max_block_bytes;
        pool.sum_capped_usage(sealed_bytes) >= limit_bytes
    }

    /// Admits another batch after `sealed_bytes` in unfinalized ones, and returns whether it did.
    /// A refusal at the origin's share restarts slow start.
    pub fn try_admit_batch(&mut self, context: &Context, pool: &Pool, sealed_bytes: usize) -> bool {
        if Self::has_reached_share(context, pool, sealed_bytes) {
            self.slow_start_ms = context.now.monotonic_ms;
            return false;
        }
        // Peers refuse what exceeds the quota, and they finalize at other moments, so leave a margin.
        sealed_bytes < pool.get_quota_bytes() * 3 / 4
    }

    /// While blocks are full, allows a little more than `block` took from this origin, less half of
    /// what it left. A short backlog keeps the wait short for the other members of this origin.
    pub fn record_block(
        &mut self,
        context: &Context,
        block: &Block,
        included_bytes: usize,
        backlog_bytes: usize,
    ) {
        let max_block_bytes = context.get_parameters().max_block_bytes;
        let is_full = block.get_byte_size() >= max_block_bytes / 10 * 9 && backlog_bytes > 0;
        self.congestion_limit_bytes =
            is_full.then(|| (included_bytes * 5 / 4).saturating_sub(backlog_bytes / 2));
    }
}
