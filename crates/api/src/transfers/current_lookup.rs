//! Lookups that reflect every slot which was final before the request, also on an observer.
//!
//! An observer follows the validators at a distance, and its sources can withhold blocks. So it
//! answers `unknown` only from a block that is stamped after the request arrived.

use std::time::Duration;

use delmora_types::AbsenceClaim;
use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use tokio::time::{Instant, timeout_at};

use super::lookup::look_up_claims;
use crate::chain::Chain;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::state::State;

/// Such a block takes three slots to arrive. Clients wait 2 s for a small read.
const CURRENT_BLOCK_TIMEOUT: Duration = Duration::from_millis(1500);

/// Returns the timestamp of the last block that this process has published, or 0.
fn get_tip_timestamp_ms(chain: &Chain) -> u64 {
    (chain.get_latest_summary()).map_or(0, |summary| summary.timestamp_ms)
}

async fn wait_for_later_block(chain: &Chain, time_ms: u64) {
    loop {
        let slot = chain.get_finalized_slot();
        if get_tip_timestamp_ms(chain) > time_ms {
            return;
        }
        chain.wait_for_slot(slot.next()).await;
    }
}

/// Like [`look_up_claims`]. An observer without a current block has `indeterminate` in place of `unknown`.
pub(crate) async fn look_up_current_claims(
    state: &State,
    caller: &Caller,
    claims: &[AbsenceClaim],
    has_receipts: bool,
) -> Result<Vec<TransferResult>, ApiError> {
    if !state.is_observer() {
        return look_up_claims(state, caller, claims, has_receipts).await;
    }
    // A block that was published before the request never counts, even if this clock is behind.
    let arrival_ms = get_unix_time_ms().max(get_tip_timestamp_ms(&state.chain));
    let deadline = Instant::now() + CURRENT_BLOCK_TIMEOUT;
    let mut results = look_up_claims(state, caller, claims, has_receipts).await?;
    let (open_results, open_claims): (Vec<_>, Vec<_>) = (results.iter_mut().zip(claims))
        .filter(|(result, _)| result.status == TransferStatus::Unknown)
        .unzip();
    if open_results.is_empty() {
        return Ok(results);
    }
    if (timeout_at(deadline, wait_for_later_block(&state.chain, arrival_ms)).await).is_ok() {
        let current_results = look_up_claims(state, caller, &open_claims, has_receipts).await?;
        for (result, current) in open_results.into_iter().zip(current_results) {
            *result = current;
        }
        return Ok(results);
    }
    let reason = format!(
        "this observer lags at slot {}: no block stamped after the request arrived within {CURRENT_BLOCK_TIMEOUT:?}; retry, or ask a validator",
        state.chain.get_finalized_slot()
    );
    for result in open_results {
        (result.status, result.reason) = (TransferStatus::Indeterminate, Some(reason.clone()));
    }
    Ok(results)
}
