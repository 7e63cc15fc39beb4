//! The limit on unanswered requests for batches (R4). Links are reliable, so a missing batch is often
//! only queued, and each reply to such a request lengthens the queues. See `journal/request-window.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use delmora_types::Hash;

const MAX_SIZE: usize = 256;
const MIN_SIZE: usize = 4;
/// Up to this size, a request goes to one peer besides the source while batches are queued.
const MAX_CONGESTED_SIZE: usize = 16;
/// Faulty relays can cause duplicates. So without other evidence of queues, the window holds a block of
/// batches of this size, within these limits.
const TYPICAL_BATCH_BYTES: usize = 32_000;
const MIN_UNQUEUED_SIZES: RangeInclusive<usize> = MAX_CONGESTED_SIZE..=64;
/// A copy that arrives later after its request is not recognized as a duplicate.
const RECORD_LIFETIME_MS: u64 = 8_000;
/// Further requests are not recorded until earlier records expire.
const MAX_RECORD_COUNT: usize = 16 * MAX_SIZE;

const SMALL_BATCH_BYTES: usize = 16_000;

/// Returns whether a block of `max_block_bytes` that lacks `missing_count` batches has mostly small ones.
/// The window counts batches, so it would spread their few bytes over many round trips.
pub(super) fn has_small_batches(missing_count: usize, max_block_bytes: usize) -> bool {
    missing_count > (max_block_bytes / SMALL_BATCH_BYTES).clamp(64, 1_024)
}

/// How a copy of a batch has arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// From its origin or a relay.
    Push,
    /// In a reply, while it was missing.
    FirstReply,
    LaterReply,
}

struct Record {
    sent_ms: u64,
    is_repeated: bool,
}

/// Grows by one batch with each useful reply, and halves with each request that proves needless.
pub(super) struct RequestWindow {
    size: usize,
    records: BTreeMap<Hash, Record>,
    next_prune_ms: u64,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            size: MAX_SIZE,
            records: BTreeMap::new(),
            next_prune_ms: 0,
        }
    }
}

impl RequestWindow {
    /// Returns the number of batches whose requests may be unanswered.
    pub fn get_size(&self, is_queued: bool, max_block_bytes: usize) -> usize {
        let min_size = (max_block_bytes / TYPICAL_BATCH_BYTES)
            .clamp(*MIN_UNQUEUED_SIZES.start(), *MIN_UNQUEUED_SIZES.end());
        match is_queued {
            true => self.size,
            false => self.size.max(min_size),
        }
    }

    /// Returns whether a second reply with a batch would only delay the other batches.
    pub fn is_congested(&self, is_queued: bool) -> bool {
        is_queued && self.size <= MAX_CONGESTED_SIZE
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        if self.next_prune_ms <= now_ms {
            self.next_prune_ms = now_ms + RECORD_LIFETIME_MS / 8;
            (self.records).retain(|_, record| now_ms < record.sent_ms + RECORD_LIFETIME_MS);
        }
    }

    pub fn record_request(&mut self, digest: Hash, now_ms: u64) {
        self.remove_expired(now_ms);
        let is_repeated = self.records.contains_key(&digest);
        if is_repeated || self.records.len() < MAX_RECORD_COUNT {
            let record = Record {
                sent_ms: now_ms,
                is_repeated,
            };
            self.records.insert(digest, record);
        }
    }

    /// Returns whether the batch was requested.
    pub fn record_arrival(&mut self, digest: &Hash, arrival: Arrival) -> bool {
        let Some(record) = self.records.get(digest) else {
            return false;
        };
        if arrival == Arrival::FirstReply {
            self.size = (self.size + 1).min(MAX_SIZE);
        } else if arrival == Arrival::Push || record.is_repeated {
            self.records.remove(digest);
            self.size = (self.size / 2).max(MIN_SIZE);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::Arrival::*;
    use super::*;

    fn compute_digest(index: usize) -> Hash {
        Hash::compute(&[&index.to_be_bytes()])
    }

    #[test]
    fn only_a_needless_request_halves_the_window_and_only_once() {
        for (request_count, arrivals, expected_size) in [
            (0, &[Push, LaterReply][..], MAX_SIZE),
            (1, &[FirstReply, LaterReply, LaterReply], MAX_SIZE),
            (1, &[FirstReply, Push, Push], MAX_SIZE / 2),
            (2, &[FirstReply, LaterReply, Push], MAX_SIZE / 2),
        ] {
            let (mut window, digest) = (RequestWindow::default(), compute_digest(0));
            (0..request_count).for_each(|_| window.record_request(digest, 0));
            for arrival in arrivals {
                window.record_arrival(&digest, *arrival);
            }
            assert_eq!(window.get_size(true, 0), expected_size);
        }
    }

    #[test]
    fn duplicates_leave_a_minimum_that_useful_replies_raise() {
        let mut window = RequestWindow::default();
        for (indexes, arrival, expected_sizes) in [
            (0..100, Push, [MIN_SIZE, 20]),
            (100..120, FirstReply, [MIN_SIZE + 20; 2]),
        ] {
            for digest in indexes.map(compute_digest) {
                window.record_request(digest, 0);
                window.record_arrival(&digest, arrival);
            }
            let sizes = [true, false].map(|is_queued| window.get_size(is_queued, 640_000));
            assert_eq!(sizes, expected_sizes);
        }
    }

    #[test]
    fn only_many_missing_batches_for_the_block_size_are_small() {
        let blocks = [(60, 200_000), (500, 32_000_000), (200, 600_000)];
        let verdicts = blocks.map(|(count, block_bytes)| has_small_batches(count, block_bytes));
        assert_eq!(verdicts, [false, false, true]);
    }

    #[test]
    fn records_are_limited_and_expire() {
        let mut window = RequestWindow::default();
        (0..=MAX_RECORD_COUNT).for_each(|index| window.record_request(compute_digest(index), 0));
        assert_eq!(window.records.len(), MAX_RECORD_COUNT);
        window.record_request(compute_digest(0), RECORD_LIFETIME_MS);
        assert_eq!(window.records.len(), 1);
    }
}
