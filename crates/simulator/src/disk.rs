//! One validator's durable state: its files, and what they are obliged to hold.

use std::collections::BTreeSet;

use delmora_core::{LogEntry, Record};
use delmora_persistence::{log_first_start, recover_wal};
use delmora_storage::{
    ColdStore, DAMAGE_MARKER, DataDirectory, Ledger, LedgerOptions, LedgerReader, MemoryFileSystem,
    Result, WalOptions,
};
use delmora_types::{CoinPublicKey, Gap, Genesis, Hash, Manifest, Slot, ValidatorIndex};
use rustc_hash::FxHashMap;

use crate::Store;
use crate::scenario::Scenario;

pub(crate) struct Disk {
    pub file_system: MemoryFileSystem,
    /// The archive holds the reference chain through this slot.
    pub archive_tip: Slot,
    /// A power loss may cut the archive back to this slot.
    pub archive_synced: Slot,
    pub wal_contents: WalContents,
    /// The synced WAL, unless [`crate::Scenario::uses_real_storage`].
    pub shared_entries: Vec<LogEntry>,
    /// The gaps, newest first, unless [`crate::Scenario::uses_real_storage`].
    pub model_gaps: Vec<Gap>,
    /// The set for which the model's blocks are being read (G5), and the next slot of that pass.
    pub model_verification: Option<(CoinPublicKey, Slot)>,
    /// When the outage of [`Simulation::start_read_outage`] ends.
    pub read_outage_end_ms: Option<u64>,
}

/// What the synced WAL is obliged to keep, each item with its highest `retain_through`. The real
/// WAL prunes whole segments and so keeps more, which would hide a record that is pruned too early.
#[derive(Default)]
pub(crate) struct WalContents {
    batches: FxHashMap<Hash, Slot>,
    manifests: FxHashMap<Hash, (Manifest, Slot)>,
    certified_slots: BTreeSet<Slot>,
}

impl WalContents {
    pub fn insert(&mut self, entry: &LogEntry) {
        let retained = match &entry.record {
            Record::Batch(batch, _) => self.batches.entry(batch.get_digest()).or_default(),
            Record::Manifest(manifest) => self.insert_manifest(manifest),
            Record::Proposal(proposal) => self.insert_manifest(&proposal.manifest),
            Record::Commit(certificate) => {
                self.certified_slots.insert(certificate.slot);
                return;
            }
            _ => return,
        };
        *retained = entry.retain_through.max(*retained);
    }

    fn insert_manifest(&mut self, manifest: &Manifest) -> &mut Slot {
        &mut self
            .manifests
            .entry(manifest.get_block_hash())
            .or_insert((manifest.clone(), Slot(0)))
            .1
    }

    pub fn prune(&mut self, through: Slot) {
        self.batches.retain(|_, retained| *retained > through);
        self.manifests
            .retain(|_, (_, retained)| *retained > through);
        self.certified_slots.retain(|slot| *slot > through);
    }

    fn has_block(&self, slot: Slot, block_hash: &Hash) -> bool {
        self.manifests
            .get(block_hash)
            .is_some_and(|(manifest, retained)| {
                *retained >= slot
                    && manifest
                        .get_digests()
                        .iter()
                        .all(|digest| self.batches.get(digest) >= Some(&slot))
            })
    }
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self {
            file_system: MemoryFileSystem::new(seed),
            archive_tip: Slot(0),
            archive_synced: Slot(0),
            shared_entries: Vec::new(),
            model_gaps: Vec::new(),
            model_verification: None,
            wal_contents: WalContents::default(),
            read_outage_end_ms: None,
        }
    }

    /// Returns an independent copy of what is synced. Recovery rebuilds its `wal_contents`.
    pub fn create_backup(&self) -> Self {
        let file_system = self.file_system.create_snapshot();
        file_system.lose_power();
        file_system.set_full(false);
        file_system.clear_pending_faults();
        Self {
            file_system,
            archive_tip: self.archive_synced,
            archive_synced: self.archive_synced,
            shared_entries: self.shared_entries.clone(),
            model_gaps: self.model_gaps.clone(),
            model_verification: self.model_verification,
            wal_contents: WalContents::default(),
            read_outage_end_ms: None,
        }
    }

    /// Does what `delmora init` does.
    pub fn log_first_start(
        &mut self,
        scenario: &Scenario,
        genesis: &Genesis,
        validator: ValidatorIndex,
    ) {
        if scenario.uses_real_storage {
            let directory = self.open_directory(genesis, validator);
            log_first_start(&directory.expect("a new disk works")).expect("a new disk works");
        } else {
            self.shared_entries.push(LogEntry {
                retain_through: Slot(0),
                record: Record::FIRST_START,
            });
        }
    }

    pub fn mark_wal_damaged(&self) -> Result<()> {
        let wal = (self.file_system.get_root()).create_subdirectory(Store::Wal.into())?;
        wal.create_file(DAMAGE_MARKER)?;
        wal.sync_entries()
    }

    fn open_directory(
        &self,
        genesis: &Genesis,
        validator: ValidatorIndex,
    ) -> Result<DataDirectory> {
        DataDirectory::open_unlocked(
            self.file_system.get_root(),
            &genesis.get_network_id(),
            &delmora_types::PublicKey([validator.0 as u8; 32]),
        )
    }

    /// Opens the production ledger of `validator` on this disk.
    pub fn open_ledger(
        &self,
        scenario: &Scenario,
        genesis: &Genesis,
        validator: ValidatorIndex,
        cold_disk: Option<&MemoryFileSystem>,
    ) -> Result<(DataDirectory, Ledger)> {
        let directory = self.open_directory(genesis, validator)?;
        let options = LedgerOptions {
            slots_per_segment: scenario.slots_per_segment,
            min_staged_bytes: scenario.min_staged_bytes,
            max_unevicted_bytes: scenario.max_unevicted_bytes,
            min_log_file_bytes: 4_000,
            index: scenario.index_options,
            ..LedgerOptions::default()
        };
        let cold_store = cold_disk
            .zip(scenario.local_budget_bytes)
            .map(|(disk, budget_bytes)| ColdStore::from_memory(disk, budget_bytes));
        let ledger = Ledger::open_without_threads(&directory, genesis, options, cold_store)?;
        Ok((directory, ledger))
    }

    pub fn observe_ledger(&mut self, reader: &LedgerReader) {
        (self.archive_tip, self.archive_synced) =
            (reader.get_last_slot(), reader.get_durable_slot());
    }

    /// Returns whether a restart would count WAL damage as lost state.
    pub fn is_wal_damaged(
        &self,
        scenario: &Scenario,
        genesis: &Genesis,
        validator: ValidatorIndex,
    ) -> bool {
        let opened = self
            .create_backup()
            .open_ledger(scenario, genesis, validator, None);
        let (directory, ledger) = opened.expect("the ledger opens on a working disk");
        recover_wal(&directory, &ledger, WalOptions::default(), drop)
            .expect("the WAL opens on a working disk")
            .1
    }

    /// Returns whether the block would survive a power loss, or its slot is archived.
    pub fn has_block(&self, slot: Slot, block_hash: &Hash) -> bool {
        slot <= self.archive_synced || self.wal_contents.has_block(slot, block_hash)
    }

    /// R1: returns whether the block and its commit certificate would survive a power loss.
    pub fn has_certified_block(&self, slot: Slot, block_hash: &Hash) -> bool {
        self.has_block(slot, block_hash)
            && (slot <= self.archive_synced || self.wal_contents.certified_slots.contains(&slot))
    }
}
