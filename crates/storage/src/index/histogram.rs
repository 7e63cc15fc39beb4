//! The distribution of `retain_until_ms` in a table. It sizes a merge's outputs before the merge
//! reads anything, and selects the history tables for a deadline.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::interval::Interval;

const MAX_BUCKET_COUNT: usize = 128;
/// A window spans this many to twice as many buckets.
const MIN_BUCKETS_PER_WINDOW: u64 = 16;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Histogram {
    shift: u32,
    /// The number of entries for each value of `retain_until_ms >> shift`.
    counts: BTreeMap<u64, u64>,
}

impl Histogram {
    /// Rounds `time_ms` down to the start of a bucket.
    pub fn round_down(&self, time_ms: u64) -> u64 {
        time_ms >> self.shift << self.shift
    }

    /// Returns the exact number of entries below `self.round_down(time_ms)`.
    pub fn count_before(&self, time_ms: u64) -> u64 {
        self.counts
            .range(..time_ms >> self.shift)
            .map(|(_, count)| count)
            .sum()
    }

    pub fn overlaps(&self, times: Interval) -> bool {
        let mut buckets = (self.counts).range(times.first >> self.shift..=times.last >> self.shift);
        buckets.next().is_some()
    }

    /// Returns an interval that includes every entry.
    pub fn get_bounds(&self) -> Interval {
        let first = self.counts.keys().next().unwrap_or(&0);
        let last = self.counts.keys().next_back().unwrap_or(&0);
        Interval {
            first: first << self.shift,
            last: ((last + 1) << self.shift) - 1,
        }
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.widen_buckets(self.shift.max(other.shift));
        self.add_counts(other);
        self.limit_bucket_count();
    }

    fn add_counts(&mut self, other: &Self) {
        for (bucket, count) in &other.counts {
            *self
                .counts
                .entry(bucket >> (self.shift - other.shift))
                .or_default() += count;
        }
    }

    fn widen_buckets(&mut self, shift: u32) {
        let narrow = std::mem::replace(
            self,
            Self {
                shift,
                counts: BTreeMap::new(),
            },
        );
        self.add_counts(&narrow);
    }

    fn limit_bucket_count(&mut self) {
        while self.counts.len() > MAX_BUCKET_COUNT {
            self.widen_buckets(self.shift + 1);
        }
    }
}

/// Counts in a direct-mapped cache, which is several times faster than the tree.
pub(super) struct HistogramBuilder {
    histogram: Histogram,
    cached_counts: [(u64, u64); MAX_BUCKET_COUNT],
}

impl HistogramBuilder {
    pub fn new(window_ms: u64) -> Self {
        let shift = (window_ms / MIN_BUCKETS_PER_WINDOW).max(1).ilog2();
        Self {
            histogram: Histogram {
                shift,
                counts: BTreeMap::new(),
            },
            cached_counts: [(0, 0); _],
        }
    }

    pub fn count_entry(&mut self, retention_ms: u64) {
        let bucket = retention_ms >> self.histogram.shift;
        let index = bucket as usize % MAX_BUCKET_COUNT;
        if self.cached_counts[index].0 != bucket {
            self.evict_count(index);
            self.cached_counts[index].0 = bucket;
        }
        self.cached_counts[index].1 += 1;
    }

    pub fn build_histogram(mut self) -> Histogram {
        (0..MAX_BUCKET_COUNT).for_each(|index| self.evict_count(index));
        self.histogram.limit_bucket_count();
        self.histogram
    }

    fn evict_count(&mut self, index: usize) {
        let (bucket, count) = std::mem::take(&mut self.cached_counts[index]);
        if count > 0 {
            *self.histogram.counts.entry(bucket).or_default() += count;
        }
    }
}
