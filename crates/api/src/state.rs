//! The state that all requests share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use delmora_types::api::{Impairment, Status, ValidatorState};
use delmora_types::{Genesis, Slot};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::error::ApiError;
use crate::finality_maximum::FinalityMaximum;
use crate::follower_queue::FollowerQueue;
use crate::isolation::charged::StateGuard;
use crate::metrics::Metrics;
use crate::proof_cache::ProofCache;
use crate::proof_watch::ProofWatch;
use crate::record_throttle::RecordThrottle;
use crate::shared_absences::SharedAbsences;
use crate::transfers::admission::Admitter;
use crate::transfers::pending::PendingRuns;
use crate::transfers::skipped_repeats::SkippedRepeats;
use crate::usage::UsageTracker;
use crate::{Attester, ChainReader, HealthReporter, Limits};

pub(crate) struct State {
    pub genesis: Genesis,
    /// All responses share it.
    pub genesis_json: OnceLock<Bytes>,
    pub reader: Arc<dyn ChainReader>,
    pub health: Arc<dyn HealthReporter>,
    pub attester: Option<Arc<dyn Attester>>,
    /// Those that depend on the block size are in force as [`Self::compute_scaled_limits`].
    pub limits: Limits,
    pub chain: Arc<Chain>,
    pub followers: FollowerQueue,
    pub proof_cache: ProofCache,
    pub proof_watch: Arc<ProofWatch>,
    pub shared_absences: Arc<SharedAbsences>,
    pub skipped_repeats: SkippedRepeats,
    pub pending: Arc<PendingRuns>,
    /// `None` without a [`crate::Submitter`].
    pub admitter: Option<Arc<Admitter>>,
    pub record_throttle: RecordThrottle,
    pub finality_maximum: Mutex<FinalityMaximum>,
    pub usage: Arc<UsageTracker>,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    /// Aborts the streams. It is cancelled at shutdown and at retirement, after which no slot follows.
    pub stream_cancellation: CancellationToken,
    pub impairment: watch::Sender<Option<Impairment>>,
    pub is_ready: AtomicBool,
    pub is_retired: AtomicBool,
}

/// The oldest protocol version under which this release admits transfers and records.
const MIN_ADMITTING_VERSION: u32 = 3;

impl State {
    /// See [`ChainReader::get_chain_state`].
    pub fn get_tip(&self) -> StateGuard {
        self.reader.get_chain_state().into()
    }

    /// See [`ChainReader::get_recent_state`].
    pub fn get_recent_state(&self, slot: Slot) -> Option<StateGuard> {
        self.reader.get_recent_state(slot).map(StateGuard::from)
    }

    /// Fails if this server only serves reads.
    pub fn get_admitter(&self) -> Result<&Arc<Admitter>, ApiError> {
        let admitter = self.admitter.as_ref().ok_or_else(|| {
            ApiError::service_unavailable(
                "this server is a read-only observer; submit transfers and records to a validator",
            )
        })?;
        let tip = self.get_tip();
        let version = tip.get_configuration().get_protocol_version();
        if version < MIN_ADMITTING_VERSION {
            return Err(ApiError::service_unavailable(format!(
                "this validator is read-only, because its chain runs protocol version {version}; \
                 release 0.4.0 performs the switch to version {MIN_ADMITTING_VERSION}"
            )));
        }
        Ok(admitter)
    }

    pub fn is_observer(&self) -> bool {
        self.admitter.is_none()
    }

    pub fn compute_scaled_limits(&self) -> Limits {
        let tip = self.get_tip();
        let parameters = tip.get_configuration().get_parameters();
        self.limits.scale_to_block_size(parameters.max_block_bytes)
    }

    pub fn get_attester(&self) -> Result<&Arc<dyn Attester>, ApiError> {
        let detail = "this server cannot gather attestations; use a validator";
        (self.attester.as_ref()).ok_or_else(|| ApiError::service_unavailable(detail))
    }

    /// Fails until the rejoin (R6.1) is done, after retirement and during shutdown.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        if self.is_retired.load(Ordering::Acquire) {
            return Err(ApiError::service_unavailable(
                "this validator is retired; use another",
            ));
        }
        if !self.is_ready.load(Ordering::Acquire) {
            return Err(ApiError::service_unavailable(match self.is_observer() {
                true => "this observer is catching up",
                false => "this validator is catching up",
            }));
        }
        if self.shutdown.is_cancelled() {
            return Err(ApiError::shutting_down());
        }
        Ok(())
    }

    /// Returns the backend's status, limited to what the other endpoints already serve: a client
    /// that sees `ready` or a finalized slot is never answered 503 or 404 for it.
    pub fn get_status(&self, has_peers: bool) -> Status {
        let mut status = match has_peers {
            true => self.health.get_status(),
            false => self.health.get_status_without_peers(),
        };
        if !self.is_ready.load(Ordering::Acquire) {
            status.state = ValidatorState::CatchingUp;
        }
        if let Some(summary) = self.chain.get_latest_summary() {
            (status.finalized_slot, status.chain_hash) = (summary.slot, summary.chain_hash);
        }
        status
    }
}
