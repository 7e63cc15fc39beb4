//! The reasons why `/readyz` and `/livez` fail.

mod progress;
mod warnings;

use std::time::{Duration, Instant};

use delmora_core::Retirement;

pub(crate) use self::progress::{NonVoters, get_network_slot};
use self::progress::{describe_progress, describe_unknown_set, get_stall};
pub(crate) use self::warnings::{
    describe_cold_store_failure, describe_unsupported_version, get_health, has_duplicate_key,
    list_storage_warnings,
};
use crate::node_state::NodeState;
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
    let missing_block_count = state.reader.get_status().missing_slot_count;
    // A full WAL stops the core too, but the other threads have run.
    let has_paused =
        state.core_activity.lock().has_paused(Instant::now()) && !is_disk_failing(state);
    let report = &state.core.lock().report;
    let reasons = [
        describe_hung_disk(state),
        state
            .get_disk_failure()
            .map(|failure| format!("disk failing: {failure}")),
        describe_index_gap(state),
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
        describe_progress(&state.get_committee(), report, stall, has_paused),
        describe_unknown_set(&state.get_committee(), report, stall),
    ];
    join_reasons(reasons.into_iter().flatten())
}

pub(crate) fn join_reasons(reasons: impl Iterator<Item = String>) -> Option<String> {
    reasons.reduce(|first, second| format!("{first}; {second}"))
}

pub(crate) fn describe_index_gap(state: &NodeState) -> Option<String> {
    let missing_count = state.reader.get_index_statistics().missing_slot_count;
    (missing_count > 0).then(|| format!("restoring index: {missing_count} slots are missing"))
}

/// Returns which threads are stuck, or `None`.
pub(crate) fn get_liveness_failure(state: &SharedState) -> Option<String> {
    // The consensus thread waits while the WAL retries on a full disk, and a restart would not help.
    describe_stuck_threads(state, state.wal_health.get_failure().map(|_| "consensus"))
}

/// Names the stuck threads other than `excluded_name`.
pub(crate) fn describe_stuck_threads(
    state: &NodeState,
    excluded_name: Option<&str>,
) -> Option<String> {
    let stuck_threads = state.watchdog.list_stuck_threads(STUCK_THREAD_THRESHOLD);
    let reasons = (stuck_threads.into_iter())
        .filter(|(name, _)| Some(*name) != excluded_name)
        .map(|(name, duration)| format!("thread {name} is stuck for {} s", duration.as_secs()));
    join_reasons(reasons)
}

/// Returns whether a write fails, or votes wait for a hung WAL.
pub(crate) fn is_disk_failing(state: &SharedState) -> bool {
    state.get_disk_failure().is_some()
        || state.wal_health.get_operation_duration() > HUNG_DISK_THRESHOLD
}

/// Names the store whose operation neither succeeds nor fails.
pub(crate) fn describe_hung_disk(state: &SharedState) -> Option<String> {
    describe_hung_store("WAL", state.wal_health.get_operation_duration())
        .or_else(|| describe_hung_ledger(state))
        .filter(|_| state.get_disk_failure().is_none())
}

/// Like [`describe_hung_disk`], without the WAL.
pub(crate) fn describe_hung_ledger(state: &NodeState) -> Option<String> {
    let operation_age = state.reader.get_status().oldest_disk_operation_age;
    describe_hung_store("archive", state.archive_health.get_operation_duration())
        .or_else(|| describe_hung_store("data directory", operation_age))
}

fn describe_hung_store(store_name: &str, duration: Duration) -> Option<String> {
    (duration > HUNG_DISK_THRESHOLD).then(|| {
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
