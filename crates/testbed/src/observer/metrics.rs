//! Scrapes a validator's `/metrics` once a second.

use std::collections::BTreeMap;
use std::ops::Range;

use super::api::ValidatorApi;
use crate::clock::{get_unix_time_ms, sleep_until_unix_time};
use crate::history::{Record, Recorder, Sample};

pub(crate) const EVENTS_METRIC: &str = "delmora_core_events_total";
pub(crate) const STAGES_METRIC: &str = "delmora_stage_seconds";
pub(crate) const BYTES_SENT_METRIC: &str = "delmora_network_bytes_sent_total";
const SCRAPE_INTERVAL_MS: u64 = 1000;
/// Coprime to the interval, so that the validators of one machine are scraped at different times.
const STAGGER_MS: u64 = 37;
/// Counter increments are named series and therefore large, so they are recorded rarely.
const SCRAPES_PER_COUNTER_RECORD: u64 = 120;

/// Returns the value of `label` in a Prometheus series such as `name{label="value"}`.
pub(crate) fn find_label<'a>(series: &'a str, label: &str) -> Option<&'a str> {
    let labels = series.split_once('{')?.1.strip_suffix('}')?;
    labels.split(',').find_map(|pair| {
        Some(
            pair.strip_prefix(label)?
                .strip_prefix('=')?
                .trim_matches('"'),
        )
    })
}

fn iter_series(text: &str) -> impl Iterator<Item = (&str, f64)> {
    text.lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series, value.parse().ok()?))
        })
}

fn parse_sample(validator: usize, time_ms: u64, text: &str) -> Sample {
    let mut sample = Sample {
        validator,
        time_ms,
        ..Sample::default()
    };
    for (series, value) in iter_series(text) {
        match series.split_once('{').map_or(series, |(name, _)| name) {
            "process_cpu_seconds_total" => sample.cpu_ms = (value * 1e3) as u64,
            "process_resident_memory_bytes" => sample.rss_bytes = value as u64,
            "delmora_wal_bytes" => sample.wal_bytes = value as u64,
            "delmora_network_frames_sent_total" => sample.frames_sent += value as u64,
            "delmora_network_messages_sent_total" => sample.messages_sent += value as u64,
            BYTES_SENT_METRIC => {
                sample.bytes_sent += value as u64;
                if find_label(series, "scope") == Some("cross_region") {
                    sample.cross_region_bytes_sent += value as u64;
                }
            }
            _ => {}
        }
    }
    sample
}

/// Sums the increments of event and byte counters and stage histograms since the first scrape.
#[derive(Default)]
struct CounterTracker {
    /// The CPU time and the counters of the previous scrape.
    previous: Option<(u64, BTreeMap<String, f64>)>,
    increments: BTreeMap<String, f64>,
}

impl CounterTracker {
    fn add_scrape(&mut self, cpu_ms: u64, text: &str) {
        let current: BTreeMap<String, f64> = iter_series(text)
            .filter(|(series, _)| {
                [EVENTS_METRIC, STAGES_METRIC, BYTES_SENT_METRIC]
                    .iter()
                    .any(|metric| series.starts_with(metric))
            })
            .map(|(series, value)| (series.to_owned(), value))
            .collect();
        if let Some((previous_cpu_ms, previous)) = &self.previous {
            let is_restarted = cpu_ms < *previous_cpu_ms;
            for (series, &value) in &current {
                let base = previous
                    .get(series)
                    .filter(|&&base| !is_restarted && base <= value);
                let increment = value - base.unwrap_or(&0.0);
                if increment > 0.0 {
                    *self.increments.entry(series.clone()).or_default() += increment;
                }
            }
        }
        self.previous = Some((cpu_ms, current));
    }

    fn take_record(&mut self) -> Record {
        Record::CountersIncreased(std::mem::take(&mut self.increments).into_iter().collect())
    }
}

/// Records the remaining increments also when sampling is cancelled.
struct CounterRecorder(CounterTracker, Recorder);

impl Drop for CounterRecorder {
    fn drop(&mut self) {
        self.1.append_record(self.0.take_record());
    }
}

/// Records samples from just before to just after `window_ms` (Unix time). A failed scrape is skipped.
pub(crate) async fn record_metrics(api: ValidatorApi, window_ms: Range<u64>, recorder: Recorder) {
    let mut counters = CounterRecorder(CounterTracker::default(), recorder.clone());
    let mut due_ms = window_ms
        .start
        .saturating_sub(api.validator as u64 * STAGGER_MS % SCRAPE_INTERVAL_MS);
    for scrape_count in 1.. {
        sleep_until_unix_time(due_ms).await;
        if let Ok(text) = api.get_metrics().await {
            let sample = parse_sample(api.validator, get_unix_time_ms(), &text);
            recorder.append_record(Record::Sampled(sample));
            counters.0.add_scrape(sample.cpu_ms, &text);
        }
        if due_ms >= window_ms.end {
            return;
        }
        if scrape_count % SCRAPES_PER_COUNTER_RECORD == 0 {
            recorder.append_record(counters.0.take_record());
        }
        due_ms +=
            (get_unix_time_ms().saturating_sub(due_ms) + 1).next_multiple_of(SCRAPE_INTERVAL_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_sums_lanes_and_separates_cross_region_bytes() {
        let text = "# HELP process_cpu_seconds 7\nprocess_cpu_seconds_total 1.5\n\
            delmora_network_bytes_sent_total{lane=\"batch\",scope=\"region\"} 10\n\
            delmora_network_bytes_sent_total{lane=\"batch\",scope=\"cross_region\"} 20\n\
            delmora_network_bytes_sent_total{lane=\"sync\",scope=\"cross_region\"} 40\n";
        let expected = Sample {
            cpu_ms: 1500,
            bytes_sent: 70,
            cross_region_bytes_sent: 60,
            ..Sample::default()
        };
        assert_eq!(parse_sample(0, 0, text), expected);
    }

    #[test]
    fn counter_increments_continue_across_a_restart() {
        let series = "delmora_core_events_total{event=\"timeout\"}";
        let mut tracker = CounterTracker::default();
        for (cpu_ms, value) in [(100, 5), (200, 7), (10, 9)] {
            tracker.add_scrape(cpu_ms, &format!("{series} {value}\n"));
        }
        assert_eq!(
            tracker.take_record(),
            Record::CountersIncreased(vec![(series.to_owned(), 11.0)])
        );
    }
}
