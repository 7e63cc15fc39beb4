//! Carries requests and responses between the banks and the validators' APIs. Link faults affect
//! only peers, so a bank reaches a validator that is cut off from them.

use std::mem;
use std::time::Duration;

use delmora_client::failover::timing::{POLL_TIMEOUT, PROOF_POLL_TIMEOUT};
use delmora_client::failover::{Action, Failure, Request, Response, TransferId};
use delmora_mempool::Run;
use delmora_types::api::Impairment;
use delmora_types::api::SealSchedule;
use delmora_types::{MemberId, Slot, ValidatorIndex};

use crate::api::{Admission, Api, ApiRequest, Caller, Condition, OpenRequest};
use crate::banks::BankTask;
use crate::queue::{NodeIndex, Task};
use crate::{Crash, Fault, Simulation, ValidatorSet, cost};

impl Simulation {
    fn schedule_bank_task(&mut self, delay_ms: u64, task: BankTask) {
        self.queue.schedule_after(delay_ms, Task::Bank(task.into()));
    }

    fn get_bank_delay_ms(&self, bank: usize, validator: ValidatorIndex) -> u64 {
        let ends = [self.banks.banks[bank].endpoints[0], validator];
        let [first, second] = ends.map(|validator| self.scenario.get_region(validator));
        self.network.region_delays_ms[first][second]
    }

    /// Counts the banks' transfers that have no receipt yet.
    pub fn count_open_transfers(&self) -> usize {
        self.banks
            .banks
            .iter()
            .map(|bank| bank.transfers.len())
            .sum()
    }

    pub(crate) fn perform_bank_task(&mut self, task: BankTask) {
        let now_ms = self.queue.now_ms;
        match task {
            BankTask::GenerateTransfers => {
                self.schedule_bank_task(1, BankTask::GenerateTransfers);
                if let Some(load) = self.scenario.bank_load.filter(|_| self.workload.is_running) {
                    let transfers = self.banks.generate_transfers(load, &self.keyring, now_ms);
                    for group in transfers.chunk_by(|left, right| left.0 == right.0) {
                        let bank = group[0].0;
                        self.poll_bank(bank);
                        if let Some(interval_ms) = load.resend_after_ms {
                            for endpoint in 1..self.banks.banks[bank].endpoints.len() {
                                let ids = group.iter().map(|(_, id)| *id).collect();
                                self.schedule_bank_task(
                                    endpoint as u64 * interval_ms,
                                    BankTask::Resend {
                                        bank,
                                        ids,
                                        endpoint,
                                    },
                                );
                            }
                        }
                    }
                }
            }
            BankTask::Resend {
                bank,
                ids,
                endpoint,
            } => self.resend_transfers(bank, &ids, endpoint),
            BankTask::FireTimer(bank) if self.banks.banks[bank].timer_ms == now_ms => {
                self.banks.banks[bank].timer_ms = u64::MAX;
                self.poll_bank(bank);
            }
            BankTask::FireTimer(_) => {}
            BankTask::DeliverRequest(validator, caller, request) => {
                let delay_ms = match &request {
                    ApiRequest::Submit(runs) => {
                        let processor = &mut self.nodes[validator.to_usize()].processor;
                        let api = &self.banks.apis[validator.to_usize()];
                        let transfer_count = runs.iter().map(Run::get_transfer_count).sum();
                        let admitted_count = api.count_unverified(runs);
                        let cost_us =
                            cost::get_admission_us(admitted_count, transfer_count - admitted_count);
                        processor.run_admission(
                            now_ms,
                            cost_us / self.scenario.cpu_cost_factor,
                            transfer_count,
                        )
                    }
                    _ => 0,
                };
                self.schedule_bank_task(
                    delay_ms,
                    BankTask::AdmitRequest(validator, caller, request),
                );
            }
            BankTask::AdmitRequest(validator, caller, request) => {
                match self.find_crash(validator) {
                    Some(Crash::Kill | Crash::Reboot) => {
                        self.send_response(validator, caller, Err(Failure::Unavailable))
                    }
                    Some(Crash::PowerLoss) => {}
                    None => {
                        self.banks.apis[validator.to_usize()]
                            .unread_requests
                            .push((caller, request));
                        self.serve_banks(validator.to_usize());
                    }
                }
            }
            BankTask::DeliverResponse(caller, result, flow_state) => {
                let (bank, now) = (
                    &mut self.banks.banks[caller.bank],
                    Duration::from_millis(now_ms),
                );
                if let Some(flow_state) = flow_state {
                    (bank.failover).record_flow_state(now, caller.request, flow_state);
                }
                for (_, id) in bank.failover.handle_response(now, caller.request, result) {
                    let (transfer, index) = bank
                        .transfers
                        .remove(&id)
                        .expect("a transfer is resolved once");
                    let (key, tip) = (transfer.as_ref().get_key(), self.chain.get_tip());
                    if self.chain.is_applied_through(key, tip) {
                        self.banks.log.record_receipt(index, now_ms);
                    }
                }
                self.poll_bank(caller.bank);
            }
        }
    }

    /// The bank awaits no response, and learns the results through its failover logic.
    fn resend_transfers(&mut self, bank: usize, ids: &[TransferId], endpoint: usize) {
        let bank = &self.banks.banks[bank];
        let validator = bank.endpoints[endpoint];
        let unresolved = ids.iter().filter_map(|id| bank.transfers.get(id));
        let transfers = Vec::from_iter(unresolved.map(|(transfer, _)| transfer.clone()));
        let is_ready = self
            .get_process(validator)
            .is_some_and(|process| process.replica.is_ready());
        if is_ready && !self.is_paused(validator.to_usize()) {
            self.admit_runs(validator, &Run::from_transfers(&transfers));
        }
    }

    fn admit_runs(&mut self, validator: ValidatorIndex, runs: &[Run]) -> Vec<Admission> {
        let api = &self.banks.apis[validator.to_usize()];
        let (admissions, runs) = api.admit_runs(&self.chain, runs, self.queue.now_ms);
        if !runs.is_empty() {
            self.submit_runs(validator, runs);
        }
        admissions
    }

    fn poll_bank(&mut self, index: usize) {
        let (now_ms, now) = (self.queue.now_ms, Duration::from_millis(self.queue.now_ms));
        let paused = (self.iter_faults()).fold(ValidatorSet::default(), |set, fault| match fault {
            Fault::Pause(validators) => set | *validators,
            _ => set,
        });
        let bank = &mut self.banks.banks[index];
        // A process that is not paused answers a probe at once, unless the request was lost.
        (bank.failover).check_connections(now, |endpoint, _| {
            !paused.contains(bank.endpoints[endpoint])
        });
        for action in bank.failover.poll_actions(now) {
            let Action::Send {
                id,
                endpoint,
                request,
            } = action
            else {
                continue;
            };
            let bank = &mut self.banks.banks[index];
            let request = match request {
                Request::Submit(ids) => {
                    bank.bundle_unsent(&self.keyring, &ids);
                    let transfers = ids.iter().map(|id| bank.transfers[id].0.clone());
                    ApiRequest::Submit(Run::from_transfers(&Vec::from_iter(transfers)))
                }
                Request::Status => ApiRequest::Status,
                Request::Proof(slot) => ApiRequest::Proof(slot),
            };
            let (validator, caller) = (
                bank.endpoints[endpoint],
                Caller {
                    bank: index,
                    request: id,
                    needs_impairment_response: matches!(request, ApiRequest::Submit(_))
                        && bank.failover.needs_impairment_response(endpoint),
                },
            );
            self.schedule_bank_task(
                self.get_bank_delay_ms(index, validator),
                BankTask::DeliverRequest(validator, caller, request),
            );
        }
        let bank = &mut self.banks.banks[index];
        let wake_ms = u64::try_from(bank.failover.get_wake_time().as_nanos().div_ceil(1_000_000))
            .unwrap_or(u64::MAX);
        if wake_ms < bank.timer_ms {
            bank.timer_ms = wake_ms.max(now_ms);
            self.schedule_bank_task(wake_ms.saturating_sub(now_ms), BankTask::FireTimer(index));
        }
    }

    fn send_response(
        &mut self,
        validator: ValidatorIndex,
        caller: Caller,
        result: Result<Response, Failure>,
    ) {
        let api = &self.banks.apis[validator.to_usize()];
        let flow_state = matches!(result, Ok(Response::Submit { .. } | Response::Status(_)))
            .then(|| api.get_flow_state(MemberId(caller.bank as u32)));
        self.schedule_bank_task(
            self.get_bank_delay_ms(caller.bank, validator),
            BankTask::DeliverResponse(caller, result, flow_state),
        );
    }

    fn has_api(&self, node: NodeIndex) -> bool {
        self.scenario.bank_load.is_some() && node < self.scenario.validator_count
    }

    /// Gives a starting process a new API, with the runs that its core has `restored`.
    pub(crate) fn start_api(&mut self, node: NodeIndex, restored: &[Run]) {
        if node < self.scenario.validator_count {
            let tip = self.get_running_process(node).executed;
            let api = Api::new(self.chain.get_state(tip));
            for run in restored {
                // Without banks no block is resolved, so the run would never leave the table.
                let pending = run.select_all().filter(|_| self.has_api(node));
                api.charge_run(&self.chain, run, pending, self.queue.now_ms);
            }
            self.banks.apis[node] = api;
        }
    }

    pub(crate) fn set_api_impairment(&mut self, node: NodeIndex, impairment: Option<Impairment>) {
        if self.has_api(node) {
            self.banks.apis[node].set_impairment(impairment);
        }
    }

    pub(crate) fn record_chain_proof(&mut self, node: NodeIndex, slot: Slot) {
        if self.has_api(node) {
            self.banks.apis[node].record_proof(slot);
        }
    }

    /// Runs the API of a running process: publishes new slots, reads requests and responds.
    pub(crate) fn serve_banks(&mut self, node: NodeIndex) {
        if !self.has_api(node) || self.is_paused(node) {
            return;
        }
        let validator = self.nodes[node].validator;
        let (now_ms, executed) = (self.queue.now_ms, self.get_running_process(node).executed);
        let proved =
            self.banks.apis[node].take_proved_slot(executed, self.scenario.parameters.window);
        if proved > self.banks.apis[node].published {
            self.banks.apis[node].publish_through(&self.chain, proved, now_ms);
            self.banks.publications[node].push((now_ms, proved));
        }
        for (caller, request) in mem::take(&mut self.banks.apis[node].unread_requests) {
            self.read_request(node, caller, request);
        }
        let replica = &self.nodes[node]
            .process
            .as_ref()
            .expect("the process is running")
            .replica;
        let list_seal_times_ms = || {
            replica
                .iter_seal_times_ms()
                .take(SealSchedule::MAX_SEAL_COUNT)
                .collect()
        };
        for (caller, response) in self.banks.apis[node].take_responses(now_ms, list_seal_times_ms) {
            self.send_response(validator, caller, Ok(response));
        }
    }

    fn read_request(&mut self, node: NodeIndex, caller: Caller, request: ApiRequest) {
        let validator = self.nodes[node].validator;
        if !self.get_running_process(node).replica.is_ready() {
            return self.send_response(validator, caller, Err(Failure::Unavailable));
        }
        let (condition, timeout) = match request {
            ApiRequest::Status => {
                let response = Response::Status(self.banks.apis[node].published);
                return self.send_response(validator, caller, Ok(response));
            }
            ApiRequest::Proof(slot) => (Condition::Proof(slot), PROOF_POLL_TIMEOUT),
            ApiRequest::Submit(runs) => {
                let admissions = self.admit_runs(validator, &runs);
                let admitted_at_ms = self.read_clocks(node, 0).wall_ms;
                (
                    Condition::Results {
                        admissions,
                        admitted_at_ms,
                    },
                    POLL_TIMEOUT,
                )
            }
        };
        let deadline_ms = self.queue.now_ms + timeout.as_millis() as u64;
        self.banks.apis[node].add_request(OpenRequest {
            caller,
            condition,
            deadline_ms,
        });
    }
}
