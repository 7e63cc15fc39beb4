//! A blocking interface to the object store that holds a validator's old, immutable files (R8).

mod backend;
mod config;
mod directory_binding;
mod directory_upload;
#[cfg(feature = "memory-file-system")]
mod memory_backend;
mod object_backend;
mod s3_settings;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use backend::{Backend, CONCURRENT_PART_COUNT, build_error};
use bytes::Bytes;
pub use config::ColdStoreConfig;
use object_backend::ObjectBackend;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::data_directory::Identity;
use crate::error::WithPath;
use crate::operation_tracker::OperationTracker;
use crate::{Directory, File, Result, StorageError};

/// Size of one upload part: the least that S3 accepts. The allocator reuses no buffer of 8 MiB or more.
const PART_BYTES: usize = 5 << 20;
/// At 300 ms a request, this many parts upload and read back 130 MB a second.
const MAX_CONCURRENT_PART_COUNT: usize = 15;
const HUNG_REQUEST_THRESHOLD: Duration = Duration::from_secs(20);

/// Returns the limit on concurrent parts. It is the lowest one for blocks of the default size.
fn get_max_part_count(max_block_bytes: usize) -> usize {
    (max_block_bytes / 1_000_000).clamp(CONCURRENT_PART_COUNT, MAX_CONCURRENT_PART_COUNT)
}

/// Returns the memory of the concurrent parts, and of the one that is being read.
pub(crate) fn get_max_upload_bytes(max_block_bytes: usize) -> usize {
    (get_max_part_count(max_block_bytes) + 1) * PART_BYTES
}

/// The health of a [`ColdStore`]. Counts start with the process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ColdStoreStatus {
    /// Why the last request failed, or else the last upload, or else why a segment stays local.
    pub error: Option<String>,
    /// `error` only names an object of another chain, whose blocks no read returns.
    pub is_error_of_other_chain: bool,
    pub failure_count: u64,
    pub uploaded_bytes: u64,
    /// Zero if no request is running.
    pub oldest_request_age: Duration,
}

impl ColdStoreStatus {
    /// Returns whether a request has been running for far longer than a working store needs.
    pub fn is_hung(&self) -> bool {
        self.oldest_request_age > HUNG_REQUEST_THRESHOLD
    }

    /// Returns whether the objects must count as unreadable.
    pub fn is_failing(&self) -> bool {
        (self.error.is_some() && !self.is_error_of_other_chain) || self.is_hung()
    }
}

/// Why an object keeps its segment from being evicted. The worse kind compares lower.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectConflict {
    Unreadable { reason: String },
    OtherChain { name: String },
}

impl ObjectConflict {
    pub fn to_error(&self) -> StorageError {
        build_error(match self {
            Self::Unreadable { reason } => reason.clone(),
            Self::OtherChain { name } => format!(
                "object {name} holds blocks of another chain; its segment stays local until the object is moved away"
            ),
        })
    }
}

#[derive(Default)]
struct Statistics {
    request_error: Option<String>,
    upload_error: Option<String>,
    conflict: Option<ObjectConflict>,
    failure_count: u64,
    uploaded_bytes: u64,
}

/// One validator's objects. A name may contain `/`. Clones share the client.
#[derive(Clone)]
pub struct ColdStore {
    backend: Arc<dyn Backend>,
    tracker: Arc<OperationTracker>,
    statistics: Arc<Mutex<Statistics>>,
    local_budget_bytes: u64,
    is_bucket: bool,
    part_count: usize,
}

impl ColdStore {
    /// Contacts nothing yet.
    pub(crate) fn open(config: &ColdStoreConfig, identity: &Identity) -> Result<Self> {
        let tracker = Arc::<OperationTracker>::default();
        Ok(Self {
            backend: Arc::new(ObjectBackend::open(config, identity, tracker.clone())?),
            tracker,
            statistics: Arc::default(),
            local_budget_bytes: config.local_budget_bytes,
            is_bucket: config.url.scheme() != "file",
            part_count: CONCURRENT_PART_COUNT,
        })
    }

    /// Returns a store without threads that keeps its objects in the root of `file_system`.
    #[cfg(feature = "memory-file-system")]
    pub fn from_memory(file_system: &crate::MemoryFileSystem, local_budget_bytes: u64) -> Self {
        Self {
            backend: Arc::new(memory_backend::MemoryBackend(file_system.clone())),
            tracker: Arc::default(),
            statistics: Arc::default(),
            local_budget_bytes,
            is_bucket: false,
            part_count: CONCURRENT_PART_COUNT,
        }
    }

    /// Returns a handle whose uploads catch up on `segment_count` waiting segments. A bucket's rate grows with
    /// the concurrent requests, which share the link with live slots, so only a backlog gets more of them.
    pub(crate) fn scale_to_backlog(&self, segment_count: usize, max_block_bytes: usize) -> Self {
        let factor = if self.is_bucket {
            segment_count.max(1)
        } else {
            1
        };
        Self {
            part_count: (factor * CONCURRENT_PART_COUNT).min(get_max_part_count(max_block_bytes)),
            ..self.clone()
        }
    }

    /// Returns [`ColdStoreConfig::local_budget_bytes`].
    pub fn get_local_budget_bytes(&self) -> u64 {
        self.local_budget_bytes
    }

    /// Returns the results of the requests so far, without I/O.
    pub fn get_status(&self) -> ColdStoreStatus {
        let statistics = self.statistics.lock();
        let failure = (statistics.request_error.clone()).or(statistics.upload_error.clone());
        let conflict = statistics.conflict.as_ref();
        ColdStoreStatus {
            is_error_of_other_chain: failure.is_none()
                && matches!(conflict, Some(ObjectConflict::OtherChain { .. })),
            error: failure.or(conflict.map(|conflict| conflict.to_error().to_string())),
            failure_count: statistics.failure_count,
            uploaded_bytes: statistics.uploaded_bytes,
            oldest_request_age: self.tracker.get_oldest_age(),
        }
    }

    /// Reads `length` bytes at `offset`, or fewer if the object is shorter or missing. A missing
    /// bucket or directory is an error, since its objects may return with it. A bad sector in a
    /// directory reads as zeros.
    pub fn read_range(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        self.record_result(self.backend.read_range(name, offset, length))
    }

    /// Like [`Self::read_range`], with the retries of [`File::read_confirmed`] in a directory.
    pub fn read_confirmed(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        self.record_result(self.backend.read_confirmed(name, offset, length))
    }

    /// Performs [`Self::read_range`] for each name and offset of `starts`, all at once.
    pub fn read_ranges(&self, starts: &[(String, u64)], length: usize) -> Result<Vec<Bytes>> {
        self.record_result(self.backend.read_ranges(starts, length))
    }

    /// Like [`Self::upload_verified`], for a file without checksums that the caller can check: a second
    /// read must return the same bytes.
    pub fn upload_file(&self, name: &str, file: &File) -> Result<()> {
        let length = file.read_length()?;
        let is_repeatable = |offset, part: &[u8]| Ok(read_part(file, offset, length)? == part);
        if self.upload_verified(name, file, is_repeatable)? {
            return Ok(());
        }
        Err(io::Error::other("two reads of the file differ")).with_path(file.get_path())
    }

    /// Atomically and durably creates or replaces the object `name` with the content of `file`.
    /// Then reads it back and requires the same bytes. A bad sector that [`File::read_confirmed`]
    /// confirms is uploaded as zeros, because it may be unused; the caller's checksums decide that.
    ///
    /// If `is_intact` rejects the offset and bytes of a part, the object is unchanged and the result is `false`.
    pub(crate) fn upload_verified(
        &self,
        name: &str,
        file: &File,
        is_intact: impl FnMut(u64, &[u8]) -> Result<bool>,
    ) -> Result<bool> {
        let length = file.read_length()?;
        let Some(result) = self
            .write_and_compare(name, file, length, is_intact)
            .transpose()
        else {
            return Ok(false);
        };
        let result = self.record_result(result);
        let mut statistics = self.statistics.lock();
        statistics.upload_error = result.as_ref().err().map(StorageError::to_string);
        result
            .map(|()| statistics.uploaded_bytes += length)
            .map(|()| true)
    }

    /// Atomically and durably creates or replaces the object `name`, in one request to a bucket. The
    /// result does not change [`Self::get_status`].
    pub fn write_small_object(&self, name: &str, content: Vec<u8>) -> Result<()> {
        self.backend.write_small_object(name, content.into())
    }

    /// From now on, a directory counts as missing unless it is the one that `data_directory` has used.
    pub(crate) fn bind_data_directory(&self, data_directory: &Directory, has_evicted: bool) {
        self.backend
            .bind_data_directory(data_directory, has_evicted);
    }

    /// Removes the object `name` if it exists.
    pub fn remove_object(&self, name: &str) -> Result<()> {
        self.record_result(self.backend.remove_object(name))
    }

    /// Sets or clears the `error` of an object that keeps its segment from being evicted.
    pub(crate) fn report_conflict(&self, conflict: Option<ObjectConflict>) {
        self.statistics.lock().conflict = conflict;
    }

    /// Requires that the bucket or directory exists and can be listed.
    pub(crate) fn check_access(&self) -> Result<()> {
        self.record_result(self.backend.check_access())
    }

    /// Fails all current and later requests, so that a shutdown does not wait for the store.
    pub(crate) fn cancel_requests(&self) {
        self.backend.cancel_requests();
    }

    /// Returns `None` if `is_intact` rejects a part.
    fn write_and_compare(
        &self,
        name: &str,
        file: &File,
        length: u64,
        mut is_intact: impl FnMut(u64, &[u8]) -> Result<bool>,
    ) -> Result<Option<()>> {
        let (mut checksums, mut is_rejected) = (Vec::new(), false);
        let mut parts = (0..length).step_by(PART_BYTES).map(|offset| {
            let part = read_part(file, offset, length)?;
            is_rejected = !is_intact(offset, &part)?;
            checksums.push((offset, xxh3_128(&part)));
            (!is_rejected)
                .then_some(part)
                .ok_or_else(|| build_error("the file is damaged"))
        });
        match self.backend.write_object(name, &mut parts, self.part_count) {
            Err(_) if is_rejected => return Ok(None),
            result => result?,
        }
        for expected in checksums.chunks(self.part_count) {
            let starts = Vec::from_iter(
                expected
                    .iter()
                    .map(|(offset, _)| (name.to_owned(), *offset)),
            );
            let parts = (self.backend).read_ranges(&starts, PART_BYTES.min(length as usize))?;
            for (&(offset, checksum), part) in expected.iter().zip(parts) {
                if xxh3_128(&part) != checksum {
                    return Err(build_error(format!(
                        "object {name} differs from the uploaded file after offset {offset}"
                    )));
                }
            }
        }
        Ok(Some(()))
    }

    fn record_result<T>(&self, result: Result<T>) -> Result<T> {
        let mut statistics = self.statistics.lock();
        statistics.request_error = result.as_ref().err().map(StorageError::to_string);
        statistics.failure_count += u64::from(result.is_err());
        result
    }
}

fn read_part(file: &File, offset: u64, file_length: u64) -> Result<Bytes> {
    let length = (file_length - offset).min(PART_BYTES as u64) as usize;
    let bytes = file.read_confirmed(offset, length)?;
    if bytes.len() < length {
        let error = io::Error::other(format!("cannot read {length} bytes at offset {offset}"));
        return Err(error).with_path(file.get_path());
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_backlog_of_large_blocks_for_a_bucket_raises_the_concurrent_parts() {
        let directory = ColdStore::from_memory(&crate::MemoryFileSystem::new(1), 0);
        let bucket = ColdStore {
            is_bucket: true,
            ..directory.clone()
        };
        let list_counts = |store: &ColdStore, max_block_bytes| {
            [0, 1, 2, 9].map(|count| store.scale_to_backlog(count, max_block_bytes).part_count)
        };
        assert_eq!(list_counts(&bucket, 32_000_000), [3, 3, 6, 15]);
        assert_eq!(list_counts(&bucket, 2_000_000), [3; 4]);
        assert_eq!(list_counts(&directory, 32_000_000), [3; 4]);
    }

    #[test]
    fn a_hung_store_is_failing_before_its_request_times_out() {
        let build_status = |age_s| ColdStoreStatus {
            oldest_request_age: Duration::from_secs(age_s),
            ..ColdStoreStatus::default()
        };
        assert_eq!(
            [1, 21].map(|age_s| build_status(age_s).is_failing()),
            [false, true]
        );
    }
}
