//! An element of a submission, and its state after admission.

use std::sync::Arc;

use delmora_types::api::{MalformedTransfer, TransferResult, TransferStatus};
use delmora_types::{ChainState, Outcome, Transfer, TransferKey, TransferRef};

use super::answer::Answer;
use super::pending::Decision;
use super::pending_transfer::PendingTransfer;
use super::quota::Overload;

/// One element of a submission.
pub(crate) type Candidate = Result<Transfer, MalformedTransfer>;

/// The state of one element after admission.
pub(super) enum Admission {
    Pending(Arc<PendingTransfer>),
    Overloaded(TransferKey, Overload),
    /// It was never valid.
    Malformed(Box<MalformedTransfer>),
    /// It is not valid now, with the reason, but its key may have taken effect.
    Refused(TransferKey, Box<str>),
    /// A block would give it this outcome of [`Answer::from_refusal`], unless its key is used.
    Ineligible(TransferKey, Outcome),
}

impl Admission {
    pub fn new(key: TransferKey, decision: Decision) -> Self {
        match decision {
            Decision::Inserted(entry) | Decision::Attached(entry) => Self::Pending(entry),
            Decision::Refused(cause) => Self::Overloaded(key, cause),
        }
    }

    /// Refuses a transfer that the current configuration does not accept.
    pub fn refuse_by_configuration(tip: &ChainState, key: TransferKey, reason: String) -> Self {
        if tip.get_configuration().get_number() > 0 {
            return Self::Refused(key, reason.into());
        }
        Self::Malformed(Box::new(MalformedTransfer {
            debtor_member: Some(key.debtor_member),
            id: Some(uuid::Uuid::from_bytes(key.id)),
            reason,
        }))
    }

    pub fn get_unresolved(&self) -> Option<&PendingTransfer> {
        match self {
            Self::Pending(entry) if !entry.answer.initialized() => Some(entry),
            _ => None,
        }
    }

    /// Returns the current answer.
    pub fn into_answer(self) -> Answer {
        match self {
            Self::Pending(entry) => {
                let key = entry.identity.key;
                let answer = match Arc::try_unwrap(entry) {
                    Ok(entry) => entry.answer.into_inner(),
                    Err(shared) => shared.answer.get().cloned(),
                };
                answer.map_or_else(
                    || Answer::new(key, TransferStatus::Pending),
                    |answer| *answer,
                )
            }
            Self::Overloaded(key, cause) => {
                Answer::new(key, TransferStatus::Overloaded).with_reason(cause.get_reason())
            }
            Self::Refused(key, reason) => Answer::new(key, TransferStatus::Rejected)
                .with_reason(reason)
                .into_provisional(),
            Self::Ineligible(key, outcome) => Answer::from_refusal(key, outcome)
                .expect("the outcome is a refusal")
                .into_provisional(),
            Self::Malformed(malformed) => Answer::from(TransferResult {
                debtor_member: malformed.debtor_member,
                id: malformed.id,
                status: TransferStatus::Rejected,
                slot: None,
                reason: Some(malformed.reason),
                receipt: None,
                transfer: None,
                repeat_receipt: None,
                absence: None,
                is_whole_id: false,
            }),
        }
    }
}

/// The admissions of a request's elements, in order.
pub(super) struct Admissions {
    pub items: Vec<Admission>,
    /// The Unix time at which the last of them was decided.
    pub time_ms: u64,
}

impl Admissions {
    /// Returns whether a transfer was refused because it waited too long for its verification.
    pub fn has_queue_timeout(&self) -> bool {
        (self.items.iter())
            .any(|item| matches!(item, Admission::Overloaded(_, Overload::Verification)))
    }
}

/// Iterates over the well-formed `candidates` with their indices.
pub(super) fn iter_transfers(
    candidates: &[Candidate],
) -> impl Iterator<Item = (usize, TransferRef<'_>)> {
    (candidates.iter().enumerate())
        .filter_map(|(index, candidate)| Some((index, candidate.as_ref().ok()?.as_ref())))
}
