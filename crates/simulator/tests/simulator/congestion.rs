//! Queued batches cause a bounded number of requests, resends and view timeouts (D2, D6, D7, R4).
//! See `journal/request-window.md`.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{BenchmarkOptions, BenchmarkReport, run_benchmark};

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

/// KB14. The first slots fail in most runs, at a cost that varies by seed, so the limit applies to the mean.
#[test]
fn the_credit_covers_the_latency_of_slow_disks() {
    let goodput_shares = [1, 2, 3].map(|seed| {
        let arguments = format!(
            "healthy --validators 7 --duration-s 40 --rate 7500 --max-block-bytes 400000 --fsync-delay-ms 750 --drain-timeout-s 0 --seed {seed}"
        );
        run_scenario(&arguments).goodput_share
    });
    let mean_share = goodput_shares.iter().sum::<f64>() / 3.0;
    assert!(mean_share > 0.66, "goodput_shares: {goodput_shares:?}");
}
