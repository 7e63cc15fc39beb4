//! Lookups of many keys.
//!
//! A validator reads a whole block to build a receipt, so keys are requested in slot order.

use std::sync::Arc;

use delmora_types::Slot;
use delmora_types::api::MAX_KEYS_PER_LOOKUP;
use futures_util::stream::{BoxStream, FuturesOrdered};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::id_state::IdState;
use crate::lookup::look_up_keys;
use crate::lookup::parts::Parts;
use crate::lookup::request::request_results;
use crate::lookup::window::RequestWindow;
use crate::pool::Pool;
use crate::{Error, LookupKey};

/// One key in this many is asked for first. If none of them is finalized, too few are to justify a request for
/// each slot. That selects only the order of requests.
const SAMPLE_INTERVAL: usize = 250;

/// Calls `visit` for most keys that a body has used, and for few others. It is far cheaper than
/// [`visit_lookups`] if few are used.
pub(crate) async fn visit_used_keys<E: From<Error>>(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
    visit: impl FnMut(usize, IdState) -> Result<(), E>,
) -> Result<(), E> {
    let hinted_indices = list_hinted_indices(pool, keys).await?;
    look_up_indices(pool, keys, &hinted_indices, visit).await
}

/// Returns the indices of most keys that took effect, in the order of their slots.
async fn list_hinted_indices(pool: &Arc<Pool>, keys: &[LookupKey]) -> Result<Vec<usize>, Error> {
    if keys.len() > MAX_KEYS_PER_LOOKUP {
        let sample: Vec<_> = (0..keys.len()).step_by(SAMPLE_INTERVAL).collect();
        let hints = get_slot_hints(pool, keys, &sample).await?;
        if hints.iter().all(Option::is_none) {
            return Ok(Vec::new());
        }
    }
    let hints = get_slot_hints(pool, keys, &Vec::from_iter(0..keys.len())).await?;
    let mut hinted: Vec<_> = (hints.into_iter().zip(0..))
        .filter(|(slot, _)| slot.is_some())
        .collect();
    hinted.sort_unstable();
    Ok(hinted.into_iter().map(|(_, index)| index).collect())
}

/// Calls `visit` once for each index of `keys`, in any order.
pub(crate) async fn visit_lookups<E: From<Error>>(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
    visit: impl FnMut(usize, IdState) -> Result<(), E>,
) -> Result<(), E> {
    let mut indices = match keys.len() > MAX_KEYS_PER_LOOKUP {
        true => list_hinted_indices(pool, keys).await?,
        false => Vec::new(),
    };
    let mut is_hinted = vec![false; keys.len()];
    indices.iter().for_each(|&index| is_hinted[index] = true);
    indices.extend((0..keys.len()).filter(|&index| !is_hinted[index]));
    look_up_indices(pool, keys, &indices, visit).await
}

/// Looks up the keys at `indices`, in that order.
async fn look_up_indices<E: From<Error>>(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
    indices: &[usize],
    mut visit: impl FnMut(usize, IdState) -> Result<(), E>,
) -> Result<(), E> {
    let context = Arc::default();
    let mut responses = request_in_chunks(
        pool,
        keys,
        indices,
        IdState::is_proved,
        move |pool, keys| {
            let context = Arc::clone(&context);
            async move { look_up_keys(&pool, &keys, &context).await }
        },
    );
    let mut remaining_indices = indices.iter();
    while let Some(lookups) = responses.try_next().await? {
        for (lookup, &index) in lookups.into_iter().zip(&mut remaining_indices) {
            visit(index, lookup)?;
        }
    }
    Ok(())
}

/// Runs `request` on each chunk of the keys at `indices`, in concurrent tasks, and yields the results in order.
fn request_in_chunks<
    'a,
    T: Send + 'static,
    F: Future<Output = Result<Vec<T>, Error>> + Send + 'static,
>(
    pool: &'a Arc<Pool>,
    keys: &'a [LookupKey],
    indices: &'a [usize],
    is_proved: fn(&T) -> bool,
    request: impl Fn(Arc<Pool>, Vec<LookupKey>) -> F + Send + 'a,
) -> BoxStream<'a, Result<Vec<T>, Error>> {
    let start_request = move |chunk: &[usize]| {
        let keys = chunk.iter().map(|&index| keys[index]).collect();
        let (sent_at, request) = (Instant::now(), request(pool.clone(), keys));
        tokio::spawn(async move { Ok((request.await?, sent_at.elapsed())) })
    };
    let mut unsent = indices.chunks(MAX_KEYS_PER_LOOKUP).map(start_request);
    let (mut requests, mut window) = (FuturesOrdered::new(), RequestWindow::new());
    stream::poll_fn(move |context| {
        let free_count = window.get_request_count().saturating_sub(requests.len());
        requests.extend(unsent.by_ref().take(free_count));
        requests.poll_next_unpin(context).map(|response| {
            let result = response?.unwrap_or(Err(Error::Closed));
            Some(result.map(|(results, latency): (Vec<T>, _)| {
                window.record_response(latency, results.iter().any(is_proved));
                results
            }))
        })
    })
    .boxed()
}

/// Returns the slot that one validator states for each key at `indices`, unverified.
async fn get_slot_hints(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
    indices: &[usize],
) -> Result<Vec<Option<Slot>>, Error> {
    let request_hints = async |pool: Arc<Pool>, keys: Vec<LookupKey>| {
        let (mut parts, mut hints) = (Parts::new(&keys), Vec::new());
        let read = |endpoint, part| request_results(&pool, endpoint, part, false);
        while let Some((_, _, results)) = parts.read_next(&pool, read).await? {
            hints.extend(results.iter().map(|result| result.slot));
        }
        Ok(hints)
    };
    request_in_chunks(pool, keys, indices, |_| false, request_hints)
        .try_concat()
        .await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use delmora_types::{MemberId, TransferKey};
    use tokio::time::sleep;

    use super::*;
    use crate::pool::tests::create_pool;

    /// Returns the time and the highest latency of 100 requests that take `round_trip_ms` each, and `service_ms` in turn.
    async fn time_requests(round_trip_ms: u64, service_ms: u64, is_proved: bool) -> (u128, u128) {
        let (pool, _listener) = create_pool(4);
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        };
        let (pool, keys, indices) = (pool.into(), [key.into()], [0; 100 * MAX_KEYS_PER_LOOKUP]);
        let server = Arc::new(tokio::sync::Mutex::new(()));
        let request = |_, _| {
            let (server, sent_at) = (server.clone(), Instant::now());
            async move {
                sleep(Duration::from_millis(round_trip_ms)).await;
                let _guard = server.lock().await;
                sleep(Duration::from_millis(service_ms)).await;
                Ok(vec![(is_proved, sent_at.elapsed().as_millis())])
            }
        };
        let started_at = Instant::now();
        let responses = request_in_chunks(
            &pool,
            &keys,
            &indices,
            |result: &(bool, _)| result.0,
            request,
        );
        let results: Vec<_> = responses.try_concat().await.unwrap();
        assert_eq!(results.len(), 100);
        (
            started_at.elapsed().as_millis(),
            results.into_iter().max().unwrap().1,
        )
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_distant_lookup_without_proofs_has_more_than_four_open_requests() {
        assert!(time_requests(200, 2, false).await.0 < 2000);
        assert!(time_requests(200, 2, true).await.0 > 5000);
        assert!(time_requests(10, 200, false).await.1 <= 6 * 200);
    }
}
