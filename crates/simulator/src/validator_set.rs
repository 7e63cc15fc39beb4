//! A copyable set of validators.

use std::ops::{BitOr, Range, Sub};
use std::{array, fmt, iter};

use delmora_types::ValidatorIndex;
use rand::Rng;
use rand::seq::IteratorRandom;

const WORD_BITS: usize = u64::BITS as usize;

/// A set of validator indexes below [`ValidatorSet::CAPACITY`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ValidatorSet([u64; ValidatorSet::CAPACITY / WORD_BITS]);

impl ValidatorSet {
    /// The largest network that the simulator runs.
    pub const CAPACITY: usize = 448;

    pub fn contains(self, validator: ValidatorIndex) -> bool {
        let index = validator.to_usize();
        self.0[index / WORD_BITS] >> (index % WORD_BITS) & 1 == 1
    }

    pub fn insert(&mut self, validator: ValidatorIndex) {
        let index = validator.to_usize();
        self.0[index / WORD_BITS] |= 1 << (index % WORD_BITS);
    }

    pub fn len(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        let (mut words, mut word_index) = (self.0, 0);
        iter::from_fn(move || {
            while *words.get(word_index)? == 0 {
                word_index += 1;
            }
            let word = &mut words[word_index];
            let index = word_index * WORD_BITS + word.trailing_zeros() as usize;
            *word &= *word - 1;
            Some(ValidatorIndex(index as u16))
        })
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
        let mut set = Self::default();
        for validator in validators {
            set.insert(validator);
        }
        set
    }
}

impl From<ValidatorIndex> for ValidatorSet {
    fn from(validator: ValidatorIndex) -> Self {
        Self::from_iter([validator])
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
        Self(array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl Sub for ValidatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index] & !other.0[index]))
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
