//! The operating system's file system, written with direct I/O (`journal/wal.md`).

use std::any::Any;
use std::cell::RefCell;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Directory, FileHandle, FileSystem, OpenMode, ReadRequest, SyncSite, parallel_read};
use crate::Result;
use crate::error::WithPath;
use crate::operation_tracker::OperationTracker;

/// Alignment of the memory address, file offset and length of direct I/O.
pub(super) const BLOCK_BYTES: usize = 4096;
/// Largest single write, which bounds the aligned buffer.
const CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    static WRITE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES + BLOCK_BYTES]);
}

/// The real file system. Direct I/O leaves no dirty pages for an fsync to wait on.
#[derive(Default)]
pub struct DiskFileSystem {
    tracker: Arc<OperationTracker>,
}

impl DiskFileSystem {
    /// Returns a handle to the directory `path`, which need not exist.
    pub fn get_directory(path: &Path) -> Result<Directory> {
        let path = std::path::absolute(path).with_path(path)?;
        Ok(Directory::new(Arc::new(Self::default()), &path))
    }

    fn open_handle(
        &self,
        path: &Path,
        options: &fs::OpenOptions,
        is_cached: bool,
    ) -> io::Result<Box<dyn FileHandle>> {
        let file = self.tracker.track_operation(|| options.open(path))?;
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
            let result = match is_cached {
                true => fadvise(&file, 0, None, Advice::Random),
                false => fcntl_setfl(&file, OFlags::DIRECT),
            };
            match result {
                // No direct I/O on this file system. Buffered writes are equally durable, but a read
                // must not return the clean pages that a failed write-back left behind.
                Err(rustix::io::Errno::INVAL) => _ = fadvise(&file, 0, None, Advice::DontNeed),
                result => result?,
            }
        }
        Ok(Box::new(DiskFile {
            file,
            is_cached,
            tracker: self.tracker.clone(),
        }))
    }
}

impl FileSystem for DiskFileSystem {
    fn get_block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }

    fn get_oldest_operation_age(&self) -> Duration {
        self.tracker.get_oldest_age()
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        // Only the owner has access, because blocks and batches hold account data.
        (self.tracker).track_operation(|| DirBuilder::new().mode(0o700).create(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.tracker.track_operation(|| {
            fs::read_dir(path)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        })
    }

    fn sync_directory(&self, path: &Path, _: SyncSite) -> io::Result<()> {
        (self.tracker).track_operation(|| fs::File::open(path)?.sync_all())
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn FileHandle>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(true);
        self.open_handle(path, &options, false)
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let mut options = fs::File::options();
        options.read(true).write(mode == OpenMode::Write);
        self.open_handle(path, &options, mode == OpenMode::ReadCached)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.tracker.track_operation(|| fs::rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.tracker.track_operation(|| fs::remove_file(path))
    }

    fn read_ranges(&self, requests: &[ReadRequest<'_, dyn FileHandle>]) -> Vec<io::Result<Bytes>> {
        let requests: Vec<_> = (requests.iter())
            .map(|request| ReadRequest {
                file: <dyn Any>::downcast_ref(request.file)
                    .expect("this file system opened the file"),
                offset: request.offset,
                length: request.length,
            })
            .collect();
        (self.tracker).track_operation(|| parallel_read::read_ranges(&requests))
    }
}

pub(super) struct DiskFile {
    pub file: fs::File,
    pub is_cached: bool,
    tracker: Arc<OperationTracker>,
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
