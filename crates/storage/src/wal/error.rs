//! The errors of the write-ahead log.

use crate::StorageError;

/// A failure of a [`super::Wal`] operation.
#[derive(Debug, thiserror::Error)]
pub enum WalError {
    /// The file system failed. The operation can be retried.
    #[error("WAL I/O failed: {0}")]
    Io(#[from] StorageError),
    /// The record was not appended.
    #[error(
        "WAL record of {record_bytes} bytes and {unsynced_bytes} unsynced bytes exceed max_unsynced_bytes ({limit_bytes})"
    )]
    BufferFull {
        record_bytes: usize,
        unsynced_bytes: usize,
        limit_bytes: u32,
    },
    /// A segment has an unknown format version or a malformed name.
    #[error("WAL file {name} does not have the format v2-OWNER-NUMBER-SALT.wal")]
    UnsupportedFile { name: String },
    /// A segment has another `owner_id`.
    #[error("WAL file {name} belongs to another network or validator")]
    WrongOwner { name: String },
    /// The directory mixes the files of two logs.
    #[error(
        "WAL file {name} has the number of another file; restore a backup into an empty directory"
    )]
    DuplicateFile { name: String },
    /// Two reads of a file returned different bytes.
    #[error("WAL file {name} changed during recovery")]
    UnstableFile { name: String },
}
