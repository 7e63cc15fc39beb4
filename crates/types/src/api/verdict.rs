//! The definite answers that a client derives from a result's proofs, whatever its `status` says.

use std::ops::RangeInclusive;

use super::TransferResult;
use crate::error::ensure;
use crate::{
    AbsenceCertificate, AbsenceClaim, Configuration, Error, IndexEntry, Outcome, Parameters,
    Receipt, Result, SlotProof, Transfer, TransferKey, TransferRef, Verifier,
};

/// Verifies the signatures of proofs. An implementation may cache its results.
pub trait EvidenceVerifier {
    /// The parameters of the latest known configuration.
    fn get_parameters(&self) -> Parameters;

    /// The highest `max_block_bytes` of any known configuration, which bounds the blocks of any slot.
    fn get_highest_max_block_bytes(&self) -> usize {
        self.get_parameters().max_block_bytes
    }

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
    /// It took effect in the slot of `receipt`, or its content did with the same deadline or with
    /// an `expires_at_ms` of 0.
    Finalized,
    /// Its content took effect under the other deadline in `transfer`, and it never will.
    Duplicate,
    /// A block skipped it as a repeat. It cannot take effect any more, but may have done so before.
    Skipped,
    /// The other body in `transfer` took effect with its key, and it never will.
    Conflict,
    /// It never took effect and never will.
    Expired,
}

impl Receipt {
    /// Returns the deadlines with which no other body of `key`, this receipt's key, takes effect (R7).
    pub fn get_excluded_deadlines_ms(
        &self,
        key: TransferKey,
        parameters: &Parameters,
    ) -> RangeInclusive<u64> {
        let timestamp_ms = self.header.timestamp_ms;
        match (self.get_commitment(), parameters.deduplication_window_ms) {
            (None, _) => 0..=IndexEntry::PERMANENT,
            // The window is unknown until the upgrade has its proof.
            (Some(_), None) => timestamp_ms..=timestamp_ms,
            (Some(_), Some(window_ms)) => {
                timestamp_ms..=IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms)
            }
        }
    }

    /// Returns whether the index entry that this receipt proves outlasts the deadline of `repeat`,
    /// another body with the same key (R7).
    pub fn covers_deadline(
        &self,
        repeat: impl Into<AbsenceClaim>,
        parameters: &Parameters,
    ) -> bool {
        let AbsenceClaim { key, expires_at_ms } = repeat.into();
        key.get_deadline_ms(expires_at_ms, parameters.get_deduplication_window_ms())
            <= Some(*self.get_excluded_deadlines_ms(key, parameters).end())
    }

    /// Returns whether `other`, another body with the same key, cannot have taken effect before
    /// this receipt's transfer, because its entry would still have counted.
    pub fn precedes_deadline(
        &self,
        other: impl Into<AbsenceClaim>,
        parameters: &Parameters,
    ) -> bool {
        let AbsenceClaim { key, expires_at_ms } = other.into();
        let deadline_ms =
            key.get_deadline_ms(expires_at_ms, parameters.get_deduplication_window_ms());
        self.get_commitment().is_none()
            || deadline_ms.is_none_or(|deadline_ms| self.header.timestamp_ms <= deadline_ms)
    }

    /// Returns whether `applied`, which this receipt proves, is the only body that can take effect
    /// in the validity of `claim`. Otherwise it is an earlier or later use of the id.
    pub fn decides_claim(
        &self,
        applied: TransferRef<'_>,
        claim: AbsenceClaim,
        parameters: &Parameters,
    ) -> bool {
        applied.get_expires_at_ms() == claim.expires_at_ms
            || self.covers_deadline(claim, parameters) && self.precedes_deadline(claim, parameters)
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
        self.verify_claim(submitted.into(), Some(submitted), verifier)
    }

    /// Like [`Self::verify`], for a submission or a lookup of `claim`. Without `submitted`,
    /// [`Verdict::Finalized`] is about the body in `transfer`, whose content and deadline the caller
    /// compares.
    pub fn verify_claim(
        &self,
        claim: AbsenceClaim,
        submitted: Option<TransferRef<'_>>,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<Verdict>> {
        let Some(receipt) = &self.receipt else {
            return Ok(self
                .verify_absence(claim, verifier)?
                .then_some(Verdict::Expired));
        };
        let applied = (self.transfer.as_ref().map(Transfer::as_ref).or(submitted))
            .ok_or_else(|| Error::reject_field("transfer", "it is missing beside its receipt"))?;
        ensure!(
            applied.get_key() == claim.key,
            "transfer",
            "its debtor_member or id is not the submitted one"
        );
        receipt.verify_inclusion(applied)?;
        verifier.verify_slot_proof(receipt)?;
        let parameters = &verifier.get_parameters();
        // A key can take effect again after its retention, so `claim` may be the earlier or the
        // later of two applied bodies.
        let is_decided = receipt.decides_claim(applied, claim, parameters);
        if !is_decided && self.verify_absence(claim, verifier)? {
            return Ok(Some(Verdict::Expired));
        }
        let Some(submitted) = submitted else {
            let is_undated = claim.expires_at_ms == AbsenceClaim::UNKNOWN_EXPIRY;
            return Ok((is_decided || is_undated).then_some(Verdict::Finalized));
        };
        let repeat_outcome = match is_decided {
            true => None,
            false => self.verify_repeat(submitted, verifier)?,
        };
        if !applied.is_same_payment(submitted) {
            let is_proved = is_decided || repeat_outcome == Some(Outcome::Conflict);
            return Ok(is_proved.then_some(Verdict::Conflict));
        }
        if !is_decided && repeat_outcome.is_none() {
            return Ok(None);
        }
        let expires_at_ms = applied.get_expires_at_ms();
        if expires_at_ms == 0 || Some(expires_at_ms) == claim.get_deadline_ms(parameters) {
            return Ok(Some(Verdict::Finalized));
        }
        // The replay of a paid body is skipped too, so the skip must be due to the entry of `receipt`.
        let is_skipped_for_applied = self.repeat_receipt.as_ref().is_some_and(|repeat| {
            let excluded_ms = receipt.get_excluded_deadlines_ms(claim.key, parameters);
            repeat.header.slot >= receipt.header.slot
                && repeat.header.timestamp_ms <= *excluded_ms.end()
        });
        Ok(Some(match is_decided || is_skipped_for_applied {
            true => Verdict::Duplicate,
            false => Verdict::Skipped,
        }))
    }

    fn verify_absence(&self, claim: AbsenceClaim, verifier: &dyn EvidenceVerifier) -> Result<bool> {
        // A certificate of an unknown expiry is not about the caller's body.
        match &self.absence {
            Some(absence) if claim.expires_at_ms != AbsenceClaim::UNKNOWN_EXPIRY => {
                verifier.verify_absence(&claim, absence).map(|()| true)
            }
            _ => Ok(false),
        }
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
