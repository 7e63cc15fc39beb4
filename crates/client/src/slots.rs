//! Verified reads of single slots: blocks and chain proofs.

use std::sync::Arc;

use delmora_types::{CertifiedBlock, ChainProof, FinalizedBlock, Header, Slot, SlotProof};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::StatusCode;

use crate::attempts::Attempts;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{PROOF_POLL_TIMEOUT, REQUEST_TIMEOUT};
use crate::pool::Pool;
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
        .get_binary(&format!("/v1/slots/{slot}/proof"))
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
