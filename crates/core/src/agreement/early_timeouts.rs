//! Timeouts of leader views before their deadlines (L4-L6).

use delmora_types::{ValidatorIndex, View};

use super::{Emission, Instance};
use crate::chain::Schedule;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::{Event, Message, timing};

impl Instance {
    /// L4: joins `f + 1` timeouts, or as many as leave the current view without a quorum of live voters.
    pub(super) fn join_timeouts(&mut self, context: &Context, outbox: &mut Outbox) {
        let committee = context.get_committee(self.slot);
        let joined = (self.timeout_tallies.iter())
            .rfind(|(_, tally)| tally.get_count() > committee.get_max_faults());
        if let Some((&view, _)) = joined {
            self.time_out_through(context, outbox, view, Event::TimedOutByJoining);
        }
        if let Some(tally) = self.timeout_tallies.get(&self.view)
            && self.own_timeouts.is_empty()
            // Faulty validators can time out a whole window, and a voter that is down now may return
            // before a later slot is active.
            && self.slot <= context.pipeline.last_active
            && !(context.peers).has_quorum_without(committee, self.slot, tally.iter_senders())
        {
            self.time_out_through(context, outbox, self.view, Event::TimedOutByJoining);
            // Only collectors see the first timeouts, and the others would wait for their deadlines.
            let timeout = self.own_timeouts.get(&self.view).cloned();
            (self.emissions)
                .extend(timeout.map(|timeout| Emission::Collected(Message::Timeout(timeout))));
        }
    }

    /// L4-L6: times out the first open view for as long as its leader should be skipped, so that
    /// consecutive such leaders cost one round.
    pub(super) fn skip_leaders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        schedule: Schedule,
    ) {
        let mut is_due = |time_ms| {
            let timer = Timer::Slot(self.slot, SlotTimer::Suspicion);
            (outbox.timers.poll_deadline(timer, time_ms, context.now)).is_ready()
        };
        let start_ms = context.to_monotonic_ms(schedule.start_ms);
        if self.slot > context.pipeline.get_last_imminent()
            || !is_due(start_ms.saturating_sub(timing::EARLY_TIMEOUT_LEAD_MS))
        {
            return;
        }
        // This only sets the timer, since no message need arrive when silence starts to count.
        context.peers.get_stable_from_ms().map(is_due);
        if (context.chain_quality).is_censorship_possible(context.get_committee(self.slot)) {
            self.time_out_through(context, outbox, self.view, Event::TimedOutByChainQuality);
        }
        while let view = self.get_next_open_view()
            && let Some(leader) = context.chain.get_leader(self.slot, view)
            && !self.current.candidates.contains_key(&leader)
            && let Some(cause) = self.find_skip_cause(context, view, leader)
        {
            self.time_out_through(context, outbox, view, cause);
            // A leader that has just failed may have proposed to some. They keep the view open
            // until their deadlines, unless they see that too few voters are left.
            if view == self.view
                && self.activated_ms.is_some()
                && context.peers.get_failure_ms(leader) >= Some(start_ms)
            {
                let timeout = self.own_timeouts[&view].clone();
                (self.emissions).push(Emission::ToAll(Message::Timeout(timeout)));
            }
        }
    }

    fn find_skip_cause(
        &self,
        context: &Context,
        view: View,
        leader: ValidatorIndex,
    ) -> Option<Event> {
        if context.peers.is_unable_to_lead(leader, self.slot) {
            // The links of a validator that is being cut off close one by one, while it still counts a
            // quorum. Its timeouts would spoil the backup views that are needed after the heal.
            (view == self.view || !context.peers.has_just_disconnected(leader))
                .then_some(Event::TimedOutEarly)
        } else if context.suspects.contains(leader)
            && (!self.has_last_leader(context, view) || self.has_only_suspects(context))
        {
            Some(Event::TimedOutFailedLeader)
        } else if view == View(0)
            && (context.chain.state.get_leaders().get_preference())
                .get_waived_slots()
                .contains(&self.slot)
        {
            (!self.has_last_leader(context, view)).then_some(Event::TimedOutBySuspension)
        } else {
            let is_slow =
                context.peers.is_slow_leader(leader) || context.flooding_origins.contains(&leader);
            (is_slow && !self.has_last_leader(context, view)).then_some(Event::TimedOutEarly)
        }
    }

    /// L4, L6: returns whether `view` has the slot's last responsive leader, not counting slow
    /// ones if another is left. Skipping that leader would cost a coin view. Earlier views are timed out,
    /// so their leaders do not count even if they have recovered since.
    fn has_last_leader(&self, context: &Context, view: View) -> bool {
        let (leaders, peers) = (context.chain.get_leaders(self.slot), &context.peers);
        let last = (leaders.iter().enumerate().skip(view.0 as usize))
            .filter(|(_, leader)| peers.is_responsive(**leader))
            .max_by_key(|(_, leader)| !peers.is_slow_leader(**leader));
        last.is_some_and(|(index, _)| index == view.0 as usize)
    }

    /// L6: returns whether every leader of the slot is a responsive suspect and a sampled view follows,
    /// which costs less than the last leader's deadline.
    fn has_only_suspects(&self, context: &Context) -> bool {
        let leaders = context.chain.get_leaders(self.slot);
        context.suspects.is_reliable()
            && (context.get_committee(self.slot)).is_sampled_view(View(leaders.len() as u32))
            && leaders.iter().all(|leader| {
                context.suspects.contains(*leader) && context.peers.is_responsive(*leader)
            })
    }
}
