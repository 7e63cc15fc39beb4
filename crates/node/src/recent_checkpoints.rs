//! The checkpoints that the API can serve now or soon (R7).

use std::collections::BTreeMap;

use delmora_types::{Checkpoint, Slot};

/// A validator that lags by more than this serves anchors until it reaches a kept checkpoint.
const MAX_CHECKPOINT_COUNT: usize = 128;

/// Peers' checkpoints can be ahead of the own chain, so the latest one alone may never be servable.
#[derive(Default)]
pub(crate) struct RecentCheckpoints(BTreeMap<Slot, Checkpoint>);

impl RecentCheckpoints {
    /// Adds the highest checkpoint so far. `finalized` is the last slot that clients can read.
    pub fn insert_checkpoint(&mut self, checkpoint: Checkpoint, finalized: Slot) {
        if let Some(servable_slot) = self.find_latest(finalized).map(|latest| latest.slot) {
            self.0 = self.0.split_off(&servable_slot);
        }
        if self.0.len() == MAX_CHECKPOINT_COUNT {
            self.0.pop_last();
        }
        self.0.insert(checkpoint.slot, checkpoint);
    }

    /// Returns the highest checkpoint at or below `finalized`.
    pub fn find_latest(&self, finalized: Slot) -> Option<&Checkpoint> {
        Some(self.0.range(..=finalized).next_back()?.1)
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::Hash;

    use super::*;

    fn insert_slot(checkpoints: &mut RecentCheckpoints, slot: u64, finalized: Slot) {
        let checkpoint = Checkpoint {
            slot: Slot(slot),
            chain_hash: Hash([0; 32]),
            signatures: std::iter::empty().collect(),
        };
        checkpoints.insert_checkpoint(checkpoint, finalized);
    }

    #[test]
    fn a_lagging_validator_has_the_checkpoint_of_its_tip() {
        let mut checkpoints = RecentCheckpoints::default();
        for slot in 1..1_000 {
            let finalized = Slot(slot).saturating_sub(5);
            insert_slot(&mut checkpoints, slot, finalized);
            let latest = checkpoints.find_latest(finalized);
            assert_eq!(latest.map_or(Slot(0), |latest| latest.slot), finalized);
            assert!(checkpoints.0.len() <= 6);
        }
    }

    #[test]
    fn a_stalled_validator_keeps_a_bounded_number_and_the_highest() {
        let mut checkpoints = RecentCheckpoints::default();
        (1..=1_000).for_each(|slot| insert_slot(&mut checkpoints, slot, Slot(1)));
        assert_eq!(checkpoints.0.len(), MAX_CHECKPOINT_COUNT);
        for slot in [Slot(1), Slot(1_000)] {
            assert_eq!(checkpoints.find_latest(slot).unwrap().slot, slot);
        }
    }
}
