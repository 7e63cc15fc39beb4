//! The driver of one process: it feeds the core and performs its output, as the node runtime does.

use std::mem;
use std::rc::Rc;

use delmora_core::{Action, Input, LogEntry, Message, Now, Output, Record, Rejection};
use delmora_types::{CertifiedBlock, Slot, ValidatorIndex};
use rand::Rng;

use crate::cost;
use crate::lifecycle::append_entry;
use crate::node::{Arrival, Process, WalWrite};
use crate::packet::Packet;
use crate::queue::{NodeIndex, Task, Work};
use crate::scenario::START_WALL_MS;
use crate::trace::describe_record;
use crate::violation::require;
use crate::{Fault, Simulation, Verdict};

const MAX_ARCHIVE_SYNC_DELAY_MS: u64 = 1_500;
const FULL_DISK_RETRY_MS: u64 = 100;
const MAX_OVERDUE_POLL_COUNT: u32 = 100;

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
    fn schedule_work(&mut self, node: NodeIndex, delay_ms: u64, work: Work) {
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

    fn draw_local_delay_ms(&mut self) -> u64 {
        self.random
            .random_range(0..=self.scenario.max_local_delay_ms)
    }

    fn draw_disk_delay_ms(&mut self, node: NodeIndex) -> u64 {
        let (validator, local_delay_ms) = (self.nodes[node].validator, self.draw_local_delay_ms());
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
            let delay_ms = self.draw_local_delay_ms() / 4;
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
            Work::CompleteWalWrite => self.complete_wal_write(node)?,
            Work::ExecuteBlocks => self.execute_blocks(node)?,
            Work::SyncArchive => {
                process.is_archive_sync_scheduled = false;
                self.sync_archive(node);
            }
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
        self.nodes[node].processor.close_frames();
        for arrival in self.take_due_arrivals(node, now.monotonic_ms) {
            match arrival {
                Arrival::Message(sender, packet) => {
                    cost_us += cost::get_message_us(
                        packet.byte_count,
                        self.nodes[node].processor.add_frame(sender),
                    );
                    packets.push((sender, packet));
                }
                Arrival::Input(input) => {
                    self.handle_messages(node, now, &mut packets)?;
                    let process = self.get_running_process(node);
                    if let Input::Executed(link) = &*input {
                        process.executed = link.slot;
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
        self.perform_output(node, output)?;
        self.serve_banks(node);
        self.run_behaviors(node, |behavior, actor| behavior.handle_step(actor));
        self.check_footprint(node)?;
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
        let process = self.get_running_process(node);
        let unverified = (packets.iter())
            .filter(|(_, packet)| packet.verified.get().is_none())
            .map(|(sender, packet)| (*sender, packet.message.clone()));
        let executed = process.executed;
        let mut results = process
            .ingress
            .verify(unverified.collect(), executed)
            .into_iter();
        for (sender, packet) in packets.drain(..) {
            let result = match packet.verified.get() {
                None => {
                    results
                        .next()
                        .expect("the ingress returns one result per message")
                        .1
                }
                Some(message)
                    if message
                        .get_slot_and_view()
                        .is_some_and(|(slot, _)| slot <= executed) =>
                {
                    Err(Rejection::Stale)
                }
                Some(message) => Ok(message.clone()),
            };
            match result {
                Ok(message) => {
                    if self.scenario.shares_verification && Rc::strong_count(&packet) > 1 {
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
            records,
            sync,
            prune_through,
            actions,
        } = output;
        if !records.is_empty() || sync.is_some() || prune_through.is_some() {
            let write = WalWrite {
                entries: records,
                sync,
                prune_through,
            };
            self.check_wal_write(node, &write)?;
            self.get_running_process(node).wal_writes.push_back(write);
            self.schedule_wal_write(node);
        }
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
                self.send_through_behaviors(node, &recipients, message);
            }
            Action::BanPeer {
                peer,
                duration_ms,
                cause,
            } => self.ban_peer(node, peer, duration_ms, cause)?,
            Action::RunJob(job) => {
                let start_us = self.meter.get_total_us();
                let result = job.compute_result(&*self.keyring.verifier);
                let delay_ms = if self.scenario.charges_costs {
                    self.nodes[node]
                        .processor
                        .run_background(self.queue.now_ms, self.meter.get_total_us() - start_us)
                } else {
                    self.draw_local_delay_ms()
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
                self.check_finalization(node, block, is_logged)?;
                let process = self.get_running_process(node);
                process.delivered = slot;
                process.has_unlogged_block |= !is_logged;
                let delay_ms = if is_logged {
                    self.draw_local_delay_ms()
                } else {
                    self.draw_disk_delay_ms(node)
                };
                self.schedule_work(node, execution_ms + delay_ms, Work::ExecuteBlocks);
            }
            Action::Repair(block) => {
                let slot = block.certificate.slot;
                require!(
                    slot <= self.nodes[node].disk.archive_tip,
                    Order,
                    "node {node} repairs unarchived slot {slot}"
                );
                self.chain.check_block(&self.keyring, block, u64::MAX)?;
                self.nodes[node].disk.damaged_slots.remove(&slot);
            }
            Action::ServeBlock { peer, slot } => self.serve_block(node, peer, slot)?,
            Action::ConfirmSubmission(id) => self.workload.confirm_submission(id),
            Action::PublishCheckpoint(checkpoint) => {
                self.record_chain_proof(node, checkpoint.slot);
                self.chain.check_checkpoint(&self.keyring, &checkpoint)?
            }
            Action::Speculate(block) => {
                if let Some(link) = self.chain.speculate_block(&block) {
                    let block_hash = block.get_block_hash();
                    // The CPU time is charged once, when the block is finalized.
                    let delay_ms =
                        cost::get_execution_us(&block) / 1_000 + self.draw_local_delay_ms();
                    let input = Input::Speculated { block_hash, link };
                    self.schedule_work(node, delay_ms, Work::DeliverInput(input.into()));
                }
            }
            Action::PublishExecutionCertificate(certificate) => {
                self.record_chain_proof(node, certificate.slot);
                self.chain.check_execution_certificate(&certificate)?
            }
            Action::CheckAssertion(_) => self.push_input(node, Input::AssertionChecked(None)),
            Action::FinishAttestations { .. } | Action::ObserveStage { .. } => {}
        }
        Ok(())
    }

    fn serve_block(&mut self, node: NodeIndex, peer: ValidatorIndex, slot: Slot) -> Verdict {
        let disk = &self.nodes[node].disk;
        let finalized = self
            .chain
            .get_block(slot)
            .filter(|_| slot <= disk.archive_tip);
        require!(
            finalized.is_some(),
            Order,
            "node {node} serves slot {slot}, which its archive does not hold"
        );
        match finalized.filter(|_| !disk.damaged_slots.contains(&slot)) {
            Some(finalized) => {
                let certified = CertifiedBlock {
                    block: finalized.block.clone(),
                    certificate: finalized.certificate.clone(),
                };
                self.send_through_behaviors(node, &[peer], Message::Finalized(certified));
            }
            None => self.push_input(node, Input::ArchiveDamaged(slot)),
        }
        Ok(())
    }

    fn schedule_wal_write(&mut self, node: NodeIndex) {
        let process = self.get_running_process(node);
        let needs_disk = process
            .wal_writes
            .iter()
            .any(|write| write.sync.is_some() || write.prune_through.is_some());
        if needs_disk && !mem::replace(&mut process.is_wal_write_scheduled, true) {
            let delay_ms = self.draw_disk_delay_ms(node)
                + if self.is_disk_full(node) {
                    FULL_DISK_RETRY_MS
                } else {
                    0
                };
            self.schedule_work(node, delay_ms, Work::CompleteWalWrite);
        }
    }

    /// Performs the pending writes through the last sync or prune request, with one fsync.
    /// Later records stay in memory, where a crash loses them.
    fn complete_wal_write(&mut self, node: NodeIndex) -> Verdict {
        self.nodes[node]
            .disk
            .file_system
            .set_full(self.is_disk_full(node));
        let uses_real_storage = self.scenario.uses_real_storage;
        let process = self.get_running_process(node);
        process.is_wal_write_scheduled = false;
        let last_index = process
            .wal_writes
            .iter()
            .rposition(|write| write.sync.is_some() || write.prune_through.is_some());
        let write_count = last_index.map_or(0, |index| index + 1);
        for write in process.wal_writes.iter_mut().take(write_count) {
            if uses_real_storage {
                write
                    .entries
                    .iter()
                    .for_each(|entry| append_entry(&mut process.wal, entry));
            }
            process.unsynced_entries.append(&mut write.entries);
        }
        let writes = process.wal_writes.iter().take(write_count);
        let sync = writes.clone().filter_map(|write| write.sync).max();
        let prune_through = writes.filter_map(|write| write.prune_through).max();
        if process
            .wal
            .sync()
            .and_then(|()| prune_through.map_or(Ok(()), |slot| process.wal.prune(slot.0)))
            .is_ok()
        {
            process.wal_writes.drain(..write_count);
            let entries = mem::take(&mut process.unsynced_entries);
            if !uses_real_storage {
                let shared_entries = &mut self.nodes[node].disk.shared_entries;
                shared_entries.extend_from_slice(&entries);
                if let Some(slot) = prune_through {
                    shared_entries.retain(|entry| entry.retain_through > slot);
                }
            }
            self.record_durable_entries(node, &entries)?;
            if entries
                .iter()
                .any(|entry| matches!(entry.record, Record::Rejoin(state) if state.is_state_lost))
            {
                self.history
                    .record_loss_detection(self.nodes[node].validator);
            }
            prune_through
                .into_iter()
                .for_each(|slot| self.nodes[node].disk.wal_contents.prune(slot));
            sync.into_iter()
                .for_each(|id| self.push_input(node, Input::Synced(id)));
        }
        self.schedule_wal_write(node);
        Ok(())
    }

    pub(crate) fn record_durable_entries(
        &mut self,
        node: NodeIndex,
        entries: &[LogEntry],
    ) -> Verdict {
        entries
            .iter()
            .for_each(|entry| self.nodes[node].disk.wal_contents.insert(entry));
        for entry in entries {
            if self.scenario.is_traced {
                self.trace(format_args!(
                    "v{node} on disk: {}",
                    describe_record(&entry.record)
                ));
            }
            if self.nodes[node].is_honest {
                self.history.check_record(
                    &self.keyring,
                    &self.committee,
                    self.nodes[node].validator,
                    &entry.record,
                )?;
            }
        }
        Ok(())
    }

    fn execute_blocks(&mut self, node: NodeIndex) -> Verdict {
        if self.is_disk_full(node) && self.get_running_process(node).has_unlogged_block {
            self.schedule_work(node, FULL_DISK_RETRY_MS, Work::ExecuteBlocks);
            return Ok(());
        }
        let process = self.get_running_process(node);
        let (delivered, has_unlogged_block) = (
            process.delivered,
            mem::take(&mut process.has_unlogged_block),
        );
        let previous_tip = mem::replace(&mut self.nodes[node].disk.archive_tip, delivered);
        for slot in previous_tip.0 + 1..=delivered.0 {
            self.push_input(node, Input::Executed(self.chain.get_link(Slot(slot))));
        }
        self.nodes[node].published = self.nodes[node].published.max(delivered);
        if has_unlogged_block {
            self.sync_archive(node);
        } else if previous_tip < delivered {
            self.schedule_archive_sync(node);
        }
        Ok(())
    }

    fn schedule_archive_sync(&mut self, node: NodeIndex) {
        if !mem::replace(
            &mut self.get_running_process(node).is_archive_sync_scheduled,
            true,
        ) {
            let delay_ms = self.random.random_range(1..=MAX_ARCHIVE_SYNC_DELAY_MS);
            self.schedule_work(node, delay_ms, Work::SyncArchive);
        }
    }

    fn sync_archive(&mut self, node: NodeIndex) {
        if self.is_disk_full(node) {
            return self.schedule_archive_sync(node);
        }
        let disk = &mut self.nodes[node].disk;
        let tip = disk.archive_tip;
        if mem::replace(&mut disk.archive_synced, tip) < tip {
            self.push_input(node, Input::Archived(tip));
            self.record_archive_progress(node);
        }
    }
}
