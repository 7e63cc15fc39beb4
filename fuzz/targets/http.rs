//! `request line and headers | blank line | body`, sent to an API server that this process starts
//! on a loopback port. No request may cause a panic or a 500 response.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use delmora_api::{
    Api, Attester, BackendError, ChainReader, Config, HealthReporter, Limits, Server, Submitter,
};
use delmora_fuzz::fixtures::{NETWORK, VERIFIER, build_example_block, sign_checkpoint};
use delmora_types::api::{StatementPage, StatementSlot, Status, ValidatorState};
use delmora_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// Submissions and block streams can wait for slots that never come.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(10);

static BLOCK: LazyLock<Arc<FinalizedBlock>> = LazyLock::new(|| Arc::new(build_example_block()));

/// A chain that halted after [`BLOCK`].
struct HaltedBackend;

impl ChainReader for HaltedBackend {
    fn get_post_dated_times(&self) -> LocalPostDatedTimes {
        LocalPostDatedTimes::default()
    }

    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError> {
        let updates = BLOCK.list_index_updates(NETWORK.genesis.get_parameters());
        let find_entry =
            |key: &TransferKey| Some(updates.iter().find(|update| update.key == *key)?.entry);
        Ok(keys.iter().map(find_entry).collect())
    }

    fn look_up_history(
        &self,
        queries: &[HistoryQuery],
    ) -> Result<Vec<HistoryAnswer>, BackendError> {
        Ok(vec![HistoryAnswer::Indeterminate; queries.len()])
    }

    fn get_chain_state(&self) -> Arc<ChainState> {
        let executed = ChainState::from_genesis(&NETWORK.genesis).replay_block(&BLOCK);
        Arc::new(executed.unwrap().state)
    }

    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError> {
        assert_eq!(slot, BLOCK.link.slot, "read of an unpublished block");
        Ok(BLOCK.clone())
    }

    fn get_recent_state(&self, _: Slot) -> Option<Arc<ChainState>> {
        None
    }

    fn get_statement_period(&self) -> u64 {
        1
    }

    fn read_statement_head(
        &self,
        member: MemberId,
        _: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>, BackendError> {
        Ok(self.get_chain_state().get_statements().build_proof(member))
    }

    fn read_statement_page(
        &self,
        member: MemberId,
        _: Slot,
        last_slot: Slot,
    ) -> Result<StatementPage, BackendError> {
        let block = self.read_block(last_slot)?;
        let slot = StatementSlot::from_block(&block, &BodyLocation::list_all(&block), member);
        Ok(StatementPage {
            slots: Vec::from_iter(slot),
            last_slot,
        })
    }

    fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        Some(sign_checkpoint(&BLOCK.link, &[0, 1]))
    }

    fn has_quorum(&self, _: &Checkpoint) -> bool {
        false
    }
}

impl HealthReporter for HaltedBackend {
    fn get_status(&self) -> Status {
        Status {
            observer: None,
            health: None,
            state: ValidatorState::Ready,
            validator: ValidatorIndex(0),
            finalized_slot: BLOCK.link.slot,
            chain_hash: BLOCK.link.chain_hash,
            signing_floor: Slot(0),
            peers: Vec::new(),
        }
    }

    fn get_unready_reason(&self) -> Option<String> {
        None
    }

    fn render_metrics(&self) -> String {
        String::new()
    }
}

impl Submitter for HaltedBackend {
    fn submit_transfers(
        &self,
        _: Vec<delmora_mempool::Run>,
        _: &delmora_types::Configuration,
        persisted: oneshot::Sender<()>,
    ) {
        let _ = persisted.send(());
    }

    fn get_seal_times_ms(&self) -> Vec<u64> {
        Vec::new()
    }
}

impl Attester for HaltedBackend {
    fn request_attestations(&self, _: Assertion) -> oneshot::Receiver<SignatureSet> {
        oneshot::channel().1
    }
}

static SERVER: LazyLock<(Runtime, std::net::SocketAddr)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let address = runtime.block_on(async {
        let (verifier, backend) = (Arc::new(VERIFIER.clone()), Arc::new(HaltedBackend));
        let api = Api::new(
            NETWORK.genesis.clone(),
            verifier,
            backend,
            Limits::default(),
        );
        api.set_ready();
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            tls: None,
        };
        let server = Server::bind(&config).await.unwrap();
        let address = server.get_local_address();
        tokio::spawn(server.serve(api, std::future::pending()));
        address
    });
    (runtime, address)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(head_bytes) = input.windows(4).position(|bytes| bytes == b"\r\n\r\n") else {
        return;
    };
    let (head, body) = (&input[..head_bytes], &input[head_bytes + 4..]);
    let headers = format!(
        "\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let (runtime, address) = &*SERVER;
    let mut response = Vec::new();
    runtime.block_on(async {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        // Closing with a reset leaves no socket in TIME_WAIT.
        stream.set_zero_linger().unwrap();
        let exchange = async {
            stream
                .write_all(&[head, headers.as_bytes(), body].concat())
                .await?;
            stream.read_to_end(&mut response).await
        };
        let _ = tokio::time::timeout(RESPONSE_TIMEOUT, exchange).await;
    });
    assert!(
        !response.starts_with(b"HTTP/1.1 500"),
        "{}",
        String::from_utf8_lossy(&response)
    );
});
