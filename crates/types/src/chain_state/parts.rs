//! A snapshot that exceeds a peer message travels without its settlement totals, which follow in parts (R11).

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ChainSnapshot;
use crate::error::ensure;
use crate::governance::Governance;
use crate::settlement::TotalsColumn;
use crate::{Genesis, Result, Slot, SlotCommitment, codec};

/// Consecutive columns of a snapshot's totals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TotalsPart(
    #[borsh(deserialize_with = "codec::read_short_vec::<{ TotalsPart::COLUMN_COUNT }, _, _>")]
    Vec<TotalsColumn>,
);

impl TotalsPart {
    /// The columns of each part but the last.
    pub(crate) const COLUMN_COUNT: usize = 9;
}

impl ChainSnapshot {
    fn iter_columns_mut(&mut self) -> impl Iterator<Item = &mut TotalsColumn> {
        (self.settlement.iter_mut()).flat_map(|settlement| settlement.iter_columns_mut())
    }

    /// Removes and returns the totals.
    pub fn take_totals(&mut self) -> Vec<TotalsPart> {
        let take_column = |column| mem::replace(column, TotalsColumn::from_zeros(0));
        let columns = Vec::from_iter(self.iter_columns_mut().map(take_column));
        let parts = columns.chunks(TotalsPart::COLUMN_COUNT);
        parts.map(|part| TotalsPart(part.to_vec())).collect()
    }

    /// Returns whether [`Self::take_totals`] has removed any.
    pub fn lacks_totals(&self) -> bool {
        (self.settlement.as_ref()).is_some_and(|settlement| {
            settlement.validate_shape(0).is_ok()
                && settlement.validate_shape(self.heads.len()).is_err()
        })
    }
}

/// A snapshot whose totals are being received. Its proved part fixes their number, so false ones take
/// no more memory than the true ones. Only [`super::ChainState::from_received_snapshot`] checks their values.
pub struct PartialSnapshot {
    snapshot: ChainSnapshot,
    part_count: u32,
    received_count: u32,
}

impl PartialSnapshot {
    /// Requires that the proved `commitment` of `slot` covers `snapshot`, which [lacks its totals](ChainSnapshot::lacks_totals).
    pub fn new(
        genesis: &Genesis,
        mut snapshot: ChainSnapshot,
        slot: Slot,
        commitment: &SlotCommitment,
    ) -> Result<Self> {
        snapshot.check_schedule(slot, commitment)?;
        let governance = Governance::from_snapshot(genesis, snapshot.governance.clone())?;
        let member_count = governance.get_latest().get_members().len();
        ensure!(
            snapshot.lacks_totals() && snapshot.heads.len() == member_count,
            "snapshot",
            "expected the heads of {member_count} members, and no totals"
        );
        let column_count = snapshot.iter_columns_mut().count();
        Ok(Self {
            snapshot,
            part_count: column_count.div_ceil(TotalsPart::COLUMN_COUNT) as u32,
            received_count: 0,
        })
    }

    /// Returns the index of the next part, or `None` once all are added.
    pub fn get_missing_index(&self) -> Option<u32> {
        (self.received_count < self.part_count).then_some(self.received_count)
    }

    /// Adds the part with [`Self::get_missing_index`]. Fails unless it has that part's size.
    pub fn add_part(&mut self, TotalsPart(columns): TotalsPart) -> Result<()> {
        let (index, member_count) = (self.received_count as usize, self.snapshot.heads.len());
        let missing = (self.snapshot.iter_columns_mut()).skip(index * TotalsPart::COLUMN_COUNT);
        let missing = Vec::from_iter(missing.take(TotalsPart::COLUMN_COUNT));
        ensure!(
            columns.len() == missing.len()
                && (columns.iter()).all(|column| column.get_row_count() == member_count),
            "totals",
            "expected {} columns of {member_count} members in part {index}",
            missing.len()
        );
        (missing.into_iter().zip(columns)).for_each(|(missing, column)| *missing = column);
        self.received_count += 1;
        Ok(())
    }

    /// The snapshot with the parts so far.
    pub fn get_snapshot(&self) -> &ChainSnapshot {
        &self.snapshot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB1102. An empty column takes 4 bytes in the encoding, and over 20 times that in memory.
    #[test]
    fn a_part_with_too_many_columns_is_not_decoded() {
        for count in [TotalsPart::COLUMN_COUNT, TotalsPart::COLUMN_COUNT + 1] {
            let part = TotalsPart(vec![TotalsColumn::from_zeros(0); count]);
            let decoded = borsh::from_slice::<TotalsPart>(&borsh::to_vec(&part).unwrap());
            assert_eq!(decoded.is_ok(), count == TotalsPart::COLUMN_COUNT);
        }
    }
}
