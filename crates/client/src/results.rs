//! Requests for results, and the slot proofs that their responses omit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::{
    MAX_DETAIL_BYTES, MAX_OMITTED_SLOT_PROOFS, PartialResponse, TransferResult, truncate_message,
};
use delmora_types::{Slot, SlotProof};
use futures_util::future::try_join_all;

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::Pool;
use crate::slots::request_slot_proof;

/// How long an omitted slot proof may take to arrive with an earlier response of the connection.
/// The client may have cancelled that request.
const OMITTED_PROOF_TIMEOUT: Duration = Duration::from_millis(20);

/// A response with this many results has its own copies of its slot proofs. Otherwise all threads would
/// contend for the reference count of the newest one, twice for each receipt.
pub(crate) const MIN_RESULTS_PER_PROOF_COPY: usize = 32;

/// Decodes `expected_count` results from a response of `endpoint`. Proofs are not verified.
pub(crate) async fn decode_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    response: &Bytes,
    expected_count: usize,
) -> Result<Vec<TransferResult>, RequestError> {
    check_result_count(response, expected_count)?;
    let response = PartialResponse::decode(response).map_err(RequestError::from_invalid)?;
    let slots = response.list_missing_slots();
    if slots.len() > MAX_OMITTED_SLOT_PROOFS {
        return Err(RequestError::Invalid(format!(
            "the response omits {} slot proofs; the limit is {MAX_OMITTED_SLOT_PROOFS}",
            slots.len()
        )));
    }
    let loading = (slots.into_iter()).map(|slot| load_omitted_proof(pool, endpoint, slot));
    let mut proofs = try_join_all(loading).await?;
    if expected_count >= MIN_RESULTS_PER_PROOF_COPY * proofs.len() {
        (proofs.iter_mut()).for_each(|proof| *proof = Arc::new((**proof).clone()));
    }
    let response = response.into_response(proofs);
    let mut results = response.map_err(RequestError::from_invalid)?.results;
    for reason in results
        .iter_mut()
        .filter_map(|result| result.reason.as_mut())
    {
        *reason = truncate_message(std::mem::take(reason), MAX_DETAIL_BYTES);
    }
    Ok(results)
}

/// Call it before decoding, since a result of 12 bytes takes hundreds in memory.
fn check_result_count(response: &[u8], expected_count: usize) -> Result<(), RequestError> {
    match (response.first_chunk()).map_or(0, |bytes| u32::from_be_bytes(*bytes) as usize) {
        count if count == expected_count => Ok(()),
        count => Err(RequestError::Invalid(format!(
            "expected {expected_count} results, found {count}"
        ))),
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mock::MockNetwork;
    use crate::{ClientConfig, ProofVerifier};

    #[tokio::test]
    async fn a_false_result_count_is_refused_before_any_result_is_decoded() {
        let network = MockNetwork::start(4).await;
        let verifier = Arc::new(ProofVerifier::new(network.keys.genesis.clone()));
        let pool = Pool::new(&ClientConfig::new(network.endpoints.clone()), verifier).unwrap();
        let response = Bytes::copy_from_slice(&2_500_000_u32.to_be_bytes());
        let error = decode_results(&pool, 0, &response, 3).await.unwrap_err();
        assert_eq!(
            error.to_string(),
            "invalid response: expected 3 results, found 2500000"
        );
    }
}
