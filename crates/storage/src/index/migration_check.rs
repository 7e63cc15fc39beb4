//! Compares a migrated index with the blocks, once. A stale page of version 1 has a valid checksum
//! and lacks entries (`journal/bugs/kb26-stale-index.md`).

use delmora_types::Slot;

use super::DiskIndex;
use super::entry::{EntrySorter, PERMANENT_MS};
use super::gap::Gap;
use super::interval::Interval;
use super::manifest::Manifest;
use super::merge::{Cursor, RANGE_ENTRY_COUNT};
use crate::Result;
use crate::file_system::OpenMode;

/// This empty file states that the saved manifest has the result of the comparison.
const MARKER_NAME: &str = "v2-migration.checked";
const SLOTS_PER_GROUP: u64 = 256;

impl Manifest {
    /// Only a migration and a prefill write tables from slot 0, and merges keep that bound.
    fn has_migrated_table(&self) -> bool {
        (self.tree.iter_tables()).any(|table| {
            let slots = table.descriptor.bounds.slots;
            slots.first == 0 && slots.last > 0
        })
    }

    /// Returns the number of distinct entries in each group of slots through `last_slot`. An
    /// unreadable table lowers the counts, so its slots become gaps.
    fn count_entries(&self, last_slot: Slot) -> Vec<u64> {
        let mut counts = vec![0; last_slot.0.div_ceil(SLOTS_PER_GROUP) as usize];
        let tables = self.tree.iter_tables();
        let entry_count: u64 = tables
            .clone()
            .map(|table| table.descriptor.entry_count)
            .sum();
        let mut cursors = Vec::from_iter(
            tables.map(|table| (table.descriptor.bounds.positions, Cursor::new(table, 0))),
        );
        let mut sorter = EntrySorter::new(self.tip.window_ms);
        for range in Interval::FULL.split_evenly(entry_count.div_ceil(RANGE_ENTRY_COUNT)) {
            let mut entries = Default::default();
            cursors.retain_mut(|(positions, cursor)| {
                positions.first > range.last
                    || (cursor.read_entries(range.last, &mut entries).is_ok()
                        && positions.last > range.last)
            });
            for entry in sorter.sort_entries(&entries[0], range) {
                if (1..=last_slot.0).contains(&entry.get_slot()) {
                    counts[((entry.get_slot() - 1) / SLOTS_PER_GROUP) as usize] += 1;
                }
            }
        }
        counts
    }
}

impl DiskIndex {
    /// Adds a gap for each group of slots through `last_slot`, the last flushed one of protocol
    /// version 1, whose entries are not as many as its applied transfers. `count_applied` returns
    /// `None` for a missing block, whose group becomes a gap too. After an error the next start
    /// repeats the comparison.
    pub(crate) fn check_migrated_entries(
        &self,
        last_slot: Slot,
        count_applied: impl Fn(Slot) -> Result<Option<u64>>,
    ) -> Result<()> {
        let (directory, manifest) = (&self.context.directory, self.get_manifest());
        if last_slot == Slot(0)
            || !manifest.has_migrated_table()
            || directory.find_file(MARKER_NAME, OpenMode::Read)?.is_some()
        {
            return Ok(());
        }
        tracing::info!(%last_slot, "comparing the migrated transfer index with the blocks, also those in the cold store");
        let mut gaps = Vec::new();
        for (index, entry_count) in (0..).zip(manifest.count_entries(last_slot)) {
            let first = index * SLOTS_PER_GROUP + 1;
            let last = last_slot.0.min(first + SLOTS_PER_GROUP - 1);
            let applied_count: Result<Option<u64>> =
                (first..=last).map(Slot).map(&count_applied).sum();
            if applied_count? != Some(entry_count) {
                gaps.push(Gap {
                    slots: Interval { first, last },
                    positions: Interval::FULL,
                    retention: Interval::starting_at(PERMANENT_MS),
                });
            }
        }
        if let Some(gap) = gaps.first() {
            tracing::error!(
                first_slot = gap.slots.first,
                group_count = gaps.len(),
                "the blocks do not confirm the migrated transfer index; restoring its entries from them"
            );
        }
        let mut maintenance = self.lock_maintenance();
        maintenance.change_manifest(|manifest| manifest.add_gaps(gaps));
        let result =
            (maintenance.save_manifest()).and_then(|()| directory.replace_file(MARKER_NAME, &[]));
        if let Err(error) = result {
            tracing::warn!(%error, "failed to write {MARKER_NAME}, so the next start compares again");
        }
        Ok(())
    }
}
