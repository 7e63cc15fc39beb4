//! `delmora observer`, with real validators as its sources.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use delmora_client::{
    Client, ClientConfig, Endpoint, Error, Lookup, ProofVerifier, Sources, TlsConfig,
};
use delmora_core::message::{SyncContent, SyncRequest};
use delmora_storage::ProofStore;
use delmora_types::api::SubmitRequest;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::size_limits::MessageLimits;
use delmora_types::{
    MemberId, Parameters, SignatureSet, Slot, Transfer, TransferBody, ValidatorIndex,
};
use nix::sys::signal::Signal;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, SanType};
use serde_json::Value;
use strum::EnumCount;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use uuid::Uuid;

use crate::devnet::start_devnet;
use crate::local_network::{Host, LocalNetwork};
use crate::lying_source::{Lie, LyingSource};
use crate::operators::*;
use crate::support::*;

/// Writes `observer.toml` in the new subdirectory `name` of `parent`, which has the genesis.
fn create_observer(parent: &Path, name: &str, sources: &[&str], settings: &str) -> Host {
    let (directory, api_address) = (
        parent.join(name),
        format!("127.0.0.1:{}", find_free_ports()),
    );
    let urls = Vec::from_iter(sources.iter().map(|source| match source.contains("://") {
        true => source.to_string(),
        false => format!("http://{source}"),
    }));
    let config = format!(
        "name = '{name}'\ngenesis_file = '../genesis.json'\ndata_dir = 'data'\n\
         sources = {urls:?}\napi.listen = '{api_address}'\n{settings}"
    );
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("observer.toml"), config).unwrap();
    Host {
        directory,
        api_address,
    }
}

fn spawn_observer(host: &Host) -> BackgroundProcess {
    let mut command = build_command(&host.directory, "observer --config observer.toml");
    command.stderr(File::create(host.directory.join("log")).unwrap());
    BackgroundProcess::spawn_command(&mut command)
}

fn fetch_json(address: &str, path: &str) -> Option<Value> {
    let response = fetch_response(address, path)?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    (head.contains(" 200 ")).then(|| serde_json::from_str(body).unwrap())
}

fn sign_transfer(network: &LocalNetwork, id: Uuid, expires_at_ms: u64) -> Transfer {
    let body = TransferBody {
        id: id.into_bytes(),
        creditor_member: MemberId(1),
        amount_minor: 100,
        currency: "EUR".into(),
        expires_at_ms,
        ..TransferBody::default()
    };
    let (network_id, keys) = (network.keys.genesis.get_network_id(), &network.keys);
    body.sign(&network_id, &keys.member_keys[0].secret_key)
        .unwrap()
}

fn submit_transfer(address: &str, transfer: &Transfer) -> String {
    let transfers = vec![transfer.clone()];
    let body = serde_json::to_string(&SubmitRequest { transfers }).unwrap();
    send_request(address, "POST /v1/transfers", &body).unwrap()
}

fn create_permanent_id() -> Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
}

/// Pays `id` through validator 0, and returns the transfer.
fn pay_id(network: &LocalNetwork, id: Uuid) -> Transfer {
    let window_ms = (network.keys.genesis.get_parameters()).get_deduplication_window_ms();
    let validity_ms = window_ms * 3 / 4;
    let transfer = sign_transfer(network, id, get_unix_time_ms() + validity_ms);
    wait_until("the transfer is finalized", || {
        submit_transfer(&network.hosts[0].api_address, &transfer).find("\"status\":\"finalized\"")
    });
    transfer
}

/// Returns the status of a lookup of `id`, or `None` while the server is not ready.
fn look_up_status(host: &Host, id: Uuid) -> Option<String> {
    let result = fetch_json(&host.api_address, &format!("/v1/transfers/0/{id}"))?;
    Some(result["status"].as_str().unwrap().to_owned())
}

/// Waits until the paid `id` is `finalized` at `observer`, which must never call it `unknown`.
fn assert_found(observer: &Host, id: Uuid) {
    wait_until("the observer finds the transfer", || {
        let status = look_up_status(observer, id).filter(|status| status != "indeterminate")?;
        assert_eq!(status, "finalized");
        Some(())
    });
}

fn start_client(runtime: &Runtime, network: &LocalNetwork, config: ClientConfig) -> Client {
    let _context = runtime.enter();
    let verifier = ProofVerifier::new(network.keys.genesis.clone());
    Client::new(config, Arc::new(verifier)).unwrap()
}

fn build_reader_config(observer: &Host) -> ClientConfig {
    ClientConfig {
        observers: vec![format!("http://{}", observer.api_address)],
        ..ClientConfig::new(Vec::new())
    }
}

/// Asserts that `observer` proves that an attempt which was never submitted has expired.
fn assert_proves_expiry(network: &LocalNetwork, observer: &Host) {
    let runtime = Runtime::new().unwrap();
    let transfer = sign_transfer(network, create_permanent_id(), get_unix_time_ms() - 2000);
    let client = start_client(&runtime, network, build_reader_config(observer));
    let lookup = runtime.block_on(client.look_up_transfer(&transfer));
    assert!(matches!(lookup, Ok(Lookup::Expired { .. })), "{lookup:?}");
}

/// Stops `observer` once it has every block, and replays its archive against that of validator 0.
fn assert_archive_is_complete(network: &LocalNetwork, observer: &Host, process: BackgroundProcess) {
    observer.wait_until_ready();
    observer.wait_for_text("/metrics", "delmora_archive_missing_slots 0");
    let slot = observer.fetch_metric("delmora_finalized_slot");
    let fetch_chain_hash = |host: &Host| {
        let path = format!("/v1/blocks/{slot}");
        wait_until("the block is served", || {
            fetch_json(&host.api_address, &path)
        })["chain_hash"]
            .clone()
    };
    assert!(fetch_chain_hash(observer).is_string());
    assert_eq!(
        fetch_chain_hash(observer),
        fetch_chain_hash(&network.hosts[0])
    );
    assert!(process.stop_with(Signal::SIGTERM));
    let verify = "verify data --genesis ../genesis.json --replay";
    assert_prints(&observer.directory, verify, "slots 1 to");
}

#[test]
fn an_auditor_reads_a_devnet_from_its_observer_alone() {
    let directory = create_test_directory();
    let path = directory.path();
    let flags = "--members 3 --observers 1 --net-debit-cap EUR=100.00";
    let (process, devnet) = start_devnet(path, flags);
    let url = devnet["observers"][0]["api_url"].as_str().unwrap();
    let config = format!(
        "genesis_file = 'devnet/genesis.json'\nstate_directory = 'state'\nobservers = ['{url}']"
    );
    fs::write(path.join("auditor.toml"), config).unwrap();
    run_successfully(
        path,
        &add_new_id("transfer submit --to 1 --amount 7.00 --currency EUR"),
    );

    for command in ["positions", "reconcile", "reconcile --member 1"] {
        let arguments = format!("{command} --config auditor.toml");
        assert_prints(path, &arguments, "1,EUR,0,0,1,700,700,7.00");
    }
    for command in ["positions", "statement --member 1 --from 1"] {
        let file = format!("{}.jsonl", &command[..4]);
        run_successfully(
            path,
            &format!("{command} --output {file} --config auditor.toml"),
        );
        run_successfully(
            path,
            &format!("verify {file} --genesis devnet/genesis.json"),
        );
    }
    let address = url.trim_start_matches("http://");
    assert_eq!(
        fetch_json(address, "/v1/status").unwrap()["observer"]["name"],
        "observer-0"
    );

    assert!(process.stop_with(Signal::SIGTERM));
    assert!(!is_running(devnet["observers"][0]["pid"].as_u64().unwrap()));
    let (_process, resumed) = start_devnet(path, "");
    assert_eq!(resumed["observers"].as_array().unwrap().len(), 1);
    // The commands fall back to the validators.
    send_signal(
        resumed["observers"][0]["pid"].as_u64().unwrap(),
        Signal::SIGKILL,
    );
    assert_prints(path, "reconcile", "1,EUR,0,0,1,700,700,7.00");
}

/// KB891.
#[test]
fn an_observer_that_starts_in_a_halt_has_the_votes_of_the_whole_window() {
    let (network, validators, directory) = start_network_with(100, 64);
    network.hosts[0].wait_for_slot(24);
    (validators[2..].iter()).for_each(|validator| validator.send_signal(Signal::SIGKILL));
    // The last block is then older than the lag that an observer tolerates.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let source = &network.hosts[0];
    let observer = create_observer(directory.path(), "late", &[&source.api_address], "");
    let _process = spawn_observer(&observer);
    let slot = source.fetch_metric("delmora_finalized_slot") - 16;
    wait_until("the slot has the execution votes of a quorum", || {
        let proof = fetch_json(&observer.api_address, &format!("/v1/slots/{slot}/proof"))?;
        let execution = &proof["execution"];
        (execution["type"] == "votes" && execution["signatures"].as_array()?.len() >= 3)
            .then_some(())
    });
}

#[test]
fn an_observer_serves_permanent_proofs_and_refuses_submissions() {
    let (network, _validators, directory) = start_network_with(100, 64);
    let observer = create_observer(
        directory.path(),
        "first",
        &[&network.hosts[0].api_address],
        "",
    );
    let _process = spawn_observer(&observer);
    observer.wait_until_ready();
    for id in [(); 10].map(|()| Uuid::now_v7()) {
        pay_id(&network, id);
        assert_found(&observer, id);
    }
    let is_unknown = || (look_up_status(&observer, Uuid::now_v7())? == "unknown").then_some(());
    wait_until("an unused id is unknown", is_unknown);
    assert_proves_expiry(&network, &observer);
    wait_until("a new slot has the execution votes of a quorum", || {
        let slot = observer.fetch_metric("delmora_finalized_slot") - 2;
        let proof = fetch_json(&observer.api_address, &format!("/v1/slots/{slot}/proof"))?;
        let execution = &proof["execution"];
        (execution["type"] == "votes" && execution["signatures"].as_array()?.len() >= 3)
            .then_some(())
    });

    let transfer = sign_transfer(&network, Uuid::now_v7(), 0);
    let response = submit_transfer(&observer.api_address, &transfer);
    assert!(
        response.contains(" 503 ") && response.contains("read-only observer"),
        "{response}"
    );
    let runtime = Runtime::new().unwrap();
    let client = start_client(&runtime, &network, build_reader_config(&observer));
    let result = runtime.block_on(client.submit_transfer(transfer));
    assert!(matches!(result, Err(Error::Unsupported(_))), "{result:?}");

    // A client that also lists a validator submits there, and reads history from the observer.
    let proxy = LyingSource::start(&observer.api_address, 0);
    let config = ClientConfig {
        observers: vec![format!("http://{}", proxy.address)],
        ..ClientConfig::new(vec![Endpoint {
            validator: ValidatorIndex(0),
            url: format!("http://{}", network.hosts[0].api_address),
        }])
    };
    let client = start_client(&runtime, &network, config);
    runtime.block_on(async {
        let transfer = sign_transfer(&network, Uuid::now_v7(), 0);
        client.submit_transfer(transfer).await.unwrap();
        client
            .follow_blocks(Slot(1), None)
            .next_block()
            .await
            .unwrap();
    });
    assert!(proxy.has_served("/v1/blocks") && !proxy.has_served("/v1/transfers"));

    for path in ["/v1/sync", "/v1/attestations"] {
        let response = send_request(&observer.api_address, &format!("POST {path}"), "invalid");
        assert!(response.unwrap().contains(" 400 "), "{path}");
    }
}

#[test]
fn an_observer_whose_source_withholds_blocks_says_so_and_never_answers_unknown() {
    let (network, mut validators, directory) = start_network();
    let source = LyingSource::start(&network.hosts[0].api_address, 0);
    let observer = create_observer(directory.path(), "first", &[&source.address], "");
    let process = spawn_observer(&observer);
    let (old_id, new_id) = (Uuid::now_v7(), Uuid::now_v7());
    pay_id(&network, old_id);
    assert_found(&observer, old_id);

    source.set_withholding(true);
    pay_id(&network, new_id);
    assert_eq!(look_up_status(&observer, new_id).unwrap(), "indeterminate");
    observer.wait_for_text("/readyz", "the sources have slot");
    assert_eq!(observer.fetch_metric("delmora_ready"), 0);
    assert!(observer.fetch_metric("delmora_observer_lag_seconds") >= 4);
    assert_eq!(look_up_status(&observer, old_id).unwrap(), "finalized");
    source.set_withholding(false);
    assert_found(&observer, new_id);
    observer.wait_until_ready();

    // After a restart in a halt, the last slots have their proofs again.
    let last_id = Uuid::now_v7();
    pay_id(&network, last_id);
    assert_found(&observer, last_id);
    validators.truncate(2);
    observer.wait_for_text("/readyz", "no source proves a later slot");
    drop(process);
    let _process = spawn_observer(&observer);
    assert_found(&observer, last_id);
}

#[test]
fn observers_start_by_state_sync_and_survive_kills_and_lying_sources() {
    let (network, _validators, directory) = start_network_with(50, 16);
    let (path, validator) = (directory.path(), &network.hosts[0]);
    let create_ids = || [Uuid::now_v7(), create_permanent_id()];
    let mut ids = [create_ids(), create_ids()].concat();
    ids.iter().for_each(|id| drop(pay_id(&network, *id)));
    validator.wait_for_slot(validator.fetch_metric("delmora_finalized_slot") + 200);

    // Its only source tells each lie twice. It withholds blocks, which would replace the state and the ids.
    let source = LyingSource::start(&validator.api_address, 2);
    source.set_has_old_blocks(false);
    source.set_withholding(true);
    let first = create_observer(path, "first", &[&source.address], "max_replayed_slots = 0");
    let mut first_process = spawn_observer(&first);
    wait_until("a state is installed", || {
        first.read_log().find("skipping to a state")
    });
    source.set_withholding(false);
    first.wait_until_ready();
    source.set_has_old_blocks(true);
    ids.iter().for_each(|id| assert_found(&first, *id));
    assert_proves_expiry(&network, &first);
    first.wait_for_text("/metrics", "delmora_archive_missing_slots 0");
    // The stream can overtake range sync, which has a test of its own.
    wait_until("the source has told every other lie", || {
        let mut lies = source.list_told_lies();
        lies.retain(|lie| *lie != Lie::RangeCertificate);
        (lies.len() == Lie::COUNT - 1).then_some(())
    });

    // Its first source always lies, and its second is an observer.
    let liar = LyingSource::start(&validator.api_address, usize::MAX);
    let sources = [&*liar.address, &first.api_address];
    let second = create_observer(path, "second", &sources, "max_replayed_slots = 0");
    let mut second_process = spawn_observer(&second);
    for round in 0..6 {
        for id in create_ids() {
            pay_id(&network, id);
            ids.push(id);
        }
        drop(second_process);
        second_process = spawn_observer(&second);
        if round % 3 == 2 {
            drop(first_process);
            first_process = spawn_observer(&first);
        }
    }
    for observer in [&first, &second] {
        ids.iter().for_each(|id| assert_found(observer, *id));
    }
    assert!(!liar.list_told_lies().is_empty());
    assert_archive_is_complete(&network, &second, second_process);
    assert_archive_is_complete(&network, &first, first_process);
}

#[test]
fn an_observer_that_is_behind_needs_no_block_stream() {
    let (network, _validators, directory) = start_network();
    let source = LyingSource::start(&network.hosts[0].api_address, 2);
    source.stall_streams();
    network.hosts[0].wait_for_slot(20);
    let observer = create_observer(directory.path(), "first", &[&source.address], "");
    let process = spawn_observer(&observer);
    observer.wait_until_ready();
    observer.wait_for_slot(20);
    assert_eq!(source.list_told_lies(), [Lie::RangeCertificate]);
    assert_archive_is_complete(&network, &observer, process);
}

#[test]
fn an_observer_leaves_a_source_that_sends_history_slot_by_slot() {
    let (network, _validators, directory) = start_network_with(50, 16);
    network.hosts[0].wait_for_slot(200);
    let sources = [0, 1].map(|index| LyingSource::start(&network.hosts[index].api_address, 0));
    sources[0].truncate_replies();
    sources
        .iter()
        .for_each(|source| source.set_withholding(true));
    let addresses = [&*sources[0].address, &sources[1].address];
    let observer = create_observer(
        directory.path(),
        "first",
        &addresses,
        "max_replayed_slots = 0",
    );
    let _process = spawn_observer(&observer);
    wait_until("the observer has skipped slots", || {
        observer.read_log().find("skipping to a state")
    });
    observer.wait_for_slot(1);
    observer.wait_for_text("/metrics", "delmora_index_missing_slots 0");
    assert!(sources[1].has_served("/v1/sync"));
}

/// KB851. Three signatures are a quorum of the genesis, and the set grows to five.
#[test]
fn an_observer_verifies_with_the_set_of_its_own_chain_although_its_source_withholds_the_proof() {
    let (network, _validators, directory) = start_network();
    let (path, validator, port) = (directory.path(), &network.hosts[0], find_free_ports());
    let source = LyingSource::start(&validator.api_address, 0);
    source.withhold_proofs();
    source.set_max_signature_count(3);
    let observer = create_observer(path, "first", &[&source.address], "");
    let process = spawn_observer(&observer);
    observer.wait_until_ready();

    let [peer_address, api_address] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
    let entry = create_joining_validator(path, 4, &peer_address, &api_address);
    let _joining = spawn_joining_validator(path, 4);
    let operations = format!("--add-validator {entry}");
    run_successfully(path, &approve_change(path, "grow", &operations, 0..3));
    let slot = validator.fetch_metric("delmora_finalized_slot") + 20;
    validator.wait_for_slot(slot);
    source.set_max_signature_count(usize::MAX);
    observer.wait_for_slot(slot);
    assert_archive_is_complete(&network, &observer, process);

    // Release 0.5.0 built later proofs from such certificates, and then never started again.
    let open_store = || ProofStore::open(&observer.directory.join("data")).unwrap();
    let mut invalid = open_store().list_proofs(0, 1).remove(0);
    invalid.certificate.signatures = SignatureSet::default();
    fs::remove_dir_all(observer.directory.join("data/configurations")).unwrap();
    open_store().store_proof(1, &invalid).unwrap();
    let source = format!("http://{}", source.address);
    let config_path = observer.directory.join("observer.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let honest_source = format!("http://{}", validator.api_address);
    fs::write(config_path, config.replace(&source, &honest_source)).unwrap();
    let _process = spawn_observer(&observer);
    wait_until("the invalid proof is replaced", || {
        let stored = open_store().list_proofs(0, 1).pop()?;
        (stored.certificate.signatures.len() >= 3).then_some(())
    });
}

/// KB853.
#[test]
fn a_sync_reply_over_the_limit_of_a_peer_message_is_not_read() {
    let (network, _validators, _directory) = start_network();
    let (genesis, validator) = (&network.keys.genesis, &network.hosts[0]);
    let max_bytes = MessageLimits::from_configuration(genesis).max_sync_bytes;
    let source = LyingSource::start(&validator.api_address, 0);
    source.pad_replies(max_bytes);
    validator.wait_for_slot(1);
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let urls = [&source.address, &validator.api_address].map(|address| format!("http://{address}"));
    let sources = Sources::new(&urls, None, Arc::new(ProofVerifier::new(genesis.clone()))).unwrap();
    let request = SyncRequest {
        id: 0,
        content: SyncContent::ChainHash,
        last: Slot(1),
        slot_count: 1,
    };
    let reply = sources.fetch_sync_reply(borsh::to_vec(&request).unwrap(), |bytes| {
        Ok(Some(bytes.len()))
    });
    assert!(runtime.block_on(reply).unwrap().1 < max_bytes);
    assert!(source.has_served("/v1/sync"));
}

fn start_version_3_network(window_ms: u64) -> (LocalNetwork, Vec<BackgroundProcess>, TempDir) {
    let parameters = Parameters {
        slot_interval_ms: 100,
        window: 8,
        deduplication_window_ms: Some(window_ms),
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::with_version(3, 4, parameters, false);
    let directory = network.create_operator_directory();
    let validators = Vec::from_iter(network.hosts.iter().map(Host::spawn_validator));
    network.hosts.iter().for_each(Host::wait_until_ready);
    (network, validators, directory)
}

fn switch_to_version_4(network: &LocalNetwork, path: &Path) {
    wait_until("the peers report protocol version 4", || {
        let status = fetch_response(&network.hosts[0].api_address, "/v1/status")?;
        (status.matches("\"supported_protocol_version\":4").count() == 3).then_some(())
    });
    run_successfully(
        path,
        &approve_change(path, "switch", "--protocol-version 4", 0..4),
    );
}

/// KB405. No key list that the state sync fetches has the id.
#[test]
fn an_observer_that_skipped_a_post_dated_id_of_version_3_does_not_call_it_unknown() {
    let (network, _validators, directory) = start_version_3_network(4000);
    let (path, validator) = (directory.path(), &network.hosts[0]);
    let id =
        uuid::Builder::from_unix_timestamp_millis(get_unix_time_ms() + 600_000, &rand::random());
    let id = id.into_uuid();
    pay_id(&network, id);
    switch_to_version_4(&network, path);
    validator.wait_for_slot(validator.fetch_metric("delmora_finalized_slot") + 200);

    let source = LyingSource::start(&validator.api_address, 0);
    source.set_has_old_blocks(false);
    source.set_withholding(true);
    let observer = create_observer(path, "first", &[&source.address], "");
    let _process = spawn_observer(&observer);
    wait_until("the observer has skipped slots", || {
        observer.read_log().find("skipping to a state")
    });
    source.set_withholding(false);
    observer.wait_until_ready();
    let result = fetch_json(&observer.api_address, &format!("/v1/transfers/0/{id}")).unwrap();
    assert_eq!(result["status"], "indeterminate");
    assert!(
        !result["reason"].as_str().unwrap().contains("lags"),
        "{result}"
    );
}

#[test]
fn an_observer_follows_the_switch_to_version_4_and_a_disjoint_validator_set() {
    let (network, retiring, directory) = start_version_3_network(3_600_000);
    let (path, first_port) = (directory.path(), find_free_ports());
    let get_address = |offset: u16| format!("127.0.0.1:{}", first_port + offset);
    let sources = [&*network.hosts[0].api_address, &get_address(7)];
    let first = create_observer(path, "first", &sources, "");
    let first_process = spawn_observer(&first);
    let ids = [Uuid::now_v7(), Uuid::now_v7()];
    pay_id(&network, ids[0]);
    assert_found(&first, ids[0]);

    switch_to_version_4(&network, path);
    pay_id(&network, ids[1]);
    assert_found(&first, ids[1]);

    let mut operations = "--remove-validator 0 1 2 3 --add-validator".to_owned();
    let _joining = [4, 5, 6, 7].map(|index| {
        let entry =
            create_joining_validator(path, index, &get_address(index - 4), &get_address(index));
        operations += &format!(" {entry}");
        spawn_joining_validator(path, index)
    });
    write_client_config(path, "member", &[(0, sources[0]), (7, sources[1])]);
    run_successfully(path, &approve_change(path, "replace", &operations, 0..3));
    network.hosts[0].wait_for_text("/readyz", "may be stopped");
    drop(retiring);
    first.wait_for_text("/v1/configuration", "\"number\":2");
    first.wait_for_slot(first.fetch_metric("delmora_finalized_slot") + 100);

    // It skips both changes, and still serves their proofs and the old receipts.
    let second = create_observer(
        path,
        "second",
        &[&first.api_address],
        "max_replayed_slots = 0",
    );
    let _second_process = spawn_observer(&second);
    ids.iter().for_each(|id| assert_found(&second, *id));
    second.wait_until_ready();
    drop(first_process);
    let runtime = Runtime::new().unwrap();
    let client = start_client(&runtime, &network, build_reader_config(&second));
    assert_eq!(
        runtime
            .block_on(client.fetch_configuration())
            .unwrap()
            .get_number(),
        2
    );
}

/// Writes `ca.pem`, and `NAME.pem` and `NAME-key.pem` for each role and for `server`.
fn issue_certificates(directory: &Path) {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (parameters.distinguished_name).push(rcgen::DnType::CommonName, "authority");
    let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    fs::write(directory.join("ca.pem"), issuer.pem()).unwrap();
    for (name, role) in [
        ("server", "none"),
        ("auditor", "auditor"),
        ("member", "member:1"),
    ] {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let uri = format!("urn:delmora:{role}").try_into().unwrap();
        parameters.subject_alt_names.push(SanType::URI(uri));
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &issuer).unwrap();
        fs::write(directory.join(format!("{name}.pem")), certificate.pem()).unwrap();
        let key_file = directory.join(format!("{name}-key.pem"));
        fs::write(&key_file, key.serialize_pem()).unwrap();
        fs::set_permissions(
            key_file,
            std::os::unix::fs::PermissionsExt::from_mode(0o600),
        )
        .unwrap();
    }
}

#[test]
fn an_observer_enforces_roles_and_needs_an_auditor_certificate() {
    let (network, _validators, directory) = start_network();
    let path = directory.path();
    issue_certificates(path);
    let server_tls = "api.tls = { certificate_file = '../server.pem', key_file = '../server-key.pem', client_ca_file = '../ca.pem' }";
    let first = create_observer(path, "first", &[&network.hosts[0].api_address], server_tls);
    let (_process, url) = (
        spawn_observer(&first),
        format!("https://{}", first.api_address),
    );
    let [(auditor, _auditor_process), (member, _member_process)] = ["auditor", "member"].map(|name| {
        let settings = format!(
            "source_tls = {{ ca_file = '../ca.pem', certificate_file = '../{name}.pem', key_file = '../{name}-key.pem' }}"
        );
        let host = create_observer(path, name, &[&url], &settings);
        let process = spawn_observer(&host);
        (host, process)
    });
    auditor.wait_until_ready();
    member.wait_for_text("/readyz", "HTTP 403");
    assert_eq!(member.fetch_metric("delmora_finalized_slot"), 0);

    let (runtime, id) = (Runtime::new().unwrap(), Uuid::now_v7());
    let config = ClientConfig {
        observers: vec![url],
        tls: Some(TlsConfig {
            ca_file: path.join("ca.pem"),
            certificate_file: path.join("member.pem"),
            key_file: path.join("member-key.pem"),
        }),
        ..ClientConfig::new(Vec::new())
    };
    let (client, transfer) = (
        start_client(&runtime, &network, config.clone()),
        pay_id(&network, id),
    );
    let sources = delmora_client::Sources::new(
        &config.observers,
        config.tls,
        Arc::new(ProofVerifier::new(network.keys.genesis.clone())),
    )
    .unwrap();
    runtime.block_on(async {
        let mut own_statement = client.follow_statement(MemberId(1), Slot(1), None);
        own_statement.next_part().await.unwrap();
        let refusals = [
            client.follow_blocks(Slot(1), None).next_block().await.err(),
            client.look_up_transfer(&transfer).await.err(),
            sources
                .fetch_sync_reply(Vec::new(), |_| Ok(Some(())))
                .await
                .err(),
            sources
                .fetch_attestations(&delmora_types::Assertion::Absences(Vec::new()))
                .await
                .err(),
        ];
        for refusal in refusals {
            assert!(
                matches!(refusal, Some(Error::Unauthorized { .. })),
                "{refusal:?}"
            );
        }
    });
}

#[test]
fn an_invalid_observer_config_is_refused_with_its_cause() {
    let network = LocalNetwork::create(1, Parameters::new(get_unix_time_ms()), false);
    let directory = network.create_operator_directory();
    let observer = create_observer(directory.path(), "first", &["127.0.0.1:1"], "");
    let valid = fs::read_to_string(observer.directory.join("observer.toml")).unwrap();
    let validator_data = format!("{:?}", network.hosts[0].directory.join("data"));
    for (old, new, expected) in [
        ("[\"http://127.0.0.1:1\"]", "[]", "sources is empty"),
        ("http://", "", "must start with http://"),
        ("http://", "https://", "tls is not configured"),
        (
            "name = 'first'",
            "key_file = 'key.json'",
            "unknown field `key_file`",
        ),
        ("'data'", &validator_data, "belongs to a validator"),
        ("'127.0.0.1:", "'0.0.0.0:", "api.tls is required"),
    ] {
        fs::write(
            observer.directory.join("invalid.toml"),
            valid.replace(old, new),
        )
        .unwrap();
        assert_fails_with(
            &observer.directory,
            "observer --config invalid.toml",
            expected,
        );
    }
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/observer.toml");
    let text = fs::read_to_string(example).unwrap();
    let uncomment = |line: &str| {
        line.strip_prefix('#')
            .filter(|rest| !rest.starts_with(' '))
            .unwrap_or(line)
            .to_owned()
            + "\n"
    };
    let path = observer.directory.join("example.toml");
    fs::write(&path, String::from_iter(text.lines().map(uncomment))).unwrap();
    assert!(
        delmora_node::ObserverConfig::load(&path)
            .unwrap()
            .cold_store
            .is_some()
    );
}
