//! Records when a validator delivers each slot. A summary is about 400 bytes, whatever the load.

use std::time::Duration;

use anyhow::Result;
use bytes::BytesMut;
use delmora_types::api::BlockSummary;
use tokio::sync::watch;

use super::api::ValidatorApi;
use crate::clock::get_unix_time_ms;
use crate::history::{Finalization, Record, Recorder};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// The last slot that a validator delivered.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tip {
    pub slot: u64,
    /// The proposer's timestamp.
    pub timestamp_ms: u64,
}

/// Follows the slots after `tip`, across restarts of the validator, until it is cancelled.
pub(crate) async fn record_finalizations(
    api: ValidatorApi,
    tip: watch::Sender<Tip>,
    recorder: Recorder,
) {
    let (mut recorded_from_slot, mut ready_slot) = (None, None);
    loop {
        let from_slot = tip.borrow().slot.saturating_add(1);
        if recorded_from_slot.replace(from_slot) != Some(from_slot) {
            recorder.append_record(Record::StreamOpened {
                validator: api.validator,
                from_slot,
            });
        }
        // Faults break streams. The checker reports a validator that never delivers again (P4).
        let _ = follow_stream(&api, from_slot, &tip, &recorder).await;
        // After a lost disk, a validator is at the tip before it has restored its older blocks.
        if let Some(ready_slot) = ready_slot.filter(|&slot| slot > from_slot)
            && tip.borrow().slot < from_slot
        {
            tip.send_modify(|tip| tip.slot = ready_slot - 1);
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
        ready_slot = api
            .get_ready_status()
            .await
            .ok()
            .map(|status| status.finalized_slot.0);
    }
}

async fn follow_stream(
    api: &ValidatorApi,
    from_slot: u64,
    tip: &watch::Sender<Tip>,
    recorder: &Recorder,
) -> Result<()> {
    let mut response = api
        .open_stream(&format!("/v1/block-summaries?from={from_slot}"), "*/*")
        .await?;
    let mut buffer = BytesMut::new();
    while let Some(chunk) = response.chunk().await? {
        let time_ms = get_unix_time_ms();
        buffer.extend_from_slice(&chunk);
        while let Some(line_end) = buffer.iter().position(|&byte| byte == b'\n') {
            let summary: BlockSummary = serde_json::from_slice(&buffer.split_to(line_end + 1))?;
            let finalization = Finalization {
                slot: summary.slot.0,
                chain_hash: summary.chain_hash.into(),
                time_ms,
            };
            recorder.append_record(Record::Finalized {
                validator: api.validator,
                finalization,
            });
            tip.send_replace(Tip {
                slot: summary.slot.0,
                timestamp_ms: summary.timestamp_ms,
            });
        }
    }
    Ok(())
}
