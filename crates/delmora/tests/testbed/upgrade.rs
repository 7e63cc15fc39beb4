//! A network of release 0.4.0 is upgraded under load, switched to protocol version 4 and migrated.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use jiff::{SignedDuration, Timestamp};
use nix::sys::signal::Signal;
use serde_json::Value;
use uuid::Uuid;

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::support::*;
use crate::upgrade_load::{Load, MIGRATING_MEMBER, StopGuard};

const WINDOW: SignedDuration = SignedDuration::from_secs(20);
/// Two request timeouts at restarting validators, and a margin.
const MAX_DATED_LATENCY_MS: u64 = 8000;
/// The number of payments in [`OldPayments`].
const OLD_PAYMENT_COUNT: usize = 5;

fn build_previous_command(directory: &Path, arguments: &str) -> Command {
    let binary = std::env::var_os("DELMORA_PREVIOUS_BINARY")
        .expect("set DELMORA_PREVIOUS_BINARY to the delmora binary of release 0.4.0");
    let mut command = Command::new(binary);
    command.args(arguments.split_whitespace());
    command.current_dir(directory).stdin(Stdio::null());
    command
}

fn run_previous_release(directory: &Path, arguments: &str) {
    let output = build_previous_command(directory, arguments).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
}

fn spawn_previous_release(host: &Host) -> BackgroundProcess {
    let log = File::create(host.directory.join("log")).unwrap();
    let mut command = build_previous_command(&host.directory, "validator --config validator.toml");
    BackgroundProcess::spawn_command(command.stderr(log))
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
            run_previous_release(directory, &format!("{command} --date {date}"));
        }
        Self { date, commands }
    }

    /// Repeats each file on an empty state directory: with a new date, as a renewal, and unchanged.
    fn repeat_files(&self, directory: &Path) {
        for command in &self.commands {
            let (old_date, new_date) = (self.date, Timestamp::now());
            fs::remove_dir_all(directory.join("member-state")).unwrap();
            let repeat = format!("{command} --date {new_date}");
            let output = build_command(directory, &repeat).output().unwrap();
            let stdout = String::from_utf8_lossy(&output.stdout);
            assert!(stdout.contains("paid_before_date"), "{repeat}: {output:?}");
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

/// Upgrades one validator after another. Validator 1 is rolled back once.
fn upgrade_validators(
    hosts: &[Host],
    validators: &mut Vec<BackgroundProcess>,
    load: &Load,
    directory: &Path,
) {
    for (index, is_upgrade) in [
        (0, true),
        (1, true),
        (1, false),
        (1, true),
        (2, true),
        (3, true),
    ] {
        load.wait_for_progress();
        assert!(validators.remove(index).stop_with(Signal::SIGTERM));
        load.wait_for_progress();
        let process = match is_upgrade {
            true => hosts[index].spawn_validator(),
            false => spawn_previous_release(&hosts[index]),
        };
        validators.insert(index, process);
        hosts[index].wait_until_ready();
        if !is_upgrade {
            wait_for_version_reports(&hosts[0], 0);
            let propose = "configuration propose --protocol-version 4 --config member.toml";
            assert_fails_with(directory, propose, "version 4");
        }
    }
    hosts
        .iter()
        .for_each(|host| wait_for_version_reports(host, 3));
}

fn wait_for_version_reports(host: &Host, peer_count: usize) {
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
fn migrate_with_interruption(host: &Host, directory: &Path) {
    let set_allowance = |allowance: u64| {
        let operation = format!("--import-allowance {MIGRATING_MEMBER}={allowance}");
        let name = format!("allowance-{allowance}");
        run_successfully(
            directory,
            &approve_change(directory, &name, &operation, 0..3),
        );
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
/// [`OldPayments`] once.
fn assert_paid_once(directory: &Path, slots: &BTreeMap<String, u64>) {
    run_successfully(
        directory,
        "blocks --output export.jsonl --config member.toml",
    );
    let (mut exported, mut old_payment_count) = (BTreeMap::new(), 0);
    let export = fs::read_to_string(directory.join("export.jsonl")).unwrap();
    for line in export.lines() {
        let block: Value = serde_json::from_str(line).unwrap();
        for transfer in block["transfers"].as_array().into_iter().flatten() {
            let id = transfer["id"].as_str().unwrap().to_owned();
            match transfer["currency"] == "CHF" {
                true => old_payment_count += 1,
                false => assert_eq!(exported.insert(id, block["slot"].as_u64().unwrap()), None),
            }
        }
    }
    assert_eq!(old_payment_count, OLD_PAYMENT_COUNT);
    assert!(&exported == slots, "the blocks differ from the responses");
    let expected = format!(", {} applied transfers", slots.len() + OLD_PAYMENT_COUNT);
    assert_prints(
        directory,
        "verify export.jsonl --replay --genesis genesis.json",
        &expected,
    );
}

#[test]
#[ignore = "needs the binary of release 0.4.0 in DELMORA_PREVIOUS_BINARY"]
fn an_upgrade_from_the_previous_release_pays_nothing_twice() {
    let parameters = Parameters {
        slot_interval_ms: 100,
        window: 16,
        deduplication_window_ms: Some(WINDOW.as_millis() as u64),
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::with_version(3, 4, parameters, false);
    let (directory, hosts) = (network.create_operator_directory(), &network.hosts);
    let directory = directory.path();
    let endpoints = Vec::from_iter(hosts.iter().map(|host| &*host.api_address).enumerate());
    write_client_config(directory, "member", &endpoints);
    for (index, host) in hosts.iter().enumerate() {
        fs::remove_dir_all(host.directory.join("data")).unwrap();
        network.reboot_host(index);
        run_previous_release(&host.directory, "init --config validator.toml");
    }
    let mut validators = Vec::from_iter(hosts.iter().map(spawn_previous_release));
    hosts.iter().for_each(Host::wait_until_ready);
    let old_payments = OldPayments::pay_with_previous_release(directory);
    let retention_end = Timestamp::now() + WINDOW + WINDOW / 4;

    let load = Load::new(&network);
    thread::scope(|scope| {
        let (load, _guard) = (&load, StopGuard(&load));
        let payers = [0, 1, 2, 3].map(|index| {
            scope.spawn(move || load.pay_dated_ids(index));
            scope.spawn(move || load.pay_permanent_ids(index))
        });
        upgrade_validators(hosts, &mut validators, load, directory);
        wait_for_time(retention_end);
        old_payments.repeat_files(directory);

        let submit = approve_change(directory, "switch", "--protocol-version 4", 1..4);
        assert_prints(directory, &submit, "in force from slot");
        let permanent_ids: Vec<Uuid> = payers
            .into_iter()
            .flat_map(|payer| payer.join().unwrap())
            .collect();
        let retention_end = Timestamp::now() + WINDOW + WINDOW / 4;
        migrate_with_interruption(&hosts[0], directory);
        old_payments.repeat_files(directory);

        // By now only the imports remember the old ids. Then the emptied validator is in every quorum.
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
        old_payments.repeat_files(directory);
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
    assert_paid_once(directory, &slots);
}
