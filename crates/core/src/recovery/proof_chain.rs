//! The proofs from the genesis to the latest configuration (G6): built, fetched and served.

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::ValidatorIndex;
use delmora_types::governance::ConfigurationProof;

use crate::context::Context;
use crate::job::Task;
use crate::message::Status;
use crate::outbox::Outbox;
use crate::{Message, timing};

/// A reply has at most this size, or one proof.
const MAX_REPLY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct ProofChain {
    /// From that of configuration 1.
    pub proofs: Vec<ConfigurationProof>,
    /// The number of the last configuration whose valid proof the own chain contradicted.
    pub contradicted_number: Option<u64>,
    /// The current configuration's number, for each of its validators that reported having passed
    /// its first slot without it. It outlives the link, which bans close between two chains.
    disputes: BTreeMap<ValidatorIndex, u64>,
    /// Peers take turns, so one honest holder is enough.
    last_asked: Option<ValidatorIndex>,
    /// The peers with an unanswered request. A reply counts after any delay.
    awaited_peers: BTreeSet<ValidatorIndex>,
    next_request_ms: u64,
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
        if context.now.monotonic_ms < self.next_request_ms {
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
            context.start_job(
                outbox,
                Task::VerifyProofs {
                    previous: context.membership.get_last_proved().clone(),
                    proofs,
                },
            );
        }
    }
}
