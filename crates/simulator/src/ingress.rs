//! The production limits on peers: the queues of received messages (D8) and bans (D9).

use std::{iter, mem};

use delmora_core::{Input, Lane, Rejection};
use delmora_types::ValidatorIndex;

use crate::node::Arrival;
use crate::queue::{NodeIndex, Task};
use crate::violation::require;
use crate::{Simulation, Verdict};

impl Simulation {
    /// Takes the local inputs, and the peers' messages and link events that their lanes admit.
    pub(crate) fn take_due_arrivals(&mut self, node: NodeIndex, monotonic_ms: u64) -> Vec<Arrival> {
        let now_ms = self.queue.now_ms;
        let process = self.get_running_process(node);
        let (limits, mut due) = (&mut process.peer_limits, Vec::new());
        for arrival in mem::take(&mut process.inbox) {
            let (peer, lane, byte_count) = match &arrival {
                Arrival::Message(sender, _) if limits.is_banned(*sender, now_ms) => continue,
                Arrival::Message(sender, packet) => {
                    (*sender, packet.message.get_lane(), packet.byte_count)
                }
                Arrival::Input(input) => match **input {
                    Input::LinkReset(peer) | Input::LinkClosed(peer) => (peer, Lane::Consensus, 0),
                    _ => {
                        due.push(arrival);
                        continue;
                    }
                },
            };
            let charge_bytes =
                limits
                    .reply_credits
                    .take_charge_bytes(lane, peer, byte_count as usize);
            limits.queues[lane as usize].push_item(peer, arrival, charge_bytes);
        }
        for queue in &mut limits.queues {
            due.extend(iter::from_fn(|| queue.pop_item(monotonic_ms)));
        }
        due
    }

    pub(crate) fn ban_peer(
        &mut self,
        node: NodeIndex,
        peer: ValidatorIndex,
        duration_ms: u64,
        cause: Rejection,
    ) -> Verdict {
        if !self.nodes[node].is_honest {
            return Ok(());
        }
        require!(
            !self.nodes[peer.to_usize()].is_honest,
            WellFormedMessage,
            "node {node} banned honest validator {peer}: {cause}"
        );
        if !self.scenario.enforces_bans {
            return Ok(());
        }
        let end_ms = self.queue.now_ms + duration_ms;
        let limits = &mut self.get_running_process(node).peer_limits;
        limits.ban_end_ms[peer.to_usize()] = end_ms;
        for queue in &mut limits.queues {
            queue.remove_newest_while(peer, |arrival| matches!(arrival, Arrival::Message(..)));
        }
        for other in 0..self.nodes.len() {
            if self.nodes[other].validator == peer {
                self.refresh_link(node, other);
                self.queue
                    .schedule_after(duration_ms, Task::RefreshLink(node, other));
            }
        }
        Ok(())
    }

    /// Adapts the queues and links of `node` to its peers (G5).
    pub(crate) fn apply_membership(&mut self, node: NodeIndex) {
        let process = self.get_running_process(node);
        let (limits, membership) = (&mut process.peer_limits, process.replica.get_membership());
        if limits.membership.is_same_roster(membership) {
            return;
        }
        limits.membership = membership.clone();
        for lane in Lane::ALL {
            lane.configure_queue(&mut limits.queues[lane as usize], membership);
        }
        for other in (0..self.nodes.len()).filter(|other| *other != node) {
            self.refresh_link(node, other);
        }
    }

    /// Returns whether the process on `node` has banned the validator of `other`, or does not know it.
    pub(crate) fn has_banned(&self, node: NodeIndex, other: NodeIndex) -> bool {
        (self.nodes[node].process.as_ref()).is_some_and(|process| {
            process
                .replica
                .get_membership()
                .get_role(self.nodes[other].validator)
                .is_none()
                || process
                    .peer_limits
                    .is_banned(self.nodes[other].validator, self.queue.now_ms)
        })
    }
}
