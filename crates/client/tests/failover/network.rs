//! A model of one bank and its validators on a virtual clock with millisecond steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use delmora_client::failover::timing::{POLL_TIMEOUT, PROOF_POLL_TIMEOUT};
use delmora_client::failover::*;
use delmora_types::Slot;
use delmora_types::api::{FlowState, Impairment, Progress, SealSchedule};

pub const SLOT_MS: u64 = 250;
const TRANSFER_BYTES: usize = 200;
/// The longest latency at a validator of the bank's region in a healthy network.
pub const HEALTHY_LATENCY_MS: u64 = 525;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    /// Answers nothing, and seals nothing.
    Frozen,
    Failing(Failure),
    /// Follows the chain, but its batches reach no peer.
    OutboundCut,
    /// Like `OutboundCut`, and stays at this slot.
    Isolated(u64),
    /// Like `OutboundCut`, and claims a slot that does not exist.
    Inflating,
    /// Like `OutboundCut`, and claims that each slot decides transfers of the bank.
    ClaimingProgress,
    /// Works, but states a window of this many bytes.
    StatingWindow(usize),
    /// States a window of `.0` bytes, and seals only its oldest `.1` transfers in each slot.
    LimitingRate(usize, usize),
    /// Finalizes each slot this many milliseconds late.
    Lagging(u64),
    /// Seals only in one of this many slots.
    Intermittent(u64),
    /// Seals only its oldest transfer in each slot.
    Throttling,
    /// Seals the first transfer of each request, and answers `pending` for the others with its receipt.
    SealingFirstOfRequest,
    /// Never seals this transfer.
    Censoring(TransferId),
    /// Gives this answer at once, for one transfer or for all.
    Answering(TransferResponse, Option<TransferId>),
}

struct OpenRequest {
    endpoint: EndpointIndex,
    request: Request,
    arrival_ms: u64,
    /// The bytes that still wait for the uplink.
    unsent_bytes: usize,
    ends_on_impairment: bool,
    /// The peer about which it asks, and from the response on only if that is unheard.
    silent_peer: Option<EndpointIndex>,
    /// The headers of the response.
    flow_state: FlowState,
    /// The response, and when it reaches the bank.
    response: Option<(u64, Result<Response, Failure>)>,
}

pub struct Network {
    pub failover: Failover,
    pub behaviors: Vec<Behavior>,
    pub is_halted: bool,
    /// Whether each validator sends flow control headers, which those of release 0.4.0 do not.
    pub has_flow_states: Vec<bool>,
    pub impairments: Vec<Option<Impairment>>,
    /// The validators that the others report as unresponsive.
    pub unheard: Vec<EndpointIndex>,
    /// The size of each further transfer.
    pub transfer_bytes: usize,
    /// The time from a slot's finalization to the responses with its receipts.
    pub receipt_delay_ms: u64,
    /// The next probe of the home validator is retransmitted after 210 ms, or with the next request.
    pub loses_next_probe: bool,
    /// The time from a seal to the slot's finalization.
    pub agreement_ms: u64,
    /// How many transfers of one validator a slot takes.
    pub batch_capacity: usize,
    /// The time between the bank's transfers, or 0 for none.
    pub interval_ms: u64,
    /// The `Retry-After` of every response to a submission.
    pub retry_after: Option<Duration>,
    /// The time to each deadline, which only the client heeds.
    pub validity: Option<Duration>,
    pub has_seal_schedules: bool,
    is_bank_stalled: bool,
    pub now_ms: u64,
    pub latencies_ms: BTreeMap<TransferId, u64>,
    pub abandoned: BTreeMap<TransferId, AbandonReason>,
    /// The time, endpoint and transfers of every submit request.
    pub submissions: Vec<(u64, EndpointIndex, Vec<TransferId>)>,
    pub one_way_ms: Vec<u64>,
    pub disconnect_counts: Vec<usize>,
    /// The endpoints whose connection acknowledges no packet.
    broken_connections: BTreeSet<EndpointIndex>,
    /// The endpoint and the size of each.
    pub paddings: Vec<(EndpointIndex, usize)>,
    /// The capacity that the bank's connections share. Each sends its requests in order.
    pub uplink_bytes_per_ms: Option<usize>,
    submission_times_ms: BTreeMap<TransferId, u64>,
    /// The finalization time of each sealed slot.
    slot_times_ms: Vec<u64>,
    applied_slots: BTreeMap<TransferId, u64>,
    /// For each validator, the slots that have its transfers.
    sealed_slots: Vec<Vec<u64>>,
    unsealed: Vec<BTreeSet<TransferId>>,
    requests: BTreeMap<RequestId, OpenRequest>,
}

/// Returns a state machine with one endpoint in each of `regions`.
pub fn create_failover(regions: Vec<String>) -> Failover {
    Failover::new(FailoverConfig {
        regions,
        slot_interval: Duration::from_millis(SLOT_MS),
        max_block_bytes: 2_000_000,
        submit_timeout: Duration::from_secs(60),
    })
}

/// Returns the schedule that a validator sends at `now_ms`.
pub fn build_seal_schedule(admitted_at_ms: u64, now_ms: u64) -> SealSchedule {
    SealSchedule {
        admitted_at_ms,
        seal_times_ms: Vec::from_iter((1..=32).map(|index| (now_ms / SLOT_MS + index) * SLOT_MS)),
    }
}

/// Returns the answer to a request for a proof of `required_slot`, if a validator at `slot` has one after `wait`.
pub fn build_proof_response(required_slot: Slot, slot: Slot, wait: Duration) -> Option<Response> {
    let proved_slot = (required_slot <= slot).then_some(slot);
    (proved_slot.is_some() || wait >= PROOF_POLL_TIMEOUT).then_some(Response::Proof(proved_slot))
}

impl Network {
    /// Returns a network that has run for 3 s. Each letter of `regions` is one endpoint, and the bank is in region `a`.
    pub fn start(regions: &str, interval_ms: u64) -> Self {
        Self::start_release(regions, interval_ms, true)
    }

    /// Like [`Self::start`], with validators of release 0.4.0 unless `has_flow_states`.
    pub fn start_release(regions: &str, interval_ms: u64, has_flow_states: bool) -> Self {
        let mut network = Self {
            failover: create_failover(regions.chars().map(String::from).collect()),
            behaviors: vec![Behavior::Honest; regions.len()],
            is_halted: false,
            has_flow_states: vec![has_flow_states; regions.len()],
            impairments: vec![None; regions.len()],
            unheard: Vec::new(),
            transfer_bytes: TRANSFER_BYTES,
            receipt_delay_ms: 0,
            sealed_slots: vec![Vec::new(); regions.len()],
            loses_next_probe: false,
            agreement_ms: 270,
            batch_capacity: usize::MAX,
            interval_ms,
            retry_after: None,
            validity: None,
            has_seal_schedules: true,
            is_bank_stalled: false,
            now_ms: 0,
            latencies_ms: BTreeMap::new(),
            abandoned: BTreeMap::new(),
            submissions: Vec::new(),
            one_way_ms: regions
                .chars()
                .map(|region| if region == 'a' { 1 } else { 35 })
                .collect(),
            disconnect_counts: vec![0; regions.len()],
            broken_connections: BTreeSet::new(),
            paddings: Vec::new(),
            uplink_bytes_per_ms: None,
            submission_times_ms: BTreeMap::new(),
            slot_times_ms: Vec::new(),
            applied_slots: BTreeMap::new(),
            unsealed: vec![BTreeSet::new(); regions.len()],
            requests: BTreeMap::new(),
        };
        network.run_for(3000);
        network
    }

    pub fn get_finalized_slot(&self) -> u64 {
        self.get_slot_at(self.now_ms)
    }

    fn get_slot_at(&self, time_ms: u64) -> u64 {
        self.slot_times_ms
            .partition_point(|&slot_ms| slot_ms <= time_ms) as u64
    }

    pub fn get_max_latency_ms(&self) -> u64 {
        self.latencies_ms.values().copied().max().unwrap()
    }

    /// Returns the numbers of failovers and of resubmitted transfers.
    pub fn count_moves(&self) -> (u64, u64) {
        let counters = self.failover.get_counters();
        (counters.failover_count, counters.resubmitted_transfer_count)
    }

    pub fn count_open_submissions(&self) -> usize {
        let is_submission = |open: &&OpenRequest| matches!(open.request, Request::Submit(_));
        self.requests.values().filter(is_submission).count()
    }

    pub fn submit_transfer(&mut self) -> TransferId {
        let now = Time::from_millis(self.now_ms);
        let id = match self.validity {
            Some(validity) => {
                (self.failover).add_expiring_transfer(now, now + validity, self.transfer_bytes)
            }
            None => self.failover.add_transfer(now, self.transfer_bytes),
        };
        self.submission_times_ms.insert(id, self.now_ms);
        self.perform_actions();
        id
    }

    /// Submits `count` transfers before the next poll.
    pub fn submit_transfers(&mut self, count: usize) {
        for _ in 0..count {
            let id =
                (self.failover).add_transfer(Time::from_millis(self.now_ms), self.transfer_bytes);
            self.submission_times_ms.insert(id, self.now_ms);
        }
        self.perform_actions();
    }

    /// Has the last slot apply every open transfer, as if another client of the bank had submitted them.
    pub fn apply_open_transfers(&mut self) {
        let slot = self.get_finalized_slot();
        for id in self.submission_times_ms.keys() {
            self.applied_slots.entry(*id).or_insert(slot);
        }
    }

    /// Has no slot take the transfers that validators hold. Their requests stay open, as while an absence is attested.
    pub fn expire_held_transfers(&mut self) {
        self.unsealed.fill(BTreeSet::new());
    }

    /// Loses the open submit requests: no validator gets or answers them.
    pub fn drop_open_submissions(&mut self) {
        self.unsealed.fill(BTreeSet::new());
        for open in self.requests.values_mut() {
            if matches!(open.request, Request::Submit(_)) {
                open.response = Some((u64::MAX, Err(Failure::Unavailable)));
            }
        }
    }

    /// Loses the open requests to `endpoint`, as a connection does whose packets a firewall drops.
    pub fn drop_open_requests(&mut self, endpoint: EndpointIndex) {
        self.broken_connections.insert(endpoint);
        for open in (self.requests.values_mut()).filter(|open| open.endpoint == endpoint) {
            open.response = Some((u64::MAX, Err(Failure::Unavailable)));
        }
    }

    /// Loses the open probes of `endpoint` on a connection that works, as a proxy can.
    pub fn drop_open_probes(&mut self, endpoint: EndpointIndex) {
        for open in self.requests.values_mut() {
            if open.endpoint == endpoint && !matches!(open.request, Request::Submit(_)) {
                open.response = Some((u64::MAX, Err(Failure::Unavailable)));
            }
        }
    }

    /// Runs while the bank gets no CPU time. Its timers then fire before it reads the responses.
    pub fn stall_bank(&mut self, duration_ms: u64) {
        self.is_bank_stalled = true;
        self.run_for(duration_ms);
        self.is_bank_stalled = false;
        self.perform_actions();
    }

    /// Returns since when the oldest unresolved transfer waits.
    pub fn find_oldest_submission_ms(&self) -> Option<u64> {
        self.submission_times_ms.values().next().copied()
    }

    /// Stops the load, and runs until every transfer has ended.
    pub fn drain_transfers(&mut self) {
        self.interval_ms = 0;
        while !self.submission_times_ms.is_empty() {
            self.run_for(1);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            if self.interval_ms > 0 && self.now_ms.is_multiple_of(self.interval_ms) {
                self.submit_transfer();
            }
            self.transmit_requests();
            for id in Vec::from_iter(self.requests.keys().copied()) {
                self.advance_request(id);
            }
            if self.now_ms.is_multiple_of(SLOT_MS) && !self.is_halted {
                self.seal_slot();
            }
            if self.failover.get_wake_time() <= Time::from_millis(self.now_ms) {
                self.perform_actions();
            }
        }
    }

    fn transmit_requests(&mut self) {
        let mut heads = BTreeMap::new();
        for open in (self.requests.values_mut()).filter(|open| open.unsent_bytes > 0) {
            heads.entry(open.endpoint).or_insert(open);
        }
        let share = self.uplink_bytes_per_ms.unwrap_or(0) / heads.len().max(1);
        for open in heads.into_values() {
            open.unsent_bytes = open.unsent_bytes.saturating_sub(share);
            if open.unsent_bytes == 0 {
                open.arrival_ms = self.now_ms + self.one_way_ms[open.endpoint];
            }
        }
    }

    fn seal_slot(&mut self) {
        let previous_ms = self.slot_times_ms.last().copied().unwrap_or(0);
        self.slot_times_ms
            .push(previous_ms.max(self.now_ms + self.agreement_ms));
        for (endpoint, &behavior) in self.behaviors.iter().enumerate() {
            let is_sealed = |id: &TransferId| match behavior {
                Behavior::Honest
                | Behavior::Lagging(_)
                | Behavior::Throttling
                | Behavior::SealingFirstOfRequest
                | Behavior::LimitingRate(..)
                | Behavior::StatingWindow(_) => true,
                Behavior::Intermittent(period) => (self.now_ms / SLOT_MS).is_multiple_of(period),
                Behavior::Censoring(excluded) | Behavior::Answering(_, Some(excluded)) => {
                    *id != excluded
                }
                _ => false,
            };
            let capacity = match behavior {
                Behavior::Throttling => 1,
                Behavior::LimitingRate(_, transfer_count) => transfer_count,
                _ => self.batch_capacity,
            };
            for id in self.unsealed[endpoint]
                .extract_if(.., is_sealed)
                .take(capacity)
            {
                self.sealed_slots[endpoint].push(self.slot_times_ms.len() as u64);
                self.applied_slots
                    .entry(id)
                    .or_insert(self.slot_times_ms.len() as u64);
            }
        }
    }

    fn advance_request(&mut self, id: RequestId) {
        let Some(mut open) = self.requests.remove(&id) else {
            return;
        };
        if let Some((_, result)) = open
            .response
            .take_if(|(time_ms, _)| *time_ms <= self.now_ms && !self.is_bank_stalled)
        {
            if matches!(result, Ok(Response::Submit { .. } | Response::Status(_))) {
                (self.failover).record_flow_state(
                    Time::from_millis(self.now_ms),
                    id,
                    open.flow_state,
                );
                if let Some(peer) = open.silent_peer {
                    self.failover.record_unheard_peer(id, peer);
                }
            }
            for (_, id) in self
                .failover
                .handle_response(Time::from_millis(self.now_ms), id, result)
            {
                let submitted_ms = self.submission_times_ms.remove(&id).expect("it ends once");
                self.latencies_ms.insert(id, self.now_ms - submitted_ms);
            }
            return self.perform_actions();
        }
        if let Request::Submit(transfers) = &open.request
            && open.arrival_ms == self.now_ms
        {
            let admitted_count = match self.behaviors[open.endpoint] {
                Behavior::SealingFirstOfRequest => 1,
                _ => transfers.len(),
            };
            self.unsealed[open.endpoint].extend(transfers.iter().take(admitted_count));
        }
        if open.response.is_none() && open.arrival_ms <= self.now_ms {
            let time_ms = self.now_ms + self.one_way_ms[open.endpoint];
            open.response = self.build_response(&open).map(|result| (time_ms, result));
            let is_isolated = self.impairments[open.endpoint] == Some(Impairment::Isolated);
            let is_heard = |peer: &mut _| !is_isolated && !self.unheard.contains(peer);
            (open.silent_peer).take_if(|peer| open.response.is_some() && is_heard(peer));
            if self.has_flow_states[open.endpoint] && open.response.is_some() {
                open.flow_state = self.build_flow_state(open.endpoint);
            }
        }
        self.requests.insert(id, open);
    }

    /// The window is what the validator finalizes in a second, and a floor.
    fn build_flow_state(&self, endpoint: EndpointIndex) -> FlowState {
        let (behavior, finalized_slot) = (self.behaviors[endpoint], self.get_finalized_slot());
        let mut sealed_slots = self.sealed_slots[endpoint].iter().copied();
        let decided_slot = match behavior {
            Behavior::ClaimingProgress => finalized_slot,
            _ => sealed_slots
                .rfind(|slot| *slot <= finalized_slot)
                .unwrap_or(0),
        };
        FlowState {
            window_bytes: Some(match behavior {
                Behavior::StatingWindow(byte_count) | Behavior::LimitingRate(byte_count, _) => {
                    byte_count
                }
                _ => 4 * self.batch_capacity.min(5000) * self.transfer_bytes + 8000,
            }),
            progress: Some(Progress {
                finalized_slot: Slot(finalized_slot),
                decided_slot: Slot(decided_slot),
            }),
            impairment: self.impairments[endpoint],
        }
    }

    fn build_response(&self, open: &OpenRequest) -> Option<Result<Response, Failure>> {
        let behavior = self.behaviors[open.endpoint];
        let slot = match behavior {
            Behavior::Frozen => return None,
            Behavior::Failing(failure) => return Some(Err(failure)),
            Behavior::Isolated(slot) => slot,
            Behavior::Lagging(lag_ms) => self.get_slot_at(self.now_ms.saturating_sub(lag_ms)),
            _ => self.get_finalized_slot(),
        };
        let wait = Duration::from_millis(self.now_ms - open.arrival_ms);
        let response = match &open.request {
            Request::Status if behavior == Behavior::Inflating => Response::Status(Slot(u64::MAX)),
            Request::Status => Response::Status(Slot(slot)),
            Request::Proof(required) => build_proof_response(*required, Slot(slot), wait)?,
            Request::Submit(transfers) => {
                let receipt_slot = slot.min(self.get_slot_at(self.now_ms - self.receipt_delay_ms));
                let is_ended = wait >= POLL_TIMEOUT
                    || behavior == Behavior::SealingFirstOfRequest
                        && (self.applied_slots.get(&transfers[0]))
                            .is_some_and(|&applied| applied <= receipt_slot)
                    || open.ends_on_impairment && self.impairments[open.endpoint].is_some();
                let build_answer = |id: &TransferId| match (behavior, self.applied_slots.get(id)) {
                    (Behavior::Answering(answer, only), _)
                        if only.is_none_or(|only| only == *id) =>
                    {
                        Some(answer)
                    }
                    (_, Some(&applied)) if applied <= receipt_slot => {
                        Some(TransferResponse::Finalized(Slot(applied)))
                    }
                    _ => is_ended.then_some(TransferResponse::Pending),
                };
                let answers = transfers.iter().map(build_answer).collect::<Option<_>>()?;
                Response::Submit {
                    answers,
                    seal_schedule: (self.has_seal_schedules)
                        .then(|| build_seal_schedule(open.arrival_ms, self.now_ms)),
                    retry_after: self.retry_after,
                }
            }
        };
        Some(Ok(response))
    }

    fn perform_actions(&mut self) {
        if self.is_bank_stalled {
            return;
        }
        let now = Time::from_millis(self.now_ms);
        let is_broken = |endpoint, _| self.broken_connections.contains(&endpoint);
        self.failover.check_connections(now, is_broken);
        for action in self.failover.poll_actions(now) {
            match action {
                Action::Send {
                    id,
                    endpoint,
                    request,
                } => {
                    if let Request::Submit(transfers) = &request {
                        self.submissions
                            .push((self.now_ms, endpoint, transfers.clone()));
                    }
                    let unsent_bytes = match (self.uplink_bytes_per_ms, &request) {
                        (None, _) => 0,
                        (_, Request::Submit(transfers)) => self.transfer_bytes * transfers.len(),
                        _ => 1,
                    };
                    let mut arrival_ms = match unsent_bytes {
                        0 => self.now_ms + self.one_way_ms[endpoint],
                        _ => u64::MAX,
                    };
                    for open in
                        (self.requests.values_mut()).filter(|open| open.endpoint == endpoint)
                    {
                        open.arrival_ms = open.arrival_ms.min(arrival_ms);
                    }
                    if endpoint == 0
                        && request == Request::Status
                        && std::mem::take(&mut self.loses_next_probe)
                    {
                        arrival_ms += 210;
                    }
                    self.requests.insert(
                        id,
                        OpenRequest {
                            endpoint,
                            request,
                            arrival_ms,
                            unsent_bytes,
                            ends_on_impairment: self.failover.needs_impairment_response(endpoint),
                            silent_peer: self.failover.find_silent_peer(endpoint),
                            flow_state: FlowState::default(),
                            response: (self.broken_connections.contains(&endpoint))
                                .then_some((u64::MAX, Err(Failure::Unavailable))),
                        },
                    );
                }
                Action::Cancel(id) => drop(self.requests.remove(&id).expect("it is open")),
                Action::Disconnect(endpoint) => {
                    self.disconnect_counts[endpoint] += 1;
                    self.broken_connections.remove(&endpoint);
                }
                Action::SendPadding(endpoint, byte_count) => {
                    self.paddings.push((endpoint, byte_count))
                }
                Action::Abandon(id, reason) => {
                    self.submission_times_ms.remove(&id).expect("it ends once");
                    self.abandoned.insert(id, reason);
                }
            }
        }
        assert!(self.failover.get_wake_time() > now);
    }
}
