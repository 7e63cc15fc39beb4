//! The exactly-once rule (R7): deadlines, index entries and their retention.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::mutation::WindowMutation;
use crate::{Block, Hash, Header, Outcome, Slot, TransferKey, TransferRef, codec};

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
        let exact = truncate_hash(body_hash);
        let undated = match transfer.get_expires_at_ms() {
            0 => exact,
            _ => truncate_hash(&Hash::compute(&transfer.get_undated_body())),
        };
        Self { exact, undated }
    }
}

fn truncate_hash(hash: &Hash) -> [u8; 16] {
    std::array::from_fn(|index| hash.0[index])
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
    /// Returns the fingerprints of every transfer. In protocol version 1, both are the exact one.
    fn list_fingerprints(&self) -> Vec<Fingerprints> {
        /// The undated copies of this many bodies are hashed together, within the CPU's cache.
        const GROUP_SIZE: usize = 128;
        let mut fingerprints = Vec::with_capacity(self.block.get_transfer_count());
        let exact_hashes = self.block.iter_body_hashes().map(truncate_hash);
        fingerprints.extend(exact_hashes.map(|exact| Fingerprints {
            exact,
            undated: exact,
        }));
        let mut dated = (self.block.iter_transfers().enumerate())
            .filter(|(_, transfer)| self.window_ms.is_some() && transfer.get_expires_at_ms() != 0)
            .peekable();
        let (mut buffer, mut group) = (Vec::new(), Vec::with_capacity(GROUP_SIZE));
        while dated.peek().is_some() {
            buffer.clear();
            for (index, transfer) in dated.by_ref().take(GROUP_SIZE) {
                let start = buffer.len();
                for part in transfer.get_undated_body() {
                    buffer.extend_from_slice(part);
                }
                group.push((index, start..buffer.len()));
            }
            let bodies = Vec::from_iter(group.iter().map(|(_, range)| &buffer[range.clone()]));
            for ((index, _), hash) in group.drain(..).zip(Hash::compute_many(&bodies)) {
                fingerprints[index].undated = truncate_hash(&hash);
            }
        }
        fingerprints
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

    fn build_insertion(&self, key: TransferKey, fingerprints: Fingerprints) -> IndexUpdate {
        let Header {
            slot, timestamp_ms, ..
        } = *self.block.get_header();
        let compute_retention_ms =
            |window_ms| IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms);
        let entry = IndexEntry {
            slot,
            fingerprint: fingerprints.undated,
            retain_until_ms: self
                .window_ms
                .map_or(IndexEntry::PERMANENT, compute_retention_ms),
        };
        IndexUpdate { key, entry }
    }

    /// Returns [`Deduplicated::insertions`] for known `outcomes`.
    pub fn list_insertions(&self, outcomes: &[Outcome]) -> Vec<IndexUpdate> {
        (self
            .block
            .iter_transfers()
            .zip(self.list_fingerprints())
            .zip(outcomes))
        .filter(|(_, outcome)| **outcome == Outcome::Applied)
        .map(|((transfer, fingerprints), _)| self.build_insertion(transfer.get_key(), fingerprints))
        .collect()
    }

    /// Decides each transfer. `start_ms` is the start of the block's slot.
    pub fn decide_outcomes<I: TransferIndex + ?Sized>(
        &self,
        index: &I,
        start_ms: u64,
    ) -> Result<Deduplicated, I::Error> {
        let transfer_count = self.block.get_transfer_count();
        let mut keys = Vec::<TransferKey>::with_capacity(transfer_count);
        // The table holds only indexes into `keys`, so that it fits the CPU's cache.
        let mut key_indexes = HashTable::<u32>::with_capacity(transfer_count);
        let hasher = ahash::RandomState::new();
        let assign_key_index = |transfer: TransferRef<'_>| {
            let deadline_ms = self.check_deadline(transfer)?;
            let key = transfer.get_key();
            let entry = key_indexes.entry(
                hasher.hash_one(key),
                |index| keys[*index as usize] == key,
                |index| hasher.hash_one(keys[*index as usize]),
            );
            let entry = entry.or_insert_with(|| {
                keys.push(key);
                keys.len() as u32 - 1
            });
            Ok((*entry.get() as usize, deadline_ms))
        };
        let candidates: Vec<_> = self.block.iter_transfers().map(assign_key_index).collect();
        let mut entries = index.find_entries(&keys)?;
        for entry in &mut entries {
            entry.take_if(|entry| entry.retain_until_ms < start_ms);
        }

        let (mut insertions, mut extensions) = (Vec::with_capacity(keys.len()), Vec::new());
        let decide_outcome = |(fingerprints, candidate)| {
            let (key_index, deadline_ms): (usize, u64) = match candidate {
                Ok(candidate) => candidate,
                Err(outcome) => return outcome,
            };
            let Some(entry) = &mut entries[key_index] else {
                let insertion = self.build_insertion(keys[key_index], fingerprints);
                entries[key_index] = Some(insertion.entry);
                insertions.push(insertion);
                return Outcome::Applied;
            };
            if deadline_ms > entry.retain_until_ms && !WindowMutation::SkipExtension.is_enabled() {
                entry.retain_until_ms = deadline_ms;
                let (key, entry) = (keys[key_index], *entry);
                extensions.push(IndexUpdate { key, entry });
            }
            entry.classify_repeat(&fingerprints)
        };
        let outcomes = (self.list_fingerprints().into_iter().zip(candidates))
            .map(decide_outcome)
            .collect();
        Ok(Deduplicated {
            outcomes,
            insertions,
            extensions,
        })
    }
}
