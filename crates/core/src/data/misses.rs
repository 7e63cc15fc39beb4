//! Counts the blocks that should have held some transfers and did not (D1, D10).

use delmora_types::Header;

use crate::context::Context;

/// One miss can be a late arrival or a faulty proposer.
const MAX_MISS_COUNT: u32 = 2;
const MAX_TIMELY_OVERDUE_SLOTS: u64 = 6;

/// Returns false while the slots of a halt are decided concurrently. Their proposers know little of
/// each other, and leave out batches that will still succeed.
pub(super) fn is_chain_timely(context: &Context) -> bool {
    context.get_overdue_slot_count() <= MAX_TIMELY_OVERDUE_SLOTS
}

#[derive(Default)]
pub(super) struct Misses {
    count: u32,
    /// The calibrated clock at the last miss.
    counted_ms: u64,
}

impl Misses {
    /// Counts only the blocks that are proposed from now on.
    pub fn since_now(context: &Context) -> Self {
        Self {
            count: 0,
            counted_ms: context.get_clock_ms(),
        }
    }

    /// Blocks that were proposed concurrently count once, since they are no separate attempts.
    pub fn count_block(&mut self, context: &Context, header: &Header) {
        if header.timestamp_ms >= self.counted_ms {
            (self.count, self.counted_ms) = (self.count + 1, context.get_clock_ms());
        }
    }

    /// Ends the wait, because the cause of a miss is known.
    pub fn exhaust_count(&mut self) {
        self.count = MAX_MISS_COUNT;
    }

    pub fn is_exhausted(&self) -> bool {
        self.count >= MAX_MISS_COUNT
    }
}
