//! When the faults and surges of a measurement start and end.

use std::ops::Range;

use super::options::{CutDirection, SHORT_LIFETIME_MS};
use super::placement::select_by_region;
use super::{Benchmark, BenchmarkOptions};
use crate::{Crash, Fault, LinkEffect, Scenario, ValidatorSet};

/// Connections and rejoins end within this time.
const WARMUP_MS: u64 = 4_000;
/// Faults start after this much of the measurement.
const HEALTHY_MS: u64 = 2_000;
pub(super) const MIN_DEFAULT_DURATION_MS: u64 = 20_000;
/// The default duration includes this much ordinary operation after a backlog.
pub(super) const SETTLING_MS: u64 = 7_000;
/// A key generation and a window of slots end within this time.
const ACTIVATION_MS: u64 = 20_000;
/// Shorter than the backlog of a halt of 5 s at the reference load.
const HALT_GAP_MS: u64 = 2_000;
const SLOWDOWN_COUNT: usize = 3;
const SLOWDOWN_GAP_MS: u64 = 2_000;
/// The foreground core does the work of two threads, each of which the testbed limits to a fifth of a core.
const SLOWDOWN_FACTOR: u64 = 3;
/// A real validator waits for about three fsyncs, so this matches a `sync_delay_ms` of 400 in the testbed.
const DISK_STALL_DELAY_MS: u64 = 1_200;
const SATURATION_FACTORS: [u64; 4] = [1, 2, 4, 10];

/// A fault that ends.
#[derive(Clone)]
pub(super) struct Outage {
    pub interval_ms: Range<u64>,
    pub fault: Fault,
}

/// An interval with another rate.
pub(super) struct Surge {
    pub interval_ms: Range<u64>,
    pub rate: u64,
}

/// Times are on the virtual clock.
pub(super) struct Schedule {
    /// When the measurement starts.
    pub start_ms: u64,
    pub onset_ms: u64,
    /// When the load stops.
    pub end_ms: u64,
    /// The validators that freeze at the onset, for good.
    pub frozen: ValidatorSet,
    /// The validators whose disks become slow at the onset, for good.
    pub slow_disks: ValidatorSet,
    /// The validators that the outages affect.
    pub returning: ValidatorSet,
    /// Disjoint and in order, like the surges.
    pub outages: Vec<Outage>,
    pub surges: Vec<Surge>,
    /// Whether each outage leaves no quorum.
    pub has_halts: bool,
    base_rate: u64,
    /// The transfers a second that full blocks hold.
    pub capacity: u64,
}

/// Returns the validators that freeze for good, and those that the outages affect.
fn select_faulty(benchmark: Benchmark, scenario: &Scenario) -> (ValidatorSet, ValidatorSet) {
    let (max_faults, none) = (scenario.get_max_faults(), ValidatorSet::default());
    let us_east = (scenario.get_region_validators(0).iter().take(max_faults)).collect();
    match benchmark {
        Benchmark::RegionOutage => (us_east, none),
        Benchmark::MaxFaults => (select_by_region(scenario, max_faults), none),
        Benchmark::FallbackStorm => (us_east, scenario.get_region_validators(1)),
        Benchmark::Halt | Benchmark::RetryStorm | Benchmark::RepeatedHalts => {
            (none, select_by_region(scenario, max_faults + 1))
        }
        Benchmark::Laggards => (none, (0..scenario.validator_count.div_ceil(10)).into()),
        Benchmark::RegionReturn | Benchmark::GrayFailure => (none, us_east),
        Benchmark::Reconfiguration => ((0..scenario.joining_count).into(), none),
        _ => (none, none),
    }
}

/// Slows `slow_count` validators, spread over the regions, and the next ones in each of the following periods.
fn list_slowdowns(options: &BenchmarkOptions, scenario: &Scenario, onset_ms: u64) -> Vec<Outage> {
    let count = options.slow_count.unwrap_or(scenario.get_max_faults());
    let outage_ms = options.outage_s * 1_000;
    let create_outage = |round: usize| {
        let start_ms = onset_ms + round as u64 * (outage_ms + SLOWDOWN_GAP_MS);
        let validators = Vec::from_iter(scenario.get_validators().iter());
        let validators = validators
            .into_iter()
            .cycle()
            .skip(round * count)
            .take(count)
            .collect();
        Outage {
            interval_ms: start_ms..start_ms + outage_ms,
            fault: Fault::SlowCpu {
                validators,
                factor: SLOWDOWN_FACTOR,
            },
        }
    };
    (0..SLOWDOWN_COUNT).map(create_outage).collect()
}

fn list_outages(
    options: &BenchmarkOptions,
    validators: ValidatorSet,
    others: ValidatorSet,
    onset_ms: u64,
) -> Vec<Outage> {
    let cut_links = |from, to| Fault::Link {
        from,
        to,
        effect: match options.drop_messages {
            true => LinkEffect::Drop,
            false => LinkEffect::Hold,
        },
    };
    let create_cut = |direction| match direction {
        CutDirection::Both if options.freeze => Fault::Pause(validators),
        CutDirection::Both => Fault::Partition(validators, LinkEffect::Disconnect),
        CutDirection::Inbound => cut_links(others, validators),
        CutDirection::Outbound => cut_links(validators, others),
    };
    let outage_ms = options.outage_s * 1_000;
    let cut = (create_cut(options.cut_direction), outage_ms);
    let (faults, gap_ms) = match options.benchmark {
        _ if validators.is_empty() => (Vec::new(), 0),
        Benchmark::GrayFailure => {
            let directions = [
                CutDirection::Outbound,
                CutDirection::Inbound,
                CutDirection::Both,
            ];
            let cuts = directions.map(|direction| (create_cut(direction), outage_ms));
            (cuts.into(), outage_ms)
        }
        Benchmark::RepeatedHalts => {
            let power_loss = (Fault::Crash(validators, Crash::PowerLoss), 4 * outage_ms);
            (vec![cut.clone(), cut.clone(), cut, power_loss], HALT_GAP_MS)
        }
        _ => (vec![cut], 0),
    };
    let mut start_ms = onset_ms;
    let create_outage = |(fault, duration_ms)| {
        let interval_ms = start_ms..start_ms + duration_ms;
        start_ms = interval_ms.end + gap_ms;
        Outage { interval_ms, fault }
    };
    faults.into_iter().map(create_outage).collect()
}

impl Schedule {
    pub fn new(options: &BenchmarkOptions, scenario: &Scenario) -> Self {
        let (frozen, returning) = select_faulty(options.benchmark, scenario);
        // The seed also picks the phase of the onset relative to slots and statuses.
        let start_ms = WARMUP_MS + options.get_ranking_ms();
        let onset_ms = start_ms + HEALTHY_MS + options.seed.wrapping_mul(317) % 1_000;
        let (rate, capacity) = (u64::from(options.rate), options.compute_capacity(scenario));
        let (base_rate, surge_rates) = match options.benchmark {
            Benchmark::Saturation => (
                rate / 5,
                SATURATION_FACTORS.map(|factor| factor * rate).into(),
            ),
            Benchmark::ExpiringBacklog => (rate, vec![2 * capacity]),
            _ => (rate, Vec::new()),
        };
        let surge_ms = options.outage_s * 1_000;
        let create_surge = |(index, rate)| Surge {
            interval_ms: onset_ms + index * surge_ms..onset_ms + (index + 1) * surge_ms,
            rate,
        };
        let others = scenario.get_validators() - returning;
        let mut schedule = Self {
            start_ms,
            onset_ms,
            end_ms: onset_ms,
            frozen,
            slow_disks: match options.benchmark {
                Benchmark::SlowDisks => scenario.get_validators().iter().step_by(5).collect(),
                _ => ValidatorSet::default(),
            },
            returning,
            outages: match options.benchmark {
                Benchmark::PeakUneven => list_slowdowns(options, scenario, onset_ms),
                Benchmark::DiskStall => vec![Outage {
                    interval_ms: onset_ms..onset_ms + options.outage_s * 1_000,
                    fault: Fault::SlowDisk {
                        validators: scenario.get_validators(),
                        delay_ms: DISK_STALL_DELAY_MS,
                    },
                }],
                _ => list_outages(options, returning, others, onset_ms),
            },
            surges: (0..).zip(surge_rates).map(create_surge).collect(),
            has_halts: (frozen | returning).len() > scenario.get_max_faults(),
            base_rate,
            capacity,
        };
        schedule.end_ms += options.duration_s.map_or_else(
            || schedule.compute_default_duration_ms(options),
            |duration_s| duration_s * 1_000,
        );
        let end_ms = schedule.end_ms;
        (schedule.outages).retain_mut(|outage| truncate_interval(&mut outage.interval_ms, end_ms));
        (schedule.surges).retain_mut(|surge| truncate_interval(&mut surge.interval_ms, end_ms));
        schedule
    }

    /// Leaves time for a backlog that takes twice as long as in full blocks.
    fn compute_default_duration_ms(&self, options: &BenchmarkOptions) -> u64 {
        let faulty_ms = self.get_heal_ms().unwrap_or(self.onset_ms) - self.onset_ms;
        let clearing_ms = match options.benchmark {
            Benchmark::Saturation => 3 * faulty_ms,
            Benchmark::ExpiringBacklog => SHORT_LIFETIME_MS,
            Benchmark::Reconfiguration => ACTIVATION_MS,
            _ => 2 * self.compute_min_clearing_ms().unwrap_or(0),
        };
        MIN_DEFAULT_DURATION_MS.max(faulty_ms + clearing_ms + SETTLING_MS)
    }

    /// Returns the end of the last outage or surge.
    pub fn get_heal_ms(&self) -> Option<u64> {
        let outage_end_ms = self.outages.last().map(|outage| outage.interval_ms.end);
        outage_end_ms.max(self.surges.last().map(|surge| surge.interval_ms.end))
    }

    /// Returns the transfers a second at `time_ms`.
    pub fn get_rate(&self, time_ms: u64) -> u64 {
        (self.surges.iter())
            .find(|surge| surge.interval_ms.contains(&time_ms))
            .map_or(self.base_rate, |surge| surge.rate)
    }

    /// Returns the parts of `interval_ms` in which a quorum is connected.
    pub fn list_quorum_intervals_ms(&self, interval_ms: Range<u64>) -> Vec<Range<u64>> {
        let halts = self.outages.iter().filter(|_| self.has_halts);
        let starts_ms = halts.clone().map(|halt| halt.interval_ms.end);
        let ends_ms = halts.map(|halt| halt.interval_ms.start);
        ([interval_ms.start].into_iter().chain(starts_ms))
            .zip(ends_ms.chain([interval_ms.end]))
            .map(|(start_ms, end_ms)| start_ms..end_ms)
            .collect()
    }

    /// Returns the time that full blocks need for the backlog of the halts, while the load goes on.
    pub fn compute_min_clearing_ms(&self) -> Option<u64> {
        let spare_rate = self.capacity.checked_sub(self.base_rate)?;
        let (mut backlog, mut previous_end_ms) = (0_u64, self.onset_ms);
        for Outage { interval_ms, .. } in &self.outages {
            backlog = backlog.saturating_sub(spare_rate * (interval_ms.start - previous_end_ms))
                + self.base_rate * (interval_ms.end - interval_ms.start);
            previous_end_ms = interval_ms.end;
        }
        backlog.checked_div(spare_rate).filter(|_| self.has_halts)
    }
}

/// Returns whether anything of `interval_ms` lies before `end_ms`.
fn truncate_interval(interval_ms: &mut Range<u64>, end_ms: u64) -> bool {
    interval_ms.end = interval_ms.end.min(end_ms);
    !interval_ms.is_empty()
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn the_minimum_clearing_time_is_the_backlog_over_the_spare_capacity() {
        for (arguments, expected_ms) in [
            ("bench retry-storm", Some(12_000)),
            ("bench retry-storm --outage-s 120", Some(72_000)),
            ("bench repeated-halts", Some(15_000)),
            ("bench laggards", None),
        ] {
            let (_, schedule) =
                BenchmarkOptions::parse_from(arguments.split(' ')).create_scenario();
            assert_eq!(schedule.compute_min_clearing_ms(), expected_ms);
        }
    }
}
