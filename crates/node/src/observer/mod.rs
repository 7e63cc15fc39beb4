//! An observer: the ledger and the read API of a validator, fed by untrusted sources instead of consensus.
//!
//! ```text
//! sources -> follower -> ledger -> API
//! sources -> gaps -> repair
//! ```

mod backend;
mod config;
mod follower;
mod gaps;
mod monitor;
mod range_sync;
mod retry;
mod state;
mod sync_request;
mod votes;

use std::net::SocketAddr;
use std::sync::Arc;

use delmora_api::{Api, Limits, Server};
use delmora_client::{ProofVerifier, Sources};
use delmora_storage::{DataDirectory, Ledger, LedgerOptions, LedgerReader};
use delmora_types::{Genesis, GenesisVerifier, Hash, PublicKey};
use tokio::runtime::{self, Runtime};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;

use self::backend::ObserverBackend;
pub use self::config::ObserverConfig;
use self::gaps::Store;
use self::state::{ObserverState, Progress};
use crate::Error;
use crate::inbox::Inbox;
use crate::ledger::start_ledger;
use crate::node_state::NodeState;
use crate::repair::start_repair;
use crate::threads::{Threads, get_api_thread_count, get_core_count};

/// The verification of a new block and of a sync reply take one each, while the third reads the sockets.
const SOURCE_THREAD_COUNT: usize = 3;

/// An observer that follows the chain. [`Observer::serve_until`] adds its API.
pub struct Observer {
    server: Server,
    api: Api,
    state: Arc<ObserverState>,
    threads: Threads,
    /// They own the senders that keep the threads running.
    tasks: JoinSet<()>,
    source_runtime: SourceRuntime,
}

/// A runtime that can be dropped inside another.
struct SourceRuntime(Option<Runtime>);

impl Drop for SourceRuntime {
    fn drop(&mut self) {
        self.0
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

fn open_ledger(config: &ObserverConfig, genesis: &Genesis) -> Result<Ledger, Error> {
    let Hash(owner) = Hash::compute(&[b"delmora/observer/", config.name.as_bytes()]);
    let directory = DataDirectory::open(
        &config.data_dir,
        &genesis.get_network_id(),
        &PublicKey(owner),
    )
    .map_err(|error| match error {
        delmora_storage::StorageError::WrongIdentity {
            directory, field, ..
        } if field != "network_id" => Error::Setting {
            setting: "data_dir",
            reason: format!(
                "{} belongs to a validator, or to an observer whose name is not {:?}",
                directory.display(),
                config.name
            ),
        },
        error => error.into(),
    })?;
    let defaults = LedgerOptions::default();
    let options = LedgerOptions {
        cold_store: config.cold_store.clone(),
        index: config.index.into(),
        scrub_step_bytes: (config.scrub_bytes_per_second)
            .map_or(defaults.scrub_step_bytes, u64::from),
        ..defaults
    };
    Ok(Ledger::open(&directory, genesis, options)?)
}

/// Returns a verifier that continues from the stored configurations, as far as their proofs are valid.
fn open_verifier(
    config: &ObserverConfig,
    genesis: &Genesis,
    reader: &LedgerReader,
) -> Result<ProofVerifier, Error> {
    let verifier = ProofVerifier::new(genesis.clone());
    let proofs = reader.list_configuration_proofs(0, usize::MAX);
    if let Err(error) = proofs
        .chunks(1)
        .try_for_each(|proof| verifier.add_proofs(proof))
    {
        let number = verifier.get_configuration().get_number() + 1;
        tracing::warn!(number, %error, "a stored configuration proof is invalid, and is fetched again");
    }
    match config.trusted_configuration {
        Some(trusted) => {
            (verifier.with_trusted_configuration(trusted)).map_err(|error| Error::Setting {
                setting: "trusted_configuration",
                reason: error.to_string(),
            })
        }
        None => Ok(verifier),
    }
}

fn build_state(
    config: &ObserverConfig,
    genesis: &Genesis,
    reader: LedgerReader,
) -> Result<ObserverState, Error> {
    let verifier = Arc::new(open_verifier(config, genesis, &reader)?);
    let create_sources = || {
        Sources::new(&config.sources, config.source_tls.clone(), verifier.clone()).map_err(
            |error| Error::Setting {
                setting: "sources or source_tls",
                reason: error.to_string(),
            },
        )
    };
    let link = reader.get_state().get_link();
    let progress = Progress {
        published_slot: link.slot,
        delivered_slot: link.slot,
        timestamp_ms: (reader.read_summary(link.slot))
            .map_or(genesis.get_parameters().genesis_time_ms, |summary| {
                summary.header.timestamp_ms
            }),
        ..Progress::default()
    };
    Ok(ObserverState {
        name: config.name.clone(),
        node: Arc::new(NodeState::new(genesis.clone(), reader, link)),
        sources: create_sources()?,
        history_sources: create_sources()?,
        verifier,
        sync_config: delmora_core::Config {
            max_replayed_slots: config.max_replayed_slots,
            ..Default::default()
        },
        progress: watch::Sender::new(progress),
    })
}

impl Observer {
    /// Locks and recovers the data directory, binds the API's listener and starts to follow the
    /// sources. Recovery blocks the calling thread.
    pub async fn start(config: &ObserverConfig) -> Result<Self, Error> {
        let genesis = Genesis::load(&config.genesis_file).map_err(Error::Genesis)?;
        let ledger = open_ledger(config, &genesis)?;
        let state = Arc::new(build_state(config, &genesis, ledger.get_reader())?);
        let proof_count = state.verifier.get_configuration().get_number();
        let server = Server::bind(&config.api).await?;
        let runtime = (runtime::Builder::new_multi_thread().worker_threads(SOURCE_THREAD_COUNT))
            .thread_name("source")
            .enable_all()
            .build()
            .map_err(Error::for_resource("the async runtime"))?;
        let (handle, source_runtime) = (runtime.handle().clone(), SourceRuntime(Some(runtime)));

        let backend = ObserverBackend::new(&state, handle.clone());
        let limits = Limits {
            thread_count: get_api_thread_count(get_core_count(None)),
            ..Limits::default()
        };
        let verifier = Arc::new(GenesisVerifier::new(&genesis));
        let api = Api::new(genesis.clone(), verifier, backend.build_backend(), limits);
        api.register_metrics(&mut backend.registry.write());

        let (mut threads, (inbox, commands)) = (Threads::default(), Inbox::new());
        let ledger = start_ledger(&mut threads, ledger, &api, &state.node, &inbox)?;
        let repair = start_repair(&mut threads, Arc::clone(&state.node), inbox)?;
        let ((restored, reports), recorder) = (mpsc::unbounded_channel(), Arc::clone(&state));
        threads.spawn_thread("progress", move || {
            recorder.record_reports(commands, restored)
        })?;

        let (mut tasks, repair) = (JoinSet::new(), Arc::new(Mutex::new((repair, reports))));
        tasks.spawn_on(
            follower::follow_chain(state.clone(), ledger, proof_count),
            &handle,
        );
        tasks.spawn_on(
            monitor::monitor_sources(state.clone(), api.clone()),
            &handle,
        );
        tasks.spawn_on(
            votes::fetch_execution_votes(state.clone(), api.clone()),
            &handle,
        );
        for store in [Store::Index, Store::Archive] {
            tasks.spawn_on(
                gaps::fill_gaps(state.clone(), repair.clone(), store),
                &handle,
            );
        }
        tracing::info!(
            name = config.name,
            network_id = %genesis.get_network_id(),
            api_address = %server.get_local_address(),
            version = env!("CARGO_PKG_VERSION"),
            "observer started"
        );
        Ok(Self {
            server,
            api,
            state,
            threads,
            tasks,
            source_runtime,
        })
    }

    /// Returns the API's address, with the assigned port if `api.listen` has port 0.
    pub fn get_api_address(&self) -> SocketAddr {
        self.server.get_local_address()
    }

    /// Serves the API until `shutdown` completes or the chain cannot be followed. Then answers the
    /// open requests and fsyncs the archive.
    pub async fn serve_until(mut self, shutdown: impl Future<Output = ()>) -> Result<(), Error> {
        let node = &self.state.node;
        let shutdown = async {
            tokio::select! {
                () = shutdown => {}
                _ = node.stop_reason.wait() => {}
            }
        };
        self.server.serve(self.api, shutdown).await;
        node.begin_shutdown();
        self.tasks.shutdown().await;
        drop(self.source_runtime);
        self.threads.join_threads();
        tracing::info!(finalized_slot = %node.get_finalized_slot(), "observer stopped");
        (node.stop_reason.get()).map_or(Ok(()), |reason| Err((*reason).into()))
    }
}
