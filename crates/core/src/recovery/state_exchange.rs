//! R5: state is sent again when a message is known to be lost, never on a timer.

use std::collections::BTreeMap;

use delmora_types::{Slot, ValidatorIndex};

use crate::agreement::Instance;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Event, Message, Mutation, timing};

/// For each peer, the smallest slot range that covers all slots recorded for it.
#[derive(Default)]
struct SlotRanges(BTreeMap<ValidatorIndex, (Slot, Slot)>);

impl SlotRanges {
    fn add_range(&mut self, peer: ValidatorIndex, first: Slot, last: Slot) {
        let range = self.0.entry(peer).or_insert((first, last));
        *range = (range.0.min(first), range.1.max(last));
    }
}

#[derive(Default)]
pub(crate) struct StateExchange {
    /// The slots whose state each peer must be sent.
    requested: SlotRanges,
    allowed_ms: BTreeMap<ValidatorIndex, u64>,
    /// Messages that were dropped because their slot was above the window.
    dropped: SlotRanges,
}

impl StateExchange {
    pub fn add_request(&mut self, peer: ValidatorIndex, first: Slot, last: Slot) {
        if first <= last {
            self.requested.add_range(peer, first, last);
        }
    }

    /// Schedules the whole state for `peer`. The lost messages may include an own request, so it asks again.
    pub fn handle_link_reset(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
    ) {
        self.requested.add_range(peer, Slot(0), Slot(u64::MAX));
        if !context.config.is_mutated(Mutation::SkipStateRequest) {
            let (first, last) = context.chain.get_window().into_inner();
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

    /// Sends the requested state. The rate limit defers a request and never drops it.
    pub fn send_requested_state(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        instances: &BTreeMap<Slot, Instance>,
    ) {
        let (now_ms, mut next_ms) = (context.now.monotonic_ms, u64::MAX);
        self.requested.0.retain(|peer, (first, last)| {
            let allowed_ms = self.allowed_ms.entry(*peer).or_default();
            if *allowed_ms > now_ms {
                next_ms = next_ms.min(*allowed_ms);
                return true;
            }
            let sent = instances
                .range(*first..=*last)
                .map(|(_, instance)| instance.send_state(context, outbox, *peer));
            *allowed_ms = now_ms + timing::get_state_interval_ms(sent.sum());
            false
        });
        if next_ms < u64::MAX {
            outbox.timers.set_timer(Timer::State, next_ms);
        }
    }
}
