//! Receipts: proofs of a transfer's outcome in a certified block (R7).

mod batch_proof;
pub(crate) mod builder;
mod expanded;
pub(crate) mod list;
pub(crate) mod outline;
pub(crate) mod table;

use std::borrow::Cow;
use std::collections::HashSet;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::openapi::{RefOr, Schema};

use self::batch_proof::Leaf;
pub use self::expanded::{ExpandedReceipt, InclusionProof};
use crate::error::ensure;
use crate::{
    Configuration, Outcome, OutcomeProof, Result, Signature, SlotProof, TransferRef, Verifier,
};

#[derive(Clone, Debug)]
enum Paths {
    Own(Box<(InclusionProof, OutcomeProof)>),
    Shared(Leaf),
}

/// The part of a receipt that differs between the transfers of one block.
#[derive(Clone, Debug)]
pub struct ReceiptPaths(Paths);

impl ReceiptPaths {
    /// Completes the receipt with the proof of its slot.
    pub fn into_receipt(self, slot_proof: Arc<SlotProof>) -> Receipt {
        Receipt {
            paths: self,
            slot_proof,
        }
    }

    fn expand_paths(&self) -> (InclusionProof, OutcomeProof) {
        match &self.0 {
            Paths::Own(paths) => (**paths).clone(),
            Paths::Shared(leaf) => leaf.build_paths(),
        }
    }
}

impl PartialEq for ReceiptPaths {
    fn eq(&self, other: &Self) -> bool {
        self.expand_paths() == other.expand_paths()
    }
}

impl Eq for ReceiptPaths {}

impl BorshSerialize for ReceiptPaths {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.expand_paths(), writer)
    }
}

impl BorshDeserialize for ReceiptPaths {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Paths::Own(Box::deserialize_reader(reader)?)))
    }
}

/// A proof that a transfer took effect in `header.slot`. It dereferences to its [`SlotProof`].
///
/// Receipts from one response share the hashes of their batch, and the work of verifying them. One
/// receipt is encoded as an [`ExpandedReceipt`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "ExpandedReceipt", into = "ExpandedReceipt")]
pub struct Receipt {
    pub(crate) paths: ReceiptPaths,
    /// The proof of the block and its results.
    pub slot_proof: Arc<SlotProof>,
}

impl From<ExpandedReceipt> for Receipt {
    fn from(receipt: ExpandedReceipt) -> Self {
        let paths = Paths::Own(Box::new((receipt.proof, receipt.outcome)));
        ReceiptPaths(paths).into_receipt(receipt.slot_proof)
    }
}

impl From<Receipt> for ExpandedReceipt {
    fn from(receipt: Receipt) -> Self {
        receipt.expand()
    }
}

impl utoipa::PartialSchema for Receipt {
    fn schema() -> RefOr<Schema> {
        ExpandedReceipt::schema()
    }
}

impl utoipa::ToSchema for Receipt {
    fn name() -> Cow<'static, str> {
        ExpandedReceipt::name()
    }

    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        ExpandedReceipt::schemas(schemas);
    }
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
        self.check_success(transfer, self.find_outcome(transfer)?)
    }

    /// Like [`Self::verify_inclusion`], but also accepts a refusal that used the id. Returns the outcome.
    pub fn verify_use(&self, transfer: TransferRef<'_>) -> Result<Outcome> {
        match self.find_outcome(transfer)? {
            Outcome::LimitExceeded => Ok(Outcome::LimitExceeded),
            outcome => self.check_success(transfer, outcome).map(|()| outcome),
        }
    }

    fn check_success(&self, transfer: TransferRef<'_>, outcome: Outcome) -> Result<()> {
        ensure!(
            outcome == Outcome::get_success(transfer),
            "receipt",
            "slot {} did not apply this transfer: its outcome is {outcome:?}",
            self.header.slot
        );
        Ok(())
    }

    /// Verifies the Merkle paths, and returns the outcome of `transfer` according to `slot_proof`.
    pub fn find_outcome(&self, transfer: TransferRef<'_>) -> Result<Outcome> {
        match &self.paths.0 {
            Paths::Own(paths) => {
                let (proof, outcome) = &**paths;
                let digest = proof.verify(transfer, &self.header)?;
                outcome.verify_outcome(&digest, &proof.transfer_path, self.get_outcomes_root())
            }
            Paths::Shared(leaf) => leaf.find_outcome(transfer, self),
        }
    }

    /// Returns the debtor's signature as the block holds it. See [`InclusionProof::signature`].
    pub fn get_signature(&self) -> Signature {
        match &self.paths.0 {
            Paths::Own(paths) => paths.0.signature,
            Paths::Shared(leaf) => leaf.signature,
        }
    }

    /// Returns this receipt with its own Merkle paths.
    pub fn expand(&self) -> ExpandedReceipt {
        let (proof, outcome) = self.paths.expand_paths();
        ExpandedReceipt {
            proof,
            outcome,
            slot_proof: self.slot_proof.clone(),
        }
    }

    /// Returns whether it refers to a proof of its batch, unlike one that was decoded by itself.
    pub fn is_shared(&self) -> bool {
        matches!(self.paths.0, Paths::Shared(_))
    }

    /// Returns the memory of the distinct proofs of batches that `receipts` keep alive.
    pub fn sum_shared_bytes<'a>(receipts: impl Iterator<Item = &'a Self>) -> usize {
        let mut addresses = HashSet::new();
        let get_new_bytes = |receipt: &Self| match &receipt.paths.0 {
            Paths::Shared(Leaf { batch, .. }) if addresses.insert(Arc::as_ptr(batch)) => {
                batch.get_memory_bytes()
            }
            _ => 0,
        };
        receipts.map(get_new_bytes).sum()
    }
}
