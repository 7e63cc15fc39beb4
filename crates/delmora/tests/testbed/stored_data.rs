//! Validators open and serve the data directories that earlier releases wrote.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::operators::*;
use crate::support::*;

/// Four validators on the files of a sample.
struct SampleNetwork {
    _validators: Vec<BackgroundProcess>,
    api_addresses: [String; 4],
    directory: TempDir,
}

fn fetch_json(address: &str, method_and_path: &str, body: &str) -> Option<Value> {
    let response = send_request(address, method_and_path, body)?;
    serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()
}

impl SampleNetwork {
    fn start(sample: &str) -> Self {
        let (directory, first_port) = (create_test_directory(), find_free_ports());
        let path = directory.path();
        let tarball = Path::new(env!("CARGO_MANIFEST_DIR")).join(sample);
        let mut tar = Command::new("tar");
        tar.arg("-xzf").arg(tarball).current_dir(path);
        assert!(tar.status().unwrap().success());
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
            spawn_joining_validator(path, index)
        };
        let network = Self {
            _validators: (0..4).map(start_validator).collect(),
            api_addresses,
            directory,
        };
        for address in &network.api_addresses {
            wait_until("the validator serves blocks", || {
                // A chain that still runs needs an operator to confirm the time since its last block.
                let readiness = fetch_response(address, "/readyz")?;
                if let Some(command) = readiness
                    .split('`')
                    .find(|text| text.starts_with("delmora resume"))
                {
                    let arguments = command.trim_start_matches("delmora ");
                    build_command(network.directory.path(), arguments)
                        .output()
                        .unwrap();
                }
                fetch_response(address, "/v1/blocks/1")?.find("200 OK")
            });
        }
        network
    }

    /// Returns the applied transfers in the finalized blocks of validator `index`, with their slots.
    fn fetch_transfers(&self, index: usize) -> Vec<(u64, Value)> {
        let address = &self.api_addresses[index];
        let status = fetch_json(address, "GET /v1/status", "").unwrap();
        let mut transfers = Vec::new();
        for slot in 1..=status["finalized_slot"].as_u64().unwrap() {
            let block = fetch_json(address, &format!("GET /v1/blocks/{slot}"), "").unwrap();
            let applied = block["transfers"].as_array().unwrap();
            transfers.extend(applied.iter().map(|transfer| (slot, transfer.clone())));
        }
        transfers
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
    let network = SampleNetwork::start("../node/tests/samples/network-v3.tar.gz");
    let transfers = network.assert_served(1);
    network.assert_repeats_are_finalized(&transfers);
    let readiness = fetch_response(&network.api_addresses[0], "/readyz").unwrap();
    assert!(!readiness.contains("0.4.0"), "{readiness}");
}
