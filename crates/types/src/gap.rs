//! Finalized slots whose stored data a validator lacks (R10).

use crate::{Hash, Slot};

/// What is missing in a [`Gap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapContent {
    /// The archive's blocks, which were skipped or are damaged.
    Blocks,
    /// The slots' writes to the index.
    KeyLists {
        /// Only the writes with a lower `retain_until_ms` may be left out.
        live_from_ms: u64,
    },
    /// The slots' permanent writes to the index, which storage loads from its permanent log.
    LoggedEntries,
    /// Records of the permanent log (I6). The gap holds their numbers in place of slots, and the
    /// log's hash in place of the chain hash.
    PermanentRecords,
}

/// Consecutive finalized slots whose content must be fetched from peers, newest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// What is missing.
    pub content: GapContent,
    /// The oldest missing slot, at least 1.
    pub first: Slot,
    /// The newest missing slot.
    pub last: Slot,
    /// The chain hash of `last`, if the local stores have it.
    pub last_chain_hash: Option<Hash>,
}
