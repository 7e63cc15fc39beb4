//! R5: state is sent again when a message is known to be lost, or the oldest open slot stalls.

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::{Slot, ValidatorIndex, View};

use crate::agreement::Instance;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::routing::Router;
use crate::timers::Timer;
use crate::{Event, Message, Mutation, timing};

/// The first and the longest interval between the requests of a stalled slot.
const MIN_STALL_INTERVAL_MS: u64 = 2_000;
const MAX_STALL_INTERVAL_MS: u64 = 16_000;

/// For each peer, the smallest slot range that covers all slots recorded for it.
#[derive(Default)]
struct SlotRanges(BTreeMap<ValidatorIndex, (Slot, Slot)>);

impl SlotRanges {
    fn add_range(&mut self, peer: ValidatorIndex, first: Slot, last: Slot) {
        let range = self.0.entry(peer).or_insert((first, last));
        *range = (range.0.min(first), range.1.max(last));
    }
}

struct DeferredState {
    slots: BTreeSet<Slot>,
    /// The time of the latest request.
    requested_ms: u64,
    due_ms: u64,
}

/// The oldest open slot and its lowest open view, since they last changed.
struct Stall {
    position: (Slot, View),
    interval_ms: u64,
    due_ms: u64,
}

#[derive(Default)]
pub(crate) struct StateExchange {
    /// The slots whose state each peer must be sent.
    requested: SlotRanges,
    allowed_ms: BTreeMap<ValidatorIndex, u64>,
    /// State that a peer needs only if collectors fail.
    deferred: BTreeMap<ValidatorIndex, DeferredState>,
    /// Messages that were dropped because their slot was above the window.
    dropped: SlotRanges,
    stall: Option<Stall>,
}

impl StateExchange {
    pub fn add_request(&mut self, peer: ValidatorIndex, first: Slot, last: Slot) {
        if first <= last {
            self.requested.add_range(peer, first, last);
        }
    }

    /// Schedules the whole state for `peer`, and asks for the peer's open slots through `last`.
    pub fn exchange_state(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        last: Slot,
    ) {
        self.requested.add_range(peer, Slot(0), Slot(u64::MAX));
        if !context.config.is_mutated(Mutation::SkipStateRequest) {
            let first = context.chain.get_finalized().next();
            outbox.send_message(vec![peer], Message::StateRequest { first, last });
        }
    }

    pub fn record_drop(&mut self, outbox: &mut Outbox, peer: ValidatorIndex, slot: Slot) {
        outbox.count_event(Event::DroppedForFutureSlot);
        self.dropped.add_range(peer, slot, slot);
    }

    /// Asks for what was dropped in the slots that have entered the window and may be undecided.
    pub fn request_dropped_state(&mut self, context: &Context, outbox: &mut Outbox) {
        let window_end = context.chain.get_window_end();
        self.dropped.0.retain(|peer, (first, last)| {
            *first = (*first).max(context.peers.get_honest_finalized().next());
            if *first <= (*last).min(window_end)
                && !context.config.is_mutated(Mutation::SkipStateRequest)
            {
                outbox.count_event(Event::StateRequested);
                outbox.send_message(
                    vec![*peer],
                    Message::StateRequest {
                        first: *first,
                        last: window_end,
                    },
                );
                *first = window_end.next();
            }
            first <= last
        });
    }

    /// Asks every peer for the state of the oldest open slot while that makes no progress despite a
    /// quorum, which recovers from a drop that nobody noticed. The quorum's statuses cause the polls.
    pub fn request_stalled_state(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        instances: &BTreeMap<Slot, Box<Instance>>,
    ) {
        let oldest = instances.values().next().filter(|instance| {
            context.config.requests_stalled_state
                && context.peers.is_quorum_reachable()
                && context.get_slot_age_ms(instance.slot) > Some(0)
                && context.may_sign(instance.slot)
        });
        let position = oldest.map(|instance| (instance.slot, instance.get_next_open_view()));
        self.stall.take_if(|stall| Some(stall.position) != position);
        let (Some(position @ (slot, _)), now_ms) = (position, context.now.monotonic_ms) else {
            return;
        };
        let stall = self.stall.get_or_insert(Stall {
            position,
            interval_ms: MIN_STALL_INTERVAL_MS,
            due_ms: now_ms + MIN_STALL_INTERVAL_MS,
        });
        if stall.due_ms <= now_ms {
            stall.interval_ms = (2 * stall.interval_ms).min(MAX_STALL_INTERVAL_MS);
            stall.due_ms = now_ms + stall.interval_ms;
            outbox.count_event(Event::StalledStateRequested);
            let (first, last) = (slot, slot);
            outbox.send_message(
                context.get_all_peers(),
                Message::StateRequest { first, last },
            );
        }
    }

    /// Sends the requested state. The rate limit defers a request and never drops it.
    ///
    /// After a partition, every pair of validators would exchange every open slot. So like a vote, state
    /// first goes through collectors, and to other peers only if it is still current an escalation later.
    pub fn send_requested_state(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        instances: &BTreeMap<Slot, Box<Instance>>,
    ) {
        let now_ms = context.now.monotonic_ms;
        self.requested.0.retain(|peer, (first, last)| {
            let allowed_ms = self.allowed_ms.entry(*peer).or_default();
            if *allowed_ms > now_ms {
                return true;
            }
            let mut message_count = 0;
            for (slot, instance) in instances
                .range(*first..=*last)
                .filter(|(_, instance)| instance.has_state())
            {
                if instance.has_proposer_among(context, [context.own_index, *peer])
                    || Router::is_vote_route(context, *slot, *peer)
                {
                    message_count += instance.send_state(context, outbox, *peer);
                } else {
                    let deferred = self.deferred.entry(*peer).or_insert_with(|| DeferredState {
                        slots: BTreeSet::new(),
                        requested_ms: now_ms,
                        due_ms: now_ms + context.get_timing().get_escalation_delay_ms(),
                    });
                    deferred.slots.insert(*slot);
                    deferred.requested_ms = now_ms;
                }
            }
            *allowed_ms = now_ms + timing::get_state_interval_ms(message_count);
            false
        });
        for (peer, deferred) in self
            .deferred
            .extract_if(.., |_, deferred| deferred.due_ms <= now_ms)
        {
            for instance in deferred.slots.iter().filter_map(|slot| instances.get(slot)) {
                if instance.has_state_from(deferred.requested_ms) {
                    instance.send_state(context, outbox, peer);
                }
            }
        }
        let allowed_ms = self.requested.0.keys().map(|peer| self.allowed_ms[peer]);
        if let Some(next_ms) = allowed_ms
            .chain(self.deferred.values().map(|deferred| deferred.due_ms))
            .min()
        {
            outbox.timers.set_timer(Timer::State, next_ms);
        }
    }
}
