//! The interface that the real and the simulated object store implement.

use std::fmt::Display;

use bytes::Bytes;

use crate::{Result, StorageError};

pub(super) fn build_error(reason: impl Display) -> StorageError {
    StorageError::ColdStore {
        reason: reason.to_string(),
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
    ) -> Result<()>;
    fn remove_object(&self, name: &str) -> Result<()>;
    fn check_access(&self) -> Result<()>;
    fn cancel_requests(&self);
}
