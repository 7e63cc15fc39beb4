//! Proposing (V2, V7) and preparing (V4), which are the same in every view.

use delmora_types::Manifest;

use super::{Candidate, Instance, Reservation};
use crate::agreement::Emission;
use crate::chain::Schedule;
use crate::context::Context;
use crate::data::{DataStore, may_propose_unverified, select_batches};
use crate::message::{Lock, Proposal, VoteKind, build_proposal_message};
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::{Event, Message, Mutation, Record, Stage, timing};

impl Instance {
    /// V7: reserves the current view of the next slot to become active. The record shares the fsync
    /// of the previous slot's votes.
    pub(super) fn reserve_view(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.slot == context.pipeline.last_active.next()
            && self.current.reservation.is_none()
            && self.current.own_proposal.is_none()
            && self.is_open(context)
            && (context.get_committee(self.slot).get_rules()).has_reservations()
        {
            let (slot, view) = (self.slot, self.view);
            context.log_signed(outbox, slot, Record::Reservation { slot, view });
            self.current.reservation = Some(Reservation::Logged(outbox.get_next_sync()));
        }
    }

    /// V2. The caller has checked that this validator is an eligible proposer.
    pub(super) fn propose_block(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        schedule: Schedule,
    ) {
        let timer = Timer::Slot(self.slot, SlotTimer::Propose);
        if self.current.own_proposal.is_some()
            || self.current.reservation == Some(Reservation::Restored)
            || !self.is_open(context)
            || outbox
                .timers
                .poll_deadline(
                    timer,
                    context.to_monotonic_ms(schedule.start_ms),
                    context.now,
                )
                .is_pending()
        {
            return;
        }
        let lock = self
            .get_entry_lock()
            .filter(|_| !context.config.is_mutated(Mutation::IgnoreHighestLock));
        let (manifest, event) = match lock.map(Lock::get_block_hash) {
            Some(block_hash)
                if store.store_certified_block(context, outbox, self.slot, block_hash) =>
            {
                (
                    store.blocks.get_manifest(self.slot, &block_hash).cloned(),
                    Event::ProposedLockedBlock,
                )
            }
            Some(_) => return,
            None => (
                self.build_manifest(context, store, outbox, schedule),
                Event::ProposedFreshBlock,
            ),
        };
        let Some(manifest) = manifest else { return };
        outbox.count_event(event);
        store.add_manifest(&manifest);
        let is_stored = store.store_proposed_block(
            context,
            outbox,
            self.slot,
            manifest.get_block_hash(),
            context.own_index,
        );
        if !is_stored {
            // A coin view has no deadline, so its proposer must be able to serve the block.
            assert!(
                context.committee.is_leader_view(self.view),
                "own block for slot {} is not stored",
                self.slot
            );
            outbox.count_event(Event::ProposedBeforeVerification);
        }
        let message = build_proposal_message(&context.network_id, self.view, &manifest);
        let proposal = Proposal {
            manifest,
            justification: self.entry.clone(),
            signature: context.signer.sign(&message),
        };
        context.log_signed(
            outbox,
            self.slot,
            Record::Proposal(Box::new(proposal.clone())),
        );
        let message = Message::Proposal(Box::new(proposal.clone()));
        self.emissions.push(match self.current.reservation {
            Some(Reservation::Logged(id))
                if outbox.is_synced(id)
                    || (context.config).is_mutated(Mutation::TrustUnsyncedReservation) =>
            {
                outbox.count_event(Event::ProposedBeforeSync);
                Emission::Reserved(message)
            }
            _ => Emission::ToAll(message),
        });
        self.handle_proposal(context, store, outbox, context.own_index, &proposal);
        self.current.own_proposal = Some(proposal);
    }

    /// Returns a fresh block, or `None` while batches that belong in it are on their way or being verified.
    fn build_manifest(
        &self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        schedule: Schedule,
    ) -> Option<Manifest> {
        let deadline_ms =
            self.get_view_begin_ms()? + context.get_timing().get_verification_wait_ms();
        let timer = Timer::Slot(self.slot, SlotTimer::Propose);
        let arrival_deadline_ms =
            context.to_monotonic_ms(schedule.start_ms) + timing::MAX_ARRIVAL_WAIT_MS;
        let takes_unverified = context.committee.is_leader_view(self.view)
            && may_propose_unverified(context, &store.pool);
        if (store.pool.expedite_verification(self.slot)
            && !takes_unverified
            && outbox
                .timers
                .poll_deadline(timer, deadline_ms, context.now)
                .is_pending())
            || (store.arrivals.is_awaiting_origins(self.slot)
                && outbox
                    .timers
                    .poll_deadline(timer, arrival_deadline_ms, context.now)
                    .is_pending())
        {
            return None;
        }
        let timestamp_ms = context.get_timestamp_ms()?.max(schedule.start_ms);
        let digests = select_batches(context, store, self.slot, takes_unverified);
        let manifest = Manifest::new(
            self.slot,
            context.own_index,
            timestamp_ms,
            schedule.anchor,
            digests,
        );
        Some(manifest.expect("the pool holds each digest once"))
    }

    /// V4 and S3. The own lock is not consulted: the proposal's justification stands in for it.
    pub(super) fn prepare_candidates(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
    ) {
        if !self.is_open(context) {
            return;
        }
        let candidates = self.current.candidates.iter();
        let unprepared: Vec<_> = candidates
            .filter(|(_, candidate)| !candidate.is_prepared)
            .map(|(proposer, candidate)| (*proposer, *candidate))
            .collect();
        let mut earliest_deferred_ms = None;
        for (proposer, candidate) in unprepared {
            let allowed_ms = candidate
                .timestamp_ms
                .saturating_sub(timing::MAX_TIMESTAMP_LEAD_MS);
            if !candidate.is_locked && allowed_ms > context.get_clock_ms() {
                outbox.count_event(Event::PrepareDeferred);
                earliest_deferred_ms =
                    Some(allowed_ms.min(earliest_deferred_ms.unwrap_or(u64::MAX)));
            } else if store.store_proposed_block(
                context,
                outbox,
                self.slot,
                candidate.block_hash,
                proposer,
            ) {
                if context.committee.is_leader_view(self.view) {
                    context.observe_slot_stage(outbox, Stage::SlotStartToPrepareVote, self.slot);
                }
                self.current.candidates.insert(
                    proposer,
                    Candidate {
                        is_prepared: true,
                        ..candidate
                    },
                );
                self.cast_vote(
                    context,
                    outbox,
                    self.view,
                    VoteKind::Prepare(proposer),
                    candidate.block_hash,
                );
            }
        }
        if let Some(allowed_ms) = earliest_deferred_ms {
            let timer = Timer::Slot(self.slot, SlotTimer::Prepare);
            outbox
                .timers
                .set_timer(timer, context.to_monotonic_ms(allowed_ms));
        }
    }
}
