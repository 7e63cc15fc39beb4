//! Counts the slots and transfers of consecutive blocks.

use std::ops::RangeInclusive;

use delmora_types::{Outcome, Slot, View};

use crate::Simulation;

/// The contents of consecutive blocks.
#[derive(Default)]
pub(super) struct BlockTotals {
    /// By the kind of view that decided them: view 0, a backup view and a coin view.
    pub slot_counts: [usize; 3],
    pub applied_count: usize,
    pub expired_count: usize,
    /// All other transfers.
    pub repeated_count: usize,
}

impl BlockTotals {
    pub fn new(simulation: &Simulation, slots: RangeInclusive<u64>) -> Self {
        let mut totals = Self::default();
        for finalized in slots.filter_map(|slot| simulation.get_block(Slot(slot))) {
            totals.slot_counts[match finalized.certificate.view {
                View(0) => 0,
                View(view) if view <= simulation.scenario.parameters.backup_views => 1,
                _ => 2,
            }] += 1;
            for outcome in &finalized.outcomes {
                *match outcome {
                    Outcome::Applied => &mut totals.applied_count,
                    Outcome::Expired => &mut totals.expired_count,
                    _ => &mut totals.repeated_count,
                } += 1;
            }
        }
        totals
    }

    pub fn compute_share(&self, count: usize) -> f64 {
        count as f64 / (self.applied_count + self.expired_count + self.repeated_count).max(1) as f64
    }
}
