//! Derives the figures of a finished measurement.

use std::ops::Range;

use delmora_types::Slot;

use super::block_totals::BlockTotals;
use super::run::{Run, SAMPLE_INTERVAL_MS};
use super::targets::list_limits;
use super::{BenchmarkOptions, BenchmarkReport};
use crate::BankLoad;

/// The time from the onset of faults, and from the start of misbehaviors, to the settled latency.
const FAULT_SETTLING_MS: u64 = 2_000;
const SLOW_DISK_SETTLING_MS: u64 = 5_000;
const ATTACK_SETTLING_MS: u64 = 10_000;
/// Latency is normal while each second's p99 is at most this percentage of that before the onset.
const MAX_NORMAL_P99_PERCENT: u64 = 150;
/// The first blocks after a step in the load still hold the previous load.
const SURGE_SETTLING_MS: u64 = 1_000;

/// Excludes the bulk bank of `overload`.
fn is_regular(bank: usize) -> bool {
    bank < BankLoad::default().bank_count
}

impl Run {
    /// Returns the most messages in any second of `interval_ms`.
    fn get_peak_message_rate(&self, interval_ms: Range<u64>) -> u64 {
        let [first, end, width] = [interval_ms.start, interval_ms.end, 1_000]
            .map(|time_ms| (time_ms / SAMPLE_INTERVAL_MS) as usize);
        let seconds = self.message_counts[first..=end].windows(width + 1);
        let rates = seconds.map(|counts| counts[width] - counts[0]);
        rates.max().unwrap_or(0)
    }

    /// Returns when each live validator published a higher slot.
    fn iter_publications(&self) -> impl Iterator<Item = &[(u64, Slot)]> {
        (self.get_live_validators().iter())
            .map(|validator| &*self.simulation.banks.publications[validator.to_usize()])
    }

    /// Returns the transfers a second that were applied in `interval_ms`. A slot counts from when
    /// half of the live validators have published it.
    fn compute_goodput(&self, interval_ms: Range<u64>) -> u64 {
        let [first, last] = [interval_ms.start, interval_ms.end].map(|time_ms| {
            let mut slots = Vec::from_iter(self.iter_publications().map(|publications| {
                let count = publications.partition_point(|(other_ms, _)| *other_ms < time_ms);
                publications[..count].last().map_or(0, |(_, slot)| slot.0)
            }));
            slots.sort_unstable();
            slots.get(slots.len() / 2).copied().unwrap_or(0)
        });
        let applied_count = BlockTotals::new(&self.simulation, first + 1..=last).applied_count;
        applied_count as u64 * 1_000 / interval_ms.end.saturating_sub(interval_ms.start).max(1)
    }

    fn get_max_stall_ms(&self) -> u64 {
        let measured_ms = self.schedule.start_ms..self.simulation.get_now_ms();
        let mut max_stall_ms = 0;
        for interval_ms in self.schedule.list_quorum_intervals_ms(measured_ms) {
            for publications in self.iter_publications() {
                let times_ms = publications.iter().map(|(time_ms, _)| *time_ms);
                let ends_ms = times_ms.filter(|time_ms| interval_ms.contains(time_ms));
                let mut start_ms = interval_ms.start;
                for end_ms in ends_ms.chain([interval_ms.end]) {
                    max_stall_ms = max_stall_ms.max(end_ms - start_ms);
                    start_ms = end_ms;
                }
            }
        }
        max_stall_ms
    }

    /// Returns the time from `cleared_ms` until latency is normal for the rest of the run.
    fn find_normalization_ms(&self, cleared_ms: u64) -> Option<u64> {
        let get_p99_ms = |interval_ms| {
            let latencies = self.simulation.get_latencies();
            latencies.compute_latency(interval_ms).p99_ms
        };
        // Transfers of the last second before the onset can meet the fault.
        let baseline_ms = get_p99_ms(self.schedule.start_ms..self.schedule.onset_ms - 1_000);
        let max_p99_ms = baseline_ms.saturating_mul(MAX_NORMAL_P99_PERCENT) / 100;
        let second_count = self.schedule.end_ms.saturating_sub(cleared_ms) / 1_000;
        let is_normal = |second: &u64| {
            let start_ms = cleared_ms + second * 1_000;
            get_p99_ms(start_ms..start_ms + 1_000) <= max_p99_ms
        };
        let first_normal = (0..second_count).rev().take_while(is_normal).last();
        first_normal.map(|second| second * 1_000)
    }

    pub fn create_report(&self, options: &BenchmarkOptions) -> BenchmarkReport {
        let (simulation, schedule) = (&self.simulation, &self.schedule);
        let (onset_ms, end_ms) = (schedule.onset_ms, schedule.end_ms);
        let (latencies, heal_ms) = (simulation.get_latencies(), schedule.get_heal_ms());
        let (start_ms, settled_ms) = if !options.misbehaviors.is_empty() {
            let start_ms = simulation.scenario.attack_start_ms;
            (start_ms, start_ms + ATTACK_SETTLING_MS)
        } else if schedule.slow_disks.is_empty() {
            (schedule.start_ms, onset_ms + FAULT_SETTLING_MS)
        } else {
            (schedule.start_ms, onset_ms + SLOW_DISK_SETTLING_MS)
        };
        // A short run still has a settled interval.
        let settled_ms = settled_ms.min(end_ms - 1_000);
        let cleared_ms = self.find_backlog_end_ms();
        let [first_block_ms, backlog_cleared_ms, at_tip_ms] =
            [self.first_block_ms, cleared_ms, self.at_tip_ms]
                .map(|time_ms| Some(time_ms? - heal_ms?));
        let busy_ms = match heal_ms.filter(|_| schedule.has_halts) {
            Some(heal_ms) => heal_ms..cleared_ms.unwrap_or(end_ms),
            None => onset_ms..end_ms,
        };
        let is_small = |bank| is_regular(bank) && bank >= BankLoad::default().bank_count / 2;
        let surge_goodputs = schedule.surges.iter().map(|surge| {
            let Range { start, end } = surge.interval_ms;
            let goodput = self.compute_goodput(start + SURGE_SETTLING_MS..end + SURGE_SETTLING_MS);
            (surge.rate, goodput)
        });
        let totals = BlockTotals::new(simulation, self.idle_tip.0 + 1..=simulation.get_tip().0);
        let load_ms = simulation.get_now_ms() - options.get_ranking_ms();
        let honest = simulation.scenario.get_honest_validators();
        let has_honest_home = |bank: usize| {
            is_regular(bank) && honest.contains(simulation.banks.banks[bank].endpoints[0])
        };
        BenchmarkReport {
            limits: list_limits(options, schedule),
            overall: latencies.compute_bank_latency(is_regular, start_ms..end_ms),
            settled: latencies.compute_bank_latency(is_regular, settled_ms..end_ms),
            worst_bank_p99_ms: latencies.compute_worst_bank_p99_ms(is_regular, settled_ms..end_ms),
            honest_home: latencies.compute_bank_latency(has_honest_home, settled_ms..end_ms),
            small_banks: latencies.compute_bank_latency(is_small, start_ms..end_ms),
            after_heal: (heal_ms.filter(|heal_ms| heal_ms + 1_000 <= end_ms))
                .map(|heal_ms| latencies.compute_latency(heal_ms..end_ms)),
            max_stall_ms: self.get_max_stall_ms(),
            first_block_ms,
            backlog_cleared_ms,
            at_tip_ms,
            normalization_ms: cleared_ms.and_then(|time_ms| self.find_normalization_ms(time_ms)),
            healthy_message_rate: self.get_peak_message_rate(onset_ms - 1_000..onset_ms),
            peak_message_rate: self.get_peak_message_rate(onset_ms..end_ms),
            cores_per_validator: (simulation.get_busy_us() - self.idle_busy_us) as f64
                / (1_000 * load_ms * honest.len() as u64) as f64,
            peak_pool_bytes: self.peak_pool_bytes,
            bank_counters: (simulation.banks.banks.iter())
                .map(|bank| bank.failover.get_counters())
                .collect(),
            slot_counts: totals.slot_counts,
            repeated_share: totals.compute_share(totals.repeated_count),
            expired_share: totals.compute_share(totals.expired_count),
            goodput_share: self.compute_goodput(busy_ms) as f64 / schedule.capacity.max(1) as f64,
            surge_goodputs: surge_goodputs.collect(),
            stage_times: simulation.stage_times.clone(),
            summary: simulation.get_summary(),
        }
    }
}
