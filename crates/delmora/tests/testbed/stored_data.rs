//! Validators, observers, gateways and commands open the files that releases wrote.

#[path = "../../../node/tests/runtime/sample_lock.rs"]
mod sample_lock;

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use delmora_client::ProofVerifier;
use delmora_types::Genesis;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::operators::*;
use crate::support::*;

/// Release 0.4.0 started this chain and paid `version-3.csv`. Release 0.5.0 switched it to version 4,
/// rotated the keys of members 1 and 2, retired the latter's, gave validator 3 a governance key, enforced caps,
/// migrated member 0, paid its other transfers and saved the files.
const VERSION_4_SAMPLE: &str = "tests/samples/payments-v4.tar.xz";
const VERSION_4_DATE: &str = "2027-01-10";
const VERSION_4_PAYMENT_COUNT: usize = 7;
const VERSION_4_POSITION: &str = "0,EUR,4,2450,0,0,-2450,-24.50";

/// Four validators on the files of a sample.
struct SampleNetwork {
    _validators: Vec<BackgroundProcess>,
    api_addresses: [String; 4],
    /// For gateways and observers.
    spare_addresses: [String; 2],
    directory: TempDir,
    _sample_lock: fs::File,
}

fn fetch_json(address: &str, method_and_path: &str, body: &str) -> Option<Value> {
    let response = send_request(address, method_and_path, body)?;
    serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()
}

/// Returns the applied transfers in the finalized blocks of `address`, with their slots.
fn fetch_transfers(address: &str) -> Vec<(u64, Value)> {
    let status = fetch_json(address, "GET /v1/status", "").unwrap();
    let mut transfers = Vec::new();
    for slot in 1..=status["finalized_slot"].as_u64().unwrap() {
        let block = fetch_json(address, &format!("GET /v1/blocks/{slot}"), "").unwrap();
        let applied = block["transfers"].as_array().unwrap();
        transfers.extend(applied.iter().map(|transfer| (slot, transfer.clone())));
    }
    transfers
}

/// Writes `config` to `file_name` in `directory`, and runs `command` with it.
fn spawn_server(
    directory: &Path,
    command: &str,
    file_name: &str,
    config: String,
) -> BackgroundProcess {
    fs::write(directory.join(file_name), config).unwrap();
    let arguments = format!("{command} --config {file_name} --log-filter warn");
    BackgroundProcess::spawn_command(&mut build_command(directory, &arguments))
}

fn extract_sample(sample: &str) -> TempDir {
    let (directory, mut tar) = (create_test_directory(), Command::new("tar"));
    let tarball = Path::new(env!("CARGO_MANIFEST_DIR")).join(sample);
    tar.arg("-xf").arg(tarball).current_dir(&directory);
    assert!(tar.status().unwrap().success());
    directory
}

impl SampleNetwork {
    fn start(sample: &str) -> Self {
        let directory = extract_sample(sample);
        let path = directory.path();
        let (sample_lock, first_port) = (sample_lock::lock_sample(path), find_free_ports());
        let [peer_addresses, api_addresses] = [[0, 1, 2, 3], [4, 5, 6, 7]]
            .map(|offsets| offsets.map(|offset| format!("127.0.0.1:{}", first_port + offset)));
        let start_validator = |index: u16| {
            let mut config = format!(
                "genesis_file = 'genesis.json'\nkey_file = 'key-{index}.json'\ndata_dir = 'data-{index}'\nnetwork.listen = '{}'\napi.listen = '{}'\n",
                peer_addresses[usize::from(index)],
                api_addresses[usize::from(index)]
            );
            for (peer, address) in peer_addresses.iter().enumerate() {
                config += &format!("network.peer_addresses.{peer} = '{address}'\n");
            }
            fs::write(path.join(format!("validator-{index}.toml")), config).unwrap();
            // As in the runbook for a moved directory. Earlier releases wrote no such file.
            let _ = fs::remove_file(path.join(format!("data-{index}/wal/origin")));
            spawn_joining_validator(path, index)
        };
        let network = Self {
            _validators: (0..4).map(start_validator).collect(),
            api_addresses,
            spare_addresses: [8, 9].map(|offset| format!("127.0.0.1:{}", first_port + offset)),
            directory,
            _sample_lock: sample_lock,
        };
        network.resume_until_served("/v1/blocks/1");
        network
    }

    /// Like [`Self::start`], for a protocol version that this release continues.
    fn start_chain(sample: &str) -> Self {
        let network = Self::start(sample);
        network.resume_until_served("/readyz");
        network
    }

    /// A chain whose last block is old needs `f + 1` operators to confirm the time, so each round visits all.
    fn resume_until_served(&self, path: &str) {
        let resume_validator = |address: &String| {
            let readiness = fetch_response(address, "/readyz")?;
            let mut commands = readiness.split('`');
            if let Some(arguments) = commands.find(|text| text.starts_with("delmora resume")) {
                let arguments = arguments.trim_start_matches("delmora ");
                let mut command = build_command(self.directory.path(), arguments);
                command.output().unwrap();
            }
            fetch_response(address, path)?.find("200 OK")
        };
        wait_until(&format!("every validator serves {path}"), || {
            let results = self.api_addresses.each_ref().map(resume_validator);
            (!results.contains(&None)).then_some(())
        });
    }

    fn fetch_transfers(&self, index: usize) -> Vec<(u64, Value)> {
        fetch_transfers(&self.api_addresses[index])
    }

    /// Asserts that every validator serves the same first `expected_count` transfers from
    /// undamaged files, and that its directory verifies. Returns those transfers.
    fn assert_served(&self, expected_count: usize) -> Vec<(u64, Value)> {
        let transfers = self.fetch_transfers(0)[..expected_count].to_vec();
        for (index, address) in self.api_addresses.iter().enumerate() {
            assert!(self.fetch_transfers(index).starts_with(&transfers));
            let metrics = fetch_response(address, "/metrics").unwrap();
            assert!(metrics.contains("delmora_archive_damaged_slots_total 0"));
            assert!(metrics.contains(r#"{event="state_lost"} 0"#));
        }
        assert_prints(
            self.directory.path(),
            "verify data-0 data-1 data-2 data-3 --genesis genesis.json",
            "all 4 agree",
        );
        transfers
    }

    /// Asserts that a validator answers a repeat of each of `transfers` with its original slot.
    fn assert_repeats_are_finalized(&self, transfers: &[(u64, Value)]) {
        for (slot, transfer) in transfers {
            let body = json!({"transfers": [transfer]}).to_string();
            let request = "POST /v1/transfers?receipts=false";
            let response = fetch_json(&self.api_addresses[1], request, &body).unwrap();
            let result = &response["results"][0];
            assert_eq!(
                (&result["status"], &result["slot"]),
                (&json!("finalized"), &json!(slot))
            );
        }
    }

    /// Writes `member-MEMBER.toml`, for the key and the client state of the version 4 sample.
    fn write_member_config(&self, member: usize) {
        let endpoints = Vec::from_iter(self.api_addresses.iter().map(String::as_str).enumerate());
        let name = format!("member-{member}");
        write_client_config(self.directory.path(), &name, &endpoints);
    }

    fn assert_read_only(&self) {
        for address in &self.api_addresses {
            let readiness = fetch_response(address, "/readyz").unwrap();
            assert!(
                readiness.contains(" 503 ") && readiness.contains("0.4.0"),
                "{readiness}"
            );
        }
    }
}

/// Release 0.1.0 wrote the sample. Two more transfers are pending in its WAL, and stay so.
#[test]
fn a_network_of_version_1_is_served_read_only() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    network.assert_read_only();
    assert_eq!(network.assert_served(4), network.fetch_transfers(0));
}

/// Release 0.2.0 wrote the sample: two payments around a change of `max_block_bytes`.
#[test]
fn a_network_of_version_2_is_served_read_only() {
    let network = SampleNetwork::start("tests/samples/payments-v2.tar.gz");
    network.assert_read_only();
    network.assert_served(2);
    for address in &network.api_addresses {
        let expected = "\"max_block_bytes\":3000000";
        wait_for_response_text(address, "/v1/configuration/proofs", expected);
    }
    let verify = "verify --receipts receipts.jsonl --genesis genesis.json";
    assert_prints(network.directory.path(), verify, "valid receipts: 2");
}

#[test]
fn a_network_of_version_3_is_served() {
    let network = SampleNetwork::start_chain("../node/tests/samples/network-v3.tar.gz");
    let transfers = network.assert_served(1);
    network.assert_repeats_are_finalized(&transfers);
    let readiness = fetch_response(&network.api_addresses[0], "/readyz").unwrap();
    assert!(!readiness.contains("0.4.0"), "{readiness}");
}

#[test]
fn a_network_of_version_4_keeps_its_ids_caps_and_traces() {
    let network = SampleNetwork::start_chain(VERSION_4_SAMPLE);
    let (path, address) = (network.directory.path(), &network.api_addresses[0]);
    network.assert_served(VERSION_4_PAYMENT_COUNT);
    network.write_member_config(0);
    let submit = format!("transfer submit --date {VERSION_4_DATE} --config member-0.toml");
    for file in ["version-3.csv", "batch.csv --batch-id payroll-2027-01"] {
        assert_prints(path, &format!("{submit} {file}"), "already_finalized: 2");
    }
    for (id, expected) in [("OVER-CAP", "limit_exceeded"), ("CANCELLED", "cancelled")] {
        let arguments = format!("{submit} --to 1 --amount 90000.00 --currency EUR --id {id}");
        let stdout = String::from_utf8(run_with_status(path, &arguments, false).stdout).unwrap();
        assert!(
            stdout.contains(&format!(": {expected} in slot")),
            "{stdout}"
        );
    }
    let usage = &fetch_json(address, "GET /v1/identity-usage", "").unwrap()["members"][0];
    assert_eq!(
        [
            &usage["quota"],
            &usage["import_count"],
            &usage["is_migrated"]
        ],
        [&json!(8000), &json!(2), &json!(true)]
    );
    let show = "settlement show --member 0 --config member-0.toml";
    assert_prints(path, show, "0,EUR,20000.00,6.00,19994.00");
    let positions = "positions --cycle 1 --config member-0.toml";
    assert_prints(path, positions, VERSION_4_POSITION);
    let raise_cap =
        "settlement set-cap --member 1 EUR=1.00 --key-file agent-key.json --config member-0.toml";
    assert_prints(path, raise_cap, "member 1: cap EUR 1.00");
    let configuration = fetch_json(address, "GET /v1/configuration", "").unwrap();
    let has_previous_key =
        |index: usize| configuration["members"][index]["previous_key"].is_string();
    assert_eq!([0, 1, 2].map(has_previous_key), [false, true, false]);
    assert!(configuration["validators"][3]["governance_key"].is_string());
    wait_for_response_text(address, "/v1/slots/60/trace", "\"slot\":60");
    assert_eq!(network.fetch_transfers(0).len(), VERSION_4_PAYMENT_COUNT);
}

#[test]
fn gateways_read_the_payment_details_of_version_4() {
    let network = SampleNetwork::start_chain(VERSION_4_SAMPLE);
    let read_file = |name| fs::read_to_string(network.directory.path().join(name)).unwrap();
    let _gateways = [0, 1].map(|member| {
        network.write_member_config(member);
        let address = &network.spare_addresses[member];
        let config = format!(
            "client_config_file = 'member-{member}.toml'\nlisten = '{address}'\ndecryption_key_files = ['decryption-key-{member}.json']"
        );
        let gateway = spawn_server(network.directory.path(), "gateway run", &format!("gateway-{member}.toml"), config);
        wait_for_response_text(address, "/readyz", "200 OK");
        gateway
    });
    let expected: Value = serde_json::from_str(&read_file("incoming.json")).unwrap();
    assert_eq!(expected["payments"][3]["has_details"], true);
    let incoming = fetch_json(&network.spare_addresses[1], "GET /incoming?after=0", "");
    assert_eq!(incoming.unwrap(), expected);

    // A resend must have the paid transfer's id and details.
    let message = read_file("pacs.008.xml");
    let mut stream = TcpStream::connect(&network.spare_addresses[0]).unwrap();
    let byte_count = message.len();
    write!(
        stream,
        "POST /payments HTTP/1.0\r\nHost: localhost\r\nContent-Length: {byte_count}\r\n\r\n{message}"
    )
    .unwrap();
    let report = io::read_to_string(stream).unwrap();
    let slot = &expected["payments"][3]["slot"];
    assert!(
        report.contains(&format!("<ClrSysRef>{slot}</ClrSysRef>")),
        "{report}"
    );
}

#[test]
fn an_observer_of_version_4_serves_its_directory() {
    let network = SampleNetwork::start_chain(VERSION_4_SAMPLE);
    let (path, [address, unused_address]) = (network.directory.path(), &network.spare_addresses);
    let spawn_observer = |source: &str| {
        let config = format!(
            "name = 'audit'\ngenesis_file = 'genesis.json'\ndata_dir = 'observer-data'\nsources = ['http://{source}']\napi.listen = '{address}'"
        );
        spawn_server(path, "observer", "observer.toml", config)
    };
    let observer = spawn_observer(unused_address);
    wait_until("the observer has its slots without a source", || {
        let status = fetch_json(address, "GET /v1/status", "")?;
        (status["finalized_slot"].as_u64()? > 100).then_some(())
    });
    drop(observer);
    let _observer = spawn_observer(&network.api_addresses[0]);
    wait_for_response_text(address, "/v1/configuration", "BANKZZ01XXX");
    assert_eq!(fetch_transfers(address).len(), VERSION_4_PAYMENT_COUNT);
    let metrics = fetch_response(address, "/metrics").unwrap();
    assert!(metrics.contains("delmora_archive_damaged_slots_total 0"));
    let verify = "verify observer-data data-0 export.jsonl --replay --genesis genesis.json";
    assert_prints(path, verify, "all 3 agree");
}

#[test]
fn the_saved_files_of_version_4_verify_offline() {
    let directory = extract_sample(VERSION_4_SAMPLE);
    for (arguments, expected) in [
        ("verify --receipts receipts.jsonl", "total: EUR 18.00"),
        ("verify statement.jsonl", ": 7 transfers"),
        (
            "verify export.jsonl --replay",
            "7 applied transfers, 1 skipped",
        ),
        ("verify positions.jsonl", "2,EUR,0,0,1,400,400,4.00"),
        ("verify member-positions.jsonl", VERSION_4_POSITION),
        ("reconcile data-0", "0,EUR,7,3350,0,0,-3350,-33.50"),
        (
            "configuration show change-2.json",
            "Close a cycle every 24h",
        ),
    ] {
        let arguments = format!("{arguments} --genesis genesis.json");
        assert_prints(directory.path(), &arguments, expected);
    }
    for name in ["statement.jsonl", "positions.jsonl"] {
        // As a database or `jq --sort-keys` returns it.
        let path = directory.path().join(name);
        let sort_keys = |line| {
            let mut value: Value = serde_json::from_str(line).unwrap();
            value.sort_all_objects();
            format!("{value}\n")
        };
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, String::from_iter(text.lines().map(sort_keys))).unwrap();
        let verify = format!("verify {name} --genesis genesis.json");
        assert_prints(directory.path(), &verify, "verified");
    }
    let genesis = Genesis::load(directory.path().join("genesis.json")).unwrap();
    let verifier = ProofVerifier::open(genesis, &directory.path().join("member-0-state")).unwrap();
    assert_eq!(verifier.get_configuration().get_number(), 3);
}
