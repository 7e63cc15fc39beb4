//! Lookups in the transfer index, and the execution of a block against it.

use delmora_types::{IndexEntry, Slot, TransferIndex, TransferKey};

use super::entry::{StagedEntry, count_lower_ids, find_entry, iter_partitions};
use super::{Caller, DiskIndex, Entries};
use crate::{Result, StorageError};

/// The index as it was after one slot.
pub(crate) struct IndexView<'a> {
    index: &'a DiskIndex,
    caller: Caller,
    last_slot: Slot,
}

impl<'a> IndexView<'a> {
    /// Returns a view of the entries through `last_slot`, which `index` must have reached.
    pub fn new(index: &'a DiskIndex, caller: Caller, last_slot: Slot) -> Self {
        Self {
            index,
            caller,
            last_slot,
        }
    }

    pub fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        let queries = keys.iter().enumerate();
        let queries = Entries::from_unsorted(
            queries.map(|(position, key)| StagedEntry::new(position, key, [0; _])),
        );
        let mut entries = vec![None; keys.len()];
        for (position, entry) in self.find_originals(&queries)? {
            entries[position] = Some(entry);
        }
        Ok(entries)
    }

    /// Returns the position of each of `queries` whose key is in the view, with the key's entry.
    fn find_originals(&self, queries: &Entries) -> Result<Vec<(usize, IndexEntry)>> {
        let mut originals = self
            .index
            .record_damage(self.find_latest_entries(queries))?;
        originals.retain(|(_, entry)| entry.slot <= self.last_slot);
        Ok(originals)
    }

    fn find_latest_entries(&self, queries: &Entries) -> Result<Vec<(usize, IndexEntry)>> {
        let (mut originals, mut disk_queries) = (Vec::new(), Vec::new());
        let state = self.index.state.read();
        for (partition, queries) in iter_partitions(&queries.0) {
            let highest_ids = state.flushed.get_highest_ids(partition);
            let entries = state.recent.get_entries(partition);
            let mut lower_count = entries.len();
            for query in queries.iter().rev() {
                lower_count = count_lower_ids(&entries[..lower_count], query.id);
                let successor = &entries[lower_count..entries.len().min(lower_count + 1)];
                if let Some(entry) = find_entry(successor, query.id) {
                    originals.push((query.position, entry));
                } else if Some(query.id) <= highest_ids.get_maximum() {
                    disk_queries.push((query, highest_ids));
                }
            }
        }
        drop(state);
        if disk_queries.is_empty() {
            return Ok(originals);
        }

        // A flush commits before it removes entries from memory, so this transaction sees them.
        let database = self.index.readers[self.caller as usize].lock();
        let _transaction = database.begin_transaction()?;
        for (query, highest_ids) in disk_queries {
            let StagedEntry { partition, id, .. } = *query;
            let mut entry = None;
            if Some(id) <= highest_ids.merged {
                entry =
                    database.visit_page(partition, id, |_, page| find_entry(page.entries, id))?;
            }
            if entry.is_none() && Some(id) <= highest_ids.appended {
                let location = database.find_location(partition, id)?;
                entry = self.index.page_file.find_entry(&location, partition, id)?;
            }
            originals.extend(entry.map(|entry| (query.position, entry)));
        }
        Ok(originals)
    }
}

impl TransferIndex for IndexView<'_> {
    type Error = StorageError;

    fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        IndexView::find_entries(self, keys)
    }
}
