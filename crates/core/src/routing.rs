//! Who receives each agreement message (D5). The voting rules name no recipient, and neither safety
//! nor eventual progress depends on a collector: what a collector leaves unanswered goes to all.

use std::collections::BTreeSet;

use delmora_types::{Slot, ValidatorIndex, View};

use crate::agreement::{Emission, Instance};
use crate::context::Context;
use crate::message::VoteKind;
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::{Event, Message, VoteRouting, timing};

/// Identifies an own message within its slot: its view, its type and, for votes, its kind.
type MessageKey = (View, &'static str, Option<VoteKind>);

#[derive(Default)]
pub(crate) struct Router {
    /// Messages that every peer was sent.
    broadcast: BTreeSet<(Slot, Option<MessageKey>)>,
}

fn get_key(message: &Message) -> Option<MessageKey> {
    let kind = match message {
        Message::Vote(vote) => Some(vote.statement.kind),
        _ => None,
    };
    message
        .get_slot_and_view()
        .map(|(_, view)| (view, message.into(), kind))
}

/// Returns the two collectors of `slot` among `members`. Unresponsive validators are passed over.
fn iter_collectors(
    context: &Context,
    members: &[ValidatorIndex],
    slot: Slot,
) -> impl Iterator<Item = ValidatorIndex> + use<> {
    // The offset keeps collecting apart from leading, which also rotates with the slot.
    let offset = slot.0 + members.len() as u64 / 4;
    context
        .peers
        .select_usable_pair(members, offset)
        .into_iter()
        .flatten()
}

/// Returns this collector's region. Writes are serial, so its two collectors start from opposite ends.
fn list_regional_recipients(context: &Context, slot: Slot) -> Vec<ValidatorIndex> {
    let members = context.membership.get_region_members(context.own_index);
    let mut recipients = context.get_region_peers();
    if iter_collectors(context, members, slot).next() != Some(context.own_index) {
        recipients.reverse();
    }
    recipients
}

/// Returns this collector's share of the other regions. Each validator has one remote collector,
/// since those of its region can withhold certificates without making the slot late elsewhere.
fn list_remote_recipients(context: &Context, slot: Slot) -> Vec<ValidatorIndex> {
    let regions = context.get_committee(slot).get_regions();
    let collectors: Vec<_> = (regions.iter())
        .flat_map(|members| iter_collectors(context, members, slot))
        .collect();
    let mut recipients = Vec::new();
    for members in regions {
        let mut remote = collectors.clone();
        remote.retain(|collector| !members.contains(collector));
        let offset = slot.0 as usize % remote.len().max(1);
        for (member, collector) in members.iter().zip(remote.iter().cycle().skip(offset)) {
            if *collector == context.own_index {
                recipients.push(*member);
            }
        }
    }
    recipients
}

/// Returns all peers, in the order in which a quorum answers soonest.
fn list_voters(context: &Context) -> Vec<ValidatorIndex> {
    let mut recipients = context.get_all_peers();
    context.peers.sort_by_urgency(&mut recipients, true);
    recipients
}

impl Router {
    /// Returns the recipients of this validator's votes, timeouts and coin shares for `slot`.
    pub fn get_vote_recipients(context: &Context, slot: Slot) -> Vec<ValidatorIndex> {
        let mut recipients = match context.config.vote_routing {
            VoteRouting::AllToAll => context.get_all_validators(),
            VoteRouting::Collectors => {
                let regions = context.get_committee(slot).get_regions().iter();
                regions
                    .flat_map(|members| iter_collectors(context, members, slot))
                    .collect()
            }
        };
        context.peers.sort_by_urgency(&mut recipients, false);
        recipients
    }

    /// Returns whether this validator passes the certificates that it assembles to its peers.
    pub fn is_collector(context: &Context, slot: Slot) -> bool {
        let mut regions = context.get_committee(slot).get_regions().iter();
        let Some(members) = regions.find(|members| members.contains(&context.own_index)) else {
            return false;
        };
        context.config.vote_routing == VoteRouting::Collectors
            && iter_collectors(context, members, slot).any(|peer| peer == context.own_index)
    }

    /// Returns whether `peer` collects this validator's votes for `slot`, or gets its certificates.
    pub fn is_vote_route(context: &Context, slot: Slot, peer: ValidatorIndex) -> bool {
        let mut regions = context.get_committee(slot).get_regions().iter();
        context.config.vote_routing == VoteRouting::AllToAll
            || regions
                .find(|members| members.contains(&peer))
                .is_some_and(|members| {
                    iter_collectors(context, members, slot)
                        .any(|collector| collector == peer || collector == context.own_index)
                })
    }

    /// Returns the peers to which a collector passes certificates. If both collectors of a region are
    /// faulty, every round waits for an escalation, so after a late slot collectors serve all regions.
    pub fn get_certificate_recipients(context: &Context, slot: Slot) -> Vec<ValidatorIndex> {
        if context
            .last_late_slot
            .is_none_or(|late_slot| late_slot + timing::CERTIFICATE_BROADCAST_SLOTS < slot)
        {
            let mut recipients = list_regional_recipients(context, slot);
            recipients.extend(list_remote_recipients(context, slot));
            return recipients;
        }
        let (mut recipients, regional) = (context.get_all_peers(), context.get_region_peers());
        recipients.sort_by_cached_key(|peer| !regional.contains(peer));
        recipients
    }

    pub fn route_emission(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        emission: Emission,
    ) {
        match emission {
            Emission::ToAll(message) => outbox.send_after_sync(list_voters(context), message),
            Emission::Reserved(message) => outbox.send_reserved(list_voters(context), message),
            Emission::ToProposer(proposer, message) => {
                outbox.send_after_sync(vec![proposer], message)
            }
            Emission::ToAggregate(message) => {
                if context.config.vote_routing == VoteRouting::AllToAll {
                    self.broadcast.insert((slot, get_key(&message)));
                }
                outbox.send_after_sync(Self::get_vote_recipients(context, slot), message);
                Self::schedule_escalation(context, outbox, slot);
            }
            Emission::Aggregated(message) if Self::is_collector(context, slot) => {
                outbox.send_message(Self::get_certificate_recipients(context, slot), message);
            }
            Emission::Collected(message) if Self::is_collector(context, slot) => {
                outbox.send_after_sync(context.get_region_peers(), message);
            }
            Emission::Aggregated(_) | Emission::Collected(_) => {}
            Emission::EscalationNeeded => Self::schedule_escalation(context, outbox, slot),
        }
    }

    fn schedule_escalation(context: &Context, outbox: &mut Outbox, slot: Slot) {
        let delay_ms = context.get_timing().get_escalation_delay_ms();
        let timer = Timer::Slot(slot, SlotTimer::Escalation);
        outbox
            .timers
            .set_timer(timer, context.now.monotonic_ms + delay_ms);
    }

    /// Sends to all, once, each message of `instance` whose certificate has not arrived.
    pub fn escalate_messages(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        instance: &Instance,
    ) {
        for message in instance.get_unanswered_messages(context) {
            if self.broadcast.insert((instance.slot, get_key(&message))) {
                let is_vote = matches!(
                    message,
                    Message::Vote(_) | Message::Timeout(_) | Message::CoinShare { .. }
                );
                let is_entry = matches!(message, Message::TimeoutCertificate(_));
                let event = if is_entry {
                    Event::EntryCertificateForwarded
                } else {
                    Event::MessageEscalated
                };
                outbox.count_event(event);
                let recipients = if is_vote {
                    context.get_all_validators()
                } else {
                    context.get_all_peers()
                };
                outbox.send_after_sync(recipients, message);
            }
        }
    }

    pub fn remove_slot(&mut self, slot: Slot) {
        self.broadcast
            .extract_if((slot, None)..(slot.next(), None), |_| true)
            .for_each(drop);
    }
}
