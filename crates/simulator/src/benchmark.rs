//! Measures latency in the reference setting, through the faults of the testbed's scenarios.

use std::fmt;
use std::ops::Range;

use delmora_client::failover::{Counters, FailoverStrategy};
use delmora_types::{Outcome, Slot, View};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::{
    BankLoad, Fault, FaultId, Latency, LinkEffect, Misbehavior, Scenario, Simulation, Summary,
    ValidatorSet, Verdict,
};

/// Connections, rejoins and the origins' slow start end within this time.
const WARMUP_MS: u64 = 4_000;
/// Faults start after this much of the measurement.
const HEALTHY_MS: u64 = 2_000;
const DRAIN_TIMEOUT_MS: u64 = 10_000;
const RESEND_AFTER_MS: u64 = 2_000;
const SAMPLE_INTERVAL_MS: u64 = 100;
/// A backlog has cleared when no transfer has waited longer than this.
const MAX_CLEARED_AGE_MS: u64 = 2_000;

/// The faults of a measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Benchmark {
    Healthy,
    /// us-east freezes.
    RegionOutage,
    /// `f` validators freeze, those of us-east first.
    MaxFaults,
    /// us-east freezes, and us-west is cut off for the outage.
    FallbackStorm,
    /// `f + 1` validators are cut off for the outage.
    Halt,
    /// The same, and banks resend to their other validators after 2 and 4 s.
    RetryStorm,
    /// One more bank offers twice the chain's capacity to the largest bank's validator. The
    /// latencies are those of the others.
    Overload,
    /// A tenth of the validators are cut off for the outage.
    Laggards,
    /// us-east is cut off for the outage.
    RegionReturn,
    /// Coin views decide every slot.
    Asynchrony,
}

/// Which messages of the validators that are cut off are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CutDirection {
    Both,
    Inbound,
    Outbound,
}

/// Which validators are Byzantine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Placement {
    /// Consecutive indexes from 1, so that all regions have equally many.
    Spread,
    /// us-east, then us-west.
    Regional,
    /// In us-east and eu-west, pairs that collect together, or are a relay and its standby.
    Paired,
    Random,
}

/// One measurement.
#[derive(Clone, Debug, clap::Parser)]
pub struct BenchmarkOptions {
    pub benchmark: Benchmark,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(4..=ValidatorSet::CAPACITY as i64))]
    pub validators: u16,
    /// Transfers a second.
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(10..))]
    pub rate: u32,
    #[arg(long, default_value_t = 2_000_000)]
    pub max_block_bytes: usize,
    #[arg(long, default_value_t = delmora_core::Config::default().seal_margin_ms)]
    pub seal_margin_ms: u64,
    /// Multiplies every CPU cost but admission, as on saturated machines.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    pub cpu_cost_factor: u64,
    /// Seconds of load from the onset of the faults.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(10..))]
    pub duration_s: u64,
    /// Seconds for which validators are cut off.
    #[arg(long, default_value_t = 10)]
    pub outage_s: u64,
    #[arg(long, value_enum, default_value_t = CutDirection::Both)]
    pub cut_direction: CutDirection,
    /// Banks hedge late transfers instead of probing their validator after each seal.
    #[arg(long)]
    pub hedge: bool,
    /// Banks sign bundles instead of single transfers.
    #[arg(long)]
    pub bundles: bool,
    /// What the Byzantine validators do from the start, separated by commas.
    #[arg(long, value_delimiter = ',')]
    pub misbehaviors: Vec<Misbehavior>,
    /// At most, and by default, `f`.
    #[arg(long)]
    pub byzantine_count: Option<usize>,
    #[arg(long, value_enum, default_value_t = Placement::Spread)]
    pub placement: Placement,
    /// Print every message, record and fault.
    #[arg(long)]
    pub trace: bool,
}

/// The result of [`run_benchmark`].
#[derive(Clone, Debug)]
pub struct BenchmarkReport {
    /// All transfers from the end of the warm-up, or from the start if validators misbehave.
    pub overall: Latency,
    /// Transfers from 2 s after the onset of the faults, or 10 s after that of misbehaviors.
    pub settled: Latency,
    /// The same for the banks whose home validator is honest.
    pub honest_home: Latency,
    /// The longest time between two blocks at a validator that is honest and never faulty.
    pub max_stall_ms: u64,
    /// The times from the end of the outage to the first new block, to the end of the backlog and
    /// until the returning validators are within one slot of the tip. `None` if that never happens.
    pub first_block_ms: Option<u64>,
    pub backlog_cleared_ms: Option<u64>,
    pub at_tip_ms: Option<u64>,
    /// The honest validators' messages in the second before the onset, and in the peak second.
    pub healthy_message_rate: u64,
    pub peak_message_rate: u64,
    /// The mean CPU use of all honest validators together.
    pub core_count: f64,
    /// The counters of each bank's client.
    pub bank_counters: Vec<Counters>,
    /// The slots that were decided in view 0, in a backup view and in a coin view.
    pub slot_counts: [usize; 3],
    /// The share of the blocks' transfers that were not applied.
    pub repeated_share: f64,
    /// The applied transfers as a share of the chain's capacity: while the backlog clears, or
    /// without an outage from the onset.
    pub goodput_share: f64,
    pub summary: Summary,
}

/// Returns `count` validators, filling one region after the other.
fn select_by_region(scenario: &Scenario, count: usize) -> ValidatorSet {
    let regions = 0..scenario.region_count;
    regions
        .flat_map(|region| scenario.get_region_validators(region).iter())
        .take(count)
        .collect()
}

/// Returns `count` validators of us-east and eu-west, each half a region's cycle from its partner.
fn select_pairs(scenario: &Scenario, count: usize) -> ValidatorSet {
    let regions =
        [0, 2].map(|region| Vec::from_iter(scenario.get_region_validators(region).iter()));
    let select_validator = |index: usize| {
        let members = &regions[index / 2 % 2];
        members[(1 + index / 4 + index % 2 * members.len() / 2) % members.len()]
    };
    (0..count).map(select_validator).collect()
}

/// Returns the transfers a second that full blocks hold.
fn compute_capacity(scenario: &Scenario) -> u64 {
    let block_count = scenario.parameters.max_block_bytes / BankLoad::default().transfer_bytes;
    block_count as u64 * 1_000 / scenario.parameters.slot_interval_ms
}

impl BenchmarkOptions {
    pub fn create_scenario(&self) -> Scenario {
        let mut scenario = Scenario::new_reference(self.seed, self.validators.into());
        scenario.parameters.max_block_bytes = self.max_block_bytes;
        let (frozen, cut) = self.select_faulty(&scenario);
        let has_bulk_bank = self.benchmark == Benchmark::Overload;
        scenario.bank_load = Some(BankLoad {
            bank_count: BankLoad::default().bank_count + usize::from(has_bulk_bank),
            bulk_transfers_per_second: if has_bulk_bank {
                2 * compute_capacity(&scenario)
            } else {
                0
            },
            resend_after_ms: (self.benchmark == Benchmark::RetryStorm).then_some(RESEND_AFTER_MS),
            transfers_per_second: self.rate.into(),
            has_bundles: self.bundles,
            failing_validators: frozen | cut,
            strategy: if self.hedge {
                FailoverStrategy::Hedge
            } else {
                FailoverStrategy::Probe
            },
            ..BankLoad::default()
        });
        scenario
            .configs
            .iter_mut()
            .for_each(|config| config.seal_margin_ms = self.seal_margin_ms);
        scenario.cpu_cost_factor = self.cpu_cost_factor;
        scenario.is_traced = self.trace;
        if self.benchmark == Benchmark::Asynchrony {
            scenario.parameters.backup_views = 0;
            scenario
                .configs
                .iter_mut()
                .for_each(|config| config.max_leader_timeout_ms = 0);
        }
        let count = scenario
            .get_max_faults()
            .min(self.byzantine_count.unwrap_or(usize::MAX));
        let byzantine = match self.placement {
            Placement::Spread => (1..count + 1).into(),
            Placement::Regional => select_by_region(&scenario, count),
            Placement::Paired => select_pairs(&scenario, count),
            Placement::Random => scenario
                .get_validators()
                .draw_members(count, &mut SmallRng::seed_from_u64(self.seed)),
        };
        for misbehavior in &self.misbehaviors {
            scenario
                .misbehaviors
                .extend(byzantine.iter().map(|validator| (validator, *misbehavior)));
        }
        scenario
    }

    /// Returns the validators that freeze for good, and those that are cut off for the outage.
    fn select_faulty(&self, scenario: &Scenario) -> (ValidatorSet, ValidatorSet) {
        let (max_faults, none) = (scenario.get_max_faults(), ValidatorSet::default());
        let us_east = scenario
            .get_region_validators(0)
            .iter()
            .take(max_faults)
            .collect();
        match self.benchmark {
            Benchmark::Healthy | Benchmark::Overload | Benchmark::Asynchrony => (none, none),
            Benchmark::RegionOutage => (us_east, none),
            Benchmark::MaxFaults => (select_by_region(scenario, max_faults), none),
            Benchmark::FallbackStorm => (us_east, scenario.get_region_validators(1)),
            Benchmark::Halt | Benchmark::RetryStorm => {
                (none, select_by_region(scenario, max_faults + 1))
            }
            Benchmark::Laggards => (none, (0..scenario.validator_count.div_ceil(10)).into()),
            Benchmark::RegionReturn => (none, us_east),
        }
    }
}

/// A running measurement.
struct Run {
    simulation: Simulation,
    /// The message count at each multiple of `SAMPLE_INTERVAL_MS`.
    message_counts: Vec<u64>,
}

impl Run {
    /// Runs until `is_reached` holds, and returns that time, or else until `end_ms`.
    fn advance_until(
        &mut self,
        end_ms: u64,
        is_reached: impl Fn(&Simulation) -> bool,
    ) -> Verdict<Option<u64>> {
        while !is_reached(&self.simulation) {
            if self.simulation.get_now_ms() >= end_ms {
                return Ok(None);
            }
            if self
                .simulation
                .get_now_ms()
                .is_multiple_of(SAMPLE_INTERVAL_MS)
            {
                self.message_counts
                    .push(self.simulation.summary.message_count);
            }
            self.simulation.run_for(1)?;
        }
        Ok(Some(self.simulation.get_now_ms()))
    }

    fn start_fault(&mut self, validators: ValidatorSet, fault: Fault) -> Verdict<Option<FaultId>> {
        (!validators.is_empty())
            .then(|| self.simulation.start_fault(fault))
            .transpose()
    }

    /// Returns the most messages in any second of `interval_ms`.
    fn get_peak_message_rate(&self, interval_ms: Range<u64>) -> u64 {
        let [first, end, width] = [interval_ms.start, interval_ms.end, 1_000]
            .map(|time_ms| (time_ms / SAMPLE_INTERVAL_MS) as usize);
        let seconds = self.message_counts[first..=end].windows(width + 1);
        seconds
            .map(|counts| counts[width] - counts[0])
            .max()
            .unwrap_or(0)
    }

    /// Covers the blocks that the first of `validators` published in `interval_ms`.
    fn compute_goodput_share(&self, validators: ValidatorSet, interval_ms: Range<u64>) -> f64 {
        let simulation = &self.simulation;
        let publications = validators
            .iter()
            .take(1)
            .flat_map(|validator| &simulation.banks.publications[validator.to_usize()]);
        let (mut first, mut last) = (Slot(0), Slot(0));
        for (time_ms, slot) in publications.take_while(|(time_ms, _)| *time_ms < interval_ms.end) {
            last = *slot;
            if *time_ms < interval_ms.start {
                first = *slot;
            }
        }
        let blocks = (first.0 + 1..=last.0).filter_map(|slot| simulation.get_block(Slot(slot)));
        let outcomes = blocks.flat_map(|finalized| &finalized.outcomes);
        let applied_count = outcomes
            .filter(|outcome| **outcome == Outcome::Applied)
            .count();
        let capacity =
            compute_capacity(&simulation.scenario) * (interval_ms.end - interval_ms.start) / 1_000;
        applied_count as f64 / capacity.max(1) as f64
    }

    fn get_max_stall_ms(&self, validators: ValidatorSet, start_ms: u64) -> u64 {
        let get_stall_ms = |validator: delmora_types::ValidatorIndex| {
            let publications = self.simulation.banks.publications[validator.to_usize()].iter();
            let times_ms = publications.map(|(time_ms, _)| start_ms.max(*time_ms));
            let ends_ms = times_ms.clone().chain([self.simulation.get_now_ms()]);
            [start_ms]
                .into_iter()
                .chain(times_ms)
                .zip(ends_ms)
                .map(|(start_ms, end_ms)| end_ms - start_ms)
                .max()
        };
        validators
            .iter()
            .filter_map(get_stall_ms)
            .max()
            .unwrap_or(0)
    }
}

/// Runs one measurement, with every invariant checked.
pub fn run_benchmark(options: &BenchmarkOptions) -> Verdict<BenchmarkReport> {
    let scenario = options.create_scenario();
    let (frozen, cut) = options.select_faulty(&scenario);
    let live = scenario.get_honest_validators() - frozen - cut;
    // The seed also picks the phase of the onset relative to slots and statuses.
    let onset_ms = WARMUP_MS + HEALTHY_MS + options.seed.wrapping_mul(317) % 1_000;
    let end_ms = onset_ms + options.duration_s * 1_000;
    let heal_ms = end_ms.min(onset_ms + options.outage_s * 1_000);
    let mut run = Run {
        simulation: Simulation::start(scenario)?,
        message_counts: Vec::new(),
    };
    run.advance_until(onset_ms, |_| false)?;
    run.start_fault(frozen, Fault::Pause(frozen))?;
    let (mut first_block_ms, mut at_tip_ms) = (None, None);
    let others = run.simulation.scenario.get_validators() - cut;
    let drop_messages = |from, to| Fault::Link {
        from,
        to,
        effect: LinkEffect::Drop,
    };
    let fault = match options.cut_direction {
        CutDirection::Both => Fault::Partition(cut, LinkEffect::Disconnect),
        CutDirection::Inbound => drop_messages(others, cut),
        CutDirection::Outbound => drop_messages(cut, others),
    };
    let outage = run.start_fault(cut, fault)?;
    if let Some(outage) = outage {
        run.advance_until(heal_ms, |_| false)?;
        run.simulation.end_fault(outage)?;
        let tip = run.simulation.get_tip();
        first_block_ms = run.advance_until(end_ms, |simulation| {
            simulation.get_lowest_finalized(live) > tip
        })?;
        at_tip_ms = run.advance_until(end_ms, |simulation| {
            simulation.get_lowest_finalized(cut).next() >= simulation.get_tip()
        })?;
    }
    run.advance_until(end_ms + 1, |_| false)?;
    run.simulation.set_load_running(false);
    run.advance_until(end_ms + DRAIN_TIMEOUT_MS, |simulation| {
        simulation.count_open_transfers() == 0
    })?;

    let (simulation, latencies) = (&run.simulation, run.simulation.get_latencies());
    let (start_ms, settled_ms) = if options.misbehaviors.is_empty() {
        (WARMUP_MS, onset_ms + 2_000)
    } else {
        (0, 10_000)
    };
    let (mut slot_counts, mut transfer_count, mut repeated_count) = ([0; 3], 0, 0);
    for finalized in (1..).map_while(|slot| simulation.get_block(Slot(slot))) {
        slot_counts[match finalized.certificate.view {
            View(0) => 0,
            View::DECISION => 2,
            _ => 1,
        }] += 1;
        transfer_count += finalized.outcomes.len();
        repeated_count += finalized
            .outcomes
            .iter()
            .filter(|outcome| **outcome != Outcome::Applied)
            .count();
    }
    let busy_us: u64 = simulation
        .nodes
        .iter()
        .map(|node| node.processor.busy_us)
        .sum();
    let cleared_ms =
        outage.and_then(|_| latencies.find_backlog_end_ms(heal_ms, MAX_CLEARED_AGE_MS));
    let is_regular = |bank| bank < BankLoad::default().bank_count;
    let honest = simulation.scenario.get_honest_validators();
    let has_honest_home = |bank: usize| {
        is_regular(bank) && honest.contains(simulation.banks.banks[bank].endpoints[0])
    };
    let busy_ms = outage.map_or(onset_ms, |_| heal_ms)..cleared_ms.unwrap_or(end_ms);
    let [first_block_ms, backlog_cleared_ms, at_tip_ms] =
        [first_block_ms, cleared_ms, at_tip_ms].map(|time_ms| Some(time_ms? - heal_ms));
    Ok(BenchmarkReport {
        overall: latencies.compute_bank_latency(is_regular, start_ms..end_ms),
        settled: latencies.compute_bank_latency(is_regular, settled_ms..end_ms),
        honest_home: latencies.compute_bank_latency(has_honest_home, settled_ms..end_ms),
        max_stall_ms: run.get_max_stall_ms(live, WARMUP_MS),
        first_block_ms,
        backlog_cleared_ms,
        at_tip_ms,
        healthy_message_rate: run.get_peak_message_rate(onset_ms - 1_000..onset_ms),
        peak_message_rate: run.get_peak_message_rate(onset_ms..end_ms),
        core_count: busy_us as f64 / 1_000.0 / simulation.get_now_ms() as f64,
        bank_counters: simulation
            .banks
            .banks
            .iter()
            .map(|bank| bank.failover.get_counters())
            .collect(),
        slot_counts,
        repeated_share: repeated_count as f64 / transfer_count.max(1) as f64,
        goodput_share: run.compute_goodput_share(live, busy_ms),
        summary: simulation.get_summary(),
    })
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            overall,
            settled,
            honest_home,
            max_stall_ms,
            healthy_message_rate,
            peak_message_rate,
            core_count,
            slot_counts: [fast_count, backup_count, coin_count],
            ..
        } = self;
        writeln!(
            formatter,
            "Overall: {overall}\nSettled: {settled}\nHonest home: {honest_home}\nLongest stall: {max_stall_ms} ms"
        )?;
        let sum_counter =
            |get_count: fn(&Counters) -> u64| self.bank_counters.iter().map(get_count).sum::<u64>();
        writeln!(
            formatter,
            "Banks: {} transfers resubmitted, {} probes",
            sum_counter(|counters| counters.resubmitted_transfer_count),
            sum_counter(|counters| counters.probe_count)
        )?;
        let times_ms = [self.first_block_ms, self.backlog_cleared_ms, self.at_tip_ms];
        let [first_block, cleared, at_tip] = times_ms
            .map(|time_ms| time_ms.map_or("-".to_owned(), |time_ms| format!("{time_ms} ms")));
        writeln!(
            formatter,
            "After the outage: first block {first_block}, backlog cleared {cleared}, at the tip {at_tip}"
        )?;
        writeln!(
            formatter,
            "Messages a second: {healthy_message_rate} before the onset, {peak_message_rate} at the peak"
        )?;
        writeln!(
            formatter,
            "Slots: {fast_count} fast, {backup_count} backup, {coin_count} coin"
        )?;
        write!(
            formatter,
            "Cores: {core_count:.1}\nRepeated transfers: {:.1}%; goodput: {:.1}% of capacity",
            100.0 * self.repeated_share,
            100.0 * self.goodput_share
        )
    }
}
