//! Confirms that ids are unused. That has no proof, so enough validators must state it, each after
//! it has shown that it is current.

use std::time::Duration;

use delmora_types::api::EvidenceVerifier;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::request::request_lookups;
use crate::LookupKey;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::get_lookup_timeout;
use crate::id_state::IdState;
use crate::pool::Pool;
use crate::slots::request_slot_proof;
use crate::tip::wait_until_current;

/// A confirmation has the timeouts of this many requests: the status, the proof of a new block, and the lookup.
const REQUEST_COUNT: u32 = 3;

/// What the confirmations of one call share.
#[derive(Default)]
pub(crate) struct Confirmer {
    /// The endpoints that have every slot that was final when the call began.
    current_endpoints: Mutex<Vec<EndpointIndex>>,
    /// The endpoints that timed out, which are not awaited again.
    hung_endpoints: Mutex<Vec<EndpointIndex>>,
}

/// Waits until `endpoint` proves a block that is stamped after its own time at the call, which leaves the
/// client's clock out. One that was cut off or paused a moment ago states that it is at the tip, or in a halt.
async fn wait_for_new_block(pool: &Pool, endpoint: EndpointIndex) -> Result<(), RequestError> {
    let connection = &pool.connections[endpoint];
    let start_ms =
        (connection.get_status().await?.health).map_or(u64::MAX, |health| health.time_ms);
    let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
    wait_until_current(pool, endpoint).await?;
    loop {
        let proof = request_slot_proof(pool, endpoint, connection.get_finalized_slot().await?);
        if proof.await?.header.timestamp_ms > start_ms {
            return Ok(());
        }
        sleep(slot_interval / 4).await;
    }
}

impl Confirmer {
    /// Asks every listed validator about `keys`. A state is `Unknown` only if `required_count` current ones
    /// answer that, and `Indeterminate` if fewer do. A proof or a `Pending` outranks both.
    pub async fn confirm_unused(
        &self,
        pool: &Pool,
        keys: &[LookupKey],
        required_count: usize,
    ) -> Vec<IdState> {
        let lookup_timeout = pool.scale_timeout(get_lookup_timeout(keys.len()));
        let timeout = (REQUEST_COUNT * lookup_timeout).min(pool.read_timeout.max(lookup_timeout));
        let ask_endpoint = async |endpoint| {
            let request = self.request_current_lookups(pool, endpoint, keys);
            (endpoint, apply_timeout(timeout, request).await)
        };
        let mut requests: FuturesUnordered<_> = (0..pool.connections.len())
            .filter(|endpoint| !self.hung_endpoints.lock().contains(endpoint))
            .map(ask_endpoint)
            .collect();
        // Each key's count of `Unknown`, and its other answer.
        let mut answers = vec![(0, IdState::Unknown); keys.len()];
        while (answers.iter()).any(|(count, state)| {
            !state.is_proved()
                && *count < required_count
                && required_count <= count + requests.len()
        }) && let Some((endpoint, result)) = requests.next().await
        {
            match result {
                Ok(states) => {
                    for ((count, merged), state) in answers.iter_mut().zip(states) {
                        *count += usize::from(matches!(state, IdState::Unknown));
                        merged.merge_state(state);
                    }
                }
                Err(error) => {
                    pool.record_failure(endpoint, &error);
                    if matches!(error, RequestError::Timeout(_)) {
                        self.hung_endpoints.lock().push(endpoint);
                    }
                }
            }
        }
        let select_state = |(count, state): (usize, IdState)| match state {
            IdState::Unknown | IdState::Indeterminate(_) if count >= required_count => {
                IdState::Unknown
            }
            IdState::Unknown => IdState::Indeterminate(format!(
                "fewer than {required_count} of the listed validators are current and answer"
            )),
            state => state,
        };
        answers.into_iter().map(select_state).collect()
    }

    async fn request_current_lookups(
        &self,
        pool: &Pool,
        endpoint: EndpointIndex,
        keys: &[LookupKey],
    ) -> Result<Vec<IdState>, RequestError> {
        if !self.current_endpoints.lock().contains(&endpoint) {
            wait_for_new_block(pool, endpoint).await?;
            self.current_endpoints.lock().push(endpoint);
        }
        request_lookups(pool, endpoint, keys).await
    }
}
