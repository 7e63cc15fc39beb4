//! Which file holds a slot, and the checksum seed that binds a file to its network and name.

use std::ops::RangeInclusive;

use delmora_types::{Hash, Slot};
use xxhash_rust::xxh3::xxh3_64;

/// Segment `n` holds the slots from `n * SLOTS_PER_SEGMENT + 1`. Only simulations use another size.
pub const SLOTS_PER_SEGMENT: u64 = 256;
pub(super) const ARCHIVE_DIRECTORY: &str = "archive";

/// The format of a segment. Version 1 is only read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Version {
    One = 1,
    Two = 2,
}

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub network_id: Hash,
    pub slots_per_segment: u64,
}

impl Layout {
    /// Returns the number of the segment that holds `slot`, and 0 for slot 0.
    pub fn get_segment_number(&self, slot: Slot) -> u64 {
        slot.0.saturating_sub(1) / self.slots_per_segment
    }

    pub fn get_first_slot(&self, number: u64) -> Slot {
        Slot(number * self.slots_per_segment + 1)
    }

    pub fn get_last_slot(&self, number: u64) -> Slot {
        Slot((number + 1) * self.slots_per_segment)
    }

    /// Returns the slots of segment `number` that are at most `max_slot`.
    pub fn iter_slots(
        &self,
        number: u64,
        max_slot: Slot,
    ) -> impl DoubleEndedIterator<Item = Slot> + use<> {
        RangeInclusive::new(
            self.get_first_slot(number).0,
            self.get_last_slot(number).min(max_slot).0,
        )
        .map(Slot)
    }

    pub(super) fn format_name(&self, version: Version, number: u64) -> String {
        format!(
            "v{}-{:012}.segment",
            version as u8,
            self.get_first_slot(number).0
        )
    }

    /// Returns the number of the segment file `name` if it has `version`.
    pub(super) fn parse_name(&self, version: Version, name: &str) -> Option<u64> {
        let first_slot = name
            .split_once('-')?
            .1
            .strip_suffix(".segment")?
            .parse()
            .ok()?;
        let number = self.get_segment_number(Slot(first_slot));
        (self.format_name(version, number) == name).then_some(number)
    }

    /// With this seed, a checksum fails in another network and under another file name.
    pub fn compute_seed(&self, name: &str) -> u64 {
        xxh3_64(&[&self.network_id.0, name.as_bytes()].concat())
    }
}

/// Where a segment is stored. As the limit of a search, `Cold` includes `Local`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Local,
    Cold,
}
