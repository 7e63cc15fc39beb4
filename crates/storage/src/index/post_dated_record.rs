//! The manifest's record of the post-dated ids (I7), and of the slots that it lacks.

use borsh::{BorshDeserialize, BorshSerialize};

use super::buffer::LatestIdTimes;
use super::interval::Interval;

/// What release 0.4.0 recorded about the slots that it inserted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct InheritedTimes {
    /// The ids that were ahead of the chain, as every post-dated one is when it is paid.
    pub times: LatestIdTimes,
    /// After a state sync it compared ids with the chain's time then, which is at most this.
    pub unknown_through_ms: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PostDatedRecord {
    /// Exact for the flushed slots outside `unscanned_slots`.
    pub times: LatestIdTimes,
    unscanned_slots: Vec<Interval>,
    /// Stands in for all of `unscanned_slots`.
    pub inherited: Option<InheritedTimes>,
}

impl PostDatedRecord {
    pub fn skip_slots(&mut self, slots: Interval) {
        self.unscanned_slots.push(slots);
        self.inherited = None;
    }

    pub fn list_unscanned(&self, relevant_slots: Option<Interval>) -> Vec<Interval> {
        (self.unscanned_slots.iter())
            .filter_map(|slots| slots.intersect(relevant_slots?))
            .collect()
    }

    pub fn remove_scanned(&mut self, scanned: Interval) {
        let split_slots = |slots: &Interval| {
            let ([lower, _], [_, upper]) = (
                slots.split_at(scanned.first),
                slots.split_at(scanned.last + 1),
            );
            [lower, upper]
        };
        self.unscanned_slots = (self.unscanned_slots.iter())
            .flat_map(split_slots)
            .flatten()
            .collect();
    }
}
