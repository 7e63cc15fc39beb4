//! Disk failures and the reasons why `/readyz` and `/livez` fail.

mod warnings;

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use delmora_core::Report;
use delmora_types::clock::get_unix_time;
use delmora_types::{Configuration, Slot, ValidatorIndex};
use parking_lot::Mutex;

use self::warnings::Absentees;
pub(crate) use self::warnings::{describe_cold_store_failure, get_health, has_duplicate_key};
use crate::consensus::describe_retirement;
use crate::log_throttle::LogThrottle;
use crate::state::SharedState;
use crate::watchdog::TaskTimer;

const DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The chain counts as halted when a block is overdue by this much.
const HALT_THRESHOLD: Duration = Duration::from_secs(5);
/// A disk counts as hung when an operation takes this long. It is below [`HALT_THRESHOLD`], so that
/// the cause is reported before its effect.
const HUNG_DISK_THRESHOLD: Duration = Duration::from_secs(4);
/// A thread counts as stuck when one task takes this long.
const STUCK_THREAD_THRESHOLD: Duration = Duration::from_secs(30);

/// The current failure of one store, if any.
pub(crate) struct DiskHealth {
    store_name: &'static str,
    failure: Mutex<Option<String>>,
    is_cancelled: AtomicBool,
    operation_timer: Arc<TaskTimer>,
}

/// The validator began to stop while its disk was failing.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Stopped;

impl DiskHealth {
    pub fn new(store_name: &'static str) -> Self {
        Self {
            store_name,
            failure: Mutex::default(),
            is_cancelled: AtomicBool::new(false),
            operation_timer: Arc::default(),
        }
    }

    /// Makes each operation a task of `operation_timer`.
    pub fn with_timer(self, operation_timer: Arc<TaskTimer>) -> Self {
        Self {
            operation_timer,
            ..self
        }
    }

    pub fn get_failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// Makes every failure from now on final.
    pub fn cancel_retries(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Repeats `operation` until it succeeds, and reports the failure in the meantime.
    pub fn retry_operation<T, E: Display>(
        &self,
        mut operation: impl FnMut() -> Result<T, E>,
    ) -> Result<T, Stopped> {
        let (store, mut throttle) = (self.store_name, LogThrottle::default());
        loop {
            let _task = self.operation_timer.begin_task();
            let error = match operation() {
                Ok(value) => {
                    if self.failure.lock().take().is_some() {
                        tracing::info!(store, "disk operation succeeded again");
                    }
                    return Ok(value);
                }
                Err(error) => error,
            };
            if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
                tracing::error!(store, %error, suppressed_count, "disk operation failed; retrying");
            }
            *self.failure.lock() = Some(error.to_string());
            if self.is_cancelled.load(Ordering::Relaxed) {
                return Err(Stopped);
            }
            thread::sleep(DISK_RETRY_INTERVAL);
        }
    }
}

/// Returns the time since the last block, the start or the genesis time.
fn get_stall(state: &SharedState) -> Duration {
    let genesis_time = Duration::from_millis(state.genesis.get_parameters().genesis_time_ms);
    let chain_age = get_unix_time().saturating_sub(genesis_time);
    state.tip.lock().published_at.elapsed().min(chain_age)
}

/// Returns every reason why the validator is not healthy, or `None`.
pub(crate) fn get_unready_reason(state: &SharedState) -> Option<String> {
    let stall = get_stall(state);
    let index = state.reader.get_index_statistics();
    let missing_count = index.missing_slot_count;
    let report = &state.core.lock().report;
    let reasons = [
        describe_hung_disk(state),
        state
            .get_disk_failure()
            .map(|failure| format!("disk failing: {failure}")),
        has_duplicate_key(state)
            .then(|| "duplicate key: more than f peers see two processes with this key".to_owned()),
        (missing_count > 0).then(|| format!("restoring index: {missing_count} slots are missing")),
        // A rolling upgrade must wait here, or no validator could answer the search before a submission.
        index.is_rechecking_recent_history.then(|| {
            "rechecking id history: the last three windows of release 0.2.0 are not loaded again yet"
                .to_owned()
        }),
        describe_signing_floor(report),
        report
            .retirement
            .map(|retirement| describe_retirement(retirement).to_owned()),
        (report.retirement.is_none() && !state.get_committee().has_validator(state.own_index))
            .then(|| "joining: this validator is not in the configuration yet".to_owned()),
        describe_progress(&state.get_committee(), report, state.own_index, stall),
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

/// Names the store whose operation neither succeeds nor fails.
pub(crate) fn describe_hung_disk(state: &SharedState) -> Option<String> {
    let waits = [
        ("WAL", state.wal_health.operation_timer.get_duration()),
        (
            "archive",
            state.archive_health.operation_timer.get_duration(),
        ),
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

/// Returns the highest slot that `f + 1` validators report, so an honest one has finalized it.
pub(crate) fn get_network_slot(configuration: &Configuration, report: &Report) -> Slot {
    let mut slots: Vec<_> = report.peers.iter().map(|peer| peer.finalized).collect();
    slots.sort_unstable();
    slots
        .into_iter()
        .nth_back(configuration.get_max_faults())
        .unwrap_or_default()
}

fn describe_signing_floor(report: &Report) -> Option<String> {
    let Report {
        signing_floor,
        finalized,
        ..
    } = report;
    if report.is_awaiting_floor {
        return Some(
            "awaiting signing floor: state was lost, and too few intact peers have answered".into(),
        );
    }
    (finalized < signing_floor).then(|| {
        format!(
            "below signing floor: finalized_slot is {finalized}, signing_floor is {signing_floor}"
        )
    })
}

/// `stall` is the time since the last block.
/// Returns why the validator may not know the current validator set.
fn describe_unknown_set(
    configuration: &Configuration,
    report: &Report,
    stall: Duration,
) -> Option<String> {
    let responsive_count = report
        .peers
        .iter()
        .filter(|peer| peer.is_responsive)
        .count();
    let cause = match report.awaited_configuration {
        Some(number) => format!("no peer has proved trusted_configuration {number}"),
        None if stall > HALT_THRESHOLD
            && responsive_count <= 1
            && configuration.get_validator_count() > 1 =>
        {
            format!(
                "the other validators of configuration {} are unreachable",
                configuration.get_number()
            )
        }
        None => return None,
    };
    Some(format!(
        "{cause}; if the validator set has changed, list current validators in bootstrap_peers"
    ))
}

fn describe_progress(
    configuration: &Configuration,
    report: &Report,
    own_index: ValidatorIndex,
    stall: Duration,
) -> Option<String> {
    let parameters = configuration.get_parameters();
    let (finalized, network_slot) = (report.finalized, get_network_slot(configuration, report));
    if network_slot > finalized + parameters.window {
        return Some(format!(
            "behind: finalized_slot is {finalized}, peers are at slot {network_slot}"
        ));
    }
    (stall > HALT_THRESHOLD + Duration::from_millis(parameters.slot_interval_ms)).then(|| {
        let absentees = Absentees::from_report(configuration, report, own_index);
        let (validator_count, quorum) = (configuration.get_validator_count(), configuration.get_quorum());
        let summary = format!(
            "halted: no block after slot {finalized} for {} s; {} of {validator_count} validators respond and can sign, the quorum is {quorum}",
            stall.as_secs(),
            validator_count - absentees.get_count(),
        );
        (absentees.iter_descriptions()).fold(summary, |text, description| format!("{text}; {description}"))
    })
}

#[cfg(test)]
mod tests {
    use delmora_core::PeerReport;
    use delmora_types::Parameters;
    use delmora_types::dealer::deal_network;

    use super::*;

    fn describe_peers(peer_slots: [u64; 4]) -> Option<String> {
        let genesis = deal_network(1, Parameters::new(0), &[("region", "host:1"); 4], 2)
            .unwrap()
            .genesis;
        let peers = peer_slots.map(|slot| PeerReport {
            finalized: Slot(slot),
            ..PeerReport::default()
        });
        let report = Report {
            finalized: Slot(10),
            peers: peers.into(),
            ..Report::default()
        };
        describe_progress(&genesis, &report, ValidatorIndex(0), Duration::ZERO)
    }

    #[test]
    fn a_halt_counts_only_the_validators_that_can_sign() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1"); 7], 2).unwrap();
        let build_peer = |index| PeerReport {
            validator: ValidatorIndex(index),
            is_responsive: index != 5,
            cannot_sign: index == 4,
            ..PeerReport::default()
        };
        let report = Report {
            peers: (0..7).map(build_peer).collect(),
            ..Report::default()
        };
        let reason = describe_progress(
            &network.genesis,
            &report,
            ValidatorIndex(0),
            Duration::from_secs(9),
        );
        assert_eq!(
            reason.unwrap(),
            "halted: no block after slot 0 for 9 s; 4 of 7 validators respond and can sign, the quorum is 5; \
             not responding: validator 5; unable to sign: validators 0, 4"
        );
    }

    #[test]
    fn only_more_than_f_peers_make_validator_behind() {
        assert_eq!(describe_peers([10, 10, 74, u64::MAX]), None);
        let reason = describe_peers([10, 10, 75, u64::MAX]).unwrap();
        assert_eq!(reason, "behind: finalized_slot is 10, peers are at slot 75");
    }
}
