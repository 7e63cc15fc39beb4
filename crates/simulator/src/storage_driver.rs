//! Schedules the storage steps of one process, which the node runs on its threads.

use std::mem;
use std::time::Duration;

use delmora_core::{Input, LogEntry, Record};
use delmora_persistence::{BlockStore, Finalizer, LedgerTask, WalGroup};
use delmora_storage::{BackgroundTask, LedgerReader};
use rand::Rng;
use strum::VariantArray;

use crate::model_ledger::ModelLedger;
use crate::queue::{NodeIndex, Work};
use crate::trace::describe_record;
use crate::violation::require;
use crate::{Simulation, Verdict};

/// A background step follows the last one after up to twice its mean interval.
const MEAN_SYNC_INTERVAL: Duration = Duration::from_millis(750);
const DISK_RETRY_MS: u64 = 100;

impl Simulation {
    /// Returns `None` unless the process runs, with real storage.
    pub(crate) fn get_ledger_reader(&self, node: NodeIndex) -> Option<LedgerReader> {
        Some(
            self.nodes[node]
                .process
                .as_ref()?
                .files
                .as_ref()?
                .ledger
                .get_reader(),
        )
    }

    pub(crate) fn submit_wal_group(&mut self, node: NodeIndex, group: WalGroup) -> Verdict {
        self.check_wal_write(node, &group)?;
        for entry in &group.records {
            if let Record::Submitted(runs) = &entry.record {
                let byte_count: usize = runs.iter().map(|run| run.as_bytes().len()).sum();
                require!(
                    byte_count <= 1 << 20,
                    BoundedState,
                    "node {node} logs {byte_count} bytes of transfers in one record"
                );
            }
        }
        self.get_running_process(node).wal_group.append_group(group);
        self.schedule_wal_write(node);
        Ok(())
    }

    fn schedule_wal_write(&mut self, node: NodeIndex) {
        let process = self.get_running_process(node);
        if process.wal_group.is_due() && !mem::replace(&mut process.is_wal_write_scheduled, true) {
            let delay_ms = self.sample_disk_delay_ms(node);
            self.schedule_work(node, delay_ms, Work::CompleteWalWrite);
        }
    }

    pub(crate) fn complete_wal_write(&mut self, node: NodeIndex) -> Verdict {
        let is_full = self.is_disk_full(node);
        let process = self.get_running_process(node);
        let Some(group) = process.write_wal_group(is_full) else {
            let delay_ms = DISK_RETRY_MS + self.sample_disk_delay_ms(node);
            self.schedule_work(node, delay_ms, Work::CompleteWalWrite);
            return Ok(());
        };
        process.is_wal_write_scheduled = false;
        self.record_durable_entries(node, &group.records)?;
        if (group.records.iter())
            .any(|entry| matches!(entry.record, Record::Rejoin(state) if state.is_state_lost))
            && self.nodes[node].overridden_slot != Some(self.chain.get_tip())
        {
            self.history
                .record_loss_detection(self.nodes[node].validator);
        }
        let disk = &mut self.nodes[node].disk;
        if !self.scenario.uses_real_storage {
            for mut entry in group.records {
                if let Record::Submitted(runs) = &mut entry.record {
                    runs.iter_mut().for_each(|run| *run = run.to_uncharged());
                }
                disk.shared_entries.push(entry);
            }
        }
        if let Some(slot) = group.prune_through {
            disk.shared_entries
                .retain(|entry| entry.retain_through > slot);
            disk.wal_contents.prune(slot);
        }
        group
            .sync
            .into_iter()
            .for_each(|id| self.push_input(node, Input::Synced(id)));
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
                    &self.chain,
                    self.nodes[node].validator,
                    &entry.record,
                )?;
            }
        }
        Ok(())
    }

    /// Queues `task`, whose result is due after `delay_ms`.
    pub(crate) fn submit_ledger_task(&mut self, node: NodeIndex, delay_ms: u64, task: LedgerTask) {
        // A wake-up runs every task of the finalizer, so synced blocks would overtake their own cost.
        let is_delayed = self.scenario.charges_costs
            && matches!(
                task,
                LedgerTask::Finalize {
                    is_logged: false,
                    ..
                }
            );
        let due_ms = self.queue.now_ms + delay_ms;
        let process = self.get_running_process(node);
        match is_delayed || !process.delayed_ledger_tasks.is_empty() {
            true => process.delayed_ledger_tasks.push_back((due_ms, task)),
            false => process.finalizer.push_task(task),
        }
        self.schedule_work(node, delay_ms, Work::RunLedgerTasks { is_retry: false });
    }

    pub(crate) fn run_ledger_tasks(&mut self, node: NodeIndex, is_retry: bool) -> Verdict {
        let (now_ms, process) = (self.queue.now_ms, self.get_running_process(node));
        let tasks = &mut process.delayed_ledger_tasks;
        while let Some((_, task)) = tasks.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            process.finalizer.push_task(task);
        }
        if process.is_ledger_retry_scheduled && !is_retry {
            return Ok(());
        }
        let has_failed = self.access_ledger(node, |finalizer, store| {
            while finalizer.has_work() && finalizer.run_step(store).is_ok() {}
            finalizer.has_work()
        });
        self.get_running_process(node).is_ledger_retry_scheduled = has_failed;
        if has_failed {
            self.schedule_work(node, DISK_RETRY_MS, Work::RunLedgerTasks { is_retry: true });
        }
        self.publish_ledger_progress(node)
    }

    fn access_ledger<T>(
        &mut self,
        node: NodeIndex,
        access: impl FnOnce(&mut Finalizer, &mut dyn BlockStore) -> T,
    ) -> T {
        let (is_full, node) = (self.is_disk_full(node), &mut self.nodes[node]);
        let process = node
            .process
            .as_mut()
            .expect("work runs only in its own incarnation");
        let Some(files) = &mut process.files else {
            let mut model = ModelLedger {
                chain: &mut self.chain,
                disk: &mut node.disk,
                is_full,
            };
            return access(&mut process.finalizer, &mut model);
        };
        let result = access(&mut process.finalizer, &mut files.ledger);
        node.disk.observe_ledger(&files.ledger.get_reader());
        result
    }

    /// P1 and P6: each validator's own execution yields the reference chain.
    fn publish_ledger_progress(&mut self, node: NodeIndex) -> Verdict {
        let progress = self.access_ledger(node, |finalizer, store| finalizer.take_progress(store));
        for link in progress.blocks.iter().map(|finalized| finalized.link) {
            let expected = self.chain.get_link(link.slot);
            require!(
                link == expected,
                ExactlyOnce,
                "node {node} executes to {link:?} instead of {expected:?}"
            );
            self.nodes[node].published = self.nodes[node].published.max(link.slot);
        }
        for input in progress.inputs {
            if let Input::Archived(_) = input {
                self.record_archive_progress(node);
            }
            let has_new_gaps = matches!(input, Input::StateInstalled(_));
            self.push_input(node, input);
            if has_new_gaps {
                self.report_gaps(node);
            }
        }
        Ok(())
    }

    pub(crate) fn start_background_tasks(&mut self, node: NodeIndex) {
        let tasks = match self.scenario.uses_real_storage {
            true => BackgroundTask::VARIANTS,
            false => &[BackgroundTask::ArchiveSync],
        };
        tasks
            .iter()
            .for_each(|task| self.schedule_background_step(node, *task, false));
    }

    fn schedule_background_step(&mut self, node: NodeIndex, task: BackgroundTask, is_due: bool) {
        let delay_ms = match is_due {
            true => self.sample_local_delay_ms(),
            false => self
                .random
                .random_range(0..2 * task.get_interval(MEAN_SYNC_INTERVAL).as_millis() as u64),
        };
        self.schedule_work(node, 1 + delay_ms, Work::RunBackgroundStep(task));
    }

    pub(crate) fn run_background_step(&mut self, node: NodeIndex, task: BackgroundTask) -> Verdict {
        self.end_expired_read_outage(node);
        let result = match &self.get_running_process(node).files {
            Some(files) => files.ledger.run_step(task),
            None => self.access_ledger(node, |_, store| store.sync_archive().map(|_| false)),
        };
        if let Err(error) = &result {
            self.trace(format_args!("v{node} {task:?} fails: {error}"));
        }
        self.schedule_background_step(node, task, result.unwrap_or(false));
        self.track_verification(node);
        if task == BackgroundTask::ArchiveSync {
            self.check_damaged_archive(node)?;
            if let Some(files) = &self.get_running_process(node).files
                && files.ledger.is_eviction_requested()
                && let Err(error) = files.ledger.run_step(BackgroundTask::ArchiveEvict)
            {
                self.trace(format_args!("v{node} fails to evict: {error}"));
            }
            self.report_gaps(node);
        }
        if matches!(
            task,
            BackgroundTask::IndexMaintain
                | BackgroundTask::IndexRefill
                | BackgroundTask::IndexHistory
        ) {
            self.check_absences(node)?;
        }
        self.publish_ledger_progress(node)
    }
}
