//! The record of every transfer of the banks, and its percentiles.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

struct Entry {
    bank: usize,
    scheduled_ms: u64,
    finalized_ms: Option<u64>,
}

/// The time of each transfer from its scheduled arrival until its bank holds the receipt.
#[derive(Default)]
pub struct LatencyLog(Vec<Entry>);

/// Percentiles of some transfers. An unfinished transfer counts as `u64::MAX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latency {
    pub transfer_count: usize,
    pub unfinished_count: usize,
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

impl LatencyLog {
    /// Returns the index of the new entry. `scheduled_ms` never decreases.
    pub(crate) fn add_transfer(&mut self, bank: usize, scheduled_ms: u64) -> usize {
        self.0.push(Entry {
            bank,
            scheduled_ms,
            finalized_ms: None,
        });
        self.0.len() - 1
    }

    pub(crate) fn record_receipt(&mut self, index: usize, now_ms: u64) {
        self.0[index].finalized_ms = Some(now_ms);
    }

    /// Covers the transfers that arrived in `scheduled_ms`.
    pub fn compute_latency(&self, scheduled_ms: Range<u64>) -> Latency {
        self.compute_bank_latency(|_| true, scheduled_ms)
    }

    /// Covers only the banks for which `is_covered` holds. Bank 0 is the largest.
    pub fn compute_bank_latency(
        &self,
        is_covered: impl Fn(usize) -> bool,
        scheduled_ms: Range<u64>,
    ) -> Latency {
        let [first, end] = [scheduled_ms.start, scheduled_ms.end]
            .map(|time_ms| self.0.partition_point(|entry| entry.scheduled_ms < time_ms));
        let mut latencies_ms: Vec<_> = (self.0[first..end].iter())
            .filter(|entry| is_covered(entry.bank))
            .map(|entry| {
                entry
                    .finalized_ms
                    .map_or(u64::MAX, |time_ms| time_ms - entry.scheduled_ms)
            })
            .collect();
        latencies_ms.sort_unstable();
        let transfer_count = latencies_ms.len();
        assert!(
            transfer_count > 0,
            "the covered banks have no transfer in {scheduled_ms:?}"
        );
        let get_percentile_ms =
            |percent: usize| latencies_ms[(transfer_count * percent).div_ceil(100) - 1];
        Latency {
            transfer_count,
            unfinished_count: transfer_count
                - latencies_ms.partition_point(|time_ms| *time_ms < u64::MAX),
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: get_percentile_ms(100),
        }
    }

    /// Returns the highest p99 of any one bank for which `is_covered` holds.
    pub fn compute_worst_bank_p99_ms(
        &self,
        is_covered: impl Fn(usize) -> bool,
        scheduled_ms: Range<u64>,
    ) -> u64 {
        let entries = (self.0.iter()).filter(|entry| scheduled_ms.contains(&entry.scheduled_ms));
        let banks: BTreeSet<_> = entries.map(|entry| entry.bank).collect();
        (banks.into_iter().filter(|bank| is_covered(*bank)))
            .map(|bank| self.compute_bank_latency(|other| other == bank, scheduled_ms.clone()))
            .fold(0, |max_ms, latency| latency.p99_ms.max(max_ms))
    }

    /// Returns the first time at which all transfers from before `start_ms` have receipts, and no
    /// other has waited more than `max_age_ms`.
    pub fn find_backlog_end_ms(&self, start_ms: u64, max_age_ms: u64) -> Option<u64> {
        let mut end_ms = start_ms;
        for entry in &self.0 {
            if entry.scheduled_ms >= start_ms && entry.scheduled_ms + max_age_ms >= end_ms {
                break;
            }
            end_ms = end_ms.max(entry.finalized_ms?);
        }
        Some(end_ms)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] =
            [self.p50_ms, self.p99_ms, self.max_ms].map(|time_ms| match time_ms {
                u64::MAX => "infinite".to_owned(),
                _ => format!("{time_ms} ms"),
            });
        let (unfinished_count, transfer_count) = (self.unfinished_count, self.transfer_count);
        write!(
            formatter,
            "p50 {p50}, p99 {p99}, max {max}, {unfinished_count} of {transfer_count} unfinished"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfinished_transfer_counts_as_infinite() {
        let mut log = LatencyLog::default();
        for time_ms in 1..100 {
            let index = log.add_transfer(0, time_ms);
            log.record_receipt(index, 2 * time_ms);
        }
        log.add_transfer(1, 100);
        let expected = Latency {
            transfer_count: 100,
            unfinished_count: 1,
            p50_ms: 50,
            p99_ms: 99,
            max_ms: u64::MAX,
        };
        assert_eq!(log.compute_latency(0..101), expected);
        assert_eq!(
            log.compute_bank_latency(|bank| bank == 0, 0..101).max_ms,
            99
        );
        assert_eq!(log.compute_worst_bank_p99_ms(|_| true, 0..100), 99);
        assert_eq!(log.compute_worst_bank_p99_ms(|_| true, 0..101), u64::MAX);
        assert_eq!(log.find_backlog_end_ms(10, 20), Some(18));
        assert_eq!(log.find_backlog_end_ms(50, 20), None);
    }
}
