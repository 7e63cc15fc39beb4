//! Limits the bytes that are sent to a second validator while the first still holds them.

use std::time::Duration;

use super::message::Time;

/// The budget's capacity is the bytes submitted in about this period: the backlog of two failovers.
const CAPACITY_PERIOD: Duration = Duration::from_secs(3);
const MIN_CAPACITY_BYTES: f64 = 4096.0;
/// The share of each new transfer's bytes that returns to the budget.
const REFILL_RATIO: f64 = 0.05;
/// An exhausted budget regains `MIN_CAPACITY_BYTES` after this interval.
const MIN_RATE_INTERVAL: Duration = Duration::from_secs(4);

/// A token bucket that starts full.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// The sum of the submitted bytes, decayed with `CAPACITY_PERIOD` through `submitted_at`.
    recent_bytes: f64,
    submitted_at: Time,
    spent_bytes: f64,
    spent_at: Time,
}

impl RetryBudget {
    fn get_capacity_bytes(&self) -> f64 {
        self.recent_bytes.max(MIN_CAPACITY_BYTES)
    }

    fn is_exhausted(&self) -> bool {
        self.spent_bytes >= self.get_capacity_bytes()
    }

    pub fn record_submission(&mut self, now: Time, byte_count: usize) {
        let elapsed = now.saturating_sub(self.submitted_at);
        self.recent_bytes /= 1.0 + elapsed.div_duration_f64(CAPACITY_PERIOD);
        self.recent_bytes += byte_count as f64;
        self.submitted_at = self.submitted_at.max(now);
        self.spent_bytes = (self.spent_bytes - REFILL_RATIO * byte_count as f64).max(0.0);
    }

    /// Returns from when a request of any size may be resubmitted.
    pub fn get_available_time(&self) -> Time {
        if self.is_exhausted() {
            self.spent_at + MIN_RATE_INTERVAL
        } else {
            Time::ZERO
        }
    }

    pub fn spend_bytes(&mut self, now: Time, byte_count: usize) {
        if self.is_exhausted() && now >= self.get_available_time() {
            self.spent_bytes = self.get_capacity_bytes() - MIN_CAPACITY_BYTES;
        }
        (self.spent_bytes, self.spent_at) = (self.spent_bytes + byte_count as f64, now);
    }

    /// Records a resubmission that was finalized on time, which shows spare capacity. It refunds
    /// twice `byte_count`, so the rate of such resubmissions doubles with each round.
    pub fn refund_bytes(&mut self, byte_count: usize) {
        let spent_bytes = self.spent_bytes.min(self.get_capacity_bytes());
        self.spent_bytes = (spent_bytes - 2.0 * byte_count as f64).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exhausted_budget_regains_the_same_bytes_however_small_the_requests_are() {
        let mut budget = RetryBudget::default();
        budget.spend_bytes(Time::ZERO, 100_000);
        assert_eq!(budget.get_available_time(), MIN_RATE_INTERVAL);
        for _ in 0..16 {
            assert!(budget.get_available_time() <= MIN_RATE_INTERVAL);
            budget.spend_bytes(MIN_RATE_INTERVAL, 256);
        }
        assert_eq!(budget.get_available_time(), 2 * MIN_RATE_INTERVAL);
    }
}
