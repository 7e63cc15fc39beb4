//! The definite answers to a submission.

use delmora_types::{Hash, Receipt, Slot, Transfer, ValidatorIndex};

/// Verified proof that a transfer took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finality {
    /// The slot of the block.
    pub slot: Slot,
    /// The hash of the block.
    pub block_hash: Hash,
    /// The validator that supplied the receipt.
    pub validator: ValidatorIndex,
    /// The receipt, which [`ProofVerifier::verify_receipt`] accepts offline.
    pub receipt: Receipt,
    /// The transfer that `receipt` proves, if its body differs from that of the submitted one.
    pub applied_transfer: Option<Transfer>,
}

impl Finality {
    pub(crate) fn new(validator: ValidatorIndex, receipt: Receipt) -> Self {
        Self {
            slot: receipt.certificate.slot,
            block_hash: receipt.certificate.block_hash,
            validator,
            receipt,
            applied_transfer: None,
        }
    }
}

/// The permanent outcome of a submission. Up to f Byzantine validators cannot falsify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// The transfer took effect, or its content did with an `expires_at_ms` of 0. These bytes never do so again.
    Finalized(Finality),
    /// A receipt proves that the id took effect with equal content under another deadline, that of
    /// `applied_transfer`. This transfer never does: it is unpaid, unless it renews that one.
    Duplicate(Finality),
    /// A receipt proves that the id took effect with other content, that of `applied_transfer`. This
    /// transfer never does.
    Conflict(Finality),
    /// The signatures of f+1 validators prove that its deadline passed before it took effect.
    Expired,
}
