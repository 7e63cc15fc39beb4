//! Which slot an origin seals for, and when it seals the last batch for it (D1).

use delmora_types::{Slot, ValidatorIndex};

use crate::context::Context;

#[derive(Default)]
pub(super) struct SealClock {
    /// The slot that is being sealed for.
    pub target: Slot,
    /// The bytes that were sealed for it, indexed by whether they are bulk.
    pub sealed_bytes: [usize; 2],
    /// Transfers wait for the last batch of `target`.
    pub is_seal_scheduled: bool,
    last_seal_ms: u64,
}

/// Returns the last monotonic time at which a batch reaches `proposer` before `slot` starts.
fn get_last_send_ms(
    context: &Context,
    slot: Slot,
    proposer: Option<ValidatorIndex>,
) -> Option<u64> {
    let round_trip_ms = match proposer {
        Some(proposer) => context.peers.get_round_trip_ms(proposer),
        None => context.peers.get_delays().quorum_round_trip_ms,
    };
    let start_ms = context.to_monotonic_ms(context.chain.get_schedule(slot)?.start_ms);
    Some(start_ms.saturating_sub(round_trip_ms / 2))
}

/// Returns the monotonic time at which the last batch for `slot` is sealed.
pub(crate) fn get_seal_ms(
    context: &Context,
    slot: Slot,
    proposer: Option<ValidatorIndex>,
) -> Option<u64> {
    let last_send_ms = get_last_send_ms(context, slot, proposer)?;
    Some(last_send_ms.saturating_sub(context.config.seal_margin_ms))
}

impl SealClock {
    fn raise_target(&mut self, target: Slot) {
        if target > self.target {
            (self.target, self.sealed_bytes, self.is_seal_scheduled) = (target, [0; 2], false);
        }
    }

    /// Moves the target to the first slot that a batch can still reach, and returns when to seal for it.
    pub fn update_target(
        &mut self,
        context: &Context,
        get_proposer: impl Fn(Slot) -> Option<ValidatorIndex>,
    ) -> u64 {
        let finalized = (context.chain.delivered).max(context.peers.get_honest_finalized());
        // If this clock lags the proposers', every target can be finalized before its seal time.
        let is_overtaken = self.is_seal_scheduled && self.target <= finalized;
        // The configuration of a later slot is not known (G3).
        self.raise_target(finalized.min(context.chain.get_window_end()).next());
        if is_overtaken {
            return context.now.monotonic_ms;
        }
        while let Some(last_send_ms) =
            get_last_send_ms(context, self.target, get_proposer(self.target))
        {
            // A scheduled seal happens even if its poll is late, or late polls would starve the queue.
            if last_send_ms > context.now.monotonic_ms || self.is_seal_scheduled {
                return last_send_ms.saturating_sub(context.config.seal_margin_ms);
            }
            self.raise_target(self.target.next());
        }
        // Every slot of the window is overdue, so the next one starts as soon as it enters.
        self.last_seal_ms + context.get_parameters().slot_interval_ms
    }

    /// Records that the last batch for the target is sealed.
    pub fn close_target(&mut self, context: &Context) {
        *self = Self {
            target: self
                .target
                .next()
                .min(context.chain.get_window_end().next())
                .max(self.target),
            last_seal_ms: context.now.monotonic_ms,
            ..Self::default()
        };
    }
}
