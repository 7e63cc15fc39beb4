use std::path::Path;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::*;

const SMALL_RUN: &str = "--validators 4 --banks 8 --rate 200 --warmup 1 --work-dir .";

fn count_work_directories(directory: &Path) -> usize {
    let names = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    names
        .filter(|name| name.to_string_lossy().starts_with("delmora-bench-"))
        .count()
}

/// Runs a scenario that must finish every transfer without a violation and leave no data.
fn run_scenario(directory: &Path, arguments: &str) -> Value {
    let report = run_for_json(directory, &format!("bench {arguments} {SMALL_RUN}"));
    assert_eq!(
        (&report["violations"], &report["unfinished_transfers"]),
        (&0.into(), &0.into()),
        "{report}"
    );
    assert_eq!(count_work_directories(directory), 0);
    report
}

#[test]
fn healthy_run_reports_every_figure_and_its_records_reproduce_the_report() {
    let directory = create_test_directory();
    let report = run_scenario(directory.path(), "healthy --duration 3 --output-dir output");
    for field in [
        "/latency_p50_ms",
        "/latency_p99_ms",
        "/latency_max_ms",
        "/finalized_per_second",
        "/longest_stall_ms",
        "/validator_cpu_cores",
        "/validator_max_rss_mb",
        "/periods/0/max_disk_mb",
        "/periods/0/p99_ms",
        "/frames_per_second/healthy",
        "/cross_region_bytes_per_second/peak",
    ] {
        assert!(
            report
                .pointer(field)
                .and_then(Value::as_f64)
                .is_some_and(|value| value > 0.0),
            "{field} in {report}"
        );
    }
    // No quorum of the four regions can answer sooner than one round trip between two of them.
    assert!(report["latency_p50_ms"].as_f64().unwrap() > 64.0);
    assert!(!report["stages"].as_object().unwrap().is_empty());
    assert_eq!(
        run_for_json(directory.path(), "testbed report output"),
        report
    );
}

#[test]
fn every_creditor_finds_its_transfers_in_its_statement() {
    let report = run_scenario(create_test_directory().path(), "many-banks --duration 2");
    let latency = &report["creditor_latency"];
    assert!(
        latency["p50_ms"].as_f64() > Some(64.0) && latency["max_ms"].is_f64(),
        "{latency}"
    );
}

#[test]
fn aged_chain_runs_on_prefilled_indexes_and_a_prefill_replaces_no_index() {
    let directory = create_test_directory();
    let report = run_scenario(
        directory.path(),
        "aged-chain --prefilled-ids 1000000 --duration 2",
    );
    assert!(
        report["periods"][0]["max_disk_mb"].as_f64().unwrap() > 45.0,
        "{report}"
    );
    std::fs::create_dir_all(directory.path().join("data/index/file")).unwrap();
    assert_fails_with(
        directory.path(),
        "testbed prefill data",
        "already has a transfer index",
    );
}

#[test]
fn coin_views_decide_the_slots_of_a_killed_leader() {
    let report = run_scenario(create_test_directory().path(), "coin-views --duration 5");
    assert!(
        report["slots_by_path"]["coin"].as_u64().unwrap() > 0,
        "{report}"
    );
    assert_eq!(report["slots_by_path"]["backup"], 0);
}

#[test]
fn scenario_file_applies_every_effect() {
    let effects = [
        "'freeze'",
        "'kill'",
        "'restart'",
        "'cut'",
        "'cut_inbound'",
        "'cut_outbound'",
        "{ delay_ms = 200 }",
        "{ loss_percent = 5 }",
        "{ bandwidth_mbit_s = 1 }",
        "'wipe'",
    ];
    let faults = effects.iter().enumerate().map(|(index, effect)| {
        format!("[[faults]]\neffect = {effect}\nvalidators.indexes = [1]\nat = '{index}s'\nduration = '500ms'\n")
    });
    let directory = create_test_directory();
    std::fs::write(
        directory.path().join("faults.toml"),
        faults.collect::<String>(),
    )
    .unwrap();
    let report = run_scenario(directory.path(), "faults.toml --duration 11");
    assert_eq!(report["faults"].as_array().unwrap().len(), effects.len());
}

#[test]
fn loss_of_the_quorum_stalls_the_chain_until_the_heal() {
    let directory = create_test_directory();
    let scenario =
        "[[faults]]\neffect = 'cut'\nvalidators.count = 'f+1'\nat = '1s'\nduration = '3s'";
    std::fs::write(directory.path().join("halt.toml"), scenario).unwrap();
    let report = run_scenario(directory.path(), "halt.toml --duration 6");
    assert!(
        report["longest_stall_ms"].as_u64().unwrap() > 2000,
        "{report}"
    );
    assert!(
        report["faults"][0]["recovery"]["backlog_cleared_ms"].is_number(),
        "{report}"
    );
}

#[test]
fn data_is_removed_after_a_signal_or_else_by_the_next_run() {
    let directory = create_test_directory();
    let directory = directory.path();
    let start_bench = |output: &str| {
        let mut command = build_command(
            directory,
            &format!("bench healthy --output-dir {output} {SMALL_RUN}"),
        );
        let process = BackgroundProcess::spawn_command(&mut command);
        wait_until("the network starts", || {
            directory
                .join(output)
                .join("bench.records")
                .exists()
                .then_some(())
        });
        process
    };
    start_bench("first").stop_with(Signal::SIGKILL);
    assert_eq!(count_work_directories(directory), 1);
    assert!(!start_bench("second").stop_with(Signal::SIGTERM));
    assert_eq!(count_work_directories(directory), 0);
}

#[test]
fn invalid_arguments_name_the_cause() {
    let directory = create_test_directory();
    std::fs::write(directory.path().join("typo.toml"), "[load]\nrat = 5").unwrap();
    for (arguments, expected) in [
        ("bench unknown", "neither built in (healthy, "),
        ("bench typo.toml", "unknown field `rat`"),
        ("bench healthy --validators 0", "validators is 0"),
        ("bench healthy --rate 0", "rate is 0"),
        ("bench healthy --duration 0", "duration_s is 0"),
        (
            "bench healthy --transfer-bytes 100",
            "transfer_bytes has min 100",
        ),
        (
            "bench healthy --fault-region eu-west",
            "has no fault_region",
        ),
        (
            "bench scale --duration 43200 --rate 40000 --work-dir .",
            "GB free",
        ),
        (
            "bench healthy --validators 4 --duration 1 --work-dir . --set unknown_key=1",
            "unknown_key",
        ),
        ("load --dir missing", "not a directory of `delmora devnet`"),
        ("testbed report .", "found no *.records file"),
    ] {
        assert_fails_with(directory.path(), arguments, expected);
    }
    assert_eq!(count_work_directories(directory.path()), 0);
}

#[test]
fn banks_that_resend_poll_and_send_conflicts_get_true_answers_through_halts() {
    let directory = create_test_directory();
    let scenario = "[load]\nresend_after_ms = 500\npoll_interval_ms = 500\nconflict_percent = 5\n\
        [[faults]]\neffect = 'cut'\nvalidators.count = 'f+1'\npeers = 'others'\nat = '1s'\nduration = '3s'";
    std::fs::write(directory.path().join("storm.toml"), scenario).unwrap();
    let report = run_scenario(directory.path(), "storm.toml --duration 6");
    for name in ["resent_transfers", "polled_transfers", "conflicting_bodies"] {
        assert!(
            report["bank_counters"][name].as_u64().unwrap() > 0,
            "{report}"
        );
    }
}

#[test]
fn a_validator_above_the_memory_limit_fails_the_run() {
    let directory = create_test_directory();
    std::fs::write(directory.path().join("small.toml"), "memory_limit_mib = 1").unwrap();
    assert_fails_with(
        directory.path(),
        &format!("bench small.toml --duration 1 {SMALL_RUN}"),
        "more than memory_limit_mib",
    );
}

#[test]
fn reconfiguration_brings_every_change_into_force_under_load() {
    let directory = create_test_directory();
    let scenario = include_str!("../../../testbed/scenarios/reconfiguration.toml");
    std::fs::write(
        directory.path().join("short.toml"),
        format!("parameters.window = 8\n{scenario}"),
    )
    .unwrap();
    let report = run_scenario(directory.path(), "short.toml --duration 12");
    let changes = report["changes"].as_array().unwrap().iter();
    assert_eq!(
        changes
            .filter(|change| change["in_force_s"].is_f64())
            .count(),
        3,
        "{report}"
    );
}
