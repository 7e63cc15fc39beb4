//! Validators that run release 0.4.0 between the execution of the switch to protocol version 4 and
//! its first slot (G9).

use std::fs;
use std::path::Path;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::releases::Release;
use crate::support::*;
use crate::upgrade::wait_for_version_reports;

/// It lasts 16 s, in which a test restarts validators.
const WINDOW: u64 = 64;

fn create_network() -> LocalNetwork {
    let parameters = Parameters {
        window: WINDOW,
        ..Parameters::new(get_unix_time_ms())
    };
    LocalNetwork::with_version(3, 4, parameters, false)
}

fn fetch_json(host: &Host, path: &str) -> Option<Value> {
    let response = fetch_response(&host.api_address, path)?;
    serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()
}

/// Returns the first slot of version 4, once every validator has executed the switch and a few more slots.
fn schedule_switch(hosts: &[Host], directory: &Path) -> u64 {
    hosts.iter().for_each(Host::wait_until_ready);
    wait_for_version_reports(&hosts[0], hosts.len() - 1);
    let submit = approve_change(directory, "switch", "--protocol-version 4", 0..3);
    let _submission = BackgroundProcess::spawn_command(&mut build_command(directory, &submit));
    let first_slot = wait_until("the switch is scheduled", || {
        let status = fetch_json(&hosts[0], "/v1/configuration/changes")?;
        let mut amendments = status["scheduled"].as_array()?.iter();
        amendments.find(|amendment| amendment["protocol_version"] == 4)?["first_slot"].as_u64()
    });
    (hosts.iter()).for_each(|host| host.wait_for_slot(first_slot - WINDOW + 1));
    first_slot
}

#[test]
#[ignore = "needs the binary of release 0.4.0 in DELMORA_PREVIOUS_BINARY"]
fn release_0_4_0_does_not_start_once_the_switch_is_executed() {
    let network = create_network();
    let (directory, hosts) = (network.create_operator_directory(), &network.hosts);
    let mut validators = Vec::from_iter(hosts.iter().map(Host::spawn_validator));
    let first_slot = schedule_switch(hosts, directory.path());
    assert!(validators.pop().unwrap().stop_with(Signal::SIGTERM));
    assert!(
        !Release::V0_4_0
            .spawn_validator(&hosts[3])
            .wait_for_success()
    );
    let log = hosts[3].read_log();
    assert!(log.contains("written by an incompatible version"), "{log}");

    validators.push(hosts[3].spawn_validator());
    hosts[3].wait_until_ready();
    hosts[3].wait_for_slot(first_slot + 4);
}

/// Validator 3 stays away, so the chain needs both the corrected validator 2 and the end of the coin
/// views in which that has proposed with a wrong anchor.
#[test]
#[ignore = "needs the binaries of releases 0.4.0 and 0.5.0, in DELMORA_PREVIOUS_BINARY and DELMORA_0_5_0_BINARY"]
fn a_chain_resumes_that_a_rollback_from_release_0_5_0_has_halted() {
    let network = create_network();
    let (directory, hosts) = (network.create_operator_directory(), &network.hosts);
    let directory = directory.path();
    for (index, host) in hosts.iter().enumerate() {
        fs::remove_dir_all(host.directory.join("data")).unwrap();
        network.reboot_host(index);
        Release::V0_5_0.run_successfully(&host.directory, "init --config validator.toml");
    }
    let spawn_release = |host| Release::V0_5_0.spawn_validator(host);
    let mut validators = Vec::from_iter(hosts.iter().map(spawn_release));
    let move_validator = |address: &str| {
        let arguments = format!(
            "configuration set-address {address} --skip-probe --key-file key-3.json --config member.toml"
        );
        let _submission =
            BackgroundProcess::spawn_command(&mut build_command(directory, &arguments));
        hosts[0].wait_for_text("/v1/configuration/changes", address);
    };
    hosts.iter().for_each(Host::wait_until_ready);
    move_validator("127.0.0.2:1");
    // The command's validity starts half a window earlier, and must start after the first change.
    hosts[0].wait_for_slot(hosts[0].fetch_metric("delmora_finalized_slot") + WINDOW / 2 + 2);
    let first_slot = schedule_switch(hosts, directory);

    assert!(validators.remove(2).stop_with(Signal::SIGTERM));
    let rolled_back = Release::V0_4_0.spawn_validator(&hosts[2]);
    // Release 0.4.0 skips this second change of an address.
    move_validator("127.0.0.3:1");
    assert!(!rolled_back.wait_for_success());
    drop(validators.pop());
    validators.push(spawn_release(&hosts[2]));
    hosts[0].wait_for_text("/readyz", "halted");
    wait_until("the halted slot is in a full coin view", || {
        let series = "delmora_core_events_total{event=\"entered_coin_view\"}";
        (hosts[2].fetch_metric(series) > 0).then_some(())
    });
    let halted_slot = hosts[0].fetch_metric("delmora_finalized_slot");
    assert!(halted_slot < first_slot + WINDOW);

    for (validator, host) in validators.drain(..).zip(hosts).collect::<Vec<_>>() {
        assert!(validator.stop_with(Signal::SIGTERM));
        validators.push(host.spawn_validator());
    }
    hosts[..3].iter().for_each(Host::wait_until_ready);
    (hosts[..3].iter()).for_each(|host| host.wait_for_slot(halted_slot + WINDOW + 4));
    let verify = "verify data --replay --genesis genesis.json";
    run_successfully(&hosts[2].directory, verify);
}
