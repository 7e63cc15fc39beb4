//! Figures about each fault: latency while it lasts, and the recovery after its heal.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::chain::{Timeline, list_blocks, measure_blocks};
use super::latency::LatencyTable;
use crate::history::{FaultInterval, History};
use crate::observer::{BYTES_SENT_METRIC, find_label};
use crate::scenario::Effect;
use crate::workload::LoadPlan;

/// One fault. Times in seconds count from the end of the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct FaultFigures {
    /// The effect.
    pub name: String,
    /// Number of affected validators.
    pub validator_count: usize,
    /// Onset.
    pub start_s: f64,
    /// p99 of the transfers that arrived while the fault was in force.
    pub p99_during_fault_ms: f64,
    /// Absent if the fault outlasted the measurement.
    pub recovery: Option<Recovery>,
}

/// The recovery after a heal. Durations count from the heal, and are infinite if the event never came.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    /// The heal.
    pub heal_s: f64,
    /// Until the median validator delivered a slot that no validator had before the heal.
    pub first_block_ms: f64,
    /// Until all earlier transfers had receipts and no pending transfer was older than 2 s.
    pub backlog_cleared_ms: f64,
    /// Transfers without a result at the heal.
    pub backlog_transfers: u64,
    /// The time that full blocks at the slot rate need for those and the continuing load.
    pub full_blocks_cleared_ms: f64,
    /// Percentage of block bytes in skipped transfers, from the heal until the backlog was cleared.
    pub repeated_bytes_percent: f64,
    /// Until the last affected validator delivered a slot before the median validator delivered the next.
    pub at_tip_ms: f64,
    /// Chain time gained per real time until then, at the slowest affected validator.
    pub catch_up_speed: f64,
    /// p99 of the transfers that arrived between the heal and `at_tip_ms`.
    pub p99_during_catch_up_ms: f64,
}

/// The inputs of the per-fault figures.
pub(super) struct FaultAnalysis<'a> {
    pub history: &'a History,
    pub plan: &'a LoadPlan,
    pub timeline: &'a Timeline,
    pub latencies: &'a LatencyTable,
}

impl FaultAnalysis<'_> {
    fn convert_to_elapsed_ms(&self, unix_time_ms: u64) -> u64 {
        unix_time_ms.saturating_sub(self.plan.start_time_ms)
    }

    fn convert_to_measured_s(&self, unix_time_ms: u64) -> f64 {
        (unix_time_ms as f64 - (self.plan.start_time_ms + self.plan.warmup_ms) as f64) / 1e3
    }

    pub fn compute_figures(&self, fault: &FaultInterval) -> FaultFigures {
        let start_ms = self
            .convert_to_elapsed_ms(fault.start_ms)
            .max(self.plan.warmup_ms);
        let end_ms = self.convert_to_elapsed_ms(fault.end_ms.unwrap_or(u64::MAX));
        FaultFigures {
            name: fault.name.clone(),
            validator_count: fault.validators.len(),
            start_s: self.convert_to_measured_s(fault.start_ms),
            p99_during_fault_ms: self.latencies.compute_percentiles(start_ms..end_ms).p99_ms,
            recovery: fault
                .end_ms
                .map(|heal_ms| self.compute_recovery(&fault.validators, heal_ms)),
        }
    }

    fn compute_recovery(&self, validators: &[usize], heal_ms: u64) -> Recovery {
        let first_new_slot = self
            .timeline
            .earliest_times
            .iter()
            .find(|(_, time_ms)| **time_ms >= heal_ms);
        let first_block_ms = first_new_slot.map_or(f64::INFINITY, |(slot, _)| {
            (self.timeline.median_times[slot] - heal_ms) as f64
        });
        let catch_ups = validators
            .iter()
            .filter_map(|&validator| self.measure_catch_up(validator, heal_ms));
        let (at_tip_ms, catch_up_speed) = catch_ups
            .fold((f64::NAN, f64::NAN), |slowest, catch_up| {
                (slowest.0.max(catch_up.0), slowest.1.min(catch_up.1))
            });
        let elapsed_ms = self.convert_to_elapsed_ms(heal_ms);
        let catch_up_interval = elapsed_ms..elapsed_ms.saturating_add(at_tip_ms as u64);
        let backlog_cleared_ms = self.latencies.find_backlog_end_ms(elapsed_ms) - elapsed_ms as f64;
        let backlog_transfers = self.latencies.count_pending(elapsed_ms);
        let slots = self
            .timeline
            .list_slots(&(heal_ms..heal_ms.saturating_add(backlog_cleared_ms as u64)));
        Recovery {
            heal_s: self.convert_to_measured_s(heal_ms),
            first_block_ms,
            backlog_cleared_ms,
            backlog_transfers,
            full_blocks_cleared_ms: self.compute_clearing_limit_ms(backlog_transfers, elapsed_ms),
            repeated_bytes_percent: measure_blocks(&list_blocks(self.history, &slots)).1,
            at_tip_ms,
            catch_up_speed,
            p99_during_catch_up_ms: self.latencies.compute_percentiles(catch_up_interval).p99_ms,
        }
    }

    fn compute_clearing_limit_ms(&self, backlog_transfers: u64, elapsed_ms: u64) -> f64 {
        let (network, workload) = (&self.history.network, &self.plan.workload);
        let capacity_per_ms = network.max_block_bytes as f64
            / workload.transfer_bytes.mean as f64
            / network.slot_interval_ms as f64;
        let (backlog, arrivals_per_ms) = (backlog_transfers as f64, workload.rate / 1e3);
        let remaining_arrivals =
            arrivals_per_ms * self.plan.get_total_ms().saturating_sub(elapsed_ms) as f64;
        (backlog / (capacity_per_ms - arrivals_per_ms).max(0.0))
            .min((backlog + remaining_arrivals) / capacity_per_ms)
    }

    /// A validator misses the blocks from the onset of its outage until it is at the tip, and after a wipe all earlier ones.
    pub fn compute_block_copies(&self) -> Option<f64> {
        let mut missed_slots: BTreeMap<usize, BTreeSet<u64>> = BTreeMap::new();
        for fault in self.history.faults.iter().filter(|fault| fault.is_outage) {
            let Some(heal_ms) = fault.end_ms else {
                continue;
            };
            let from_ms = if fault.name == Effect::Wipe.to_string() {
                0
            } else {
                fault.start_ms
            };
            for &validator in &fault.validators {
                let (at_tip_ms, _) = self
                    .measure_catch_up(validator, heal_ms)
                    .unwrap_or_default();
                let slots = self
                    .timeline
                    .list_slots(&(from_ms..heal_ms.saturating_add(at_tip_ms as u64)));
                missed_slots.entry(validator).or_default().extend(slots);
            }
        }
        let slots: Vec<u64> = missed_slots.into_values().flatten().collect();
        let (missed_bytes, _) = measure_blocks(&list_blocks(self.history, &slots));
        let is_sync = |series: &str| {
            series.starts_with(BYTES_SENT_METRIC) && find_label(series, "lane") == Some("sync")
        };
        let sync_bytes: f64 = self
            .history
            .counters
            .iter()
            .filter(|(series, _)| is_sync(series))
            .map(|(_, bytes)| bytes)
            .sum();
        (missed_bytes > 0.0 && sync_bytes > 0.0).then_some(sync_bytes / missed_bytes)
    }

    /// Returns the time that an observed validator took to reach the tip, and its speed.
    fn measure_catch_up(&self, validator: usize, heal_ms: u64) -> Option<(f64, f64)> {
        let times = self.timeline.validator_times.get(&validator)?;
        let slot_at_heal = times
            .iter()
            .rfind(|(_, time_ms)| **time_ms < heal_ms)
            .map_or(0, |(slot, _)| *slot);
        let tip = times.range(slot_at_heal + 1..).find(|(slot, time_ms)| {
            self.timeline
                .median_times
                .get(&(*slot + 1))
                .is_none_or(|next_ms| *time_ms <= next_ms)
        });
        Some(tip.map_or((f64::INFINITY, 0.0), |(slot, time_ms)| {
            let duration_ms = (time_ms - heal_ms) as f64;
            let chain_time_ms = (slot - slot_at_heal) * self.history.network.slot_interval_ms;
            (duration_ms, chain_time_ms as f64 / duration_ms)
        }))
    }
}
