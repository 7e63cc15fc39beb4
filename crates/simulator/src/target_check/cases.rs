//! The measurements of the slow tier.

use clap::Parser;

use crate::Figure::*;
use crate::{
    BenchmarkOptions, Limit, Measurement, SyncBenchmarkOptions, Verdict, run_benchmark,
    run_sync_benchmark,
};

pub(super) struct Case {
    /// The arguments of `simulate`.
    pub command: &'static str,
    /// Instead of the scenario's targets.
    limits: Option<&'static [Limit]>,
}

const fn use_targets(command: &'static str) -> Case {
    Case {
        command,
        limits: None,
    }
}

const fn use_limits(command: &'static str, limits: &'static [Limit]) -> Case {
    Case {
        command,
        limits: Some(limits),
    }
}

const COMPLETION: Limit = Limit(UnfinishedCount, 0.0);
/// Those of a halt of 20 s, which attackers do not change.
const RETRY_STORM_LIMITS: &[Limit] = &[
    Limit(BacklogClearedMs, 15_000.0),
    Limit(RepeatedPercent, 5.0),
    COMPLETION,
];

/// The longest runs come first, so that they start first.
pub(super) const CASES: &[Case] = &[
    use_targets("bench repeated-halts --machine-costs"),
    // Catching up at 30 times the reference load needs more than 300 Mbit/s.
    use_targets("bench-sync --cpu-cost-factor 3 --outage-s 45"),
    use_targets("bench retry-storm --machine-costs"),
    // At 100 validators each of these three takes a quarter of an hour or more.
    use_targets("bench saturation --machine-costs --validators 16"),
    use_targets("bench expiring-backlog --machine-costs --validators 16"),
    use_targets("bench retry-storm --machine-costs --outage-s 120 --validators 16"),
    // KB451. With this cost factor, a certificate to all peers takes as long as it does at 400 validators.
    use_targets(
        "bench reconfiguration --validators 100 --rate 1500 --even-leaders --cpu-cost-factor 8",
    ),
    // KB441. The median was over this limit while overloaded validators relayed.
    use_limits(
        "bench peak-uneven --validators 28 --even-leaders --duration-s 10",
        &[
            Limit(P50Ms, 900.0),
            Limit(MaxLatencyMs, 2_000.0),
            COMPLETION,
        ],
    ),
    use_targets("bench peak-burst --validators 28 --even-leaders --duration-s 4"),
    use_targets("bench asynchrony --machine-costs --duration-s 10"),
    use_targets("bench overload --machine-costs --duration-s 10"),
    use_targets("bench full-blocks --machine-costs --duration-s 10"),
    use_targets("bench gray-failure --machine-costs --duration-s 28"),
    use_targets("bench gray-failure --machine-costs --duration-s 28 --drop-messages"),
    use_targets("bench fallback-storm --machine-costs"),
    use_targets("bench max-faults --machine-costs"),
    use_targets("bench max-faults --machine-costs --uneven"),
    use_targets("bench region-outage --machine-costs"),
    use_targets("bench slow-disks --machine-costs --duration-s 10"),
    use_targets("bench reconfiguration --machine-costs"),
    use_targets("bench uneven --machine-costs"),
    use_targets(
        "bench healthy --misbehaviors leader-only-origin,silent-relay,abstainer,premature-timeouts --placement paired --seed 2",
    ),
    use_targets(
        "bench healthy --misbehaviors unavailable-block,silent-relay,silent-collector,abstainer,premature-timeouts --placement paired --seed 3",
    ),
    use_targets(
        "bench healthy --misbehaviors unavailable-block,abstainer,premature-timeouts --placement random --seed 2",
    ),
    use_targets(
        "bench healthy --misbehaviors unavailable-block,abstainer,premature-timeouts --placement regional",
    ),
    use_targets(
        "bench healthy --misbehaviors stalling-leader,commit-abstainer --placement paired --seed 2",
    ),
    use_targets("bench healthy --misbehaviors leader-only-origin --placement paired --seed 2"),
    use_targets("bench healthy --misbehaviors silent-collector --placement paired --seed 2"),
    use_targets("bench healthy --misbehaviors slow-origin --placement paired --seed 2"),
    // These attackers own the central regions when they start.
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors unavailable-block,abstainer,premature-timeouts --placement regional --late-attack",
    ),
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors censor --placement regional --late-attack",
    ),
    use_limits(
        "bench healthy --validators 200 --duration-s 4 --even-leaders",
        &[Limit(P99Ms, 600.0), COMPLETION],
    ),
    // The leaders of protocol version 3, of a new chain and of a suspension (S9).
    use_targets("bench max-faults --machine-costs --even-leaders"),
    use_targets("bench healthy --duration-s 10 --even-leaders"),
    use_targets("bench healthy --machine-costs --duration-s 10"),
    use_targets("bench healthy --duration-s 10"),
    use_targets("bench large-transfers --machine-costs --duration-s 10"),
    use_targets("bench laggards --machine-costs --duration-s 10"),
    // Attacks on the pipeline, with the load and the block scaled to 31 validators.
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors transfer-flooder --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors tiny-batch-flooder --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors pool-flooder,false-demand --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs --seed 5",
    ),
    // KB450. The limit is the outage and the 10 s of any attack. Most seeds miss it.
    use_limits(
        "bench halt --outage-s 4 --duration-s 24 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs --seed 1",
        &[Limit(MaxLatencyMs, 14_000.0)],
    ),
    use_limits(
        "bench halt --outage-s 4 --duration-s 24 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs --seed 2",
        &[Limit(MaxLatencyMs, 14_000.0)],
    ),
    use_targets(
        "bench healthy --duration-s 24 --misbehaviors offer-replayer --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors front-runner,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors late-leader,proposal-hider,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors stalling-leader,commit-abstainer,silent-relay,leader-only-origin --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
    ),
    use_limits(
        "bench retry-storm --misbehaviors selective-demand,false-co-holder,late-leader --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
        RETRY_STORM_LIMITS,
    ),
    use_limits(
        "bench retry-storm --misbehaviors silent-relay,leader-only-origin,late-leader --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs",
        RETRY_STORM_LIMITS,
    ),
    use_limits(
        "bench healthy --duration-s 12 --misbehaviors repeat-flooder --validators 10 --machine-costs",
        &[Limit(SettledP99Ms, 800.0), COMPLETION],
    ),
    // At the full load, a flood of new transfers also takes much of the CPU.
    use_targets(
        "bench healthy --duration-s 14 --misbehaviors transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts --placement paired --validators 16 --machine-costs",
    ),
    // Only the leader holds each batch of this flood, so voters fetch most of every block.
    use_limits(
        "bench healthy --duration-s 14 --misbehaviors transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin --placement paired --validators 16 --machine-costs",
        &[Limit(MaxLatencyMs, 10_000.0), COMPLETION],
    ),
    // Here the flood raises the deadlines, and faulty leaders then use them up with unavailable blocks.
    use_limits(
        "bench healthy --duration-s 14 --misbehaviors transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin --placement paired --validators 16 --machine-costs --seed 7",
        &[Limit(MaxLatencyMs, 10_000.0)],
    ),
    // The chain falls behind while honest leaders are suspects (L6), and must then replace them.
    use_limits(
        "bench healthy --duration-s 90 --misbehaviors transfer-flooder,false-demand,silent-relay,abstainer,premature-timeouts,leader-only-origin --placement paired --validators 16 --machine-costs --seed 2",
        &[Limit(P99Ms, 10_000.0)],
    ),
    // The credit is renewed once in three fsyncs, so these disks leave little more capacity than the load.
    use_limits(
        "bench halt --outage-s 20 --duration-s 100 --validators 7 --rate 2400 --max-block-bytes 400000 --fsync-delay-ms 1400",
        &[Limit(MaxLatencyMs, 100_000.0)],
    ),
    // This flood exceeds what the validators can verify.
    use_limits(
        "bench healthy --duration-s 14 --misbehaviors transfer-flooder,false-demand --validators 16 --cpu-cost-factor 8",
        &[COMPLETION],
    ),
    // Smaller networks, with limits that the quick tests cannot require yet.
    use_targets("bench overload --duration-s 10 --validators 13"),
    use_targets(
        "bench overload --duration-s 10 --validators 13 --rate 1500 --max-block-bytes 200000",
    ),
    use_targets(
        "bench healthy --duration-s 12 --misbehaviors replayer --validators 13 --rate 1500 --max-block-bytes 200000",
    ),
    use_limits(
        "bench healthy --duration-s 14 --cpu-cost-factor 20 --validators 13",
        &[
            Limit(BackupSlotPercent, 5.0),
            Limit(CoinSlotCount, 0.0),
            COMPLETION,
        ],
    ),
    use_limits(
        "bench healthy --duration-s 14 --cpu-cost-factor 20 --validators 22",
        &[
            Limit(BackupSlotPercent, 5.0),
            Limit(CoinSlotCount, 0.0),
            COMPLETION,
        ],
    ),
];

#[derive(Parser)]
#[command(no_binary_name = true)]
enum Command {
    Bench(BenchmarkOptions),
    BenchSync(SyncBenchmarkOptions),
}

impl Case {
    pub fn measure_limits(&self) -> Verdict<Vec<Measurement>> {
        Ok(match Command::parse_from(self.command.split(' ')) {
            Command::Bench(options) => {
                let report = run_benchmark(&options)?;
                let limits = self.limits.unwrap_or(&report.limits).iter();
                limits.map(|limit| report.measure_limit(*limit)).collect()
            }
            Command::BenchSync(options) => run_sync_benchmark(&options)?.list_measurements().into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::target_check::known_misses::KnownMisses;

    #[test]
    fn every_command_parses_and_every_known_miss_has_a_case() {
        for case in CASES {
            let result = Command::try_parse_from(case.command.split(' ')).map(drop);
            assert!(result.is_ok(), "{}: {result:?}", case.command);
        }
        let text = include_str!("../../known_misses.tsv");
        let mut known_misses = KnownMisses::parse_table(text).unwrap();
        known_misses.retain_commands(|command| CASES.iter().any(|case| case.command == command));
        assert_eq!(known_misses.to_string(), text);
    }
}
