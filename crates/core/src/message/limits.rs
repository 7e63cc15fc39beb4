//! The limits on each type of message that apply before or while it is decoded (D8).

use std::io::{self, Read};

use borsh::BorshDeserialize;
use delmora_types::governance::GovernanceRecord;

use super::{Item, MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, MessageKind};

/// A participant has at most two due actions.
const MAX_RECORD_COUNT: usize = 2;
/// A list reserves at most this many items before they are read, since its stated length may be false.
const MAX_RESERVED_COUNT: usize = 128;
/// The fields around a batch, a record or a list.
const FIELD_BYTES: usize = 1 << 10;
/// A proposal with the signatures of the most validators, and the coins of 15,000 views.
const MAX_CERTIFIED_BYTES: usize = 1 << 20;

impl MessageKind {
    /// Returns the limit on the encoding, or `None` if only that of the lane applies, which grows with the blocks.
    pub fn get_max_bytes(self) -> Option<usize> {
        match self {
            Self::SyncReply | Self::Proofs => None,
            Self::Records => Some(MAX_RECORD_COUNT * (MAX_BATCH_BYTES + FIELD_BYTES)),
            Self::BatchOffer | Self::Batch | Self::AttestationRequest => {
                Some(MAX_BATCH_BYTES + FIELD_BYTES)
            }
            Self::Request | Self::Manifest => {
                Some(MAX_BLOCK_BATCHES * size_of::<Item>() + FIELD_BYTES)
            }
            Self::Proposal
            | Self::Certificate
            | Self::Timeout
            | Self::TimeoutCertificate
            | Self::Decision
            | Self::RejoinAnswer
            | Self::Checkpoint
            | Self::ExecutionCertificate => Some(MAX_CERTIFIED_BYTES),
            Self::Vote
            | Self::CoinShare
            | Self::Coin
            | Self::Archived
            | Self::SyncRequest
            | Self::StateRequest
            | Self::Status
            | Self::Watermark
            | Self::RejoinRequest
            | Self::CheckpointVote
            | Self::ExecutionVote
            | Self::Attestation
            | Self::ProofRequest
            | Self::Unverifiable
            | Self::SupportedVersion
            | Self::Demand
            | Self::Liveness => Some(FIELD_BYTES),
        }
    }
}

fn read_list<R: Read, T>(
    reader: &mut R,
    max_count: usize,
    read_item: impl Fn(&mut R) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > max_count {
        let message = format!("a list of {count} items exceeds the limit of {max_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    // `collect` would not know the length, and would move each item through its error adapter.
    let mut items = Vec::with_capacity(count.min(MAX_RESERVED_COUNT));
    for _ in 0..count {
        items.push(read_item(reader)?);
    }
    Ok(items)
}

pub(super) fn read_items<R: Read>(reader: &mut R) -> io::Result<Vec<Item>> {
    read_list(reader, MAX_BLOCK_BATCHES, Item::deserialize_reader)
}

pub(super) fn read_records<R: Read>(reader: &mut R) -> io::Result<Vec<GovernanceRecord>> {
    read_list(
        reader,
        MAX_RECORD_COUNT,
        GovernanceRecord::read_validator_record,
    )
}
