//! An instance's state as messages for a peer (R5), and as records from the WAL (V1).

use delmora_types::{ValidatorIndex, View};

use super::{Instance, Reservation, get_sole_recipient};
use crate::context::Context;
use crate::data::DataStore;
use crate::message::{Lock, VoteKind};
use crate::outbox::Outbox;
use crate::{Event, Message, Mutation, Record};

impl Instance {
    /// R5: the slot became signable, by entering the window or at the end of a rejoin.
    pub(super) fn open_slot(&mut self, context: &Context, outbox: &mut Outbox) {
        self.opened_ms = Some(context.now.monotonic_ms);
        if self.has_state() {
            for peer in context.get_all_validators() {
                self.send_state(context, outbox, peer);
            }
        }
    }

    /// Returns whether one of `validators` proposes in the current view.
    pub fn has_proposer_among(&self, context: &Context, validators: [ValidatorIndex; 2]) -> bool {
        context
            .chain
            .get_leader(self.slot, self.view)
            .is_none_or(|leader| validators.contains(&leader))
    }

    /// Returns whether some of the state may date from `time_ms` or earlier.
    pub fn has_state_from(&self, time_ms: u64) -> bool {
        self.state_replaced_ms <= time_ms
    }

    pub fn has_state(&self) -> bool {
        self.entry.is_some()
            || self.decision.is_some()
            || !self.certificates.is_empty()
            || self.current.own_proposal.is_some()
            || !self.own_votes.is_empty()
            || !self.own_timeouts.is_empty()
    }

    /// R5: sends `peer` everything that it may need from this validator, and returns the count.
    pub fn send_state(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
    ) -> usize {
        if !context.may_sign(self.slot) {
            return 0;
        }
        let mut messages = Vec::new();
        match &self.current.own_proposal {
            Some(proposal) => messages.push(Message::Proposal(Box::new(proposal.clone()))),
            None => messages.extend(self.entry.clone().map(Message::TimeoutCertificate)),
        }
        let is_resent = !context.config.is_mutated(Mutation::SkipResendToProposer);
        let votes = self.own_votes.values().filter(|vote| {
            get_sole_recipient(context.get_committee(self.slot), &vote.statement)
                .is_none_or(|proposer| proposer == peer && is_resent)
        });
        messages.extend(votes.copied().map(Message::Vote));
        let proposer = self.get_sole_proposer(context).unwrap_or(context.own_index);
        for kind in [VoteKind::Prepare(proposer), VoteKind::Lock(proposer)] {
            messages.extend(
                self.certificates
                    .get(&(self.view, kind))
                    .cloned()
                    .map(Message::Certificate),
            );
        }
        messages.extend(self.get_share_message());
        messages.extend(self.own_timeouts.values().cloned().map(Message::Timeout));
        messages.extend(self.decision.clone().map(Message::Decision));
        let message_count = messages.len();
        for message in messages {
            outbox.count_event(Event::StateSent);
            outbox.send_after_sync(vec![peer], message);
        }
        message_count
    }

    fn get_share_message(&self) -> Option<Message> {
        self.current.own_share.map(|share| Message::CoinShare {
            slot: self.slot,
            view: self.view,
            share,
        })
    }

    /// Returns what every peer must get if the slot makes no progress through its collectors.
    pub fn get_unanswered_messages(&self, context: &Context) -> Vec<Message> {
        let mut messages = Vec::new();
        if !context.may_sign(self.slot) {
            return messages;
        }
        let get_vote = |view, kind| {
            self.own_votes
                .get(&(view, kind))
                .copied()
                .map(Message::Vote)
        };
        if let Some(decision) = &self.decision {
            messages.push(Message::Decision(decision.clone()));
            messages.extend(get_vote(View::DECISION, VoteKind::Commit));
            return messages;
        }
        if self.current.has_deadline_passed
            && !context.config.is_mutated(Mutation::SkipEntryForwarding)
        {
            messages.extend(self.entry.clone().map(Message::TimeoutCertificate));
        }
        if let Some(proposer) = self.get_sole_proposer(context) {
            let kind = VoteKind::Prepare(proposer);
            match self.certificates.get(&(self.view, kind)) {
                Some(certificate) => messages.push(Message::Certificate(certificate.clone())),
                // Without a quorum this vote completes nothing, and a timeout will follow it.
                None if self.is_open(context) && context.peers.is_quorum_reachable() => {
                    messages.extend(get_vote(self.view, kind))
                }
                None => {}
            }
            messages.extend(get_vote(self.view, VoteKind::Commit));
        }
        messages.extend(self.get_share_message().filter(|_| self.is_open(context)));
        messages.extend(self.own_timeouts.values().cloned().map(Message::Timeout));
        messages
    }

    /// Replays one record of this slot. After WAL damage any record may be missing; the validator
    /// then signs nothing for this slot (R6), and records of other views are ignored.
    pub fn restore_record(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        record: Record,
    ) {
        match record {
            Record::Entry(certificate) if certificate.view >= self.view => {
                _ = self.apply_entry(context, store, outbox, certificate)
            }
            Record::Proposal(proposal) if proposal.get_view() == self.view => {
                self.current.own_proposal = Some(*proposal);
            }
            Record::Reservation { view, .. }
                if view == self.view && !context.config.is_mutated(Mutation::ForgetReservation) =>
            {
                self.current.reservation = Some(Reservation::Restored);
            }
            Record::Vote(vote) => {
                _ = self
                    .own_votes
                    .insert((vote.statement.view, vote.statement.kind), vote)
            }
            Record::Timeout(timeout) if timeout.view >= self.view => {
                if let Some(coin) = timeout.coin.filter(|_| timeout.view == self.view) {
                    self.learn_coin(context.get_committee(self.slot), coin);
                }
                self.raise_lock(&context.config, timeout.lock.as_ref());
                self.own_timeouts.insert(timeout.view, timeout);
            }
            Record::PrepareCertificate(certificate) if certificate.statement.view == self.view => {
                if context.committee.is_leader_view(self.view) {
                    self.lock = Some(Lock {
                        certificate: certificate.clone(),
                        coin: None,
                    });
                }
                self.certificates
                    .insert((self.view, certificate.statement.kind), certificate);
            }
            Record::Decision(decision) => self.decision = Some(decision),
            _ => {}
        }
    }
}
