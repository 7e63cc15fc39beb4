//! C7: when a sampled view releases its coin share and times out. Only speed depends on these rules,
//! and the deadline ends each wait.

use delmora_types::ValidatorIndex;

use super::{Emission, Instance};
use crate::Mutation;
use crate::context::Context;
use crate::message::VoteKind;
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};

/// The deadline in escalation delays. Each is two quorum round trips with slack, and a lock
/// certificate takes two and a half of its proposer's.
const DEADLINE_ESCALATION_DELAYS: u64 = 2;

impl Instance {
    /// At the deadline the entry certificate is forwarded as in L3, since no honest validator may
    /// have sent it in a proposal.
    pub(super) fn poll_sample_deadline(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.current.has_deadline_passed
            || context.config.is_mutated(Mutation::SkipSampleDeadline)
        {
            return;
        }
        let Some(begin_ms) = self.get_view_begin_ms() else {
            return;
        };
        let deadline_ms =
            begin_ms + DEADLINE_ESCALATION_DELAYS * context.get_timing().get_escalation_delay_ms();
        let timer = Timer::Slot(self.slot, SlotTimer::Deadline);
        if (outbox.timers.poll_deadline(timer, deadline_ms, context.now)).is_ready() {
            self.current.has_deadline_passed = true;
            self.emissions.push(Emission::EscalationNeeded);
        }
    }

    /// Returns whether the coin share is due. With a third of `sample` down, an early coin is worth
    /// more than a secret one, because a view whose winner is down then ends without its vote rounds.
    pub(super) fn is_sample_share_due(&self, context: &Context, sample: &[ValidatorIndex]) -> bool {
        let (mut finished_count, mut down_count) = (0, 0);
        for &proposer in sample {
            let key = (self.view, VoteKind::Lock(proposer));
            finished_count += usize::from(self.certificates.contains_key(&key));
            down_count += usize::from(!context.peers.is_usable(proposer));
        }
        self.current.has_deadline_passed
            || 3 * finished_count >= 2 * sample.len()
            || 3 * down_count >= sample.len()
    }

    /// Returns whether the timeout of C4 waits for the lock certificate of `winner`.
    pub(super) fn is_awaiting_winner(&self, context: &Context, winner: ValidatorIndex) -> bool {
        !self.current.has_deadline_passed && context.peers.is_usable(winner)
    }
}
