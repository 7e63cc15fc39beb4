//! Decides when a stream gets a hedge. Only the choice of the validator depends on this machine's clock.

use std::time::Duration;

use super::race::{Race, Verdict};
use crate::attempts::HEDGE_DELAY;

/// The bounds on the wait after a lost race. Between them it is half of the time waited so far, so a
/// long read has few races, and a validator that slows down prolongs it by at most half.
const MIN_RACE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RACE_INTERVAL: Duration = Duration::from_secs(32);
/// It doubles with each race that expires, so that invented bytes cannot interrupt a long part forever.
const FIRST_MAX_RACE_DURATION: Duration = Duration::from_secs(16);

/// Only the time in which the reader waits for a late stream counts towards the next race.
pub(super) struct Schedule {
    remaining_wait: Duration,
    /// The waits for a late stream, less those for a current one.
    late_wait: Duration,
    max_race_duration: Duration,
}

impl Schedule {
    pub fn new() -> Self {
        Self {
            remaining_wait: HEDGE_DELAY,
            late_wait: Duration::ZERO,
            max_race_duration: FIRST_MAX_RACE_DURATION,
        }
    }

    pub fn get_remaining_wait(&self) -> Duration {
        self.remaining_wait
    }

    /// Records a `wait`, during whose last `late_time` the stream was late.
    pub fn record_wait(&mut self, wait: Duration, late_time: Duration) {
        let late_wait = wait.min(late_time);
        self.late_wait = (self.late_wait + late_wait)
            .saturating_sub(wait - late_wait)
            .min(2 * MAX_RACE_INTERVAL);
        self.remaining_wait = self.remaining_wait.saturating_sub(late_wait);
        if late_time.is_zero() {
            self.remaining_wait = self.remaining_wait.min(self.get_interval());
        }
    }

    pub fn start_race(&self) -> Race {
        Race::new(self.max_race_duration)
    }

    pub fn record_verdict(&mut self, verdict: Verdict, race: &Race) {
        match verdict {
            Verdict::Won => return *self = Self::new(),
            Verdict::Lost => {}
            Verdict::Expired => self.max_race_duration = self.max_race_duration.saturating_mul(2),
        }
        // A hedge without bytes has cost nothing, and shows nothing about the active stream.
        self.remaining_wait = match race.hedge.byte_count {
            0 => MIN_RACE_INTERVAL.max(self.late_wait / 8),
            _ => self.get_interval().max(2 * race.duration),
        };
    }

    /// Waits as after a lost race.
    pub fn postpone_race(&mut self) {
        self.remaining_wait = self.get_interval();
    }

    fn get_interval(&self) -> Duration {
        MIN_RACE_INTERVAL.max(self.late_wait / 2)
    }
}
