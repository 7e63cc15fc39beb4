//! Errors of the data directory and the ledger.

use std::io;
use std::path::{Path, PathBuf};

use delmora_types::Slot;

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failure of a storage operation. The operation had no visible effect and can be retried.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The file system failed, for example because it is full.
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    /// A read has failed, but not for long enough to count as a bad sector.
    #[error("{path}: {error}; the read is retried before its data counts as lost")]
    Unreadable { path: PathBuf, error: io::Error },
    /// Another process holds the data directory.
    #[error("data directory {directory} is in use by another process")]
    Locked { directory: PathBuf },
    /// The data directory was created for another network or validator.
    #[error(
        "data directory {directory} belongs to {field} {stored}, but the configured {field} is {configured}"
    )]
    WrongIdentity {
        directory: PathBuf,
        field: &'static str,
        stored: String,
        configured: String,
    },
    /// The slot is 0 or above the last one.
    #[error("slot {slot} is not in the ledger")]
    NotFound { slot: Slot },
    /// The block is damaged, or a state sync skipped it. [`crate::LedgerReader::restore_blocks`] stores it.
    #[error("the archived block of slot {slot} is corrupt or missing, and not restored yet")]
    Corrupt { slot: Slot },
    /// The last links of a version 1 archive, which its migration needs, cannot be read.
    #[error(
        "archive segment {path} is missing or incomplete, or both of its slot tables are unreadable; restore the file, or move the data directory away to sync from peers"
    )]
    UnreadableSegment { path: PathBuf },
    /// The block to be appended is not the next one.
    #[error("expected the block of slot {expected}, found slot {found}")]
    UnexpectedSlot { expected: Slot, found: Slot },
    /// The block does not match its certificate, or the chain hash that the archive recorded.
    #[error("the block of slot {slot} does not match its certificate or the archived chain hash")]
    WrongBlock { slot: Slot },
    /// A certified anchor, or a restored block, contradicts the chain that this ledger holds.
    #[error(
        "the local chain hash of slot {slot} differs from the certified chain; move the data directory away to sync from peers"
    )]
    Diverged { slot: Slot },
    /// The transfer index cannot answer until its missing entries are restored.
    #[error("the transfer index is restoring missing entries")]
    IndexUnavailable,
    /// The statement index of this slot is damaged or missing. A background task rebuilds it.
    #[error("the statement index of slot {slot} is not rebuilt yet")]
    StatementsUnavailable { slot: Slot },
    /// The verification of a data directory has found a fault in its permanent log.
    #[error("permanent log {directory}: {reason}; a running validator restores it")]
    PermanentLog { directory: PathBuf, reason: String },
    /// The verification of a cold store has found a fault in an object of the history or the statement index.
    #[error(
        "cold store: object {name} is missing, damaged or of another chain; copy it again, or let a running validator rebuild it from the blocks"
    )]
    ColdIndexObject { name: String },
    /// The cold store is misconfigured, unreachable or returned other bytes than were uploaded.
    #[error("cold store: {reason}")]
    ColdStore { reason: String },
}

/// Adds a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::Io {
            path: path.to_owned(),
            error,
        })
    }
}
