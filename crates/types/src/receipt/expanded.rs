//! The form of a receipt that stands alone, with its own Merkle paths.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::merkle::{self, TreeKind, hash_batch_leaf, hash_transfer_leaf};
use crate::{Hash, Header, OutcomeProof, Result, Sibling, Signature, SlotProof, TransferRef};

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

/// A proof that a transfer took effect in `header.slot`.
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
#[schema(as = Receipt)]
pub struct ExpandedReceipt {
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
