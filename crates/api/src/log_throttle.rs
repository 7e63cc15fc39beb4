//! A rate limit for log messages that peers, clients or a failing disk can cause.

use std::mem;
use std::time::{Duration, Instant};

const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Admits one message per [`LOG_INTERVAL`].
#[derive(Debug, Default)]
pub struct LogThrottle {
    logged_at: Option<Instant>,
    suppressed_count: u64,
}

impl LogThrottle {
    /// Returns the number of messages suppressed since the last one, if this one may be logged.
    pub fn admit_message(&mut self, now: Instant) -> Option<u64> {
        if self.logged_at.is_some_and(|time| now < time + LOG_INTERVAL) {
            self.suppressed_count += 1;
            return None;
        }
        self.logged_at = Some(now);
        Some(mem::take(&mut self.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_suppressed_count_after_interval() {
        let (mut throttle, start) = (LogThrottle::default(), Instant::now());
        assert_eq!(throttle.admit_message(start), Some(0));
        assert_eq!(throttle.admit_message(start), None);
        assert_eq!(throttle.admit_message(start + LOG_INTERVAL / 2), None);
        assert_eq!(throttle.admit_message(start + LOG_INTERVAL), Some(2));
    }
}
