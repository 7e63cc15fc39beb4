//! Writes batches into the newest segment before their block is finalized. The WAL and the block's
//! record then refer to the same bytes, which halves the writes (`journal/write-amplification.md`).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Batch, Hash};
use parking_lot::Mutex;

use super::extent::Extent;
use crate::{File, Result};

/// The location of a batch that is durable in the archive, whether or not a block holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StagedBatch {
    pub(super) segment_number: u64,
    pub(super) extent: Extent,
}

/// The end of a recent segment, to which batches and records are both appended.
pub(super) struct SegmentEnd {
    pub file_id: u64,
    /// `None` once the segment has its last record, or after a failure.
    pub file: Option<Arc<File>>,
    /// Everything below this aligned offset is reserved.
    pub end_offset: u64,
    block_bytes: u64,
    /// Durable batches that no record refers to.
    unused_extents: HashMap<Hash, Extent>,
    unused_bytes: usize,
    has_staged_batches: bool,
}

impl SegmentEnd {
    pub fn new(file_id: u64, file: Arc<File>, min_offset: u64, block_bytes: u64) -> Self {
        Self {
            file_id,
            file: Some(file),
            end_offset: min_offset.next_multiple_of(block_bytes),
            block_bytes,
            unused_extents: HashMap::new(),
            unused_bytes: 0,
            has_staged_batches: false,
        }
    }

    /// Yields each extent once, so that a repair never refers to the bytes that it replaces.
    pub fn take_extent(&mut self, digest: &Hash) -> Option<Extent> {
        let extent = self.unused_extents.remove(digest)?;
        self.unused_bytes -= extent.length as usize;
        Some(extent)
    }

    /// Returns the offset of `byte_count` newly reserved bytes.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> u64 {
        let offset = self.end_offset;
        self.end_offset += (byte_count as u64).next_multiple_of(self.block_bytes);
        offset
    }
}

/// Shared by the archive's writer and the WAL's thread. The lock is not held during I/O.
#[derive(Default)]
pub(crate) struct Staging {
    /// The two newest segments, by number. The later one is opened before its first slot.
    pub(super) ends: Mutex<BTreeMap<u64, SegmentEnd>>,
}

impl Staging {
    /// Returns whether segment `number` is not open, and batches are being staged in an earlier one.
    pub(super) fn is_segment_due(&self, number: u64) -> bool {
        (self.ends.lock().last_key_value())
            .is_some_and(|(last, end)| *last < number && end.has_staged_batches)
    }

    /// Durably appends `batches` to segment `number`. Returns `None` if that segment takes no more.
    /// `max_unused_bytes` limits its batches that no record refers to.
    pub fn stage_batches(
        &self,
        number: u64,
        max_unused_bytes: usize,
        batches: &[&Batch],
        buffer: &mut Vec<u8>,
    ) -> Result<Option<Vec<StagedBatch>>> {
        let measure_batch =
            |batch| borsh::object_length(batch).expect("sequence lengths fit in u32");
        let Some((file, file_id, offset)) = self.reserve_space(
            number,
            max_unused_bytes,
            batches.iter().map(measure_batch).sum(),
        ) else {
            return Ok(None);
        };
        buffer.clear();
        let mut extents: Vec<_> = batches
            .iter()
            .map(|batch| Extent::append_value(buffer, batch))
            .collect();
        extents
            .iter_mut()
            .for_each(|extent| extent.offset += offset);
        let result = file
            .write_at(offset, buffer)
            .and_then(|()| file.sync_data());

        let mut guard = self.ends.lock();
        let Some(end) = guard.get_mut(&number).filter(|end| end.file_id == file_id) else {
            return result.map(|()| None);
        };
        result.inspect_err(|_| end.file = None)?;
        let digests = batches.iter().map(|batch| batch.get_digest());
        end.unused_extents.extend(digests.zip(extents.clone()));
        let locate_batch = |extent| StagedBatch {
            segment_number: number,
            extent,
        };
        Ok(Some(extents.into_iter().map(locate_batch).collect()))
    }

    /// Returns the file, its `file_id` and the reserved offset.
    fn reserve_space(
        &self,
        number: u64,
        max_unused_bytes: usize,
        byte_count: usize,
    ) -> Option<(Arc<File>, u64, u64)> {
        let mut guard = self.ends.lock();
        let end = (guard.get_mut(&number))
            .filter(|end| end.unused_bytes + byte_count <= max_unused_bytes)?;
        let file = end.file.clone()?;
        end.unused_bytes += byte_count;
        end.has_staged_batches = true;
        Some((file, end.file_id, end.reserve_bytes(byte_count)))
    }
}
