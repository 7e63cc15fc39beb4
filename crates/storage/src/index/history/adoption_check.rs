//! Compares adopted history with the blocks. Releases before 0.4.0 adopted the history of any chain,
//! and left no trace of that.

use delmora_types::Slot;

use super::{History, HistoryItem, read_catalogs};
use crate::index::entry::{Entry, PERMANENT_MS};
use crate::index::gap::Gap;
use crate::index::interval::Interval;
use crate::index::paged_file::PagedFile;
use crate::index::table::get_page_entries;
use crate::index::{DiskIndex, KeyListSource};
use crate::{Result, StorageError};

impl DiskIndex {
    /// Checks a random page of the history if that is adopted. A fork differs in its last slots, which can
    /// be a tiny part of it, so after a start or an adoption it also checks each writer's newest table.
    pub fn check_adopted_history(&self, source: &dyn KeyListSource) -> Result<()> {
        let mut state = self.uploads.lock();
        let unchecked = match &mut state.unchecked_tables {
            Some(tables) => tables,
            unlisted => unlisted.insert(self.list_newest_adopted_tables()?),
        };
        while let Some(item) = unchecked.last()
            && self.check_adopted_page(item, self.context.directory.generate_salt(), source)?
        {
            unchecked.pop();
        }
        match self.select_random_table_page()? {
            Some((item, page_number)) if item.hash_key != self.context.hash_key => self
                .check_adopted_page(&item, page_number, source)
                .map(drop),
            _ => Ok(()),
        }
    }

    /// Returns the table with the highest slot of each other index. It reads every catalog.
    fn list_newest_adopted_tables(&self) -> Result<Vec<HistoryItem>> {
        let History {
            mut items,
            lost_ids,
        } = self.get_manifest().history.clone();
        let (mut newest, get_last_slot) = (Vec::<HistoryItem>::new(), |item: &HistoryItem| {
            item.descriptor.bounds.slots.last
        });
        while let Some(item) = items.pop() {
            if lost_ids.contains(&item.descriptor.layout.id) {
                continue;
            } else if item.level > 0 {
                items.extend(
                    self.read_history_items(&[&item], read_catalogs)?
                        .into_iter()
                        .flatten(),
                );
            } else if item.hash_key != self.context.hash_key {
                match newest
                    .iter_mut()
                    .find(|other| other.hash_key == item.hash_key)
                {
                    Some(other) if get_last_slot(other) < get_last_slot(&item) => *other = item,
                    Some(_) => {}
                    None => newest.push(item),
                }
            }
        }
        Ok(newest)
    }

    /// Compares the newest entry of a page with its block, and returns `false` if that block is missing.
    /// If it lacks the entry, all history is restored from the blocks.
    fn check_adopted_page(
        &self,
        item: &HistoryItem,
        page_number: u64,
        source: &dyn KeyListSource,
    ) -> Result<bool> {
        // Adopted history can be ahead of the ledger, and an import names an earlier slot than its block's.
        let (last_slot, mut newest) = (self.get_manifest().tip.link.slot, None);
        let is_checkable = |entry: &Entry| {
            entry.get_slot() <= last_slot.0 && entry.get_retention_ms() != PERMANENT_MS
        };
        let page_number = page_number % item.descriptor.get_entry_page_count();
        self.read_history_items(&[item], |tables| {
            PagedFile::read_pages(&[(&*tables[0].file, page_number)], |_, payload| {
                let entries = get_page_entries(payload).iter().copied().map(Entry);
                newest = entries.filter(is_checkable).max_by_key(Entry::get_slot);
            })
        })?;
        let Some(entry) = newest else {
            return Ok(true);
        };
        let updates = match source.read_key_list(Slot(entry.get_slot())) {
            Err(StorageError::Corrupt { .. } | StorageError::NotFound { .. }) => return Ok(false),
            result => result?.1,
        };
        let mut hashes = (updates.iter()).map(|update| item.hash_key.compute_hash(&update.key));
        if !hashes.any(|hash| hash == entry.get_hash()) {
            tracing::error!(
                slot = entry.get_slot(),
                "the adopted transfer history is of another chain; restoring it from the blocks"
            );
            self.discard_history();
        }
        Ok(true)
    }

    /// The files count as lost, so that the summary which lists them is not adopted again.
    fn discard_history(&self) {
        self.lock_maintenance().change_manifest(|manifest| {
            let history = &mut manifest.history;
            (history.lost_ids).extend(history.items.iter().map(|item| item.descriptor.layout.id));
            history.lost_ids.sort_unstable();
            history.lost_ids.dedup();
            let retention = Interval::new(0, manifest.tip.next_start_ms - 1);
            manifest.add_gaps(retention.map(|retention| Gap {
                slots: Interval::FULL,
                positions: Interval::FULL,
                retention,
            }));
        });
    }
}
