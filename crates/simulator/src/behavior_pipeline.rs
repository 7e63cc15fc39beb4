//! Passes a Byzantine validator's messages through its mocks.

use std::mem;

use delmora_core::Message;
use delmora_types::ValidatorIndex;

use crate::byzantine::{Actor, Behavior};
use crate::queue::NodeIndex;
use crate::{Simulation, ValidatorSet};

impl Simulation {
    pub(crate) fn send_through_behaviors(
        &mut self,
        node: NodeIndex,
        recipients: &[ValidatorIndex],
        mut message: Message,
    ) {
        self.corrupt_records(node, &mut message);
        if self.nodes[node].behaviors.is_empty() {
            self.send_message(node, recipients, message);
        } else {
            let recipients = recipients.iter().copied().collect();
            self.run_pipeline(node, vec![(recipients, message)], |_, _| {});
        }
    }

    /// Calls `hook` for each of the node's mocks.
    pub(crate) fn run_behaviors(
        &mut self,
        node: NodeIndex,
        hook: impl FnMut(&mut dyn Behavior, &mut Actor<'_>),
    ) {
        self.run_pipeline(node, Vec::new(), hook);
    }

    fn run_pipeline(
        &mut self,
        node: NodeIndex,
        mut sends: Vec<(ValidatorSet, Message)>,
        mut hook: impl FnMut(&mut dyn Behavior, &mut Actor<'_>),
    ) {
        let (index, peers) = (self.nodes[node].validator, self.nodes[node].peers);
        let has_started = self.queue.now_ms >= self.scenario.attack_start_ms;
        for behavior in (self.nodes[node].behaviors.iter_mut()).filter(|_| has_started) {
            let mut actor = Actor {
                index,
                peers,
                honest_validators: self.scenario.get_honest_validators(),
                scenario: &self.scenario,
                keyring: &self.keyring,
                chain: &self.chain,
                accepted_transfers: &self.workload.accepted,
                committee: self.chain.get_committee(self.chain.get_tip().next()),
                signer: &*self.keyring.signers[index.to_usize()],
                random: &mut self.random,
                now_ms: self.queue.now_ms,
                tip: self.chain.get_tip(),
                leaders: self.chain.get_leaders(),
                resigned_transfers: &self.workload.resigned_transfers,
                known_transfers: &self.workload.recent_transfers,
                sends: Vec::new(),
            };
            for (recipients, message) in mem::take(&mut sends) {
                behavior.rewrite_message(&mut actor, recipients, message);
            }
            hook(&mut **behavior, &mut actor);
            sends = actor.sends;
        }
        for (recipients, message) in sends {
            self.send_message(node, &Vec::from_iter(recipients.iter()), message);
        }
    }
}
