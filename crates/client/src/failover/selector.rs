//! Chooses the validator that receives submissions.
//!
//! A timeout only starts a comparison. The client moves when a standby does what the active
//! validator does not: it answers, it proves that the chain advances, or it finalizes a transfer
//! faster. So neither a halt of the network nor a failure of the client's own link moves a transfer.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::Slot;

use super::backoff::Backoff;
use super::endpoints::Endpoints;
use super::message::{Action, EndpointIndex, Failure, HOME, Time};
use super::outbox::Outbox;
use super::timing::{
    COLD_RESPONSE_TIME, IDLE_PROBE_INTERVAL, MOVE_BACKOFF, RECOVERY_PERIOD,
    RECOVERY_PROBE_INTERVAL, RETURN_BACKOFF, SEAL_PROBE_DELAY, STALL_SLOT_COUNT, Timing,
    estimate_latency, get_silence_timeout, get_transmission_time,
};

/// Why a replacement for the active validator is searched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FailureKind {
    /// A request failed, or a probe is unanswered. A replacement must answer a probe.
    Unresponsive,
    /// It resolves no transfer. A replacement must prove that the chain advances.
    Stalled,
}

/// The search for a replacement, for as long as one failure lasts.
struct Search {
    started_at: Time,
    /// The earliest time at which a qualified standby takes over, and that standby.
    replacement: Option<(Time, EndpointIndex)>,
}

/// The state that starts afresh whenever submissions move.
#[derive(Default)]
struct Route {
    endpoint: EndpointIndex,
    started_at: Time,
    last_response_at: Time,
    /// When the validator last resolved a transfer that no other validator was asked to finalize.
    resolved_at: Time,
    /// The latency of that transfer.
    last_latency: Duration,
    /// When the first probe since `last_response_at` was sent.
    silent_since: Option<Time>,
    /// Whether a request has failed. No transfer is sent until a validator answers a probe.
    is_failed: bool,
    /// Whether open requests may be on a connection that no longer works.
    is_disconnected: bool,
    /// The times, ascending, after which the validator must respond to show that it sealed a batch.
    seal_times: Vec<Time>,
    /// The finalized slot when the current wait for a result began, and the time of that observation.
    baseline: (Slot, Time),
    searches: BTreeMap<FailureKind, Search>,
}

pub(super) struct Selector {
    pub endpoints: Endpoints,
    timing: Timing,
    route: Route,
    standbys: Vec<EndpointIndex>,
    /// The usual time to a receipt.
    pub latency: Duration,
    /// Until then, late transfers are attributed to a halt of the chain or to its backlog.
    backlog_until: Time,
    /// The moves after a timeout since transfers were last on time.
    move_count: usize,
    move_backoff: Backoff,
    return_backoff: Backoff,
    /// When a transfer was last seen to be late.
    late_at: Time,
}

impl Selector {
    pub fn new(regions: Vec<String>, timing: Timing) -> Self {
        Self {
            endpoints: Endpoints::new(regions),
            timing,
            route: Route::default(),
            standbys: Vec::new(),
            latency: 2 * timing.slot_interval,
            backlog_until: Time::ZERO,
            move_count: 0,
            move_backoff: MOVE_BACKOFF,
            return_backoff: RETURN_BACKOFF,
            late_at: Time::ZERO,
        }
    }

    pub fn get_active_endpoint(&self) -> EndpointIndex {
        self.route.endpoint
    }

    pub fn get_standbys(&self) -> &[EndpointIndex] {
        &self.standbys
    }

    pub fn is_active_failed(&self) -> bool {
        self.route.is_failed
    }

    pub fn get_stall_timeout(&self) -> Duration {
        self.timing.get_stall_timeout(self.latency)
    }

    /// Returns whether the chain is halted, or may still be clearing the backlog of a halt.
    pub fn is_chain_backlogged(&self, now: Time) -> bool {
        now < self.backlog_until
    }

    /// Returns the standbys, those that are least likely to share a fault of the active validator first.
    pub fn rank_standbys(&self, now: Time) -> Vec<EndpointIndex> {
        let mut standbys = self.standbys.clone();
        standbys.sort_by_key(|&standby| {
            let is_unresponsive = self.endpoints.states[standby].answered_at.is_none();
            let penalty = (self.endpoints).get_penalty(now, standby, Some(self.route.endpoint));
            (is_unresponsive, penalty)
        });
        standbys
    }

    /// Returns whether the home validator is not in use, but appears to work.
    pub fn is_home_recovered(&self, now: Time) -> bool {
        self.route.endpoint != HOME
            && self.return_backoff.ends_at <= now
            && self.endpoints.states[HOME].is_current
            && !self.endpoints.ranking.is_avoided(now, HOME)
    }

    /// Returns the latency that the active validator has now: a lasting one, or the length of its stall.
    pub fn get_current_latency(&self, now: Time) -> Duration {
        match self.route.searches.get(&FailureKind::Stalled) {
            Some(search) => self.get_stall_timeout() + (now - search.started_at),
            None => self.latency.min(self.route.last_latency),
        }
    }

    /// Returns an endpoint that is due to get one new transfer as a trial: the recovered home
    /// validator, or any standby while the active validator is late for no visible reason.
    pub fn start_trial(&mut self, now: Time, open_bytes: usize) -> Option<EndpointIndex> {
        let limit = self.timing.get_late_threshold() + self.timing.get_queueing_delay(open_bytes);
        let is_slow = self.get_current_latency(now) > limit;
        let home = self.is_home_recovered(now).then_some(HOME);
        let standbys = self.standbys.iter().copied().filter(|_| is_slow);
        let endpoint = home.into_iter().chain(standbys).find(|&endpoint| {
            let state = &self.endpoints.states[endpoint];
            state.answered_at.is_some()
                && state.trial_backoff.ends_at <= now
                && !self.endpoints.ranking.is_avoided(now, endpoint)
                && !self.is_chain_backlogged(now)
        })?;
        self.endpoints.states[endpoint]
            .trial_backoff
            .start_delay(now);
        Some(endpoint)
    }

    /// Moves to `endpoint` if its `latency` is lower than `active_latency`, or if it is the home
    /// validator and about as fast. Returns whether it moved.
    pub fn compare_latencies(
        &mut self,
        endpoint: EndpointIndex,
        latency: Duration,
        active_latency: Duration,
        outbox: &mut Outbox,
    ) -> bool {
        let now = outbox.now;
        if endpoint == self.route.endpoint || self.endpoints.ranking.is_avoided(now, endpoint) {
            return false;
        }
        if active_latency > self.timing.get_equivalent_latency(latency) {
            outbox.counters.failover_count += 1;
            self.endpoints.states[self.route.endpoint].needs_trial = true;
            self.endpoints.avoid_endpoint(now, self.route.endpoint);
            if self.route.endpoint == HOME {
                self.return_backoff.start_delay(now);
            }
        } else if endpoint != HOME
            || now < self.return_backoff.ends_at
            || latency > self.latency + self.timing.slot_interval
        {
            return false;
        }
        self.start_route(now, endpoint);
        true
    }

    /// Schedules a probe that shows whether the active validator was alive after `seal_at`.
    pub fn expect_seal(&mut self, seal_at: Time) {
        let (times, probe_at) = (&mut self.route.seal_times, seal_at + SEAL_PROBE_DELAY);
        if times
            .last()
            .is_none_or(|&last| last + self.timing.slot_interval / 2 < probe_at)
        {
            times.push(probe_at);
        }
    }

    /// Records any valid response. Returns whether it is the active validator's first after a reconnection.
    pub fn record_response(&mut self, now: Time, endpoint: EndpointIndex) -> bool {
        let route = &mut self.route;
        if endpoint != route.endpoint {
            return false;
        }
        (route.last_response_at, route.silent_since) = (now, None);
        route.seal_times.retain(|&time| time > now);
        std::mem::take(&mut route.is_disconnected)
    }

    /// Records that the active validator resolved a transfer after `latency`.
    pub fn record_resolution(&mut self, now: Time, latency: Duration) {
        (self.route.resolved_at, self.route.last_latency) = (now, latency);
        self.latency = estimate_latency(self.latency, latency);
        self.endpoints.states[self.route.endpoint].needs_trial = false;
    }

    pub fn record_failure(&mut self, now: Time, endpoint: EndpointIndex, failure: Failure) {
        self.endpoints.record_failure(now, endpoint, failure);
        if endpoint == self.route.endpoint && !self.route.is_failed {
            self.route.is_failed = true;
            self.route.searches.remove(&FailureKind::Unresponsive);
            self.endpoints.avoid_endpoint(now, endpoint);
        }
    }

    pub fn start_route(&mut self, now: Time, endpoint: EndpointIndex) {
        self.route = Route {
            endpoint,
            started_at: now,
            last_response_at: now,
            ..Route::default()
        };
    }

    /// Sends the due probes. The active validator has `open_bytes`, the oldest since `waiting_since`.
    /// Returns whether it replaced the route after a failure.
    pub fn poll_route(
        &mut self,
        waiting_since: Option<Time>,
        open_bytes: usize,
        outbox: &mut Outbox,
    ) -> bool {
        let now = outbox.now;
        let is_late = waiting_since
            .is_some_and(|since| outbox.poll_timer(since + self.timing.get_late_threshold()));
        let waiting_since = waiting_since.map(|since| since.max(self.route.started_at));
        let disconnected = self.endpoints.expire_probes(outbox);
        self.route.is_disconnected |= disconnected.contains(&self.route.endpoint);
        self.update_standbys(outbox);
        if is_late {
            self.late_at = now;
        } else if now >= self.late_at.max(self.route.started_at) + RECOVERY_PERIOD {
            (self.move_count, self.backlog_until) = (0, Time::ZERO);
            self.move_backoff.reset_delay();
        }
        self.send_periodic_probes(waiting_since, outbox);
        self.detect_silence(open_bytes, outbox);
        self.detect_stall(waiting_since.filter(|_| !self.route.is_failed), outbox);
        let Some((kind, replacement)) = self.poll_searches(open_bytes, outbox) else {
            return false;
        };
        outbox.counters.failover_count += u64::from(replacement != self.route.endpoint);
        self.fail_over(now, kind, replacement);
        true
    }

    fn update_standbys(&mut self, outbox: &mut Outbox) {
        let standbys = self.endpoints.select_standbys(self.route.endpoint);
        for endpoint in std::mem::replace(&mut self.standbys, standbys) {
            if !self.standbys.contains(&endpoint)
                && ![HOME, self.route.endpoint].contains(&endpoint)
            {
                outbox.actions.push(Action::Disconnect(endpoint));
            }
        }
    }

    fn send_periodic_probes(&mut self, waiting_since: Option<Time>, outbox: &mut Outbox) {
        let (route, endpoints) = (&mut self.route, &mut self.endpoints);
        let interval = match route.silent_since {
            Some(_) => RECOVERY_PROBE_INTERVAL,
            None => IDLE_PROBE_INTERVAL,
        };
        let mut due_at = endpoints.get_probe_time(route.endpoint, interval);
        if let Some(since) = waiting_since.filter(|_| route.silent_since.is_none()) {
            let quiet_until = since.max(route.last_response_at) + self.timing.get_quiet_timeout();
            due_at = (route.seal_times.iter().copied()).fold(due_at.min(quiet_until), Time::min);
        }
        if endpoints.request_status_at(route.endpoint, due_at, outbox) {
            route.silent_since.get_or_insert(outbox.now);
        }
        for &standby in &self.standbys {
            let due_at = endpoints.get_probe_time(standby, IDLE_PROBE_INTERVAL);
            endpoints.request_status_at(standby, due_at, outbox);
        }
        if route.endpoint != HOME {
            let due_at = endpoints.get_probe_time(HOME, RECOVERY_PROBE_INTERVAL);
            let avoided_until = endpoints.ranking.avoidances[HOME].ends_at;
            endpoints.request_status_at(HOME, due_at.max(avoided_until), outbox);
        }
    }

    /// Starts the search for `kind` if it is present and new, and ends the search if it is absent.
    fn update_search(&mut self, now: Time, kind: FailureKind, is_present: bool) {
        if is_present {
            self.route.searches.entry(kind).or_insert(Search {
                started_at: now,
                replacement: None,
            });
        } else {
            self.route.searches.remove(&kind);
        }
    }

    fn detect_silence(&mut self, open_bytes: usize, outbox: &mut Outbox) {
        let (route, kind) = (&self.route, FailureKind::Unresponsive);
        let response_time = self.endpoints.states[route.endpoint].get_response_time();
        let timeout = get_silence_timeout(response_time, open_bytes);
        let is_silent =
            (route.silent_since).is_some_and(|since| outbox.poll_timer(since + timeout));
        if is_silent && !route.searches.contains_key(&kind) {
            self.endpoints.repeat_status_request(route.endpoint, outbox);
        }
        self.update_search(outbox.now, kind, is_silent || route.is_failed);
    }

    fn get_required_slot(&self) -> Slot {
        Slot(self.route.baseline.0.0.saturating_add(STALL_SLOT_COUNT))
    }

    fn detect_stall(&mut self, waiting_since: Option<Time>, outbox: &mut Outbox) {
        let now = outbox.now;
        let Some(since) = waiting_since else {
            return self.update_search(now, FailureKind::Stalled, false);
        };
        let (timeout, route) = (self.get_stall_timeout(), &mut self.route);
        let (active, proved_slot) = (
            &self.endpoints.states[route.endpoint],
            self.endpoints.proved_slot,
        );
        if route.baseline.1 < since.max(route.resolved_at) {
            route.baseline = (active.slot.max(proved_slot), active.slot_at);
        }
        // The baseline is the validator's own claim. An inflated one would make any stall resemble a halt.
        if active.proof_failed_at > Some(since) {
            route.baseline.0 = route.baseline.0.min(proved_slot);
        }
        // Results come once a slot, so the wait for the next one began a slot before the last.
        let wait_start = since.max(route.resolved_at.saturating_sub(self.timing.slot_interval));
        let is_stalled = outbox.poll_timer(wait_start + timeout);
        if is_stalled && route.baseline.0 > proved_slot {
            (self.endpoints).request_proof(route.endpoint, route.baseline.0, outbox);
        }
        if is_stalled && proved_slot < self.get_required_slot() {
            // The backlog of a halt clears in twice its length at up to 2/3 of the chain's capacity.
            self.backlog_until = self.backlog_until.max(now + 2 * (now - wait_start));
        }
        self.update_search(now, FailureKind::Stalled, is_stalled);
    }

    /// Asks the candidates of every search to qualify, and returns a replacement that is due.
    fn poll_searches(
        &mut self,
        open_bytes: usize,
        outbox: &mut Outbox,
    ) -> Option<(FailureKind, EndpointIndex)> {
        let (now, active, required_slot) =
            (outbox.now, self.route.endpoint, self.get_required_slot());
        let (endpoints, is_failed) = (&mut self.endpoints, self.route.is_failed);
        for (&kind, search) in &mut self.route.searches {
            let search_time = now - search.started_at;
            for candidate in (self.standbys.iter().copied()).chain(is_failed.then_some(active)) {
                let state = &endpoints.states[candidate];
                let delay = match kind {
                    FailureKind::Stalled if state.proved_slot < required_slot => {
                        endpoints.request_proof(candidate, required_slot, outbox);
                        continue;
                    }
                    FailureKind::Stalled => {
                        let grace_period = self.timing.get_proof_grace_period(search_time);
                        grace_period.max(get_transmission_time(open_bytes))
                            + endpoints.get_penalty(now, candidate, Some(active))
                    }
                    _ if state.answered_at <= Some(search.started_at) => {
                        endpoints.request_status_at(candidate, Time::ZERO, outbox);
                        continue;
                    }
                    _ if self.standbys.is_empty() => Duration::ZERO,
                    _ if is_failed => endpoints.get_penalty(now, candidate, None),
                    _ => {
                        self.timing.get_probe_grace_period(search_time)
                            + endpoints.get_penalty(now, candidate, None)
                    }
                };
                let backoff_until = if is_failed {
                    now
                } else {
                    self.move_backoff.ends_at
                };
                let offer = (now.max(backoff_until) + delay, candidate);
                search.replacement = Some(search.replacement.map_or(offer, |best| best.min(offer)));
            }
            if let Some((due_at, replacement)) = search.replacement
                && outbox.poll_timer(due_at)
            {
                return Some((kind, replacement));
            }
        }
        None
    }

    fn fail_over(&mut self, now: Time, kind: FailureKind, replacement: EndpointIndex) {
        let previous = self.route.endpoint;
        if kind == FailureKind::Stalled {
            // If the whole network has become slow, a longer timeout keeps the client from moving again.
            self.latency = self.get_stall_timeout();
            self.endpoints.states[previous].needs_trial = true;
        }
        if !self.route.is_failed {
            self.endpoints.avoid_endpoint(now, previous);
            self.move_count += 1;
            if self.move_count + 1 >= self.endpoints.states.len().max(3) {
                self.move_backoff.start_delay(now);
            }
        }
        self.endpoints.states[replacement].response_time = Some(COLD_RESPONSE_TIME);
        self.start_route(now, replacement);
    }
}
