//! The steps that operators and banks take in one shared directory.

use std::fs;
use std::path::Path;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use tempfile::TempDir;

use crate::local_network::{Host, LocalNetwork};
use crate::support::*;

/// Writes `NAME.toml` for the key `NAME-key.json`, with a state directory of its own.
pub fn write_client_config(directory: &Path, name: &str, endpoints: &[(usize, &str)]) {
    let endpoints = endpoints
        .iter()
        .map(|(index, address)| format!("{{ validator = {index}, url = 'http://{address}' }}"));
    let config = format!(
        "genesis_file = 'genesis.json'\nkey_file = '{name}-key.json'\nstate_directory = '{name}-state'\nendpoints = [{}]",
        Vec::from_iter(endpoints).join(", ")
    );
    fs::write(directory.join(format!("{name}.toml")), config).unwrap();
}

/// Proposes `NAME.json`, approves it with each `key-INDEX.json`, and returns the command that submits it.
pub fn approve_change(
    directory: &Path,
    name: &str,
    operations: &str,
    approvers: impl Iterator<Item = usize>,
) -> String {
    let description = run_successfully(
        directory,
        &format!("configuration propose {operations} --output {name}.json --config member.toml"),
    );
    let mut lines = description.lines();
    let hash = lines
        .find_map(|line| line.strip_prefix("change_hash "))
        .unwrap();
    approvers.fold(format!("configuration submit --config member.toml {name}.json"), |command, index| {
        run_successfully(directory, &format!("configuration approve {name}.json --genesis genesis.json --key-file key-{index}.json --change-hash {hash}"));
        format!("{command} {name}.approval-{index}.json")
    })
}

#[track_caller]
pub fn assert_prints(directory: &Path, arguments: &str, expected: &str) {
    let stdout = run_successfully(directory, arguments);
    assert!(stdout.contains(expected), "delmora {arguments}\n{stdout}");
}

/// Returns four ready validators, and a directory with their keys and the config of member 0.
pub fn start_network() -> (LocalNetwork, Vec<BackgroundProcess>, TempDir) {
    start_network_with(100, 8)
}

pub fn start_network_with(
    slot_interval_ms: u64,
    window: u64,
) -> (LocalNetwork, Vec<BackgroundProcess>, TempDir) {
    let parameters = Parameters {
        slot_interval_ms,
        window,
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::create(4, parameters, false);
    let directory = network.create_operator_directory();
    let validators = network.hosts.iter().map(Host::spawn_validator).collect();
    network.hosts.iter().for_each(Host::wait_until_ready);
    (network, validators, directory)
}

/// Generates `key-INDEX.json` and `validator-INDEX.toml`, and returns the path of the public entry.
pub fn create_joining_validator(
    directory: &Path,
    index: u16,
    peer_address: &str,
    api_address: &str,
) -> String {
    let output = run_successfully(
        directory,
        &format!(
            "keygen validator --region eu-west --address {peer_address} --key-file key-{index}.json"
        ),
    );
    let config = format!(
        "validator_index = {index}\ngenesis_file = 'genesis.json'\nkey_file = 'key-{index}.json'\ndata_dir = 'data-{index}'\nnetwork.listen = '{peer_address}'\napi.listen = '{api_address}'"
    );
    fs::write(directory.join(format!("validator-{index}.toml")), config).unwrap();
    run_successfully(directory, &format!("init --config validator-{index}.toml"));
    let public_key = output.trim().trim_start_matches("public_key ");
    format!("exchange/validators/{public_key}.json")
}

pub fn spawn_joining_validator(directory: &Path, index: u16) -> BackgroundProcess {
    BackgroundProcess::spawn_command(&mut build_command(
        directory,
        &format!("validator --config validator-{index}.toml --log-filter warn"),
    ))
}
