//! A copyable set of validators.

use std::ops::{BitOr, Range, Sub};
use std::{fmt, iter};

use delmora_types::ValidatorIndex;
use rand::Rng;
use rand::seq::IteratorRandom;

/// A set of validator indexes below [`ValidatorSet::CAPACITY`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ValidatorSet(u128);

impl ValidatorSet {
    /// The largest network that the simulator runs.
    pub const CAPACITY: usize = 128;

    pub fn contains(self, validator: ValidatorIndex) -> bool {
        self.0 >> validator.0 & 1 == 1
    }

    pub fn insert(&mut self, validator: ValidatorIndex) {
        self.0 |= 1 << validator.0;
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        let clear_lowest_bit = |bits: &u128| Some(bits & bits.wrapping_sub(1));
        iter::successors(Some(self.0), clear_lowest_bit)
            .take_while(|bits| *bits != 0)
            .map(|bits| ValidatorIndex(bits.trailing_zeros() as u16))
    }

    /// Returns `count` random members, or all members if there are fewer.
    pub fn sample_members(self, count: usize, random: &mut impl Rng) -> Self {
        self.iter()
            .choose_multiple(random, count)
            .into_iter()
            .collect()
    }

    /// Returns a random subset of a uniformly sampled size, non-empty unless this set is empty.
    pub fn sample_subset(self, random: &mut impl Rng) -> Self {
        self.sample_members(random.random_range(1..=self.len().max(1)), random)
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        Self(
            validators
                .into_iter()
                .fold(0, |bits, validator| bits | 1 << validator.0),
        )
    }
}

impl From<ValidatorIndex> for ValidatorSet {
    fn from(validator: ValidatorIndex) -> Self {
        Self(1 << validator.0)
    }
}

impl From<Range<usize>> for ValidatorSet {
    fn from(indexes: Range<usize>) -> Self {
        indexes.map(|index| ValidatorIndex(index as u16)).collect()
    }
}

impl BitOr for ValidatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for ValidatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for ValidatorSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_set()
            .entries(self.iter().map(|validator| validator.0))
            .finish()
    }
}
