//! Figures about each surge of the load: goodput while it lasts, and the return to normal.

use serde::Serialize;

use super::latency::LatencyTable;
use crate::history::History;
use crate::workload::{LoadPlan, Surge};

/// Latency is normal if the p99 of one second is at most this multiple of the p99 before the first surge.
const NORMAL_LATENCY_FACTOR: f64 = 1.25;

/// One surge. A duration is infinite if its event never came.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SurgeFigures {
    /// Onset, after the warm-up.
    pub start_s: f64,
    /// Arrivals per second during it.
    pub offered_per_second: f64,
    /// Receipts verified per second during it.
    pub goodput_per_second: f64,
    /// p99 of the transfers that arrived during it.
    pub p99_ms: f64,
    /// If only the largest banks surge: the same for all other banks.
    pub other_banks_p99_ms: Option<f64>,
    /// p99 of the transfers that the smallest tenth of the banks sent during it.
    pub small_banks_p99_ms: f64,
    /// From its end until all earlier transfers had receipts and no pending transfer was older than 2 s.
    pub backlog_cleared_ms: f64,
    /// From then until the start of the first second of arrivals with normal latency.
    pub normal_latency_ms: f64,
    /// If transfers expired: from its end until the deadline of the run's last unfinished transfer.
    pub last_expiry_ms: Option<f64>,
}

impl SurgeFigures {
    pub(super) fn list_figures(
        history: &History,
        plan: &LoadPlan,
        latencies: &LatencyTable,
    ) -> Vec<Self> {
        let Some(first) = plan.surges.first() else {
            return Vec::new();
        };
        let bank_count = plan.workload.banks;
        let small_banks = bank_count - bank_count.div_ceil(10)..bank_count;
        let small_latencies =
            LatencyTable::build_table(history, |bank| small_banks.contains(&bank));
        let normal_p99_ms = NORMAL_LATENCY_FACTOR
            * latencies
                .compute_percentiles(plan.warmup_ms..first.start_ms)
                .p99_ms;
        let last_deadline_ms = latencies
            .find_last_unfinished_ms()
            .filter(|_| latencies.expired_count > 0)
            .map(|arrival_ms| arrival_ms as f64 + plan.validity_ms as f64);
        let compute_figures = |&Surge {
                                   start_ms,
                                   end_ms,
                                   banks,
                                   ..
                               }: &Surge| {
            let length_s = (end_ms - start_ms) as f64 / 1e3;
            let cleared_ms = latencies.find_backlog_end_ms(end_ms);
            let normal_ms =
                (cleared_ms as u64..plan.get_total_ms())
                    .step_by(1000)
                    .find(|&from_ms| {
                        latencies
                            .compute_percentiles(from_ms..from_ms + 1000)
                            .p99_ms
                            <= normal_p99_ms
                    });
            let percentiles = latencies.compute_percentiles(start_ms..end_ms);
            Self {
                p99_ms: percentiles.p99_ms,
                other_banks_p99_ms: banks.map(|count| {
                    LatencyTable::build_table(history, |bank| (count..bank_count).contains(&bank))
                        .compute_percentiles(start_ms..end_ms)
                        .p99_ms
                }),
                start_s: (start_ms as f64 - plan.warmup_ms as f64) / 1e3,
                offered_per_second: percentiles.transfer_count as f64 / length_s,
                goodput_per_second: latencies.count_completions(&(start_ms..end_ms)) as f64
                    / length_s,
                small_banks_p99_ms: small_latencies.compute_percentiles(start_ms..end_ms).p99_ms,
                backlog_cleared_ms: cleared_ms - end_ms as f64,
                normal_latency_ms: normal_ms.map_or(f64::INFINITY, |time_ms| {
                    (time_ms - cleared_ms as u64) as f64
                }),
                last_expiry_ms: last_deadline_ms.map(|deadline_ms| deadline_ms - end_ms as f64),
            }
        };
        plan.surges.iter().map(compute_figures).collect()
    }
}
