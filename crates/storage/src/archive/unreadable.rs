//! Evicted segments whose reads fail. They are no gaps, since a repair would replace their objects.

use delmora_types::Slot;

use super::segment::Segment;
use super::{Archive, State};
use crate::{ColdStoreStatus, Result, StorageError};

/// The scrub finds further segments again.
const MAX_UNREADABLE_SEGMENT_COUNT: usize = 1024;

pub(super) struct FailedRead {
    pub slot: Slot,
    error: String,
}

impl State {
    /// Returns the failed read of the oldest unreadable segment.
    pub(super) fn get_failed_read(&self) -> Option<&FailedRead> {
        self.unreadable_segments.values().next()
    }

    /// Makes `status` failing while a segment is unreadable, even if later requests have succeeded.
    pub(super) fn add_failed_read(&self, mut status: ColdStoreStatus) -> ColdStoreStatus {
        if let Some(read) = self.get_failed_read().filter(|_| !status.is_failing()) {
            (status.error, status.is_error_of_other_chain) = (Some(read.error.clone()), false);
        }
        status
    }
}

impl Archive {
    /// Marks the segment of `slot` as unreadable if `error` is from the cold store.
    pub(super) fn record_failed_read(&self, slot: Slot, error: &StorageError) {
        let segments = &mut self.state.lock().unreadable_segments;
        if matches!(error, StorageError::ColdStore { .. })
            && segments.len() < MAX_UNREADABLE_SEGMENT_COUNT
        {
            let (number, error) = (
                self.reader.layout.get_segment_number(slot),
                error.to_string(),
            );
            segments.insert(number, FailedRead { slot, error });
        }
    }

    /// Repeats the failed reads, oldest first, until one fails again.
    pub(super) fn retry_failed_reads(&self) -> Result<()> {
        let find_failed_slot = || Some(self.state.lock().get_failed_read()?.slot);
        while let Some(slot) = find_failed_slot() {
            let number = self.reader.layout.get_segment_number(slot);
            self.check_tables(number)?;
            self.find_slot(slot, Segment::read_record)?;
            self.state.lock().unreadable_segments.remove(&number);
        }
        Ok(())
    }
}
