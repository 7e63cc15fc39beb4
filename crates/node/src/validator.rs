//! Start-up and shutdown of one validator.

use std::net::SocketAddr;
use std::sync::Arc;

use delmora_api::{Api, Limits, Server};
use delmora_core::{RuntimeRecord, Setup};
use delmora_network::Network;
use delmora_persistence::{Recovered, log_first_start, recover_replica};
use delmora_storage::{DataDirectory, Ledger, LedgerOptions, WalOptions};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainState, Genesis, GenesisVerifier, ValidatorKeys};
use parking_lot::RwLock;

use crate::attester::start_attesters;
use crate::backend::RuntimeBackend;
use crate::clock::Clock;
use crate::consensus::{ConsensusLoop, Sinks, build_topology};
use crate::copy_detection::{mark_copied_wal, renew_origin};
use crate::diagnostics::{TraceFile, start_diagnostics};
use crate::history::HistoryServer;
use crate::inbox::{Command, Inbox};
use crate::ingress::start_ingress;
use crate::jobs::JobPool;
use crate::ledger::start_ledger;
use crate::memory::{compute_state_bytes, list_memory_budgets};
use crate::metrics::build_registry;
use crate::operator_request::serve_operator_requests;
use crate::repair::start_repair;
use crate::runtime_record::{RuntimeRecordFiles, list_runtime_record_paths};
use crate::scheduler::{CoreTask, create_scheduler};
use crate::state::{CoreSnapshot, SharedState};
use crate::threads::{Threads, get_api_thread_count, get_core_count};
use crate::wal::WalWriter;
use crate::witnesses::{KeyMarker, Witnesses};
use crate::{Config, Error};

/// `delmora init` vouches for a validator of the genesis until this long after the genesis time.
const MAX_FIRST_START_DELAY_MS: u64 = 3_600_000;

/// A validator that takes part in the protocol. [`Validator::serve_until`] adds its API.
pub struct Validator {
    server: Server,
    api: Api,
    network: Network,
    threads: Threads,
    state: Arc<SharedState>,
    inbox: Inbox,
    directory: DataDirectory,
}

impl Validator {
    /// Checks the keys, locks and recovers the data directory, binds both listeners and starts
    /// the threads. Recovery blocks the calling thread.
    pub async fn start(config: &Config) -> Result<Self, Error> {
        Self::start_with_defaults(config, LedgerOptions::default()).await
    }

    /// Like [`Self::start`], with `defaults` for the ledger options that `config` does not set.
    pub async fn start_with_defaults(
        config: &Config,
        defaults: LedgerOptions,
    ) -> Result<Self, Error> {
        let (mut setup, keys) = load_setup(config)?;
        let genesis = Genesis::clone(&setup.genesis);
        let directory = DataDirectory::open(
            &config.data_dir,
            &genesis.get_network_id(),
            &keys.get_public_key(),
        )?;
        mark_copied_wal(&directory)?;
        let runtime_records = open_runtime_records(&setup, config);
        setup.runtime_record = runtime_records.get_record();
        let server = Server::bind(&config.api).await?;

        let options = LedgerOptions {
            cold_store: config.cold_store.clone(),
            index: config.index.into(),
            scrub_step_bytes: config
                .scrub_bytes_per_second
                .map_or(defaults.scrub_step_bytes, u64::from),
            ..defaults
        };
        let ledger = Ledger::open(&directory, &genesis, options.clone())?;
        let chain_state = ledger.get_reader().get_state();
        setup.config.is_record_outdated = may_have_signed_beyond_record(&setup, &chain_state);
        let mut threads = Threads::default();
        let witnesses = Witnesses::start(
            &mut threads,
            &setup,
            KeyMarker::new(&setup, &config.key_file),
            ledger.get_reader().get_cold_store(),
        )?;
        if runtime_records.find_signing_record().is_none() {
            setup.config.witnessed_position = witnesses.wait_for_stored_position();
        }
        let limits = Limits {
            thread_count: get_api_thread_count(get_core_count(config.max_cores)),
            ..Limits::default()
        };
        let member_count = chain_state.get_statements().get_heads().len();
        let state_bytes = compute_state_bytes(member_count, chain_state.get_settlement().is_some());
        let (inbox, commands) = Inbox::new();

        let clock = Clock::new();
        let start_time = clock.get_now();
        let Recovered {
            replica,
            wal,
            pending_runs,
            ..
        } = recover_replica(
            &setup,
            &directory,
            &ledger,
            WalOptions::default(),
            start_time,
            |_| {},
        )?;
        // Peers serve the blocks of every configuration, so the limits on their messages never fall.
        let max_block_bytes = replica.get_membership().get_max_block_bytes();
        let budgets = list_memory_budgets(&limits, &options, max_block_bytes, state_bytes);
        let total_bytes: usize = budgets.iter().map(|(_, byte_count)| byte_count).sum();
        tracing::info!(total_mib = total_bytes.div_ceil(1 << 20), "memory budget");
        let tip = ledger.get_reader().get_state().get_link();
        let state = Arc::new(SharedState::new(
            genesis.clone(),
            setup.index,
            config.config_file.clone(),
            ledger.get_reader(),
            tip,
            replica.get_membership().clone(),
        ));
        *state.core.lock() = CoreSnapshot::new(&replica, start_time);

        let handle_events = start_ingress(&mut threads, &setup, &state, &inbox)?;
        let (handler, consensus_thread) = create_scheduler(&inbox, handle_events);
        let network = Network::start(
            &config.network,
            build_topology(replica.get_membership(), setup.index),
            keys.get_secret_key(),
            &config.data_dir,
            handler,
        )?;

        (state.is_watermark_failing).get_or_init(|| witnesses.is_failing.clone());
        state.network.get_or_init(|| network.get_handle());
        let backend = Arc::new(RuntimeBackend {
            state: Arc::clone(&state),
            inbox: inbox.clone(),
            trace_file: TraceFile::new(&config.data_dir),
            registry: RwLock::new(build_registry(&state, network.get_handle())),
        });
        let api = Api::new(
            genesis.clone(),
            Arc::clone(&setup.verifier),
            backend.build_backend(),
            limits,
        );
        api.register_metrics(&mut backend.registry.write());
        api.restore_pending(&pending_runs);
        drop(pending_runs);

        let sinks = Sinks {
            runtime_records,
            witnesses,
            network: network.get_handle(),
            wal: WalWriter::start(
                &mut threads,
                wal,
                Arc::clone(&state.wal_health),
                state.metrics.wal_bytes.clone(),
                inbox.clone(),
            )?,
            jobs: JobPool::start(&mut threads, &setup.config, &inbox, &state)?,
            ledger: start_ledger(&mut threads, ledger, &api, &state.node, &inbox)?,
            attesters: start_attesters(&mut threads, &state.reader, &inbox)?,
            repair: start_repair(&mut threads, Arc::clone(&state.node), inbox.clone())?,
            history: HistoryServer::start(&mut threads, config, network.get_handle(), &state)?,
            api: api.clone(),
            traces: start_diagnostics(&mut threads, &state, TraceFile::new(&config.data_dir))?,
        };
        let consensus = ConsensusLoop::new(replica, clock, commands, sinks, Arc::clone(&state));
        consensus_thread.start(&mut threads, CoreTask::new(consensus), network.get_handle())?;
        tracing::info!(
            validator = %setup.index,
            network_id = %genesis.get_network_id(),
            peer_address = %config.network.listen,
            api_address = %server.get_local_address(),
            version = env!("CARGO_PKG_VERSION"),
            "validator started"
        );
        Ok(Self {
            server,
            api,
            network,
            threads,
            state,
            inbox,
            directory,
        })
    }

    /// Returns the API's address, with the assigned port if `api.listen` has port 0.
    pub fn get_api_address(&self) -> SocketAddr {
        self.server.get_local_address()
    }

    pub(crate) fn get_server(&self) -> &Server {
        &self.server
    }

    /// Serves the API until `shutdown` completes or the core stops. Then answers the open requests,
    /// fsyncs the archive and unlocks the data directory.
    pub async fn serve_until(self, shutdown: impl Future<Output = ()>) -> Result<(), Error> {
        let Self {
            server,
            api,
            network,
            threads,
            state,
            inbox,
            directory,
        } = self;
        let shutdown = async {
            tokio::select! {
                () = shutdown => {}
                _ = state.stop_reason.wait() => {}
                () = serve_operator_requests(directory.get_root().get_path(), &state, &inbox) => {}
            }
        };
        server.serve(api, shutdown).await;
        state.begin_shutdown();
        inbox.send_command(Command::Stop);
        drop(network);
        threads.join_threads();
        renew_origin(&directory);

        tracing::info!(finalized_slot = %state.get_finalized_slot(), "validator stopped");
        state
            .stop_reason
            .get()
            .map_or(Ok(()), |reason| Err((*reason).into()))
    }
}

/// Creates the data directory for the first start of a key that has never signed. A validator
/// counts any other empty directory as lost state (R6.2).
pub fn initialize_data_directory(config: &Config) -> Result<(), Error> {
    let (setup, keys) = load_setup(config)?;
    let network_id = setup.genesis.get_network_id();
    let (records, marker) = (
        open_runtime_records(&setup, config),
        KeyMarker::new(&setup, &config.key_file),
    );
    if let Some(path) = records.find_signing_record().or(marker.find_file()) {
        return Err(Error::KeyHasSigned(path.to_owned()));
    }
    let directory = DataDirectory::create(&config.data_dir, &network_id, &keys.get_public_key())?;
    mark_copied_wal(&directory)?;
    log_first_start(&directory).map_err(Error::FirstStart)?;
    // The directory's path can be resolved only now.
    open_runtime_records(&setup, config).write_record(RuntimeRecord::FIRST_START);
    Ok(())
}

/// R6.1: returns whether the key can have signed more than its runtime record shows.
fn may_have_signed_beyond_record(setup: &Setup, chain_state: &ChainState) -> bool {
    let first_position = RuntimeRecord::FIRST_START.position;
    if (setup.runtime_record).is_some_and(|record| record.position > first_position) {
        // Release 0.4.0 keeps no record.
        return chain_state.get_configuration().get_protocol_version() < 4;
    }
    // A quorum of the genesis that starts this late has more probably lost its disks and run `init`.
    let genesis_time_ms = setup.genesis.get_parameters().genesis_time_ms;
    setup.genesis.has_validator(setup.index)
        && get_unix_time_ms() > genesis_time_ms.saturating_add(MAX_FIRST_START_DELAY_MS)
}

fn open_runtime_records(setup: &Setup, config: &Config) -> RuntimeRecordFiles {
    let (network_id, key) = (
        setup.genesis.get_network_id(),
        setup.secret_key.get_public_key(),
    );
    RuntimeRecordFiles::open(
        list_runtime_record_paths(&network_id, &key),
        &config.data_dir,
    )
}

fn load_setup(config: &Config) -> Result<(Setup, Arc<ValidatorKeys>), Error> {
    let genesis = Genesis::load(&config.genesis_file).map_err(Error::Genesis)?;
    let keys = Arc::new(ValidatorKeys::load(&config.key_file).map_err(Error::Keys)?);
    let joining_index = config
        .validator_index
        .filter(|index| !genesis.has_validator(*index));
    let index = joining_index
        .map_or_else(|| keys.find_index(&genesis), Ok)
        .map_err(|cause| Error::KeyMismatch {
            key_file: config.key_file.clone(),
            genesis_file: config.genesis_file.clone(),
            cause,
        })?;
    let setup = Setup {
        verifier: Arc::new(GenesisVerifier::new(&genesis)),
        secret_key: Arc::new(keys.get_secret_key().clone()),
        bootstrap_peers: config.bootstrap_peers.clone(),
        trusted_configuration: config.trusted_configuration,
        genesis: Arc::new(genesis),
        index,
        signer: keys.clone(),
        config: config.consensus.clone(),
        nonce: rand::random(),
        runtime_record: None,
    };
    Ok((setup, keys))
}

#[cfg(test)]
mod tests;
