//! Requests for finalized history, and their replies (R10-R12).

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{
    CertifiedBlock, ChainSnapshot, FinalizedBlock, Hash, IndexUpdate, Parameters, PermanentRecord,
    Slot, TotalsPart,
};

use super::KeyList;

/// What a [`SyncRequest`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncContent {
    /// Blocks that the requester will execute.
    CertifiedBlocks,
    /// Blocks with their results.
    FinalizedBlocks,
    /// A list whose entries are all retained until before `live_from_ms` comes without its updates.
    KeyLists { live_from_ms: u64 },
    /// The state after `last` or a later slot.
    State,
    /// The chain hash of `last`.
    ChainHash,
    /// Records of the permanent log (I6). The request holds their numbers in place of slots.
    PermanentRecords,
    /// A part of the totals of the state after `last`. Release 0.5.0 bans a peer for it, so it goes
    /// only to one that has sent a state without them.
    Totals { part_index: u32 },
}

/// Asks for the content of `slot_count` finalized slots through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncRequest {
    pub id: u64,
    pub content: SyncContent,
    pub last: Slot,
    pub slot_count: u64,
}

/// The reply to the request with `id`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncReply {
    pub id: u64,
    pub payload: SyncPayload,
}

/// A list starts at the request's `last` slot and descends. It may omit the oldest slots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
pub enum SyncPayload {
    Unavailable,
    CertifiedBlocks(Vec<CertifiedBlock>),
    FinalizedBlocks(Vec<FinalizedBlock>),
    KeyLists(Vec<KeyList>),
    /// A state and the block that yielded it. A state that would exceed the message lacks its totals.
    State(ChainSnapshot, Box<FinalizedBlock>),
    ChainHash(Hash),
    PermanentRecords(Vec<PermanentRecord>),
    Totals(TotalsPart),
}

impl SyncRequest {
    pub const MAX_SLOT_COUNT: u64 = 1_024;

    /// Iterates over the requested slots, newest first.
    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (1..=self.last.0)
            .rev()
            .take(self.slot_count as usize)
            .map(Slot)
    }
}

impl SyncReply {
    /// The highest result of [`Self::get_max_bytes`].
    pub const MAX_BYTES: usize = 1 << 20;

    /// Returns the size that only a reply with a single slot exceeds.
    pub fn get_max_bytes(parameters: &Parameters) -> usize {
        (parameters.max_block_bytes / 2 + (128 << 10)).min(Self::MAX_BYTES)
    }
}

impl SyncPayload {
    /// Checks the hashes inside key lists and between permanent records. Decoding checks those of blocks.
    pub fn check_hashes(&self) -> Result<(), &'static str> {
        let has_listed_hash = |list: &KeyList| {
            list.updates.is_empty()
                || IndexUpdate::compute_list_hash(&list.updates, list.salt)
                    == list.commitment.summary.index_hash
        };
        let is_linked = |pair: &[PermanentRecord]| pair[0].previous == pair[1].compute_log();
        match self {
            Self::KeyLists(lists) if !lists.iter().all(has_listed_hash) => {
                Err("key list does not match its index_hash")
            }
            Self::PermanentRecords(records) if !records.windows(2).all(is_linked) => {
                Err("permanent records do not form a hash chain")
            }
            _ => Ok(()),
        }
    }

    /// Returns how many slots of `request` this supplies, or `None` if it does not answer it.
    pub fn count_supplied_slots(&self, request: &SyncRequest) -> Option<u64> {
        let count_slots = |slots: Vec<Slot>| {
            let count = slots.len();
            request.iter_slots().take(count).eq(slots).then_some(count)
        };
        let count = match (request.content, self) {
            (SyncContent::CertifiedBlocks, Self::CertifiedBlocks(blocks)) => {
                count_slots(blocks.iter().map(|block| block.certificate.slot).collect())?
            }
            (SyncContent::FinalizedBlocks, Self::FinalizedBlocks(blocks)) => {
                count_slots(blocks.iter().map(|block| block.link.slot).collect())?
            }
            (SyncContent::KeyLists { .. }, Self::KeyLists(lists)) => lists.len(),
            (SyncContent::PermanentRecords, Self::PermanentRecords(records)) => records.len(),
            (SyncContent::State, Self::State(_, tip)) => usize::from(tip.link.slot >= request.last),
            (SyncContent::Totals { .. }, Self::Totals(_)) => 1,
            _ => 0,
        };
        Some(count as u64).filter(|count| (1..=request.slot_count).contains(count))
    }
}
