//! Rules of a sampled view (C7): six validators propose, the coin elects one, and its block gets the
//! vote rounds of a leader view.

use delmora_types::ValidatorIndex;

use super::{Emission, Instance};
use crate::Mutation;
use crate::chain::Schedule;
use crate::context::Context;
use crate::data::DataStore;
use crate::message::VoteKind;
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};

/// The deadline, in escalation delays, once the winner has proposed. Until then it is one.
/// A longer one helps against silent collectors, and costs more with a withheld block (`journal/coin-views.md`).
const VOTING_ESCALATION_DELAYS: u64 = 2;

impl Instance {
    pub(super) fn apply_sampled_view_rules(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        schedule: Schedule,
        sample: &[ValidatorIndex],
    ) {
        let winner = self.get_winner(context.get_committee(self.slot));
        if sample.contains(&context.own_index)
            && winner.is_none_or(|winner| winner == context.own_index)
        {
            self.propose_block(context, store, outbox, schedule);
        }
        self.poll_sample_deadline(context, outbox, winner);
        if winner.is_some() || self.is_sample_share_due(context, sample) {
            self.release_coin_share(context, outbox);
        }
        let Some(winner) = winner else { return };
        (self.current.candidates).retain(|proposer, _| *proposer == winner);
        if self.is_winner_skipped(context, winner) {
            self.time_out_by_coin(context, outbox, winner);
        }
        self.prepare_candidates(context, store, outbox);
        self.commit_prepared(context, store, outbox, winner);
        if self.current.has_deadline_passed
            || (!self.has_proposed(winner) && context.peers.is_unreachable(winner))
        {
            self.time_out_by_coin(context, outbox, winner);
        }
    }

    /// L6: returns whether `winner` is a suspect and another sampled view follows, which costs less
    /// than this view's deadline. A full view does not.
    fn is_winner_skipped(&self, context: &Context, winner: ValidatorIndex) -> bool {
        context.suspects.is_reliable()
            && context.suspects.contains(winner)
            && (context.get_committee(self.slot)).is_sampled_view(self.view.next())
    }

    fn has_proposed(&self, proposer: ValidatorIndex) -> bool {
        self.current.candidates.contains_key(&proposer)
            || (self.certificates).contains_key(&(self.view, VoteKind::Prepare(proposer)))
    }

    /// At the deadline the entry certificate is forwarded as in L3, since no honest validator may
    /// have sent it in a proposal. The coin extends a deadline that has passed if its winner has proposed.
    fn poll_sample_deadline(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        winner: Option<ValidatorIndex>,
    ) {
        let Some(begin_ms) = self.get_view_begin_ms() else {
            return;
        };
        let delay_count = match winner.is_some_and(|winner| self.has_proposed(winner)) {
            true => VOTING_ESCALATION_DELAYS,
            false => 1,
        };
        let deadline_ms = begin_ms + delay_count * context.get_timing().get_escalation_delay_ms();
        let timer = Timer::Slot(self.slot, SlotTimer::Deadline);
        let has_passed = (outbox.timers.poll_deadline(timer, deadline_ms, context.now)).is_ready()
            && !context.config.is_mutated(Mutation::SkipSampleDeadline);
        if has_passed && !self.current.has_deadline_passed {
            self.emissions.push(Emission::EscalationNeeded);
        }
        self.current.has_deadline_passed = has_passed;
    }

    /// Returns whether the coin share is due. With a third of `sample` down, an early coin is worth
    /// more than a secret one, because a view whose winner is down then ends before its slot starts.
    fn is_sample_share_due(&self, context: &Context, sample: &[ValidatorIndex]) -> bool {
        let down = (sample.iter()).filter(|proposer| context.peers.is_unreachable(**proposer));
        self.current.has_deadline_passed
            || 3 * self.current.candidates.len() >= 2 * sample.len()
            || 3 * down.count() >= sample.len()
    }
}
