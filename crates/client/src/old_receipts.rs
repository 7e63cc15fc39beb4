//! A quorum's proof for the outcomes of old blocks. Any `f + 1` keys of a set that has ended can sign a false
//! outcome of its slots, and hide that end from a client that reaches no honest validator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainProof, Configuration, Hash, Slot, SlotProof};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::{Pool, Tip};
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

/// Returns whether `endpoint` has a quorum's proof of `chain_hash`, and fails if that proves another.
async fn is_signed_by_quorum(
    pool: &Pool,
    endpoint: EndpointIndex,
    slot: Slot,
    chain_hash: Option<Hash>,
) -> Result<bool, RequestError> {
    match request_quorum_hash(pool, endpoint, slot).await? {
        None => Ok(false),
        hash if hash == chain_hash => Ok(true),
        _ => Err(RequestError::Invalid(format!(
            "a quorum has signed other outcomes of slot {slot}"
        ))),
    }
}

/// Call it before outcomes through `tip` are released, for whose `chain_hash` `endpoint` has sent only `f + 1`
/// signatures. Before protocol version 4 it can only ask every endpoint whether their set has ended.
pub(crate) async fn confirm_old_outcomes(
    pool: &Pool,
    endpoint: EndpointIndex,
    Tip { slot, timestamp_ms }: Tip,
    chain_hash: Option<Hash>,
) -> Result<(), RequestError> {
    if timestamp_ms >= get_unix_time_ms().saturating_sub(MAX_MINORITY_AGE_MS) {
        return Ok(());
    }
    if (pool.verifier.get_switch_slot()).is_none_or(|switch_slot| slot < switch_slot) {
        let get_number = || pool.verifier.with_configuration(Configuration::get_number);
        let known_number = get_number();
        pool.synchronize_configuration().await;
        return (get_number() == known_number).then_some(()).ok_or_else(|| {
            RequestError::Invalid(format!(
                "the proof of slot {slot} was verified without the configurations after number {known_number}"
            ))
        });
    }
    (is_signed_by_quorum(pool, endpoint, slot, chain_hash).await?).then_some(()).ok_or_else(|| {
        RequestError::Transport(format!(
            "slot {slot} is over a minute old, and it has no quorum's proof of those outcomes; repeat this once the chain runs"
        ))
    })
}

/// Like [`confirm_old_outcomes`], for a verified `proof` with any number of signatures.
pub(crate) async fn confirm_old_proof(
    pool: &Pool,
    endpoint: EndpointIndex,
    proof: &SlotProof,
) -> Result<(), RequestError> {
    if pool.verifier.is_permanent(proof) {
        return Ok(());
    }
    let (tip, chain_hash) = (Tip::from(&proof.header), compute_chain_hash(proof));
    confirm_old_outcomes(pool, endpoint, tip, chain_hash).await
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
        let is_signed = is_signed_by_quorum(pool, endpoint, slot, compute_chain_hash(&proof));
        Ok::<_, RequestError>((!is_signed.await?).then_some(slot))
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
