//! The definite answers that a client derives from a result's proofs, whatever its `status` says.

mod id_use;
mod kind;

use std::ops::RangeInclusive;

pub use self::id_use::{IdUse, compute_dated_deadline_ms, compute_implied_date_ms};
pub use self::kind::Verdict;
use super::TransferResult;
use crate::error::ensure;
use crate::{
    AbsenceCertificate, AbsenceClaim, Configuration, Error, IndexEntry, Outcome, Parameters,
    Receipt, Result, Slot, SlotProof, Transfer, TransferKey, TransferRef, Verifier,
};

/// Verifies the signatures of proofs. An implementation may cache its results.
pub trait EvidenceVerifier {
    /// The parameters of the latest known configuration.
    fn get_parameters(&self) -> Parameters;

    /// The highest `max_block_bytes` of any known configuration, which bounds the blocks of any slot.
    fn get_highest_max_block_bytes(&self) -> usize {
        self.get_parameters().max_block_bytes
    }

    /// A slot from which on protocol version 4 is in force, if one is known.
    fn get_switch_slot(&self) -> Option<Slot> {
        None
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

    fn get_switch_slot(&self) -> Option<Slot> {
        self.0
            .get_rules()
            .has_permanent_ids()
            .then(|| self.0.get_first_slot())
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        proof.verify(self.0, self.1)
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        certificate.verify(claim, self.0, self.1)
    }
}

impl Receipt {
    /// Returns whether `applied`, which this receipt proves, is the only body that ever uses its id.
    /// Protocol versions 2 and 3 forget an id, so their receipts do not show that.
    pub fn proves_only_use(
        &self,
        applied: TransferRef<'_>,
        verifier: &dyn EvidenceVerifier,
    ) -> bool {
        let switch_slot = verifier.get_switch_slot();
        switch_slot.is_some_and(|slot| slot <= self.header.slot)
            || applied.is_marker()
            || self.get_commitment().is_none()
    }

    /// Returns the deadlines with which no other body of `key`, this receipt's key, takes effect
    /// under the rules before protocol version 4 (R7).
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

    /// Like [`Self::verify`], for a submission or a lookup of `claim`. Without `submitted`, any content
    /// matches, so the caller compares the body in `transfer`.
    pub fn verify_claim(
        &self,
        claim: AbsenceClaim,
        submitted: Option<TransferRef<'_>>,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<Verdict>> {
        let Some(receipt) = &self.receipt else {
            return self.verify_absence(claim, verifier);
        };
        let applied = (self.transfer.as_ref().map(Transfer::as_ref).or(submitted))
            .ok_or_else(|| Error::reject_field("transfer", "it is missing beside its receipt"))?;
        ensure!(
            applied.get_key() == claim.key,
            "transfer",
            "its debtor_member or id is not the submitted one"
        );
        let outcome = receipt.verify_use(applied)?;
        verifier.verify_slot_proof(receipt)?;
        if outcome == Outcome::LimitExceeded {
            return Ok(Some(Verdict::LimitExceeded));
        }
        let parameters = &verifier.get_parameters();
        let timestamp_ms = receipt.header.timestamp_ms;
        // This answer is about the content. `classify_payment` tells whether it is the caller's payment.
        let verdict = IdUse::new(applied, timestamp_ms, submitted)
            .classify_payment(claim, None, parameters)
            .unwrap_or(
                match timestamp_ms < compute_implied_date_ms(claim.expires_at_ms, parameters) {
                    true => Verdict::Duplicate,
                    false => Verdict::Finalized,
                },
            );
        if verdict == Verdict::Finalized
            || receipt.proves_only_use(applied, verifier)
            || receipt.decides_claim(applied, claim, parameters)
        {
            return Ok(Some(verdict));
        }
        // The id may have taken effect again outside the retention, so `claim` may be another applied body.
        if let Some(expired) = self.verify_absence(claim, verifier)? {
            return Ok(Some(expired));
        }
        let (Some(repeat), Some(submitted)) = (&self.repeat_receipt, submitted) else {
            return Ok(None);
        };
        let outcome = repeat.find_outcome(submitted)?;
        ensure!(
            outcome.is_repeat(),
            "repeat_receipt",
            "expected the outcome Duplicate or Conflict, found {outcome:?}"
        );
        verifier.verify_slot_proof(repeat)?;
        if verdict == Verdict::Conflict {
            return Ok((outcome == Outcome::Conflict).then_some(verdict));
        }
        // The replay of a paid body is skipped too, so the skip must be due to the entry of `receipt`.
        let excluded_ms = receipt.get_excluded_deadlines_ms(claim.key, parameters);
        let is_skipped_for_applied = repeat.header.slot >= receipt.header.slot
            && repeat.header.timestamp_ms <= *excluded_ms.end();
        Ok(Some(match is_skipped_for_applied {
            true => Verdict::Duplicate,
            false => Verdict::Skipped,
        }))
    }

    fn verify_absence(
        &self,
        mut claim: AbsenceClaim,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<Verdict>> {
        let is_final = self.is_whole_id;
        if is_final {
            claim.expires_at_ms = AbsenceClaim::WHOLE_ID;
        } else if [AbsenceClaim::UNKNOWN_EXPIRY, AbsenceClaim::WHOLE_ID]
            .contains(&claim.expires_at_ms)
        {
            // Such a claim names no attempt.
            return Ok(None);
        }
        let Some(absence) = &self.absence else {
            return Ok(None);
        };
        verifier.verify_absence(&claim, absence)?;
        Ok(Some(Verdict::Expired { is_final }))
    }
}
