//! Drives a simulation through its schedule, and samples what the chain does not record.

use delmora_types::Slot;

use super::schedule::{MIN_DEFAULT_DURATION_MS, SETTLING_MS, Schedule};
use super::timeline::Timeline;
use super::{BenchmarkOptions, BenchmarkReport, StageTimes};
use crate::violation::require;
use crate::{Fault, PlannedChange, Simulation, ValidatorSet, Verdict};

/// A backlog has cleared when no transfer has waited longer than this.
const MAX_CLEARED_AGE_MS: u64 = 2_000;
/// Under the load of banks, the simulation does not run its operators by itself.
const OPERATOR_INTERVAL_MS: u64 = 250;
const SLOW_DISK_DELAY_MS: u64 = 200;
pub(super) const SAMPLE_INTERVAL_MS: u64 = 100;

/// A running or finished measurement.
pub(super) struct Run {
    pub simulation: Simulation,
    pub schedule: Schedule,
    /// The message count at each multiple of `SAMPLE_INTERVAL_MS`.
    pub message_counts: Vec<u64>,
    /// The largest pool of an honest validator at any full second.
    pub peak_pool_bytes: usize,
    /// When a block followed the last outage, and when the returning validators were at the tip.
    pub first_block_ms: Option<u64>,
    pub at_tip_ms: Option<u64>,
    /// The CPU time and the finalized slot at the start of the load.
    pub idle_busy_us: u64,
    pub idle_tip: Slot,
    timeline: Option<Timeline>,
}

impl Run {
    /// Returns the validators that are honest, never faulty and in the genesis.
    pub fn get_live_validators(&self) -> ValidatorSet {
        let scenario = &self.simulation.scenario;
        let honest = scenario.get_honest_validators() - scenario.get_joining_validators();
        honest - self.schedule.frozen - self.schedule.returning - self.schedule.slow_disks
    }

    pub fn find_backlog_end_ms(&self) -> Option<u64> {
        let latencies = self.simulation.get_latencies();
        latencies.find_backlog_end_ms(self.schedule.get_heal_ms()?, MAX_CLEARED_AGE_MS)
    }

    fn record_samples(&mut self) {
        let simulation = &self.simulation;
        if simulation.get_now_ms().is_multiple_of(SAMPLE_INTERVAL_MS) {
            self.message_counts.push(simulation.summary.message_count);
        }
        if simulation.get_now_ms().is_multiple_of(1_000) {
            let pool_bytes = (simulation.scenario.get_honest_validators().iter())
                .filter_map(|validator| simulation.get_footprint(validator))
                .fold(0, |max_bytes, footprint| {
                    footprint.pool_bytes.max(max_bytes)
                });
            self.peak_pool_bytes = self.peak_pool_bytes.max(pool_bytes);
            if let Some(timeline) = &mut self.timeline {
                timeline.print_row(simulation, pool_bytes);
            }
        }
    }

    /// Runs until `is_reached` holds, and returns that time, or else until `end_ms`.
    fn advance_until(
        &mut self,
        end_ms: u64,
        is_reached: impl Fn(&Simulation) -> bool,
    ) -> Verdict<Option<u64>> {
        while !is_reached(&self.simulation) {
            let now_ms = self.simulation.get_now_ms();
            if now_ms >= end_ms {
                return Ok(None);
            }
            self.record_samples();
            if now_ms.is_multiple_of(OPERATOR_INTERVAL_MS) {
                self.simulation.run_operators()?;
            }
            if let Some(load) = &mut self.simulation.scenario.bank_load {
                load.transfers_per_second = self.schedule.get_rate(now_ms) as f64;
            }
            self.simulation.run_for(1)?;
        }
        Ok(Some(self.simulation.get_now_ms()))
    }

    fn advance_to(&mut self, end_ms: u64) -> Verdict {
        self.advance_until(end_ms, |_| false).map(drop)
    }

    /// Runs until the backlog has cleared, and moves the end of the load to shortly after that.
    fn shorten_schedule(&mut self) -> Verdict {
        let Schedule {
            onset_ms, end_ms, ..
        } = self.schedule;
        self.advance_to(self.schedule.get_heal_ms().unwrap_or(end_ms))?;
        while self.simulation.get_now_ms() < end_ms {
            if let Some(cleared_ms) = self.find_backlog_end_ms() {
                let min_end_ms = self
                    .simulation
                    .get_now_ms()
                    .max(onset_ms + MIN_DEFAULT_DURATION_MS);
                self.schedule.end_ms = (cleared_ms + SETTLING_MS).clamp(min_end_ms, end_ms);
                break;
            }
            self.advance_to(end_ms.min(self.simulation.get_now_ms() + 1_000))?;
        }
        Ok(())
    }

    fn follow_schedule(&mut self, options: &BenchmarkOptions) -> Verdict {
        let Schedule {
            onset_ms,
            end_ms,
            frozen,
            returning,
            ..
        } = self.schedule;
        self.simulation.set_load_running(false);
        self.advance_to(options.get_ranking_ms())?;
        self.simulation.set_load_running(true);
        self.idle_busy_us = self.simulation.get_busy_us();
        self.idle_tip = self.simulation.get_tip();
        self.advance_to(self.schedule.start_ms)?;
        self.simulation.stage_times = StageTimes::default();
        self.advance_to(onset_ms)?;
        if !frozen.is_empty() {
            self.simulation.start_fault(Fault::Pause(frozen))?;
        }
        if !self.schedule.slow_disks.is_empty() {
            self.simulation.start_fault(Fault::SlowDisk {
                validators: self.schedule.slow_disks,
                delay_ms: SLOW_DISK_DELAY_MS,
            })?;
        }
        if let count @ 1.. = self.simulation.scenario.joining_count {
            let change = PlannedChange::ReplaceValidators {
                added_count: count,
                removed_count: count,
            };
            self.simulation.plan_change(0, change);
        }
        for outage in self.schedule.outages.clone() {
            self.advance_to(outage.interval_ms.start)?;
            let id = self.simulation.start_fault(outage.fault)?;
            self.advance_to(outage.interval_ms.end)?;
            self.simulation.end_fault(id)?;
        }
        if !self.schedule.outages.is_empty() {
            let (live, tip) = (self.get_live_validators(), self.simulation.get_tip());
            self.first_block_ms = self.advance_until(end_ms, |simulation| {
                simulation.get_lowest_finalized(live) > tip
            })?;
            self.at_tip_ms = self.advance_until(end_ms, |simulation| {
                simulation.get_lowest_finalized(returning).next() >= simulation.get_tip()
            })?;
        }
        if options.duration_s.is_none() {
            self.shorten_schedule()?;
        }
        let end_ms = self.schedule.end_ms;
        self.advance_to(end_ms + 1)?;
        self.simulation.set_load_running(false);
        let drain_timeout_ms = 1_000 * u64::from(options.drain_timeout_s);
        self.advance_until(end_ms + drain_timeout_ms, |simulation| {
            simulation.count_open_transfers() == 0
        })
        .map(drop)
    }
}

/// Runs one measurement, with every invariant checked.
pub fn run_benchmark(options: &BenchmarkOptions) -> Verdict<BenchmarkReport> {
    let (scenario, schedule) = options.create_scenario();
    let mut run = Run {
        simulation: Simulation::start(scenario)?,
        schedule,
        message_counts: Vec::new(),
        peak_pool_bytes: 0,
        first_block_ms: None,
        at_tip_ms: None,
        idle_busy_us: 0,
        idle_tip: Slot(0),
        timeline: options.timeline.then(Timeline::default),
    };
    if let delay_ms @ 1.. = options.fsync_delay_ms {
        let validators = run.simulation.scenario.get_validators();
        (run.simulation).start_fault(Fault::SlowDisk {
            validators,
            delay_ms,
        })?;
    }
    run.follow_schedule(options)?;
    if run.simulation.scenario.changes_configuration {
        let change_count = run.simulation.get_governance().get_change_count();
        require!(
            change_count > 0,
            Liveness,
            "the planned change was not executed"
        );
    }
    Ok(run.create_report(options))
}
