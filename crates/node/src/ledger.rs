//! The ledger thread: executes certified blocks and publishes them (R1, R7).
//!
//! The archive's own thread fsyncs them in the background, and this one reports its progress.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use delmora_api::Api;
use delmora_core::{Input, StopReason};
use delmora_persistence::{Finalizer, LedgerProgress, LedgerTask, build_gap_report};
use delmora_storage::{Ledger, StorageError};
use delmora_types::clock::get_unix_time;

use crate::Error;
use crate::disk_health::Stopped;
use crate::inbox::{Command, Inbox};
use crate::node_state::{NodeState, Tip};
use crate::threads::Threads;

/// Without new blocks, the archive's progress is reported this often.
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A block is executed again this often while the index is being restored (R12).
const INDEX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Starts the thread. When the sender is dropped, it fsyncs the archive and exits.
pub(crate) fn start_ledger(
    threads: &mut Threads,
    ledger: Ledger,
    api: &Api,
    state: &Arc<NodeState>,
    inbox: &Inbox,
) -> Result<Sender<LedgerTask>, Error> {
    let (sender, receiver) = mpsc::channel();
    let mut worker = LedgerWorker {
        ledger,
        api: api.clone(),
        state: Arc::clone(state),
        inbox: inbox.clone(),
        finalizer: Finalizer::new(state.get_finalized_slot()),
    };
    threads.spawn_thread("ledger", move || {
        if worker.run_loop(&receiver).is_err() {
            tracing::warn!(
                "the archive is incomplete; the next start restores it from the WAL and peers"
            );
        }
    })?;
    Ok(sender)
}

struct LedgerWorker {
    ledger: Ledger,
    api: Api,
    state: Arc<NodeState>,
    inbox: Inbox,
    finalizer: Finalizer,
}

impl LedgerWorker {
    fn run_loop(&mut self, receiver: &Receiver<LedgerTask>) -> Result<(), Stopped> {
        let state = Arc::clone(&self.state);
        let health = &state.archive_health;
        loop {
            match receiver.recv_timeout(IDLE_REPORT_INTERVAL) {
                Ok(task) => self.finalizer.push_task(task),
                Err(RecvTimeoutError::Timeout) => self.publish_progress(),
                Err(RecvTimeoutError::Disconnected) => {
                    return health.retry_operation(|| self.ledger.sync_archive().map(drop));
                }
            }
            while self.finalizer.has_work() {
                let has_progressed = health.retry_operation(|| match self.run_step(receiver) {
                    Err(StorageError::IndexUnavailable) if !state.is_stopping() => Ok(false),
                    Err(StorageError::Diverged { slot }) if !state.is_stopping() => {
                        _ = state.stop_reason.set(StopReason::ConflictingChain(slot));
                        Ok(false)
                    }
                    result => result.map(|()| true),
                })?;
                if !has_progressed {
                    thread::sleep(INDEX_POLL_INTERVAL);
                }
            }
        }
    }

    fn run_step(&mut self, receiver: &Receiver<LedgerTask>) -> delmora_storage::Result<()> {
        receiver
            .try_iter()
            .for_each(|task| self.finalizer.push_task(task));
        let (started_at, last_slot) = (Instant::now(), self.state.reader.get_last_slot());
        let result = self.finalizer.run_step(&mut self.ledger);
        if self.state.reader.get_last_slot() > last_slot {
            self.state
                .metrics
                .observe_stage("execution", started_at.elapsed());
        }
        self.publish_progress();
        result
    }

    /// Passes the released blocks to the API, then reports them and the archive's progress to the core.
    fn publish_progress(&mut self) {
        let LedgerProgress { blocks, mut inputs } = self.finalizer.take_progress(&self.ledger);
        // The download of the skipped ids then starts before the repair thread's next report.
        if (inputs.iter()).any(|input| matches!(input, Input::StateInstalled(_))) {
            inputs.push(Input::GapsListed(build_gap_report(&self.state.reader)));
        }
        let _order = (!blocks.is_empty()).then(|| self.state.submission_order.lock());
        for finalized in blocks {
            let link = finalized.link;
            let timestamp = Duration::from_millis(finalized.block.get_header().timestamp_ms);
            let latency = get_unix_time().saturating_sub(timestamp);
            self.state
                .metrics
                .finality_seconds
                .observe(latency.as_secs_f64());
            // In this order, lookups reflect every block that the API has.
            *self.state.tip.lock() = Tip {
                link,
                published_at: Instant::now(),
            };
            self.api.publish_block(finalized);
        }
        if !inputs.is_empty() {
            self.inbox.send_command(Command::Handle {
                inputs,
                permits: Vec::new(),
            });
        }
    }
}
