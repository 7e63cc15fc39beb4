//! Planned changes of keys, while payments continue and a validator loses its disk.

use std::fs;
use std::time::{Duration, Instant};

use delmora_client::{Client, Resolution, generate_transfer_id, sign_transfer};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Parameters, SecretKey, TransferBody};
use nix::sys::signal::Signal;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use crate::configuration::{PAY, assert_key_is_refused, start_client};
use crate::hardware_keys::{TOKEN_OPTIONS, create_token, run_with_token};
use crate::local_network::{Host, LocalNetwork};
use crate::operators::*;
use crate::support::*;

/// Over a deduplication window, so an empty validator needs a state sync.
const STATE_SYNC_SLOT: u64 = 230;

/// Submits a transfer of member 0 every 10 ms.
struct Payer(oneshot::Sender<()>, JoinHandle<Vec<Duration>>);

impl Payer {
    fn start_payments(runtime: &Runtime, client: &Client, secret_key: SecretKey) -> Self {
        let (client, (stop_sender, mut stop_receiver)) = (client.clone(), oneshot::channel());
        let task = runtime.spawn(async move {
            let mut payments = JoinSet::new();
            while stop_receiver.try_recv().is_err() {
                let body = TransferBody {
                    id: generate_transfer_id(),
                    amount_minor: 1,
                    currency: "EUR".into(),
                    ..TransferBody::default()
                };
                let transfer = sign_transfer(body, client.get_genesis(), &secret_key).unwrap();
                let (client, started_at) = (client.clone(), Instant::now());
                payments.spawn(async move {
                    let result = client.submit_transfer(transfer).await;
                    assert!(matches!(result, Ok(Resolution::Finalized(_))), "{result:?}");
                    started_at.elapsed()
                });
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            payments.join_all().await
        });
        Self(stop_sender, task)
    }

    /// Requires that every transfer is finalized.
    fn finish_payments(self, runtime: &Runtime) {
        self.0.send(()).unwrap();
        let latencies = runtime.block_on(self.1).unwrap();
        let maximum = latencies.iter().max().expect("a transfer was submitted");
        println!("{} transfers; maximum latency {maximum:?}", latencies.len());
    }
}

fn start_validators() -> (LocalNetwork, Vec<BackgroundProcess>) {
    let parameters = Parameters {
        slot_interval_ms: 100,
        window: 8,
        deduplication_window_ms: Some(20_000),
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::create(4, parameters, false);
    let validators = network.hosts.iter().map(Host::spawn_validator).collect();
    network.hosts.iter().for_each(Host::wait_until_ready);
    (network, validators)
}

/// Validator 3 loses its disk and returns by a state sync. Validator 2 then stops, so the quorum needs it.
fn depend_on_state_sync(network: &LocalNetwork, validators: &mut Vec<BackgroundProcess>) {
    let host = &network.hosts[3];
    drop(validators.pop());
    fs::remove_dir_all(host.directory.join("data")).unwrap();
    network.hosts[0].wait_for_slot(STATE_SYNC_SLOT);
    validators.push(host.spawn_validator());
    host.wait_until_ready();
    assert_eq!(
        host.fetch_metric("delmora_core_events_total{event=\"state_installed\"}"),
        1
    );
    drop(validators.remove(2));
}

fn replay_archive(network: &LocalNetwork, mut validators: Vec<BackgroundProcess>) {
    assert!(validators.remove(0).stop_with(Signal::SIGTERM));
    run_successfully(
        &network.hosts[0].directory,
        "verify data --genesis genesis.json --replay",
    );
}

#[test]
fn a_planned_change_of_a_member_key_fails_no_payment() {
    let (network, mut validators) = start_validators();
    let (directory, runtime) = (network.create_operator_directory(), Runtime::new().unwrap());
    let (path, old_key) = (directory.path(), &network.keys.member_keys[0].secret_key);
    let client = start_client(&runtime, path);
    let old_payer = Payer::start_payments(&runtime, &client, old_key.clone());
    run_successfully(path, "keygen member --id 0 --key-file new-key.json");
    write_client_config(path, "new", &[(0, &network.hosts[0].api_address)]);
    let retire = "configuration retire-key --member 0 --config";
    assert_fails_with(path, &format!("{retire} new.toml"), "is not the newest key");

    let submit = approve_change(
        path,
        "rotate",
        "--rotate-member-key exchange/members/0.json",
        0..3,
    );
    assert_prints(path, &submit, "(configuration 1)");
    let new_key = SecretKey::load(&path.join("new-key.json")).unwrap();
    let new_payer = Payer::start_payments(&runtime, &client, new_key);
    for name in ["member", "new"] {
        run_successfully(path, &add_new_id(&format!("{PAY} {name}.toml")));
    }
    let previous = format!("previous key {} still valid", old_key.get_public_key());
    assert_prints(path, "configuration show --config new.toml", &previous);
    assert_fails_with(
        path,
        &format!("{retire} member.toml"),
        "is not the newest key",
    );
    depend_on_state_sync(&network, &mut validators);
    network.hosts[0].wait_for_new_blocks();
    old_payer.finish_payments(&runtime);

    for _ in 0..2 {
        assert_prints(path, &format!("{retire} new.toml"), "(configuration 2)");
    }
    assert_key_is_refused(path, "key_file is not the key of member 0");
    new_payer.finish_payments(&runtime);
    run_successfully(
        path,
        "verify --receipts receipts.jsonl --genesis genesis.json",
    );
    replay_archive(&network, validators);
}

#[test]
fn governance_keys_replace_voting_keys_in_approvals_and_one_is_in_a_token() {
    let (network, mut validators) = start_validators();
    let (directory, runtime) = (network.create_operator_directory(), Runtime::new().unwrap());
    let (path, member_key) = (directory.path(), &network.keys.member_keys[0].secret_key);
    let payer = Payer::start_payments(&runtime, &start_client(&runtime, path), member_key.clone());
    create_token(path);
    let token_options = format!("--key-label approvals {TOKEN_OPTIONS}");
    let entries = [(0, &*token_options), (1, "")].map(|(index, options)| {
        let keygen = format!("keygen governance --validator-key-file key-{index}.json --key-file governance-{index}.json {options}");
        let output = run_with_token(path, &keygen, 0, "public_key ");
        format!("exchange/governance-keys/{}.json", output.split_whitespace().nth(1).unwrap())
    });
    assert!(
        !fs::read_to_string(path.join("governance-0.json"))
            .unwrap()
            .contains("secret_key")
    );

    // Neither an entry nor a proposal can attach a governance key to another validator.
    let [first_key, third_key] = [0, 2].map(|index| {
        network.keys.validator_keys[index]
            .get_public_key()
            .to_string()
    });
    let write_forgery = |name: &str| {
        let text = fs::read_to_string(path.join(name)).unwrap();
        fs::write(
            path.join("forged.json"),
            text.replace(&first_key, &third_key),
        )
        .unwrap();
    };
    write_forgery(&entries[0]);
    assert_fails_with(
        path,
        "configuration propose --set-governance-key forged.json --config member.toml",
        "not signed by",
    );
    let submit = approve_change(
        path,
        "keys",
        &format!("--set-governance-key {}", entries.join(" ")),
        0..3,
    );
    write_forgery("keys.json");
    assert_fails_with(
        path,
        "configuration show forged.json --genesis genesis.json",
        "not signed by",
    );
    for _ in 0..2 {
        assert_prints(path, &submit, "(configuration 1)");
    }
    assert_prints(
        path,
        "configuration show --config member.toml",
        ", governance key ",
    );
    depend_on_state_sync(&network, &mut validators);

    let propose =
        "configuration propose --suspend-member 1 --output next.json --config member.toml";
    let description = run_successfully(path, propose);
    let hash = (description
        .lines()
        .find_map(|line| line.strip_prefix("change_hash ")))
    .unwrap();
    for (key_file, status, expected) in [
        (
            "key-0",
            1,
            "validator 0 approves only with its governance key",
        ),
        ("governance-0", 0, "validator 0 approved"),
        ("governance-1", 0, "validator 1 approved"),
        ("key-2", 0, "validator 2 approved"),
    ] {
        let approve = format!(
            "configuration approve next.json --genesis genesis.json --key-file {key_file}.json --change-hash {hash}"
        );
        run_with_token(path, &approve, status, expected);
    }
    let approvals = "next.approval-0.json next.approval-1.json next.approval-2.json";
    assert_prints(
        path,
        &format!("configuration submit next.json {approvals} --config member.toml"),
        "(configuration 2)",
    );
    payer.finish_payments(&runtime);
    replay_archive(&network, validators);
}
