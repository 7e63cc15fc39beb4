use std::fs::File;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::*;

/// Starts a devnet in `directory`, and returns it with the contents of its new `devnet.json`.
pub fn start_devnet(directory: &Path, flags: &str) -> (BackgroundProcess, Value) {
    let read_file = || std::fs::read(directory.join("devnet/devnet.json")).ok();
    let previous = read_file();
    let stdout = File::create(directory.join("stdout")).unwrap();
    let process = BackgroundProcess::spawn_command(
        build_command(directory, &format!("devnet {flags}")).stdout(stdout),
    );
    let bytes = wait_until("devnet.json is written", || {
        read_file().filter(|bytes| Some(bytes) != previous.as_ref())
    });
    (process, serde_json::from_slice(&bytes).unwrap())
}

pub fn list_pids(devnet: &Value) -> Vec<u64> {
    devnet["validators"]
        .as_array()
        .unwrap()
        .iter()
        .map(|validator| validator["pid"].as_u64().unwrap())
        .collect()
}

/// Waits until the demo has printed a block with receipts, and returns its slot.
fn wait_for_demo_slot(directory: &Path) -> u64 {
    wait_until("the demo prints a block", || {
        let stdout = std::fs::read_to_string(directory.join("stdout")).ok()?;
        stdout
            .lines()
            .find(|line| line.contains("receipts verified"))?
            .split_whitespace()
            .nth(1)?
            .parse()
            .ok()
    })
}

#[test]
fn demo_finalizes_transfers_and_the_network_resumes() {
    let directory = create_test_directory();
    let directory = directory.path();
    let (process, devnet) = start_devnet(directory, "--demo --members 2 --max-block-bytes 3000000");
    let regions: Vec<_> = devnet["validators"]
        .as_array()
        .unwrap()
        .iter()
        .map(|validator| &validator["region"])
        .collect();
    assert_eq!(regions, ["us-east", "us-west", "eu-west", "ap-northeast"]);
    let first_slot = wait_for_demo_slot(directory);
    (AUXILIARY_SIGNALS.into_iter()).for_each(|signal| process.send_signal(signal));
    assert_fails_with(directory, "devnet", "another devnet is using");
    assert!(process.stop_with(Signal::SIGINT));
    assert!(!list_pids(&devnet).into_iter().any(is_running));

    assert_fails_with(
        directory,
        "devnet --validators 7",
        "--validators is 7, but the network",
    );
    assert_fails_with(directory, "devnet --max-block-bytes 2000000", "has 3000000");
    let (process, resumed) = start_devnet(directory, "--demo");
    assert_eq!(resumed["members"], devnet["members"]);
    assert!(wait_for_demo_slot(directory) > first_slot);
    assert!(process.stop_with(Signal::SIGTERM));
}

#[test]
fn listed_command_restarts_a_validator_and_children_end_with_a_killed_devnet() {
    let directory = create_test_directory();
    let (process, devnet) = start_devnet(directory.path(), "--wan --members 4");
    let pids = list_pids(&devnet);
    let kill_validator = |index: usize| {
        send_signal(pids[index], Signal::SIGKILL);
        wait_until("the validator exits", || {
            (!is_running(pids[index])).then_some(())
        });
    };
    kill_validator(3);
    let argv: Vec<String> =
        serde_json::from_value(devnet["validators"][3]["command"].clone()).unwrap();
    let _restarted = BackgroundProcess::spawn_command(Command::new(&argv[0]).args(&argv[1..]));
    let run_load = || run_for_json(directory.path(), "load --rate 100 --warmup 0 --duration 2");
    assert_eq!(run_load()["unfinished_transfers"], 0);

    // The quorum now needs the restarted validator.
    kill_validator(2);
    let figures = run_load();
    assert_eq!(figures["unfinished_transfers"], 0);
    assert!(figures["offered_transfers"].as_u64().unwrap() > 100);

    process.stop_with(Signal::SIGKILL);
    wait_until("the validators exit", || {
        (!pids.iter().copied().any(is_running)).then_some(())
    });
}

#[test]
fn the_files_of_an_earlier_devnet_load() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/devnet-v1");
    let devnet = delmora_client::Devnet::load(&directory).unwrap();
    let deployment = delmora_testbed::deployment::Deployment::load_directory(&directory).unwrap();
    assert_eq!(devnet.endpoints.len(), 1);
    assert_eq!([devnet.members.len(), deployment.members.len()], [2; 2]);
}
