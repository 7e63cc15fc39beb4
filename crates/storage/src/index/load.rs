//! Fills gaps from key lists, newest slot first: from peers, from stored blocks, or from the permanent log.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use delmora_types::{IndexUpdate, Slot};

use super::DiskIndex;
use super::buffer::EntryBuffer;
use super::entry::PERMANENT_MS;
use super::gap::Gap;
use super::interval::Interval;
use super::key_list_source::KeyListSource;
use super::options::LOAD_SIZE_FACTOR;
use super::partial_load::{PartialLoad, get_missing_slots};
use crate::{Result, StorageError};

/// A load with few entries is written after the slots of this many flushes, so that a restart keeps it.
const MAX_LOAD_FLUSH_COUNT: u64 = 256;

impl DiskIndex {
    /// Returns the slots whose updates execution waits for, newest first. It does no I/O.
    pub fn list_missing_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        self.join_live_gaps(|_| true)
    }

    /// Returns the parts of [`Self::list_missing_ranges`] that need key lists, and those that need
    /// the permanent log. They can overlap.
    pub fn list_ranges_by_source(&self) -> [Vec<RangeInclusive<Slot>>; 2] {
        let tip = self.get_manifest().tip;
        [false, true].map(|is_logged| self.join_live_gaps(|gap| gap.is_logged(&tip) == is_logged))
    }

    fn join_live_gaps(&self, is_selected: impl Fn(&Gap) -> bool) -> Vec<RangeInclusive<Slot>> {
        let gaps =
            (self.list_gaps().into_iter()).filter(|(gap, _, is_live)| *is_live && is_selected(gap));
        let mut ranges: Vec<Interval> = Vec::new();
        for (_, slots, _) in gaps {
            match ranges.last_mut().filter(|range| range.overlaps(slots)) {
                Some(range) => *range = range.get_hull(slots),
                None => ranges.push(slots),
            }
        }
        (ranges
            .iter()
            .map(|range| Slot(range.first)..=Slot(range.last)))
        .collect()
    }

    /// Returns the `retain_until_ms` from which the key lists of the missing ranges must be complete.
    /// It follows the last flush, so it can be well before the start of the ledger's next slot.
    pub fn get_live_from_ms(&self) -> u64 {
        self.get_manifest().get_live_from_ms()
    }

    /// Takes the verified key lists of `slots`, which should include the last slot of a missing
    /// range. `updates` may omit what is retained until before `live_from_ms`, so a gap that reaches
    /// below that time stays. It blocks while merges are behind. After a crash, up to a million
    /// entries are missing again.
    pub fn load_key_lists(
        &self,
        slots: RangeInclusive<Slot>,
        live_from_ms: u64,
        updates: &[IndexUpdate],
    ) -> Result<()> {
        let tip = self.get_manifest().tip;
        match Interval::new(slots.start().0, slots.end().0) {
            Some(slots) => self.fill_gaps(
                |gap| gap.retention.first >= live_from_ms && !gap.is_logged(&tip),
                slots,
                updates,
                u64::MAX,
            ),
            None => Ok(()),
        }
    }

    /// Fills a part of the gaps from `source`. Returns whether the next step is due at once.
    pub fn run_refill_step(&self, source: &dyn KeyListSource) -> Result<bool> {
        let options = &self.context.options;
        let mut entry_count = 0;
        for _ in 0..options.flush_slot_count {
            let Some(update_count) = self.refill_slot(source)? else {
                return Ok(false);
            };
            entry_count += update_count;
            if entry_count >= options.flush_entry_count {
                break;
            }
        }
        Ok(self.get_manifest().has_live_gap())
    }

    /// Returns each gap, its missing slots and whether it is live: live ones first, newest first.
    pub(super) fn list_gaps(&self) -> Vec<(Gap, Interval, bool)> {
        let state = self.state.lock();
        let describe_gap = |gap: &Gap| {
            let progress = state.load_progress.iter().find(|(loaded, _)| loaded == gap);
            (
                *gap,
                progress.map_or(gap.slots, |(_, slots)| *slots),
                state.manifest.is_live_gap(gap),
            )
        };
        let mut gaps: Vec<_> = state.manifest.gaps.iter().map(describe_gap).collect();
        gaps.sort_by_key(|(_, slots, is_live)| Reverse((*is_live, slots.last)));
        gaps
    }

    /// Loads the first updates of the permanent log that a gap needs and `source` has, and returns their number.
    pub(crate) fn refill_from_log(&self, source: &dyn KeyListSource) -> Result<Option<u64>> {
        let tip = self.get_manifest().tip;
        for (_, missing, _) in
            (self.list_gaps().into_iter()).filter(|(gap, ..)| gap.is_logged(&tip))
        {
            if let Some((first_slot, updates)) = source.read_logged_updates(Slot(missing.last))? {
                let slots = Interval {
                    first: first_slot.0,
                    last: missing.last,
                };
                self.fill_gaps(|gap| gap.is_logged(&tip), slots, &updates, u64::MAX)?;
                return Ok(Some(updates.len() as u64));
            }
        }
        Ok(None)
    }

    /// Loads the first updates that a gap needs and `source` has, and returns their number.
    fn refill_slot(&self, source: &dyn KeyListSource) -> Result<Option<u64>> {
        if let Some(update_count) = self.refill_from_log(source)? {
            return Ok(Some(update_count));
        }
        let (tip, mut gaps) = (self.get_manifest().tip, self.list_gaps());
        gaps.retain(|(gap, ..)| !gap.is_logged(&tip));
        for (_, missing, _) in &gaps {
            let slot = Slot(missing.last);
            let (link, updates) = match source.read_key_list(slot) {
                Err(StorageError::Corrupt { .. }) => continue,
                result => result?,
            };
            // No block through `slot` is stamped after `window_start_ms`.
            let max_retention_ms =
                (link.window_start_ms).saturating_add(2 * self.context.get_window_ms());
            for (gap, _, _) in (gaps.iter()).filter(|gap| max_retention_ms < gap.0.retention.first)
            {
                let last_needed = match gap.retention.contains(PERMANENT_MS) {
                    true => source.find_last_permanent_slot(slot),
                    false => Slot(0),
                };
                if let Some(skipped) = Interval::new(last_needed.0 + 1, slot.0) {
                    self.fill_gaps(|other| other == gap, skipped, &[], max_retention_ms)?;
                }
            }
            self.fill_gaps(
                |gap| !gap.is_logged(&tip),
                Interval::from_value(slot.0),
                &updates,
                max_retention_ms,
            )?;
            return Ok(Some(updates.len() as u64));
        }
        Ok(None)
    }

    /// Adds `updates` to each selected gap whose last missing slot is among `slots`.
    fn fill_gaps(
        &self,
        is_selected: impl Fn(&Gap) -> bool,
        slots: Interval,
        updates: &[IndexUpdate],
        max_retention_ms: u64,
    ) -> Result<()> {
        let mut loads = self.loads.lock();
        let manifest = self.get_manifest();
        loads.retain(|load| manifest.gaps.contains(&load.gap));
        for gap in manifest.gaps.iter().filter(|gap| is_selected(gap)) {
            if !slots.contains(get_missing_slots(&loads, gap).last) {
                continue;
            }
            let index = loads
                .iter()
                .position(|load| load.gap == *gap)
                .unwrap_or_else(|| {
                    loads.push(PartialLoad {
                        gap: *gap,
                        buffer: EntryBuffer::new(gap.positions, slots),
                        max_retention_ms,
                    });
                    loads.len() - 1
                });
            loads[index].max_retention_ms = max_retention_ms;
            let buffer = &mut loads[index].buffer;
            buffer.bounds.slots = buffer.bounds.slots.get_hull(slots);
            buffer.add_updates(&self.context, &manifest.tip, updates, gap.retention);
        }
        let entry_count: usize = loads.iter().map(|load| load.buffer.entries.len()).sum();
        let size_factor = if manifest.has_live_gap() {
            LOAD_SIZE_FACTOR
        } else {
            1
        };
        drop(manifest);
        let options = &self.context.options;
        let max_slot_count = MAX_LOAD_FLUSH_COUNT.saturating_mul(options.flush_slot_count);
        let is_due = entry_count as u64 >= size_factor * options.flush_entry_count
            || loads.iter().any(|load| {
                let slots = load.buffer.bounds.slots;
                slots.first <= load.gap.slots.first || slots.get_length() >= max_slot_count.into()
            });
        let result = if is_due {
            self.write_loads(&mut loads)
        } else {
            Ok(())
        };
        self.state.lock().load_progress = (loads.iter())
            .map(|load| (load.gap, get_missing_slots(&loads, &load.gap)))
            .collect();
        result
    }

    /// Empties `loads`. After a failure their slots are missing again.
    fn write_loads(&self, loads: &mut Vec<PartialLoad>) -> Result<()> {
        for load in loads.drain(..) {
            let table = load.buffer.write_table(&self.context)?;
            let mut maintenance = self.lock_maintenance();
            maintenance.reserve_root_table()?;
            maintenance.change_manifest(|manifest| {
                manifest.add_table(&load.buffer, table);
                if let Some(index) = manifest.gaps.iter().position(|gap| *gap == load.gap) {
                    manifest.gaps.remove(index);
                    manifest.add_gaps(load.get_remaining_gap());
                }
            });
            maintenance.save_manifest()?;
        }
        Ok(())
    }
}
