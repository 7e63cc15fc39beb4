//! A ledger without threads on a simulated disk and cold store, with a model chain as its peers.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use delmora_execution::MemoryLedger;
use delmora_persistence::BlockStore;
use delmora_storage::{
    BackgroundTask, ColdStore, DataDirectory, IndexOptions, Ledger, LedgerOptions, LedgerReader,
    MemoryFileSystem, OpenMode, Result, StorageError,
};
use delmora_types::dealer::deal_network;
use delmora_types::{
    CertifiedBlock, ChainState, FinalizedBlock, Gap, GapContent, Genesis, Outcome, Parameters,
    PermanentLog, PermanentRecord, Slot,
};
use strum::VariantArray;

use crate::chain::{GENESIS_TIME_MS, build_block, build_body};

pub const SLOTS_PER_SEGMENT: u64 = 8;
/// The space of one copy of a slot table. Records follow both copies.
pub const TABLE_BYTES: usize = 4096;
pub const CATALOG_PATHS: [&str; 2] = ["archive/v2-0.catalog", "archive/v2-1.catalog"];
/// More than the pause between two scrub passes.
const SCRUB_ROUND_COUNT: usize = 100;
const WINDOW_MS: u64 = Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;

pub static CHAIN: LazyLock<ModelChain> =
    LazyLock::new(|| ModelChain::generate(1, 1_000, WINDOW_MS));
pub static OTHER_CHAIN: LazyLock<ModelChain> =
    LazyLock::new(|| ModelChain::generate(2, 50, WINDOW_MS));

fn deal_genesis(seed: u64, deduplication_window_ms: u64, protocol_version: u32) -> Genesis {
    let parameters = Parameters {
        window: 4,
        deduplication_window_ms: Some(deduplication_window_ms),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(seed, parameters, &[("region", "127.0.0.1:1"); 4], 2).unwrap();
    network
        .with_protocol_version(protocol_version)
        .unwrap()
        .genesis
}

/// A chain of permanent ids, whose blocks each repeat one earlier transfer.
pub struct ModelChain {
    pub genesis: Genesis,
    pub blocks: Vec<FinalizedBlock>,
    pub states: Vec<ChainState>,
}

impl ModelChain {
    pub fn generate(seed: u64, slot_count: u64, deduplication_window_ms: u64) -> Self {
        Self::generate_fork(seed, slot_count, deduplication_window_ms, 0)
    }

    /// Its ids leave the window and become history.
    pub fn generate_version_3(
        seed: u64,
        slot_count: u64,
        deduplication_window_ms: u64,
        time_offset_ms: u64,
    ) -> Self {
        Self::generate_blocks(
            deal_genesis(seed, deduplication_window_ms, 3),
            slot_count,
            time_offset_ms,
        )
    }

    /// Chains that differ only in `time_offset_ms` share their genesis, but no block and no fingerprint.
    pub fn generate_fork(
        seed: u64,
        slot_count: u64,
        deduplication_window_ms: u64,
        time_offset_ms: u64,
    ) -> Self {
        Self::generate_blocks(
            deal_genesis(seed, deduplication_window_ms, 4),
            slot_count,
            time_offset_ms,
        )
    }

    fn generate_blocks(genesis: Genesis, slot_count: u64, time_offset_ms: u64) -> Self {
        let mut ledger = MemoryLedger::new(&genesis);
        let append_block = |slot: u64| {
            let timestamp_ms = GENESIS_TIME_MS + 250 * slot + time_offset_ms;
            let bodies = [4 * slot, 4 * slot + 1, 4 * slot + 2, 4 * (slot / 2)].map(|id| {
                let mut body = build_body(0, id.into());
                body.expires_at_ms = timestamp_ms + 1_000;
                body.amount_minor += time_offset_ms;
                body
            });
            let mut certified = build_block(
                Slot(slot),
                timestamp_ms,
                ledger.state.get_links()[0].chain_hash,
                bodies,
            );
            certified.certificate.signatures = Default::default();
            (ledger.append_block(certified), ledger.state.clone())
        };
        let (blocks, states) = (1..=slot_count).map(append_block).unzip();
        Self {
            genesis,
            blocks,
            states,
        }
    }

    pub fn get_block(&self, slot: u64) -> &FinalizedBlock {
        &self.blocks[slot as usize - 1]
    }

    pub fn append_through(&self, ledger: &mut Ledger, last_slot: u64) -> Result<()> {
        for slot in ledger.get_reader().get_last_slot().0 + 1..=last_slot {
            let FinalizedBlock {
                block, certificate, ..
            } = self.get_block(slot).clone();
            assert!(
                *ledger.append_block(CertifiedBlock { block, certificate })?
                    == *self.get_block(slot)
            );
        }
        Ok(())
    }

    pub fn install_state(&self, ledger: &mut Ledger, slot: u64) -> Result<()> {
        ledger.install_state(self.states[slot as usize - 1].clone(), self.get_block(slot))
    }

    /// Supplies the newest slots of each gap, as peers do.
    pub fn serve_gaps(&self, reader: &LedgerReader) -> Result<()> {
        (reader.list_gaps().into_iter()).try_for_each(|gap| self.serve_gap(reader, gap))
    }

    pub fn serve_gap(&self, reader: &LedgerReader, gap: Gap) -> Result<()> {
        let first = gap.first.max(gap.last.saturating_sub(2));
        if gap.content == GapContent::PermanentRecords {
            reader
                .restore_permanent_records(gap.last.0, &self.list_records(first.0..=gap.last.0))?;
            return reader.load_logged_entries();
        }
        assert!(
            gap.last_chain_hash
                .is_none_or(|hash| hash == self.get_block(gap.last.0).link.chain_hash)
        );
        let blocks = &self.blocks[first.0 as usize - 1..gap.last.0 as usize];
        let updates = blocks
            .iter()
            .flat_map(|block| block.list_index_updates(self.genesis.get_parameters()));
        match gap.content {
            GapContent::Blocks => reader.restore_blocks(blocks),
            GapContent::KeyLists { live_from_ms } => {
                let live = updates.filter(|update| update.entry.retain_until_ms >= live_from_ms);
                reader.load_key_lists(first..=gap.last, live_from_ms, &Vec::from_iter(live))
            }
            GapContent::LoggedEntries | GapContent::PermanentRecords => Ok(()),
        }
    }

    /// Returns records of the permanent log, newest first. Every slot has one.
    pub fn list_records(&self, numbers: RangeInclusive<u64>) -> Vec<PermanentRecord> {
        let build_record = |slot: u64| {
            let previous = (slot.checked_sub(2)).map_or(PermanentLog::EMPTY, |index| {
                self.states[index as usize].get_permanent_log()
            });
            let updates = self
                .get_block(slot)
                .list_index_updates(self.genesis.get_parameters());
            PermanentRecord::new(previous, Slot(slot), &updates).unwrap()
        };
        numbers.rev().map(build_record).collect()
    }

    /// Requires the model's state, its blocks outside the gaps, and its index unless that has a gap.
    #[track_caller]
    pub fn check_reader(&self, reader: &LedgerReader) {
        let (last_slot, gaps) = (reader.get_last_slot().0, list_block_gaps(reader));
        assert!(last_slot == 0 || *reader.get_state() == self.states[last_slot as usize - 1]);
        for slot in 1..=last_slot {
            let expected = self.get_block(slot);
            if !gaps.iter().any(|gap| gap.contains(&slot)) {
                assert!(
                    *reader.read_block(Slot(slot)).unwrap() == *expected,
                    "slot {slot}"
                );
            }
            if reader.list_missing_ranges().is_empty() {
                let applied = expected
                    .iter_outcomes()
                    .filter(|(_, outcome)| *outcome == Outcome::Applied);
                let keys: Vec<_> = applied.map(|(transfer, _)| transfer.get_key()).collect();
                let entries = reader.look_up_transfers(&keys).unwrap();
                assert!(
                    entries
                        .iter()
                        .all(|entry| entry.is_some_and(|entry| entry.slot.0 == slot))
                );
            }
        }
    }
}

/// One validator's storage devices.
pub struct Machine {
    pub chain: &'static ModelChain,
    pub disk: MemoryFileSystem,
    /// The cold store, with a local budget of zero.
    pub cold_disk: Option<MemoryFileSystem>,
}

impl Machine {
    pub fn new(disk: MemoryFileSystem, has_cold_store: bool) -> Self {
        let cold_disk =
            has_cold_store.then(|| MemoryFileSystem::new(disk.get_root().generate_salt()));
        Self {
            chain: &CHAIN,
            disk,
            cold_disk,
        }
    }

    pub fn open_ledger(&self) -> Result<Ledger> {
        self.open_ledger_with(IndexOptions::SMALL)
    }

    pub fn open_directory(&self) -> Result<DataDirectory> {
        let genesis = &self.chain.genesis;
        let (network_id, public_key) = (
            genesis.get_network_id(),
            genesis.get_validators()[0].public_key,
        );
        DataDirectory::open_unlocked(self.disk.get_root(), &network_id, &public_key)
    }

    pub fn open_ledger_with(&self, index: IndexOptions) -> Result<Ledger> {
        let (genesis, directory) = (&self.chain.genesis, self.open_directory()?);
        let options = LedgerOptions {
            slots_per_segment: SLOTS_PER_SEGMENT,
            min_staged_bytes: 0,
            max_unevicted_bytes: 50_000,
            min_log_file_bytes: 2_000,
            index,
            ..LedgerOptions::default()
        };
        let cold_store = self
            .cold_disk
            .as_ref()
            .map(|disk| ColdStore::from_memory(disk, 0));
        Ledger::open_without_threads(&directory, genesis, options, cold_store)
    }

    /// Returns a ledger through `last_slot` whose background work is done.
    pub fn fill_ledger(&self, last_slot: u64) -> Ledger {
        let mut ledger = self.open_ledger().unwrap();
        self.chain.append_through(&mut ledger, last_slot).unwrap();
        run_tasks(&ledger, 2);
        ledger
    }

    /// Runs the background tasks and the peers until a whole scrub pass is followed by no gap.
    #[track_caller]
    pub fn repair_ledger(&self, ledger: &Ledger) {
        for _ in 0..2 * SCRUB_ROUND_COUNT {
            run_tasks(ledger, 1);
            self.chain.serve_gaps(&ledger.get_reader()).unwrap();
        }
        assert_eq!(ledger.get_reader().list_gaps(), []);
        self.chain.check_reader(&ledger.get_reader());
    }
}

#[track_caller]
pub fn run_tasks(ledger: &Ledger, round_count: usize) {
    for task in BackgroundTask::VARIANTS.repeat(round_count) {
        // A step that finds damage in the index turns it into a gap.
        let run_step = || match ledger.run_step(task) {
            Err(StorageError::IndexUnavailable) => false,
            result => result.unwrap(),
        };
        while run_step() {}
    }
}

/// Runs the background tasks for a whole scrub pass, and returns the archive's gaps.
#[track_caller]
pub fn scrub_ledger(ledger: &Ledger) -> Vec<RangeInclusive<u64>> {
    run_tasks(ledger, SCRUB_ROUND_COUNT);
    list_block_gaps(&ledger.get_reader())
}

pub fn list_block_gaps(reader: &LedgerReader) -> Vec<RangeInclusive<u64>> {
    let gaps = reader
        .list_gaps()
        .into_iter()
        .filter(|gap| gap.content == GapContent::Blocks);
    gaps.map(|gap| gap.first.0..=gap.last.0).collect()
}

pub fn get_object_name(first_slot: u64) -> String {
    format!("v2-{first_slot:012}.segment")
}

pub fn get_segment_path(first_slot: u64) -> String {
    format!("archive/{}", get_object_name(first_slot))
}

pub fn read_file(disk: &MemoryFileSystem, path: &str) -> Vec<u8> {
    disk.get_root()
        .open_file(path, OpenMode::Read)
        .unwrap()
        .read_all()
        .unwrap()
        .into()
}

pub fn write_file(disk: &MemoryFileSystem, path: &str, content: &[u8]) {
    let file = disk.get_root().create_file(path).unwrap();
    file.write_at(0, content).unwrap();
    file.set_length(content.len() as u64).unwrap();
    disk.flush_disk();
}

pub fn invert_byte(disk: &MemoryFileSystem, path: &str, offset: usize) {
    let mut content = read_file(disk, path);
    content[offset] ^= 0xff;
    write_file(disk, path, &content);
}
