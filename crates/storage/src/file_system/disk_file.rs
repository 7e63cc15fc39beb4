//! An open file of the operating system, and the alignment of its direct I/O.

use std::cell::RefCell;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;

use super::{FileHandle, ReadRequest, SyncSite};
use crate::operation_tracker::OperationTracker;

/// Alignment of the memory address, file offset and length of direct I/O.
pub(super) const BLOCK_BYTES: usize = 4096;
/// Largest single write, which bounds the aligned buffer.
const CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    static WRITE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES + BLOCK_BYTES]);
}

pub(super) type Request<'a> = ReadRequest<'a, DiskFile>;

pub(super) struct DiskFile {
    pub file: fs::File,
    pub is_cached: bool,
    pub tracker: Arc<OperationTracker>,
}

/// Returns the first index of `buffer` whose address is a multiple of `alignment`.
pub(super) fn find_aligned_start(buffer: &[u8], alignment: usize) -> usize {
    buffer.as_ptr().addr().wrapping_neg() % alignment
}

impl DiskFile {
    pub fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let alignment = if self.is_cached { 1 } else { BLOCK_BYTES };
        let skipped_bytes = (offset % alignment as u64) as usize;
        let padded_bytes = (skipped_bytes + length).next_multiple_of(alignment);
        let mut buffer = vec![0; padded_bytes + alignment - 1];
        let start = find_aligned_start(&buffer, alignment);
        let blocks = &mut buffer[start..start + padded_bytes];
        let mut filled_bytes = 0;
        while filled_bytes < padded_bytes {
            let position = offset - skipped_bytes as u64 + filled_bytes as u64;
            let read_bytes = self.file.read_at(&mut blocks[filled_bytes..], position)?;
            filled_bytes += read_bytes;
            if read_bytes == 0 || !read_bytes.is_multiple_of(alignment) {
                break;
            }
        }
        let start = start + skipped_bytes;
        let end = start + length.min(filled_bytes.saturating_sub(skipped_bytes));
        Ok(Bytes::from(buffer).slice(start..end))
    }
}

impl FileHandle for DiskFile {
    fn read_length(&self) -> io::Result<u64> {
        (self.tracker).track_operation(|| Ok(self.file.metadata()?.len()))
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        (self.tracker).track_operation(|| self.read_range(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            let start = find_aligned_start(buffer, BLOCK_BYTES);
            for (index, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
                let blocks = &mut buffer[start..][..chunk.len().next_multiple_of(BLOCK_BYTES)];
                blocks[..chunk.len()].copy_from_slice(chunk);
                blocks[chunk.len()..].fill(0);
                let position = offset + (index * CHUNK_BYTES) as u64;
                (self.tracker).track_operation(|| self.file.write_all_at(blocks, position))?;
            }
            Ok(())
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.tracker.track_operation(|| self.file.set_len(length))
    }

    fn sync_file(&self, _: SyncSite) -> io::Result<()> {
        self.tracker
            .track_operation(|| fs::File::sync_data(&self.file))
    }
}
