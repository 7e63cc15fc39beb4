//! The checker and the report on a synthetic run, and on copies of it with planted violations.

use std::collections::BTreeSet;

use delmora_testbed::history::*;
use delmora_testbed::report::Report;
use delmora_testbed::workload::{LoadPlan, Surge, Workload};

const START_MS: u64 = 1_800_000_000_000;
const SLOT_MS: u64 = 250;
const LAST_SLOT: u64 = 40;
/// The time from a slot's start to its delivery and its receipts.
const AGREEMENT_MS: u64 = 100;
/// The wait for slot 1, which is the longest stall of the correct run.
const FIRST_DELIVERY_MS: u64 = SLOT_MS + AGREEMENT_MS;

fn build_hash(value: u64) -> HashPrefix {
    HashPrefix(value.to_be_bytes())
}

fn build_network() -> NetworkSummary {
    NetworkSummary {
        network_id: build_hash(0),
        validator_regions: ["a", "b", "c", "d"].map(String::from).to_vec(),
        max_faults: 1,
        backup_views: 2,
        slot_interval_ms: SLOT_MS,
        max_block_bytes: 10_000,
    }
}

/// Returns a correct 10 s run of two banks, in which slot `s` holds the arrivals of the 250 ms before it.
fn build_records() -> Vec<Record> {
    build_records_with_surges(Vec::new())
}

fn build_records_with_surges(surges: Vec<Surge>) -> Vec<Record> {
    let workload = Workload {
        rate: 1000.0,
        banks: 2,
        ..Workload::default()
    };
    let plan = LoadPlan {
        workload,
        seed: 1,
        start_time_ms: START_MS,
        warmup_ms: 0,
        duration_ms: LAST_SLOT * SLOT_MS,
        validity_ms: 60_000,
        surges,
        banks: vec![0, 1],
    };
    let mut records = vec![Record::LoadStarted(plan.clone().into())];
    records.extend((0..4).map(|validator| Record::StreamOpened {
        validator,
        from_slot: 1,
    }));
    for slot in 1..=LAST_SLOT {
        let (block_hash, chain_hash) = (build_hash(1000 + slot), build_hash(slot));
        let elapsed_ms = slot * SLOT_MS + AGREEMENT_MS;
        let mut inclusions = Vec::new();
        for bank in 0..2 {
            let count_before = |slot: u64| {
                plan.iter_schedules()
                    .nth(bank as usize)
                    .unwrap()
                    .1
                    .filter(|&time_us| time_us < slot * SLOT_MS * 1000)
                    .count() as u64
            };
            let first_sequence = count_before(slot - 1);
            let transfer_count = (count_before(slot) - first_sequence) as u32;
            let verdict = Verdict::Finalized(slot);
            records.push(Record::Completed(Completion {
                bank,
                first_sequence,
                transfer_count,
                verdict,
                elapsed_ms,
            }));
            inclusions.push(Inclusion {
                run_id: START_MS,
                bank,
                is_applied: true,
                first_sequence,
                transfer_count,
            });
        }
        records.push(Record::Receipt { slot, block_hash });
        let finalization = Finalization {
            slot,
            chain_hash,
            time_ms: START_MS + elapsed_ms,
        };
        records.extend((0..4).map(|validator| Record::Finalized {
            validator,
            finalization,
        }));
        records.push(Record::Audited(AuditedBlock {
            validator: 0,
            slot,
            block_hash,
            parent_chain_hash: build_hash(slot - 1),
            chain_hash,
            timestamp_ms: START_MS + slot * SLOT_MS,
            view: [0, 1, u32::MAX, 0][slot as usize % 4],
            verification_error: None,
            byte_size: 5000,
            skipped_bytes: 500,
            inclusions,
        }));
    }
    records
}

fn build_history() -> History {
    merge_records(build_records())
}

fn merge_records(records: Vec<Record>) -> History {
    let mut history = History::new(build_network());
    records
        .into_iter()
        .for_each(|record| history.add_record(record).unwrap());
    history
}

fn get_finalizations(history: &mut History, validator: usize) -> &mut Vec<Finalization> {
    &mut history.streams.get_mut(&validator).unwrap()[0].finalizations
}

fn get_block(history: &mut History, slot: u64) -> &mut AuditedBlock {
    &mut history.blocks.get_mut(&slot).unwrap()[0]
}

fn add_outage(history: &mut History, start_ms: u64, end_ms: Option<u64>, validators: &str) {
    let end = end_ms.map_or(String::new(), |end_ms| (START_MS + end_ms).to_string());
    history
        .add_described_fault(&format!("{}:{end}:{validators}", START_MS + start_ms), true)
        .unwrap();
}

/// Asserts that exactly the `expected` promises are broken after `plant_violation`.
#[track_caller]
fn assert_broken_promises(expected: &[&str], plant_violation: impl FnOnce(&mut History)) {
    let mut history = build_history();
    plant_violation(&mut history);
    let violations = history.check_promises();
    let promises: BTreeSet<_> = violations
        .iter()
        .map(|violation| violation.promise)
        .collect();
    assert_eq!(Vec::from_iter(promises), expected, "{violations:#?}");
    assert_eq!(
        Report::from_history(&history)
            .unwrap()
            .ensure_no_violations()
            .is_ok(),
        expected.is_empty()
    );
}

#[test]
fn correct_history_passes() {
    assert_broken_promises(&[], |_| {});
}

#[test]
fn fork_breaks_p1() {
    assert_broken_promises(&["P1"], |history| {
        get_finalizations(history, 2)[7].chain_hash = build_hash(999)
    });
    assert_broken_promises(&["P1"], |history| {
        get_block(history, 7).parent_chain_hash = build_hash(999)
    });
}

#[test]
fn invalid_certificate_or_too_few_copies_break_p2() {
    assert_broken_promises(&["P2"], |history| {
        get_block(history, 7).verification_error = Some("2 signatures".into())
    });
    assert_broken_promises(&["P2", "P4"], |history| {
        (1..4).for_each(|validator| get_finalizations(history, validator).truncate(39))
    });
}

#[test]
fn gap_repeat_or_reordering_breaks_p3() {
    assert_broken_promises(&["P3"], |history| {
        get_finalizations(history, 1).remove(7);
    });
    assert_broken_promises(&["P3"], |history| get_finalizations(history, 1).swap(7, 8));
    assert_broken_promises(&["P3"], |history| {
        get_finalizations(history, 1).extend_from_within(39..)
    });
}

#[test]
fn validator_that_stays_behind_breaks_p4_unless_it_is_still_down() {
    let stop_validator = |history: &mut History, end_ms| {
        get_finalizations(history, 3).truncate(10);
        add_outage(history, 2700, end_ms, "3");
    };
    assert_broken_promises(&["P4"], |history| stop_validator(history, Some(5000)));
    assert_broken_promises(&[], |history| stop_validator(history, None));
}

#[test]
fn chain_that_stays_halted_without_faults_breaks_p4() {
    assert_broken_promises(&["P4"], |history| {
        history.faults_removed_ms = Some(START_MS + 20_000)
    });
}

#[test]
fn progress_without_a_quorum_breaks_p5() {
    assert_broken_promises(&["P5"], |history| {
        add_outage(history, 1000, Some(6000), "a");
        add_outage(history, 3000, Some(8000), "1");
    });
    assert_broken_promises(&[], |history| {
        add_outage(history, 1000, Some(3000), "a");
        add_outage(history, 3000, Some(8000), "1");
    });
}

#[test]
fn confirmed_transfer_missing_from_the_chain_breaks_p5() {
    assert_broken_promises(&["P5"], |history| {
        get_block(history, 7).inclusions[0].transfer_count -= 1
    });
}

#[test]
fn repeated_transfer_breaks_p6_unless_it_is_skipped() {
    for (is_applied, expected) in [(true, &["P6"][..]), (false, &[])] {
        assert_broken_promises(expected, |history| {
            let repeat = Inclusion {
                is_applied,
                ..get_block(history, 7).inclusions[0].clone()
            };
            get_block(history, 9).inclusions.push(repeat);
        });
    }
}

#[test]
fn receipt_for_a_skipped_occurrence_breaks_p6() {
    for applied_slot in [6, 8] {
        assert_broken_promises(&["P6"], |history| {
            let applied = get_block(history, 7).inclusions[0].clone();
            get_block(history, 7).inclusions[0].is_applied = false;
            get_block(history, applied_slot).inclusions.push(applied);
        });
    }
}

#[test]
fn contradicted_answers_break_p6() {
    assert_broken_promises(&["P6"], |history| {
        history.receipts.extend([(7, build_hash(999))])
    });
    assert_broken_promises(&["P6"], |history| {
        history.shards[0].completions[3].verdict = Verdict::Refused
    });
    assert_broken_promises(&["P6"], |history| {
        history.shards[0].completions[3].verdict = Verdict::Denied
    });
    assert_broken_promises(&["P6"], |history| {
        get_block(history, LAST_SLOT).inclusions[0].transfer_count += 1
    });
}

#[test]
fn missing_records_and_crashes_fail_the_check() {
    assert_broken_promises(&["incomplete"], |history| {
        history.blocks.retain(|&slot, _| slot != 7)
    });
    assert_broken_promises(&["incomplete"], |history| history.streams.clear());
    assert_broken_promises(&["incomplete"], |history| {
        history.shards[0].plan.banks.truncate(1)
    });
    assert_broken_promises(&["crash"], |history| {
        history
            .unexpected_exits
            .push((2, "ended with signal 6".into()))
    });
}

#[test]
fn report_has_the_figures_of_the_synthetic_run() {
    let report = Report::from_history(&build_history()).unwrap();
    // Latency is uniform from 100 to 350 ms.
    assert!((report.load.latency_p50_ms - 225.0).abs() < 5.0);
    assert!((345.0..=350.0).contains(&report.load.latency_p99_ms));
    assert!((report.load.finalized_per_second - 975.0).abs() < 30.0);
    assert_eq!(
        (report.load.unfinished_transfers, report.longest_stall_ms),
        (0, Some(FIRST_DELIVERY_MS))
    );
    assert_eq!(
        (
            report.load.latency_windows.len(),
            report.load.latency_series.len()
        ),
        (2, 40)
    );
    let (chain, paths) = (&report.chain, report.chain.slots_by_path);
    assert_eq!((paths.fast, paths.backup, paths.coin), (19, 10, 10));
    assert_eq!(
        (
            chain.slots_per_second,
            chain.block_fullness_percent,
            chain.repeated_bytes_percent
        ),
        (3.9, 50.0, 10.0)
    );
}

#[test]
fn laggard_is_excluded_from_stalls_and_its_catch_up_is_measured() {
    let mut history = build_history();
    add_outage(&mut history, 2000, Some(4000), "3");
    // Slots 8 to 17 arrive 400 ms after the heal, when slot 17 is the tip.
    get_finalizations(&mut history, 3)[7..17]
        .iter_mut()
        .for_each(|entry| entry.time_ms = START_MS + 4400);
    let report = Report::from_history(&history).unwrap();
    let recovery = report.faults[0].recovery.as_ref().unwrap();
    assert_eq!(
        (
            recovery.first_block_ms,
            recovery.at_tip_ms,
            recovery.catch_up_speed
        ),
        (100.0, 400.0, 6.25)
    );
    assert_eq!(report.longest_stall_ms, Some(FIRST_DELIVERY_MS));

    history.faults.clear();
    assert_eq!(
        Report::from_history(&history).unwrap().longest_stall_ms,
        Some(2550)
    );
}

#[test]
fn stall_with_a_quorum_excludes_only_the_time_without_one() {
    let mut history = build_history();
    // Slot 7 arrives at 1,850 ms, and slots 8 to 23 at 5,900 ms.
    for validator in 0..4 {
        get_finalizations(&mut history, validator)[7..23]
            .iter_mut()
            .for_each(|entry| entry.time_ms = START_MS + 5900);
    }
    for (validators, expected_ms) in [("3", 4050), ("2", 900)] {
        add_outage(&mut history, 2000, Some(5000), validators);
        let report = Report::from_history(&history).unwrap();
        assert_eq!(
            (report.longest_stall_ms, report.longest_stall_with_quorum_ms),
            (Some(4050), Some(expected_ms))
        );
    }
}

/// Returns a run with a surge from 2 to 4 s, in which no receipt arrives from 3 to 6 s.
fn build_surge_history() -> History {
    let surge = Surge {
        start_ms: 2000,
        end_ms: 4000,
        factor: 3.0,
        banks: None,
    };
    let mut history = merge_records(build_records_with_surges(vec![surge]));
    for completion in &mut history.shards[0].completions {
        if (3000..6000).contains(&completion.elapsed_ms) {
            completion.elapsed_ms = 6000;
        }
    }
    history
}

#[test]
fn cpu_time_is_divided_by_the_finalized_transfers() {
    let mut history = merge_records(build_records_with_surges(Vec::new()));
    let plan = &mut history.shards[0].plan;
    plan.workload.home_validator = Some(2);
    let times_ms =
        [0, plan.get_total_ms()].map(|offset_ms| (offset_ms, plan.start_time_ms + offset_ms));
    for (validator, cpu_percent) in [10, 20, 50, 30].into_iter().enumerate() {
        let samples = times_ms.map(|(offset_ms, time_ms)| Sample {
            validator,
            time_ms,
            cpu_ms: offset_ms * cpu_percent / 100,
            ..Sample::default()
        });
        history.samples.insert(validator, samples.to_vec());
    }
    let report = Report::from_history(&history).unwrap();
    let cpu = report.cpu.unwrap();
    assert_eq!(
        (cpu.busiest_origin.validator, cpu.median_validator.validator),
        (2, 1)
    );
    let times_us = [
        cpu.busiest_origin.us_per_transfer,
        cpu.median_validator.us_per_transfer,
        cpu.origin_us_per_own_transfer.unwrap(),
    ];
    assert_eq!(
        times_us.map(|time_us| (time_us * report.load.finalized_per_second).round()),
        [500_000.0, 200_000.0, 300_000.0]
    );
}

#[test]
fn the_report_names_the_seconds_in_which_a_generator_lagged() {
    let mut records = build_records();
    let get_report =
        |records: &[Record]| Report::from_history(&merge_records(records.to_vec())).unwrap();
    assert!(
        !get_report(&records)
            .to_string()
            .contains("GENERATOR LAGGED")
    );
    let lags = [(3, 90), (7, 60), (3, 70)];
    records.extend(lags.map(|(second, lag_ms)| Record::GeneratorLagged { second, lag_ms }));
    let report = get_report(&records);
    assert_eq!(report.load.generator_lags, [(3.0, 90), (7.0, 60)]);
    assert!(
        report
            .to_string()
            .contains("in 2 seconds between 3 and 8 s")
    );
}

#[test]
fn surge_has_its_goodput_and_recovery() {
    let mut history = build_surge_history();
    for completion in &mut history.shards[0].completions {
        if completion.verdict == Verdict::Finalized(26) {
            completion.elapsed_ms += 500;
        }
    }
    let surge = Report::from_history(&history).unwrap().load.surges[0];
    assert!(
        (surge.offered_per_second - 3000.0).abs() < 150.0,
        "{surge:?}"
    );
    // The receipts of one slot at the base rate and three slots of the surge, over 2 s.
    assert!(
        (surge.goodput_per_second - 1250.0).abs() < 100.0,
        "{surge:?}"
    );
    assert!(
        (3200.0..=3250.0).contains(&surge.small_banks_p99_ms),
        "{surge:?}"
    );
    assert_eq!(
        (
            surge.start_s,
            surge.backlog_cleared_ms,
            surge.normal_latency_ms,
            surge.last_expiry_ms
        ),
        (2.0, 2000.0, 1000.0, None)
    );
}

#[test]
fn expired_transfers_have_their_share_of_block_bytes_and_their_last_deadline() {
    let mut history = build_surge_history();
    history.shards[0].plan.validity_ms = 1000;
    for completion in &mut history.shards[0].completions {
        if completion.verdict == Verdict::Finalized(16) {
            completion.verdict = Verdict::Expired;
        }
    }
    // Two validators serve each block.
    for _ in 0..2 {
        history
            .add_record(Record::ExpiredIncluded {
                slot: 21,
                byte_count: 390,
            })
            .unwrap();
    }
    let report = Report::from_history(&history).unwrap();
    assert_eq!(report.chain.expired_bytes_percent, 0.2);
    assert!((990.0..1000.0).contains(&report.load.surges[0].last_expiry_ms.unwrap()));
}

#[test]
fn refused_transfers_are_unfinished_and_have_no_result() {
    let measure_load = |verdict| {
        let mut history = build_surge_history();
        history.shards[0].plan.workload.validity_ms = Some(1000);
        history.shards[0].completions[0].verdict = verdict;
        Report::from_history(&history).unwrap().load
    };
    let (refused, unknown) = (
        measure_load(Verdict::Refused),
        measure_load(Verdict::Unknown),
    );
    assert!(refused.refused_transfers > 0 && unknown.refused_transfers == 0);
    assert_eq!(refused.refused_transfers, refused.unfinished_transfers);
    assert_eq!(refused.latest_result_after_deadline_ms, Some(f64::INFINITY));
    assert_eq!(unknown.latest_result_after_deadline_ms, Some(f64::INFINITY));
}

#[test]
fn rates_sum_over_validators_and_survive_a_counter_reset() {
    let mut history = build_history();
    add_outage(&mut history, 5000, Some(5100), "1");
    for (validator, second) in
        (0..2).flat_map(|validator| (0..=10).map(move |second| (validator, second)))
    {
        let uptime_s = if validator == 1 && second > 5 {
            second - 5
        } else {
            second
        };
        let frames_sent = 10 * uptime_s
            + if validator == 0 && second >= 8 {
                100
            } else {
                0
            };
        let sample = Sample {
            validator,
            time_ms: START_MS + second * 1000,
            cpu_ms: 250 * uptime_s,
            frames_sent,
            ..Sample::default()
        };
        history.add_record(Record::Sampled(sample)).unwrap();
    }
    let resources = Report::from_history(&history).unwrap().resources;
    let frames = resources.frames_per_second;
    assert_eq!(
        (
            resources.validator_cpu_cores,
            frames.healthy,
            frames.mean,
            frames.peak
        ),
        (0.5, 20.0, 30.0, 120.0)
    );
}

#[test]
fn record_files_round_trip_and_tolerate_only_truncation() {
    let directory = tempfile::tempdir().unwrap();
    let (path, paths) = (
        directory.path().join("run.records"),
        [directory.path().to_owned()],
    );
    let recorder = Recorder::create_file(&path, &build_network()).unwrap();
    build_records()
        .into_iter()
        .for_each(|record| recorder.append_record(record));
    recorder.finish_file().unwrap();
    assert!(Recorder::create_file(&path, &build_network()).is_err());
    let history = History::read_files(&paths).unwrap();
    assert_eq!(
        (&history.blocks, &history.receipts),
        (&build_history().blocks, &build_history().receipts)
    );

    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 20]).unwrap();
    assert_eq!(
        History::read_files(&paths).unwrap().network,
        build_network()
    );

    std::fs::write(&path, &bytes[1..]).unwrap();
    assert!(
        format!("{:#}", History::read_files(&paths).unwrap_err())
            .contains("run.records: the first line")
    );
}

/// Gives the first transfers of bank 0 `verdict` at `elapsed_ms`, and removes them from the chain.
fn refuse_first_transfers(history: &mut History, verdict: Verdict, elapsed_ms: u64) -> Inclusion {
    let completion = &mut history.shards[0].completions[0];
    (completion.verdict, completion.elapsed_ms) = (verdict, elapsed_ms);
    get_block(history, 1).inclusions.remove(0)
}

#[test]
fn a_verified_refusal_must_be_true_and_stay_true() {
    let (original, conflicting) = (START_MS, START_MS | 1 << 48);
    for (verdict, elapsed_ms, applied_runs, expected) in [
        (Verdict::Conflict, 350, &[conflicting][..], &[][..]),
        (Verdict::Conflict, 350, &[], &["P6"]),
        (Verdict::Conflict, 350, &[original], &["P6"]),
        (Verdict::Conflict, 350, &[conflicting, original], &["P6"]),
        (Verdict::Expired, 60_250, &[], &[]),
        (Verdict::Expired, 60_250, &[original], &["P6"]),
        (Verdict::Expired, 60_250, &[conflicting], &[]),
        (Verdict::IdExpired, 60_250, &[], &[]),
        (Verdict::IdExpired, 60_250, &[conflicting], &["P6"]),
        (Verdict::IdRefused, 0, &[original], &[]),
        (Verdict::Expired, 350, &[], &["P6"]),
        (Verdict::Finalized(9), 350, &[conflicting], &["P5"]),
    ] {
        assert_broken_promises(expected, |history| {
            let inclusion = refuse_first_transfers(history, verdict, elapsed_ms);
            let applied = applied_runs.iter().map(|&run_id| Inclusion {
                run_id,
                ..inclusion.clone()
            });
            get_block(history, 9).inclusions.extend(applied);
        });
    }
    assert_broken_promises(&["P5"], |history| {
        let shard = &mut history.shards[0];
        shard
            .conflicting_completions
            .push(shard.completions[0].clone());
    });
}

#[test]
fn a_sent_transfer_that_an_idle_chain_lacks_breaks_p5_until_it_expires() {
    for (verdict, idle_slot_count, end_ms, expected) in [
        (Verdict::Unknown, 40, 20_000, &["P5"][..]),
        (Verdict::Unknown, 10, 20_000, &[]),
        (Verdict::Unknown, 40, 61_000, &[]),
        (Verdict::Refused, 40, 20_000, &[]),
        (Verdict::IdRefused, 40, 20_000, &[]),
    ] {
        assert_broken_promises(expected, |history| {
            refuse_first_transfers(history, verdict, 0);
            history.shards[0].end_time_ms = Some(START_MS + end_ms);
            for slot in LAST_SLOT + 1..=LAST_SLOT + idle_slot_count {
                let block = AuditedBlock {
                    slot,
                    parent_chain_hash: build_hash(slot - 1),
                    chain_hash: build_hash(slot),
                    timestamp_ms: START_MS + slot * SLOT_MS,
                    inclusions: Vec::new(),
                    ..get_block(history, 1).clone()
                };
                history.add_record(Record::Audited(block)).unwrap();
            }
        });
    }
}

#[test]
fn a_validator_that_does_not_serve_its_old_blocks_breaks_p4() {
    assert_broken_promises(&["P4"], |history| {
        history
            .add_record(Record::AuditFailed("HTTP 503".into()))
            .unwrap()
    });
}

#[test]
fn a_sample_of_each_format_version_yields_its_report() {
    for (version, offered_transfers, latency_p99_ms) in [(2, 489, 1363.0), (3, 489, 823.0)] {
        let path = format!(
            "{}/tests/samples/version-{version}.records",
            env!("CARGO_MANIFEST_DIR")
        );
        let report = Report::from_history(&History::read_files(&[path.into()]).unwrap()).unwrap();
        assert_eq!((report.violations, report.faults.len()), (0, 1));
        assert_eq!(
            (
                report.load.offered_transfers,
                report.load.latency_p99_ms.round()
            ),
            (offered_transfers, latency_p99_ms)
        );
    }
}

#[test]
fn a_sample_of_format_version_4_yields_its_surge_and_expired_bytes() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/samples/version-4.records"
    );
    let report = Report::from_history(&History::read_files(&[path.into()]).unwrap()).unwrap();
    assert_eq!(
        (
            report.violations,
            report.load.offered_transfers,
            report.load.expired_transfers
        ),
        (0, 616, 276)
    );
    assert_eq!(report.chain.expired_bytes_percent.round(), 45.0);
    assert_eq!(report.load.surges[0].last_expiry_ms, Some(2042.0));
}

#[test]
fn samples_of_format_versions_5_and_6_yield_their_reports() {
    for (version, offered_transfers, latency_p99_ms) in [(5, 371, 515.0), (6, 422, 486.0)] {
        let directory = env!("CARGO_MANIFEST_DIR");
        let path = format!("{directory}/tests/samples/version-{version}.records");
        let report = Report::from_history(&History::read_files(&[path.into()]).unwrap()).unwrap();
        assert_eq!(
            (report.violations, report.load.offered_transfers),
            (0, offered_transfers)
        );
        assert_eq!(report.load.latency_p99_ms.round(), latency_p99_ms);
    }
}
