//! Restarts of a quorum while a validator is silent, and `delmora resume`.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::Duration;

use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;

use crate::local_network::{Host, LocalNetwork};
use crate::support::*;

/// Over twice the timeout after which release 0.4.0 signed without the silent validators.
const OBSERVATION_TIME: Duration = Duration::from_secs(11);

fn create_network() -> LocalNetwork {
    LocalNetwork::create(4, Parameters::new(get_unix_time_ms()), false)
}

fn spawn_validators(hosts: &[Host]) -> Vec<BackgroundProcess> {
    Vec::from_iter(hosts.iter().map(|host| {
        BackgroundProcess::spawn_command(host.build_command().env("DELMORA_SKIP_BOOT_WAIT", "1"))
    }))
}

fn run_chain(hosts: &[Host]) -> Vec<BackgroundProcess> {
    let processes = spawn_validators(hosts);
    hosts.iter().for_each(Host::wait_until_ready);
    hosts.iter().for_each(Host::wait_for_new_blocks);
    processes
}

/// Returns the arguments of the `delmora` command that `/readyz` prints.
fn wait_for_resume_command(host: &Host) -> String {
    wait_until("/readyz prints the command", || {
        let readiness = fetch_response(&host.api_address, "/readyz")?;
        let arguments = readiness
            .split_once("`delmora resume")?
            .1
            .split('`')
            .next()?;
        Some(format!("resume{arguments}"))
    })
}

fn assert_no_signer(hosts: &[Host]) {
    thread::sleep(OBSERVATION_TIME);
    for host in hosts {
        assert_eq!(host.fetch_metric("delmora_ready"), 0);
    }
}

#[test]
fn a_quorum_starts_and_survives_a_kill_without_the_remaining_validator() {
    let network = create_network();
    for _ in 0..2 {
        drop(run_chain(&network.hosts[..3]));
    }
}

#[test]
fn a_rebooted_quorum_with_a_silent_validator_signs_after_two_resumes() {
    let network = create_network();
    let hosts = &network.hosts[..3];
    drop(run_chain(hosts));
    (0..3).for_each(|index| network.reboot_host(index));
    let _processes = spawn_validators(hosts);
    hosts[0].wait_for_text("/readyz", "silent validators (3)");
    assert_no_signer(hosts);
    assert!(hosts[0].read_log().contains("`delmora resume --config /"));

    let command = wait_for_resume_command(&hosts[0]);
    for (index, value, expected) in [
        (3, "999999", "this validator's finalized_slot is"),
        (4, &"0".repeat(64), "CHAIN_HASH differs"),
        (5, "2020-01-01T00:00:00Z", "TIME differs"),
    ] {
        let mut words: Vec<_> = command.split(' ').collect();
        words[index] = value;
        assert_fails_with(&hosts[0].directory, &words.join(" "), expected);
    }
    assert_eq!(hosts[0].fetch_metric("delmora_ready"), 0);
    for host in &hosts[..2] {
        run_successfully(&host.directory, &wait_for_resume_command(host));
    }
    hosts.iter().for_each(Host::wait_until_ready);
    hosts.iter().for_each(Host::wait_for_new_blocks);
}

/// Without `wal/origin`, a copy is as undetectable as a snapshot of the volume.
#[test]
fn a_quorum_of_snapshots_halts_with_and_without_a_reboot() {
    let network = create_network();
    let hosts = &network.hosts[..3];
    let run_script = |script: &str| {
        for host in hosts {
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(&host.directory);
            assert!(command.status().unwrap().success());
        }
    };
    drop(run_chain(&network.hosts));
    run_script("cp -a data snapshot && rm snapshot/wal/origin");
    drop(run_chain(&network.hosts));

    // The second restore shows that a detected rollback does not lower the runtime record.
    for _ in 0..2 {
        run_script("rm -r data && cp -a snapshot data");
        let _processes = spawn_validators(hosts);
        (hosts.iter()).for_each(|host| host.wait_for_text("/readyz", "awaiting signing floor"));
    }
    run_script("rm -r data && cp -a snapshot data");
    (0..3).for_each(|index| network.reboot_host(index));
    let _processes = spawn_validators(hosts);
    assert_no_signer(hosts);
    let _intact = spawn_validators(&network.hosts[3..]);
    (hosts.iter()).for_each(|host| host.wait_for_text("/readyz", "awaiting signing floor"));
}

#[test]
fn a_boot_over_an_hour_after_the_last_block_needs_a_resume() {
    let network = LocalNetwork::create(1, Parameters::new(get_unix_time_ms() - 3_700_000), false);
    let host = &network.hosts[0];
    network.reboot_host(0);
    let processes = spawn_validators(&network.hosts);
    host.wait_for_text("/readyz", "s past the last block");
    let command = wait_for_resume_command(host);
    run_successfully(&host.directory, &command);
    host.wait_for_new_blocks();

    drop(processes);
    assert_fails_with(&host.directory, &command, "no running validator answered");
    fs::remove_dir_all(host.directory.join("data")).unwrap();
    assert_fails_with(
        &host.directory,
        "init --config validator.toml",
        "this key has signed",
    );
}
