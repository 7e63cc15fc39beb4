//! Selects the slots in which the index looks for post-dated ids (I7).

use std::ops::RangeInclusive;

use delmora_types::{ChainState, LocalPostDatedTimes, Slot};

use super::LedgerReader;
use super::shared::Shared;
use crate::Result;

/// Returns the slots of protocol versions 2 and 3. The index can be ahead of `state`.
fn get_relevant_slots(state: &ChainState) -> RangeInclusive<Slot> {
    let identity = state.get_identity();
    let last_version_1_slot = state.get_configuration().get_last_version_1_slot();
    Slot(last_version_1_slot.0.saturating_add(1))..=identity.map_or(Slot(u64::MAX), |identity| {
        identity.first_slot.saturating_sub(1)
    })
}

impl Shared {
    /// Returns whether the next step is due at once, because banks may be waiting after the switch.
    pub fn scan_post_dated_ids(&self) -> Result<bool> {
        let state = self.get_state();
        Ok(state.get_post_dated_times().is_none()
            && (self.index).run_post_dated_scan_step(&get_relevant_slots(&state), self)?
            && state.get_identity().is_some())
    }
}

impl LedgerReader {
    /// Returns what this validator's history shows. Call it after reading the state that it is used with.
    pub fn get_post_dated_times(&self) -> LocalPostDatedTimes {
        (self.0.index).get_post_dated_times(&get_relevant_slots(&self.get_state()))
    }

    /// Returns how many slots this validator has yet to read before it can report the post-dated times.
    pub fn count_unscanned_slots(&self) -> u64 {
        let state = self.get_state();
        match state.get_post_dated_times() {
            Some(_) => 0,
            None => (self.0.index).count_unscanned_slots(&get_relevant_slots(&state)),
        }
    }
}
