//! Which peers can vote, lead and pass messages on, by the failure detector's results (L4, L7, L8).

use delmora_types::{Slot, ValidatorIndex};

use super::Peers;
use crate::message::Health;
use crate::{Committee, timing};

/// A peer's report expires after this many status periods, in case its retraction was lost.
const HEALTH_LIFETIME_PERIODS: u64 = 2;
/// The chain waits for a common lag, which then ends for a moment. Skipping leaders meanwhile would add to the load.
const COMMON_LAG_HOLD_MS: u64 = 10_000;

impl Peers {
    pub fn record_message(&mut self, peer: ValidatorIndex) {
        self.is_stale |= !self.is_heard(peer);
        let peer = &mut self.peers[peer];
        (peer.last_message_ms, peer.is_silent) = (Some(self.now_ms), false);
    }

    pub fn record_silence(&mut self, peer: ValidatorIndex) {
        (self.peers[peer].is_silent, self.is_stale) = (true, true);
    }

    pub fn record_link_closed(&mut self, peer: ValidatorIndex) {
        let peer = &mut self.peers[peer];
        (peer.last_message_ms, peer.status, peer.supported_version) = (None, None, None);
        (peer.health, self.is_stale) = (Default::default(), true);
    }

    pub fn record_health(&mut self, peer: ValidatorIndex, health: Health) {
        let expiry_ms = self.now_ms + HEALTH_LIFETIME_PERIODS * self.get_status_period_ms();
        (self.peers[peer].health, self.is_stale) = ((health, expiry_ms), true);
    }

    pub fn set_own_health(&mut self, is_disk_slow: bool, is_lagging: bool, is_overloaded: bool) {
        let (health, _) = &mut self.peers[self.own_index].health;
        let current = Health {
            is_disk_slow,
            is_lagging,
            is_overloaded,
            ..*health
        };
        self.is_stale |= std::mem::replace(health, current) != current;
    }

    pub fn record_own_pause(&mut self) {
        self.resumed_ms = self.now_ms;
    }

    /// Returns the time by which the messages that arrived during the last pause of this process are handled.
    pub fn get_silence_counted_from_ms(&self) -> u64 {
        self.resumed_ms + self.timing.get_probe_slack_ms()
    }

    /// Returns `None` while the link to `peer` is closed.
    pub fn get_last_message_ms(&self, peer: ValidatorIndex) -> Option<u64> {
        self.peers[peer].last_message_ms
    }

    /// Returns the report of `validator`, which may be this one.
    pub fn get_health(&self, validator: ValidatorIndex) -> Health {
        let (health, expiry_ms) = self.peers[validator].health;
        match validator == self.own_index || self.now_ms < expiry_ms {
            true => health,
            false => Health::default(),
        }
    }

    fn count_validators(&self, is_counted: impl Fn(ValidatorIndex) -> bool) -> usize {
        (self.committee.iter_validators())
            .filter(|validator| is_counted(*validator))
            .count()
    }

    /// Recomputes what depends on all peers, and returns whether that affects any leader or vote.
    pub(super) fn refresh_availability(&mut self, was_paused: bool) -> bool {
        let has_quorum =
            self.count_validators(|peer| self.is_heard(peer)) >= self.committee.get_quorum();
        let was_reachable = self.is_quorum_reachable();
        self.quorum_reachable_since_ms = (has_quorum && !was_paused)
            .then(|| self.quorum_reachable_since_ms.unwrap_or(self.now_ms));
        self.first_quorum_ms = self.first_quorum_ms.or(self.quorum_reachable_since_ms);

        let is_unheard = self.count_validators(|peer| self.is_unheard_by(peer))
            > self.committee.get_max_faults();
        let (own_health, _) = &mut self.peers[self.own_index].health;
        own_health.is_isolated = self.first_quorum_ms.is_some() && (is_unheard || !has_quorum);
        self.slow_disk_count = self.count_validators(|peer| self.get_health(peer).is_disk_slow);
        self.overloaded_count = self.count_validators(|peer| self.is_overloaded(peer));
        if 2 * self.overloaded_count > self.committee.get_validator_count() {
            self.common_overload_until_ms = self.now_ms + COMMON_LAG_HOLD_MS;
        }
        let lagging_count = self.count_validators(|peer| self.get_health(peer).is_lagging);
        if lagging_count > self.committee.get_max_faults() {
            self.common_lag_until_ms = self.now_ms + COMMON_LAG_HOLD_MS;
        }

        let mut has_changed = was_reachable != self.is_quorum_reachable();
        for &index in self.membership.get_active() {
            let current = (self.is_responsive(index), self.is_slow_leader(index));
            let peer = &mut self.peers[index];
            has_changed |= (peer.was_responsive, peer.was_slow_leader) != current;
            if peer.was_responsive && !current.0 {
                peer.failed_ms = Some(self.now_ms);
            } else if !peer.was_responsive && current.0 && peer.failed_ms.is_some() {
                peer.recovering_until_ms = self.now_ms + timing::RECOVERY_MS;
            }
            (peer.was_responsive, peer.was_slow_leader) = current;
        }
        has_changed
    }

    /// Returns whether this validator hears a quorum, itself included.
    pub fn is_quorum_reachable(&self) -> bool {
        self.quorum_reachable_since_ms.is_some()
    }

    /// Returns whether this validator hears more than a quorum.
    pub fn has_spare_voter(&self) -> bool {
        self.count_validators(|peer| self.is_heard(peer)) > self.committee.get_quorum()
    }

    /// Returns the time from which silence is evidence against a peer. It is not without a quorum,
    /// nor just after a heal or a pause, when the messages of live peers are still arriving.
    pub fn get_stable_from_ms(&self) -> Option<u64> {
        Some(self.quorum_reachable_since_ms? + timing::SILENCE_SLACK_MS)
    }

    pub fn is_stable(&self) -> bool {
        self.get_stable_from_ms()
            .is_some_and(|stable_from_ms| stable_from_ms <= self.now_ms)
    }

    /// Returns whether `peer` is connected and not silent.
    pub fn is_heard(&self, peer: ValidatorIndex) -> bool {
        let state = &self.peers[peer];
        peer == self.own_index || (state.last_message_ms.is_some() && !state.is_silent)
    }

    /// R4, R10: returns whether `peer` reports that it does not hear this validator. A request to it
    /// would wait in the link's queue, and be answered when the reply is no longer needed.
    pub fn is_unheard_by(&self, peer: ValidatorIndex) -> bool {
        // Peers rightly find a paused process silent, and retract that one round trip after it resumes.
        self.get_health(peer).is_recipient_silent
            && self.get_silence_counted_from_ms() + self.timing.far_round_trip_ms <= self.now_ms
    }

    /// Returns whether `peer` is heard and does not report that it is isolated. In a halt all report that.
    pub fn is_responsive(&self, peer: ValidatorIndex) -> bool {
        peer == self.own_index
            || (self.is_heard(peer) && !(self.get_health(peer).is_isolated && self.is_stable()))
    }

    /// Returns whether `peer` is known to be down or cut off, so that nothing should wait for it or
    /// be routed through it. Silence counts only once [`Self::is_stable`].
    pub fn is_unreachable(&self, peer: ValidatorIndex) -> bool {
        !self.is_responsive(peer)
            && (self.is_stable() || self.peers[peer].last_message_ms.is_none())
    }

    /// Returns when `peer` last ceased to be responsive.
    pub fn get_failure_ms(&self, peer: ValidatorIndex) -> Option<u64> {
        self.peers[peer].failed_ms
    }

    pub fn has_just_disconnected(&self, peer: ValidatorIndex) -> bool {
        let peer = &self.peers[peer];
        peer.last_message_ms.is_none()
            && (peer.failed_ms)
                .is_some_and(|failed_ms| self.now_ms < failed_ms + timing::SILENCE_SLACK_MS)
    }

    /// L6: returns whether `peer` is unreachable, or has been so recently that it may still be catching up.
    pub fn is_recovering(&self, peer: ValidatorIndex) -> bool {
        self.is_unreachable(peer) || self.now_ms < self.peers[peer].recovering_until_ms
    }

    /// L4: returns whether a backup would probably be quicker than `leader`, which may be this validator.
    pub fn is_slow_leader(&self, leader: ValidatorIndex) -> bool {
        self.has_slow_disk(leader)
            || self.peers[leader].is_lagging
            || (self.get_health(leader).is_lagging && !self.is_lag_common())
    }

    /// L8: returns whether `validator`, which may be this one, reports that it is short of CPU time.
    pub fn is_overloaded(&self, validator: ValidatorIndex) -> bool {
        self.get_health(validator).is_overloaded
    }

    /// D2: the same, unless most validators have lately reported that. Faulty ones can cause it by a
    /// flood, and would then relay every batch.
    pub fn is_overloaded_relay(&self, validator: ValidatorIndex) -> bool {
        self.is_overloaded(validator) && self.common_overload_until_ms <= self.now_ms
    }

    /// D7: returns whether over `f` validators report an overload, so that every quorum has one.
    pub fn is_quorum_overloaded(&self) -> bool {
        self.overloaded_count > self.committee.get_max_faults()
    }

    /// L8: returns whether `validator` reports an overload or a lag, and at most `f / 2`, rounded up, do.
    pub fn is_one_of_few_slow(&self, validator: ValidatorIndex) -> bool {
        let is_slow = |peer| self.is_overloaded(peer) || self.get_health(peer).is_lagging;
        is_slow(validator)
            && !self.is_lag_common()
            && self.count_validators(is_slow) <= self.committee.get_max_faults().div_ceil(2)
    }

    /// L8: returns whether over `f` validators have lately reported a lag, so that every quorum has one.
    pub fn is_lag_common(&self) -> bool {
        self.now_ms < self.common_lag_until_ms
    }

    /// L8: returns whether `validator` reports a slow disk. If over `f` do, every quorum has one, and no report counts.
    pub fn has_slow_disk(&self, validator: ValidatorIndex) -> bool {
        self.get_health(validator).is_disk_slow
            && self.slow_disk_count <= self.committee.get_max_faults()
    }

    /// L4: returns whether the peer `leader` is known not to propose for `slot`, or only after a backup would.
    pub fn is_unable_to_lead(&self, leader: ValidatorIndex, slot: Slot) -> bool {
        leader != self.own_index
            && self.is_stable()
            && (!self.is_responsive(leader)
                || self.timing.is_leader_slow(self.get_round_trip_ms(leader))
                || (self.get_status(leader)).is_some_and(|status| !status.may_sign(slot)))
    }

    /// Returns whether `slot` has a quorum without `excluded` and the validators that are known to be
    /// down or unable to sign it.
    pub fn has_quorum_without(
        &self,
        committee: &Committee,
        slot: Slot,
        excluded: impl Iterator<Item = ValidatorIndex>,
    ) -> bool {
        let is_live = |peer: &ValidatorIndex| {
            !self.is_stable()
                || (self.peers[*peer].was_responsive
                    && (self.get_status(*peer)).is_none_or(|status| status.may_sign(slot)))
        };
        committee.iter_validators().filter(is_live).count()
            >= committee.get_quorum() + excluded.filter(is_live).count()
    }
}
