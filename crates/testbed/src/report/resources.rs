//! Figures from the validators' metrics: CPU, memory, WAL size, traffic, stages and events.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::history::{History, Sample};
use crate::observer::{EVENTS_METRIC, STAGES_METRIC, find_label};

const BYTES_PER_MB: f64 = 1e6;

/// A counter's rate per second, summed over all validators.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rate {
    /// Mean before the first fault, or over the whole measurement if it has no onset.
    pub healthy: f64,
    /// Mean over the measurement.
    pub mean: f64,
    /// Highest rate of any second.
    pub peak: f64,
}

/// One stage of `delmora_stage_seconds`, over all validators.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StageLatency {
    /// Number of observations.
    pub count: u64,
    /// Mean.
    pub mean_ms: f64,
    /// Upper bound of the histogram bucket that holds the 99th percentile.
    pub p99_bound_ms: f64,
}

/// Resource use during the measurement. A megabyte is 1,000,000 bytes.
#[derive(Clone, Debug, Serialize)]
pub struct ResourceFigures {
    /// Mean CPU use, summed over all validators.
    pub validator_cpu_cores: f64,
    /// Highest resident memory of any validator.
    pub validator_max_rss_mb: f64,
    /// Mean resident memory of a validator in each tenth of the measurement.
    pub mean_rss_mb_by_tenth: Vec<f64>,
    /// Highest resident memory of any validator in each tenth.
    pub max_rss_mb_by_tenth: Vec<f64>,
    /// Largest WAL of any validator in each tenth.
    pub max_wal_mb_by_tenth: Vec<f64>,
    /// Largest data directory of any validator in each tenth, without its cold store.
    pub max_disk_mb_by_tenth: Vec<f64>,
    /// Socket writes to peers.
    pub frames_per_second: Rate,
    /// Messages to peers.
    pub messages_per_second: Rate,
    /// Bytes to peers.
    pub bytes_per_second: Rate,
    /// Bytes to peers in other regions.
    pub cross_region_bytes_per_second: Rate,
    /// Latency of each processing stage.
    pub stages: BTreeMap<String, StageLatency>,
    /// Counts of `delmora_core_events_total`, summed over all validators.
    pub core_events: BTreeMap<String, u64>,
}

fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn find_max(values: &[f64]) -> f64 {
    values.iter().copied().fold(f64::NAN, f64::max)
}

/// Spreads each increment between two samples evenly over the seconds of `window_ms` that it covers.
fn list_second_rates<'a>(
    samples: impl IntoIterator<Item = &'a Vec<Sample>>,
    window_ms: &Range<u64>,
    get_counter: fn(&Sample) -> u64,
) -> Vec<f64> {
    let second_count = ((window_ms.end - window_ms.start) / 1000).max(1);
    let mut rates = vec![0.0; second_count as usize];
    for pair in samples.into_iter().flat_map(|samples| samples.windows(2)) {
        let (earlier, later) = (&pair[0], &pair[1]);
        let is_restarted =
            later.cpu_ms < earlier.cpu_ms || get_counter(later) < get_counter(earlier);
        let increment = get_counter(later)
            - if is_restarted {
                0
            } else {
                get_counter(earlier)
            };
        let [from_ms, to_ms] =
            [earlier, later].map(|sample| sample.time_ms.saturating_sub(window_ms.start));
        for second in from_ms / 1000..to_ms.div_ceil(1000).min(second_count) {
            let overlap_ms = to_ms
                .min((second + 1) * 1000)
                .saturating_sub(from_ms.max(second * 1000));
            let interval_ms = later.time_ms.saturating_sub(earlier.time_ms).max(1);
            rates[second as usize] += increment as f64 * overlap_ms as f64 / interval_ms as f64;
        }
    }
    rates
}

/// Returns the mean CPU use of each sampled validator.
pub(super) fn list_validator_cores(
    history: &History,
    window_ms: &Range<u64>,
) -> BTreeMap<usize, f64> {
    let compute_cores = |(&validator, samples)| {
        let rates = list_second_rates([samples], window_ms, |sample| sample.cpu_ms);
        (validator, compute_mean(&rates) / 1e3)
    };
    history.samples.iter().map(compute_cores).collect()
}

fn compute_rate(
    history: &History,
    window_ms: &Range<u64>,
    get_counter: fn(&Sample) -> u64,
) -> Rate {
    let rates = list_second_rates(history.samples.values(), window_ms, get_counter);
    let second_count = rates.len() as u64;
    let onsets = history
        .faults
        .iter()
        .filter_map(|fault| fault.start_ms.checked_sub(window_ms.start));
    let healthy_seconds = onsets
        .min()
        .map_or(second_count, |onset_ms| (onset_ms / 1000).min(second_count));
    Rate {
        healthy: compute_mean(&rates[..healthy_seconds as usize]),
        mean: compute_mean(&rates),
        peak: find_max(&rates),
    }
}

/// The validators' memory and disk during one interval.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Footprint {
    /// Mean resident memory of a validator.
    pub mean_rss_mb: f64,
    /// Highest resident memory of any validator.
    pub max_rss_mb: f64,
    /// Largest WAL.
    pub max_wal_mb: f64,
    /// Largest data directory.
    pub max_disk_mb: f64,
}

impl Footprint {
    pub(super) fn measure_interval(history: &History, interval_ms: &Range<u64>) -> Self {
        let select_mb = |(time_ms, byte_count): (u64, u64)| {
            interval_ms
                .contains(&time_ms)
                .then_some(byte_count as f64 / BYTES_PER_MB)
        };
        let list_gauge_mb = |get_bytes: fn(&Sample) -> u64| {
            let samples = history.samples.values().flatten();
            Vec::from_iter(
                samples.filter_map(|sample| select_mb((sample.time_ms, get_bytes(sample)))),
            )
        };
        let rss_mb = list_gauge_mb(|sample| sample.rss_bytes);
        Self {
            mean_rss_mb: compute_mean(&rss_mb),
            max_rss_mb: find_max(&rss_mb),
            max_wal_mb: find_max(&list_gauge_mb(|sample| sample.wal_bytes)),
            max_disk_mb: find_max(&Vec::from_iter(
                history.disk_samples.iter().copied().filter_map(select_mb),
            )),
        }
    }
}

/// Returns the series of `metric` that have `label`: label value, series and counter value.
fn iter_series<'a>(
    history: &'a History,
    metric: &str,
    label: &str,
) -> impl Iterator<Item = (&'a str, &'a str, f64)> {
    history.counters.iter().filter_map(move |(series, value)| {
        let labels = series
            .strip_prefix(metric)
            .filter(|labels| labels.starts_with('{'))?;
        Some((find_label(labels, label)?, series.as_str(), *value))
    })
}

fn compute_stage_latencies(history: &History) -> BTreeMap<String, StageLatency> {
    let [count_metric, sum_metric, bucket_metric] =
        ["count", "sum", "bucket"].map(|suffix| format!("{STAGES_METRIC}_{suffix}"));
    iter_series(history, &count_metric, "stage")
        .map(|(stage, _, count)| {
            let iter_stage =
                |metric| iter_series(history, metric, "stage").filter(|entry| entry.0 == stage);
            let total_s: f64 = iter_stage(&sum_metric).map(|entry| entry.2).sum();
            let p99_bound_s = iter_stage(&bucket_metric)
                .filter(|(_, _, cumulative_count)| *cumulative_count >= 0.99 * count)
                .filter_map(|(_, series, _)| find_label(series, "le")?.parse().ok())
                .fold(f64::INFINITY, f64::min);
            let latency = StageLatency {
                count: count as u64,
                mean_ms: total_s * 1e3 / count,
                p99_bound_ms: p99_bound_s * 1e3,
            };
            (stage.to_owned(), latency)
        })
        .collect()
}

impl ResourceFigures {
    pub(super) fn compute_figures(history: &History, window_ms: &Range<u64>) -> Self {
        let get_start_ms =
            |tenth: u64| window_ms.start + (window_ms.end - window_ms.start) * tenth / 10;
        let tenths: Vec<_> = (0..10)
            .map(|tenth| {
                Footprint::measure_interval(
                    history,
                    &(get_start_ms(tenth)..get_start_ms(tenth + 1)),
                )
            })
            .collect();
        let list_tenths =
            |get_value: fn(&Footprint) -> f64| Vec::from_iter(tenths.iter().map(get_value));
        let max_rss_mb_by_tenth = list_tenths(|tenth| tenth.max_rss_mb);
        Self {
            validator_cpu_cores: compute_rate(history, window_ms, |sample| sample.cpu_ms).mean
                / 1e3,
            validator_max_rss_mb: find_max(&max_rss_mb_by_tenth)
                .max(history.peak_rss_bytes as f64 / BYTES_PER_MB),
            mean_rss_mb_by_tenth: list_tenths(|tenth| tenth.mean_rss_mb),
            max_rss_mb_by_tenth,
            max_wal_mb_by_tenth: list_tenths(|tenth| tenth.max_wal_mb),
            max_disk_mb_by_tenth: list_tenths(|tenth| tenth.max_disk_mb),
            frames_per_second: compute_rate(history, window_ms, |sample| sample.frames_sent),
            messages_per_second: compute_rate(history, window_ms, |sample| sample.messages_sent),
            bytes_per_second: compute_rate(history, window_ms, |sample| sample.bytes_sent),
            cross_region_bytes_per_second: compute_rate(history, window_ms, |sample| {
                sample.cross_region_bytes_sent
            }),
            stages: compute_stage_latencies(history),
            core_events: iter_series(history, EVENTS_METRIC, "event")
                .map(|(event, _, count)| (event.to_owned(), count as u64))
                .collect(),
        }
    }
}
