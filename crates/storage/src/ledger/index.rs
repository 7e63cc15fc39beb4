//! Connects the transfer index to the archive (R7): the replay at a start, the background steps and
//! the lookups.

use std::ops::RangeInclusive;

use delmora_types::{ChainLink, ChainState, Genesis, IndexEntry, IndexUpdate, Slot, TransferKey};

use super::LedgerReader;
use super::shared::Shared;
use crate::index::{
    DiskIndex, HistoryAnswer, HistoryQuery, IndexOptions, IndexStatistics, IndexTip, KeyListSource,
};
use crate::{ColdStore, DataDirectory, Result};

/// The name of the transfer index in a data directory.
pub const INDEX_DIRECTORY: &str = "index";

fn get_genesis_tip(genesis: &Genesis) -> IndexTip {
    IndexTip {
        link: ChainLink::from_genesis(genesis),
        next_start_ms: genesis.get_parameters().genesis_time_ms,
        window_ms: genesis.get_parameters().get_deduplication_window_ms(),
        first_logged_slot: None,
    }
}

/// Opens the transfer index of `data_directory`, which no [`super::Ledger`] may have open.
pub fn open_index(
    data_directory: &DataDirectory,
    genesis: &Genesis,
    options: IndexOptions,
    cold_store: Option<ColdStore>,
) -> Result<DiskIndex> {
    DiskIndex::open(
        data_directory
            .get_root()
            .create_subdirectory(INDEX_DIRECTORY)?,
        get_genesis_tip(genesis),
        options,
        cold_store,
    )
}

impl Shared {
    /// Brings a newly opened index to `state`, the archive's last. What it cannot replay becomes a gap.
    pub fn align_index(&self, state: &ChainState) -> Result<()> {
        let genesis_tip = get_genesis_tip(&self.genesis);
        let last_version_1_slot = state.get_configuration().get_last_version_1_slot();
        (self.index).discard_uncompared_slots(genesis_tip, last_version_1_slot)?;
        let (tip, link) = (IndexTip::from(state), self.index.get_tip().link);
        // The index records only its last link, so a shorter archive cannot show that it is no fork's.
        let is_foreign = link.slot > tip.link.slot
            || match self.read_link(link.slot) {
                Ok(archived) => archived != link,
                Err(_) => (self.find_chain_hash(link.slot))
                    .is_ok_and(|hash| hash.is_some_and(|hash| hash != link.chain_hash)),
            };
        if is_foreign {
            tracing::error!(slot = %link.slot, "discarding a transfer index that is ahead of the archive or of another chain");
            self.index.discard_slots(genesis_tip)?;
        }
        if let Some(slot) = tip.first_logged_slot {
            self.index.set_first_logged_slot(slot);
        }
        if self.index.can_replay_through(tip.link.slot)
            && let Err(error) = self.replay_key_lists(tip)
        {
            tracing::warn!(%error, "cannot replay the last blocks into the transfer index");
        }
        if self.index.get_tip().link.slot < tip.link.slot {
            self.index.skip_to(tip);
        }
        Ok(())
    }

    /// Flushes in the calling thread if the background flush has fallen behind.
    pub fn reserve_index_memory(&self) -> Result<()> {
        if self.index.is_memtable_full() {
            self.index
                .flush_memtable(self.flush_log(self.sync_archive()?)?)?;
        }
        Ok(())
    }

    /// Runs [`DiskIndex::run_maintenance_step`].
    pub fn maintain_index(&self) -> Result<bool> {
        // On a full disk, a merge can free the space that the log needs.
        let flush_result = self.flush_log(self.get_durable_slot());
        let is_due =
            (self.index).run_maintenance_step(*flush_result.as_ref().unwrap_or(&Slot(0)))?;
        flush_result.map(|_| is_due)
    }

    /// Writes the records of the frozen memtable's slots, which a start does not replay once that is
    /// flushed. Returns the slot through which the index may be flushed.
    fn flush_log(&self, durable_slot: Slot) -> Result<Slot> {
        match self
            .index
            .get_frozen_slot()
            .filter(|slot| *slot <= durable_slot)
        {
            Some(slot) => self.log.flush_records(slot).map(|()| slot),
            None => Ok(Slot(0)),
        }
    }

    /// Runs [`DiskIndex::run_refill_step`] and the scan for post-dated ids, which can wait for the cold store.
    pub fn refill_index(&self) -> Result<bool> {
        Ok(self.index.run_refill_step(self)? || self.scan_post_dated_ids()?)
    }

    fn replay_key_lists(&self, last_tip: IndexTip) -> Result<()> {
        let mut tip = IndexTip {
            window_ms: last_tip.window_ms,
            first_logged_slot: last_tip.first_logged_slot,
            ..self.index.get_tip()
        };
        while tip.link.slot < last_tip.link.slot {
            self.reserve_index_memory()?;
            let (link, updates) = self.read_key_list(tip.link.slot.next())?;
            tip.link = link;
            self.index.insert_slot(tip, &updates);
        }
        Ok(())
    }
}

impl KeyListSource for Shared {
    fn read_key_list(&self, slot: Slot) -> Result<(ChainLink, Vec<IndexUpdate>)> {
        let finalized = self.read_block(slot)?;
        Ok((
            finalized.link,
            finalized.list_index_updates(self.get_state().get_configuration().get_parameters()),
        ))
    }

    fn find_last_permanent_slot(&self, slot: Slot) -> Slot {
        slot.min(
            self.get_state()
                .get_configuration()
                .get_last_version_1_slot(),
        )
    }

    fn read_logged_updates(&self, last_slot: Slot) -> Result<Option<(Slot, Vec<IndexUpdate>)>> {
        self.log.read_updates(last_slot)
    }
}

/// Lookups fail with `IndexUnavailable` while [`Self::list_missing_ranges`] is not empty.
impl LedgerReader {
    /// Returns the latest entry of each of `keys`. It may omit one whose retention has ended. The
    /// slot of an entry is readable. The reads run in parallel, and execution reuses their results.
    pub fn look_up_transfers(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        Ok(self.hide_unreadable_entries(self.0.index.look_up_keys(keys)?))
    }

    /// See [`DiskIndex::prefetch_keys`].
    pub fn prefetch_keys(&self, keys: &[TransferKey]) -> Result<()> {
        self.0.index.prefetch_keys(keys)
    }

    /// Like [`Self::look_up_transfers`], but returns `None` instead of doing I/O or failing.
    pub fn find_cached_entries(&self, keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        Some(self.hide_unreadable_entries(self.0.index.find_cached_entries(keys)?))
    }

    /// Answers from the live entries and from history, which can be in the cold store. `Absent` is
    /// final only if the next slot started after the deadline before this call.
    pub fn look_up_history(&self, queries: &[HistoryQuery]) -> Result<Vec<HistoryAnswer>> {
        // An append inserts into the index before its block is readable.
        self.0.index.look_up_history(queries, self.get_last_slot())
    }

    /// See [`DiskIndex::can_answer_from_live_tables`].
    pub fn can_answer_from_live_tables(&self, queries: &[HistoryQuery]) -> bool {
        self.0.index.can_answer_from_live_tables(queries)
    }

    /// See [`DiskIndex::list_missing_ranges`].
    pub fn list_missing_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        self.0.index.list_missing_ranges()
    }

    /// See [`DiskIndex::load_key_lists`].
    pub fn load_key_lists(
        &self,
        slots: RangeInclusive<Slot>,
        live_from_ms: u64,
        updates: &[IndexUpdate],
    ) -> Result<()> {
        self.0.index.load_key_lists(slots, live_from_ms, updates)
    }

    /// Returns the counters and sizes of the index.
    pub fn get_index_statistics(&self) -> IndexStatistics {
        self.0.index.get_statistics()
    }

    /// An append inserts into the index before its block is readable.
    fn hide_unreadable_entries(
        &self,
        mut entries: Vec<Option<IndexEntry>>,
    ) -> Vec<Option<IndexEntry>> {
        let last_slot = self.get_last_slot();
        for entry in &mut entries {
            entry.take_if(|entry| entry.slot > last_slot);
        }
        entries
    }
}
