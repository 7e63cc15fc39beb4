//! The health of a validator's storage, for metrics and readiness.

use std::time::Duration;

use delmora_types::Slot;

use crate::ColdStoreStatus;

/// The progress of the scrub of local files or of the cold store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubStatus {
    pub verified_slot_count: u64,
    /// Completed passes over every block.
    pub pass_count: u64,
}

/// See [`crate::LedgerReader::get_status`]. Counts of events start with the process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StorageStatus {
    /// How long the oldest unfinished operation in the data directory has run.
    pub oldest_disk_operation_age: Duration,
    /// The slots that the archive lacks now.
    pub missing_slot_count: u64,
    /// The slots that have yet to be read since the last change of the validator set.
    pub unverified_slot_count: u64,
    /// The local segments whose last read failed with an error that no repair ends, such as `EACCES`.
    pub unreadable_segment_count: usize,
    /// The scrub has yet to take its first step in a tier, so its segments may be unreadable.
    pub is_unread: bool,
    /// The slots that were found damaged or lost.
    pub damaged_slot_count: u64,
    /// The missing slots that peers supplied.
    pub restored_slot_count: u64,
    /// The missing slots that were found intact in this validator's own files or cold store.
    pub adopted_slot_count: u64,
    /// The last slot that was moved to the cold store, or 0.
    pub last_cold_slot: Slot,
    /// The size of the local segments. It is measured only with a cold store.
    pub local_segment_bytes: u64,
    /// A stored slot whose chain hash is not the parent of the verified blocks above it. The
    /// validator must stop, because its archive would join two chains.
    pub conflicting_slot: Option<Slot>,
    pub local_scrub: ScrubStatus,
    pub cold_scrub: ScrubStatus,
    /// `None` without a cold store.
    pub cold_store: Option<ColdStoreStatus>,
}
