//! Single reads with failover, and the hedged request that leaves a slow validator.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::attempts::Attempts;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::pool::Pool;

impl Pool {
    /// Runs `read` on one validator after another until it succeeds or `read_timeout` passes.
    pub async fn read_with_failover<T, F>(
        &self,
        attempt_timeout: Duration,
        read: impl Fn(EndpointIndex) -> F,
    ) -> Result<(EndpointIndex, T), Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        let read =
            |endpoint, _| self.read_while_responsive(endpoint, attempt_timeout, read(endpoint));
        (self.read_with_hedging(attempt_timeout, Duration::MAX, read)).await
    }

    /// Fails `read` once `endpoint` is silent. A long `timeout` is for a validator that works on the request.
    pub async fn read_while_responsive<T>(
        &self,
        endpoint: EndpointIndex,
        timeout: Duration,
        read: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let send_probe = || self.connections[endpoint].get_finalized_slot();
        (self.read_with_probes(endpoint, timeout, read, send_probe)).await
    }

    /// Like [`Self::read_while_responsive`], with `send_probe` in place of a status request.
    pub async fn read_with_probes<T, U, F: Future<Output = Result<U, RequestError>>>(
        &self,
        endpoint: EndpointIndex,
        timeout: Duration,
        read: impl Future<Output = Result<T, RequestError>>,
        send_probe: impl Fn() -> F,
    ) -> Result<T, RequestError> {
        let probe_timeout = self.scale_timeout(REQUEST_TIMEOUT);
        let needs_probes = timeout > probe_timeout * 3 / 2 && self.connections.len() > 1;
        tokio::select! {
            biased;
            result = read => result,
            error = self.connections[endpoint].wait_for_silence(probe_timeout, send_probe), if needs_probes => Err(error),
        }
    }

    /// Like [`Self::read_with_failover`], and also asks a second validator after `hedge_delay`. `read` gets
    /// the number of consecutive attempts that failed after [`REQUEST_TIMEOUT`] or more.
    pub async fn read_with_hedging<T, F>(
        &self,
        attempt_timeout: Duration,
        hedge_delay: Duration,
        read: impl Fn(EndpointIndex, u32) -> F,
    ) -> Result<(EndpointIndex, T), Error>
    where
        F: Future<Output = Result<T, RequestError>>,
    {
        let start_request = |endpoint, timeout, slow_count| {
            let (sent_at, request) = (Instant::now(), read(endpoint, slow_count));
            async move {
                let result = apply_timeout(timeout, request).await;
                (endpoint, slow_count, sent_at.elapsed(), result)
            }
        };
        let (mut attempts, mut requests) = (Attempts::start(), FuturesUnordered::new());
        // At most two, the older first.
        let mut open_endpoints = Vec::new();
        let (mut hedge_endpoint, mut slow_failure_count) = (None, 0);
        loop {
            let timeout = attempts.get_timeout(self, attempt_timeout);
            if open_endpoints.is_empty() {
                let endpoint = attempts.select_endpoint(self);
                requests.push(start_request(endpoint, timeout, slow_failure_count));
                open_endpoints.push(endpoint);
                hedge_endpoint = None;
            }
            let (endpoint, slow_count, duration, result) = tokio::select! {
                biased;
                Some(response) = requests.next() => response,
                () = sleep(hedge_delay), if open_endpoints.len() == 1 => {
                    if let Some(endpoint) = attempts.select_hedge_endpoint(self, open_endpoints[0])
                        && self.hedge_budget.lock().try_spend(Instant::now())
                    {
                        requests.push(start_request(endpoint, timeout, slow_failure_count));
                        open_endpoints.push(endpoint);
                        hedge_endpoint = Some(endpoint);
                    }
                    continue;
                }
            };
            let error = match result {
                Ok(value) => {
                    if hedge_endpoint == Some(endpoint) {
                        self.hedge_budget.lock().refund_request();
                    }
                    if open_endpoints[0] != endpoint {
                        self.move_reads(open_endpoints[0]);
                    }
                    self.lower_timeouts(attempt_timeout, duration);
                    return Ok((endpoint, value));
                }
                Err(error) => error,
            };
            open_endpoints.retain(|other| *other != endpoint);
            if duration >= REQUEST_TIMEOUT {
                slow_failure_count = slow_failure_count.max(slow_count + 1);
            }
            if !open_endpoints.is_empty() {
                attempts.record_failure(self, endpoint, &error);
            } else if let Err(error) = attempts.handle_failures(self, &[(endpoint, error)]).await {
                let read = |endpoint| read(endpoint, slow_failure_count);
                return attempts.try_remaining_endpoints(self, error, read).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;
    use crate::attempts::HEDGE_DELAY;
    use crate::pool::tests::create_pool;

    /// Reads from endpoints that answer after `delays_ms`, and returns the one that answered and the number of requests.
    async fn run_read(pool: &Pool, delays_ms: &[u64]) -> (EndpointIndex, usize) {
        let request_count = Cell::new(0);
        let read = |endpoint: EndpointIndex, _| {
            request_count.set(request_count.get() + 1);
            async move {
                sleep(Duration::from_millis(delays_ms[endpoint])).await;
                Ok(())
            }
        };
        let result = (pool.read_with_hedging(Duration::from_secs(12), HEDGE_DELAY, read)).await;
        (result.unwrap().0, request_count.get())
    }

    /// KB683.
    #[tokio::test(start_paused = true)]
    async fn reads_leave_a_slow_validator_whenever_they_return_to_it() {
        let (pool, _listener) = create_pool(4);
        let mut hedge_count = 0;
        for _ in 0..1000 {
            let started_at = Instant::now();
            let (endpoint, request_count) = run_read(&pool, &[1900, 100, 100, 100]).await;
            assert_eq!(endpoint, 1);
            assert!(started_at.elapsed() <= Duration::from_millis(600));
            hedge_count += request_count - 1;
        }
        assert!((5..15).contains(&hedge_count), "{hedge_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn validators_that_are_all_slow_get_one_more_request_in_two_seconds() {
        let (pool, _listener) = create_pool(4);
        let mut hedge_count = 0;
        for _ in 0..20 {
            let reads = join_all((0..100).map(|_| run_read(&pool, &[3000; 4]))).await;
            hedge_count += reads.iter().map(|(_, count)| count - 1).sum::<usize>();
        }
        assert!((1..=4 + 60 / 2).contains(&hedge_count), "{hedge_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_tries_f_plus_one_validators_before_it_fails() {
        let (mut pool, _listener) = create_pool(31);
        pool.read_timeout = Duration::from_secs(1);
        let mut delays_ms = [100; 31];
        delays_ms[..10].fill(3_600_000);
        assert_eq!(run_read(&pool, &delays_ms).await, (10, 11));
    }
}
