//! A timeout that eventually exceeds any finite delay.

use std::time::{Duration, Instant};

/// The timeout is halved after this multiple of its duration without an expiry.
const DECAY_FACTOR: u32 = 10;
/// A timeout that follows a measured round trip is at least this multiple of it.
pub(crate) const TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;

/// Doubles at each expiry, and returns to its minimum while there is none.
pub(crate) struct AdaptiveTimeout {
    min_duration: Duration,
    duration: Duration,
    changed_at: Instant,
    is_decay_paused: bool,
}

impl AdaptiveTimeout {
    pub fn new(min_duration: Duration) -> Self {
        Self {
            min_duration,
            duration: min_duration,
            changed_at: Instant::now(),
            is_decay_paused: false,
        }
    }

    /// Pause it while a link is down: the interval between attempts grows with the path's delay, so
    /// a decay could revert each doubling before the next attempt.
    pub fn set_decay_paused(&mut self, is_paused: bool, now: Instant) {
        self.update_duration(now);
        if std::mem::replace(&mut self.is_decay_paused, is_paused) {
            self.changed_at = now;
        }
    }

    /// Applies the decay up to `now`, and returns the current duration.
    pub fn update_duration(&mut self, now: Instant) -> Duration {
        while !self.is_decay_paused
            && self.duration > self.min_duration
            && now >= self.changed_at + DECAY_FACTOR * self.duration
        {
            self.changed_at += DECAY_FACTOR * self.duration;
            self.duration /= 2;
        }
        self.duration
    }

    /// Reverts the doublings that a path with `round_trip` does not need.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let min_duration = self.min_duration.max(TIMEOUT_ROUND_TRIP_COUNT * round_trip);
        while self.duration / 2 >= min_duration {
            self.duration /= 2;
        }
    }

    pub fn record_expiry(&mut self, now: Instant) {
        self.duration = 2 * self.update_duration(now);
        self.changed_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_reverts_only_the_doublings_that_it_does_not_need() {
        for (round_trip_ms, expected_s) in [(0, 6), (1500, 6), (1501, 12), (8000, 48), (99_000, 96)]
        {
            let (mut timeout, now) = (AdaptiveTimeout::new(Duration::from_secs(6)), Instant::now());
            (0..4).for_each(|_| timeout.record_expiry(now));
            timeout.record_round_trip(Duration::from_millis(round_trip_ms));
            assert_eq!(timeout.update_duration(now).as_secs(), expected_s);
        }
    }

    #[test]
    fn the_time_while_the_decay_is_paused_does_not_count() {
        let (mut timeout, start) = (
            AdaptiveTimeout::new(Duration::from_secs(10)),
            Instant::now(),
        );
        let get_time = |elapsed_s| start + Duration::from_secs(elapsed_s);
        timeout.set_decay_paused(true, start);
        for elapsed_s in [0, 1000, 2000] {
            timeout.record_expiry(get_time(elapsed_s));
        }
        timeout.set_decay_paused(false, get_time(9000));
        for (elapsed_s, expected_s) in [(9799, 80), (9800, 40)] {
            assert_eq!(
                timeout.update_duration(get_time(elapsed_s)).as_secs(),
                expected_s
            );
        }
    }

    #[test]
    fn the_duration_doubles_at_each_expiry_and_decays_to_its_minimum() {
        let (mut timeout, start) = (AdaptiveTimeout::new(Duration::from_secs(6)), Instant::now());
        (0..3).for_each(|_| timeout.record_expiry(start));
        for (elapsed_s, expected_s) in [(479, 48), (480, 24), (720, 12), (100_000, 6)] {
            let duration = timeout.update_duration(start + Duration::from_secs(elapsed_s));
            assert_eq!(duration.as_secs(), expected_s);
        }
    }
}
