//! The proof that the receipts of one batch share.

use std::sync::Arc;

use crate::error::ensure;
use crate::merkle::{TreeKind, hash_batch_leaf, hash_transfer_leaf};
use crate::multiproof::PartialTree;
use crate::{
    Hash, InclusionProof, Outcome, OutcomeProof, Result, Sibling, Signature, SlotProof, TransferRef,
};

/// Links some leaves of a batch to two roots, which are computed once for all of them.
#[derive(Debug)]
pub(super) struct BatchProof {
    pub tree: PartialTree,
    pub batch_path: Vec<Sibling>,
    pub outcome: OutcomeProof,
    batches_root: Hash,
    outcomes_root: Hash,
}

impl BatchProof {
    /// `tree` must have `outcome.transfer_count` leaves.
    pub fn new(tree: PartialTree, batch_path: Vec<Sibling>, outcome: OutcomeProof) -> Arc<Self> {
        Arc::new(Self {
            batches_root: TreeKind::Batches.fold_path(hash_batch_leaf(&tree.root), &batch_path),
            outcomes_root: outcome.compute_root(&tree.root),
            tree,
            batch_path,
            outcome,
        })
    }

    /// Proofs with equal roots differ only in their known leaves.
    pub fn get_roots(&self) -> [&Hash; 3] {
        [&self.tree.root, &self.batches_root, &self.outcomes_root]
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.tree.get_memory_bytes()
            + size_of_val(&self.batch_path[..])
            + size_of_val(&self.outcome.path[..])
            + size_of_val(&self.outcome.skipped[..])
    }
}

/// One known leaf of a [`BatchProof`].
#[derive(Clone, Debug)]
pub(super) struct Leaf {
    pub batch: Arc<BatchProof>,
    pub index: u32,
    pub signature: Signature,
}

impl Leaf {
    pub fn get_hash(&self) -> Hash {
        (self.batch.tree.find_node(0, self.index)).expect("the tree has the leaf")
    }

    pub fn has_body_of(&self, transfer: TransferRef<'_>) -> bool {
        hash_transfer_leaf(&transfer.compute_body_hash(), &self.signature) == self.get_hash()
    }

    /// Returns the outcome of `transfer` according to `slot_proof`.
    pub fn find_outcome(
        &self,
        transfer: TransferRef<'_>,
        slot_proof: &SlotProof,
    ) -> Result<Outcome> {
        let (batch, batches_root) = (&self.batch, slot_proof.header.batches_root);
        ensure!(
            self.has_body_of(transfer) && batch.batches_root == batches_root,
            "receipt",
            "the Merkle paths do not lead from this transfer to batches_root {batches_root}"
        );
        OutcomeProof::check_root(&batch.outcomes_root, slot_proof.get_outcomes_root())?;
        Ok(batch.outcome.get_outcome(self.index))
    }

    pub fn build_paths(&self) -> (InclusionProof, OutcomeProof) {
        let proof = InclusionProof {
            signature: self.signature,
            transfer_path: self.batch.tree.iter_path(self.index).collect(),
            batch_path: self.batch.batch_path.clone(),
        };
        (proof, self.batch.outcome.clone())
    }
}
