//! Latency from scheduled arrival to verified receipt, reconstructed for every planned transfer.
//!
//! The transfers of one bank at a time are added to histograms, whose size does not follow the rate.

use std::collections::HashMap;
use std::ops::Range;

use serde::Serialize;

use crate::history::{Completion, History, Verdict};

/// In place of a time or a latency, both of which are otherwise whole milliseconds.
const UNFINISHED: u32 = u32::MAX;
/// A backlog counts as cleared once no pending transfer is older than this.
const MAX_PENDING_AGE_MS: u64 = 2000;
/// The lengths of a histogram's interval. Each divides the step of the report's series.
const BUCKET_LENGTHS_MS: [u64; 4] = [2, 10, 50, 250];
const MAX_BUCKET_COUNT: u64 = 20_000;

fn convert_to_ms(time: u32) -> f64 {
    if time == UNFINISHED {
        f64::INFINITY
    } else {
        f64::from(time)
    }
}

/// The times of one transfer, since the start of the load.
#[derive(Clone, Copy, PartialEq, Eq)]
struct TransferTiming {
    arrival_ms: u32,
    /// Whether the arrival is nearer to the next millisecond.
    is_in_second_half: bool,
    /// Its first receipt or conflict. Several clients may answer for one transfer.
    completion_ms: u32,
    /// Its first proved expiry.
    expiry_ms: u32,
    /// Whether it is proved to be over its member's cap. It then has no latency.
    is_over_cap: bool,
    /// Whether its client's full queue has refused it. A resend can still resolve it.
    is_refused: bool,
}

impl TransferTiming {
    /// Returns the timings of one bank's arrivals, by sequence number.
    fn list_timings(
        arrivals_us: impl Iterator<Item = u64>,
        completions: &[&Completion],
    ) -> Vec<Self> {
        let mut timings = Vec::from_iter(arrivals_us.map(|arrival_us| Self {
            arrival_ms: (arrival_us / 1000) as u32,
            is_in_second_half: arrival_us % 1000 > 500,
            completion_ms: UNFINISHED,
            expiry_ms: UNFINISHED,
            is_over_cap: false,
            is_refused: false,
        }));
        for completion in completions {
            let elapsed_ms = u32::try_from(completion.elapsed_ms).unwrap_or(UNFINISHED);
            let selected = timings.iter_mut().skip(completion.first_sequence as usize);
            for timing in selected.take(completion.transfer_count as usize) {
                let time_ms = match completion.verdict {
                    Verdict::Finalized(_) | Verdict::Conflict => &mut timing.completion_ms,
                    Verdict::Expired | Verdict::IdExpired => &mut timing.expiry_ms,
                    Verdict::LimitExceeded => {
                        timing.is_over_cap = true;
                        continue;
                    }
                    Verdict::Refused => {
                        timing.is_refused = true;
                        continue;
                    }
                    Verdict::Unknown | Verdict::Denied | Verdict::IdRefused => {
                        break;
                    }
                };
                *time_ms = elapsed_ms.max(timing.arrival_ms).min(*time_ms);
            }
        }
        timings
    }

    fn get_latency_ms(self, time_ms: u32) -> u32 {
        match time_ms {
            UNFINISHED => UNFINISHED,
            time_ms => (time_ms - self.arrival_ms).saturating_sub(self.is_in_second_half.into()),
        }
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

/// Each latency with its number of transfers, in ascending order.
#[derive(Clone, Default)]
struct Histogram(Vec<(u32, u32)>);

impl Histogram {
    fn add_transfers(&mut self, latency_ms: u32, count: u32) {
        match self.0.binary_search_by_key(&latency_ms, |entry| entry.0) {
            Ok(index) => self.0[index].1 += count,
            Err(index) => self.0.insert(index, (latency_ms, count)),
        }
    }
}

impl Percentiles {
    /// Returns the nearest-rank percentiles of pairs of a latency and its number of transfers.
    fn from_counts(counts: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut totals: HashMap<u32, usize> = HashMap::new();
        counts.for_each(|(latency_ms, count)| {
            *totals.entry(latency_ms).or_default() += count as usize
        });
        let mut totals = Vec::from_iter(totals);
        totals.sort_unstable();
        let transfer_count: usize = totals.iter().map(|entry| entry.1).sum();
        let select_percentile = |percent: usize| {
            let (rank, mut cumulative_count) = ((transfer_count * percent).div_ceil(100), 0);
            let entry = totals.iter().find(|(_, count)| {
                cumulative_count += count;
                cumulative_count >= rank
            });
            entry.map_or(f64::NAN, |entry| convert_to_ms(entry.0))
        };
        Self {
            transfer_count,
            p50_ms: select_percentile(50),
            p99_ms: select_percentile(99),
            max_ms: select_percentile(100),
        }
    }
}

/// One millisecond of the load.
#[derive(Clone, Copy, Default)]
struct Millisecond {
    arrival_count: u32,
    /// The latest completion of its arrivals.
    last_completion_ms: u32,
    /// Transfers that completed in it.
    completion_count: u32,
}

/// The timing of a group of banks' transfers.
#[derive(Default)]
pub(super) struct LatencyTable {
    milliseconds: Vec<Millisecond>,
    /// The latencies of the arrivals in each interval of `bucket_ms`.
    buckets: Vec<Histogram>,
    bucket_ms: u64,
    /// The transfers without a proved result that their client's full queue refused.
    pub refused_count: u64,
    /// The unfinished transfers that are verified to have expired.
    pub expired_count: u64,
    /// Transfers that are verified to be over their member's cap. They count only as planned.
    pub limit_exceeded_count: u64,
    /// The longest time from an arrival to its first proved result, an expiry included.
    pub max_result_latency_ms: f64,
}

/// Returns the element `index` of `values`, which grows as needed.
fn get_or_extend<T: Clone + Default>(values: &mut Vec<T>, index: usize) -> &mut T {
    if index >= values.len() {
        values.resize(index + 1, T::default());
    }
    &mut values[index]
}

impl LatencyTable {
    fn new(total_ms: u64) -> Self {
        let bucket_ms = (BUCKET_LENGTHS_MS.into_iter())
            .find(|length_ms| total_ms / length_ms <= MAX_BUCKET_COUNT);
        Self {
            bucket_ms: bucket_ms.unwrap_or(BUCKET_LENGTHS_MS[BUCKET_LENGTHS_MS.len() - 1]),
            ..Self::default()
        }
    }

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
        let plans = || history.shards.iter().map(|shard| &shard.plan);
        let mut table = Self::new(plans().next().map_or(0, |plan| plan.get_total_ms()));
        let schedules = plans().flat_map(|plan| plan.iter_schedules());
        for (bank, times_us) in schedules.filter(|(bank, _)| is_selected(*bank)) {
            table.add_bank(times_us, &completions.remove(&bank).unwrap_or_default());
        }
        table
    }

    /// Returns the regular bank with the highest p99 over its arrivals from `from_ms` on, and that p99.
    pub fn find_worst_bank(history: &History, from_ms: u64) -> Option<(u32, f64)> {
        let mut p99s_ms = Vec::new();
        for shard in &history.shards {
            let mut completions = Completion::group_by_bank(&shard.completions);
            for (bank, times_us) in shard.plan.iter_schedules() {
                let completions = completions.remove(&bank).unwrap_or_default();
                let timings = TransferTiming::list_timings(times_us, &completions);
                let counts = (timings.iter())
                    .filter(|timing| !timing.is_over_cap && u64::from(timing.arrival_ms) >= from_ms)
                    .map(|timing| (timing.get_latency_ms(timing.completion_ms), 1));
                let p99_ms = Percentiles::from_counts(counts).p99_ms;
                if !p99_ms.is_nan() && !shard.plan.workload.is_bulk_bank(bank) {
                    p99s_ms.push((bank, p99_ms));
                }
            }
        }
        (p99s_ms.into_iter()).max_by(|first, second| first.1.total_cmp(&second.1))
    }

    fn add_bank(&mut self, arrivals_us: impl Iterator<Item = u64>, completions: &[&Completion]) {
        let timings = TransferTiming::list_timings(arrivals_us, completions);
        for equal in timings.chunk_by(|first, second| first == second) {
            let (timing, count) = (equal[0], equal.len() as u32);
            if timing.is_over_cap {
                self.limit_exceeded_count += u64::from(count);
                continue;
            }
            let TransferTiming {
                arrival_ms,
                completion_ms,
                expiry_ms,
                ..
            } = timing;
            let arrival = get_or_extend(&mut self.milliseconds, arrival_ms as usize);
            arrival.arrival_count += count;
            arrival.last_completion_ms = arrival.last_completion_ms.max(completion_ms);
            if completion_ms != UNFINISHED {
                get_or_extend(&mut self.milliseconds, completion_ms as usize).completion_count +=
                    count;
            } else if expiry_ms != UNFINISHED {
                self.expired_count += u64::from(count);
            } else if timing.is_refused {
                self.refused_count += u64::from(count);
            }
            let result_latency_ms =
                convert_to_ms(timing.get_latency_ms(completion_ms.min(expiry_ms)));
            self.max_result_latency_ms = self.max_result_latency_ms.max(result_latency_ms);
            get_or_extend(
                &mut self.buckets,
                (u64::from(arrival_ms) / self.bucket_ms) as usize,
            )
            .add_transfers(timing.get_latency_ms(completion_ms), count);
        }
    }

    fn sum_counts(&self, interval_ms: Range<u64>, get_count: fn(&Millisecond) -> u32) -> u64 {
        let selected = self.milliseconds.iter().take(interval_ms.end as usize);
        (selected.skip(interval_ms.start as usize))
            .map(|millisecond| u64::from(get_count(millisecond)))
            .sum()
    }

    /// Returns the number of planned transfers.
    pub fn get_transfer_count(&self) -> u64 {
        self.sum_counts(0..u64::MAX, |millisecond| millisecond.arrival_count)
            + self.limit_exceeded_count
    }

    /// Returns the number of transfers without a verified receipt or refusal.
    pub fn count_unfinished(&self) -> u64 {
        self.get_transfer_count()
            - self.limit_exceeded_count
            - self.count_completions(&(0..u64::MAX))
    }

    /// Returns the arrival of the last transfer without a verified receipt.
    pub fn find_last_unfinished_ms(&self) -> Option<u64> {
        (self.milliseconds.iter())
            .rposition(|millisecond| millisecond.last_completion_ms == UNFINISHED)
            .map(|arrival_ms| arrival_ms as u64)
    }

    /// Returns the number of transfers that had arrived but not completed at `time_ms`.
    pub fn count_pending(&self, time_ms: u64) -> u64 {
        self.sum_counts(0..time_ms, |millisecond| millisecond.arrival_count)
            .saturating_sub(self.count_completions(&(0..time_ms.saturating_add(1))))
    }

    /// Returns the number of receipts verified during `interval_ms`.
    pub fn count_completions(&self, interval_ms: &Range<u64>) -> u64 {
        self.sum_counts(interval_ms.clone(), |millisecond| {
            millisecond.completion_count
        })
    }

    /// Returns the percentiles of the transfers that arrived during `interval_ms`, which is widened to whole buckets.
    pub fn compute_percentiles(&self, interval_ms: Range<u64>) -> Percentiles {
        let end_ms = if interval_ms.is_empty() {
            0
        } else {
            interval_ms.end
        };
        let buckets = (self.buckets.iter())
            .take(end_ms.div_ceil(self.bucket_ms) as usize)
            .skip((interval_ms.start / self.bucket_ms) as usize);
        Percentiles::from_counts(buckets.flat_map(|bucket| bucket.0.iter().copied()))
    }

    /// Returns the first time from `heal_ms` on at which every transfer that arrived before
    /// `heal_ms` has its receipt and no pending transfer is older than [`MAX_PENDING_AGE_MS`].
    pub fn find_backlog_end_ms(&self, heal_ms: u64) -> f64 {
        let mut end_ms = heal_ms as f64;
        for (arrival_ms, millisecond) in (0..).zip(&self.milliseconds) {
            if arrival_ms >= heal_ms && (arrival_ms + MAX_PENDING_AGE_MS) as f64 >= end_ms {
                break;
            }
            end_ms = end_ms.max(convert_to_ms(millisecond.last_completion_ms));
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
        let mut table = LatencyTable::new(10_000);
        table.add_bank(
            arrivals_us.into_iter(),
            &completions.iter().collect::<Vec<_>>(),
        );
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
    fn a_transfer_over_the_cap_is_neither_finalized_nor_unfinished() {
        let completion = Completion {
            bank: 0,
            first_sequence: 0,
            transfer_count: 2,
            verdict: Verdict::LimitExceeded,
            elapsed_ms: 500,
        };
        let mut table = LatencyTable::new(10_000);
        table.add_bank([100_000, 200_000, 300_000].into_iter(), &[&completion]);
        assert_eq!(
            (table.get_transfer_count(), table.count_unfinished()),
            (3, 1)
        );
        assert_eq!(
            (
                table.limit_exceeded_count,
                table.count_completions(&(0..u64::MAX))
            ),
            (2, 0)
        );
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
        let mut table = LatencyTable::new(10_000);
        table.add_bank(
            [100_000, 200_000].into_iter(),
            &Vec::from_iter(&completions),
        );
        assert_eq!((table.expired_count, table.count_unfinished()), (2, 2));
        assert_eq!(table.max_result_latency_ms, 7400.0);
    }

    #[test]
    fn the_latest_result_includes_a_transfer_that_was_refused() {
        let build_completion = |(verdict, transfer_count, elapsed_ms)| Completion {
            bank: 0,
            first_sequence: 0,
            transfer_count,
            verdict,
            elapsed_ms,
        };
        for (refused_count, expected) in [(1, (9000.0, 0)), (2, (f64::INFINITY, 1))] {
            let answers = [
                (Verdict::Refused, refused_count, 100),
                (Verdict::Finalized(1), 1, 9100),
            ];
            let (completions, mut table) =
                (answers.map(build_completion), LatencyTable::new(10_000));
            let arrivals_us = std::iter::repeat_n(100_000, refused_count as usize);
            table.add_bank(arrivals_us, &Vec::from_iter(&completions));
            assert_eq!((table.max_result_latency_ms, table.refused_count), expected);
        }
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
