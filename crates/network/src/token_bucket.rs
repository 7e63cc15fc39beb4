//! A token bucket, whose only state is the time at which it is full again.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

/// Limits the average rate of tokens. A charge always succeeds, and can overdraw the bucket.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    tokens_per_second: NonZeroU64,
    burst_duration: Duration,
    full_at: Instant,
}

impl TokenBucket {
    /// Returns a full bucket, whose capacity is `tokens_per_second` times `burst_duration`.
    pub fn new(tokens_per_second: NonZeroU64, burst_duration: Duration, now: Instant) -> Self {
        Self {
            tokens_per_second,
            burst_duration,
            full_at: now,
        }
    }

    /// Changes the rate of later charges.
    pub fn set_rate(&mut self, tokens_per_second: NonZeroU64) {
        self.tokens_per_second = tokens_per_second;
    }

    /// Removes `token_count` tokens, and returns how long after `now` the bucket stays overdrawn.
    pub fn charge_tokens(&mut self, token_count: usize, now: Instant) -> Duration {
        let refill_seconds = token_count as f64 / self.tokens_per_second.get() as f64;
        self.full_at = self.full_at.max(now) + Duration::from_secs_f64(refill_seconds);
        self.get_delay(now)
    }

    /// Returns how long after `now` the bucket stays overdrawn.
    pub(crate) fn get_delay(&self, now: Instant) -> Duration {
        self.full_at
            .saturating_duration_since(now + self.burst_duration)
    }

    pub(crate) fn has_tokens(&self, now: Instant) -> bool {
        self.full_at < now + self.burst_duration
    }

    pub(crate) fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_beyond_burst_and_recovers_when_idle() {
        let (start, burst_duration) = (Instant::now(), Duration::from_millis(125));
        let mut bucket = TokenBucket::new(NonZeroU64::new(1_000).unwrap(), burst_duration, start);
        assert_eq!(bucket.charge_tokens(125, start), Duration::ZERO);
        assert_eq!(bucket.charge_tokens(500, start), Duration::from_millis(500));
        let later = start + Duration::from_secs(60);
        assert_eq!(bucket.charge_tokens(125, later), Duration::ZERO);
        assert_eq!(bucket.charge_tokens(250, later), Duration::from_millis(250));
    }
}
