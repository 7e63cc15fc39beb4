//! The interface that the real and the simulated file system implement.

use std::any::Any;
use std::io;
use std::panic::Location;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;

/// A read must fail for this long before its data counts as lost. It exceeds the timeout of a
/// shutdown, during which a volume may disappear.
pub(super) const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// The source location of an fsync. Tests disable one at a time, to show that each is necessary.
pub type SyncSite = &'static Location<'static>;

/// How [`super::Directory::open_file`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads that bypass the page cache.
    Read,
    /// Reads through the page cache, without read-ahead. For files that no longer change.
    ReadCached,
    /// Reads and writes that bypass the page cache.
    Write,
}

/// One of the reads of [`super::Directory::read_ranges`].
pub struct ReadRequest<'a, F: ?Sized> {
    pub file: &'a F,
    pub offset: u64,
    pub length: usize,
}

/// The system calls behind [`super::Directory`], which documents them.
pub trait FileSystem: Send + Sync {
    fn get_block_bytes(&self) -> usize;
    fn generate_salt(&self) -> u64;
    fn get_oldest_operation_age(&self) -> Duration;
    /// Returns how long a read must fail before its sector counts as bad. A simulated disk has no
    /// clock: it returns `None` during an outage, for which no caller may wait, and otherwise zero.
    fn get_read_retry_timeout(&self) -> Option<Duration> {
        Some(READ_RETRY_TIMEOUT)
    }
    /// Fails with `AlreadyExists` if `path` exists, and with `NotFound` if its parent does not.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path, site: SyncSite) -> io::Result<()>;
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn FileHandle>>;
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>>;
    /// Both paths have the same parent.
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// The handles in `requests` were opened by this file system.
    fn read_ranges(&self, requests: &[ReadRequest<'_, dyn FileHandle>]) -> Vec<io::Result<Bytes>>;
}

/// The system calls behind [`super::File`], which documents them.
pub trait FileHandle: Any + Send + Sync {
    fn read_length(&self) -> io::Result<u64>;
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn sync_file(&self, site: SyncSite) -> io::Result<()>;
}
