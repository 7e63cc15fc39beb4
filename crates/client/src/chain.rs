//! Verification of a contiguous run of blocks, from a stream or a file (R7).

use std::collections::VecDeque;
use std::sync::Arc;

use delmora_types::governance::ConfigurationHistory;
use delmora_types::{ChainProof, ChainStep, Error, FinalizedBlock, Hash, Header, Result, Slot};
use serde::{Deserialize, Serialize};

use crate::ProofVerifier;

/// Proves the chain hash of one slot by a proof of the same or a later slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEvidence {
    /// One step for each slot after the proved one, through the slot of `proof`.
    pub steps: Vec<ChainStep>,
    /// The proof of the chain hash after the last step.
    pub proof: ChainProof,
}

/// A block whose certificate was checked ahead of its turn, on any thread.
pub struct CheckedBlock {
    block: FinalizedBlock,
    /// The configurations under which it is valid, if it is under those that were known.
    valid_under: Option<Arc<ConfigurationHistory>>,
}

impl CheckedBlock {
    /// Does the expensive part of [`ChainVerifier::accept_checked_block`].
    pub fn new(block: FinalizedBlock, verifier: &ProofVerifier) -> Self {
        let valid_under =
            Some(verifier.get_history()).filter(|history| history.verify_block(&block).is_ok());
        Self { block, valid_under }
    }

    /// Returns the block, which may be invalid.
    pub fn get_unverified(&self) -> &FinalizedBlock {
        &self.block
    }
}

/// Checks order, links and certificates, and tracks through which slot the outcomes are proved.
#[derive(Clone)]
pub struct ChainVerifier {
    verifier: Arc<ProofVerifier>,
    proved_slot: Slot,
    /// The chain hash of `proved_slot`; unknown until the first proof of a run that starts after slot 1.
    proved_hash: Option<Hash>,
    /// The chain hashes of the accepted slots after `proved_slot`. Anchors bound it by the window.
    unproved_hashes: VecDeque<Hash>,
    proof: Option<ChainProof>,
}

impl ChainVerifier {
    /// Returns a verifier that expects `first_slot` next.
    pub fn new(verifier: Arc<ProofVerifier>, first_slot: Slot) -> Self {
        let proved_slot = first_slot.saturating_sub(1);
        let proved_hash = (proved_slot == Slot(0)).then(|| verifier.get_genesis().get_network_id());
        Self {
            verifier,
            proved_slot,
            proved_hash,
            unproved_hashes: VecDeque::new(),
            proof: None,
        }
    }

    /// Returns the last slot whose outcomes are proved, or the slot before the first.
    pub fn get_proved_slot(&self) -> Slot {
        self.proved_slot
    }

    /// Returns the last accepted slot, or the slot before the first.
    pub fn get_last_slot(&self) -> Slot {
        self.proved_slot + self.unproved_hashes.len() as u64
    }

    /// Accepts the next block. Its anchor proves the outcomes through the slot one window earlier (S1).
    pub fn accept_block(&mut self, block: &FinalizedBlock) -> Result<()> {
        self.append_block(block, false)
    }

    /// Like [`Self::accept_block`]. The check is repeated only if it failed, or a configuration was added since.
    pub fn accept_checked_block(&mut self, checked: CheckedBlock) -> Result<FinalizedBlock> {
        let is_verified = (checked.valid_under)
            .is_some_and(|history| Arc::ptr_eq(&history, &self.verifier.get_history()));
        (self.append_block(&checked.block, is_verified)).map(|()| checked.block)
    }

    fn append_block(&mut self, block: &FinalizedBlock, is_verified: bool) -> Result<()> {
        let (header, expected_slot) = (block.block.get_header(), self.get_last_slot().next());
        if header.slot != expected_slot {
            return Err(Error::reject_field(
                "slot",
                format_args!("expected {expected_slot}, found {}", header.slot),
            ));
        }
        if let Some(expected) = self
            .get_last_hash()
            .filter(|hash| *hash != block.parent_chain_hash)
        {
            return Err(Error::reject_field(
                "parent_chain_hash",
                format_args!("expected {expected}, found {}", block.parent_chain_hash),
            ));
        }
        if !is_verified {
            self.verifier.verify_block(block)?;
        }
        let anchored_slot = header
            .slot
            .saturating_sub(self.verifier.get_genesis().get_parameters().window);
        self.prove_slot(anchored_slot, header.anchor, || ChainProof::Anchor {
            header: *header,
            certificate: block.certificate.clone(),
        })?;
        self.unproved_hashes.push_back(block.link.chain_hash);
        Ok(())
    }

    /// Accepts the next slot by its header and its step. The next block's parent confirms both.
    pub fn accept_step(&mut self, header: &Header, step: &ChainStep) -> Result<()> {
        let parent = (self.get_last_hash())
            .ok_or_else(|| Error::reject_field("step", "no block precedes it"))?;
        if header.compute_hash() != step.block_hash {
            return Err(Error::reject_field(
                "step",
                "its block_hash is not that of its header",
            ));
        }
        self.unproved_hashes
            .push_back(step.compute_chain_hash(&parent));
        Ok(())
    }

    /// Accepts a proof of an accepted slot. A proof of an already proved slot changes nothing.
    pub fn accept_proof(&mut self, proof: &ChainProof) -> Result<()> {
        let (slot, chain_hash) = self.verifier.verify_chain_proof(proof)?;
        self.prove_slot(slot, chain_hash, || proof.clone())
    }

    /// Ends the run with `evidence` for its last block, which proves every outcome in it.
    pub fn verify_evidence(&self, evidence: &ChainEvidence) -> Result<()> {
        let last_hash = self
            .get_last_hash()
            .ok_or_else(|| Error::reject_field("evidence", "no block precedes it"))?;
        let slot = self.get_last_slot() + evidence.steps.len() as u64;
        let chain_hash = evidence
            .steps
            .iter()
            .fold(last_hash, |parent, step| step.compute_chain_hash(&parent));
        let (proved_slot, proved_hash) = self.verifier.verify_chain_proof(&evidence.proof)?;
        if (slot, chain_hash) != (proved_slot, proved_hash) {
            let reason = format!(
                "it proves chain hash {proved_hash} at slot {proved_slot}, but the blocks yield {chain_hash} at slot {slot}"
            );
            return Err(Error::reject_field("evidence", reason));
        }
        Ok(())
    }

    pub(crate) fn get_proof(&self) -> Option<&ChainProof> {
        self.proof.as_ref()
    }

    pub(crate) fn discard_unproved(&mut self) {
        self.unproved_hashes.clear();
    }

    fn get_last_hash(&self) -> Option<Hash> {
        self.unproved_hashes.back().copied().or(self.proved_hash)
    }

    fn prove_slot(
        &mut self,
        slot: Slot,
        chain_hash: Hash,
        build_proof: impl FnOnce() -> ChainProof,
    ) -> Result<()> {
        if slot <= self.proved_slot {
            return Ok(());
        }
        let index = (slot.0 - self.proved_slot.0 - 1) as usize;
        if self.unproved_hashes.get(index) != Some(&chain_hash) {
            return Err(Error::reject_field(
                "chain_hash",
                format_args!(
                    "the blocks through slot {slot} do not yield the proved chain hash {chain_hash}"
                ),
            ));
        }
        self.unproved_hashes.drain(..=index);
        (self.proved_slot, self.proved_hash, self.proof) =
            (slot, Some(chain_hash), Some(build_proof()));
        Ok(())
    }
}
