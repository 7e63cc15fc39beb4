//! The finalized chain: executes certified blocks in slot order (R7) and stores them (R8).

mod assertions;
mod background;
mod configuration_proofs;
mod index;
mod options;
mod reader;
mod shared;
mod stager;
mod statements;

use std::collections::VecDeque;
use std::sync::Arc;

pub use background::BackgroundTask;
pub use configuration_proofs::ProofStore;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    Block, CertifiedBlock, ChainLink, ChainState, ExecutedBlock, FinalizedBlock, Genesis, Slot,
};
pub use index::{INDEX_DIRECTORY, open_index};
pub use options::LedgerOptions;
use options::{MAX_UNSYNCED_BLOCK_COUNT, MAX_UNSYNCED_BYTES};
use parking_lot::{Mutex, RwLock};
pub use reader::LedgerReader;
use shared::{Shared, Tail};
pub use stager::BatchStager;

use crate::archive::Archive;
use crate::data_directory::Identity;
use crate::file_system::probe_async_reads;
use crate::statements::StatementIndex;
use crate::worker::Worker;
use crate::{ColdStore, DataDirectory, Result, StorageError};

/// The single writer of the archive and the transfer index. Background tasks make appended
/// blocks durable; dropping the ledger stops them without a final sync.
pub struct Ledger {
    shared: Arc<Shared>,
    /// The last result of [`Self::speculate_block`].
    speculation: Option<ExecutedBlock>,
    workers: Vec<(BackgroundTask, Worker)>,
}

impl Ledger {
    /// Opens the ledger at its durable slot, and starts a thread for each [`BackgroundTask`]. If the
    /// index lacks live entries, appends fail until its gaps are filled.
    pub fn open(
        data_directory: &DataDirectory,
        genesis: &Genesis,
        options: LedgerOptions,
    ) -> Result<Self> {
        probe_async_reads();
        let identity = Identity::load(data_directory.get_root())?;
        let cold_store =
            (options.cold_store.as_ref()).map(|config| ColdStore::open(config, &identity));
        let mut ledger =
            Self::open_without_threads(data_directory, genesis, options, cold_store.transpose()?)?;
        ledger.workers = background::spawn_workers(&ledger.shared)?;
        Ok(ledger)
    }

    /// Like [`Self::open`], but deterministic: the caller runs [`Self::run_step`], and `cold_store`
    /// replaces that of `options`.
    pub fn open_without_threads(
        data_directory: &DataDirectory,
        genesis: &Genesis,
        options: LedgerOptions,
        cold_store: Option<ColdStore>,
    ) -> Result<Self> {
        let root = data_directory.get_root();
        let (archive, state) =
            Archive::open(root, genesis, options.slots_per_segment, cold_store.clone())?;
        let (archive, state) = (Arc::new(archive), Arc::new(state));
        let shared = Arc::new(Shared {
            statements: StatementIndex::new(root, archive.clone(), state.clone()),
            index: open_index(data_directory, genesis, options.index, cold_store)?,
            commit_lock: Mutex::default(),
            tail: RwLock::new(Tail {
                state,
                unsynced_blocks: VecDeque::new(),
            }),
            sync_error: Mutex::default(),
            proofs: ProofStore::load(root).discard_foreign_proofs(genesis),
            archive,
            options,
            genesis: genesis.clone(),
            data_directory: data_directory.clone(),
        });
        shared
            .proofs
            .discard_contradicted_proofs(&shared.get_state());
        shared.align_index(&shared.get_state())?;
        Ok(Self {
            shared,
            speculation: None,
            workers: Vec::new(),
        })
    }

    /// Returns the links of the last `window` slots, oldest first. Slot 0 counts, so it is never empty.
    pub fn get_recent_links(&self) -> Vec<ChainLink> {
        self.shared.get_state().get_links().to_vec()
    }

    /// Returns a handle for other threads.
    pub fn get_reader(&self) -> LedgerReader {
        LedgerReader(self.shared.clone())
    }

    /// Returns a handle for the WAL's thread.
    pub fn create_stager(&self) -> BatchStager {
        BatchStager {
            shared: self.shared.clone(),
            buffer: Vec::new(),
        }
    }

    /// Runs one step of `task`, and returns whether the next one is due at once.
    pub fn run_step(&self, task: BackgroundTask) -> Result<bool> {
        self.shared.run_step(task)
    }

    /// Returns the link that the valid `block` yields if it is decided, and keeps the result for
    /// [`Self::append_block`]. Returns `None` unless the block can be appended now.
    pub fn speculate_block(&mut self, block: &Block) -> Option<ChainLink> {
        let executed = self.execute_block(block).ok()?;
        Some(self.speculation.insert(executed).state.get_link())
    }

    /// Executes the verified block of the next slot. Readers see it when this returns, before it
    /// is durable. It writes only when the background tasks have fallen behind their limits.
    /// After an error nothing was appended.
    pub fn append_block(&mut self, certified: CertifiedBlock) -> Result<Arc<FinalizedBlock>> {
        let header = certified.block.get_header();
        if certified.certificate.check_header(header).is_err() {
            return Err(StorageError::WrongBlock { slot: header.slot });
        }
        if self.is_tail_full() {
            self.shared.sync_archive()?;
        }
        self.shared.reserve_index_memory()?;
        let executed = self.execute_block(&certified.block)?;
        // G6. No later state can yield this proof, so it is durable before the block.
        let parent = self.shared.get_state();
        let governance = parent.get_governance();
        if let Some(proof) = governance.build_proof(header, &certified.certificate) {
            self.store_proof(governance.get_configurations()[0].get_number() + 1, &proof)?;
        }
        let finalized = Arc::new(executed.to_finalized(certified.certificate));
        (self.shared.index).insert_slot((&executed.state).into(), &executed.index_updates);
        let state = Arc::new(executed.state);
        self.shared.proofs.discard_contradicted_proofs(&state);
        self.shared.statements.add_state(state.clone());
        let mut tail = self.shared.tail.write();
        tail.state = state;
        tail.unsynced_blocks.push_back(finalized.clone());
        Ok(finalized)
    }

    /// Durably stores the verified proof of configuration `number`.
    pub fn store_proof(&mut self, number: u64, proof: &ConfigurationProof) -> Result<()> {
        self.shared.proofs.store_proof(number, proof).map(drop)
    }

    /// Atomically and durably advances to the verified `state` of a later slot, whose block is `tip`.
    /// The skipped slots become gaps of the archive and of the index.
    pub fn install_state(&mut self, state: ChainState, tip: &FinalizedBlock) -> Result<()> {
        let (shared, found) = (&self.shared, tip.link.slot);
        let expected = shared.sync_archive()?.next();
        if found < expected {
            return Err(StorageError::UnexpectedSlot { expected, found });
        }
        if tip.link != state.get_link() {
            return Err(StorageError::WrongBlock { slot: found });
        }
        let _guard = shared.commit_lock.lock();
        shared.archive.commit_blocks(&[tip], &state)?;
        shared.index.skip_to((&state).into());
        let state = Arc::new(state);
        shared.statements.add_state(state.clone());
        shared.tail.write().state = state;
        Ok(())
    }

    /// Makes every appended block durable now, and returns the durable slot. After a failure the
    /// blocks stay in memory and the next sync writes them again.
    pub fn sync_archive(&mut self) -> Result<Slot> {
        self.shared.sync_archive()
    }

    /// Has the background thread, if there is one, run [`Self::sync_archive`] without its pause.
    pub fn request_archive_sync(&self) {
        (self.workers.iter())
            .filter(|(task, _)| *task == BackgroundTask::ArchiveSync)
            .for_each(|(_, worker)| worker.request_run());
    }

    /// Executes `block` on the last state, unless a speculation has done that.
    fn execute_block(&mut self, block: &Block) -> Result<ExecutedBlock> {
        let (state, header) = (self.shared.get_state(), block.get_header());
        let (expected, found) = (state.get_link().slot.next(), header.slot);
        if found != expected {
            return Err(StorageError::UnexpectedSlot { expected, found });
        }
        // S1: a quorum has certified the anchor, so a difference means wrong local outcomes.
        let anchor_link = state.get_links()[0];
        if header.anchor != anchor_link.chain_hash {
            return Err(StorageError::Diverged {
                slot: anchor_link.slot,
            });
        }
        match self.speculation.take() {
            Some(executed) if executed.block.get_block_hash() == block.get_block_hash() => {
                Ok(executed)
            }
            _ => delmora_execution::execute_block(&state, block, &self.shared.index),
        }
    }

    fn is_tail_full(&self) -> bool {
        let tail = self.shared.tail.read();
        tail.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES
            || tail.unsynced_blocks.len() >= MAX_UNSYNCED_BLOCK_COUNT
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if let Some(cold_store) = &self.shared.archive.reader.cold_store {
            cold_store.cancel_requests();
        }
    }
}
