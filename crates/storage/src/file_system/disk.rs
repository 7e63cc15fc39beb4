//! The operating system's file system, written with direct I/O (`journal/wal.md`).

use std::any::Any;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::disk_file::{BLOCK_BYTES, DiskFile};
use super::{Directory, FileHandle, FileSystem, OpenMode, ReadRequest, SyncSite, parallel_read};
use crate::Result;
use crate::error::WithPath;
use crate::operation_tracker::OperationTracker;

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
