//! Bounds the hedged requests of a client, which would otherwise double the load of slow validators.

use std::time::Duration;

use tokio::time::Instant;

/// The time in which the budget regains one request.
const REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// The open requests of a bulk lookup.
const MAX_REQUEST_COUNT: u32 = 4;

/// A token bucket. Only a request that does not answer first is charged in the end.
pub(crate) struct HedgeBudget {
    /// The refill time of the spent requests, at `updated_at`.
    debt: Duration,
    updated_at: Instant,
}

impl HedgeBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            debt: Duration::ZERO,
            updated_at: now,
        }
    }

    /// Charges one request, unless the budget is exhausted.
    pub fn try_spend(&mut self, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.debt = self.debt.saturating_sub(elapsed);
        let is_allowed = self.debt <= REFILL_INTERVAL * (MAX_REQUEST_COUNT - 1);
        self.debt += REFILL_INTERVAL * u32::from(is_allowed);
        is_allowed
    }

    pub fn refund_request(&mut self) {
        self.debt = self.debt.saturating_sub(REFILL_INTERVAL);
    }
}
