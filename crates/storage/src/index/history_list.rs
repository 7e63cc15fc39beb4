//! The history files that a manifest, a catalog or a summary lists.

use borsh::{BorshDeserialize, BorshSerialize};

use super::entry::HashKey;
use super::interval::Interval;
use super::table::Descriptor;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct HistoryItem {
    /// 0 for a table. A catalog is one level above its items.
    pub level: u8,
    /// An item that was adopted from the cold store has the key of an earlier index.
    pub hash_key: HashKey,
    /// A catalog's describes the entries of all its items.
    pub descriptor: Descriptor,
}

impl AsRef<Descriptor> for HistoryItem {
    fn as_ref(&self) -> &Descriptor {
        &self.descriptor
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct History {
    pub items: Vec<HistoryItem>,
    /// Files that were replaced by gaps. Catalogs are immutable, so they still list them.
    pub lost_ids: Vec<u64>,
}

impl History {
    pub fn overlaps(&self, retention: Interval) -> bool {
        (self.items.iter()).any(|item| item.descriptor.retention.overlaps(retention))
    }

    /// Returns the hull of the `retain_until_ms` in those of the files `ids` that this history lists.
    /// It reads no catalog, so each one counts as listing them.
    pub fn find_retention_of_files(&self, ids: &[u64]) -> Option<Interval> {
        let may_list_file = |item: &&HistoryItem| {
            (ids.iter()).any(|id| item.level > 0 || *id == item.descriptor.layout.id)
        };
        (self.items.iter().filter(may_list_file))
            .map(|item| item.descriptor.retention.get_bounds())
            .reduce(Interval::get_hull)
    }
}
