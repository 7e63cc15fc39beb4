//! Commit certificates, checkpoints and chain proofs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::{
    Block, Configuration, Hash, Header, Result, SignatureSet, Slot, Verifier, View,
    build_signed_message,
};

/// Returns the bytes that a commit vote signs (L2, C6).
pub fn build_commit_message(
    network_id: &Hash,
    slot: Slot,
    view: View,
    block_hash: &Hash,
) -> Vec<u8> {
    let parts = [
        &network_id.0[..],
        &slot.0.to_be_bytes(),
        &view.0.to_be_bytes(),
        &block_hash.0,
    ];
    build_signed_message("delmora/v1/commit", &parts)
}

/// Returns the bytes that a checkpoint vote signs (R7).
pub fn build_checkpoint_message(network_id: &Hash, slot: Slot, chain_hash: &Hash) -> Vec<u8> {
    let parts = [&network_id.0[..], &slot.0.to_be_bytes(), &chain_hash.0];
    build_signed_message("delmora/v1/checkpoint", &parts)
}

/// Returns the bytes that an execution vote signs: if `block_hash` is decided in `slot`, the slot's
/// chain hash is `chain_hash` (R7).
pub fn build_execution_message(
    network_id: &Hash,
    slot: Slot,
    block_hash: &Hash,
    chain_hash: &Hash,
) -> Vec<u8> {
    let parts = [
        &network_id.0[..],
        &slot.0.to_be_bytes(),
        &block_hash.0,
        &chain_hash.0,
    ];
    build_signed_message("delmora/v2/execution", &parts)
}

/// `f + 1` execution votes. They prove `chain_hash` together with the block's commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionCertificate {
    /// The executed slot.
    pub slot: Slot,
    /// The executed block, which is not necessarily the decided one.
    pub block_hash: Hash,
    /// The chain hash after that block.
    pub chain_hash: Hash,
    /// Signatures on [`build_execution_message`].
    pub signatures: SignatureSet,
}

/// A quorum of commit votes, which decides a slot.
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
pub struct CommitCertificate {
    /// The decided slot.
    pub slot: Slot,
    /// The view of the votes, or [`View::DECISION`].
    pub view: View,
    /// The decided block.
    pub block_hash: Hash,
    /// Signatures on [`build_commit_message`].
    pub signatures: SignatureSet,
}

impl CommitCertificate {
    /// Requires a quorum of valid signatures.
    pub fn verify(&self, configuration: &Configuration, verifier: &dyn Verifier) -> Result<()> {
        let message = build_commit_message(
            &configuration.get_network_id(),
            self.slot,
            self.view,
            &self.block_hash,
        );
        self.signatures
            .verify(&message, configuration.get_quorum(), verifier)
    }

    /// Returns whether the signers are a quorum of `configuration`, that of `slot`, and all in it. An
    /// index never changes its key, so this completes a [`Self::verify`] under another configuration.
    pub fn has_quorum(&self, configuration: &Configuration) -> bool {
        self.signatures.len() >= configuration.get_quorum()
            && (self.signatures.iter()).all(|(signer, _)| configuration.has_validator(signer))
    }

    /// Requires that this certificate names `header`'s slot and hash. Signatures are not checked.
    pub fn check_header(&self, header: &Header) -> Result<()> {
        let (slot, block_hash) = (header.slot, header.compute_hash());
        ensure!(
            (self.slot, self.block_hash) == (slot, block_hash),
            "certificate",
            "expected slot {slot} and block {block_hash}, found slot {} and block {}",
            self.slot,
            self.block_hash
        );
        Ok(())
    }
}

/// A block with its commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlock {
    /// The block.
    pub block: Block,
    /// The certificate; decoding does not match it against the block.
    pub certificate: CommitCertificate,
}

impl CertifiedBlock {
    /// Requires a valid certificate for this block.
    pub fn verify(&self, configuration: &Configuration, verifier: &dyn Verifier) -> Result<()> {
        self.certificate.check_header(self.block.get_header())?;
        self.certificate.verify(configuration, verifier)
    }
}

/// `f + 1` signatures on a chain hash, which prove all outcomes through its slot (R7).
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
pub struct Checkpoint {
    /// The last covered slot.
    pub slot: Slot,
    /// The chain hash of `slot`.
    pub chain_hash: Hash,
    /// Signatures on [`build_checkpoint_message`].
    pub signatures: SignatureSet,
}

impl Checkpoint {
    /// Requires `f + 1` valid signatures.
    pub fn verify(&self, configuration: &Configuration, verifier: &dyn Verifier) -> Result<()> {
        let message =
            build_checkpoint_message(&configuration.get_network_id(), self.slot, &self.chain_hash);
        self.signatures
            .verify(&message, configuration.get_max_faults() + 1, verifier)
    }

    /// Returns whether the signers are a quorum of `configuration`, that of `slot`. Such a
    /// checkpoint counts after its set has ended (G7). The signatures are not verified.
    pub fn has_quorum(&self, configuration: &Configuration) -> bool {
        self.signatures.len() >= configuration.get_quorum()
    }
}

/// A proof of the chain hash of one slot. In JSON, `type` is `checkpoint` or `anchor`.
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
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ChainProof {
    /// A checkpoint of the slot.
    Checkpoint(Checkpoint),
    /// The certified header of the slot `window` later, whose `anchor` is the chain hash (S1).
    Anchor {
        /// The later header.
        header: Header,
        /// Its commit certificate.
        certificate: CommitCertificate,
    },
}

impl ChainProof {
    /// The slot whose validators signed this proof.
    pub fn get_signed_slot(&self) -> Slot {
        match self {
            Self::Checkpoint(checkpoint) => checkpoint.slot,
            Self::Anchor { header, .. } => header.slot,
        }
    }

    /// Returns the signatures of a proof that has `f + 1` instead of a quorum.
    pub fn get_minority_signatures(&self) -> Option<&SignatureSet> {
        match self {
            Self::Checkpoint(checkpoint) => Some(&checkpoint.signatures),
            Self::Anchor { .. } => None,
        }
    }

    /// Verifies the proof and returns the proved slot and chain hash.
    pub fn verify(
        &self,
        configuration: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<(Slot, Hash)> {
        match self {
            Self::Checkpoint(checkpoint) => {
                checkpoint.verify(configuration, verifier)?;
                Ok((checkpoint.slot, checkpoint.chain_hash))
            }
            Self::Anchor {
                header,
                certificate,
            } => {
                certificate.check_header(header)?;
                certificate.verify(configuration, verifier)?;
                Ok((
                    header
                        .slot
                        .saturating_sub(configuration.get_parameters().window),
                    header.anchor,
                ))
            }
        }
    }
}
