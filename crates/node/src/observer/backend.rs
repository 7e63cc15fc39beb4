//! An observer's health, metrics and attestations, as the HTTP API sees them.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use delmora_api::{Attester, Backend, HealthReporter};
use delmora_types::api::{Health, ObserverStatus, Status, ValidatorState};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Assertion, SignatureSet, Slot, ValidatorIndex};
use parking_lot::RwLock;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::state::{MAX_LAG, ObserverState};
use crate::backend::LedgerBackend;
use crate::health::{
    describe_hung_ledger, describe_index_gap, describe_stuck_threads, describe_unsupported_version,
    join_reasons, list_storage_warnings,
};
use crate::metrics::{build_node_registry, encode_gauges, encode_process, encode_storage};

/// It leaves time for several sources.
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct ObserverBackend {
    state: Arc<ObserverState>,
    /// The runtime of the connections to the sources.
    source_runtime: Handle,
    /// The API adds its own metrics after it is constructed with this backend.
    pub registry: RwLock<Registry>,
}

impl ObserverBackend {
    pub fn new(state: &Arc<ObserverState>, source_runtime: Handle) -> Arc<Self> {
        let mut registry = build_node_registry(&state.node);
        registry.register_collector(Box::new(ObserverCollector(Arc::clone(state))));
        Arc::new(Self {
            state: Arc::clone(state),
            source_runtime,
            registry: RwLock::new(registry),
        })
    }

    pub fn build_backend(self: &Arc<Self>) -> Backend {
        let verifier = Arc::clone(&self.state.verifier);
        Backend {
            reader: Arc::new(LedgerBackend {
                state: Arc::clone(&self.state.node),
                has_quorum: Box::new(move |checkpoint| {
                    checkpoint.has_quorum(verifier.get_history().get_signers(checkpoint.slot).0)
                }),
            }),
            health: self.clone(),
            submitter: None,
            attester: Some(self.clone()),
        }
    }
}

fn describe_lag(state: &ObserverState) -> Option<String> {
    let progress = state.get_progress();
    let (lag, slot) = (progress.get_lag(), progress.published_slot);
    if lag <= MAX_LAG {
        return None;
    }
    let cause = match progress.get_network_slot() {
        network_slot if network_slot > slot => format!("the sources have slot {network_slot}"),
        _ => "no source proves a later slot".to_owned(),
    };
    Some(format!(
        "lagging: {} s behind this clock at slot {slot}, and {cause} (last failure: {})",
        lag.as_secs(),
        state.sources.describe_last_failure(lag.min(4 * MAX_LAG))
    ))
}

fn describe_disk_failure(state: &ObserverState) -> Option<String> {
    let failure = state.node.get_archive_failure();
    (failure.map(|failure| format!("disk failing: {failure}")))
        .or_else(|| describe_hung_ledger(&state.node))
}

fn get_unready_reason(state: &ObserverState) -> Option<String> {
    let reasons = [
        describe_disk_failure(state),
        describe_index_gap(&state.node),
        describe_lag(state),
    ];
    join_reasons(reasons.into_iter().flatten())
}

impl HealthReporter for ObserverBackend {
    fn get_status(&self) -> Status {
        let link = self.state.node.tip.lock().link;
        Status {
            // The API replaces it until it is open.
            state: ValidatorState::Ready,
            validator: ValidatorIndex(u16::MAX),
            finalized_slot: link.slot,
            chain_hash: link.chain_hash,
            signing_floor: Slot(0),
            peers: Vec::new(),
            health: None,
            observer: Some(ObserverStatus {
                name: self.state.name.clone(),
                lag_ms: self.state.get_progress().get_lag().as_millis() as u64,
            }),
        }
    }

    fn get_unready_reason(&self) -> Option<String> {
        get_unready_reason(&self.state)
    }

    fn get_liveness_failure(&self) -> Option<String> {
        describe_stuck_threads(&self.state.node, None)
    }

    fn get_health(&self) -> Health {
        let (node, chain_state) = (&self.state.node, self.state.node.reader.get_state());
        let configurations = chain_state.get_governance().get_configurations();
        let mut warnings = list_storage_warnings(node);
        warnings.extend(describe_unsupported_version(configurations.iter()));
        Health {
            time_ms: get_unix_time_ms(),
            network_slot: self.state.get_progress().get_network_slot(),
            stall_ms: node.tip.lock().published_at.elapsed().as_millis() as u64,
            warnings,
            release: Some(env!("CARGO_PKG_VERSION").into()),
            ..Health::default()
        }
    }

    fn render_metrics(&self) -> String {
        let mut body = String::new();
        text::encode(&mut body, &self.registry.read()).expect("writing to a String succeeds");
        body
    }
}

impl Attester for ObserverBackend {
    fn request_attestations(&self, assertion: Assertion) -> oneshot::Receiver<SignatureSet> {
        let ((attested, receiver), sources) = (oneshot::channel(), self.state.sources.clone());
        self.source_runtime.spawn(async move {
            let request = sources.fetch_attestations(&assertion);
            if let Ok(Ok(signatures)) = tokio::time::timeout(ATTESTATION_TIMEOUT, request).await {
                // An error means that the client has disconnected.
                drop(attested.send(signatures));
            }
        });
        receiver
    }
}

struct ObserverCollector(Arc<ObserverState>);

impl fmt::Debug for ObserverCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ObserverCollector")
    }
}

impl Collector for ObserverCollector {
    #[rustfmt::skip]
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (state, progress) = (&self.0, self.0.get_progress());
        let is_healthy = progress.is_ready && get_unready_reason(state).is_none();
        encode_gauges(&mut encoder, &[
            ("delmora_finalized_slot", "Highest finalized slot.", progress.published_slot.0 as f64),
            ("delmora_network_finalized_slot", "Highest slot that a source has proved.", progress.get_network_slot().0 as f64),
            ("delmora_observer_lag_seconds", "Time since the timestamp of the last block.", progress.get_lag().as_secs_f64()),
            ("delmora_caught_up", "1 once the API is open.", progress.is_ready.into()),
            ("delmora_ready", "1 while /readyz succeeds.", is_healthy.into()),
            ("delmora_disk_failing", "1 while a disk operation hangs or is being retried.", describe_disk_failure(state).is_some().into()),
        ])?;
        encode_storage(&mut encoder, &state.node.reader)?;
        encode_process(&mut encoder)
    }
}
