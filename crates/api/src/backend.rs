//! The interface between the HTTP API and the validator runtime.

use std::sync::Arc;

use delmora_mempool::Run;
use delmora_types::api::{BlockSummary, Health, SlotTrace, StatementPage, Status};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::{
    Assertion, BodyHashes, ChainState, Checkpoint, Configuration, FinalizedBlock, HistoryAnswer,
    HistoryQuery, IndexEntry, LocalPostDatedTimes, MemberId, ReceiptPaths, Sibling, SignatureSet,
    Slot, SlotSummary, StatementHead, Transfer, TransferKey,
};
use tokio::sync::oneshot;

/// A storage failure. The API logs it and answers with a retryable error.
pub type BackendError = Box<dyn std::error::Error + Send + Sync>;

/// What the API needs from the runtime.
pub struct Backend {
    /// Serves lookups, blocks, statements and proofs.
    pub reader: Arc<dyn ChainReader>,
    /// Serves the status, the health checks and the metrics.
    pub health: Arc<dyn HealthReporter>,
    /// `None` for an observer, which answers submissions with 503, and `unknown` only while it is current.
    pub submitter: Option<Arc<dyn Submitter>>,
    /// Without it, a request that needs an attestation is answered 503.
    pub attester: Option<Arc<dyn Attester>>,
}

impl<T: ChainReader + HealthReporter + Submitter + Attester> From<Arc<T>> for Backend {
    fn from(validator: Arc<T>) -> Self {
        Self {
            reader: validator.clone(),
            health: validator.clone(),
            submitter: Some(validator.clone()),
            attester: Some(validator),
        }
    }
}

/// The finalized chain. Only the methods `look_up_*` and `read_*` may block; they are called on
/// blocking threads.
pub trait ChainReader: Send + Sync + 'static {
    /// Returns the index entry of each key, in order. The result must reflect every block that was
    /// passed to [`crate::Api::publish_block`], and may reflect later finalized blocks.
    /// An entry whose retention has ended may be omitted.
    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError>;

    /// Like [`Self::look_up_transfers`], but returns `None` instead of doing I/O or failing.
    fn find_cached_entries(&self, _keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        None
    }

    /// Returns what this validator knows about the post-dated ids (I7). It covers at least the slots of
    /// an earlier [`Self::get_chain_state`].
    fn get_post_dated_times(&self) -> LocalPostDatedTimes;

    /// Answers from the index and from the entries that have left it, in order.
    fn look_up_history(&self, queries: &[HistoryQuery])
    -> Result<Vec<HistoryAnswer>, BackendError>;

    /// Returns whether [`Self::look_up_history`] needs no history for `queries`, and so no cold store.
    fn can_answer_from_live_tables(&self, _queries: &[HistoryQuery]) -> bool {
        false
    }

    /// Returns the state after the last executed block, which later lookups reflect. That block
    /// need not be published yet.
    fn get_chain_state(&self) -> Arc<ChainState>;

    /// Returns whether a read of a published `slot` avoids the cold store.
    fn is_slot_local(&self, _slot: Slot) -> bool {
        true
    }

    /// Reads a published block without its batches.
    fn read_summary(&self, slot: Slot) -> Result<SlotSummary, BackendError> {
        Ok(SlotSummary::from(&*self.read_block(slot)?))
    }

    /// Reads the sizes and counts of a published block.
    fn read_block_summary(&self, slot: Slot) -> Result<BlockSummary, BackendError> {
        Ok(BlockSummary::new(&*self.read_block(slot)?, None))
    }

    /// Reads a published block.
    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError>;

    /// Reads what the receipts of a published `slot` share, if they can be built without its whole block.
    fn read_receipt_source(
        &self,
        _slot: Slot,
    ) -> Result<Option<Arc<dyn ReceiptSource>>, BackendError> {
        Ok(None)
    }

    /// Returns the state after `slot` if that is one of the last few executed.
    fn get_recent_state(&self, slot: Slot) -> Option<Arc<ChainState>>;

    /// The statement heads after each multiple of this slot count are stored.
    fn get_statement_period(&self) -> u64;

    /// Reads the state after a published `slot` that is a multiple of [`Self::get_statement_period`].
    fn read_period_state(&self, slot: Slot) -> Result<Arc<ChainState>, BackendError> {
        (self.get_recent_state(slot)).ok_or_else(|| "this reader stores no states".into())
    }

    /// Reads the stored head of `member` after a published `slot`, and its
    /// path. Returns `None` if the member joined later.
    fn read_statement_head(
        &self,
        member: MemberId,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>, BackendError>;

    /// Reads the transfers of `member` in a prefix of the published slots `first..=last`.
    /// The page must not continue past a slot with a stored head of that member.
    fn read_statement_page(
        &self,
        member: MemberId,
        first: Slot,
        last: Slot,
    ) -> Result<StatementPage, BackendError>;

    /// Returns up to `max_count` proofs, from that of configuration `after + 1` on. A proof is listed
    /// before the block of its `header` is published.
    fn list_configuration_proofs(&self, _after: u64, _max_count: usize) -> Vec<ConfigurationProof> {
        Vec::new()
    }

    /// Returns the encoded reply to an observer's encoded sync request (R10-R12), and fails if that
    /// is malformed. With `is_local_only`, it returns `None` instead of reading the cold store.
    fn read_sync_reply(
        &self,
        _request: &[u8],
        _is_local_only: bool,
    ) -> Result<Option<Vec<u8>>, BackendError> {
        Err("this reader serves no sync".into())
    }

    /// Returns whether [`Self::read_assertion_verdict`] can read the cold store.
    fn needs_history(&self, _assertion: &Assertion) -> bool {
        true
    }

    /// Returns whether the finalized chain shows that `assertion` holds (R9).
    fn read_assertion_verdict(&self, _assertion: &Assertion) -> Result<bool, BackendError> {
        Ok(false)
    }

    /// Returns the checkpoint with the highest slot (R7).
    fn get_latest_checkpoint(&self) -> Option<Checkpoint>;

    /// Returns whether `checkpoint` is from a quorum of the validators of its slot (G7).
    fn has_quorum(&self, checkpoint: &Checkpoint) -> bool;
}

/// Builds the receipt paths of one finalized block.
pub trait ReceiptSource: Send + Sync + 'static {
    /// Returns the transfers that have used any of `keys`, with their paths. It may block.
    fn read_uses(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<(ReceiptPaths, Transfer)>, BackendError>;

    /// Returns applied transfers with any of `bodies`, by key. It may block, and omit scattered ones.
    fn read_copies(
        &self,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>, BackendError>;

    /// Returns the memory that a cache of it takes.
    fn get_memory_bytes(&self) -> usize;
}

/// The condition of the process. Only the methods `read_*` may block.
pub trait HealthReporter: Send + Sync + 'static {
    /// Returns the body of `GET /v1/status`.
    fn get_status(&self) -> Status;

    /// Like [`Self::get_status`] with empty `peers`, for the probes that each bank sends several times a second.
    fn get_status_without_peers(&self) -> Status {
        Status {
            peers: Vec::new(),
            ..self.get_status()
        }
    }

    /// Returns why a validator that has caught up is not healthy (a halt, its signing floor, a
    /// storage failure), or `None` if it is healthy.
    fn get_unready_reason(&self) -> Option<String>;

    /// Returns why the process needs a restart, or `None`.
    fn get_liveness_failure(&self) -> Option<String> {
        None
    }

    /// Returns the `health` of `GET /v1/status`.
    fn get_health(&self) -> Health {
        Health::default()
    }

    /// Reads what this process or an earlier one observed of `slot`.
    fn read_slot_trace(&self, _slot: Slot) -> Option<SlotTrace> {
        None
    }

    /// Returns all metrics in the OpenMetrics text format.
    fn render_metrics(&self) -> String;
}

/// The path of transfers and records into blocks. No method blocks.
pub trait Submitter: Send + Sync + 'static {
    /// Takes runs that are valid under `configuration`, and keeps each transfer until it appears in a
    /// finalized block, expires or loses its key. Dropping a run releases its quota.
    /// Signals `persisted` once they are on disk, and drops it if the write fails.
    ///
    /// A block whose [`crate::Api::publish_block`] has begun must not count as such an appearance.
    /// This call never refuses: the admission quotas bound the bytes outstanding.
    fn submit_transfers(
        &self,
        runs: Vec<Run>,
        configuration: &Configuration,
        persisted: oneshot::Sender<()>,
    );

    /// Puts a checked record into a block (G2). It is not durable, so its sender repeats it until
    /// it is executed.
    fn submit_record(&self, _record: GovernanceRecord) {}

    /// Returns the calibrated clock (S7), which a wrong wall clock of this validator does not move.
    fn get_clock_ms(&self) -> u64 {
        get_unix_time_ms()
    }

    /// Returns the Unix times at which the next batches are expected to be sealed. An inaccurate
    /// time costs clients latency, never correctness.
    fn get_seal_times_ms(&self) -> Vec<u64>;
}

/// The source of validators' attestations.
pub trait Attester: Send + Sync + 'static {
    /// Asks all validators to check and sign `assertion` (R9). The result proves it.
    /// Its sender is dropped if enough signatures do not arrive within a few seconds.
    fn request_attestations(&self, assertion: Assertion) -> oneshot::Receiver<SignatureSet>;
}
