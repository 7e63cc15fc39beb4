//! Verified reads of single slots: blocks, chain proofs and the tip.

use delmora_types::{CertifiedBlock, ChainProof, FinalizedBlock, Slot};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::StatusCode;

use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{PROOF_POLL_TIMEOUT, REQUEST_TIMEOUT};
use crate::pool::Pool;

/// How many validators are asked for the finalized slot, and how many proofs end the wait.
const TIP_PROBE_COUNT: usize = 5;
const TIP_ANSWER_COUNT: usize = 3;

/// Fetches a block and verifies its certificate. The outcomes are dropped, because nothing here proves them.
pub(crate) async fn request_block(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<CertifiedBlock, RequestError> {
    let response = pool.connections[endpoint]
        .get_binary(&format!("/v1/blocks/{slot}"))
        .await?;
    let finalized = FinalizedBlock::decode(&response).map_err(RequestError::from_invalid)?;
    if finalized.link.slot != slot {
        return Err(RequestError::Invalid(format!(
            "expected slot {slot}, found {}",
            finalized.link.slot
        )));
    }
    finalized
        .verify(pool.verifier.get_genesis(), &pool.verifier.signatures)
        .map_err(RequestError::from_invalid)?;
    Ok(CertifiedBlock {
        block: finalized.block,
        certificate: finalized.certificate,
    })
}

/// Returns a slot from `slot` on that `endpoint` proves to be finalized, or `None` if it has no proof in time.
pub(crate) async fn request_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Option<Slot>, RequestError> {
    if slot == Slot(0) {
        return Ok(Some(slot));
    }
    let proof = request_chain_proof(pool, endpoint, slot).await?;
    Ok(proof.map(|(proved_slot, _)| proved_slot))
}

/// Returns a verified proof of `slot` or a later one, with the slot that it proves.
async fn request_chain_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Option<(Slot, ChainProof)>, RequestError> {
    let path = format!(
        "/v1/checkpoints/{slot}?timeout_ms={}",
        PROOF_POLL_TIMEOUT.as_millis()
    );
    let proof: ChainProof = match pool.connections[endpoint].get_json(&path).await {
        Err(RequestError::Http {
            status: StatusCode::NOT_FOUND,
            ..
        }) => return Ok(None),
        result => result?,
    };
    let (proved_slot, _) = proof
        .verify(pool.verifier.get_genesis(), &pool.verifier.signatures)
        .map_err(RequestError::from_invalid)?;
    if proved_slot < slot {
        return Err(RequestError::Invalid(format!(
            "expected a proof of slot {slot} or later, found slot {proved_slot}"
        )));
    }
    Ok(Some((proved_slot, proof)))
}

/// Returns the highest slot that one of the first validators to answer claims and proves.
pub(crate) async fn find_finalized_slot(pool: &Pool) -> Result<Slot, Error> {
    let prove_claim = async |endpoint: EndpointIndex| {
        let slot = pool.connections[endpoint].get_finalized_slot().await?;
        // The tip's certified header is served at once as an anchor; its checkpoint takes another slot.
        let anchored_slot =
            slot.saturating_sub(pool.verifier.get_genesis().get_parameters().window);
        if anchored_slot > Slot(0)
            && let Some((_, ChainProof::Anchor { header, .. })) =
                request_chain_proof(pool, endpoint, anchored_slot).await?
        {
            return Ok(header.slot);
        }
        let proved_slot = request_proof(pool, endpoint, slot).await?;
        proved_slot.ok_or_else(|| {
            RequestError::Transport(format!("no proof of its finalized slot {slot}"))
        })
    };
    let read_tip = async |first: EndpointIndex| {
        let endpoints = std::iter::once(first)
            .chain(pool.list_alternatives(first))
            .take(TIP_PROBE_COUNT);
        let ask_endpoint = async |endpoint| {
            (
                endpoint,
                apply_timeout(REQUEST_TIMEOUT, prove_claim(endpoint)).await,
            )
        };
        let mut requests: FuturesUnordered<_> = endpoints.map(ask_endpoint).collect();
        let (mut slots, mut first_error) = (Vec::new(), RequestError::Timeout(REQUEST_TIMEOUT));
        while slots.len() < TIP_ANSWER_COUNT
            && let Some((endpoint, result)) = requests.next().await
        {
            match result {
                Ok(slot) => slots.push(slot),
                Err(error) if endpoint == first => first_error = error,
                Err(_) => {}
            }
        }
        slots.into_iter().max().ok_or(first_error)
    };
    Ok(pool
        .read_with_failover(2 * REQUEST_TIMEOUT, read_tip)
        .await?
        .1)
}
