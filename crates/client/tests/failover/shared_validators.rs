//! KB680 and KB682. Many small banks share three validators, whose response times follow from the work
//! that those banks cause. So a client that answers slowness with more work sustains it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use delmora_client::failover::timing::POLL_TIMEOUT;
use delmora_client::failover::*;
use delmora_types::Slot;
use delmora_types::api::FlowState;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::{SLOT_MS, build_proof_response, build_seal_schedule, create_failover};

const BANK_COUNT: usize = 150;
const VALIDATOR_COUNT: usize = 3;
const SLOT_INTERVAL: Duration = Duration::from_millis(SLOT_MS);
const MEAN_ARRIVAL_INTERVAL: Duration = Duration::from_millis(250);
/// The processor time to read a request, or to write a response. The healthy load takes about 70% of it.
const MESSAGE_COST: Duration = Duration::from_micros(900);
const TRANSFERS_PER_MESSAGE_COST: u32 = 20;
const MESSAGES_PER_HANDSHAKE: u32 = 10;
const FAULT_START: Time = Time::from_secs(5);
const RECOVERY_LIMIT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Halt,
    /// Other work leaves the validators one part in this many of their processor time.
    Overload(u32),
    /// From its start on, each arrival of bank 0 has this many transfers.
    LargeBank(usize),
}

#[derive(Clone, Copy)]
struct Caller {
    bank: usize,
    id: RequestId,
    validator: usize,
}

enum Event {
    Arrival(usize),
    Wake(usize),
    Slot,
    Admission(Caller, Request),
    Response(Caller, Response),
}

struct Bank {
    failover: Failover,
    wake_at: Time,
    is_connected: [bool; VALIDATOR_COUNT],
    submission_times: HashMap<TransferId, Time>,
    applied_slots: HashMap<TransferId, Slot>,
}

struct Model {
    now: Time,
    random: StdRng,
    fault: Fault,
    fault_end: Time,
    events: BTreeMap<(Time, u64), Event>,
    event_count: u64,
    banks: Vec<Bank>,
    /// When each validator has done its queued work.
    busy_until: [Time; VALIDATOR_COUNT],
    slot: Slot,
    /// The admitted requests that wait for a slot, with the time of their admission.
    open_requests: Vec<(Caller, Request, Time)>,
    handshake_count: usize,
    max_open_count: usize,
    /// When the last transfer that took over 1.5 s ended.
    last_late_at: Time,
}

impl Model {
    fn run(seed: u64, fault: Fault, duration: Duration) -> Self {
        let create_bank = |bank| {
            let mut failover = create_failover(vec!["a".into(); VALIDATOR_COUNT]);
            failover.set_jitter_seed(seed << 32 | bank as u64);
            Bank {
                failover,
                wake_at: Time::MAX,
                is_connected: [true; VALIDATOR_COUNT],
                submission_times: HashMap::new(),
                applied_slots: HashMap::new(),
            }
        };
        let mut model = Self {
            now: Time::ZERO,
            random: StdRng::seed_from_u64(seed),
            fault,
            fault_end: FAULT_START + duration,
            events: BTreeMap::new(),
            event_count: 0,
            banks: (0..BANK_COUNT).map(create_bank).collect(),
            busy_until: [Time::ZERO; VALIDATOR_COUNT],
            slot: Slot(0),
            open_requests: Vec::new(),
            handshake_count: 0,
            max_open_count: 0,
            last_late_at: Time::ZERO,
        };
        model.schedule_event(SLOT_INTERVAL, Event::Slot);
        for bank in 0..BANK_COUNT {
            let start = (2 * Duration::from_secs(1)).mul_f64(model.random.random());
            model.schedule_event(start, Event::Arrival(bank));
        }
        while model.now < model.fault_end + 2 * RECOVERY_LIMIT {
            let ((now, _), event) = model.events.pop_first().unwrap();
            model.now = now;
            model.handle_event(event);
        }
        model
    }

    fn schedule_event(&mut self, time: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn get_active_fault(&self, time: Time) -> Option<Fault> {
        ((FAULT_START..self.fault_end).contains(&time)).then_some(self.fault)
    }

    /// Queues the work of `message_count` messages and of the transfers of `request`, and returns when it is done.
    fn queue_work(&mut self, validator: usize, message_count: u32, request: &Request) -> Time {
        let transfer_count = match request {
            Request::Submit(ids) => ids.len() as u32,
            _ => 0,
        };
        let cost = MESSAGE_COST * message_count
            + MESSAGE_COST * transfer_count / TRANSFERS_PER_MESSAGE_COST;
        let start = self.busy_until[validator].max(self.now);
        self.busy_until[validator] = match self.get_active_fault(start) {
            Some(Fault::Overload(divisor)) => start + cost * divisor,
            _ => start + cost,
        };
        self.busy_until[validator]
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Arrival(index) => {
                let transfer_count = match self.fault {
                    Fault::LargeBank(count) if index == 0 && now >= FAULT_START => count,
                    _ => 1,
                };
                let bank = &mut self.banks[index];
                for _ in 0..transfer_count {
                    let id = bank.failover.add_transfer(now, 200);
                    bank.submission_times.insert(id, now);
                }
                let factor = -(1.0 - self.random.random::<f64>()).ln();
                let next_at = now + MEAN_ARRIVAL_INTERVAL.mul_f64(factor);
                self.schedule_event(next_at, Event::Arrival(index));
                self.poll_bank(index);
            }
            Event::Wake(index) if self.banks[index].wake_at == now => {
                self.banks[index].wake_at = Time::MAX;
                self.poll_bank(index);
            }
            Event::Wake(_) => {}
            Event::Slot => {
                self.schedule_event(now + SLOT_INTERVAL, Event::Slot);
                if !matches!(self.get_active_fault(now), Some(Fault::Halt)) {
                    self.slot = self.slot.next();
                }
                self.max_open_count = self.max_open_count.max(self.open_requests.len());
                for (caller, request, admitted_at) in std::mem::take(&mut self.open_requests) {
                    self.serve_request(caller, request, admitted_at);
                }
            }
            Event::Admission(caller, request) => {
                if let Request::Submit(ids) = &request {
                    for id in ids {
                        let applied_slots = &mut self.banks[caller.bank].applied_slots;
                        applied_slots.entry(*id).or_insert(self.slot.next().next());
                    }
                }
                self.serve_request(caller, request, now);
            }
            Event::Response(caller, response) => {
                let bank = &mut self.banks[caller.bank];
                let flow_state = FlowState {
                    window_bytes: Some(1 << 20),
                    ..FlowState::default()
                };
                bank.failover.record_flow_state(now, caller.id, flow_state);
                for (_, id) in bank.failover.handle_response(now, caller.id, Ok(response)) {
                    if now - bank.submission_times.remove(&id).unwrap() > 6 * SLOT_INTERVAL {
                        self.last_late_at = now;
                    }
                }
                self.poll_bank(caller.bank);
            }
        }
    }

    fn serve_request(&mut self, caller: Caller, request: Request, admitted_at: Time) {
        let wait = self.now - admitted_at;
        let response = match &request {
            Request::Status => Some(Response::Status(self.slot)),
            Request::Proof(slot) => build_proof_response(*slot, self.slot, wait),
            Request::Submit(ids) => {
                let build_answer = |id| match self.banks[caller.bank].applied_slots[id] {
                    slot if slot <= self.slot => Some(TransferResponse::Finalized(slot)),
                    _ => (wait >= POLL_TIMEOUT).then_some(TransferResponse::Pending),
                };
                let [admitted_at_ms, now_ms] =
                    [admitted_at, self.now].map(|time| time.as_millis() as u64);
                let answers = ids.iter().map(build_answer).collect::<Option<_>>();
                answers.map(|answers| Response::Submit {
                    answers,
                    seal_schedule: Some(build_seal_schedule(admitted_at_ms, now_ms)),
                    retry_after: None,
                })
            }
        };
        match response {
            Some(response) => {
                let done_at = self.queue_work(caller.validator, 1, &request);
                self.schedule_event(done_at, Event::Response(caller, response));
            }
            None => self.open_requests.push((caller, request, admitted_at)),
        }
    }

    fn poll_bank(&mut self, bank: usize) {
        let get_validator = |endpoint: EndpointIndex| (bank + endpoint) % VALIDATOR_COUNT;
        for action in self.banks[bank].failover.poll_actions(self.now) {
            match action {
                Action::Send {
                    id,
                    endpoint,
                    request,
                } => {
                    let is_connected = &mut self.banks[bank].is_connected[endpoint];
                    let is_new = !std::mem::replace(is_connected, true);
                    self.handshake_count += usize::from(is_new);
                    let message_count = 1 + MESSAGES_PER_HANDSHAKE * u32::from(is_new);
                    let validator = get_validator(endpoint);
                    let done_at = self.queue_work(validator, message_count, &request);
                    let caller = Caller {
                        bank,
                        id,
                        validator,
                    };
                    self.schedule_event(done_at, Event::Admission(caller, request));
                }
                Action::Disconnect(endpoint) => self.banks[bank].is_connected[endpoint] = false,
                Action::Abandon(_, reason) => panic!("a transfer was abandoned: {reason:?}"),
                Action::Cancel(_) | Action::SendPadding(..) => {}
            }
        }
        let wake_at = self.banks[bank].failover.get_wake_time();
        if wake_at < self.banks[bank].wake_at {
            self.banks[bank].wake_at = wake_at;
            self.schedule_event(wake_at, Event::Wake(bank));
        }
    }
}

fn assert_recovery(fault: Fault, duration_s: u64) {
    for seed in 0..3 {
        let model = Model::run(seed, fault, Duration::from_secs(duration_s));
        let recovery_time = model.last_late_at.saturating_sub(model.fault_end);
        let open_times = (model.banks.iter()).flat_map(|bank| bank.submission_times.values());
        let longest_wait = model.now - *open_times.min().unwrap();
        let figures = format!(
            "{fault:?} of {duration_s} s, seed {seed}: late transfers for {recovery_time:?} after it, \
             longest wait {longest_wait:?} at the end, {} handshakes, at most {} open requests",
            model.handshake_count, model.max_open_count
        );
        println!("{figures}");
        assert!(
            model.last_late_at > FAULT_START
                && recovery_time <= RECOVERY_LIMIT
                && longest_wait <= 6 * SLOT_INTERVAL
                && model.handshake_count == 0
                && model.max_open_count <= 25 * BANK_COUNT,
            "{figures}"
        );
    }
}

#[test]
fn shared_validators_recover_from_a_halt_under_load() {
    assert_recovery(Fault::Halt, 10);
    assert_recovery(Fault::Halt, 30);
}

#[test]
fn shared_validators_recover_from_an_overload_under_load() {
    assert_recovery(Fault::Overload(4), 10);
    assert_recovery(Fault::Overload(20), 10);
}

/// KB682 and KB413. The three validators have the processor time for this bank together, but it uses one at a time.
#[test]
#[should_panic = "the large bank stays behind"]
fn a_large_bank_keeps_up_on_validators_that_small_banks_share() {
    let model = Model::run(0, Fault::LargeBank(2000), Duration::ZERO);
    let oldest = model.banks[0].submission_times.values().min();
    let wait = model.now - *oldest.unwrap_or(&model.now);
    assert!(
        wait <= 6 * SLOT_INTERVAL,
        "the large bank stays behind: {wait:?}"
    );
}
