//! The state of the stored chain that the threads of a validator or an observer share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use delmora_core::StopReason;
use delmora_storage::LedgerReader;
use delmora_types::{ChainLink, Genesis, Slot};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::disk_health::DiskHealth;
use crate::recent_checkpoints::RecentCheckpoints;
use crate::recorded_metrics::Metrics;
use crate::watchdog::Watchdog;

/// The last block that was published to the API.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tip {
    pub link: ChainLink,
    /// The start of the process, until it publishes a block.
    pub published_at: Instant,
}

pub(crate) struct NodeState {
    pub genesis: Genesis,
    pub reader: LedgerReader,
    pub metrics: Metrics,
    pub tip: Mutex<Tip>,
    /// Held from a block's publication until the core's inbox has it, and for each submission. The core
    /// would otherwise take a block that preceded a submission for its decision.
    pub submission_order: Mutex<()>,
    pub checkpoint: Mutex<RecentCheckpoints>,
    pub stop_reason: SetOnce<StopReason>,
    pub archive_health: DiskHealth,
    pub watchdog: Watchdog,
    is_stopping: AtomicBool,
}

impl NodeState {
    pub fn new(genesis: Genesis, reader: LedgerReader, link: ChainLink) -> Self {
        let watchdog = Watchdog::default();
        Self {
            genesis,
            reader,
            metrics: Metrics::new(),
            tip: Mutex::new(Tip {
                link,
                published_at: Instant::now(),
            }),
            submission_order: Mutex::default(),
            checkpoint: Mutex::default(),
            stop_reason: SetOnce::new(),
            archive_health: DiskHealth::new("archive")
                .with_timer(watchdog.register_thread("ledger")),
            watchdog,
            is_stopping: AtomicBool::new(false),
        }
    }

    pub fn get_finalized_slot(&self) -> Slot {
        self.tip.lock().link.slot
    }

    /// Returns why the archive cannot be written.
    pub fn get_archive_failure(&self) -> Option<String> {
        let failure = (self.archive_health.get_failure()).or_else(|| self.reader.get_sync_error());
        failure.map(|error| format!("archive: {error}"))
    }

    /// Ends the waits for a failing disk and for the history budget.
    pub fn begin_shutdown(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.archive_health.cancel_retries();
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}
