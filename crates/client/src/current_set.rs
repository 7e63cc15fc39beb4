//! Proves that no unknown validator set is in force. An absence certificate has no time, so `f + 1`
//! keys of an ended set can forge one, whereas only a quorum certifies a header.

use std::sync::atomic::Ordering::Relaxed;

use delmora_types::api::{EvidenceVerifier, TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, Slot};

use crate::configuration::SYNCHRONIZATION_INTERVAL;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::governance::effect::list_configurations;
use crate::pool::Pool;
use crate::slots::{request_anchor_header, request_slot_proof};
use crate::{Client, Error};

const UNCONFIRMED_EXPIRY: &str = "it states the expiry, but proves no block of the last minute; the chain is halted, it lags, or this clock is ahead";

/// Returns a time at which `endpoint` proves a known configuration to be in force.
async fn request_confirmation(pool: &Pool, endpoint: EndpointIndex) -> Result<u64, RequestError> {
    let slot = pool.connections[endpoint].get_finalized_slot().await?;
    if slot == Slot(0) {
        return Ok(pool.verifier.get_parameters().genesis_time_ms);
    }
    // A configuration is in force over one window of slots after the block that schedules it.
    let anchored_slot = slot.saturating_sub(pool.verifier.get_parameters().window);
    if anchored_slot == Slot(0) {
        return Ok(request_slot_proof(pool, endpoint, slot)
            .await?
            .header
            .timestamp_ms);
    }
    let (header, proof) = tokio::try_join!(
        request_anchor_header(pool, endpoint, anchored_slot),
        request_slot_proof(pool, endpoint, anchored_slot)
    )?;
    let commitment = (proof.get_commitment())
        .filter(|commitment| {
            commitment.compute_chain_hash(proof.certificate.block_hash) == header.anchor
        })
        .ok_or_else(|| RequestError::from_invalid("the slot's proof contradicts its anchor"))?;
    let is_known = || {
        (list_configurations(&pool.verifier).iter())
            .any(|known| known.get_hash() == commitment.summary.configuration_hash)
    };
    if !is_known() {
        pool.update_configuration(endpoint).await?;
    }
    (is_known().then_some(header.timestamp_ms))
        .ok_or_else(|| RequestError::from_transport("a later configuration has no proof"))
}

/// Removes the absences from `results` of `endpoint`, unless a known configuration provably was in force
/// within `SYNCHRONIZATION_INTERVAL`. `expired` becomes `indeterminate`, or `retry_status` after a failed
/// request. Call it before they are verified.
pub(crate) async fn remove_unconfirmed_absences(
    pool: &Pool,
    endpoint: EndpointIndex,
    results: &mut [TransferResult],
    retry_status: TransferStatus,
) {
    let confirmed_at_ms = &pool.verifier.confirmed_at_ms;
    let start_ms = get_unix_time_ms().saturating_sub(SYNCHRONIZATION_INTERVAL.as_millis() as u64);
    // A slot of protocol version 1 commits to no configuration.
    let is_confirmed = || {
        confirmed_at_ms.load(Relaxed) >= start_ms
            || pool.verifier.get_configuration().get_protocol_version() == 1
    };
    if results.iter().all(|result| result.absence.is_none()) || is_confirmed() {
        return;
    }
    let status = match Box::pin(request_confirmation(pool, endpoint)).await {
        Ok(time_ms) => {
            confirmed_at_ms.fetch_max(time_ms, Relaxed);
            TransferStatus::Indeterminate
        }
        Err(error) => {
            pool.record_failure(endpoint, &error);
            retry_status
        }
    };
    if is_confirmed() {
        return;
    }
    for result in results {
        if result.absence.take().is_some() && result.receipt.is_none() {
            (result.status, result.reason) = (status, Some(UNCONFIRMED_EXPIRY.into()));
        }
    }
}

impl Client {
    /// Fails if `configuration` has protocol version 1, unless a current slot proves that the chain still does.
    /// A withheld proof of the upgrade would hide the network's statements and its window.
    pub async fn confirm_protocol_version(
        &self,
        configuration: &Configuration,
    ) -> Result<(), Error> {
        if configuration.get_protocol_version() > 1
            || self.fetch_current_hash().await?.1 == configuration.get_hash()
        {
            return Ok(());
        }
        Err(Error::Unavailable {
            last_failure: "the network has left protocol version 1, and no listed validator had served the proof of that change".into(),
        })
    }
}
