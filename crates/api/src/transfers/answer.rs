//! A result before its proofs are attached.

use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::{Fingerprints, IndexEntry, Outcome, ReceiptPaths, Slot, TransferKey};

/// The memory of one answer's Merkle paths and its binary encoding, if it shares neither and its
/// batch has no skipped transfers.
pub(super) const PATH_BYTES: usize = 2048;
/// The memory of one such answer.
pub(super) const ANSWER_BYTES: usize = size_of::<Answer>() + PATH_BYTES;

/// Returns whether `entry` can hide an earlier use of its id by a body with `deadline_ms`.
pub(super) fn can_be_second_use(entry: &IndexEntry, deadline_ms: u64, window_ms: u64) -> bool {
    entry.retain_until_ms > deadline_ms.saturating_add(window_ms)
        && entry.retain_until_ms != IndexEntry::PERMANENT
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

    /// Returns the answer for `body`, given that `entry` records its key.
    pub fn from_entry(key: TransferKey, body: &Fingerprints, entry: IndexEntry) -> Self {
        let status = match entry.classify_repeat(body) {
            Outcome::Duplicate => TransferStatus::Finalized,
            _ => TransferStatus::Conflict,
        };
        Self::new(key, status).with_slot(entry.slot)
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
