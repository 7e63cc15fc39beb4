//! The state that all requests share, and the runtime's handle to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_types::api::{Status, ValidatorState};
use delmora_types::{ExecutionCertificate, FinalizedBlock, Genesis, Slot, Transfer, Verifier};
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::pending::PendingTable;
use crate::quota::Quota;
use crate::scheduler::Scheduler;
use crate::slot_proofs::SlotProofCache;
use crate::{Backend, BackendError, Limits, admission, block_stream};

pub(crate) struct State {
    pub genesis: Genesis,
    pub verifier: Arc<dyn Verifier>,
    pub backend: Arc<dyn Backend>,
    pub limits: Limits,
    pub chain: Chain,
    pub slot_proofs: SlotProofCache,
    pub pending: PendingTable,
    pub scheduler: Arc<Scheduler>,
    pub stream_permits: Arc<Semaphore>,
    pub encoding_permits: Arc<Semaphore>,
    /// Separate, because a permit is held while the cold store does not answer.
    pub cold_encoding_permits: Arc<Semaphore>,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    is_ready: AtomicBool,
}

impl State {
    /// Fails until the rejoin (R6.1) is done, and during shutdown.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        if !self.is_ready.load(Ordering::Acquire) {
            return Err(ApiError::service_unavailable(
                "this validator is catching up",
            ));
        }
        if self.shutdown.is_cancelled() {
            return Err(ApiError::shutting_down());
        }
        Ok(())
    }

    /// Returns the backend's status, limited to what the other endpoints already serve: a client
    /// that sees `ready` or a finalized slot is never answered 503 or 404 for it.
    pub fn get_status(&self) -> Status {
        let mut status = self.backend.get_status();
        if !self.is_ready.load(Ordering::Acquire) {
            status.state = ValidatorState::CatchingUp;
        }
        if let Some(summary) = self.chain.get_latest_summary() {
            (status.finalized_slot, status.chain_hash) = (summary.slot, summary.chain_hash);
        }
        status
    }
}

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
            slot_proofs: SlotProofCache::default(),
            pending: PendingTable::new(
                quota,
                genesis.get_parameters().clone(),
                finalized_slot,
                metrics.pending_bytes.clone(),
            ),
            scheduler: Scheduler::new(limits.clone()),
            stream_permits: Arc::new(Semaphore::new(limits.max_streams)),
            encoding_permits: Arc::new(Semaphore::new(block_stream::MAX_PRIVATE_ENCODINGS)),
            cold_encoding_permits: Arc::new(Semaphore::new(block_stream::MAX_PRIVATE_ENCODINGS)),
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
