//! What a gateway has learned about the slots of its member's statement numbers.

use std::collections::BTreeMap;

use delmora_types::Slot;

/// Beyond it, only the end is kept.
const MAX_POSITION_COUNT: usize = 4_096;
/// A validator reads this many slots at once, so a search of fewer gains nothing.
const MIN_SEARCH_SLOT_COUNT: u64 = 64;
/// After this many slots without an entry, the next entry is searched for.
const MAX_SCANNED_SLOT_COUNT: u64 = 1_024;

/// A proved state of the statement: it has `count` entries in each slot from `entry_slot` through `last_slot`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    pub count: u64,
    pub entry_slot: Slot,
    pub last_slot: Slot,
}

/// The next request on the way to an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Fetches the positions before and after this slot.
    Probe(Slot),
    /// Reads one part of the statement from this slot on.
    Read(Slot),
}

#[derive(Default)]
pub(crate) struct StatementIndex {
    /// By `count`.
    positions: BTreeMap<u64, Position>,
}

impl StatementIndex {
    /// Returns the latest known position.
    pub fn get_end(&self) -> Option<Position> {
        self.positions.values().next_back().copied()
    }

    pub fn insert_position(&mut self, position: Position) {
        if self.positions.len() >= MAX_POSITION_COUNT {
            self.positions = BTreeMap::from_iter(self.positions.pop_last());
        }
        let known = self.positions.entry(position.count).or_insert(position);
        known.last_slot = known.last_slot.max(position.last_slot);
    }

    /// Returns the next step toward the entry after the number `after`, or `None` unless that entry is known to
    /// exist. Statements begin at `first_slot`.
    pub fn find_step(&self, after: u64, first_slot: Slot) -> Option<Step> {
        let high = self.positions.range(after + 1..).next()?.1.entry_slot;
        let start = Position {
            last_slot: first_slot.saturating_sub(1),
            ..Position::default()
        };
        let known = self.positions.range(..=after).next_back();
        let known = known.map_or(start, |(_, position)| *position);
        let low = known.last_slot.next();
        let idle_slot_count = known.last_slot.0.saturating_sub(known.entry_slot.0);
        let is_adjacent = known.count == after && idle_slot_count < MAX_SCANNED_SLOT_COUNT;
        Some(if self.positions.contains_key(&(after + 1)) {
            Step::Read(high)
        } else if is_adjacent || high.0.saturating_sub(low.0) < MIN_SEARCH_SLOT_COUNT {
            Step::Read(low)
        } else {
            Step::Probe(Slot(low.0.midpoint(high.0)))
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// As from a cold store.
    const PART_SLOT_COUNT: u64 = 640;

    /// `slots` has the slot of each entry.
    fn get_position(slots: &[u64], last_slot: u64) -> Position {
        let count = slots.partition_point(|slot| *slot <= last_slot);
        Position {
            count: count as u64,
            entry_slot: Slot(slots[..count].last().copied().unwrap_or(0)),
            last_slot: Slot(last_slot),
        }
    }

    #[test]
    fn each_entry_is_found_in_a_logarithmic_number_of_steps() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (first_slot, mut slots) = (random.random_range(1..5_000), Vec::new());
            for _ in 0..300 {
                let max_gap = [0, 3, 500, 100_000_000][random.random_range(0..4)];
                slots.push(slots.last().unwrap_or(&first_slot) + random.random_range(0..=max_gap));
            }
            let mut index = StatementIndex::default();
            for _ in 0..100 {
                if random.random_bool(0.3) {
                    index = StatementIndex::default();
                }
                index.insert_position(get_position(&slots, slots[299] + 7));
                assert_eq!(index.find_step(300, Slot(first_slot)), None);
                let after = random.random_range(0..300);
                let is_found = |_| {
                    let step = index.find_step(after, Slot(first_slot)).unwrap();
                    let (first, last) = match step {
                        Step::Probe(slot) => (slot.0, slot.0),
                        Step::Read(slot) => (slot.0, slot.0 + PART_SLOT_COUNT),
                    };
                    assert!(first >= first_slot, "seed {seed}");
                    index.insert_position(get_position(&slots, first - 1));
                    index.insert_position(get_position(&slots, last));
                    matches!(step, Step::Read(_)) && (first..=last).contains(&slots[after as usize])
                };
                assert!((0..36).any(is_found), "seed {seed}, after {after}");
            }
        }
    }
}
