//! Chooses the validator that receives submissions.
//!
//! A timeout only starts a search. The client moves when a standby does what the active validator
//! does not: it answers, or it proves that the chain advances. So neither a halt of the network nor
//! a failure of the client's own link moves a transfer.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::Slot;

use super::endpoints::Endpoints;
use super::message::{Action, EndpointIndex, Failure, HOME, Time};
use super::outbox::Outbox;
use super::timing::{
    COLD_RESPONSE_TIME, COMPARISON_INTERVAL, IDLE_PROBE_INTERVAL, LAG_SLOT_COUNT, RECOVERY_PERIOD,
    SEAL_PROBE_DELAY, SLOT_TOLERANCE, STALL_SLOT_COUNT, Timing, estimate_latency, get_move_backoff,
    get_retry_delay, get_silence_timeout, get_transmission_time,
};

/// What the active validator is suspected of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Symptom {
    /// A request failed.
    Failed,
    /// A probe is unanswered.
    Silent,
    /// It resolves no transfer.
    Stalled,
    /// It resolves transfers, far behind the chain.
    Lagging,
    /// It resolves transfers, but not the oldest.
    Overdue,
}

/// The search for a replacement, for as long as one symptom lasts.
struct Search {
    started_at: Time,
    /// The slot that a replacement must prove. Without one, it must answer a probe.
    required_slot: Option<Slot>,
    /// The earliest time at which a qualified standby takes over, and that standby.
    replacement: Option<(Time, EndpointIndex)>,
}

/// What the selector needs to know about the open transfers.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// Since when the oldest transfer waits for its validator.
    pub waiting_since: Option<Time>,
    /// When the oldest transfer was submitted.
    pub submitted_at: Option<Time>,
    /// Since when a second request waits.
    pub second_waiting_since: Option<Time>,
    pub open_bytes: usize,
}

/// The state that starts afresh whenever submissions move.
#[derive(Default)]
struct Route {
    endpoint: EndpointIndex,
    started_at: Time,
    heard_at: Time,
    /// When the validator last resolved a transfer that no other validator was asked to finalize.
    resolved_at: Time,
    /// When the first probe since `heard_at` was sent.
    silent_since: Option<Time>,
    /// Whether open requests may be on a connection that no longer works.
    is_disconnected: bool,
    /// The times, ascending, after which the validator must be heard to show that it sealed a batch.
    seal_times: Vec<Time>,
    /// The finalized slot when the current wait for a result began, and the time of that observation.
    baseline: (Slot, Time),
    searches: BTreeMap<Symptom, Search>,
}

pub(super) struct Selector {
    pub endpoints: Endpoints,
    timing: Timing,
    route: Route,
    standbys: Vec<EndpointIndex>,
    /// The usual time to a receipt.
    latency: Duration,
    /// The longest time without a result since transfers were last on time.
    halt_duration: Duration,
    /// The moves away from a slow validator since transfers were last on time.
    move_count: usize,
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
            halt_duration: Duration::ZERO,
            move_count: 0,
            late_at: Time::ZERO,
        }
    }

    pub fn get_active_endpoint(&self) -> EndpointIndex {
        self.route.endpoint
    }

    pub fn get_standbys(&self) -> &[EndpointIndex] {
        &self.standbys
    }

    /// Returns whether a request to the active validator has failed, and no validator has answered since.
    pub fn is_active_failed(&self) -> bool {
        self.route.searches.contains_key(&Symptom::Failed)
    }

    pub fn get_stall_timeout(&self) -> Duration {
        self.timing.get_stall_timeout(self.latency)
    }

    /// Returns the standby that is least likely to share a failure of the active validator.
    pub fn select_hedge_endpoint(&self, now: Time) -> Option<EndpointIndex> {
        self.standbys.iter().copied().min_by_key(|&standby| {
            let is_unresponsive = self.endpoints.states[standby].answered_at.is_none();
            (
                is_unresponsive,
                self.endpoints
                    .get_penalty(now, standby, Some(self.route.endpoint)),
            )
        })
    }

    /// Returns whether the home validator is not in use, but appears to work.
    pub fn is_home_recovered(&self, now: Time) -> bool {
        let home = &self.endpoints.states[HOME];
        self.route.endpoint != HOME && home.is_current && home.avoided_until <= now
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
        (route.heard_at, route.silent_since) = (now, None);
        route.seal_times.retain(|&time| time > now);
        std::mem::take(&mut route.is_disconnected)
    }

    pub fn record_receipt(&mut self, now: Time, endpoint: EndpointIndex, slot: Slot) {
        let state = &mut self.endpoints.states[endpoint];
        if slot >= state.slot {
            (state.slot, state.slot_at) = (slot, now);
        }
        self.endpoints.proved_slot = self.endpoints.proved_slot.max(slot);
    }

    /// Records that the active validator resolved a transfer that had waited since `waiting_since`.
    pub fn record_resolution(&mut self, now: Time, waiting_since: Time) {
        self.route.resolved_at = now;
        self.latency = estimate_latency(self.latency, now.saturating_sub(waiting_since));
        self.endpoints.states[self.route.endpoint].needs_trial = false;
    }

    pub fn record_failure(&mut self, now: Time, endpoint: EndpointIndex, failure: Failure) {
        self.endpoints.states[endpoint].record_failure(now, failure);
        if endpoint == self.route.endpoint && !self.is_active_failed() {
            self.endpoints.states[endpoint].start_avoidance(now);
            self.update_search(now, Symptom::Failed, true, None);
        }
    }

    /// Records that the home validator did not finalize its trial transfer in time.
    pub fn record_failed_trial(&mut self, now: Time) {
        self.endpoints.states[HOME].start_avoidance(now);
    }

    pub fn start_route(&mut self, now: Time, endpoint: EndpointIndex) {
        self.route = Route {
            endpoint,
            started_at: now,
            heard_at: now,
            ..Route::default()
        };
    }

    /// Sends the due probes. Returns whether it replaced the route after a failure.
    pub fn poll_route(&mut self, demand: Demand, outbox: &mut Outbox) -> bool {
        let waiting_since = demand
            .waiting_since
            .map(|since| since.max(self.route.started_at));
        let disconnected = self.endpoints.expire_probes(outbox);
        self.route.is_disconnected |= disconnected.contains(&self.route.endpoint);
        self.update_standbys(outbox);
        let is_late = waiting_since
            .is_some_and(|since| outbox.poll_timer(since + self.timing.get_late_threshold()));
        if is_late {
            self.late_at = outbox.now;
        } else if outbox.now >= self.late_at.max(self.route.started_at) + RECOVERY_PERIOD {
            self.move_count = 0;
        }
        self.send_periodic_probes(waiting_since, is_late, outbox);
        self.detect_silence(demand.open_bytes, outbox);
        self.detect_stall(waiting_since, outbox);
        self.detect_lag(outbox.now, is_late);
        self.detect_overdue_transfer(waiting_since.filter(|_| is_late), demand, outbox);
        let Some((symptom, replacement)) = self.poll_searches(demand.open_bytes, outbox) else {
            return false;
        };
        outbox.counters.failover_count += u64::from(replacement != self.route.endpoint);
        self.fail_over(outbox.now, symptom, replacement);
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

    fn send_periodic_probes(
        &mut self,
        waiting_since: Option<Time>,
        is_late: bool,
        outbox: &mut Outbox,
    ) {
        let (route, endpoints) = (&mut self.route, &mut self.endpoints);
        let interval = if is_late || route.silent_since.is_some() {
            COMPARISON_INTERVAL
        } else {
            IDLE_PROBE_INTERVAL
        };
        let mut due_at = endpoints.get_probe_time(route.endpoint, interval);
        if let Some(since) = waiting_since.filter(|_| route.silent_since.is_none()) {
            due_at = due_at.min(since.max(route.heard_at) + self.timing.get_quiet_timeout());
            due_at = route.seal_times.iter().copied().fold(due_at, Time::min);
        }
        if endpoints.request_status_at(route.endpoint, due_at, outbox) {
            route.silent_since.get_or_insert(outbox.now);
        }
        let standby_interval = if is_late {
            COMPARISON_INTERVAL
        } else {
            IDLE_PROBE_INTERVAL
        };
        for &standby in &self.standbys {
            endpoints.request_status_at(
                standby,
                endpoints.get_probe_time(standby, standby_interval),
                outbox,
            );
        }
        if route.endpoint != HOME {
            let due_at = endpoints.get_probe_time(HOME, COMPARISON_INTERVAL);
            endpoints.request_status_at(
                HOME,
                due_at.max(endpoints.states[HOME].avoided_until),
                outbox,
            );
        }
    }

    /// Starts the search for `symptom` if it is present and new, and ends the search if it is absent.
    fn update_search(
        &mut self,
        now: Time,
        symptom: Symptom,
        is_present: bool,
        required_slot: Option<Slot>,
    ) {
        if is_present {
            let search = Search {
                started_at: now,
                required_slot,
                replacement: None,
            };
            self.route
                .searches
                .entry(symptom)
                .or_insert(search)
                .required_slot = required_slot;
        } else {
            self.route.searches.remove(&symptom);
        }
    }

    fn detect_silence(&mut self, open_bytes: usize, outbox: &mut Outbox) {
        let response_time = self.endpoints.states[self.route.endpoint].get_response_time();
        let timeout = get_silence_timeout(response_time, open_bytes);
        let is_silent = self
            .route
            .silent_since
            .is_some_and(|since| outbox.poll_timer(since + timeout));
        if is_silent && !self.route.searches.contains_key(&Symptom::Silent) {
            self.endpoints
                .repeat_status_request(self.route.endpoint, outbox);
        }
        self.update_search(outbox.now, Symptom::Silent, is_silent, None);
    }

    fn detect_stall(&mut self, waiting_since: Option<Time>, outbox: &mut Outbox) {
        let Some(since) = waiting_since else {
            return self.update_search(outbox.now, Symptom::Stalled, false, None);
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
        let (is_stalled, baseline_slot) =
            (outbox.poll_timer(wait_start + timeout), route.baseline.0);
        if is_stalled {
            self.halt_duration = self.halt_duration.max(outbox.now - wait_start);
            if baseline_slot > proved_slot {
                self.endpoints
                    .request_proof(route.endpoint, baseline_slot, outbox);
            }
        }
        let required_slot = Slot(baseline_slot.0.saturating_add(STALL_SLOT_COUNT));
        self.update_search(
            outbox.now,
            Symptom::Stalled,
            is_stalled,
            Some(required_slot),
        );
    }

    fn detect_lag(&mut self, now: Time, is_late: bool) {
        let states = &self.endpoints.states;
        let active_slot = states[self.route.endpoint].slot;
        let search = self.route.searches.get(&Symptom::Lagging);
        let required_slot = search
            .and_then(|search| search.required_slot)
            .unwrap_or(Slot(active_slot.0.saturating_add(LAG_SLOT_COUNT)));
        // A stall has its own search, whose grace period allows for a halt.
        let is_lagging = is_late
            && !self.route.searches.contains_key(&Symptom::Stalled)
            && active_slot < required_slot.saturating_sub(SLOT_TOLERANCE)
            && self
                .standbys
                .iter()
                .any(|&standby| states[standby].slot >= required_slot);
        self.update_search(now, Symptom::Lagging, is_lagging, Some(required_slot));
    }

    fn detect_overdue_transfer(
        &mut self,
        late_since: Option<Time>,
        demand: Demand,
        outbox: &mut Outbox,
    ) {
        let is_established = outbox.now >= self.route.started_at + self.timing.get_late_threshold();
        if late_since.is_none() && is_established {
            self.halt_duration = Duration::ZERO;
        }
        let timeout = self
            .timing
            .get_overdue_timeout(self.halt_duration, demand.open_bytes);
        let mut has_waited = |since: Option<Time>, duration| {
            since.is_some_and(|since| outbox.poll_timer(since + duration))
        };
        let threshold = self.timing.get_late_threshold();
        let is_overdue = has_waited(late_since, timeout)
            && (self.latency > threshold
                || has_waited(demand.second_waiting_since, threshold)
                || has_waited(
                    demand.submitted_at,
                    self.timing.get_single_request_timeout(),
                ));
        self.update_search(outbox.now, Symptom::Overdue, is_overdue, None);
    }

    /// Asks the candidates of every search to qualify, and returns a replacement that is due.
    fn poll_searches(
        &mut self,
        open_bytes: usize,
        outbox: &mut Outbox,
    ) -> Option<(Symptom, EndpointIndex)> {
        let earliest_move_at =
            self.route.started_at + get_move_backoff(self.move_count, self.endpoints.states.len());
        let (now, active, endpoints) = (outbox.now, self.route.endpoint, &mut self.endpoints);
        for (&symptom, search) in &mut self.route.searches {
            if symptom != Symptom::Failed && !outbox.poll_timer(earliest_move_at) {
                continue;
            }
            let search_time = now - search.started_at;
            let reconnection = (symptom == Symptom::Failed).then_some(active);
            for candidate in self.standbys.iter().copied().chain(reconnection) {
                let state = &endpoints.states[candidate];
                let delay = match search.required_slot {
                    Some(slot) if state.proved_slot < slot => {
                        endpoints.request_proof(candidate, slot, outbox);
                        continue;
                    }
                    Some(_) => {
                        self.timing
                            .get_proof_grace_period(search_time)
                            .max(get_transmission_time(open_bytes))
                            + endpoints.get_penalty(now, candidate, Some(active))
                    }
                    None if state.answered_at <= Some(search.started_at) => {
                        let due_at = endpoints.get_probe_time(
                            candidate,
                            get_retry_delay(search_time) * endpoints.count_rotations(),
                        );
                        endpoints.request_status_at(candidate, due_at, outbox);
                        continue;
                    }
                    None if self.standbys.is_empty() => Duration::ZERO,
                    None if symptom == Symptom::Failed => {
                        endpoints.get_penalty(now, candidate, None)
                    }
                    None => {
                        self.timing.get_probe_grace_period(search_time)
                            + endpoints.get_penalty(now, candidate, None)
                    }
                };
                let offer = (now + delay, candidate);
                search.replacement = Some(search.replacement.map_or(offer, |best| best.min(offer)));
            }
            if let Some((due_at, replacement)) = search.replacement
                && outbox.poll_timer(due_at)
            {
                return Some((symptom, replacement));
            }
        }
        None
    }

    fn fail_over(&mut self, now: Time, symptom: Symptom, replacement: EndpointIndex) {
        // If the whole network has become slow, longer timeouts keep the client from moving again.
        match symptom {
            Symptom::Stalled => self.latency = self.get_stall_timeout(),
            Symptom::Overdue => {
                self.halt_duration = 2 * (self.halt_duration + self.timing.slot_interval)
            }
            Symptom::Failed | Symptom::Silent | Symptom::Lagging => {}
        }
        let previous = &mut self.endpoints.states[self.route.endpoint];
        previous.needs_trial |= !matches!(symptom, Symptom::Failed | Symptom::Silent);
        if symptom != Symptom::Failed {
            previous.start_avoidance(now);
            self.move_count += 1;
        }
        self.endpoints.states[replacement].response_time = Some(COLD_RESPONSE_TIME);
        self.start_route(now, replacement);
    }
}
