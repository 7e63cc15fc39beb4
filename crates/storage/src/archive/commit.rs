//! Extends the archive at its end, and fills its gaps.

use delmora_types::{ChainSnapshot, ChainState, FinalizedBlock, Hash, Slot};

use super::gaps::SlotRange;
use super::{Archive, BatchOffsets, Files};
use crate::{Result, StorageError};

impl Archive {
    /// Atomically and durably adds the consecutive `blocks`, and `state`, which follows the last of
    /// them. Slots between the archive's last one and `blocks` become a gap. Returns the offsets of
    /// each block's batches.
    pub fn commit_blocks(
        &self,
        blocks: &[&FinalizedBlock],
        state: &ChainState,
    ) -> Result<Vec<BatchOffsets>> {
        let (mut files, layout) = (self.files.lock(), &self.reader.layout);
        let old_last_slot = self.get_last_slot();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else {
            return self.save_changes(&mut files).map(|()| Vec::new());
        };
        // The slots before the migration are in the version 1 file of their segment.
        let migrated_slot =
            (self.reader.version_1_chain.as_ref()).map_or(Slot(0), |chain| chain.last_link.slot);
        let mut batch_offsets = Vec::new();
        for (number, blocks) in self.group_by_segment(blocks) {
            let (table, offsets) =
                files
                    .segments
                    .write_blocks(&self.staging, number, blocks, true)?;
            batch_offsets.extend(offsets);
            self.record_damage(
                layout
                    .iter_slots(number, old_last_slot)
                    .filter(|slot| *slot > migrated_slot && !table.entries.contains_key(slot)),
            );
        }
        let parent_slot = first.link.slot.saturating_sub(1);
        let chain_state = state.to_snapshot();
        self.update_catalog(&mut files.catalog, &chain_state, |catalog| {
            catalog.last_slot = last.link.slot;
            if old_last_slot < parent_slot {
                catalog.gaps.insert_range(old_last_slot.next(), parent_slot);
            }
            catalog
                .gaps
                .set_chain_hash(parent_slot, first.parent_chain_hash);
        })?;
        files.chain_state = chain_state;
        self.raise_scrub_budgets(blocks);
        // The next segment opens early, so that staging goes on while commits lag.
        let number = layout.get_segment_number(last.link.slot + layout.slots_per_segment / 4);
        if self.staging.is_segment_due(number) {
            // After a failure the WAL holds the batches, and the segment's first commit reports it.
            let _ = (files.segments).write_blocks(&self.staging, number, &[], true);
        }
        Ok(batch_offsets)
    }

    /// Durably replaces the record of a local slot by another execution of its block.
    pub fn replace_block(&self, finalized: &FinalizedBlock) -> Result<()> {
        let number = self.reader.layout.get_segment_number(finalized.link.slot);
        let segments = &mut self.files.lock().segments;
        (segments.write_blocks(&self.staging, number, &[finalized], false)).map(drop)
    }

    /// Durably replaces the state after the last slot.
    pub fn replace_state(&self, state: &ChainState) -> Result<()> {
        let (mut files, chain_state) = (self.files.lock(), state.to_snapshot());
        self.update_catalog(&mut files.catalog, &chain_state, |_| {})?;
        files.chain_state = chain_state;
        Ok(())
    }

    /// Saves the catalog if its gaps or its last cold slot have changed.
    pub(super) fn save_changes(&self, files: &mut Files) -> Result<()> {
        if !self.state.lock().catalog.is_changed {
            return Ok(());
        }
        self.update_catalog(&mut files.catalog, &files.chain_state, |_| {})
    }

    /// Applies `change_catalog` to the files, and then to memory.
    fn update_catalog(
        &self,
        files: &mut super::CatalogFiles,
        chain_state: &ChainSnapshot,
        change_catalog: impl Fn(&mut super::Catalog),
    ) -> Result<()> {
        let mut catalog = {
            let mut state = self.state.lock();
            state.catalog.is_changed = false;
            state.build_saved_catalog()
        };
        change_catalog(&mut catalog);
        let result = files.save_catalog(&catalog, chain_state);
        let catalog = &mut self.state.lock().catalog;
        catalog.is_changed |= result.is_err();
        result.map(|()| change_catalog(catalog))
    }

    /// Returns the gaps that peers should fill, newest first. Those that end before
    /// `first_required_slot` are omitted while `max_unevicted_bytes` of restored blocks await eviction.
    pub fn list_gaps(&self, first_required_slot: Slot, max_unevicted_bytes: u64) -> Vec<SlotRange> {
        let state = self.state.lock();
        let has_space = self.reader.cold_store.is_none()
            || state.unevicted_restored_bytes < max_unevicted_bytes;
        (state.catalog.gaps.get_ranges().iter().rev().copied())
            .filter(|range| has_space || range.last >= first_required_slot)
            .filter(|range| state.adopting_slot != Some(range.first))
            .collect()
    }

    /// Durably stores those of the verified `blocks` that are in a gap. The next commit records that.
    pub fn restore_blocks(&self, blocks: &[FinalizedBlock]) -> Result<()> {
        let (mut missing, mut closing_blocks) = (Vec::new(), Vec::new());
        for block in blocks {
            let (state, slot) = (self.state.lock(), block.link.slot);
            let Some(range) = state.catalog.gaps.find_range(slot) else {
                continue;
            };
            if range.last == slot
                && range
                    .last_chain_hash
                    .is_some_and(|hash| hash != block.link.chain_hash)
            {
                return Err(StorageError::WrongBlock { slot });
            }
            missing.extend((state.adopting_slot != Some(range.first)).then_some(block));
            closing_blocks.extend((slot == range.first).then_some(block));
        }
        for block in closing_blocks {
            self.check_parent_hash(block.link.slot, block.parent_chain_hash)?;
        }
        let mut files = self.files.lock();
        missing.sort_unstable_by_key(|block| block.link.slot);
        for (number, blocks) in self.group_by_segment(&missing).rev() {
            self.bind_segment(&blocks[blocks.len() - 1].into())?;
            files
                .segments
                .write_blocks(&self.staging, number, blocks, false)?;
            let mut state = self.state.lock();
            for block in blocks.iter().rev() {
                let slot = block.link.slot;
                state
                    .catalog
                    .gaps
                    .remove_range(slot, slot, block.parent_chain_hash);
                state.unevicted_restored_bytes += borsh::object_length(block).unwrap_or(0) as u64;
            }
            state.catalog.is_changed = true;
            state.has_new_restored_blocks = true;
            state.status.restored_slot_count += blocks.len() as u64;
        }
        Ok(())
    }

    /// Requires that the stored slot before `first`, the first slot of a gap, has `parent_chain_hash`.
    pub(super) fn check_parent_hash(&self, first: Slot, parent_chain_hash: Hash) -> Result<()> {
        let slot = first.saturating_sub(1);
        if slot == Slot(0) {
            return Ok(());
        }
        match self.read_summary(slot) {
            Ok(summary) if summary.link.chain_hash != parent_chain_hash => {
                self.state.lock().status.conflicting_slot = Some(slot);
                Err(StorageError::Diverged { slot })
            }
            // A damaged slot has joined the gap, and an outage of the store delays no local repair.
            Ok(_) | Err(StorageError::Corrupt { .. } | StorageError::ColdStore { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn group_by_segment<'a>(
        &self,
        blocks: &'a [&'a FinalizedBlock],
    ) -> impl DoubleEndedIterator<Item = (u64, &'a [&'a FinalizedBlock])> + use<'a> {
        let layout = self.reader.layout;
        let get_number = move |block: &FinalizedBlock| layout.get_segment_number(block.link.slot);
        (blocks.chunk_by(move |left, right| get_number(left) == get_number(right)))
            .map(move |blocks| (get_number(blocks[0]), blocks))
    }
}
