//! The reasons why `/readyz` and `/livez` fail.

mod progress;
mod warnings;

use std::time::Duration;

use delmora_core::Retirement;

pub(crate) use self::progress::{NonVoters, get_network_slot};
use self::progress::{describe_progress, describe_unknown_set, get_stall};
pub(crate) use self::warnings::{describe_cold_store_failure, get_health, has_duplicate_key};
use crate::signing_status::describe_signing_state;
use crate::state::SharedState;

/// A disk counts as hung when an operation takes this long. It is below `HALT_THRESHOLD`, so that
/// the cause is reported before its effect.
const HUNG_DISK_THRESHOLD: Duration = Duration::from_secs(4);
/// A thread counts as stuck when one task takes this long.
const STUCK_THREAD_THRESHOLD: Duration = Duration::from_secs(30);

/// Returns every reason why the validator is not healthy, or `None`.
pub(crate) fn get_unready_reason(state: &SharedState) -> Option<String> {
    let stall = get_stall(state);
    let index = state.reader.get_index_statistics();
    let missing_count = index.missing_slot_count;
    let missing_block_count = state.reader.get_status().missing_slot_count;
    let report = &state.core.lock().report;
    let reasons = [
        describe_hung_disk(state),
        state
            .get_disk_failure()
            .map(|failure| format!("disk failing: {failure}")),
        (missing_count > 0).then(|| format!("restoring index: {missing_count} slots are missing")),
        // Replacing another disk now could destroy the last copies of these blocks.
        (missing_block_count > 0
            && report.is_restoration_urgent(state.get_committee().get_quorum()))
        .then(|| {
            format!(
                "restoring the archive: {missing_block_count} slots are missing, and {}",
                warnings::describe_holders(report)
            )
        }),
        describe_signing_state(report, &state.config_file),
        report
            .retirement
            .map(|retirement| describe_retirement(retirement).to_owned()),
        (report.retirement.is_none() && !state.get_committee().has_validator(state.own_index))
            .then(|| "joining: this validator is not in the configuration yet".to_owned()),
        describe_progress(&state.get_committee(), report, stall),
        describe_unknown_set(&state.get_committee(), report, stall),
    ];
    let reasons: Vec<_> = reasons.into_iter().flatten().collect();
    (!reasons.is_empty()).then(|| reasons.join("; "))
}

/// Returns which threads are stuck, or `None`.
pub(crate) fn get_liveness_failure(state: &SharedState) -> Option<String> {
    let mut stuck_threads = state.watchdog.list_stuck_threads(STUCK_THREAD_THRESHOLD);
    // The consensus thread waits while the WAL retries on a full disk, and a restart would not help.
    if state.wal_health.get_failure().is_some() {
        stuck_threads.retain(|(thread_name, _)| *thread_name != "consensus");
    }
    let reasons: Vec<_> = (stuck_threads.iter())
        .map(|(name, duration)| format!("thread {name} is stuck for {} s", duration.as_secs()))
        .collect();
    (!reasons.is_empty()).then(|| reasons.join("; "))
}

/// Returns whether a write fails, or votes wait for a hung WAL.
pub(crate) fn is_disk_failing(state: &SharedState) -> bool {
    state.get_disk_failure().is_some()
        || state.wal_health.get_operation_duration() > HUNG_DISK_THRESHOLD
}

/// Names the store whose operation neither succeeds nor fails.
pub(crate) fn describe_hung_disk(state: &SharedState) -> Option<String> {
    let waits = [
        ("WAL", state.wal_health.get_operation_duration()),
        ("archive", state.archive_health.get_operation_duration()),
        (
            "data directory",
            state.reader.get_status().oldest_disk_operation_age,
        ),
    ];
    let (store_name, duration) = waits
        .into_iter()
        .find(|(_, duration)| *duration > HUNG_DISK_THRESHOLD)?;
    state.get_disk_failure().is_none().then(|| {
        let seconds = duration.as_secs();
        format!("disk hung: {store_name}: a read, write or fsync has not returned for {seconds} s")
    })
}

pub(crate) fn describe_retirement(retirement: Retirement) -> &'static str {
    match retirement {
        Retirement::HandingOver => {
            "retiring: keep this validator running until a quorum of the new set stores the whole chain"
        }
        Retirement::Complete => {
            "retired: a quorum of the new set stores the whole chain, so this validator may be stopped"
        }
    }
}
