//! Reads of the ledger from any thread, and the repair of corrupt blocks.

use std::sync::Arc;

use bytes::Bytes;
use delmora_types::{
    CertifiedBlock, CommitCertificate, FinalizedBlock, Header, IndexEntry, Slot, TransferKey,
};

use super::shared::Shared;
use crate::{Result, SLOTS_PER_SEGMENT, StorageError};

/// A handle that sees every block whose [`super::Ledger::append_block`] has returned. Methods named
/// `get_*` do no I/O; the others can block on the disk or the cold store. No read returns damaged data.
#[derive(Clone)]
pub struct LedgerReader(pub(super) Arc<Shared>);

/// The entries that were applied through a slot.
struct EarlierIndex<'a>(&'a LedgerReader, Slot);

impl delmora_types::TransferIndex for EarlierIndex<'_> {
    type Error = StorageError;

    fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        let entries = self.0.look_up_transfers(keys)?.into_iter();
        Ok(entries
            .map(|entry| entry.filter(|entry| entry.slot <= self.1))
            .collect())
    }
}

impl LedgerReader {
    /// Returns the last appended slot, or 0.
    pub fn get_last_slot(&self) -> Slot {
        self.0.get_last_link().slot
    }

    /// Returns the last slot that is fsynced in the archive. The WAL must cover the later ones.
    pub fn get_durable_slot(&self) -> Slot {
        self.0.get_durable_slot()
    }

    /// Returns why the last archive sync failed, or `None` if it succeeded.
    pub fn get_sync_error(&self) -> Option<String> {
        self.0.sync_error.lock().clone()
    }

    /// Returns the lowest slots that any read has found corrupt and that wait for [`Self::repair_block`].
    pub fn get_corrupt_slots(&self) -> Vec<Slot> {
        self.0.corrupt_slots.lock().iter().copied().collect()
    }

    /// Returns whether a read of `slot` avoids the cold store. It reads at most one local slot table.
    pub fn is_slot_local(&self, slot: Slot) -> bool {
        let is_recent =
            slot == Slot(0) || slot > self.get_durable_slot().saturating_sub(SLOTS_PER_SEGMENT);
        is_recent
            || self.0.archive.cold_store.is_none()
            || matches!(self.0.archive.locate_local_record(slot), Ok(Some(_)))
    }

    /// Returns the block of `slot`.
    pub fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>> {
        self.0.read_block(slot)
    }

    /// Returns the borsh encoding of the slot's [`CertifiedBlock`], without decoding or rehashing it.
    pub fn read_certified_bytes(&self, slot: Slot) -> Result<Bytes> {
        if let Some(finalized) = self.0.get_unsynced_block(slot)? {
            let encoding = borsh::to_vec(&(&finalized.block, &finalized.certificate));
            return Ok(encoding.expect("sequence lengths fit in u32").into());
        }
        Ok(self
            .0
            .record_corruption(self.0.archive.read_record(slot))?
            .get_certified_bytes())
    }

    /// Returns the header and certificate of `slot`, without reading its batches.
    pub fn read_certified_header(&self, slot: Slot) -> Result<(Header, CommitCertificate)> {
        match self.0.get_unsynced_block(slot)? {
            Some(finalized) => Ok((*finalized.block.get_header(), finalized.certificate.clone())),
            None => self
                .0
                .record_corruption(self.0.archive.read_certified_header(slot)),
        }
    }

    /// Durably replaces a corrupt block by `certified`, whose certificate the caller has verified.
    /// Its outcomes are computed again from the index. Does nothing if the stored block is intact.
    /// Fails with `Corrupt` for an earlier slot if that one must be repaired first.
    pub fn repair_block(&self, certified: CertifiedBlock) -> Result<()> {
        let slot = certified.block.get_header().slot;
        match self.read_certified_bytes(slot) {
            Err(StorageError::Corrupt { .. }) => self.replace_block(certified)?,
            result => drop(result?),
        }
        self.0.corrupt_slots.lock().remove(&slot);
        Ok(())
    }

    fn replace_block(&self, certified: CertifiedBlock) -> Result<()> {
        let slot = certified.block.get_header().slot;
        let parent = self.0.read_link(slot.saturating_sub(1))?;
        let (finalized, _) = super::execute_block(
            &EarlierIndex(self, parent.slot),
            &self.0.read_state(parent.slot)?,
            certified,
        )?;
        if self
            .0
            .read_link(slot)
            .is_ok_and(|link| link != finalized.link)
        {
            return Err(StorageError::WrongBlock { slot });
        }
        self.0
            .archive_writer
            .lock()
            .commit_blocks(&[Arc::new(finalized)])?;
        tracing::info!(%slot, "repaired an archived block");
        Ok(())
    }
}
