//! When a request for a batch, or the batch itself, was sent to a peer (R3, R4).

use std::collections::BTreeMap;

use delmora_types::{Hash, ValidatorIndex};

use crate::validator_table::ValidatorTable;

/// Further sends to a peer are not recorded until earlier ones expire.
const MAX_ENTRIES_PER_PEER: usize = 1_024;
/// Expired entries are removed at most this often.
const PRUNE_INTERVAL_MS: u64 = 1_000;

/// An entry expires `LIFETIME_MS` after its first send.
#[derive(Default)]
pub(super) struct SendTimes<const LIFETIME_MS: u64> {
    peers: ValidatorTable<BTreeMap<Hash, u64>>,
    next_prune_ms: u64,
}

impl<const LIFETIME_MS: u64> SendTimes<LIFETIME_MS> {
    pub fn get_send_ms(&self, peer: ValidatorIndex, digest: Hash, now_ms: u64) -> Option<u64> {
        (self.peers[peer].get(&digest).copied()).filter(|sent_ms| now_ms < sent_ms + LIFETIME_MS)
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        if self.next_prune_ms <= now_ms {
            self.next_prune_ms = now_ms + PRUNE_INTERVAL_MS;
            for entries in &mut self.peers.values {
                entries.retain(|_, sent_ms| now_ms < *sent_ms + LIFETIME_MS);
            }
        }
    }

    pub fn record_send(&mut self, peer: ValidatorIndex, digest: Hash, now_ms: u64) {
        self.remove_expired(now_ms);
        if self.peers[peer].len() < MAX_ENTRIES_PER_PEER
            && self.get_send_ms(peer, digest, now_ms).is_none()
        {
            self.peers[peer].insert(digest, now_ms);
        }
    }

    pub fn remove_send(&mut self, peer: ValidatorIndex, digest: Hash) {
        self.peers[peer].remove(&digest);
    }

    pub fn clear_peer(&mut self, peer: ValidatorIndex) {
        self.peers[peer].clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_keep_the_first_time_expire_and_are_limited_for_each_peer() {
        let mut times = SendTimes::<4_000>::default();
        let (peer, other) = (ValidatorIndex(1), ValidatorIndex(2));
        let compute_digest = |index: usize| Hash::compute(&[&index.to_be_bytes()]);
        let (first, last) = (compute_digest(0), compute_digest(MAX_ENTRIES_PER_PEER));
        (0..=MAX_ENTRIES_PER_PEER)
            .for_each(|index| times.record_send(peer, compute_digest(index), 0));
        times.record_send(other, last, 5);
        times.record_send(other, last, 10);
        assert_eq!(times.get_send_ms(peer, last, 10), None);
        assert_eq!(times.get_send_ms(other, last, 10), Some(5));
        assert_eq!(times.get_send_ms(peer, first, 3_999), Some(0));
        assert_eq!(times.get_send_ms(peer, first, 4_000), None);
        times.record_send(peer, last, 4_000);
        assert_eq!(times.get_send_ms(peer, last, 4_000), Some(4_000));
    }
}
