//! `delmora configuration`, and the clients and commands that follow its changes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use delmora_banking::network::Network;
use delmora_banking::verify::confirm_chain_hashes;
use delmora_client::{Client, Error, Lookup, ProofVerifier, Resolution, sign_transfer};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    ChainProof, Checkpoint, Hash, Slot, Transfer, TransferBody, build_checkpoint_message,
};
use nix::sys::signal::Signal;
use tokio::runtime::Runtime;

use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::support::*;

pub const PAY: &str =
    "transfer submit --to 1 --amount 1 --currency EUR --receipts receipts.jsonl --config";

/// Returns a client with the endpoints of `member.toml` that knows only the genesis.
pub fn start_client(runtime: &Runtime, path: &Path) -> Client {
    let (network, _guard) = (
        Network::from_config_file(&path.join("member.toml")).unwrap(),
        runtime.enter(),
    );
    Client::new(
        network.client_config,
        Arc::new(ProofVerifier::new(network.verifier.get_genesis().clone())),
    )
    .unwrap()
}

/// Exit status 3, because an earlier run with the same key may have paid.
#[track_caller]
pub fn assert_key_is_refused(path: &Path, expected: &str) {
    let output = build_command(path, &add_new_id(&format!("{PAY} member.toml")))
        .output()
        .unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    assert!(stderr.contains(expected), "{stderr}");
}

fn compute_future_expiry_ms() -> u64 {
    get_unix_time_ms() + 3_600_000
}

fn create_transfer(network: &LocalNetwork, expires_at_ms: u64) -> Transfer {
    let body = TransferBody {
        id: delmora_client::generate_transfer_id(),
        amount_minor: 1,
        currency: "EUR".into(),
        expires_at_ms,
        ..TransferBody::default()
    };
    sign_transfer(
        body,
        &network.keys.genesis,
        &network.keys.member_keys[0].secret_key,
    )
    .unwrap()
}

#[test]
fn a_member_joins_with_a_quorum_of_valid_approvals() {
    let (network, _validators, directory) = start_network();
    let path = directory.path();
    run_successfully(path, "keygen member --id 7 --key-file joining-key.json");
    write_client_config(path, "joining", &[(2, &network.hosts[2].api_address)]);
    assert_fails_with(
        path,
        &add_new_id(&format!("{PAY} joining.toml")),
        "member 7 does not exist",
    );
    assert_fails_with(
        path,
        "configuration propose --suspend-member 7 --config member.toml",
        "member 7 does not exist",
    );

    let competing = approve_change(path, "competing", "--suspend-member 1", 0..3);
    let submit = approve_change(
        path,
        "join",
        "--add-member exchange/members/7.json --max-block-bytes 4000000",
        0..3,
    );
    assert_fails_with(
        path,
        &submit.replace("join.approval-2", "competing.approval-2"),
        "none from the validators [2, 3]",
    );
    assert_fails_with(
        path,
        "configuration approve join.json --genesis genesis.json --key-file key-3.json --change-hash 00",
        "nothing was signed",
    );
    assert_fails_with(
        path,
        "configuration approve join.json --genesis genesis.json --key-file member-key.json",
        "is not a validator",
    );
    let approve = "configuration approve join.json --genesis genesis.json --key-file key-3.json";
    assert_fails_with(path, approve, "without a terminal");
    assert_prints(
        path,
        "configuration show join.json --genesis genesis.json",
        "Approvals expire at",
    );
    let mut proposal: serde_json::Value =
        serde_json::from_slice(&fs::read(path.join("join.json")).unwrap()).unwrap();
    proposal["change"]["expires_at_ms"] = u64::MAX.into();
    fs::write(path.join("permanent.json"), proposal.to_string()).unwrap();
    assert_fails_with(
        path,
        &approve.replace("join", "permanent"),
        "more than 744 hours",
    );
    assert!(!path.join("join.approval-3.json").exists());
    assert_fails_with(
        path,
        "configuration propose --cancel-validator-change --config member.toml",
        "nothing can be cancelled",
    );
    let output = run_successfully(path, &format!("{submit} competing.approval-0.json"));
    let shown: serde_json::Value = serde_json::from_str(&run_successfully(
        path,
        "configuration show --json --config member.toml",
    ))
    .unwrap();
    assert!(
        output.contains(&format!(
            "in force from slot {} (configuration 1)",
            shown["configuration"]["first_slot"]
        )),
        "{output}"
    );
    assert_eq!(
        shown["configuration"]["parameters"]["max_block_bytes"],
        4_000_000
    );
    assert_prints(path, &submit, output.lines().last().unwrap());
    assert_fails_with(path, &competing, "another change took its number");

    network.hosts[2].wait_for_text("/v1/configuration", "\"number\":1");
    run_successfully(path, &add_new_id(&format!("{PAY} joining.toml")));
    run_successfully(
        path,
        &add_new_id("transfer submit --to 7 --amount 3 --currency EUR --config member.toml"),
    );
    assert_prints(
        path,
        "reconcile --member 7 --config member.toml",
        "7,EUR,1,100,1,300",
    );
    for (range, expected) in [("--from 1", ": 2 transfers"), ("--to 1", ": 0 transfers")] {
        run_successfully(
            path,
            &format!("statement {range} --output joined.jsonl --config joining.toml"),
        );
        assert_prints(path, "verify joined.jsonl --genesis genesis.json", expected);
    }

    // KB619. The state directory of this run is empty, and only the export has member 7.
    run_successfully(
        path,
        "blocks --output joined-blocks.jsonl --config member.toml",
    );
    run_successfully(path, "statement --output sent.csv --config member.toml");
    let compare = "reconcile joined-blocks.jsonl --compare sent.csv --member 0 --incoming --genesis genesis.json";
    let mut command = build_command(path, compare);
    let output = command
        .env("XDG_STATE_HOME", path.join("empty-home"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    // Another spelling of the same address keeps the validator reachable.
    let address = network.keys.genesis.get_validators()[3]
        .address
        .replace(':', ":0");
    let set_address = |address: &str| {
        format!("configuration set-address {address} --key-file key-3.json --config member.toml")
    };
    assert_prints(path, &set_address(&address), "(configuration 2)");
    assert_prints(
        path,
        &set_address(&address.replace(':', ":0")),
        "(configuration 3)",
    );
    assert_fails_with(
        path,
        &set_address(&address.replace(':', ":00")),
        "cannot change it alone before slot",
    );
    assert_prints(
        path,
        &approve_change(
            path,
            "move",
            &format!("--move-validator 3,eu-west,{address}"),
            1..4,
        ),
        "(configuration 4)",
    );
    assert_prints(
        path,
        "configuration show --config member.toml",
        &format!("at \"{address}\" in region \"eu-west\""),
    );
}

#[test]
fn a_stolen_key_is_suspended_and_replaced() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let (client, paid) = (
        start_client(&runtime, path),
        create_transfer(&network, compute_future_expiry_ms()),
    );
    let submit_transfer =
        |transfer: &Transfer| runtime.block_on(client.submit_transfer(transfer.clone()));
    let assert_rejected = |transfer: &Transfer, expected: &str| {
        let result = submit_transfer(transfer);
        assert!(
            matches!(&result, Err(Error::Rejected { reason }) if reason.contains(expected)),
            "{result:?}"
        );
    };
    assert!(matches!(
        submit_transfer(&paid),
        Ok(Resolution::Finalized(_))
    ));

    assert_prints(
        path,
        "configuration suspend --member 0 --config member.toml",
        "(configuration 1)",
    );
    assert_key_is_refused(path, "member 0 is suspended");
    assert_rejected(
        &create_transfer(&network, compute_future_expiry_ms()),
        "suspended",
    );

    run_successfully(path, "keygen member --id 0 --key-file new-key.json");
    write_client_config(path, "new", &[(0, &network.hosts[0].api_address)]);
    run_successfully(
        path,
        &approve_change(
            path,
            "revoke",
            "--set-member-key exchange/members/0.json --resume-member 0",
            1..4,
        ),
    );
    run_successfully(path, &add_new_id(&format!("{PAY} new.toml")));
    assert_key_is_refused(path, "key_file is not the key of member 0");
    assert_fails_with(
        path,
        "configuration suspend --member 0 --config member.toml",
        "signature",
    );
    assert_rejected(
        &create_transfer(&network, compute_future_expiry_ms()),
        "signature",
    );
    assert!(matches!(
        submit_transfer(&paid),
        Ok(Resolution::Finalized(_))
    ));
    assert_eq!(
        runtime.block_on(client.look_up_transfer(&create_transfer(&network, 1))),
        Ok(Lookup::Expired { is_final: false })
    );
}

/// The header that anchors a slot follows it by 64 s here.
#[test]
fn a_receipt_gets_the_execution_votes_of_a_quorum_without_its_anchor() {
    let (_network, mut validators, directory) = start_network_with(1_000, 64);
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    for _ in 0..2 {
        run_successfully(path, &add_new_id(&format!("{PAY} member.toml")));
        // Every remaining vote is needed.
        validators.truncate(3);
    }
    let text = fs::read_to_string(path.join("receipts.jsonl")).unwrap();
    let lines = text.lines().map(|line| serde_json::from_str(line).unwrap());
    let proofs = lines
        .flat_map(|line: serde_json::Value| [line["receipt"].clone(), line["anchors"][0].clone()]);
    let has_quorum = |proof: &serde_json::Value| {
        proof["execution"]["type"] == "votes" && !proof["execution"]["signatures"][2].is_null()
    };
    assert_eq!(proofs.filter(has_quorum).count(), 2, "{text}");
    let finalized_slot = runtime.block_on(start_client(&runtime, path).get_finalized_slot());
    assert!(finalized_slot.unwrap() < Slot(64));
}

#[test]
fn clients_and_saved_files_follow_a_set_that_shares_no_validator_with_the_genesis() {
    let (network, retiring, directory) = start_network();
    let (path, runtime, first_port) =
        (directory.path(), Runtime::new().unwrap(), find_free_ports());
    let get_address = |offset: u16| format!("127.0.0.1:{}", first_port + offset);
    run_successfully(path, &add_new_id(&format!("{PAY} member.toml")));
    let mut operations = "--remove-validator 0 1 2 3 --add-validator".to_owned();
    let start_validator = |index: u16| {
        let entry =
            create_joining_validator(path, index, &get_address(index - 4), &get_address(index));
        operations += &format!(" {entry}");
        spawn_joining_validator(path, index)
    };
    let _joining = [4, 5, 6, 7].map(start_validator);
    let api_address = get_address(7);
    write_client_config(
        path,
        "member",
        &[(0, &network.hosts[0].api_address), (7, &api_address)],
    );
    let mut follower = start_client(&runtime, path).follow_blocks(Slot(1), None);
    runtime.block_on(follower.next_block()).unwrap();
    let statement_follower = BackgroundProcess::spawn_command(&mut build_command(
        path,
        "statement --from 1 --follow --output followed.jsonl --config member.toml",
    ));
    let wait_for_entry = |number: u32| {
        wait_until("the statement has the transfer", || {
            let text = fs::read_to_string(path.join("followed.jsonl")).ok()?;
            text.contains(&format!("\"first_number\":{number}"))
                .then_some(text)
        })
    };
    wait_for_entry(1);
    for command in ["blocks", "statement"] {
        let arguments =
            format!("{command} --follow --output stopped-{command}.jsonl --config member.toml");
        let process = BackgroundProcess::spawn_command(&mut build_command(path, &arguments));
        wait_until("the followed file has three lines", || {
            let text = fs::read_to_string(path.join(format!("stopped-{command}.jsonl"))).ok()?;
            (text.lines().count() >= 3).then_some(())
        });
        assert!(process.stop_with(Signal::SIGINT));
    }
    assert_prints(
        path,
        &approve_change(path, "replace", &operations, 0..3),
        "the new validator set is in force from slot",
    );
    run_successfully(path, &add_new_id(&format!("{PAY} member.toml")));
    wait_for_response_text(&api_address, "/metrics", "delmora_archive_missing_slots 0");
    network.hosts[0].wait_for_text("/readyz", "may be stopped");
    drop(retiring);

    write_client_config(path, "member", &[(7, &api_address)]);
    let transfer = create_transfer(&network, compute_future_expiry_ms());
    let Ok(Resolution::Finalized(finality)) =
        runtime.block_on(start_client(&runtime, path).submit_transfer(transfer.clone()))
    else {
        panic!("expected a finalized transfer");
    };
    assert!(matches!(
        runtime.block_on(start_client(&runtime, path).look_up_transfer(&transfer)),
        Ok(Lookup::Finalized { .. })
    ));
    wait_for_entry(3);
    assert!(statement_follower.stop_with(Signal::SIGINT));
    let verify = "verify followed.jsonl --genesis genesis.json";
    assert_prints(path, verify, ": 3 transfers");
    let remove_proofs = |line: &str| {
        let mut fields: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        fields.remove("configuration_proofs");
        format!("{}\n", serde_json::Value::from(fields))
    };
    // The first line precedes the change, and identifies the file's type.
    let text = wait_for_entry(3);
    let (start, rest) = text.split_once('\n').unwrap();
    let rest = String::from_iter(rest.lines().map(remove_proofs));
    fs::write(path.join("stripped.jsonl"), format!("{start}\n{rest}")).unwrap();
    let verify = "verify stripped.jsonl --genesis genesis.json";
    assert_fails_with(path, verify, "not in the known configuration");
    for slot in 2..=finality.slot.0 {
        assert_eq!(
            runtime
                .block_on(follower.next_block())
                .unwrap()
                .unwrap()
                .link
                .slot,
            Slot(slot)
        );
    }
    run_successfully(
        path,
        &approve_change(path, "suspend", "--suspend-member 1", 4..7),
    );
    for (command, file) in [
        ("blocks", "export.jsonl"),
        ("statement --member 0", "statement.jsonl"),
        (&format!("blocks --from {}", finality.slot), "recent.jsonl"),
    ] {
        fs::remove_dir_all(path.join("member-state")).unwrap();
        run_successfully(
            path,
            &format!("{command} --output {file} --config member.toml"),
        );
        run_successfully(path, &format!("verify {file} --genesis genesis.json"));
    }
    assert_prints(
        path,
        "verify data-7 --replay --genesis genesis.json",
        ", 3 applied transfers",
    );
    assert_prints(
        path,
        "verify --receipts receipts.jsonl --genesis genesis.json",
        "valid receipts: 2",
    );
    assert_ended_set_is_confirmed(path);
    assert_followed_files_verify_offline(path);
    assert_trusted_configuration_is_required(path);
    assert_prints(
        path,
        "transfer status receipts.jsonl --config member.toml",
        "finalized: 2",
    );
    let output = (build_command(path, "verify --config member.toml").output()).unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.code() == Some(3)
            && stdout.contains("validator 7: agrees")
            && stdout.contains("validator 4: not compared: it is not in endpoints"),
        "{output:?}"
    );

    let (genesis, slot, chain_hash) = (&network.keys.genesis, finality.slot, Hash([1; 32]));
    let signatures = network.keys.sign_message(
        &build_checkpoint_message(&genesis.get_network_id(), slot, &chain_hash),
        4,
    );
    let retired_proof = ChainProof::Checkpoint(Checkpoint {
        slot,
        chain_hash,
        signatures,
    });
    let current = Network::from_config_file(&path.join("member.toml")).unwrap();
    let result = runtime.block_on(confirm_chain_hashes(
        &current,
        [(Slot(1), chain_hash)].into(),
    ));
    assert!(result.unwrap_err().to_string().contains("is FALSE"));
    let is_accepted = |verifier: ProofVerifier| {
        verifier
            .get_history()
            .verify_chain_proof(&retired_proof)
            .is_ok()
    };
    assert!(is_accepted(ProofVerifier::new(genesis.clone())));
    assert!(!is_accepted(
        ProofVerifier::open(genesis.clone(), &path.join("member-state")).unwrap()
    ));
}

/// The first line of `receipts.jsonl` has the execution votes of the genesis, and `member-state` a later set.
fn assert_ended_set_is_confirmed(path: &Path) {
    let verify = "verify --receipts receipts.jsonl --config member.toml";
    assert_prints(path, verify, "valid receipts: 2");
    let verify_offline = |file: &str| {
        let arguments = format!("verify --receipts {file} --genesis genesis.json");
        let mut command = build_command(path, &arguments);
        command
            .env("XDG_STATE_HOME", path.join("home"))
            .output()
            .unwrap()
    };
    fs::create_dir(path.join("home")).unwrap();
    std::os::unix::fs::symlink(path.join("member-state"), path.join("home/delmora")).unwrap();
    assert!(verify_offline("receipts.jsonl").status.success());

    // Earlier releases write no anchors, and only `f + 1` execution votes.
    let keep_minority = |line: &str| {
        let mut line: serde_json::Value = serde_json::from_str(line).unwrap();
        if let Some(votes) = line.pointer_mut("/receipt/execution/signatures") {
            votes.as_array_mut().unwrap().truncate(2);
        }
        // A line is recognized by its first field.
        let version = line.as_object_mut().unwrap().remove("version").unwrap();
        format!("{{\"version\":{version},{}\n", &line.to_string()[1..])
    };
    let text = fs::read_to_string(path.join("receipts.jsonl")).unwrap();
    let lines = text
        .split_inclusive('\n')
        .filter(|line| !line.contains("\"anchors\""))
        .map(keep_minority);
    fs::write(path.join("unanchored.jsonl"), String::from_iter(lines)).unwrap();
    assert_prints(
        path,
        "verify --receipts unanchored.jsonl --config member.toml",
        "valid receipts: 2",
    );
    let output = verify_offline("unanchored.jsonl");
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.code() == Some(3) && stderr.contains("set that has ended"),
        "{stderr}"
    );
    for file in ["refreshed.jsonl", "unanchored.jsonl"] {
        run_successfully(
            path,
            &format!("transfer status unanchored.jsonl --receipts {file} --config member.toml"),
        );
        assert!(verify_offline(file).status.success(), "{file}");
    }
}

/// `home` has stored the set that replaced all signers of the files' first lines.
fn assert_followed_files_verify_offline(path: &Path) {
    let verify_offline = |text: &str| {
        fs::write(path.join("copy.jsonl"), text).unwrap();
        let mut command = build_command(path, "verify copy.jsonl --genesis genesis.json");
        let output = command
            .env("XDG_STATE_HOME", path.join("home"))
            .output()
            .unwrap();
        (output.status.success().then_some(())).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    for name in ["stopped-blocks", "stopped-statement", "followed"] {
        let text = fs::read_to_string(path.join(format!("{name}.jsonl"))).unwrap();
        assert_eq!(verify_offline(&text), Ok(()), "{name}");
        // A follower that lags by a window receives only anchored proofs.
        let Some(offset) = text.find("{\"anchors\":") else {
            continue;
        };
        let (unanchored, anchor_line) = text.split_at(offset);
        let error = verify_offline(&[&text, anchor_line].concat()).unwrap_err();
        assert!(error.contains("data follows"), "{name}: {error}");
        if name == "followed" {
            continue;
        }
        let line: serde_json::Value = serde_json::from_str(anchor_line).unwrap();
        for index in 0..line["anchors"].as_array().unwrap().len() {
            let mut line = line.clone();
            line["anchors"].as_array_mut().unwrap().remove(index);
            let error = verify_offline(&format!("{unanchored}{line}\n")).unwrap_err();
            assert!(error.contains("set that has ended"), "{name}: {error}");
        }
    }
}

fn assert_trusted_configuration_is_required(path: &Path) {
    let shown = run_successfully(path, "configuration show --config member.toml");
    let mut lines = shown.lines();
    let setting = lines
        .find(|line| line.starts_with("trusted_configuration"))
        .unwrap();
    let config = fs::read_to_string(path.join("member.toml")).unwrap();
    let write_config = |setting: &str| {
        let config = config.replace("member-state", "trusting-state");
        fs::write(path.join("trusting.toml"), format!("{setting}\n{config}")).unwrap();
    };
    let show = "configuration show --timeout 1 --config trusting.toml";
    for (number, expected) in [
        ("1", "give configuration 1 the hash"),
        ("3", "end at configuration 2"),
    ] {
        write_config(&setting.replace("number = 2", &format!("number = {number}")));
        assert_inconclusive(path, show, expected);
        assert!(!path.join("trusting-state/configurations").exists());
    }
    write_config(setting);
    // KB617. The first lines of these files precede the trusted configuration.
    for command in [
        "verify --receipts receipts.jsonl",
        "verify stopped-statement.jsonl",
        "verify stopped-blocks.jsonl",
        "reconcile stopped-blocks.jsonl",
    ] {
        run_successfully(path, &format!("{command} --config trusting.toml"));
        fs::remove_dir_all(path.join("trusting-state")).unwrap();
    }
    assert_prints(
        path,
        "transfer status receipts.jsonl --config trusting.toml",
        "finalized: 2",
    );
}

#[test]
fn a_change_is_not_reported_in_force_from_before_its_proposal() {
    let (_network, _validators, directory) = start_network();
    let path = directory.path();
    for (name, expected) in [
        ("first", "the change is in force from slot"),
        ("repeated", "its values were already in force from slot"),
    ] {
        let submit = approve_change(path, name, "--max-block-bytes 1000000", 0..3);
        // The second run finds the change executed.
        (0..2).for_each(|_| assert_prints(path, &submit, expected));
    }
}

const ABANDONED_TEXT: &str = "peers have continued without configuration 1";

/// KB298.
#[test]
fn a_validator_of_an_abandoned_set_is_unready_with_the_cause() {
    start_validator_of_abandoned_set(|host| host.wait_for_text("/readyz", ABANDONED_TEXT));
}

/// KB298.
#[test]
#[should_panic = "validator 3 runs on its abandoned chain"]
fn a_validator_of_an_abandoned_set_exits_with_the_cause() {
    start_validator_of_abandoned_set(|host| {
        let has_exited = || host.read_log().contains("conflicts with a certified one");
        wait_until("validator 3 exits or reports the cause", || {
            let response = fetch_response(&host.api_address, "/readyz").unwrap_or_default();
            (has_exited() || response.contains(ABANDONED_TEXT)).then_some(())
        });
        assert!(has_exited(), "validator 3 runs on its abandoned chain");
    });
}

/// Starts validator 3 from a chain that its peers have abandoned, and passes its host to `check_host`.
fn start_validator_of_abandoned_set(check_host: fn(&Host)) {
    let (network, mut validators, directory) = start_network();
    let (path, first_port) = (directory.path(), find_free_ports());
    let get_address = |offset: u16| format!("127.0.0.1:{}", first_port + offset);
    let entry = create_joining_validator(path, 4, &get_address(0), &get_address(1));
    validators.push(spawn_joining_validator(path, 4));
    let operations = format!("--remove-validator 2 --add-validator {entry}");
    run_successfully(path, &approve_change(path, "replace", &operations, 0..3));
    let (peers, host) = (&network.hosts[..3], &network.hosts[3]);
    host.wait_for_slot(peers[0].fetch_metric("delmora_finalized_slot"));
    let last_slot = host.fetch_metric("delmora_finalized_slot");
    drop(validators);

    // As after an override of slot 0. Every certificate of this chain needs validator 2.
    for (index, peer) in peers.iter().enumerate() {
        network.reboot_host(index);
        fs::remove_dir_all(peer.directory.join("data")).unwrap();
        fs::remove_file(peer.directory.join("key.json.signed")).unwrap();
        run_successfully(&peer.directory, "init --config validator.toml");
    }
    let _validators = Vec::from_iter(peers.iter().map(|peer| peer.spawn_validator()));
    for peer in peers {
        peer.wait_until_ready();
    }
    peers[0].wait_for_slot(last_slot + 50);
    let _validator = host.spawn_validator();
    check_host(host);
}
