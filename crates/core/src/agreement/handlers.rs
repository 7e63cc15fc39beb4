//! Records verified messages in an instance.

use delmora_types::{ValidatorIndex, View};

use super::{Candidate, Emission, Instance, get_sole_recipient};
use crate::context::Context;
use crate::data::DataStore;
use crate::message::{Certificate, Proposal, Timeout, Vote, VoteKind};
use crate::outbox::Outbox;
use crate::{Committee, Event, Message, Stage};

impl Instance {
    /// `message` is an agreement message of this slot other than a commit certificate.
    pub fn handle_message(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        view: View,
        message: Message,
    ) {
        let is_future_coin_view =
            view > self.view && view != View::DECISION && !context.committee.is_leader_view(view);
        // L1. Leaders depend on the chain, which the ingress does not know. A certificate needs no
        // such check, since it has honest signers.
        let proposer = match &message {
            Message::Proposal(_) => Some(sender),
            Message::Vote(vote) => vote.statement.kind.get_proposer(),
            _ => None,
        };
        if let (Some(proposer), Some(leader)) =
            (proposer, context.chain.get_leader(self.slot, view))
            && proposer != leader
        {
            return outbox.count_event(Event::DroppedForWrongLeader);
        }
        match message {
            Message::Proposal(proposal) => {
                self.handle_proposal(context, store, outbox, sender, &proposal)
            }
            Message::TimeoutCertificate(certificate) => {
                self.enter_view(context, store, outbox, certificate)
            }
            Message::Decision(decision) => self.record_decision(outbox, decision),
            // R5: there are unboundedly many coin views, so their messages are not buffered.
            _ if is_future_coin_view => {
                outbox.count_event(Event::DroppedForFutureView);
                self.current.dropped_senders.insert(sender);
            }
            Message::Vote(vote) => self.handle_vote(context, sender, vote),
            Message::Certificate(certificate) => {
                self.handle_certificate(context.get_committee(self.slot), outbox, certificate)
            }
            _ if view < self.view => {}
            Message::Timeout(timeout) => {
                self.handle_timeout(context, store, outbox, sender, &timeout)
            }
            Message::CoinShare { share, .. } => self.current.shares.add_share(sender, share),
            Message::Coin { coin, .. } => {
                _ = self.learn_coin(context.get_committee(self.slot), coin)
            }
            _ => unreachable!("the replica passes only agreement messages"),
        }
    }

    pub(super) fn handle_proposal(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        proposal: &Proposal,
    ) {
        if let Some(justification) = proposal
            .justification
            .as_ref()
            .filter(|entry| entry.view >= self.view)
        {
            self.enter_view(context, store, outbox, justification.clone());
        }
        let is_candidate = proposal.get_view() == self.view
            && !self.current.candidates.contains_key(&sender)
            && (self.get_sole_proposer(context)).is_none_or(|proposer| proposer == sender);
        let Some(schedule) = context
            .chain
            .get_schedule(self.slot)
            .filter(|_| is_candidate)
        else {
            return;
        };
        let header = proposal.manifest.get_header();
        if header.anchor != schedule.anchor || header.timestamp_ms < schedule.start_ms {
            return outbox.count_event(Event::BlockRejected);
        }
        store.add_manifest(&proposal.manifest);
        let candidate = Candidate {
            block_hash: proposal.manifest.get_block_hash(),
            timestamp_ms: header.timestamp_ms,
            is_locked: proposal.get_lock().is_some(),
            is_prepared: self.has_voted(self.view, VoteKind::Prepare(sender)),
        };
        self.current.candidates.insert(sender, candidate);
        if context.committee.is_leader_view(self.view) && self.is_open(context) {
            context.observe_slot_stage(outbox, Stage::SlotStartToProposal, self.slot);
        }
    }

    fn handle_vote(&mut self, context: &Context, sender: ValidatorIndex, vote: Vote) {
        let key @ (view, kind) = (vote.statement.view, vote.statement.kind);
        let sole_recipient = get_sole_recipient(context.get_committee(self.slot), &vote.statement);
        if (view < self.view && kind != VoteKind::Commit)
            || sole_recipient.is_some_and(|proposer| proposer != context.own_index)
            || self.certificates.contains_key(&key)
        {
            return;
        }
        let tally = self.vote_tallies.entry(key).or_default();
        let Some(certificate) = tally.add_vote(sender, vote, context.get_quorum(self.slot)) else {
            return;
        };
        if kind == VoteKind::Commit {
            self.commit_certificate = certificate.to_commit_certificate();
            return;
        }
        let message = Message::Certificate(certificate.clone());
        self.emissions.push(match sole_recipient {
            Some(_) => Emission::ToAll(message),
            None => Emission::Aggregated(message),
        });
        self.certificates.insert(key, certificate);
    }

    fn handle_certificate(
        &mut self,
        committee: &Committee,
        outbox: &mut Outbox,
        certificate: Certificate,
    ) {
        let key @ (view, _) = (certificate.statement.view, certificate.statement.kind);
        if view >= self.view {
            self.certificates.entry(key).or_insert(certificate);
        } else if let Some(decision) = self.to_decision(committee, &certificate) {
            self.record_decision(outbox, decision);
        }
    }

    fn handle_timeout(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        timeout: &Timeout,
    ) {
        if let Some(coin) = timeout.coin {
            self.learn_coin(context.get_committee(self.slot), coin);
        }
        let tally = self.timeout_tallies.entry(timeout.view).or_default();
        tally.add_timeout(&context.config, sender, timeout);
        if tally.get_count() >= context.get_quorum(self.slot) && self.decision.is_none() {
            let certificate = tally.build_certificate(timeout, self.coins.clone());
            self.emissions
                .push(Emission::Aggregated(Message::TimeoutCertificate(
                    certificate.clone(),
                )));
            self.enter_view(context, store, outbox, certificate);
        }
    }
}
