//! Rules of a full coin view (C1-C6), which has no timer except after an override or the switch to version 4. A sampled view shares its coin and timeout.

use delmora_types::{Coin, ValidatorIndex, View};

use super::{Emission, Instance};
use crate::chain::Schedule;
use crate::context::Context;
use crate::data::DataStore;
use crate::job::Task;
use crate::message::{Certificate, Decision, Lock, VoteKind, build_coin_message};
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::{Committee, Event, Message, Mutation, Record};

const LAST_VALIDATOR: ValidatorIndex = ValidatorIndex(u16::MAX);
const OVERRIDDEN_VIEW_TIMEOUT_MS: u64 = 10_000;

impl Instance {
    pub(super) fn apply_full_view_rules(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        schedule: Schedule,
    ) {
        if let Some(winner) = self.get_winner(context.get_committee(self.slot)) {
            self.time_out_by_coin(context, outbox, winner);
        }
        // C1.
        self.propose_block(context, store, outbox, schedule);
        self.prepare_candidates(context, store, outbox);
        if self.poll_override_deadline(context, outbox) {
            self.release_coin_share(context, outbox);
        }
        if self.current.handled_certificate_count == self.certificates.len() {
            return;
        }
        self.current.handled_certificate_count = self.certificates.len();
        self.vote_for_locks(context, outbox);
        // C3.
        if self.iter_certificates(VoteKind::Lock).count() >= context.get_quorum(self.slot) {
            self.release_coin_share(context, outbox);
        }
    }

    /// R6.4: returns whether to release the coin share without `q` lock certificates. A proposer
    /// that forgot its block gets no votes for another, so those may never form. Nor do they for a
    /// block whose anchor release 0.4.0 has computed (G9).
    fn poll_override_deadline(&self, context: &Context, outbox: &mut Outbox) -> bool {
        let window = context.get_parameters().window;
        let is_overridden =
            (context.overridden_slot).is_some_and(|slot| self.slot.saturating_sub(window) <= slot);
        // The halt is at most a window after the switch, and its open slots span another.
        let follows_switch = (context.chain.state.find_switch_slot())
            .is_some_and(|slot| (slot.saturating_sub(1)..slot + 2 * window).contains(&self.slot));
        let Some(begin_ms) = (self.get_view_begin_ms()).filter(|_| is_overridden || follows_switch)
        else {
            return false;
        };
        // The validator may have been unable to sign for most of the view.
        let begin_ms = begin_ms.max(context.overridden_ms);
        let timer = Timer::Slot(self.slot, SlotTimer::Deadline);
        let deadline_ms = begin_ms + OVERRIDDEN_VIEW_TIMEOUT_MS;
        (outbox.timers.poll_deadline(timer, deadline_ms, context.now)).is_ready()
    }

    pub(super) fn get_coin(&self, committee: &Committee, view: View) -> Option<Coin> {
        let index = view
            .0
            .checked_sub(committee.get_parameters().backup_views + 1)?;
        self.coins.get(index as usize).copied()
    }

    /// Returns the proposer that the current view's coin elects, if that coin is known.
    pub(super) fn get_winner(&self, committee: &Committee) -> Option<ValidatorIndex> {
        self.get_coin(committee, self.view)
            .map(|coin| committee.elect_winner(self.slot, self.view, &coin))
    }

    /// Records the coin of the current view, and returns whether it was unknown.
    pub(super) fn learn_coin(&mut self, committee: &Committee, coin: Coin) -> bool {
        let is_new =
            !committee.is_leader_view(self.view) && self.get_coin(committee, self.view).is_none();
        if is_new {
            self.coins.push(coin);
        }
        is_new
    }

    /// Returns the current view's certificates of one round, for every proposer.
    fn iter_certificates(
        &self,
        round: fn(ValidatorIndex) -> VoteKind,
    ) -> impl Iterator<Item = &Certificate> {
        let range = (self.view, round(ValidatorIndex(0)))..=(self.view, round(LAST_VALIDATOR));
        self.certificates
            .range(range)
            .map(|(_, certificate)| certificate)
    }

    /// C2.
    fn vote_for_locks(&mut self, context: &Context, outbox: &mut Outbox) {
        if !self.is_open(context) {
            return;
        }
        let unvoted = self
            .iter_certificates(VoteKind::Prepare)
            .filter_map(|certificate| {
                let VoteKind::Prepare(proposer) = certificate.statement.kind else {
                    return None;
                };
                let kind = VoteKind::Lock(proposer);
                (!self.has_voted(self.view, kind)).then(|| (kind, certificate.clone()))
            });
        for (kind, certificate) in unvoted.collect::<Vec<_>>() {
            let block_hash = certificate.statement.block_hash;
            outbox.log_record(self.slot, Record::PrepareCertificate(certificate));
            self.cast_vote(context, outbox, self.view, kind, block_hash);
        }
    }

    /// C3. A share is the same however often it is signed, so it is not logged.
    pub(super) fn release_coin_share(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.current.own_share.is_some() || !self.is_open(context) {
            return;
        }
        let (slot, view) = (self.slot, self.view);
        let message = build_coin_message(&context.network_id, slot, view);
        let Some(share) =
            context
                .coin_shares
                .sign_share(context, context.get_committee(slot), &message)
        else {
            return;
        };
        outbox.count_event(Event::CoinShareReleased);
        self.current.own_share = Some(share);
        self.emissions
            .push(Emission::ToAggregate(Message::CoinShare {
                slot,
                view,
                share,
            }));
    }

    pub(super) fn combine_coin(&mut self, context: &Context, outbox: &mut Outbox) {
        if self
            .get_coin(context.get_committee(self.slot), self.view)
            .is_none()
            && let Some(shares) = self
                .current
                .shares
                .start_combining(context.get_committee(self.slot).get_max_faults() + 1)
        {
            context.start_job(
                outbox,
                Task::CombineCoin {
                    committee: context.get_committee(self.slot).clone(),
                    slot: self.slot,
                    view: self.view,
                    shares,
                },
            );
        }
    }

    pub fn handle_combined_coin(
        &mut self,
        committee: &Committee,
        outbox: &mut Outbox,
        view: View,
        result: Result<Coin, Vec<ValidatorIndex>>,
    ) {
        match result {
            _ if view != self.view => {}
            Ok(coin) if self.learn_coin(committee, coin) => {
                self.emissions.push(Emission::Aggregated(Message::Coin {
                    slot: self.slot,
                    view,
                    coin,
                }));
            }
            Ok(_) => {}
            Err(senders) => {
                outbox.count_event(Event::CoinShareRejected);
                self.current.shares.reject_shares(&senders);
            }
        }
    }

    /// C4. A validator that has decided does not get here: it forwards its decision instead.
    pub(super) fn time_out_by_coin(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        winner: ValidatorIndex,
    ) {
        if !self.own_timeouts.is_empty() {
            return;
        }
        let mut certificate = self
            .certificates
            .get(&(self.view, VoteKind::Prepare(winner)));
        if context.config.is_mutated(Mutation::LockNonWinner) {
            certificate = self.iter_certificates(VoteKind::Prepare).next();
        }
        if self.current.has_deadline_passed
            && (context.config).is_mutated(Mutation::SkipLockAtSampleDeadline)
        {
            certificate = None;
            self.lock.take_if(|lock| lock.get_view() == self.view);
        }
        if let Some(certificate) = certificate {
            self.lock = Some(Lock {
                certificate: certificate.clone(),
                coin: None,
            });
        }
        self.time_out_through(context, outbox, self.view, Event::TimedOutByCoin);
    }

    /// C5: returns a decision if `certificate` is the lock certificate of its view's winner.
    pub(super) fn to_decision(
        &self,
        committee: &Committee,
        certificate: &Certificate,
    ) -> Option<Decision> {
        let view = certificate.statement.view;
        let coin = self.get_coin(committee, view)?;
        let winner = committee.elect_winner(self.slot, view, &coin);
        (certificate.statement.kind == VoteKind::Lock(winner)).then(|| Decision {
            certificate: certificate.clone(),
            coin,
        })
    }

    /// C5 for the current view.
    pub(super) fn find_decision(&mut self, committee: &Committee, outbox: &mut Outbox) {
        let winner = self
            .get_winner(committee)
            .filter(|_| self.decision.is_none());
        let certificate =
            winner.and_then(|winner| self.certificates.get(&(self.view, VoteKind::Lock(winner))));
        if let Some(decision) =
            certificate.and_then(|certificate| self.to_decision(committee, certificate))
        {
            self.record_decision(outbox, decision);
        }
    }

    /// C6: persists the decision. It goes to all unless a commit certificate comes first.
    pub(super) fn record_decision(&mut self, outbox: &mut Outbox, decision: Decision) {
        if self.decision.is_some() {
            return;
        }
        let is_current = decision.certificate.statement.view == self.view;
        outbox.count_event(if is_current {
            Event::DecidedInCurrentView
        } else {
            Event::DecidedInOtherView
        });
        outbox.log_record(self.slot, Record::Decision(decision.clone()));
        self.decision = Some(decision);
        self.emissions.push(Emission::EscalationNeeded);
    }

    /// C6, whatever this validator has timed out.
    pub(super) fn commit_decision(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
    ) {
        let Some(decision) = &self.decision else {
            return;
        };
        let block_hash = decision.certificate.statement.block_hash;
        if !self.has_voted(View::DECISION, VoteKind::Commit)
            && store.store_certified_block(context, outbox, self.slot, block_hash)
        {
            self.cast_vote(
                context,
                outbox,
                View::DECISION,
                VoteKind::Commit,
                block_hash,
            );
        }
    }
}
