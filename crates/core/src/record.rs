//! WAL records. The borsh encoding of [`Record`] is a stored format: append variants, never reorder.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_mempool::Run;
use delmora_types::{Batch, CommitCertificate, Manifest, Slot, ValidatorIndex, View};

use crate::message::{
    Certificate, Decision, Position, Proposal, Timeout, TimeoutCertificate, Vote, Watermark,
};

/// A record, and the slot that the archive must hold before the record may be deleted (R8).
#[derive(Clone, Debug)]
pub struct LogEntry {
    pub retain_through: Slot,
    pub record: Record,
}

/// One fact that survives a restart.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Transfers that this validator accepted as their origin.
    Submitted(
        #[borsh(
            serialize_with = "Run::write_list",
            deserialize_with = "Run::read_list"
        )]
        Vec<Run>,
    ),
    /// A verified batch, retained through the given slot.
    Batch(Batch, Slot),
    /// A block whose batches precede this record.
    Manifest(Manifest),
    Proposal(Box<Proposal>),
    Vote(Vote),
    Timeout(Timeout),
    /// The prepare certificate that the next commit vote (L2) or lock vote (C2) relies on.
    PrepareCertificate(Certificate),
    /// The certificate by which a view was entered (V3).
    Entry(TimeoutCertificate),
    Decision(Decision),
    Commit(CommitCertificate),
    Rejoin(RejoinState),
    PeerWatermarks(Vec<(ValidatorIndex, Watermark)>),
    /// Release 0.4.0 cannot read it.
    Override(FloorOverride),
    /// This validator may send a proposal for the view before its record is on disk (V7). Only
    /// slots of protocol version 4 have it, since release 0.4.0 cannot read it.
    Reservation {
        slot: Slot,
        view: View,
    },
}

impl Record {
    /// An operator's statement that the key has never signed. A WAL without it is lost state (R6.2).
    pub const FIRST_START: Self = Self::Rejoin(RejoinState {
        position: Position {
            signing_floor: Slot(0),
            wal_sequence: 0,
        },
        is_state_lost: false,
        is_floor_overridden: false,
        pruned_through: Slot(0),
    });
}

/// The durable part of R6. The last record wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinState {
    pub position: Position,
    /// State was lost and no floor covers the loss yet.
    pub is_state_lost: bool,
    /// `position.signing_floor` only orders the watermarks: an operator lifted it, or it is that of an abandoned chain.
    pub is_floor_overridden: bool,
    /// Vote records through this slot may be deleted, so these slots are never signed again, even
    /// if the archive loses them.
    pub pruned_through: Slot,
}

impl RejoinState {
    /// Returns whether an override has lifted the floor, and no loss has followed it.
    pub fn is_override_in_effect(&self) -> bool {
        self.is_floor_overridden && !self.is_state_lost
    }
}

/// An operator's override (R6.4). The last record wins, and a later [`RejoinState`] without an
/// override in effect ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FloorOverride {
    /// The finalized slot of the halted chain.
    pub slot: Slot,
    /// The cluster's time when the override applied.
    pub time_ms: u64,
    pub status: OverrideStatus,
}

/// Whether the chain was halted at [`FloorOverride::slot`], as the operator stated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OverrideStatus {
    Unconfirmed,
    /// A peer has certified a slot above the window, before or after the override.
    Disputed,
    Confirmed,
}

impl FloorOverride {
    /// Returns the last slot whose block can confirm the override. The first window's blocks may
    /// all have been proposed before the halt.
    pub(crate) fn get_last_slot(&self, window: u64) -> Slot {
        self.slot + 2 * window
    }
}

/// What a host keeps in memory from one process to the next, and loses when it boots (R6.1, S8).
/// No backup or disk snapshot contains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RuntimeRecord {
    /// No message above this position has left the host.
    pub position: Position,
    /// The tag of the process that wrote the record.
    pub process_tag: u32,
    /// The accepted time minus the monotonic clock. `None` accepts the wall clock at the next start.
    pub clock_offset_ms: Option<i64>,
    /// How far backward steps have lowered `clock_offset_ms`, so that their correction needs no
    /// confirmation. The encoding omits it, because release 0.5.0 reads that.
    #[borsh(skip)]
    pub backward_step_ms: u64,
}

impl RuntimeRecord {
    /// Accompanies [`Record::FIRST_START`], so that a first start needs no [`crate::Resume`].
    pub const FIRST_START: Self = Self {
        position: Position {
            signing_floor: Slot(0),
            wal_sequence: 0,
        },
        process_tag: 0,
        clock_offset_ms: None,
        backward_step_ms: 0,
    };

    /// Returns whether a WAL at `position` is current. If another process has advanced it, that
    /// process kept no record, and may have signed beyond it.
    pub(crate) fn confirms_wal(&self, position: Position) -> bool {
        position == self.position
            || (position > self.position && position.get_process_tag() == self.process_tag)
    }

    /// Returns whether `other` differs only by the jitter of reading two clocks.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        const MAX_JITTER_MS: u64 = 100;
        let offsets_ms = self.clock_offset_ms.zip(other.clock_offset_ms);
        self.position == other.position
            && self.backward_step_ms.abs_diff(other.backward_step_ms) <= MAX_JITTER_MS
            && offsets_ms
                .is_some_and(|(own_ms, other_ms)| own_ms.abs_diff(other_ms) <= MAX_JITTER_MS)
    }
}
