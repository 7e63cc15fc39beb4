//! Fetches the execution votes of new slots. Those of a quorum make a receipt permanent (G7), which
//! would otherwise take its anchor, one window later.

use std::sync::Arc;

use delmora_api::Api;
use delmora_types::Slot;
use tokio::time::timeout;

use super::state::{MAX_LAG, ObserverState};

/// Older slots wait until no new one is open.
const MAX_BACKLOG_SLOTS: u64 = 8;

pub(super) async fn fetch_execution_votes(state: Arc<ObserverState>, api: Api) {
    let chain_state = state.node.reader.get_state();
    let configurations = chain_state.get_governance().get_configurations();
    let window = configurations[0].get_parameters().window;
    drop(chain_state);
    // In a halt no anchor follows, and clients refuse an old receipt without a quorum.
    let (mut last_slot, mut skipped_slots) = (Slot(0), Vec::new());
    loop {
        let delivered_slot = state.get_progress().delivered_slot;
        skipped_slots.retain(|slot| *slot + window > delivered_slot);
        let slot = match skipped_slots.pop_if(|_| delivered_slot <= last_slot) {
            Some(slot) => slot,
            None => {
                state
                    .wait_for_progress(|progress| {
                        let is_at_tip = progress.get_lag() <= MAX_LAG
                            || progress.delivered_slot >= progress.network_slot;
                        progress.delivered_slot > last_slot && is_at_tip
                    })
                    .await;
                let delivered_slot = state.get_progress().delivered_slot;
                let first_slot = last_slot.max(delivered_slot.saturating_sub(window)).next();
                last_slot =
                    (last_slot.next()).max(delivered_slot.saturating_sub(MAX_BACKLOG_SLOTS));
                skipped_slots.extend((first_slot.0..last_slot.0).map(Slot));
                last_slot
            }
        };
        // Without them, receipts have a checkpoint.
        let fetching = timeout(MAX_LAG, state.sources.fetch_execution_votes(slot));
        if let Ok(Ok(Some(certificate))) = fetching.await {
            api.publish_execution_certificate(certificate);
        }
    }
}
