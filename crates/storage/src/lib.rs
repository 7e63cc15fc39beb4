//! Durable state of a validator. Every interface is blocking. `docs/storage.md` describes the formats.

mod archive;
mod checksum;
mod cold_store;
mod data_directory;
mod error;
mod file_system;
mod index;
mod ledger;
mod operation_tracker;
mod parallel;
mod permanent_log;
mod statements;
mod wal;
mod worker;

pub use archive::{
    ArchiveReader, Locator, SLOTS_PER_SEGMENT, ScrubStatus, SlotSummary, StagedBatch, StorageStatus,
};
pub use cold_store::{ColdStore, ColdStoreConfig, ColdStoreStatus};
pub use data_directory::DataDirectory;
pub use error::{Result, StorageError};
pub use file_system::{
    Directory, DiskFileSystem, File, FileHandle, FileSystem, IoPriority, OpenMode, ReadRequest,
    SyncSite, get_async_read_error,
};
#[cfg(feature = "memory-file-system")]
pub use file_system::{DiskFault, MemoryFileSystem};
pub use index::{
    DiskIndex, HistoryAnswer, HistoryQuery, IndexConfig, IndexOptions, IndexStatistics, IndexTip,
    KeyListSource, verify_cold_history,
};
pub use ledger::{
    BackgroundTask, BatchStager, INDEX_DIRECTORY, Ledger, LedgerOptions, LedgerReader, ProofStore,
    open_index,
};
pub use permanent_log::{PERMANENT_LOG_DIRECTORY, PermanentLogStatistics};
pub use wal::{DAMAGE_MARKER, Wal, WalError, WalOptions, WalRecovery};
