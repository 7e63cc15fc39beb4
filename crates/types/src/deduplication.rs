//! Index entries and their retention (R7). `delmora-execution` decides which transfers get one.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::mutation::WindowMutation;
use crate::parallel::Workers;
use crate::transfer::layout::clear_expiry;
use crate::{
    Batch, Block, Configuration, Hash, Header, IdKind, Outcome, Slot, TransferKey, TransferRef,
    codec,
};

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

#[inline]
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
    /// [`Fingerprints::undated`], or [`Fingerprints::exact`] in a slot of protocol version 1, or
    /// [`IndexEntry::REFUSED`].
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

impl TransferKey {
    /// Returns whether this is a dated id whose `entry` ends before its range does. Only protocol
    /// versions 2 and 3 make such an entry, for an id that is paid over a window before its time.
    pub fn is_post_dated(&self, entry: &IndexEntry, deduplication_window_ms: u64) -> bool {
        self.get_deadline_ms(0, deduplication_window_ms) > Some(entry.retain_until_ms)
    }
}

impl IndexEntry {
    /// The `retain_until_ms` of a transfer that took effect under protocol version 1, and from
    /// version 4 on of an id that is imported or not dated.
    pub const PERMANENT: u64 = u64::MAX;
    /// The `fingerprint` of a payment with [`Outcome::LimitExceeded`]. No body has it, so none is a
    /// duplicate of such a payment.
    pub const REFUSED: [u8; 16] = [0xff; 16];

    /// Returns whether the body that used the id was refused, and so nothing was paid.
    pub fn is_refusal(&self) -> bool {
        self.fingerprint == Self::REFUSED
    }

    /// Returns the initial `retain_until_ms` of `key` in a block stamped `timestamp_ms`. It covers
    /// every deadline that the block accepts, and that of a UUIDv7 which is up to a window ahead.
    #[inline]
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
        /// This many updates are encoded at a time, within the CPU's cache.
        const GROUP_SIZE: usize = 256;
        let mut hasher = Sha256::new_with_prefix((updates.len() as u32).to_be_bytes());
        let mut bytes = Vec::with_capacity(updates.len().min(GROUP_SIZE) * Self::BYTE_SIZE);
        for group in updates.chunks(GROUP_SIZE) {
            bytes.clear();
            (group.iter()).for_each(|update| bytes.extend_from_slice(&update.encode()));
            hasher.update(&bytes);
        }
        salt.iter().for_each(|salt| hasher.update(salt.0));
        Hash(hasher.finalize().into())
    }

    #[inline]
    fn encode(&self) -> [u8; Self::BYTE_SIZE] {
        let mut bytes = [0; _];
        borsh::to_writer(&mut bytes[..], self).expect("an update has BYTE_SIZE bytes");
        bytes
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

/// How a slot's protocol version bounds and remembers ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdRules {
    /// Version 1: an expiry is optional, and every entry is permanent.
    Version1,
    /// Versions 2 and 3: every id is forgotten after its retention.
    Windowed {
        /// The parameter `deduplication_window_ms`.
        window_ms: u64,
    },
    /// Version 4: an id is dated or permanent (I1, I2).
    Version4 {
        /// The parameter `deduplication_window_ms`.
        window_ms: u64,
    },
}

impl IdRules {
    /// Returns the rules of the slots that run under `configuration`.
    pub fn from_configuration(configuration: &Configuration) -> Self {
        match configuration.get_parameters().deduplication_window_ms {
            None => Self::Version1,
            Some(window_ms) if !configuration.get_rules().has_permanent_ids() => {
                Self::Windowed { window_ms }
            }
            Some(window_ms) => Self::Version4 { window_ms },
        }
    }

    /// Returns the deduplication window, which version 1 lacks.
    #[inline]
    pub fn get_window_ms(self) -> Option<u64> {
        match self {
            Self::Version1 => None,
            Self::Windowed { window_ms } | Self::Version4 { window_ms } => Some(window_ms),
        }
    }

    /// Returns whether these are the rules of version 4.
    #[inline]
    pub fn has_permanent_ids(self) -> bool {
        matches!(self, Self::Version4 { .. })
    }

    /// Returns the entry of a body that uses `key` with `outcome` in the block with `header`.
    #[inline]
    pub fn build_entry(
        self,
        key: &TransferKey,
        header: &Header,
        fingerprints: &Fingerprints,
        outcome: Outcome,
    ) -> IndexEntry {
        let is_permanent = self.has_permanent_ids()
            && key.get_kind() != IdKind::Dated
            && !WindowMutation::ForgetPermanentId.is_enabled();
        IndexEntry {
            slot: header.slot,
            fingerprint: match outcome {
                Outcome::LimitExceeded => IndexEntry::REFUSED,
                _ => fingerprints.undated,
            },
            retain_until_ms: (self.get_window_ms().filter(|_| !is_permanent))
                .map_or(IndexEntry::PERMANENT, |window_ms| {
                    IndexEntry::compute_retention_ms(key, header.timestamp_ms, window_ms)
                }),
        }
    }

    /// Returns the new entries of `block`, in block order.
    pub(crate) fn list_insertions(
        self,
        block: &Block,
        fingerprints: &[Vec<Fingerprints>],
        outcomes: &[Outcome],
    ) -> Vec<IndexUpdate> {
        let (mut insertions, header) = (Vec::with_capacity(outcomes.len()), block.get_header());
        for ((batch, outcomes), fingerprints) in block.iter_batch_items(outcomes).zip(fingerprints)
        {
            for ((transfer, fingerprints), outcome) in batch.iter().zip(fingerprints).zip(outcomes)
            {
                if outcome.uses_id() {
                    let key = transfer.get_key();
                    let entry = self.build_entry(&key, header, fingerprints, *outcome);
                    insertions.push(IndexUpdate { key, entry });
                }
            }
        }
        insertions
    }

    /// Returns the fingerprints of each batch's transfers. In protocol version 1, both are the exact one.
    pub(crate) fn list_fingerprints(self, block: &Block) -> Vec<Vec<Fingerprints>> {
        let list_batch = |batch: &Batch| {
            let exact_hashes = batch.get_body_hashes().iter().map(truncate_hash);
            let mut fingerprints = Vec::from_iter(exact_hashes.map(|exact| Fingerprints {
                exact,
                undated: exact,
            }));
            if self != Self::Version1 {
                hash_undated_bodies(batch, &mut fingerprints);
            }
            fingerprints
        };
        Workers::for_bytes(block.get_byte_size()).map_items(block.get_batches(), list_batch)
    }
}

/// Sets [`Fingerprints::undated`] for the transfers of `batch` that have an expiry.
fn hash_undated_bodies(batch: &Batch, fingerprints: &mut [Fingerprints]) {
    let mut bytes = batch.as_bytes().to_vec();
    let mut dated = Vec::with_capacity(fingerprints.len());
    for (index, transfer) in batch.iter().enumerate() {
        if transfer.get_expires_at_ms() != 0 {
            let range = batch.locate_body(transfer);
            clear_expiry(&mut bytes[range.clone()]);
            dated.push((index, range));
        }
    }
    let bodies = Vec::from_iter(dated.iter().map(|(_, range)| &bytes[range.clone()]));
    for ((index, _), hash) in dated.iter().zip(Hash::compute_many(&bodies)) {
        fingerprints[*index].undated = truncate_hash(&hash);
    }
}
