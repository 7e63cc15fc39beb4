//! Moves segments beyond the local budget to the cold store, and rewrites repaired objects (R8).

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::{FinalizedBlock, Parameters, Slot};

use super::layout::Version;
use super::segment::Segment;
use super::table::{SlotTable, StoredTable, get_table_bytes};
use super::upload_check::UploadCheck;
use super::{Archive, Source, Tier};
use crate::cold_store::ObjectConflict;
use crate::{ColdStore, IoPriority, OpenMode, Result, StorageError};

/// The WAL can refer to batches that are staged in these newest segments.
const PINNED_SEGMENT_COUNT: u64 = 2;
/// Blocks are copied between files in groups of this size.
const COPY_GROUP_BYTES: usize = 4 << 20;

impl Archive {
    /// Verifies, uploads, reads back and removes the oldest segments until the rest fit the budget,
    /// and each segment that holds repairs of a cold one. A segment with a gap stays until that is
    /// filled, and one whose object is unreadable or of a fork until that is moved away. The slots
    /// from `first_required_slot` on also stay. Returns the error of one such object, if there is any.
    pub fn evict_segments(
        &self,
        first_required_slot: Slot,
        parameters: &Parameters,
    ) -> Result<Option<StorageError>> {
        let Some(store) = &self.reader.cold_store else {
            return Ok(None);
        };
        self.state.lock().has_new_restored_blocks = false;
        let mut restored_bytes = self.state.lock().unevicted_restored_bytes;
        let (layout, sizes) = (&self.reader.layout, self.measure_local_segments()?);
        let mut local_bytes: u64 = sizes.values().sum();
        self.state.lock().status.local_segment_bytes = local_bytes;
        let mut limit_restored_bytes = |max_bytes: u64| {
            let released_bytes = restored_bytes.saturating_sub(max_bytes);
            restored_bytes -= released_bytes;
            self.state.lock().unevicted_restored_bytes -= released_bytes;
        };
        // Blocks within the budget do not wait for the store.
        limit_restored_bytes(local_bytes.saturating_sub(store.get_local_budget_bytes()));
        store.check_access()?;
        let end_number = (layout.get_segment_number(self.get_last_slot()) + 1)
            .saturating_sub(PINNED_SEGMENT_COUNT)
            .min(layout.get_segment_number(first_required_slot));
        let waiting =
            sizes
                .range(..end_number)
                .scan(local_bytes, |remaining_bytes, (_, byte_count)| {
                    (*remaining_bytes > store.get_local_budget_bytes())
                        .then(|| *remaining_bytes -= byte_count)
                });
        let store = &store.scale_to_backlog(waiting.count(), parameters.max_block_bytes);
        let (mut blocked_bytes, mut conflict) = (0, None);
        for (&number, segment_bytes) in sizes.range(..end_number) {
            let is_cold = self.get_tier(layout.get_first_slot(number)) == Tier::Cold;
            if !is_cold && local_bytes <= store.get_local_budget_bytes() {
                continue;
            }
            let _limit = IoPriority::limit_yielding(self.get_eviction_yield_timeout(parameters));
            // This fails on a full disk, which only an eviction can free.
            let binding_result = self.bind_stored_segment(number);
            if self.has_gap_in_segment(number) {
                continue;
            }
            match self.find_conflict(store, number) {
                Ok(None) if self.evict_segment(store, number)? => {
                    local_bytes -= segment_bytes;
                    self.state.lock().status.local_segment_bytes = local_bytes;
                }
                Ok(None) | Err(StorageError::Corrupt { .. }) => {}
                Ok(found) => {
                    blocked_bytes += segment_bytes;
                    conflict = conflict.into_iter().chain(found).min();
                    store.report_conflict(conflict.clone());
                    // A later eviction makes reads of this segment fall back to its object.
                    if !binding_result? {
                        break;
                    }
                }
                Err(error) => return Err(error),
            }
        }
        limit_restored_bytes(blocked_bytes);
        store.report_conflict(conflict.clone());
        Ok(conflict.as_ref().map(ObjectConflict::to_error))
    }

    /// Returns whether the restoration has paused at `max_unevicted_bytes` since the last step began.
    pub fn is_eviction_requested(&self, max_unevicted_bytes: u64) -> bool {
        let state = self.state.lock();
        self.reader.cold_store.is_some()
            && state.has_new_restored_blocks
            && state.unevicted_restored_bytes >= max_unevicted_bytes
    }

    /// Returns how long the eviction of a segment yields the disk: a third of the time in which the next
    /// one fills. The background's share of a busy disk can be less than the chain's growth.
    pub fn get_eviction_yield_timeout(&self, parameters: &Parameters) -> Duration {
        let slot_count = self.reader.layout.slots_per_segment;
        Duration::from_millis(slot_count * parameters.slot_interval_ms / 3)
    }

    fn has_gap_in_segment(&self, number: u64) -> bool {
        let layout = &self.reader.layout;
        (self.state.lock().catalog.gaps)
            .overlaps_range(layout.get_first_slot(number), layout.get_last_slot(number))
    }

    /// Returns the bytes of each local segment. The budget bounds their count.
    pub(super) fn measure_local_segments(&self) -> Result<BTreeMap<u64, u64>> {
        let (directory, mut sizes) = (&self.reader.directory, BTreeMap::new());
        for name in directory.list_files()? {
            let parse_name = |version| self.reader.layout.parse_name(version, &name);
            if let Some(number) = parse_name(Version::Two).or(parse_name(Version::One))
                && let Some(file) = directory.find_file(&name, OpenMode::Read)?
            {
                *sizes.entry(number).or_default() += file.read_length()?;
            }
        }
        Ok(sizes)
    }

    /// Returns whether the local files were removed.
    fn evict_segment(&self, store: &ColdStore, number: u64) -> Result<bool> {
        let (reader, layout) = (&self.reader, &self.reader.layout);
        let (version, table) = if let Some(table) = self.find_redundant_file(store, number)? {
            (Version::Two, table)
        } else if let Some(uploaded) = self.upload_segment(store, number)? {
            uploaded
        } else {
            return Ok(false);
        };
        reader.invalidate_cold_tables(number);
        for other in reader
            .iter_versions(number)
            .filter(|other| *other != version)
        {
            store.remove_object(&layout.format_name(other, number))?;
        }

        let mut files = self.files.lock();
        let segment = reader.open_local(version, number)?;
        if self.has_gap_in_segment(number)
            || segment.is_none_or(|segment| segment.get_table().entries != table.entries)
        {
            return Ok(false);
        }
        self.raise_last_cold_slot(layout.get_last_slot(number));
        // The removal goes ahead on a full disk. After a crash the object is then adopted.
        let result = self.save_changes(&mut files);
        // If a power loss undoes a removal, the segment is uploaded again.
        for version in reader.iter_versions(number) {
            reader
                .directory
                .remove_file(&layout.format_name(version, number))?;
        }
        let name = layout.format_name(version, number);
        tracing::info!(segment = name, "moved an archive segment to the cold store");
        result.map(|()| true)
    }

    /// Logs each object of another chain once, because the step's error names only one.
    fn find_conflict(&self, store: &ColdStore, number: u64) -> Result<Option<ObjectConflict>> {
        let conflict = match self.find_foreign_object(store, number) {
            Err(StorageError::ColdStore { reason }) => {
                return Ok(Some(ObjectConflict::Unreadable { reason }));
            }
            result => result?.map(|name| ObjectConflict::OtherChain { name }),
        };
        if let Some(conflict) = &conflict
            && self.state.lock().logged_foreign_segments.insert(number)
        {
            tracing::error!("{}", conflict.to_error());
        }
        Ok(conflict)
    }

    /// Returns the name of an object of segment `number` with a link that this archive contradicts.
    fn find_foreign_object(&self, store: &ColdStore, number: u64) -> Result<Option<String>> {
        let layout = &self.reader.layout;
        for version in self.reader.iter_versions(number) {
            let name = layout.format_name(version, number);
            let source = Source::Cold(store.clone(), name.clone());
            let Some(object) = Segment::open(source, layout, version, number)? else {
                continue;
            };
            for slot in layout.iter_slots(number, self.get_last_slot()) {
                if let Some(stored) = object.read_summary(slot)?
                    && stored.link != self.read_summary(slot)?.link
                {
                    return Ok(Some(name));
                }
            }
        }
        Ok(None)
    }

    /// Returns the table of the local version 2 file of segment `number` if `store` already holds the
    /// whole segment intact. Such a file is from an old disk, or peers filled it before the adoption.
    fn find_redundant_file(&self, store: &ColdStore, number: u64) -> Result<Option<SlotTable>> {
        let layout = &self.reader.layout;
        let source = Source::Cold(store.clone(), layout.format_name(Version::Two, number));
        let (Some(file), Some(object)) = (
            self.reader.open_local(Version::Two, number)?,
            Segment::open(source, layout, Version::Two, number)?,
        ) else {
            return Ok(None);
        };
        let last_slot = layout.get_last_slot(number);
        // With equal tables the object may be an interrupted upload, which need not be durable.
        if object.get_table() == file.get_table()
            || object.has_outdated_table()
            || object.read_summary(last_slot)?.map(|summary| summary.link)
                != Some(self.read_summary(last_slot)?.link)
        {
            return Ok(None);
        }
        for slot in layout.iter_slots(number, last_slot) {
            if object.read_record(slot)?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(file.get_table().clone()))
    }

    /// Uploads a local file that holds all of segment `number` intact, and returns its version and table.
    /// If one exists nothing is written locally, so a full disk can be freed.
    fn upload_segment(
        &self,
        store: &ColdStore,
        number: u64,
    ) -> Result<Option<(Version, SlotTable)>> {
        for version in self.reader.iter_versions(number) {
            if let Some(table) = self.upload_intact_file(store, version, number)? {
                return Ok(Some((version, table)));
            }
        }
        if self.rebuild_local_segment(number)?.is_none() {
            return Ok(None);
        }
        let table = self.upload_intact_file(store, Version::Two, number)?;
        Ok(table.map(|table| (Version::Two, table)))
    }

    /// Returns `None`, and leaves the store unchanged, unless the uploaded bytes hold both tables and every block.
    fn upload_intact_file(
        &self,
        store: &ColdStore,
        version: Version,
        number: u64,
    ) -> Result<Option<SlotTable>> {
        let (reader, layout) = (&self.reader, &self.reader.layout);
        let Some(segment) = reader.open_local(version, number)? else {
            return Ok(None);
        };
        if segment.has_outdated_table() || !reader.is_in_chain(&segment)? {
            return Ok(None);
        }
        let name = layout.format_name(version, number);
        let file = reader.directory.open_file(&name, OpenMode::Read)?;
        let length = file.read_length()?;
        let extents = segment.list_extents(layout.iter_slots(number, self.get_last_slot()))?;
        let Some(mut check) = extents.and_then(|extents| UploadCheck::new(extents, length)) else {
            return Ok(None);
        };
        let has_tables = |part: &[u8]| {
            let bytes = &part[..part.len().min(2 * get_table_bytes(layout, version))];
            StoredTable::decode(layout, version, &name, bytes).is_some_and(|stored| {
                stored.outdated_copy.is_none() && stored.table == *segment.get_table()
            })
        };
        let is_intact =
            |offset, part: &[u8]| Ok((offset > 0 || has_tables(part)) && check.check_part(part));
        let is_uploaded = (store.upload_verified(&name, &file, is_intact))
            .inspect_err(|_| reader.invalidate_cold_tables(number))?;
        Ok(is_uploaded.then(|| segment.get_table().clone()))
    }

    pub(super) fn raise_last_cold_slot(&self, slot: Slot) {
        let catalog = &mut self.state.lock().catalog;
        catalog.is_changed |= slot > catalog.last_cold_slot;
        catalog.last_cold_slot = catalog.last_cold_slot.max(slot);
    }

    /// Copies each slot that is not intact in the local version 2 file of segment `number` from the
    /// other copies, and rewrites both tables. Returns the table if every slot is then intact.
    pub(super) fn rebuild_local_segment(&self, number: u64) -> Result<Option<SlotTable>> {
        let write_group = |blocks: Vec<FinalizedBlock>| {
            let blocks: Vec<_> = blocks.iter().collect();
            self.files
                .lock()
                .segments
                .write_blocks(&self.staging, number, &blocks, false)
        };
        let open_segment = || self.reader.open_local(Version::Two, number);
        let slots = self.reader.layout.iter_slots(number, self.get_last_slot());
        let slots = list_unreadable_slots(open_segment()?.as_ref(), slots)?;
        let (mut group, mut group_bytes) = (Vec::new(), 0);
        for slot in &slots {
            let block = self.find_slot(*slot, Segment::read_block)?;
            group_bytes += block
                .as_ref()
                .map_or(0, |block| block.block.get_byte_size());
            group.extend(block);
            if group_bytes >= COPY_GROUP_BYTES {
                write_group(std::mem::take(&mut group))?;
                group_bytes = 0;
            }
        }
        let (table, _) = write_group(group)?;
        // The copies are read back, because the file is about to replace their source.
        Ok(list_unreadable_slots(open_segment()?.as_ref(), slots)?
            .is_empty()
            .then_some(table))
    }
}

fn list_unreadable_slots(
    segment: Option<&Segment>,
    slots: impl IntoIterator<Item = Slot>,
) -> Result<Vec<Slot>> {
    let mut unreadable = Vec::new();
    for slot in slots {
        if segment
            .map_or(Ok(None), |segment| segment.read_record(slot))?
            .is_none()
        {
            unreadable.push(slot);
        }
    }
    Ok(unreadable)
}
