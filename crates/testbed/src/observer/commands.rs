//! `delmora testbed observe` and `delmora testbed audit`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::sync::watch;

use super::api::ValidatorApi;
use super::audit::{Auditor, iter_segments};
use super::finalizations::{Tip, record_finalizations};
use super::metrics::record_metrics;
use crate::clock::get_unix_time_ms;
use crate::deployment::Deployment;
use crate::history::Recorder;
use crate::{Shard, StopSignal};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Records the finalizations and metrics of `validator`, from its current slot on, until `stop` or
/// for `duration`. It waits for a validator that is down or not ready.
pub async fn run_observer(
    deployment: &Deployment,
    validator: usize,
    duration: Option<Duration>,
    record_file: &Path,
    stop: StopSignal,
) -> Result<()> {
    let api = ValidatorApi::create_clients(deployment, [validator])?.remove(0);
    let recorder = Recorder::create_file(record_file, &deployment.summarize_network())?;
    let follow_chain = async {
        let current_slot = loop {
            match api.get_ready_status().await {
                Ok(status) => break status.finalized_slot.0,
                Err(_) => tokio::time::sleep(READY_POLL_INTERVAL).await,
            }
        };
        record_finalizations(
            api.clone(),
            watch::Sender::new(Tip {
                slot: current_slot.saturating_sub(1),
                timestamp_ms: 0,
            }),
            recorder.clone(),
        )
        .await;
    };
    tokio::select! {
        () = follow_chain => {}
        () = record_metrics(api.clone(), get_unix_time_ms()..u64::MAX, recorder.clone()) => {}
        () = tokio::time::sleep(duration.unwrap_or(Duration::MAX)) => {}
        () = stop.wait_for_signal() => {}
    }
    recorder.finish_file()
}

/// Records the shard's part of the blocks of `validator`, from `from_slot` to its finalized slot.
pub async fn run_audit(
    deployment: &Deployment,
    validator: usize,
    from_slot: u64,
    shard: Shard,
    record_file: &Path,
    stop: StopSignal,
) -> Result<()> {
    let api = ValidatorApi::create_clients(deployment, [validator])?.remove(0);
    let slots = from_slot.max(1)..=api.get_ready_status().await?.finalized_slot.0;
    let recorder = Recorder::create_file(record_file, &deployment.summarize_network())?;
    let auditor = Auditor::new(&deployment.genesis);
    let audit_shard = async {
        for (_, segment) in iter_segments(slots).filter(|(number, _)| shard.contains_item(*number))
        {
            auditor.audit_segment(&api, segment, &recorder).await?;
        }
        Ok(())
    };
    let result = stop.run_cancellable(audit_shard).await;
    recorder.finish_file()?;
    ensure!(result?.is_some(), "interrupted by a signal");
    Ok(())
}
