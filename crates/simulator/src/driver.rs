//! The driver of one process: it feeds the core and performs its output, as the node runtime does.

use std::mem;
use std::rc::Rc;

use delmora_core::{Action, Input, Now, Output, StopReason};
use delmora_persistence::{LedgerTask, WalGroup};
use delmora_types::ValidatorIndex;
use rand::Rng;

use crate::cost;
use crate::node::{Arrival, Process};
use crate::packet::Packet;
use crate::queue::{NodeIndex, Task, Work};
use crate::scenario::START_WALL_MS;
use crate::violation::require;
use crate::{Fault, Simulation, Verdict};

const MAX_OVERDUE_POLL_COUNT: u32 = 100;
/// See [`crate::Scenario::feigns_overloads`].
const FEIGNED_OVERLOAD_MS: u64 = 1_700;

impl Simulation {
    pub(crate) fn get_running_process(&mut self, node: NodeIndex) -> &mut Process {
        self.nodes[node]
            .process
            .as_mut()
            .expect("work runs only in its own incarnation")
    }

    pub(crate) fn read_clocks(&self, node: NodeIndex, monotonic_offset_ms: i64) -> Now {
        let node = &self.nodes[node];
        let wall_offset_ms =
            self.iter_faults()
                .fold(node.clock_skew_ms, |sum_ms, fault| match fault {
                    Fault::ClockStep {
                        validators,
                        offset_ms,
                    } if validators.contains(node.validator) => sum_ms + offset_ms,
                    _ => sum_ms,
                });
        Now {
            monotonic_ms: self.queue.now_ms.saturating_add_signed(monotonic_offset_ms),
            wall_ms: (START_WALL_MS + self.queue.now_ms).saturating_add_signed(wall_offset_ms),
        }
    }

    /// Except for a timer, `delay_ms` counts from the end of the CPU time of the current step.
    pub(crate) fn schedule_work(&mut self, node: NodeIndex, delay_ms: u64, work: Work) {
        let step_delay_ms = match work {
            Work::FireTimer => 0,
            _ => self.nodes[node]
                .processor
                .get_step_delay_ms(self.queue.now_ms),
        };
        self.queue.schedule_after(
            step_delay_ms + delay_ms,
            Task::Local {
                node,
                incarnation: self.nodes[node].incarnation,
                work,
            },
        );
    }

    pub(crate) fn sample_local_delay_ms(&mut self) -> u64 {
        self.random
            .random_range(0..=self.scenario.max_local_delay_ms)
    }

    pub(crate) fn sample_disk_delay_ms(&mut self, node: NodeIndex) -> u64 {
        let (validator, local_delay_ms) =
            (self.nodes[node].validator, self.sample_local_delay_ms());
        self.iter_faults()
            .fold(local_delay_ms, |sum_ms, fault| match fault {
                Fault::SlowDisk {
                    validators,
                    delay_ms,
                } if validators.contains(validator) => sum_ms + delay_ms,
                _ => sum_ms,
            })
    }

    pub(crate) fn push_input(&mut self, node: NodeIndex, input: Input) {
        self.push_arrival(node, Arrival::Input(input.into()));
    }

    pub(crate) fn push_arrival(&mut self, node: NodeIndex, arrival: Arrival) {
        if let Some(process) = &mut self.nodes[node].process {
            process.inbox.push(arrival);
            self.resume_process(node);
        }
    }

    /// Schedules a step. Inputs that arrive before it form one group.
    pub(crate) fn resume_process(&mut self, node: NodeIndex) {
        if !mem::replace(&mut self.get_running_process(node).is_inbox_scheduled, true) {
            let delay_ms = self.sample_local_delay_ms() / 4;
            self.schedule_work(node, delay_ms, Work::HandleInbox);
        }
    }

    pub(crate) fn perform_work(&mut self, node: NodeIndex, work: Work) -> Verdict {
        let now_ms = self.queue.now_ms;
        let process = self.get_running_process(node);
        match work {
            Work::HandleInbox => {
                process.is_inbox_scheduled = false;
                self.step_process(node)?;
            }
            Work::FireTimer if process.timer_ms == Some(now_ms) => {
                process.timer_ms = None;
                self.step_process(node)?;
            }
            Work::FireTimer => {}
            Work::DeliverInput(input) => self.push_input(node, *input),
            Work::SendMessage(peer, message) => {
                self.check_message_size(node, &message)?;
                self.send_through_behaviors(node, &[peer], *message)
            }
            Work::FinishRestoration(restoration) => self.finish_restoration(node, &restoration)?,
            Work::CompleteWalWrite => self.complete_wal_write(node)?,
            Work::RunLedgerTasks { is_retry } => self.run_ledger_tasks(node, is_retry)?,
            Work::RunBackgroundStep(task) => self.run_background_step(node, task)?,
        }
        Ok(())
    }

    fn step_process(&mut self, node: NodeIndex) -> Verdict {
        if self.is_paused(node) {
            return Ok(());
        }
        self.summary.step_count += 1;
        let monotonic_offset_ms = self.get_running_process(node).monotonic_offset_ms;
        let now = self.read_clocks(node, monotonic_offset_ms);
        let (mut packets, start_us) = (Vec::new(), self.meter.get_total_us());
        let mut cost_us = cost::STEP_US;
        if let Some(busy_percent) = self.nodes[node]
            .processor
            .poll_busy_percent(self.queue.now_ms)
        {
            let turn = self.queue.now_ms / FEIGNED_OVERLOAD_MS + node as u64;
            let is_feigned = self.scenario.feigns_overloads && turn.is_multiple_of(3);
            let input = Input::LoadMeasured(if is_feigned { 100 } else { busy_percent });
            self.get_running_process(node)
                .replica
                .handle_input(now, input);
        }
        self.nodes[node].processor.close_frames();
        for arrival in self.take_due_arrivals(node, now.monotonic_ms) {
            match arrival {
                Arrival::Message(sender, packet) => {
                    if !self.scenario.has_own_queue(&packet.message) {
                        let frame_count = self.nodes[node].processor.add_frame(sender);
                        cost_us += cost::get_message_us(packet.byte_count, frame_count);
                    }
                    packets.push((sender, packet));
                }
                Arrival::Input(input) => {
                    self.handle_messages(node, now, &mut packets)?;
                    let process = self.get_running_process(node);
                    match &*input {
                        Input::Executed(finalized, _) => process.executed = finalized.link.slot,
                        Input::StateInstalled(state) => process.executed = state.get_link().slot,
                        _ => {}
                    }
                    process.replica.handle_input(now, *input);
                }
            }
        }
        self.handle_messages(node, now, &mut packets)?;
        let output = self.get_running_process(node).replica.poll_output(now);
        let processor = &mut self.nodes[node].processor;
        processor.run_foreground(
            self.queue.now_ms * 1_000,
            cost_us + self.meter.get_total_us() - start_us,
        );
        processor.close_frames();
        self.apply_membership(node);
        self.perform_output(node, output)?;
        self.serve_banks(node);
        self.run_behaviors(node, |behavior, actor| behavior.handle_step(actor));
        self.check_footprint(node)?;
        self.check_readiness(node)?;
        self.schedule_timer(node, now)
    }

    fn handle_messages(
        &mut self,
        node: NodeIndex,
        now: Now,
        packets: &mut Vec<(ValidatorIndex, Rc<Packet>)>,
    ) -> Verdict {
        if packets.is_empty() {
            return Ok(());
        }
        let window = self.scenario.parameters.window;
        let process = self.get_running_process(node);
        // All validators know the same configuration for a slot of their window. Any other result
        // depends on the recipient's progress, so it is not shared.
        let open_slots = process.executed.next()..=process.executed + window;
        let is_shareable = |packet: &Packet| {
            (packet.message.get_slot_and_view()).is_some_and(|(slot, _)| open_slots.contains(&slot))
        };
        let shared = Vec::from_iter((packets.iter()).map(|(_, packet)| {
            packet
                .verified
                .get()
                .filter(|_| is_shareable(packet))
                .cloned()
        }));
        let unverified = (packets.iter().zip(&shared))
            .filter(|(_, shared)| shared.is_none())
            .map(|((sender, packet), _)| (*sender, packet.message.clone()));
        let mut results = process
            .ingress
            .verify(unverified.collect(), process.replica.get_membership())
            .into_iter();
        for ((sender, packet), shared) in packets.drain(..).zip(shared) {
            let result = match shared {
                Some(message) => Ok(message),
                None => {
                    results
                        .next()
                        .expect("the ingress returns one result per message")
                        .1
                }
            };
            match result {
                Ok(message) => {
                    if self.scenario.shares_verification
                        && Rc::strong_count(&packet) > 1
                        && is_shareable(&packet)
                    {
                        packet.verified.get_or_init(|| message.clone());
                    }
                    self.run_behaviors(node, |behavior, actor| {
                        behavior.observe_message(actor, sender, &message)
                    });
                    self.get_running_process(node)
                        .replica
                        .handle_input(now, Input::Message(sender, message));
                }
                Err(rejection) if !rejection.is_misbehavior() => {}
                Err(rejection) => {
                    let is_byzantine =
                        !self.nodes[sender.to_usize()].is_honest || !self.nodes[node].is_honest;
                    require!(
                        is_byzantine,
                        WellFormedMessage,
                        "node {node} refused honest validator {sender}: {rejection}"
                    );
                    self.summary.count_injection((&rejection).into());
                    self.get_running_process(node)
                        .replica
                        .handle_input(now, Input::Misbehaved(sender, rejection));
                }
            }
        }
        Ok(())
    }

    fn schedule_timer(&mut self, node: NodeIndex, now: Now) -> Verdict {
        let now_ms = self.queue.now_ms;
        let process = self.get_running_process(node);
        let delay_ms = process
            .get_next_deadline_ms()
            .saturating_sub(now.monotonic_ms)
            .min(u32::MAX.into());
        process.overdue_poll_count = if delay_ms == 0 {
            process.overdue_poll_count + 1
        } else {
            0
        };
        require!(
            process.overdue_poll_count < MAX_OVERDUE_POLL_COUNT,
            BoundedState,
            "node {node} polls in a busy loop"
        );
        if process
            .timer_ms
            .is_none_or(|timer_ms| now_ms + delay_ms < timer_ms)
        {
            process.timer_ms = Some(now_ms + delay_ms);
            self.schedule_work(node, delay_ms, Work::FireTimer);
        }
        Ok(())
    }

    fn perform_output(&mut self, node: NodeIndex, output: Output) -> Verdict {
        let Output {
            runtime_record,
            records,
            sync,
            prune_through,
            actions,
        } = output;
        if runtime_record.is_some() {
            self.nodes[node].runtime_record = runtime_record;
        }
        self.submit_wal_group(node, WalGroup::new(records, sync, prune_through))?;
        actions
            .into_iter()
            .try_for_each(|action| self.perform_action(node, action))
    }

    fn perform_action(&mut self, node: NodeIndex, action: Action) -> Verdict {
        match action {
            Action::Send {
                recipients,
                message,
            } => {
                self.check_sent_message(node, &recipients, &message)?;
                let limits = &self.get_running_process(node).peer_limits;
                limits.reply_credits.record_message(&recipients, &message);
                self.send_through_behaviors(node, &recipients, message);
            }
            Action::BanPeer {
                peer,
                duration_ms,
                cause,
            } => self.ban_peer(node, peer, duration_ms, cause)?,
            Action::RunJob(job) => {
                let start_us = self.meter.get_total_us();
                let result = job.compute_result();
                let delay_ms = if self.scenario.charges_costs {
                    self.nodes[node]
                        .processor
                        .run_background(self.queue.now_ms, self.meter.get_total_us() - start_us)
                } else {
                    self.sample_local_delay_ms()
                };
                self.schedule_work(
                    node,
                    delay_ms,
                    Work::DeliverInput(Input::JobDone(result).into()),
                );
            }
            Action::Finalize { block, is_logged } => {
                let slot = block.certificate.slot;
                self.trace(format_args!(
                    "v{node} finalizes slot={slot} view={} is_logged={is_logged}",
                    block.certificate.view
                ));
                let execution_ms = self.nodes[node]
                    .processor
                    .run_background(self.queue.now_ms, cost::get_execution_us(&block.block));
                self.check_finalization(node, block.clone(), is_logged)?;
                self.get_running_process(node).delivered = slot;
                let delay_ms = if is_logged {
                    self.sample_local_delay_ms()
                } else {
                    self.sample_disk_delay_ms(node)
                };
                self.submit_ledger_task(
                    node,
                    execution_ms + delay_ms,
                    LedgerTask::Finalize { block, is_logged },
                );
            }
            Action::StoreProof(number, proof) => {
                self.check_stored_proof(node, &proof)?;
                self.submit_ledger_task(node, 0, LedgerTask::StoreProof(number, proof))
            }
            Action::Stop(reason) => require!(
                matches!(reason, StopReason::UnsupportedVersion { .. }),
                Liveness,
                "node {node} stops: {reason}"
            ),
            Action::InstallState(verified) => self.install_state(node, verified)?,
            Action::Restore(restoration) => self.start_restoration(node, restoration)?,
            Action::ServeHistory { peer, request } => self.serve_history(node, peer, request),
            Action::ConfirmSubmission(id) => self.workload.confirm_submission(id),
            Action::PublishCheckpoint(checkpoint) => {
                self.record_chain_proof(node, checkpoint.slot);
                self.chain.check_checkpoint(&checkpoint)?;
                self.get_running_process(node).checkpoint = Some(checkpoint);
            }
            Action::Speculate(block) => {
                // The CPU time is charged once, when the block is finalized.
                let delay_ms =
                    cost::get_execution_us(&block) / 1_000 + self.sample_local_delay_ms();
                self.submit_ledger_task(node, delay_ms, LedgerTask::Speculate(block));
            }
            Action::PublishExecutionCertificate(certificate) => {
                self.record_chain_proof(node, certificate.slot);
                self.chain.check_execution_certificate(&certificate)?
            }
            Action::CheckAssertion(scope, assertion) => {
                self.check_assertion(node, scope, &assertion)?
            }
            Action::ReportImpairment(impairment) => {
                self.trace(format_args!("v{node} reports {impairment:?}"));
                self.set_api_impairment(node, impairment);
            }
            Action::ObserveStage {
                stage, duration_ms, ..
            } if self.nodes[node].is_honest => {
                let region = self.scenario.get_region(self.nodes[node].validator);
                (self.stage_times).record_duration(stage, region, duration_ms);
            }
            Action::FinishAttestations { .. } | Action::ObserveStage { .. } => {}
        }
        Ok(())
    }
}
