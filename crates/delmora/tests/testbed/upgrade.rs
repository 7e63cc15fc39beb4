//! A network of release 0.4.0 is upgraded under load, switched to protocol version 4 and migrated.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::thread;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Parameters, View};
use jiff::{SignedDuration, Timestamp};
use nix::sys::signal::Signal;
use serde_json::Value;
use uuid::Uuid;

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::releases::Release;
use crate::support::*;
use crate::upgrade_load::{CLIENT_COUNT, Load, MIGRATING_MEMBER, StopGuard};

const WINDOW: SignedDuration = SignedDuration::from_secs(20);
/// Two request timeouts at restarting validators, and a margin.
const MAX_DATED_LATENCY_MS: u64 = 8000;
/// A paid file with a new date is `indeterminate` in version 3, and `paid_before_date` in version 4.
const OPEN_EXIT_STATUS: i32 = 3;
const REFUSED_EXIT_STATUS: i32 = 1;
/// The number of payments in [`OldPayments`].
const OLD_PAYMENT_COUNT: usize = 5;
const POST_DATED_REPORT_TAG: &str = "05";

fn spawn_previous_release(host: &Host) -> BackgroundProcess {
    Release::V0_4_0.spawn_validator(host)
}

fn wait_for_time(time: Timestamp) {
    wait_until("the time has passed", || {
        (Timestamp::now() > time).then_some(())
    });
}

/// Two references, a batch of two rows, and a UUIDv7 whose range ended a day earlier.
struct OldPayments {
    date: Timestamp,
    commands: [String; 3],
}

impl OldPayments {
    fn pay_with_previous_release(directory: &Path) -> Self {
        let past_ms = get_unix_time_ms() - 86_400_000;
        let id = uuid::Builder::from_unix_timestamp_millis(past_ms, &rand::random()).into_uuid();
        let header = "creditor_member,amount,currency";
        for (name, text) in [
            (
                "references",
                format!("id,{header}\nINV-A,1,5,CHF\nINV-B,1,7,CHF\n"),
            ),
            ("batch", format!("{header}\n1,10,CHF\n1,20,CHF\n")),
            ("uuid", format!("id,{header}\n{id},1,30,CHF\n")),
        ] {
            fs::write(directory.join(format!("{name}.csv")), text).unwrap();
        }
        let date = Timestamp::now();
        let commands = ["references.csv", "batch.csv --batch-id payroll", "uuid.csv"]
            .map(|file| format!("transfer submit {file} --config member.toml"));
        for command in &commands {
            Release::V0_4_0.run_successfully(directory, &format!("{command} --date {date}"));
        }
        Self { date, commands }
    }

    /// Repeats each file on an empty state directory: with a new date, as a renewal, and unchanged.
    fn repeat_files(&self, directory: &Path, new_date_exit_status: i32) {
        for command in &self.commands {
            let (old_date, new_date) = (self.date, Timestamp::now());
            let state_directory = directory.join("member-state");
            if state_directory.exists() {
                fs::remove_dir_all(state_directory).unwrap();
            }
            let repeat = format!("{command} --date {new_date}");
            let output = build_command(directory, &repeat).output().unwrap();
            // A UUIDv7 identifies one payment under any date.
            let expected = if command.contains("uuid.csv") {
                0
            } else {
                new_date_exit_status
            };
            assert_eq!(output.status.code(), Some(expected), "{repeat}: {output:?}");
            for dates in [
                format!("{new_date} --previous-date {old_date}"),
                old_date.to_string(),
            ] {
                assert_prints(
                    directory,
                    &format!("{command} --date {dates}"),
                    "already_finalized",
                );
            }
        }
    }
}

/// Approves a change with the keys of all validators, and waits until it is in force.
fn apply_change(hosts: &[Host], directory: &Path, name: &str, operations: &str) {
    run_successfully(
        directory,
        &approve_change(directory, name, operations, 0..hosts.len()),
    );
}

/// Upgrades one validator after another, and then kills and restarts all. While the releases are
/// mixed, they execute a change, and validator 1 is rolled back once.
fn upgrade_validators(
    hosts: &[Host],
    validators: &mut Vec<BackgroundProcess>,
    load: &Load,
    directory: &Path,
) {
    let mut restart_validator = |index: usize, spawn: fn(&Host) -> BackgroundProcess| {
        load.wait_for_progress();
        assert!(validators.remove(index).stop_with(Signal::SIGTERM));
        load.wait_for_progress();
        validators.insert(index, spawn(&hosts[index]));
        hosts[index].wait_until_ready();
    };
    (0..2).for_each(|index| restart_validator(index, Host::spawn_validator));
    apply_change(hosts, directory, "size", "--max-block-bytes 3000000");
    (hosts.iter()).for_each(|host| host.wait_for_text("/v1/configuration", "\"number\":1"));
    restart_validator(1, spawn_previous_release);
    wait_for_version_reports(&hosts[0], 0);
    let propose = "configuration propose --protocol-version 4 --config member.toml";
    assert_fails_with(directory, propose, "version 4");
    (1..hosts.len()).for_each(|index| restart_validator(index, Host::spawn_validator));

    // A directory that counted as lost state would not resume without running peers.
    validators.clear();
    validators.extend(hosts.iter().map(Host::spawn_validator));
    load.wait_for_progress();
    for host in hosts {
        host.wait_for_text("/v1/status", "\"signing_floor\":0");
        host.wait_for_text("/v1/status", "\"banned\":[]");
        wait_for_version_reports(host, hosts.len() - 1);
    }
}

pub fn wait_for_version_reports(host: &Host, peer_count: usize) {
    wait_until("the peers report protocol version 4", || {
        let status = fetch_response(&host.api_address, "/v1/status")?;
        (status.matches("\"supported_protocol_version\":4").count() == peer_count).then_some(())
    });
}

fn fetch_usage(host: &Host) -> Option<Value> {
    let response = fetch_response(&host.api_address, "/v1/identity-usage")?;
    let usage: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
    Some(usage["members"][MIGRATING_MEMBER as usize].clone())
}

/// An allowance of one import marker keeps the first run from finishing before it is killed.
fn migrate_with_interruption(hosts: &[Host], directory: &Path) {
    let host = &hosts[0];
    let set_allowance = |allowance: u64| {
        let operation = format!("--import-allowance {MIGRATING_MEMBER}={allowance}");
        let name = format!("allowance-{allowance}");
        apply_change(hosts, directory, &name, &operation);
        wait_until("the allowance is in force", || {
            (fetch_usage(host)?["import_allowance"] == allowance).then_some(())
        });
    };
    set_allowance(50);
    let migrate = "transfer migrate --config member.toml";
    let migration = BackgroundProcess::spawn_command(&mut build_command(directory, migrate));
    wait_until("some ids are imported", || {
        (fetch_usage(host)?["import_count"] != 0).then_some(())
    });
    drop(migration);
    set_allowance(1_000_000);
    assert_eq!(fetch_usage(host).unwrap()["is_migrated"], false);
    run_successfully(directory, migrate);
    wait_until("the member has migrated", || {
        (fetch_usage(host)?["is_migrated"] == true).then_some(())
    });
}

/// Asserts that the blocks pay exactly the load's ids in the slots of their receipts, and
/// [`OldPayments`] once. Returns the views of their certificates.
fn assert_paid_once(directory: &Path, slots: &BTreeMap<String, u64>) -> BTreeSet<u64> {
    let mut views = BTreeSet::new();
    run_successfully(
        directory,
        "blocks --output export.jsonl --config member.toml",
    );
    let (mut exported, mut old_payment_count) = (BTreeMap::new(), 0);
    let (export, mut report_count) = (
        fs::read_to_string(directory.join("export.jsonl")).unwrap(),
        0,
    );
    for line in export.lines() {
        let block: Value = serde_json::from_str(line).unwrap();
        views.extend(block["certificate"]["view"].as_u64());
        let records = block["records"].as_array().into_iter().flatten();
        report_count += (records.flat_map(Value::as_str))
            .filter(|record| record.starts_with(POST_DATED_REPORT_TAG))
            .count();
        for transfer in block["transfers"].as_array().into_iter().flatten() {
            let id = transfer["id"].as_str().unwrap().to_owned();
            match transfer["currency"] == "CHF" {
                true => old_payment_count += 1,
                false => assert_eq!(exported.insert(id, block["slot"].as_u64().unwrap()), None),
            }
        }
    }
    assert_eq!(old_payment_count, OLD_PAYMENT_COUNT);
    assert!(
        report_count >= 2,
        "only {report_count} validators have read the blocks of release 0.4.0"
    );
    assert!(&exported == slots, "the blocks differ from the responses");
    let expected = format!(", {} applied transfers", slots.len() + OLD_PAYMENT_COUNT);
    assert_prints(
        directory,
        "verify export.jsonl --replay --genesis genesis.json",
        &expected,
    );
    views
}

fn build_parameters() -> Parameters {
    Parameters {
        window: 16,
        deduplication_window_ms: Some(WINDOW.as_millis() as u64),
        ..Parameters::new(get_unix_time_ms())
    }
}

#[test]
#[ignore = "needs the binary of release 0.4.0 in DELMORA_PREVIOUS_BINARY"]
fn an_upgrade_from_the_previous_release_pays_nothing_twice() {
    let parameters = Parameters {
        slot_interval_ms: 100,
        ..build_parameters()
    };
    upgrade_network(&LocalNetwork::with_version(3, 4, parameters, true));
}

/// Seven validators are the fewest that use sampled coin views (C7).
#[test]
#[ignore = "needs the binary of release 0.4.0 in DELMORA_PREVIOUS_BINARY"]
fn an_upgrade_from_the_previous_release_works_while_every_slot_falls_back() {
    let parameters = Parameters {
        backup_views: 0,
        ..build_parameters()
    };
    let network = LocalNetwork::with_version(3, 7, parameters, false);
    for host in &network.hosts {
        let path = host.directory.join("validator.toml");
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config + "consensus.max_leader_timeout_ms = 0\n").unwrap();
    }
    let mut views = upgrade_network(&network);
    views.retain(|&view| !(2..=3).contains(&view) && view != u64::from(View::DECISION.0));
    assert_eq!(views, [1].into());
}

/// Returns the views of all commit certificates.
fn upgrade_network(network: &LocalNetwork) -> BTreeSet<u64> {
    let (directory, hosts) = (network.create_operator_directory(), &network.hosts);
    let directory = directory.path();
    let endpoints = Vec::from_iter(hosts.iter().map(|host| &*host.api_address).enumerate());
    write_client_config(directory, "member", &endpoints);
    for (index, host) in hosts.iter().enumerate() {
        fs::remove_dir_all(host.directory.join("data")).unwrap();
        network.reboot_host(index);
        Release::V0_4_0.run_successfully(&host.directory, "init --config validator.toml");
    }
    let mut validators = Vec::from_iter(hosts.iter().map(spawn_previous_release));
    hosts.iter().for_each(Host::wait_until_ready);
    let old_payments = OldPayments::pay_with_previous_release(directory);
    let retention_end = Timestamp::now() + WINDOW + WINDOW / 4;

    let load = Load::new(network);
    thread::scope(|scope| {
        let (load, _guard) = (&load, StopGuard(&load));
        let payers = std::array::from_fn::<_, CLIENT_COUNT, _>(|index| {
            scope.spawn(move || load.pay_dated_ids(index));
            scope.spawn(move || load.pay_permanent_ids(index))
        });
        upgrade_validators(hosts, &mut validators, load, directory);
        wait_for_time(retention_end);
        old_payments.repeat_files(directory, OPEN_EXIT_STATUS);

        apply_change(hosts, directory, "switch", "--protocol-version 4");
        let permanent_ids: Vec<Uuid> = payers
            .into_iter()
            .flat_map(|payer| payer.join().unwrap())
            .collect();
        let retention_end = Timestamp::now() + WINDOW + WINDOW / 4;
        migrate_with_interruption(hosts, directory);
        old_payments.repeat_files(directory, REFUSED_EXIT_STATUS);

        // By now only the imports remember the old ids. Of four validators, the emptied one is then in every quorum.
        wait_for_time(retention_end);
        drop(validators.remove(3));
        fs::remove_dir_all(hosts[3].directory.join("data")).unwrap();
        validators.push(hosts[3].spawn_validator());
        hosts[3].wait_until_ready();
        for host in hosts {
            host.wait_for_text("/v1/status", "\"banned\":[]");
        }
        assert!(validators.remove(0).stop_with(Signal::SIGTERM));
        for ids in permanent_ids.chunks(100) {
            assert!(load.submit_ids(MIGRATING_MEMBER, ids, 3));
        }
        old_payments.repeat_files(directory, REFUSED_EXIT_STATUS);
        load.wait_for_progress();
    });

    let max_latency_ms = load.max_latency_ms.into_inner();
    let slots = load.slots.into_inner().unwrap();
    println!(
        "{} transfers, latency up to {max_latency_ms} ms",
        slots.len()
    );
    assert!(max_latency_ms < MAX_DATED_LATENCY_MS);
    (hosts[1..].iter()).for_each(|host| host.wait_for_slot(*slots.values().max().unwrap()));
    assert_paid_once(directory, &slots)
}
