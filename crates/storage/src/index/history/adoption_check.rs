//! Compares adopted history with the blocks. Releases before 0.4.0 adopted the history of any chain,
//! and left no trace of that.

use delmora_types::Slot;

use crate::index::entry::{Entry, PERMANENT_MS};
use crate::index::gap::Gap;
use crate::index::interval::Interval;
use crate::index::paged_file::PagedFile;
use crate::index::table::get_page_entries;
use crate::index::{DiskIndex, KeyListSource};
use crate::{Result, StorageError};

impl DiskIndex {
    /// Checks the newest entry of a random page if that is adopted, since a fork differs in its last
    /// slots. If its block lacks it, all history is restored from the blocks.
    pub fn check_adopted_history(&self, source: &dyn KeyListSource) -> Result<()> {
        let Some((item, page_number)) = (self.select_random_table_page()?)
            .filter(|(item, _)| item.hash_key != self.context.hash_key)
        else {
            return Ok(());
        };
        // Adopted history can be ahead of the ledger, and an import names an earlier slot than its block's.
        let (last_slot, mut newest) = (self.get_manifest().tip.link.slot, None);
        let is_checkable = |entry: &Entry| {
            entry.get_slot() <= last_slot.0 && entry.get_retention_ms() != PERMANENT_MS
        };
        let page_number = page_number % item.descriptor.get_entry_page_count();
        self.read_history_items(&[&item], |tables| {
            PagedFile::read_pages(&[(&*tables[0].file, page_number)], |_, payload| {
                let entries = get_page_entries(payload).iter().copied().map(Entry);
                newest = entries.filter(is_checkable).max_by_key(Entry::get_slot);
            })
        })?;
        let Some(entry) = newest else {
            return Ok(());
        };
        let updates = match source.read_key_list(Slot(entry.get_slot())) {
            Err(StorageError::Corrupt { .. } | StorageError::NotFound { .. }) => return Ok(()),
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
        Ok(())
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
