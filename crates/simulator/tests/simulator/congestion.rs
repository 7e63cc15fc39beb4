//! Queued batches cause a bounded number of requests, resends and view timeouts (D2, D6, D7, R4).
//! See `journal/request-window.md`.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{BenchmarkOptions, BenchmarkReport, Figure, Limit, run_benchmark};

fn run_scenario(arguments: &str) -> BenchmarkReport {
    let arguments = format!("bench {arguments} --even-leaders");
    run_benchmark(&BenchmarkOptions::parse_from(arguments.split(' '))).unwrap()
}

#[track_caller]
fn check_event_limits(report: &BenchmarkReport, limits: &[(Event, u64)]) {
    for (event, max_count) in limits {
        let count = report.summary.events[<&str>::from(event)].count;
        assert!(
            count <= *max_count,
            "{event:?} occurred {count} times, expected at most {max_count}: {report}"
        );
    }
}

/// KB490. The cut links hold the region's requests, and deliver them all at the heal.
#[test]
fn the_end_of_an_outbound_cut_causes_no_burst_of_replies() {
    let report = run_scenario(
        "region-return --cut-direction outbound --outage-s 5 --duration-s 12 --bundles --validators 13 --rate 3000 --max-block-bytes 400000 --link-mbit-s 13",
    );
    check_event_limits(&report, &[(Event::TimedOutByDeadline, 100)]);
    assert!(report.after_heal.unwrap().p50_ms < 3_000, "{report}");
}

/// KB682. The load is almost twice what the CPUs carry.
#[test]
fn an_overload_of_large_blocks_keeps_the_fast_path() {
    let report = run_scenario(
        "peak-burst --validators 7 --duration-s 4 --rate 10000 --max-block-bytes 8000000 --cpu-cost-factor 5 --drain-timeout-s 0 --separate-batch-lane",
    );
    let limits = [
        (Event::BatchRequested, 3_000),
        (Event::BatchResent, 300),
        (Event::BatchRefusedForCredit, 0),
    ];
    check_event_limits(&report, &limits);
    let [fast_count, backup_count, coin_count] = report.slot_counts;
    assert!(fast_count > backup_count + coin_count, "{report}");
}

/// KB441.
#[test]
fn a_slow_validator_in_every_quorum_lowers_the_credit() {
    let report = run_scenario(
        "peak-uneven --validators 7 --duration-s 10 --outage-s 10 --slow-count 3 --rate 7500 --cpu-cost-factor 2 --separate-batch-lane",
    );
    let limits = [
        (Event::BatchRequested, 5_000),
        (Event::BatchResent, 600),
        (Event::TimedOutByDeadline, 60),
    ];
    check_event_limits(&report, &limits);
    assert_eq!(report.overall.unfinished_count, 0, "{report}");
}

/// Runs a load near the capacity with fsyncs of 750 ms.
fn run_on_slow_disks(seed: u64) -> BenchmarkReport {
    run_scenario(&format!(
        "healthy --validators 7 --duration-s 40 --rate 7500 --max-block-bytes 400000 --fsync-delay-ms 750 --drain-timeout-s 0 --seed {seed}"
    ))
}

/// KB14. The credit of six blocks lets these disks carry 58% of the capacity.
#[test]
fn the_credit_covers_the_latency_of_slow_disks() {
    for seed in 1..=3 {
        let report = run_on_slow_disks(seed);
        assert!(report.goodput_share > 0.66, "seed {seed}: {report}");
    }
}

/// KB14. Fast disks reach this share under the same load.
#[test]
#[should_panic = "slow disks lower the capacity"]
fn fsyncs_of_750_ms_do_not_lower_the_capacity() {
    let report = run_on_slow_disks(2);
    assert!(
        report.goodput_share > 0.9,
        "slow disks lower the capacity: {report}"
    );
}

/// KB950. Each view that times out and each vote that goes to all peers adds to the work of the slow disks.
#[test]
fn a_stall_of_all_disks_causes_no_coin_view_and_few_escalations() {
    let report = run_scenario(
        "disk-stall --validators 22 --rate 3300 --max-block-bytes 400000 --duration-s 16",
    );
    let limits = [(Event::EnteredCoinView, 0), (Event::MessageEscalated, 300)];
    check_event_limits(&report, &limits);
    assert_eq!(report.overall.unfinished_count, 0, "{report}");
}

/// KB538. The load has a third of the peak's bytes.
#[test]
#[should_panic = "the backlog clears late"]
fn the_backlog_of_a_halt_with_large_blocks_clears_within_its_target() {
    let report = run_scenario(
        "halt --validators 7 --rate 5000 --peak-transfers --max-block-bytes 32000000 --separate-batch-lane --outage-s 10 --duration-s 20",
    );
    assert_eq!(report.overall.unfinished_count, 0, "{report}");
    let mut limits = report.limits.iter();
    let limit = limits
        .find(|limit| matches!(limit, Limit(Figure::BacklogClearedMs, _)))
        .unwrap();
    assert!(
        report.measure_limit(*limit).is_met(),
        "the backlog clears late: {report}"
    );
}
