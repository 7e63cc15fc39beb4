//! The settings and limits of the ledger.

use std::time::Duration;

use crate::archive::SLOTS_PER_SEGMENT;
use crate::cold_store::get_max_upload_bytes;
use crate::{ColdStoreConfig, IndexOptions};

/// Above this count or [`get_max_unsynced_bytes`], an append syncs first.
pub(super) const MAX_UNSYNCED_BLOCK_COUNT: usize = 256;
/// A block of this size does not wait for the pauses of the archive's and the index's tasks, in which
/// further ones would reach the limits that stall an append.
pub(super) const LARGE_BLOCK_BYTES: usize = 2 << 20;

pub(super) fn get_max_unsynced_bytes(max_block_bytes: usize) -> usize {
    (2 * max_block_bytes).max(16 << 20)
}

/// Settings of a [`super::Ledger`].
#[derive(Clone, Debug)]
pub struct LedgerOptions {
    /// Mean pause between background syncs of the archive. The other tasks use multiples of it.
    pub sync_interval: Duration,
    /// Without one, every segment stays local.
    pub cold_store: Option<ColdStoreConfig>,
    /// The bytes of blocks that the scrub reads in each step and tier, beyond the chain's growth. By
    /// default a step runs every second.
    pub scrub_step_bytes: u64,
    /// The restoration of old blocks pauses while this many of their bytes wait for the cold store.
    pub max_unevicted_bytes: u64,
    /// Applies to a new archive. Simulations lower it, to reach many segments in a short chain.
    pub slots_per_segment: u64,
    /// A smaller group of batches is not worth an fsync of its own, and goes to the WAL.
    pub min_staged_bytes: usize,
    /// The size from which a file of the permanent log is not rewritten with further records.
    pub min_log_file_bytes: u64,
    /// The sizes of the transfer index.
    pub index: IndexOptions,
}

impl LedgerOptions {
    /// Returns the memory of the blocks that await a commit, the encoding of their results, and an upload.
    pub fn get_max_archive_memory_bytes(max_block_bytes: usize) -> usize {
        get_max_unsynced_bytes(max_block_bytes) * 3 / 2 + get_max_upload_bytes(max_block_bytes)
    }
}

impl Default for LedgerOptions {
    fn default() -> Self {
        Self {
            sync_interval: Duration::from_millis(500),
            cold_store: None,
            scrub_step_bytes: 2 << 20,
            max_unevicted_bytes: 2 << 30,
            slots_per_segment: SLOTS_PER_SEGMENT,
            min_staged_bytes: 64 << 10,
            min_log_file_bytes: 1 << 20,
            index: IndexOptions::default(),
        }
    }
}
