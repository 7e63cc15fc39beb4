//! Verifies the results of one response, and takes the shared verifier's locks once for each slot.

use std::sync::Arc;

use delmora_types::api::{EvidenceVerifier, TransferResult, TransferStatus, Verdict};
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, Error, Parameters, Result, Slot, SlotProof, Transfer,
};

use crate::ProofVerifier;
use crate::proof_verifier::check_step_count;

pub(crate) struct ResultVerifier<'a> {
    verifier: &'a ProofVerifier,
    parameters: Parameters,
    /// The slot proof of the last receipt, and the verified one that replaced it.
    last_proofs: Option<[Arc<SlotProof>; 2]>,
    /// See [`crate::results::MIN_RESULTS_PER_PROOF_COPY`].
    pub copies_proofs: bool,
}

impl<'a> ResultVerifier<'a> {
    pub fn new(verifier: &'a ProofVerifier) -> Self {
        Self {
            verifier,
            parameters: verifier.get_parameters(),
            last_proofs: None,
            copies_proofs: false,
        }
    }

    /// See [`ProofVerifier::accept_slot_proof`].
    fn accept_slot_proof(&mut self, proof: &mut Arc<SlotProof>) -> Result<()> {
        match &self.last_proofs {
            Some([received, verified]) if Arc::ptr_eq(received, proof) => {
                if !Arc::ptr_eq(verified, proof) {
                    *proof = verified.clone();
                }
            }
            _ => {
                let received = proof.clone();
                self.verifier.accept_slot_proof(proof)?;
                // A response with many slots copies only the first one's proof.
                if std::mem::take(&mut self.copies_proofs) {
                    *proof = Arc::new((**proof).clone());
                }
                self.last_proofs = Some([received, proof.clone()]);
            }
        }
        Ok(())
    }

    /// Returns what `result` proves about `claim`, whose body is `submitted` if known. It may replace
    /// the receipt's slot proof by an equivalent one.
    pub fn accept_result(
        &mut self,
        claim: AbsenceClaim,
        submitted: Option<&Transfer>,
        result: &mut TransferResult,
    ) -> Result<Option<Verdict>> {
        if let Some(receipt) = &mut result.receipt {
            self.accept_slot_proof(&mut receipt.slot_proof)?;
        }
        let submitted = submitted.map(Transfer::as_ref);
        match result.verify_claim(claim, submitted, self) {
            // Release 0.4.0 serves `f + 1` attestations. They prove nothing (T1), and show no fault either.
            Err(error @ Error::NoQuorum { .. }) if result.absence.is_some() => {
                (result.absence, result.is_whole_id) = (None, false);
                result.status = TransferStatus::Indeterminate;
                result.reason = Some(format!("it states the expiry, but {error}"));
                result.verify_claim(claim, submitted, self)
            }
            verdict => verdict,
        }
    }
}

impl EvidenceVerifier for ResultVerifier<'_> {
    fn get_parameters(&self) -> Parameters {
        self.parameters.clone()
    }

    fn get_highest_max_block_bytes(&self) -> usize {
        self.verifier.get_highest_max_block_bytes()
    }

    fn get_switch_slot(&self) -> Option<Slot> {
        self.verifier.get_switch_slot()
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        match &self.last_proofs {
            Some([_, verified]) if std::ptr::eq(&**verified, proof) => Ok(()),
            _ => check_step_count(proof).and_then(|()| self.verifier.verify_slot_proof(proof)),
        }
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        self.verifier.verify_absence(claim, certificate)
    }
}
