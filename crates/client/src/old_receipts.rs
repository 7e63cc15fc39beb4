//! A quorum's proof for receipts of old blocks. Any `f + 1` keys of a set that has ended can sign a false
//! outcome of its slots, and hide that end from a client that reaches no honest validator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainProof, Hash, Slot, SlotProof};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::Pool;
use crate::slots::{request_chain_proof, request_slot_proof};

/// `f + 1` signatures prove the outcomes of a block for this long after its timestamp.
const MAX_MINORITY_AGE_MS: u64 = 60_000;
/// To a clock that is ahead every block is old, and its quorum follows within a round trip.
const RETRY_DELAYS_MS: [u64; 3] = [0, 50, 200];
const CONCURRENT_REQUEST_COUNT: usize = 32;

fn compute_chain_hash(proof: &SlotProof) -> Option<Hash> {
    Some((proof.get_commitment()?).compute_chain_hash(proof.certificate.block_hash))
}

/// Returns the chain hash of `slot` that a quorum has signed, if `endpoint` has one.
async fn request_quorum_hash(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
) -> Result<Option<Hash>, RequestError> {
    for delay_ms in RETRY_DELAYS_MS {
        sleep(Duration::from_millis(delay_ms)).await;
        let proof = request_slot_proof(pool, endpoint, slot).await?;
        if pool.verifier.is_permanent(&proof) {
            return Ok(compute_chain_hash(&proof));
        }
        if let Some((proved_slot, ChainProof::Anchor { header, .. })) =
            request_chain_proof(pool, endpoint, slot).await?
            && proved_slot == slot
        {
            return Ok(Some(header.anchor));
        }
    }
    Ok(None)
}

/// Gives `status`, without a proof, to each of the verified `results` whose receipt is of an old block that
/// `endpoint` does not prove by a quorum. Returns whether there is one.
///
/// Before protocol version 4 a quorum's proof takes a whole window, so those slots are exempt.
pub(crate) async fn remove_unconfirmed_receipts(
    pool: &Pool,
    endpoint: EndpointIndex,
    results: &mut [TransferResult],
    status: TransferStatus,
) -> Result<bool, RequestError> {
    let Some(switch_slot) = pool.verifier.get_switch_slot() else {
        return Ok(false);
    };
    let start_ms = get_unix_time_ms().saturating_sub(MAX_MINORITY_AGE_MS);
    let mut proofs = BTreeMap::<Slot, Arc<SlotProof>>::new();
    for receipt in results.iter().flat_map(|result| &result.receipt) {
        let (slot, proof) = (receipt.header.slot, &receipt.slot_proof);
        if receipt.header.timestamp_ms >= start_ms || slot < switch_slot {
            continue;
        }
        match proofs.get(&slot) {
            Some(other) if other.get_commitment() != proof.get_commitment() => {
                return Err(RequestError::Invalid(format!(
                    "slot {slot} has two different proofs"
                )));
            }
            Some(_) => {}
            None => _ = proofs.insert(slot, proof.clone()),
        }
    }
    proofs.retain(|_, proof| !pool.verifier.is_permanent(proof));
    let find_unconfirmed = |(slot, proof): (Slot, Arc<SlotProof>)| async move {
        match request_quorum_hash(pool, endpoint, slot).await? {
            None => Ok(Some(slot)),
            hash if hash == compute_chain_hash(&proof) => Ok(None),
            _ => Err(RequestError::Invalid(format!(
                "a quorum has signed other outcomes of slot {slot}"
            ))),
        }
    };
    let requests = Vec::from_iter(proofs.into_iter().map(find_unconfirmed));
    let slots: Vec<_> = (stream::iter(requests).buffer_unordered(CONCURRENT_REQUEST_COUNT))
        .try_collect()
        .await?;
    let slots = Vec::from_iter(slots.into_iter().flatten());
    if slots.is_empty() {
        return Ok(false);
    }
    for result in results {
        let slot = result.receipt.as_ref().map(|receipt| receipt.header.slot);
        if let Some(slot) = slot.filter(|slot| slots.contains(slot)) {
            (result.receipt, result.repeat_receipt, result.absence) = (None, None, None);
            (result.transfer, result.slot, result.is_whole_id) = (None, None, false);
            result.status = status;
            result.reason = Some(format!(
                "its receipt of slot {slot} is over a minute old, and it has no quorum's proof of those outcomes; repeat this once the chain runs"
            ));
        }
    }
    Ok(true)
}
