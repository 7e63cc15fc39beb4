//! Adds applied transfers to the positions and to a comparison.

use anyhow::Result;
use delmora_types::{Configuration, FinalizedBlock, Outcome, Slot, TransferRef};

use super::checkpoint::Progress;
use crate::comparison::{Comparison, ComparisonCounts};
use crate::export::Coverage;
use crate::totals::Positions;

/// The result of a reconciliation.
pub struct Reconciliation {
    /// The blocks that were counted.
    pub coverage: Coverage,
    /// Their totals.
    pub positions: Positions,
    /// The outcome of the comparison, if there was one.
    pub comparison: Option<ComparisonCounts>,
}

pub(super) struct Tally<'a> {
    pub progress: Progress,
    pub comparison: Option<Comparison<'a>>,
}

impl<'a> Tally<'a> {
    pub fn new(progress: Progress, comparison: Option<Comparison<'a>>) -> Self {
        Self {
            progress,
            comparison,
        }
    }

    /// Adds the applied `transfers` of one slot and timestamp, but not their coverage.
    pub fn add_slot<'b>(
        &mut self,
        slot_and_time: (Slot, u64),
        mut transfers: impl Iterator<Item = TransferRef<'b>>,
    ) -> Result<()> {
        transfers.try_for_each(|transfer| {
            self.progress.positions.add_transfer(transfer);
            (self.comparison.iter_mut())
                .try_for_each(|comparison| comparison.add_transfer(slot_and_time, transfer))
        })
    }

    pub fn add_block(&mut self, block: &FinalizedBlock) -> Result<()> {
        self.progress.coverage.add_block(block);
        let header = block.block.get_header();
        let applied = (block.iter_outcomes())
            .filter_map(|(transfer, outcome)| (outcome == Outcome::Applied).then_some(transfer));
        self.add_slot((header.slot, header.timestamp_ms), applied)
    }

    pub fn finish_reconciliation(self, configuration: &Configuration) -> Result<Reconciliation> {
        Ok(Reconciliation {
            coverage: self.progress.coverage,
            positions: self.progress.positions,
            comparison: (self.comparison)
                .map(|comparison| comparison.finish(configuration))
                .transpose()?,
        })
    }
}
