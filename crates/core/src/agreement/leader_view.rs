//! Rules of view 0 and the backup views (L2-L4).

use delmora_types::{ValidatorIndex, View};

use super::{Emission, Instance, ViewSample};
use crate::chain::Schedule;
use crate::context::Context;
use crate::data::DataStore;
use crate::message::{Lock, VoteKind};
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::timing::{self, LeaderView, Timing, ViewPhase};
use crate::{Event, Record, Stage};

impl Instance {
    /// L2.
    pub(super) fn commit_prepared(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        leader: ValidatorIndex,
    ) {
        let Some(certificate) = self
            .certificates
            .get(&(self.view, VoteKind::Prepare(leader)))
        else {
            return;
        };
        let block_hash = certificate.statement.block_hash;
        if !self.is_open(context)
            || self.has_voted(self.view, VoteKind::Commit)
            || !store.store_certified_block(context, outbox, self.slot, block_hash)
        {
            return;
        }
        outbox.log_record(self.slot, Record::PrepareCertificate(certificate.clone()));
        self.lock = Some(Lock {
            certificate: certificate.clone(),
            coin: None,
        });
        context.observe_slot_stage(outbox, Stage::SlotStartToCommitVote, self.slot);
        self.cast_vote(context, outbox, self.view, VoteKind::Commit, block_hash);
    }

    /// L3: the latest of entering the view, the slot's start and being allowed to sign for it.
    pub(super) fn get_view_begin_ms(&self, context: &Context, schedule: Schedule) -> Option<u64> {
        Some(
            self.opened_ms?
                .max(self.current.entered_ms)
                .max(context.to_monotonic_ms(schedule.start_ms)),
        )
    }

    /// The backlog at the view's entry counts, or a deadline would shrink as earlier slots finish.
    fn get_view_timing(&self, context: &Context) -> Timing {
        let timing = context.get_timing();
        Timing {
            overdue_slot_count: timing
                .overdue_slot_count
                .max(self.current.overdue_slot_count),
            ..timing
        }
    }

    pub(super) fn get_view_elapsed_ms(&self, context: &Context) -> Option<u64> {
        let begin_ms = self.get_view_begin_ms(context, context.chain.get_schedule(self.slot)?)?;
        Some(context.now.monotonic_ms.saturating_sub(begin_ms))
    }

    /// Returns the duration of the current view if it is `view`, which just produced a commit
    /// certificate, and met its deadline.
    pub fn get_commit_sample(&self, context: &Context, view: View) -> Option<ViewSample> {
        let is_timely = view == self.view && !self.current.has_deadline_passed;
        let elapsed_ms = self.get_view_elapsed_ms(context).filter(|_| is_timely)?;
        let leader = context.chain.get_leader(self.slot, view)?;
        let allowance_ms = self.get_view_timing(context).get_halt_allowance_ms();
        Some(ViewSample::UntilCommit(
            leader,
            elapsed_ms.saturating_sub(allowance_ms),
        ))
    }

    /// L3.
    pub(super) fn time_out_at_deadline(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        schedule: Schedule,
        leader: ValidatorIndex,
    ) {
        let Some(begin_ms) = self.get_view_begin_ms(context, schedule) else {
            return;
        };
        let phase = if self
            .certificates
            .contains_key(&(self.view, VoteKind::Prepare(leader)))
        {
            ViewPhase::CommitCertificate
        } else if self.has_voted(self.view, VoteKind::Prepare(leader)) {
            ViewPhase::PrepareCertificate
        } else if self.current.candidates.contains_key(&leader) {
            ViewPhase::Batches
        } else {
            ViewPhase::Proposal
        };
        let timeout_ms = self
            .get_view_timing(context)
            .get_view_timeout_ms(LeaderView {
                view: self.view,
                phase,
                leader_round_trip_ms: context.peers.get_round_trip_ms(leader),
                recent_proposal_ms: context.view_durations.get_proposal_ms(),
                recent_commit_ms: context.view_durations.get_commit_ms(),
            });
        let timeout_ms = timeout_ms.min(context.config.max_leader_timeout_ms);
        if self.current.has_deadline_passed
            || outbox
                .timers
                .poll_deadline(
                    Timer::Slot(self.slot, SlotTimer::Deadline),
                    begin_ms + timeout_ms,
                    context.now,
                )
                .is_pending()
        {
            return;
        }
        self.current.has_deadline_passed = true;
        if self.is_open(context) && context.peers.is_quorum_reachable() {
            self.samples.push(if phase != ViewPhase::Proposal {
                ViewSample::UntilCommit(leader, timeout_ms)
            } else {
                ViewSample::UntilProposal(leader, timeout_ms)
            });
        }
        self.time_out_through(context, outbox, self.view, Event::TimedOutByDeadline);
        if self.entry.is_some() {
            self.emissions.push(Emission::EscalationNeeded);
        }
    }

    /// L6: times out the first open view for as long as its leader is a suspect without a proposal.
    pub(super) fn time_out_suspects(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        schedule: Schedule,
    ) {
        while context.get_clock_ms() + timing::EARLY_TIMEOUT_LEAD_MS >= schedule.start_ms
            && let view = self.get_next_open_view()
            && let Some(leader) = context.chain.get_leader(self.slot, view)
            && context.suspects.contains(leader)
            && !self.current.candidates.contains_key(&leader)
        {
            self.time_out_through(context, outbox, view, Event::TimedOutFailedLeader);
        }
    }

    /// L4: joins `f + 1` timeouts, or as many as leave the current view without a quorum of live
    /// voters, and times out the current view if its leader is suspected. Later views
    /// wait for their entry certificate: a validator that was just cut off suspects everyone,
    /// and would otherwise spoil the backup views that are needed after the heal.
    pub(super) fn time_out_early(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        schedule: Schedule,
        leader: ValidatorIndex,
    ) {
        let max_faults = context.get_committee(self.slot).get_max_faults();
        let joined = self
            .timeout_tallies
            .iter()
            .rfind(|(_, tally)| tally.get_count() > max_faults);
        if let Some((&view, _)) = joined {
            self.time_out_through(context, outbox, view, Event::TimedOutByJoining);
        }
        if let Some(tally) = self.timeout_tallies.get(&self.view)
            && !context
                .peers
                .has_quorum_without(context.get_committee(self.slot), tally.iter_senders())
        {
            self.time_out_through(context, outbox, self.view, Event::TimedOutByJoining);
        }
        let timer = Timer::Slot(self.slot, SlotTimer::Suspicion);
        let start_ms = context.to_monotonic_ms(schedule.start_ms);
        if outbox
            .timers
            .poll_deadline(
                timer,
                start_ms.saturating_sub(timing::EARLY_TIMEOUT_LEAD_MS),
                context.now,
            )
            .is_pending()
        {
            return;
        }
        if context
            .chain_quality
            .is_censorship_possible(context.get_committee(self.slot))
        {
            return self.time_out_through(
                context,
                outbox,
                self.view,
                Event::TimedOutByChainQuality,
            );
        }
        // No beacon is due for a slot that entered the window after its beacon time.
        let beacon_ms = start_ms.saturating_sub(timing::BEACON_LEAD_MS);
        let beacon_ms = if self.opened_ms <= Some(beacon_ms) {
            beacon_ms
        } else {
            0
        };
        let suspicion_ms = context.peers.get_suspicion_ms(leader, self.slot, beacon_ms);
        if self.own_timeouts.is_empty()
            && !self.current.candidates.contains_key(&leader)
            && suspicion_ms.is_some_and(|time_ms| {
                outbox
                    .timers
                    .poll_deadline(timer, time_ms, context.now)
                    .is_ready()
            })
        {
            self.time_out_through(context, outbox, self.view, Event::TimedOutEarly);
        }
    }
}
