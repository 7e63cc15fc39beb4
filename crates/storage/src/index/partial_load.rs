//! The progress of a load that fills a gap.

use super::buffer::EntryBuffer;
use super::entry::PERMANENT_MS;
use super::gap::Gap;
use super::interval::Interval;

/// The part of a gap that is filled in memory only.
pub(super) struct PartialLoad {
    pub gap: Gap,
    /// Its slots are a suffix of the gap's.
    pub buffer: EntryBuffer,
    /// No expiring entry of an earlier slot is retained longer.
    pub max_retention_ms: u64,
}

impl PartialLoad {
    pub fn get_remaining_gap(&self) -> Option<Gap> {
        let [slots, _] = self.gap.slots.split_at(self.buffer.bounds.slots.first);
        let mut retention = self.gap.retention;
        if !retention.contains(PERMANENT_MS) {
            retention = Interval::new(retention.first, retention.last.min(self.max_retention_ms))?;
        }
        Some(Gap {
            slots: slots?,
            retention,
            ..self.gap
        })
    }
}

/// `loads` holds no completely filled gap, because that is written at once.
pub(super) fn get_missing_slots(loads: &[PartialLoad], gap: &Gap) -> Interval {
    let load = loads.iter().find(|load| load.gap == *gap);
    let last = load.map_or(gap.slots.last, |load| load.buffer.bounds.slots.first - 1);
    Interval {
        first: gap.slots.first,
        last,
    }
}
