//! The ledger of a validator without real storage: a prefix of the reference chain.

use std::io;
use std::sync::Arc;

use delmora_core::{History, Restoration, VerifiedState};
use delmora_persistence::BlockStore;
use delmora_storage::{Result, StorageError};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    Block, CertifiedBlock, ChainLink, ChainState, CoinPublicKey, FinalizedBlock, Gap, GapContent,
    Hash, PermanentRecord, Slot, SlotCommitment,
};

use crate::chain::Chain;
use crate::disk::Disk;

const VERIFIED_SLOTS_PER_STEP: u64 = 32;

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

    fn install_state(&mut self, verified: &VerifiedState) -> Result<()> {
        let (first, tip) = (self.sync_archive()?.next(), &verified.tip);
        let live_from_ms = verified.state.get_next_start_ms();
        for content in [GapContent::Blocks, GapContent::KeyLists { live_from_ms }] {
            let gap = Gap {
                content,
                first,
                last: tip.link.slot,
                last_chain_hash: Some(tip.link.chain_hash),
            };
            self.disk.model_gaps.insert(0, gap);
        }
        let stored = self
            .chain
            .get_state(self.disk.archive_tip)
            .get_permanent_log();
        let log = verified.state.get_permanent_log();
        if log.record_count > stored.record_count {
            let is_log_gap = |gap: &mut Gap| gap.content == GapContent::PermanentRecords;
            let earlier = self.disk.model_gaps.extract_if(.., is_log_gap).last();
            self.disk.model_gaps.push(Gap {
                content: GapContent::PermanentRecords,
                first: earlier.map_or(Slot(stored.record_count + 1), |gap| gap.first),
                last: Slot(log.record_count),
                last_chain_hash: Some(log.head),
            });
        }
        self.disk.archive_tip = tip.link.slot;
        self.sync_archive().map(drop)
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

    fn get_state(&self) -> Arc<ChainState> {
        self.chain.get_state(self.disk.archive_tip).clone().into()
    }

    /// After a restart the validator fetches its proofs again.
    fn store_proof(&mut self, _: u64, _: &ConfigurationProof) -> Result<()> {
        Ok(())
    }

    fn get_durable_slot(&self) -> Slot {
        self.disk.archive_synced
    }
}

impl Disk {
    /// Advances the pass for the set with `key`, which waits at a missing block like the archive's.
    pub fn verify_model_blocks(&mut self, key: CoinPublicKey) {
        let pass = self.model_verification.filter(|pass| pass.0 == key);
        let slot = pass.map_or(self.archive_tip, |pass| pass.1);
        let next_slot = (self.model_gaps.iter())
            .filter(|gap| gap.content == GapContent::Blocks && gap.first <= slot)
            .map(|gap| gap.last.min(slot))
            .fold(slot.saturating_sub(VERIFIED_SLOTS_PER_STEP), Slot::max);
        self.model_verification = Some((key, next_slot));
    }

    pub fn shrink_model_gaps(&mut self, restoration: &Restoration) {
        let mut previous_hash = None;
        let (content, slots) = match restoration {
            Restoration::Blocks(blocks) => (
                GapContent::Blocks,
                blocks[0].link.slot..=blocks[blocks.len() - 1].link.slot,
            ),
            &Restoration::KeyLists {
                ref slots,
                live_from_ms,
                ..
            } => (GapContent::KeyLists { live_from_ms }, slots.clone()),
            Restoration::PermanentRecords {
                last_number,
                records,
            } => {
                let previous = records[records.len() - 1].previous;
                previous_hash = Some(previous.head);
                (
                    GapContent::PermanentRecords,
                    Slot(previous.record_count + 1)..=Slot(*last_number),
                )
            }
        };
        self.model_gaps.retain_mut(|gap| {
            if gap.content == content && slots.contains(&gap.last) {
                (gap.last, gap.last_chain_hash) = (slots.start().saturating_sub(1), previous_hash);
            }
            gap.first <= gap.last
        });
    }
}

pub(crate) struct ModelHistory<'a> {
    pub chain: &'a Chain,
    pub disk: &'a Disk,
}

impl ModelHistory<'_> {
    fn get_block(&self, slot: Slot) -> Option<&FinalizedBlock> {
        let is_missing = (self.disk.model_gaps.iter())
            .any(|gap| gap.content == GapContent::Blocks && (gap.first..=gap.last).contains(&slot));
        self.chain
            .get_block(slot)
            .filter(|_| slot <= self.disk.archive_tip && !is_missing)
    }
}

impl History for ModelHistory<'_> {
    fn read_saved_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        self.get_block(slot)?;
        Some(self.chain.get_state(slot).clone().into())
    }

    fn read_block(&self, slot: Slot) -> Option<FinalizedBlock> {
        self.get_block(slot).cloned()
    }

    fn read_commitment(&self, slot: Slot) -> Option<(Hash, SlotCommitment)> {
        let finalized = self.get_block(slot)?;
        Some((
            finalized.block.get_block_hash(),
            finalized.get_commitment()?,
        ))
    }

    fn read_chain_hash(&self, slot: Slot) -> Option<Hash> {
        Some(self.get_block(slot)?.link.chain_hash)
    }

    fn read_permanent_records(&self, last_number: u64) -> Option<Vec<Arc<PermanentRecord>>> {
        let is_missing = (self.disk.model_gaps.iter())
            .any(|gap| gap.content == GapContent::PermanentRecords && last_number <= gap.last.0);
        let record = self.chain.find_permanent_record(last_number)?;
        (record.slot <= self.disk.archive_tip && !is_missing).then(|| vec![Arc::new(record)])
    }

    fn get_state(&self) -> Arc<ChainState> {
        self.chain.get_state(self.disk.archive_tip).clone().into()
    }
}
