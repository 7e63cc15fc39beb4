//! Clears unused ids by the statuses of f + 1 validators (`journal/repeated-payments.md`).
//!
//! An absence certificate makes every validator read history. A status makes only the asked one do
//! so, and `expired` for a deadline `d` states that the id has no use from `d - w` through `d + w`.

use std::convert::Infallible;
use std::time::Duration;

use delmora_types::TransferKey;
use delmora_types::api::{EvidenceVerifier, MAX_KEYS_PER_LOOKUP, TransferStatus};
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::LookupKey;
use crate::bulk_lookup::OPEN_REQUEST_COUNT;
use crate::connection::apply_timeout;
use crate::failover::EndpointIndex;
use crate::failover::timing::get_lookup_timeout;
use crate::lookup::request_results;
use crate::pool::Pool;

/// The windows of one [`IdWindows`], which share a request with one more key.
pub(crate) const MAX_WINDOW_COUNT: usize = MAX_KEYS_PER_LOOKUP - 1;
/// `OPEN_REQUEST_COUNT` searches of this duration fit in a validator's timeout for a full request.
const MAX_FAST_SEARCH_DURATION: Duration = Duration::from_millis(800);

/// After the first status, the others get this long, and twice the time that it took. Probes then replace them.
const LATE_STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// An id, and the ends of the windows in which it must have no use, in descending order.
pub(crate) struct IdWindows {
    pub key: TransferKey,
    pub ends_ms: Vec<u64>,
}

impl IdWindows {
    pub fn iter_probes(&self) -> impl Iterator<Item = LookupKey> {
        self.ends_ms.iter().map(|end_ms| LookupKey {
            key: self.key,
            expires_at_ms: Some(*end_ms),
        })
    }
}

/// Returns for each of `ids` whether f + 1 validators state that it has no use in its windows.
pub(crate) async fn confirm_unused_ids(pool: &Pool, ids: &[IdWindows]) -> Vec<bool> {
    let first = pool.get_read_endpoint();
    let endpoints = Mutex::new([vec![first], pool.list_alternatives(first)].concat());
    let max_window_count = ids.iter().map(|id| id.ends_ms.len()).max().unwrap_or(0);
    let chunks = ids.chunks(MAX_WINDOW_COUNT / max_window_count.max(1));
    let confirm = |chunk| confirm_chunk(pool, &endpoints, chunk).map(Ok::<_, Infallible>);
    let Ok(is_unused) = run_searches(chunks.map(confirm).collect()).await;
    is_unused
}

/// Concatenates the results of `searches`. A validator runs one search of a connection at a time, and
/// the wait counts towards its timeout. So searches overlap only while the last one was fast.
pub(crate) async fn run_searches<T, E>(
    searches: Vec<impl Future<Output = Result<Vec<T>, E>>>,
) -> Result<Vec<T>, E> {
    let mut searches = searches.into_iter();
    let (mut open_searches, mut max_open_count) = (FuturesOrdered::new(), 1);
    let mut results = Vec::new();
    loop {
        while open_searches.len() < max_open_count
            && let Some(search) = searches.next()
        {
            let started_at = Instant::now();
            open_searches.push_back(async move { (search.await, started_at.elapsed()) });
        }
        let Some((result, duration)) = open_searches.next().await else {
            return Ok(results);
        };
        results.extend(result?);
        max_open_count = match duration <= MAX_FAST_SEARCH_DURATION {
            true => OPEN_REQUEST_COUNT,
            false => 1,
        };
    }
}

/// Returns the fewest expiries whose statuses cover the windows that end at `ends_ms`.
fn list_status_expiries(ends_ms: &[u64], window_ms: u64) -> Vec<u64> {
    let (mut expiries_ms, mut ends_ms) = (Vec::new(), ends_ms.iter().copied().peekable());
    while let Some(end_ms) = ends_ms.next() {
        expiries_ms.push(
            ends_ms
                .next_if(|next_ms| next_ms + window_ms == end_ms)
                .unwrap_or(end_ms),
        );
    }
    expiries_ms
}

/// Removes an endpoint from `endpoints` when it fails, so that later chunks do not wait for it.
async fn confirm_chunk(
    pool: &Pool,
    endpoints: &Mutex<Vec<EndpointIndex>>,
    ids: &[IdWindows],
) -> Vec<bool> {
    let window_ms = pool.verifier.get_parameters().get_deduplication_window_ms();
    let build_key = |id: &IdWindows, expiry_ms| LookupKey {
        key: id.key,
        expires_at_ms: Some(expiry_ms),
    };
    let (mut keys, mut owner_indices) = (Vec::new(), Vec::new());
    for (index, id) in ids.iter().enumerate() {
        let expiries_ms = list_status_expiries(&id.ends_ms, window_ms);
        keys.extend(
            expiries_ms
                .into_iter()
                .map(|expiry_ms| build_key(id, expiry_ms)),
        );
        owner_indices.resize(keys.len(), index);
    }
    // The last key shows that the validator's chain has passed every window.
    let latest = ids
        .iter()
        .filter_map(|id| Some((id, *id.ends_ms.first()?)))
        .max_by_key(|(_, end_ms)| *end_ms);
    let Some((id, end_ms)) = latest else {
        return vec![true; ids.len()];
    };
    keys.push(build_key(id, end_ms));

    let (mut missing_count, candidates) = (
        pool.verifier.get_configuration().get_max_faults() + 1,
        Vec::from_iter(
            (endpoints.lock().iter().copied()).filter(|endpoint| !pool.is_avoided(*endpoint)),
        ),
    );
    if candidates.len() < missing_count {
        return vec![false; ids.len()];
    }
    let open_endpoints = Mutex::new(Vec::new());
    let ask_endpoint = async |endpoint| {
        open_endpoints.lock().push(endpoint);
        let request = request_results(pool, endpoint, &keys, false);
        let result =
            apply_timeout(pool.scale_timeout(get_lookup_timeout(keys.len())), request).await;
        open_endpoints.lock().retain(|other| *other != endpoint);
        (endpoint, result)
    };
    let mut candidates = candidates.into_iter();
    let mut requests: FuturesUnordered<_> = candidates
        .by_ref()
        .take(missing_count)
        .map(ask_endpoint)
        .collect();
    let mut is_unused = vec![true; ids.len()];
    let (started_at, mut deadline) = (Instant::now(), None);
    while let Some((endpoint, result)) = match deadline {
        Some(deadline) => timeout_at(deadline, requests.next()).await.unwrap_or(None),
        None => requests.next().await,
    } {
        match result {
            Ok(results) => {
                deadline
                    .get_or_insert(Instant::now() + LATE_STATUS_TIMEOUT + 2 * started_at.elapsed());
                if results
                    .last()
                    .is_some_and(|result| result.status == TransferStatus::Expired)
                {
                    missing_count -= 1;
                }
                for (index, result) in owner_indices.iter().zip(results) {
                    is_unused[*index] &= result.status == TransferStatus::Expired;
                }
            }
            Err(error) => {
                pool.record_failure(endpoint, &error);
                pool.move_reads(endpoint);
                endpoints.lock().retain(|other| *other != endpoint);
                requests.extend(candidates.next().map(ask_endpoint));
            }
        }
    }
    (open_endpoints.lock().iter()).for_each(|endpoint| pool.move_reads(*endpoint));
    Vec::from_iter(
        is_unused
            .into_iter()
            .map(|is_unused| is_unused && missing_count == 0),
    )
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    /// A validator's timeout for the 667 keys of 333 ids.
    const SEARCH_TIMEOUT: Duration = Duration::from_millis(4_835);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn fast_searches_overlap_and_slow_ones_do_not_time_out() {
        for search_ms in [0, 700, 800, 2_300, 4_000] {
            let (thread, started_at) = (tokio::sync::Mutex::new(()), Instant::now());
            let request_search = async |_| {
                sleep(ROUND_TRIP).await;
                let search = async {
                    let _guard = thread.lock().await;
                    sleep(Duration::from_millis(search_ms)).await;
                };
                Ok::<_, Infallible>(vec![timeout(SEARCH_TIMEOUT, search).await.is_ok()])
            };
            let results = run_searches((0..9).map(request_search).collect()).await;
            assert_eq!(results.unwrap(), [true; 9], "search_ms: {search_ms}");
            if search_ms == 0 {
                assert_eq!(started_at.elapsed(), 3 * ROUND_TRIP);
            }
        }
    }
}
