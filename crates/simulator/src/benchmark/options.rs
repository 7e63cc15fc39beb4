//! The command line of a measurement.

use super::Placement;
use crate::scenario::TransferSizes;
use crate::{Misbehavior, Scenario, ValidatorSet};

/// The leaders are drawn this long ahead.
const WINDOW_MS: u64 = 16_000;
/// The deadline of an instant payment.
pub(super) const SHORT_LIFETIME_MS: u64 = 10_000;

/// The load and the faults of a measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Benchmark {
    Healthy,
    /// The same as `healthy --uneven`.
    Uneven,
    /// Sizes of 200 to 2,000 bytes, with a mean of 420.
    LargeTransfers,
    /// 38,000 transfers a second.
    FullBlocks,
    /// The bytes of 300,000 transfers a second, as 15,000 large ones, with blocks of 32 MB and 2.5 Gbit/s.
    PeakBurst,
    /// The same, and in every 5 s another `f` validators are three times slower for the outage.
    PeakUneven,
    /// us-east freezes.
    RegionOutage,
    /// `f` validators freeze, those of us-east first.
    MaxFaults,
    /// us-east is cut off outbound, then inbound, then both ways, each for the outage and with as
    /// long between them.
    GrayFailure,
    /// Every fifth validator's fsyncs take 200 ms longer.
    SlowDisks,
    /// Every validator's fsyncs take 1,200 ms longer for the outage.
    DiskStall,
    /// us-east freezes, and us-west is cut off for the outage.
    FallbackStorm,
    /// `f + 1` validators are cut off for the outage.
    Halt,
    /// The same, and banks resend to their other validators after 2 and 4 s.
    RetryStorm,
    /// Three halts 2 s apart, then a power loss of `f + 1` validators for four times the outage.
    RepeatedHalts,
    /// The CPU is the limit. The load is 1, 2, 4 and 10 times the rate, each for the outage, and a
    /// fifth of the rate before and after.
    Saturation,
    /// Deadlines are 10 s ahead, and the load is twice the chain's capacity for the outage.
    ExpiringBacklog,
    /// One more bank offers twice the chain's capacity to the largest bank's validator. The
    /// latencies are those of the others.
    Overload,
    /// A tenth of the validators are cut off for the outage.
    Laggards,
    /// us-east is cut off for the outage.
    RegionReturn,
    /// Coin views decide every slot.
    Asynchrony,
    /// A tenth of the validators freeze, and another tenth are replaced.
    Reconfiguration,
}

/// Which messages of the validators that are cut off do not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CutDirection {
    Both,
    Inbound,
    Outbound,
}

/// One measurement.
#[derive(Clone, Debug, clap::Parser)]
pub struct BenchmarkOptions {
    pub benchmark: Benchmark,
    /// Selects the load, the delays, the onset of faults and the order of leaders.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Selects the genesis, and thus the order of leaders. By default `--seed` less one.
    #[arg(long)]
    pub genesis_seed: Option<u64>,
    /// That of the genesis. It changes `network_id`, from which the leaders are drawn.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(3..=4))]
    pub protocol_version: u32,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(4..=ValidatorSet::CAPACITY as i64))]
    pub validators: u16,
    /// Transfers a second. 38,000 in `full-blocks`.
    #[arg(
        long,
        default_value_t = 15_000,
        default_value_if("benchmark", "full-blocks", "38000"),
        value_parser = clap::value_parser!(u32).range(10..)
    )]
    pub rate: u32,
    /// 32 MB at the peak.
    #[arg(
        long,
        default_value_t = 2_000_000,
        default_value_ifs([
            ("benchmark", "peak-burst", "32000000"),
            ("benchmark", "peak-uneven", "32000000"),
        ])
    )]
    pub max_block_bytes: usize,
    #[arg(long, default_value_t = delmora_core::Config::default().seal_margin_ms)]
    pub seal_margin_ms: u64,
    /// The costs that match real machines: `--cpu-cost-factor 3 --link-mbit-s 300`.
    #[arg(long)]
    pub machine_costs: bool,
    /// Multiplies every CPU cost but admission. 12 in `saturation`.
    #[arg(
        long,
        default_value_t = 1,
        default_value_ifs([("benchmark", "saturation", "12"), ("machine_costs", "true", "3")]),
        value_parser = clap::value_parser!(u64).range(1..=1_000)
    )]
    pub cpu_cost_factor: u64,
    /// Each validator's link rate in each direction.
    #[arg(
        long,
        default_value_t = 1_000,
        default_value_ifs([
            ("benchmark", "peak-burst", "2500"),
            ("benchmark", "peak-uneven", "2500"),
            ("machine_costs", "true", "300"),
        ]),
        value_parser = clap::value_parser!(u64).range(1..)
    )]
    pub link_mbit_s: u64,
    /// Every fsync of every validator takes this much longer.
    #[arg(long, default_value_t = 0)]
    pub fsync_delay_ms: u64,
    /// Every tenth validator is three times slower.
    #[arg(long)]
    pub uneven: bool,
    /// Seconds of load from the onset of the faults. By default at least 20, and until 7 s after
    /// the backlog has cleared or has taken twice as long as it should.
    #[arg(long, value_parser = clap::value_parser!(u64).range(3..))]
    pub duration_s: Option<u64>,
    /// Seconds after the load at which open transfers count as unfinished.
    #[arg(long, default_value_t = 10)]
    pub drain_timeout_s: u32,
    /// Seconds of each outage or surge. 2 in `laggards`; 3 in `peak-uneven`; 5 in `gray-failure`, `repeated-halts` and
    /// `saturation`; 20 in `retry-storm` and `expiring-backlog`.
    #[arg(
        long,
        default_value_t = 10,
        default_value_ifs([
            ("benchmark", "laggards", "2"),
            ("benchmark", "peak-uneven", "3"),
            ("benchmark", "gray-failure", "5"),
            ("benchmark", "repeated-halts", "5"),
            ("benchmark", "saturation", "5"),
            ("benchmark", "retry-storm", "20"),
            ("benchmark", "expiring-backlog", "20"),
        ]),
        value_parser = clap::value_parser!(u64).range(1..)
    )]
    pub outage_s: u64,
    #[arg(long, value_enum, default_value_t = CutDirection::Both)]
    pub cut_direction: CutDirection,
    /// Validators that would be cut off freeze instead, with their sockets open.
    #[arg(long, conflicts_with = "cut_direction")]
    pub freeze: bool,
    /// A cut in one direction drops messages. By default it delivers them when it ends, as TCP does.
    #[arg(long)]
    pub drop_messages: bool,
    /// Validators that `peak-uneven` slows at a time. By default `f`.
    #[arg(long)]
    pub slow_count: Option<usize>,
    /// Batches wait for the CPU in their own queue, so proposals and votes overtake them.
    #[arg(long)]
    pub separate_batch_lane: bool,
    /// Transfers have the size of those of `peak-burst`, each of which stands for 20.
    #[arg(long)]
    pub peak_transfers: bool,
    /// Draws leaders evenly from all regions. That needs no warm-up for the ranking to take effect.
    #[arg(long)]
    pub even_leaders: bool,
    /// Banks sign bundles instead of single transfers.
    #[arg(long)]
    pub bundles: bool,
    /// The Byzantine validators behave correctly until the ranking of regions has taken effect.
    #[arg(long, requires = "misbehaviors")]
    pub late_attack: bool,
    /// What the Byzantine validators do from the start, separated by commas.
    #[arg(long, value_delimiter = ',')]
    pub misbehaviors: Vec<Misbehavior>,
    /// At most, and by default, `f`.
    #[arg(long)]
    pub byzantine_count: Option<usize>,
    #[arg(long, value_enum, default_value_t = Placement::Spread)]
    pub placement: Placement,
    /// Print a row for each second: progress, traffic, queues and events.
    #[arg(long)]
    pub timeline: bool,
    /// Print every message, record and fault.
    #[arg(long)]
    pub trace: bool,
}

impl BenchmarkOptions {
    pub(super) fn get_transfer_sizes(&self) -> TransferSizes {
        match self.benchmark {
            Benchmark::LargeTransfers => TransferSizes::LARGE,
            Benchmark::PeakBurst | Benchmark::PeakUneven => TransferSizes::PEAK,
            _ if self.peak_transfers => TransferSizes::PEAK,
            _ => TransferSizes::REFERENCE,
        }
    }

    /// Returns the time without load and attacks in which the ranking of regions takes effect (S9).
    pub(super) fn get_ranking_ms(&self) -> u64 {
        let is_awaited = !self.even_leaders
            && self.protocol_version >= 4
            && (self.misbehaviors.is_empty() || self.late_attack);
        u64::from(is_awaited) * WINDOW_MS
    }

    /// Returns the transfers a second that full blocks hold.
    pub(super) fn compute_capacity(&self, scenario: &Scenario) -> u64 {
        let transfer_count = self.max_block_bytes / self.get_transfer_sizes().mean_bytes;
        transfer_count as u64 * 1_000 / scenario.parameters.slot_interval_ms
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use delmora_types::{ChainState, Slot};

    use super::*;
    use crate::crypto::Keyring;

    #[test]
    fn the_seed_selects_the_leaders_unless_a_genesis_seed_is_given() {
        let list_leaders = |arguments: &str| {
            let arguments = format!("bench healthy --validators 7 {arguments}");
            let (scenario, _) =
                BenchmarkOptions::parse_from(arguments.split(' ')).create_scenario();
            let state = ChainState::from_genesis(&Keyring::new(&scenario).genesis);
            Vec::from_iter((1..=16).map(|slot| state.get_leaders().get_leaders(Slot(slot))[0]))
        };
        assert_ne!(list_leaders("--seed 3"), list_leaders("--seed 6"));
        assert_eq!(
            list_leaders("--seed 3 --genesis-seed 1"),
            list_leaders("--seed 6 --genesis-seed 1")
        );
    }

    #[test]
    fn presets_set_only_the_costs_that_are_not_given() {
        for (arguments, expected) in [
            ("bench healthy", (1, 1_000)),
            ("bench healthy --machine-costs", (3, 300)),
            ("bench saturation --machine-costs", (12, 300)),
            ("bench halt --machine-costs --cpu-cost-factor 5", (5, 300)),
        ] {
            let (scenario, _) =
                BenchmarkOptions::parse_from(arguments.split(' ')).create_scenario();
            assert_eq!((scenario.cpu_cost_factor, scenario.link_mbit_s), expected);
        }
    }
}
