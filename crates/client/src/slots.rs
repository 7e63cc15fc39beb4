//! Verified reads of single slots: blocks, chain proofs and the tip.

use delmora_types::{CertifiedBlock, ChainProof, FinalizedBlock, Header, Slot};
use http::StatusCode;

use crate::Error;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::PROOF_POLL_TIMEOUT;
use crate::pool::Pool;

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
    pool.verify_response(endpoint, || pool.verifier.verify_block(&finalized))
        .await?;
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

/// Returns the header of a finalized slot, which anchors the slot `window` before it, `anchored_slot`.
pub(crate) async fn request_anchor_header(
    pool: &Pool,
    endpoint: EndpointIndex,
    anchored_slot: Slot,
) -> Result<Header, RequestError> {
    match request_chain_proof(pool, endpoint, anchored_slot).await? {
        Some((slot, ChainProof::Anchor { header, .. })) if slot == anchored_slot => Ok(header),
        _ => Err(RequestError::Transport(format!(
            "no anchor of slot {anchored_slot}"
        ))),
    }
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
    let (proved_slot, _) = pool
        .verify_response(endpoint, || pool.verifier.verify_chain_proof(&proof))
        .await?;
    if proved_slot < slot {
        return Err(RequestError::Invalid(format!(
            "expected a proof of slot {slot} or later, found slot {proved_slot}"
        )));
    }
    Ok(Some((proved_slot, proof)))
}

/// Returns the highest slot that one of the first validators to answer claims and proves.
pub(crate) async fn find_finalized_slot(pool: &Pool) -> Result<Slot, Error> {
    let prove_claim = |endpoint: EndpointIndex| async move {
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
    let slots = pool.read_from_several(prove_claim).await?;
    Ok(slots.into_iter().max().unwrap_or_default())
}
