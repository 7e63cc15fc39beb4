//! The receipt paths of one block, by key. Resends and polls of a recent block share its hashing.

use std::sync::Arc;

use ahash::AHashMap;
use delmora_types::{
    BodyHashes, FinalizedBlock, Hash, Outcome, ReceiptBuilder, ReceiptPaths, Transfer, TransferKey,
    TransferRef,
};

use crate::backend::{BackendError, ReceiptSource};

pub(crate) struct BlockReceipts {
    finalized: Arc<FinalizedBlock>,
    builder: ReceiptBuilder,
    /// The block index of each transfer that has used its id.
    indexes: AHashMap<TransferKey, u32>,
}

impl BlockReceipts {
    pub fn new(finalized: Arc<FinalizedBlock>) -> Self {
        let mut indexes = AHashMap::with_capacity(finalized.outcomes.len());
        for ((transfer, outcome), index) in finalized.iter_outcomes().zip(0..) {
            if outcome.uses_id() {
                indexes.insert(transfer.get_key(), index);
            }
        }
        Self {
            builder: ReceiptBuilder::new(&finalized),
            finalized,
            indexes,
        }
    }

    fn find_transfer(&self, key: &TransferKey) -> Option<(usize, TransferRef<'_>)> {
        let index = *self.indexes.get(key)? as usize;
        Some((index, self.builder.get_transfer(index)?))
    }

    /// Returns the block index of the applied transfer with the body and the signature of `copy`.
    pub fn find_applied_copy(&self, copy: TransferRef<'_>) -> Option<usize> {
        let (index, transfer) = self.find_transfer(&copy.get_key())?;
        let is_copy =
            transfer.as_bytes() == copy.as_bytes() && transfer.get_bundle() == copy.get_bundle();
        (is_copy && self.finalized.outcomes[index] == Outcome::Applied).then_some(index)
    }

    /// Returns the paths of the transfers at `block_indexes`, which can be in any order.
    pub fn build_all_paths(&self, block_indexes: &[usize]) -> Vec<ReceiptPaths> {
        if block_indexes.is_sorted() {
            return self.builder.build_all_paths(block_indexes);
        }
        let mut sorted = block_indexes.to_vec();
        sorted.sort_unstable();
        let paths = self.builder.build_all_paths(&sorted);
        let get_paths = |index| paths[sorted.partition_point(|other| other < index)].clone();
        block_indexes.iter().map(get_paths).collect()
    }
}

impl ReceiptSource for BlockReceipts {
    fn read_uses(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<(ReceiptPaths, Transfer)>, BackendError> {
        let (indexes, transfers): (Vec<_>, Vec<_>) =
            (keys.iter().filter_map(|key| self.find_transfer(key))).unzip();
        let transfers = transfers.into_iter().map(TransferRef::to_transfer);
        Ok(self
            .build_all_paths(&indexes)
            .into_iter()
            .zip(transfers)
            .collect())
    }

    fn read_copies(
        &self,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>, BackendError> {
        let find_copy = |(key, body_hash): (&TransferKey, &Hash)| {
            let index = *self.indexes.get(key)? as usize;
            let is_copy = self.finalized.outcomes[index] == Outcome::Applied
                && self.builder.get_body_hash(index) == Some(body_hash);
            is_copy.then_some((index, *key))
        };
        let mut copies = Vec::from_iter(bodies.iter().filter_map(find_copy));
        copies.sort_unstable();
        let (indexes, keys): (Vec<_>, Vec<_>) = copies.into_iter().unzip();
        Ok(self
            .builder
            .build_all_paths(&indexes)
            .into_iter()
            .zip(keys)
            .collect())
    }

    fn get_memory_bytes(&self) -> usize {
        self.finalized.block.get_byte_size()
    }
}
