//! One write to a segment, whose pieces are not joined in memory. A catch-up commits tens of
//! megabytes at once, and a buffer of that size would take a page fault for each of its pages.

use std::mem;

use borsh::BorshSerialize;
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use super::extent::Extent;
use crate::{File, Result};

/// The pieces are joined and written in chunks of this size, which is a multiple of any block size.
const CHUNK_BYTES: usize = 1 << 20;

pub(super) struct GatheredWrite {
    pub start_offset: u64,
    /// Each with its offset in the file.
    pieces: Vec<(u64, Bytes)>,
    /// The bytes after `pieces`, and their offset.
    tail: Vec<u8>,
    tail_offset: u64,
}

impl GatheredWrite {
    pub fn new(start_offset: u64) -> Self {
        Self {
            start_offset,
            pieces: Vec::new(),
            tail: Vec::new(),
            tail_offset: start_offset,
        }
    }

    pub fn get_end_offset(&self) -> u64 {
        self.tail_offset + self.tail.len() as u64
    }

    pub fn get_byte_count(&self) -> usize {
        (self.get_end_offset() - self.start_offset) as usize
    }

    pub fn append_value(&mut self, value: &impl BorshSerialize) {
        (value.serialize(&mut self.tail)).expect("sequence lengths fit in u32");
    }

    /// Appends `bytes` without a copy.
    pub fn append_shared(&mut self, bytes: Bytes) {
        for piece in [mem::take(&mut self.tail).into(), bytes] {
            let end_offset = self.tail_offset + piece.len() as u64;
            (self.pieces).push((mem::replace(&mut self.tail_offset, end_offset), piece));
        }
    }

    /// Iterates over the bytes from `offset` on.
    fn iter_slices(&self, offset: u64) -> impl Iterator<Item = &[u8]> {
        let first_index = (self.pieces).partition_point(|(start, _)| *start <= offset);
        (self.pieces[first_index.saturating_sub(1)..].iter())
            .map(|(start, piece)| (*start, &piece[..]))
            .chain([(self.tail_offset, &self.tail[..])])
            .filter_map(move |(start, piece)| piece.get(offset.saturating_sub(start) as usize..))
    }

    /// Returns the extent of the bytes from `offset` on.
    pub fn compute_extent(&self, offset: u64) -> Extent {
        let mut hasher = Xxh3Default::new();
        (self.iter_slices(offset)).for_each(|slice| hasher.update(slice));
        Extent {
            offset,
            length: (self.get_end_offset() - offset) as u32,
            checksum: hasher.digest(),
        }
    }

    /// On failure, any part may have been written.
    pub fn write_to(&self, file: &File) -> Result<()> {
        let mut chunk = Vec::with_capacity(self.get_byte_count().min(CHUNK_BYTES));
        let mut offset = self.start_offset;
        for mut slice in self.iter_slices(offset) {
            while let Some(head) = slice.split_off(..CHUNK_BYTES - chunk.len()) {
                chunk.extend_from_slice(head);
                file.write_at(offset, &chunk)?;
                offset += CHUNK_BYTES as u64;
                chunk.clear();
            }
            chunk.extend_from_slice(slice);
        }
        file.write_at(offset, &chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn pieces_are_written_and_checksummed_like_their_concatenation() {
        const START_OFFSET: u64 = 8_192;
        let file = (MemoryFileSystem::new(1).get_root().create_file("segment")).unwrap();
        let (mut write, mut expected) = (GatheredWrite::new(START_OFFSET), Vec::new());
        let mut extents = Vec::new();
        // The first piece ends with a chunk, and the third spans two ends.
        for length in [CHUNK_BYTES - 2, 0, 2 * CHUNK_BYTES + 5, 300] {
            write.append_value(&1_u8);
            let offset = write.get_end_offset();
            write.append_value(&2_u8);
            let piece = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            expected.extend([1, 2].iter().chain(&piece));
            write.append_shared(piece.into());
            extents.push((write.compute_extent(offset), 1 + length));
        }
        write.write_to(&file).unwrap();
        let stored = file.read_at(START_OFFSET, write.get_byte_count()).unwrap();
        assert!(stored == expected);
        for (extent, length) in extents {
            let content = extent.select_bytes(START_OFFSET, &stored);
            assert_eq!(content.map(|bytes| bytes.len()), Some(length));
        }
    }
}
