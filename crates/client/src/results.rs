//! Requests for results, and the slot proofs that their responses omit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::{MAX_OMITTED_SLOT_PROOFS, PartialResponse, TransferResult};
use delmora_types::{Slot, SlotProof};
use futures_util::future::try_join_all;

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::Pool;
use crate::slots::request_slot_proof;

/// How long an omitted slot proof may take to arrive with an earlier response of the connection.
/// The client may have cancelled that request.
const OMITTED_PROOF_TIMEOUT: Duration = Duration::from_millis(20);

/// Decodes `expected_count` results from a response of `endpoint`. Proofs are not verified.
pub(crate) async fn decode_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    response: &Bytes,
    expected_count: usize,
) -> Result<Vec<TransferResult>, RequestError> {
    let response = PartialResponse::decode(response).map_err(RequestError::from_invalid)?;
    let slots = response.list_missing_slots();
    if slots.len() > MAX_OMITTED_SLOT_PROOFS {
        return Err(RequestError::Invalid(format!(
            "the response omits {} slot proofs; the limit is {MAX_OMITTED_SLOT_PROOFS}",
            slots.len()
        )));
    }
    let loading = (slots.into_iter()).map(|slot| load_omitted_proof(pool, endpoint, slot));
    let results = (response.into_response(try_join_all(loading).await?))
        .map_err(RequestError::from_invalid)?
        .results;
    if results.len() != expected_count {
        return Err(RequestError::Invalid(format!(
            "expected {expected_count} results, found {}",
            results.len()
        )));
    }
    Ok(results)
}

async fn load_omitted_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Arc<SlotProof>, RequestError> {
    let fetch_proof = async {
        tokio::time::sleep(OMITTED_PROOF_TIMEOUT).await;
        let _guard = pool.connections[endpoint].lock_proof_request(slot).await;
        request_slot_proof(pool, endpoint, slot).await
    };
    tokio::select! {
        biased;
        proof = pool.verifier.wait_for_slot_proof(slot) => Ok(proof),
        result = Box::pin(fetch_proof) => result,
    }
}
