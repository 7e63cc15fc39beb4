//! Asks the sources for the tip of the chain while the observer is behind, and opens the API at that tip.

use std::sync::Arc;
use std::time::Duration;

use delmora_api::Api;
use tokio::time::{sleep, timeout};

use super::retry::pause_after_error;
use super::state::{MAX_LAG, ObserverState, Progress};
use crate::log_throttle::LogThrottle;

const TIP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A stream that keeps up has less.
const MIN_POLLING_LAG: Duration = Duration::from_millis(1500);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The tip is polled again after this time without a proof.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn monitor_sources(state: Arc<ObserverState>, api: Api) {
    let mut throttle = LogThrottle::default();
    while let Err(error) = state.update_network_slot().await {
        pause_after_error("fetch the finalized slot", error, &mut throttle).await;
    }
    let poll_tips = async {
        loop {
            sleep(TIP_POLL_INTERVAL).await;
            if state.get_progress().get_lag() > MIN_POLLING_LAG
                && let Err(error) = poll_tip(&state).await
            {
                pause_after_error("fetch the finalized slot", error, &mut throttle).await;
            }
        }
    };
    tokio::join!(poll_tips, open_api(&state, &api));
}

async fn poll_tip(state: &ObserverState) -> Result<(), delmora_client::Error> {
    state.update_network_slot().await?;
    let Progress {
        published_slot,
        network_slot,
        ..
    } = state.get_progress();
    // In a halt no new block brings a checkpoint, and one from before a restart is not stored.
    if published_slot >= network_slot
        && published_slot.0 > 0
        && let Ok(proof) = timeout(
            PROOF_TIMEOUT,
            state.sources.fetch_chain_proof(published_slot),
        )
        .await
    {
        state.insert_proof(proof?);
    }
    Ok(())
}

/// Opens the API once the observer has every slot that its sources had at its start, and does not lag behind them.
async fn open_api(state: &ObserverState, api: &Api) {
    let start_slot = state.get_progress().network_slot;
    let is_caught_up = |progress: Progress| {
        progress.published_slot >= progress.network_slot
            || progress.published_slot >= start_slot && progress.get_lag() <= MAX_LAG
    };
    while !is_caught_up(state.get_progress()) || !state.is_index_complete() {
        sleep(READINESS_POLL_INTERVAL).await;
    }
    api.set_ready();
    (state.progress).send_modify(|progress| progress.is_ready = true);
    tracing::info!(finalized_slot = %state.node.get_finalized_slot(), "caught up");
}
