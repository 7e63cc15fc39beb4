//! Peer messages. On the wire each one is its borsh encoding; the link authenticates the sender.

mod agreement;
mod data;
mod key_list;
mod limits;
mod liveness;
mod recovery;
mod sync;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::size_limits::MessageLimits;
use delmora_types::{
    Assertion, Batch, Checkpoint, Coin, CoinShare, ExecutionCertificate, Hash, Manifest, Signature,
    Slot, View,
};

pub use self::agreement::{
    Certificate, Decision, Lock, Proposal, Statement, Timeout, TimeoutCertificate, Vote, VoteKind,
    build_coin_message, build_proposal_message, build_timeout_message,
};
pub use self::data::{BatchOffer, Envelope, Item, MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, Route};
pub use self::key_list::KeyList;
pub use self::liveness::{Health, Heartbeat, Liveness};
pub use self::recovery::{
    CheckpointVote, Echo, ExecutionVote, Position, RejoinAnswer, Status, Watermark,
};
pub use self::sync::{SyncContent, SyncPayload, SyncReply, SyncRequest};

/// As [`Message::Archived`], it tells a retired validator that the sender has read every block intact
/// since its set took over (G5).
pub(crate) const VERIFIED_ARCHIVE_SLOT: Slot = Slot(0);

/// Traffic classes, each with its own queue and connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Consensus,
    Batch,
    Sync,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Consensus, Self::Batch, Self::Sync];
}

/// Everything that one validator sends to another.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
    strum::EnumDiscriminants,
)]
#[strum_discriminants(name(MessageKind), derive(strum::VariantArray))]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    SyncReply(SyncReply),
    Proposal(Box<Proposal>),
    Vote(Vote),
    Certificate(Certificate),
    Timeout(Timeout),
    TimeoutCertificate(TimeoutCertificate),
    CoinShare {
        slot: Slot,
        view: View,
        share: CoinShare,
    },
    Coin {
        slot: Slot,
        view: View,
        coin: Coin,
    },
    Decision(Decision),
    BatchOffer(BatchOffer),
    /// Asks for data of one slot (R4). A peer that lacks it does not reply.
    Request {
        slot: Slot,
        #[borsh(deserialize_with = "limits::read_items")]
        items: Vec<Item>,
    },
    /// The reply to [`Item::Manifest`].
    Manifest(Manifest),
    /// The reply to [`Item::Batch`].
    Batch(Batch),
    /// The reply to a request for items that the sender has only in its archive (R3). Slot 0
    /// instead confirms a verified archive to a retired validator (G5).
    Archived(Slot),
    /// Asks for finalized history (R10).
    SyncRequest(SyncRequest),
    /// Asks for the recipient's current state in `first..=last` (R5).
    StateRequest {
        first: Slot,
        last: Slot,
    },
    Status(Status),
    Watermark(Watermark),
    RejoinRequest {
        nonce: [u8; 32],
    },
    RejoinAnswer(Box<RejoinAnswer>),
    CheckpointVote(CheckpointVote),
    Checkpoint(Checkpoint),
    ExecutionVote(ExecutionVote),
    ExecutionCertificate(ExecutionCertificate),
    /// Asks the recipient to check and sign an assertion (R9). If it cannot, it does not reply.
    AttestationRequest(Assertion),
    Attestation {
        digest: Hash,
        signature: Signature,
    },
    /// Asks for the proofs of the configurations after this number (G6).
    ProofRequest {
        after: u64,
    },
    Proofs(Vec<ConfigurationProof>),
    /// Asks the recipient to be the origin of the sender's key generation records (G4).
    Records(#[borsh(deserialize_with = "limits::read_records")] Vec<GovernanceRecord>),
    /// The ingress substitutes it for an agreement message of a slot whose validators it does not know yet.
    Unverifiable(Slot),
    /// The highest protocol version of the sender's release, while a lower one is in force (G8).
    SupportedVersion(u32),
    /// The bytes of transfers that the sender has accepted and not sealed (D7). Only a hint.
    Demand {
        queued_bytes: u64,
    },
    /// Release 0.4.0 knows no type from here on.
    Liveness(Liveness),
}

impl MessageKind {
    /// Returns the lane that carries such a message.
    pub fn get_lane(self) -> Lane {
        match self {
            Self::SyncReply => Lane::Sync,
            Self::BatchOffer
            | Self::Batch
            | Self::AttestationRequest
            | Self::Proofs
            | Self::Records => Lane::Batch,
            _ => Lane::Consensus,
        }
    }
}

impl Message {
    /// Returns the lane that carries this message.
    pub fn get_lane(&self) -> Lane {
        MessageKind::from(self).get_lane()
    }

    /// Returns the one of `limits` that applies to this message.
    pub fn get_max_bytes(&self, limits: MessageLimits) -> usize {
        limits.get_max_bytes(self.get_lane() == Lane::Sync)
    }

    /// Returns the slot and view of a message that belongs to a slot's agreement.
    pub fn get_slot_and_view(&self) -> Option<(Slot, View)> {
        let statement = match self {
            Self::Vote(vote) => vote.statement,
            Self::Certificate(certificate) => certificate.statement,
            Self::Decision(decision) => decision.certificate.statement,
            Self::Proposal(proposal) => return Some((proposal.get_slot(), proposal.get_view())),
            Self::Timeout(Timeout { slot, view, .. })
            | Self::TimeoutCertificate(TimeoutCertificate { slot, view, .. })
            | Self::CoinShare { slot, view, .. }
            | Self::Coin { slot, view, .. } => return Some((*slot, *view)),
            _ => return None,
        };
        Some((statement.slot, statement.view))
    }
}
