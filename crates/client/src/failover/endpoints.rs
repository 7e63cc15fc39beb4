//! What the client knows about each validator, and the probes by which it learns that.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::Slot;

use super::backoff::Backoff;
use super::message::{Action, EndpointIndex, Failure, Request, RequestId, Response, Time};
use super::outbox::Outbox;
use super::ranking::Ranking;
use super::timing::{
    CANARY_BACKOFF, COLD_RESPONSE_TIME, CONNECTION_CHECK_INTERVAL, FAILURE_PENALTY, FAULT_WEIGHT,
    IDLE_DRAIN_DIVISOR, MAX_FAULT_SCORE, MAX_REQUEST_TIMEOUT, MOVE_PAUSE_ALLOWANCE,
    PARKED_PROBE_INTERVAL, PROOF_POLL_TIMEOUT, RECOVERY_PROBE_INTERVAL, REGION_PENALTY,
    REQUEST_TIMEOUT, RETRY_BACKOFF, ROUND_TRIP_GROWTH_DIVISOR, SLOT_TOLERANCE,
    estimate_response_time, get_link_delay, get_overload_pause,
};

/// The validators besides the active one to which a connection is kept open.
const STANDBY_COUNT: usize = 3;

#[derive(Clone)]
pub(super) struct EndpointState {
    /// The finalized slot that it last claimed or showed in a receipt, and when.
    pub slot: Slot,
    pub slot_at: Time,
    /// The highest slot of a chain proof from it.
    pub proved_slot: Slot,
    /// When it last failed to supply a chain proof.
    pub proof_failed_at: Option<Time>,
    pub probed_at: Option<Time>,
    /// When it last answered a status request, unless it has failed since.
    pub answered_at: Option<Time>,
    /// When the last status request that it answered was sent.
    pub answered_probe_at: Time,
    /// The window and the decided slot that it last stated.
    pub window_bytes: Option<usize>,
    pub decided_slot: Slot,
    /// When it last stated an impairment, unless it has stated none since.
    pub impaired_at: Option<Time>,
    /// Whether that impairment is one that its region probably shares.
    pub is_isolated: bool,
    /// When it first stated none after one.
    pub recovered_at: Option<Time>,
    /// Whether its last answer was at the tip of the chain.
    pub is_current: bool,
    /// `None` until a status request was answered on an open connection.
    pub response_time: Option<Duration>,
    /// It answered without resolving transfers, so only a receipt shows that it has recovered.
    pub needs_canary: bool,
    pub canary_backoff: Backoff,
    /// A leaky bucket of the faults that delayed transfers.
    pub fault_score: Duration,
    /// Delays the next probe after one that failed.
    probe_backoff: Backoff,
    is_unauthorized: bool,
    /// One status request that stays open after its timeout, and when it was sent. Only its answer
    /// distinguishes a slow link from a failed one, so timeouts do not grow during a failure.
    overdue_probe: Option<(RequestId, Time)>,
    /// Whether the client only waits for `overdue_probe`, on the old connection. A frozen validator would
    /// otherwise resume with a TLS handshake for each timeout of each bank.
    is_parked: bool,
    /// Whether the caller has found the connection of an overdue probe broken.
    is_broken: bool,
    /// The response times of the last two status requests, and the shortest recent one with the time of its last update.
    probe_times: [Duration; 2],
    min_probe_time: (Duration, Time),
    /// How long it is spared optional work, with jitter; zero unless it is slow. See [`get_overload_pause`].
    pub overload_pause: Duration,
    /// Before this time it gets only the probes that detect a failure or find a replacement.
    pub paused_until: Time,
    /// The size of its last padding, or 0 if it may have a new connection since, and when that was sent.
    pub padding_bytes: usize,
    pub padded_at: Option<Time>,
    /// What is added to the timeout of each request.
    pub link_delay: Duration,
}

impl EndpointState {
    pub fn get_response_time(&self) -> Duration {
        self.response_time.unwrap_or(COLD_RESPONSE_TIME)
    }

    /// Returns whether a parked endpoint gets a new connection now: it `is_needed` and its connection is
    /// broken, or its probe was cancelled.
    pub fn end_parking(&mut self, is_needed: bool, outbox: &mut Outbox) -> bool {
        let is_ended =
            self.is_parked && (is_needed && self.is_broken || self.overdue_probe.is_none());
        self.is_parked &= !is_ended;
        self.is_broken &= !is_ended;
        if self.is_parked && is_needed {
            outbox.poll_timer(outbox.now + CONNECTION_CHECK_INTERVAL);
        }
        is_ended
    }

    /// One late answer can be due to an outage, so only two in a row show that the validator is slow.
    fn record_probe_time(
        &mut self,
        probe_time: Duration,
        own_delay: Duration,
        outbox: &mut Outbox,
    ) {
        let (min_time, updated_at) = self.min_probe_time;
        let growth = (outbox.now - updated_at) / ROUND_TRIP_GROWTH_DIVISOR;
        let min_time = min_time.saturating_add(growth).min(probe_time);
        self.min_probe_time = (min_time, outbox.now);
        self.probe_times = [probe_time, self.probe_times[0]];
        let delay = (probe_time.min(self.probe_times[1])).saturating_sub(min_time + own_delay);
        self.overload_pause = outbox.apply_jitter(get_overload_pause(delay));
        self.paused_until = match self.overload_pause.is_zero() {
            true => Time::ZERO,
            false => outbox.now + self.overload_pause,
        };
        self.link_delay = get_link_delay(probe_time);
    }
}

/// An open status or proof request.
#[derive(Clone)]
struct Probe {
    endpoint: EndpointIndex,
    request: Request,
    sent_at: Time,
}

pub(super) struct Endpoints {
    pub states: Vec<EndpointState>,
    pub ranking: Ranking,
    /// The highest slot of any receipt or chain proof, and when a chain proof last arrived.
    pub proved_slot: Slot,
    pub proved_at: Time,
    /// How long a probe can wait behind the bank's own requests.
    pub own_delay: Duration,
    probes: BTreeMap<RequestId, Probe>,
    /// The time through which the fault scores have drained.
    drained_at: Time,
}

impl Endpoints {
    pub fn new(regions: Vec<String>) -> Self {
        let state = EndpointState {
            slot: Slot(0),
            slot_at: Time::ZERO,
            proved_slot: Slot(0),
            proof_failed_at: None,
            probed_at: None,
            answered_at: None,
            answered_probe_at: Time::ZERO,
            window_bytes: None,
            decided_slot: Slot(0),
            impaired_at: None,
            is_isolated: false,
            recovered_at: None,
            is_current: false,
            response_time: None,
            needs_canary: false,
            canary_backoff: CANARY_BACKOFF,
            fault_score: Duration::ZERO,
            probe_backoff: RETRY_BACKOFF,
            is_unauthorized: false,
            overdue_probe: None,
            is_parked: false,
            is_broken: false,
            probe_times: [Duration::ZERO; 2],
            min_probe_time: (Duration::MAX, Time::ZERO),
            overload_pause: Duration::ZERO,
            paused_until: Time::ZERO,
            padding_bytes: 0,
            padded_at: None,
            link_delay: Duration::ZERO,
        };
        Self {
            states: vec![state; regions.len()],
            ranking: Ranking::new(regions),
            proved_slot: Slot(0),
            proved_at: Time::ZERO,
            own_delay: Duration::ZERO,
            probes: BTreeMap::new(),
            drained_at: Time::ZERO,
        }
    }

    pub fn are_all_unauthorized(&self) -> bool {
        self.states.iter().all(|state| state.is_unauthorized)
    }

    pub fn record_receipt(&mut self, now: Time, endpoint: EndpointIndex, slot: Slot) {
        let state = &mut self.states[endpoint];
        if slot >= state.slot {
            (state.slot, state.slot_at) = (slot, now);
        }
        self.proved_slot = self.proved_slot.max(slot);
    }

    pub fn record_failure(&mut self, now: Time, endpoint: EndpointIndex, failure: Failure) {
        let state = &mut self.states[endpoint];
        (state.answered_at, state.is_current, state.padding_bytes) = (None, false, 0);
        state.is_unauthorized = failure == Failure::Unauthorized;
        state.needs_canary |= failure == Failure::Invalid;
        self.ranking.failure_times[endpoint] = Some(now);
    }

    pub fn avoid_endpoint(&mut self, now: Time, endpoint: EndpointIndex) {
        self.states[endpoint].is_current = false;
        self.ranking.avoid_endpoint(now, endpoint);
    }

    /// Avoids `endpoint`, which answers but has not finalized a transfer in time.
    pub fn suspect_endpoint(&mut self, now: Time, endpoint: EndpointIndex) {
        self.states[endpoint].needs_canary = true;
        self.avoid_endpoint(now, endpoint);
    }

    pub fn raise_fault_score(&mut self, endpoint: EndpointIndex) {
        let score = &mut self.states[endpoint].fault_score;
        *score = MAX_FAULT_SCORE.min(*score + FAULT_WEIGHT);
    }

    pub fn drain_fault_scores(&mut self, now: Time, active: EndpointIndex) {
        let elapsed = now - std::mem::replace(&mut self.drained_at, now);
        for (endpoint, state) in self.states.iter_mut().enumerate() {
            let divisor = if endpoint == active {
                1
            } else {
                IDLE_DRAIN_DIVISOR
            };
            state.fault_score = state.fault_score.saturating_sub(elapsed / divisor);
        }
    }

    /// Returns the standbys of `active`. Failed ones rotate through the other endpoints. A parked one
    /// does not fail again, so it comes last.
    pub fn select_standbys(&self, active: EndpointIndex) -> Vec<EndpointIndex> {
        let mut standbys = self.ranking.list_alternatives(active);
        if standbys.len() > STANDBY_COUNT {
            standbys.sort_by_key(|&endpoint| self.states[endpoint].is_parked);
        }
        standbys.truncate(STANDBY_COUNT);
        standbys
    }

    /// Returns how much later than others `candidate` replaces an unresponsive validator. Whatever
    /// keeps a validator from its peers probably affects its whole region.
    pub fn get_penalty(&self, now: Time, candidate: EndpointIndex) -> Duration {
        let (state, regions) = (&self.states[candidate], &self.ranking.regions);
        let is_region_suspected = (self.states.iter().zip(regions))
            .any(|(other, region)| other.needs_canary && *region == regions[candidate]);
        let has_failed = state.needs_canary || self.ranking.is_avoided(now, candidate);
        if has_failed || !state.is_current || state.impaired_at.is_some() {
            FAILURE_PENALTY
        } else if is_region_suspected {
            REGION_PENALTY
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether `candidate` states no impairment while `active` does. When a halt ends, each
    /// validator recovers at about the same time, so a recent recovery does not count.
    pub fn is_unimpaired_unlike(&self, candidate: EndpointIndex, active: EndpointIndex) -> bool {
        let state = &self.states[candidate];
        let settled_at = (state.recovered_at).map(|time| time + RECOVERY_PROBE_INTERVAL / 2);
        state.answered_at.is_some()
            && state.impaired_at.is_none()
            && settled_at < self.states[active].impaired_at
    }

    /// Like [`Self::request_urgent_status_at`], after the pause of a slow validator.
    pub fn request_status_at(
        &mut self,
        endpoint: EndpointIndex,
        due_at: Time,
        outbox: &mut Outbox,
    ) {
        let due_at = due_at.max(self.states[endpoint].paused_until);
        self.request_urgent_status_at(endpoint, due_at, outbox);
    }

    /// Requests the status of `endpoint` at `due_at`, unless such a request is open.
    pub fn request_urgent_status_at(
        &mut self,
        endpoint: EndpointIndex,
        due_at: Time,
        outbox: &mut Outbox,
    ) {
        if self.send_probe(endpoint, Request::Status, due_at, outbox) {
            self.states[endpoint].probed_at = Some(outbox.now);
        }
    }

    /// Returns when the next status request is due if they are `interval` apart.
    pub fn get_probe_time(&self, endpoint: EndpointIndex, interval: Duration) -> Time {
        let state = &self.states[endpoint];
        // The first answer includes the handshakes, so a second request measures the response time.
        let needs_sample = state.answered_at.is_some() && state.response_time.is_none();
        state
            .probed_at
            .filter(|_| !needs_sample)
            .map_or(Time::ZERO, |time| time + interval)
    }

    /// Keeps a request for a proof of `slot` open at `endpoint`.
    pub fn request_proof(&mut self, endpoint: EndpointIndex, slot: Slot, outbox: &mut Outbox) {
        let due_at = self.states[endpoint]
            .paused_until
            .saturating_sub(MOVE_PAUSE_ALLOWANCE);
        self.send_probe(endpoint, Request::Proof(slot), due_at, outbox);
    }

    fn send_probe(
        &mut self,
        endpoint: EndpointIndex,
        request: Request,
        due_at: Time,
        outbox: &mut Outbox,
    ) -> bool {
        let is_equal = |probe: &Probe| probe.endpoint == endpoint && probe.request == request;
        let state = &self.states[endpoint];
        let due_at = due_at.max(state.probe_backoff.ends_at);
        let is_open = state.is_parked || self.probes.values().any(is_equal);
        if is_open || !outbox.poll_timer(due_at) {
            return false;
        }
        let sent_at = outbox.now;
        self.start_probe(
            Probe {
                endpoint,
                request,
                sent_at,
            },
            outbox,
        );
        true
    }

    fn start_probe(&mut self, probe: Probe, outbox: &mut Outbox) {
        let id = outbox.send_request(probe.endpoint, probe.request.clone());
        outbox.counters.probe_count += 1;
        self.probes.insert(id, probe);
    }

    /// Repeats the open status request to `endpoint`, with the same timeout. If a packet was lost,
    /// the next one makes TCP retransmit it at once, where the kernel's timer can take 200 ms.
    pub fn repeat_status_request(&mut self, endpoint: EndpointIndex, outbox: &mut Outbox) {
        if let Some(probe) = self.find_status_request(endpoint).cloned()
            && self.states[endpoint].overload_pause.is_zero()
        {
            self.start_probe(probe, outbox);
        }
    }

    /// Cancels the open probes of `endpoint`, whose connection is replaced.
    pub fn cancel_probes(&mut self, endpoint: EndpointIndex, outbox: &mut Outbox) {
        let probes = (self.probes).extract_if(.., |_, probe| probe.endpoint == endpoint);
        (outbox.actions).extend(probes.map(|(id, _)| Action::Cancel(id)));
    }

    /// Probes a parked endpoint again on the same connection, in case only its overdue probe was lost.
    pub fn repeat_overdue_probe(&mut self, endpoint: EndpointIndex, outbox: &mut Outbox) {
        let due_at = self.get_probe_time(endpoint, PARKED_PROBE_INTERVAL);
        if self.states[endpoint].is_parked
            && self.find_status_request(endpoint).is_none()
            && outbox.poll_timer(due_at + self.states[endpoint].link_delay)
        {
            let (request, sent_at) = (Request::Status, outbox.now);
            self.states[endpoint].probed_at = Some(sent_at);
            self.start_probe(
                Probe {
                    endpoint,
                    request,
                    sent_at,
                },
                outbox,
            );
        }
    }

    /// Returns whether a status request to `endpoint` awaits its answer, also beyond its timeout.
    pub fn has_open_status_request(&self, endpoint: EndpointIndex) -> bool {
        self.states[endpoint].is_parked || self.find_status_request(endpoint).is_some()
    }

    fn find_status_request(&self, endpoint: EndpointIndex) -> Option<&Probe> {
        let mut probes = self.probes.values();
        probes.find(|probe| probe.endpoint == endpoint && probe.request == Request::Status)
    }

    /// Asks `is_broken` about each endpoint whose status request is overdue.
    pub fn check_connections(
        &mut self,
        now: Time,
        mut is_broken: impl FnMut(EndpointIndex, bool) -> bool,
    ) {
        for endpoint in 0..self.states.len() {
            let is_late = |probe: &Probe| now >= probe.sent_at + REQUEST_TIMEOUT;
            let is_overdue = self.states[endpoint].is_parked
                || self.find_status_request(endpoint).is_some_and(is_late);
            let is_answering = |(other, state): (_, &EndpointState)| {
                other != endpoint && state.answered_at.is_some()
            };
            self.states[endpoint].is_broken =
                is_overdue && is_broken(endpoint, self.states.iter().enumerate().any(is_answering));
        }
    }

    /// Ends the probes that have timed out, and parks the endpoints of the status requests among them.
    /// The delay of a slow link does not extend the timeout on a broken connection, except that of `active`.
    pub fn expire_probes(&mut self, active: EndpointIndex, outbox: &mut Outbox) {
        let is_expired = |_: &RequestId, probe: &mut Probe| {
            let poll_timeout = if probe.request == Request::Status {
                Duration::ZERO
            } else {
                PROOF_POLL_TIMEOUT
            };
            let state = &self.states[probe.endpoint];
            let link_delay =
                state.link_delay * (!state.is_broken || probe.endpoint == active).into();
            outbox.poll_timer(probe.sent_at + poll_timeout + REQUEST_TIMEOUT + link_delay)
        };
        let expired: Vec<_> = self.probes.extract_if(.., is_expired).collect();
        for (id, probe) in expired {
            let state = &mut self.states[probe.endpoint];
            // An earlier overdue probe is on a broken connection, unless the endpoint is parked for it.
            let cancelled = match probe.request == Request::Status && !state.is_parked {
                true => (state.overdue_probe.replace((id, probe.sent_at))).map(|(id, _)| id),
                false => Some(id),
            };
            outbox.actions.extend(cancelled.map(Action::Cancel));
            state.is_parked |= probe.request == Request::Status;
            self.record_result(&probe, &Err(Failure::Unavailable), outbox);
        }
        for state in &mut self.states {
            let overdue = (state.overdue_probe)
                .take_if(|(_, sent_at)| outbox.poll_timer(*sent_at + MAX_REQUEST_TIMEOUT));
            (outbox.actions).extend(overdue.map(|(id, _)| Action::Cancel(id)));
        }
    }

    /// Returns the endpoint of request `id` and when it was sent, if that is an open probe.
    pub fn find_probe(&self, id: RequestId) -> Option<(EndpointIndex, Time)> {
        let find_overdue = |(endpoint, state): (_, &EndpointState)| {
            let (open, sent_at) = state.overdue_probe.filter(|_| state.is_parked)?;
            (open == id).then_some((endpoint, sent_at))
        };
        (self
            .probes
            .get(&id)
            .map(|probe| (probe.endpoint, probe.sent_at)))
        .or_else(|| self.states.iter().enumerate().find_map(find_overdue))
    }

    /// Records the result of request `id` if that is an open probe, and returns its endpoint.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        result: &Result<Response, Failure>,
        outbox: &mut Outbox,
    ) -> Option<EndpointIndex> {
        let probe = (self.probes.remove(&id)).or_else(|| self.take_overdue_probe(id))?;
        self.record_result(&probe, result, outbox);
        Some(probe.endpoint)
    }

    /// Ends the overdue probe `id`, and returns it unless its connection was replaced.
    fn take_overdue_probe(&mut self, id: RequestId) -> Option<Probe> {
        self.states
            .iter_mut()
            .enumerate()
            .find_map(|(endpoint, state)| {
                let (_, sent_at) = state.overdue_probe.take_if(|(open, _)| *open == id)?;
                std::mem::take(&mut state.is_parked).then_some(Probe {
                    endpoint,
                    request: Request::Status,
                    sent_at,
                })
            })
    }

    fn record_result(
        &mut self,
        probe: &Probe,
        result: &Result<Response, Failure>,
        outbox: &mut Outbox,
    ) {
        let now = outbox.now;
        let state = &mut self.states[probe.endpoint];
        match *result {
            Ok(Response::Status(slot)) => {
                state.is_parked = false;
                state.record_probe_time(now - probe.sent_at, self.own_delay, outbox);
                if state.answered_at.replace(now).is_some() {
                    let sample = now - probe.sent_at;
                    state.response_time = Some(estimate_response_time(
                        state.response_time.unwrap_or(sample),
                        sample,
                    ));
                }
                state.answered_probe_at = probe.sent_at;
                (state.slot, state.slot_at, state.is_unauthorized) = (slot, now, false);
                state.is_current = slot >= self.proved_slot.saturating_sub(SLOT_TOLERANCE);
                // A current answer to the probe that caused a failover shows a lost packet, not a failure.
                let failed_at = self.ranking.failure_times[probe.endpoint];
                if state.is_current && !state.needs_canary && failed_at > Some(probe.sent_at) {
                    self.ranking.avoidances[probe.endpoint].reset_delay();
                }
                return;
            }
            Ok(Response::Proof(Some(slot))) => {
                state.proved_slot = state.proved_slot.max(slot);
                (self.proved_slot, self.proved_at) = (self.proved_slot.max(slot), now);
                return;
            }
            Ok(_) => self.ranking.failure_times[probe.endpoint] = Some(now),
            Err(failure) => self.record_failure(now, probe.endpoint, failure),
        }
        let state = &mut self.states[probe.endpoint];
        state.probe_backoff.start_delay(now);
        if probe.request != Request::Status {
            state.proof_failed_at = Some(now);
        }
    }
}
