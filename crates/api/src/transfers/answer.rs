//! A result before its proofs are attached.

use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::{
    AbsenceClaim, Fingerprints, IndexEntry, Marker, Outcome, ReceiptPaths, Signature, Slot,
    Transfer, TransferKey, TransferRef,
};

/// The memory of one answer's Merkle paths and its binary encoding, if it shares neither and its
/// batch has no skipped transfers.
pub(super) const PATH_BYTES: usize = 2048;
/// The memory of one such answer.
pub(super) const ANSWER_BYTES: usize = size_of::<Answer>() + PATH_BYTES;

pub(super) fn is_cancel(transfer: TransferRef<'_>) -> bool {
    transfer.get_marker() == Some(Marker::Cancel)
}

fn classify_use(is_cancel: bool, is_same_payment: bool) -> TransferStatus {
    match (is_cancel, is_same_payment) {
        (true, _) => TransferStatus::Cancelled,
        (false, true) => TransferStatus::Finalized,
        (false, false) => TransferStatus::Conflict,
    }
}

/// Returns the fingerprint that every cancel marker of `key` has, whatever its deadline.
fn compute_cancel_fingerprint(key: TransferKey) -> [u8; 16] {
    let marker = Marker::Cancel
        .to_body(key, 0)
        .with_signature(Signature([0; 64]));
    Fingerprints::compute(marker.expect("a cancel marker is well-formed").as_ref()).undated
}

#[derive(Clone)]
pub(super) struct Answer {
    pub result: TransferResult,
    /// The paths of the applied transfer, unless its block must be read first.
    pub paths: Option<ReceiptPaths>,
    /// Where a block skipped the submitted body as a repeat.
    pub repeat: Option<Box<(Slot, ReceiptPaths)>>,
    /// `result` holds only if the index and the history do not have the key.
    pub is_provisional: bool,
}

impl From<TransferResult> for Answer {
    fn from(result: TransferResult) -> Self {
        Self {
            result,
            paths: None,
            repeat: None,
            is_provisional: false,
        }
    }
}

impl Answer {
    pub fn new(key: TransferKey, status: TransferStatus) -> Self {
        TransferResult::new(key, status).into()
    }

    pub fn with_reason(mut self, reason: impl ToString) -> Self {
        self.result.reason = Some(reason.to_string());
        self
    }

    pub fn into_provisional(mut self) -> Self {
        self.is_provisional = true;
        self
    }

    /// Returns the answer for `body`, or for a lookup, given that `entry` records its key.
    pub fn from_entry(key: TransferKey, body: Option<&Fingerprints>, entry: IndexEntry) -> Self {
        if entry.is_refusal() {
            return Self::new(key, TransferStatus::LimitExceeded).with_slot(entry.slot);
        }
        let is_same_payment =
            body.is_none_or(|body| entry.classify_repeat(body) == Outcome::Duplicate);
        Self::from_use(
            key,
            entry.slot,
            entry.fingerprint == compute_cancel_fingerprint(key),
            is_same_payment,
        )
    }

    /// Returns the answer for an id that was used in `slot`.
    pub fn from_use(key: TransferKey, slot: Slot, is_cancel: bool, is_same_payment: bool) -> Self {
        Self::new(key, classify_use(is_cancel, is_same_payment)).with_slot(slot)
    }

    /// Returns `expired`, without its proof.
    pub fn from_absence(key: TransferKey, is_whole_id: bool) -> Self {
        let mut answer = Self::new(key, TransferStatus::Expired);
        answer.result.is_whole_id = is_whole_id;
        answer
    }

    /// Returns the answer for an outcome that leaves the id unused until its member acts.
    pub fn from_refusal(key: TransferKey, outcome: Outcome) -> Option<Self> {
        let member = key.debtor_member;
        let (status, reason) = match outcome {
            Outcome::OverQuota => (
                TransferStatus::OverQuota,
                format!(
                    "member {member} has used its quota of permanent ids or imports; use dated ids, or have the quota raised and resubmit"
                ),
            ),
            Outcome::Unmigrated => (
                TransferStatus::Unmigrated,
                format!(
                    "member {member} must import its earlier ids before it uses this one; run `delmora transfer migrate`, and resubmit"
                ),
            ),
            _ => return None,
        };
        Some(Self::new(key, status).with_reason(reason))
    }

    /// Returns the claim that proves this `expired` answer about `attempt`.
    pub fn select_claim(&self, mut attempt: AbsenceClaim) -> AbsenceClaim {
        if self.result.is_whole_id {
            attempt.expires_at_ms = AbsenceClaim::WHOLE_ID;
        }
        attempt
    }

    /// Derives the status from the body that was read with the receipt, and omits that body if it is
    /// `submitted`. An imported fingerprint can be false, and one of version 1 includes the expiry.
    pub fn compare_bodies(&mut self, submitted: Option<TransferRef<'_>>) {
        let result = &mut self.result;
        let Some(used) = result.transfer.as_ref().map(Transfer::as_ref) else {
            return;
        };
        let is_same_payment = submitted.is_none_or(|submitted| used.is_same_payment(submitted));
        let outcome = (result.receipt.as_ref()).map(|receipt| receipt.find_outcome(used));
        result.status = match outcome {
            Some(Ok(Outcome::LimitExceeded)) => TransferStatus::LimitExceeded,
            _ => classify_use(is_cancel(used), is_same_payment),
        };
        if submitted.is_some_and(|submitted| submitted.get_body() == used.get_body()) {
            result.transfer = None;
        }
    }

    pub fn with_slot(mut self, slot: Slot) -> Self {
        self.result.slot = Some(slot);
        self
    }

    /// Only a malformed transfer has no key.
    pub fn get_key(&self) -> Option<TransferKey> {
        Some(TransferKey {
            debtor_member: self.result.debtor_member?,
            id: self.result.id?.into_bytes(),
        })
    }

    /// Withdraws an answer that could not be found or proved, so that the client retries.
    pub fn set_retryable(&mut self, reason: impl ToString) {
        if let Some(key) = self.get_key() {
            *self = Self::new(key, TransferStatus::Overloaded).with_reason(reason);
        }
    }
}
