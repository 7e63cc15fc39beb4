//! Splits a lookup that is too slow. A validator discards its work at its own timeout, so a retry of
//! the same keys would fail again.

use tokio::time::Instant;

use crate::attempts::HEDGE_DELAY;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REQUEST_TIMEOUT, get_lookup_timeout};
use crate::pool::Pool;
use crate::{Error, LookupKey};

/// Each slow failure divides the keys of a request by this.
const PART_COUNT: usize = 8;

/// The keys of one lookup that have no answer yet.
pub(crate) struct Parts<'a> {
    remaining_keys: &'a [LookupKey],
    total_count: usize,
    max_count: usize,
}

impl<'a> Parts<'a> {
    pub fn new(keys: &'a [LookupKey]) -> Self {
        Self {
            remaining_keys: keys,
            total_count: keys.len(),
            max_count: keys.len(),
        }
    }

    /// Runs `read` on the next keys with failover, and returns the endpoint that answered, those keys
    /// and its result, or `None` after the last key. Each part has a `read_timeout` of its own.
    pub async fn read_next<T, F>(
        &mut self,
        pool: &Pool,
        read: impl Fn(EndpointIndex, &'a [LookupKey]) -> F,
    ) -> Result<Option<(EndpointIndex, &'a [LookupKey], T)>, Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        let keys = self.remaining_keys;
        if keys.is_empty() {
            return Ok(None);
        }
        let max_count = self.max_count.min(keys.len());
        let start_attempt = |endpoint, slow_failure_count| {
            let count = max_count.div_ceil(PART_COUNT.saturating_pow(slow_failure_count));
            let (started_at, request) = (Instant::now(), read(endpoint, &keys[..count]));
            async move { Ok((request.await?, count, started_at.elapsed())) }
        };
        let timeout = get_lookup_timeout(self.total_count);
        let (endpoint, (result, count, duration)) = pool
            .read_with_hedging(timeout, HEDGE_DELAY, start_attempt)
            .await?;
        // The failure may have been that of one hung validator.
        self.max_count = match duration < REQUEST_TIMEOUT / 4 {
            true => 2 * count,
            false => count,
        };
        self.remaining_keys = &keys[count..];
        Ok(Some((endpoint, &keys[..count], result)))
    }
}
