//! Compares statements and positions with each other, and with blocks.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use delmora_types::{FinalizedBlock, Hash, Slot};

use super::live::SavedSlot;
use crate::positions::CyclePositions;

/// The chain hash that the first file states for a slot.
struct StatedHash<'a> {
    path: &'a Path,
    chain_hash: Hash,
    /// Whether another path has the slot.
    is_compared: bool,
}

/// What verified statements and positions state about their chain.
#[derive(Default)]
pub struct FileComparison<'a> {
    hashes_by_slot: BTreeMap<Slot, StatedHash<'a>>,
    /// A file's last chain hash commits to all its content.
    last_slots: Vec<(&'a Path, Slot)>,
    positions: Vec<(&'a Path, &'a CyclePositions)>,
}

impl<'a> FileComparison<'a> {
    /// Requires that `saved_slots` of the file at `path` agree with those of the earlier files.
    pub fn add_slots(&mut self, path: &'a Path, saved_slots: &[SavedSlot]) -> Result<()> {
        let hashes = saved_slots.iter().filter_map(|saved| {
            (saved.get_chain_hash()).map(|chain_hash| (saved.get_slot(), chain_hash))
        });
        let hashes = BTreeMap::from_iter(hashes);
        (self.last_slots).extend(hashes.last_key_value().map(|(slot, _)| (path, *slot)));
        for (slot, chain_hash) in hashes {
            self.compare_hash(path, slot, chain_hash)?;
            self.hashes_by_slot.entry(slot).or_insert(StatedHash {
                path,
                chain_hash,
                is_compared: false,
            });
        }
        Ok(())
    }

    /// Like [`Self::add_slots`]. A closed cycle is final, so files of any two slots must also agree on it.
    pub fn add_positions(&mut self, path: &'a Path, positions: &'a CyclePositions) -> Result<()> {
        for (other_path, other) in &self.positions {
            if let Some(number) = positions.find_conflicting_cycle(other) {
                bail!(
                    "cycle {number}: {} and {} have different slots or totals, so they belong to different chains",
                    path.display(),
                    other_path.display()
                );
            }
        }
        self.positions.push((path, positions));
        let saved_slot = SavedSlot::from_proof(positions.get_slot_proof());
        self.add_slots(path, saved_slot.as_slice())
    }

    pub(super) fn compare_block(&mut self, path: &Path, block: &FinalizedBlock) -> Result<()> {
        self.compare_hash(path, block.link.slot, block.link.chain_hash)
    }

    fn compare_hash(&mut self, path: &Path, slot: Slot, chain_hash: Hash) -> Result<()> {
        if let Some(stated) = self.hashes_by_slot.get_mut(&slot) {
            ensure!(
                stated.chain_hash == chain_hash,
                "slot {slot}: {} has chain hash {chain_hash}, but {} has {}",
                path.display(),
                stated.path.display(),
                stated.chain_hash
            );
            stated.is_compared = true;
        }
        Ok(())
    }

    /// Returns each file whose last slot no other path has, with that slot.
    pub fn list_uncompared_files(&self) -> Vec<(&'a Path, Slot)> {
        let files = self.last_slots.iter().copied();
        Vec::from_iter(files.filter(|(_, slot)| !self.hashes_by_slot[slot].is_compared))
    }
}
