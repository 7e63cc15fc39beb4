//! The parts of a submission, and their state after admission.

use std::ops::Range;
use std::sync::Arc;

use delmora_mempool::{Decision, Overload, Placement, Run};
use delmora_types::api::{MalformedTransfer, TransferResult, TransferStatus};
use delmora_types::{ChainState, MemberId, Outcome, ReceiptPaths, Slot, TransferKey, TransferRef};

use super::answer::Answer;
use super::waiter::{PendingRun, Waiter};

/// Consecutive elements of a submission.
#[derive(Clone)]
pub(crate) enum Candidate {
    Run(Run),
    /// The bytes of a pending run, which were not decoded.
    Resent(Arc<PendingRun>),
    /// Transfers beyond their member's window, which were not decoded.
    Refused(Vec<TransferKey>),
    Malformed(Box<MalformedTransfer>),
}

impl Candidate {
    pub fn get_run(&self) -> Option<&Run> {
        match self {
            Self::Run(run) => Some(run),
            Self::Resent(pending) => Some(&pending.run),
            Self::Refused(_) | Self::Malformed(_) => None,
        }
    }

    /// Returns the run, unless it is known to be pending.
    pub fn get_new_run(&self) -> Option<&Run> {
        self.get_run().filter(|_| matches!(self, Self::Run(_)))
    }

    pub fn get_transfer_count(&self) -> usize {
        match self {
            Self::Refused(keys) => keys.len(),
            _ => self.get_run().map_or(1, Run::get_transfer_count),
        }
    }

    /// Returns the debtors of its well-formed transfers, at least once each.
    pub fn iter_members(&self) -> impl Iterator<Item = MemberId> {
        let keys = match self {
            Self::Refused(keys) => &keys[..],
            _ => &[],
        };
        (keys.iter().map(|key| key.debtor_member)).chain(self.get_run().map(Run::get_member))
    }

    /// Returns the admission of a candidate that needs no thread, or else its run.
    pub(super) fn decide_early(&self) -> Result<Admission, &Run> {
        match self {
            Self::Run(run) => Err(run),
            Self::Resent(pending) if pending.needs_lookup() => Err(&pending.run),
            Self::Resent(pending) => Ok(Admission::Pending(
                pending.clone(),
                0..pending.run.get_transfer_count(),
            )),
            Self::Refused(keys) => Ok(Admission::Overloaded(keys.clone(), Overload::Window)),
            Self::Malformed(malformed) => Ok(Admission::Malformed(malformed.clone())),
        }
    }
}

/// The state of consecutive elements after admission. The variants with one key have one element.
pub(super) enum Admission {
    /// They have the bodies at these indexes of this run.
    Pending(Arc<PendingRun>, Range<usize>),
    /// They have the bodies of transfers that this slot has applied.
    Finalized(Slot, Vec<(TransferKey, ReceiptPaths)>),
    Overloaded(Vec<TransferKey>, Overload),
    /// It was never valid.
    Malformed(Box<MalformedTransfer>),
    /// It is not valid now, with the reason, but its key may have taken effect.
    Refused(TransferKey, Box<str>),
    /// A block would give it this outcome of [`Answer::from_refusal`], unless its key is used.
    Ineligible(TransferKey, Outcome),
}

impl Admission {
    /// `placement` is about the submitted `run`.
    pub fn from_placement(run: &Run, placement: Placement<Waiter>) -> Self {
        let Placement { indexes, decision } = placement;
        match decision {
            Decision::Pending { run, first_index } => {
                Self::Pending(run, first_index..first_index + indexes.len())
            }
            Decision::Refused(cause) => {
                let keys = indexes.map(|index| run.get_transfer(index).get_key());
                Self::Overloaded(keys.collect(), cause)
            }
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

    /// Returns the run and the indexes of a pending admission, unless all of them are resolved.
    pub fn get_unresolved(&self) -> Option<(&PendingRun, &Range<usize>)> {
        match self {
            Self::Pending(pending, indexes) if !pending.waiter.is_resolved(indexes) => {
                Some((pending, indexes))
            }
            _ => None,
        }
    }

    /// Appends the current answer of each element to `answers`.
    pub fn append_answers(self, answers: &mut Vec<Answer>) {
        match self {
            Self::Pending(pending, indexes) => {
                (pending.waiter).append_answers(&pending.run, indexes, answers)
            }
            Self::Finalized(slot, transfers) => {
                answers.extend(transfers.into_iter().map(|(key, paths)| Answer {
                    paths: Some(paths),
                    ..Answer::new(key, TransferStatus::Finalized).with_slot(slot)
                }))
            }
            Self::Overloaded(keys, cause) => answers.extend(keys.into_iter().map(|key| {
                Answer::new(key, TransferStatus::Overloaded).with_reason(cause.get_reason())
            })),
            Self::Refused(key, reason) => answers.push(
                Answer::new(key, TransferStatus::Rejected)
                    .with_reason(reason)
                    .into_provisional(),
            ),
            Self::Ineligible(key, outcome) => answers.push(
                Answer::from_refusal(key, outcome)
                    .expect("the outcome is a refusal")
                    .into_provisional(),
            ),
            Self::Malformed(malformed) => answers.push(Answer::from(TransferResult {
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
            })),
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
    /// Counts the transfers that are pending or finalized.
    pub fn count_admitted(&self) -> usize {
        let count_transfers = |item: &Admission| match item {
            Admission::Pending(_, indexes) => indexes.len(),
            Admission::Finalized(_, transfers) => transfers.len(),
            _ => 0,
        };
        self.items.iter().map(count_transfers).sum()
    }

    /// Returns whether a transfer was refused with `cause`.
    pub fn has_refusal(&self, cause: Overload) -> bool {
        (self.items.iter())
            .any(|item| matches!(item, Admission::Overloaded(_, other) if *other == cause))
    }
}

pub(crate) fn count_transfers(candidates: &[Candidate]) -> usize {
    candidates.iter().map(Candidate::get_transfer_count).sum()
}

/// Iterates over the decoded transfers of `candidates`, with their indices among all elements.
pub(super) fn iter_transfers(
    candidates: &[Candidate],
) -> impl Iterator<Item = (usize, TransferRef<'_>)> {
    let mut end = 0;
    candidates.iter().flat_map(move |candidate| {
        let start = end;
        end += candidate.get_transfer_count();
        (start..).zip(candidate.get_run().into_iter().flat_map(Run::iter))
    })
}
