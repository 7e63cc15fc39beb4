//! One archived block: a body of batches and results, and a summary that can be read alone.
//!
//! A batch that was staged is stored as its extent. The pieces are joined into the encodings of
//! `FinalizedBlock` and `CertifiedBlock`, so a peer is served without decoding.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use delmora_types::SlotSummary;
use delmora_types::api::BlockSummary;
use delmora_types::{Batch, ExecutionRecord, FinalizedBlock, Header, Outcome};

use super::extent::Extent;
use super::gathered_write::GatheredWrite;
use super::locator::BlockKeys;
use super::table::TableEntry;

/// Extents that are at most this far apart share one read.
const MAX_READ_GAP_BYTES: u64 = 512 << 10;

/// The allocator reuses no buffer of 8 MiB or more, so each page of a larger read would fault.
const MAX_READ_BYTES: u64 = 4 << 20;

const LENGTH_BYTES: u64 = size_of::<u32>() as u64;
/// The first byte of a [`Part::Inline`].
const INLINE_TAG: u8 = 0;

/// The offset in the segment of the transfers of each batch of one block.
pub(crate) type BatchOffsets = Vec<u64>;

/// The encoding of one batch, or where to find it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Part {
    Inline(Vec<u8>),
    Staged(Extent),
}

#[derive(BorshDeserialize)]
pub(super) struct Body {
    pub parts: Vec<Part>,
    pub outcomes: Vec<u8>,
    pub execution: Option<ExecutionRecord>,
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("sequence lengths fit in u32")
}

/// Appends the record of `finalized` to `records`, without a copy of its batches. `take_extent` locates
/// the staged ones.
pub(super) fn append_record(
    records: &mut GatheredWrite,
    finalized: &FinalizedBlock,
    keys: Option<&BlockKeys>,
    mut take_extent: impl FnMut(&Batch) -> Option<Extent>,
) -> (TableEntry, BatchOffsets) {
    let (batches, body_offset) = (finalized.block.get_batches(), records.get_end_offset());
    // The encoding of a `Body`.
    records.append_value(&(batches.len() as u32));
    let append_part = |batch: &Batch| {
        if let Some(extent) = take_extent(batch) {
            records.append_value(&Part::Staged(extent));
            return extent.offset + LENGTH_BYTES;
        }
        let length = batch.get_byte_size() as u32;
        records.append_value(&(
            INLINE_TAG,
            LENGTH_BYTES as u32 + length,
            length.to_be_bytes(),
        ));
        let offset = records.get_end_offset();
        records.append_shared(batch.as_bytes().clone());
        offset
    };
    let batch_offsets = Vec::from_iter(batches.iter().map(append_part));
    let outcomes = Vec::from_iter(finalized.outcomes.iter().map(|outcome| *outcome as u8));
    records.append_value(&(outcomes, &finalized.execution));
    let body_extent = records.compute_extent(body_offset);
    if let Some(keys) = keys {
        let ranges = (batch_offsets.iter().zip(batches))
            .map(|(offset, batch)| (*offset, offset + batch.get_byte_size() as u64));
        let locator = keys.encode_locator(&Vec::from_iter(ranges), body_extent.checksum);
        records.append_shared(locator.into());
    }
    let summary_offset = records.get_end_offset();
    records.append_value(&SlotSummary::from(finalized));
    let summary_extent = records.compute_extent(summary_offset);
    let entry = TableEntry {
        body: body_extent,
        summary: summary_extent,
        version_1_link: None,
    };
    (entry, batch_offsets)
}

/// Sorts `ranges` of start and end offsets, and joins those at most `max_gap_bytes` apart, up to `max_bytes`.
pub(super) fn merge_ranges(
    mut ranges: Vec<(u64, u64)>,
    max_gap_bytes: u64,
    max_bytes: u64,
) -> Vec<(u64, u64)> {
    ranges.sort_unstable();
    ranges.dedup_by(|(offset, end_offset), (merged_offset, merged_end_offset)| {
        let is_near = offset.saturating_sub(*merged_end_offset) <= max_gap_bytes
            && *end_offset - *merged_offset <= max_bytes;
        if is_near {
            *merged_end_offset = (*merged_end_offset).max(*end_offset);
        }
        is_near
    });
    ranges
}

impl Body {
    /// Returns `None` if an outcome is unknown.
    pub fn summarize_block(&self, summary: &SlotSummary) -> Option<BlockSummary> {
        let get_batch_bytes = |part: &Part| {
            let encoded_bytes = match part {
                Part::Inline(bytes) => bytes.len(),
                Part::Staged(extent) => extent.length as usize,
            };
            encoded_bytes - LENGTH_BYTES as usize
        };
        let byte_size = Header::BYTE_SIZE + self.parts.iter().map(get_batch_bytes).sum::<usize>();
        Some(BlockSummary::from_parts(
            summary,
            byte_size,
            &self.decode_outcomes()?,
        ))
    }

    /// Returns `None` if an outcome is unknown.
    pub fn decode_outcomes(&self) -> Option<Vec<Outcome>> {
        let decode_outcome = |byte: &u8| Outcome::try_from_slice(&[*byte]).ok();
        self.outcomes.iter().map(decode_outcome).collect()
    }

    /// Locates the batches of a body that is stored at `body_offset`.
    pub fn list_batch_offsets(&self, body_offset: u64) -> BatchOffsets {
        let mut part_offset = body_offset + LENGTH_BYTES;
        let locate_part = |part: &Part| {
            part_offset += borsh::object_length(part).expect("sequence lengths fit in u32") as u64;
            LENGTH_BYTES
                + match part {
                    Part::Inline(bytes) => part_offset - bytes.len() as u64,
                    Part::Staged(extent) => extent.offset,
                }
        };
        self.parts.iter().map(locate_part).collect()
    }

    pub fn iter_staged_extents(&self) -> impl Iterator<Item = Extent> {
        self.parts.iter().filter_map(|part| match part {
            Part::Staged(extent) => Some(*extent),
            Part::Inline(_) => None,
        })
    }

    /// Returns the start and end offsets of the reads that cover all staged parts.
    pub fn merge_extents(&self) -> Vec<(u64, u64)> {
        let ranges =
            (self.iter_staged_extents()).map(|extent| (extent.offset, extent.get_end_offset()));
        merge_ranges(ranges.collect(), MAX_READ_GAP_BYTES, MAX_READ_BYTES)
    }
}

/// A block whose pieces all have valid checksums.
pub(crate) struct Record {
    pub summary: SlotSummary,
    pub batch_offsets: BatchOffsets,
    batches: Vec<Bytes>,
    outcomes: Vec<u8>,
    execution: Option<ExecutionRecord>,
}

impl Record {
    /// `spans` holds the offset and the bytes of each read of [`Body::merge_extents`].
    pub(super) fn assemble(
        summary: SlotSummary,
        body: Body,
        body_offset: u64,
        spans: &[(u64, Bytes)],
    ) -> Option<Self> {
        let batch_offsets = body.list_batch_offsets(body_offset);
        let batches = body.parts.into_iter().map(|part| match part {
            Part::Inline(bytes) => Some(bytes.into()),
            Part::Staged(extent) => {
                (spans.iter()).find_map(|(offset, bytes)| extent.select_bytes(*offset, bytes))
            }
        });
        Some(Self {
            summary,
            batch_offsets,
            batches: batches.collect::<Option<_>>()?,
            outcomes: body.outcomes,
            execution: body.execution,
        })
    }

    pub fn get_batch_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.len() as u64).sum()
    }

    /// Returns the encoding of the `Block` between `prefix` and `suffix`.
    fn join_block(&self, prefix: &[u8], suffix: &[&[u8]]) -> Vec<u8> {
        let (header, count) = (
            encode_value(&self.summary.header),
            (self.batches.len() as u32).to_be_bytes(),
        );
        let mut pieces = vec![prefix, &header, &count];
        pieces.extend(self.batches.iter().map(|batch| &batch[..]));
        pieces.extend(suffix);
        pieces.concat()
    }

    fn encode_finalized_block(&self) -> Vec<u8> {
        let SlotSummary {
            link,
            parent_chain_hash,
            certificate,
            ..
        } = &self.summary;
        let outcome_count = (self.outcomes.len() as u32).to_be_bytes();
        self.join_block(
            &encode_value(&(link, parent_chain_hash, certificate)),
            &[
                &outcome_count,
                &self.outcomes,
                &encode_value(&self.execution),
            ],
        )
    }

    /// Returns `prefix`, followed by the encoding of the `CertifiedBlock`.
    pub fn encode_certified_block(&self, prefix: &[u8]) -> Vec<u8> {
        self.join_block(prefix, &[&encode_value(&self.summary.certificate)])
    }

    /// Decodes the block, which recomputes every hash in it.
    pub fn decode_block(&self) -> Option<FinalizedBlock> {
        FinalizedBlock::decode(&self.encode_finalized_block()).ok()
    }
}
