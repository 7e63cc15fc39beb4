//! A rate limit for log messages that peers, clients or a failing disk can cause.

use std::collections::HashMap;
use std::hash::Hash;
use std::mem;
use std::time::{Duration, Instant};

/// Admits one message per interval, by default 10 s.
#[derive(Clone, Debug)]
pub struct LogThrottle {
    interval: Duration,
    logged_at: Option<Instant>,
    suppressed_count: u64,
}

impl Default for LogThrottle {
    fn default() -> Self {
        Self::with_interval(Duration::from_secs(10))
    }
}

impl LogThrottle {
    pub(crate) fn with_interval(interval: Duration) -> Self {
        Self {
            interval,
            logged_at: None,
            suppressed_count: 0,
        }
    }

    fn is_suppressing(&self, now: Instant) -> bool {
        self.logged_at
            .is_some_and(|time| now < time + self.interval)
    }

    /// Returns the number of messages suppressed since the last one, if this one may be logged.
    pub fn admit_message(&mut self, now: Instant) -> Option<u64> {
        if self.is_suppressing(now) {
            self.suppressed_count += 1;
            return None;
        }
        self.logged_at = Some(now);
        Some(mem::take(&mut self.suppressed_count))
    }
}

/// One [`LogThrottle`] for each key that was logged recently.
pub(crate) struct KeyedLogThrottle<Key> {
    template: LogThrottle,
    throttles: HashMap<Key, LogThrottle>,
}

impl<Key: Eq + Hash> KeyedLogThrottle<Key> {
    pub fn new(template: LogThrottle) -> Self {
        Self {
            template,
            throttles: HashMap::new(),
        }
    }

    pub fn admit_message(&mut self, key: Key, now: Instant) -> Option<u64> {
        let throttle = self
            .throttles
            .entry(key)
            .or_insert_with(|| self.template.clone());
        let suppressed_count = throttle.admit_message(now)?;
        self.throttles
            .retain(|_, throttle| throttle.is_suppressing(now));
        Some(suppressed_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG_INTERVAL: Duration = Duration::from_secs(10);

    #[test]
    fn keys_are_throttled_separately_and_removed_after_their_interval() {
        let (mut throttle, start) = (
            KeyedLogThrottle::new(LogThrottle::default()),
            Instant::now(),
        );
        let counts = ["a", "b", "a"].map(|key| throttle.admit_message(key, start));
        assert_eq!(counts, [Some(0), Some(0), None]);
        assert_eq!(throttle.admit_message("a", start + LOG_INTERVAL), Some(1));
        assert_eq!(throttle.throttles.len(), 1);
    }

    #[test]
    fn reports_suppressed_count_after_interval() {
        let (mut throttle, start) = (LogThrottle::default(), Instant::now());
        assert_eq!(throttle.admit_message(start), Some(0));
        assert_eq!(throttle.admit_message(start), None);
        assert_eq!(throttle.admit_message(start + LOG_INTERVAL / 2), None);
        assert_eq!(throttle.admit_message(start + LOG_INTERVAL), Some(2));
    }
}
