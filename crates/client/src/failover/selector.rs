//! Chooses the validator that receives submissions.
//!
//! A timeout only starts a comparison. The client moves when a standby does what the active
//! validator does not: it answers, it proves that the chain advances, or it finalizes a transfer
//! faster. So neither a halt of the network nor a failure of the client's own link moves a transfer.

mod canaries;
mod flow_states;
mod lag;
mod resends;
mod silence;

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::Slot;

use super::backoff::Backoff;
use super::endpoints::Endpoints;
use super::message::{Action, EndpointIndex, Failure, HOME, Time, TransferId};
use super::outbox::Outbox;
use super::ranking::EndpointSet;
use super::timing::{
    COLD_RESPONSE_TIME, FAULT_WEIGHT, IDLE_PROBE_INTERVAL, IMPAIRMENT_SKEW, LAG_GRACE_PERIOD,
    MAX_STALL_TIMEOUT, MIN_GRACE_PERIOD, MOVE_BACKOFF, MOVE_PAUSE_ALLOWANCE, PROOF_POLL_TIMEOUT,
    RECOVERY_PERIOD, RECOVERY_PROBE_INTERVAL, REGION_PENALTY, RESEND_BACKOFF, RETURN_BACKOFF,
    SEAL_PROBE_DELAY, STALL_SLOT_COUNT, Timing, get_transmission_time,
};
use super::warm_up::WarmUp;
use super::window::Window;

/// The wait for the answer to a probe.
#[derive(Clone, Copy)]
struct Silence {
    /// When the probe was sent, or the last response arrived if that is later.
    since: Time,
    /// The open bytes at that time. Later requests do not delay the answer.
    open_bytes: usize,
    /// Whether the standbys are asked if they hear the validator.
    needs_witness: bool,
    /// When the probe was sent to which a standby has answered that it does not.
    confirmed_at: Option<Time>,
}

/// A canary that was finalized.
struct Canary {
    endpoint: EndpointIndex,
    queued_at: Time,
    latency: Duration,
}

/// Why a replacement for the active validator is searched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FailureKind {
    /// A request failed, or a probe is unanswered. A replacement must answer a probe.
    Unresponsive,
    /// It states an impairment. A replacement must state none.
    Impaired,
    /// A standby claims a later slot while transfers are late. A replacement must prove one.
    Lagging,
    /// It resolves no transfer. A replacement must prove that the chain advances.
    Stalled,
}

/// The search for a replacement, for as long as one failure lasts.
struct Search {
    started_at: Time,
    /// The active validator's finalized slot at that time.
    slot: Slot,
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
    /// When it last claimed to have decided further transfers of the bank.
    progress_claimed_at: Time,
    /// The last sample of its latency.
    last_latency: Duration,
    /// A canary that was faster than the validator's earlier transfers.
    fast_canary: Option<Canary>,
    /// A late canary that was finalized: its endpoint and transfer, and when the earlier transfers are overdue.
    late_canary: Option<(EndpointIndex, TransferId, Time)>,
    next_late_canary_at: Time,
    /// Since when its transfers have been late without interruption.
    slow_since: Option<Time>,
    /// Present while a probe is unanswered since `last_response_at`.
    silence: Option<Silence>,
    has_late_probe: bool,
    /// Whether a request has failed. No transfer is sent until a validator answers a probe.
    is_failed: bool,
    /// Whether open requests may be on a connection that no longer works.
    is_disconnected: bool,
    /// The times, ascending, after which the validator must respond to show that it sealed a batch.
    seal_times: Vec<Time>,
    /// The finalized slot when the current wait for a result began, and the time of that observation.
    baseline: (Slot, Time),
    /// When the last chain proof before that observation arrived.
    baseline_proved_at: Time,
    /// It is constant during a stall, so that a late result does not extend it.
    stall_timeout: Duration,
    searches: BTreeMap<FailureKind, Search>,
}

pub(super) struct Selector {
    pub endpoints: Endpoints,
    pub warm_up: WarmUp,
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
    resend_backoff: Backoff,
    /// The position (see `lag.rs`) of the timeliest recent proof or receipt, and when it was last lowered.
    timely_position: (f64, Time),
    /// When a transfer was last seen to be late.
    late_at: Time,
    /// When the first was, after `RECOVERY_PERIOD` without one.
    late_since: Option<Time>,
    /// See [`Window::is_backlogged`].
    is_backlogged: bool,
    /// That of the last canary that was finalized.
    canary_latency: Duration,
}

impl Selector {
    pub fn new(regions: Vec<String>, timing: Timing) -> Self {
        Self {
            endpoints: Endpoints::new(regions),
            warm_up: WarmUp::default(),
            timing,
            route: Route::default(),
            standbys: Vec::new(),
            latency: 2 * timing.slot_interval,
            backlog_until: Time::ZERO,
            move_count: 0,
            move_backoff: MOVE_BACKOFF,
            return_backoff: RETURN_BACKOFF,
            resend_backoff: RESEND_BACKOFF,
            timely_position: (f64::MIN, Time::ZERO),
            late_at: Time::ZERO,
            late_since: None,
            is_backlogged: false,
            canary_latency: Duration::MAX,
        }
    }

    pub fn get_active_endpoint(&self) -> EndpointIndex {
        self.route.endpoint
    }

    pub fn get_standbys(&self) -> &[EndpointIndex] {
        &self.standbys
    }

    /// Returns when the active validator last resolved a transfer.
    pub fn get_resolution_time(&self) -> Time {
        self.route.resolved_at
    }

    pub fn is_active_failed(&self) -> bool {
        self.route.is_failed
    }

    /// Returns whether a probe on this route has taken longer than any round trip between regions.
    pub fn has_late_probe(&self, now: Time) -> bool {
        self.route.has_late_probe
            || (self.route.silence).is_some_and(|silence| now > silence.since + REGION_PENALTY)
    }

    pub fn get_stall_timeout(&self) -> Duration {
        self.timing.get_stall_timeout(self.latency)
    }

    /// Returns whether the chain is halted, or may still be clearing the backlog of a halt.
    pub fn is_chain_backlogged(&self, now: Time) -> bool {
        now < self.backlog_until || self.find_unproved_stall().is_some()
    }

    /// Returns the search of a stall for as long as no standby has proved that the chain advances.
    fn find_unproved_stall(&self) -> Option<&Search> {
        let search = self.route.searches.get(&FailureKind::Stalled);
        search.filter(|_| self.endpoints.proved_slot < self.get_progress_slot())
    }

    /// Returns the standbys, first those that are most likely to finalize a transfer that `holders` did not.
    pub fn rank_standbys(&self, holders: EndpointSet) -> Vec<EndpointIndex> {
        let (mut standbys, regions) = (self.standbys.clone(), &self.endpoints.ranking.regions);
        let faster = self
            .route
            .fast_canary
            .as_ref()
            .map(|canary| canary.endpoint);
        standbys.sort_by_key(|&standby| {
            let state = &self.endpoints.states[standby];
            // Whatever keeps the active validator from its peers probably affects its whole region.
            let shares_fault = regions[standby] == regions[self.route.endpoint];
            (
                state.answered_at.is_none(),
                state.impaired_at.is_some(),
                faster != Some(standby),
                holders.contains(standby),
                state.fault_score + FAULT_WEIGHT * shares_fault.into(),
            )
        });
        standbys
    }

    /// Returns the time before which the bank neither returns to the home validator nor probes it for that.
    fn get_return_time(&self) -> Time {
        (self.endpoints.ranking.avoidances[HOME].ends_at).max(self.return_backoff.ends_at)
    }

    /// Returns whether the home validator is not in use, but appears to work. An answer from before the
    /// return time can be many seconds old.
    pub fn is_home_recovered(&self) -> bool {
        self.route.endpoint != HOME
            && self.get_return_time() <= self.endpoints.states[HOME].answered_probe_at
            && self.endpoints.states[HOME].is_current
            && !self.is_home_behind()
            && self.endpoints.states[HOME].impaired_at.is_none()
    }

    /// Records that the active validator delayed transfers, and is about to be left for that.
    pub fn record_fault(&mut self, now: Time) {
        self.endpoints.raise_fault_score(self.route.endpoint);
        self.endpoints.suspect_endpoint(now, self.route.endpoint);
        if self.route.endpoint == HOME {
            self.return_backoff.start_delay(now);
        }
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

    /// Records any valid response. Returns whether it is the active validator's first after a reconnection, or
    /// after an outage in which it may have lost requests.
    pub fn record_response(&mut self, now: Time, endpoint: EndpointIndex) -> bool {
        self.route.has_late_probe = self.has_late_probe(now);
        let route = &mut self.route;
        if endpoint != route.endpoint {
            return false;
        }
        let is_outage = (route.silence)
            .is_some_and(|silence| now >= silence.since + MAX_STALL_TIMEOUT)
            && self.endpoints.states[endpoint].overload_pause.is_zero();
        (route.last_response_at, route.silence) = (now, None);
        route.seal_times.retain(|&time| time > now);
        std::mem::take(&mut route.is_disconnected) || is_outage
    }

    /// Records that the active validator resolved a transfer, with a receipt of `slot` or by a refusal.
    pub fn record_resolution(&mut self, now: Time, slot: Option<Slot>) {
        // The slot after the baseline was proposed before the stall began.
        let is_outdated = slot.is_some_and(|slot| slot.saturating_sub(1) <= self.route.baseline.0);
        if is_outdated && self.route.searches.contains_key(&FailureKind::Stalled) {
            return;
        }
        self.route.resolved_at = now;
        self.endpoints.states[self.route.endpoint].needs_canary = false;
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

    /// Sends the due probes. The active validator has the requests of `window`, the oldest since `waiting_since`.
    /// If it replaces the route after a failure, it returns how long the open transfers stay.
    pub fn poll_route(
        &mut self,
        waiting_since: Option<Time>,
        holders: EndpointSet,
        window: &Window,
        outbox: &mut Outbox,
    ) -> Option<Duration> {
        let (now, open_bytes) = (outbox.now, window.open_bytes);
        let is_late = waiting_since
            .is_some_and(|since| outbox.poll_timer(since + self.timing.get_late_threshold()));
        let waiting_since = waiting_since.map(|since| since.max(self.route.started_at));
        self.endpoints.drain_fault_scores(now, self.route.endpoint);
        self.endpoints.own_delay = get_transmission_time(open_bytes);
        self.endpoints.expire_probes(self.route.endpoint, outbox);
        self.reconnect_parked(outbox);
        self.update_standbys(outbox);
        self.update_timely_position(now);
        self.is_backlogged = window.is_backlogged(now);
        if is_late || window.blocked_since.is_some() {
            self.late_at = now;
        } else if now >= self.late_at.max(self.route.started_at) + RECOVERY_PERIOD {
            (self.move_count, self.backlog_until) = (0, Time::ZERO);
            self.move_backoff.reset_delay();
            self.late_since = None;
        }
        self.send_periodic_probes(waiting_since, outbox);
        (self.warm_up).send_due_padding(self.late_at, &self.standbys, &mut self.endpoints, outbox);
        self.detect_silence(open_bytes, outbox);
        self.detect_impairment(now);
        self.detect_stall(waiting_since.filter(|_| !self.route.is_failed), outbox);
        self.detect_lag(is_late, outbox);
        self.reconnect_parked(outbox);
        let (kind, replacement) = self.poll_searches(holders, open_bytes, outbox)?;
        outbox.counters.failover_count += u64::from(replacement != self.route.endpoint);
        let resend_delay = self.get_resend_delay(now, kind, open_bytes);
        self.fail_over(kind, replacement, outbox);
        Some(resend_delay)
    }

    /// A standby needs a new connection only while a replacement is searched.
    fn reconnect_parked(&mut self, outbox: &mut Outbox) {
        for endpoint in 0..self.endpoints.states.len() {
            let is_active = endpoint == self.route.endpoint;
            let is_needed = is_active || !self.route.searches.is_empty();
            if self.endpoints.states[endpoint].end_parking(is_needed, outbox) {
                outbox.actions.push(Action::Disconnect(endpoint));
                self.endpoints.cancel_probes(endpoint, outbox);
                self.route.is_disconnected |= is_active;
            } else if is_needed {
                self.endpoints.repeat_overdue_probe(endpoint, outbox);
            }
        }
    }

    fn update_standbys(&mut self, outbox: &mut Outbox) {
        let standbys = self.endpoints.select_standbys(self.route.endpoint);
        for endpoint in std::mem::replace(&mut self.standbys, standbys) {
            if !self.standbys.contains(&endpoint)
                && ![HOME, self.route.endpoint].contains(&endpoint)
            {
                outbox.actions.push(Action::Disconnect(endpoint));
                self.endpoints.states[endpoint].padding_bytes = 0;
            }
        }
    }

    fn send_periodic_probes(&mut self, waiting_since: Option<Time>, outbox: &mut Outbox) {
        let (route, endpoints) = (&mut self.route, &mut self.endpoints);
        let is_impaired = endpoints.states[route.endpoint].impaired_at.is_some();
        let interval = match route.silence.is_some() || is_impaired {
            true => RECOVERY_PROBE_INTERVAL,
            false => IDLE_PROBE_INTERVAL,
        };
        let mut due_at = endpoints.get_probe_time(route.endpoint, interval);
        if let Some(since) = waiting_since.filter(|_| route.silence.is_none()) {
            let wait = route
                .last_response_at
                .saturating_sub(since.max(route.resolved_at));
            let quiet_until =
                since.max(route.last_response_at) + self.timing.get_quiet_timeout(wait);
            endpoints.request_urgent_status_at(route.endpoint, quiet_until, outbox);
            due_at = (route.seal_times.iter().copied()).fold(due_at, Time::min);
        }
        endpoints.request_status_at(route.endpoint, due_at, outbox);
        for &standby in &self.standbys {
            let interval = match endpoints.states[standby].answered_at {
                Some(_) if !is_impaired => IDLE_PROBE_INTERVAL,
                _ => RECOVERY_PROBE_INTERVAL,
            };
            let due_at = endpoints.get_probe_time(standby, interval);
            endpoints.request_status_at(standby, due_at, outbox);
        }
        if route.endpoint != HOME {
            let due_at = endpoints.get_probe_time(HOME, RECOVERY_PROBE_INTERVAL);
            // The banks that have left a busy home would otherwise overload it again together.
            if outbox.now < endpoints.states[HOME].paused_until {
                self.return_backoff.start_jittered_delay(outbox);
            }
            let due_at = due_at.max(self.get_return_time());
            self.endpoints.request_status_at(HOME, due_at, outbox);
        }
    }

    /// Starts the search for `kind` if it is present and new, and ends the search if it is absent.
    fn update_search(&mut self, now: Time, kind: FailureKind, is_present: bool) {
        if is_present {
            self.route.searches.entry(kind).or_insert(Search {
                started_at: now,
                slot: self.endpoints.states[self.route.endpoint].slot,
                replacement: None,
            });
        } else {
            self.route.searches.remove(&kind);
        }
    }

    /// Returns the slot whose proof shows that the chain has advanced during the current wait.
    fn get_progress_slot(&self) -> Slot {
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
        // While the validator is silent, the first proof stands in for its claim. If the baseline
        // followed later ones, no standby could ever prove a slot beyond it.
        let observed_from = since.max(route.resolved_at);
        if route.baseline.1 < observed_from
            && (active.slot_at >= observed_from || route.baseline_proved_at < observed_from)
        {
            route.baseline = (active.slot.max(proved_slot), active.slot_at);
            route.baseline_proved_at = self.endpoints.proved_at;
        }
        // The baseline is the validator's own claim. An inflated one would make any stall resemble a halt.
        let search = route.searches.get(&FailureKind::Stalled);
        let is_proof_overdue = route.baseline.0 > proved_slot
            && active.overload_pause.is_zero()
            && search.is_some_and(|search| {
                outbox.poll_timer(search.started_at + PROOF_POLL_TIMEOUT / 2 + active.link_delay)
            });
        if is_proof_overdue || active.proof_failed_at > Some(since) {
            route.baseline.0 = route.baseline.0.min(proved_slot);
        }
        // Results come once a slot, so the wait for the next one began a slot before the last.
        let wait_start = since.max(route.resolved_at.saturating_sub(self.timing.slot_interval));
        if !route.searches.contains_key(&FailureKind::Stalled) {
            route.stall_timeout = timeout;
        }
        let route = &self.route;
        let is_stalled =
            outbox.poll_timer(self.extend_wait_start(wait_start) + route.stall_timeout);
        if is_stalled && route.baseline.0 > proved_slot {
            (self.endpoints).request_proof(route.endpoint, route.baseline.0, outbox);
        }
        self.update_search(now, FailureKind::Stalled, is_stalled);
        // Even a proof that exists takes a round trip.
        if let Some(search) = self.find_unproved_stall()
            && now > search.started_at + self.timing.slot_interval
        {
            let backlog_time = self.timing.estimate_backlog_time(now - wait_start);
            self.backlog_until = self.backlog_until.max(now + backlog_time);
        }
    }

    /// Asks the candidates of every search to qualify, and returns a replacement that is due.
    fn poll_searches(
        &mut self,
        holders: EndpointSet,
        open_bytes: usize,
        outbox: &mut Outbox,
    ) -> Option<(FailureKind, EndpointIndex)> {
        if self.route.searches.is_empty() {
            return None;
        }
        let (now, active, baseline_slot) = (outbox.now, self.route.endpoint, self.route.baseline.0);
        let backlog_time = self.backlog_until.saturating_sub(now);
        let slot_count = self.timing.get_stall_slot_count(backlog_time, open_bytes);
        let required_slot = Slot(baseline_slot.0.saturating_add(slot_count));
        let (standbys, leading_slot) = (self.rank_standbys(holders), self.get_leading_slot());
        let (endpoints, is_failed) = (&mut self.endpoints, self.route.is_failed);
        for (&kind, search) in &mut self.route.searches {
            let search_time = now - search.started_at;
            let candidates = standbys.iter().copied().chain(is_failed.then_some(active));
            for (rank, candidate) in (0..).zip(candidates) {
                let state = &endpoints.states[candidate];
                let delay = match kind {
                    FailureKind::Stalled if state.proved_slot < required_slot => {
                        // `required_slot` falls with time, so each request is for a near slot.
                        let last_slot = state.proved_slot.max(baseline_slot);
                        let next_slot = Slot(last_slot.0.saturating_add(STALL_SLOT_COUNT));
                        endpoints.request_proof(candidate, next_slot.min(required_slot), outbox);
                        continue;
                    }
                    FailureKind::Stalled => {
                        MIN_GRACE_PERIOD.max(get_transmission_time(open_bytes))
                            + REGION_PENALTY * rank
                    }
                    FailureKind::Lagging if state.proved_slot < leading_slot => {
                        search.replacement.take_if(|offer| offer.1 == candidate);
                        if state.slot >= leading_slot && state.impaired_at.is_none() {
                            endpoints.request_proof(candidate, state.slot, outbox);
                        }
                        continue;
                    }
                    FailureKind::Lagging => {
                        LAG_GRACE_PERIOD + endpoints.get_penalty(now, candidate)
                    }
                    FailureKind::Impaired => {
                        let probe_at = search.started_at + IMPAIRMENT_SKEW;
                        let is_unimpaired = endpoints.is_unimpaired_unlike(candidate, active);
                        if state.answered_probe_at < probe_at {
                            endpoints.request_urgent_status_at(candidate, probe_at, outbox);
                            continue;
                        } else if !is_unimpaired {
                            search.replacement.take_if(|offer| offer.1 == candidate);
                            continue;
                        }
                        // One that sends no flow headers states no impairment in a halt either.
                        if state.window_bytes.is_none()
                            && state.slot.max(state.proved_slot) <= search.slot
                        {
                            endpoints.request_proof(candidate, search.slot.next(), outbox);
                            continue;
                        }
                        // A validator of the same region is probably about to notice the same cut.
                        let regions = &endpoints.ranking.regions;
                        let shares_cut = endpoints.states[active].is_isolated
                            && regions[candidate] == regions[active];
                        REGION_PENALTY * shares_cut.into() + endpoints.get_penalty(now, candidate)
                    }
                    _ if state.answered_at <= Some(search.started_at) => {
                        endpoints.request_urgent_status_at(candidate, Time::ZERO, outbox);
                        continue;
                    }
                    _ if self.standbys.is_empty() => Duration::ZERO,
                    _ if is_failed => endpoints.get_penalty(now, candidate),
                    _ => {
                        self.timing.get_probe_grace_period(search_time)
                            + endpoints.get_penalty(now, candidate)
                    }
                };
                // A stall has its own backoff: the timeout grows with each move.
                let backoff_until = if is_failed || kind == FailureKind::Stalled {
                    now
                } else {
                    self.move_backoff.ends_at
                };
                // A slow standby shows that the delay is not the active validator's alone.
                let pause = (endpoints.states[candidate].overload_pause)
                    .saturating_sub(MOVE_PAUSE_ALLOWANCE)
                    * (!is_failed).into();
                let offer = (now.max(backoff_until) + delay + pause, candidate);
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

    fn fail_over(&mut self, kind: FailureKind, replacement: EndpointIndex, outbox: &mut Outbox) {
        let (now, previous) = (outbox.now, self.route.endpoint);
        if kind == FailureKind::Stalled {
            // If the whole network has become slow, a longer timeout keeps the client from moving again.
            let search_time = now - self.route.searches[&kind].started_at;
            self.latency = MAX_STALL_TIMEOUT.min(self.route.stall_timeout + search_time);
            self.record_fault(now);
        }
        if kind == FailureKind::Lagging {
            self.record_fault(now);
            // If the bank's own load causes the lag, the next validator falls behind too.
            self.move_backoff.start_jittered_delay(outbox);
        }
        if !self.route.is_failed {
            self.endpoints.avoid_endpoint(now, previous);
            self.move_count += 1;
            if self.move_count + 1 >= self.endpoints.states.len().max(3) {
                self.move_backoff.start_jittered_delay(outbox);
            }
        }
        self.endpoints.states[replacement].response_time = Some(COLD_RESPONSE_TIME);
        self.start_route(now, replacement);
    }
}
