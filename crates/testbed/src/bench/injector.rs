//! Applies a fault schedule to this machine's validators and records the actual times.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use delmora_types::print_diagnostic;
use nix::sys::signal::Signal;

use crate::clock::{get_unix_time_ms, sleep_until_unix_time};
use crate::history::{FaultInterval, Record, Recorder};
use crate::network::{Links, ProcessSet, ResourceHandle};
use crate::scenario::{Effect, ScheduledFault};

/// Faults may overlap: a validator or link recovers when the last fault that affects it ends.
pub(super) struct FaultInjector<'a> {
    processes: &'a mut ProcessSet,
    /// Without a link proxy, faults of links are skipped.
    links: Option<&'a mut Links>,
    schedule: &'a [ScheduledFault],
    recorder: &'a Recorder,
    /// The Unix time of each active fault's onset, by index in `schedule`.
    active: BTreeMap<usize, u64>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        processes: &'a mut ProcessSet,
        links: Option<&'a mut Links>,
        schedule: &'a [ScheduledFault],
        recorder: &'a Recorder,
    ) -> Self {
        Self {
            processes,
            links,
            schedule,
            recorder,
            active: BTreeMap::new(),
        }
    }

    pub fn list_resource_handles(&self) -> BTreeMap<usize, ResourceHandle> {
        self.processes
            .0
            .iter()
            .map(|(&index, process)| (index, process.resources.clone()))
            .collect()
    }

    fn list_local_validators(&self, fault: &ScheduledFault) -> Vec<usize> {
        fault
            .validators
            .iter()
            .copied()
            .filter(|index| self.processes.0.contains_key(index))
            .collect()
    }

    /// Starts and ends every fault at its time after `start_time_ms`.
    pub async fn run_schedule(&mut self, start_time_ms: u64) -> Result<()> {
        let mut events: Vec<(u64, usize)> = Vec::new();
        for (index, fault) in self.schedule.iter().enumerate() {
            if self.list_local_validators(fault).is_empty()
                || (self.links.is_none() && !fault.effect.is_process_fault())
            {
                continue;
            }
            events.extend(
                [Some(fault.start_ms), fault.end_ms]
                    .into_iter()
                    .flatten()
                    .map(|time_ms| (time_ms, index)),
            );
        }
        events.sort_unstable();
        for (offset_ms, index) in events {
            sleep_until_unix_time(start_time_ms + offset_ms).await;
            self.record_unexpected_exits();
            if self.active.contains_key(&index) {
                self.end_fault(index, Some(get_unix_time_ms()))?;
            } else {
                self.start_fault(index).await?;
            }
        }
        Ok(())
    }

    /// Ends the faults that have no scheduled end.
    pub fn remove_faults(&mut self) -> Result<()> {
        self.record_unexpected_exits();
        if let Some(links) = &self.links {
            let peaks = self
                .processes
                .0
                .values()
                .filter_map(|process| Some(process.resources.read_rss_bytes()?.1));
            self.recorder.append_record(Record::LocalStatistics {
                peak_rss_bytes: peaks.max().unwrap_or(0),
                proxy_late_percent: links.get_late_percent()?,
            });
        }
        self.recorder.append_record(Record::FaultsRemoved {
            time_ms: get_unix_time_ms(),
        });
        while let Some((&index, _)) = self.active.first_key_value() {
            self.end_fault(index, None)?;
        }
        Ok(())
    }

    /// Records the validators that have exited without a fault.
    pub fn record_unexpected_exits(&mut self) {
        for (validator, description) in self.processes.poll_exits() {
            self.recorder.append_record(Record::UnexpectedExit {
                validator,
                description,
            });
        }
    }

    async fn start_fault(&mut self, index: usize) -> Result<()> {
        let fault = &self.schedule[index];
        print_diagnostic!(
            "injecting {} of {} validators",
            fault.effect,
            fault.validators.len()
        );
        self.active.insert(index, get_unix_time_ms());
        if fault.effect.is_process_exit() {
            let signal = if fault.effect == Effect::Restart {
                Signal::SIGTERM
            } else {
                Signal::SIGKILL
            };
            self.processes
                .stop_validators(&fault.validators, signal)
                .await?;
        }
        if fault.effect == Effect::Wipe {
            for (_, process) in self.processes.iter_selected(&fault.validators) {
                let directory = &process.resources.data_directory;
                if directory.exists() {
                    tokio::fs::remove_dir_all(directory)
                        .await
                        .with_context(|| format!("cannot remove {}", directory.display()))?;
                }
            }
        }
        self.apply_active_faults(fault)
    }

    fn end_fault(&mut self, index: usize, end_ms: Option<u64>) -> Result<()> {
        let fault = &self.schedule[index];
        print_diagnostic!(
            "removing {} of {} validators",
            fault.effect,
            fault.validators.len()
        );
        let interval = FaultInterval {
            name: fault.effect.to_string(),
            validators: self.list_local_validators(fault),
            is_outage: fault.is_outage,
            start_ms: self
                .active
                .remove(&index)
                .context("the fault is not active")?,
            end_ms,
        };
        self.recorder.append_record(Record::ScheduledFault {
            schedule_index: index,
            fault: interval,
        });
        self.apply_active_faults(fault)
    }

    /// Brings the links, and the processes that `changed` affects, to the state of the active faults.
    fn apply_active_faults(&mut self, changed: &ScheduledFault) -> Result<()> {
        let active: Vec<&ScheduledFault> = self
            .active
            .keys()
            .map(|&index| &self.schedule[index])
            .collect();
        for (validator, process) in self.processes.iter_selected(&changed.validators) {
            let faults = active
                .iter()
                .filter(|fault| fault.validators.contains(validator));
            let effects: Vec<Effect> = faults.map(|fault| fault.effect).collect();
            if changed.effect.is_process_exit()
                && !effects.iter().any(|effect| effect.is_process_exit())
            {
                process.start_process()?;
            }
            process.set_sync_delay_ms(
                effects
                    .iter()
                    .map(|effect| effect.get_sync_delay_ms())
                    .sum(),
            );
            process.set_cpu_share(effects.into_iter().map(Effect::get_cpu_share).product())?;
        }
        self.links
            .as_mut()
            .map_or(Ok(()), |links| links.set_faults(&active))
    }
}
