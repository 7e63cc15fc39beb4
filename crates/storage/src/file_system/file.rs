//! An open file of a [`super::FileSystem`]. Errors name their path.

use std::io;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::io::Errno;

use super::budget::{IoBudget, MAX_BACKGROUND_BYTES};
use super::read_failures::{ReadFailures, ReadSource};
use super::{FileHandle, IoPriority, OpenMode};
use crate::error::WithPath;
use crate::{Result, StorageError};

/// Linux reports a medium error as `ENODATA` to a direct read and as `EIO` to a buffered one, a
/// failed device integrity check as `EILSEQ`, and damaged extent maps as `EBADMSG` or `EUCLEAN`.
const BAD_SECTOR_ERRNOS: &[Errno] = &[
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::BADMSG,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

const READ_RETRY_INTERVAL: Duration = Duration::from_millis(250);

fn find_bad_sector_errno(result: &io::Result<Bytes>) -> Option<Errno> {
    let errno = result.as_ref().err().and_then(Errno::from_io_error);
    errno.filter(|errno| BAD_SECTOR_ERRNOS.contains(errno))
}

/// Calls `read_part` with offsets and lengths that the current priority allows, and joins the results.
fn read_in_parts(
    offset: u64,
    length: usize,
    read_part: impl Fn(u64, usize) -> Result<Bytes>,
) -> Result<Bytes> {
    if length <= get_max_operation_bytes() {
        return read_part(offset, length);
    }
    // A wrong `length` must not cause a large allocation.
    let mut bytes = Vec::with_capacity(length.min(32 * MAX_BACKGROUND_BYTES));
    while bytes.len() < length {
        let part_length = (length - bytes.len()).min(MAX_BACKGROUND_BYTES);
        let part = read_part(offset + bytes.len() as u64, part_length)?;
        bytes.extend_from_slice(&part);
        if part.len() < part_length {
            break;
        }
    }
    Ok(bytes.into())
}

fn get_max_operation_bytes() -> usize {
    match IoPriority::get_current() {
        IoPriority::Foreground => usize::MAX,
        _ => MAX_BACKGROUND_BYTES,
    }
}

/// An open file. Threads may share it.
pub struct File {
    handle: Arc<dyn FileHandle>,
    mode: OpenMode,
    path: PathBuf,
    block_bytes: u64,
    has_bad_sector: AtomicBool,
    budget: Arc<IoBudget>,
    read_failures: Arc<ReadFailures>,
}

impl File {
    pub(super) fn new(
        handle: Box<dyn FileHandle>,
        mode: OpenMode,
        path: PathBuf,
        block_bytes: usize,
        budget: Arc<IoBudget>,
        read_failures: Arc<ReadFailures>,
    ) -> Self {
        Self {
            handle: handle.into(),
            mode,
            path,
            block_bytes: block_bytes as u64,
            has_bad_sector: AtomicBool::new(false),
            budget,
            read_failures,
        }
    }

    pub(super) fn get_handle(&self) -> &dyn FileHandle {
        &*self.handle
    }

    /// Returns the path under which the file was opened.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the length of the file.
    pub fn read_length(&self) -> Result<u64> {
        self.handle.read_length().with_path(&self.path)
    }

    /// Reads `length` bytes at any `offset`, or fewer if the file ends first. A bad sector reads as
    /// zeros, so the caller's checksums report exactly the data in it as damaged. So does an outage
    /// of the device: a caller that would discard anything for that needs [`Self::read_confirmed`].
    pub fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        read_in_parts(offset, length, |offset, length| {
            let result = self.budget.run_read(|| self.handle.read_at(offset, length));
            self.finish_read(offset, length, result)
        })
    }

    /// Like [`Self::read_at`], but a sector reads as zeros only once this read has failed for
    /// [`super::FileSystem::get_read_retry_timeout`]. Until then it fails with `Unreadable`,
    /// and is repeated in the background.
    pub fn read_confirmed(&self, offset: u64, length: usize) -> Result<Bytes> {
        read_in_parts(offset, length, |offset, length| {
            let result = self.budget.run_read(|| self.handle.read_at(offset, length));
            if let Some(errno) = find_bad_sector_errno(&result)
                && !(self.read_failures).record_failure(
                    &self.path,
                    ReadSource {
                        handle: Arc::downgrade(&self.handle),
                        mode: self.mode,
                    },
                    (offset, length),
                    Instant::now(),
                )
            {
                return Err(StorageError::Unreadable {
                    path: self.path.clone(),
                    error: errno.into(),
                });
            }
            self.finish_read(offset, length, result)
        })
    }

    /// Repeats [`Self::read_confirmed`] until it has a result, for a start, which has no other retry.
    pub fn wait_for_read(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut is_logged = false;
        loop {
            match self.read_confirmed(offset, length) {
                Err(error @ StorageError::Unreadable { .. })
                    if self.read_failures.get_timeout().is_some() =>
                {
                    if !std::mem::replace(&mut is_logged, true) {
                        tracing::error!(%error, "disk failing; the start waits");
                    }
                    std::thread::sleep(READ_RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    /// Reads the whole file, as [`Self::wait_for_read`] does.
    pub fn wait_for_content(&self) -> Result<Bytes> {
        self.wait_for_read(0, self.read_length()? as usize)
    }

    /// Reads the whole file, as [`Self::read_at`] does.
    pub fn read_all(&self) -> Result<Bytes> {
        self.read_at(0, self.read_length()? as usize)
    }

    /// Returns whether a read through this handle has met a bad sector.
    pub fn has_bad_sector(&self) -> bool {
        self.has_bad_sector.load(Ordering::Relaxed)
    }

    /// Writes `bytes` at `offset`, a multiple of [`super::Directory::get_block_bytes`], and pads the
    /// last block with zeros. On failure, any part may have been written.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        assert!(offset.is_multiple_of(self.block_bytes));
        let part_bytes = get_max_operation_bytes();
        for (index, part) in bytes.chunks(part_bytes).enumerate() {
            let write_part = || {
                self.handle
                    .write_at(offset + (index * part_bytes) as u64, part)
            };
            self.budget.run_write(write_part).with_path(&self.path)?;
        }
        Ok(())
    }

    /// Truncates the file, or extends it with zeros.
    pub fn set_length(&self, length: u64) -> Result<()> {
        self.handle.set_length(length).with_path(&self.path)
    }

    /// Makes earlier writes and the length durable. On failure they may be lost, even if a later
    /// call succeeds.
    #[track_caller]
    pub fn sync_data(&self) -> Result<()> {
        let site = Location::caller();
        (self.budget.run_write(|| self.handle.sync_file(site))).with_path(&self.path)
    }

    /// Bisects a read that met a bad sector, down to the blocks that cannot be read.
    pub(super) fn finish_read(
        &self,
        offset: u64,
        length: usize,
        result: io::Result<Bytes>,
    ) -> Result<Bytes> {
        let Some(errno) = find_bad_sector_errno(&result) else {
            let bytes = result.with_path(&self.path)?;
            (self.read_failures).record_success(&self.path, (offset, length));
            return Ok(bytes);
        };
        let first_block = offset / self.block_bytes;
        let block_count = (offset + length as u64).div_ceil(self.block_bytes) - first_block;
        if block_count <= 1 {
            if !self.has_bad_sector.swap(true, Ordering::Relaxed) {
                tracing::error!(path = %self.path.display(), offset, %errno, "cannot read a sector");
            }
            return Ok(vec![0; length].into());
        }
        let middle_offset = (first_block + block_count / 2) * self.block_bytes;
        let first_length = (middle_offset - offset) as usize;
        let halves = [
            self.read_at(offset, first_length)?,
            self.read_at(middle_offset, length - first_length)?,
        ];
        Ok(halves.concat().into())
    }
}
