//! Updates that the index lacks: after a state sync, or because a file is lost.

use borsh::{BorshDeserialize, BorshSerialize};

use super::IndexTip;
use super::interval::Interval;
use super::manifest::Manifest;
use super::table::{Descriptor, Table};

/// More live gaps, or more history gaps, are replaced by one that includes them.
const MAX_GAP_COUNT: usize = 8;

/// The updates in the key lists of `slots` that lie in `positions` and `retention`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Gap {
    pub slots: Interval,
    pub positions: Interval,
    pub retention: Interval,
}

impl Gap {
    pub fn from_descriptor(descriptor: &Descriptor) -> Self {
        Self {
            slots: descriptor.bounds.slots,
            positions: descriptor.bounds.positions,
            retention: descriptor.retention.get_bounds(),
        }
    }

    fn get_hull(self, other: Self) -> Self {
        Self {
            slots: self.slots.get_hull(other.slots),
            positions: self.positions.get_hull(other.positions),
            retention: self.retention.get_hull(other.retention),
        }
    }
}

impl Manifest {
    /// Returns whether execution needs the entries of `gap`. Otherwise only history does.
    pub fn is_live_gap(&self, gap: &Gap) -> bool {
        gap.retention.last >= self.tip.next_start_ms
    }

    pub fn has_live_gap(&self) -> bool {
        self.gaps.iter().any(|gap| self.is_live_gap(gap))
    }

    /// Returns a `retain_until_ms` below which no live gap lacks an entry.
    pub fn get_live_from_ms(&self) -> u64 {
        let live_gaps = self.gaps.iter().filter(|gap| self.is_live_gap(gap));
        live_gaps.fold(self.tip.next_start_ms, |lowest_ms, gap| {
            lowest_ms.min(gap.retention.first)
        })
    }

    /// Advances to `tip` without the key lists in between.
    pub fn skip_to(&mut self, tip: IndexTip) {
        let slots = Interval::new(self.tip.link.slot.0 + 1, tip.link.slot.0);
        self.tip = tip;
        self.add_gaps(slots.map(|slots| Gap {
            slots,
            positions: Interval::FULL,
            retention: Interval::FULL,
        }));
    }

    /// Returns to `genesis_tip`, and removes the history and the tables that have updates of a slot.
    pub fn discard_slots(&mut self, genesis_tip: IndexTip) -> Vec<Table> {
        (self.tip, self.history) = (genesis_tip, Default::default());
        self.discard_tables(|table| table.descriptor.bounds.slots.last > 0)
    }

    /// Replaces live tables by gaps, and returns them.
    pub fn discard_tables(&mut self, is_discarded: impl Fn(&Table) -> bool) -> Vec<Table> {
        let tables = self.tree.remove_tables(is_discarded);
        self.add_gaps(
            tables
                .iter()
                .map(|table| Gap::from_descriptor(&table.descriptor)),
        );
        tables
    }

    /// Adds `new_gaps`. Afterwards each gap lies within the chain, and is wholly live or wholly dead,
    /// because peers send only the live part.
    pub fn add_gaps(&mut self, new_gaps: impl IntoIterator<Item = Gap>) {
        let chain_slots = Interval::new(1, self.tip.link.slot.0);
        let mut classes = [Vec::new(), Vec::new()];
        for gap in self.gaps.drain(..).chain(new_gaps) {
            let Some(slots) = chain_slots.and_then(|slots| slots.intersect(gap.slots)) else {
                continue;
            };
            for (class, part) in classes
                .iter_mut()
                .zip(gap.retention.split_at(self.tip.next_start_ms))
            {
                class.extend(part.map(|retention| Gap {
                    slots,
                    retention,
                    ..gap
                }));
            }
        }
        for mut class in classes {
            class.sort_unstable();
            class.dedup();
            match class.len() > MAX_GAP_COUNT {
                true => self.gaps.extend(class.into_iter().reduce(Gap::get_hull)),
                false => self.gaps.extend(class),
            }
        }
    }
}
