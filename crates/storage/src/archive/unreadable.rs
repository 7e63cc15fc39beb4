//! Segments whose reads fail. They are no gaps, since a repair would replace their files or objects.

use delmora_types::Slot;

use super::segment::Segment;
use super::{Archive, FailedRead, State, Tier};
use crate::{ColdStoreStatus, Result, StorageError};

/// The scrub finds further segments again.
const MAX_UNREADABLE_SEGMENT_COUNT: usize = 1024;

impl State {
    /// Returns the failed read of the oldest segment that is unreadable in `tier`.
    pub(super) fn get_failed_read(&self, tier: Tier) -> Option<&FailedRead> {
        self.unreadable_segments[tier as usize].values().next()
    }

    /// Makes `status` failing while a segment is unreadable, even if later requests have succeeded.
    pub(super) fn add_failed_read(&self, mut status: ColdStoreStatus) -> ColdStoreStatus {
        if let Some(read) = self
            .get_failed_read(Tier::Cold)
            .filter(|_| !status.is_failing())
        {
            (status.error, status.is_error_of_other_chain) = (Some(read.error.clone()), false);
        }
        status
    }
}

impl Archive {
    /// Marks the segment of `slot` as unreadable in the tier that caused `error`.
    pub(super) fn record_failed_read(&self, slot: Slot, error: &StorageError) {
        let tier = match error {
            StorageError::ColdStore { .. } => Tier::Cold,
            StorageError::Io { .. } => Tier::Local,
            // `Unreadable` ends by itself, or becomes damage.
            _ => return,
        };
        let segments = &mut self.state.lock().unreadable_segments[tier as usize];
        if segments.len() < MAX_UNREADABLE_SEGMENT_COUNT {
            let (number, error) = (
                self.reader.layout.get_segment_number(slot),
                error.to_string(),
            );
            segments.insert(number, FailedRead { slot, error });
        }
    }

    /// Repeats the failed reads of `tier`, oldest first, until one fails again.
    pub(super) fn retry_failed_reads(&self, tier: Tier) -> Result<()> {
        let find_failed_slot = || Some(self.state.lock().get_failed_read(tier)?.slot);
        while let Some(slot) = find_failed_slot() {
            let number = self.reader.layout.get_segment_number(slot);
            self.check_tables(number)?;
            self.find_slot(slot, Segment::read_record)?;
            self.state.lock().unreadable_segments[tier as usize].remove(&number);
        }
        Ok(())
    }
}
