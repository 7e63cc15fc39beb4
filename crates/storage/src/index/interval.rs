//! Inclusive ranges of positions, times and slots.

use borsh::{BorshDeserialize, BorshSerialize};

/// `first..=last`. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Interval {
    pub first: u64,
    pub last: u64,
}

impl Interval {
    pub const FULL: Self = Self::starting_at(0);

    /// Returns `None` if `first` is above `last`.
    pub fn new(first: u64, last: u64) -> Option<Self> {
        (first <= last).then_some(Self { first, last })
    }

    pub const fn from_value(value: u64) -> Self {
        Self {
            first: value,
            last: value,
        }
    }

    pub const fn starting_at(first: u64) -> Self {
        Self {
            first,
            last: u64::MAX,
        }
    }

    pub fn contains(self, value: u64) -> bool {
        (self.first..=self.last).contains(&value)
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        Self::new(self.first.max(other.first), self.last.min(other.last))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.intersect(other).is_some()
    }

    /// Returns the smallest interval that includes both.
    pub fn get_hull(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            last: self.last.max(other.last),
        }
    }

    /// Returns the values below `boundary`, and the others.
    pub fn split_at(self, boundary: u64) -> [Option<Self>; 2] {
        let lower =
            (boundary.checked_sub(1)).and_then(|last| self.intersect(Self { first: 0, last }));
        [lower, self.intersect(Self::starting_at(boundary))]
    }

    pub fn get_length(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }

    /// Returns the share of `count` uniform values in `self` that `part` is expected to hold.
    pub fn scale_count(self, count: u64, part: Self) -> u64 {
        (u128::from(count) * part.get_length()).div_ceil(self.get_length()) as u64
    }

    /// Divides the interval into `part_count` equal parts, at least one and at most its length.
    pub fn split_evenly(self, part_count: u64) -> impl Iterator<Item = Self> + Send + use<> {
        let part_count = u128::from(part_count).clamp(1, self.get_length());
        let get_start =
            move |index| u128::from(self.first) + self.get_length() * index / part_count;
        (0..part_count).map(move |index| Self {
            first: get_start(index) as u64,
            last: (get_start(index + 1) - 1) as u64,
        })
    }
}

/// A monotonic map from an interval of positions to equal buckets.
#[derive(Clone, Copy)]
pub(super) struct Buckets {
    first_position: u64,
    multiplier: u64,
}

impl Buckets {
    pub fn new(positions: Interval, bucket_count: u64) -> Self {
        let multiplier = (u128::from(bucket_count) << 64) / positions.get_length();
        Self {
            first_position: positions.first,
            multiplier: multiplier.try_into().unwrap_or(u64::MAX),
        }
    }

    pub fn get_index(self, position: u64) -> usize {
        ((u128::from(position - self.first_position) * u128::from(self.multiplier)) >> 64) as usize
    }
}
