//! When the next slot becomes active (D1).

use delmora_types::Slot;

use super::{MAX_ACTIVE_SLOTS, Pipeline};
use crate::chain::iter_slots;
use crate::context::Context;
use crate::data::BlockStore;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::timing::BEHIND_ALLOWANCE_MS;

impl Pipeline {
    /// Activates each next slot that has started and is within `MAX_ACTIVE_SLOTS`, once its
    /// predecessor has a block or has been active for four fifths of an interval. Overdue slots thus
    /// run as a chain in which each leader knows the earlier blocks. If a reachable quorum takes
    /// longer, as under asynchrony, every fourth interval activates one more slot.
    pub fn activate_slots(
        mut self,
        context: &Context,
        blocks: &BlockStore,
        outbox: &mut Outbox,
        has_block: impl Fn(Slot) -> bool,
    ) -> Self {
        let (now, interval_ms) = (context.now, context.get_parameters().slot_interval_ms);
        let certified = blocks.find_last_certified(context.chain.delivered);
        let previous = self.last_active;
        if certified > previous {
            (self.last_active, self.activated_ms) = (certified, now.monotonic_ms);
        }
        // A leader that lacks the previous block leaves most of a backlog for later slots (D3), so the
        // wait for it grows with any queueing beyond that of an ordinary backlog.
        let excess_ms = (context.get_timing().allowance_ms).saturating_sub(BEHIND_ALLOWANCE_MS);
        let queueing_ms = u64::from(context.is_behind()) * excess_ms / 2;
        loop {
            let next = self.last_active.next();
            let start_ms = context.get_start_ms(next);
            let is_within_limit = next <= certified + MAX_ACTIVE_SLOTS;
            let wait_ms = match is_within_limit {
                true if has_block(self.last_active) => Some(0),
                true => Some(interval_ms * 4 / 5 + queueing_ms),
                false => (context.peers.is_quorum_reachable()).then_some(4 * interval_ms),
            };
            let mut is_due = |time_ms: Option<u64>| {
                time_ms.is_some_and(|time_ms| {
                    (outbox.timers)
                        .poll_deadline(Timer::Pipeline, time_ms, now)
                        .is_ready()
                })
            };
            // A slot above the window starts no earlier than this.
            if !is_due(start_ms.or(Some(self.activated_ms + interval_ms))) {
                break;
            }
            let due_ms = wait_ms.map(|wait_ms| self.activated_ms + wait_ms);
            let Some(start_ms) = start_ms.filter(|_| is_due(due_ms)) else {
                self.last_delayed = next;
                break;
            };
            // A late poll does not delay the following slot.
            self.activated_ms = if self.is_full() {
                now.monotonic_ms
            } else {
                start_ms.max(self.activated_ms)
            };
            self.last_active = next;
        }
        if self.last_active > previous {
            let first = previous.max(certified).next();
            (outbox.dirty_slots).extend(iter_slots(first..=self.get_last_imminent()));
        }
        self
    }
}
