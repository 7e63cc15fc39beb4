//! Hashed keys, and entries as they are kept in memory and on disk.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{IndexEntry, Slot, TransferKey};
use siphasher::sip128::SipHasher13;

use super::interval::{Buckets, Interval};

pub(super) const ENTRY_BYTES: usize = 40;
/// The stored form of [`IndexEntry::PERMANENT`]: a time in the year 10889.
pub(super) const PERMANENT_MS: u64 = (1 << 48) - 1;
const SLOT_OFFSET: usize = 13;
const RETENTION_OFFSET: usize = 18;
const FINGERPRINT_OFFSET: usize = 24;

/// The secret that maps keys to positions. Members cannot predict those, so they are uniform.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct HashKey(pub [u64; 2]);

impl HashKey {
    pub fn compute_hash(self, key: &TransferKey) -> KeyHash {
        let mut bytes = [0; 20];
        bytes[..16].copy_from_slice(&key.id);
        bytes[16..].copy_from_slice(&key.debtor_member.0.to_be_bytes());
        let hash = SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&bytes);
        KeyHash::from_high_bits(hash.as_u128())
    }
}

/// 104 bits that stand for a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct KeyHash(u128);

impl KeyHash {
    pub fn from_high_bits(bits: u128) -> Self {
        Self(bits >> 24 << 24)
    }

    /// Returns the hash at the start of an encoded entry.
    pub fn from_entry_bytes(bytes: &[u8; ENTRY_BYTES]) -> Self {
        Self::from_high_bits(u128::from_be_bytes(get_array(bytes, 0)))
    }

    /// Returns the highest 64 bits, which select the shard, the page and the filter block.
    pub fn get_position(self) -> u64 {
        (self.0 >> 64) as u64
    }

    /// Returns the lowest 64 bits.
    pub fn get_low_bits(self) -> u64 {
        (self.0 >> 24) as u64
    }
}

/// One update: the hash (13), the slot (5), `retain_until_ms` (6) and the fingerprint (16). It
/// compares by these fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(pub [u8; ENTRY_BYTES]);

impl Entry {
    pub fn new(hash: KeyHash, entry: &IndexEntry) -> Self {
        assert!(
            entry.slot.0 < 1 << 40,
            "slot {} exceeds 40 bits",
            entry.slot
        );
        let retention_ms = entry.retain_until_ms.min(PERMANENT_MS);
        let mut bytes = [0; ENTRY_BYTES];
        bytes[..16].copy_from_slice(&(hash.0 | u128::from(entry.slot.0 >> 16)).to_be_bytes());
        bytes[16..FINGERPRINT_OFFSET]
            .copy_from_slice(&(entry.slot.0 << 48 | retention_ms).to_be_bytes());
        bytes[FINGERPRINT_OFFSET..].copy_from_slice(&entry.fingerprint);
        Self(bytes)
    }

    pub fn get_hash(&self) -> KeyHash {
        KeyHash::from_entry_bytes(&self.0)
    }

    pub fn get_position(&self) -> u64 {
        self.get_hash().get_position()
    }

    pub fn get_slot(&self) -> u64 {
        self.get_field(SLOT_OFFSET, RETENTION_OFFSET)
    }

    /// Returns `retain_until_ms`, at most [`PERMANENT_MS`].
    pub fn get_retention_ms(&self) -> u64 {
        self.get_field(RETENTION_OFFSET, FINGERPRINT_OFFSET)
    }

    /// Replaces `latest` if this is a later update of its key, so tables need no order among
    /// themselves. An import makes an entry permanent, and may name a lower slot than a dead one has.
    pub fn update_latest(self, latest: &mut Option<Self>) {
        let rank_entry = |entry: Self| (entry.get_retention_ms() == PERMANENT_MS, entry);
        if latest.is_none_or(|latest| rank_entry(latest) < rank_entry(self)) {
            *latest = Some(self);
        }
    }

    pub fn to_index_entry(self) -> IndexEntry {
        IndexEntry {
            slot: Slot(self.get_slot()),
            fingerprint: get_array(&self.0, FINGERPRINT_OFFSET),
            retain_until_ms: match self.get_retention_ms() {
                PERMANENT_MS => IndexEntry::PERMANENT,
                retention_ms => retention_ms,
            },
        }
    }

    fn get_field(&self, start: usize, end: usize) -> u64 {
        u64::from_be_bytes(get_array(&self.0, end - 8)) & ((1 << (8 * (end - start))) - 1)
    }

    /// Returns whether both describe the same applied transfer.
    fn is_same_transfer(&self, other: &Self) -> bool {
        self.0[..RETENTION_OFFSET] == other.0[..RETENTION_OFFSET]
    }
}

pub(super) fn get_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..]
        .first_chunk()
        .expect("the offset is within a fixed layout")
}

/// A bucket sort, which takes linear time because positions are uniform. It reuses its buffers.
pub(super) struct EntrySorter {
    window_ms: u64,
    bucket_ends: Vec<u32>,
    sorted: Vec<Entry>,
}

impl EntrySorter {
    pub fn new(window_ms: u64) -> Self {
        Self {
            window_ms,
            bucket_ends: Vec::new(),
            sorted: Vec::new(),
        }
    }

    /// Returns `entries`, which lie in `positions`, in ascending order. Of one transfer's updates
    /// within one window it keeps the first and the last, so history finds one for every deadline.
    pub fn sort_entries(
        &mut self,
        entries: &[Entry],
        positions: Interval,
    ) -> impl Iterator<Item = &Entry> {
        let bucket_count = 2 * entries.len();
        let buckets = Buckets::new(positions, bucket_count as u64);
        let get_bucket = move |entry: &Entry| buckets.get_index(entry.get_position());
        self.bucket_ends.clear();
        self.bucket_ends.resize(bucket_count, 0);
        for entry in entries {
            self.bucket_ends[get_bucket(entry)] += 1;
        }
        let mut start = 0;
        for end in &mut self.bucket_ends {
            start += std::mem::replace(end, start);
        }
        self.sorted.resize(entries.len(), Entry([0; _]));
        for entry in entries {
            let end = &mut self.bucket_ends[get_bucket(entry)];
            self.sorted[*end as usize] = *entry;
            *end += 1;
        }
        for bucket in
            (self.sorted).chunk_by_mut(|left, right| get_bucket(left) == get_bucket(right))
        {
            bucket.sort_unstable_by(|left, right| {
                (left.get_position().cmp(&right.get_position())).then_with(|| left.cmp(right))
            });
        }
        let window_ms = self.window_ms;
        let is_same_group = move |left: &Entry, right: &Entry| {
            left.is_same_transfer(right)
                && left.get_retention_ms() / window_ms == right.get_retention_ms() / window_ms
        };
        self.sorted.chunk_by(is_same_group).flat_map(|updates| {
            let last = updates[1..].last().filter(|last| **last != updates[0]);
            std::iter::once(&updates[0]).chain(last)
        })
    }
}
