//! What the requests that wait for one pending run share.

use std::ops::Range;
use std::time::Duration;

use delmora_mempool::{Overload, Run, Selection, Verdict};
use delmora_types::api::TransferStatus::{Expired, LimitExceeded, Overloaded, Pending};
use delmora_types::{Fingerprints, Outcome, ReceiptPaths, Slot, Transfer, TransferRef};
use futures_util::future::Shared;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::answer::{Answer, is_cancel};

/// How long a request waits past its timeout for the disk write that `pending` promises.
pub(super) const PERSISTENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Completes when the backend has written a submission to disk.
pub(super) type Persistence = Shared<oneshot::Receiver<()>>;

pub(crate) type PendingRun = delmora_mempool::PendingRun<Waiter>;

/// The transfers of a block that a [`Verdict::InBlock`] names. It pins no batch.
#[derive(Default)]
pub(super) struct BlockEvidence {
    pub slot: Slot,
    pub paths: Vec<ReceiptPaths>,
    /// Empty if they have the pending bodies.
    pub other_bodies: Vec<Transfer>,
}

/// The end of consecutive transfers of a run.
struct ResolvedRange {
    indexes: Range<usize>,
    verdict: Verdict,
    evidence: BlockEvidence,
}

impl ResolvedRange {
    /// Returns the answer for `transfer`, which is at `index` of its run.
    fn build_answer(&self, index: usize, transfer: TransferRef<'_>) -> Answer {
        let key = transfer.get_key();
        match self.verdict {
            Verdict::InBlock { outcome, .. } => {
                self.build_block_answer(index - self.indexes.start, transfer, outcome)
            }
            Verdict::Indexed(entry) => {
                Answer::from_entry(key, Some(&Fingerprints::compute(transfer)), entry)
            }
            // Only the history can tell whether it took effect.
            Verdict::PastDeadline => Answer::new(key, Expired).into_provisional(),
            Verdict::Outdated => {
                Answer::new(key, Overloaded).with_reason(Overload::Configuration.get_reason())
            }
            Verdict::Withdrawn => {
                Answer::new(key, Overloaded).with_reason("failed to read the transfer index")
            }
        }
    }

    fn build_block_answer(
        &self,
        offset: usize,
        transfer: TransferRef<'_>,
        outcome: Outcome,
    ) -> Answer {
        let (key, evidence) = (transfer.get_key(), &self.evidence);
        if let Some(answer) = Answer::from_refusal(key, outcome) {
            return answer;
        }
        let paths = evidence.paths[offset].clone();
        if outcome.is_repeat() {
            return Answer {
                repeat: Some(Box::new((evidence.slot, paths))),
                ..Answer::new(key, Overloaded)
                    .with_reason("the transfer that it repeats was not found")
                    .into_provisional()
            };
        }
        let other_body = evidence.other_bodies.get(offset);
        let used = other_body.map_or(transfer, Transfer::as_ref);
        let is_same_payment = other_body.is_none() || used.is_same_payment(transfer);
        let mut answer = Answer::from_use(key, evidence.slot, is_cancel(used), is_same_payment);
        if outcome == Outcome::LimitExceeded {
            answer.result.status = LimitExceeded;
        }
        answer.result.transfer = other_body.cloned();
        answer.paths = Some(paths);
        answer
    }
}

#[derive(Default)]
struct ResolvedRanges {
    /// The indexes of all `ranges`.
    selection: Selection,
    /// By ascending index.
    ranges: Vec<ResolvedRange>,
}

pub(crate) struct Waiter {
    pub(super) persistence: Persistence,
    resolved: Mutex<ResolvedRanges>,
    notification: Notify,
}

impl Waiter {
    pub(super) fn new(persistence: Persistence) -> Self {
        Self {
            persistence,
            resolved: Mutex::default(),
            notification: Notify::new(),
        }
    }

    /// Records the one resolution of `indexes`, and wakes the requests.
    pub(super) fn add_resolution(
        &self,
        indexes: Range<usize>,
        verdict: Verdict,
        evidence: BlockEvidence,
    ) {
        let mut resolved = self.resolved.lock();
        resolved.selection = resolved.selection | Selection::from_range(indexes.clone());
        let position =
            (resolved.ranges).partition_point(|range| range.indexes.end <= indexes.start);
        let range = ResolvedRange {
            indexes,
            verdict,
            evidence,
        };
        resolved.ranges.insert(position, range);
        drop(resolved);
        self.notification.notify_waiters();
    }

    pub(super) fn is_resolved(&self, indexes: &Range<usize>) -> bool {
        (Selection::from_range(indexes.clone()) - self.resolved.lock().selection).is_empty()
    }

    pub(super) async fn wait_for_resolution(&self, indexes: &Range<usize>) {
        loop {
            let notified = self.notification.notified();
            if self.is_resolved(indexes) {
                return;
            }
            notified.await;
        }
    }

    /// Appends the current answers for `indexes` of `run`, whose waiter this is.
    pub(super) fn append_answers(
        &self,
        run: &Run,
        indexes: Range<usize>,
        answers: &mut Vec<Answer>,
    ) {
        let resolved = self.resolved.lock();
        let mut ranges = resolved.ranges.iter().peekable();
        answers.extend(indexes.map(|index| {
            while ranges.next_if(|range| range.indexes.end <= index).is_some() {}
            let transfer = run.get_transfer(index);
            match ranges.peek() {
                Some(range) if range.indexes.start <= index => range.build_answer(index, transfer),
                _ => Answer::new(transfer.get_key(), Pending),
            }
        }));
    }
}
