//! What a driver gives to the core and what it gets back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use delmora_mempool::Run;
use delmora_types::api::Impairment;
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::{
    Assertion, Block, CertifiedBlock, ChainLink, ChainState, Checkpoint, Configuration,
    ExecutionCertificate, FinalizedBlock, Gap, Hash, IndexUpdate, PermanentRecord, PostDatedTimes,
    SignatureSet, Slot, ValidatorIndex,
};

use crate::message::SyncRequest;
use crate::{
    Job, JobResult, LogEntry, Message, Rejection, ResumePrompt, RuntimeRecord, SigningState, Stage,
    Verified,
};

/// The driver's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// It never decreases, and has one origin for all processes until the host boots.
    pub monotonic_ms: u64,
    /// Unix time. It may step.
    pub wall_ms: u64,
}

/// Names one fsync request. Identifiers increase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(pub u64);

/// An event for [`crate::Replica::handle_input`].
#[derive(Clone, Debug)]
pub enum Input {
    /// A peer's message that passed [`crate::Ingress`].
    Message(ValidatorIndex, Verified<Message>),
    /// [`crate::Ingress`] refused a message of this peer, and [`Rejection::is_misbehavior`] holds.
    Misbehaved(ValidatorIndex, Rejection),
    /// The consensus link to this peer connected, or messages queued for it were dropped (R5).
    LinkReset(ValidatorIndex),
    /// The consensus link to this peer closed.
    LinkClosed(ValidatorIndex),
    /// Whether more than `f` peers see two processes with this validator's key. It may be repeated.
    DuplicateKeyReported(bool),
    /// Whether the WAL or the archive cannot be written, so that signing stalls. It may be repeated.
    DiskFailureReported(bool),
    /// The percentage of the last [`crate::LOAD_INTERVAL_MS`] in which the busiest thread that handles
    /// peers' messages was not idle (L8).
    LoadMeasured(u8),
    /// An operator's order to sign despite lost state or a floor, if the chain is halted after this slot (R6.4).
    OverrideSigningFloor(Slot),
    /// Runs whose signatures the driver verified. Its quota counts each until the last clone is dropped,
    /// and bounds the total.
    Submit {
        id: u64,
        runs: Vec<Run>,
        /// The configuration under which they were verified. It is or was in force.
        configuration: Configuration,
    },
    /// A record that the driver has checked (G2). It is not logged.
    SubmitRecord(GovernanceRecord),
    /// Every record up to this [`Output::sync`] request is on disk. It implies all earlier requests.
    Synced(SyncId),
    JobDone(JobResult),
    /// The result of an [`Action::Speculate`].
    Speculated {
        block_hash: Hash,
        link: ChainLink,
    },
    /// Gather attestations, and emit [`Action::FinishAttestations`] (R9). The scope is that of the
    /// local check; each has its own limit on open requests.
    RequestAttestations(CheckScope, Assertion),
    /// The result of an [`Action::CheckAssertion`]: the assertion's digest if it holds.
    AssertionChecked(CheckScope, Option<Hash>),
    /// Replaces the result of a check in [`CheckScope::LiveIndex`] that needs [`CheckScope::History`].
    AssertionDeferred(Assertion),
    /// The ledger executed the next [`Action::Finalize`].
    Executed(Arc<FinalizedBlock>, Arc<ChainState>),
    /// The archive is fsynced through this slot, which was reported `Executed` before.
    Archived(Slot),
    /// The ledger has durably performed the [`Action::InstallState`] with this state.
    StateInstalled(Arc<ChainState>),
    /// The gaps of the stores (R12). Report them at the start, after [`Input::StateInstalled`]
    /// and when they change, in order with [`Input::Restored`].
    GapsListed(GapReport),
    /// The gaps after an [`Action::Restore`], whether or not it succeeded.
    Restored(GapReport),
}

/// What the stores lack.
#[derive(Clone, Debug)]
pub struct GapReport {
    /// The ledger's last slot, read before the other fields.
    pub last_slot: Slot,
    /// The gaps that peers should fill now. It omits those whose restoration is paused.
    pub gaps: Vec<Gap>,
    /// No block or live index entry is known to be missing or unreadable.
    pub has_all_history: bool,
    /// Every block has been read intact since the validator set of this configuration took over.
    pub verified_configuration: u64,
    /// The exact times, once version 4 is in force and until the chain has agreed on them (I7).
    pub post_dated_times: Option<PostDatedTimes>,
}

/// Work for the driver. V1 is enforced inside the core: an action that depends on a record
/// appears only after the matching [`Input::Synced`].
#[derive(Debug, Default)]
pub struct Output {
    /// Before anything else, store this for [`crate::Setup::runtime_record`], or delete the last one.
    pub runtime_record: Option<RuntimeRecord>,
    /// Append these to the WAL, in order.
    pub records: Vec<LogEntry>,
    /// Then fsync the WAL and report [`Input::Synced`].
    pub sync: Option<SyncId>,
    /// Then, once `records` are on disk, records retained through this slot may be deleted.
    pub prune_through: Option<Slot>,
    /// Perform these now, in order.
    pub actions: Vec<Action>,
}

/// One effect of the core.
#[derive(Debug)]
pub enum Action {
    /// Send on the message's lane. `recipients` is not empty and excludes this validator.
    Send {
        recipients: Vec<ValidatorIndex>,
        message: Message,
    },
    /// Close the links to `peer` and refuse new ones for `duration_ms` (D9).
    BanPeer {
        peer: ValidatorIndex,
        duration_ms: u64,
        cause: Rejection,
    },
    /// Run off the consensus thread and report [`Input::JobDone`]. Jobs may finish in any order.
    RunJob(Job),
    /// Execute the next block of the chain and report [`Input::Executed`]. Unless `is_logged`, the
    /// WAL does not hold the block, so fsync the archive before publishing or reporting it (R1).
    Finalize {
        block: CertifiedBlock,
        is_logged: bool,
    },
    /// After the earlier [`Action::Finalize`], skip to this state and report [`Input::StateInstalled`].
    InstallState(Box<VerifiedState>),
    /// Durably store the proof of the configuration with this number (G6).
    StoreProof(u64, Box<ConfigurationProof>),
    /// End the process. The replica does nothing further.
    Stop(StopReason),
    /// Store this and report [`Input::Restored`]. One runs at a time, and it must not wait for execution.
    Restore(Restoration),
    /// Send `peer` the result of [`crate::build_sync_reply`]. The request may be dropped.
    ServeHistory {
        peer: ValidatorIndex,
        request: SyncRequest,
    },
    /// The transfers of this [`Input::Submit`] are on disk.
    ConfirmSubmission(u64),
    /// Execute this undecided block of the next slot without effect, and report
    /// [`Input::Speculated`]. Skipping it only delays receipts.
    Speculate(Block),
    /// The proof of a decided block's results. Its slot may be above the finalized slot.
    PublishExecutionCertificate(ExecutionCertificate),
    /// Check this against the finalized chain, off the consensus thread, and report
    /// [`Input::AssertionChecked`]. One check of each scope runs at a time.
    CheckAssertion(CheckScope, Assertion),
    /// The `f + 1` attestations of the assertion with `digest`, or `None` if they did not arrive.
    FinishAttestations {
        digest: Hash,
        signatures: Option<SignatureSet>,
    },
    /// The highest checkpoint so far. Its slot may be above the finalized slot.
    PublishCheckpoint(Checkpoint),
    /// Whether banks are better served by another validator has changed (L8).
    ReportImpairment(Option<Impairment>),
    ObserveStage {
        stage: Stage,
        /// The slot of a `SlotStartTo*` stage.
        slot: Option<Slot>,
        duration_ms: u64,
    },
}

/// Why a validator cannot continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    #[error(
        "slot {slot} runs protocol version {version}, and this release implements at most {}; start a newer release",
        Configuration::MAX_PROTOCOL_VERSION
    )]
    UnsupportedVersion { version: u32, slot: Slot },
    #[error(
        "validator_index {0} is not the index of key_file on the chain; see `delmora configuration show`"
    )]
    WrongIndex(ValidatorIndex),
    #[error("bootstrap_peers: validator {0} has another public_key on the chain")]
    FalseBootstrapPeer(ValidatorIndex),
    #[error(
        "trusted_configuration: the proofs give configuration {0} another hash; correct the setting, or start with an empty data_dir and current bootstrap_peers"
    )]
    UntrustedConfiguration(u64),
    #[error(
        "the local chain conflicts with a certified one at slot {0}; see \"Conflicting chains\" in docs/operations.md"
    )]
    ConflictingChain(Slot),
}

/// The progress of a validator that has left the validator set (G5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retirement {
    HandingOver,
    /// It may be stopped.
    Complete,
}

/// A state that the finalized chain commits to, and the block that yielded it (R11).
#[derive(Clone, Debug)]
pub struct VerifiedState {
    pub state: Arc<ChainState>,
    pub tip: FinalizedBlock,
}

/// Verified content for the newest slots of a gap (R12).
#[derive(Clone, Debug)]
pub enum Restoration {
    /// Consecutive blocks, oldest first.
    Blocks(Vec<FinalizedBlock>),
    /// Every index update of `slots` that is retained until `live_from_ms` or later, in any order.
    KeyLists {
        slots: RangeInclusive<Slot>,
        live_from_ms: u64,
        updates: Vec<IndexUpdate>,
    },
    /// Consecutive records of the permanent log, which descend from `last_number`.
    PermanentRecords {
        last_number: u64,
        records: Vec<PermanentRecord>,
    },
}

/// A snapshot for status endpoints and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// R6.1 is done. Never reverts.
    pub is_ready: bool,
    pub signing_state: SigningState,
    /// See [`SigningState::is_awaiting_floor`].
    pub is_awaiting_floor: bool,
    pub resume_prompt: Option<ResumePrompt>,
    /// The rest of the wait after a boot (S8), unless `f + 1` peers can sign earlier.
    pub boot_wait_ms: u64,
    pub signing_floor: Slot,
    pub finalized: Slot,
    /// The slot after `finalized` has a commit certificate, and its block has not arrived.
    pub is_next_block_missing: bool,
    /// The slots whose index entries are not restored yet (R12).
    pub missing_key_list_count: u64,
    /// The calibrated clock minus the wall clock.
    pub clock_offset_ms: i64,
    pub is_quorum_reachable: bool,
    pub retirement: Option<Retirement>,
    /// The number of `trusted_configuration` while no proof leads to it (G7).
    pub awaited_configuration: Option<u64>,
    /// The configurations in force so far whose proofs cannot be served (G6).
    pub missing_proof_count: u64,
    /// This validator is in the current set, and the key generation gave it no valid coin share (G4).
    pub is_coin_share_missing: bool,
    /// A configuration whose valid proof a peer serves, although the finalized chain contradicts it (G6).
    pub contradicted_configuration: Option<u64>,
    /// The current configuration, if `f + 1` of its validators report that they passed its first slot
    /// without it. An override may have abandoned it. Retired keys can report the same, so it is a hint.
    pub disputed_configuration: Option<u64>,
    /// The highest protocol version of each connected peer that has reported one (G8).
    pub supported_versions: BTreeMap<ValidatorIndex, u32>,
    /// One entry per validator of the current configuration.
    pub peers: Vec<PeerReport>,
}

/// What this validator knows of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerReport {
    pub validator: ValidatorIndex,
    /// The finalized slot in its latest status.
    pub finalized: Slot,
    /// Time since that status arrived.
    pub status_age_ms: Option<u64>,
    pub is_responsive: bool,
    /// It is rejoining or below its signing floor, by its latest status unless it is this validator.
    pub cannot_sign: bool,
    /// It stores every block and configuration proof, as far as it knows.
    pub has_all_history: bool,
    pub round_trip_ms: Option<u64>,
}

impl Report {
    /// Counts the *holders*: validators that respond, can sign and store the whole chain.
    pub fn count_holders(&self) -> usize {
        (self.peers.iter())
            .filter(|peer| peer.is_responsive && !peer.cannot_sign && peer.has_all_history)
            .count()
    }

    /// Returns whether a validator with missing blocks must delay further maintenance. With no
    /// holder the loss may be common to all validators, and waiting would not repair it.
    pub fn is_restoration_urgent(&self, quorum: usize) -> bool {
        (1..quorum).contains(&self.count_holders())
    }
}

/// Sizes of the core's state, each of which is bounded (R8).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub instance_count: usize,
    pub timer_count: usize,
    pub fetch_count: usize,
    pub manifest_count: usize,
    pub pool_entry_count: usize,
    pub pool_bytes: usize,
    /// The offers that wait to be forwarded. Their batches count in `pool_bytes`.
    pub relay_entry_count: usize,
    /// Bytes of own transfers that are queued or sealed, and not finalized.
    pub pending_bytes: usize,
}

/// What the check of an assertion may read (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckScope {
    /// The live tables of the index and the blocks that are on the local disk.
    LiveIndex,
    /// Also history tables and evicted blocks, which can be in the cold store.
    History,
}

impl CheckScope {
    /// In the order of their discriminants.
    pub const ALL: [Self; 2] = [Self::LiveIndex, Self::History];
}
