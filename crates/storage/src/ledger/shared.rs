//! The state that the ledger's writer, readers and background threads share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use delmora_types::{ChainLink, FinalizedBlock, Genesis, Slot};
use parking_lot::{Mutex, RwLock};

use crate::archive::{ArchiveWriter, Staging, get_segment_number};
use crate::index::DiskIndex;
use crate::{ArchiveReader, DataDirectory, Result, StorageError};

const MAX_CORRUPT_SLOT_COUNT: usize = 1024;

/// The end of the chain, in memory.
pub(super) struct Tail {
    /// The links of the last `window` slots; slot 0 counts.
    pub links: VecDeque<ChainLink>,
    pub durable_slot: Slot,
    /// The blocks after `durable_slot`.
    pub unsynced_blocks: VecDeque<Arc<FinalizedBlock>>,
}

impl Tail {
    pub fn get_last_link(&self) -> ChainLink {
        *self
            .links
            .back()
            .expect("the tail has at least the genesis link")
    }
}

/// Locks are taken in the order of the fields.
pub(super) struct Shared {
    pub index: DiskIndex,
    pub archive_writer: Mutex<ArchiveWriter>,
    pub tail: RwLock<Tail>,
    pub corrupt_slots: Mutex<BTreeSet<Slot>>,
    pub sync_error: Mutex<Option<String>>,
    pub staging: Staging,
    pub archive: ArchiveReader,
    pub genesis: Genesis,
    /// Last, so that the lock is released after the index has closed.
    pub _data_directory: DataDirectory,
}

impl Shared {
    pub fn get_last_link(&self) -> ChainLink {
        self.tail.read().get_last_link()
    }

    pub fn get_durable_slot(&self) -> Slot {
        self.tail.read().durable_slot
    }

    /// Returns the block of `slot` if it is in memory, and `None` if it is in the archive.
    pub fn get_unsynced_block(&self, slot: Slot) -> Result<Option<Arc<FinalizedBlock>>> {
        let tail = self.tail.read();
        if slot == Slot(0) || slot > tail.get_last_link().slot {
            return Err(StorageError::NotFound { slot });
        }
        let index = slot.0.checked_sub(tail.durable_slot.0 + 1);
        Ok(index.map(|index| tail.unsynced_blocks[index as usize].clone()))
    }

    pub fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>> {
        match self.get_unsynced_block(slot)? {
            Some(block) => Ok(block),
            None => self
                .record_corruption(self.archive.read_block(slot))
                .map(Arc::new),
        }
    }

    /// Returns the link after `slot`, which may be 0.
    pub fn read_link(&self, slot: Slot) -> Result<ChainLink> {
        if slot == Slot(0) {
            return Ok(ChainLink::from_genesis(&self.genesis));
        }
        if let Some(finalized) = self.get_unsynced_block(slot)? {
            return Ok(finalized.link);
        }
        Ok(self.record_corruption(self.archive.read_entry(slot))?.link)
    }

    /// Remembers the slot of a `Corrupt` error until it is repaired.
    pub fn record_corruption<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(StorageError::Corrupt { slot }) = &result {
            let mut corrupt_slots = self.corrupt_slots.lock();
            if corrupt_slots.insert(*slot) {
                tracing::error!(%slot, "an archived block is corrupt or missing");
            }
            if corrupt_slots.len() > MAX_CORRUPT_SLOT_COUNT {
                corrupt_slots.pop_last();
            }
        }
        result
    }

    /// Makes every appended block durable and returns the durable slot.
    pub fn sync_archive(&self) -> Result<Slot> {
        let mut writer = self.archive_writer.lock();
        let blocks = Vec::from(self.tail.read().unsynced_blocks.clone());
        let get_number = |block: &FinalizedBlock| get_segment_number(block.link.slot);
        let result = blocks
            .chunk_by(|left, right| get_number(left) == get_number(right))
            .try_for_each(|blocks| {
                writer.commit_blocks(blocks)?;
                let mut tail = self.tail.write();
                tail.unsynced_blocks.drain(..blocks.len());
                tail.durable_slot = tail.durable_slot + blocks.len() as u64;
                Ok(())
            });
        *self.sync_error.lock() = result.as_ref().err().map(StorageError::to_string);
        result.map(|()| self.get_durable_slot())
    }
}
