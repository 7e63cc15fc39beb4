//! The log lines and commands that explain a halt.

use std::process::Command;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use nix::sys::signal::Signal;

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::support::*;

#[test]
fn a_halt_is_logged_and_its_slot_is_explained_after_a_restart() {
    let (network, mut validators, directory) = start_network();
    let (path, hosts) = (directory.path(), &network.hosts);
    let status = "status --config member.toml";
    wait_until("every peer has sent a status", || {
        let output = build_command(path, status).output().unwrap();
        output.status.success().then_some(())
    });
    assert_prints(
        path,
        status,
        &format!("{}    ready", env!("CARGO_PKG_VERSION")),
    );
    for validator in validators.drain(2..) {
        assert!(validator.stop_with(Signal::SIGTERM));
    }
    let find_in_log = |text: &str| {
        wait_until(text, || {
            let log = hosts[0].read_log();
            let (_, after_halt) = log.split_once("not ready: halted")?;
            Some(
                after_halt
                    .lines()
                    .find(|line| line.contains(text))?
                    .to_owned(),
            )
        })
    };
    let halt = find_in_log("no block after slot");
    assert!(halt.contains("not responding: validators 2, 3"), "{halt}");
    let output = build_command(path, status).output().unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        table.contains("NOT READY: halted") && table.contains("NOT VOTING"),
        "{table}"
    );

    validators.extend(hosts[2..].iter().map(|host| host.spawn_validator()));
    let slow_slot = find_in_log("slow slot");
    find_in_log("unready_s");
    let (_, fields) = slow_slot.split_once(" slot=").unwrap();
    let slot = fields.split(' ').next().unwrap();
    for (index, host) in hosts[..2].iter().enumerate() {
        assert!(validators.remove(0).stop_with(Signal::SIGTERM), "{index}");
        validators.push(host.spawn_validator());
        host.wait_until_ready();
    }
    assert_prints(
        path,
        &format!("slot {slot} --config member.toml"),
        "missing voters: 2, 3",
    );
    assert_fails_with(
        path,
        "slot 99999 --config member.toml",
        "no listed validator",
    );
}

fn create_version_3_network() -> LocalNetwork {
    LocalNetwork::with_version(3, 4, Parameters::new(get_unix_time_ms()), false)
}

/// KB604.
#[test]
#[ignore = "needs the binary of release 0.4.0 in DELMORA_PREVIOUS_BINARY"]
fn status_shows_the_readiness_of_release_0_4_0() {
    let network = create_version_3_network();
    let directory = network.create_operator_directory();
    let binary = std::env::var_os("DELMORA_PREVIOUS_BINARY")
        .expect("set DELMORA_PREVIOUS_BINARY to the delmora binary of release 0.4.0");
    let mut command = Command::new(binary);
    command.args([
        "validator",
        "--config",
        "validator.toml",
        "--log-filter",
        "error",
    ]);
    let _previous =
        BackgroundProcess::spawn_command(command.current_dir(&network.hosts[0].directory));
    let others = Vec::from_iter(network.hosts[1..].iter().map(Host::spawn_validator));
    let run_status = || {
        build_command(directory.path(), "status --config member.toml")
            .output()
            .unwrap()
    };
    wait_until("all are ready", || {
        run_status().status.success().then_some(())
    });

    drop(others);
    network.hosts[0].wait_for_text("/readyz", "halted");
    let table = String::from_utf8(run_status().stdout).unwrap();
    assert!(table.contains("NOT READY: halted"), "{table}");
}

/// KB24.
#[test]
fn a_change_of_the_set_in_version_3_must_waive_its_fault_margin() {
    let network = create_version_3_network();
    let directory = network.create_operator_directory();
    let _validators = Vec::from_iter(network.hosts.iter().map(Host::spawn_validator));
    network.hosts.iter().for_each(Host::wait_until_ready);
    let path = directory.path();
    let entry = create_joining_validator(path, 4, "127.0.0.1:1", "127.0.0.1:2");
    let propose = format!("configuration propose --add-validator {entry} --config member.toml");
    assert_fails_with(path, &propose, "pass --fault-margin 0");
    run_successfully(path, &format!("{propose} --fault-margin 0"));
}
