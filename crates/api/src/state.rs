//! The state that all requests share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_types::Genesis;
use delmora_types::api::{Status, ValidatorState};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::error::ApiError;
use crate::finality_maximum::FinalityMaximum;
use crate::follower_queue::FollowerQueue;
use crate::metrics::Metrics;
use crate::proof_cache::ProofCache;
use crate::records::RecordAdmitter;
use crate::transfers::admission::Admitter;
use crate::transfers::skipped_repeats::SkippedRepeats;
use crate::{Backend, Limits};

pub(crate) struct State {
    pub genesis: Genesis,
    pub backend: Arc<dyn Backend>,
    pub limits: Limits,
    pub chain: Chain,
    pub followers: FollowerQueue,
    pub proof_cache: ProofCache,
    pub skipped_repeats: SkippedRepeats,
    pub admitter: Arc<Admitter>,
    pub record_admitter: RecordAdmitter,
    pub finality_maximum: Mutex<FinalityMaximum>,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    /// Aborts the streams. It is cancelled at shutdown and at retirement, after which no slot follows.
    pub stream_cancellation: CancellationToken,
    pub is_ready: AtomicBool,
    pub is_retired: AtomicBool,
}

impl State {
    /// Fails until the rejoin (R6.1) is done, after retirement and during shutdown.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        if self.is_retired.load(Ordering::Acquire) {
            return Err(ApiError::service_unavailable(
                "this validator is retired; use another",
            ));
        }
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
