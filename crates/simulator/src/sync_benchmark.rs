//! Measures how validators return after a long outage, in the reference setting.

use std::fmt;

use delmora_core::Event;
use delmora_types::{Slot, ValidatorIndex};

use crate::{
    BankLoad, Crash, DiskLoss, Fault, Figure, Latency, Limit, Measurement, Misbehavior, Scenario,
    Simulation, Summary, TransferSizes, ValidatorSet, Verdict,
};

const WARMUP_MS: u64 = 4_000;
const TIMEOUT_MS: u64 = 120_000;
/// Transfers of this long before the return are the baseline, and later ones get as long to finish.
const BASELINE_MS: u64 = 10_000;
const LAG_INTERVAL_MS: u64 = 250;

/// One measurement.
#[derive(Clone, Debug, clap::Parser)]
pub struct SyncBenchmarkOptions {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(4..=ValidatorSet::CAPACITY as i64))]
    pub validators: u16,
    /// Transfers a second.
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(10..))]
    pub rate: u32,
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(200..=4_000))]
    pub transfer_bytes: u16,
    /// Banks sign bundles instead of single transfers.
    #[arg(long)]
    pub bundles: bool,
    #[arg(long, default_value_t = 2_000_000)]
    pub max_block_bytes: usize,
    /// Each validator's link rate in each direction.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub link_mbit_s: u64,
    /// Multiplies every CPU cost but admission. 3 matches real machines.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    pub cpu_cost_factor: u64,
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(15..))]
    pub outage_s: u64,
    /// An outage longer than this ends in a state sync.
    #[arg(long, default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(20..))]
    pub deduplication_window_s: u64,
    /// The region of the laggards: us-east, us-west, eu-west or ap-northeast.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..4))]
    pub region: u8,
    /// At most the whole region.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(1..))]
    pub laggard_count: u16,
    /// How many of the laggards lose their disks.
    #[arg(long, default_value_t = 5)]
    pub wiped_count: usize,
    /// The behaviour of the validators nearest to the laggards, as many as keep all faults within `f`.
    #[arg(long)]
    pub misbehavior: Option<Misbehavior>,
}

/// The result of [`run_sync_benchmark`].
#[derive(Clone, Debug)]
pub struct SyncBenchmarkReport {
    pub outage_ms: u64,
    /// From the return until every laggard is within one slot of the tip.
    pub at_tip_ms: u64,
    /// The slots that the laggards are behind the tip, ascending, every 250 ms until then.
    pub lag_slots: Vec<Vec<u64>>,
    /// The bytes of all sync replies until then, divided by those of the blocks that were missed.
    pub copy_count: f64,
    /// After a state sync: the bytes that were restored into the laggards' indexes, and the time for that.
    pub index_load: Option<(u64, u64)>,
    /// The latency before the return, and from then until the laggards are at the tip.
    pub latencies: [Latency; 2],
    pub timeout_count: u64,
    pub summary: Summary,
}

impl SyncBenchmarkOptions {
    /// Also returns the laggards.
    fn create_scenario(&self) -> (Scenario, ValidatorSet) {
        let mut scenario = Scenario::new_reference(self.seed, self.validators.into());
        scenario.parameters.deduplication_window_ms = Some(self.deduplication_window_s * 1_000);
        scenario.cpu_cost_factor = self.cpu_cost_factor;
        scenario.parameters.max_block_bytes = self.max_block_bytes;
        scenario.link_mbit_s = self.link_mbit_s;
        let region = usize::from(self.region);
        let laggard_count = usize::from(self.laggard_count).min(scenario.get_max_faults());
        let laggards: ValidatorSet = scenario
            .get_region_validators(region)
            .iter()
            .take(laggard_count)
            .collect();
        scenario.bank_load = Some(BankLoad {
            transfers_per_second: self.rate.into(),
            transfer_sizes: TransferSizes {
                min_bytes: self.transfer_bytes.into(),
                mean_bytes: self.transfer_bytes.into(),
                max_bytes: self.transfer_bytes.into(),
            },
            has_bundles: self.bundles,
            failing_validators: laggards,
            ..BankLoad::default()
        });
        let mut others: Vec<_> = (scenario.get_validators() - laggards).iter().collect();
        others.sort_by_key(|other| {
            crate::scenario::REFERENCE_ROUND_TRIPS_MS[region][scenario.get_region(*other)]
        });
        others.truncate(scenario.get_max_faults() - laggards.len());
        scenario.misbehaviors = (others.into_iter())
            .filter_map(|other| Some((other, self.misbehavior?)))
            .collect();
        (scenario, laggards)
    }
}

/// Runs one measurement, with every invariant checked.
pub fn run_sync_benchmark(options: &SyncBenchmarkOptions) -> Verdict<SyncBenchmarkReport> {
    let (scenario, laggards) = options.create_scenario();
    let mut simulation = Simulation::start(scenario)?;
    simulation.run_for(WARMUP_MS)?;
    let first_missed = simulation.get_tip().next();
    let crash = simulation.start_fault(Fault::Crash(laggards, Crash::Kill))?;
    for laggard in laggards.iter().take(options.wiped_count) {
        simulation.lose_disk(laggard, DiskLoss::Wipe)?;
    }
    simulation.run_for(options.outage_s * 1_000)?;
    simulation.end_fault(crash)?;

    let (return_ms, earlier_bytes) = (
        simulation.get_now_ms(),
        simulation.sync_traffic.served_bytes,
    );
    let (mut load_interval_ms, mut lag_slots) = (None, Vec::new());
    let at_tip_ms =
        simulation.run_until("the laggards reach the tip", TIMEOUT_MS, |simulation| {
            if simulation.get_now_ms() >= return_ms + lag_slots.len() as u64 * LAG_INTERVAL_MS {
                let measure_lag = |laggard: ValidatorIndex| {
                    simulation.get_tip().0 - simulation.get_lowest_finalized(laggard.into()).0
                };
                let mut lags = Vec::from_iter(laggards.iter().map(measure_lag));
                lags.sort_unstable();
                lag_slots.push(lags);
            }
            let is_loading = |laggard: ValidatorIndex| {
                (simulation.get_report(laggard))
                    .is_some_and(|report| report.missing_key_list_count > 0)
            };
            if laggards.iter().any(is_loading) {
                let now_ms = simulation.get_now_ms();
                load_interval_ms.get_or_insert(now_ms..now_ms).end = now_ms + 1;
                return false;
            }
            simulation.get_lowest_finalized(laggards).next() >= simulation.get_tip()
        })?;
    let missed_blocks = (first_missed.0..).map_while(|slot| simulation.get_block(Slot(slot)));
    let missed_bytes: usize = missed_blocks
        .map(|finalized| finalized.block.get_byte_size())
        .sum();
    let traffic = simulation.sync_traffic;
    let timeout_count = simulation.get_event_count(Event::SyncRequestTimedOut);
    simulation.set_load_running(false);
    simulation.run_for(BASELINE_MS)?;
    Ok(SyncBenchmarkReport {
        outage_ms: options.outage_s * 1_000,
        at_tip_ms,
        lag_slots,
        copy_count: (traffic.served_bytes - earlier_bytes) as f64
            / (missed_bytes * laggards.len()) as f64,
        index_load: load_interval_ms.map(|interval_ms| {
            (
                traffic.loaded_key_bytes,
                interval_ms.end - interval_ms.start,
            )
        }),
        latencies: [
            return_ms - BASELINE_MS..return_ms,
            return_ms..return_ms + at_tip_ms,
        ]
        .map(|interval_ms| simulation.get_latencies().compute_latency(interval_ms)),
        timeout_count,
        summary: simulation.get_summary(),
    })
}

impl SyncBenchmarkReport {
    /// Compares the result with the targets of `region-return`.
    pub fn list_measurements(&self) -> [Measurement; 3] {
        let [before_ms, during_ms] = self.latencies.map(|latency| latency.p99_ms as f64);
        [
            (
                Limit(Figure::AtTipMs, (self.outage_ms / 30) as f64),
                self.at_tip_ms as f64,
            ),
            (Limit(Figure::CopyCount, 1.2), self.copy_count),
            (Limit(Figure::P99Ratio, 1.1), during_ms / before_ms),
        ]
        .map(|(limit, value)| Measurement { limit, value })
    }
}

impl fmt::Display for SyncBenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            at_tip_ms,
            copy_count,
            index_load,
            latencies: [before, during],
            timeout_count,
            ..
        } = self;
        writeln!(
            formatter,
            "At the tip: {at_tip_ms} ms, {copy_count:.2} copies, {timeout_count} timeouts"
        )?;
        writeln!(
            formatter,
            "Slots behind, lowest/median/highest, every {LAG_INTERVAL_MS} ms:"
        )?;
        for lags in &self.lag_slots {
            let [lowest, median, highest] =
                [0, lags.len() / 2, lags.len() - 1].map(|index| lags[index]);
            write!(formatter, " {lowest}/{median}/{highest}")?;
        }
        writeln!(formatter)?;
        if let Some((byte_count, duration_ms)) = index_load {
            let (megabytes, rate) = (byte_count / 1_000_000, byte_count / 1_000 / duration_ms);
            writeln!(
                formatter,
                "Index: {megabytes} MB in {duration_ms} ms, {rate} MB/s"
            )?;
        }
        write!(formatter, "Before: {before}\nDuring: {during}")?;
        (self.list_measurements().iter())
            .try_for_each(|measurement| write!(formatter, "\nTarget: {measurement}"))
    }
}
