//! Derives missing records from the blocks, oldest first.

use std::sync::Arc;

use delmora_types::{ChainState, FinalizedBlock, Hash, IndexEntry, IndexUpdate, PermanentLogHead, PermanentRecord, Slot};

use super::file::{LogFile, measure_record};
use crate::{Result, SlotSummary};

/// Returns the permanent updates of a slot. Fails with `Corrupt` until its block is restored.
pub(crate) type ReadUpdates<'a> = &'a dyn Fn(Slot) -> Result<Vec<IndexUpdate>>;

/// Returns the updates in the record of the slot with `summary`. It reads the block only if there
/// are any. `state` is that of this or a later slot.
pub(crate) fn read_permanent_updates(
    summary: &SlotSummary,
    read_block: impl FnOnce() -> Result<Arc<FinalizedBlock>>,
    state: &ChainState,
) -> Result<Vec<IndexUpdate>> {
    if (summary.execution).is_none_or(|execution| execution.index_retain_until_ms != IndexEntry::PERMANENT) {
        return Ok(Vec::new());
    }
    let mut updates = read_block()?.list_index_updates(state.get_configuration().get_parameters());
    updates.retain(|update| update.entry.retain_until_ms == IndexEntry::PERMANENT);
    Ok(updates)
}

/// The records after one file. They are of this chain only if that file is.
pub(super) struct Rebuild {
    /// The number of the first of `records`.
    pub first_number: u64,
    pub records: Vec<PermanentRecord>,
    pub byte_count: u64,
    /// The log's hash after `records`.
    pub last_hash: Hash,
    pub next_slot: Slot,
}

impl Rebuild {
    /// Starts after `previous_file`, or with the first record. No missing one precedes `first_slot`.
    pub fn new(previous_file: Option<&LogFile>, first_slot: Slot) -> Self {
        Self {
            first_number: previous_file.map_or(0, |file| file.last_number) + 1,
            records: Vec::new(),
            byte_count: 0,
            last_hash: previous_file.map_or(PermanentLogHead::EMPTY.hash, |file| file.last_hash),
            next_slot: previous_file.map_or(first_slot, |file| first_slot.max(file.last_slot.next())),
        }
    }

    pub fn get_last_number(&self) -> u64 {
        self.first_number + self.records.len() as u64 - 1
    }

    /// Adds the record of `next_slot`, if that has one. After an error nothing has changed.
    pub fn read_next_slot(&mut self, read_updates: ReadUpdates<'_>) -> Result<()> {
        let (slot, updates) = (self.next_slot, read_updates(self.next_slot)?);
        self.next_slot = slot.next();
        if !updates.is_empty() {
            let record = PermanentRecord { previous_hash: self.last_hash, slot, updates };
            self.last_hash = record.compute_hash();
            self.byte_count += measure_record(&record);
            self.records.push(record);
        }
        Ok(())
    }
}
