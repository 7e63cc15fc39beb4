//! Proves that no unknown validator set is in force. An absence certificate has no time, so `f + 1`
//! keys of an ended set can forge one, whereas only a quorum certifies a header.

use std::sync::atomic::Ordering::Relaxed;

use delmora_types::api::{EvidenceVerifier, TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, Slot};
use futures_util::future::select_all;
use tokio::time::{sleep, timeout};

use crate::configuration::SYNCHRONIZATION_INTERVAL;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::governance::POLL_INTERVAL;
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
    /// Returns a configuration of the chain's protocol version. While version 1 is the latest known one, it needs
    /// a current slot of that version, or waits up to `read_timeout` for the proof that follows a switch by one window.
    pub async fn wait_for_upgrade_proof(&self) -> Result<Configuration, Error> {
        let known = self.get_configuration();
        if known.get_protocol_version() > 1
            || self.fetch_current_hash().await?.1 == known.get_hash()
        {
            return Ok(known);
        }
        // Each endpoint has its own loop, so a hung one delays no other, and a slow one has the whole timeout.
        let poll_endpoint = |endpoint| {
            Box::pin(async move {
                while self.get_configuration().get_protocol_version() == 1 {
                    if let Err(error) = self.pool.update_configuration(endpoint).await {
                        self.pool.record_failure(endpoint, &error);
                    }
                    sleep(POLL_INTERVAL).await;
                }
            })
        };
        let polls = select_all((0..self.pool.connections.len()).map(poll_endpoint));
        match timeout(self.pool.read_timeout, polls).await {
            Ok(_) => Ok(self.get_configuration()),
            Err(_) => Err(Error::Unavailable {
                last_failure: "the network has left protocol version 1, and no listed validator had served the proof of that change".into(),
            }),
        }
    }

    /// Like [`Self::wait_for_upgrade_proof`], and fails unless the chain has the window of `configuration`.
    /// A withheld proof of the upgrade would hide the network's statements and its window.
    pub async fn confirm_protocol_version(
        &self,
        configuration: &Configuration,
    ) -> Result<(), Error> {
        let [assumed_ms, window_ms] = [configuration, &self.wait_for_upgrade_proof().await?]
            .map(|configuration| configuration.get_parameters().get_deduplication_window_ms());
        if assumed_ms == window_ms {
            return Ok(());
        }
        Err(Error::Unavailable {
            last_failure: format!(
                "the network has left protocol version 1, and deduplication_window_ms changed from {assumed_ms} to {window_ms} after the deadlines were computed"
            ),
        })
    }
}
