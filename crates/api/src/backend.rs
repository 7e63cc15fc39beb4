//! The interface between the HTTP API and the validator runtime.

use std::sync::Arc;

use delmora_types::api::Status;
use delmora_types::{
    Assertion, Checkpoint, FinalizedBlock, IndexEntry, SignatureSet, Slot, Transfer, TransferKey,
};
use tokio::sync::oneshot;

/// A storage failure. The API logs it and answers with a retryable error.
pub type BackendError = Box<dyn std::error::Error + Send + Sync>;

/// What the API needs from the validator. Only [`Backend::read_block`] may block for long.
pub trait Backend: Send + Sync + 'static {
    /// Returns the body of `GET /v1/status`.
    fn get_status(&self) -> Status;

    /// Returns why a validator that has caught up is not healthy (a halt, its signing floor, a
    /// storage failure), or `None` if it is healthy.
    fn get_unready_reason(&self) -> Option<String>;

    /// Returns why the process needs a restart, or `None`.
    fn get_liveness_failure(&self) -> Option<String> {
        None
    }

    /// Returns all metrics in the OpenMetrics text format.
    fn render_metrics(&self) -> String;

    /// Takes verified transfers and keeps each until it appears in a finalized block or expires.
    /// Signals `persisted` once they are on disk, and drops it if the write fails.
    ///
    /// This call never refuses: the admission quotas bound the bytes outstanding.
    fn submit(&self, transfers: Vec<Transfer>, persisted: oneshot::Sender<()>);

    /// Returns the Unix times at which the next batches are expected to be sealed. An inaccurate
    /// time costs clients latency, never correctness.
    fn get_seal_times_ms(&self) -> Vec<u64>;

    /// Returns the index entry of each key, in order. The result must reflect every block that was
    /// passed to [`crate::Api::publish_block`], and may reflect later finalized blocks.
    ///
    /// Small submissions call this on an I/O thread.
    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError>;

    /// Returns whether a read of a published `slot` avoids the cold store. Called on the blocking
    /// thread pool.
    fn is_slot_local(&self, _slot: Slot) -> bool {
        true
    }

    /// Reads a published block. Called on the blocking thread pool.
    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError>;

    /// Asks all validators to check and sign `assertion` (R9). The result has `f + 1` signatures.
    /// Its sender is dropped if they do not arrive within a few seconds.
    fn request_attestations(&self, assertion: Assertion) -> oneshot::Receiver<SignatureSet>;

    /// Returns the checkpoint with the highest slot (R7).
    fn get_latest_checkpoint(&self) -> Option<Checkpoint>;
}
