//! A blocking interface to the object store that holds a validator's old, immutable files (R8).

mod backend;
mod config;
#[cfg(feature = "memory-file-system")]
mod memory_backend;
mod object_backend;
mod s3_settings;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use backend::{Backend, build_error};
use bytes::Bytes;
pub use config::ColdStoreConfig;
use object_backend::ObjectBackend;
use parking_lot::Mutex;

use crate::data_directory::Identity;
use crate::error::WithPath;
use crate::operation_tracker::OperationTracker;
use crate::{File, Result, StorageError};

/// Size of one upload part; S3 requires at least 5 MiB.
pub(crate) const PART_BYTES: usize = 8 << 20;
const HUNG_REQUEST_THRESHOLD: Duration = Duration::from_secs(20);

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

    /// Atomically and durably creates or replaces the object `name` with the content of `file`.
    /// Then reads it back and requires the same bytes. A bad sector that [`File::read_confirmed`]
    /// confirms is uploaded as zeros, because it may be unused; the caller's checksums decide that.
    pub fn upload_file(&self, name: &str, file: &File) -> Result<()> {
        let length = file.read_length()?;
        let result = self.record_result(self.write_and_compare(name, file, length));
        let mut statistics = self.statistics.lock();
        statistics.upload_error = result.as_ref().err().map(StorageError::to_string);
        result.map(|()| statistics.uploaded_bytes += length)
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

    fn write_and_compare(&self, name: &str, file: &File, length: u64) -> Result<()> {
        let offsets = (0..length).step_by(PART_BYTES);
        let mut parts = offsets
            .clone()
            .map(|offset| read_part(file, offset, length));
        self.backend.write_object(name, &mut parts)?;
        for offset in offsets {
            let expected = read_part(file, offset, length)?;
            if self.backend.read_range(name, offset, expected.len())? != expected {
                return Err(build_error(format!(
                    "object {name} differs from the uploaded file after offset {offset}"
                )));
            }
        }
        Ok(())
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
