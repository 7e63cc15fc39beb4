//! The whole report, and its part that needs only the banks' records.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::{Context, Result, bail};
use delmora_types::print_line;
use serde::Serialize;

use super::chain::{ChainFigures, Timeline};
use super::changes::ChangeFigures;
use super::cpu::CpuFigures;
use super::latency::{LatencyTable, Percentiles};
use super::recovery::{FaultAnalysis, FaultFigures};
use super::resources::{Footprint, ResourceFigures, list_validator_cores};
use super::surges::SurgeFigures;
use crate::history::{Completion, GeneratorStatistics, History, Violation};
use crate::workload::LoadPlan;

const MINUTE_MS: u64 = 60_000;
const WINDOW_MS: u64 = 5000;
const SERIES_STEP_MS: u64 = 250;
/// The part of a fault's onset that `latency_p99_after_onset_ms` excludes.
const ONSET_MS: u64 = 2000;
/// The same for `worst_bank`.
const WORST_BANK_ONSET_MS: u64 = 5000;
const MAX_LISTED_VIOLATIONS: usize = 50;

/// Latency of the transfers that arrived in one interval.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SeriesPoint {
    /// Start of the interval, after the warm-up.
    pub time_s: f64,
    /// Its percentiles.
    #[serde(flatten)]
    pub percentiles: Percentiles,
}

/// One minute of the measurement, or ten minutes if it is longer than 20.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Period {
    /// Its start and the latency of its transfers.
    #[serde(flatten)]
    pub latency: SeriesPoint,
    /// The validators' memory and disk.
    #[serde(flatten)]
    pub footprint: Footprint,
}

/// The bank that offers `bulk_rate`. It is expected to be throttled.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BulkFigures {
    /// Transfers that it was to submit.
    pub offered_transfers: u64,
    /// Transfers without a receipt, the refused ones included.
    pub unfinished_transfers: u64,
    /// Transfers that its client's full queue refused.
    pub refused_transfers: u64,
    /// p99 of all other banks, which equals `latency_p99_ms`.
    pub other_banks_p99_ms: f64,
}

/// What the banks saw. All figures but `finalized_per_second` exclude the bulk bank.
#[derive(Clone, Debug, Serialize)]
pub struct LoadFigures {
    /// Seed of the first load shard.
    pub seed: u64,
    /// Offered transfers per second, over the shards that were recorded.
    pub rate: f64,
    /// Length of the measurement.
    pub duration_s: f64,
    /// Median latency.
    pub latency_p50_ms: f64,
    /// 99th percentile.
    pub latency_p99_ms: f64,
    /// Maximum.
    pub latency_max_ms: f64,
    /// Receipts verified per second during the measurement.
    pub finalized_per_second: f64,
    /// Planned transfers, warm-up included.
    pub offered_transfers: u64,
    /// Those of them with no verified receipt, conflict or `limit_exceeded`.
    pub unfinished_transfers: u64,
    /// The unfinished transfers that are verified to have expired.
    pub expired_transfers: u64,
    /// The unfinished transfers that their client's full queue refused at once.
    pub refused_transfers: u64,
    /// Transfers that are verified to be over their member's cap. The latencies omit them.
    pub limit_exceeded_transfers: u64,
    /// With `validity_ms`, the longest time from a deadline to the transfer's proved result. Negative if all came earlier.
    pub latest_result_after_deadline_ms: Option<f64>,
    /// p99 of the banks of `shared_home`.
    pub shared_home_p99_ms: Option<f64>,
    /// `latency_windows` of those banks.
    pub shared_home_windows: Option<Vec<SeriesPoint>>,
    /// With `follow_statements`, the latency until the creditor's verified statement lists a transfer.
    pub creditor_latency: Option<Percentiles>,
    /// Counts of the banks' probes, resends, lookups and conflicts.
    pub bank_counters: BTreeMap<String, u64>,
    /// Present if the load has a bulk bank.
    pub bulk_bank: Option<BulkFigures>,
    /// Each surge of the load.
    pub surges: Vec<SurgeFigures>,
    /// The worst lag and the total counts of the load generators.
    pub generator: GeneratorStatistics,
    /// Each second in which a generator lagged by over 50 ms, and that lag in ms. Latency includes the lag.
    pub generator_lags: Vec<(f64, u64)>,
    /// Latency for each 5 s.
    pub latency_windows: Vec<SeriesPoint>,
    /// Latency for each 250 ms, for plots.
    pub latency_series: Vec<SeriesPoint>,
}

/// The result of `delmora bench` and `delmora testbed report`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Number of validators.
    pub validators: usize,
    /// Number of validators with an observer.
    pub observed_validators: usize,
    /// Number of violations.
    pub violations: usize,
    /// The first violations.
    pub violation_details: Vec<Violation>,
    /// Longest time between consecutive slots at a live validator.
    pub longest_stall_ms: Option<u64>,
    /// The same, without the times at which more than `f` validators were out.
    pub longest_stall_with_quorum_ms: Option<u64>,
    /// p99 of the transfers that arrived 2 s or more after the first fault's onset.
    pub latency_p99_after_onset_ms: Option<f64>,
    /// The bank with the highest p99 from 5 s after the first fault's onset, and that p99.
    pub worst_bank_p99_ms: Option<(u32, f64)>,
    /// The CPU time of a transfer.
    pub cpu: Option<CpuFigures>,
    /// Percentage of the link proxy's deliveries that were late. A high value means that the machine was saturated.
    pub proxy_late_percent: Option<f64>,
    /// Bytes of catch-up traffic for each byte of the blocks that validators missed in healed outages.
    pub block_copies_fetched: Option<f64>,
    /// Latency, memory and disk over time.
    pub periods: Vec<Period>,
    /// Each fault and its recovery.
    pub faults: Vec<FaultFigures>,
    /// Each change of the configuration.
    pub changes: Vec<ChangeFigures>,
    /// Figures about the chain.
    #[serde(flatten)]
    pub chain: ChainFigures,
    /// Figures from the validators' metrics.
    #[serde(flatten)]
    pub resources: ResourceFigures,
    /// What the banks saw.
    #[serde(flatten)]
    pub load: LoadFigures,
}

/// Prints `figures` to standard output, as text or as one line of JSON.
pub fn print_figures(figures: &(impl Display + Serialize), is_json: bool) -> Result<()> {
    let text = if is_json {
        serde_json::to_string(figures)?
    } else {
        figures.to_string()
    };
    print_line!("{}", text.trim_end());
    Ok(())
}

fn get_first_plan(history: &History) -> Result<&LoadPlan> {
    Ok(&history
        .shards
        .first()
        .context("the record files contain no load")?
        .plan)
}

fn merge_generator_statistics(history: &History) -> GeneratorStatistics {
    let shards = history
        .shards
        .iter()
        .filter_map(|shard| shard.statistics.as_ref());
    shards.fold(GeneratorStatistics::default(), |total, shard| {
        GeneratorStatistics {
            scheduling_lag_p99_ms: total.scheduling_lag_p99_ms.max(shard.scheduling_lag_p99_ms),
            scheduling_lag_max_ms: total.scheduling_lag_max_ms.max(shard.scheduling_lag_max_ms),
            late_signature_count: total.late_signature_count + shard.late_signature_count,
            failover_count: total.failover_count + shard.failover_count,
            resubmitted_transfer_count: total.resubmitted_transfer_count
                + shard.resubmitted_transfer_count,
        }
    })
}

fn build_series(plan: &LoadPlan, latencies: &LatencyTable, step_ms: u64) -> Vec<SeriesPoint> {
    let build_point = |start_ms| SeriesPoint {
        time_s: (start_ms - plan.warmup_ms) as f64 / 1e3,
        percentiles: latencies.compute_percentiles(start_ms..start_ms + step_ms),
    };
    (plan.warmup_ms..plan.get_total_ms())
        .step_by(step_ms as usize)
        .map(build_point)
        .collect()
}

impl LoadFigures {
    /// Computes the figures that need only the load generators' records.
    pub fn from_history(history: &History) -> Result<Self> {
        let plan = get_first_plan(history)?;
        let latencies =
            LatencyTable::build_table(history, |bank| !plan.workload.is_bulk_bank(bank));
        Ok(Self::compute_figures(history, plan, &latencies))
    }

    fn compute_figures(history: &History, plan: &LoadPlan, latencies: &LatencyTable) -> Self {
        let measured_ms = plan.warmup_ms..plan.get_total_ms();
        let duration_s = plan.duration_ms as f64 / 1e3;
        let overall = latencies.compute_percentiles(measured_ms.clone());
        let bulk = LatencyTable::build_table(history, |bank| plan.workload.is_bulk_bank(bank));
        let banks = history.shards.iter().flat_map(|shard| &shard.plan.banks);
        let regular_banks = banks.filter(|&&bank| !plan.workload.is_bulk_bank(bank));
        let shared_home = plan.workload.shared_home.map(|_| {
            LatencyTable::build_table(history, |bank| {
                plan.workload.find_shared_home(bank).is_some()
            })
        });
        let rates = plan.workload.list_bank_rates();
        let rate: f64 = regular_banks.map(|&bank| rates[bank as usize]).sum();
        let completion_count =
            latencies.count_completions(&measured_ms) + bulk.count_completions(&measured_ms);
        Self {
            seed: plan.seed,
            rate: (rate * 1e3).round() / 1e3,
            duration_s,
            latency_p50_ms: overall.p50_ms,
            latency_p99_ms: overall.p99_ms,
            latency_max_ms: overall.max_ms,
            finalized_per_second: completion_count as f64 / duration_s,
            offered_transfers: latencies.get_transfer_count(),
            unfinished_transfers: latencies.count_unfinished(),
            expired_transfers: latencies.expired_count,
            refused_transfers: latencies.refused_count,
            limit_exceeded_transfers: latencies.limit_exceeded_count,
            latest_result_after_deadline_ms: (plan.workload.validity_ms)
                .map(|validity_ms| latencies.max_result_latency_ms - validity_ms as f64),
            shared_home_p99_ms: (shared_home.as_ref())
                .map(|table| table.compute_percentiles(measured_ms.clone()).p99_ms),
            shared_home_windows: shared_home.map(|table| build_series(plan, &table, WINDOW_MS)),
            creditor_latency: plan.workload.follow_statements.then(|| {
                let credits = Completion::group_by_bank(&history.credits);
                LatencyTable::from_completions(history, credits, |bank| {
                    !plan.workload.is_bulk_bank(bank)
                })
                .compute_percentiles(measured_ms.clone())
            }),
            bank_counters: history.bank_counters.clone(),
            bulk_bank: (bulk.get_transfer_count() > 0).then(|| BulkFigures {
                offered_transfers: bulk.get_transfer_count(),
                unfinished_transfers: bulk.count_unfinished(),
                refused_transfers: bulk.refused_count,
                other_banks_p99_ms: overall.p99_ms,
            }),
            surges: SurgeFigures::list_figures(history, plan, latencies),
            generator: merge_generator_statistics(history),
            generator_lags: (history.generator_lags_ms.iter())
                .map(|(&second, &lag_ms)| (second as f64 - plan.warmup_ms as f64 / 1e3, lag_ms))
                .collect(),
            latency_windows: build_series(plan, latencies, WINDOW_MS),
            latency_series: build_series(plan, latencies, SERIES_STEP_MS),
        }
    }
}

impl Report {
    /// Returns an error that names the first violation, if there is one.
    pub fn ensure_no_violations(&self) -> Result<()> {
        match self.violation_details.first() {
            Some(Violation {
                promise,
                description,
            }) => bail!(
                "{} violations; first: {promise}: {description}",
                self.violations
            ),
            None => Ok(()),
        }
    }

    /// Checks the promises and computes all figures.
    pub fn from_history(history: &History) -> Result<Self> {
        let plan = get_first_plan(history)?;
        let violations = history.check_promises();
        let window_ms =
            plan.start_time_ms + plan.warmup_ms..plan.start_time_ms + plan.get_total_ms();
        let latencies =
            LatencyTable::build_table(history, |bank| !plan.workload.is_bulk_bank(bank));
        let timeline = Timeline::from_history(history);
        let analysis = FaultAnalysis {
            history,
            plan,
            timeline: &timeline,
            latencies: &latencies,
        };
        let mut faults: Vec<_> = history
            .faults
            .iter()
            .map(|fault| analysis.compute_figures(fault))
            .collect();
        faults.sort_by(|first, second| first.start_s.total_cmp(&second.start_s));
        let first_onset_ms = history.faults.iter().map(|fault| fault.start_ms).min();
        let period_ms = if plan.duration_ms > 20 * MINUTE_MS {
            10 * MINUTE_MS
        } else {
            MINUTE_MS
        };
        let starts_ms = window_ms.clone().step_by(period_ms as usize);
        let periods = build_series(plan, &latencies, period_ms)
            .into_iter()
            .zip(starts_ms)
            .map(|(latency, start_ms)| Period {
                latency,
                footprint: Footprint::measure_interval(
                    history,
                    &(start_ms..window_ms.end.min(start_ms + period_ms)),
                ),
            });
        let load = LoadFigures::compute_figures(history, plan, &latencies);
        let skip_onset = |onset_ms: u64, skipped_ms| {
            onset_ms.saturating_add(skipped_ms).max(window_ms.start) - plan.start_time_ms
        };
        Ok(Self {
            validators: history.network.validator_regions.len(),
            observed_validators: history.streams.len(),
            violations: violations.len(),
            violation_details: violations.into_iter().take(MAX_LISTED_VIOLATIONS).collect(),
            longest_stall_ms: timeline.find_longest_stall_ms(history, &window_ms, &[]),
            longest_stall_with_quorum_ms: timeline.find_longest_stall_ms(
                history,
                &window_ms,
                &history.list_quorum_losses(),
            ),
            latency_p99_after_onset_ms: first_onset_ms.map(|onset_ms| {
                let from_ms = skip_onset(onset_ms, ONSET_MS);
                latencies.compute_percentiles(from_ms..u64::MAX).p99_ms
            }),
            worst_bank_p99_ms: first_onset_ms.and_then(|onset_ms| {
                LatencyTable::find_worst_bank(history, skip_onset(onset_ms, WORST_BANK_ONSET_MS))
            }),
            cpu: CpuFigures::compute_figures(
                history,
                &plan.workload,
                &list_validator_cores(history, &window_ms),
                load.finalized_per_second,
            ),
            proxy_late_percent: history.proxy_late_percent,
            block_copies_fetched: analysis.compute_block_copies(),
            periods: periods.collect(),
            faults,
            changes: history
                .changes
                .iter()
                .map(|change| ChangeFigures::compute_figures(change, &timeline, window_ms.start))
                .collect(),
            chain: ChainFigures::compute_figures(history, &timeline, &window_ms),
            resources: ResourceFigures::compute_figures(history, &window_ms),
            load,
        })
    }
}
