//! Admission of submitted runs: screening, signatures, the table, the index, then the backend.
//!
//! It runs on blocking threads, where no step awaits. So a cancelled request cannot leave a run
//! in the table that the backend never got.

use std::sync::Arc;
use std::time::Duration;

use delmora_mempool::{Overload, Run, Selection};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainState, Configuration, TransferRef, Verifier, find_invalid};
use futures_util::FutureExt;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::candidate::{Admission, Admissions, Candidate};
use super::copies::Copies;
use super::pending::{PendingRuns, report_resolutions};
use super::screening::{ScreenedCandidate, Screener};
use super::waiter::{PendingRun, Waiter};
use crate::backend::{BackendError, ChainReader, Submitter};
use crate::chain::Chain;
use crate::error::{ApiError, log_storage_failure};
use crate::isolation::batcher::{Batcher, Ticket};
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;

/// The unit in which requests take turns, in signatures. Smaller ones of any connections are admitted
/// together, which shares a batch verification, a round of index reads and a WAL record.
const JOB_WEIGHT: usize = 512;
/// The transfers of a bundle that cost as much as one signature.
const BUNDLED_TRANSFERS_PER_WEIGHT: usize = 4;
/// What a signature weighs whose member has two keys, since it may be verified alone with each. A whole
/// run still fits into a job.
const TWO_KEY_WEIGHT: usize = JOB_WEIGHT / Run::MAX_TRANSFERS;
/// What a request weighs in a shared job besides its transfers: the cost of finding that it is the
/// one with a bad signature.
const REQUEST_WEIGHT: usize = 8;

/// Transfers that have waited this long for a thread are refused instead of verified.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);

/// Part of a request that waits for a thread.
struct QueuedCandidates {
    candidates: Vec<Candidate>,
    copies: Arc<Copies>,
    /// From this time on, those that need a signature check are refused.
    deadline: Option<Instant>,
    /// Keeps the request charged if it is cancelled.
    _caller: Caller,
}

/// Whether an index entry that covers a transfer's deadline answers it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RepeatPolicy {
    AnswerFromIndex,
    /// A block must skip the transfer, which yields its `repeat_receipt`.
    RequireBlock,
}

/// The queue of all admissions. An item yields `None` if one of its signatures is invalid.
type SharedJobs = Batcher<QueuedCandidates, Option<Admissions>>;

/// Part of a request on its way through admission.
type Chunk<'a> = Vec<ScreenedCandidate<'a>>;

fn compute_weight(candidate: &Candidate, configuration: &Configuration) -> usize {
    let count = candidate.get_transfer_count();
    match candidate {
        Candidate::Run(run) if run.get_transfer(0).get_bundle().is_none() => {
            let member = configuration.find_member(run.get_member());
            match member.is_some_and(|member| member.previous_key.is_some()) {
                true => count * TWO_KEY_WEIGHT,
                false => count,
            }
        }
        _ => 1 + count / BUNDLED_TRANSFERS_PER_WEIGHT,
    }
}

/// Removes the candidates of one job from the front of `candidates`, and returns them with their weight.
fn split_part<'a>(
    candidates: &mut &'a [Candidate],
    configuration: &Configuration,
) -> (&'a [Candidate], usize) {
    let (mut count, mut total_weight) = (0, 0);
    while let Some(weight) =
        (candidates.get(count)).map(|candidate| compute_weight(candidate, configuration))
        && total_weight + weight <= JOB_WEIGHT
    {
        (count, total_weight) = (count + 1, total_weight + weight);
    }
    let part = candidates.split_off(..count);
    (part.expect("count is within the slice"), total_weight)
}

fn finish_chunk(chunk: Chunk<'_>, time_ms: u64) -> Admissions {
    let items = (chunk
        .into_iter()
        .flat_map(ScreenedCandidate::into_admissions))
    .collect();
    Admissions { items, time_ms }
}

pub(crate) struct Admitter {
    pub submitter: Arc<dyn Submitter>,
    pending: Arc<PendingRuns>,
    chain: Arc<Chain>,
    verifier: Arc<dyn Verifier>,
    reader: Arc<dyn ChainReader>,
    shared_jobs: Arc<SharedJobs>,
}

impl Admitter {
    /// Up to `thread_count` shared jobs run at a time.
    pub fn new(
        pending: Arc<PendingRuns>,
        chain: Arc<Chain>,
        verifier: Arc<dyn Verifier>,
        reader: Arc<dyn ChainReader>,
        submitter: Arc<dyn Submitter>,
        thread_count: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            pending,
            chain,
            verifier,
            reader,
            submitter,
            shared_jobs: Batcher::new(JOB_WEIGHT, thread_count),
        })
    }

    /// Returns the admissions of `candidates`.
    pub(super) async fn admit_transfers(
        self: &Arc<Self>,
        caller: &Caller,
        mut candidates: &[Candidate],
        copies: Arc<Copies>,
        policy: RepeatPolicy,
    ) -> Result<Admissions, ApiError> {
        let mut deadline = Instant::now() + MAX_QUEUE_TIME;
        let mut admissions = Admissions {
            items: Vec::with_capacity(candidates.len()),
            time_ms: get_unix_time_ms(),
        };
        while let Some(first) = candidates.first() {
            if let Ok(admission) = first.decide_early() {
                admissions.items.push(admission);
                candidates = &candidates[1..];
                continue;
            }
            let (part, weight) = split_part(
                &mut candidates,
                self.reader.get_chain_state().get_configuration(),
            );
            let part = (self.admit_part(caller, part, &copies, weight, policy, deadline)).await?;
            if !part.has_refusal(Overload::Verification) {
                deadline = Instant::now() + MAX_QUEUE_TIME;
            }
            admissions.items.extend(part.items);
            admissions.time_ms = part.time_ms;
        }
        Ok(admissions)
    }

    async fn admit_part(
        self: &Arc<Self>,
        caller: &Caller,
        candidates: &[Candidate],
        copies: &Arc<Copies>,
        weight: usize,
        policy: RepeatPolicy,
        mut deadline: Instant,
    ) -> Result<Admissions, ApiError> {
        // A refusal would save less than the resubmission costs.
        let is_refusable = weight > REQUEST_WEIGHT;
        let queue_candidates = |deadline| QueuedCandidates {
            candidates: candidates.to_vec(),
            copies: copies.clone(),
            deadline: is_refusable.then_some(deadline),
            _caller: caller.clone(),
        };
        if policy == RepeatPolicy::AnswerFromIndex {
            let ticket = Ticket {
                weight: REQUEST_WEIGHT + weight,
                flow_keys: caller.get_flow_keys(),
                deadline: is_refusable.then_some(deadline),
            };
            let admitter = self.clone();
            let process = move |requests: Vec<_>| admitter.admit_together(&requests);
            let admitting = (self.shared_jobs).process_item_blocking(
                ticket,
                queue_candidates(deadline),
                process,
            );
            if let Some(admissions) = admitting.await? {
                return Ok(admissions);
            }
            deadline = Instant::now() + MAX_QUEUE_TIME;
        }
        let (admitter, candidates) = (self.clone(), queue_candidates(deadline));
        let job = move || admitter.admit_alone(&candidates, policy);
        caller.run_job(WorkClass::Submit, job).await
    }

    /// Records runs that the backend recovered from its disk.
    pub fn restore_runs(&self, runs: &[Run]) {
        let (persisted, receiver) = oneshot::channel();
        let (_, persistence) = (persisted.send(()), receiver.shared());
        let tip = self.reader.get_chain_state();
        let (now_ms, monotonic_ms) = (self.get_now_ms(&tip), self.pending.get_monotonic_ms());
        let mut chunk = Vec::from_iter(runs.iter().map(|run| ScreenedCandidate {
            admissions: Vec::new(),
            copies: Vec::new(),
            unverified: Some((run, run.select_all())),
        }));
        // The configuration that admitted them can be earlier than that of `tip`, or later. `restore_run`
        // records a key of `tip` as the signer of each transfer that is valid here.
        self.refuse_invalid(&tip, &mut chunk);
        for (run, valid) in chunk.iter().filter_map(|screened| screened.unverified) {
            let waiter = Waiter::new(persistence.clone());
            (self.pending.table).restore_run(run, valid, &tip, now_ms, monotonic_ms, waiter);
        }
    }

    /// The chain's time stands still in a halt.
    fn get_now_ms(&self, tip: &ChainState) -> u64 {
        self.submitter.get_clock_ms().max(tip.get_next_start_ms())
    }

    fn screen_requests<'a>(
        &self,
        tip: &ChainState,
        requests: &'a [QueuedCandidates],
    ) -> Vec<Chunk<'a>> {
        let screener = Screener {
            table: &self.pending.table,
            chain: &self.chain,
            reader: &*self.reader,
            tip,
            now_ms: self.get_now_ms(tip),
            post_dated_times: self.reader.get_post_dated_times(),
        };
        let now = Instant::now();
        let screen_request = |request: &'a QueuedCandidates| {
            let is_late = request.deadline.is_some_and(|deadline| deadline <= now);
            (request.candidates.iter())
                .map(|candidate| screener.screen_candidate(candidate, &request.copies, is_late))
                .collect()
        };
        requests.iter().map(screen_request).collect()
    }

    /// The search for a bad signature costs up to ten times more than a verification. So a request
    /// that has one is left out, and pays for the search in a job of its own.
    fn admit_together(&self, requests: &[QueuedCandidates]) -> Vec<Option<Admissions>> {
        let tip = self.reader.get_chain_state();
        let mut chunks = self.screen_requests(&tip, requests);
        let invalid_indexes = find_invalid(&chunks, |chunks| {
            let signatures = (chunks.iter().flatten()).flat_map(ScreenedCandidate::iter_signatures);
            self.verify_signatures(&tip, signatures.map(|(transfer, _)| transfer))
        });
        (invalid_indexes.iter()).for_each(|index| chunks[*index].clear());
        let time_ms = self.commit_chunks(&tip, &mut chunks, RepeatPolicy::AnswerFromIndex);
        (chunks.into_iter())
            .map(|chunk| (!chunk.is_empty()).then(|| finish_chunk(chunk, time_ms)))
            .collect()
    }

    fn admit_alone(&self, request: &QueuedCandidates, policy: RepeatPolicy) -> Admissions {
        let tip = self.reader.get_chain_state();
        let mut chunks = self.screen_requests(&tip, std::slice::from_ref(request));
        self.refuse_invalid(&tip, &mut chunks[0]);
        let time_ms = self.commit_chunks(&tip, &mut chunks, policy);
        finish_chunk(chunks.remove(0), time_ms)
    }

    /// Refuses the unverified transfers of `chunk` whose signatures are invalid.
    fn refuse_invalid(&self, tip: &ChainState, chunk: &mut Chunk<'_>) {
        let signatures =
            Vec::from_iter(chunk.iter().enumerate().flat_map(|(position, screened)| {
                (screened.iter_signatures()).map(move |signature| (position, signature))
            }));
        for invalid_index in find_invalid(&signatures, |signatures| {
            self.verify_signatures(tip, signatures.iter().map(|(_, (transfer, _))| *transfer))
        }) {
            let (position, (_, invalid)) = signatures[invalid_index];
            let screened = &mut chunk[position];
            let (run, unverified) = screened.unverified.as_mut().expect("it has a signature");
            *unverified = *unverified - invalid;
            screened.admissions.extend(invalid.iter().map(|index| {
                let reason = "invalid signature: it is not debtor_member's for this network_id";
                let key = run.get_transfer(index).get_key();
                let refusal = Admission::refuse_by_configuration(tip, key, reason.into());
                (index, refusal)
            }));
        }
    }

    fn verify_signatures<'a>(
        &self,
        tip: &ChainState,
        transfers: impl Iterator<Item = TransferRef<'a>>,
    ) -> bool {
        let transfers = Vec::from_iter(transfers);
        transfers.is_empty()
            || (self.verifier.bind_configuration(tip.get_configuration()))
                .verify_batch(&[], &transfers)
    }

    /// Inserts the remaining transfers, whose signatures are valid, and submits the new ones.
    /// Returns the Unix time of that submission.
    fn commit_chunks(
        &self,
        tip: &ChainState,
        chunks: &mut [Chunk<'_>],
        policy: RepeatPolicy,
    ) -> u64 {
        let (table, monotonic_ms) = (&self.pending.table, self.pending.get_monotonic_ms());
        let (persisted, receiver) = oneshot::channel();
        let (persistence, mut inserted) = (receiver.shared(), Vec::new());
        for screened in chunks.iter_mut().flatten() {
            screened.answer_copies();
            let is_used = |(_, verified): &(_, Selection)| !verified.is_empty();
            if let Some((run, verified)) = screened.unverified.filter(is_used) {
                let create_waiter = |_: &Run| Waiter::new(persistence.clone());
                let (placements, pending) =
                    table.insert_run(run, verified, tip, monotonic_ms, create_waiter);
                screened.add_placements(run, placements);
                inserted.extend(pending);
            }
        }
        if policy == RepeatPolicy::AnswerFromIndex
            && let Err(cause) = self.resolve_from_index(&inserted)
        {
            log_storage_failure("read the transfer index", cause);
            (inserted.iter()).for_each(|pending| report_resolutions(table.withdraw_run(pending)));
        }
        let runs = Vec::from_iter(
            inserted
                .iter()
                .filter_map(|run| table.extract_unresolved(run)),
        );
        let time_ms = get_unix_time_ms();
        if !runs.is_empty() {
            (self.submitter).submit_transfers(runs, tip.get_configuration(), persisted);
        }
        if policy == RepeatPolicy::AnswerFromIndex {
            self.recheck_attached(chunks);
        }
        time_ms
    }

    /// Resolves the resubmitted transfers that a skipped slot has decided. The backend holds them,
    /// so they stay pending if the index is unreadable.
    fn recheck_attached(&self, chunks: &[Chunk<'_>]) {
        let admissions = (chunks.iter().flatten()).flat_map(|screened| &screened.admissions);
        let mut runs = Vec::from_iter(admissions.filter_map(|(_, admission)| match admission {
            Admission::Pending(pending, _) if pending.needs_lookup() => Some(pending.clone()),
            _ => None,
        }));
        runs.sort_unstable_by_key(Arc::as_ptr);
        runs.dedup_by_key(|pending| Arc::as_ptr(pending));
        if let Err(cause) = self.resolve_from_index(&runs) {
            log_storage_failure("read the transfer index", cause);
        }
    }

    /// Resolves the transfers of `runs` that need no block.
    fn resolve_from_index(&self, runs: &[Arc<PendingRun>]) -> Result<(), BackendError> {
        if runs.is_empty() {
            return Ok(());
        }
        let transfers = runs.iter().flat_map(|pending| pending.run.iter());
        let keys = Vec::from_iter(transfers.map(TransferRef::get_key));
        let lookups = self.reader.look_up_transfers(&keys)?;
        let (tip, mut remaining) = (self.reader.get_chain_state(), &lookups[..]);
        for pending in runs {
            let (own, rest) = remaining.split_at(pending.run.get_transfer_count());
            report_resolutions(self.pending.table.apply_lookups(pending, own, &tip));
            remaining = rest;
        }
        Ok(())
    }
}
