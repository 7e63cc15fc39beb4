//! Changes that would leave a stolen key valid. A faulty validator can admit any approved change, so
//! approvers must refuse them too.

use std::fs;
use std::path::Path;

use delmora_ceremony::Proposal;
use delmora_types::governance::Operation;
use delmora_types::{Genesis, MemberId};
use nix::sys::signal::Signal;

use crate::operators::*;
use crate::support::*;

/// Returns the path of the entry of a new key for member 1.
fn generate_key(directory: &Path, name: &str) -> String {
    let arguments = format!("keygen member --id 1 --key-file {name}.json --exchange-dir {name}");
    run_successfully(directory, &arguments);
    let entry = fs::read_dir(directory.join(name).join("members"))
        .unwrap()
        .next();
    entry.unwrap().unwrap().path().display().to_string()
}

/// Asserts that `approve` refuses a valid proposal after `alter_proposal`.
fn assert_not_approved(directory: &Path, expected: &str, alter_proposal: impl Fn(&mut Proposal)) {
    let propose =
        "configuration propose --suspend-member 0 --output valid.json --config member.toml";
    run_successfully(directory, propose);
    let network_id = Genesis::load(directory.join("genesis.json"))
        .unwrap()
        .get_network_id();
    let mut proposal = Proposal::load(&directory.join("valid.json"), network_id).unwrap();
    alter_proposal(&mut proposal);
    proposal.save(&directory.join("altered.json")).unwrap();
    let approve = format!(
        "configuration approve altered.json --genesis genesis.json --key-file key-0.json --change-hash {}",
        proposal.compute_hash()
    );
    assert_fails_with(directory, &approve, expected);
    for name in ["valid.json", "altered.json"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
}

#[test]
fn neither_approvers_nor_validators_accept_a_change_that_keeps_a_revoked_key() {
    let (network, mut validators, directory) = start_network();
    let path = directory.path();
    let [first, second, third] = ["first", "second", "third"].map(|name| generate_key(path, name));
    for (name, entry) in [("change-1", &first), ("change-2", &second)] {
        let operations = format!("--set-member-key {entry} --suspend-member 1");
        run_successfully(path, &approve_change(path, name, &operations, 0..3));
    }
    let propose =
        |operations: String| format!("configuration propose {operations} --config member.toml");

    // KB603: the rotation returns the key that the same change revokes.
    let operations =
        format!("--set-member-key {third} --rotate-member-key {second} --resume-member 1");
    assert_fails_with(path, &propose(operations), "more than one key");
    assert_not_approved(path, "more than one key", |proposal| {
        proposal.set_member_key(third.as_ref()).unwrap();
        proposal.rotate_member_key(second.as_ref()).unwrap();
    });
    assert_not_approved(path, "resumed only with a new key", |proposal| {
        (proposal.change.operations).push(Operation::ResumeMember { id: MemberId(1) });
    });

    // KB380: only the proof of configuration 1 lists the first key.
    assert_not_approved(path, "needs a new key", |proposal| {
        proposal.set_member_key(first.as_ref()).unwrap();
    });
    (validators.drain(..)).for_each(|validator| assert!(validator.stop_with(Signal::SIGTERM)));
    for host in &network.hosts {
        fs::remove_file(
            host.directory
                .join("data/configurations/v1-0000000001.proof"),
        )
        .unwrap();
    }
    validators.extend(network.hosts.iter().map(|host| host.spawn_validator()));
    network.hosts[0].wait_until_ready();
    let arguments = propose(format!("--set-member-key {third} --timeout 2"));
    assert_inconclusive(path, &arguments, "lacks the proof of configuration 1");
}

#[test]
fn a_governance_key_is_no_voting_key() {
    let directory = create_test_directory();
    let path = directory.path();
    run_successfully(
        path,
        "keygen validator --region a --address 127.0.0.1:1 --key-file key.json",
    );
    let keygen = "keygen governance --validator-key-file";
    run_successfully(path, &format!("{keygen} key.json --key-file first.json"));
    assert_fails_with(
        path,
        &format!("{keygen} first.json --key-file second.json"),
        "voting key",
    );
    assert!(!path.join("second.json").exists());
}
