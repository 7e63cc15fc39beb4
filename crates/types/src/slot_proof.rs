//! Proofs of one slot's block and of the results of its execution (R7).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::attestation::verify_attestations;
use crate::error::ensure;
use crate::{
    Assertion, ChainProof, ChainStep, CommitCertificate, Configuration, FinalizedBlock, Hash,
    Header, Result, SignatureSet, Slot, SlotCommitment, Verifier, build_execution_message, codec,
};

/// The evidence for the results of a certified block. In JSON, `type` names the variant.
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
pub enum ExecutionProof {
    /// The slot's own execution votes.
    Votes {
        /// The preimage of the slot's chain hash.
        commitment: SlotCommitment,
        /// `f + 1` signatures on [`build_execution_message`].
        signatures: SignatureSet,
    },
    /// A proof of the chain hash of this or a later slot.
    Chain {
        /// The preimage of the slot's chain hash.
        commitment: SlotCommitment,
        /// One step for each later slot, through the one that `proof` proves.
        #[borsh(
            serialize_with = "codec::write_list",
            deserialize_with = "codec::read_list"
        )]
        steps: Vec<ChainStep>,
        /// The checkpoint or anchor.
        proof: Box<ChainProof>,
    },
    /// Attestations of the outcomes, for a slot of protocol version 1.
    Attestation {
        /// The Merkle root of the outcomes.
        outcomes_root: Hash,
        /// `f + 1` attestations of [`Assertion::Outcomes`].
        signatures: SignatureSet,
    },
}

/// The part of a receipt or statement proof that all transfers of a slot share.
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
pub struct SlotProof {
    /// The header of the slot's block.
    pub header: Header,
    /// The commit certificate of that block.
    pub certificate: CommitCertificate,
    /// The evidence for the block's results.
    pub execution: ExecutionProof,
}

impl SlotProof {
    /// Pairs the certified header of `finalized` with `execution`.
    pub fn new(finalized: &FinalizedBlock, execution: ExecutionProof) -> Self {
        Self {
            header: *finalized.block.get_header(),
            certificate: finalized.certificate.clone(),
            execution,
        }
    }

    /// Returns the slot's commitment, unless it ran protocol version 1.
    pub fn get_commitment(&self) -> Option<&SlotCommitment> {
        match &self.execution {
            ExecutionProof::Votes { commitment, .. } | ExecutionProof::Chain { commitment, .. } => {
                Some(commitment)
            }
            ExecutionProof::Attestation { .. } => None,
        }
    }

    /// The Merkle root of the slot's outcomes.
    pub fn get_outcomes_root(&self) -> &Hash {
        match &self.execution {
            ExecutionProof::Votes { commitment, .. } | ExecutionProof::Chain { commitment, .. } => {
                &commitment.summary.outcomes_root
            }
            ExecutionProof::Attestation { outcomes_root, .. } => outcomes_root,
        }
    }

    /// Returns the signatures on the results, if they are `f + 1` instead of a quorum.
    pub fn get_minority_signatures(&self) -> Option<&SignatureSet> {
        match &self.execution {
            ExecutionProof::Votes { signatures, .. }
            | ExecutionProof::Attestation { signatures, .. } => Some(signatures),
            ExecutionProof::Chain { proof, .. } => proof.get_minority_signatures(),
        }
    }

    /// Requires that the block is decided and has the stated results.
    pub fn verify(&self, configuration: &Configuration, verifier: &dyn Verifier) -> Result<()> {
        self.verify_with_signers(|_| (configuration, verifier))
    }

    /// Like [`Self::verify`], with the validators that `get_signers` returns for each signed slot.
    pub fn verify_with_signers<'a>(
        &self,
        get_signers: impl Fn(Slot) -> (&'a Configuration, &'a dyn Verifier),
    ) -> Result<()> {
        let (configuration, verifier) = get_signers(self.header.slot);
        self.verify_certificate(configuration, verifier)?;
        self.verify_execution(get_signers)
    }

    pub(crate) fn verify_certificate(
        &self,
        configuration: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<()> {
        self.certificate.check_header(&self.header)?;
        self.certificate.verify(configuration, verifier)
    }

    pub(crate) fn verify_execution<'a>(
        &self,
        get_signers: impl Fn(Slot) -> (&'a Configuration, &'a dyn Verifier),
    ) -> Result<()> {
        let (configuration, verifier) = get_signers(self.header.slot);
        let CommitCertificate {
            slot, block_hash, ..
        } = self.certificate;
        match &self.execution {
            ExecutionProof::Votes {
                commitment,
                signatures,
            } => {
                let chain_hash = commitment.compute_chain_hash(block_hash);
                let network_id = configuration.get_network_id();
                let message = build_execution_message(&network_id, slot, &block_hash, &chain_hash);
                signatures.verify(&message, configuration.get_max_faults() + 1, verifier)
            }
            ExecutionProof::Chain {
                commitment,
                steps,
                proof,
            } => {
                let append_step = |parent, step: &ChainStep| step.compute_chain_hash(&parent);
                let last_hash =
                    (steps.iter()).fold(commitment.compute_chain_hash(block_hash), append_step);
                let last_slot = slot + steps.len() as u64;
                let (configuration, verifier) = get_signers(proof.get_signed_slot());
                let (proved_slot, proved_hash) = proof.verify(configuration, verifier)?;
                ensure!(
                    (last_slot, last_hash) == (proved_slot, proved_hash),
                    "execution",
                    "it proves chain hash {proved_hash} at slot {proved_slot}, but the steps yield {last_hash} at slot {last_slot}"
                );
                Ok(())
            }
            &ExecutionProof::Attestation {
                outcomes_root,
                ref signatures,
            } => {
                let assertion = Assertion::Outcomes {
                    slot,
                    outcomes_root,
                };
                verify_attestations(
                    &assertion.compute_digest(),
                    signatures,
                    configuration,
                    verifier,
                )
            }
        }
    }
}
