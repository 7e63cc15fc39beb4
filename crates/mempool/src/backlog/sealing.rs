//! Which transfers form an origin's next batch (D2, D10).

use std::collections::BTreeMap;

use delmora_types::{Batch, Configuration, Outcome, Slot, ValidatorIndex};

use super::deferrals::Deferrals;
use super::queued::Queued;
use super::state::{Backlog, Sealed, select_invalid};
use crate::{CopyIndex, Run, Selection};

/// What the core asks of one seal.
pub struct SealRequest<'a> {
    pub own_index: ValidatorIndex,
    pub target: Slot,
    /// The configuration of `target`.
    pub configuration: &'a Configuration,
    pub is_bulk: bool,
    /// A batch takes no further run from this size on.
    pub full_bytes: usize,
    /// A batch exceeds this size only if it has one transfer.
    pub max_bytes: usize,
    /// The calibrated clock.
    pub clock_ms: u64,
    /// A transfer with an earlier deadline could expire before a block takes its batch.
    pub min_deadline_ms: u64,
    /// The bank of a transfer that was submitted before this monotonic time may have sent it elsewhere.
    pub late_ms: u64,
    /// Whether transfers that another batch holds get batches of their own, which proposers can omit.
    pub separates_copies: bool,
    pub is_reachable: &'a dyn Fn(ValidatorIndex) -> bool,
}

/// The result of one seal.
#[derive(Default)]
pub struct Seal {
    /// Each with the monotonic time at which its oldest transfer was submitted.
    pub batches: Vec<(Batch, u64)>,
    /// The transfers that were left to other origins.
    pub deferred_count: usize,
}

impl Backlog {
    /// Seals one batch's worth of runs from the members in turn, and defers the transfers that must wait.
    pub fn seal_batches(&mut self, request: &SealRequest<'_>, copies: &mut CopyIndex) -> Seal {
        let (mut seal, mut used_bytes) = (Seal::default(), 0);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut take_part = |queued: &mut Queued, used_bytes: &mut usize| {
            let verified = &self.configuration;
            seal.deferred_count +=
                remove_waiting(queued, request, verified, copies, &mut self.deferrals);
            if queued.is_empty() {
                return (true, 0);
            }
            let (mut selection, mut run) = (queued.get_selection(), queued.to_run());
            if *used_bytes + run.as_bytes().len() > request.max_bytes {
                // A split run is hashed again, and each part of a bundle has a signature and a proof.
                if *used_bytes > 0 {
                    return (false, 0);
                }
                selection = selection - queued.select_excess(request.max_bytes);
                run = queued.run.extract_selection(selection);
            }
            let part = queued
                .split_off(selection)
                .expect("the selection has a transfer");
            let sealed_bytes = part.get_charged_size();
            *used_bytes += run.as_bytes().len();
            groups
                .entry(part.get_batch_key())
                .or_default()
                .push((part, run));
            (*used_bytes < request.full_bytes, sealed_bytes)
        };
        while (self.queues).take_turn(request.is_bulk, |queued| take_part(queued, &mut used_bytes))
            == Some(true)
        {}
        seal.batches = Vec::from_iter(
            groups
                .into_values()
                .map(|parts| self.join_parts(request, parts)),
        );
        if std::mem::take(&mut self.are_classes_stale) {
            self.queues.update_classes();
        }
        seal
    }

    fn join_parts(&mut self, request: &SealRequest<'_>, parts: Vec<(Queued, Run)>) -> (Batch, u64) {
        let mut parts = Vec::from_iter(parts.into_iter().flat_map(split_by_key));
        // Adjacent transfers share their Merkle paths in a response, and those of one key a verification.
        parts.sort_by_key(|(queued, run)| {
            (queued.get_member(), run.select_previous_key().is_empty())
        });
        let batch =
            Batch::concatenate(&Vec::from_iter(parts.iter().map(|(_, run)| run.as_batch())));
        let oldest_ms = parts.iter().map(|(queued, _)| queued.submitted_ms).min();
        self.sealed.push(Sealed {
            digest: batch.get_digest(),
            target: request.target,
            is_bulk: request.is_bulk,
            parts: parts.into_iter().map(|(queued, _)| queued).collect(),
        });
        (batch, oldest_ms.expect("a group has a part"))
    }
}

/// Splits a part that both keys of its member have signed.
fn split_by_key((mut queued, run): (Queued, Run)) -> impl Iterator<Item = (Queued, Run)> {
    let previous = queued.run.select_previous_key() & queued.get_selection();
    let other = (previous != queued.get_selection()).then(|| queued.split_off(previous));
    let other = other.flatten().map(|other| (other.clone(), other.to_run()));
    let run = other.as_ref().map_or(run, |_| queued.to_run());
    other.into_iter().chain([(queued, run)])
}

/// Drops the transfers of `queued` that have taken effect, and defers those that must wait. Returns how
/// many of those wait for another origin.
fn remove_waiting(
    queued: &mut Queued,
    request: &SealRequest<'_>,
    verified: &Configuration,
    copies: &mut CopyIndex,
    deferrals: &mut Deferrals,
) -> usize {
    let (member, own_origin) = (queued.get_member(), Some(request.own_index));
    let (mut waiting, mut held) = (Selection::default(), Selection::default());
    if copies.index_copies(&queued.run, own_origin) {
        let copied = queued.select_bodies(|id| copies.contains_body(id));
        let get_outcome = |index| copies.get_outcome(&queued.get_body_id(index));
        // A skipped body was submitted again to prove its outcome, which needs another block.
        waiting = copied.filter(|index| get_outcome(index).is_some());
        let used = waiting.filter(|index| get_outcome(index).is_some_and(Outcome::uses_id));
        queued.remove_selection(used);
        // Other validators may lack the batch of an unreachable origin.
        let mut others = copies
            .iter_origins(member)
            .filter(|origin| *origin != own_origin);
        if !queued.was_deferred && others.any(|origin| origin.is_none_or(request.is_reachable)) {
            held = copied;
        }
        if request.separates_copies && !(copied - waiting - held).is_empty() {
            queued.requeue_count = queued.requeue_count.max(1);
        }
    }
    waiting = waiting
        | queued.select_untimely(request.clock_ms, request.min_deadline_ms)
        | select_invalid(queued, request.configuration, verified);
    if let Some(part) = queued.split_off(waiting) {
        deferrals.defer_part(part, request.clock_ms);
    }
    if !queued.was_deferred && queued.submitted_ms < request.late_ms {
        held = held | deferrals.select_outranked(queued, request.own_index, request.is_reachable);
    }
    let Some(mut part) = queued.split_off(held) else {
        return 0;
    };
    part.was_deferred = true;
    let deferred_count = part.get_selection().count();
    deferrals.defer_part(part, request.clock_ms);
    deferred_count
}
