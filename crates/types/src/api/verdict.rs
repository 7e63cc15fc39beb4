//! The definite answers that a client derives from a result's proofs, whatever its `status` says.

use super::TransferResult;
use crate::error::ensure;
use crate::{
    AbsenceCertificate, AbsenceClaim, Configuration, IndexEntry, Outcome, Parameters, Receipt,
    Result, SlotProof, Transfer, TransferRef, Verifier,
};

/// Verifies the signatures of proofs. An implementation may cache its results.
pub trait EvidenceVerifier {
    /// The parameters of the latest known configuration.
    fn get_parameters(&self) -> Parameters;

    /// See [`SlotProof::verify`].
    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()>;

    /// See [`AbsenceCertificate::verify`].
    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()>;
}

impl EvidenceVerifier for (&Configuration, &dyn Verifier) {
    fn get_parameters(&self) -> Parameters {
        self.0.get_parameters().clone()
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        proof.verify(self.0, self.1)
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        certificate.verify(claim, self.0, self.1)
    }
}

/// A proved answer about one signed transfer. No later block contradicts it (P6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It, or a body that differs only in its expiry, took effect in the slot of `receipt`.
    Finalized,
    /// The other body in `transfer` took effect with its key, and it never will.
    Conflict,
    /// It never took effect and never will.
    Expired,
}

impl Receipt {
    /// Returns whether the index entry that this receipt proves outlasts the deadline of `repeat`,
    /// another body with the same key (R7).
    pub fn covers_deadline(&self, repeat: TransferRef<'_>, parameters: &Parameters) -> bool {
        let window_ms = parameters.get_deduplication_window_ms();
        let retain_until_ms = match self.get_commitment() {
            // The window is unknown until the upgrade has its proof.
            Some(_) if parameters.deduplication_window_ms.is_none() => return false,
            Some(_) => IndexEntry::compute_retention_ms(
                &repeat.get_key(),
                self.header.timestamp_ms,
                window_ms,
            ),
            None => IndexEntry::PERMANENT,
        };
        repeat.get_deadline_ms(window_ms) <= Some(retain_until_ms)
    }

    /// Returns whether `other`, another body with the same key, cannot have taken effect before
    /// this receipt's transfer, because its entry would still have counted.
    pub fn precedes_deadline(&self, other: TransferRef<'_>, parameters: &Parameters) -> bool {
        let deadline_ms = other.get_deadline_ms(parameters.get_deduplication_window_ms());
        self.get_commitment().is_none()
            || deadline_ms.is_none_or(|deadline_ms| self.header.timestamp_ms <= deadline_ms)
    }
}

impl TransferResult {
    /// Returns what this result proves about `submitted`, or `None` if its proofs do not suffice for
    /// a definite answer. Fails if a proof is invalid.
    pub fn verify(
        &self,
        submitted: TransferRef<'_>,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<Verdict>> {
        let Some(receipt) = &self.receipt else {
            return Ok(self
                .verify_absence(submitted, verifier)?
                .then_some(Verdict::Expired));
        };
        let applied = self.transfer.as_ref().map_or(submitted, Transfer::as_ref);
        ensure!(
            applied.get_key() == submitted.get_key(),
            "transfer",
            "its debtor_member or id is not the submitted one"
        );
        receipt.verify_inclusion(applied)?;
        verifier.verify_slot_proof(receipt)?;
        let parameters = &verifier.get_parameters();
        let is_covered = receipt.covers_deadline(submitted, parameters);
        if applied.is_same_payment(submitted) {
            let is_definite = applied.get_body() == submitted.get_body()
                || is_covered
                || self.verify_repeat(submitted, verifier)?.is_some();
            return Ok(is_definite.then_some(Verdict::Finalized));
        }
        // A key can take effect again after its retention, so `submitted` may be the earlier or the
        // later of two applied bodies.
        let is_definite = is_covered && receipt.precedes_deadline(submitted, parameters)
            || self.verify_repeat(submitted, verifier)? == Some(Outcome::Conflict)
            || self.verify_absence(submitted, verifier)?;
        Ok(is_definite.then_some(Verdict::Conflict))
    }

    fn verify_absence(
        &self,
        submitted: TransferRef<'_>,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<bool> {
        let Some(absence) = &self.absence else {
            return Ok(false);
        };
        verifier
            .verify_absence(&submitted.into(), absence)
            .map(|()| true)
    }

    fn verify_repeat(
        &self,
        submitted: TransferRef<'_>,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<Outcome>> {
        let Some(receipt) = &self.repeat_receipt else {
            return Ok(None);
        };
        let outcome = receipt.find_outcome(submitted)?;
        ensure!(
            outcome.is_repeat(),
            "repeat_receipt",
            "expected the outcome Duplicate or Conflict, found {outcome:?}"
        );
        verifier.verify_slot_proof(receipt).map(|()| Some(outcome))
    }
}
