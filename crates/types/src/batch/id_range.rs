//! Bounds on the ids of consecutive transfers.

/// The lowest and the highest first half of some ids. A dated id starts with its time, so the ranges
/// of a bank's successive requests are nearly disjoint, and disjoint ranges share no transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdRange {
    min: u64,
    max: u64,
}

impl IdRange {
    #[inline]
    pub(super) fn from_id(id: [u8; 16]) -> Self {
        let prefix = (u128::from_be_bytes(id) >> u64::BITS) as u64;
        Self {
            min: prefix,
            max: prefix,
        }
    }

    /// Returns the smallest range that contains both.
    #[inline]
    pub fn join(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
        }
    }

    /// Returns whether an id can be in both.
    #[inline]
    pub fn overlaps(self, other: Self) -> bool {
        self.min <= other.max && other.min <= self.max
    }
}
