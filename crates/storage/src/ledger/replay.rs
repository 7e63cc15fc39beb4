//! Keeps the transfer index equal to the archive: replay, rebuild and flush (R7).

use std::path::PathBuf;

use delmora_types::{ChainLink, FinalizedBlock, IndexUpdate, Outcome, Slot};
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};

use super::shared::Shared;
use crate::index::{DiskIndex, Entries};
use crate::{Result, StorageError};

impl Shared {
    /// Returns the index, which may be behind the ledger, unless it is damaged.
    pub fn get_index(&self) -> Result<MappedRwLockReadGuard<'_, DiskIndex>> {
        RwLockReadGuard::try_map(self.index.read(), |index| {
            index.as_ref().filter(|index| !index.is_damaged())
        })
        .map_err(|_| StorageError::IndexUnavailable)
    }

    /// Opens the index, and discards it if it is ahead of the archive or from another chain, as
    /// after a partial restore.
    pub fn open_index(&self) -> Result<()> {
        let index = DiskIndex::open(
            &self.get_index_path(),
            ChainLink::from_genesis(&self.genesis),
        )?;
        let link = index.get_last_link_on_disk();
        let is_consistent = match self.read_link(link.slot) {
            Ok(archived_link) => archived_link == link,
            Err(StorageError::NotFound { .. }) => false,
            // An unreadable archive entry is no evidence against the index.
            Err(_) => true,
        };
        *self.index.write() = is_consistent.then_some(index);
        Ok(())
    }

    /// Replaces a damaged index, and replays the slots that it lacks. It stops at a block that it
    /// cannot read, and continues from there at the next call. The caller holds `execution_lock`.
    pub fn restore_index(&self) -> Result<()> {
        if self.get_index().is_err() {
            *self.index.write() = None;
            let index = DiskIndex::create_empty(
                &self.get_index_path(),
                ChainLink::from_genesis(&self.genesis),
            )?;
            *self.index.write() = Some(index);
        }
        let index = self.get_index()?;
        for slot in index.get_link().slot.0 + 1..=self.get_last_link().slot.0 {
            self.reserve_index_memory(&index)?;
            let finalized = self.read_block(Slot(slot))?;
            let updates = finalized.list_index_updates(self.genesis.get_parameters());
            index.insert_slot(
                finalized.link,
                collect_applied_entries(&finalized, &updates),
            );
        }
        Ok(())
    }

    /// Flushes in the calling thread if the background flush has fallen behind.
    pub fn reserve_index_memory(&self, index: &DiskIndex) -> Result<()> {
        if index.is_full() {
            index.flush_entries(self.sync_archive()?)?;
        }
        Ok(())
    }

    /// The periodic task. It also restores the index in a halt, when no append does.
    pub fn maintain_index(&self) -> Result<()> {
        if let Some(_guard) = self.execution_lock.try_lock() {
            self.restore_index()?;
        }
        self.get_index()?.flush_entries(self.get_durable_slot())
    }

    fn get_index_path(&self) -> PathBuf {
        self.data_directory.get_path().join("index")
    }
}

pub(super) fn collect_applied_entries(
    finalized: &FinalizedBlock,
    updates: &[IndexUpdate],
) -> Entries {
    let outcomes = finalized.outcomes.iter();
    let applied = outcomes
        .filter(|outcome| **outcome == Outcome::Applied)
        .zip(updates);
    applied
        .map(|(_, update)| (update.key, update.entry))
        .collect()
}
