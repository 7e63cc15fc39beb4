//! Finds transfers in an archived block by reading only their batches (`journal/old-receipts.md`).
//!
//! A locator lies between its record's body and summary, where no table entry refers to it. So
//! release 0.4.0 ignores it, and without an intact one the whole block is read.

use std::cmp::Reverse;

use ahash::{AHashMap, AHashSet};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use delmora_types::{Batch, BlockOutline, FinalizedBlock, ReceiptPaths, Transfer, TransferKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;
use crate::checksum::{decode_seeded, encode_seeded};

/// The batches that are in memory at a time.
const MAX_BATCHES_PER_READ: usize = 32;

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

    /// Returns for each of `keys` the batches that have its tag, the most probable one last: that in
    /// which the keys' tags are densest.
    fn list_candidates(&self, keys: &[TransferKey]) -> AHashMap<TransferKey, Vec<usize>> {
        let get_tag = |key| u16::from_le_bytes(compute_tag(key, self.keys.seed));
        let mut is_selected = vec![false; 1 << u16::BITS];
        (keys.iter()).for_each(|key| is_selected[usize::from(get_tag(key))] = true);
        let (mut remaining, mut matches) = (self.keys.tags.as_chunks().0, Vec::new());
        for (batch_index, count) in self.keys.outline.iter_transfer_counts().enumerate() {
            let tags = remaining.split_off(..count).unwrap_or_default().iter();
            let tags = tags.map(|tag| u16::from_le_bytes(*tag));
            let tags = Vec::from_iter(tags.filter(|tag| is_selected[usize::from(*tag)]));
            let density = (tags.len() << u16::BITS) / count.max(1);
            matches.extend((tags.into_iter()).map(|tag| (tag, density, Reverse(batch_index))));
        }
        matches.sort_unstable();
        let list_batches = |tag| {
            let matches = matches[matches.partition_point(|other| other.0 < tag)..].iter();
            Vec::from_iter((matches.take_while(|other| other.0 == tag)).map(|other| other.2.0))
        };
        (keys.iter().map(|key| (*key, list_batches(get_tag(key))))).collect()
    }

    /// Returns the uses of `keys`, or `None` if a batch is damaged or has moved. `read_ranges` returns
    /// the concatenated ranges of the segment.
    pub(super) fn find_uses(
        &self,
        keys: &[TransferKey],
        read_ranges: impl Fn(&[(u64, u64)]) -> Result<Bytes>,
    ) -> Result<Option<Uses>> {
        let (outline, mut candidates) = (&self.keys.outline, self.list_candidates(keys));
        let (mut uses, mut is_read) = (Vec::new(), vec![false; self.batch_ranges.len()]);
        loop {
            let pop_unread = |batches: &mut Vec<usize>| {
                std::iter::from_fn(|| batches.pop()).find(|index| !is_read[*index])
            };
            let mut next_indexes = Vec::from_iter(candidates.values_mut().filter_map(pop_unread));
            if next_indexes.is_empty() {
                return Ok(Some(uses));
            }
            next_indexes.sort_unstable();
            next_indexes.dedup();
            for indexes in next_indexes.chunks(MAX_BATCHES_PER_READ) {
                let ranges = Vec::from_iter(indexes.iter().map(|index| self.batch_ranges[*index]));
                let mut bytes = read_ranges(&ranges)?;
                for (&index, (offset, end_offset)) in indexes.iter().zip(ranges) {
                    let batch = Batch::decode_part(bytes.split_to((end_offset - offset) as usize));
                    let is_intact =
                        |batch: &Batch| batch.get_digest() == outline.get_digests()[index];
                    let Some(batch) = batch.ok().filter(is_intact) else {
                        return Ok(None);
                    };
                    let is_selected = |key: &_| candidates.remove(key).is_some();
                    uses.extend(outline.find_uses(index, &batch, is_selected));
                    is_read[index] = true;
                }
            }
        }
    }
}
