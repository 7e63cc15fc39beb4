use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use delmora_storage::{DiskFileSystem, Wal, WalOptions};
use nix::sys::signal::Signal;

use crate::support::*;

fn get_unix_time_ms() -> u128 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap()
        .as_millis()
}

/// Deploys four local validators to `net`, with their data in `data`.
pub fn deploy_network(directory: &Path, flags: &str) {
    let (peer_port, genesis_time_ms) = (find_free_ports(), get_unix_time_ms() + 1000);
    let deploy = format!(
        "testbed deploy --dir net --seed 1 --genesis-time-ms {genesis_time_ms} --data-root data --listen-ip 127.0.0.1 \
         --peer-port {peer_port} --api-port {} {flags} \
         127.0.0.1:us-east,127.0.0.1:us-west,127.0.0.1:eu-west,127.0.0.1:ap-northeast",
        peer_port + 4
    );
    run_successfully(directory, &deploy);
}

/// The names and sizes of a WAL's files, and its records.
type WalContent = (Vec<(String, u64)>, Vec<(u64, Vec<u8>)>);

/// Omits the random salt that each file has in its name and its checksums.
fn read_wal(path: &Path) -> WalContent {
    let entries = std::fs::read_dir(path).unwrap().map(Result::unwrap);
    let mut files = Vec::from_iter(entries.map(|entry| {
        let name = entry.file_name().into_string().unwrap();
        (
            name.rsplit_once('-').unwrap().0.to_owned(),
            entry.metadata().unwrap().len(),
        )
    }));
    files.sort();
    let options = WalOptions {
        owner_id: u64::from_str_radix(files[0].0.split('-').nth(1).unwrap(), 16).unwrap(),
        ..WalOptions::default()
    };
    let (directory, mut records) = (DiskFileSystem::get_directory(path).unwrap(), Vec::new());
    Wal::open(directory, options, |slot, payload| {
        records.push((slot, payload.to_vec()))
    })
    .unwrap();
    assert!(!records.is_empty());
    (files, records)
}

#[test]
fn equal_arguments_yield_identical_directories() {
    let directory = create_test_directory();
    let build_arguments = |name: &str, seed: u64| {
        format!(
            "testbed deploy --dir {name} --seed {seed} --genesis-time-ms 5 localhost:a,localhost:b 127.0.0.1:a"
        )
    };
    for (name, seed) in [("first", 1), ("second", 1), ("third", 2)] {
        run_successfully(directory.path(), &build_arguments(name, seed));
    }
    let take_wal = |name: &str, index: usize| {
        let path = directory
            .path()
            .join(format!("{name}/validator-{index}/data/wal"));
        let content = read_wal(&path);
        std::fs::remove_dir_all(path).unwrap();
        content
    };
    for index in 0..3 {
        let [first, second, _] = ["first", "second", "third"].map(|name| take_wal(name, index));
        assert_eq!(first, second);
    }
    let is_equal_to_first = |name| {
        Command::new("diff")
            .args(["-rq", "first", name])
            .current_dir(directory.path())
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(is_equal_to_first("second") && !is_equal_to_first("third"));
    assert_fails_with(
        directory.path(),
        &build_arguments("first", 2),
        "genesis.json already exists",
    );
}

#[test]
fn separately_recorded_files_merge_into_a_checked_report() {
    let directory = create_test_directory();
    let directory = directory.path();
    deploy_network(directory, "");
    let start_on_every_machine = |arguments: &str| {
        [0, 1, 2, 3].map(|index| {
            BackgroundProcess::spawn_command(&mut build_command(
                directory,
                &arguments.replace("INDEX", &index.to_string()),
            ))
        })
    };
    let _validators = start_on_every_machine("validator --config net/validator-INDEX/config.toml");
    let observers = start_on_every_machine(
        "testbed observe --dir net --validator INDEX --output observer-INDEX.records",
    );
    let load = "load --dir net --banks 8 --rate 200 --warmup 0 --duration 2";
    // An unrecorded run waits for the network, and adds transfers that the checker has to ignore.
    run_successfully(directory, load);

    let start_time_ms = get_unix_time_ms() + 5000;
    let shards = start_on_every_machine(&format!(
        "{load} --shard INDEX/4 --start-time-ms {start_time_ms} --output load-INDEX.records"
    ));
    assert!(shards.into_iter().all(BackgroundProcess::wait_for_success));
    run_successfully(directory, load);
    assert!(
        observers
            .into_iter()
            .all(|observer| observer.stop_with(Signal::SIGTERM))
    );
    assert_fails_with(directory, "testbed report .", "were not audited");

    let auditors = start_on_every_machine(
        "testbed audit --dir net --validator INDEX --shard INDEX/4 --output audit-INDEX.records",
    );
    assert!(
        auditors
            .into_iter()
            .all(BackgroundProcess::wait_for_success)
    );
    let report = run_for_json(directory, "testbed report .");
    assert_eq!(
        [
            &report["violations"],
            &report["unfinished_transfers"],
            &report["observed_validators"]
        ],
        [0, 0, 4]
    );
    assert_eq!(report["rate"], 200.0);
    assert_fails_with(
        directory,
        &format!("testbed report . --outage {start_time_ms}::us-east,1"),
        "after the quorum was lost",
    );
}

#[test]
fn separate_machines_inject_their_faults_and_outlast_the_load() {
    let directory = create_test_directory();
    let directory = directory.path();
    let scenario = "warmup_s = 0\nduration_s = 4\ndrain_timeout_s = 1\n\
        [[faults]]\neffect = 'freeze'\nvalidators.indexes = [0, 2]\nat = '1s'\nduration = '1s'\n\
        [[faults]]\neffect = 'kill'\nvalidators.indexes = [3]\nat = '3s'";
    std::fs::write(directory.join("faults.toml"), scenario).unwrap();
    deploy_network(directory, "");
    let flags = format!(
        "--dir net --scenario faults.toml --start-time-ms {}",
        get_unix_time_ms() + 15_000
    );
    let machines = ["0,1", "2,3"].map(|validators| {
        let output_path = directory.join(format!("{validators}.out"));
        let arguments =
            format!("testbed run {flags} --validator {validators} --output {validators}.records");
        let output = std::fs::File::create(&output_path).unwrap();
        (
            BackgroundProcess::spawn_command(build_command(directory, &arguments).stdout(output)),
            output_path,
        )
    });
    run_successfully(
        directory,
        &format!("load {flags} --banks 8 --rate 200 --output load.records"),
    );
    for (_, output_path) in &machines {
        wait_until("the records are complete", || {
            std::fs::read_to_string(output_path)
                .unwrap()
                .contains("completed")
                .then_some(())
        });
    }
    let report = run_for_json(directory, "testbed report .");
    let counts = report["faults"]
        .as_array()
        .unwrap()
        .iter()
        .map(|fault| &fault["validator_count"]);
    assert_eq!(Vec::from_iter(counts), [2, 1]);
    assert_eq!(
        [&report["violations"], &report["observed_validators"]],
        [0, 4]
    );
    assert!(
        machines
            .into_iter()
            .all(|(process, _)| process.stop_with(Signal::SIGTERM))
    );
}
