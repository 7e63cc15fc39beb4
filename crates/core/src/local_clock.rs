//! This validator's own time (S8): its wall clock, guarded against a fault of all wall clocks.
//! See `journal/clock-faults.md`.

use crate::{Now, timing};

pub(crate) fn get_wall_offset_ms(wall_ms: u64, monotonic_ms: u64) -> i64 {
    wall_ms.min(i64::MAX as u64 / 2) as i64 - monotonic_ms as i64
}

pub(crate) fn is_step(offset_ms: i64, previous_offset_ms: i64) -> bool {
    offset_ms.abs_diff(previous_offset_ms) > timing::MAX_MEDIAN_CORRECTION_MS
}

/// A wall clock whose forward steps take effect only after they have lasted.
pub struct LocalClock {
    /// The wall clock minus the monotonic clock, before any step that is still on hold.
    accepted_offset_ms: i64,
    /// The time just after the latest step, while the wall clock is away from that offset.
    held_step: Option<Now>,
    /// A time that the chain had reached, and the monotonic time at which it had.
    floor: Now,
}

impl LocalClock {
    /// Accepts `now.wall_ms` without a hold.
    pub fn new(now: Now) -> Self {
        Self {
            accepted_offset_ms: get_wall_offset_ms(now.wall_ms, now.monotonic_ms),
            held_step: None,
            floor: Now { wall_ms: 0, ..now },
        }
    }

    /// Starts, restarts or ends the hold of a step.
    pub fn observe_wall_clock(&mut self, now: Now) {
        let offset_ms = get_wall_offset_ms(now.wall_ms, now.monotonic_ms);
        let is_same_step = |step: &Now| {
            !is_step(
                offset_ms,
                get_wall_offset_ms(step.wall_ms, step.monotonic_ms),
            )
        };
        let step = self.held_step.filter(is_same_step).unwrap_or(now);
        self.held_step = Some(step);
        if !is_step(offset_ms, self.accepted_offset_ms)
            || now.monotonic_ms - step.monotonic_ms >= timing::CLOCK_STEP_HOLD_MS
        {
            self.accept_wall_clock(now);
        }
    }

    /// Returns whether a step is on hold.
    pub fn has_held_step(&self) -> bool {
        self.held_step.is_some()
    }

    pub(crate) fn accept_wall_clock(&mut self, now: Now) {
        self.accepted_offset_ms = get_wall_offset_ms(now.wall_ms, now.monotonic_ms);
        self.held_step = None;
    }

    /// Holds a large lead over the first calibrated offset: the host has booted with a stepped clock.
    pub fn hold_initial_lead(&mut self, calibrated_offset_ms: i64) {
        let max_offset_ms =
            calibrated_offset_ms.saturating_add_unsigned(timing::MIN_INITIAL_CLOCK_STEP_MS);
        if self.accepted_offset_ms > max_offset_ms {
            self.accepted_offset_ms = calibrated_offset_ms;
        }
    }

    /// Returns the time that the wall clock would show without the step on hold.
    pub fn get_accepted_ms(&self, now: Now) -> u64 {
        now.monotonic_ms
            .saturating_add_signed(self.accepted_offset_ms)
    }

    /// Records that a finalized block is stamped `timestamp_ms` or later.
    pub(crate) fn raise_floor(&mut self, timestamp_ms: u64, now: Now) {
        let wall_ms = timestamp_ms.saturating_sub(timing::CLOCK_FLOOR_MARGIN_MS);
        if wall_ms > self.get_floor_ms(now) {
            self.floor = Now { wall_ms, ..now };
        }
    }

    fn get_floor_ms(&self, now: Now) -> u64 {
        let elapsed_ms = now.monotonic_ms - self.floor.monotonic_ms;
        self.floor
            .wall_ms
            .saturating_add(elapsed_ms - elapsed_ms / timing::CLOCK_SLEW_DIVISOR)
    }

    pub(crate) fn get_time_ms(&self, now: Now) -> u64 {
        let accepted_ms = self.get_accepted_ms(now);
        now.wall_ms.min(accepted_ms).max(self.get_floor_ms(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// Returns the local clock minus the monotonic clock, when the wall clock is `offset_ms` ahead of that.
    fn read_offset_ms(clock: &mut LocalClock, monotonic_ms: u64, offset_ms: u64) -> u64 {
        let now = Now {
            monotonic_ms,
            wall_ms: monotonic_ms + offset_ms,
        };
        clock.observe_wall_clock(now);
        clock.get_time_ms(now) - monotonic_ms
    }

    #[test]
    fn a_forward_step_counts_after_five_minutes_and_a_backward_step_at_once() {
        let mut clock = LocalClock::new(Now::default());
        for (monotonic_ms, offset_ms, expected_ms) in [
            (1_000, 900, 900),
            (2_000, HOUR_MS, 900),
            (3_000, 0, 0),
            (4_000, HOUR_MS, 0),
            (303_999, HOUR_MS, 0),
            (304_000, HOUR_MS, HOUR_MS),
            (305_000, 0, 0),
            (306_000, HOUR_MS, HOUR_MS),
        ] {
            assert_eq!(
                read_offset_ms(&mut clock, monotonic_ms, offset_ms),
                expected_ms,
                "at {monotonic_ms} ms"
            );
        }
    }

    #[test]
    fn each_step_is_held_for_five_minutes_of_its_own() {
        for first_offset_ms in [HOUR_MS - 1_500, HOUR_MS + 1_500] {
            let mut clock = LocalClock::new(Now {
                monotonic_ms: 0,
                wall_ms: HOUR_MS,
            });
            read_offset_ms(&mut clock, 1_000, first_offset_ms);
            let offsets_ms = [295_000, 310_000, 594_999, 595_000]
                .map(|monotonic_ms| read_offset_ms(&mut clock, monotonic_ms, 2 * HOUR_MS));
            assert_eq!(offsets_ms, [HOUR_MS, HOUR_MS, HOUR_MS, 2 * HOUR_MS]);
        }
    }

    #[test]
    fn a_lead_of_the_chain_decays_by_a_sixteenth_of_the_elapsed_time() {
        let mut clock = LocalClock::new(Now::default());
        clock.raise_floor(HOUR_MS + timing::CLOCK_FLOOR_MARGIN_MS, Now::default());
        let offsets_ms = [0, 8, 16, 17].map(|hours| read_offset_ms(&mut clock, hours * HOUR_MS, 0));
        assert_eq!(offsets_ms, [HOUR_MS, HOUR_MS / 2, 0, 0]);
    }
}
