//! The runtime's handle to the API.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use delmora_mempool::Run;
use delmora_types::api::{BlockSummary, Impairment};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ExecutionCertificate, FinalizedBlock, Genesis, Verifier};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::follower_queue::FollowerQueue;
use crate::metrics::Metrics;
use crate::proof_watch::ProofWatch;
use crate::shared_absences::SharedAbsences;
use crate::state::State;
use crate::transfers::admission::Admitter;
use crate::transfers::pending::{PendingMetrics, PendingRuns};
use crate::usage::{UsageMetrics, UsageTracker};
use crate::{Backend, Limits};

/// The runtime's handle to the API. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Api {
    pub(crate) state: Arc<State>,
}

impl Api {
    /// Creates the API of a validator that has published the slots through its backend's chain
    /// state. Transfer and block endpoints answer 503 until [`Api::set_ready`].
    pub fn new(
        genesis: Genesis,
        verifier: Arc<dyn Verifier>,
        backend: impl Into<Backend>,
        limits: Limits,
    ) -> Self {
        let Backend {
            reader,
            health,
            submitter,
            attester,
        } = backend.into();
        let metrics = Metrics::new();
        let tip = reader.get_chain_state();
        let pending = Arc::new(PendingRuns::new(&limits, &tip, &metrics));
        let chain = Arc::new(Chain::new(reader.clone(), tip.get_link().slot));
        let create_admitter = |submitter| {
            let (pending, chain, reader) = (pending.clone(), chain.clone(), reader.clone());
            Admitter::new(
                pending,
                chain,
                verifier,
                reader,
                submitter,
                limits.thread_count,
            )
        };
        let shutdown = CancellationToken::new();
        let state = State {
            followers: FollowerQueue::new(tip.get_link().slot),
            usage: Arc::new(UsageTracker::new(reader.clone())),
            proof_cache: Default::default(),
            proof_watch: ProofWatch::new(chain.clone(), reader.clone()),
            shared_absences: SharedAbsences::new(),
            skipped_repeats: Default::default(),
            finality_maximum: Default::default(),
            record_throttle: Default::default(),
            admitter: submitter.map(create_admitter),
            pending,
            chain,
            stream_cancellation: shutdown.child_token(),
            shutdown,
            impairment: Default::default(),
            is_ready: AtomicBool::new(false),
            is_retired: AtomicBool::new(false),
            genesis,
            genesis_json: Default::default(),
            reader,
            health,
            attester,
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
        registry.register_collector(Box::new(UsageMetrics(Arc::downgrade(&self.state.usage))));
        registry.register_collector(Box::new(PendingMetrics(Arc::downgrade(
            &self.state.pending,
        ))));
    }

    /// Records the undecided runs of the WAL as pending and charges them, without submitting them.
    pub fn restore_pending(&self, runs: &[Run]) {
        if let Some(admitter) = &self.state.admitter {
            admitter.restore_runs(runs);
        }
    }

    /// Opens the transfer and block endpoints. Call it when the rejoin (R6.1) is done.
    pub fn set_ready(&self) {
        self.state.is_ready.store(true, Ordering::Release);
    }

    /// Closes the transfer and block endpoints of a validator that has left the validator set (G5),
    /// and aborts its streams.
    pub fn set_retired(&self) {
        self.state.is_retired.store(true, Ordering::Release);
        self.state.is_ready.store(false, Ordering::Release);
        self.state.stream_cancellation.cancel();
    }

    /// Sets what submissions and probes report as `Delmora-Impaired`. An impairment ends the
    /// submissions that have asked for that. It does not block.
    pub fn set_impairment(&self, impairment: Option<Impairment>) {
        (self.state.impairment)
            .send_if_modified(|current| std::mem::replace(current, impairment) != impairment);
    }

    /// Completes the receipts of a decided block, which need not be published yet.
    pub fn publish_execution_certificate(&self, certificate: ExecutionCertificate) {
        self.state.proof_cache.insert_certificate(certificate);
    }

    /// Returns the summary of `block`. Its latency runs from its slot's start, or from the first
    /// admission of its oldest transfer, which was `max_wait` ago.
    fn summarize_block(&self, block: &FinalizedBlock, max_wait: Duration) -> BlockSummary {
        // A block that is fetched before the validator is ready says nothing about the network's latency.
        if !self.state.is_ready.load(Ordering::Acquire) {
            return BlockSummary::new(block, None);
        }
        let now_ms = get_unix_time_ms();
        let previous = self.state.chain.get_latest_summary();
        let start_ms = (previous.filter(|previous| previous.slot.next() == block.link.slot))
            .and_then(|previous| previous.next_start_ms)
            .unwrap_or(block.block.get_header().timestamp_ms);
        let finality_ms = (now_ms.saturating_sub(start_ms)).max(max_wait.as_millis() as u64);
        (self.state.finality_maximum.lock()).record_latency(now_ms, finality_ms);
        BlockSummary {
            finality_ms: Some(finality_ms),
            ..BlockSummary::new(block, Some(now_ms))
        }
    }

    /// Makes `block` readable and answers the requests that wait for its transfers.
    ///
    /// Call it in slot order, after the index and the archive hold the block. Only a state sync may
    /// skip slots.
    pub fn publish_block(&self, block: Arc<FinalizedBlock>) {
        if block.link.slot != self.state.chain.get_finalized_slot().next() {
            self.state.pending.table.require_lookups();
        }
        let tip = self.state.reader.get_chain_state();
        if tip.get_absence_rules().is_none() {
            self.state.skipped_repeats.record_block(&block);
        }
        self.state.usage.record_block(&block);
        (self.state.chain).set_cache_sizes(&self.state.compute_scaled_limits());
        let clock_ms = (self.state.admitter.as_ref()).map_or_else(get_unix_time_ms, |admitter| {
            admitter.submitter.get_clock_ms()
        });
        self.state
            .pending
            .resolve_block(&block, &tip, clock_ms, |max_wait| {
                let summary = self.summarize_block(&block, max_wait);
                self.state.chain.append_block(block.clone(), summary);
            });
        self.state.followers.release_slot(block.link.slot);
    }
}
