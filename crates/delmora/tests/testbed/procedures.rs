//! Changes that stall or are cancelled, moves, and configuration proofs that are damaged or lost.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;

use crate::local_network::Host;
use crate::operators::*;
use crate::support::*;

const CANCEL: &str = "--cancel-validator-change";

/// Returns the entries and API addresses of validators 4 and later.
fn create_joiners<const COUNT: usize>(path: &Path) -> [(String, String); COUNT] {
    let first_port = find_free_ports();
    std::array::from_fn(|offset| {
        let [peer_address, api_address] =
            [offset, offset + 4].map(|offset| format!("127.0.0.1:{}", first_port + offset as u16));
        let entry = create_joining_validator(path, 4 + offset as u16, &peer_address, &api_address);
        (entry, api_address)
    })
}

/// Returns the standard error of a command that may fail.
fn read_stderr(path: &Path, arguments: &str) -> String {
    String::from_utf8(build_command(path, arguments).output().unwrap().stderr).unwrap()
}

#[track_caller]
fn assert_no_fault_margin(path: &Path, submit: &str, stopped_index: u16) {
    let output = build_command(path, submit).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    let expected = format!("[{stopped_index}] of the new set do not respond, and ONE MORE FAILURE");
    assert!(stderr.contains(&expected), "{stderr}");
}

#[test]
fn a_stalled_key_generation_is_cancelled_and_its_keys_join_later() {
    let (network, _validators, directory) = start_network();
    let path = directory.path();
    let [(first, api_address), (second, _)] = create_joiners(path);
    let operations = format!("--remove-validator 2 3 --add-validator {first} {second}");
    let stalled = approve_change(path, "stalled", &operations, 0..3);
    let stderr = read_stderr(path, &format!("{stalled} --timeout 1"));
    assert!(stderr.contains("no proof within --timeout"), "{stderr}");
    wait_until("only the joining validators are missing", || {
        run_successfully(path, "configuration show --config member.toml").find("missing: [4, 5]")
    });
    let superseded = approve_change(path, "superseded", CANCEL, 0..3);
    run_successfully(
        path,
        &approve_change(path, "other", "--suspend-member 1", 0..3),
    );
    assert_fails_with(path, &superseded, "nothing was cancelled");
    let cancel = approve_change(path, "cancel", CANCEL, 0..3);
    for _ in 0..2 {
        run_successfully(path, &cancel);
    }
    assert_fails_with(path, &stalled, "does not have its effect");

    // The same keys get new indexes. The cancellation is approved in time, and submitted too late.
    let operations = format!("{operations} --fault-margin 0");
    let repeated = approve_change(path, "repeated", &operations, 0..3);
    read_stderr(path, &format!("{repeated} --timeout 1"));
    network.hosts[0].wait_for_text("/v1/configuration/changes", "\"change_number\":4");
    let late = approve_change(path, "late", CANCEL, 0..2);
    let config = fs::read_to_string(path.join("validator-4.toml")).unwrap();
    fs::write(
        path.join("validator-6.toml"),
        config.replace("index = 4", "index = 6"),
    )
    .unwrap();
    let _joiner = spawn_joining_validator(path, 6);
    assert_no_fault_margin(path, &repeated, 7);
    wait_for_response_text(&api_address, "/readyz", "200 OK");
    assert_fails_with(path, &cancel, "the validator set has changed");

    let description = run_successfully(path, "configuration show late.json --config member.toml");
    let (_, hash) = description.rsplit_once("change_hash ").unwrap();
    run_successfully(
        path,
        &format!(
            "configuration approve late.json --config member.toml --key-file key-4.json --change-hash {hash}"
        ),
    );
    assert_fails_with(
        path,
        &format!("{late} late.approval-6.json"),
        "nothing can be cancelled",
    );
}

#[test]
fn a_validator_that_missed_the_replacement_of_its_peers_asks_for_bootstrap_peers() {
    let (network, mut validators, directory) = start_network();
    let (path, absent) = (directory.path(), &network.hosts[3]);
    assert!(validators.pop().unwrap().stop_with(Signal::SIGTERM));
    let joiners = create_joiners::<3>(path);
    let _joining = [4, 5, 6].map(|index| spawn_joining_validator(path, index));
    let entries = joiners
        .each_ref()
        .map(|(entry, _)| entry.as_str())
        .join(" ");
    let operations = format!("--remove-validator 0 1 2 --add-validator {entries}");
    // By default the new set waits for the absent validator.
    let stderr = read_stderr(
        path,
        &format!(
            "{} --timeout 1",
            approve_change(path, "wait", &operations, 0..3)
        ),
    );
    assert!(stderr.contains("no proof within --timeout"), "{stderr}");
    wait_until("all running validators have dealt", || {
        run_successfully(path, "configuration show --config member.toml")
            .find("3 of 4 validators have caught up and dealt, and 4 must")
    });
    let submit = approve_change(
        path,
        "replace",
        &format!("{operations} --fault-margin 0"),
        0..3,
    );
    assert_no_fault_margin(path, &submit, 3);
    network.hosts[0].wait_for_text("/readyz", "may be stopped");
    write_client_config(path, "member", &[(4, &joiners[0].1)]);
    let shown = run_successfully(path, "configuration show --json --config member.toml");
    drop(validators);

    let validator = absent.spawn_validator();
    absent.wait_for_text("/readyz", "list current validators in bootstrap_peers");
    drop(validator);
    let shown: serde_json::Value = serde_json::from_str(&shown).unwrap();
    let peer = &shown["configuration"]["validators"][1];
    let setting = format!(
        "bootstrap_peers = [{{ index = 4, region = 'eu-west', address = {}, public_key = {} }}]",
        peer["address"], peer["public_key"]
    );
    let config_path = absent.directory.join("validator.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, format!("{setting}\n{config}")).unwrap();
    let _validator = absent.spawn_validator();
    absent.wait_until_ready();
}

#[test]
fn the_last_old_slots_have_proofs_in_a_halt_at_a_handover_to_a_disjoint_set() {
    let (network, _validators, directory) = start_network_with(250, 64);
    let path = directory.path();
    let joiners = create_joiners::<2>(path);
    let [_observer, other_joiner] = [4, 5].map(|index| spawn_joining_validator(path, index));
    let entries = joiners.each_ref().map(|(entry, _)| entry.as_str());
    let operations = format!(
        "--remove-validator 0 1 2 3 --add-validator {}",
        entries.join(" ")
    );
    let submit = approve_change(path, "replace", &operations, 0..3);
    let _submit = BackgroundProcess::spawn_command(&mut build_command(path, &submit));
    wait_for_response_text(
        &network.hosts[0].api_address,
        "/v1/configuration/changes",
        "\"latest_configuration_number\":1",
    );
    // The scheduled set needs both of its validators, so it certifies no slot.
    drop(other_joiner);

    let api_address = &joiners[0].1;
    wait_for_response_text(api_address, "/v1/configuration", "\"number\":1");
    write_client_config(path, "member", &[(4, api_address)]);
    let shown = run_successfully(path, "configuration show --json --config member.toml");
    let shown: serde_json::Value = serde_json::from_str(&shown).unwrap();
    let last_slot = shown["configuration"]["first_slot"].as_u64().unwrap() - 1;
    let proof_path = format!("/v1/slots/{}/proof", last_slot - 1);
    wait_for_response_text(api_address, &proof_path, "\"type\":\"checkpoint\"");
    run_successfully(
        path,
        &format!("blocks --to {last_slot} --output export.csv --config member.toml"),
    );
    wait_for_response_text(
        api_address,
        "/readyz",
        &format!("no block after slot {last_slot} "),
    );
}

#[test]
fn the_validators_of_a_scheduled_set_approve_the_next_change() {
    let (network, _validators, directory) = start_network_with(250, 64);
    let path = directory.path();
    let [(entry, _)] = create_joiners(path);
    let _joining = spawn_joining_validator(path, 4);
    let submit = approve_change(path, "join", &format!("--add-validator {entry}"), 0..3);
    let _submit = BackgroundProcess::spawn_command(&mut build_command(path, &submit));
    wait_for_response_text(
        &network.hosts[0].api_address,
        "/v1/configuration/changes",
        "\"latest_configuration_number\":1",
    );
    assert_prints(
        path,
        "configuration propose --suspend-member 1 --config member.toml",
        "the approvals of 4 of the 5 validators",
    );
    // The key is accepted, and only the confirmation is missing.
    let approve = "configuration approve change-2.json --key-file key-4.json --config member.toml";
    assert_fails_with(path, approve, "without a terminal");
}

#[test]
fn a_joining_validator_with_too_high_an_index_stops() {
    let (_network, _validators, directory) = start_network();
    let path = directory.path();
    let [_, (entry, _)] = create_joiners(path);
    let mut command = build_command(path, "validator --config validator-5.toml");
    command.stderr(fs::File::create(path.join("log")).unwrap());
    let _joining = BackgroundProcess::spawn_command(&mut command);
    let submit = approve_change(path, "add", &format!("--add-validator {entry}"), 0..3);
    read_stderr(path, &submit);
    wait_until("the validator stops", || {
        let log = fs::read_to_string(path.join("log")).unwrap();
        (log.contains("error: validator_index 5 is not the index of key_file")).then_some(())
    });
}

/// With validator 0 stopped, every quorum needs the validator that has moved.
#[test]
fn a_validator_votes_after_it_moves_to_another_port() {
    let (network, mut validators, directory) = start_network();
    let (path, hosts) = (directory.path(), &network.hosts);
    let old_address = &network.keys.genesis.get_validators()[2].address;
    let new_address = format!("127.0.0.1:{}", find_free_ports());
    let set_address = format!(
        "configuration set-address {new_address} --key-file key-2.json --config member.toml"
    );
    assert_fails_with(path, &set_address, "so nothing was changed");
    let other_address = &network.keys.genesis.get_validators()[1].address;
    let set_other_address = set_address.replace(&new_address, other_address);
    assert_fails_with(path, &set_other_address, "is the address of validator 1");
    assert_prints(
        path,
        &format!("{set_address} --skip-probe"),
        "(configuration 1)",
    );
    assert!(validators.remove(2).stop_with(Signal::SIGTERM));
    let config_path = hosts[2].directory.join("validator.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    assert!(config.contains(old_address), "{config}");
    fs::write(config_path, config.replace(old_address, &new_address)).unwrap();
    validators.push(hosts[2].spawn_validator());
    hosts[2].wait_until_ready();
    assert!(validators.remove(0).stop_with(Signal::SIGTERM));
    hosts[1..].iter().for_each(Host::wait_for_new_blocks);
}

fn get_proof_path(host: &Host, number: u64) -> PathBuf {
    (host.directory).join(format!("data/configurations/v1-{number:010}.proof"))
}

#[test]
fn a_damaged_proof_is_repaired_and_a_lost_one_is_rebuilt() {
    let (network, mut validators, directory) = start_network();
    let (path, hosts) = (directory.path(), &network.hosts);
    for (name, operations) in [
        ("first", "--suspend-member 1"),
        ("second", "--max-block-bytes 3000000"),
    ] {
        run_successfully(path, &approve_change(path, name, operations, 0..3));
    }
    let resume = "configuration propose --resume-member 1 --config member.toml";
    assert_fails_with(path, resume, "member 1 can be resumed only with a new key");
    let [first, second] = [1, 2].map(|number| {
        wait_until("the proof is stored", || {
            fs::read(get_proof_path(&hosts[3], number)).ok()
        })
    });
    let mut flipped = first.clone();
    flipped[20] ^= 1;
    let proof_path = get_proof_path(&hosts[3], 1);
    for content in [
        Some(&flipped[..]),
        Some(&first[..20]),
        Some(&second[..]),
        None,
    ] {
        assert!(validators.pop().unwrap().stop_with(Signal::SIGTERM));
        match content {
            Some(content) => fs::write(&proof_path, content).unwrap(),
            None => fs::remove_file(&proof_path).unwrap(),
        }
        validators.push(hosts[3].spawn_validator());
        hosts[3].wait_for_text("/v1/configuration/proofs", "\"is_suspended\":true");
        assert_ne!(fs::read(&proof_path).unwrap(), content.unwrap_or_default());
    }

    hosts.iter().for_each(Host::wait_for_new_blocks);
    for (host, validator) in hosts.iter().zip(validators) {
        assert!(validator.stop_with(Signal::SIGTERM));
        fs::remove_file(get_proof_path(host, 1)).unwrap();
    }
    let mut validators = Vec::from_iter(hosts.iter().map(Host::spawn_validator));
    hosts[0].wait_for_text(
        "/readyz",
        "warning: 2 configuration proofs cannot be served",
    );
    let data_directory = hosts[3].directory.join("data");
    let rebuild = format!(
        "configuration rebuild-proofs {} --genesis genesis.json",
        data_directory.display()
    );
    assert_prints(path, &rebuild, "configurations [1]; restart");
    assert_prints(path, &rebuild, "no configuration proof is missing");
    assert!(validators.pop().unwrap().stop_with(Signal::SIGTERM));
    validators.push(hosts[3].spawn_validator());
    hosts[0].wait_for_text("/v1/configuration/proofs", "\"is_suspended\":true");

    let network_id = network.keys.genesis.get_network_id();
    let stored = format!("member-state/configurations/{network_id}/1.json");
    fs::write(path.join(&stored), "{").unwrap();
    assert_fails_with(path, "configuration show --config member.toml", &stored);
}

#[test]
fn a_quota_is_proposed_executed_and_shown() {
    let (_network, _validators, directory) = start_network();
    let (path, show) = (directory.path(), "configuration show --config member.toml");
    assert_prints(path, show, "ids of member 1: 0 of 32000000 used");
    let propose = "configuration propose --config member.toml --permanent-id-quota";
    assert_fails_with(
        path,
        &format!("{propose} 77=64"),
        "member 77 does not exist",
    );
    let operations = "--import-allowance 1=5 --permanent-id-quota 0=64 default=800";
    let output = run_successfully(path, &approve_change(path, "quota", operations, 0..3));
    assert!(
        output.contains("its number is used") && !output.contains("verified:"),
        "{output}"
    );
    wait_until("the quotas are shown", || {
        let text = run_successfully(path, show);
        (text.contains("member 0: 0 of 64 used") && text.contains("member 1: 0 of 800 used"))
            .then_some(())
    });
}

#[test]
fn a_change_without_a_configuration_fails_if_another_took_its_number() {
    let (_network, _validators, directory) = start_network();
    let path = directory.path();
    let [agent, other_agent] =
        [1, 2].map(|seed| delmora_types::SecretKey::from_seed([seed; 32]).get_public_key());
    let executed = format!(
        "--settlement-agent {agent} --permanent-id-quota 0=64 default=800 --max-block-bytes 1000000 --leader-regions region"
    );
    let submit = approve_change(path, "executed", &executed, 0..3);
    let void_changes = [
        (
            &*format!("--settlement-agent {other_agent}"),
            "terms of settlement",
        ),
        (
            &format!("--settlement-agent {agent} --enforce-caps true"),
            "terms of settlement",
        ),
        ("--permanent-id-quota default=900", "limits on ids"),
        (
            "--import-allowance 1=5 --max-block-bytes 1000000",
            "limits on ids",
        ),
        ("--leader-regions", "leader regions"),
    ]
    .into_iter()
    .enumerate()
    .map(|(index, (operations, subject))| {
        (
            approve_change(path, &format!("void-{index}"), operations, 0..3),
            subject,
        )
    })
    .collect::<Vec<_>>();
    run_successfully(path, &submit);
    for (submit_void, subject) in void_changes {
        assert_fails_with(path, &submit_void, &format!("has other {subject}"));
    }
    run_successfully(path, &submit);

    let submit = approve_change(path, "regions", "--leader-regions", 0..3);
    let output = run_successfully(path, &submit);
    assert!(!output.contains("verified:"), "{output}");
}
