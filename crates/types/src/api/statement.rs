//! The frames of a member's statement, in a response and in a saved file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    BodyLocation, EncodedBody, FinalizedBlock, Hash, MemberId, Sibling, Slot, SlotProof,
    StatementHead, StatementStep, codec, merkle,
};

/// One frame or line of a statement. In JSON it is an object whose only key names the variant.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum StatementFrame {
    /// The first frame.
    Start(StatementStart),
    /// The member's transfers in one slot of the range. A slot without any has no frame.
    Entries(StatementSlot),
    /// Stands for the transfers of a slot after the range, up to the next proof.
    Step(StatementStep),
    /// Proves all frames before it.
    Proof(HeadProof),
    /// The last frame: the proof of the range's last slot, which bounds all later timestamps.
    #[schema(value_type = SlotProof)]
    End(Arc<SlotProof>),
}

/// The member and the slots of a statement.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct StatementRange {
    /// The debtor or creditor of every transfer.
    pub member: MemberId,
    /// The first slot.
    pub from: Slot,
    /// The last slot, inclusive. Without it the statement follows the chain.
    pub to: Option<Slot>,
}

/// The first frame of a statement.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct StatementStart {
    /// The version of the format, which is 1.
    pub version: u8,
    /// What the statement lists.
    pub range: StatementRange,
    /// The head before `from`. The next head is its hash, so the first proof covers it.
    pub head: StatementHead,
    /// The proof of the slot before `from`, or of `from` if that is the first slot of protocol
    /// version 2. It bounds all earlier timestamps.
    #[schema(value_type = SlotProof)]
    pub slot_proof: Arc<SlotProof>,
}

impl StatementStart {
    /// The current value of `version`.
    pub const VERSION: u8 = 1;
}

/// The applied transfers that a member sent or received in one slot.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct StatementSlot {
    /// The slot.
    pub slot: Slot,
    /// The timestamp of its block.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub timestamp_ms: u64,
    /// The number of the first transfer. A member's transfers count from 1, without gaps.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub first_number: u64,
    /// The transfers, in block order.
    #[borsh(
        serialize_with = "EncodedBody::write_all",
        deserialize_with = "EncodedBody::read_all"
    )]
    pub transfers: Vec<EncodedBody>,
}

impl StatementSlot {
    /// Returns `None` without `transfers`. The stream that sends the result sets `first_number`.
    pub fn new(slot: Slot, timestamp_ms: u64, transfers: Vec<EncodedBody>) -> Option<Self> {
        (!transfers.is_empty()).then_some(Self {
            slot,
            timestamp_ms,
            first_number: 0,
            transfers,
        })
    }

    /// Like [`Self::new`], with the transfers of `member` among the `locations` of `finalized`.
    pub fn from_block(
        finalized: &FinalizedBlock,
        locations: &[BodyLocation],
        member: MemberId,
    ) -> Option<Self> {
        let header = finalized.block.get_header();
        let transfers = BodyLocation::select_bodies(locations, &finalized.block, member);
        Self::new(header.slot, header.timestamp_ms, transfers)
    }

    /// Returns what this slot adds to the member's head.
    pub fn compute_step(&self) -> StatementStep {
        let bodies: Vec<_> = self.transfers.iter().map(EncodedBody::as_bytes).collect();
        StatementStep::new(
            self.slot,
            self.timestamp_ms,
            Hash::compute_many(&bodies).into_iter(),
        )
    }

    /// Returns the size of the bodies.
    pub fn count_bytes(&self) -> usize {
        self.transfers
            .iter()
            .map(|body| body.as_bytes().len())
            .sum()
    }
}

/// The proof of a member's head after one slot.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct HeadProof {
    /// The path from the head to the slot's `statements_root`.
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    pub path: Vec<Sibling>,
    /// The proof of the slot.
    #[schema(value_type = SlotProof)]
    pub slot_proof: Arc<SlotProof>,
}

/// The result of one read of a statement from storage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementPage {
    /// The slots with transfers, ascending.
    pub slots: Vec<StatementSlot>,
    /// The last slot that was examined.
    pub last_slot: Slot,
}
