//! Networks that earlier releases wrote, with pending transfers and open slots, go through the upgrade
//! steps of `docs/configuration.md`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use delmora_banking::network::Network;
use delmora_types::{MemberId, TransferBody};
use nix::sys::signal::Signal;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};
use serde_json::Value;
use tempfile::TempDir;

use crate::operators::*;
use crate::support::*;

struct SampleNetwork {
    validators: Vec<BackgroundProcess>,
    api_addresses: [String; 4],
    directory: TempDir,
}

impl SampleNetwork {
    /// Starts this release on the sample, and waits until its pending transfers are final.
    fn start(sample: &str) -> Self {
        let (directory, first_port) = (create_test_directory(), find_free_ports());
        let (path, tarball) = (
            directory.path(),
            Path::new(env!("CARGO_MANIFEST_DIR")).join(sample),
        );
        assert!(
            Command::new("tar")
                .arg("-xzf")
                .arg(tarball)
                .current_dir(path)
                .status()
                .unwrap()
                .success()
        );
        let [peer_addresses, api_addresses] = [[0, 1, 2, 3], [4, 5, 6, 7]]
            .map(|offsets| offsets.map(|offset| format!("127.0.0.1:{}", first_port + offset)));
        let start_validator = |index: usize| {
            let mut config = format!(
                "genesis_file = 'genesis.json'\nkey_file = 'key-{index}.json'\ndata_dir = 'data-{index}'\nnetwork.listen = '{}'\napi.listen = '{}'\n",
                peer_addresses[index], api_addresses[index]
            );
            config.extend(
                peer_addresses.iter().enumerate().map(|(peer, address)| {
                    format!("network.peer_addresses.{peer} = '{address}'\n")
                }),
            );
            fs::write(path.join(format!("validator-{index}.toml")), config).unwrap();
            BackgroundProcess::spawn_command(&mut build_command(
                path,
                &format!("validator --config validator-{index}.toml --log-filter warn"),
            ))
        };
        let validators = (0..4).map(start_validator).collect();
        for address in &api_addresses {
            wait_for_response_text(address, "/readyz", "200 OK");
            wait_for_response_text(address, "/metrics", "delmora_api_pending_bytes 0\n");
        }
        write_client_config(
            path,
            "member",
            &Vec::from_iter(api_addresses.iter().map(String::as_str).enumerate()),
        );
        Self {
            validators,
            api_addresses,
            directory,
        }
    }

    fn switch_to_version_2(&self) {
        let path = self.directory.path();
        assert_prints(
            path,
            "configuration show --config member.toml",
            "protocol_version 1",
        );
        assert_fails_with(
            path,
            "configuration propose --suspend-member 1 --config member.toml",
            "only the change to version 2",
        );
        assert_prints(
            path,
            &approve_change(path, "upgrade", "--protocol-version 2", 0..3),
            "in force from slot",
        );
        for address in &self.api_addresses {
            wait_for_response_text(address, "/v1/configuration", "\"protocol_version\":2");
        }
    }

    fn switch_to_version_3(&self) {
        for address in &self.api_addresses {
            wait_for_version_reports(address, 3);
        }
        let path = self.directory.path();
        let submit = approve_change(path, "version-3", "--protocol-version 3", 0..3);
        assert_prints(path, &submit, "in force from slot");
        for address in &self.api_addresses {
            wait_for_response_text(address, "/v1/configuration", "\"protocol_version\":3");
        }
    }

    /// Restarts validator 3 with TLS, and writes `bank.toml`, whose certificate has only the role of member 0.
    fn restart_with_member_certificate(&mut self) {
        let path = self.directory.path();
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (parameters.distinguished_name).push(DnType::CommonName, "authority");
        let authority =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let mut parameters = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        let role = "urn:delmora:member:0".try_into().unwrap();
        parameters.subject_alt_names.push(SanType::URI(role));
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &authority).unwrap();
        for (name, pem) in [
            ("ca.pem", authority.pem()),
            ("leaf.pem", certificate.pem()),
            ("leaf-key.pem", key.serialize_pem()),
        ] {
            fs::write(path.join(name), pem).unwrap();
            fs::set_permissions(path.join(name), fs::Permissions::from_mode(0o600)).unwrap();
        }

        let files = "certificate_file = 'leaf.pem', key_file = 'leaf-key.pem'";
        let config = fs::read_to_string(path.join("validator-3.toml")).unwrap();
        let config = format!("{config}api.tls = {{ client_ca_file = 'ca.pem', {files} }}");
        fs::write(path.join("validator-3.toml"), config).unwrap();
        assert!(self.validators.pop().unwrap().stop_with(Signal::SIGTERM));
        let mut command = build_command(
            path,
            "validator --config validator-3.toml --log-filter warn",
        );
        (self.validators).push(BackgroundProcess::spawn_command(&mut command));
        let config = format!(
            "genesis_file = 'genesis.json'\nstate_directory = 'bank-state'\ntls = {{ ca_file = 'ca.pem', {files} }}\nendpoints = [{{ validator = 3, url = 'https://{}' }}]",
            self.api_addresses[3]
        );
        fs::write(path.join("bank.toml"), config).unwrap();
    }

    fn assert_applied_count(&self, expected_count: usize) {
        for address in &self.api_addresses {
            let metrics = fetch_response(address, "/metrics").unwrap();
            assert!(metrics.contains("delmora_archive_damaged_slots_total 0"));
        }
        let path = self.directory.path();
        run_successfully(path, "blocks --output export.jsonl --config member.toml");
        assert_prints(
            path,
            "verify export.jsonl --replay --genesis genesis.json",
            &format!(", {expected_count} applied transfers"),
        );
        assert_prints(
            path,
            "verify export.jsonl data-0 data-3 --genesis genesis.json",
            "all 3 agree",
        );
    }
}

#[test]
fn files_of_version_1_stay_paid_and_their_receipts_are_replaced() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    assert_fails_with(
        path,
        "verify --receipts receipts.jsonl --genesis genesis.json",
        "prove inclusion only",
    );
    network.switch_to_version_2();

    let now = jiff::Timestamp::now().to_string();
    for file in ["paid.csv", "pending.csv"] {
        for date in ["2020-01-01", &now] {
            assert_prints(
                path,
                &format!("transfer submit {file} --date {date} --config member.toml"),
                "already_finalized: 2",
            );
        }
    }
    assert_prints(
        path,
        "transfer status without-ids.csv --batch-id= --config member.toml",
        "finalized: 2",
    );
    assert_fails_with(
        path,
        "transfer submit without-ids.csv --batch-id payroll --date 2020-01-01 --config member.toml",
        "paid without a --batch-id",
    );
    assert_prints(
        path,
        "transfer status receipts.jsonl --receipts receipts.jsonl --config member.toml",
        "finalized: 2",
    );
    run_successfully(
        path,
        &add_new_id(
            "transfer submit --to 1 --amount 5000 --currency EUR --receipts receipts.jsonl --config member.toml",
        ),
    );
    assert_prints(
        path,
        "verify --receipts receipts.jsonl --genesis genesis.json",
        "valid receipts: 3",
    );
    assert_prints(path, "reconcile --config member.toml", "5733.00");
    network.assert_applied_count(7);
}

#[test]
fn statements_start_at_the_upgrade_and_reconcile_reads_earlier_blocks() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    let [statement, reconcile] =
        ["statement", "reconcile"].map(|name| format!("{name} --member 0 --config member.toml"));
    assert_fails_with(path, &statement, "this network runs protocol version 1");
    assert_prints(path, &reconcile, "0,EUR,6,73300,0,0");
    network.switch_to_version_2();
    run_successfully(
        path,
        &add_new_id("transfer submit --to 1 --amount 5 --currency EUR --config member.toml"),
    );
    let shown = run_successfully(path, "configuration show --json --config member.toml");
    let shown: Value = serde_json::from_str(&shown).unwrap();
    let first_slot = &shown["configuration"]["first_slot"];

    fs::remove_dir_all(path.join("member-state")).unwrap();
    let output = run_with_status(path, &format!("{statement} --output saved.jsonl"), true);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        stderr.contains(&format!("starts at slot {first_slot},")),
        "{stderr}"
    );
    let verify = "verify saved.jsonl --genesis genesis.json";
    assert_prints(path, verify, &format!("member 0, slots {first_slot} to"));
    assert_prints(path, verify, ": 1 transfers");
    for start in ["--from 1", "--from-time 2020-01-01"] {
        let expected = format!("statements begin at slot {first_slot}");
        assert_fails_with(path, &format!("{statement} {start}"), &expected);
    }
    assert_prints(path, &reconcile, "0,EUR,7,73800,0,0");
    assert_prints(
        path,
        &format!("{reconcile} --from {first_slot}"),
        "0,EUR,1,500,0,0",
    );

    // Protocol version 1 paid these rows, so no date may prove them unpaid.
    let now = jiff::Timestamp::now().to_string();
    for (date, expected) in [
        ("2020-01-01", ",not_paid_since_upgrade,"),
        (&now, ",not_covered,"),
    ] {
        let output = run_with_status(
            path,
            &format!("{verify} --unpaid paid.csv --member 0 --date {date}"),
            false,
        );
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert_eq!(stdout.matches(expected).count(), 2, "{output:?}");
    }
}

#[test]
fn a_row_from_before_the_switch_stays_open_until_its_stated_expiry() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let (path, start) = (network.directory.path(), jiff::Timestamp::now());
    let expiry_ms = start.as_millisecond() + 30 * 86_400_000;
    let text = format!("id,creditor_member,amount,currency,expires_at_ms\nX,1,5,EUR,{expiry_ms}\n");
    fs::write(path.join("distant.csv"), text).unwrap();
    network.switch_to_version_2();
    let format_command =
        |name, date| format!("transfer {name} distant.csv --date {date} --config member.toml");
    let expired_date = start - jiff::SignedDuration::from_hours(100);
    for (name, date) in [("submit", start), ("status", expired_date)] {
        let output = build_command(path, &format_command(name, date))
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        assert!(
            format!("{output:?}").contains("precedes the switch"),
            "{output:?}"
        );
    }
    run_successfully(path, &format_command("submit", jiff::Timestamp::now()));
}

#[test]
fn a_statement_starts_at_a_time_just_after_the_switch() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    network.switch_to_version_2();
    let statement = "statement --format csv --config member.toml";
    run_successfully(path, statement);
    let shown = run_successfully(path, "configuration show --json --config member.toml");
    let shown: Value = serde_json::from_str(&shown).unwrap();
    let first_slot = shown["configuration"]["first_slot"].as_u64().unwrap();
    let fetch_timestamp_ms = |slot| {
        let text =
            fetch_response(&network.api_addresses[0], &format!("/v1/blocks/{slot}")).unwrap();
        let (_, rest) = text.split_once("\"timestamp_ms\":").unwrap();
        (rest.split(|character: char| !character.is_ascii_digit()))
            .find_map(|digits| digits.parse::<i64>().ok())
    };
    let last_ms = (1..first_slot)
        .filter_map(fetch_timestamp_ms)
        .max()
        .unwrap();
    let format_command = |time_ms| {
        let time = jiff::Timestamp::from_millisecond(time_ms).unwrap();
        format!("{statement} --from-time {time}")
    };
    fs::remove_dir_all(path.join("member-state")).unwrap();
    run_successfully(path, &format_command(last_ms + 1));
    assert_fails_with(path, &format_command(last_ms), "statements begin at slot");
}

#[test]
fn a_statement_waits_for_the_proof_of_a_scheduled_switch() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    // This command ends only after the proof exists.
    let submit = approve_change(path, "upgrade", "--protocol-version 2", 0..3);
    let _submission = BackgroundProcess::spawn_command(&mut build_command(path, &submit));
    for address in &network.api_addresses {
        let expected = "\"latest_configuration_number\":1";
        wait_for_response_text(address, "/v1/configuration/changes", expected);
    }
    run_successfully(path, "statement --format csv --config member.toml");
}

/// A limit: `journal/bugs/kb299-waits-for-a-current-slot.md`.
#[test]
#[should_panic = "the chain is halted"]
fn a_statement_names_protocol_version_1_in_a_halt() {
    let mut network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    network.validators.truncate(2);
    assert_fails_with(
        network.directory.path(),
        "statement --timeout 5 --config member.toml",
        "this network runs protocol version 1",
    );
}

#[test]
fn a_member_certificate_reconciles_from_the_upgrade() {
    let mut network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    network.switch_to_version_2();
    network.restart_with_member_certificate();
    let path = network.directory.path();
    let submit =
        &add_new_id("transfer submit --to 1 --amount 5 --currency EUR --config member.toml");
    run_successfully(path, submit);
    let end = jiff::Timestamp::now();
    run_successfully(
        path,
        &format!("statement --member 0 --follow --to-time {end} --config bank.toml"),
    );

    let output = run_with_status(path, "reconcile --member 0 --config bank.toml", true);
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    for expected in ["0,EUR,1,500,0,0", "cannot read earlier transfers"] {
        assert!(text.contains(expected), "{text}");
    }
    assert_fails_with(
        path,
        "reconcile --member 0 --from 1 --config bank.toml",
        "403",
    );
    assert_fails_with(
        path,
        "verify --config bank.toml",
        "requires the role auditor",
    );
}

#[test]
fn signed_transfers_of_version_1_take_effect_once() {
    let network = SampleNetwork::start("../node/tests/samples/network-v1.tar.gz");
    let path = network.directory.path();
    let config = fs::read_to_string(path.join("member.toml")).unwrap();
    fs::write(
        path.join("member.toml"),
        config.replace("key_file", "# key_file"),
    )
    .unwrap();
    network.switch_to_version_2();
    network.switch_to_version_3();

    let body = format!(
        "{{\"transfers\":{}}}",
        fs::read_to_string(path.join("transfers.json")).unwrap()
    );
    for address in &network.api_addresses {
        let response = send_request(address, "POST /v1/transfers", &body).unwrap();
        let response: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        for index in 0..2 {
            let result = &response["results"][index];
            assert_eq!(result["status"], "finalized", "{result}");
            assert_eq!(result["receipt"]["execution"]["type"], "attestation");
        }
    }
    // The sample has one finalized and 100 pending transfers.
    network.assert_applied_count(101);
}

/// Release 0.2.0 wrote the sample: two payments around a change of `max_block_bytes`, whose proof file
/// every validator has.
#[test]
fn files_of_version_2_stay_valid_across_the_switch_to_version_3() {
    let network = SampleNetwork::start("tests/samples/payments-v2.tar.gz");
    let path = network.directory.path();
    for address in &network.api_addresses {
        wait_for_response_text(
            address,
            "/v1/configuration/proofs",
            "\"max_block_bytes\":3000000",
        );
    }
    network.switch_to_version_3();
    run_successfully(
        path,
        &add_new_id(
            "transfer submit --to 1 --amount 5 --currency EUR --receipts receipts.jsonl --config member.toml",
        ),
    );
    let verify = "verify --receipts receipts.jsonl --genesis genesis.json";
    assert_prints(path, verify, "valid receipts: 3");
    assert_prints(
        path,
        "transfer status receipts.jsonl --config member.toml",
        "finalized: 3",
    );
    run_successfully(
        path,
        "statement --from 1 --output statement.jsonl --config member.toml",
    );
    assert_prints(
        path,
        "verify statement.jsonl --genesis genesis.json",
        ": 3 transfers",
    );
    network.assert_applied_count(3);
}

#[test]
fn an_edited_batch_of_version_1_is_refused_without_a_record() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    let write_batch = |rows: &str| {
        let text = format!("creditor_member,amount,currency\n1,10,EUR\n{rows}");
        fs::write(path.join("batch.csv"), text).unwrap();
    };
    let submit = format!(
        "transfer submit batch.csv --batch-id salaries --date {} --config member.toml",
        jiff::Timestamp::now()
    );
    write_batch("1,20,EUR\n");
    assert_prints(path, &submit, "finalized: 2");
    // Release 0.1.0 wrote no record.
    fs::remove_dir_all(path.join("member-state")).unwrap();
    let submit_recorded = submit.replace("salaries", "recorded");
    assert_prints(path, &submit_recorded, "finalized: 2");
    network.switch_to_version_2();
    let assert_refusal = |arguments: &str, exit_status| {
        let output = build_command(path, arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(exit_status), "{stderr}");
        assert!(stderr.contains("an edited row"), "{stderr}");
    };
    // Until the record has the replaced row, the file may be an original whose other row is pending.
    for (paid_rows, exit_status) in [("", 3), ("1,20,EUR\n", 3), ("1,20,EUR\n", 1)] {
        write_batch("1,21,EUR\n");
        assert_refusal(&submit, exit_status);
        write_batch(paid_rows);
        assert_prints(path, &submit, "already_finalized");
    }
    assert_prints(path, &submit_recorded, "already_finalized: 2");
    write_batch("1,20,EUR\n1,30,EUR\n");
    assert_refusal(&submit, 3);
    assert_refusal(&submit_recorded, 3);
}

#[test]
fn a_new_batch_is_not_sent_without_the_proof_of_the_switch() {
    let mut network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    network.switch_to_version_2();
    let path = network.directory.path();
    for validator in network.validators.drain(..) {
        assert!(validator.stop_with(Signal::SIGTERM));
    }
    for index in 0..4 {
        fs::remove_dir_all(path.join(format!("data-{index}/configurations"))).unwrap();
        let arguments = format!("validator --config validator-{index}.toml --log-filter warn");
        let mut command = build_command(path, &arguments);
        (network.validators).push(BackgroundProcess::spawn_command(&mut command));
    }
    for address in &network.api_addresses {
        wait_for_response_text(address, "/readyz", "200 OK");
    }
    fs::remove_dir_all(path.join("member-state")).unwrap();
    fs::write(
        path.join("batch.csv"),
        "creditor_member,amount,currency\n1,10,EUR\n",
    )
    .unwrap();
    let submit = format!(
        "transfer submit batch.csv --batch-id salaries --date {} --config member.toml",
        jiff::Timestamp::now()
    );
    let output = build_command(path, &submit).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    assert!(stderr.contains("has left protocol version 1"), "{stderr}");
}

#[test]
fn submissions_wait_for_the_proof_of_the_switch() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let (path, date) = (network.directory.path(), jiff::Timestamp::now());
    std::thread::scope(|scope| {
        let switch = scope.spawn(|| network.switch_to_version_2());
        for index in (0..).take_while(|_| !switch.is_finished()) {
            let submit = format!(
                "transfer submit --id INV-{index}X --to 1 --amount 1 --currency EUR --date {date} --config member.toml"
            );
            assert_prints(path, &submit, ": finalized in slot");
        }
    });
}

#[test]
fn a_row_with_a_distant_expiry_is_rejected_only_if_it_is_unpaid() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let path = network.directory.path();
    let member = Network::from_config_file(&path.join("member.toml")).unwrap();
    let (key, network_id) = (
        &member.member_keys[0],
        member.get_configuration().get_network_id(),
    );
    let expires_at_ms = delmora_types::clock::get_unix_time_ms() + 30 * 86_400_000;
    let body = TransferBody {
        id: [1; 16],
        debtor_member: member.get_default_member().unwrap(),
        creditor_member: MemberId(1),
        amount_minor: 500,
        currency: "EUR".into(),
        expires_at_ms,
        ..TransferBody::default()
    };
    let transfer = body.sign(&network_id, &key.secret_key).unwrap();
    let request = serde_json::json!({"transfers": [transfer]}).to_string();
    wait_until("the transfer is finalized", || {
        send_request(&network.api_addresses[0], "POST /v1/transfers", &request)
            .filter(|response| response.contains("\"finalized\""))
    });
    network.switch_to_version_2();
    for (id_byte, amount, expected, exit_status) in [
        (1, 5, ": already_finalized", 0),
        (1, 6, ": conflict", 1),
        (2, 5, ": rejected", 1),
    ] {
        let id = uuid::Uuid::from_bytes([id_byte; 16]);
        let arguments = format!(
            "transfer submit --id {id} --to 1 --amount {amount} --currency EUR --expires-at-ms {expires_at_ms} --config member.toml"
        );
        let output = build_command(path, &arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected), "{arguments}: {text}");
        assert_eq!(output.status.code(), Some(exit_status), "{text}");
    }
}

#[test]
fn a_distant_expiry_confirms_a_row_only_in_protocol_version_1() {
    let network = SampleNetwork::start("tests/samples/payments-v1.tar.gz");
    let (path, date) = (network.directory.path(), jiff::Timestamp::now());
    let expiry_ms = date.as_millisecond() + 3_600_000;
    let old_date = date - jiff::SignedDuration::from_hours(96);
    let pay_row = |id: &str| {
        let text =
            format!("id,creditor_member,amount,currency,expires_at_ms\n{id},1,5,EUR,{expiry_ms}\n");
        fs::write(path.join(format!("{id}.csv")), text).unwrap();
        let submit = format!("transfer submit {id}.csv --date {date} --config member.toml");
        run_successfully(path, &submit);
    };
    pay_row("early");
    network.switch_to_version_2();
    pay_row("late");
    for (command, expected) in [
        ("transfer status early.csv", "finalized in slot"),
        ("transfer status late.csv", "paid_after_date"),
        ("transfer submit early.csv", "finalized in slot"),
        ("transfer submit late.csv", "paid_after_date"),
        ("reconcile --from 1 --compare early.csv", "missing: 0"),
        ("reconcile --from 1 --compare late.csv", "missing: 1"),
    ] {
        let arguments = format!("{command} --date {old_date} --config member.toml");
        let output = build_command(path, &arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected), "{command}: {text}");
    }
}
