//! What the runtime's threads publish for each other, for the API and for the metrics.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use delmora_core::{Committee, Event, Footprint, Membership, Now, Replica, ReplyCredits, Report};
use delmora_storage::LedgerReader;
use delmora_types::{ChainLink, Genesis, ValidatorIndex};
use parking_lot::Mutex;
use strum::IntoEnumIterator;

use crate::clock::get_uptime;
use crate::disk_health::DiskHealth;
use crate::node_state::NodeState;

/// The seals that a response announces: 2 s of slots, which covers a small bank's gaps.
const SEAL_TIME_COUNT: usize = 8;

/// A longer gap between two snapshots is a pause of the process. The stall counts as its effect for
/// this long afterwards too.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(3);

/// When the core has run.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CoreActivity {
    last_run_at: Option<Instant>,
    resumed_at: Option<Instant>,
}

impl CoreActivity {
    pub fn record_run(&mut self, now: Instant) {
        let previous = self.last_run_at.replace(now);
        if previous.is_some_and(|time| now - time > PAUSE_THRESHOLD) {
            self.resumed_at = Some(now);
        }
    }

    /// Returns whether the core's view of the network may be from before a pause.
    pub fn has_paused(&self, now: Instant) -> bool {
        (self.last_run_at).is_some_and(|time| now - time > PAUSE_THRESHOLD)
            || (self.resumed_at).is_some_and(|time| now - time < PAUSE_THRESHOLD)
    }
}

/// A copy of the core's observable state, a few hundred milliseconds old at most.
#[derive(Clone, Debug, Default)]
pub(crate) struct CoreSnapshot {
    pub report: Report,
    pub footprint: Footprint,
    pub event_counts: Vec<(Event, u64)>,
    pub seal_times_ms: Vec<u64>,
    /// The core's clock minus the host's uptime. A step of the wall clock does not change it.
    uptime_offset_ms: i64,
}

impl CoreSnapshot {
    /// `now` is the time of the last input of `replica`.
    pub fn new(replica: &Replica, now: Now) -> Self {
        let report = replica.get_report();
        let clock_ms = now.wall_ms.saturating_add_signed(report.clock_offset_ms);
        Self {
            uptime_offset_ms: clock_ms.wrapping_sub(now.monotonic_ms) as i64,
            report,
            footprint: replica.get_footprint(),
            seal_times_ms: replica.iter_seal_times_ms().take(SEAL_TIME_COUNT).collect(),
            event_counts: Event::iter()
                .map(|event| (event, replica.get_event_count(event)))
                .collect(),
        }
    }

    /// Returns the core's clock at the present time.
    pub fn get_clock_ms(&self) -> u64 {
        (get_uptime().as_millis() as u64).saturating_add_signed(self.uptime_offset_ms)
    }
}

/// A validator's state. It dereferences to the part that an observer has too.
pub(crate) struct SharedState {
    pub node: Arc<NodeState>,
    pub own_index: ValidatorIndex,
    /// See [`crate::Config::config_file`].
    pub config_file: PathBuf,
    pub core: Mutex<CoreSnapshot>,
    pub core_activity: Mutex<CoreActivity>,
    /// See [`crate::witnesses::Witnesses::is_failing`].
    pub is_watermark_failing: OnceLock<Arc<AtomicBool>>,
    /// The peers whose consensus lane is up.
    pub connections: Mutex<BTreeSet<ValidatorIndex>>,
    pub membership: Mutex<Membership>,
    /// Set once the network has started.
    pub network: OnceLock<delmora_network::Handle>,
    pub reply_credits: ReplyCredits,
    pub wal_health: Arc<DiskHealth>,
    /// The time that the `in-batch` thread has worked.
    pub batch_lane_busy_time: Mutex<Duration>,
}

impl Deref for SharedState {
    type Target = NodeState;

    fn deref(&self) -> &NodeState {
        &self.node
    }
}

impl SharedState {
    pub fn new(
        genesis: Genesis,
        own_index: ValidatorIndex,
        config_file: PathBuf,
        reader: LedgerReader,
        link: ChainLink,
        membership: Membership,
    ) -> Self {
        let node = Arc::new(NodeState::new(genesis, reader, link));
        Self {
            own_index,
            config_file,
            core: Mutex::default(),
            core_activity: Mutex::default(),
            is_watermark_failing: OnceLock::new(),
            reply_credits: ReplyCredits::default(),
            connections: Mutex::default(),
            membership: Mutex::new(membership),
            network: OnceLock::new(),
            batch_lane_busy_time: Mutex::default(),
            wal_health: Arc::new(
                DiskHealth::new("WAL").with_timer(node.watchdog.register_thread("wal")),
            ),
            node,
        }
    }

    /// Returns the latest configuration that is known to be in force.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.membership.lock().get_current().clone()
    }

    /// Returns why the WAL or the archive cannot be written.
    pub fn get_disk_failure(&self) -> Option<String> {
        let wal_failure = self.wal_health.get_failure();
        (wal_failure.map(|error| format!("WAL: {error}"))).or_else(|| self.get_archive_failure())
    }

    /// Like [`NodeState::begin_shutdown`], also for the WAL.
    pub fn begin_shutdown(&self) {
        self.node.begin_shutdown();
        self.wal_health.cancel_retries();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB609.
    #[test]
    fn a_pause_counts_from_before_the_next_run_until_shortly_after_it() {
        let (start, mut activity) = (Instant::now(), CoreActivity::default());
        let verdicts = [0, 1, 21, 22, 23, 24].map(|seconds| {
            let now = start + Duration::from_secs(seconds);
            let has_paused = activity.has_paused(now);
            activity.record_run(now);
            has_paused
        });
        assert_eq!(verdicts, [false, false, true, true, true, false]);
    }
}
