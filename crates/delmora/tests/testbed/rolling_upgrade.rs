//! A running network of an earlier release is upgraded under load, one validator at a time. One of
//! release 0.2.0 is then switched to protocol version 3.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Parameters, TransferBody, View};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::support::*;

const RELEASE_0_2_0: &str = "DELMORA_PREVIOUS_BINARY";
const RELEASE_0_3_1: &str = "DELMORA_0_3_1";
const TRANSFERS_PER_REQUEST: usize = 20;

/// Starts the binary that the environment variable `release` names.
fn spawn_release(release: &str, host: &Host) -> BackgroundProcess {
    let binary = std::env::var_os(release)
        .unwrap_or_else(|| panic!("set {release} to the delmora binary of that release"));
    BackgroundProcess::spawn_command(
        Command::new(binary)
            .args(["validator", "--config", "validator.toml"])
            .current_dir(&host.directory)
            .stdin(Stdio::null())
            .stderr(File::create(host.directory.join("log")).unwrap()),
    )
}

/// One client for each validator, over JSON, which both releases serve.
struct Load<'a> {
    network: &'a LocalNetwork,
    is_stopped: AtomicBool,
    /// The slot of each finalized transfer, by id.
    slots: Mutex<BTreeMap<String, u64>>,
}

/// Ends the load also if the test fails.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Load<'_> {
    fn build_request(&self) -> String {
        let (keys, expires_at_ms) = (&self.network.keys, get_unix_time_ms() + 3_600_000);
        let sign_transfer = |_| {
            let body = TransferBody {
                id: rand::random(),
                creditor_member: MemberId(1),
                amount_minor: 1,
                currency: "EUR".into(),
                expires_at_ms,
                ..TransferBody::default()
            };
            (body.sign(
                &keys.genesis.get_network_id(),
                &keys.member_keys[0].secret_key,
            ))
            .unwrap()
        };
        json!({"transfers": Vec::from_iter((0..TRANSFERS_PER_REQUEST).map(sign_transfer))})
            .to_string()
    }

    /// Returns the slot of each transfer, if `host` reports all of them as finalized.
    fn submit_request(host: &Host, request: &str) -> Option<BTreeMap<String, u64>> {
        let response = send_request(&host.api_address, "POST /v1/transfers", request)?;
        let response: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
        let read_result = |result: &Value| {
            let status = result["status"].as_str()?;
            assert!(
                !["expired", "conflict", "rejected"].contains(&status),
                "{result}"
            );
            Some((result["id"].as_str()?.to_owned(), result["slot"].as_u64()?))
        };
        response["results"]
            .as_array()?
            .iter()
            .map(read_result)
            .collect()
    }

    /// Sends each request until two submissions of it are finalized, so every transfer is repeated.
    fn run_client(&self, first_index: usize) {
        let mut hosts = self.network.hosts.iter().cycle().skip(first_index);
        while !self.is_stopped.load(Ordering::Relaxed) {
            let request = self.build_request();
            let [first, repeated] = [(); 2].map(|()| {
                wait_until("a validator reports the transfers as finalized", || {
                    Self::submit_request(hosts.next()?, &request)
                })
            });
            assert_eq!((first.len(), &first), (TRANSFERS_PER_REQUEST, &repeated));
            self.slots.lock().unwrap().extend(first);
        }
    }

    /// Waits until more requests are finalized than were in flight.
    fn wait_for_progress(&self) {
        let count_finalized = || self.slots.lock().unwrap().len();
        let min_count = count_finalized() + 2 * self.network.hosts.len() * TRANSFERS_PER_REQUEST;
        wait_until("further transfers are finalized", || {
            (count_finalized() >= min_count).then_some(())
        });
    }
}

#[test]
#[ignore = "needs the binary of release 0.2.0 in DELMORA_PREVIOUS_BINARY"]
fn a_network_of_the_previous_release_is_upgraded_and_switched_under_load() {
    let parameters = Parameters {
        slot_interval_ms: 100,
        window: 16,
        ..Parameters::new(get_unix_time_ms())
    };
    upgrade_network(&LocalNetwork::with_version(2, 4, parameters, false));
}

/// Seven validators are the fewest whose coin views change with the version (C7).
#[test]
#[ignore = "needs the binary of release 0.2.0 in DELMORA_PREVIOUS_BINARY"]
fn the_upgrade_and_the_switch_work_while_every_slot_falls_back() {
    let parameters = Parameters {
        backup_views: 0,
        window: 16,
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::with_version(2, 7, parameters, false);
    for host in &network.hosts {
        let path = host.directory.join("validator.toml");
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config + "consensus.max_leader_timeout_ms = 0\n").unwrap();
    }
    let mut views = upgrade_network(&network);
    // Full views decide before the switch, and afterwards the sampled views 1 to 3.
    views.retain(|view| !(2..=3).contains(view));
    assert_eq!(views, [1, u64::from(View::DECISION.0)].into());
}

#[test]
#[ignore = "needs the binary of release 0.3.1 in DELMORA_0_3_1"]
fn a_network_of_release_0_3_1_is_upgraded_rolled_back_and_restarted_under_load() {
    let parameters = Parameters {
        slot_interval_ms: 100,
        window: 16,
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::create(4, parameters, true);
    let hosts = &network.hosts;
    run_under_load(&network, RELEASE_0_3_1, |load, validators, _| {
        let steps = [
            (0, true),
            (1, true),
            (1, false),
            (1, true),
            (2, true),
            (3, true),
        ];
        for (index, is_upgrade) in steps {
            load.wait_for_progress();
            assert!(validators.remove(index).stop_with(Signal::SIGTERM));
            load.wait_for_progress();
            let process = match is_upgrade {
                true => hosts[index].spawn_validator(),
                false => spawn_release(RELEASE_0_3_1, &hosts[index]),
            };
            validators.insert(index, process);
            hosts[index].wait_until_ready();
        }
        // A directory that counted as lost state would not resume without running peers.
        validators.clear();
        validators.extend(hosts.iter().map(Host::spawn_validator));
        load.wait_for_progress();
        for host in hosts {
            host.wait_for_text("/v1/status", "\"signing_floor\":0");
            host.wait_for_text("/v1/status", "\"banned\":[]");
        }
    });
}

/// Returns the views of all commit certificates.
fn upgrade_network(network: &LocalNetwork) -> BTreeSet<u64> {
    let (hosts, validator_count) = (&network.hosts, network.hosts.len());
    let quorum = network.keys.genesis.get_quorum();
    run_under_load(network, RELEASE_0_2_0, |load, validators, path| {
        for (index, host) in hosts.iter().enumerate() {
            load.wait_for_progress();
            assert!(validators.remove(index).stop_with(Signal::SIGTERM));
            load.wait_for_progress();
            validators.insert(index, host.spawn_validator());
            host.wait_until_ready();
            if index == 1 {
                wait_for_version_reports(&hosts[0].api_address, 1);
                let propose = "configuration propose --protocol-version 3 --config member.toml";
                let old_indexes = Vec::from_iter(2..validator_count);
                assert_fails_with(path, propose, &format!("but {old_indexes:?} do not"));
                // Both releases execute a change of version 2 alike.
                let submit = approve_change(path, "size", "--max-block-bytes 3000000", 0..quorum);
                assert_prints(path, &submit, "(configuration 1)");
                hosts[3].wait_for_text("/v1/configuration", "\"number\":1");

                // A rollback keeps the data directory, and withdraws the report.
                assert!(validators.remove(index).stop_with(Signal::SIGTERM));
                let previous = spawn_release(RELEASE_0_2_0, host);
                host.wait_until_ready();
                wait_for_version_reports(&hosts[0].api_address, 0);
                load.wait_for_progress();
                assert!(previous.stop_with(Signal::SIGTERM));
                validators.insert(index, host.spawn_validator());
                host.wait_until_ready();
            }
        }
        wait_for_version_reports(&hosts[0].api_address, validator_count - 1);
        let submit = approve_change(path, "switch", "--protocol-version 3", 1..quorum + 1);
        assert_prints(path, &submit, "(configuration 2)");
        load.wait_for_progress();
        for host in hosts {
            host.wait_for_text("/v1/configuration", "\"protocol_version\":3");
            host.wait_for_text("/v1/status", "\"banned\":[]");
        }
        load.wait_for_progress();
    })
}

/// Starts every validator with `release`, and passes `upgrade` the load, the processes and an operator's
/// directory. Then compares the responses with the blocks, and returns the views of their commit certificates.
fn run_under_load(
    network: &LocalNetwork,
    release: &str,
    upgrade: impl FnOnce(&Load, &mut Vec<BackgroundProcess>, &Path),
) -> BTreeSet<u64> {
    let (directory, hosts) = (network.create_operator_directory(), &network.hosts);
    let path = directory.path();
    // An earlier release creates its directory itself.
    (hosts.iter()).for_each(|host| fs::remove_dir_all(host.directory.join("data")).unwrap());
    let mut validators = Vec::from_iter(hosts.iter().map(|host| spawn_release(release, host)));
    hosts.iter().for_each(Host::wait_until_ready);
    let load = Load {
        network,
        is_stopped: AtomicBool::new(false),
        slots: Mutex::default(),
    };
    thread::scope(|scope| {
        let (load, _guard) = (&load, StopGuard(&load.is_stopped));
        for index in 0..hosts.len() {
            scope.spawn(move || load.run_client(index));
        }
        upgrade(load, &mut validators, path);
    });

    let slots = load.slots.into_inner().unwrap();
    hosts[0].wait_for_slot(*slots.values().max().unwrap());
    run_successfully(path, "blocks --output export.jsonl --config member.toml");
    let (mut exported, mut views) = (BTreeMap::new(), BTreeSet::new());
    for line in fs::read_to_string(path.join("export.jsonl"))
        .unwrap()
        .lines()
    {
        let block: Value = serde_json::from_str(line).unwrap();
        views.extend(block["certificate"]["view"].as_u64());
        for transfer in block["transfers"].as_array().into_iter().flatten() {
            let id = transfer["id"].as_str().unwrap().to_owned();
            assert_eq!(exported.insert(id, block["slot"].as_u64().unwrap()), None);
        }
    }
    assert!(exported == slots, "the blocks differ from the responses");
    let count = slots.len();
    let verify = "verify export.jsonl --replay --genesis genesis.json";
    assert_prints(path, verify, &format!(", {count} applied transfers"));
    run_successfully(
        path,
        "statement --from 1 --output statement.jsonl --config member.toml",
    );
    let verify = "verify statement.jsonl --genesis genesis.json";
    assert_prints(path, verify, &format!(": {count} transfers"));
    views
}
