//! The slots that the archive lacks, because they were skipped by a state sync or are damaged.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Hash, Slot};

/// Beyond this count the shortest range is dropped. The scrub or a read finds it again.
const MAX_RANGE_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotRange {
    pub first: Slot,
    pub last: Slot,
    /// The chain hash of `last`, once it is known.
    #[borsh(skip)]
    pub last_chain_hash: Option<Hash>,
}

impl SlotRange {
    fn count_slots(&self) -> u64 {
        self.last.0 - self.first.0 + 1
    }
}

/// Ascending ranges that neither overlap nor touch.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Gaps(Vec<SlotRange>);

impl Gaps {
    pub fn get_ranges(&self) -> &[SlotRange] {
        &self.0
    }

    pub fn count_slots(&self) -> u64 {
        self.0.iter().map(SlotRange::count_slots).sum()
    }

    /// Returns the indexes of the ranges that overlap `first..=last`.
    fn find_overlap(&self, first: Slot, last: Slot) -> std::ops::Range<usize> {
        self.0.partition_point(|range| range.last < first)
            ..self.0.partition_point(|range| range.first <= last)
    }

    pub fn overlaps_range(&self, first: Slot, last: Slot) -> bool {
        !self.find_overlap(first, last).is_empty()
    }

    pub fn find_range(&self, slot: Slot) -> Option<SlotRange> {
        self.0[self.find_overlap(slot, slot)].first().copied()
    }

    pub fn insert_range(&mut self, first: Slot, last: Slot) {
        let indexes = self.find_overlap(first.saturating_sub(1), last.next());
        let mut merged = SlotRange {
            first,
            last,
            last_chain_hash: None,
        };
        for range in &self.0[indexes.clone()] {
            merged.first = merged.first.min(range.first);
            if range.last >= merged.last {
                (merged.last, merged.last_chain_hash) = (range.last, range.last_chain_hash);
            }
        }
        self.0.splice(indexes, [merged]);
        if self.0.len() > MAX_RANGE_COUNT {
            let shortest = (0..self.0.len()).min_by_key(|index| self.0[*index].count_slots());
            self.0.remove(shortest.expect("a range exists"));
        }
    }

    /// Removes `first..=last`. `parent_chain_hash` is the chain hash of the slot before `first`.
    pub fn remove_range(&mut self, first: Slot, last: Slot, parent_chain_hash: Hash) {
        let indexes = self.find_overlap(first, last);
        let split_range = |range: &SlotRange| {
            let below = SlotRange {
                last: first.saturating_sub(1),
                last_chain_hash: Some(parent_chain_hash),
                ..*range
            };
            [
                below,
                SlotRange {
                    first: last.next(),
                    ..*range
                },
            ]
        };
        let remainders: Vec<_> = (self.0[indexes.clone()].iter().flat_map(split_range))
            .filter(|range| range.first <= range.last)
            .collect();
        self.0.splice(indexes, remainders);
    }

    /// Has no effect unless a range ends at `last`.
    pub fn set_chain_hash(&mut self, last: Slot, chain_hash: Hash) {
        if let Ok(index) = self.0.binary_search_by_key(&last, |range| range.last) {
            self.0[index].last_chain_hash = Some(chain_hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn build_hash(slot: u64) -> Hash {
        Hash([slot as u8; 32])
    }

    proptest! {
        #[test]
        fn ranges_equal_a_set_of_slots(steps in prop::collection::vec((any::<bool>(), 1..40u64, 0..8u64), 0..40)) {
            let (mut gaps, mut expected) = (Gaps::default(), BTreeSet::new());
            for (is_insertion, first, length) in steps {
                if is_insertion {
                    gaps.insert_range(Slot(first), Slot(first + length));
                    expected.extend(first..=first + length);
                } else {
                    gaps.remove_range(Slot(first), Slot(first + length), build_hash(first - 1));
                    expected.retain(|slot| !(first..=first + length).contains(slot));
                }
                let ranges = gaps.get_ranges();
                prop_assert!(ranges.iter().flat_map(|range| range.first.0..=range.last.0).eq(expected.clone()));
                prop_assert!(ranges.is_sorted_by(|left, right| left.last.next() < right.first));
                for range in ranges {
                    prop_assert!(range.last_chain_hash.is_none_or(|hash| hash == build_hash(range.last.0)));
                }
            }
        }
    }

    #[test]
    fn range_count_is_bounded_and_a_long_range_stays() {
        let mut gaps = Gaps::default();
        gaps.insert_range(Slot(1), Slot(100));
        (100..3_000).for_each(|index| gaps.insert_range(Slot(2 * index), Slot(2 * index)));
        assert_eq!(gaps.get_ranges().len(), MAX_RANGE_COUNT);
        assert!(gaps.find_range(Slot(1)).is_some() && gaps.find_range(Slot(5_998)).is_some());
    }
}
