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
        let timeout = get_lookup_timeout(self.total_count);
        let start_attempt = |endpoint, slow_failure_count| {
            let count = max_count.div_ceil(PART_COUNT.saturating_pow(slow_failure_count));
            let (started_at, request) = (Instant::now(), read(endpoint, &keys[..count]));
            // The validator of the hedge may be silent too.
            let request = pool.read_while_responsive(endpoint, timeout, request);
            async move { Ok((request.await?, count, started_at.elapsed())) }
        };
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

#[cfg(test)]
mod tests {
    use delmora_types::{MemberId, TransferKey};

    use super::*;
    use crate::pool::tests::create_pool;

    #[tokio::test(start_paused = true)]
    async fn two_silent_validators_do_not_hold_a_large_lookup_for_its_timeout() {
        let (pool, _listener) = create_pool(7);
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        };
        let (keys, started_at) = ([key.into(); 1000], Instant::now());
        let read = |endpoint, _| async move {
            match endpoint {
                0 | 1 => std::future::pending().await,
                _ => Ok(()),
            }
        };
        Parts::new(&keys).read_next(&pool, read).await.unwrap();
        assert!(started_at.elapsed() < 2 * REQUEST_TIMEOUT);
    }
}
