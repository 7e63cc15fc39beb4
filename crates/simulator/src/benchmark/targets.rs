//! The targets of each scenario. They are those of real machines, and are never adjusted to a result.

use super::figure::{Figure, Limit, Measurement};
use super::schedule::Schedule;
use super::{Benchmark, BenchmarkOptions, BenchmarkReport};

impl BenchmarkReport {
    fn get_figure(&self, figure: Figure) -> f64 {
        let convert_count = |count: Option<u64>| {
            (count.filter(|count| *count < u64::MAX)).map_or(f64::INFINITY, |count| count as f64)
        };
        let [fast_count, backup_count, coin_count] = self.slot_counts.map(|count| count as f64);
        match figure {
            Figure::P50Ms => convert_count(Some(self.overall.p50_ms)),
            Figure::P99Ms => convert_count(Some(self.overall.p99_ms)),
            Figure::MaxLatencyMs => convert_count(Some(self.overall.max_ms)),
            Figure::SettledP99Ms => convert_count(Some(self.settled.p99_ms)),
            Figure::SmallBankP99Ms => convert_count(Some(self.small_banks.p99_ms)),
            Figure::WorstBankP99Ms => convert_count(Some(self.worst_bank_p99_ms)),
            Figure::UnfinishedCount => self.overall.unfinished_count as f64,
            Figure::UnfinishedAfterHealCount => convert_count(
                self.after_heal
                    .map(|latency| latency.unfinished_count as u64),
            ),
            Figure::MaxStallMs => self.max_stall_ms as f64,
            Figure::FirstBlockMs => convert_count(self.first_block_ms),
            Figure::BacklogClearedMs => convert_count(self.backlog_cleared_ms),
            Figure::AtTipMs => convert_count(self.at_tip_ms),
            Figure::NormalizationMs => convert_count(self.normalization_ms),
            Figure::PeakMessageRatio => {
                self.peak_message_rate as f64 / self.healthy_message_rate.max(1) as f64
            }
            Figure::CoresPerValidator => self.cores_per_validator,
            Figure::BackupSlotPercent => 100.0 * backup_count / fast_count.max(1.0),
            Figure::CoinSlotCount => coin_count,
            Figure::RepeatedPercent => 100.0 * self.repeated_share,
            Figure::ExpiredPercent => 100.0 * self.expired_share,
            Figure::GoodputPercent => 100.0 * self.goodput_share,
            Figure::CopyCount | Figure::P99Ratio => panic!("only bench-sync measures {figure}"),
            Figure::SurgeGoodputPercent => {
                let goodputs = self.surge_goodputs.iter().map(|(_, goodput)| *goodput);
                let lowest = goodputs.clone().skip(1).min().unwrap_or(0);
                100.0 * lowest as f64 / goodputs.fold(1, u64::max) as f64
            }
        }
    }

    pub fn measure_limit(&self, limit: Limit) -> Measurement {
        let value = self.get_figure(limit.0);
        Measurement { limit, value }
    }
}

pub(super) fn list_limits(options: &BenchmarkOptions, schedule: &Schedule) -> Vec<Limit> {
    use Figure::*;
    let min_clearing_ms = schedule.compute_min_clearing_ms().unwrap_or(0);
    let clearing = (BacklogClearedMs, 1.25 * min_clearing_ms as f64);
    let bounds: &[(Figure, f64)] = match options.benchmark {
        _ if !options.misbehaviors.is_empty() => {
            &[(SettledP99Ms, 1_500.0), (MaxLatencyMs, 10_000.0)]
        }
        Benchmark::Healthy if !options.uneven => &[(P50Ms, 350.0), (P99Ms, 500.0)],
        Benchmark::Healthy | Benchmark::Uneven => &[(P99Ms, 560.0)],
        Benchmark::LargeTransfers => &[(P99Ms, 540.0)],
        Benchmark::PeakBurst => &[(P99Ms, 800.0)],
        // That of `peak-region-outage`, in which as many validators fail.
        Benchmark::PeakUneven => &[(MaxLatencyMs, 2_000.0)],
        Benchmark::FullBlocks => &[(P99Ms, 650.0)],
        Benchmark::RegionOutage => &[
            (SettledP99Ms, 650.0),
            (MaxStallMs, 500.0),
            (MaxLatencyMs, 1_200.0),
        ],
        Benchmark::MaxFaults => &[(P99Ms, 850.0), (MaxLatencyMs, 1_300.0)],
        Benchmark::GrayFailure => &[(MaxLatencyMs, 1_500.0)],
        Benchmark::SlowDisks => &[(WorstBankP99Ms, 700.0)],
        Benchmark::DiskStall => &[(CoinSlotCount, 0.0), (PeakMessageRatio, 3.0)],
        Benchmark::FallbackStorm => &[
            (FirstBlockMs, 1_500.0),
            (BacklogClearedMs, 5_000.0),
            (PeakMessageRatio, 3.0),
        ],
        Benchmark::Halt => &[clearing],
        Benchmark::RetryStorm => &[clearing, (RepeatedPercent, 5.0)],
        Benchmark::RepeatedHalts => &[clearing, (MaxStallMs, 2_000.0)],
        Benchmark::Saturation => &[
            (SurgeGoodputPercent, 90.0),
            (SmallBankP99Ms, 2_000.0),
            (NormalizationMs, 5_000.0),
        ],
        // A transfer that arrives as the surge ends expires 10 s after it.
        Benchmark::ExpiringBacklog => &[(ExpiredPercent, 2.0), (UnfinishedAfterHealCount, 0.0)],
        Benchmark::Overload => &[(GoodputPercent, 95.0), (SettledP99Ms, 750.0)],
        Benchmark::Laggards => &[(AtTipMs, 1_000.0)],
        // `simulate bench-sync` measures the targets of a long outage.
        Benchmark::RegionReturn => &[],
        Benchmark::Reconfiguration => &[(MaxStallMs, 600.0)],
        Benchmark::Asynchrony => &[(P99Ms, 1_200.0), (CoresPerValidator, 0.45)],
    };
    let completion =
        (options.benchmark != Benchmark::ExpiringBacklog).then_some((UnfinishedCount, 0.0));
    (bounds.iter().copied().chain(completion))
        .map(|(figure, bound)| Limit(figure, bound))
        .collect()
}
