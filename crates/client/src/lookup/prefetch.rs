//! The requests to a lookup's further validators, sent beside that to the first. That saves a round
//! trip if the first proves no key, as for a new file.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::request::request_lookups;
use crate::LookupKey;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::id_state::IdState;
use crate::pool::Pool;

type Request = JoinSet<Result<Vec<IdState>, RequestError>>;

/// Dropping it cancels the requests.
pub(super) struct Prefetch<'a> {
    keys: &'a [LookupKey],
    requests: Mutex<HashMap<EndpointIndex, Request>>,
}

impl<'a> Prefetch<'a> {
    pub fn new(pool: &Arc<Pool>, keys: &'a [LookupKey], endpoints: &[EndpointIndex]) -> Self {
        let send_request = |&endpoint| {
            let (pool, keys, mut request) = (pool.clone(), keys.to_vec(), JoinSet::new());
            request.spawn(async move { request_lookups(&pool, endpoint, &keys).await });
            (endpoint, request)
        };
        Self {
            keys,
            requests: Mutex::new(endpoints.iter().map(send_request).collect()),
        }
    }

    pub fn cancel_requests(&self) {
        self.requests.lock().clear();
    }

    /// Like [`request_lookups`]. A request that was sent for the same `keys` answers one call.
    pub async fn request_lookups(
        &self,
        pool: &Pool,
        endpoint: EndpointIndex,
        keys: &[LookupKey],
    ) -> Result<Vec<IdState>, RequestError> {
        let request = self.requests.lock().remove(&endpoint);
        match request.filter(|_| keys == self.keys) {
            Some(mut request) => (request.join_next().await.expect("it has a task"))
                .map_err(RequestError::from_transport)?,
            None => request_lookups(pool, endpoint, keys).await,
        }
    }
}
