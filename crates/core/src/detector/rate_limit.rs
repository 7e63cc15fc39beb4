//! A token bucket in one integer.

/// Allows `BURST` events at once, and one more in each `INTERVAL_MS`.
#[derive(Clone, Copy, Default)]
pub(super) struct RateLimit<const BURST: u64, const INTERVAL_MS: u64> {
    /// The time at which the bucket is full again.
    full_ms: u64,
}

impl<const BURST: u64, const INTERVAL_MS: u64> RateLimit<BURST, INTERVAL_MS> {
    /// Returns whether an event is allowed at `now_ms`, and if so counts it.
    pub fn try_acquire(&mut self, now_ms: u64) -> bool {
        let full_ms = self.full_ms.max(now_ms) + INTERVAL_MS;
        let is_allowed = full_ms <= now_ms + BURST * INTERVAL_MS;
        if is_allowed {
            self.full_ms = full_ms;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_a_burst_and_then_one_event_in_each_interval() {
        let mut limit = RateLimit::<2, 100>::default();
        let results = [0, 0, 0, 99, 100, 100, 900, 900, 900].map(|ms| limit.try_acquire(ms));
        assert_eq!(
            results,
            [true, true, false, false, true, false, true, true, false]
        );
    }
}
