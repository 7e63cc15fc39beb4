//! Compares the active validator with a standby, by a trial: one new transfer that only the standby gets.

use std::time::Duration;

use super::Selector;
use crate::failover::message::{EndpointIndex, HOME, Time};
use crate::failover::timing::estimate_latency;

/// A trial that was finalized.
pub(super) struct Trial {
    pub endpoint: EndpointIndex,
    queued_at: Time,
    latency: Duration,
}

impl Selector {
    /// Returns the latency that the active validator has now: a lasting one, or that of a transfer
    /// that has been open for `wait`, less one slot that it may have missed by chance.
    fn get_current_latency(&self, wait: Duration) -> Duration {
        let open_latency = wait.saturating_sub(self.timing.slot_interval);
        self.latency.min(self.route.last_latency).max(open_latency)
    }

    /// Returns an endpoint that is due to get a trial: the recovered home validator, or any standby
    /// while the active validator is late for no visible reason. That has finalized no transfer of the last `wait`.
    pub fn start_trial(
        &mut self,
        now: Time,
        wait: Duration,
        open_bytes: usize,
    ) -> Option<EndpointIndex> {
        let limit = self.timing.get_late_threshold() + self.timing.get_queueing_delay(open_bytes);
        let is_slow = self.get_current_latency(wait) > limit;
        let home = self.is_home_recovered(now).then_some(HOME);
        let standbys = (self.standbys.iter().copied())
            .filter(|&standby| is_slow && !self.endpoints.ranking.is_region_avoided(now, standby));
        let endpoint = home.into_iter().chain(standbys).find(|&endpoint| {
            let state = &self.endpoints.states[endpoint];
            state.answered_at.is_some()
                && state.trial_backoff.ends_at <= now
                && !self.is_chain_backlogged(now)
        })?;
        self.endpoints.states[endpoint]
            .trial_backoff
            .start_delay(now);
        Some(endpoint)
    }

    fn is_trial_faster(&self, now: Time, trial: &Trial, active_latency: Duration) -> bool {
        trial.endpoint != self.route.endpoint
            && !self.endpoints.ranking.is_avoided(now, trial.endpoint)
            && active_latency > self.timing.get_equivalent_latency(trial.latency)
    }

    /// Records that `endpoint` finalized a trial of `queued_at`. Returns whether to return to the home
    /// validator, because it was about as fast as the active one.
    pub fn record_trial(
        &mut self,
        now: Time,
        endpoint: EndpointIndex,
        queued_at: Time,
        longest_wait: Duration,
    ) -> bool {
        let latency = now.saturating_sub(queued_at);
        let trial = Trial {
            endpoint,
            queued_at,
            latency,
        };
        if self.is_trial_faster(now, &trial, self.get_current_latency(longest_wait)) {
            // A slow validator must not set its own stall timeout.
            self.latency = self.latency.min(latency);
            self.route.fast_trial.get_or_insert(trial);
        }
        endpoint == HOME
            && self.is_home_recovered(now)
            && latency <= self.latency + self.timing.slot_interval
    }

    /// Records that the newest transfer that the active validator has finalized is of `queued_at`.
    /// Returns a standby whose trial was faster than the transfers both before and after it, which a
    /// change in the chain's speed does not explain.
    pub fn record_latency(&mut self, now: Time, queued_at: Time) -> Option<EndpointIndex> {
        let latency = now.saturating_sub(queued_at);
        (self.route.last_latency, self.latency) =
            (latency, estimate_latency(self.latency, latency));
        let trial = (self.route.fast_trial).take_if(|trial| trial.queued_at <= queued_at)?;
        self.is_trial_faster(now, &trial, latency)
            .then_some(trial.endpoint)
    }
}
