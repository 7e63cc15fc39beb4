//! Catch-up through cold stores, of which one is corrupt and one is unreachable (R8).

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;

use crate::deployment::deploy_network;
use crate::support::*;

const FIRST_SEGMENT: &str = "v2-000000000001.segment";

/// Returns the first segment's object in `cold_path`, below the network and validator directories.
fn find_first_object(cold_path: &Path) -> Option<PathBuf> {
    let find_child = |path: &Path| Some(fs::read_dir(path).ok()?.next()?.ok()?.path());
    Some(find_child(&find_child(cold_path)?)?.join(FIRST_SEGMENT)).filter(|path| path.exists())
}

#[test]
fn empty_disk_syncs_from_cold_stores_and_failing_stores_lose_nothing() {
    let directory = create_test_directory();
    let directory = directory.path();
    let get_cold_path = |index: usize| directory.join(format!("cold-{index}"));
    let get_data_path = |index: usize| directory.join(format!("data/validator-{index}"));
    let scenario = format!(
        "parameters.slot_interval_ms = 25\n\
         [validator_config.cold_store]\nurl = 'file://{}/cold-{{index}}'\nlocal_budget_bytes = 0",
        directory.display()
    );
    fs::write(directory.join("cold.toml"), scenario).unwrap();
    deploy_network(directory, "--scenario cold.toml");
    let start_validator = |index: usize| {
        fs::create_dir(get_cold_path(index)).unwrap();
        let arguments = format!("validator --config net/validator-{index}/config.toml");
        BackgroundProcess::spawn_command(&mut build_command(directory, &arguments))
    };
    let wait_for_eviction = |index: usize| {
        let local_path = get_data_path(index).join("archive").join(FIRST_SEGMENT);
        wait_until(&format!("slot 1 is only in cold-{index}"), || {
            find_first_object(&get_cold_path(index)).filter(|_| !local_path.exists())
        })
    };
    let run_load = || {
        let load = "load --dir net --banks 8 --rate 100 --warmup 0 --duration 2";
        assert_eq!(run_for_json(directory, load)["unfinished_transfers"], 0);
    };
    let [first, second, third, last] = [0, 1, 2, 3].map(start_validator);
    run_load();
    let object_paths = [0, 1, 2].map(wait_for_eviction);

    // Validator 0 loses the last records of its object, and validator 1 its whole store.
    let object = fs::File::options()
        .write(true)
        .open(&object_paths[0])
        .unwrap();
    object
        .set_len(object.metadata().unwrap().len() - 3 * 4_096)
        .unwrap();
    fs::rename(get_cold_path(1), directory.join("unmounted")).unwrap();
    last.stop_with(Signal::SIGKILL);
    fs::remove_dir_all(get_data_path(3)).unwrap();
    fs::remove_dir_all(get_cold_path(3)).unwrap();
    // The quorum needs both validators whose stores fail.
    run_load();

    let last = start_validator(3);
    wait_for_eviction(3);
    fs::rename(directory.join("unmounted"), get_cold_path(1)).unwrap();
    let mut attempt_count = 0;
    wait_until("validator 0 has repaired its blocks", || {
        attempt_count += 1;
        let audit =
            format!("testbed audit --dir net --validator 0 --output {attempt_count}.records");
        let output = build_command(directory, &audit).output().unwrap();
        output.status.success().then_some(())
    });
    for validator in [first, second, third, last] {
        assert!(validator.stop_with(Signal::SIGTERM));
    }
    assert_fails_with(
        directory,
        "verify data/validator-3 --genesis net/genesis.json",
        "pass the validator's cold store",
    );
    for index in 0..4 {
        let verify = format!(
            "verify data/validator-{index} --genesis net/genesis.json --replay --cold-store file://{}",
            get_cold_path(index).display()
        );
        run_successfully(directory, &verify);
    }
    let [first, second] =
        [3, 2].map(|index| format!("--cold-store file://{}", get_cold_path(index).display()));
    run_successfully(
        directory,
        &format!(
            "verify data/validator-3 data/validator-2 --genesis net/genesis.json {first} {second}"
        ),
    );
}
