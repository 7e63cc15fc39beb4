//! Capped exponential backoff. Every growing delay and timeout of the client is one.

use std::time::Duration;

use super::message::Time;
use super::outbox::Outbox;

/// A delay that doubles with each attempt, from `initial_delay` to `max_delay`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    attempt_count: u32,
    /// The end of the delay that [`Self::start_delay`] began last.
    pub ends_at: Time,
}

impl Backoff {
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self {
            initial_delay,
            max_delay,
            attempt_count: 0,
            ends_at: Time::ZERO,
        }
    }

    /// Returns the delay after `attempt_count` earlier attempts.
    pub fn get_delay(&self, attempt_count: u32) -> Duration {
        let factor = 2_u32.saturating_pow(attempt_count);
        self.max_delay
            .min(self.initial_delay.saturating_mul(factor))
    }

    /// Starts the next delay, unless one is running: concurrent failures count once. The delay is
    /// `initial_delay` again if the last one ended twice `max_delay` ago.
    pub fn start_delay(&mut self, now: Time) {
        if now >= self.ends_at + 2 * self.max_delay {
            self.attempt_count = 0;
        }
        if now >= self.ends_at {
            self.ends_at = now + self.get_delay(self.attempt_count);
            self.attempt_count = self.attempt_count.saturating_add(1);
        }
    }

    /// Like [`Self::start_delay`], with jitter.
    pub(super) fn start_jittered_delay(&mut self, outbox: &mut Outbox) {
        let now = outbox.now;
        if now >= self.ends_at {
            self.start_delay(now);
            self.ends_at = now + outbox.apply_jitter(self.ends_at - now);
        }
    }

    pub fn reset_delay(&mut self) {
        *self = Self::new(self.initial_delay, self.max_delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_doubles_to_its_cap_and_restarts_after_a_period_without_failures() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(4));
        let end_times_s = [0, 0, 1, 3, 7, 18, 30].map(|now_s| {
            backoff.start_delay(Time::from_secs(now_s));
            backoff.ends_at.as_secs()
        });
        assert_eq!(end_times_s, [1, 1, 3, 7, 11, 22, 31]);
        assert_eq!(backoff.get_delay(u32::MAX), Duration::from_secs(4));
    }
}
