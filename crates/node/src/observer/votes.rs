//! Fetches the execution votes of new slots. Those of a quorum make a receipt permanent (G7), which
//! would otherwise take its anchor, one window later.

use std::sync::Arc;

use delmora_api::Api;
use delmora_types::Slot;
use tokio::time::timeout;

use super::state::{MAX_LAG, ObserverState};

/// Older slots are skipped.
const MAX_BACKLOG_SLOTS: u64 = 8;

pub(super) async fn fetch_execution_votes(state: Arc<ObserverState>, api: Api) {
    let mut slot = Slot(0);
    loop {
        state
            .wait_for_progress(|progress| {
                progress.delivered_slot > slot && progress.get_lag() <= MAX_LAG
            })
            .await;
        let delivered_slot = state.get_progress().delivered_slot;
        slot = (slot.next()).max(delivered_slot.saturating_sub(MAX_BACKLOG_SLOTS));
        // Without them, receipts have a checkpoint.
        let fetching = timeout(MAX_LAG, state.sources.fetch_execution_votes(slot));
        if let Ok(Ok(Some(certificate))) = fetching.await {
            api.publish_execution_certificate(certificate);
        }
    }
}
