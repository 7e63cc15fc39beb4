//! The finalized chain: stores executed blocks in slot order (R8).

mod assertions;
mod background;
mod cold_verification;
mod configuration_proofs;
mod index;
mod options;
mod permanent_log;
mod post_dated;
mod reader;
mod shared;
mod stager;
mod statements;
mod switch_repair;

use std::collections::VecDeque;
use std::sync::Arc;

pub use background::BackgroundTask;
pub use configuration_proofs::ProofStore;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    Block, ChainLink, ChainState, CommitCertificate, ExecutedBlock, FinalizedBlock, Genesis,
    Header, Slot,
};
pub use index::{INDEX_DIRECTORY, open_index};
pub use options::LedgerOptions;
use options::{LARGE_BLOCK_BYTES, MAX_UNSYNCED_BLOCK_COUNT, get_max_unsynced_bytes};
use parking_lot::{Mutex, RwLock};
pub use reader::LedgerReader;
use shared::{Shared, Tail};
pub use stager::BatchStager;

use crate::archive::Archive;
use crate::data_directory::Identity;
use crate::file_system::probe_async_reads;
use crate::index::DiskIndex;
use crate::permanent_log::PermanentLogStore;
use crate::statements::StatementIndex;
use crate::worker::Worker;
use crate::{ColdStore, DataDirectory, Result, StorageError};

/// The single writer of the archive and the transfer index. Background tasks make appended
/// blocks durable; dropping the ledger stops them without a final sync.
pub struct Ledger {
    shared: Arc<Shared>,
    /// The execution of an undecided block.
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
        let (archive, index) = (
            Arc::new(archive),
            open_index(data_directory, genesis, options.index, cold_store)?,
        );
        let state = switch_repair::repair_state(root, genesis, (&archive, &index), state)?;
        let shared = Arc::new(Shared {
            statements: StatementIndex::new(root, archive.clone(), state.clone()),
            index,
            log: PermanentLogStore::open(
                root,
                state.get_permanent_log(),
                options.min_log_file_bytes,
            )?,
            commit_lock: Mutex::default(),
            tail: RwLock::new(Tail {
                state,
                unsynced_blocks: VecDeque::new(),
            }),
            sync_error: Mutex::default(),
            slot_times: Mutex::default(),
            proofs: ProofStore::load(root).discard_foreign_proofs(genesis),
            archive,
            options,
            genesis: genesis.clone(),
            data_directory: data_directory.clone(),
        });
        shared
            .proofs
            .discard_contradicted_proofs(&shared.get_state());
        shared.recover_log(&shared.get_state());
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

    /// Returns the state and the index on which the block with `header` executes, if it is the next one.
    pub fn get_parent(&self, header: &Header) -> Result<(Arc<ChainState>, &DiskIndex)> {
        let state = self.shared.get_state();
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
        Ok((state, &self.shared.index))
    }

    /// Keeps the execution of an undecided block, in place of any other.
    pub fn keep_speculation(&mut self, executed: ExecutedBlock) {
        self.speculation = Some(executed);
    }

    /// Removes the kept execution, and returns it if it is that of `block`.
    pub fn take_speculation(&mut self, block: &Block) -> Option<ExecutedBlock> {
        (self.speculation.take())
            .filter(|executed| executed.block.get_block_hash() == block.get_block_hash())
    }

    /// Appends the next block, which was executed on [`Self::get_parent`]. Readers see it when this
    /// returns, before it is durable. It writes only when the background tasks have fallen behind
    /// their limits. After an error nothing was appended.
    pub fn append_executed_block(
        &mut self,
        executed: ExecutedBlock,
        certificate: CommitCertificate,
    ) -> Result<Arc<FinalizedBlock>> {
        let header = executed.block.get_header();
        let (parent, _) = self.get_parent(header)?;
        if certificate.check_header(header).is_err() {
            return Err(StorageError::WrongBlock { slot: header.slot });
        }
        if self.is_tail_full() {
            self.shared.sync_archive()?;
        }
        self.shared.reserve_index_memory()?;
        // G6. No later state can yield this proof, so it is durable before the block.
        let governance = parent.get_governance();
        if let Some(proof) = governance.build_proof(header, &certificate) {
            self.store_proof(governance.get_configurations()[0].get_number() + 1, &proof)?;
        }
        let finalized = Arc::new(executed.to_finalized(certificate));
        // A flush of the index writes the records of its slots first.
        if let Some(record) = executed.permanent_record {
            (self.shared.log).append_record(record, executed.state.get_permanent_log());
        }
        let parameters = executed.state.get_configuration().get_parameters();
        (self.shared.index).set_max_block_bytes(parameters.max_block_bytes);
        (self.shared.index).insert_slot((&executed.state).into(), &executed.index_updates);
        let state = Arc::new(executed.state);
        self.shared.proofs.discard_contradicted_proofs(&state);
        self.shared.statements.add_state(state.clone());
        let mut tail = self.shared.tail.write();
        tail.state = state;
        tail.unsynced_blocks.push_back(finalized.clone());
        drop(tail);
        if finalized.block.get_byte_size() >= LARGE_BLOCK_BYTES {
            self.request_archive_sync();
        }
        if self.is_eviction_requested() {
            self.request_run(BackgroundTask::ArchiveEvict);
        }
        Ok(finalized)
    }

    /// Durably stores the verified proof of configuration `number`.
    pub fn store_proof(&mut self, number: u64, proof: &ConfigurationProof) -> Result<()> {
        self.shared.proofs.store_proof(number, proof).map(drop)
    }

    /// Atomically and durably advances to the verified `state` of a later slot, whose block is `tip`.
    /// The skipped slots become gaps of the archive, the index and the permanent log.
    pub fn install_state(&mut self, state: ChainState, tip: &FinalizedBlock) -> Result<()> {
        let (shared, found) = (&self.shared, tip.link.slot);
        let expected = shared.sync_archive()?.next();
        if found < expected {
            return Err(StorageError::UnexpectedSlot { expected, found });
        }
        if tip.link != state.get_link() {
            return Err(StorageError::WrongBlock { slot: found });
        }
        shared.log.flush_records(expected)?;
        let _guard = shared.commit_lock.lock();
        shared.archive.commit_blocks(&[tip], &state)?;
        shared.log.skip_to(state.get_permanent_log());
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

    /// Has the background threads, if there are any, run [`Self::sync_archive`] and a due flush of the
    /// index without their pauses.
    pub fn request_archive_sync(&self) {
        self.request_run(BackgroundTask::ArchiveSync);
        if self.shared.index.get_frozen_slot().is_some() {
            self.request_run(BackgroundTask::IndexMaintain);
        }
    }

    /// Returns whether the restoration of old blocks waits for [`BackgroundTask::ArchiveEvict`]. The
    /// next append then starts that task's thread, if there is one, without its pause.
    pub fn is_eviction_requested(&self) -> bool {
        (self.shared.archive).is_eviction_requested(self.shared.options.max_unevicted_bytes)
    }

    fn request_run(&self, requested: BackgroundTask) {
        (self.workers.iter())
            .filter(|(task, _)| *task == requested)
            .for_each(|(_, worker)| worker.request_run());
    }

    fn is_tail_full(&self) -> bool {
        let tail = self.shared.tail.read();
        let parameters = tail.state.get_configuration().get_parameters();
        tail.get_unsynced_bytes() >= get_max_unsynced_bytes(parameters.max_block_bytes)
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
