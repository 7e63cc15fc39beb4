//! One admitted transfer that is not final yet.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use delmora_types::api::TransferStatus::{Expired, Overloaded};
use delmora_types::{ChainState, Fingerprints, Marker, Signature, Transfer, TransferKey};
use futures_util::future::Shared;
use tokio::sync::{SetOnce, oneshot};

use super::answer::Answer;

/// How long a request waits past its timeout for the disk write that `pending` promises.
pub(super) const PERSISTENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Completes when the backend has written a submission to disk.
pub(super) type Persistence = Shared<oneshot::Receiver<()>>;

/// The fields of a transfer that the table keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct TransferIdentity {
    pub key: TransferKey,
    pub fingerprints: Fingerprints,
    signature: Signature,
    pub is_cancel: bool,
    pub ends_migration: bool,
    /// The time after which no block applies it.
    pub deadline_ms: u64,
    /// See [`Transfer::get_pending_size`].
    pub byte_size: usize,
}

impl TransferIdentity {
    pub fn new(transfer: &Transfer, tip: &ChainState) -> Self {
        let (transfer, byte_size) = (transfer.as_ref(), transfer.get_pending_size());
        let deadline_ms = tip.find_end_ms(&transfer.into());
        let marker = transfer.get_marker();
        Self {
            key: transfer.get_key(),
            fingerprints: Fingerprints::compute(transfer),
            signature: transfer.get_signature(),
            is_cancel: marker == Some(Marker::Cancel),
            ends_migration: marker == Some(Marker::Migrated),
            deadline_ms: deadline_ms.unwrap_or(0),
            byte_size,
        }
    }

    pub fn get_deadline_key(&self) -> DeadlineKey {
        (self.deadline_ms, self.key, self.fingerprints.exact)
    }
}

/// A deadline with the key and the exact fingerprint of its transfer.
pub(super) type DeadlineKey = (u64, TransferKey, [u8; 16]);

/// One admitted transfer, shared by every request that waits for it.
pub(super) struct PendingTransfer {
    pub identity: TransferIdentity,
    pub persistence: Persistence,
    /// The first admission of the body. Resubmissions attach to this entry, and so leave it unchanged.
    pub admitted_at: Instant,
    /// Set once, by whoever removes the entry from the table.
    pub answer: SetOnce<Box<Answer>>,
    pub needs_lookup: AtomicBool,
}

impl PendingTransfer {
    /// Returns whether a slot that the table never saw can have decided this unresolved entry.
    pub fn needs_lookup(&self) -> bool {
        self.needs_lookup.load(Ordering::Acquire) && !self.answer.initialized()
    }

    pub fn set_answer(&self, answer: Answer) {
        let outcome = self.answer.set(Box::new(answer));
        debug_assert!(outcome.is_ok(), "an entry is resolved once");
    }

    pub fn set_retryable(&self, reason: &str) {
        self.set_answer(Answer::new(self.identity.key, Overloaded).with_reason(reason));
    }

    /// Only the history can tell whether a transfer that is past its deadline took effect.
    pub fn set_past_deadline(&self) {
        self.set_answer(Answer::new(self.identity.key, Expired).into_provisional());
    }
}
