//! What the client knows about each validator, and the probes by which it learns that.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::Slot;

use super::message::{Action, EndpointIndex, Failure, Request, RequestId, Response, Time};
use super::outbox::Outbox;
use super::timing::{
    COLD_RESPONSE_TIME, COMPARISON_INTERVAL, FAILURE_PENALTY, FLAP_PERIOD, PROOF_POLL_TIMEOUT,
    REGION_PENALTY, REQUEST_TIMEOUT, SLOT_TOLERANCE, estimate_response_time, get_avoidance_period,
};

/// The validators besides the active one to which a connection is kept open.
const STANDBY_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct EndpointState {
    pub region: String,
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
    /// Whether that answer was at the tip of the chain.
    pub is_current: bool,
    /// `None` until a status request was answered on an open connection.
    pub response_time: Option<Duration>,
    /// It answered without resolving transfers, so only a receipt shows that it has recovered.
    pub needs_trial: bool,
    pub avoided_until: Time,
    failed_at: Option<Time>,
    failure_count: u32,
    is_unauthorized: bool,
}

impl EndpointState {
    pub fn get_response_time(&self) -> Duration {
        self.response_time.unwrap_or(COLD_RESPONSE_TIME)
    }

    pub fn record_failure(&mut self, now: Time, failure: Failure) {
        (self.failed_at, self.answered_at, self.is_current) = (Some(now), None, false);
        self.is_unauthorized = failure == Failure::Unauthorized;
        self.needs_trial |= failure == Failure::Invalid;
    }

    /// Prefers other validators, for twice as long as the last time if that was recent.
    pub fn start_avoidance(&mut self, now: Time) {
        let is_flapping = now < self.avoided_until + FLAP_PERIOD;
        self.failure_count = if is_flapping {
            self.failure_count + 1
        } else {
            1
        };
        self.avoided_until = now + get_avoidance_period(self.failure_count);
        (self.failed_at, self.is_current) = (Some(now), false);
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
    /// The highest slot of any receipt or chain proof.
    pub proved_slot: Slot,
    probes: BTreeMap<RequestId, Probe>,
}

impl Endpoints {
    pub fn new(regions: Vec<String>) -> Self {
        let states = regions.into_iter().map(|region| EndpointState {
            region,
            ..EndpointState::default()
        });
        Self {
            states: states.collect(),
            proved_slot: Slot(0),
            probes: BTreeMap::new(),
        }
    }

    pub fn are_all_unauthorized(&self) -> bool {
        self.states.iter().all(|state| state.is_unauthorized)
    }

    /// Returns how many sets of standbys the endpoints form. Failed standbys rotate through them.
    pub fn count_rotations(&self) -> u32 {
        self.states.len().div_ceil(STANDBY_COUNT + 1) as u32
    }

    /// Returns the standbys of `active`: from as many regions as possible, in the order of the
    /// endpoints, with those that failed last at the end.
    pub fn select_standbys(&self, active: EndpointIndex) -> Vec<EndpointIndex> {
        let mut standbys: Vec<_> = (0..self.states.len())
            .filter(|&index| index != active)
            .collect();
        let mut region_counts = BTreeMap::new();
        standbys.sort_by_cached_key(|&index| {
            let state = &self.states[index];
            let rank_in_region = region_counts.entry(&state.region).or_insert(0);
            *rank_in_region += 1;
            (state.failed_at, *rank_in_region)
        });
        standbys.truncate(STANDBY_COUNT);
        standbys
    }

    /// Returns how much later than others `candidate` is chosen as a replacement. Whatever keeps a
    /// validator from its peers, such as `stalled`, probably affects its whole region.
    pub fn get_penalty(
        &self,
        now: Time,
        candidate: EndpointIndex,
        stalled: Option<EndpointIndex>,
    ) -> Duration {
        let state = &self.states[candidate];
        let is_behind = stalled.is_none() && !state.is_current;
        let is_region_suspected = self.states.iter().enumerate().any(|(index, other)| {
            (other.needs_trial || stalled == Some(index)) && other.region == state.region
        });
        if state.needs_trial || state.avoided_until > now || is_behind {
            FAILURE_PENALTY
        } else if is_region_suspected {
            REGION_PENALTY
        } else {
            Duration::ZERO
        }
    }

    /// Requests the status of `endpoint` at `due_at`, unless such a request is open. Returns whether it did.
    pub fn request_status_at(
        &mut self,
        endpoint: EndpointIndex,
        due_at: Time,
        outbox: &mut Outbox,
    ) -> bool {
        let is_sent = self.send_probe(endpoint, Request::Status, due_at, outbox);
        if is_sent {
            self.states[endpoint].probed_at = Some(outbox.now);
        }
        is_sent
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
        let failed_at = self.states[endpoint].proof_failed_at;
        let due_at = failed_at.map_or(Time::ZERO, |time| {
            time + COMPARISON_INTERVAL / 2 * self.count_rotations()
        });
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
        if self.probes.values().any(is_equal) || !outbox.poll_timer(due_at) {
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
        let is_open =
            |probe: &&Probe| probe.endpoint == endpoint && probe.request == Request::Status;
        if let Some(probe) = self.probes.values().find(is_open).cloned() {
            self.start_probe(probe, outbox);
        }
    }

    /// Ends the probes that have timed out, and returns the endpoints that it disconnected.
    pub fn expire_probes(&mut self, outbox: &mut Outbox) -> Vec<EndpointIndex> {
        let is_expired = |_: &RequestId, probe: &mut Probe| {
            let poll_timeout = if probe.request == Request::Status {
                Duration::ZERO
            } else {
                PROOF_POLL_TIMEOUT
            };
            outbox.poll_timer(probe.sent_at + poll_timeout + REQUEST_TIMEOUT)
        };
        let expired: Vec<_> = self.probes.extract_if(.., is_expired).collect();
        let mut disconnected = Vec::new();
        for (id, probe) in expired {
            outbox.actions.push(Action::Cancel(id));
            self.record_result(outbox.now, &probe, &Err(Failure::Unavailable));
            if probe.request == Request::Status {
                outbox.actions.push(Action::Disconnect(probe.endpoint));
                disconnected.push(probe.endpoint);
            }
        }
        disconnected
    }

    /// Records the result of request `id` if that is an open probe, and returns its endpoint.
    pub fn handle_response(
        &mut self,
        now: Time,
        id: RequestId,
        result: &Result<Response, Failure>,
    ) -> Option<EndpointIndex> {
        let probe = self.probes.remove(&id)?;
        self.record_result(now, &probe, result);
        Some(probe.endpoint)
    }

    fn record_result(&mut self, now: Time, probe: &Probe, result: &Result<Response, Failure>) {
        let state = &mut self.states[probe.endpoint];
        match *result {
            Ok(Response::Status(slot)) => {
                if state.answered_at.replace(now).is_some() {
                    let sample = now - probe.sent_at;
                    state.response_time = Some(estimate_response_time(
                        state.response_time.unwrap_or(sample),
                        sample,
                    ));
                }
                (state.slot, state.slot_at, state.is_unauthorized) = (slot, now, false);
                state.is_current = slot >= self.proved_slot.saturating_sub(SLOT_TOLERANCE);
                // A current answer to the probe that caused a failover shows a lost packet, not a failure.
                if state.is_current && !state.needs_trial && state.failed_at > Some(probe.sent_at) {
                    (state.avoided_until, state.failure_count) = (now, 0);
                }
                return;
            }
            Ok(Response::Proof(Some(slot))) => {
                state.proved_slot = state.proved_slot.max(slot);
                self.proved_slot = self.proved_slot.max(slot);
                return;
            }
            Ok(_) => state.failed_at = Some(now),
            Err(failure) => state.record_failure(now, failure),
        }
        if probe.request != Request::Status {
            state.proof_failed_at = Some(now);
        }
    }
}
