//! Reads of the ledger from any thread, and the restoration of missing blocks.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use delmora_types::api::BlockSummary;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    BodyHashes, ChainLink, ChainState, FinalizedBlock, Gap, GapContent, Outcome, PermanentRecord,
    ReceiptPaths, Slot, TransferKey,
};

use super::shared::Shared;
use crate::archive::{Locator, Tier, Uses};
use crate::{ColdStore, PermanentLogStatistics, Result, SlotSummary, StorageStatus};

/// A handle that sees every block whose [`super::Ledger::append_executed_block`] has returned. Methods named
/// `get_*`, `is_*` and `list_*` do no I/O; the others can block on the disk or the cold store.
/// No read returns damaged data: it fails with `Corrupt`, and the slot becomes part of a gap.
#[derive(Clone)]
pub struct LedgerReader(pub(super) Arc<Shared>);

impl LedgerReader {
    /// Returns the path of the data directory.
    pub fn get_data_directory_path(&self) -> &Path {
        self.0.data_directory.get_path()
    }

    /// Returns the cold store. Dropping the ledger cancels its requests.
    pub fn get_cold_store(&self) -> Option<ColdStore> {
        self.0.archive.reader.cold_store.clone()
    }

    /// Returns the last appended slot, or 0.
    pub fn get_last_slot(&self) -> Slot {
        self.0.get_last_link().slot
    }

    /// Returns the state after the last appended slot.
    pub fn get_state(&self) -> Arc<ChainState> {
        self.0.get_state()
    }

    /// Returns the last slot that is fsynced in the archive. The WAL must cover the later ones.
    pub fn get_durable_slot(&self) -> Slot {
        self.0.get_durable_slot()
    }

    /// Returns why the last archive sync failed, or `None` if it succeeded.
    pub fn get_sync_error(&self) -> Option<String> {
        self.0.sync_error.lock().clone()
    }

    /// Returns the health of the disk, the archive and the cold store. It never waits for them.
    pub fn get_status(&self) -> StorageStatus {
        StorageStatus {
            unverified_slot_count: self.count_unverified_slots(&self.get_state()),
            ..self.0.archive.get_status()
        }
    }

    /// Counts every slot of `state` while the progress of a due pass is unknown.
    fn count_unverified_slots(&self, state: &ChainState) -> u64 {
        self.0.get_verification_key(state).map_or(0, |key| {
            (self.0.archive.count_unverified_slots(key)).unwrap_or(state.get_link().slot.0)
        })
    }

    /// Returns the number of the configuration in force if every block has been read intact since
    /// its validator set replaced another, and 0 otherwise.
    pub fn get_verified_configuration(&self) -> u64 {
        let state = self.get_state();
        let configuration = state.get_configuration();
        match (self.0.archive).count_unverified_slots(configuration.get_coin_public_key()) {
            Some(0) => configuration.get_number(),
            _ => 0,
        }
    }

    /// Returns whether a read of `slot` is certain to avoid the cold store.
    pub fn is_slot_local(&self, slot: Slot) -> bool {
        self.0.archive.get_tier(slot) == Tier::Local
    }

    /// Returns the gaps of the index, of the permanent log and of the archive, each newest
    /// first. A gap can also shrink by itself, and an old one is omitted while the cold store lags.
    pub fn list_gaps(&self) -> Vec<Gap> {
        let get_recent_hash = |slot| Some(self.0.get_recent_link(slot)?.chain_hash);
        let live_from_ms = self.0.index.get_live_from_ms();
        let [key_list_ranges, logged_ranges] = self.0.index.list_ranges_by_source();
        let build_gap = |content, range: RangeInclusive<Slot>| Gap {
            content,
            first: *range.start(),
            last: *range.end(),
            last_chain_hash: get_recent_hash(*range.end()),
        };
        let key_lists = (key_list_ranges.into_iter())
            .map(|range| build_gap(GapContent::KeyLists { live_from_ms }, range));
        let logged_entries =
            (logged_ranges.into_iter()).map(|range| build_gap(GapContent::LoggedEntries, range));
        let records = self.0.log.find_gap().map(|gap| Gap {
            content: GapContent::PermanentRecords,
            first: Slot(gap.first_number),
            last: Slot(gap.last_number),
            last_chain_hash: Some(gap.last_hash),
        });
        let ranges = self.0.archive.list_gaps(
            self.0.index.get_flushed_slot(),
            self.0.options.max_unevicted_bytes,
        );
        let blocks = ranges.into_iter().map(|range| Gap {
            content: GapContent::Blocks,
            first: range.first,
            last: range.last,
            last_chain_hash: range
                .last_chain_hash
                .or_else(|| get_recent_hash(range.last)),
        });
        key_lists
            .chain(logged_entries)
            .chain(records)
            .chain(blocks)
            .collect()
    }

    /// Returns at most `max_count` consecutive proofs, from that of configuration `after + 1` (G6).
    pub fn list_configuration_proofs(
        &self,
        after: u64,
        max_count: usize,
    ) -> Vec<ConfigurationProof> {
        self.0.proofs.list_proofs(after, max_count)
    }

    /// Returns the block of `slot`.
    pub fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>> {
        self.0.read_block(slot)
    }

    /// Returns the locator of `slot`. It is `None` for a block that is in memory, has one batch or was
    /// archived by an earlier release, and if the locator is damaged.
    pub fn read_locator(&self, slot: Slot) -> Result<Option<Locator>> {
        match self.0.get_unsynced_block(slot)? {
            Some(_) => Ok(None),
            None => self.0.archive.read_locator(slot),
        }
    }

    /// Returns the transfers that have used any of `keys` in `slot`, with their receipt paths. It reads
    /// only the batches that the slot's `locator` names for them.
    pub fn read_uses(&self, slot: Slot, locator: &Locator, keys: &[TransferKey]) -> Result<Uses> {
        self.0.archive.read_uses(slot, locator, keys)
    }

    /// Like [`Self::read_uses`], for the applied transfers with any of `bodies`. It finds only those in
    /// a batch with several of them, and reads nothing for the others.
    pub fn read_copies(
        &self,
        slot: Slot,
        locator: &Locator,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>> {
        self.0.archive.read_copies(slot, locator, bodies)
    }

    /// Returns `prefix`, followed by the encoding of the `CertifiedBlock` of `slot`. It verifies
    /// checksums, and spares the hashes of [`Self::read_block`].
    pub fn read_certified_bytes(&self, slot: Slot, prefix: &[u8]) -> Result<Vec<u8>> {
        let Some(finalized) = self.0.get_unsynced_block(slot)? else {
            return self.0.archive.read_certified_bytes(slot, prefix);
        };
        let certified = (&finalized.block, &finalized.certificate);
        let encode = || {
            let mut bytes = Vec::with_capacity(prefix.len() + borsh::object_length(&certified)?);
            bytes.extend_from_slice(prefix);
            borsh::to_writer(&mut bytes, &certified).map(|()| bytes)
        };
        Ok(encode().expect("sequence lengths fit in u32"))
    }

    /// Returns the header, certificate, link and execution summary of `slot`, without reading its batches.
    pub fn read_summary(&self, slot: Slot) -> Result<SlotSummary> {
        self.0.read_summary(slot)
    }

    /// Returns the sizes and counts of `slot`, without reading its staged batches.
    pub fn read_block_summary(&self, slot: Slot) -> Result<BlockSummary> {
        match self.0.get_unsynced_block(slot)? {
            Some(finalized) => Ok(BlockSummary::new(&finalized, None)),
            None => self.0.archive.read_block_summary(slot),
        }
    }

    /// Returns the outcomes of `slot`, without reading its staged batches.
    pub fn read_outcomes(&self, slot: Slot) -> Result<Vec<Outcome>> {
        match self.0.get_unsynced_block(slot)? {
            Some(finalized) => Ok(finalized.outcomes.clone()),
            None => self.0.archive.read_outcomes(slot),
        }
    }

    /// Returns the link after `slot`, which may be 0.
    pub fn read_link(&self, slot: Slot) -> Result<ChainLink> {
        self.0.read_link(slot)
    }

    /// Returns record `last_number` of the permanent log and some before it, oldest first, or none
    /// if that is missing.
    pub fn read_permanent_records(&self, last_number: u64) -> Result<Vec<Arc<PermanentRecord>>> {
        self.0.log.read_records(last_number)
    }

    /// Durably stores those of `records` that end the gap of the permanent log. They descend from
    /// `last_number`, and the caller has verified that each yields the previous hash of the one before.
    pub fn restore_permanent_records(
        &self,
        last_number: u64,
        records: &[PermanentRecord],
    ) -> Result<()> {
        self.0.log.restore_records(last_number, records)
    }

    /// Loads the entries that the index lacks and the permanent log has. Execution may wait for
    /// them, and the background refill pauses between its steps.
    pub fn load_logged_entries(&self) -> Result<()> {
        while self.0.index.refill_from_log(&*self.0)?.is_some() {}
        Ok(())
    }

    /// Returns the sizes of the permanent log.
    pub fn get_log_statistics(&self) -> PermanentLogStatistics {
        self.0.log.get_statistics()
    }

    /// Stores those of `blocks` that are in a gap. The caller has verified their certificates and
    /// chain hashes. After a crash before the next archive sync, their slots may be in a gap again.
    pub fn restore_blocks(&self, blocks: &[FinalizedBlock]) -> Result<()> {
        self.0.archive.restore_blocks(blocks)
    }
}
