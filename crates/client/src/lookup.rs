//! Verified lookups of transfers by key.

pub(crate) mod absence;
pub(crate) mod confirmation;
pub(crate) mod parts;
mod prefetch;
pub(crate) mod request;
pub(crate) mod window;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use delmora_types::AbsenceClaim;
use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::sleep;

use self::confirmation::Confirmer;
use self::parts::Parts;
use self::prefetch::Prefetch;
use self::request::{probe_lookups, request_lookups};
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REQUEST_TIMEOUT, get_lookup_timeout};
use crate::id_state::IdState;
use crate::pool::Pool;
use crate::tip::is_stated_tip;
use crate::{Error, LookupKey};

/// How long the first validator has to state that it is current, before the others are asked.
const TIP_STATUS_TIMEOUT: Duration = Duration::from_millis(250);

/// What the requests of one lookup share.
#[derive(Default)]
pub(crate) struct LookupContext {
    /// The endpoints that timed out. They are not awaited again, unless they then answer.
    hung_endpoints: Mutex<Vec<EndpointIndex>>,
    /// The endpoints that have stated that they are at the tip.
    current_endpoints: Mutex<Vec<EndpointIndex>>,
    /// Whether the last answered request had no proof, so that the next probably needs further validators too.
    expects_unused: AtomicBool,
    confirmer: Confirmer,
}

impl LookupContext {
    /// Returns the endpoints to ask after `first`, and how many of them at once: `f`, and half as many spare ones.
    fn list_others(&self, pool: &Pool, first: EndpointIndex) -> (Vec<EndpointIndex>, usize) {
        let mut endpoints = pool.list_alternatives(first);
        endpoints.retain(|endpoint| !self.hung_endpoints.lock().contains(endpoint));
        let max_faults = pool.verifier.get_configuration().get_max_faults();
        (endpoints, max_faults + max_faults.div_ceil(2))
    }
}

/// Asks one validator, then up to f more about the keys that it did not prove, so that no faulty one can hide a transfer.
/// About a deadline that has passed it asks all others, since a validator that lags has no proof yet.
pub(crate) async fn look_up_keys(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
    context: &LookupContext,
) -> Result<Vec<IdState>, Error> {
    pool.synchronize_configuration().await;
    let (mut parts, mut merged) = (Parts::new(keys), Vec::new());
    let timeout = get_lookup_timeout(keys.len());
    let read = |endpoint, part| request_lookups(pool, endpoint, part);
    let (mut others, count) = context.list_others(pool, pool.get_read_endpoint());
    others.truncate(count * usize::from(context.expects_unused.load(Relaxed)));
    let prefetch = Prefetch::new(pool, keys, &others);
    while let Some((first, part, lookups)) = parts.read_next(pool, read).await? {
        let timeout = pool.scale_timeout(timeout);
        merged.extend(ask_others(pool, part, first, lookups, timeout, (context, &prefetch)).await);
    }
    (context.expects_unused).store(!merged.iter().any(IdState::is_proved), Relaxed);
    Ok(merged)
}

/// Adds the answers of further validators to the `lookups` of endpoint `first`.
async fn ask_others(
    pool: &Pool,
    keys: &[LookupKey],
    first: EndpointIndex,
    mut lookups: Vec<IdState>,
    timeout: Duration,
    (context, prefetch): (&LookupContext, &Prefetch<'_>),
) -> Vec<IdState> {
    let open_indices: Vec<_> = (0..keys.len())
        .filter(|&index| !lookups[index].is_complete())
        .collect();
    let open_keys: Vec<_> = open_indices.iter().map(|&index| keys[index]).collect();
    let is_unknown = |lookup: &IdState| matches!(lookup, IdState::Unknown);
    let mut has_unknown = Vec::from_iter(lookups.iter().map(is_unknown));
    let mut merge_answers = |lookups: &mut [IdState], answers: Vec<IdState>| {
        for (&index, answer) in open_indices.iter().zip(answers) {
            has_unknown[index] |= is_unknown(&answer);
            lookups[index].merge_state(answer);
        }
    };
    let answered_at = tokio::time::Instant::now();
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    let mut missing_count = max_faults;
    let send_request = |endpoint| prefetch.request_lookups(pool, endpoint, &open_keys);
    let ask_endpoint = async |endpoint| {
        let send_probe = || probe_lookups(pool, endpoint, keys[0].key.debtor_member);
        let request = pool.read_with_probes(endpoint, timeout, send_request(endpoint), send_probe);
        (endpoint, apply_timeout(timeout, request).await)
    };
    let mut answering_endpoints = vec![first];
    let (mut open_endpoints, asked_count) = context.list_others(pool, first);
    let mut alternatives = open_endpoints.clone().into_iter();
    let mut requests: FuturesUnordered<_> = alternatives
        .by_ref()
        .take(asked_count)
        .map(ask_endpoint)
        .collect();
    let (parameters, now_ms) = (pool.verifier.get_parameters(), get_unix_time_ms());
    let is_provable = |key: &LookupKey, lookup: &IdState| {
        let deadline_ms = match lookup {
            IdState::Used(_) => None,
            // The absence of an attempt can stand in for that of the whole id.
            IdState::Expired { .. } => {
                (key.key).get_deadline_ms(0, parameters.get_deduplication_window_ms())
            }
            _ => AbsenceClaim::from(*key).get_deadline_ms(&parameters),
        };
        deadline_ms.is_some_and(|deadline_ms| deadline_ms < now_ms)
    };
    while (keys.iter().zip(&lookups)).any(|(key, lookup)| {
        !lookup.is_complete() && (missing_count > 0 || is_provable(key, lookup))
    }) {
        if missing_count == 0 {
            requests.extend(alternatives.by_ref().map(ask_endpoint));
        }
        let Some((endpoint, result)) = requests.next().await else {
            break;
        };
        if !matches!(result, Err(RequestError::Timeout(_))) {
            open_endpoints.retain(|other| *other != endpoint);
        }
        match result {
            Ok(answers) => {
                missing_count = missing_count.saturating_sub(1);
                answering_endpoints.push(endpoint);
                merge_answers(&mut lookups, answers);
            }
            Err(error) => {
                pool.record_failure(endpoint, &error);
                if matches!(error, RequestError::Timeout(_)) {
                    context.hung_endpoints.lock().push(endpoint);
                }
                requests.extend(alternatives.next().map(ask_endpoint));
            }
        }
    }
    drop(requests);
    // The requests below need answers from after a validator has shown that it is current.
    prefetch.cancel_requests();
    // If those that answered lag, the only current validator may be among the others. A current
    // one has an answer for a deadline that has passed, so then `f + 1` must state that they are current.
    let settled_ms = get_unix_time_ms().saturating_sub(REQUEST_TIMEOUT.as_millis() as u64);
    let has_only_lagging_answers = |lookups: &[IdState], current_count: usize| {
        keys.iter().zip(lookups).any(|(key, lookup)| {
            let deadline_ms = AbsenceClaim::from(*key).get_deadline_ms(&parameters);
            let has_passed = deadline_ms.is_some_and(|deadline_ms| deadline_ms < settled_ms);
            current_count <= max_faults * usize::from(has_passed)
                && matches!(lookup, IdState::Unknown)
        })
    };
    let ask_late = async |endpoint| {
        sleep(TIP_STATUS_TIMEOUT).await;
        (
            endpoint,
            apply_timeout(pool.read_timeout, send_request(endpoint)).await,
        )
    };
    let mut late_requests: FuturesUnordered<_> = open_endpoints.into_iter().map(ask_late).collect();
    let ask_when_current = async |endpoint| {
        if context.current_endpoints.lock().contains(&endpoint) {
            return (endpoint, Ok(Vec::new()));
        }
        let mut is_outdated = endpoint != first || answered_at.elapsed() > TIP_STATUS_TIMEOUT;
        if endpoint != first {
            sleep(TIP_STATUS_TIMEOUT).await;
        }
        while !is_stated_tip(pool, endpoint).await {
            is_outdated = true;
            sleep(TIP_STATUS_TIMEOUT).await;
        }
        context.current_endpoints.lock().push(endpoint);
        match is_outdated {
            // It may have caught up since its first answer.
            true => ask_endpoint(endpoint).await,
            false => (endpoint, Ok(Vec::new())),
        }
    };
    let mut repeated_requests: FuturesUnordered<_> = answering_endpoints
        .into_iter()
        .map(ask_when_current)
        .collect();
    let mut current_count = 0;
    while !late_requests.is_empty() && has_only_lagging_answers(&lookups, current_count) {
        let (endpoint, result) = tokio::select! {
            Some(response) = late_requests.next() => response,
            Some(response) = repeated_requests.next() => {
                current_count += usize::from(response.1.is_ok());
                response
            }
        };
        if let Ok(answers) = result {
            context
                .hung_endpoints
                .lock()
                .retain(|other| *other != endpoint);
            merge_answers(&mut lookups, answers);
        }
    }
    drop((late_requests, repeated_requests));
    let disputed_indices = (0..keys.len())
        .filter(|&index| has_unknown[index] && matches!(lookups[index], IdState::Indeterminate(_)));
    let disputed_indices = Vec::from_iter(disputed_indices);
    resolve_disputes(pool, keys, &disputed_indices, &mut lookups, context).await;
    lookups
}

/// Asks again about the keys at `indices`, for which validators answered both `Indeterminate` and `Unknown`.
/// The former is outranked by `f + 1` current validators, or by all other listed ones if those are at least two.
async fn resolve_disputes(
    pool: &Pool,
    keys: &[LookupKey],
    indices: &[usize],
    lookups: &mut [IdState],
    context: &LookupContext,
) {
    let other_count = pool.connections.len() - 1;
    if indices.is_empty() || other_count < 2 {
        return;
    }
    let keys = Vec::from_iter(indices.iter().map(|&index| keys[index]));
    let required_count = pool.count_required_refusals().min(other_count);
    let states = (context
        .confirmer
        .confirm_unused(pool, &keys, required_count))
    .await;
    for (&index, state) in indices.iter().zip(states) {
        if !matches!(state, IdState::Indeterminate(_)) {
            lookups[index] = state;
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::{MemberId, TransferKey};

    use super::*;
    use crate::pool::tests::create_pool;

    /// KB931.
    #[tokio::test(start_paused = true)]
    async fn a_large_lookup_does_not_wait_its_timeout_for_a_frozen_further_validator() {
        let (pool, _listener) = create_pool(2);
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        };
        let (pool, keys) = (Arc::new(pool), [key.into(); 1000]);
        let (context, prefetch) = (LookupContext::default(), Prefetch::new(&pool, &keys, &[]));
        context.current_endpoints.lock().push(0);
        let (started_at, lookups) = (tokio::time::Instant::now(), vec![IdState::Unknown; 1000]);
        let timeout = get_lookup_timeout(keys.len());
        ask_others(&pool, &keys, 0, lookups, timeout, (&context, &prefetch)).await;
        assert!(started_at.elapsed() < Duration::from_secs(3));
        assert_eq!(*context.hung_endpoints.lock(), [1]);
    }
}
