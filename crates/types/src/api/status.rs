//! JSON bodies that describe a validator, a block or an error.

use serde::{Deserialize, Serialize};

use crate::{FinalizedBlock, Hash, Outcome, Slot, SlotSummary, ValidatorIndex, View};

/// Whether a validator serves transfers and blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorState {
    /// From its start until its rejoin (R6.1) is done.
    CatchingUp,
    /// From then on, also in a halt and below its signing floor.
    Ready,
}

/// The body of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Status {
    /// Whether this validator serves transfers and blocks.
    pub state: ValidatorState,
    /// This validator's index, or 65535 for an observer.
    pub validator: ValidatorIndex,
    /// The highest finalized slot, or 0.
    pub finalized_slot: Slot,
    /// The chain hash of `finalized_slot`.
    pub chain_hash: Hash,
    /// This validator signs nothing for slots up to this one (R6.3).
    pub signing_floor: Slot,
    /// The other validators.
    #[serde(default)]
    pub peers: Vec<PeerStatus>,
    /// What an operator must know. Absent with `peers=false`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<Health>,
    /// Present if this server is an observer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observer: Option<ObserverStatus>,
}

/// The part of the status that only an observer has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ObserverStatus {
    /// The `name` in its config file.
    pub name: String,
    /// The time since the timestamp of its last block.
    pub lag_ms: u64,
}

/// One validator's view of its own and the network's condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Health {
    /// This validator's Unix time.
    pub time_ms: u64,
    /// The highest slot that `f + 1` validators report as finalized.
    pub network_slot: Slot,
    /// The time since this validator last finalized a slot, or since its start.
    pub stall_ms: u64,
    /// The highest `finality_ms` of the slots in the last five minutes and
    /// since this validator has been ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_finality_ms: Option<u64>,
    /// The validators that are silent or cannot sign, whether or not their link is up.
    pub unresponsive: Vec<ValidatorIndex>,
    /// The validators that are disconnected for proven misbehaviour.
    pub banned: Vec<ValidatorIndex>,
    /// The validators whose key two processes use.
    pub duplicate_key: Vec<ValidatorIndex>,
    /// Conditions that need attention but leave this validator fit to serve.
    pub warnings: Vec<String>,
    /// Why `/readyz` fails, apart from `catching_up`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unready_reason: Option<String>,
    /// The version of this validator's binary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<String>,
}

/// What a validator knows about a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PeerStatus {
    /// The peer's index.
    pub validator: ValidatorIndex,
    /// The finalized slot that the peer last reported, if any.
    pub finalized_slot: Option<Slot>,
    /// Whether the link to the peer is up.
    pub connected: bool,
    /// The highest protocol version of the peer's release. A peer reports it only while a lower version
    /// is in force.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supported_protocol_version: Option<u32>,
}

/// One line of `GET /v1/block-summaries`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BlockSummary {
    /// The block's slot.
    pub slot: Slot,
    /// The hash of its header.
    pub block_hash: Hash,
    /// The chain hash of the previous slot.
    pub parent_chain_hash: Hash,
    /// The chain hash of this slot.
    pub chain_hash: Hash,
    /// The proposer's timestamp.
    pub timestamp_ms: u64,
    /// The validator that built the block.
    pub proposer: ValidatorIndex,
    /// The view of this validator's commit certificate; any view above `backup_views` is a coin view.
    pub view: View,
    /// The size of the header and the batches.
    pub byte_size: usize,
    /// The number of transfers, skipped ones included.
    pub transfer_count: usize,
    /// The number of transfers that took effect.
    pub applied_count: usize,
    /// When the next slot starts. Absent under protocol version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_start_ms: Option<u64>,
    /// This validator's clock when it finalized the slot. Recent slots only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finalized_at_ms: Option<u64>,
    /// The time until then from the slot's start, or if that is longer, from this validator's first
    /// admission of the oldest transfer that the block decides. Recent slots only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finality_ms: Option<u64>,
}

impl BlockSummary {
    /// Summarizes `finalized`.
    pub fn new(finalized: &FinalizedBlock, finalized_at_ms: Option<u64>) -> Self {
        let (byte_size, outcomes) = (finalized.block.get_byte_size(), &finalized.outcomes);
        Self {
            finalized_at_ms,
            ..Self::from_parts(&finalized.into(), byte_size, outcomes)
        }
    }

    /// Summarizes a block of `byte_size` bytes without its batches.
    pub fn from_parts(summary: &SlotSummary, byte_size: usize, outcomes: &[Outcome]) -> Self {
        let header = &summary.header;
        let is_applied = |outcome: &&Outcome| **outcome == Outcome::Applied;
        Self {
            slot: header.slot,
            block_hash: summary.certificate.block_hash,
            parent_chain_hash: summary.parent_chain_hash,
            chain_hash: summary.link.chain_hash,
            timestamp_ms: header.timestamp_ms,
            proposer: header.proposer,
            view: summary.certificate.view,
            byte_size,
            transfer_count: outcomes.len(),
            applied_count: outcomes.iter().filter(is_applied).count(),
            next_start_ms: summary.execution.map(|execution| execution.next_start_ms),
            finalized_at_ms: None,
            finality_ms: None,
        }
    }
}

/// The body of `GET /v1/slots?timestamp_ms=`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SlotAtTime {
    /// The lowest slot whose block is stamped at or after the requested time.
    pub slot: Slot,
    /// The timestamp of that block.
    pub timestamp_ms: u64,
}

/// An error response (RFC 9457).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Problem {
    /// The reason phrase of `status`.
    pub title: String,
    /// The HTTP status code.
    pub status: u16,
    /// The cause.
    pub detail: String,
    /// The parameter, header, body field or limit at fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// The limit that was exceeded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u64>,
}
