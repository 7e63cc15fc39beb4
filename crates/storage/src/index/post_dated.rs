//! Reads the record of the post-dated ids (I7), and completes it from the blocks of skipped slots.

use std::ops::RangeInclusive;

use delmora_types::{LocalPostDatedTimes, PostDatedTimes, Slot};

use super::buffer::LatestIdTimes;
use super::interval::Interval;
use super::{DiskIndex, KeyListSource};
use crate::{Result, StorageError};

/// A step of the scan reads the slots or the entries of this many flushes.
const SCAN_FLUSH_COUNT: u64 = 4;

fn convert_slots(slots: &RangeInclusive<Slot>) -> Option<Interval> {
    Interval::new(slots.start().0, slots.end().0)
}

/// In each method, `relevant_slots` must include every slot of protocol versions 2 and 3.
impl DiskIndex {
    /// Returns what the inserted and the scanned slots show, without I/O.
    pub fn get_post_dated_times(
        &self,
        relevant_slots: &RangeInclusive<Slot>,
    ) -> LocalPostDatedTimes {
        let state = self.state.lock();
        let record = &state.manifest.post_dated;
        let mut times = record.times.clone();
        for memtable in state.frozen.as_deref().into_iter().chain([&state.active]) {
            times.add_all(&memtable.buffer.post_dated_ids);
        }
        let is_exact = (record.list_unscanned(convert_slots(relevant_slots))).is_empty();
        let unknown_through_ms = (!is_exact).then(|| match &record.inherited {
            Some(inherited) => {
                times.add_all(&inherited.times);
                inherited.unknown_through_ms
            }
            None => PostDatedTimes::MAX_TIME_MS,
        });
        drop(state);
        LocalPostDatedTimes {
            times: PostDatedTimes::new(times.0),
            unknown_through_ms,
        }
    }

    /// Returns how many slots [`Self::run_post_dated_scan_step`] has yet to read.
    pub fn count_unscanned_slots(&self, relevant_slots: &RangeInclusive<Slot>) -> u64 {
        let unscanned =
            (self.get_manifest().post_dated).list_unscanned(convert_slots(relevant_slots));
        (unscanned.iter().map(|slots| slots.get_length() as u64)).sum()
    }

    /// Reads some unscanned slots that `source` has, newest first as they are restored. Returns
    /// whether there were any.
    pub fn run_post_dated_scan_step(
        &self,
        relevant_slots: &RangeInclusive<Slot>,
        source: &dyn KeyListSource,
    ) -> Result<bool> {
        let (options, window_ms) = (&self.context.options, self.context.get_window_ms());
        let unscanned =
            (self.get_manifest().post_dated).list_unscanned(convert_slots(relevant_slots));
        for slots in unscanned {
            let (mut times, mut first_slot, mut entry_count) = (LatestIdTimes::default(), None, 0);
            let max_slot_count = SCAN_FLUSH_COUNT.saturating_mul(options.flush_slot_count);
            for slot in (slots.first..=slots.last)
                .rev()
                .take(max_slot_count as usize)
            {
                let updates = match source.read_key_list(Slot(slot)) {
                    Err(StorageError::Corrupt { .. }) => break,
                    result => result?.1,
                };
                (updates.iter()).for_each(|update| times.add_post_dated_id(update, window_ms));
                (first_slot, entry_count) = (Some(slot), entry_count + updates.len() as u64);
                if entry_count >= SCAN_FLUSH_COUNT.saturating_mul(options.flush_entry_count) {
                    break;
                }
            }
            if let Some(first) = first_slot {
                self.lock_maintenance().change_manifest(|manifest| {
                    manifest.post_dated.times.add_all(&times);
                    (manifest.post_dated).remove_scanned(Interval { first, ..slots });
                });
                return Ok(true);
            }
        }
        Ok(false)
    }
}
