//! Derives missing records from the blocks, oldest first.

use delmora_types::{IndexUpdate, PermanentLog, PermanentRecord, Slot};

use super::file::{LogFile, measure_record};
use crate::Result;

/// Returns the index updates of a slot. Fails with `Corrupt` until its block is restored.
pub(crate) type ReadUpdates<'a> = &'a dyn Fn(Slot) -> Result<Vec<IndexUpdate>>;

/// The records after one file. They are of this chain only if that file is.
pub(super) struct Rebuild {
    /// The number of the first of `records`.
    pub first_number: u64,
    pub records: Vec<PermanentRecord>,
    pub byte_count: u64,
    /// The log after `records`.
    pub log: PermanentLog,
    pub next_slot: Slot,
}

impl Rebuild {
    /// Starts after `previous_file`, or with the first record. No missing one precedes `first_slot`.
    pub fn new(previous_file: Option<&LogFile>, first_slot: Slot) -> Self {
        Self {
            first_number: previous_file.map_or(0, |file| file.last_number) + 1,
            records: Vec::new(),
            byte_count: 0,
            log: previous_file.map_or(PermanentLog::EMPTY, LogFile::get_last_log),
            next_slot: previous_file
                .map_or(first_slot, |file| first_slot.max(file.last_slot.next())),
        }
    }

    /// Adds the record of `next_slot`, if that has one. After an error nothing has changed.
    pub fn read_next_slot(&mut self, read_updates: ReadUpdates<'_>) -> Result<()> {
        let (slot, updates) = (self.next_slot, read_updates(self.next_slot)?);
        self.next_slot = slot.next();
        if let Some(record) = PermanentRecord::new(self.log, slot, &updates) {
            self.log = record.compute_log();
            self.byte_count += measure_record(&record);
            self.records.push(record);
        }
        Ok(())
    }
}
