//! A slot's proof on which several validators agree.

use std::sync::Arc;

use delmora_types::{Slot, SlotProof};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::attempts::Attempts;
use crate::connection::apply_timeout;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::slots::request_slot_proof;
use crate::{Client, Error};

impl Client {
    /// Like [`Self::fetch_slot_proof`], once `f + 1` of the listed validators, or all of fewer, serve the same
    /// block and outcomes. After an override, the abandoned block of `slot` has a valid proof too.
    pub async fn fetch_agreed_slot_proof(&self, slot: Slot) -> Result<Arc<SlotProof>, Error> {
        let (pool, mut attempts) = (&*self.pool, Attempts::start());
        let required_count = pool.count_required_refusals();
        let mut proofs = vec![None::<Arc<SlotProof>>; pool.connections.len()];
        loop {
            let timeout = attempts.get_timeout(pool, REQUEST_TIMEOUT);
            let request_proof = |endpoint| async move {
                let request = request_slot_proof(pool, endpoint, slot);
                (endpoint, apply_timeout(timeout, request).await)
            };
            let open_endpoints = (0..proofs.len()).filter(|endpoint| proofs[*endpoint].is_none());
            let mut requests = FuturesUnordered::from_iter(open_endpoints.map(request_proof));
            let mut failures = Vec::new();
            while let Some((endpoint, result)) = requests.next().await {
                let Ok(proof) = result.map_err(|error| failures.push((endpoint, error))) else {
                    continue;
                };
                proofs[endpoint] = Some(proof.clone());
                let agreeing = proofs.iter().flatten().filter(|other| {
                    other.header == proof.header
                        && other.get_outcomes_root() == proof.get_outcomes_root()
                });
                if agreeing.count() >= required_count {
                    return Ok(proof);
                }
            }
            if failures.is_empty() {
                return Err(Error::Unavailable {
                    last_failure: format!(
                        "the listed validators prove different blocks of slot {slot}, and no {required_count} of them agree; list more validators"
                    ),
                });
            }
            attempts.handle_failures(pool, &failures).await?;
        }
    }
}
