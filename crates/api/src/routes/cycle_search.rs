//! Finds the statement period whose stored state has a closed cycle. Each step decodes a whole state.

use std::ops::Range;

use delmora_types::Slot;
use delmora_types::settlement::Cycle;

/// The steps that assume regular cycles. The later ones assume nothing.
const MAX_ESTIMATE_COUNT: u32 = 5;

#[derive(Clone)]
pub(super) struct CycleSearch {
    cycle: u64,
    /// The slots of a period.
    period: u64,
    /// The periods that can have `cycle`.
    periods: Range<u64>,
    /// The number and a slot of the nearest known cycle through `cycle`, and the number and the first slot
    /// of the nearest one after it.
    lower: (u64, u64),
    upper: (u64, u64),
    /// The mean length of the closed cycles from `upper` on, while no earlier state was read. Cycles may
    /// have been longer or absent at first, so it limits an estimate.
    cycle_slot_count: Option<u64>,
    remaining_estimate_count: u32,
    step: u64,
}

impl CycleSearch {
    /// Returns `None` if the state after `slot`, which has `cycles`, has not dropped `cycle`.
    pub fn start(cycle: u64, period: u64, slot: Slot, cycles: &[Cycle]) -> Option<Self> {
        (1..cycles.first()?.number).contains(&cycle).then(|| {
            let mut search = Self {
                cycle,
                period,
                periods: 1..slot.0 / period + 1,
                lower: (1, 1),
                upper: (0, 0),
                cycle_slot_count: None,
                remaining_estimate_count: MAX_ESTIMATE_COUNT,
                step: 1,
            };
            search.record_cycles(search.periods.end, cycles);
            search
        })
    }

    /// Returns the next period to read, or `None` if no stored state has the cycle.
    pub fn select_period(&self) -> Option<u64> {
        let Range { start, end } = self.periods;
        if start >= end {
            return None;
        }
        if self.remaining_estimate_count == 0 {
            // Old history may be unavailable, so it goes back from the newest period in growing steps.
            return Some(end.saturating_sub(self.step).max(start.midpoint(end)));
        }
        let ((lower_number, lower_slot), (upper_number, upper_slot)) = (self.lower, self.upper);
        let mean_count = upper_slot.saturating_sub(lower_slot) / (upper_number - lower_number);
        let slot_count =
            (self.cycle_slot_count).map_or(mean_count, |count| mean_count.min(2 * count));
        // Only a close drops cycles, so every state within the next cycle has this one.
        let next_start = upper_slot - (upper_number - self.cycle - 1) * slot_count;
        Some(((next_start + slot_count / 2) / self.period).clamp(start, end - 1))
    }

    /// Takes the `cycles` of the state of period `number`. Returns whether it has the closed cycle.
    pub fn record_state(&mut self, number: u64, cycles: &[Cycle]) -> bool {
        match self.remaining_estimate_count {
            0 => self.step = self.step.saturating_mul(2),
            _ => self.remaining_estimate_count -= 1,
        }
        self.record_cycles(number, cycles)
    }

    /// Takes a failed read, and returns whether the search continues. An estimate can be older than all available history.
    pub fn record_failure(&mut self) -> bool {
        std::mem::take(&mut self.remaining_estimate_count) > 0
    }

    fn record_cycles(&mut self, number: u64, cycles: &[Cycle]) -> bool {
        match (cycles.first(), cycles.last()) {
            (Some(first), Some(last)) if self.cycle < first.number => {
                // N4: the state at the end of the period of a cycle's last slot still has that cycle.
                self.periods.end = number.min(first.first_slot.0.div_ceil(self.period) + 1);
                self.upper = (first.number, first.first_slot.0);
                self.cycle_slot_count = (last.first_slot.0 - first.first_slot.0)
                    .checked_div(last.number - first.number)
                    .filter(|_| self.periods.start == 1);
            }
            (_, Some(last)) if self.cycle < last.number => return true,
            (_, last) => {
                self.periods.start = number + 1;
                // The open cycle's start would repeat an estimate that fell within a long cycle.
                self.lower = (last.map_or(1, |last| last.number), number * self.period);
                self.cycle_slot_count = None;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PERIOD: u64 = 64;
    const DAY_SLOT_COUNT: u64 = 345_600;

    /// Returns the cycles after `slot`, if each is settled at once. `starts` has their first slots.
    fn list_cycles(starts: &[u64], slot: u64) -> Vec<Cycle> {
        let count = starts.partition_point(|start| *start <= slot + 1);
        let is_dropped =
            |index: &usize| index + 2 < count && starts[index + 1] + 64 <= starts[count - 1];
        let build_cycle = |index: usize| Cycle {
            number: index as u64 + 1,
            first_slot: Slot(starts[index]),
            last_slot: (index + 1 < count).then(|| Slot(starts[index + 1] - 1)),
            is_settled: index + 1 < count,
        };
        Vec::from_iter((0..count).skip_while(is_dropped).map(build_cycle))
    }

    /// Returns the reads of a search, in which those before `first_period` fail.
    fn count_reads(starts: &[u64], cycle: u64, first_period: u64) -> u32 {
        let tip = starts[starts.len() - 1] + 10;
        let search = CycleSearch::start(cycle, PERIOD, Slot(tip), &list_cycles(starts, tip));
        let Some(mut search) = search else {
            return 0;
        };
        let is_last_read = |_: &u32| {
            let number = search.select_period().expect("a period has the cycle");
            if number < first_period {
                assert!(search.record_failure(), "period {number} is unavailable");
                return false;
            }
            search.record_state(number, &list_cycles(starts, number * PERIOD))
        };
        (1..100).find(is_last_read).unwrap()
    }

    fn list_starts(first_slot: u64, lengths: impl Iterator<Item = u64>) -> Vec<u64> {
        let ends = lengths.scan(first_slot, |slot, length| {
            *slot += length;
            Some(*slot)
        });
        Vec::from_iter([first_slot].into_iter().chain(ends))
    }

    #[test]
    fn the_reads_for_a_business_day_do_not_grow_with_the_age_of_the_chain() {
        for day_count in [25, 250, 2500] {
            let lengths =
                (0..day_count).map(|day| DAY_SLOT_COUNT * if day % 5 == 4 { 3 } else { 1 });
            let starts = list_starts(1, lengths);
            let counts = (1..=day_count).map(|cycle| count_reads(&starts, cycle, 0));
            let max_count = counts.max().unwrap();
            assert!(max_count <= 4, "{day_count} days: {max_count} reads");
        }
    }

    #[test]
    fn every_cycle_is_found_however_irregular_the_closes_are() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let first_slot = 1 << random.random_range(0..24);
            let max_exponent = random.random_range(1..22);
            let lengths = (0..60).map(|_| 4 << random.random_range(0..max_exponent));
            let starts = list_starts(first_slot, lengths);
            for cycle in 1..=60 {
                assert!(count_reads(&starts, cycle, 0) <= 50, "seed {seed}");
            }
        }
    }

    #[test]
    fn an_estimate_in_unavailable_history_does_not_fail_the_search() {
        let lengths = [1_000_000; 10]
            .into_iter()
            .chain([200; 10])
            .chain([1_000_000; 2]);
        let starts = list_starts(1, lengths);
        assert!(count_reads(&starts, 15, starts[10] / PERIOD - 100) > 1);
    }
}
