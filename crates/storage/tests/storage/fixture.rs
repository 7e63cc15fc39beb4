//! A ledger in a temporary directory, and an in-memory model of what it must hold.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use delmora_execution::MemoryLedger;
use delmora_persistence::BlockStore;
use delmora_storage::{ColdStoreConfig, Ledger, LedgerOptions, LedgerReader, StorageError};
use delmora_types::api::BlockSummary;
use delmora_types::{CertifiedBlock, FinalizedBlock, Genesis, Hash, Slot, TransferBody};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::chain::{
    GENESIS_TIME_MS, build_ascending_id, build_block, build_body, build_genesis,
    open_data_directory,
};

/// The offset of a segment's first record, after both copies of its table.
pub const FIRST_RECORD_OFFSET: u64 = 2 * 16_384;

pub struct Fixture {
    pub directory: TempDir,
    pub genesis: Genesis,
    /// The expected blocks, from slot 1.
    pub blocks: Vec<FinalizedBlock>,
    model: MemoryLedger,
    used_ids: Vec<(u32, u128)>,
    random: SmallRng,
}

impl Fixture {
    pub fn new() -> Self {
        Self::from_genesis(build_genesis())
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            blocks: Vec::new(),
            model: MemoryLedger::new(&genesis),
            genesis,
            used_ids: Vec::new(),
            random: SmallRng::seed_from_u64(1),
        }
    }

    pub fn get_data_path(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    pub fn get_cold_path(&self) -> PathBuf {
        self.directory.path().join("cold store")
    }

    pub fn get_segment_path(&self, first_slot: u64) -> PathBuf {
        self.get_data_path()
            .join(format!("archive/v2-{first_slot:012}.segment"))
    }

    pub fn try_open(&self, options: LedgerOptions) -> Result<Ledger, StorageError> {
        Ledger::open(
            &open_data_directory(&self.get_data_path(), &self.genesis),
            &self.genesis,
            options,
        )
    }

    /// Opens a ledger whose background threads never run.
    pub fn open_manual_ledger(&self) -> Ledger {
        self.try_open(LedgerOptions {
            sync_interval: Duration::from_secs(86_400),
            ..LedgerOptions::default()
        })
        .unwrap()
    }

    /// Opens a ledger whose background threads run almost continuously.
    pub fn open_ledger(&self, cold_store: Option<ColdStoreConfig>) -> Ledger {
        self.try_open(LedgerOptions {
            sync_interval: Duration::from_millis(5),
            cold_store,
            scrub_step_bytes: 64 << 10,
            ..LedgerOptions::default()
        })
        .unwrap()
    }

    /// Extends the model by blocks of ascending, random, repeated, conflicting and expired transfers.
    pub fn generate_blocks(&mut self, block_count: usize, transfer_count: usize) {
        for _ in 0..block_count {
            let generate_body = |_| {
                let member = self.random.random_range(0..3);
                let (member, id) = match self.random.random_range(0..10) {
                    0 | 1 if !self.used_ids.is_empty() => {
                        self.used_ids[self.random.random_range(0..self.used_ids.len())]
                    }
                    2..5 => (member % 2, self.random.random()),
                    5 => (member, [0, u128::MAX][self.used_ids.len() % 2]),
                    _ => (member, build_ascending_id(self.used_ids.len() as u64)),
                };
                self.used_ids.push((member, id));
                let mut body = build_body(member, id);
                body.amount_minor = self.random.random_range(1..3);
                body.expires_at_ms = self.random.random_ratio(1, 20).into();
                body
            };
            let bodies: Vec<_> = (0..transfer_count).map(generate_body).collect();
            self.push_block(bodies);
        }
    }

    /// Extends the model by one block.
    pub fn push_block(&mut self, bodies: Vec<TransferBody>) {
        let slot = self.model.state.get_link().slot.next();
        let timestamp_ms = GENESIS_TIME_MS + 250 * slot.0;
        let certified = build_block(slot, timestamp_ms, self.get_anchor(slot), bodies);
        let finalized = self.model.append_block(certified);
        self.blocks.push(finalized);
    }

    /// Returns the anchor that the block of `slot` must have (S1).
    pub fn get_anchor(&self, slot: Slot) -> Hash {
        match slot.saturating_sub(self.genesis.get_parameters().window) {
            Slot(0) => self.genesis.get_network_id(),
            Slot(number) => self.blocks[number as usize - 1].link.chain_hash,
        }
    }

    pub fn get_certified_block(&self, slot: u64) -> CertifiedBlock {
        let FinalizedBlock {
            block, certificate, ..
        } = self.blocks[slot as usize - 1].clone();
        CertifiedBlock { block, certificate }
    }

    /// Appends the model's blocks that `ledger` lacks, and compares each result.
    pub fn append_missing_blocks(&self, ledger: &mut Ledger) {
        for expected in &self.blocks[ledger.get_reader().get_last_slot().0 as usize..] {
            let finalized = ledger
                .append_block(self.get_certified_block(expected.link.slot.0))
                .unwrap();
            assert!(*finalized == *expected, "slot {}", expected.link.slot);
        }
    }

    /// Generates and appends blocks, then syncs.
    pub fn extend_ledger(
        &mut self,
        ledger: &mut Ledger,
        block_count: usize,
        transfer_count: usize,
    ) {
        self.generate_blocks(block_count, transfer_count);
        self.append_missing_blocks(ledger);
        assert_eq!(
            ledger.sync_archive().unwrap(),
            Slot(self.blocks.len() as u64)
        );
    }

    /// Compares every block, in each form, and every index entry with the model.
    pub fn check_reader(&self, reader: &LedgerReader) {
        assert_eq!(reader.get_last_slot(), Slot(self.blocks.len() as u64));
        for expected in &self.blocks {
            let slot = expected.link.slot;
            assert!(
                *reader.read_block(slot).unwrap() == *expected,
                "slot {slot}"
            );
            assert_eq!(reader.read_summary(slot).unwrap(), expected.into());
            assert_eq!(
                reader.read_block_summary(slot).unwrap(),
                BlockSummary::new(expected, None)
            );
        }
        assert!(self.is_index_correct(reader).unwrap());
    }

    pub fn is_index_correct(&self, reader: &LedgerReader) -> Result<bool, StorageError> {
        let transfers = self
            .blocks
            .iter()
            .flat_map(|finalized| finalized.block.iter_transfers());
        let keys: Vec<_> = transfers.map(|transfer| transfer.get_key()).collect();
        Ok(reader
            .look_up_transfers(&keys)?
            .into_iter()
            .eq(keys.iter().map(|key| self.model.index.get(key).copied())))
    }
}

pub fn flip_byte(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "the condition was not met within 180 s"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
pub fn assert_corrupt<T>(result: Result<T, StorageError>, expected_slot: u64) {
    let error = result.err();
    assert!(
        matches!(error, Some(StorageError::Corrupt { slot }) if slot.0 == expected_slot),
        "{error:?}"
    );
}
