//! A network of four validators, each on its own thread and loopback address.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use delmora_client::{
    Client, ClientConfig, Endpoint, ProofVerifier, Resolution, generate_transfer_id,
};
use delmora_node::{
    Config, OperatorRequest, Resume, Validator, initialize_data_directory,
    list_runtime_record_paths, send_operator_request,
};
use delmora_storage::LedgerOptions;
use delmora_types::api::Status;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{
    Configuration, MemberId, Parameters, Slot, Transfer, TransferBody, ValidatorIndex,
};
use tempfile::TempDir;
use tokio::sync::oneshot;

pub const VALIDATOR_COUNT: usize = 4;
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

struct RunningValidator {
    api_address: SocketAddr,
    shutdown: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

pub struct Cluster {
    pub directory: TempDir,
    pub configs: Vec<Config>,
    pub network: DealtNetwork,
    ledger_defaults: LedgerOptions,
    validators: [Option<RunningValidator>; VALIDATOR_COUNT],
    has_started: [bool; VALIDATOR_COUNT],
    http: reqwest::Client,
    pub sample_lock: Option<fs::File>,
}

/// Returns a free port on a random loopback address, which no other test will take.
fn reserve_address() -> SocketAddr {
    let ip = Ipv4Addr::new(
        127,
        rand::random_range(64..128),
        rand::random(),
        rand::random_range(1..255),
    );
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

/// Polls `check` until it succeeds, and panics with its last error after [`WAIT_TIMEOUT`].
pub async fn wait_until(mut check: impl AsyncFnMut() -> Result<(), String>) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while let Err(error) = check().await {
        assert!(Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    /// Writes the files of a network with short slots and a small window. Starts nothing.
    pub fn new() -> Self {
        Self::create(get_unix_time_ms(), Configuration::MAX_PROTOCOL_VERSION)
    }

    pub fn create(genesis_time_ms: u64, protocol_version: u32) -> Self {
        let directory = TempDir::new().unwrap();
        let parameters = Parameters {
            slot_interval_ms: 50,
            window: 16,
            ..Parameters::new(genesis_time_ms)
        };
        let locations = [(); VALIDATOR_COUNT].map(|()| ("region", reserve_address().to_string()));
        let network = deal_network(rand::random(), parameters, &locations, 2).unwrap();
        let network = network.with_protocol_version(protocol_version).unwrap();
        network
            .genesis
            .save(directory.path().join("genesis.json"))
            .unwrap();
        let create_config = |index: usize| {
            let key_file = directory.path().join(format!("key-{index}.json"));
            network.validator_keys[index].save(key_file).unwrap();
            let path = directory.path().join(format!("validator-{index}.toml"));
            let text = format!(
                "genesis_file = 'genesis.json'\nkey_file = 'key-{index}.json'\ndata_dir = 'data-{index}'\n\
                 network.listen = '{}'\napi.listen = '127.0.0.1:0'",
                locations[index].1
            );
            fs::write(&path, text).unwrap();
            Config::load(&path).unwrap()
        };
        let configs = (0..VALIDATOR_COUNT).map(create_config).collect();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Self {
            directory,
            configs,
            network,
            ledger_defaults: LedgerOptions::default(),
            validators: Default::default(),
            has_started: Default::default(),
            http,
            sample_lock: None,
        }
    }

    /// Lowers `min_staged_bytes`, whose default exceeds the one batch that an origin seals in a halt.
    pub fn with_staging_in_halts(mut self) -> Self {
        self.ledger_defaults.min_staged_bytes = 16 << 10;
        self
    }

    /// Stages every batch. The size of a batch depends on the time of its seal.
    pub fn with_staging_of_all_batches(mut self) -> Self {
        self.ledger_defaults.min_staged_bytes = 0;
        self
    }

    /// Starts the validators and waits until they are ready.
    pub async fn start_validators(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            self.spawn_validator(index).await;
        }
        for index in indexes {
            self.wait_for_text(index, "/v1/status", r#""state":"ready""#)
                .await;
        }
    }

    /// Runs the `delmora resume` that the validator prints after a long outage, until it is ready.
    pub async fn resume_until_ready(&self, index: usize) {
        wait_until(async || {
            let readiness = self.fetch_text(index, "/readyz").await;
            if readiness.contains("past the last block") {
                let command = readiness.split('`').nth(1).unwrap();
                let words: Vec<_> = command.split(' ').collect();
                let [slot, chain_hash, _] = words.last_chunk().unwrap();
                let request = OperatorRequest::Resume(Resume {
                    slot: Slot(slot.parse().unwrap()),
                    chain_hash: chain_hash.parse().unwrap(),
                    time_ms: get_unix_time_ms(),
                });
                // The slot can advance meanwhile, and the next attempt has the new one.
                let _ = send_operator_request(&self.get_data_path(index), request, WAIT_TIMEOUT);
            }
            let status = self.fetch_text(index, "/v1/status").await;
            status
                .contains(r#""state":"ready""#)
                .then_some(())
                .ok_or(readiness)
        })
        .await;
    }

    pub async fn spawn_validator(&mut self, index: usize) {
        let (config, defaults) = (self.configs[index].clone(), self.ledger_defaults.clone());
        let ((shutdown, stopped), (started, address)) = (oneshot::channel(), oneshot::channel());
        if !std::mem::replace(&mut self.has_started[index], true) && !config.data_dir.exists() {
            initialize_data_directory(&config).unwrap();
        }
        let thread = thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            runtime.block_on(async {
                let validator = Validator::start_with_defaults(&config, defaults)
                    .await
                    .unwrap();
                started.send(validator.get_api_address()).unwrap();
                validator
                    .serve_until(async { stopped.await.unwrap() })
                    .await
                    .unwrap();
            });
        });
        let api_address = address.await.unwrap();
        self.validators[index] = Some(RunningValidator {
            api_address,
            shutdown,
            thread,
        });
    }

    pub fn stop_validators(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let validators = indexes
            .into_iter()
            .filter_map(|index| self.validators[index].take());
        let threads = validators.map(|validator| (validator.shutdown.send(()), validator.thread));
        for (_, thread) in threads.collect::<Vec<_>>() {
            assert!(thread.join().is_ok() || thread::panicking());
        }
    }

    /// Deletes the runtime records of the stopped validators, as a boot of their hosts does.
    pub fn reboot_hosts(&self) {
        let network_id = self.network.genesis.get_network_id();
        for keys in &self.network.validator_keys {
            for path in list_runtime_record_paths(&network_id, &keys.get_public_key()) {
                let _ = fs::remove_file(path);
            }
        }
    }

    pub fn get_data_path(&self, index: usize) -> PathBuf {
        self.configs[index].data_dir.clone()
    }

    pub fn get_url(&self, index: usize, path: &str) -> String {
        format!(
            "http://{}{path}",
            self.validators[index].as_ref().unwrap().api_address
        )
    }

    /// Returns the response body, whatever the status code.
    pub async fn fetch_text(&self, index: usize, path: &str) -> String {
        let response = self
            .http
            .get(self.get_url(index, path))
            .send()
            .await
            .unwrap();
        response.text().await.unwrap()
    }

    pub async fn fetch_status(&self, index: usize) -> Status {
        let response = self
            .http
            .get(self.get_url(index, "/v1/status"))
            .send()
            .await
            .unwrap();
        response.json().await.unwrap()
    }

    /// Polls `path` until its body contains `expected`.
    pub async fn wait_for_text(&self, index: usize, path: &str, expected: &str) {
        wait_until(async || {
            let body = self.fetch_text(index, path).await;
            body.contains(expected)
                .then_some(())
                .ok_or_else(|| format!("validator {index} {path}: expected {expected:?} in {body}"))
        })
        .await;
    }

    /// Returns the local archive files, oldest first.
    pub fn list_segments(&self, index: usize) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_data_path(index).join("archive")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| {
            path.extension()
                .is_some_and(|extension| extension == "segment")
        });
        paths.sort();
        paths
    }

    pub async fn wait_for_slot(&self, index: usize, slot: Slot) {
        self.wait_for_text(index, &format!("/v1/blocks/{slot}"), "block_hash")
            .await;
    }

    /// Polls for the result of `transfer` without submitting it.
    pub async fn wait_for_finality(&self, index: usize, transfer: &Transfer) {
        let key = transfer.as_ref().get_key();
        let id = uuid::Uuid::from_bytes(key.id);
        let path = format!("/v1/transfers/{}/{id}", key.debtor_member);
        self.wait_for_text(index, &path, r#""status":"finalized""#)
            .await;
    }

    pub fn sign_transfer(&self) -> Transfer {
        self.sign_padded_transfer(0)
    }

    pub fn sign_padded_transfer(&self, remittance_bytes: usize) -> Transfer {
        let body = TransferBody {
            id: generate_transfer_id(),
            creditor_member: MemberId(1),
            amount_minor: 100,
            currency: "EUR".into(),
            remittance: "x".repeat(remittance_bytes),
            ..TransferBody::default()
        };
        body.sign(
            &self.network.genesis.get_network_id(),
            &self.network.member_keys[0].secret_key,
        )
        .unwrap()
    }

    /// Submits to one validator without waiting for finality, and returns the response body.
    pub async fn post_transfers(&self, index: usize, transfers: &[Transfer]) -> String {
        let request = self
            .http
            .post(self.get_url(index, "/v1/transfers?timeout_ms=0"));
        let body = delmora_types::api::SubmitRequest {
            transfers: transfers.to_vec(),
        };
        request
            .json(&body)
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
    }

    /// Submits to one validator and returns the slot of the verified receipt.
    pub async fn finalize_transfer(&self, index: usize, transfer: &Transfer) -> Slot {
        let endpoint = Endpoint {
            validator: ValidatorIndex(index as u16),
            url: self.get_url(index, ""),
        };
        let verifier = Arc::new(ProofVerifier::new(self.network.genesis.clone()));
        let client = Client::new(ClientConfig::new(vec![endpoint]), verifier).unwrap();
        match client.submit_transfer(transfer.clone()).await.unwrap() {
            Resolution::Finalized(finality) => finality.slot,
            resolution => panic!("expected finality, found {resolution:?}"),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_validators(0..VALIDATOR_COUNT);
        self.reboot_hosts();
    }
}
