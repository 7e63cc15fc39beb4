//! The retries of one read, or of one item of a stream.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Error;
use crate::error::RequestError;
use crate::failover::timing::{MAX_RETRY_AFTER, RETRY_BACKOFF};
use crate::failover::{EndpointIndex, Failure};
use crate::pool::Pool;

pub(crate) struct Attempts {
    started_at: Instant,
    failure_count: u32,
    /// The endpoints that sent `Retry-After`, and the end of that delay.
    retry_times: Vec<(EndpointIndex, Instant)>,
}

impl Attempts {
    pub fn start() -> Self {
        Self {
            started_at: Instant::now(),
            failure_count: 0,
            retry_times: Vec::new(),
        }
    }

    /// Returns the time until `read_timeout` has passed.
    pub fn get_remaining_time(&self, pool: &Pool) -> Duration {
        pool.read_timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Moves reads away from `endpoint`, and waits until the next attempt is due. Fails if there
    /// must be none.
    pub async fn handle_failure(
        &mut self,
        pool: &Pool,
        endpoint: EndpointIndex,
        error: &RequestError,
    ) -> Result<(), Error> {
        pool.avoid_endpoint(endpoint, error);
        let now = Instant::now();
        if let RequestError::Overloaded(Some(delay)) = error {
            let retry_at = now + MAX_RETRY_AFTER.min(*delay);
            self.retry_times.push((endpoint, retry_at));
        }
        // The backoff advances once every endpoint has been tried.
        let round_count = self.failure_count / pool.connections.len() as u32;
        let next_endpoint = pool.get_read_endpoint();
        let delay = (self.retry_times.iter())
            .filter(|(endpoint, _)| *endpoint == next_endpoint)
            .map(|(_, retry_at)| *retry_at - now)
            .fold(RETRY_BACKOFF.get_delay(round_count), Duration::max);
        self.failure_count += 1;
        // Refusals end the read once every endpoint has given one, so the first ones need no delay.
        if error.classify_failure() != Failure::Unauthorized || round_count > 0 {
            sleep(delay.min(self.get_remaining_time(pool))).await;
        }
        pool.check_retry(self.started_at)
    }
}
