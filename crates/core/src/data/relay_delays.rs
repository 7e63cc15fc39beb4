//! How late each relay acknowledges this origin's large batches (D2). A block waits for the slowest relay
//! of each region. Only the relay and the path to it affect a sample, so no third party can raise one.

use delmora_types::{Hash, ValidatorIndex};

use crate::context::Context;
use crate::timing::{MAX_RELAY_DELAY_MS, RELAY_DELAY_DECAY_DIVISOR};
use crate::validator_table::ValidatorTable;

/// Returns the part of `digest` that its acknowledgement repeats.
pub(super) fn get_batch_tag(Hash(digest): Hash) -> u32 {
    u32::from_be_bytes([digest[4], digest[5], digest[6], digest[7]])
}

#[derive(Clone, Copy, Default)]
struct RelayState {
    /// The tag of the batch that is being timed, and when its acknowledgement arrives without a queue.
    probe: Option<(u32, u64)>,
    /// The delay as of the latest sample, and the time of that sample.
    sample: (u64, u64),
}

impl RelayState {
    /// Returns the decayed maximum of the samples. An acknowledgement that is overdue counts at once.
    fn get_delay_ms(&self, now_ms: u64) -> u64 {
        let decay = |(delay_ms, sampled_ms): (u64, u64)| {
            delay_ms.saturating_sub((now_ms - sampled_ms) / RELAY_DELAY_DECAY_DIVISOR)
        };
        let overdue_ms = self.probe.map_or(0, |(_, due_ms)| {
            let delay_ms = now_ms.saturating_sub(due_ms).min(MAX_RELAY_DELAY_MS);
            decay((delay_ms, now_ms.min(due_ms + delay_ms)))
        });
        decay(self.sample).max(overdue_ms)
    }

    fn start_probe(&mut self, tag: u32, due_ms: u64, now_ms: u64) {
        // The batch of an old probe, or its acknowledgement, was lost.
        if (self.probe).is_none_or(|(_, due_ms)| due_ms + MAX_RELAY_DELAY_MS <= now_ms) {
            (self.sample, self.probe) = ((self.get_delay_ms(now_ms), now_ms), Some((tag, due_ms)));
        }
    }

    fn finish_probe(&mut self, tag: u32, now_ms: u64) {
        if self.probe.is_some_and(|(expected, _)| expected == tag) {
            (self.sample, self.probe) = ((self.get_delay_ms(now_ms), now_ms), None);
        }
    }
}

#[derive(Default)]
pub(crate) struct RelayDelays(ValidatorTable<RelayState>);

impl RelayDelays {
    pub(super) fn record_offer(&mut self, context: &Context, relay: ValidatorIndex, digest: Hash) {
        let now_ms = context.now.monotonic_ms;
        if relay != context.own_index && !context.peers.is_legacy(relay) {
            let due_ms = now_ms + context.peers.get_base_round_trip_ms(relay);
            self.0[relay].start_probe(get_batch_tag(digest), due_ms, now_ms);
        }
    }

    pub fn record_acknowledgement(&mut self, context: &Context, relay: ValidatorIndex, tag: u32) {
        self.0[relay].finish_probe(tag, context.now.monotonic_ms);
    }

    pub(super) fn get_delay_ms(&self, context: &Context, relay: ValidatorIndex) -> u64 {
        self.0[relay].get_delay_ms(context.now.monotonic_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_counts_before_its_acknowledgement_and_then_decays() {
        let mut state = RelayState::default();
        state.start_probe(1, 100, 0);
        state.start_probe(2, 110, 10);
        state.finish_probe(2, 120);
        assert_eq!([100, 180].map(|ms| state.get_delay_ms(ms)), [0, 80]);
        state.finish_probe(1, 200);
        let decay_ms = 40 * RELAY_DELAY_DECAY_DIVISOR;
        assert_eq!(state.get_delay_ms(200 + decay_ms), 60);
    }

    #[test]
    fn a_lost_acknowledgement_excludes_a_relay_only_for_a_while() {
        let mut state = RelayState::default();
        state.start_probe(1, 100, 0);
        assert_eq!(
            state.get_delay_ms(100 + MAX_RELAY_DELAY_MS),
            MAX_RELAY_DELAY_MS
        );
        let end_ms = 100 + MAX_RELAY_DELAY_MS * (1 + RELAY_DELAY_DECAY_DIVISOR);
        assert_eq!(state.get_delay_ms(end_ms), 0);
        state.start_probe(2, end_ms + 100, end_ms);
        state.finish_probe(2, end_ms + 100);
        assert_eq!(state.get_delay_ms(end_ms + 200), 0);
    }
}
