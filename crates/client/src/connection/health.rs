//! When a connection is replaced, and how soon. A handshake costs a validator more than many requests,
//! so no mere timeout causes one, and the clients that lose their connections together return apart.

use std::time::Duration;

use tokio::time::Instant;

use crate::failover::timing::{
    BROKEN_RETRANSMISSION_BACKOFF, MIN_RECONNECT_LIMIT, RECONNECT_BACKOFF, SILENCE_BACKOFF,
    STABLE_CONNECTION_AGE,
};

const ALTERNATIVE_SILENCE_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Health {
    /// The first timeout since a response, and the silence after it from which the connection counts as broken.
    silence: Option<(Instant, Duration)>,
    /// The connections since the last response.
    silent_count: u32,
    /// The consecutive connections that ended before `STABLE_CONNECTION_AGE`.
    unstable_count: u32,
}

fn apply_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.0))
}

impl Health {
    pub fn record_response(&mut self) {
        (self.silence, self.silent_count) = (None, 0);
    }

    /// Records a new TCP connection, and returns the timeout of its handshakes.
    pub fn record_connection(&mut self) -> Duration {
        self.silence = None;
        self.silent_count = self.silent_count.saturating_add(1);
        self.get_silence_timeout()
    }

    fn get_silence_timeout(&self) -> Duration {
        SILENCE_BACKOFF.get_delay(self.silent_count)
    }

    /// Records that a request is overdue, and returns whether the connection is broken. A proxy
    /// acknowledges bytes that it cannot deliver, so a long silence counts too: a longer one if the client
    /// `has_alternative`, since a frozen validator is silent as well.
    pub fn record_timeout(
        &mut self,
        now: Instant,
        retransmission_backoff: Option<Duration>,
        has_alternative: bool,
    ) -> bool {
        let timeout = self.get_silence_timeout();
        let (since, timeout) = *(self.silence).get_or_insert_with(|| (now, apply_jitter(timeout)));
        let factor = if has_alternative {
            ALTERNATIVE_SILENCE_FACTOR
        } else {
            1
        };
        now >= since + timeout * factor
            || retransmission_backoff >= Some(BROKEN_RETRANSMISSION_BACKOFF)
    }

    /// Records that a connection or its handshake failed at `age`, and returns the delay before the next.
    /// A failure at once, as at a proxy whose validator is down, has cost that validator nothing.
    pub fn record_failure(&mut self, age: Duration) -> Duration {
        if age >= STABLE_CONNECTION_AGE {
            self.unstable_count = 0;
        }
        self.unstable_count = self.unstable_count.saturating_add(1);
        let Some(attempt_count) = self.unstable_count.checked_sub(2) else {
            return Duration::ZERO;
        };
        let limit = MIN_RECONNECT_LIMIT.max(4 * age);
        apply_jitter(RECONNECT_BACKOFF.get_delay(attempt_count).min(limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_connection_is_broken_without_acknowledgements_or_after_a_growing_silence() {
        let (mut health, now) = (Health::default(), Instant::now());
        assert!(!health.record_timeout(now, Some(SECOND / 10), false));
        assert!(health.record_timeout(now, Some(SECOND), false));
        assert!(!health.record_timeout(now + 5 * SECOND, None, false));
        assert!(!health.record_timeout(now + 23 * SECOND, None, true));
        assert!(health.record_timeout(now + 48 * SECOND, None, true));
        health.record_response();
        for timeout_s in [12, 24, 48, 64, 64] {
            assert!(!health.record_timeout(now, None, false));
            assert!(!health.record_timeout(now + (timeout_s / 2 - 1) * SECOND, None, false));
            assert!(health.record_timeout(now + timeout_s * SECOND, None, false));
            health.record_connection();
        }
    }

    #[test]
    fn reconnections_back_off_with_jitter_while_connections_end_early() {
        let mut health = Health::default();
        let delays = Vec::from_iter((0..40).map(|_| health.record_failure(3 * SECOND)));
        assert_eq!(delays[0], Duration::ZERO);
        let is_capped = |delay: &Duration| (4 * SECOND..=8 * SECOND).contains(delay);
        assert!(delays[10..].iter().all(is_capped) && delays[38] != delays[39]);
        assert!(health.record_failure(Duration::ZERO) <= MIN_RECONNECT_LIMIT);
        assert_eq!(health.record_failure(STABLE_CONNECTION_AGE), Duration::ZERO);
    }
}
