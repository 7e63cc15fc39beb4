//! Links between nodes: reliable and FIFO per lane while they are up, with no order across links.

use std::cell::OnceCell;
use std::mem;
use std::rc::Rc;

use delmora_core::{Input, Message};
use delmora_types::ValidatorIndex;
use rand::Rng;

use crate::cost;
use crate::links::LinkState;
use crate::node::Arrival;
use crate::packet::Packet;
use crate::queue::{NodeIndex, Task};
use crate::selector::TrafficClass;
use crate::trace::describe_message;
use crate::{Fault, LinkEffect, Simulation, ValidatorSet};

const MAX_RECONNECT_DELAY_MS: u64 = 100;
/// Under a bandwidth cap, a lane's send queue holds what it transmits in this time.
const MAX_SEND_QUEUE_MS: u64 = 4_000;

impl Simulation {
    /// Writes to the recipients in the order of `ordered`, as the node does.
    pub(crate) fn send_message(
        &mut self,
        from: NodeIndex,
        ordered: &[ValidatorIndex],
        mut message: Message,
    ) {
        let recipients: ValidatorSet = ordered.iter().copied().collect();
        if self.scenario.is_traced {
            self.trace(format_args!(
                "v{from} -> {recipients:?} {}",
                describe_message(&message)
            ));
        }
        if self.scenario.uses_real_crypto {
            message = borsh::to_vec(&message)
                .and_then(|bytes| borsh::from_slice(&bytes))
                .expect("messages decode");
        }
        let byte_count = borsh::object_length(&message).expect("messages are encodable") as u64;
        if self.nodes[from].is_honest {
            self.summary.message_count += recipients.len() as u64;
            self.summary.message_bytes += recipients.len() as u64 * byte_count;
            self.sent_bytes[TrafficClass::classify_message(&message) as usize] +=
                recipients.len() as u64 * byte_count;
            self.count_faulty_intermediaries(from, recipients, &message);
        }
        let verified = OnceCell::new();
        let (packet, first_twin) = (
            Rc::new(Packet {
                message,
                byte_count,
                verified,
            }),
            self.scenario.validator_count,
        );
        for &recipient in ordered {
            self.transmit_message(from, recipient.to_usize(), packet.clone());
            for twin in first_twin..self.nodes.len() {
                if self.nodes[twin].validator == recipient {
                    self.transmit_message(from, twin, packet.clone());
                }
            }
        }
    }

    fn transmit_message(&mut self, from: NodeIndex, to: NodeIndex, packet: Rc<Packet>) {
        let message = &packet.message;
        let (sender, recipient) = (self.nodes[from].validator, self.nodes[to].validator);
        let (now_ms, lane) = (self.queue.now_ms, message.get_lane() as usize);
        let link = &mut self.network.links[from][to];
        if link.state != LinkState::Open {
            return;
        }
        let mut delay_ms =
            link.delay_ms + self.random.random_range(0..=self.scenario.max_jitter_ms);
        let mut is_held = !link.held_messages[lane].is_empty();
        let (mut is_adversarial, mut bandwidth) = (false, None);
        for (_, fault) in &self.faults {
            match (fault, fault.get_link_effect(sender, recipient)) {
                (_, Some(LinkEffect::Hold)) => is_held = true,
                (_, Some(LinkEffect::HoldFromSelected(selector))) => {
                    is_held |= selector.matches(message)
                }
                (_, Some(LinkEffect::Drop)) => return link.has_dropped = true,
                (_, Some(LinkEffect::DropSelected(selector))) if selector.matches(message) => {
                    return link.has_dropped = true;
                }
                (
                    _,
                    Some(LinkEffect::Delay {
                        percent,
                        delay_ms: range,
                    }),
                ) if self.random.random_ratio(*percent, 100) => {
                    delay_ms += self.random.random_range(range.clone());
                }
                (
                    Fault::Bandwidth {
                        validators,
                        bytes_per_second,
                    },
                    _,
                ) if validators.contains(sender) => bandwidth = Some(*bytes_per_second),
                (Fault::Adversary, _) => is_adversarial = true,
                _ => {}
            }
        }
        if is_held {
            return link.held_messages[lane].push(packet);
        }
        let (capped_idle_us, uplink) = (
            &mut self.network.idle_at_us[from][lane],
            &mut self.network.uplinks[from],
        );
        let idle_at_us = bandwidth.map_or(uplink.get_idle_at_us(lane), |_| *capped_idle_us);
        if idle_at_us > (now_ms + MAX_SEND_QUEUE_MS) * 1_000 {
            // The send queue overflows. The reset follows once it has drained.
            if !mem::replace(&mut link.has_dropped, true) {
                self.queue
                    .schedule_after(MAX_SEND_QUEUE_MS, Task::RefreshLink(from, to));
            }
            return;
        }
        let mut sent_us = now_ms * 1_000;
        if self.scenario.charges_costs {
            let processor = &mut self.nodes[from].processor;
            let cost_us = cost::get_message_us(packet.byte_count, processor.add_frame(recipient));
            let encoded_us = match self.scenario.has_own_queue(message) {
                true => processor.run_batch_lane(sent_us, cost_us),
                false => processor.run_foreground(sent_us, cost_us),
            };
            sent_us = (uplink.transmit_bytes(lane, encoded_us, packet.byte_count)).end;
        }
        if let Some(bytes_per_second) = bandwidth {
            *capped_idle_us =
                sent_us.max(*capped_idle_us) + packet.byte_count * 1_000_000 / bytes_per_second;
            sent_us = *capped_idle_us;
        }
        delay_ms += sent_us / 1_000 - now_ms;
        link.last_arrival_ms[lane] = link.last_arrival_ms[lane].max(now_ms + delay_ms);
        let (mut delay_ms, generation) = (link.last_arrival_ms[lane] - now_ms, link.generation);
        if is_adversarial {
            delay_ms += self
                .adversary
                .choose_delay_ms(&self.keyring, &self.chain, sender, message);
        }
        self.queue.schedule_after(
            delay_ms,
            Task::Deliver {
                from,
                to,
                generation,
                packet,
                needs_downlink: self.scenario.charges_costs,
            },
        );
    }

    pub(crate) fn deliver_message(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        generation: u32,
        packet: Rc<Packet>,
        needs_downlink: bool,
    ) {
        if needs_downlink {
            // The uplink has charged the transmission time, so only the wait behind other senders counts.
            let (now_ms, lane) = (self.queue.now_ms, packet.message.get_lane() as usize);
            let interval_us =
                self.network.downlinks[to].transmit_bytes(lane, now_ms * 1_000, packet.byte_count);
            let mut received_us = interval_us.start;
            if self.scenario.has_own_queue(&packet.message) {
                let cost_us = cost::get_message_us(packet.byte_count, 1);
                let decoded_us = (self.nodes[to].processor).run_batch_lane(now_ms * 1_000, cost_us);
                received_us = received_us.max(decoded_us);
            }
            let task = Task::Deliver {
                from,
                to,
                generation,
                packet,
                needs_downlink: false,
            };
            self.queue
                .schedule_after(received_us / 1_000 - now_ms, task);
        } else if self.network.links[from][to].generation == generation {
            let is_oversized = self.nodes[to].process.as_ref().is_some_and(|process| {
                let limits = process.replica.get_membership().get_message_limits();
                packet.byte_count > packet.message.get_max_bytes(limits) as u64
            });
            if !is_oversized {
                self.push_arrival(to, Arrival::Message(self.nodes[from].validator, packet));
            } else if self.network.links[from][to].state == LinkState::Open {
                self.start_closing(from, to, false);
            }
        }
    }

    fn has_link_effect(
        &self,
        from: NodeIndex,
        to: NodeIndex,
        is_match: impl Fn(&LinkEffect) -> bool,
    ) -> bool {
        let (sender, recipient) = (self.nodes[from].validator, self.nodes[to].validator);
        self.iter_faults()
            .filter_map(|fault| fault.get_link_effect(sender, recipient))
            .any(is_match)
    }

    /// Returns whether a handshake between the two nodes would succeed.
    fn can_connect(&self, first: NodeIndex, second: NodeIndex) -> bool {
        let is_blocking = |effect: &LinkEffect| {
            matches!(
                effect,
                LinkEffect::Disconnect | LinkEffect::Hold | LinkEffect::Drop
            )
        };
        [(first, second), (second, first)]
            .into_iter()
            .all(|(from, to)| {
                self.nodes[from].process.is_some()
                    && self.nodes[from].peers.contains(self.nodes[to].validator)
                    && !self.has_banned(from, to)
                    && !self.has_link_effect(from, to, is_blocking)
            })
    }

    /// Brings every link in line with the active faults. A link that lost nothing gets no reset,
    /// because a needless reset resends state and could hide a wedge.
    pub(crate) fn refresh_links(&mut self) {
        for from in 0..self.nodes.len() {
            for to in 0..self.nodes.len() {
                self.refresh_link(from, to);
            }
        }
    }

    pub(crate) fn refresh_link(&mut self, from: NodeIndex, to: NodeIndex) {
        match self.network.links[from][to].state {
            LinkState::Closed if self.can_connect(from, to) => {
                self.network.set_state(from, to, LinkState::Connecting);
                let delay_ms = self.random.random_range(0..=MAX_RECONNECT_DELAY_MS);
                self.queue.schedule_after(delay_ms, Task::Connect(from, to));
            }
            LinkState::Open
                if self.has_banned(from, to)
                    || self.has_link_effect(from, to, |effect| {
                        matches!(effect, LinkEffect::Disconnect)
                    }) =>
            {
                self.start_closing(from, to, false);
            }
            LinkState::Open => {
                for packet in mem::take(&mut self.network.links[from][to].held_messages)
                    .into_iter()
                    .flatten()
                {
                    self.transmit_message(from, to, packet);
                }
                let is_dropping = |effect: &LinkEffect| {
                    matches!(effect, LinkEffect::Drop | LinkEffect::DropSelected(_))
                };
                if !self.has_link_effect(from, to, is_dropping)
                    && mem::take(&mut self.network.links[from][to].has_dropped)
                    && self.scenario.reports_dropped_messages
                {
                    self.push_input(from, Input::LinkReset(self.nodes[to].validator));
                }
            }
            _ => {}
        }
    }

    /// A prefix of the messages in flight still arrives.
    fn start_closing(&mut self, first: NodeIndex, second: NodeIndex, is_silent: bool) {
        self.network.set_state(first, second, LinkState::Closing);
        let delay_ms = self
            .random
            .random_range(0..=2 * self.network.links[first][second].delay_ms);
        self.queue.schedule_after(
            delay_ms,
            Task::Close {
                ends: (first, second),
                is_silent,
            },
        );
    }

    /// Closes the connections of a node whose process has stopped.
    pub(crate) fn disconnect_node(&mut self, node: NodeIndex, is_silent: bool) {
        for peer in 0..self.nodes.len() {
            self.network.discard_messages(peer, node);
            if self.network.links[node][peer].state == LinkState::Open {
                self.start_closing(node, peer, is_silent);
            }
        }
    }

    pub(crate) fn open_connection(&mut self, first: NodeIndex, second: NodeIndex) {
        if !self.can_connect(first, second) {
            return self.network.set_state(first, second, LinkState::Closed);
        }
        self.trace(format_args!("v{first} connected to v{second}"));
        self.network.set_state(first, second, LinkState::Open);
        for (from, to) in [(first, second), (second, first)] {
            self.push_input(from, Input::LinkReset(self.nodes[to].validator));
        }
    }

    pub(crate) fn close_connection(
        &mut self,
        (first, second): (NodeIndex, NodeIndex),
        is_silent: bool,
    ) {
        self.trace(format_args!("v{first} disconnected from v{second}"));
        self.network.set_state(first, second, LinkState::Closed);
        for (from, to) in [(first, second), (second, first)] {
            self.network.discard_messages(from, to);
            if !is_silent {
                self.push_input(from, Input::LinkClosed(self.nodes[to].validator));
            }
        }
        self.refresh_link(first, second);
    }
}
