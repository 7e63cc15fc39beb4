//! A running server with helpers that sign transfers, finalize blocks and send requests.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use delmora_api::{Api, ChainReader, Config, HealthReporter, Limits, Server, TlsConfig};
use delmora_mempool::Run;
use delmora_types::api::{
    BINARY_CONTENT_TYPE, PROBLEM_CONTENT_TYPE, Problem, RESULTS_CONTENT_TYPE, SubmitRequest,
    SubmitResponse, TransferResult, TransferStatus,
};
use delmora_types::dealer::DealtNetwork;
use delmora_types::{
    Batch, Block, CertifiedBlock, ChainLink, Checkpoint, CommitCertificate, FinalizedBlock,
    GenesisVerifier, Manifest, MemberId, Outcome, SignatureSet, Signer, Slot, Transfer,
    TransferBody, ValidatorIndex, View, build_checkpoint_message, build_commit_message,
};
use parking_lot::Mutex;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Client, RequestBuilder, Response};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::backend::{CountingVerifier, MemoryBackend};
pub use crate::backend::{DEDUPLICATION_WINDOW_MS, GENESIS_TIME_MS, SLOT_INTERVAL_MS, WINDOW};

/// Longer than any test takes, so the request is answered by an event and not by its timeout.
pub const LONG_TIMEOUT_MS: u64 = 60_000;

/// What the quota charges for a run of one transfer of [`build_body`] with its own signature.
pub const PENDING_BYTES: usize = get_run_bytes(1);

/// Returns what the quota charges for a run of `transfer_count` such transfers.
pub const fn get_run_bytes(transfer_count: usize) -> usize {
    Run::OVERHEAD_BYTES + transfer_count * (200 + Run::TRANSFER_OVERHEAD_BYTES)
}

pub struct Fixture {
    pub network: Arc<DealtNetwork>,
    pub backend: Arc<MemoryBackend>,
    pub verifier: Arc<CountingVerifier>,
    pub api: Api,
    pub url: String,
    pub client: Client,
    shutdown: CancellationToken,
    server: Mutex<Option<JoinHandle<()>>>,
}

impl Fixture {
    /// Starts a ready server with the default limits and an empty chain.
    pub async fn start() -> Arc<Self> {
        Self::start_with_limits(Limits::default()).await
    }

    pub async fn start_version_3() -> Arc<Self> {
        let network = Arc::into_inner(MemoryBackend::default().network).unwrap();
        let backend = MemoryBackend::from_network(network.with_protocol_version(3).unwrap());
        let fixture = Self::start_unready(backend.into(), Limits::default(), None).await;
        fixture.api.set_ready();
        fixture
    }

    pub async fn start_with_limits(limits: Limits) -> Arc<Self> {
        let fixture = Self::start_unready(Arc::default(), limits, None).await;
        fixture.api.set_ready();
        fixture
    }

    /// Starts another server on the same ledger, with empty caches.
    pub async fn restart(&self) -> Arc<Self> {
        self.backend.ledger.lock().held.clear();
        let fixture = Self::start_unready(self.backend.clone(), Limits::default(), None).await;
        fixture.api.set_ready();
        fixture
    }

    pub async fn start_unready(
        backend: Arc<MemoryBackend>,
        limits: Limits,
        tls: Option<TlsConfig>,
    ) -> Arc<Self> {
        let network = backend.network.clone();
        let verifier = Arc::new(CountingVerifier {
            inner: GenesisVerifier::new(&network.genesis),
            transfer_count: AtomicUsize::new(0).into(),
            lock: Arc::default(),
        });
        let genesis = network.genesis.clone();
        let api = Api::new(genesis, verifier.clone(), backend.clone(), limits);
        for block in &backend.ledger.lock().blocks {
            api.publish_execution_certificate(network.certify_execution(block));
        }
        api.register_metrics(&mut backend.ledger.lock().registry);
        let scheme = if tls.is_some() { "https" } else { "http" };
        let listen = "127.0.0.1:0".parse().unwrap();
        let server = Server::bind(&Config { listen, tls }).await.unwrap();
        let shutdown = CancellationToken::new();
        Arc::new(Self {
            url: format!("{scheme}://{}", server.get_local_address()),
            client: build_http2_client(),
            server: Mutex::new(Some(tokio::spawn(
                server.serve(api.clone(), shutdown.clone().cancelled_owned()),
            ))),
            network,
            backend,
            verifier,
            api,
            shutdown,
        })
    }

    pub async fn shut_down(&self) {
        self.shutdown.cancel();
        let server = self.server.lock().take();
        server.unwrap().await.unwrap();
    }

    pub fn sign_body(&self, body: &TransferBody) -> Transfer {
        let key = &self.network.member_keys[body.debtor_member.0 as usize].secret_key;
        body.sign(&self.network.genesis.get_network_id(), key)
            .unwrap()
    }

    pub fn sign_transfers(
        &self,
        member: u32,
        ids: impl IntoIterator<Item = u128>,
    ) -> Vec<Transfer> {
        let sign = |id| self.sign_body(&build_body(member, id));
        ids.into_iter().map(sign).collect()
    }

    /// Returns transfers of member 0 with over 4 KiB each.
    pub fn sign_large_transfers(&self, ids: impl IntoIterator<Item = u128>) -> Vec<Transfer> {
        let sign = |id| {
            self.sign_body(&TransferBody {
                remittance: "x".repeat(4096),
                ..build_body(0, id)
            })
        };
        ids.into_iter().map(sign).collect()
    }

    fn sign_by_quorum(&self, message: &[u8]) -> SignatureSet {
        let keys = self.network.validator_keys.iter().take(3).zip(0..);
        keys.map(|(key, index)| (ValidatorIndex(index), key.sign(message)))
            .collect()
    }

    /// Adds the next block to the index and the archive without publishing it. It is stamped
    /// `delay_ms` after its slot's start on the original schedule.
    pub fn execute_block(
        &self,
        transfers: &[Transfer],
        view: View,
        delay_ms: u64,
    ) -> Arc<FinalizedBlock> {
        let batches = transfers.chunks(50).map(Batch::from_transfers);
        self.execute_batches(batches.map(Result::unwrap).collect(), view, delay_ms)
    }

    pub fn execute_batches(
        &self,
        batches: Vec<Batch>,
        view: View,
        delay_ms: u64,
    ) -> Arc<FinalizedBlock> {
        let genesis = &self.network.genesis;
        let mut ledger = self.backend.ledger.lock();
        let get_link = |slot: Slot| match slot.0 {
            0 => ChainLink::from_genesis(genesis),
            slot => ledger.blocks[slot as usize - 1].link,
        };
        let parent = get_link(Slot(ledger.blocks.len() as u64));
        let slot = parent.slot.next();
        let anchor = get_link(slot.saturating_sub(WINDOW)).chain_hash;
        let timestamp_ms = get_start_ms(slot.0) + delay_ms;
        let digests = batches.iter().map(Batch::get_digest).collect();
        let manifest = Manifest::new(slot, ValidatorIndex(1), timestamp_ms, anchor, digests);
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let block_hash = block.get_block_hash();
        let message = build_commit_message(&genesis.get_network_id(), slot, view, &block_hash);
        let certificate = CommitCertificate {
            slot,
            view,
            block_hash,
            signatures: self.sign_by_quorum(&message),
        };
        let certified = CertifiedBlock { block, certificate };
        let finalized = self.backend.executor.lock().append_block(certified);
        if !ledger.are_execution_votes_lost {
            (self.api).publish_execution_certificate(self.network.certify_execution(&finalized));
        }
        let finalized = Arc::new(finalized);
        ledger.blocks.push(finalized.clone());
        ledger.states.push(self.backend.get_chain_state());
        finalized
    }

    pub fn finalize_late(&self, transfers: &[Transfer], delay_ms: u64) -> Arc<FinalizedBlock> {
        let block = self.execute_block(transfers, View(0), delay_ms);
        self.api.publish_block(block.clone());
        self.release_decided(&block);
        block
    }

    /// Releases the quota of the held transfers that `block` decides, as the core does.
    pub fn release_decided(&self, block: &FinalizedBlock) {
        let decided: HashSet<_> = (block.iter_outcomes())
            .filter(|(_, outcome)| !matches!(outcome, Outcome::Early | Outcome::Expired))
            .map(|(transfer, _)| transfer.get_body())
            .collect();
        (self.backend.ledger.lock().held)
            .retain(|(transfer, _)| !decided.contains(transfer.as_ref().get_body()));
    }

    /// Restores `transfers` as the runtime does after a restart.
    pub fn restore_transfers(&self, transfers: &[Transfer]) {
        let runs = Run::from_transfers(transfers);
        self.backend.ledger.lock().hold_runs(&runs);
        self.api.restore_pending(&runs);
    }

    pub fn finalize_block(&self, transfers: &[Transfer]) -> Arc<FinalizedBlock> {
        self.finalize_late(transfers, 0)
    }

    pub fn set_checkpoint(&self, slot: u64) {
        let mut ledger = self.backend.ledger.lock();
        let ChainLink {
            slot, chain_hash, ..
        } = ledger.blocks[slot as usize - 1].link;
        let message =
            build_checkpoint_message(&self.network.genesis.get_network_id(), slot, &chain_hash);
        ledger.checkpoint = Some(Checkpoint {
            slot,
            chain_hash,
            signatures: self.sign_by_quorum(&message),
        });
    }

    pub fn get_submitted(&self) -> Vec<Transfer> {
        self.backend.ledger.lock().submitted.clone()
    }

    pub fn get_verified_count(&self) -> usize {
        self.verifier.transfer_count.load(Ordering::Relaxed)
    }

    pub async fn wait_for_submitted(&self, count: usize) {
        wait_until(|| self.backend.ledger.lock().submitted.len() >= count).await;
    }

    pub async fn get_path(&self, path: &str) -> Response {
        self.get_as(&self.client, path).await.unwrap()
    }

    pub async fn get_as(&self, client: &Client, path: &str) -> reqwest::Result<Response> {
        client.get(format!("{}{path}", self.url)).send().await
    }

    /// Returns the integer value of the series `delmora_api_{name}`.
    pub fn get_metric(&self, name: &str) -> Option<u64> {
        let (text, prefix) = (
            self.backend.render_metrics(),
            format!("delmora_api_{name} "),
        );
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
        value.map(|value| value.parse().unwrap())
    }

    pub async fn wait_for_metric(&self, name: &str, expected: u64) {
        wait_until(|| self.get_metric(name) == Some(expected)).await;
    }

    pub async fn wait_for_closures(&self, reason: &str, min_count: u64) {
        let name = format!("closed_connections_total{{reason=\"{reason}\"}}");
        wait_until(|| self.get_metric(&name) >= Some(min_count)).await;
    }

    pub async fn get_binary(&self, path: &str) -> Response {
        let request = self.client.get(format!("{}{path}", self.url));
        let request = request.header(ACCEPT, BINARY_CONTENT_TYPE);
        request.send().await.unwrap()
    }

    pub fn build_post(&self, path: &str) -> RequestBuilder {
        self.client.post(format!("{}{path}", self.url))
    }

    pub async fn post_binary(&self, path: &str, body: Vec<u8>) -> Response {
        let request = use_binary(self.build_post(path)).body(body);
        request.send().await.unwrap()
    }

    /// Sends a binary submission in the background.
    pub fn start_submit(
        self: &Arc<Self>,
        transfers: &[Transfer],
        timeout_ms: u64,
    ) -> JoinHandle<Vec<TransferResult>> {
        let (fixture, body) = (self.clone(), encode_submission(transfers));
        tokio::spawn(async move {
            let path = format!("/v1/transfers?timeout_ms={timeout_ms}");
            decode_results(fixture.post_binary(&path, body).await).await
        })
    }

    /// Submits without waiting for finality.
    pub async fn submit_now(self: &Arc<Self>, transfers: &[Transfer]) -> Vec<TransferResult> {
        self.start_submit(transfers, 0).await.unwrap()
    }

    /// Requires that a binary submission of `transfers` is refused as a whole for their window.
    pub async fn expect_full_window(&self, transfers: &[Transfer]) {
        let body = encode_submission(transfers);
        let response = self.post_binary("/v1/transfers?timeout_ms=0", body).await;
        assert_eq!(response.headers()["retry-after"], "1");
        assert!(response.headers().contains_key("delmora-window"));
        expect_problem(response, 429, Some("window")).await;
    }

    pub async fn look_up_transfer(&self, transfer: &Transfer) -> TransferResult {
        let response = self.get_path(&build_lookup_path(transfer)).await;
        response.error_for_status().unwrap().json().await.unwrap()
    }

    #[track_caller]
    pub fn assert_finalized(&self, result: &TransferResult, transfer: &Transfer, slot: u64) {
        assert_eq!(result.status, TransferStatus::Finalized, "{result:?}");
        assert_eq!(result.slot, Some(Slot(slot)));
        assert_eq!(result.id.unwrap().into_bytes(), transfer.as_ref().get_id());
        self.assert_receipt(result, transfer);
    }

    #[track_caller]
    pub fn assert_receipt(&self, result: &TransferResult, transfer: &Transfer) {
        let receipt = result.receipt.as_ref().unwrap();
        assert_eq!(Some(receipt.header.slot), result.slot);
        let genesis = &self.network.genesis;
        let verified = receipt.verify(transfer.as_ref(), genesis, &self.verifier.inner);
        assert_eq!(verified, Ok(()));
    }
}

pub fn get_start_ms(slot: u64) -> u64 {
    GENESIS_TIME_MS + (slot - 1) * SLOT_INTERVAL_MS
}

/// Returns the body of a transfer of 200 wire bytes.
pub fn build_body(member: u32, id: u128) -> TransferBody {
    TransferBody {
        debtor_member: MemberId(member),
        id: id.to_be_bytes(),
        creditor_member: MemberId(3),
        amount_minor: 100,
        currency: "EUR".to_owned(),
        expires_at_ms: GENESIS_TIME_MS + 3_600_000,
        remittance: "r".repeat(200 - Transfer::MIN_BYTE_SIZE),
        ..TransferBody::default()
    }
}

pub fn build_lookup_path(transfer: &Transfer) -> String {
    let key = transfer.as_ref().get_key();
    let id = uuid::Uuid::from_bytes(key.id);
    format!("/v1/transfers/{}/{id}", key.debtor_member)
}

pub fn build_http1_client() -> Client {
    Client::builder().no_proxy().build().unwrap()
}

pub fn build_http2_client() -> Client {
    let builder = Client::builder().no_proxy().http2_prior_knowledge();
    builder.build().unwrap()
}

pub fn use_binary(request: RequestBuilder) -> RequestBuilder {
    let request = request.header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
    request.header(ACCEPT, RESULTS_CONTENT_TYPE)
}

pub fn encode_submission(transfers: &[Transfer]) -> Vec<u8> {
    let transfers = transfers.to_vec();
    SubmitRequest { transfers }.encode()
}

pub async fn decode_results(response: Response) -> Vec<TransferResult> {
    let bytes = response.error_for_status().unwrap().bytes().await.unwrap();
    SubmitResponse::decode(&bytes).unwrap().results
}

pub fn get_statuses(results: &[TransferResult]) -> Vec<TransferStatus> {
    results.iter().map(|result| result.status).collect()
}

/// Requires a problem document with `status` and `field`.
pub async fn expect_problem(response: Response, status: u16, field: Option<&str>) -> Problem {
    assert_eq!(response.status(), status, "{}", response.url());
    assert_eq!(response.headers()[CONTENT_TYPE], PROBLEM_CONTENT_TYPE);
    let problem: Problem = response.json().await.unwrap();
    assert_eq!((problem.status, problem.field.as_deref()), (status, field));
    problem
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let timeout = Duration::from_millis(LONG_TIMEOUT_MS);
    tokio::time::timeout(timeout, polling).await.unwrap();
}

pub async fn get_bind_error(listen: &str, tls: Option<TlsConfig>) -> String {
    let listen = listen.parse().unwrap();
    let result = Server::bind(&Config { listen, tls }).await;
    result.err().unwrap().to_string()
}
