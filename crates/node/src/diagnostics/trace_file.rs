//! The traces of the latest slots, in a file of fixed-size records that is never fsynced.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use delmora_types::Slot;
use delmora_types::api::SlotTrace;

const RECORD_BYTES: usize = 144;
/// Twelve hours of 250 ms slots, in 25 MB.
const RECORD_COUNT: u64 = 172_800;

/// It is opened for each access, so an operator may delete it at any time.
#[derive(Clone)]
pub(crate) struct TraceFile(PathBuf);

fn get_offset(slot: Slot) -> u64 {
    slot.0 % RECORD_COUNT * RECORD_BYTES as u64
}

impl TraceFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("slot-traces"))
    }

    pub(super) fn write_trace(&self, trace: &SlotTrace) -> io::Result<()> {
        let mut record = [0; RECORD_BYTES];
        borsh::to_writer(&mut record[..], trace)?;
        let file = (File::options().write(true).create(true).truncate(false)).open(&self.0)?;
        file.write_all_at(&record, get_offset(trace.slot))
    }

    /// Returns `None` if the record is missing, unreadable or of another slot.
    pub fn read_trace(&self, slot: Slot) -> Option<SlotTrace> {
        let mut record = [0; RECORD_BYTES];
        let file = File::open(&self.0).ok()?;
        file.read_exact_at(&mut record, get_offset(slot)).ok()?;
        let trace = SlotTrace::deserialize(&mut &record[..]).ok()?;
        (trace.slot == slot && slot > Slot(0)).then_some(trace)
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::ValidatorIndex;

    use super::*;

    #[test]
    fn the_largest_trace_is_read_until_a_later_slot_replaces_it() {
        let directory = tempfile::tempdir().unwrap();
        let file = TraceFile::new(directory.path());
        let build_trace = |slot| SlotTrace {
            slot,
            failed_leaders: vec![ValidatorIndex(1); SlotTrace::MAX_FAILED_LEADERS],
            missing_voters: vec![ValidatorIndex(2); SlotTrace::MAX_MISSING_VOTERS],
            proposal_ms: Some(1),
            prepare_vote_ms: Some(2),
            commit_vote_ms: Some(3),
            certificate_ms: Some(4),
            ..SlotTrace::default()
        };
        for slot in [Slot(7), Slot(7 + RECORD_COUNT)] {
            assert_eq!(file.read_trace(slot), None);
            file.write_trace(&build_trace(slot)).unwrap();
            assert_eq!(file.read_trace(slot), Some(build_trace(slot)));
        }
        assert_eq!(
            [7, 0, 3].map(|slot| file.read_trace(Slot(slot))),
            [None, None, None]
        );
    }
}
