//! WAL records. The borsh encoding of [`Record`] is a stored format: append variants, never reorder.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Batch, CommitCertificate, Manifest, Slot, Transfer, ValidatorIndex};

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
            serialize_with = "Transfer::write_list",
            deserialize_with = "Transfer::read_list"
        )]
        Vec<Transfer>,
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
    /// An operator lifted `position.signing_floor`.
    pub is_floor_overridden: bool,
    /// Vote records through this slot may be deleted, so these slots are never signed again, even
    /// if the archive loses them.
    pub pruned_through: Slot,
}
