//! Builds the receipts of a block's transfers.

use std::sync::OnceLock;

use super::ReceiptPaths;
use super::outline::BlockOutline;
use crate::merkle::MerkleTree;
use crate::{Batch, Block, FinalizedBlock, Hash, TransferRef};

/// Builds receipts for one block. The tree of a batch is hashed once, on first use.
pub struct ReceiptBuilder {
    block: Block,
    outline: BlockOutline,
    /// The block index that follows each batch's last transfer.
    batch_ends: Vec<usize>,
    transfer_trees: Vec<OnceLock<MerkleTree>>,
}

impl ReceiptBuilder {
    /// Hashes the trees of batches and outcomes.
    pub fn new(finalized: &FinalizedBlock) -> Self {
        let block = &finalized.block;
        let batch_ends = block.get_batches().iter().scan(0, |end, batch| {
            *end += batch.get_transfer_count();
            Some(*end)
        });
        Self {
            block: block.clone(),
            outline: BlockOutline::new(finalized),
            batch_ends: batch_ends.collect(),
            transfer_trees: block
                .get_batches()
                .iter()
                .map(|_| OnceLock::new())
                .collect(),
        }
    }

    fn locate_transfer(&self, index: usize) -> Option<(&Batch, usize)> {
        let batch_index = self.batch_ends.partition_point(|end| *end <= index);
        let batch = self.block.get_batches().get(batch_index)?;
        Some((
            batch,
            index + batch.get_transfer_count() - self.batch_ends[batch_index],
        ))
    }

    /// Returns the transfer at `index` of [`Block::iter_transfers`], if any.
    pub fn get_transfer(&self, index: usize) -> Option<TransferRef<'_>> {
        let (batch, position) = self.locate_transfer(index)?;
        batch.get_transfer(position)
    }

    /// Returns SHA-256 of that transfer's body.
    pub fn get_body_hash(&self, index: usize) -> Option<&Hash> {
        let (batch, position) = self.locate_transfer(index)?;
        batch.get_body_hashes().get(position)
    }

    /// Returns the paths of the transfer at `index` of [`Block::iter_transfers`], if any.
    pub fn build_paths(&self, index: usize) -> Option<ReceiptPaths> {
        (index < *self.batch_ends.last()?).then(|| self.build_all_paths(&[index]).remove(0))
    }

    /// Returns the paths of the transfers at `indexes` of [`Block::iter_transfers`]. Those of one
    /// batch share their memory.
    ///
    /// # Panics
    /// If `indexes` descend or exceed the block.
    pub fn build_all_paths(&self, indexes: &[usize]) -> Vec<ReceiptPaths> {
        assert!(indexes.is_sorted(), "indexes must not descend");
        let (mut paths, mut remaining) = (Vec::with_capacity(indexes.len()), indexes);
        while let Some(first) = remaining.first() {
            let batch_index = self.batch_ends.partition_point(|end| end <= first);
            let (batch, end) = (
                &self.block.get_batches()[batch_index],
                self.batch_ends[batch_index],
            );
            let (selected, rest) =
                remaining.split_at(remaining.partition_point(|index| *index < end));
            remaining = rest;
            let leaf_indexes =
                (selected.iter()).map(|index| (index + batch.get_transfer_count() - end) as u32);
            let tree = (batch.get_cached_tree()).unwrap_or_else(|| {
                self.transfer_trees[batch_index].get_or_init(|| batch.hash_tree())
            });
            (self.outline).append_paths(
                batch_index,
                batch,
                tree,
                leaf_indexes.collect(),
                &mut paths,
            );
        }
        paths
    }
}
