//! Latency from scheduled arrival to verified receipt, reconstructed for every planned transfer.

use std::collections::HashMap;
use std::ops::Range;

use serde::Serialize;

use crate::history::{Completion, History, Verdict};

const UNFINISHED: u32 = u32::MAX;
/// A backlog counts as cleared once no pending transfer is older than this.
const MAX_PENDING_AGE_MS: u64 = 2000;

#[derive(Clone, Copy)]
struct TransferTiming {
    /// Scheduled arrival, since the start of the load.
    arrival_ms: u32,
    /// In units of 100 microseconds, rounded up, or [`UNFINISHED`].
    latency: u32,
}

fn convert_to_ms(latency: u32) -> f64 {
    if latency == UNFINISHED {
        f64::INFINITY
    } else {
        f64::from(latency) / 10.0
    }
}

impl TransferTiming {
    fn get_completion_ms(self) -> f64 {
        f64::from(self.arrival_ms) + convert_to_ms(self.latency)
    }
}

/// Percentiles of the transfers that arrived in an interval. An unfinished transfer counts as
/// infinite; without transfers the values are NaN. JSON has `null` for both.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    /// Number of transfers.
    pub transfer_count: usize,
    /// Median.
    pub p50_ms: f64,
    /// 99th percentile.
    pub p99_ms: f64,
    /// Maximum.
    pub max_ms: f64,
}

/// The timing of a group of banks' transfers, ordered by arrival.
#[derive(Default)]
pub(super) struct LatencyTable {
    timings: Vec<TransferTiming>,
    /// Transfers that their client's full queue refused.
    pub refused_count: u64,
    /// The unfinished transfers that are verified to have expired.
    pub expired_count: u64,
    /// The longest time from an arrival to its first proved result, an expiry included.
    pub max_result_latency_ms: f64,
}

impl LatencyTable {
    /// Builds the table of the banks that `is_selected` accepts.
    pub fn build_table(history: &History, is_selected: impl Fn(u32) -> bool) -> Self {
        let completions = history
            .shards
            .iter()
            .flat_map(|shard| Completion::group_by_bank(&shard.completions));
        Self::from_completions(history, completions.collect(), is_selected)
    }

    /// Like [`Self::build_table`], with `completions` by debtor in place of the receipts.
    pub fn from_completions(
        history: &History,
        mut completions: HashMap<u32, Vec<&Completion>>,
        is_selected: impl Fn(u32) -> bool,
    ) -> Self {
        let mut table = Self::default();
        for shard in &history.shards {
            for (bank, times_us) in shard
                .plan
                .iter_schedules()
                .filter(|(bank, _)| is_selected(*bank))
            {
                table.add_bank(
                    &Vec::from_iter(times_us),
                    &completions.remove(&bank).unwrap_or_default(),
                );
            }
        }
        table
            .timings
            .sort_unstable_by_key(|timing| timing.arrival_ms);
        table
    }

    /// Returns the regular bank with the highest p99 over its arrivals from `from_ms` on, and that p99.
    pub fn find_worst_bank(history: &History, from_ms: u64) -> Option<(u32, f64)> {
        let mut p99s_ms = Vec::new();
        for shard in &history.shards {
            let mut completions = Completion::group_by_bank(&shard.completions);
            for (bank, times_us) in shard.plan.iter_schedules() {
                let mut table = Self::default();
                table.add_bank(
                    &Vec::from_iter(times_us),
                    &completions.remove(&bank).unwrap_or_default(),
                );
                let p99_ms = table.compute_percentiles(from_ms..u64::MAX).p99_ms;
                if !p99_ms.is_nan() && !shard.plan.workload.is_bulk_bank(bank) {
                    p99s_ms.push((bank, p99_ms));
                }
            }
        }
        (p99s_ms.into_iter()).max_by(|first, second| first.1.total_cmp(&second.1))
    }

    fn add_bank(&mut self, arrivals_us: &[u64], completions: &[&Completion]) {
        // Several clients may answer for one transfer, and each answer has a completion.
        let mut latencies = vec![[UNFINISHED; 2]; arrivals_us.len()];
        for completion in completions {
            let kind = match completion.verdict {
                Verdict::Finalized(_) | Verdict::Conflict => 0,
                Verdict::Expired | Verdict::IdExpired => 1,
                Verdict::Refused => {
                    self.refused_count += u64::from(completion.transfer_count);
                    continue;
                }
                Verdict::Unknown | Verdict::Denied | Verdict::IdRefused => continue,
            };
            let sequences = completion.get_sequences().map(|sequence| sequence as usize);
            for sequence in sequences.take_while(|&sequence| sequence < arrivals_us.len()) {
                let completion_us = completion.elapsed_ms.saturating_mul(1000);
                let latency_us = completion_us.saturating_sub(arrivals_us[sequence]);
                let latency = u32::try_from(latency_us.div_ceil(100)).unwrap_or(UNFINISHED);
                latencies[sequence][kind] = latencies[sequence][kind].min(latency);
            }
        }
        for (arrival_us, [latency, expiry_latency]) in arrivals_us.iter().zip(latencies) {
            self.expired_count += u64::from(latency == UNFINISHED && expiry_latency != UNFINISHED);
            self.max_result_latency_ms =
                (self.max_result_latency_ms).max(convert_to_ms(latency.min(expiry_latency)));
            self.timings.push(TransferTiming {
                arrival_ms: (arrival_us / 1000) as u32,
                latency,
            });
        }
    }

    fn count_arrivals_before(&self, time_ms: u64) -> usize {
        self.timings
            .partition_point(|timing| u64::from(timing.arrival_ms) < time_ms)
    }

    /// Returns the number of planned transfers.
    pub fn get_transfer_count(&self) -> u64 {
        self.timings.len() as u64
    }

    /// Returns the number of transfers without a verified receipt.
    pub fn count_unfinished(&self) -> u64 {
        self.timings
            .iter()
            .filter(|timing| timing.latency == UNFINISHED)
            .count() as u64
    }

    /// Returns the arrival of the last transfer without a verified receipt.
    pub fn find_last_unfinished_ms(&self) -> Option<u64> {
        let timing = self
            .timings
            .iter()
            .rfind(|timing| timing.latency == UNFINISHED)?;
        Some(timing.arrival_ms.into())
    }

    /// Returns the number of transfers that had arrived but not completed at `time_ms`.
    pub fn count_pending(&self, time_ms: u64) -> u64 {
        let arrived = &self.timings[..self.count_arrivals_before(time_ms)];
        arrived
            .iter()
            .filter(|timing| timing.get_completion_ms() > time_ms as f64)
            .count() as u64
    }

    /// Returns the number of receipts verified during `interval_ms`.
    pub fn count_completions(&self, interval_ms: &Range<u64>) -> u64 {
        let interval_ms = interval_ms.start as f64..interval_ms.end as f64;
        self.timings
            .iter()
            .filter(|timing| interval_ms.contains(&timing.get_completion_ms()))
            .count() as u64
    }

    /// Returns the nearest-rank percentiles of the transfers that arrived during `interval_ms`.
    pub fn compute_percentiles(&self, interval_ms: Range<u64>) -> Percentiles {
        let start = self.count_arrivals_before(interval_ms.start);
        let end = self.count_arrivals_before(interval_ms.end).max(start);
        let mut latencies: Vec<u32> = self.timings[start..end]
            .iter()
            .map(|timing| timing.latency)
            .collect();
        let mut select_percentile = |percent: usize| match (latencies.len() * percent).div_ceil(100)
        {
            0 => f64::NAN,
            rank => convert_to_ms(*latencies.select_nth_unstable(rank - 1).1),
        };
        Percentiles {
            transfer_count: end - start,
            p50_ms: select_percentile(50),
            p99_ms: select_percentile(99),
            max_ms: select_percentile(100),
        }
    }

    /// Returns the first time from `heal_ms` on at which every transfer that arrived before
    /// `heal_ms` has its receipt and no pending transfer is older than [`MAX_PENDING_AGE_MS`].
    pub fn find_backlog_end_ms(&self, heal_ms: u64) -> f64 {
        let mut end_ms = heal_ms as f64;
        for timing in &self.timings {
            let arrival_ms = u64::from(timing.arrival_ms);
            if arrival_ms >= heal_ms && (arrival_ms + MAX_PENDING_AGE_MS) as f64 >= end_ms {
                break;
            }
            end_ms = end_ms.max(timing.get_completion_ms());
        }
        end_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One arrival a second; `None` is unfinished.
    fn build_table(completion_times_ms: &[Option<u64>]) -> LatencyTable {
        let arrivals_us: Vec<u64> = (0..completion_times_ms.len() as u64)
            .map(|index| index * 1_000_000)
            .collect();
        let completions: Vec<Completion> = (0..)
            .zip(completion_times_ms)
            .filter_map(|(first_sequence, &elapsed_ms)| {
                let verdict = Verdict::Finalized(1);
                Some(Completion {
                    bank: 0,
                    first_sequence,
                    transfer_count: 1,
                    verdict,
                    elapsed_ms: elapsed_ms?,
                })
            })
            .collect();
        let mut table = LatencyTable::default();
        table.add_bank(&arrivals_us, &completions.iter().collect::<Vec<_>>());
        table
    }

    #[test]
    fn unfinished_transfer_counts_as_infinite() {
        let table = build_table(&[Some(100), Some(1300), Some(2200), None]);
        let all = table.compute_percentiles(0..4000);
        assert_eq!((all.p50_ms, all.p99_ms), (200.0, f64::INFINITY));
        assert_eq!(table.compute_percentiles(0..3000).max_ms, 300.0);
        assert_eq!(table.count_unfinished(), 1);
        assert_eq!(table.count_completions(&(1000..4000)), 2);
    }

    #[test]
    fn a_transfer_with_several_answers_expires_once() {
        let answers = [(Verdict::Expired, 7500), (Verdict::IdExpired, 9000)];
        let completions = answers.map(|(verdict, elapsed_ms)| Completion {
            bank: 0,
            first_sequence: 0,
            transfer_count: 2,
            verdict,
            elapsed_ms,
        });
        let mut table = LatencyTable::default();
        table.add_bank(&[100_000, 200_000], &Vec::from_iter(&completions));
        assert_eq!((table.expired_count, table.count_unfinished()), (2, 2));
        assert_eq!(table.max_result_latency_ms, 7400.0);
    }

    #[test]
    fn backlog_includes_transfers_that_queued_after_the_heal() {
        let table = build_table(&[
            Some(4500),
            Some(5000),
            Some(5800),
            Some(5900),
            Some(6100),
            Some(6200),
        ]);
        assert_eq!(table.find_backlog_end_ms(2000), 5900.0);
    }
}
