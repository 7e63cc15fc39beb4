//! The outcomes of a block's transfers (R7), and their Merkle tree.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::merkle::{self, MerkleTree, TreeKind};
use crate::{Batch, Block, Error, Hash, Result, Sibling, TransferRef, codec};

/// The effect of one transfer in a block (R7).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
    Hash,
)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
pub enum Outcome {
    /// The transfer takes effect.
    Applied = 0,
    /// The same body, apart from its expiry, took effect earlier.
    Duplicate = 1,
    /// Another body with the same key took effect earlier, or a refused payment has used the key.
    Conflict = 2,
    /// It has no deadline, or that or its dated id's range ends before the block's timestamp. This proves nothing about its key.
    Expired = 3,
    /// Its deadline is more than one deduplication window after the block's timestamp, or its dated id's range starts after it.
    Early = 4,
    /// The marker uses its id. It moves no money, so it is in no statement or total.
    Marked = 5,
    /// Its member has reached the quota or the import allowance. The id stays unused.
    OverQuota = 6,
    /// Its id is permanent, and its member has not migrated. The id stays unused.
    Unmigrated = 7,
    /// It would take its debtor's unsettled net debit over the cap (N2). It uses its id, and moves no money.
    LimitExceeded = 8,
}

impl Outcome {
    /// Returns the outcome with which `transfer` uses its id.
    #[inline]
    pub fn get_success(transfer: TransferRef<'_>) -> Self {
        match transfer.is_marker() {
            true => Self::Marked,
            false => Self::Applied,
        }
    }

    /// Returns whether the body is the first use of its id, and so has an index entry. Only
    /// [`Self::Applied`] means that it is paid.
    #[inline]
    pub fn uses_id(self) -> bool {
        matches!(self, Self::Applied | Self::Marked | Self::LimitExceeded)
    }

    /// Returns whether an index entry had the transfer's key. That entry then covers its deadline.
    pub fn is_repeat(self) -> bool {
        matches!(self, Self::Duplicate | Self::Conflict)
    }
}

/// A transfer of a batch that was not applied.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct SkippedTransfer {
    /// Its index in the batch.
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    pub index: u32,
    /// Its outcome.
    pub reason: Outcome,
}

/// The outcomes of one batch, with their path to the slot's `outcomes_root`.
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
pub struct OutcomeProof {
    /// The number of transfers in the batch.
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    pub transfer_count: u32,
    /// Those that were not applied, in batch order.
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    pub skipped: Vec<SkippedTransfer>,
    /// The path from the batch's leaf to `outcomes_root`.
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    pub path: Vec<Sibling>,
}

impl OutcomeProof {
    fn hash_leaf(&self, digest: &Hash) -> Hash {
        let mut content = [&digest.0[..], &self.transfer_count.to_be_bytes()].concat();
        codec::write_list(&self.skipped, &mut content).expect("sequence lengths fit in u32");
        TreeKind::Outcomes.hash_leaf(&content)
    }

    /// Returns the root that `path` leads to from the outcomes of the batch `digest`.
    pub(crate) fn compute_root(&self, digest: &Hash) -> Hash {
        TreeKind::Outcomes.fold_path(self.hash_leaf(digest), &self.path)
    }

    pub(crate) fn check_root(root: &Hash, outcomes_root: &Hash) -> Result<()> {
        ensure!(
            root == outcomes_root,
            "outcome",
            "the Merkle path leads to {root}, not to outcomes_root {outcomes_root}"
        );
        Ok(())
    }

    /// Returns the outcome at `index`. Only a checked root shows that `skipped` is sorted.
    pub(crate) fn get_outcome(&self, index: u32) -> Outcome {
        let position = (self.skipped).binary_search_by_key(&index, |skipped| skipped.index);
        position.map_or(Outcome::Applied, |position| self.skipped[position].reason)
    }

    /// Returns the outcome of the transfer that `transfer_path` links to the batch `digest`.
    pub(crate) fn verify_outcome(
        &self,
        digest: &Hash,
        transfer_path: &[Sibling],
        outcomes_root: &Hash,
    ) -> Result<Outcome> {
        Self::check_root(&self.compute_root(digest), outcomes_root)?;
        let index =
            merkle::find_leaf_index(self.transfer_count, transfer_path).ok_or_else(|| {
                Error::reject_field("transfer_path", "it does not fit transfer_count")
            })?;
        Ok(self.get_outcome(index))
    }
}

/// The tree whose root is `outcomes_root`.
pub(crate) struct OutcomeTree {
    /// Each batch's proof, without its path.
    leaves: Vec<OutcomeProof>,
    tree: MerkleTree,
}

impl OutcomeTree {
    /// `outcomes` has one element per transfer of `block`.
    pub fn new(block: &Block, outcomes: &[Outcome]) -> Self {
        let mut remaining = outcomes.iter().copied();
        let build_leaf = |batch: &Batch| {
            let transfer_count = batch.get_transfer_count() as u32;
            let skipped = ((0..transfer_count).zip(&mut remaining))
                .filter(|(_, outcome)| *outcome != Outcome::Applied)
                .map(|(index, reason)| SkippedTransfer { index, reason });
            OutcomeProof {
                transfer_count,
                skipped: skipped.collect(),
                path: Vec::new(),
            }
        };
        let leaves = block.get_batches().iter().map(build_leaf).collect();
        Self::from_leaves(block.get_manifest().get_digests(), leaves)
    }

    /// `leaves` has the outcomes of each batch of `digests`.
    pub fn from_leaves(digests: &[Hash], leaves: Vec<OutcomeProof>) -> Self {
        let hashes = (leaves.iter().zip(digests)).map(|(leaf, digest)| leaf.hash_leaf(digest));
        let tree = MerkleTree::new(TreeKind::Outcomes, hashes.collect());
        Self { leaves, tree }
    }

    pub fn get_leaves(&self) -> &[OutcomeProof] {
        &self.leaves
    }

    pub fn compute_root(&self) -> Hash {
        self.tree.compute_root()
    }

    pub fn build_proof(&self, batch_index: usize) -> OutcomeProof {
        OutcomeProof {
            path: self.tree.build_path(batch_index),
            ..self.leaves[batch_index].clone()
        }
    }
}
