//! A byte rate that peers share max-min fairly (D8), and a queue that serves them at that rate.

use std::collections::VecDeque;

use delmora_types::ValidatorIndex;

use crate::order_statistics::select_nth_highest;
use crate::validator_table::ValidatorTable;

/// Usage decays with this time constant, so a steady peer's usage equals its bytes per second.
const DECAY_TIME_MS: u64 = 1_000;
/// Usage decays in steps of at least this time.
const DECAY_STEP_MS: u64 = 10;
/// The number of items that an empty queue keeps allocated.
const IDLE_CAPACITY: usize = 4;

/// Returns whether a party that uses `own_usage` is below its max-min fair share of `limit`.
/// `usages` has one item per party, its own included. A party that uses nothing always is.
fn is_below_share(own_usage: usize, usages: impl Iterator<Item = usize>, limit: usize) -> bool {
    usages.map(|usage| usage.min(own_usage)).sum::<usize>() < limit
}

/// The recent usage of each peer. One peer alone may use the whole rate.
#[derive(Default)]
pub(crate) struct FairShare {
    pub bytes_per_second: usize,
    /// Validator sets with their `f`. Usage is free up to what `f + 1` validators of one set reach.
    pub sets: Vec<(Vec<ValidatorIndex>, usize)>,
    usage_bytes: ValidatorTable<usize>,
    decayed_ms: u64,
}

impl FairShare {
    pub fn decay_usage(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.decayed_ms);
        if elapsed_ms >= DECAY_STEP_MS {
            self.decayed_ms = now_ms;
            let remaining_ms = DECAY_TIME_MS.saturating_sub(elapsed_ms);
            for usage_bytes in &mut self.usage_bytes.values {
                *usage_bytes = (*usage_bytes as u64 * remaining_ms / DECAY_TIME_MS) as usize;
            }
        }
    }

    pub fn get_usage_bytes(&self, peer: ValidatorIndex) -> usize {
        self.usage_bytes[peer]
    }

    /// Returns whether `peer` may be charged once more, by any amount.
    pub fn has_budget(&self, peer: ValidatorIndex) -> bool {
        let own_bytes = self.get_usage_bytes(peer);
        if own_bytes * self.usage_bytes.values.len() < self.bytes_per_second {
            return true;
        }
        let get_baseline = |(validators, max_faults): &(Vec<ValidatorIndex>, usize)| {
            select_nth_highest(
                validators.iter().map(|peer| self.usage_bytes[*peer]),
                *max_faults,
            )
        };
        let baseline_bytes = self.sets.iter().map(get_baseline).max().unwrap_or(0);
        let get_excess = |byte_count: usize| byte_count.saturating_sub(baseline_bytes);
        let excesses = self.usage_bytes.values.iter().copied().map(get_excess);
        is_below_share(get_excess(own_bytes), excesses, self.bytes_per_second)
    }

    pub fn charge_bytes(&mut self, peer: ValidatorIndex, byte_count: usize) {
        self.usage_bytes[peer] += byte_count;
    }
}

/// One FIFO queue per peer. The peer with the least recent usage goes first, and one that is over
/// its share waits. Nothing is dropped, so the caller bounds the queues.
pub struct FairQueue<T> {
    pub(crate) share: FairShare,
    /// Charged for each item on top of its bytes.
    overhead_bytes: usize,
    queues: ValidatorTable<VecDeque<(T, usize)>>,
    /// The peers whose queue is not empty.
    waiting_peers: Vec<ValidatorIndex>,
}

impl<T> FairQueue<T> {
    pub(crate) fn new(overhead_bytes: usize) -> Self {
        Self {
            queues: ValidatorTable::default(),
            share: FairShare::default(),
            overhead_bytes,
            waiting_peers: Vec::new(),
        }
    }

    pub fn push_item(&mut self, peer: ValidatorIndex, item: T, byte_count: usize) {
        let queue = &mut self.queues[peer];
        if queue.is_empty() {
            self.waiting_peers.push(peer);
        }
        queue.push_back((item, byte_count + self.overhead_bytes));
    }

    /// Removes the newest item of `peer` as long as it satisfies `predicate`.
    pub fn remove_newest_while(&mut self, peer: ValidatorIndex, predicate: impl Fn(&T) -> bool) {
        let queue = &mut self.queues[peer];
        while queue.pop_back_if(|(item, _)| predicate(item)).is_some() {
            if queue.is_empty() {
                self.waiting_peers.retain(|waiting| *waiting != peer);
            }
        }
    }

    /// Removes the items that `predicate` rejects, without a charge.
    pub(crate) fn retain_items(&mut self, predicate: impl Fn(&T) -> bool) {
        self.waiting_peers.retain(|peer| {
            let queue = &mut self.queues[*peer];
            queue.retain(|(item, _)| predicate(item));
            queue.shrink_to(IDLE_CAPACITY.max(4 * queue.len()));
            !queue.is_empty()
        });
    }

    pub(crate) fn count_items(&self) -> usize {
        (self.waiting_peers.iter())
            .map(|peer| self.queues[*peer].len())
            .sum()
    }

    /// Removes the next item and charges its peer, unless all waiting peers are over their share.
    pub fn pop_item(&mut self, now_ms: u64) -> Option<T> {
        if self.is_empty() {
            return None;
        }
        self.share.decay_usage(now_ms);
        let peers = self.waiting_peers.iter().copied().enumerate();
        let (index, peer) = (peers.min_by_key(|(_, peer)| self.share.get_usage_bytes(*peer)))
            .filter(|(_, peer)| self.share.has_budget(*peer))?;
        let queue = &mut self.queues[peer];
        let (item, charge_bytes) = queue.pop_front().expect("a waiting peer has an item");
        if queue.is_empty() {
            queue.shrink_to(IDLE_CAPACITY);
            self.waiting_peers.swap_remove(index);
        }
        self.share.charge_bytes(peer, charge_bytes);
        Some(item)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting_peers.is_empty()
    }

    /// Returns when to call [`FairQueue::pop_item`] again after it returned `None`, if items wait.
    pub fn get_retry_ms(&self) -> Option<u64> {
        (!self.is_empty()).then_some(self.share.decayed_ms + DECAY_STEP_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ITEM_BYTES: usize = 1_000;

    /// Offers `rates` items per second for 100 s to a queue that admits 100, and returns the rates
    /// at which it served them.
    fn measure_rates<const COUNT: usize>(
        limited_count: usize,
        rates: [u64; COUNT],
    ) -> [u64; COUNT] {
        let mut queue = FairQueue::new(0);
        queue.share.bytes_per_second = 100 * ITEM_BYTES;
        queue.share.sets = vec![(
            (0..COUNT as u16).map(ValidatorIndex).collect(),
            limited_count,
        )];
        let mut served_counts = [0; COUNT];
        for now_ms in 0..100_000 {
            for index in (0..COUNT).filter(|index| now_ms * rates[*index] % 1_000 < rates[*index]) {
                queue.push_item(ValidatorIndex(index as u16), index, ITEM_BYTES);
            }
            while let Some(index) = queue.pop_item(now_ms) {
                served_counts[index] += 1;
            }
        }
        // Rounded to a multiple of 5.
        served_counts.map(|count| (count + 250) / 500 * 5)
    }

    #[test]
    fn peers_share_the_rate_max_min_fairly() {
        assert_eq!(measure_rates(4, [1_000, 0, 0, 0]), [100, 0, 0, 0]);
        assert_eq!(measure_rates(4, [1_000, 200, 20, 0]), [40, 40, 20, 0]);
    }

    #[test]
    fn only_the_excess_over_the_first_unlimited_peer_counts() {
        assert_eq!(measure_rates(1, [1_000, 50, 20, 20]), [150, 50, 20, 20]);
        assert_eq!(measure_rates(1, [500, 500, 20, 20]), [500, 500, 20, 20]);
    }

    #[test]
    fn a_light_peer_overtakes_a_backlog() {
        let mut queue = FairQueue::new(0);
        queue.share.bytes_per_second = 100 * ITEM_BYTES;
        (0..3).for_each(|item| queue.push_item(ValidatorIndex(0), item, ITEM_BYTES));
        assert_eq!(queue.pop_item(0), Some(0));
        queue.push_item(ValidatorIndex(1), 9, ITEM_BYTES);
        assert!(std::iter::from_fn(|| queue.pop_item(0)).eq([9, 1, 2]));
    }
}
