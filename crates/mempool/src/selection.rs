//! A set of indexes in a run.

use std::iter;
use std::ops::{BitAnd, BitOr, Range, Sub};

/// A set of indexes below [`crate::Run::MAX_TRANSFERS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection(u128);

impl Selection {
    /// Returns the indexes in `range`.
    pub fn from_range(range: Range<usize>) -> Self {
        let to_prefix = |count: usize| !u128::MAX.unbounded_shl(count as u32);
        Self(to_prefix(range.end) & !to_prefix(range.start))
    }

    pub fn insert(&mut self, index: usize) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: usize) {
        self.0 &= !(1 << index);
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Iterates over the indexes in ascending order.
    pub fn iter(mut self) -> impl Iterator<Item = usize> + Clone {
        iter::from_fn(move || {
            let index = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
            self.0 &= self.0 - 1;
            Some(index)
        })
    }

    /// Iterates over the longest ranges of consecutive indexes, in ascending order.
    pub fn iter_ranges(mut self) -> impl Iterator<Item = Range<usize>> {
        iter::from_fn(move || {
            let start = self.iter().next()?;
            let range = start..start + (self.0 >> start).trailing_ones() as usize;
            self = self - Self::from_range(range.clone());
            Some(range)
        })
    }

    /// Returns the indexes for which `is_selected` holds. It visits them in ascending order.
    pub fn filter(self, mut is_selected: impl FnMut(usize) -> bool) -> Self {
        self.iter().filter(|index| is_selected(*index)).collect()
    }
}

impl FromIterator<usize> for Selection {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self((indexes.into_iter()).fold(0, |bitmap, index| bitmap | 1 << index))
    }
}

impl BitAnd for Selection {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Selection {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Selection {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_reach_both_ends_of_the_bitmap() {
        let all = Selection::from_range(0..128);
        assert!(all.iter().eq(0..128));
        assert!(all.iter_ranges().eq(iter::once(0..128)));
        let rest = all - Selection::from_range(1..64) - Selection::from_iter([126]);
        assert!(rest.iter_ranges().eq([0..1, 64..126, 127..128]));
        assert!(Selection::from_range(5..5).is_empty());
    }
}
