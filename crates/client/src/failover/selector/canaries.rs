//! Compares the active validator with a standby, by a canary: one new transfer that only the standby gets.

use std::time::Duration;

use super::{Canary, Selector};
use crate::failover::message::{EndpointIndex, HOME, Time, TransferId};
use crate::failover::outbox::Outbox;
use crate::failover::timing::{
    CANARY_PROBE_INTERVAL, MAX_STALL_TIMEOUT, SATURATED_LATENCY_RATIO, estimate_latency,
};

impl Selector {
    /// Returns the latency that the active validator has now: a lasting one, or that of a transfer
    /// that has been open for `wait`, less one slot that it may have missed by chance.
    fn get_current_latency(&self, wait: Duration) -> Duration {
        let open_latency = wait.saturating_sub(self.timing.slot_interval);
        self.latency.min(self.route.last_latency).max(open_latency)
    }

    /// Records whether the active validator is late, which has finalized no transfer of the last `wait`.
    /// What delays it may have stopped a standby too, so each is probed before its canary.
    pub fn detect_slowness(&mut self, wait: Duration, open_bytes: usize, outbox: &mut Outbox) {
        let now = outbox.now;
        let limit = self.timing.get_late_threshold() + self.timing.get_queueing_delay(open_bytes);
        let is_slow = self.get_current_latency(wait) > limit;
        self.route.slow_since = is_slow.then(|| self.route.slow_since.unwrap_or(now));
        for &standby in self.standbys.iter().filter(|_| is_slow) {
            if self.is_canary_due(now, standby) && !self.is_standby_checked(standby) {
                let due_at = (self.endpoints).get_probe_time(standby, CANARY_PROBE_INTERVAL);
                self.endpoints.request_status_at(standby, due_at, outbox);
            }
        }
    }

    fn is_canary_due(&self, now: Time, endpoint: EndpointIndex) -> bool {
        let state = &self.endpoints.states[endpoint];
        state.answered_at.is_some()
            && state.impaired_at.is_none()
            && state.canary_backoff.ends_at <= now
            // A large bank may wait for its validator long after the chain has cleared the backlog of a halt.
            && (!self.is_chain_backlogged(now) || self.is_backlogged && self.find_unproved_stall().is_none())
    }

    /// Returns whether `standby` was at the tip while the active validator is late, and since its canary is due.
    fn is_standby_checked(&self, standby: EndpointIndex) -> bool {
        let state = &self.endpoints.states[standby];
        let is_checked =
            |since: Time| state.answered_probe_at >= since.max(state.canary_backoff.ends_at);
        state.is_current && self.route.slow_since.is_some_and(is_checked)
    }

    /// Returns an endpoint that is due to get a canary: the recovered home validator, or any standby
    /// while the active validator is late for no visible reason.
    pub fn start_canary(&mut self, now: Time) -> Option<EndpointIndex> {
        let home = self.is_home_recovered().then_some(HOME);
        let standbys = self.standbys.iter().copied().filter(|&standby| {
            self.is_standby_checked(standby)
                && !self.endpoints.ranking.is_region_avoided(now, standby)
        });
        let mut candidates = home.into_iter().chain(standbys);
        let endpoint = candidates.find(|&endpoint| self.is_canary_due(now, endpoint))?;
        self.endpoints.states[endpoint]
            .canary_backoff
            .start_delay(now);
        Some(endpoint)
    }

    /// Returns the latency beyond which the bank has a backlog. A canary passes that, and so measures the
    /// chain. Without a standby for one, the result is the maximum.
    pub fn get_window_period(&self) -> Duration {
        let mut standbys = self.standbys.iter();
        let is_measured = standbys.any(|index| self.endpoints.states[*index].answered_at.is_some());
        let chain_latency = match self.canary_latency {
            _ if !is_measured => MAX_STALL_TIMEOUT,
            Duration::MAX => 2 * self.timing.slot_interval,
            latency => latency.min(MAX_STALL_TIMEOUT),
        };
        chain_latency + self.timing.get_late_threshold()
    }

    fn is_canary_faster(&self, now: Time, canary: &Canary, active_latency: Duration) -> bool {
        // A canary passes the bank's own backlog at any validator. If it is late too, the chain is
        // saturated, and a move would only add load.
        let is_saturated =
            self.is_backlogged && canary.latency > self.timing.get_saturated_latency();
        canary.endpoint != self.route.endpoint
            && (!is_saturated || active_latency > canary.latency * SATURATED_LATENCY_RATIO)
            && !self.endpoints.ranking.is_avoided(now, canary.endpoint)
            && active_latency > self.timing.get_equivalent_latency(canary.latency)
    }

    /// A slow validator must not set its own stall timeout, or how long it keeps its transfers once it is left.
    /// A backlog's receipts come in bursts, though, and a false stall would resend all of it.
    fn limit_latency(&mut self, canary_latency: Duration) {
        if !self.is_backlogged {
            self.latency = self.latency.min(canary_latency);
        }
    }

    /// Records that `endpoint` finalized a canary of `queued_at`. Returns whether to return to the home
    /// validator, because it was about as fast as the active one.
    pub fn record_canary(
        &mut self,
        now: Time,
        endpoint: EndpointIndex,
        queued_at: Time,
        longest_wait: Duration,
    ) -> bool {
        let latency = now.saturating_sub(queued_at);
        self.canary_latency = latency;
        let canary = Canary {
            endpoint,
            queued_at,
            latency,
        };
        if self.is_canary_faster(now, &canary, self.get_current_latency(longest_wait)) {
            self.limit_latency(latency);
            self.route.fast_canary.get_or_insert(canary);
        }
        endpoint == HOME
            && (!self.is_backlogged || latency <= self.timing.get_late_threshold())
            && self.is_home_recovered()
            && latency <= self.latency + self.timing.slot_interval
    }

    /// Returns whether the active validator is late, and escapes the stall timeout by a few receipts or by claims.
    pub fn needs_late_canary(
        &self,
        now: Time,
        get_waiting_since: impl FnOnce() -> Option<Time>,
    ) -> bool {
        let progress_at = self.route.resolved_at.max(self.route.progress_claimed_at);
        self.route.slow_since.is_some()
            && self.route.next_late_canary_at <= now
            && get_waiting_since().is_some_and(|since| since < progress_at)
            && self.route.late_canary.is_none()
    }

    /// Like [`Self::start_canary`], for one standby at a time: all would get the same transfer.
    pub fn start_late_canary(&mut self, now: Time) -> Option<EndpointIndex> {
        let endpoint = self.start_canary(now)?;
        self.route.next_late_canary_at = now + self.timing.get_late_threshold();
        Some(endpoint)
    }

    /// Records that `endpoint` has answered a copy of the newest transfer `id` with a receipt after `latency`.
    /// If a slow chain has delayed both, the active validator is about to resolve all earlier transfers.
    pub fn record_late_canary(
        &mut self,
        now: Time,
        endpoint: EndpointIndex,
        id: TransferId,
        latency: Duration,
    ) {
        if latency <= self.timing.get_saturated_latency() {
            let due_at = now + self.timing.get_equivalent_latency(latency) - latency;
            (self.route.late_canary).get_or_insert((endpoint, id, due_at));
        }
    }

    /// Returns the endpoint and the transfer of that canary once the earlier transfers are overdue.
    pub fn poll_late_canary(&mut self, outbox: &mut Outbox) -> Option<(EndpointIndex, TransferId)> {
        let canary = (self.route.late_canary).take_if(|(.., due_at)| outbox.poll_timer(*due_at));
        canary.map(|(endpoint, id, _)| (endpoint, id))
    }

    /// Records that the newest transfer that the active validator has finalized is of `queued_at`.
    /// Returns a standby whose canary was faster than the transfers both before and after it, which a
    /// change in the chain's speed does not explain.
    pub fn record_latency(&mut self, now: Time, queued_at: Time) -> Option<EndpointIndex> {
        let latency = now.saturating_sub(queued_at);
        (self.route.last_latency, self.latency) =
            (latency, estimate_latency(self.latency, latency));
        let canary = self.route.fast_canary.take()?;
        // While it finalizes transfers from before the canary, the later ones have already waited this long.
        let later_latency = now.saturating_sub(queued_at.max(canary.queued_at));
        if !self.is_canary_faster(now, &canary, later_latency) {
            self.route.fast_canary = (queued_at < canary.queued_at).then_some(canary);
            return None;
        }
        self.limit_latency(canary.latency);
        Some(canary.endpoint)
    }
}
