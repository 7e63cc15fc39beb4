//! The entries of the transfer index: staged for one block, and encoded as in memory and on disk.

use delmora_types::{IndexEntry, Slot, TransferKey};

/// The id (16), the slot (8) and the fingerprint (16), big-endian, so byte order is id order.
pub(super) type EncodedEntry = [u8; 40];

/// A key to look up, and the fingerprint to insert if it is absent.
#[derive(Clone, Copy)]
pub(super) struct StagedEntry {
    /// The member and the UUID version. Separating versions keeps one random id from ending the
    /// ascending order of a member's UUIDv7 ids.
    pub partition: i64,
    pub id: u128,
    /// The index in the block or in the caller's list of keys.
    pub position: usize,
    pub fingerprint: [u8; 16],
}

impl StagedEntry {
    pub fn new(position: usize, key: &TransferKey, fingerprint: [u8; 16]) -> Self {
        Self {
            partition: i64::from(key.debtor_member.0) << 4 | i64::from(key.id[6] >> 4),
            id: u128::from_be_bytes(key.id),
            position,
            fingerprint,
        }
    }

    pub fn encode(&self, slot: Slot) -> EncodedEntry {
        let mut encoded = [0; 40];
        encoded[..16].copy_from_slice(&self.id.to_be_bytes());
        encoded[16..24].copy_from_slice(&slot.0.to_be_bytes());
        encoded[24..].copy_from_slice(&self.fingerprint);
        encoded
    }
}

/// Staged entries, sorted by partition, id and position.
#[derive(Default)]
pub(crate) struct Entries(pub(super) Vec<StagedEntry>);

impl Entries {
    pub(super) fn from_unsorted(unsorted: impl Iterator<Item = StagedEntry>) -> Self {
        let mut entries: Vec<_> = unsorted.collect();
        entries.sort_unstable_by_key(|entry| (entry.partition, entry.id, entry.position));
        Self(entries)
    }
}

/// Collects the applied transfers of one slot.
impl FromIterator<(TransferKey, IndexEntry)> for Entries {
    fn from_iter<I: IntoIterator<Item = (TransferKey, IndexEntry)>>(applied: I) -> Self {
        let applied = applied.into_iter().enumerate();
        Self::from_unsorted(
            applied.map(|(position, (key, entry))| {
                StagedEntry::new(position, &key, entry.fingerprint)
            }),
        )
    }
}

pub(super) fn iter_partitions(
    entries: &[StagedEntry],
) -> impl Iterator<Item = (i64, &[StagedEntry])> {
    entries
        .chunk_by(|left, right| left.partition == right.partition)
        .map(|entries| (entries[0].partition, entries))
}

pub(super) fn is_uuid_v7(partition: i64) -> bool {
    partition & 0xf == 7
}

pub(super) fn get_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..]
        .first_chunk()
        .expect("the offset is within a fixed layout")
}

pub(super) fn get_id(entry: &EncodedEntry) -> u128 {
    u128::from_be_bytes(get_array(entry, 0))
}

pub(super) fn get_slot(entry: &EncodedEntry) -> Slot {
    Slot(u64::from_be_bytes(get_array(entry, 16)))
}

/// Looks up `id` in the sorted `entries`.
pub(super) fn find_entry(entries: &[EncodedEntry], id: u128) -> Option<IndexEntry> {
    let entry = &entries[entries.binary_search_by_key(&id, get_id).ok()?];
    Some(IndexEntry {
        slot: get_slot(entry),
        fingerprint: get_array(entry, 24),
        retain_until_ms: IndexEntry::PERMANENT,
    })
}

/// Returns how many of the sorted `entries` have an id below `id`. The search starts at the end,
/// so it is short for ascending ids.
pub(super) fn count_lower_ids(entries: &[EncodedEntry], id: u128) -> usize {
    let (mut end, mut step) = (entries.len(), 1);
    while step <= end && get_id(&entries[end - step]) >= id {
        end -= step;
        step *= 2;
    }
    let start = (end + 1).saturating_sub(step);
    start + entries[start..end].partition_point(|entry| get_id(entry) < id)
}
