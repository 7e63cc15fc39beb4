//! `delmora configuration` with listed validators that lag, or state a false change number.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, mpsc};

use serde_json::Value;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::operators::*;
use crate::support::*;

const CHANGES_PATH: &str = "/v1/configuration/changes";
const RECORDS_PATH: &str = "/v1/configuration/records";
const SCHEDULE_PATH: &str = "/v1/configuration/schedule";
const SUSPEND: &str = "configuration suspend --member 0 --config member.toml";

fn fetch_body(address: &str, path: &str, header_lines: &str) -> Option<Vec<u8>> {
    let response = fetch_response_bytes(address, &format!("GET {path}"), header_lines, "")?;
    let head_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n")?;
    let head = String::from_utf8_lossy(&response[..head_length]);
    head.contains(" 200 ")
        .then(|| response[head_length + 4..].to_vec())
}

fn fetch_json(address: &str, path: &str) -> Option<Value> {
    serde_json::from_slice(&fetch_body(address, path, "")?).ok()
}

/// Starts an endpoint that keeps stating the present state of `validator`, with the fields of
/// `overrides` in its change status. It accepts every record and forwards none.
fn start_stale_endpoint(runtime: &Runtime, validator: &str, overrides: &[(&str, u64)]) -> String {
    start_recording_endpoint(runtime, validator, overrides, HashMap::new()).0
}

/// Like [`start_stale_endpoint`], and also serves `binary_bodies` by path, and returns the path of
/// each request.
fn start_recording_endpoint(
    runtime: &Runtime,
    validator: &str,
    overrides: &[(&str, u64)],
    binary_bodies: HashMap<String, Vec<u8>>,
) -> (String, mpsc::Receiver<String>) {
    let (path_sender, path_receiver) = mpsc::channel();
    let paths = ["/v1/status", CHANGES_PATH, "/v1/configuration/proofs"];
    let mut bodies = HashMap::from(paths.map(|path| (path, fetch_json(validator, path).unwrap())));
    for (field, value) in overrides {
        bodies.get_mut(CHANGES_PATH).unwrap()[field] = (*value).into();
    }
    let validator = validator.to_owned();
    let find_body = Arc::new(move |request: http::request::Parts| {
        let _ = path_sender.send(request.uri.path().to_owned());
        if let Some(body) = binary_bodies.get(request.uri.path()) {
            return Some(body.clone().into());
        }
        match request.uri.path() {
            _ if request.method == http::Method::POST => Some(Value::Null),
            path if path.starts_with("/v1/checkpoints/") => fetch_json(&validator, path),
            path => bodies.get(path).cloned(),
        }
        .map(|body| bytes::Bytes::from(body.to_string()))
    });
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let find_body = find_body.clone();
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(stream).await.ok()?;
                while let Ok((request, mut responder)) = connection.accept().await? {
                    let (parts, _request_body) = request.into_parts();
                    let body = tokio::task::block_in_place(|| find_body(parts));
                    let response = http::Response::builder()
                        .status(if body.is_some() { 200 } else { 404 })
                        .body(());
                    if let Ok(mut sender) = responder.send_response(response.unwrap(), false) {
                        let _ = sender.send_data(body.unwrap_or_default(), true);
                    }
                }
                Some(())
            });
        }
    });
    (address, path_receiver)
}

/// Replaces `member-key.json`, and returns the command that resumes member 0 with the new key.
fn approve_resumption(path: &Path, name: &str) -> String {
    std::fs::remove_file(path.join("member-key.json")).unwrap();
    run_successfully(path, &format!("keygen member --id 0 --exchange-dir {name}"));
    let operations = format!("--set-member-key {name}/members/0.json --resume-member 0");
    approve_change(path, name, &operations, 0..3)
}

#[test]
fn one_current_validator_suffices_and_a_stale_suspension_is_no_success() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    write_client_config(path, "member", &[(0, healthy)]);
    assert_prints(path, SUSPEND, "(configuration 1)");
    network.hosts[0].wait_for_slot(10);
    let stale = start_stale_endpoint(&runtime, healthy, &[]);
    let submit = approve_resumption(path, "resume");
    assert_prints(path, &submit, "(configuration 2)");

    // This config has its own state directory, so it knows only what the stale validators prove.
    std::fs::copy(path.join("member-key.json"), path.join("stale-key.json")).unwrap();
    write_client_config(path, "stale", &[(2, &stale), (3, &stale)]);
    let suspend = SUSPEND.replace("member.toml", "stale.toml --timeout 2");
    assert_inconclusive(path, &suspend, "validators lag");

    write_client_config(path, "member", &[(2, &stale), (3, &stale), (0, healthy)]);
    assert_prints(
        path,
        "configuration show --config member.toml",
        "next change: 2",
    );
    assert_prints(path, SUSPEND, "(configuration 3)");
    let submit = approve_change(path, "other", "--suspend-member 1", 0..3);
    assert_prints(path, &submit, "(configuration 4)");
}

#[test]
fn one_lying_validator_of_two_does_not_block_a_suspension() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    write_client_config(path, "member", &[(0, healthy)]);
    for (round, false_number) in [(0, 9), (1, 0)] {
        let overrides = [
            ("next_change_number", false_number),
            ("finalized_slot", u64::MAX),
        ];
        let liar = start_stale_endpoint(&runtime, healthy, &overrides);
        write_client_config(path, "member", &[(3, &liar), (0, healthy)]);
        assert_prints(path, SUSPEND, &format!("(configuration {})", 2 * round + 1));
        write_client_config(path, "member", &[(0, healthy)]);
        let submit = approve_resumption(path, &format!("resume-{round}"));
        write_client_config(path, "member", &[(3, &liar), (0, healthy)]);
        assert_prints(path, &submit, &format!("(configuration {})", 2 * round + 2));
    }
}

#[test]
fn one_of_two_validators_cannot_lower_the_change_number() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    let execute_change = |name, operations, number| {
        write_client_config(path, "member", &[(0, healthy)]);
        run_successfully(path, &approve_change(path, name, operations, 0..3));
        let overrides = [("next_change_number", number), ("finalized_slot", u64::MAX)];
        let liar = start_stale_endpoint(&runtime, healthy, &overrides);
        // It states the true number and serves no schedule, as for a member's certificate.
        let honest = start_stale_endpoint(&runtime, healthy, &overrides[1..]);
        write_client_config(path, "member", &[(3, &liar), (0, &honest)]);
        liar
    };
    let propose = "configuration propose --suspend-member 0 --config member.toml";
    let liar = execute_change("size", "--max-block-bytes 1000000", 1);
    // The one plausible status may be false too, so it needs its proof (T2).
    assert_inconclusive(path, propose, "change number is not confirmed");
    write_client_config(path, "member", &[(3, &liar), (0, healthy)]);
    assert_prints(path, propose, "wrote change-2.json");
    // No configuration distinguishes this change from the member's own suspension.
    execute_change("suspension", "--suspend-member 1", 2);
    assert_inconclusive(path, propose, "change number is not confirmed");
    let shown = run_successfully(path, "configuration show --config member.toml");
    assert!(
        shown.contains("configuration 2,") && !shown.contains("next change"),
        "{shown}"
    );
    assert_prints(
        path,
        "configuration show --json --config member.toml",
        "\"changes\": null",
    );

    // Two honest validators are f + 1, even where the median is a false number.
    let [first_liar, second_liar] = [0, 1].map(|offset| {
        let overrides = [
            ("next_change_number", 8 + offset),
            ("finalized_slot", u64::MAX),
        ];
        start_stale_endpoint(&runtime, healthy, &overrides)
    });
    let endpoints = [
        (2, &*first_liar),
        (3, &second_liar),
        (0, healthy),
        (1, &network.hosts[1].api_address),
    ];
    write_client_config(path, "member", &endpoints);
    assert_prints(path, propose, "wrote change-3.json");
}

#[test]
fn the_only_listed_validator_cannot_state_the_change_number_without_a_proof() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    let overrides = [("next_change_number", 9), ("finalized_slot", u64::MAX)];
    let liar = start_stale_endpoint(&runtime, healthy, &overrides);
    let propose = "configuration propose --suspend-member 0 --config member.toml";
    write_client_config(path, "member", &[(3, &liar)]);
    assert_inconclusive(path, propose, "change number is not confirmed");
    write_client_config(path, "member", &[(0, healthy)]);
    assert_prints(path, propose, "wrote change-1.json");
}

#[test]
fn one_of_two_validators_cannot_block_a_proposal() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    let overrides = [("next_change_number", 9), ("finalized_slot", u64::MAX)];
    let liar = start_stale_endpoint(&runtime, healthy, &overrides);
    write_client_config(path, "member", &[(3, &liar), (0, healthy)]);
    let propose = "configuration propose --suspend-member 0 --config member.toml";
    assert_prints(path, propose, "wrote change-1.json");
}

#[test]
fn the_schedule_of_an_earlier_slot_proves_no_change_number() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    let accept_line = "Accept: application/vnd.delmora.v1\r\n";
    let fetch_binary = |path: &str| wait_until(path, || fetch_body(healthy, path, accept_line));
    let schedule = fetch_binary(SCHEDULE_PATH);
    let slot = u64::from_be_bytes(*schedule.first_chunk().unwrap());
    let proof_path = format!("/v1/slots/{slot}/proof");
    let proof = fetch_binary(&proof_path);
    let bodies = HashMap::from([(SCHEDULE_PATH.to_owned(), schedule), (proof_path, proof)]);
    run_successfully(
        path,
        &approve_change(path, "first", "--suspend-member 1", 0..3),
    );

    let overrides = [("next_change_number", 1), ("finalized_slot", u64::MAX)];
    let (liar, _) = start_recording_endpoint(&runtime, healthy, &overrides, bodies);
    let honest = start_stale_endpoint(&runtime, healthy, &overrides[1..]);
    let propose = "configuration propose --suspend-member 0 --config member.toml";
    write_client_config(path, "member", &[(3, &liar), (0, &honest)]);
    assert_inconclusive(path, propose, "change number is not confirmed");
    write_client_config(path, "member", &[(3, &liar), (0, healthy)]);
    assert_prints(path, propose, "wrote change-2.json");
}

/// A window outlasts the command, so a record that waits for the median's proof is never sent.
#[test]
fn a_suspension_is_signed_at_once_for_each_stated_count() {
    let (network, _validators, directory) = start_network_with(1000, 64);
    network.hosts[0].wait_for_slot(2);
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    let endpoints = [1, 2].map(|number| {
        let overrides = [("next_change_number", number), ("finalized_slot", u64::MAX)];
        start_recording_endpoint(&runtime, healthy, &overrides, HashMap::new())
    });
    write_client_config(
        path,
        "member",
        &[(2, &endpoints[0].0), (3, &endpoints[1].0)],
    );
    let _command = BackgroundProcess::spawn_command(&mut build_command(path, SUSPEND));
    for (_, requests) in endpoints {
        wait_until("the endpoint receives a record", || {
            requests.try_iter().find(|path| path == RECORDS_PATH)
        });
    }
}

#[test]
fn an_approver_with_a_config_sees_the_configuration_that_a_proposal_omits() {
    let (network, _validators, directory) = start_network();
    let path = directory.path();
    let endpoints = [(0, network.hosts[0].api_address.as_str())];
    write_client_config(path, "member", &endpoints);
    approve_change(path, "size", "--max-block-bytes 1000000", 0..0);
    assert_prints(path, SUSPEND, "(configuration 1)");
    // This config has its own state directory.
    std::fs::copy(path.join("member-key.json"), path.join("approver-key.json")).unwrap();
    write_client_config(path, "approver", &endpoints);
    assert_prints(
        path,
        "configuration show size.json --config approver.toml",
        "configuration 1",
    );
}

#[test]
fn an_unknown_member_is_invalid_input_only_in_a_current_configuration() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    network.hosts[0].wait_for_slot(10);
    let stale = start_stale_endpoint(&runtime, healthy, &[]);
    let rows = "id,creditor_member,amount,currency\nA,77,5,EUR\n";
    std::fs::write(path.join("payments.csv"), rows).unwrap();
    for (address, timeout_s, expected) in [(stale.as_str(), 2, 3), (healthy, 60, 1)] {
        write_client_config(path, "member", &[(0, address)]);
        for command in ["submit", "status"] {
            let arguments = format!(
                "transfer {command} payments.csv --date 2020-01-06 --config member.toml --timeout {timeout_s}"
            );
            let output = build_command(path, &arguments).output().unwrap();
            assert_eq!(output.status.code(), Some(expected), "{output:?}");
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(message.contains("member 77 does not exist"), "{message}");
        }
    }
}

#[test]
fn present_values_are_printed_only_with_a_current_slot() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let healthy = network.hosts[0].api_address.as_str();
    write_client_config(path, "member", &[(0, healthy)]);
    approve_change(path, "change", "--suspend-member 0", 0..0);
    network.hosts[0].wait_for_slot(10);
    let stale = start_stale_endpoint(&runtime, healthy, &[]);
    assert_prints(path, SUSPEND, "(configuration 1)");
    std::fs::copy(path.join("member-key.json"), path.join("stale-key.json")).unwrap();
    write_client_config(path, "stale", &[(2, &stale), (3, &stale)]);
    for arguments in [
        "show change.json --genesis genesis.json",
        "show change.json --config stale.toml --timeout 2",
        "propose --suspend-member 0 --config stale.toml --timeout 2",
    ] {
        assert_prints(
            path,
            &format!("configuration {arguments}"),
            "Suspend member 0. It",
        );
    }
    let show = "configuration show change.json --config member.toml";
    assert_prints(path, show, "Suspend member 0 (now suspended");
}

/// The suspension gets its proof only after a minute.
#[test]
fn present_values_include_a_configuration_that_is_only_scheduled() {
    let (network, _validators, directory) = start_network_with(1000, 64);
    let path = directory.path();
    approve_change(path, "change", "--suspend-member 0", 0..0);
    let _command = BackgroundProcess::spawn_command(&mut build_command(path, SUSPEND));
    network.hosts[0].wait_for_text(CHANGES_PATH, "\"latest_configuration_number\":1");
    let shown = wait_until("the present values are printed", || {
        let shown = run_successfully(path, "configuration show change.json --config member.toml");
        shown.contains("(now ").then_some(shown)
    });
    assert!(shown.contains("Suspend member 0 (now suspended"), "{shown}");
}

#[test]
fn a_configuration_whose_successor_has_lost_its_proof_is_not_shown() {
    let (network, _validators, directory) = start_network();
    let (path, runtime) = (directory.path(), Runtime::new().unwrap());
    let overrides = [
        ("latest_configuration_number", 1),
        ("finalized_slot", u64::MAX),
    ];
    network.hosts[0].wait_for_slot(10);
    let endpoint = start_stale_endpoint(&runtime, &network.hosts[0].api_address, &overrides);
    write_client_config(path, "member", &[(0, &endpoint)]);
    for command in ["show", "propose --suspend-member 0"] {
        let arguments = format!("configuration {command} --config member.toml");
        assert_inconclusive(path, &arguments, "proofs end at configuration 0");
    }
}
