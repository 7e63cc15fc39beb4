//! The log lines and commands that explain a halt.

use nix::sys::signal::Signal;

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
