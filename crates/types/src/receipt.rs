//! Receipts: proofs of a transfer's outcome in a certified block (R7).

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::merkle::{self, MerkleTree, TreeKind, hash_batch_leaf, hash_transfer_leaf};
use crate::outcomes::OutcomeTree;
use crate::{
    Block, Configuration, FinalizedBlock, Hash, Header, Outcome, OutcomeProof, Result, Sibling,
    Signature, SlotProof, TransferRef, Verifier,
};

/// The link from a transfer to a header. Alone, it does not show that the transfer took effect.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct InclusionProof {
    /// The included signature. It differs from the submitted one if the debtor signed the same
    /// body twice with a randomized signer.
    pub signature: Signature,
    /// The path from the transfer to its batch's digest.
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    pub transfer_path: Vec<Sibling>,
    /// The path from that batch to the header's `batches_root`.
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    pub batch_path: Vec<Sibling>,
}

impl InclusionProof {
    /// Requires that the block of `header` includes the body of `transfer`, and returns the digest
    /// of its batch.
    pub fn verify(&self, transfer: TransferRef<'_>, header: &Header) -> Result<Hash> {
        let leaf = hash_transfer_leaf(&transfer.compute_body_hash(), &self.signature);
        let digest = TreeKind::Transfers.fold_path(leaf, &self.transfer_path);
        let root = TreeKind::Batches.fold_path(hash_batch_leaf(&digest), &self.batch_path);
        ensure!(
            root == header.batches_root,
            "receipt",
            "the Merkle paths lead to {root}, not to batches_root {}",
            header.batches_root
        );
        Ok(digest)
    }
}

/// The part of a receipt that differs between the transfers of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptPaths {
    proof: InclusionProof,
    outcome: OutcomeProof,
}

impl ReceiptPaths {
    /// Completes the receipt with the proof of its slot.
    pub fn into_receipt(self, slot_proof: Arc<SlotProof>) -> Receipt {
        Receipt {
            proof: self.proof,
            outcome: self.outcome,
            slot_proof,
        }
    }
}

/// A proof that a transfer took effect in `header.slot`. It dereferences to its [`SlotProof`].
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Receipt {
    /// The link from the transfer to the header.
    #[serde(flatten)]
    pub proof: InclusionProof,
    /// The outcomes of the transfer's batch.
    pub outcome: OutcomeProof,
    /// The proof of the block and its results.
    #[serde(flatten)]
    #[schema(value_type = SlotProof)]
    pub slot_proof: Arc<SlotProof>,
}

impl Deref for Receipt {
    type Target = SlotProof;

    fn deref(&self) -> &SlotProof {
        &self.slot_proof
    }
}

impl Receipt {
    /// Requires that the body of `transfer` was applied in `header.slot`.
    pub fn verify(
        &self,
        transfer: TransferRef<'_>,
        configuration: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<()> {
        self.verify_inclusion(transfer)?;
        self.slot_proof.verify(configuration, verifier)
    }

    /// Verifies everything but `slot_proof`, which a client with many receipts checks once per slot
    /// with [`SlotProof::verify`].
    pub fn verify_inclusion(&self, transfer: TransferRef<'_>) -> Result<()> {
        let outcome = self.find_outcome(transfer)?;
        ensure!(
            outcome == Outcome::Applied,
            "receipt",
            "slot {} did not apply this transfer: its outcome is {outcome:?}",
            self.header.slot
        );
        Ok(())
    }

    /// Verifies the Merkle paths, and returns the outcome of `transfer` according to `slot_proof`.
    pub fn find_outcome(&self, transfer: TransferRef<'_>) -> Result<Outcome> {
        let digest = self.proof.verify(transfer, &self.header)?;
        (self.outcome).verify_outcome(&digest, &self.proof.transfer_path, self.get_outcomes_root())
    }
}

/// Builds receipts for one block. The tree of a batch is hashed once, on first use.
pub struct ReceiptBuilder<'a> {
    block: &'a Block,
    outcome_tree: OutcomeTree,
    /// The block index that follows each batch's last transfer.
    batch_ends: Vec<usize>,
    batch_tree: MerkleTree,
    transfer_trees: Vec<OnceLock<MerkleTree>>,
}

impl<'a> ReceiptBuilder<'a> {
    /// Hashes the trees of batches and outcomes.
    pub fn new(finalized: &'a FinalizedBlock) -> Self {
        let block = &finalized.block;
        let batch_ends = block.get_batches().iter().scan(0, |end, batch| {
            *end += batch.get_transfer_count();
            Some(*end)
        });
        let leaves = block
            .get_manifest()
            .get_digests()
            .iter()
            .map(hash_batch_leaf)
            .collect();
        Self {
            block,
            outcome_tree: OutcomeTree::new(block, &finalized.outcomes),
            batch_ends: batch_ends.collect(),
            batch_tree: MerkleTree::new(TreeKind::Batches, leaves),
            transfer_trees: block
                .get_batches()
                .iter()
                .map(|_| OnceLock::new())
                .collect(),
        }
    }

    /// Returns the paths of the transfer at `index` of [`Block::iter_transfers`], if any.
    pub fn build_paths(&self, index: usize) -> Option<ReceiptPaths> {
        let batch_index = self.batch_ends.partition_point(|end| *end <= index);
        let batch = self.block.get_batches().get(batch_index)?;
        let leaf_index = index + batch.get_transfer_count() - self.batch_ends[batch_index];
        let transfer_tree = self.transfer_trees[batch_index].get_or_init(|| {
            MerkleTree::new(
                TreeKind::Transfers,
                merkle::hash_transfer_leaves(batch.iter(), batch.get_body_hashes()),
            )
        });
        let proof = InclusionProof {
            signature: batch.get_transfer(leaf_index)?.get_signature(),
            transfer_path: transfer_tree.build_path(leaf_index),
            batch_path: self.batch_tree.build_path(batch_index),
        };
        let outcome = self.outcome_tree.build_proof(batch_index);
        Some(ReceiptPaths { proof, outcome })
    }
}
