//! How much an origin may seal, and its peers accept (D7). Every validator receives, verifies and
//! logs each sealed batch, so a backlog must wait at its origin. See `journal/origin-flow-control.md`.

use delmora_types::ValidatorIndex;

use super::Pool;
use crate::context::Context;

/// The unfinalized batches of all origins may fill this many blocks, and three eighths of the
/// overdue ones, which is what the reference load puts into them.
const SHARED_LIMIT_BLOCKS: usize = 4;
/// Slow start begins at this fraction of a block, and doubles with each slot interval.
const SLOW_START_SHIFT: u64 = 6;

fn get_shared_limit_bytes(context: &Context) -> usize {
    let limit_blocks = SHARED_LIMIT_BLOCKS + context.get_overdue_slot_count() as usize * 3 / 8;
    limit_blocks * context.get_parameters().max_block_bytes
}

/// Returns whether the pool takes another batch of `origin`. It allows more than an origin seals,
/// because the two finalize at different moments.
pub(super) fn has_room(context: &Context, pool: &Pool, origin: ValidatorIndex) -> bool {
    let accounts = &pool.accounts;
    let timing = context.get_timing();
    // Validators then finalize seconds apart, and a refused batch would have to be fetched.
    let is_delayed = timing.is_after_halt || timing.is_saturated();
    let share_factor = if is_delayed { 8 } else { 2 };
    accounts.get(origin).usage_bytes < accounts.quota_bytes
        && accounts.is_below_share(origin, get_shared_limit_bytes(context), share_factor)
}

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
    pub fn get_target_limit_bytes(&self, context: &Context, pool: &Pool) -> usize {
        let parameters = context.get_parameters();
        let elapsed_slots =
            (context.now.monotonic_ms - self.slow_start_ms) / parameters.slot_interval_ms;
        let limit_bytes =
            parameters.max_block_bytes >> SLOW_START_SHIFT.saturating_sub(elapsed_slots);
        // Origins that fill the pool restart slow start at will, so it begins above the throughput.
        let limit_bytes = limit_bytes
            .max(2 * pool.accounts.get_throughput_bytes(context.own_index))
            .min(parameters.max_block_bytes);
        limit_bytes.min(self.congestion_limit_bytes.unwrap_or(usize::MAX))
    }

    /// Returns whether this validator may seal another batch. Reaching its share restarts slow start.
    pub fn try_admit_batch(&mut self, context: &Context, pool: &Pool) -> bool {
        let accounts = &pool.accounts;
        if !accounts.is_below_share(context.own_index, get_shared_limit_bytes(context), 1) {
            self.slow_start_ms = context.now.monotonic_ms;
            return false;
        }
        accounts.get(context.own_index).usage_bytes < accounts.quota_bytes * 3 / 4
    }

    /// While blocks are full, allows a little more than the last one took from this origin, less half
    /// of what it left.
    pub fn record_block(&mut self, is_full: bool, included_bytes: usize, backlog_bytes: usize) {
        self.congestion_limit_bytes = (is_full && backlog_bytes > 0)
            .then(|| (included_bytes * 5 / 4).saturating_sub(backlog_bytes / 2));
    }
}
