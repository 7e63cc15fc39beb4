//! Admission of submitted transfers: deadline, quota, signature, index lookup, then the backend.
//!
//! It runs on blocking threads, where no step awaits. So a cancelled request cannot leave an entry
//! in the table that the backend never got.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainState, Transfer, TransferRef, Verifier, find_invalid};
use futures_util::{FutureExt, TryFutureExt};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::candidate::{Admission, Admissions, Candidate};
use super::pending::{Decision, PendingTable};
use super::pending_transfer::{PendingTransfer, TransferIdentity};
use super::quota::Overload;
use super::validity::check_candidate;
use crate::backend::{BackendError, ChainReader, Submitter};
use crate::error::{ApiError, log_storage_failure};
use crate::isolation::batcher::{Batcher, Ticket};
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;

/// The unit in which requests take turns. Smaller ones of any connections are admitted together,
/// which shares a batch verification, a round of index reads and a WAL record.
const TRANSFERS_PER_JOB: usize = 512;
/// What a request weighs in a shared job besides its transfers: the cost of finding that it is the
/// one with a bad signature.
const REQUEST_WEIGHT: usize = 8;

/// Transfers that have waited this long for a thread are refused instead of verified.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);

/// Part of a request that waits for a thread.
struct QueuedCandidates {
    candidates: Vec<Candidate>,
    /// From this time on, those that need a signature check are refused.
    deadline: Instant,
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

pub(crate) struct Admitter {
    pub submitter: Arc<dyn Submitter>,
    pending: Arc<PendingTable>,
    verifier: Arc<dyn Verifier>,
    reader: Arc<dyn ChainReader>,
    shared_jobs: Arc<SharedJobs>,
}

impl Admitter {
    pub fn new(
        pending: Arc<PendingTable>,
        verifier: Arc<dyn Verifier>,
        reader: Arc<dyn ChainReader>,
        submitter: Arc<dyn Submitter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            pending,
            verifier,
            reader,
            submitter,
            shared_jobs: Batcher::new(TRANSFERS_PER_JOB, 1),
        })
    }

    /// Returns one admission for each of `candidates`, which have waited since `queued_at`.
    pub(super) async fn admit_transfers(
        self: &Arc<Self>,
        caller: &Caller,
        candidates: &[Candidate],
        policy: RepeatPolicy,
        queued_at: Instant,
    ) -> Result<Admissions, ApiError> {
        let mut deadline = queued_at + MAX_QUEUE_TIME;
        let mut admissions = Admissions {
            items: Vec::with_capacity(candidates.len()),
            time_ms: get_unix_time_ms(),
        };
        for candidates in candidates.chunks(TRANSFERS_PER_JOB) {
            let part = self
                .admit_part(caller, candidates, policy, deadline)
                .await?;
            if !part.has_queue_timeout() {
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
        policy: RepeatPolicy,
        mut deadline: Instant,
    ) -> Result<Admissions, ApiError> {
        let queue_candidates = |deadline| QueuedCandidates {
            candidates: candidates.to_vec(),
            deadline,
            _caller: caller.clone(),
        };
        if policy == RepeatPolicy::AnswerFromIndex {
            let ticket = Ticket {
                weight: REQUEST_WEIGHT + candidates.len(),
                flow_keys: caller.get_flow_keys(),
                deadline: Some(deadline),
            };
            let admitter = self.clone();
            let process = move |requests: Vec<QueuedCandidates>| {
                let admitter = admitter.clone();
                let job = move || admitter.admit_together(&requests);
                tokio::task::spawn_blocking(job).map_err(|_| ApiError::shutting_down())
            };
            let admitting =
                (self.shared_jobs).process_item(ticket, queue_candidates(deadline), process);
            if let Some(admissions) = admitting.await? {
                return Ok(admissions);
            }
            deadline = Instant::now() + MAX_QUEUE_TIME;
        }
        let (admitter, candidates) = (self.clone(), queue_candidates(deadline));
        let job = move || admitter.admit_alone(&candidates, policy);
        caller.run_job(WorkClass::Submit, job).await
    }

    /// Records transfers that the backend recovered from its disk.
    pub fn restore_transfers(&self, transfers: &[Transfer]) {
        let (persisted, receiver) = oneshot::channel();
        let _ = persisted.send(());
        let tip = self.reader.get_chain_state();
        let verifier = self.verifier.bind_configuration(tip.get_configuration());
        let references = Vec::from_iter(transfers.iter().map(Transfer::as_ref));
        let revoked = find_invalid(&references, |transfers| {
            tip.get_configuration().get_number() == 0 || verifier.verify_batch(&[], transfers)
        });
        let now_ms = self.submitter.get_clock_ms().max(tip.get_next_start_ms());
        (self.pending).restore_transfers(&tip, transfers, &revoked, now_ms, &receiver.shared());
    }

    /// The search for a bad signature costs up to ten times more than a verification. So a request
    /// that has one is left out, and pays for the search in a job of its own.
    fn admit_together(&self, requests: &[QueuedCandidates]) -> Vec<Option<Admissions>> {
        let tip = self.reader.get_chain_state();
        let mut chunks = Vec::from_iter(
            requests
                .iter()
                .map(|request| self.screen_candidates(&tip, request)),
        );
        let verify_chunks = |chunks: &[Chunk<'_>]| {
            self.verify_signatures(&tip, chunks.iter().flat_map(|chunk| &chunk.unverified))
        };
        for index in find_invalid(&chunks, verify_chunks) {
            chunks[index].unverified.clear();
        }
        let time_ms = self.commit_chunks(&tip, &mut chunks, RepeatPolicy::AnswerFromIndex);
        let finish_chunk = |chunk: Chunk<'_>| {
            let items = chunk.admissions.into_iter().collect::<Option<_>>()?;
            Some(Admissions { items, time_ms })
        };
        chunks.into_iter().map(finish_chunk).collect()
    }

    fn admit_alone(&self, candidates: &QueuedCandidates, policy: RepeatPolicy) -> Admissions {
        let tip = self.reader.get_chain_state();
        let mut chunk = self.screen_candidates(&tip, candidates);
        let Chunk {
            admissions,
            unverified,
        } = &mut chunk;
        for invalid in find_invalid(unverified, |items| {
            self.verify_signatures(&tip, items.iter())
        }) {
            let Unverified {
                index, identity, ..
            } = unverified[invalid];
            let reason = "invalid signature: it is not debtor_member's for this network_id";
            admissions[index] = Some(Admission::refuse_by_configuration(
                &tip,
                identity.key,
                reason.into(),
            ));
        }
        unverified.retain(|item| admissions[item.index].is_none());
        let time_ms = self.commit_chunks(&tip, std::slice::from_mut(&mut chunk), policy);
        let items = chunk.admissions.into_iter().flatten().collect();
        Admissions { items, time_ms }
    }

    /// Decides what needs no signature check. It charges no quota.
    fn screen_candidates<'a>(&self, tip: &ChainState, queued: &'a QueuedCandidates) -> Chunk<'a> {
        let (candidates, is_late) = (&queued.candidates, queued.deadline <= Instant::now());
        // The chain's time stands still in a halt.
        let now_ms = self.submitter.get_clock_ms().max(tip.get_next_start_ms());
        let post_dated_times_ms = self.reader.get_post_dated_times_ms();
        let mut admissions = Vec::with_capacity(candidates.len());
        let mut unverified = Vec::with_capacity(candidates.len());
        for (index, candidate) in candidates.iter().enumerate() {
            let add_unverified = |transfer: &'a Transfer| {
                let identity = TransferIdentity::new(transfer, tip);
                unverified.push(Unverified {
                    index,
                    transfer: transfer.as_ref(),
                    identity,
                });
            };
            admissions.push(
                check_candidate(tip, now_ms, &post_dated_times_ms, candidate)
                    .map(add_unverified)
                    .err(),
            );
        }
        let identities = unverified.iter().map(|item| &item.identity);
        let mut decisions = self
            .pending
            .screen_transfers(identities, now_ms, tip.get_next_start_ms())
            .into_iter();
        unverified.retain(|item| {
            let decision = (decisions.next().flatten())
                .or(is_late.then_some(Decision::Refused(Overload::Verification)));
            admissions[item.index] =
                decision.map(|decision| Admission::new(item.identity.key, decision));
            admissions[item.index].is_none()
        });
        Chunk {
            admissions,
            unverified,
        }
    }

    fn verify_signatures<'a>(
        &self,
        tip: &ChainState,
        items: impl Iterator<Item = &'a Unverified<'a>>,
    ) -> bool {
        let transfers: Vec<_> = items.map(|item| item.transfer).collect();
        transfers.is_empty()
            || self
                .verifier
                .bind_configuration(tip.get_configuration())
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
        let (persisted, receiver) = oneshot::channel();
        let items = Vec::from_iter(chunks.iter().flat_map(|chunk| &chunk.unverified));
        let identities = items.iter().map(|item| item.identity);
        let decisions = (self.pending).insert_transfers(identities, &receiver.shared());
        self.pending
            .refuse_outdated(tip.get_configuration(), tip.get_next_start_ms());
        let (indices, time_ms) = (self.check_index(&decisions, policy), get_unix_time_ms());
        let indices = indices
            .inspect_err(|cause| tracing::warn!(%cause, "failed to read the transfer index"))
            .unwrap_or_default();
        let (mut transfers, mut unsubmitted_bytes) = (Vec::new(), BTreeMap::new());
        for (index, (item, decision)) in items.iter().zip(&decisions).enumerate() {
            if indices.binary_search(&index).is_ok() {
                // Copied, so that a few admitted transfers do not pin a large request body.
                transfers.push(item.transfer.to_transfer());
            } else if matches!(decision, Decision::Inserted(_)) {
                let member = item.identity.key.debtor_member;
                *unsubmitted_bytes.entry(member).or_default() += item.identity.byte_size;
            }
        }
        self.pending.release_quota(unsubmitted_bytes);
        if !transfers.is_empty() {
            (self.submitter).submit_transfers(transfers, tip.get_configuration(), persisted);
        }
        let mut decisions = decisions.into_iter();
        for chunk in chunks.iter_mut() {
            for (item, decision) in chunk.unverified.iter().zip(&mut decisions) {
                chunk.admissions[item.index] = Some(Admission::new(item.identity.key, decision));
            }
        }
        if policy == RepeatPolicy::AnswerFromIndex {
            self.recheck_attached(chunks);
        }
        time_ms
    }

    /// Resolves the resubmitted entries that a skipped slot has decided. The backend holds their
    /// transfers, so it releases their quota, and they stay pending if the index is unreadable.
    fn recheck_attached(&self, chunks: &[Chunk<'_>]) {
        let admissions = chunks.iter().flat_map(|chunk| &chunk.admissions);
        let entries = Vec::from_iter(admissions.filter_map(|admission| match admission {
            Some(Admission::Pending(entry)) if entry.needs_lookup() => Some(entry),
            _ => None,
        }));
        if !entries.is_empty()
            && let Err(cause) = self.resolve_from_index(&entries)
        {
            log_storage_failure("read the transfer index", cause);
        }
    }

    /// Resolves the `entries` that need no block, and returns for each whether it remains.
    fn resolve_from_index(
        &self,
        entries: &[&Arc<PendingTransfer>],
    ) -> Result<Vec<bool>, BackendError> {
        let keys: Vec<_> = entries.iter().map(|entry| entry.identity.key).collect();
        let lookups = self.reader.look_up_transfers(&keys)?;
        Ok((self.pending).apply_lookups(entries, lookups, &self.reader.get_chain_state()))
    }

    /// Looks up the inserted entries and returns the indices of the decisions that need a block.
    fn check_index(
        &self,
        decisions: &[Decision],
        policy: RepeatPolicy,
    ) -> Result<Vec<usize>, BackendError> {
        let (indices, entries): (Vec<_>, Vec<_>) = decisions
            .iter()
            .enumerate()
            .filter_map(|(index, decision)| match decision {
                Decision::Inserted(entry) => Some((index, entry)),
                _ => None,
            })
            .unzip();
        if entries.is_empty() || policy == RepeatPolicy::RequireBlock {
            return Ok(indices);
        }
        let pending_flags = self.resolve_from_index(&entries).inspect_err(|_| {
            let reason = "failed to read the transfer index";
            self.pending.refuse_entries(&entries, reason);
        })?;
        let pairs = indices.into_iter().zip(pending_flags);
        Ok(pairs
            .filter_map(|(index, is_pending)| is_pending.then_some(index))
            .collect())
    }
}

struct Unverified<'a> {
    /// The index in [`Chunk::admissions`].
    index: usize,
    transfer: TransferRef<'a>,
    identity: TransferIdentity,
}

/// Part of a request on its way through admission.
struct Chunk<'a> {
    admissions: Vec<Option<Admission>>,
    unverified: Vec<Unverified<'a>>,
}
