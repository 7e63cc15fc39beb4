//! Updates that the index lacks: after a state sync, or because a file is lost.

use borsh::{BorshDeserialize, BorshSerialize};

use super::IndexTip;
use super::entry::PERMANENT_MS;
use super::interval::Interval;
use super::table::Descriptor;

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

    /// Returns whether the permanent log has all of its updates.
    pub fn is_logged(&self, tip: &IndexTip) -> bool {
        self.retention.first >= PERMANENT_MS
            && (tip.first_logged_slot).is_some_and(|slot| self.slots.first >= slot.0)
    }

    /// Splits it into dead and live updates, and separates those in the permanent log, since peers
    /// send only the key lists of two windows.
    pub fn split_by_source(self, tip: &IndexTip) -> impl Iterator<Item = Self> {
        let build_part = |slots: Option<Interval>, retention: Option<Interval>| {
            Some(Self {
                slots: slots?,
                retention: retention?,
                ..self
            })
        };
        let [dead, mut live] = self.retention.split_at(tip.next_start_ms);
        let mut permanent_parts = [None; 2];
        if let Some(slot) = tip.first_logged_slot
            && let Some([expiring, permanent @ Some(_)]) =
                live.map(|live| live.split_at(PERMANENT_MS))
        {
            // The bounds of a table with only permanent entries also include some earlier times.
            let max_retention_ms = (tip.link.window_start_ms).saturating_add(2 * tip.window_ms);
            live = expiring.filter(|expiring| expiring.first <= max_retention_ms);
            permanent_parts =
                (self.slots.split_at(slot.0)).map(|slots| build_part(slots, permanent));
        }
        let parts = [dead, live].map(|retention| build_part(Some(self.slots), retention));
        parts.into_iter().chain(permanent_parts).flatten()
    }

    pub fn get_hull(self, other: Self) -> Self {
        Self {
            slots: self.slots.get_hull(other.slots),
            positions: self.positions.get_hull(other.positions),
            retention: self.retention.get_hull(other.retention),
        }
    }
}
