//! How long the replies to batch requests wait in queues (R4). Statuses overtake batches, so their
//! round trips (D6) do not show that delay. See `journal/bugs/kb16-backlog-on-narrow-links.md`.

use delmora_types::{Hash, ValidatorIndex};

use super::send_times::SendTimes;
use crate::order_statistics::select_nth_highest;
use crate::timing::{MAX_REPLY_DELAY_MS, REPLY_DELAY_DECAY_DIVISOR};
use crate::validator_table::ValidatorTable;

#[derive(Default)]
pub(super) struct ReplyDelays {
    requests: SendTimes<{ 2 * MAX_REPLY_DELAY_MS }>,
    /// Each peer's delay as of its latest reply, and the time of that reply.
    samples: ValidatorTable<(u64, u64)>,
}

impl ReplyDelays {
    pub fn record_request(&mut self, peer: ValidatorIndex, digest: Hash, now_ms: u64) {
        self.requests.record_send(peer, digest, now_ms);
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        self.requests.remove_expired(now_ms);
    }

    /// A reply counts even if the batch has arrived meanwhile, since the slowest replies are those.
    pub fn record_reply(
        &mut self,
        peer: ValidatorIndex,
        digest: Hash,
        round_trip_ms: u64,
        now_ms: u64,
    ) {
        if let Some(sent_ms) = self.requests.get_send_ms(peer, digest, now_ms) {
            self.requests.remove_send(peer, digest);
            let sample_ms = (now_ms - sent_ms).saturating_sub(round_trip_ms);
            let delay_ms = sample_ms.clamp(self.get_delay_ms(peer, now_ms), MAX_REPLY_DELAY_MS);
            self.samples[peer] = (delay_ms, now_ms);
        }
    }

    /// Returns the decayed maximum of the samples of `peer`.
    fn get_delay_ms(&self, peer: ValidatorIndex, now_ms: u64) -> u64 {
        let (delay_ms, sampled_ms) = self.samples[peer];
        delay_ms.saturating_sub((now_ms - sampled_ms) / REPLY_DELAY_DECAY_DIVISOR)
    }

    /// Returns the highest delay that `max_faults + 1` of `peers` have.
    pub fn get_common_delay_ms(
        &self,
        peers: impl Iterator<Item = ValidatorIndex>,
        max_faults: usize,
        now_ms: u64,
    ) -> u64 {
        select_nth_highest(
            peers.map(|peer| self.get_delay_ms(peer, now_ms)),
            max_faults,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_requested_replies_of_more_than_f_peers_raise_the_delay_and_it_decays() {
        let (mut delays, digest) = (ReplyDelays::default(), Hash([1; 32]));
        let get_delay_ms = |delays: &ReplyDelays, now_ms| {
            delays.get_common_delay_ms((0..4).map(ValidatorIndex), 1, now_ms)
        };
        delays.record_request(ValidatorIndex(1), digest, 0);
        delays.record_request(ValidatorIndex(2), digest, 2_000);
        delays.record_reply(ValidatorIndex(1), digest, 100, 3_000);
        delays.record_reply(ValidatorIndex(3), digest, 100, 3_000);
        assert_eq!(get_delay_ms(&delays, 3_000), 0);
        delays.record_reply(ValidatorIndex(2), digest, 100, 3_000);
        assert_eq!(get_delay_ms(&delays, 3_000), 900);
        assert_eq!(get_delay_ms(&delays, 6_600), 0);
    }
}
