//! When a connection is replaced, and how soon. A handshake costs a validator more than many requests,
//! so no mere timeout causes one, and the clients that lose their connections together return apart.

use std::time::Duration;

use tokio::time::Instant;

use crate::failover::timing::{
    BROKEN_RETRANSMISSION_BACKOFF, MIN_RECONNECT_LIMIT, RECONNECT_BACKOFF, SILENCE_TIMEOUT,
    STABLE_CONNECTION_AGE,
};

/// How urgently a caller needs another connection. Its value multiplies `SILENCE_TIMEOUT`.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// A read asks only at the end of an attempt, and its attempts grow.
    Read = 1,
    Submission = 2,
    /// Another validator answers, and this one may only be frozen.
    Standby = 8,
}

/// The time since the first timeout after a response.
struct Silence {
    started_at: Instant,
    timeout: Duration,
    /// The bytes that were read, and when that count was first seen.
    last_read: (u64, Instant),
}

#[derive(Default)]
pub(super) struct Health {
    silence: Option<Silence>,
    /// The consecutive connections that ended before `STABLE_CONNECTION_AGE`.
    unstable_count: u32,
}

fn apply_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.0))
}

impl Health {
    /// Records a whole response, or a new connection.
    pub fn clear_silence(&mut self) {
        self.silence = None;
    }

    /// Records that a request is overdue, and returns whether the connection is broken. A proxy acknowledges
    /// bytes that it cannot deliver, so a silence counts too. So does a long time in which `read_count` grows
    /// without a whole response, since headers pass a full HTTP/2 window.
    pub fn record_timeout(
        &mut self,
        now: Instant,
        retransmission_backoff: Option<Duration>,
        read_count: u64,
        urgency: Urgency,
    ) -> bool {
        let silence = self.silence.get_or_insert_with(|| Silence {
            started_at: now,
            timeout: apply_jitter(SILENCE_TIMEOUT),
            last_read: (read_count, now),
        });
        if silence.last_read.0 != read_count {
            silence.last_read = (read_count, now);
        }
        retransmission_backoff >= Some(BROKEN_RETRANSMISSION_BACKOFF)
            || now >= silence.last_read.1 + silence.timeout * urgency as u32
            || now >= silence.started_at + silence.timeout * Urgency::Standby as u32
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
    fn a_connection_is_broken_without_acknowledgements_or_after_a_silence() {
        let (mut health, now) = (Health::default(), Instant::now());
        assert!(!health.record_timeout(now, Some(SECOND / 10), 0, Urgency::Read));
        assert!(health.record_timeout(now, Some(SECOND), 0, Urgency::Standby));
        for (urgency, timeout_s) in [
            (Urgency::Read, 6),
            (Urgency::Submission, 12),
            (Urgency::Standby, 48),
        ] {
            health.clear_silence();
            let results = [0, timeout_s / 2 - 1, timeout_s]
                .map(|time_s| health.record_timeout(now + time_s * SECOND, None, 0, urgency));
            assert_eq!(results, [false, false, true], "{timeout_s} s");
        }
    }

    #[test]
    fn bytes_without_a_whole_response_keep_a_connection_for_a_bounded_time() {
        let (mut health, now) = (Health::default(), Instant::now());
        let results = [0, 12, 23, 48].map(|time_s| {
            health.record_timeout(now + time_s * SECOND, None, time_s.into(), Urgency::Read)
        });
        assert_eq!(results, [false, false, false, true]);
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
