//! Collects the clients' results and records them as ranges.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use delmora_client::{Error, Resolution};
use delmora_types::api::StatementPart;
use delmora_types::{EncodedBody, MemberId, Transfer};
use parking_lot::Mutex;

use crate::history::{Completion, HashPrefix, Record, Recorder, Verdict};
use crate::workload::{Arrival, CONFLICTING_RUN_BIT, TransferTag};

#[derive(Default)]
struct Unrecorded {
    completions: Vec<Completion>,
    conflicting_completions: Vec<Completion>,
    credits: Vec<Completion>,
    /// The number of bodies that got their first result.
    completed_count: u64,
    receipts: Vec<(u64, HashPrefix)>,
}

/// The results that client callbacks have delivered to one bank.
pub(super) struct CompletionQueue {
    start: Instant,
    /// Later results are not recorded, so an observer that outlasts this time has seen every receipt's slot.
    deadline: Instant,
    unrecorded: Mutex<Unrecorded>,
}

/// What has been recorded so far.
#[derive(Default)]
pub(super) struct Progress {
    pub completed_count: u64,
    receipts: BTreeSet<(u64, HashPrefix)>,
}

impl Progress {
    pub fn get_highest_receipt_slot(&self) -> u64 {
        self.receipts.last().map_or(0, |(slot, _)| *slot)
    }
}

/// One body, to which several clients and lookups may deliver a result.
pub(super) struct SentBody {
    pub arrival: Arrival,
    /// `None` if the client signs the body, in a bundle.
    pub signed: Option<Transfer>,
    pub is_conflicting: bool,
    pub first_verdict: OnceLock<Verdict>,
}

/// Consecutive bodies of one bank, which are adjacent in memory because they end together.
pub(super) struct Slab {
    bodies: [OnceLock<SentBody>; 16],
    queue: Arc<CompletionQueue>,
}

/// A reference to a [`SentBody`].
#[derive(Clone)]
pub(super) struct SentTransfer {
    slab: Arc<Slab>,
    index: usize,
}

impl Deref for SentTransfer {
    type Target = SentBody;

    fn deref(&self) -> &SentBody {
        (self.slab.bodies[self.index].get()).expect("the body is set before its reference")
    }
}

impl SentTransfer {
    /// Stores `body` after `previous`, which is the last one of the bank with `queue`.
    pub fn new(body: SentBody, previous: Option<&Self>, queue: &Arc<CompletionQueue>) -> Self {
        let (slab, index) = match previous {
            Some(Self { slab, index }) if index + 1 < slab.bodies.len() => {
                (slab.clone(), index + 1)
            }
            _ => {
                let (bodies, queue) = (Default::default(), queue.clone());
                (Arc::new(Slab { bodies, queue }), 0)
            }
        };
        slab.bodies[index].get_or_init(|| body);
        Self { slab, index }
    }

    pub fn is_completed(&self) -> bool {
        self.first_verdict.get().is_some()
    }

    /// Returns the time from the scheduled arrival to `now`.
    pub fn get_age_ms(&self, now: Instant) -> u64 {
        ((now - self.slab.queue.start).as_millis() as u64)
            .saturating_sub(self.arrival.offset_us / 1000)
    }

    /// Queues the first result, and any later one that differs from it.
    pub fn push_result(&self, result: Result<Resolution, Error>) {
        let now = Instant::now();
        if now > self.slab.queue.deadline {
            return;
        }
        // Only definite answers have a time, and equal times let long ranges of refusals merge.
        let elapsed_ms = if result.is_ok() {
            self.slab.queue.get_elapsed_ms(now)
        } else {
            0
        };
        let mut receipt = None;
        let verdict = match result {
            Ok(Resolution::Finalized(finality)) => {
                receipt = Some((finality.slot.0, finality.block_hash.into()));
                Verdict::Finalized(finality.slot.0)
            }
            Ok(Resolution::Conflict(_) | Resolution::Duplicate(_)) => Verdict::Conflict,
            Ok(Resolution::Expired { is_final: false }) => Verdict::Expired,
            Ok(Resolution::Expired { is_final: true }) => Verdict::IdExpired,
            Ok(Resolution::LimitExceeded(_)) => Verdict::LimitExceeded,
            Ok(Resolution::Cancelled(_)) | Err(Error::InvalidTransfer(_)) => Verdict::Denied,
            Err(Error::OverQuota { .. } | Error::Unmigrated { .. }) => Verdict::IdRefused,
            Err(Error::QueueFull { .. }) => Verdict::Refused,
            Err(_) => Verdict::Unknown,
        };
        let is_first = self.first_verdict.set(verdict).is_ok();
        if !is_first && self.first_verdict.get() == Some(&verdict) {
            return;
        }
        let completion = Completion {
            bank: self.arrival.bank,
            first_sequence: self.arrival.sequence,
            transfer_count: 1,
            verdict,
            elapsed_ms,
        };
        let mut unrecorded = self.slab.queue.unrecorded.lock();
        unrecorded.completed_count += u64::from(is_first);
        if self.is_conflicting {
            unrecorded.conflicting_completions.push(completion);
        } else if !(unrecorded.completions.last_mut())
            .is_some_and(|range| extend_range(range, &completion))
        {
            unrecorded.completions.push(completion);
        }
        if unrecorded.receipts.last() != receipt.as_ref() {
            unrecorded.receipts.extend(receipt);
        }
    }
}

/// Adds `next` to `range` if it continues that, and returns whether it did.
fn extend_range(range: &mut Completion, next: &Completion) -> bool {
    let is_continuation = (next.bank, next.verdict, next.elapsed_ms)
        == (range.bank, range.verdict, range.elapsed_ms)
        && next.first_sequence == range.get_sequences().end;
    if is_continuation {
        range.transfer_count += next.transfer_count;
    }
    is_continuation
}

/// Sorts `completions` and joins those that continue each other.
fn merge_ranges(completions: &mut Vec<Completion>) {
    completions.sort_unstable_by_key(|completion| (completion.bank, completion.first_sequence));
    completions.dedup_by(|next, range| extend_range(range, next));
}

impl CompletionQueue {
    pub fn new(start: Instant, deadline: Instant) -> Self {
        Self {
            start,
            deadline,
            unrecorded: Mutex::default(),
        }
    }

    fn get_elapsed_ms(&self, now: Instant) -> u64 {
        ((now - self.start).as_micros() as u64).div_ceil(1000)
    }

    /// Queues the transfers of the run `run_id` that `creditor` received in `part`.
    pub fn push_credits(&self, run_id: u64, creditor: MemberId, part: &StatementPart) {
        let elapsed_ms = self.get_elapsed_ms(Instant::now());
        for slot in part.iter_slots() {
            let build_credit = |body: &EncodedBody| {
                let transfer = body.to_unsigned_transfer();
                let (transfer, tag) = (
                    transfer.as_ref(),
                    TransferTag::from_transfer(transfer.as_ref())?,
                );
                let is_credit = transfer.get_creditor_member() == creditor
                    && tag.run_id & !CONFLICTING_RUN_BIT == run_id;
                is_credit.then_some(Completion {
                    bank: transfer.get_debtor_member().0,
                    first_sequence: tag.sequence,
                    transfer_count: 1,
                    verdict: Verdict::Finalized(slot.slot.0),
                    elapsed_ms,
                })
            };
            let credits: Vec<_> = slot.transfers.iter().filter_map(build_credit).collect();
            self.unrecorded.lock().credits.extend(credits);
        }
    }

    /// Moves the queued results to `recorder`.
    pub fn record_results(&self, recorder: &Recorder, progress: &mut Progress) {
        let Unrecorded {
            mut completions,
            conflicting_completions,
            credits,
            completed_count,
            receipts,
        } = std::mem::take(&mut *self.unrecorded.lock());
        progress.completed_count += completed_count;
        for (slot, block_hash) in receipts {
            if progress.receipts.insert((slot, block_hash)) {
                recorder.append_record(Record::Receipt { slot, block_hash });
            }
        }
        merge_ranges(&mut completions);
        let conflicting = conflicting_completions
            .into_iter()
            .map(Record::ConflictingCompleted);
        for record in completions
            .into_iter()
            .map(Record::Completed)
            .chain(conflicting)
            .chain(credits.into_iter().map(Record::Credited))
        {
            recorder.append_record(record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_transfers_with_equal_results_merge() {
        let build_completion =
            |(bank, first_sequence, transfer_count, slot, elapsed_ms)| Completion {
                bank,
                first_sequence,
                transfer_count,
                verdict: Verdict::Finalized(slot),
                elapsed_ms,
            };
        let unmerged = [
            (0, 4, 1, 1, 9),
            (0, 5, 1, 2, 9),
            (0, 6, 1, 2, 10),
            (1, 7, 1, 2, 10),
        ];
        let mut completions: Vec<_> = [(0, 2, 1, 1, 9), (0, 0, 1, 1, 9), (0, 1, 1, 1, 9)]
            .into_iter()
            .chain(unmerged)
            .map(build_completion)
            .collect();
        merge_ranges(&mut completions);
        let expected: Vec<_> = [(0, 0, 3, 1, 9)]
            .into_iter()
            .chain(unmerged)
            .map(build_completion)
            .collect();
        assert_eq!(completions, expected);
    }
}
