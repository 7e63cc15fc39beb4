//! The ledger of a validator without real storage: a prefix of the reference chain.

use std::io;
use std::sync::Arc;

use delmora_persistence::BlockStore;
use delmora_storage::{Result, StorageError};
use delmora_types::{Block, CertifiedBlock, ChainLink, FinalizedBlock, Slot};

use crate::chain::Chain;
use crate::disk::Disk;

pub(crate) struct ModelLedger<'a> {
    pub chain: &'a mut Chain,
    pub disk: &'a mut Disk,
    pub is_full: bool,
}

impl BlockStore for ModelLedger<'_> {
    fn speculate_block(&mut self, block: &Block) -> Option<ChainLink> {
        self.chain.speculate_block(block)
    }

    fn append_block(&mut self, block: CertifiedBlock) -> Result<Arc<FinalizedBlock>> {
        self.disk.archive_tip = block.certificate.slot;
        let finalized = self.chain.get_shared_block(block.certificate.slot);
        Ok(finalized
            .expect("a delivered block is in the chain")
            .clone())
    }

    fn sync_archive(&mut self) -> Result<Slot> {
        if self.is_full {
            return Err(StorageError::Io {
                path: "archive".into(),
                error: io::ErrorKind::StorageFull.into(),
            });
        }
        self.disk.archive_synced = self.disk.archive_tip;
        Ok(self.disk.archive_synced)
    }

    fn get_durable_slot(&self) -> Slot {
        self.disk.archive_synced
    }
}
