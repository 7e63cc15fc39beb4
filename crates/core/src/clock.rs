//! The calibrated clock (S7): the monotonic clock plus the median offset of all local clocks.

use std::mem;

use delmora_types::ValidatorIndex;

use crate::local_clock::{get_wall_offset_ms, is_step};
use crate::validator_table::ValidatorTable;
use crate::{Committee, Now, timing};

pub(crate) struct CalibratedClock {
    /// Each peer's local clock minus the own monotonic clock, and when that was measured.
    samples: ValidatorTable<Option<(i64, u64)>>,
    offset_ms: i64,
    /// `offset_ms` has come from a median at least once.
    is_calibrated: bool,
    /// The chain's time has reached the calibrated clock. Until then `offset_ms` may stem from
    /// clocks that booted ahead, so it follows any lower median.
    is_confirmed_by_chain: bool,
}

impl CalibratedClock {
    pub fn new(now: Now) -> Self {
        Self {
            samples: ValidatorTable::default(),
            offset_ms: get_wall_offset_ms(now.wall_ms, now.monotonic_ms),
            is_calibrated: false,
            is_confirmed_by_chain: false,
        }
    }

    /// Returns the calibrated clock minus the monotonic clock.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    pub fn is_calibrated(&self) -> bool {
        self.is_calibrated
    }

    /// Records that the local clock of `peer` was `wall_ms` at the own `monotonic_ms`.
    pub fn record_sample(&mut self, peer: ValidatorIndex, wall_ms: u64, monotonic_ms: u64) {
        self.samples[peer] = Some((get_wall_offset_ms(wall_ms, monotonic_ms), monotonic_ms));
    }

    /// Records that the slot after the finalized one starts at `next_start_ms`.
    pub fn record_chain_time(&mut self, next_start_ms: u64, monotonic_ms: u64) {
        let clock_ms = monotonic_ms.saturating_add_signed(self.offset_ms);
        self.is_confirmed_by_chain |= self.is_calibrated
            && clock_ms.saturating_sub(next_start_ms) <= timing::MIN_INITIAL_CLOCK_STEP_MS;
    }

    /// Returns whether the offset was corrected.
    pub fn calibrate_offset(
        &mut self,
        now: Now,
        committee: &Committee,
        own_index: ValidatorIndex,
    ) -> bool {
        let offset_ms = self.estimate_offset_ms(now, committee, own_index);
        let is_corrected = offset_ms.abs_diff(self.offset_ms) >= timing::CLOCK_HYSTERESIS_MS;
        if is_corrected {
            self.offset_ms = offset_ms;
        }
        is_corrected
    }

    /// Returns whether the local clocks of `f + 1` peers agree with the wall clock `now.wall_ms`.
    pub fn is_confirmed_by_peers(&self, now: Now, committee: &Committee) -> bool {
        let wall_offset_ms = get_wall_offset_ms(now.wall_ms, now.monotonic_ms);
        let agreeing = (self.iter_fresh_offsets_ms(now, committee))
            .filter(|offset_ms| !is_step(*offset_ms, wall_offset_ms));
        agreeing.count() > committee.get_max_faults()
    }

    fn iter_fresh_offsets_ms(&self, now: Now, committee: &Committee) -> impl Iterator<Item = i64> {
        let max_age_ms = timing::CLOCK_SAMPLE_PERIODS
            * timing::get_status_period_ms(committee.get_validator_count());
        (committee.iter_validators())
            .filter_map(|peer| self.samples[peer])
            .filter(move |(_, sampled_ms)| now.monotonic_ms - sampled_ms <= max_age_ms)
            .map(|(offset_ms, _)| offset_ms)
    }

    /// The median of `2f + 1` or more clocks lies between two honest clocks.
    fn estimate_offset_ms(
        &mut self,
        now: Now,
        committee: &Committee,
        own_index: ValidatorIndex,
    ) -> i64 {
        let own_offset_ms = get_wall_offset_ms(now.wall_ms, now.monotonic_ms);
        let min_sample_count = 2 * committee.get_max_faults() + 1;
        let mut offsets_ms: Vec<_> = self.iter_fresh_offsets_ms(now, committee).collect();
        offsets_ms.extend(committee.has_validator(own_index).then_some(own_offset_ms));
        let current_ms = self.offset_ms;
        if offsets_ms.len() < min_sample_count {
            return if self.is_calibrated {
                current_ms
            } else {
                own_offset_ms
            };
        }
        let middle = offsets_ms.len() / 2;
        let median_ms = *offsets_ms.select_nth_unstable(middle).1;
        let is_distant = |offset_ms: i64| is_step(offset_ms, current_ms);
        let support_count = (offsets_ms.into_iter())
            .filter(|offset_ms| is_distant(*offset_ms))
            .count();
        let was_calibrated = mem::replace(&mut self.is_calibrated, true);
        let needs_support =
            was_calibrated && (self.is_confirmed_by_chain || median_ms > current_ms);
        if needs_support && is_distant(median_ms) && support_count < min_sample_count {
            current_ms
        } else {
            median_ms
        }
    }
}
