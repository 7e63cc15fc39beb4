//! Finds transfers in an archived block by reading only their batches (`journal/old-receipts.md`).
//!
//! A locator lies between its record's body and summary, where no table entry refers to it. So
//! release 0.4.0 ignores it, and without an intact one the whole block is read.

use std::cmp::Reverse;

use ahash::{AHashMap, AHashSet};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use delmora_types::{
    Batch, BlockOutline, BodyHashes, FinalizedBlock, ReceiptPaths, Transfer, TransferKey,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;
use crate::checksum::{decode_seeded, encode_seeded};

/// The batches that are in memory at a time.
const MAX_BATCHES_PER_READ: usize = 32;

/// The tags of 1,000 keys match this many adjacent transfers by chance in one of a hundred full blocks.
const MIN_ADJACENT_COUNT: usize = 4;

/// Returns the concatenated ranges, as start and end offsets, of the block's segment.
type ReadRanges<'a> = dyn Fn(&[(u64, u64)]) -> Result<Bytes> + 'a;

/// A 16-bit hash of a key.
type Tag = [u8; 2];

fn compute_tag(key: &TransferKey, seed: u64) -> Tag {
    let mut bytes = [0; 20];
    bytes[..16].copy_from_slice(&key.id);
    bytes[16..].copy_from_slice(&key.debtor_member.0.to_be_bytes());
    (xxh3_64_with_seed(&bytes, seed) as u16).to_le_bytes()
}

/// The part of a [`Locator`] that does not depend on where its block is stored.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockKeys {
    outline: BlockOutline,
    /// From the block hash, so that no member can choose ids whose tags collide.
    seed: u64,
    /// The [`Tag`] of each transfer, in block order.
    tags: Vec<u8>,
}

impl BlockKeys {
    /// Returns `None` for a block that is no larger than one batch.
    pub fn new(finalized: &FinalizedBlock) -> Option<Self> {
        let block = &finalized.block;
        if block.get_batches().len() < 2 {
            return None;
        }
        let seed = u64::from_le_bytes(std::array::from_fn(|index| block.get_block_hash().0[index]));
        let mut tags = Vec::with_capacity(size_of::<Tag>() * finalized.outcomes.len());
        for batch in block.get_batches() {
            (batch.iter()).for_each(|transfer| tags.extend(compute_tag(&transfer.get_key(), seed)));
        }
        Some(Self {
            outline: BlockOutline::new(finalized),
            seed,
            tags,
        })
    }

    /// Returns the encoding of the [`Locator`]. `body_checksum` binds it to its record.
    pub fn encode_locator(&self, batch_ranges: &[(u64, u64)], body_checksum: u64) -> Vec<u8> {
        encode_seeded(&(self, batch_ranges), body_checksum)
    }
}

/// Which batch of an archived block holds which key, and where that batch is stored.
#[derive(BorshDeserialize)]
pub struct Locator {
    keys: BlockKeys,
    /// The start and end offset of each batch in the segment.
    batch_ranges: Vec<(u64, u64)>,
}

/// Transfers that have used their ids, with their paths.
pub(crate) type Uses = Vec<(ReceiptPaths, Transfer)>;

/// Returns the uses of `keys` in all of `finalized`.
pub(super) fn search_block(finalized: &FinalizedBlock, keys: &[TransferKey]) -> Uses {
    let (outline, keys) = (BlockOutline::new(finalized), AHashSet::from_iter(keys));
    (finalized.block.get_batches().iter().enumerate())
        .flat_map(|(index, batch)| outline.find_uses(index, batch, |key| keys.contains(key)))
        .collect()
}

impl Locator {
    pub(super) fn decode(bytes: &[u8], body_checksum: u64) -> Option<Self> {
        decode_seeded(bytes, body_checksum)
    }

    /// Returns the size of its heap memory.
    pub fn get_memory_bytes(&self) -> usize {
        self.keys.outline.get_memory_bytes()
            + self.keys.tags.len()
            + size_of_val(&self.batch_ranges[..])
    }

    fn get_tag(&self, key: &TransferKey) -> u16 {
        u16::from_le_bytes(compute_tag(key, self.keys.seed))
    }

    /// Calls `visit` for each batch with its index, its size, and the position and tag of each transfer
    /// that has the tag of one of `keys`.
    fn visit_matches<'a>(
        &self,
        keys: impl Iterator<Item = &'a TransferKey>,
        mut visit: impl FnMut(usize, usize, &[(usize, u16)]),
    ) {
        let mut is_selected = vec![false; 1 << u16::BITS];
        keys.for_each(|key| is_selected[usize::from(self.get_tag(key))] = true);
        let (mut remaining, mut matches) = (self.keys.tags.as_chunks().0, Vec::new());
        for (batch_index, count) in self.keys.outline.iter_transfer_counts().enumerate() {
            let tags = remaining.split_off(..count).unwrap_or_default().iter();
            let tags = tags.map(|tag| u16::from_le_bytes(*tag)).enumerate();
            matches.clear();
            matches.extend(tags.filter(|(_, tag)| is_selected[usize::from(*tag)]));
            visit(batch_index, count, &matches);
        }
    }

    /// Returns for each of `keys` the batches that have its tag, the most probable one last: that in
    /// which the keys' tags are densest.
    fn list_candidates(&self, keys: &[TransferKey]) -> AHashMap<TransferKey, Vec<usize>> {
        let mut all_matches = Vec::new();
        self.visit_matches(keys.iter(), |batch_index, count, matches| {
            let density = (matches.len() << u16::BITS) / count.max(1);
            all_matches
                .extend((matches.iter()).map(|(_, tag)| (*tag, density, Reverse(batch_index))));
        });
        all_matches.sort_unstable();
        let list_batches = |tag| {
            let matches = all_matches[all_matches.partition_point(|other| other.0 < tag)..].iter();
            Vec::from_iter((matches.take_while(|other| other.0 == tag)).map(|other| other.2.0))
        };
        (keys
            .iter()
            .map(|key| (*key, list_batches(self.get_tag(key)))))
        .collect()
    }

    /// Calls `visit` with each batch of `batch_indexes`. Returns `false` at one that is damaged or has moved.
    fn visit_batches(
        &self,
        batch_indexes: &[usize],
        read_ranges: &ReadRanges<'_>,
        mut visit: impl FnMut(usize, &Batch),
    ) -> Result<bool> {
        for indexes in batch_indexes.chunks(MAX_BATCHES_PER_READ) {
            let ranges = Vec::from_iter(indexes.iter().map(|index| self.batch_ranges[*index]));
            let mut bytes = read_ranges(&ranges)?;
            for (&index, (offset, end_offset)) in indexes.iter().zip(ranges) {
                match Batch::decode_part(bytes.split_to((end_offset - offset) as usize)) {
                    Ok(batch) if batch.get_digest() == self.keys.outline.get_digests()[index] => {
                        visit(index, &batch)
                    }
                    _ => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    /// Returns the uses of `keys`, or `None` if a batch is damaged or has moved.
    pub(super) fn find_uses(
        &self,
        keys: &[TransferKey],
        read_ranges: &ReadRanges<'_>,
    ) -> Result<Option<Uses>> {
        let (outline, mut candidates) = (&self.keys.outline, self.list_candidates(keys));
        let (mut uses, mut is_read) = (Vec::new(), vec![false; self.batch_ranges.len()]);
        loop {
            let pop_unread = |batches: &mut Vec<usize>| {
                std::iter::from_fn(|| batches.pop()).find(|index| !is_read[*index])
            };
            let mut indexes = Vec::from_iter(candidates.values_mut().filter_map(pop_unread));
            if indexes.is_empty() {
                return Ok(Some(uses));
            }
            indexes.sort_unstable();
            indexes.dedup();
            let search_batch = |index: usize, batch: &Batch| {
                uses.extend(
                    outline.find_uses(index, batch, |key| candidates.remove(key).is_some()),
                );
                is_read[index] = true;
            };
            if !self.visit_batches(&indexes, read_ranges, search_batch)? {
                return Ok(None);
            }
        }
    }

    /// Returns the applied copies of `bodies` in the batches that have several of them in a row. So
    /// the keys that the block lacks cost no read, although most have a tag that it has.
    pub(super) fn find_copies(
        &self,
        bodies: &BodyHashes,
        read_ranges: &ReadRanges<'_>,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>> {
        let (mut indexes, mut copies) = (Vec::new(), Vec::new());
        self.visit_matches(bodies.keys(), |batch_index, _, matches| {
            let is_adjacent =
                |window: &[(usize, _)]| window[window.len() - 1].0 - window[0].0 < window.len();
            indexes.extend(
                (matches.windows(MIN_ADJACENT_COUNT).any(is_adjacent)).then_some(batch_index),
            );
        });
        self.visit_batches(&indexes, read_ranges, |index, batch| {
            copies.extend(self.keys.outline.find_copies(index, batch, bodies))
        })?;
        Ok(copies)
    }
}
