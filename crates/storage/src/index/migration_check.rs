//! Compares a migrated index with the blocks, in steps. A stale page of version 1 has a valid checksum
//! and lacks entries (`journal/bugs/kb26-stale-index.md`).

use delmora_types::Slot;

use super::entry::{EntrySorter, PERMANENT_MS};
use super::gap::Gap;
use super::interval::Interval;
use super::manifest::Manifest;
use super::merge::{Cursor, RANGE_ENTRY_COUNT};
use super::{DiskIndex, KeyListSource};
use crate::Result;
use crate::checksum::{decode_checked, encode_checked};
use crate::file_system::OpenMode;
use crate::parallel::run_in_threads;

/// It holds the last slot whose result the saved manifest has, or `COMPLETE`.
const PROGRESS_NAME: &str = "v2-migration.progress";
const COMPLETE: u64 = u64::MAX;
const SLOTS_PER_GROUP: u64 = 256;
const RANGES_PER_STEP: usize = 256;

#[derive(Default)]
pub(super) struct MigrationCheck {
    is_complete: bool,
    /// The slots that were uncompared at the start.
    slot_count: u64,
    comparison: Option<Comparison>,
}

/// Each process first counts the entries, and then continues with the blocks after `checked_slot`.
struct Comparison {
    /// The positions whose entries are not counted yet, and the tables that have some.
    ranges: Box<dyn Iterator<Item = Interval> + Send>,
    cursors: Vec<(Interval, Cursor)>,
    sorter: EntrySorter,
    /// For each group of slots, its distinct entries.
    entry_counts: Vec<u64>,
    checked_slot: u64,
    last_slot: u64,
}

fn get_group_index(slot: u64) -> usize {
    ((slot - 1) / SLOTS_PER_GROUP) as usize
}

impl Comparison {
    fn new(manifest: &Manifest, checked_slot: u64, last_slot: u64) -> Self {
        let tables = manifest.tree.iter_tables();
        let entry_count: u64 = tables
            .clone()
            .map(|table| table.descriptor.entry_count)
            .sum();
        Self {
            ranges: Box::new(Interval::FULL.split_evenly(entry_count.div_ceil(RANGE_ENTRY_COUNT))),
            cursors: Vec::from_iter(
                tables.map(|table| (table.descriptor.bounds.positions, Cursor::new(table, 0))),
            ),
            sorter: EntrySorter::new(manifest.tip.window_ms),
            entry_counts: vec![0; last_slot.div_ceil(SLOTS_PER_GROUP) as usize],
            checked_slot,
            last_slot,
        }
    }

    /// Returns whether all entries are counted. After an error the comparison must be dropped.
    fn count_entries(&mut self) -> Result<bool> {
        for _ in 0..RANGES_PER_STEP {
            let Some(range) = self.ranges.next() else {
                return Ok(true);
            };
            let mut entries = Default::default();
            for (positions, cursor) in &mut self.cursors {
                if positions.overlaps(range) {
                    cursor.read_entries(range.last, &mut entries)?;
                }
            }
            (self.cursors).retain(|(positions, _)| positions.last > range.last);
            for entry in self.sorter.sort_entries(&entries[0], range) {
                if (1..=self.last_slot).contains(&entry.get_slot()) {
                    self.entry_counts[get_group_index(entry.get_slot())] += 1;
                }
            }
        }
        Ok(false)
    }
}

impl DiskIndex {
    /// Makes lookups fail until every migrated slot is compared, or [`Self::allow_uncompared_lookups`].
    pub(crate) fn require_migration_check(&self, source: &dyn KeyListSource) -> Result<()> {
        let check = self.start_migration_check(source)?;
        self.state.lock().uncompared_slot_count = check.slot_count;
        *self.migration_check.lock() = check;
        Ok(())
    }

    /// Call it when the comparison cannot continue, so that an old block never halts the chain. It has
    /// no effect during a live gap, after which the comparison starts.
    pub(crate) fn allow_uncompared_lookups(&self) {
        let mut state = self.state.lock();
        if !state.manifest.has_live_gap() {
            state.uncompared_slot_count = 0;
        }
    }

    /// Makes a gap of the next group of slots if its entries are not as many as its applied
    /// transfers. It waits while `count_applied` fails, or returns `None` for a missing block.
    /// Returns whether the next step is due at once.
    pub(crate) fn run_migration_check_step(
        &self,
        source: &dyn KeyListSource,
        count_applied: impl Fn(Slot) -> Result<Option<u64>> + Sync,
    ) -> Result<bool> {
        let mut check = self.migration_check.lock();
        if !check.is_complete && check.comparison.is_none() {
            *check = self.start_migration_check(source)?;
        }
        let Some(mut comparison) = check.comparison.take() else {
            return Ok(false);
        };
        let is_counted = comparison.count_entries()?;
        let comparison = check.comparison.insert(comparison);
        if !is_counted {
            return Ok(true);
        }
        let index = get_group_index(comparison.checked_slot + 1);
        let first = index as u64 * SLOTS_PER_GROUP + 1;
        let last = comparison.last_slot.min(first + SLOTS_PER_GROUP - 1);
        let slots = Vec::from_iter((first..=last).map(Slot));
        let counts = run_in_threads(&slots, |slot| count_applied(*slot));
        let Some(applied_count) = counts.into_iter().sum::<Result<Option<u64>>>()? else {
            return Ok(false);
        };
        comparison.checked_slot = last;
        let mut maintenance = self.lock_maintenance();
        if applied_count != comparison.entry_counts[index] {
            tracing::error!(
                first_slot = first,
                last_slot = last,
                "the migrated transfer index is stale; restoring its entries from the blocks"
            );
            let gap = Gap {
                slots: Interval { first, last },
                positions: Interval::FULL,
                retention: Interval::starting_at(PERMANENT_MS),
            };
            maintenance.change_manifest(|manifest| manifest.add_gaps([gap]));
        }
        let uncompared_slot_count = comparison.last_slot - last;
        check.is_complete = (check.comparison.take_if(|done| done.last_slot == last)).is_some();
        let mut state = self.state.lock();
        state.uncompared_slot_count = state.uncompared_slot_count.min(uncompared_slot_count);
        drop(state);
        maintenance.save_manifest()?;
        drop(maintenance);
        let progress = if check.is_complete { COMPLETE } else { last };
        (self.context.directory).replace_file(PROGRESS_NAME, &encode_checked(&progress))?;
        Ok(!check.is_complete)
    }

    /// Starts nothing while a live gap would lower the counts.
    fn start_migration_check(&self, source: &dyn KeyListSource) -> Result<MigrationCheck> {
        let manifest = self.get_manifest();
        let last_slot = source.find_last_permanent_slot(manifest.tip.link.slot).0;
        // Only a migration and a prefill write tables from slot 0, and merges keep that bound.
        let is_migrated = (manifest.tree.iter_tables())
            .map(|table| table.descriptor.bounds.slots)
            .any(|slots| slots.first == 0 && slots.last > 0);
        let mut checked_slot = if is_migrated { 0 } else { COMPLETE };
        if checked_slot < last_slot
            && let Some(file) = (self.context.directory).find_file(PROGRESS_NAME, OpenMode::Read)?
        {
            checked_slot = decode_checked(&file.wait_for_content()?).unwrap_or(0);
        }
        let is_complete = checked_slot >= last_slot;
        Ok(MigrationCheck {
            is_complete,
            slot_count: last_slot.saturating_sub(checked_slot),
            comparison: (!is_complete && !manifest.has_live_gap())
                .then(|| Comparison::new(&manifest, checked_slot, last_slot)),
        })
    }
}
