//! The procedures of `docs/ceremony.md` and `docs/operations.md`, run by four operators and two banks.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use delmora_types::Genesis;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

const VALIDATOR_COUNT: u16 = 4;
const BANK_FLAG: &str = "--config bank.toml";

/// A network whose keys come from the ceremony and whose configs come from `deploy/validator.toml`.
struct Network {
    root: TempDir,
    first_port: u16,
}

impl Network {
    fn create() -> Self {
        let network = Self {
            root: create_test_directory(),
            first_port: find_free_ports(),
        };
        network.run_ceremony();
        network.write_configs();
        network
    }

    fn get_directory(&self, name: impl std::fmt::Display) -> PathBuf {
        let path = self.root.path().join(name.to_string());
        fs::create_dir_all(&path).unwrap();
        path
    }

    fn get_api_port(&self, index: u16) -> u16 {
        self.first_port + VALIDATOR_COUNT + index
    }

    fn run_ceremony(&self) {
        let run_step = |directory: &Path, step: &str| {
            run_successfully(directory, &format!("{step} --exchange-dir ../exchange"))
        };
        let run_at_operators = |step: &str| -> Vec<_> {
            (0..VALIDATOR_COUNT)
                .map(|index| run_step(&self.get_directory(index), step))
                .collect()
        };
        let bank = self.get_directory("bank");
        for id in 0..2 {
            run_step(
                &bank,
                &format!("keygen member --id {id} --key-file {id}.json"),
            );
        }
        for index in 0..VALIDATOR_COUNT {
            let port = self.first_port + index;
            let keygen = format!("keygen validator --region r{index} --address 127.0.0.1:{port}");
            run_step(&self.get_directory(index), &keygen);
        }
        let roster = "genesis roster --genesis-time 2026-01-15T09:00:00+01:00 --slot-interval-ms 100 --window 16";
        run_step(&bank, roster);
        run_at_operators("genesis deal");
        let observe = "genesis finish --observer --exchange-dir ../exchange";
        assert_fails_with(&bank, observe, "validators [0, 1, 2, 3]");
        let mut outputs = run_at_operators("genesis confirm");
        outputs.extend(run_at_operators("genesis finish"));
        // KB870.
        let stderr = String::from_utf8(run_with_status(&bank, observe, true).stderr).unwrap();
        assert!(
            stderr.contains("settlement_agent none\n") && stderr.contains("\"window\":16"),
            "{stderr}"
        );
        outputs.push(run_successfully(&bank, observe));

        let genesis = Genesis::load(bank.join("genesis.json")).unwrap();
        assert_eq!(genesis.get_parameters().genesis_time_ms, 1_768_464_000_000);
        // KB692.
        assert!(genesis.get_parameters().salts_agent_records);
        for output in outputs {
            assert_eq!(output, format!("network_id {}\n", genesis.get_network_id()));
        }
    }

    fn write_configs(&self) {
        let template_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/validator.toml");
        let template = fs::read_to_string(template_path).unwrap();
        let mut bank_config = "genesis_file = 'genesis.json'\nkey_file = '0.json'\n".to_owned();
        let mut addresses = Vec::new();
        for index in 0..VALIDATOR_COUNT {
            let api_address = format!("127.0.0.1:{}", self.get_api_port(index));
            let config = template
                .replace("/etc/delmora/", "")
                .replace("/var/lib/delmora", "data")
                .replace(
                    "0.0.0.0:7000",
                    &format!("127.0.0.1:{}", self.first_port + index),
                )
                .replace("127.0.0.1:8000", &api_address);
            fs::write(self.get_directory(index).join("validator.toml"), config).unwrap();
            run_successfully(&self.get_directory(index), "init --config validator.toml");
            let url = format!("http://{api_address}");
            bank_config += &format!("[[endpoints]]\nvalidator = {index}\nurl = '{url}'\n");
            addresses.push(json!({"api_url": url}));
        }
        let bank = self.get_directory("bank");
        fs::write(bank.join("bank.toml"), bank_config).unwrap();
        let members = ["0.json", "1.json"].map(|name| {
            let key: Value = serde_json::from_slice(&fs::read(bank.join(name)).unwrap()).unwrap();
            json!({"id": key["id"], "secret_key": key["secret_key"]})
        });
        for (name, content) in [
            ("members.json", json!({"version": 1, "members": members})),
            (
                "addresses.json",
                json!({"version": 1, "validators": addresses}),
            ),
        ] {
            fs::write(bank.join(name), content.to_string()).unwrap();
        }
    }

    fn start_validator(&self, index: u16) -> BackgroundProcess {
        let directory = self.get_directory(index);
        BackgroundProcess::spawn_command(&mut build_command(
            &directory,
            "validator --config validator.toml",
        ))
    }

    fn start_validators(&self) -> Vec<BackgroundProcess> {
        let validators = (0..VALIDATOR_COUNT)
            .map(|index| self.start_validator(index))
            .collect();
        (0..VALIDATOR_COUNT).for_each(|index| self.wait_until_ready(index));
        validators
    }

    /// Returns the whole HTTP response, or `None` if the validator is not listening.
    fn fetch_response(&self, index: u16, path: &str) -> Option<String> {
        fetch_response(&format!("127.0.0.1:{}", self.get_api_port(index)), path)
    }

    fn wait_until_ready(&self, index: u16) {
        wait_until(&format!("validator {index} is ready"), || {
            self.fetch_response(index, "/readyz")
                .filter(|response| response.starts_with("HTTP/1.0 200"))
        });
    }

    fn get_status_field(&self, index: u16, name: &str) -> u64 {
        let response = self.fetch_response(index, "/v1/status").unwrap();
        let status: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        status[name].as_u64().unwrap()
    }

    fn wait_for_slots(&self, index: u16, slot_count: u64) {
        let slot = self.get_status_field(index, "finalized_slot") + slot_count;
        wait_until(&format!("validator {index} finalizes slot {slot}"), || {
            (self.get_status_field(index, "finalized_slot") >= slot).then_some(())
        });
    }

    /// Returns the number of applied transfers, according to `delmora reconcile`.
    fn count_transfers(&self) -> u64 {
        let positions = run_successfully(
            &self.get_directory("bank"),
            &format!("reconcile {BANK_FLAG}"),
        );
        let parse_sent_count = |row: &str| row.split(',').nth(2).unwrap().parse::<u64>().unwrap();
        positions.lines().skip(1).map(parse_sent_count).sum()
    }
}

#[test]
fn rolling_restart_under_load_fails_no_transfer() {
    let network = Network::create();
    let bank = network.get_directory("bank");
    let mut validators = network.start_validators();
    // Loads run back to back until the last restart, however slow the machine is.
    let mut offered_count = 0;
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            wait_until("the load has begun", || {
                (network.count_transfers() > 0).then_some(())
            });
            for index in 0..VALIDATOR_COUNT {
                assert!(validators.remove(0).stop_with(Signal::SIGTERM));
                validators.push(network.start_validator(index));
                network.wait_until_ready(index);
                assert_eq!(network.get_status_field(index, "signing_floor"), 0);
                network.wait_for_slots(index, 5);
            }
        });
        while !restarts.is_finished() {
            let figures = run_for_json(&bank, "load --dir . --rate 1000 --warmup 0 --duration 8");
            assert_eq!(figures["unfinished_transfers"], 0);
            offered_count += figures["offered_transfers"].as_u64().unwrap();
        }
    });
    assert!(offered_count > 7000);
    assert_eq!(network.count_transfers(), offered_count);
    for validator in validators {
        assert!(validator.stop_with(Signal::SIGTERM));
    }
    let verify = "verify ../0/data ../1/data ../2/data ../3/data --replay";
    assert!(run_successfully(&bank, &format!("{verify} {BANK_FLAG}")).contains("all 4 agree"));
}

#[test]
fn restored_backup_rejoins_above_a_floor_and_a_file_is_paid_once() {
    let network = Network::create();
    let (bank, operator) = (network.get_directory("bank"), network.get_directory(0));
    let mut validators = network.start_validators();
    assert_fails_with(
        &operator,
        "validator --config validator.toml",
        "in use by another process",
    );
    assert!(validators.remove(0).stop_with(Signal::SIGTERM));
    let copy = Command::new("cp")
        .args(["-a", "data", "backup"])
        .current_dir(&operator)
        .status();
    assert!(copy.unwrap().success());

    let validator = network.start_validator(0);
    network.wait_until_ready(0);
    fs::write(
        bank.join("payments.csv"),
        "id;creditor_member;amount;currency\r\nA;1;12,50;EUR\r\nB;1;3;JPY\r\n",
    )
    .unwrap();
    let date = jiff::Timestamp::now();
    let submit = format!("transfer submit payments.csv --date {date} {BANK_FLAG}");
    assert_eq!(run_successfully(&bank, &submit), "finalized: 2\n");
    network.wait_for_slots(0, 10);
    assert!(validator.stop_with(Signal::SIGTERM));

    run_successfully(&operator, "verify backup --genesis genesis.json");
    fs::remove_dir_all(operator.join("data")).unwrap();
    fs::rename(operator.join("backup"), operator.join("data")).unwrap();
    let _restored = network.start_validator(0);
    network.wait_until_ready(0);
    assert!(network.get_status_field(0, "signing_floor") > 0);

    // The quorum now needs the restored validator.
    assert!(validators.remove(0).stop_with(Signal::SIGTERM));
    network.wait_for_slots(0, 10);
    assert_eq!(run_successfully(&bank, &submit), "already_finalized: 2\n");
    let compare = format!("reconcile --compare payments.csv {BANK_FLAG}");
    assert_eq!(run_successfully(&bank, &compare).lines().count(), 1);
    assert_eq!(network.count_transfers(), 2);
}

#[test]
fn verify_distinguishes_another_chain_from_an_outage() {
    let network = Network::create();
    let bank = network.get_directory("bank");
    let assert_output = |arguments: &str, exit_status: i32, expected: &str| {
        let mut command = build_command(&bank, &format!("{arguments} {BANK_FLAG}"));
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(exit_status) && text.contains(expected),
            "delmora {arguments}: {}\n{text}",
            output.status
        );
    };
    let save_files = |prefix: &str| {
        for command in ["statement", "blocks"] {
            assert_output(
                &format!("{command} --output {prefix}-{command}.jsonl"),
                0,
                "",
            );
            assert_output(&format!("verify {prefix}-{command}.jsonl"), 0, "verified");
        }
    };
    let stop_validators = |validators: Vec<BackgroundProcess>| {
        for validator in validators {
            assert!(validator.stop_with(Signal::SIGTERM));
        }
    };
    let rows = "id,creditor_member,amount,currency,date\nA,1,5,EUR,2026-01-16\n";
    fs::write(bank.join("rows.csv"), rows).unwrap();
    let validators = network.start_validators();
    network.wait_for_slots(0, 20);
    save_files("first");
    stop_validators(validators);

    // A boot deletes the runtime records, which would prevent these false first starts.
    let genesis = Genesis::load(bank.join("genesis.json")).unwrap();
    for validator in genesis.get_validators() {
        remove_runtime_record(&genesis, &validator.public_key);
    }
    for index in 0..VALIDATOR_COUNT {
        let operator = network.get_directory(index);
        fs::remove_dir_all(operator.join("data")).unwrap();
        fs::remove_file(operator.join("validator-key.json.signed")).unwrap();
        run_successfully(&operator, "init --config validator.toml");
    }
    let mut validators = network.start_validators();
    network.wait_for_slots(0, 20);
    save_files("second");
    assert_output("verify first-statement.jsonl --unpaid rows.csv", 1, "VOID");
    assert_output("verify first-statement.jsonl", 1, "VOID");
    assert_output("verify first-blocks.jsonl", 1, "VOID");
    let unpaid = "verify second-statement.jsonl --unpaid rows.csv";
    assert_output(unpaid, 1, ",not_paid_yet,");

    stop_validators(validators.split_off(2));
    assert_output("verify", 3, "unreachable");
    assert_output(&format!("{unpaid} --timeout 1"), 3, "no verifiable answer");
    stop_validators(validators);
    assert_output(&format!("{unpaid} --timeout 1"), 3, "--genesis");
    assert_output("verify second-blocks.jsonl --timeout 1", 3, "--genesis");
    assert_output("verify second-statement.jsonl rows.csv", 1, "rows.csv");
}
