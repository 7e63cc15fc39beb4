//! Schedules signature checks of received batches (D4). Large jobs cost less per signature, so a
//! batch waits until enough have gathered or until just before its slot's proposal is due.

use std::collections::BTreeMap;

use delmora_types::{Slot, ValidatorIndex};

use super::{DataStore, Pool};
use crate::context::Context;
use crate::job::{BatchVerdict, Task, Validity};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Event, Rejection, Stage, timing};

const MAX_RUNNING_JOBS: usize = 2;
/// A job stops growing at this many transfers, so that it cannot hold up an urgent one for long.
const MAX_JOB_TRANSFERS: usize = 4_096;
/// A job runs beside another only if it has this many transfers.
const MIN_PARALLEL_JOB_TRANSFERS: usize = 1_024;
/// This many newly logged bytes are fsynced at once, so that a vote's fsync stays small.
const EARLY_SYNC_BYTES: usize = 128 * 1_024;

#[derive(Default)]
pub(crate) struct Verification {
    /// When each running job started, oldest first.
    started_ms: Vec<u64>,
    /// When the slowest recent job will be forgotten.
    forgotten_ms: u64,
    /// The origins of invalid batches, each with the lowest target. A later configuration may excuse them.
    suspects: BTreeMap<ValidatorIndex, Slot>,
}

/// How long verification takes at this validator, an input of the timing policy (D6).
#[derive(Clone, Copy, Default)]
pub(crate) struct JobDurations {
    oldest_started_ms: Option<u64>,
    forgotten_ms: u64,
}

impl JobDurations {
    /// Returns the age of the oldest running job, or the decayed duration of a finished one if longer.
    pub fn get_duration_ms(self, now_ms: u64) -> u64 {
        let finished_ms =
            self.forgotten_ms.saturating_sub(now_ms) / timing::VERIFICATION_DECAY_DIVISOR;
        finished_ms.max(
            self.oldest_started_ms
                .map_or(0, |started_ms| now_ms - started_ms),
        )
    }
}

/// Returns whether this validator is the expected proposer of a slot that has unverified batches.
fn is_about_to_propose(context: &Context, store: &DataStore) -> bool {
    let target = store.pool.get_last_unverified_target();
    [target, target.saturating_sub(1)].into_iter().any(|slot| {
        context.select_responsive_leader(slot) == Some(context.own_index)
            && store.blocks.get_expected(slot).is_none()
    })
}

impl Verification {
    pub fn get_job_durations(&self) -> JobDurations {
        JobDurations {
            oldest_started_ms: self.started_ms.first().copied(),
            forgotten_ms: self.forgotten_ms,
        }
    }

    /// Returns the time by which a batch for `target` that arrives now should be in a job.
    pub(super) fn get_deadline_ms(context: &Context, target: Slot) -> u64 {
        let leader = (context.select_responsive_leader(target)).unwrap_or(context.own_index);
        let lead_ms = if leader == context.own_index {
            timing::PROPOSER_VERIFICATION_LEAD_MS
        } else {
            timing::VOTER_VERIFICATION_LEAD_MS
        };
        let proposal_ms = context.chain.get_schedule(target).map_or(0, |schedule| {
            context.to_monotonic_ms(schedule.start_ms) + context.peers.get_round_trip_ms(leader) / 2
        });
        let now_ms = context.now.monotonic_ms;
        proposal_ms.saturating_sub(lead_ms).clamp(
            now_ms + timing::MIN_VERIFICATION_DELAY_MS,
            now_ms + timing::MAX_VERIFICATION_DELAY_MS,
        )
    }

    pub fn start_jobs(&mut self, context: &Context, store: &mut DataStore, outbox: &mut Outbox) {
        while self.started_ms.len() < MAX_RUNNING_JOBS {
            let queue = &store.pool.verification_queue;
            let Some(earliest_ms) = queue.values().copied().min() else {
                return outbox.timers.cancel_timer(Timer::Verification);
            };
            let queued_count = store.pool.queued_transfer_count;
            if !self.started_ms.is_empty()
                && queued_count < MIN_PARALLEL_JOB_TRANSFERS
                && !is_about_to_propose(context, store)
            {
                return;
            }
            if queued_count < context.config.verification_batch_size
                && outbox
                    .timers
                    .poll_deadline(Timer::Verification, earliest_ms, context.now)
                    .is_pending()
            {
                return;
            }
            self.start_job(context, store, outbox);
        }
    }

    fn start_job(&mut self, context: &Context, store: &mut DataStore, outbox: &mut Outbox) {
        let pool = &store.pool;
        // Blocks are finalized in order, so on a saturated machine the earliest goes first.
        let get_slot = |digest| {
            pool.iter_pinning_slots(digest)
                .next()
                .unwrap_or(Slot(u64::MAX))
        };
        let mut queue: Vec<_> = pool
            .verification_queue
            .iter()
            .map(|(digest, deadline_ms)| (*deadline_ms, get_slot(digest), *digest))
            .collect();
        queue.sort_unstable();
        store.pool.queued_transfer_count = 0;
        // When a block is waiting, batches that are not yet due would only delay it.
        let is_urgent = queue[0].0 == 0;
        let now_ms = context.now.monotonic_ms;
        let (mut batches, mut transfer_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for (deadline_ms, _, digest) in queue {
            if transfer_count >= MAX_JOB_TRANSFERS
                || (is_urgent && deadline_ms > now_ms + timing::MIN_VERIFICATION_DELAY_MS)
            {
                break;
            }
            let is_banned = |origin| outbox.bans.are_batches_refused(origin, now_ms);
            if let Some((source, batch)) = store.pool.take_unverified(&digest, is_banned) {
                transfer_count += batch.get_transfer_count();
                batches.entry(source).or_default().push(batch);
            }
        }
        if !batches.is_empty() {
            self.started_ms.push(now_ms);
            outbox.count_event(Event::VerificationStarted);
            context.start_job(
                outbox,
                Task::VerifyBatches {
                    committees: context.membership.get_window().to_vec(),
                    groups: batches.into_values().collect(),
                    started_ms: now_ms,
                    is_for_proposal: is_about_to_propose(context, store),
                },
            );
        }
    }

    pub fn apply_membership(&mut self) {
        self.suspects.clear();
    }

    /// An origin seals only what is valid in its target, whereas a relay checks only the envelope.
    pub fn ban_suspects(&mut self, context: &Context, outbox: &mut Outbox) {
        for (origin, target) in self.suspects.extract_if(.., |_, target| {
            *target <= context.chain.get_window_end().next()
        }) {
            if context.membership.find_scheduled(target).is_some() {
                outbox.ban_peer(
                    origin,
                    Rejection::InvalidSignature,
                    context.now.monotonic_ms,
                );
            }
        }
    }

    pub fn handle_verdicts(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        verdicts: &[BatchVerdict],
        configuration_number: u64,
        started_ms: u64,
    ) {
        self.started_ms.remove(
            self.started_ms
                .partition_point(|other_ms| *other_ms < started_ms),
        );
        let duration_ms = context.now.monotonic_ms - started_ms;
        self.forgotten_ms = self.forgotten_ms.max(
            context.now.monotonic_ms
                + duration_ms.min(timing::MAX_REMEMBERED_VERIFICATION_MS)
                    * timing::VERIFICATION_DECAY_DIVISOR,
        );
        outbox.observe_stage(Stage::Verification, duration_ms);
        // In a halt, batches are sealed for slots that are further ahead.
        let retain_through = context.get_retention_slot() + context.get_overdue_slot_count();
        let mut logged_bytes = 0;
        for verdict in verdicts {
            let validity = match &verdict.validity {
                Validity::Invalid
                    if configuration_number
                        != context
                            .chain
                            .state
                            .get_governance()
                            .get_latest()
                            .get_number() =>
                {
                    &Validity::Unchecked
                }
                validity => validity,
            };
            pool.apply_verdict(verdict.digest, validity);
            outbox
                .dirty_slots
                .extend(pool.iter_pinning_slots(&verdict.digest));
            if matches!(validity, Validity::Invalid) {
                outbox.count_event(Event::BatchInvalid);
                for offer in pool.iter_offers(&verdict.digest) {
                    let target = self
                        .suspects
                        .entry(offer.envelope.origin)
                        .or_insert(offer.envelope.target);
                    *target = offer.envelope.target.min(*target);
                    outbox.bans.refuse_batches(offer.envelope.origin);
                }
            }
            if let Some((batch, retain_through)) = pool.take_unlogged(
                &verdict.digest,
                context.chain.delivered.next(),
                retain_through,
            ) {
                logged_bytes += batch.get_byte_size();
                outbox.log_batch(retain_through, batch);
            }
        }
        self.ban_suspects(context, outbox);
        outbox.dirty_slots.extend(pool.finish_verdicts());
        if logged_bytes >= EARLY_SYNC_BYTES {
            outbox.require_sync();
        }
    }
}
