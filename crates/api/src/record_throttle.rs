//! The limit on the governance records that enter the core.

use std::collections::HashSet;

use delmora_types::governance::GovernanceRecord;
use delmora_types::{MemberId, Slot, ValidatorIndex};
use parking_lot::Mutex;

#[derive(PartialEq, Eq, Hash)]
enum Author {
    Quorum,
    SettlementAgent,
    Member(MemberId),
    Validator(ValidatorIndex),
}

/// Admits one record of each author per slot, so repeats cannot fill blocks or memory.
#[derive(Default)]
pub(crate) struct RecordThrottle(Mutex<(Slot, HashSet<Author>)>);

impl RecordThrottle {
    /// Returns whether `record` is its author's first for `slot`.
    pub fn try_admit_record(&self, slot: Slot, record: &GovernanceRecord) -> bool {
        let author = match *record {
            GovernanceRecord::Change { .. } => Author::Quorum,
            GovernanceRecord::Settlement { .. } => Author::SettlementAgent,
            GovernanceRecord::Suspension { member, .. }
            | GovernanceRecord::KeyRetirement { member, .. } => Author::Member(member),
            GovernanceRecord::Validator { validator, .. }
            | GovernanceRecord::PostDatedTimes { validator, .. } => Author::Validator(validator),
            GovernanceRecord::Leaders { report, .. } => Author::Validator(report.validator),
        };
        let (latest_slot, authors) = &mut *self.0.lock();
        if *latest_slot < slot {
            (*latest_slot, *authors) = (slot, HashSet::new());
        }
        authors.insert(author)
    }
}
