//! The retries of one read, or of one item of a stream.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::timing::{MAX_RETRY_AFTER, REQUEST_TIMEOUT, RETRY_BACKOFF, get_read_timeout};
use crate::failover::{EndpointIndex, Failure};
use crate::pool::Pool;

/// The timeout grows after a round, so that hung validators leave time for the others. In a long
/// list it also grows after this many timeouts.
const MAX_TIMEOUTS_PER_STEP: u32 = 6;
pub(crate) const MAX_DOUBLINGS_PER_STEP: u32 = 2;

/// How long a lookup or a late stream waits for its validator before it also asks another.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// How many validators [`Pool::read_from_several`] asks, and how many answers end its wait.
const ASKED_COUNT: usize = 5;
const ANSWER_COUNT: usize = 3;

/// A round tries every endpoint once.
pub(crate) struct Attempts {
    started_at: Instant,
    round_count: u32,
    /// The endpoints that have failed in this round.
    failed_endpoints: Vec<EndpointIndex>,
    /// The timeouts since `doubling_count` last grew.
    timeout_count: u32,
    doubling_count: u32,
    discount_count: usize,
    /// The endpoints that sent `Retry-After`, and the end of that delay.
    retry_times: Vec<(EndpointIndex, Instant)>,
}

impl Attempts {
    pub fn start() -> Self {
        Self {
            started_at: Instant::now(),
            round_count: 0,
            failed_endpoints: Vec::new(),
            timeout_count: 0,
            doubling_count: 0,
            discount_count: 0,
            retry_times: Vec::new(),
        }
    }

    /// Returns the time until `read_timeout` has passed.
    fn get_remaining_time(&self, pool: &Pool) -> Duration {
        pool.read_timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Does not count `wait` against `read_timeout`, for up to `f` attempts. Unproved bytes extend an
    /// attempt, so faulty validators could otherwise use up the time of the honest ones.
    pub fn discount_wait(&mut self, pool: &Pool, wait: Duration) {
        self.discount_count += 1;
        if self.discount_count < pool.count_required_refusals() {
            self.started_at = Instant::now().min(self.started_at + wait);
        }
    }

    /// Returns the endpoint of the next attempt.
    pub fn select_endpoint(&self, pool: &Pool) -> EndpointIndex {
        let preferred = pool.get_read_endpoint();
        let is_untried = |endpoint: &EndpointIndex| !self.failed_endpoints.contains(endpoint);
        (Some(preferred).filter(is_untried))
            .or_else(|| (pool.list_alternatives(preferred).into_iter()).find(is_untried))
            .unwrap_or(preferred)
    }

    /// Returns the endpoint to ask beside `open_endpoint`, unless all others have failed in this round or
    /// asked for a delay, or `read_timeout` has passed.
    pub fn select_hedge_endpoint(
        &self,
        pool: &Pool,
        open_endpoint: EndpointIndex,
    ) -> Option<EndpointIndex> {
        let is_usable = |endpoint: &EndpointIndex| {
            !self.failed_endpoints.contains(endpoint)
                && (self.retry_times.iter())
                    .all(|(other, retry_at)| other != endpoint || *retry_at <= Instant::now())
        };
        (pool.list_alternatives(open_endpoint).into_iter())
            .find(is_usable)
            .filter(|_| !self.get_remaining_time(pool).is_zero())
    }

    /// Returns the timeout of the next attempt, which is at least `first_timeout`.
    pub fn get_timeout(&self, pool: &Pool, first_timeout: Duration) -> Duration {
        get_read_timeout(first_timeout, self.doubling_count)
            .max(pool.scale_timeout(first_timeout))
            .min(self.get_remaining_time(pool).max(first_timeout))
    }

    /// Moves reads away from the endpoint of each failure, and waits until the next attempt is due.
    /// Fails if there must be none.
    pub async fn handle_failures(
        &mut self,
        pool: &Pool,
        failures: &[(EndpointIndex, RequestError)],
    ) -> Result<(), Error> {
        let (now, round_count) = (Instant::now(), self.round_count);
        for (endpoint, error) in failures {
            self.record_failure(pool, *endpoint, error);
        }
        let next_endpoint = self.select_endpoint(pool);
        let delay = (self.retry_times.iter())
            .filter(|(endpoint, _)| *endpoint == next_endpoint)
            .map(|(_, retry_at)| *retry_at - now)
            .fold(RETRY_BACKOFF.get_delay(round_count), Duration::max);
        // Refusals end the read once every endpoint has given one, so the first ones need no delay.
        let is_refusal =
            |(_, error): &(_, RequestError)| error.classify_failure() == Failure::Unauthorized;
        if !failures.iter().all(is_refusal) || round_count > 0 {
            sleep(delay.min(self.get_remaining_time(pool))).await;
        }
        pool.check_retry(self.started_at)
    }

    /// Ends a read that failed with `error`. If fewer than `f + 1` endpoints were tried, they may all be
    /// faulty, so it first runs `read` on the missing number at once.
    pub async fn try_remaining_endpoints<T, F>(
        &self,
        pool: &Pool,
        error: Error,
        read: impl Fn(EndpointIndex) -> F,
    ) -> Result<(EndpointIndex, T), Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        let missing_count = match self.round_count {
            0 => (pool.count_required_refusals() + pool.observer_count)
                .saturating_sub(self.failed_endpoints.len()),
            _ => 0,
        };
        let start_request = |endpoint| {
            let request = apply_timeout(REQUEST_TIMEOUT, read(endpoint));
            async move { (endpoint, request.await) }
        };
        let mut requests: FuturesUnordered<_> = (0..pool.connections.len())
            .filter(|endpoint| !self.failed_endpoints.contains(endpoint))
            .take(missing_count)
            .map(start_request)
            .collect();
        while let Some((endpoint, result)) = requests.next().await {
            match result {
                Ok(value) => return Ok((endpoint, value)),
                Err(error) => pool.avoid_endpoint(endpoint, &error),
            }
        }
        Err(error)
    }

    /// Moves reads away from `endpoint`, while the read continues on another.
    pub fn record_failure(&mut self, pool: &Pool, endpoint: EndpointIndex, error: &RequestError) {
        pool.avoid_endpoint(endpoint, error);
        if let RequestError::Overloaded(Some(delay)) = error {
            let retry_at = Instant::now() + MAX_RETRY_AFTER.min(*delay);
            self.retry_times.push((endpoint, retry_at));
        }
        self.timeout_count += u32::from(matches!(error, RequestError::Timeout(_)));
        if !self.failed_endpoints.contains(&endpoint) {
            self.failed_endpoints.push(endpoint);
        }
        let is_round_complete = self.failed_endpoints.len() == pool.connections.len();
        if is_round_complete {
            self.failed_endpoints.clear();
            self.round_count += 1;
        }
        if is_round_complete || self.timeout_count == MAX_TIMEOUTS_PER_STEP {
            let timeout_count = std::mem::take(&mut self.timeout_count);
            self.doubling_count += timeout_count.min(MAX_DOUBLINGS_PER_STEP);
            pool.raise_timeouts(self.doubling_count);
        }
    }
}

impl Pool {
    /// Runs `read` on several validators at once, and returns the first answers: at least one.
    pub async fn read_from_several<T, F>(
        &self,
        read: impl Fn(EndpointIndex) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        self.read_concurrently(ASKED_COUNT, ANSWER_COUNT, read)
            .await
    }

    /// Runs `read` on every validator at once, and returns all answers that arrive in time: at least one.
    pub async fn read_from_all<T, F>(
        &self,
        read: impl Fn(EndpointIndex) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        self.read_concurrently(usize::MAX, usize::MAX, read).await
    }

    /// Runs `read` on `asked_count` validators at once, and returns the first 1 to `answer_count` answers.
    pub async fn read_concurrently<T, F>(
        &self,
        asked_count: usize,
        answer_count: usize,
        read: impl Fn(EndpointIndex) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        let (read, mut attempts) = (&read, Attempts::start());
        loop {
            let first = attempts.select_endpoint(self);
            let timeout = attempts.get_timeout(self, REQUEST_TIMEOUT);
            let mut requests = FuturesUnordered::new();
            for endpoint in std::iter::once(first)
                .chain(self.list_alternatives(first))
                .take(asked_count)
            {
                requests
                    .push(async move { (endpoint, apply_timeout(timeout, read(endpoint)).await) });
            }
            let (mut answers, mut failures) = (Vec::new(), Vec::new());
            while answers.len() < answer_count
                && let Some((endpoint, result)) = requests.next().await
            {
                match result {
                    Ok(answer) => answers.push(answer),
                    Err(error) => failures.push((endpoint, error)),
                }
            }
            if !answers.is_empty() {
                return Ok(answers);
            }
            attempts.handle_failures(self, &failures).await?;
        }
    }
}
