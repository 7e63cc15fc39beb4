//! What the dials and round trips to one peer show about its path.
//!
//! Four dials a second cause 2.5 kB/s of SYNs, SYN-ACKs and resets once their answers are late,
//! which on a narrow path keeps them late. Such a path's queue can also be empty after a timeout, so
//! that a new connection looks fast until padding or messages fill it again.

use std::time::{Duration, Instant};

use crate::handshake::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT};

/// The interval between overlapping connection attempts while a peer does not answer. The kernel
/// would repeat a SYN only after 1 s.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// Later attempts do not overlap. With the kernel's repeat, each second still has a SYN.
const FAST_DIAL_COUNT: u32 = 48;
/// Above the propagation delay of any path.
const SLOW_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The consecutive fast samples after which a path is no longer slow: 10 s of three lanes. Time
/// without a connection does not count.
const FAST_SAMPLE_COUNT: u32 = 30;
/// A restart of the peer is usually shorter, and is not logged.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Clone, Default)]
pub(crate) struct PathState {
    /// Since the last authenticated connection, on all lanes.
    dial_count: u32,
    missing_fast_sample_count: u32,
    /// Set while dials fail.
    next_warning_at: Option<Instant>,
}

impl PathState {
    /// Returns the interval until the link's next dial.
    pub fn record_dial(&mut self) -> Duration {
        self.dial_count = self.dial_count.saturating_add(1);
        if self.is_slow() {
            HANDSHAKE_TIMEOUT
        } else if self.dial_count < FAST_DIAL_COUNT {
            DIAL_INTERVAL
        } else {
            CONNECT_TIMEOUT
        }
    }

    /// Returns whether to log the failure.
    pub fn record_failed_dial(&mut self, now: Instant) -> bool {
        let is_due = now
            >= *self
                .next_warning_at
                .get_or_insert(now + FIRST_WARNING_DELAY);
        if is_due {
            self.next_warning_at = Some(now + WARNING_INTERVAL);
        }
        is_due
    }

    pub fn record_connection(&mut self, round_trip: Duration) {
        (self.dial_count, self.next_warning_at) = (0, None);
        self.record_round_trip(round_trip);
    }

    /// Takes the kernel's smoothed `round_trip` of any lane.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.missing_fast_sample_count = match round_trip >= SLOW_ROUND_TRIP {
            true => FAST_SAMPLE_COUNT,
            false => self.missing_fast_sample_count.saturating_sub(1),
        };
    }

    /// A slow path gets no padding, and keeps its doubled timeouts.
    pub fn is_slow(&self) -> bool {
        self.missing_fast_sample_count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_persistent_dial_failures_are_logged_and_at_a_limited_rate() {
        let (mut path, start) = (PathState::default(), Instant::now());
        let fail_dials = |path: &mut PathState, times_s: [u64; 3]| {
            times_s.map(|time_s| path.record_failed_dial(start + Duration::from_secs(time_s)))
        };
        assert_eq!(fail_dials(&mut path, [0, 9, 10]), [false, false, true]);
        assert_eq!(fail_dials(&mut path, [11, 309, 310]), [false, false, true]);
        path.record_connection(Duration::ZERO);
        assert_eq!(fail_dials(&mut path, [700, 701, 710]), [false, false, true]);
    }
}
