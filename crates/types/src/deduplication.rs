//! The exactly-once rule (R7): deadlines, index entries and their retention.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::BuildHasher;

use ahash::AHashMap;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::mutation::WindowMutation;
use crate::{Batch, Block, Hash, Header, Outcome, Slot, TransferKey, TransferRef, codec};

/// The two truncated hashes by which an [`IndexEntry`] recognizes a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprints {
    /// The first 16 bytes of SHA-256 of the body.
    pub exact: [u8; 16],
    /// The same with `expires_at_ms` set to 0.
    pub undated: [u8; 16],
}

impl Fingerprints {
    /// Hashes the body of `transfer`.
    pub fn compute(transfer: TransferRef<'_>) -> Self {
        Self::from_body_hash(transfer, &transfer.compute_body_hash())
    }

    /// Like [`Self::compute`], with a known SHA-256 of the body.
    pub fn from_body_hash(transfer: TransferRef<'_>, body_hash: &Hash) -> Self {
        let truncate_hash = |hash: &Hash| std::array::from_fn(|index| hash.0[index]);
        let exact = truncate_hash(body_hash);
        let undated = match transfer.get_expires_at_ms() {
            0 => exact,
            _ => truncate_hash(&Hash::compute(&transfer.get_undated_body())),
        };
        Self { exact, undated }
    }
}

/// The record of an applied transfer.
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
    utoipa::ToSchema,
)]
pub struct IndexEntry {
    /// The slot in which it took effect.
    pub slot: Slot,
    /// [`Fingerprints::undated`], or [`Fingerprints::exact`] in a slot of protocol version 1.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub fingerprint: [u8; 16],
    /// The entry counts in the slots that start at or before this time.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub retain_until_ms: u64,
}

impl IndexEntry {
    /// The `retain_until_ms` of a transfer that took effect under protocol version 1.
    pub const PERMANENT: u64 = u64::MAX;

    /// Returns the initial `retain_until_ms` of `key` in a block stamped `timestamp_ms`. It covers
    /// every deadline that the block accepts, and that of a UUIDv7 which is up to a window ahead.
    pub fn compute_retention_ms(
        key: &TransferKey,
        timestamp_ms: u64,
        deduplication_window_ms: u64,
    ) -> u64 {
        let horizon_ms = timestamp_ms.saturating_add(deduplication_window_ms);
        let id_time_ms = (key.get_time_ms()).filter(|time_ms| {
            *time_ms <= horizon_ms && !WindowMutation::IgnoreUuidTime.is_enabled()
        });
        id_time_ms.map_or(horizon_ms, |time_ms| {
            horizon_ms.max(time_ms + deduplication_window_ms)
        })
    }

    /// Returns the outcome of a body with this entry's key.
    pub fn classify_repeat(&self, body: &Fingerprints) -> Outcome {
        match self.fingerprint == body.undated || self.fingerprint == body.exact {
            true => Outcome::Duplicate,
            false => Outcome::Conflict,
        }
    }
}

/// One write to the index. It replaces any earlier entry of `key`.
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
    utoipa::ToSchema,
)]
pub struct IndexUpdate {
    /// The transfer's key.
    #[serde(flatten)]
    pub key: TransferKey,
    /// Its new entry.
    #[serde(flatten)]
    pub entry: IndexEntry,
}

impl IndexUpdate {
    /// The size of the encoding.
    pub const BYTE_SIZE: usize = 52;

    /// Returns the `index_hash` of a slot with these `updates`. `salt` is [`Block::compute_salt`] from
    /// protocol version 3 on.
    pub fn compute_list_hash(updates: &[Self], salt: Option<Hash>) -> Hash {
        let mut bytes = Vec::with_capacity(size_of::<u32>() + updates.len() * Self::BYTE_SIZE);
        codec::write_list(updates, &mut bytes).expect("sequence lengths fit in u32");
        Hash::compute(&[&bytes, salt.as_ref().map_or(&[], |salt| &salt.0)])
    }
}

/// The applied transfers whose retention has not ended.
pub trait TransferIndex {
    /// The storage error.
    type Error;

    /// Returns the latest entry of each of the distinct `keys`, in order. An entry whose
    /// `retain_until_ms` is before the start of the next slot may be returned or omitted.
    fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>, Self::Error>;
}

impl<S: BuildHasher> TransferIndex for HashMap<TransferKey, IndexEntry, S> {
    type Error = Infallible;

    fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>, Infallible> {
        Ok(keys.iter().map(|key| self.get(key).copied()).collect())
    }
}

/// A question to the history of applied transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryQuery {
    /// The transfer's key.
    pub key: TransferKey,
    /// The transfer's deadline. Without it, the search covers the last two windows.
    pub deadline_ms: Option<u64>,
}

/// The answer to a [`HistoryQuery`], as of the last appended slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryAnswer {
    /// The id was applied. Of several entries, this is the first that is retained through the
    /// deadline, or else the last. No other was applied in the window before the deadline.
    Applied(IndexEntry),
    /// The id was not applied in the window before the deadline, or without a deadline, at all.
    Absent,
    /// This validator lacks a part of that history, or the search needs a deadline.
    Indeterminate,
}

/// The result of R7 for one block.
pub(crate) struct Deduplicated {
    pub outcomes: Vec<Outcome>,
    /// The initial entries of the applied transfers, in block order.
    pub insertions: Vec<IndexUpdate>,
    /// One update for each repeat that raised its entry's retention, in block order.
    pub extensions: Vec<IndexUpdate>,
}

/// R7 for one block.
pub(crate) struct Deduplicator<'a> {
    pub block: &'a Block,
    /// `None` selects protocol version 1.
    pub window_ms: Option<u64>,
}

impl Deduplicator<'_> {
    fn iter_transfers(&self) -> impl Iterator<Item = (TransferRef<'_>, &Hash)> {
        let body_hashes = self
            .block
            .get_batches()
            .iter()
            .flat_map(Batch::get_body_hashes);
        self.block.iter_transfers().zip(body_hashes)
    }

    /// Returns the deadline of `transfer`, or its outcome if the block's timestamp excludes it.
    fn check_deadline(&self, transfer: TransferRef<'_>) -> Result<u64, Outcome> {
        let timestamp_ms = self.block.get_header().timestamp_ms;
        let Some(window_ms) = self.window_ms else {
            let is_valid = !transfer.is_expired_at(timestamp_ms);
            return is_valid
                .then_some(IndexEntry::PERMANENT)
                .ok_or(Outcome::Expired);
        };
        match transfer.get_deadline_ms(window_ms) {
            Some(deadline_ms)
                if deadline_ms > timestamp_ms.saturating_add(window_ms)
                    && !WindowMutation::AcceptEarly.is_enabled() =>
            {
                Err(Outcome::Early)
            }
            Some(deadline_ms)
                if deadline_ms >= timestamp_ms || WindowMutation::AcceptExpired.is_enabled() =>
            {
                Ok(deadline_ms)
            }
            _ => Err(Outcome::Expired),
        }
    }

    fn compute_fingerprints(&self, transfer: TransferRef<'_>, body_hash: &Hash) -> Fingerprints {
        let mut fingerprints = Fingerprints::from_body_hash(transfer, body_hash);
        if self.window_ms.is_none() {
            fingerprints.undated = fingerprints.exact;
        }
        fingerprints
    }

    fn build_insertion(&self, transfer: TransferRef<'_>, body_hash: &Hash) -> IndexUpdate {
        let Header {
            slot, timestamp_ms, ..
        } = *self.block.get_header();
        let key = transfer.get_key();
        let compute_retention_ms =
            |window_ms| IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms);
        let entry = IndexEntry {
            slot,
            fingerprint: self.compute_fingerprints(transfer, body_hash).undated,
            retain_until_ms: self
                .window_ms
                .map_or(IndexEntry::PERMANENT, compute_retention_ms),
        };
        IndexUpdate { key, entry }
    }

    /// Returns [`Deduplicated::insertions`] for known `outcomes`.
    pub fn list_insertions(&self, outcomes: &[Outcome]) -> Vec<IndexUpdate> {
        (self.iter_transfers().zip(outcomes))
            .filter(|(_, outcome)| **outcome == Outcome::Applied)
            .map(|((transfer, body_hash), _)| self.build_insertion(transfer, body_hash))
            .collect()
    }

    /// Decides each transfer. `start_ms` is the start of the block's slot.
    pub fn decide_outcomes<I: TransferIndex + ?Sized>(
        &self,
        index: &I,
        start_ms: u64,
    ) -> Result<Deduplicated, I::Error> {
        let transfer_count = self.block.get_transfer_count();
        let mut keys = Vec::with_capacity(transfer_count);
        let mut key_indexes = AHashMap::with_capacity(transfer_count);
        let assign_key_index = |transfer: TransferRef<'_>| {
            let deadline_ms = self.check_deadline(transfer)?;
            let key_index = key_indexes
                .entry(transfer.get_key())
                .or_insert_with_key(|key| {
                    keys.push(*key);
                    keys.len() - 1
                });
            Ok((*key_index, deadline_ms))
        };
        let candidates: Vec<_> = self.block.iter_transfers().map(assign_key_index).collect();
        let mut entries = index.find_entries(&keys)?;
        for entry in &mut entries {
            entry.take_if(|entry| entry.retain_until_ms < start_ms);
        }

        let (mut insertions, mut extensions) = (Vec::with_capacity(keys.len()), Vec::new());
        let decide_outcome = |((transfer, body_hash), candidate)| {
            let (key_index, deadline_ms): (usize, u64) = match candidate {
                Ok(candidate) => candidate,
                Err(outcome) => return outcome,
            };
            let Some(entry) = &mut entries[key_index] else {
                let insertion = self.build_insertion(transfer, body_hash);
                entries[key_index] = Some(insertion.entry);
                insertions.push(insertion);
                return Outcome::Applied;
            };
            if deadline_ms > entry.retain_until_ms && !WindowMutation::SkipExtension.is_enabled() {
                entry.retain_until_ms = deadline_ms;
                let (key, entry) = (keys[key_index], *entry);
                extensions.push(IndexUpdate { key, entry });
            }
            entry.classify_repeat(&self.compute_fingerprints(transfer, body_hash))
        };
        let outcomes = (self.iter_transfers().zip(candidates))
            .map(decide_outcome)
            .collect();
        Ok(Deduplicated {
            outcomes,
            insertions,
            extensions,
        })
    }
}
