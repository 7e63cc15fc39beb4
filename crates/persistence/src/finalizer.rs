//! Executes certified blocks, and decides when clients may see them (R1, R7).

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use delmora_core::{Input, VerifiedState};
use delmora_execution::execute_block;
use delmora_storage::{Ledger, Result, StorageError};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    Block, CertifiedBlock, ChainLink, ChainState, ExecutedBlock, FinalizedBlock, Slot,
};

/// Work for a [`Finalizer`].
pub enum LedgerTask {
    /// The next block of the chain. The core delivers at most a window of unexecuted blocks.
    Finalize {
        block: CertifiedBlock,
        /// Whether the WAL holds the block.
        is_logged: bool,
    },
    /// An undecided block of the next slot.
    Speculate(Block),
    /// The next block, with the link that validators prove for it. It fails unless the execution
    /// yields that link, and a following `Finalize` reuses the execution.
    CheckLink(Block, ChainLink),
    /// The state of a later slot (R11).
    InstallState(Box<VerifiedState>),
    /// The proof of the configuration with this number (G6).
    StoreProof(u64, Box<ConfigurationProof>),
}

/// Execution on a [`Ledger`], as a [`Finalizer`] uses it. Simulations of a full load substitute a model.
pub trait BlockStore {
    fn speculate_block(&mut self, block: &Block) -> Option<ChainLink>;
    /// Like [`Self::speculate_block`], and returns the cause of a failure.
    fn compute_link(&mut self, block: &Block) -> Result<ChainLink> {
        let slot = block.get_header().slot;
        (self.speculate_block(block)).ok_or(StorageError::WrongBlock { slot })
    }
    fn append_block(&mut self, block: CertifiedBlock) -> Result<Arc<FinalizedBlock>>;
    fn install_state(&mut self, verified: &VerifiedState) -> Result<()>;
    fn sync_archive(&mut self) -> Result<Slot>;
    fn request_archive_sync(&self) {}
    fn get_durable_slot(&self) -> Slot;
    fn get_state(&self) -> Arc<ChainState>;
    fn store_proof(&mut self, number: u64, proof: &ConfigurationProof) -> Result<()>;
}

/// Executes `block` on the ledger's last state, unless a speculation has done that.
fn execute_next_block(ledger: &mut Ledger, block: &Block) -> Result<ExecutedBlock> {
    let speculation = ledger.take_speculation(block);
    let (state, index) = ledger.get_parent(block.get_header())?;
    speculation.map_or_else(|| execute_block(&state, block, index), Ok)
}

impl BlockStore for Ledger {
    fn get_state(&self) -> Arc<ChainState> {
        self.get_reader().get_state()
    }

    fn store_proof(&mut self, number: u64, proof: &ConfigurationProof) -> Result<()> {
        Ledger::store_proof(self, number, proof)
    }

    fn speculate_block(&mut self, block: &Block) -> Option<ChainLink> {
        self.compute_link(block).ok()
    }

    fn compute_link(&mut self, block: &Block) -> Result<ChainLink> {
        let executed = execute_next_block(self, block)?;
        let link = executed.state.get_link();
        self.keep_speculation(executed);
        Ok(link)
    }

    fn append_block(&mut self, certified: CertifiedBlock) -> Result<Arc<FinalizedBlock>> {
        let executed = execute_next_block(self, &certified.block)?;
        self.append_executed_block(executed, certified.certificate)
    }

    fn install_state(&mut self, verified: &VerifiedState) -> Result<()> {
        Ledger::install_state(self, (*verified.state).clone(), &verified.tip)
    }

    fn sync_archive(&mut self) -> Result<Slot> {
        Ledger::sync_archive(self)
    }

    fn request_archive_sync(&self) {
        Ledger::request_archive_sync(self)
    }

    fn get_durable_slot(&self) -> Slot {
        self.get_reader().get_durable_slot()
    }
}

/// The results of a [`Finalizer`]. The driver publishes `blocks` before it passes on `inputs`.
#[derive(Default)]
pub struct LedgerProgress {
    /// Blocks that would survive a power loss, in order. Only an installed state skips slots.
    pub blocks: Vec<Arc<FinalizedBlock>>,
    /// For the core.
    pub inputs: Vec<Input>,
}

/// The queue of one ledger.
#[derive(Default)]
pub struct Finalizer {
    tasks: VecDeque<LedgerTask>,
    /// R1: a block that the WAL does not hold waits for the archive's fsync, as do all later ones.
    withheld_blocks: Vec<(Arc<FinalizedBlock>, Arc<ChainState>)>,
    /// The last slot reported as [`Input::Archived`].
    archived_slot: Slot,
    progress: LedgerProgress,
}

impl Finalizer {
    /// `archived_slot` is the last slot of the ledger, with which the core has started.
    pub fn new(archived_slot: Slot) -> Self {
        Self {
            archived_slot,
            ..Self::default()
        }
    }

    /// Queues `task`, without I/O.
    pub fn push_task(&mut self, task: LedgerTask) {
        self.tasks.push_back(task);
    }

    /// Returns whether [`Self::run_step`] has anything to do.
    pub fn has_work(&self) -> bool {
        !self.tasks.is_empty() || !self.withheld_blocks.is_empty()
    }

    /// Performs one task or one fsync. After an error, the next call repeats it.
    pub fn run_step(&mut self, store: &mut dyn BlockStore) -> Result<()> {
        match self.tasks.front() {
            Some(LedgerTask::Finalize { block, is_logged }) => {
                let finalized = (store.append_block(block.clone())?, store.get_state());
                if *is_logged && self.withheld_blocks.is_empty() {
                    self.release_block(finalized);
                } else {
                    self.withheld_blocks.push(finalized);
                    // In a catch-up, the commit then overlaps the execution of the next blocks.
                    store.request_archive_sync();
                }
            }
            Some(LedgerTask::StoreProof(number, proof)) => store.store_proof(*number, proof)?,
            Some(LedgerTask::Speculate(block)) => {
                let block_hash = block.get_block_hash();
                let link = store.speculate_block(block);
                self.progress
                    .inputs
                    .extend(link.map(|link| Input::Speculated { block_hash, link }));
            }
            Some(LedgerTask::CheckLink(block, link)) => {
                if store.compute_link(block)? != *link {
                    return Err(StorageError::Diverged { slot: link.slot });
                }
            }
            Some(LedgerTask::InstallState(verified)) => {
                store.install_state(verified)?;
                let VerifiedState { state, tip } = (**verified).clone();
                self.release_durable_blocks(tip.link.slot);
                self.progress.blocks.push(Arc::new(tip));
                self.progress.inputs.push(Input::StateInstalled(state));
            }
            None => {
                let durable_slot = store.sync_archive()?;
                self.release_durable_blocks(durable_slot);
                return Ok(());
            }
        }
        self.tasks.pop_front();
        Ok(())
    }

    /// Returns the results since the last call, with the progress of the archive's background fsync.
    pub fn take_progress(&mut self, store: &dyn BlockStore) -> LedgerProgress {
        let durable_slot = store.get_durable_slot();
        self.release_durable_blocks(durable_slot);
        if mem::replace(&mut self.archived_slot, durable_slot) < durable_slot {
            self.progress.inputs.push(Input::Archived(durable_slot));
        }
        mem::take(&mut self.progress)
    }

    fn release_durable_blocks(&mut self, durable_slot: Slot) {
        let count = (self.withheld_blocks)
            .partition_point(|(finalized, _)| finalized.link.slot <= durable_slot);
        let durable_blocks: Vec<_> = self.withheld_blocks.drain(..count).collect();
        durable_blocks
            .into_iter()
            .for_each(|finalized| self.release_block(finalized));
    }

    fn release_block(&mut self, (finalized, state): (Arc<FinalizedBlock>, Arc<ChainState>)) {
        self.progress
            .inputs
            .push(Input::Executed(Arc::clone(&finalized), state));
        self.progress.blocks.push(finalized);
    }
}
