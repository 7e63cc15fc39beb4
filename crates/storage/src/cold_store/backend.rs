//! The interface that the real and the simulated object store implement.

use std::fmt::Display;

use bytes::Bytes;

use crate::{Directory, File, Result, StorageError};

/// The parts that are written or read back at once, for each segment that waits.
pub(super) const CONCURRENT_PART_COUNT: usize = 3;

pub(super) fn build_error(reason: impl Display) -> StorageError {
    StorageError::ColdStore {
        reason: reason.to_string(),
    }
}

/// Reads an object that is a file. A sector counts as bad at once if an end of the file is readable,
/// so that an outage of the whole store is an error and no damage.
pub(super) fn read_object_file(file: &File, offset: u64, length: usize) -> Result<Bytes> {
    match file.read_confirmed(offset, length) {
        Err(error @ StorageError::Unreadable { .. }) => {
            let end_offsets = [0, file.read_length()?.saturating_sub(1)];
            match (end_offsets.iter()).any(|offset| file.read_confirmed(*offset, 1).is_ok()) {
                true => file.read_at(offset, length),
                false => Err(error),
            }
        }
        result => result,
    }
}

/// The requests behind [`super::ColdStore`], which documents them.
pub(super) trait Backend: Send + Sync {
    fn read_range(&self, name: &str, offset: u64, length: usize) -> Result<Bytes>;
    fn read_confirmed(&self, name: &str, offset: u64, length: usize) -> Result<Bytes>;
    fn read_ranges(&self, starts: &[(String, u64)], length: usize) -> Result<Vec<Bytes>> {
        (starts.iter())
            .map(|(name, offset)| self.read_range(name, *offset, length))
            .collect()
    }
    fn write_object(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        part_count: usize,
    ) -> Result<()>;
    fn write_small_object(&self, name: &str, content: Bytes) -> Result<()> {
        self.write_object(name, &mut std::iter::once(Ok(content)), 1)
    }
    fn bind_data_directory(&self, _data_directory: &Directory, _has_evicted: bool) {}
    fn remove_object(&self, name: &str) -> Result<()>;
    fn check_access(&self) -> Result<()>;
    fn cancel_requests(&self);
}
