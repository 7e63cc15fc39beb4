//! Verified reads of single slots: blocks and chain proofs.

use std::sync::Arc;

use delmora_types::{CertifiedBlock, ChainProof, FinalizedBlock, Header, Slot, SlotProof};
use http::StatusCode;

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

/// Requests the proof of `slot`, and verifies it.
pub(crate) async fn request_slot_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Arc<SlotProof>, RequestError> {
    let bytes = pool.connections[endpoint]
        .get_proof_binary(&format!("/v1/slots/{slot}/proof"))
        .await?;
    let mut proof: Arc<SlotProof> =
        Arc::new(borsh::from_slice(&bytes).map_err(RequestError::from_invalid)?);
    if proof.header.slot != slot {
        return Err(RequestError::Invalid(format!(
            "expected the proof of slot {slot}, found slot {}",
            proof.header.slot
        )));
    }
    pool.verify_response(endpoint, || pool.verifier.accept_slot_proof(&mut proof))
        .await?;
    Ok(proof)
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
    Ok(request_anchor(pool, endpoint, anchored_slot).await?.0)
}

/// Returns the verified anchor of `slot`, with its header.
pub(crate) async fn request_anchor(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<(Header, ChainProof), RequestError> {
    match request_chain_proof(pool, endpoint, slot).await? {
        Some((proved_slot, proof @ ChainProof::Anchor { header, .. })) if proved_slot == slot => {
            Ok((header, proof))
        }
        _ => Err(RequestError::Transport(format!("no anchor of slot {slot}"))),
    }
}

/// Returns a verified proof of `slot` or a later one, with the slot that it proves.
pub(crate) async fn request_chain_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Option<(Slot, ChainProof)>, RequestError> {
    let path = format!(
        "/v1/checkpoints/{slot}?timeout_ms={}",
        PROOF_POLL_TIMEOUT.as_millis()
    );
    let proof: ChainProof = match pool.connections[endpoint].get_proof_json(&path).await {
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
