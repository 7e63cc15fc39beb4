//! What the runtime's threads publish for each other, for the API and for the metrics.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use delmora_core::{
    Committee, Event, Footprint, Membership, Replica, ReplyCredits, Report, StopReason,
};
use delmora_storage::LedgerReader;
use delmora_types::{ChainLink, Genesis, Slot, ValidatorIndex};
use parking_lot::Mutex;
use strum::IntoEnumIterator;
use tokio::sync::SetOnce;

use crate::disk_health::DiskHealth;
use crate::recent_checkpoints::RecentCheckpoints;
use crate::recorded_metrics::Metrics;
use crate::watchdog::Watchdog;

/// The seals that a response announces: 2 s of slots, which covers a small bank's gaps.
const SEAL_TIME_COUNT: usize = 8;

/// A copy of the core's observable state, a few hundred milliseconds old at most.
#[derive(Clone, Debug, Default)]
pub(crate) struct CoreSnapshot {
    pub report: Report,
    pub footprint: Footprint,
    pub event_counts: Vec<(Event, u64)>,
    pub seal_times_ms: Vec<u64>,
}

impl CoreSnapshot {
    pub fn new(replica: &Replica) -> Self {
        Self {
            report: replica.get_report(),
            footprint: replica.get_footprint(),
            seal_times_ms: replica.iter_seal_times_ms().take(SEAL_TIME_COUNT).collect(),
            event_counts: Event::iter()
                .map(|event| (event, replica.get_event_count(event)))
                .collect(),
        }
    }
}

/// The last block that was published to the API.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tip {
    pub link: ChainLink,
    /// The start of the process, until it publishes a block.
    pub published_at: Instant,
}

pub(crate) struct SharedState {
    pub genesis: Genesis,
    pub own_index: ValidatorIndex,
    /// See [`crate::Config::config_file`].
    pub config_file: PathBuf,
    pub reader: LedgerReader,
    pub metrics: Metrics,
    pub core: Mutex<CoreSnapshot>,
    pub tip: Mutex<Tip>,
    /// Held from a block's publication until the core's inbox has it, and for each submission. The core
    /// would otherwise take a block that preceded a submission for its decision.
    pub submission_order: Mutex<()>,
    pub checkpoint: Mutex<RecentCheckpoints>,
    /// The peers whose consensus lane is up.
    pub connections: Mutex<BTreeSet<ValidatorIndex>>,
    pub membership: Mutex<Membership>,
    pub stop_reason: SetOnce<StopReason>,
    /// Set once the network has started.
    pub network: OnceLock<delmora_network::Handle>,
    pub reply_credits: ReplyCredits,
    pub wal_health: Arc<DiskHealth>,
    pub archive_health: DiskHealth,
    pub watchdog: Watchdog,
    is_stopping: AtomicBool,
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
        let watchdog = Watchdog::default();
        Self {
            own_index,
            config_file,
            reader,
            metrics: Metrics::new(),
            core: Mutex::default(),
            tip: Mutex::new(Tip {
                link,
                published_at: Instant::now(),
            }),
            submission_order: Mutex::default(),
            checkpoint: Mutex::default(),
            reply_credits: ReplyCredits::default(),
            connections: Mutex::default(),
            membership: Mutex::new(membership),
            stop_reason: SetOnce::new(),
            network: OnceLock::new(),
            wal_health: Arc::new(
                DiskHealth::new("WAL").with_timer(watchdog.register_thread("wal")),
            ),
            archive_health: DiskHealth::new("archive")
                .with_timer(watchdog.register_thread("ledger")),
            watchdog,
            is_stopping: AtomicBool::new(false),
            genesis,
        }
    }

    /// Returns the latest configuration that is known to be in force.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.membership.lock().get_current().clone()
    }

    pub fn get_finalized_slot(&self) -> Slot {
        self.tip.lock().link.slot
    }

    /// Returns why the WAL or the archive cannot be written.
    pub fn get_disk_failure(&self) -> Option<String> {
        let wal_failure = self
            .wal_health
            .get_failure()
            .map(|error| format!("WAL: {error}"));
        let archive_failure = self
            .archive_health
            .get_failure()
            .or_else(|| self.reader.get_sync_error());
        wal_failure.or(archive_failure.map(|error| format!("archive: {error}")))
    }

    /// Ends the waits for a failing disk and for the history budget.
    pub fn begin_shutdown(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.wal_health.cancel_retries();
        self.archive_health.cancel_retries();
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}
