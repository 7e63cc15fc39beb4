//! What the receipts of a block need besides their own batches.

use std::cell::OnceCell;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::batch_proof::{BatchProof, Leaf};
use super::{Paths, ReceiptPaths};
use crate::bundle::SignatureReader;
use crate::merkle::{MerkleTree, TreeKind, hash_batch_leaf};
use crate::multiproof::PartialTree;
use crate::outcomes::OutcomeTree;
use crate::{
    Batch, FinalizedBlock, Hash, Outcome, OutcomeProof, SkippedTransfer, Transfer, TransferKey,
    TransferRef, codec,
};

/// SHA-256 of one body for each key.
pub type BodyHashes = ahash::AHashMap<TransferKey, Hash>;

/// The digests and outcomes of a block's batches, with the Merkle trees over both.
pub struct BlockOutline {
    digests: Vec<Hash>,
    batch_tree: MerkleTree,
    outcome_tree: OutcomeTree,
}

impl BlockOutline {
    /// Hashes both trees.
    pub fn new(finalized: &FinalizedBlock) -> Self {
        let block = &finalized.block;
        Self::from_parts(
            block.get_manifest().get_digests().to_vec(),
            OutcomeTree::new(block, &finalized.outcomes),
        )
    }

    fn from_parts(digests: Vec<Hash>, outcome_tree: OutcomeTree) -> Self {
        let leaves = digests.iter().map(hash_batch_leaf).collect();
        Self {
            batch_tree: MerkleTree::new(TreeKind::Batches, leaves),
            digests,
            outcome_tree,
        }
    }

    /// The batch digests, in block order.
    pub fn get_digests(&self) -> &[Hash] {
        &self.digests
    }

    /// Iterates over the transfer counts of the batches.
    pub fn iter_transfer_counts(&self) -> impl Iterator<Item = usize> {
        (self.outcome_tree.get_leaves().iter()).map(|leaf| leaf.transfer_count as usize)
    }

    /// Returns the size of its heap memory.
    pub fn get_memory_bytes(&self) -> usize {
        // A digest, and two nodes in each tree.
        let batch_bytes = 5 * size_of::<Hash>() + size_of::<OutcomeProof>();
        let leaves = self.outcome_tree.get_leaves().iter();
        (leaves.map(|leaf| batch_bytes + size_of_val(&leaf.skipped[..]))).sum()
    }

    /// Returns each transfer of `batch` that has used its id and whose key `is_selected`, with its
    /// paths. `batch` must be the one at `batch_index`.
    pub fn find_uses(
        &self,
        batch_index: usize,
        batch: &Batch,
        mut is_selected: impl FnMut(&TransferKey) -> bool,
    ) -> Vec<(ReceiptPaths, Transfer)> {
        self.select_transfers(batch_index, batch, |transfer, _, outcome| {
            (outcome.uses_id() && is_selected(&transfer.get_key())).then(|| transfer.to_transfer())
        })
    }

    /// Like [`Self::find_uses`], for the applied transfers that have one of `bodies`. It copies no transfer.
    pub fn find_copies(
        &self,
        batch_index: usize,
        batch: &Batch,
        bodies: &BodyHashes,
    ) -> Vec<(ReceiptPaths, TransferKey)> {
        self.select_transfers(batch_index, batch, |transfer, body_hash, outcome| {
            Some(transfer.get_key())
                .filter(|key| outcome == Outcome::Applied && bodies.get(key) == Some(body_hash))
        })
    }

    fn select_transfers<T>(
        &self,
        batch_index: usize,
        batch: &Batch,
        mut select: impl FnMut(TransferRef<'_>, &Hash, Outcome) -> Option<T>,
    ) -> Vec<(ReceiptPaths, T)> {
        let outcomes = &self.outcome_tree.get_leaves()[batch_index];
        let (leaf_indexes, values): (Vec<u32>, Vec<_>) = ((0..)
            .zip(batch.iter().zip(batch.get_body_hashes())))
        .filter_map(|(index, (transfer, body_hash))| {
            Some((
                index,
                select(transfer, body_hash, outcomes.get_outcome(index))?,
            ))
        })
        .unzip();
        let mut paths = Vec::with_capacity(values.len());
        if !values.is_empty() {
            let own_tree = OnceCell::new();
            let tree = (batch.get_cached_tree())
                .unwrap_or_else(|| own_tree.get_or_init(|| batch.hash_tree()));
            self.append_paths(batch_index, batch, tree, leaf_indexes, &mut paths);
        }
        paths.into_iter().zip(values).collect()
    }

    /// Appends the paths of the ascending `leaf_indexes` of `batch`, which share their memory.
    pub(super) fn append_paths(
        &self,
        batch_index: usize,
        batch: &Batch,
        tree: &MerkleTree,
        leaf_indexes: Vec<u32>,
        paths: &mut Vec<ReceiptPaths>,
    ) {
        let proof = BatchProof::new(
            PartialTree::from_tree(tree, leaf_indexes.clone()),
            self.batch_tree.build_path(batch_index),
            self.outcome_tree.build_proof(batch_index),
        );
        let mut signatures = SignatureReader::default();
        paths.extend(leaf_indexes.into_iter().map(|index| {
            let transfer = (batch.get_transfer(index as usize)).expect("the batch has the index");
            ReceiptPaths(Paths::Shared(Leaf {
                batch: proof.clone(),
                index,
                signature: signatures.read_signature(transfer),
            }))
        }));
    }
}

impl BorshSerialize for BlockOutline {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::write_list(&self.digests, writer)?;
        self.outcome_tree.get_leaves().iter().try_for_each(|leaf| {
            codec::write_u32(&leaf.transfer_count, writer)?;
            codec::write_list(&leaf.skipped, writer)
        })
    }
}

impl BorshDeserialize for BlockOutline {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let digests: Vec<Hash> = codec::read_list(reader)?;
        let read_leaf = |_| {
            Ok(OutcomeProof {
                transfer_count: codec::read_u32(reader)?,
                skipped: codec::read_list::<SkippedTransfer, _>(reader)?,
                path: Vec::new(),
            })
        };
        let leaves = digests.iter().map(read_leaf).collect::<io::Result<_>>()?;
        let outcome_tree = OutcomeTree::from_leaves(&digests, leaves);
        Ok(Self::from_parts(digests, outcome_tree))
    }
}
