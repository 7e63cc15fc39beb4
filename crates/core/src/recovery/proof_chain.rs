//! The proofs from the genesis to the latest configuration (G6): built, fetched and served.

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::governance::ConfigurationProof;
use delmora_types::{Hash, ValidatorIndex};

use crate::context::Context;
use crate::job::{Task, VerifiedProofs};
use crate::message::Status;
use crate::outbox::Outbox;
use crate::{Message, Rejection, timing};

/// A reply has at most this size, or one proof.
const MAX_REPLY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct ProofChain {
    /// From that of configuration 1.
    pub proofs: Vec<ConfigurationProof>,
    /// The number of the last configuration whose valid proof the own chain contradicted.
    pub contradicted_number: Option<u64>,
    /// The own chain has contradicted a valid proof, so honest replies may not follow from the own proofs.
    pub has_seen_other_chain: bool,
    /// The current configuration's number, for each of its validators that reported having passed
    /// its first slot without it. It outlives the link, which bans close between two chains.
    disputes: BTreeMap<ValidatorIndex, u64>,
    /// Peers take turns, so one honest holder is enough.
    last_asked: Option<ValidatorIndex>,
    /// The peers with an unanswered request. A reply counts after any delay.
    awaited_peers: BTreeSet<ValidatorIndex>,
    next_request_ms: u64,
    /// The hash of the configuration after which the running job verifies. There is at most one job,
    /// because they share a queue with the verification of batches.
    job_start_hash: Option<Hash>,
}

impl ProofChain {
    pub fn build_reply(&self, after: u64) -> Message {
        let mut byte_count = 0;
        let proofs = self
            .proofs
            .iter()
            .skip(after as usize)
            .enumerate()
            .take_while(|(index, proof)| {
                byte_count += borsh::object_length(proof).expect("counting bytes cannot fail");
                *index == 0 || byte_count <= MAX_REPLY_BYTES
            });
        Message::Proofs(proofs.map(|(_, proof)| proof.clone()).collect())
    }

    /// Notes whether `status` disputes the current configuration, and asks for the proofs that it shows.
    pub fn handle_status(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        status: &Status,
    ) {
        let current = context.membership.get_current();
        match current.has_validator(sender)
            && status.proof_count < current.get_number()
            && status.finalized >= current.get_first_slot()
        {
            true => self.disputes.insert(sender, current.get_number()),
            false => self.disputes.remove(&sender),
        };
        if status.proof_count > self.proofs.len() as u64 {
            self.send_due_request(context, outbox);
        }
    }

    /// See [`crate::Report::disputed_configuration`].
    pub fn get_disputed_number(&self, context: &Context) -> Option<u64> {
        let current = context.membership.get_current();
        let disputes = (self.disputes.values()).filter(|number| **number == current.get_number());
        (disputes.count() > current.get_max_faults()).then_some(current.get_number())
    }

    fn send_due_request(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.now.monotonic_ms < self.next_request_ms || self.job_start_hash.is_some() {
            return;
        }
        let after = self.proofs.len() as u64;
        let holders = context
            .peers
            .iter_statuses()
            .filter(|(_, status)| status.proof_count > after);
        if let Some(peer) = holders
            .map(|(peer, _)| peer)
            .min_by_key(|peer| Some(*peer) <= self.last_asked)
        {
            self.last_asked = Some(peer);
            self.awaited_peers.insert(peer);
            self.next_request_ms = context.now.monotonic_ms
                + timing::get_proof_timeout_ms(context.peers.get_round_trip_ms(peer));
            outbox.send_message(vec![peer], Message::ProofRequest { after });
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        proofs: Vec<ConfigurationProof>,
    ) {
        if self.awaited_peers.remove(&sender) {
            self.start_job(context, outbox, sender, proofs);
        }
    }

    /// Has `proofs` of `sender` verified, unless a job runs. They are then requested again.
    pub fn start_job(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        proofs: Vec<ConfigurationProof>,
    ) {
        if self.job_start_hash.is_none() && !proofs.is_empty() {
            let previous = context.membership.get_last_proved().clone();
            self.job_start_hash = Some(previous.get_hash());
            context.start_job(
                outbox,
                Task::VerifyProofs {
                    sender,
                    previous,
                    proofs,
                },
            );
        }
    }

    /// Bans `sender` for an invalid proof (D9), unless the job started from a configuration that the
    /// finalized chain does not confirm. An honest validator may be on another chain than that (G6).
    pub fn finish_job(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        result: &VerifiedProofs,
    ) {
        let start_hash = self.job_start_hash.take();
        let mut window = context.membership.get_window().iter();
        if result.has_invalid_proof
            && result.proved.is_empty()
            && !self.has_seen_other_chain
            && window.any(|committee| Some(committee.get_hash()) == start_hash)
        {
            let cause = Rejection::Malformed("invalid configuration proof");
            outbox.ban_peer(sender, cause, context.now.monotonic_ms);
        }
    }
}
