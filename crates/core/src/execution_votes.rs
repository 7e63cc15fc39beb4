//! Execution votes (R7): `f + 1` signatures on the chain hash that a block yields.
//!
//! A vote is true whether or not its block is decided, so it needs no WAL record. When the previous
//! slot is finalized in time it travels with the commit vote, and receipts need no further round.
//!
//! From protocol version 4 on, votes are gathered up to a quorum, whose signatures outlast their
//! validator set (G7). No receipt waits for that: a second certificate follows if the first lacks it.

use std::collections::BTreeMap;

use delmora_types::{
    ChainLink, ExecutionCertificate, Hash, Slot, ValidatorIndex, build_execution_message,
};

use crate::context::Context;
use crate::data::DataStore;
use crate::message::ExecutionVote;
use crate::outbox::Outbox;
use crate::routing::Router;
use crate::{Action, Event, Message};

/// A validator that is further behind its peers does not vote: their checkpoints cover its slots.
const MAX_LAG_SLOTS: u64 = 8;

#[derive(Default)]
struct SlotState {
    /// The last block that the ledger was asked to execute before its decision.
    speculated: Option<Hash>,
    /// The block that this validator commit-voted for, until another is decided.
    candidate: Option<Hash>,
    is_decided: bool,
    /// A block hash and the chain hash that the ledger computed for it.
    result: Option<(Hash, Hash)>,
    voted: Option<Hash>,
    /// Each validator's latest vote, until the last certificate is published.
    votes: BTreeMap<ValidatorIndex, ExecutionVote>,
    certificate: Option<ExecutionCertificate>,
    is_published: bool,
    /// Whether no larger certificate is needed.
    is_complete: bool,
}

/// The votes of the slots within one window of the finalized slot.
#[derive(Default)]
pub(crate) struct ExecutionVotes {
    slots: BTreeMap<Slot, SlotState>,
}

impl ExecutionVotes {
    /// Has the ledger execute the next slot's expected block once it is stored.
    pub fn start_speculation(&mut self, context: &Context, store: &DataStore, outbox: &mut Outbox) {
        let slot = context.chain.get_finalized().next();
        let Some(manifest) = store.blocks.get_stored_expected(slot) else {
            return;
        };
        self.update_slot(context, outbox, slot, |state, outbox| {
            let block_hash = manifest.get_block_hash();
            if slot > context.chain.delivered
                && state.speculated.replace(block_hash) != Some(block_hash)
            {
                outbox.emit_action(Action::Speculate(store.pool.assemble_block(manifest)));
            }
        });
    }

    pub fn handle_speculated(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        block_hash: Hash,
        link: ChainLink,
    ) {
        self.update_slot(context, outbox, link.slot, |state, _| {
            state.result = Some((block_hash, link.chain_hash));
        });
    }

    pub fn handle_own_commit_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        block_hash: Hash,
    ) {
        self.update_slot(context, outbox, slot, |state, _| {
            state.candidate = Some(block_hash)
        });
    }

    pub fn handle_decision(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        block_hash: Hash,
    ) {
        self.update_slot(context, outbox, slot, |state, _| {
            (state.candidate, state.is_decided) = (Some(block_hash), true);
        });
    }

    /// `link` is the new finalized slot's.
    pub fn handle_executed(&mut self, context: &Context, outbox: &mut Outbox, link: ChainLink) {
        self.update_slot(context, outbox, link.slot, |state, _| {
            let decided = state.candidate.filter(|_| state.is_decided);
            state.result = decided.map(|block_hash| (block_hash, link.chain_hash));
        });
        let anchored_slot = link.slot.saturating_sub(context.get_parameters().window);
        (self.slots.extract_if(..=anchored_slot, |_, _| true)).for_each(drop);
    }

    pub fn handle_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        vote: ExecutionVote,
    ) {
        let ExecutionVote {
            slot,
            block_hash,
            chain_hash,
            ..
        } = vote;
        self.update_slot(context, outbox, slot, |state, _| {
            if state.count_signers(block_hash) >= get_complete_count(context, slot) {
                return;
            }
            state.votes.insert(sender, vote);
            let matching = (state.votes.iter())
                .filter(|(_, vote)| (vote.block_hash, vote.chain_hash) == (block_hash, chain_hash));
            let min_count = context.get_committee(slot).get_max_faults();
            if matching.clone().count() > min_count.max(state.count_signers(block_hash)) {
                let signatures = matching
                    .map(|(signer, vote)| (*signer, vote.signature))
                    .collect();
                state.certificate = Some(ExecutionCertificate {
                    slot,
                    block_hash,
                    chain_hash,
                    signatures,
                });
            }
        });
    }

    pub fn handle_certificate(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        certificate: ExecutionCertificate,
    ) {
        self.update_slot(context, outbox, certificate.slot, |state, _| {
            if certificate.signatures.len() > state.count_signers(certificate.block_hash) {
                state.certificate = Some(certificate);
            }
        });
    }

    /// Applies `update` to a slot that still needs its certificate, then votes and publishes if due.
    fn update_slot(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        update: impl FnOnce(&mut SlotState, &mut Outbox),
    ) {
        let is_anchored = slot + context.get_parameters().window <= context.chain.get_finalized();
        if is_anchored
            || slot > context.chain.get_window_end()
            || !context.committee.get_rules().has_execution_summary()
        {
            return;
        }
        let state = self.slots.entry(slot).or_default();
        if !state.is_complete {
            update(state, outbox);
            state.send_due_vote(context, outbox, slot);
            state.publish_certificate(context, outbox, slot);
        }
    }
}

/// Returns the number of signers at which the votes of `slot` are no longer gathered.
fn get_complete_count(context: &Context, slot: Slot) -> usize {
    let committee = context.get_committee(slot);
    match committee.get_rules().has_execution_quorum() {
        true => committee.get_quorum(),
        false => committee.get_max_faults() + 1,
    }
}

impl SlotState {
    fn count_signers(&self, block_hash: Hash) -> usize {
        (self.certificate.as_ref())
            .filter(|certificate| certificate.block_hash == block_hash)
            .map_or(0, |certificate| certificate.signatures.len())
    }

    fn send_due_vote(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let Some((block_hash, chain_hash)) = self.result else {
            return;
        };
        if self.candidate != Some(block_hash)
            || slot + MAX_LAG_SLOTS <= context.peers.get_honest_finalized()
            || !context.membership.is_signer(context.own_index, slot)
            || self.voted.replace(block_hash) == Some(block_hash)
        {
            return;
        }
        let message = build_execution_message(&context.network_id, slot, &block_hash, &chain_hash);
        let signature = context.signer.sign(&message);
        let vote = Message::ExecutionVote(ExecutionVote {
            slot,
            block_hash,
            chain_hash,
            signature,
        });
        let recipients = Router::get_vote_recipients(context, slot);
        if self.is_decided {
            outbox.count_event(Event::ExecutionVotedAfterDecision);
            outbox.send_message(recipients, vote);
        } else {
            // It shares the commit vote's packet.
            outbox.count_event(Event::ExecutionVotedBeforeDecision);
            outbox.send_after_sync(recipients, vote);
        }
    }

    fn publish_certificate(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let decided = self.candidate.filter(|_| self.is_decided);
        let signer_count = decided.map_or(0, |block_hash| self.count_signers(block_hash));
        self.is_complete = signer_count >= get_complete_count(context, slot);
        let is_due = self.is_complete || (signer_count > 0 && !self.is_published);
        let Some(certificate) = self.certificate.as_ref().filter(|_| is_due).cloned() else {
            return;
        };
        if std::mem::replace(&mut self.is_published, true) {
            outbox.count_event(Event::ExecutionQuorumAfterReceipt);
        }
        if self.is_complete {
            (self.certificate, self.votes) = Default::default();
        }
        if Router::is_collector(context, slot) {
            let message = Message::ExecutionCertificate(certificate.clone());
            outbox.send_message(Router::get_certificate_recipients(context, slot), message);
        }
        outbox.emit_action(Action::PublishExecutionCertificate(certificate));
    }
}
