//! The fields of an encoded run that precede its bodies.

use std::sync::OnceLock;

use super::header::BundleHeader;
use crate::multiproof::{PartialTree, iter_sibling_heights};
use crate::transfer::layout::CURRENCY_OFFSET;
use crate::{Hash, Signature};

/// Follows the root, where a single transfer has the first letter of its currency.
pub(super) const MARKER: u8 = 1;
const TRANSFER_COUNT_OFFSET: usize = CURRENCY_OFFSET + 1;
const HASH_COUNT_OFFSET: usize = CURRENCY_OFFSET + 2;
const SIGNATURE_OFFSET: usize = CURRENCY_OFFSET + 3;
pub(super) const BITMAP_OFFSET: usize = SIGNATURE_OFFSET + size_of::<Signature>();

/// Returns whether `input` starts with a run, which may be malformed.
#[inline]
pub(crate) fn is_run(input: &[u8]) -> bool {
    input.get(CURRENCY_OFFSET) == Some(&MARKER)
}

/// Returns the offset of the hash at `hash_index`. The bodies follow the last hash.
#[inline]
pub(super) fn get_hash_offset(transfer_count: u8, hash_index: usize) -> usize {
    BITMAP_OFFSET + usize::from(transfer_count.div_ceil(8)) + hash_index * size_of::<Hash>()
}

/// The bytes of a run, through which the fields before its bodies are read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunHead<'a>(pub(crate) &'a [u8]);

impl<'a> RunHead<'a> {
    #[inline]
    pub(super) fn get_transfer_count(self) -> u8 {
        self.0[TRANSFER_COUNT_OFFSET]
    }

    #[inline]
    pub(crate) fn get_header(self) -> BundleHeader {
        const REASON: &str = "the run is well formed";
        BundleHeader {
            root: Hash(*self.0.first_chunk().expect(REASON)),
            transfer_count: self.get_transfer_count(),
            signature: Signature(*self.0[SIGNATURE_OFFSET..].first_chunk().expect(REASON)),
        }
    }

    #[inline]
    pub(crate) fn get_bitmap(self) -> u128 {
        let bytes = &self.0[BITMAP_OFFSET..get_hash_offset(self.get_transfer_count(), 0)];
        (bytes.iter().rev()).fold(0, |bitmap, byte| bitmap << 8 | u128::from(*byte))
    }

    #[inline]
    pub(crate) fn get_bodies_offset(self) -> usize {
        get_hash_offset(self.get_transfer_count(), self.0[HASH_COUNT_OFFSET].into())
    }

    pub(super) fn get_hashes(self) -> &'a [[u8; 32]] {
        let offset = get_hash_offset(self.get_transfer_count(), 0);
        self.0[offset..self.get_bodies_offset()].as_chunks().0
    }

    /// Iterates over each body's index in the bundle.
    pub(crate) fn iter_indexes(self) -> impl DoubleEndedIterator<Item = u8> {
        let bitmap = self.get_bitmap();
        (bitmap.trailing_zeros() as u8..(u128::BITS - bitmap.leading_zeros()) as u8)
            .filter(move |index| bitmap >> index & 1 == 1)
    }

    /// Returns whether the canonical encoding would merge this run into `previous`.
    pub(crate) fn is_continuation_of(self, previous: Self) -> bool {
        self.get_header() == previous.get_header()
            && self.iter_indexes().next() > previous.iter_indexes().next_back()
    }
}

/// A transfer's position in a decoded run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Membership<'a> {
    pub(crate) head: RunHead<'a>,
    pub(crate) index: u8,
    /// Caches the run's tree. Without it, the run has one body and its hashes are that body's path.
    pub(crate) tree: Option<&'a OnceLock<PartialTree>>,
}

impl Membership<'_> {
    pub(super) fn iter_sibling_heights(self) -> impl Iterator<Item = u32> {
        iter_sibling_heights(self.head.get_transfer_count().into(), self.index.into())
    }

    #[inline]
    pub(super) fn is_continuation_of(self, previous: Membership<'_>) -> bool {
        self.index > previous.index
            && (std::ptr::eq(self.head.0, previous.head.0)
                || self.head.get_header() == previous.head.get_header())
    }
}
