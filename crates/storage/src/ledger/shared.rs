//! The state that the ledger's writer, readers and background tasks share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use delmora_types::{ChainLink, ChainState, FinalizedBlock, Genesis, Hash, Slot};
use parking_lot::{Mutex, RwLock};

use super::configuration_proofs::ProofStore;
use crate::archive::Archive;
use crate::index::DiskIndex;
use crate::permanent_log::PermanentLogStore;
use crate::statements::StatementIndex;
use crate::{DataDirectory, LedgerOptions, Result, SlotSummary, StorageError};

/// The end of the chain, in memory.
#[derive(Clone)]
pub(super) struct Tail {
    pub state: Arc<ChainState>,
    /// The last blocks, which the archive lacks.
    pub unsynced_blocks: VecDeque<Arc<FinalizedBlock>>,
}

impl Tail {
    pub fn get_unsynced_bytes(&self) -> usize {
        let blocks = self.unsynced_blocks.iter();
        blocks
            .map(|finalized| finalized.block.get_byte_size())
            .sum()
    }

    fn get_durable_slot(&self) -> Slot {
        self.state
            .get_link()
            .slot
            .saturating_sub(self.unsynced_blocks.len() as u64)
    }
}

pub(super) struct Shared {
    pub index: DiskIndex,
    pub log: PermanentLogStore,
    /// Held to move blocks from the tail to the archive, and taken before all other locks.
    pub commit_lock: Mutex<()>,
    pub tail: RwLock<Tail>,
    pub sync_error: Mutex<Option<String>>,
    pub archive: Arc<Archive>,
    pub statements: StatementIndex,
    pub options: LedgerOptions,
    pub proofs: ProofStore,
    pub genesis: Genesis,
    /// The links and timestamps of the latest slots that assertions have named.
    pub slot_times: Mutex<BTreeMap<Slot, (ChainLink, u64)>>,
    /// Last, so that the lock is released after the index has closed.
    pub data_directory: DataDirectory,
}

impl Shared {
    pub fn get_state(&self) -> Arc<ChainState> {
        self.tail.read().state.clone()
    }

    pub fn get_last_link(&self) -> ChainLink {
        self.tail.read().state.get_link()
    }

    pub fn get_durable_slot(&self) -> Slot {
        self.tail.read().get_durable_slot()
    }

    /// Returns the block of `slot` if it is in memory, and `None` if it is in the archive.
    pub fn get_unsynced_block(&self, slot: Slot) -> Result<Option<Arc<FinalizedBlock>>> {
        let tail = self.tail.read();
        if slot == Slot(0) || slot > tail.state.get_link().slot {
            return Err(StorageError::NotFound { slot });
        }
        let index = slot.0.checked_sub(tail.get_durable_slot().0 + 1);
        Ok(index.map(|index| tail.unsynced_blocks[index as usize].clone()))
    }

    /// Returns the link of `slot` if it is among the last `window`.
    pub fn get_recent_link(&self, slot: Slot) -> Option<ChainLink> {
        let state = &self.tail.read().state;
        let index = slot.0.checked_sub(state.get_links()[0].slot.0)?;
        state.get_links().get(index as usize).copied()
    }

    pub fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>> {
        match self.get_unsynced_block(slot)? {
            Some(block) => Ok(block),
            None => self.archive.read_block(slot).map(Arc::new),
        }
    }

    pub fn read_summary(&self, slot: Slot) -> Result<SlotSummary> {
        match self.get_unsynced_block(slot)? {
            Some(block) => Ok(block.as_ref().into()),
            None => self.archive.read_summary(slot),
        }
    }

    /// Returns the link after `slot`, which may be 0.
    pub fn read_link(&self, slot: Slot) -> Result<ChainLink> {
        match self.get_recent_link(slot) {
            Some(link) => Ok(link),
            None if slot == Slot(0) => Ok(ChainLink::from_genesis(&self.genesis)),
            None => Ok(self.read_summary(slot)?.link),
        }
    }

    /// Returns the chain hash of the missing `slot`, unless the next slot is missing too.
    pub fn find_chain_hash(&self, slot: Slot) -> Result<Option<Hash>> {
        if let Some(link) = self.get_recent_link(slot) {
            return Ok(Some(link.chain_hash));
        }
        match self.read_summary(slot.next()) {
            Err(StorageError::Corrupt { .. } | StorageError::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?.parent_chain_hash)),
        }
    }

    /// Makes every appended block durable and returns the durable slot.
    pub fn sync_archive(&self) -> Result<Slot> {
        let _guard = self.commit_lock.lock();
        let tail = self.tail.read().clone();
        let blocks: Vec<_> = tail.unsynced_blocks.iter().map(Arc::as_ref).collect();
        let result = self.archive.commit_blocks(&blocks, &tail.state);
        *self.sync_error.lock() = result.as_ref().err().map(StorageError::to_string);
        for (finalized, batch_offsets) in blocks.iter().zip(result?) {
            self.statements.add_block(finalized, &batch_offsets);
        }
        self.tail.write().unsynced_blocks.drain(..blocks.len());
        Ok(tail.state.get_link().slot)
    }
}
