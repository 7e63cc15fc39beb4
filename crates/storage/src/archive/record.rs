//! One archived block: the block, then a trailer of certificate, header, parent chain hash and outcomes.
//!
//! A batch that was staged is stored as its extent. The batches are joined into the encoding of a
//! `CertifiedBlock`, so a peer is served without decoding. The trailer alone holds a certified header.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use delmora_types::{Batch, CommitCertificate, FinalizedBlock, Header};
use xxhash_rust::xxh3::xxh3_64;

use super::staging::Extent;
use super::table::TableEntry;
use crate::{Result, StorageError};

/// Extents that are at most this far apart share one read.
const MAX_READ_GAP_BYTES: u64 = 512 << 10;

/// The encoding of one batch, or where to find it.
#[derive(BorshSerialize, BorshDeserialize)]
enum Part {
    Inline(Vec<u8>),
    Staged(Extent),
}

/// Encodes `finalized` for the file position `offset`. `take_extent` locates the staged batches.
pub(super) fn encode_record(
    finalized: &FinalizedBlock,
    offset: u64,
    mut take_extent: impl FnMut(&Batch) -> Option<Extent>,
) -> io::Result<(TableEntry, Vec<u8>)> {
    let FinalizedBlock {
        block,
        certificate,
        outcomes,
        execution,
        parent_chain_hash,
        link,
    } = finalized;
    let build_part = |batch| match take_extent(batch) {
        Some(extent) => Ok(Part::Staged(extent)),
        None => borsh::to_vec(batch).map(Part::Inline),
    };
    let parts = block.get_batches().iter().map(build_part);
    let parts = parts.collect::<io::Result<Vec<_>>>()?;
    let mut trailer =
        borsh::to_vec(&(certificate, block.get_header(), parent_chain_hash, outcomes))?;
    if let Some(execution) = execution {
        execution.serialize(&mut trailer)?;
    }
    let block_bytes = borsh::object_length(&(block.get_header(), &parts))?;
    let mut record = Vec::with_capacity(block_bytes + trailer.len());
    (block.get_header(), parts).serialize(&mut record)?;
    let entry = TableEntry {
        offset,
        block_bytes: block_bytes as u32,
        certificate_bytes: borsh::object_length(certificate)? as u32,
        trailer_bytes: trailer.len() as u32,
        block_checksum: xxh3_64(&record),
        trailer_checksum: xxh3_64(&trailer),
        timestamp_ms: block.get_header().timestamp_ms,
        link: *link,
    };
    record.extend(trailer);
    Ok((entry, record))
}

/// A block's encoding and its trailer, with valid checksums.
pub(crate) struct Record {
    entry: TableEntry,
    bytes: Bytes,
}

impl Record {
    /// Reads the record of `entry` and its extents by `read_range(offset, length)`.
    pub fn read(
        entry: TableEntry,
        read_range: impl Fn(u64, usize) -> Result<Bytes>,
    ) -> Result<Self> {
        let corrupt = || StorageError::Corrupt {
            slot: entry.link.slot,
        };
        let stored = read_range(entry.offset, entry.get_record_bytes())?;
        let (header, parts, trailer) = decode_parts(&entry, &stored).ok_or_else(corrupt)?;
        let mut spans = Vec::new();
        for (offset, end_offset) in merge_extents(&parts) {
            spans.push((offset, read_range(offset, (end_offset - offset) as usize)?));
        }
        let (header, count) = (borsh::to_vec(&header), (parts.len() as u32).to_be_bytes());
        let header = header.expect("a header is encodable");
        let mut pieces = vec![&header[..], &count];
        for part in &parts {
            pieces.push(match part {
                Part::Inline(bytes) => bytes,
                Part::Staged(extent) => (spans.iter())
                    .find_map(|(offset, bytes)| extent.select_bytes(*offset, bytes))
                    .ok_or_else(corrupt)?,
            });
        }
        pieces.push(trailer);
        let bytes = pieces.concat().into();
        Ok(Self { entry, bytes })
    }

    pub fn get_certified_bytes(&self) -> Bytes {
        let block_bytes = self.bytes.len() - self.entry.trailer_bytes as usize;
        self.bytes
            .slice(..block_bytes + self.entry.certificate_bytes as usize)
    }

    pub fn decode_block(&self) -> Option<FinalizedBlock> {
        let mut input = &self.bytes[..];
        let (block, certificate, _, parent_chain_hash, outcomes): (_, _, Header, _, _) =
            BorshDeserialize::deserialize(&mut input).ok()?;
        let execution = (!input.is_empty()).then(|| borsh::from_slice(input));
        Some(FinalizedBlock {
            block,
            certificate,
            outcomes,
            execution: execution.transpose().ok()?,
            parent_chain_hash,
            link: self.entry.link,
        })
    }
}

/// Verifies both checksums of `stored`, and returns its header, its parts and its trailer.
fn decode_parts<'a>(entry: &TableEntry, stored: &'a [u8]) -> Option<(Header, Vec<Part>, &'a [u8])> {
    let (block, trailer) = stored.split_at_checked(entry.block_bytes as usize)?;
    if (xxh3_64(block), xxh3_64(trailer)) != (entry.block_checksum, entry.trailer_checksum) {
        return None;
    }
    let (header, parts) = borsh::from_slice(block).ok()?;
    Some((header, parts, trailer))
}

/// Returns the start and end offsets of the reads that cover all extents of `parts`.
fn merge_extents(parts: &[Part]) -> Vec<(u64, u64)> {
    let mut ranges: Vec<_> = (parts.iter())
        .filter_map(|part| match part {
            Part::Staged(extent) => Some((extent.offset, extent.get_end_offset())),
            Part::Inline(_) => None,
        })
        .collect();
    ranges.sort_unstable();
    ranges.dedup_by(|(offset, end_offset), (_, merged_end_offset)| {
        let is_near = offset.saturating_sub(*merged_end_offset) <= MAX_READ_GAP_BYTES;
        if is_near {
            *merged_end_offset = (*merged_end_offset).max(*end_offset);
        }
        is_near
    });
    ranges
}

/// Verifies the checksum of `trailer` and decodes its certified header.
pub(super) fn decode_trailer(
    entry: &TableEntry,
    mut trailer: &[u8],
) -> Option<(Header, CommitCertificate)> {
    if xxh3_64(trailer) != entry.trailer_checksum {
        return None;
    }
    let (certificate, header) = BorshDeserialize::deserialize(&mut trailer).ok()?;
    Some((header, certificate))
}
