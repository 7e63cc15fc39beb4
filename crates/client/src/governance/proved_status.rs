//! The change status that one validator proves by the preimage of a slot's `schedule_hash`.

use std::time::Duration;

use delmora_types::Slot;
use delmora_types::api::ChangeStatus;
use futures_util::future::select_ok;
use http::StatusCode;
use tokio::time::{sleep, timeout};

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::Pool;
use crate::slots::request_slot_proof;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest wait for a current proof on a fast link, since none exists in a halt.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the status that `endpoint` proves, if its slot is stamped after `start_ms`.
async fn request_proved_status(
    pool: &Pool,
    endpoint: EndpointIndex,
    start_ms: u64,
) -> Result<Option<ChangeStatus>, RequestError> {
    let connection = &pool.connections[endpoint];
    let body = connection.get_binary("/v1/configuration/schedule").await?;
    let (slot, schedule) = (body.split_first_chunk())
        .ok_or_else(|| RequestError::from_invalid("the schedule lacks its 8-byte slot"))?;
    let proof = request_slot_proof(pool, endpoint, Slot(u64::from_be_bytes(*slot))).await?;
    let status = ChangeStatus::from_schedule(pool.verifier.get_genesis(), &proof, schedule)
        .map_err(RequestError::from_invalid)?;
    Ok((proof.header.timestamp_ms > start_ms).then_some(status))
}

/// Returns the first status that a listed validator proves for a slot stamped after `start_ms`.
pub(super) async fn fetch_proved_status(pool: &Pool, start_ms: u64) -> Option<ChangeStatus> {
    let poll_endpoint = |endpoint| async move {
        loop {
            let result = request_proved_status(pool, endpoint, start_ms).await;
            match result.inspect_err(|error| pool.record_failure(endpoint, error)) {
                Ok(Some(status)) => return Ok(status),
                Ok(None)
                | Err(
                    RequestError::Overloaded(_)
                    | RequestError::Http {
                        status: StatusCode::SERVICE_UNAVAILABLE,
                        ..
                    },
                ) => sleep(POLL_INTERVAL).await,
                Err(error) => return Err(error),
            }
        }
    };
    let requests = (0..pool.connections.len()).map(poll_endpoint).map(Box::pin);
    let duration = pool.scale_timeout(PROOF_TIMEOUT).min(pool.read_timeout);
    let (status, _) = timeout(duration, select_ok(requests)).await.ok()?.ok()?;
    Some(status)
}
