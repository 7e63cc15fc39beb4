//! Sends declined transfers to the other validators.

use std::time::Duration;

use super::{Backlog, Role};
use crate::failover::message::{AbandonReason, Action, EndpointIndex, RequestId, Time, TransferId};
use crate::failover::outbox::Outbox;
use crate::failover::referral::Referral;

/// The delay before a validator that has neither declined nor resolved referred transfers gets them again.
const REPEAT_DELAY: Duration = Duration::from_millis(250);
/// Referrals are outside the window, so only this many repeated ones are open, and one starts in each `REPEAT_GAP`.
const MAX_REPEATED_COUNT: usize = 8;
const REPEAT_GAP: Duration = Duration::from_millis(60);
/// Waiting referrals are merged up to this many transfers.
const MAX_MERGED_COUNT: usize = 500;

impl Backlog {
    /// Sends withdrawn `transfers` to the next validator of `referral`. After the last, it repeats the
    /// referral if only faulty validators may have declined them, and otherwise abandons them.
    pub fn refer_transfers(
        &mut self,
        transfers: Vec<TransferId>,
        mut referral: Referral,
        outbox: &mut Outbox,
    ) {
        if transfers.is_empty() {
            return;
        }
        let is_in_time = outbox.now < referral.ends_at;
        let is_unconfirmed = referral.decline_count < referral.max_faults;
        let answer_count = referral.decline_count + referral.holders.len();
        if is_in_time
            && (is_unconfirmed || answer_count < referral.standby_count)
            && let Some(endpoint) = referral.remaining.pop_front()
        {
            let role = Role::Referred(referral);
            return self.send_submission(endpoint, transfers, role, outbox.now, outbox);
        }
        let is_held = is_unconfirmed
            && (referral.is_repeated && !referral.remaining.is_empty()
                || !referral.holders.is_empty());
        if is_held && is_in_time {
            (referral.remaining, referral.is_repeated) =
                (std::mem::take(&mut referral.holders), true);
            let has_room = |ids: &[TransferId]| ids.len() + transfers.len() <= MAX_MERGED_COUNT;
            if let Some((_, ids, _)) = (self.waiting_referrals.iter_mut())
                .find(|(_, ids, other)| *other == referral && has_room(ids))
            {
                return ids.extend(transfers);
            }
            let last_at = self
                .waiting_referrals
                .back()
                .map_or(Time::ZERO, |last| last.0);
            let due_at = (outbox.now + REPEAT_DELAY).max(last_at + REPEAT_GAP);
            return (self.waiting_referrals).push_back((due_at, transfers, referral));
        }
        let reason = match is_held {
            true => AbandonReason::Timeout,
            false => AbandonReason::Declined,
        };
        (outbox.actions).extend(transfers.into_iter().map(|id| Action::Abandon(id, reason)));
    }

    /// Sends the repeated referrals that are due.
    pub fn repeat_referrals(&mut self, outbox: &mut Outbox) {
        while let Some((due_at, _, referral)) = self.waiting_referrals.front() {
            let repeated = self.submissions.values().filter(|submission| {
                matches!(&submission.role, Role::Referred(referral) if referral.is_repeated)
            });
            if !outbox.poll_timer(referral.ends_at)
                && (repeated.count() >= MAX_REPEATED_COUNT || !outbox.poll_timer(*due_at))
            {
                return;
            }
            let (_, transfers, referral) = self.waiting_referrals.pop_front().expect("it has one");
            self.refer_transfers(transfers, referral, outbox);
        }
    }

    /// Returns the endpoint of request `id` if that is a referral.
    pub fn find_referred_endpoint(&self, id: RequestId) -> Option<EndpointIndex> {
        let submission = self.submissions.get(&id)?;
        matches!(submission.role, Role::Referred(_)).then_some(submission.endpoint)
    }
}
