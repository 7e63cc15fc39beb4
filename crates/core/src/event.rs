//! Counters and stage timings: metrics for the node, branch coverage for the simulator.

use strum::{EnumCount, EnumIter, IntoStaticStr};

/// Something that the core counts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, EnumIter, IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    CertifiedInFastPath,
    CertifiedInBackupView,
    CertifiedInCoinView,
    CertifiedWithoutBlock,
    ExecutionVotedBeforeDecision,
    ExecutionVotedAfterDecision,
    ExecutionQuorumAfterReceipt,
    AssertionAttested,
    EnteredBackupView,
    EnteredCoinView,
    ProposedFreshBlock,
    ProposedLockedBlock,
    ProposedBeforeSync,
    ProposedBeforeVerification,
    LockAdopted,
    TimedOutByDeadline,
    TimedOutEarly,
    TimedOutByJoining,
    TimedOutByChainQuality,
    TimedOutFailedLeader,
    TimedOutBySuspension,
    TimedOutAfterCommitVote,
    TimedOutByCoin,
    CoinShareReleased,
    CoinShareRejected,
    DecidedInCurrentView,
    DecidedInOtherView,
    PrepareDeferred,
    BlockRejected,
    MessageEscalated,
    EntryCertificateForwarded,
    DroppedForFutureView,
    DroppedForFutureSlot,
    DroppedForWrongLeader,
    StateRequested,
    StalledStateRequested,
    StateSent,
    BatchSealed,
    BatchResent,
    TransferDeferred,
    BatchMissedTarget,
    BatchRelayed,
    BatchRelayedByStandby,
    /// The sum of the next four.
    BatchRefused,
    /// The pool holds all that it accepts from the origin (D7).
    BatchRefusedForCredit,
    /// The target slot is too old or too far ahead.
    BatchRefusedForTarget,
    /// The origin is banned or inactive.
    BatchRefusedForOrigin,
    /// The batch is already final, superseded or known to be invalid, so no block needs this copy.
    BatchRefusedAsObsolete,
    BatchInvalid,
    BatchLoggedAgain,
    VerificationStarted,
    CertificateRequested,
    ManifestRequested,
    BatchRequested,
    BlockRequested,
    HistoryRequested,
    SyncRequestTimedOut,
    SyncRequestOvertaken,
    SyncReplyRejected,
    RequestRefused,
    PeerBanned,
    AlarmRaised,
    PeerProbed,
    PeerFoundSilent,
    ReportedIsolation,
    ReportedSlowDisk,
    ReportedCatchUp,
    ReportedOverload,
    ReportedRoundTrip,
    ReportedOmission,
    VerificationPaused,
    BlockSynced,
    BlockRepaired,
    StateInstalled,
    StateLost,
    SigningFloorSet,
    SyncRequested,
    TimerFired,
}

/// A latency measurement. The `SlotStartTo*` stages are cumulative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// From the submission of a batch's oldest transfer to its sealing.
    BatchWait,
    /// From a batch's sealing to the start of its target slot.
    SealToSlotStart,
    /// From a batch verification job's start to its result.
    Verification,
    /// From an fsync request to its completion.
    Fsync,
    SlotStartToProposal,
    SlotStartToPrepareVote,
    SlotStartToCommitVote,
    SlotStartToCertificate,
    SlotStartToFinalized,
}
