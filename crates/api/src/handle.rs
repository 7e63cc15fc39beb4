//! The runtime's handle to the API.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_types::{ExecutionCertificate, FinalizedBlock, Genesis, Slot, Transfer, Verifier};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::metrics::Metrics;
use crate::pending::PendingTable;
use crate::quota::Quota;
use crate::state::State;
use crate::{Backend, BackendError, Limits, admission};

/// The runtime's handle to the API. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Api {
    pub(crate) state: Arc<State>,
}

impl Api {
    /// Creates the API of a validator whose index and archive hold the slots through
    /// `finalized_slot`. Transfer and block endpoints answer 503 until [`Api::set_ready`].
    pub fn new(
        genesis: Genesis,
        verifier: Arc<dyn Verifier>,
        backend: Arc<dyn Backend>,
        limits: Limits,
        finalized_slot: Slot,
    ) -> Self {
        let metrics = Metrics::new();
        let quota = Quota::new(&limits, genesis.get_members().len());
        let state = State {
            chain: Chain::new(backend.clone(), finalized_slot),
            slot_proofs: Default::default(),
            pending: PendingTable::new(
                quota,
                genesis.get_parameters().clone(),
                finalized_slot,
                metrics.pending_bytes.clone(),
            ),
            shutdown: CancellationToken::new(),
            is_ready: AtomicBool::new(false),
            genesis,
            verifier,
            backend,
            limits,
            metrics,
        };
        Self {
            state: Arc::new(state),
        }
    }

    /// Registers the `delmora_api_*` metrics. `registry` must have no prefix.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.state.metrics.register_metrics(registry);
    }

    /// Records the transfers recovered from the WAL as pending, without submitting them.
    pub fn restore_pending(&self, transfers: &[Transfer]) -> Result<(), BackendError> {
        admission::restore_transfers(&self.state, transfers)
    }

    /// Opens the transfer and block endpoints. Call it when the rejoin (R6.1) is done.
    pub fn set_ready(&self) {
        self.state.is_ready.store(true, Ordering::Release);
    }

    /// Completes the receipts of a decided block, which need not be published yet.
    pub fn publish_execution_certificate(&self, certificate: ExecutionCertificate) {
        self.state.slot_proofs.insert_certificate(certificate);
    }

    /// Makes `block` readable and answers the requests that wait for its transfers.
    ///
    /// Call it once per slot, in slot order, after the index and the archive hold the block.
    pub fn publish_block(&self, block: Arc<FinalizedBlock>) {
        // In this order, a transfer that has left the pending table has a readable block.
        self.state.chain.append_block(block.clone());
        self.state.pending.resolve_block(&block);
    }
}
