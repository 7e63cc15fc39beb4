//! Per-validator settings. None of them affects safety, and validators may differ in all of them.

use std::sync::Arc;

use delmora_types::governance::{Participant, TrustedConfiguration};
use delmora_types::{Genesis, SecretKey, Signer, ValidatorIndex, Verifier};
use serde::{Deserialize, Serialize};

use crate::RuntimeRecord;
use crate::message::Position;

/// How votes, timeouts and coin shares reach the validators that need their certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VoteRouting {
    /// To two collectors per region, which send the certificate to their region.
    #[default]
    Collectors,
    /// To every validator. Saves one regional hop per round and is off because it multiplies the
    /// message count; use it below about 15 validators. See `journal/vote-routing.md`.
    AllToAll,
}

/// How an origin's batches reach the other validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BatchRouting {
    /// To the leader and to a relay and a standby in each region.
    #[default]
    Relays,
    /// To every validator. Saves one regional hop and is off because it multiplies cross-region
    /// bytes and saturates a busy origin's link; use it in a small single-region network.
    /// See `journal/batch-routing.md`.
    Direct,
}

/// A protocol rule that the simulator can remove, to show that its invariants detect the removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::EnumString, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Mutation {
    /// V1: messages leave before their fsync.
    SendBeforeSync,
    /// V7: a restarted leader proposes in a view that it has reserved.
    ForgetReservation,
    /// V7: a proposal leaves before its reservation's fsync.
    TrustUnsyncedReservation,
    /// V2: proposals ignore the highest lock.
    IgnoreHighestLock,
    /// V4, L2, C2: the current view stays open after its timeout.
    VoteAfterTimeout,
    /// L4: a view that was timed out before its deadline stays open.
    VoteAfterEarlyTimeout,
    /// V3, V5: a view that was timed out before it was entered is open.
    ForgetTimeoutsOnEntry,
    /// C4: any proposer's prepare certificate is a lock.
    LockNonWinner,
    /// V6: "no lock" ranks equal to a lock in view 0.
    RankNoLockAsViewZero,
    /// C7: a sampled view has no deadline.
    SkipSampleDeadline,
    /// C4, C7: a timeout at a sampled view's deadline omits the winner's prepare certificate.
    SkipLockAtSampleDeadline,
    /// L3: the entry certificate is not forwarded.
    SkipEntryForwarding,
    /// R5: state is not requested after a drop.
    SkipStateRequest,
    /// R5: coin view votes are not sent again to their proposer.
    SkipResendToProposer,
    /// R5: a peer that becomes active is not asked for its state.
    SkipResetOnRoleChange,
    /// R6.1: a validator is ready before it has executed the slots that its WAL certifies.
    ReadyBeforeReplay,
    /// R6.1: a quorum that starts needs no answer from the other validators.
    SkipSilentPeers,
    /// R6.1, R6.2: any runtime record confirms the WAL.
    TrustWalBehindRecord,
    /// S8: a validator signs with any clock after a boot.
    TrustBootClock,
    /// R6.3: a validator overrides every loss by itself, as the simulator's Byzantine validators do.
    IgnoreLostState,
    /// R6.2: an empty data directory counts as a first start.
    TrustEmptyDirectory,
    /// R6: a validator that lost state sets no signing floor.
    SkipSigningFloor,
    /// R11: one peer's chain hash confirms a state.
    TrustOneChainHash,
    /// R11: a state is not checked against its slot's commitment.
    SkipStateCheck,
    /// R12: restored blocks are not checked against the chain.
    SkipGapCheck,
    /// I6: restored records are not checked against the head of the permanent log.
    SkipPermanentRecordCheck,
    /// R12: a key list may omit its live updates.
    AcceptOmittedKeyList,
    /// R12: no entry is expected to outlive its block by more than one deduplication window.
    FetchOneWindowOfKeyLists,
    /// R12: key lists are complete only from the start of the ledger's next slot, whatever the gap.
    OmitKeyListsByLedgerTime,
    /// S2: a batch that was verified under one configuration is valid under all.
    KeepRevokedBatches,
    /// G3: a validator signs for slots whose configuration omits it.
    SignAsNonMember,
    /// G3: a slot's quorum is that of the genesis.
    KeepGenesisQuorum,
    /// G4: a validator takes part in a key generation while it, or a quorum of the new set, cannot sign.
    DealBelowFloor,
    /// G5: a validator may be stopped before the new set has the chain.
    RetireAtOnce,
    /// G5: a validator claims the whole chain while the restoration of a gap is paused.
    IgnorePausedGaps,
    /// G5: retired validators count towards the finalized slot that `f + 1` report, and no quorum lowers it.
    CountRetiredStatuses,
    /// G3: a validator signs for slots of a protocol version that it does not implement.
    SignUnsupportedVersion,
    /// G3, C7: a view follows the protocol version in force, instead of that of its slot.
    SampleByVersionInForce,
    /// G7: a checkpoint of a retired set is served although the own chain does not confirm it.
    AcceptRetiredCheckpoint,
    /// G7: `f + 1` equal chain hashes confirm a state.
    ConfirmStateWithoutQuorum,
    /// G7: a validator follows the chain before proofs lead to its `trusted_configuration`.
    SkipTrustedConfiguration,
}

/// The `[consensus]` section of a validator's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub vote_routing: VoteRouting,
    pub batch_routing: BatchRouting,
    /// Cap on a leader view's deadline (L3). 0 times out every leader view when it starts.
    pub max_leader_timeout_ms: u64,
    /// How long before a slot's start a batch should reach its leader.
    pub seal_margin_ms: u64,
    /// Reports this validator's round trip, so that central regions lead (S9). Turn it off on more than
    /// `f` validators to draw leaders evenly, which costs about 25 ms. See `journal/central-leaders.md`.
    pub central_leaders: bool,
    /// Number of unverified transfers that starts a signature check before its deadline.
    pub verification_batch_size: usize,
    /// A validator that is further behind skips to a recent state (R11).
    pub max_replayed_slots: u64,
    /// The host's uptime at the start, if it is known (S8).
    #[serde(skip)]
    pub start_uptime_ms: Option<u64>,
    /// A position that this key has signed, from outside the host. A WAL below it is lost state (R6.2).
    #[serde(skip)]
    pub witnessed_position: Position,
    /// The key may have signed more than the runtime record shows, which then confirms no WAL (R6.1).
    #[serde(skip)]
    pub is_record_outdated: bool,
    /// The cores that the process may use, which limit its verification jobs.
    #[serde(skip)]
    pub core_count: usize,
    /// A small verification job starts this much later, unless a block waits for it. That saves CPU
    /// time and can delay a vote by one job, so only a shared machine sets it (`journal/wake-ups.md`).
    #[serde(skip)]
    pub small_job_delay_ms: u64,
    /// A stalled slot asks for state again (R5). The simulator also runs without this, so that it
    /// detects a drop which the other rules of R5 miss.
    #[serde(skip)]
    pub requests_stalled_state: bool,
    #[cfg(feature = "mutations")]
    #[serde(skip)]
    pub mutation: Option<Mutation>,
    /// Sign under protocol versions 1 and 2 as release 0.4.0 does, so that the simulator can build such chains.
    #[cfg(feature = "mutations")]
    #[serde(skip)]
    pub emulates_release_0_4_0: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            vote_routing: VoteRouting::default(),
            batch_routing: BatchRouting::default(),
            max_leader_timeout_ms: 8_000,
            seal_margin_ms: 10,
            central_leaders: true,
            verification_batch_size: 4_096,
            // Range sync executes these in about a minute, and leaves no gap to restore.
            max_replayed_slots: 4_096,
            start_uptime_ms: None,
            witnessed_position: Position::default(),
            is_record_outdated: false,
            core_count: 2,
            small_job_delay_ms: 0,
            requests_stalled_state: true,
            #[cfg(feature = "mutations")]
            mutation: None,
            #[cfg(feature = "mutations")]
            emulates_release_0_4_0: false,
        }
    }
}

impl Config {
    /// Returns the limit on running verification jobs. It leaves one of many cores to the other threads.
    pub fn get_max_verification_jobs(&self) -> usize {
        self.core_count.saturating_sub(1).clamp(2, 32)
    }

    pub(crate) fn signs_legacy_versions(&self) -> bool {
        #[cfg(feature = "mutations")]
        return self.emulates_release_0_4_0;
        #[cfg(not(feature = "mutations"))]
        false
    }

    #[cfg(feature = "mutations")]
    pub(crate) fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    #[cfg(not(feature = "mutations"))]
    pub(crate) const fn is_mutated(&self, _: Mutation) -> bool {
        false
    }
}

/// The identity and settings of one validator process.
#[derive(Clone)]
pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub index: ValidatorIndex,
    pub signer: Arc<dyn Signer>,
    /// The verifier of any configuration.
    pub verifier: Arc<dyn Verifier>,
    /// Signs and decrypts in a key generation (G4).
    pub secret_key: Arc<SecretKey>,
    /// Untrusted sources of configuration proofs (G6).
    pub bootstrap_peers: Vec<Participant>,
    /// Until it is proved, the validator exchanges only statuses and proofs (G7).
    pub trusted_configuration: Option<TrustedConfiguration>,
    pub config: Config,
    /// Random and different at every start: the rejoin nonce (R6.1) and the seed of peer selection.
    pub nonce: [u8; 32],
    /// The last [`crate::Output::runtime_record`], if the host has not booted since.
    pub runtime_record: Option<RuntimeRecord>,
}
