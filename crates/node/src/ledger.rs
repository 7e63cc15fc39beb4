//! The ledger thread: executes certified blocks and publishes them (R1, R7).
//!
//! The archive's own thread fsyncs them in the background, and this one reports its progress.

use std::iter;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use delmora_api::Api;
use delmora_core::Input;
use delmora_storage::Ledger;
use delmora_types::clock::get_unix_time;
use delmora_types::{Block, CertifiedBlock, FinalizedBlock, Slot};

use crate::Error;
use crate::health::Stopped;
use crate::inbox::{Command, Inbox};
use crate::state::{SharedState, Tip};
use crate::threads::Threads;

/// Without new blocks, the archive's progress is reported this often.
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A group of blocks that shares one fsync is closed at this size.
const MAX_GROUP_BYTES: usize = 8 << 20;

/// Work for the ledger thread.
pub(crate) enum LedgerTask {
    /// The next block of the chain. The core delivers at most a window of unexecuted blocks.
    Finalize {
        block: CertifiedBlock,
        /// Whether the WAL holds the block.
        is_logged: bool,
    },
    /// An undecided block of the next slot.
    Speculate(Block),
}

/// Starts the thread. When the sender is dropped, it fsyncs the archive and exits.
pub(crate) fn start_ledger(
    threads: &mut Threads,
    ledger: Ledger,
    api: &Api,
    state: &Arc<SharedState>,
    inbox: &Inbox,
) -> Result<Sender<LedgerTask>, Error> {
    let (sender, receiver) = mpsc::channel();
    let mut worker = LedgerWorker {
        ledger,
        api: api.clone(),
        state: Arc::clone(state),
        inbox: inbox.clone(),
        archived_slot: state.get_finalized_slot(),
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
    state: Arc<SharedState>,
    inbox: Inbox,
    /// The last slot reported as [`Input::Archived`].
    archived_slot: Slot,
}

impl LedgerWorker {
    fn run_loop(&mut self, receiver: &Receiver<LedgerTask>) -> Result<(), Stopped> {
        loop {
            match receiver.recv_timeout(IDLE_REPORT_INTERVAL) {
                Ok(first) => self.process_group(iter::once(first).chain(receiver.try_iter()))?,
                Err(RecvTimeoutError::Timeout) => self.publish_blocks(Vec::new()),
                Err(RecvTimeoutError::Disconnected) => return self.sync_archive(),
            }
        }
    }

    fn process_group(&mut self, tasks: impl Iterator<Item = LedgerTask>) -> Result<(), Stopped> {
        // R1: a block that the WAL does not hold is withheld until the fsync, as are later ones.
        let (mut withheld, mut withheld_bytes) = (Vec::new(), 0);
        for task in tasks {
            let (block, is_logged) = match task {
                LedgerTask::Finalize { block, is_logged } => (block, is_logged),
                LedgerTask::Speculate(block) => {
                    if let Some(link) = self.ledger.speculate_block(&block) {
                        let block_hash = block.get_block_hash();
                        self.inbox
                            .send_input(Input::Speculated { block_hash, link });
                    }
                    continue;
                }
            };
            let finalized = self.execute_block(&block)?;
            if is_logged && withheld.is_empty() {
                self.publish_blocks(vec![finalized]);
                continue;
            }
            withheld_bytes += finalized.block.get_byte_size();
            withheld.push(finalized);
            if withheld_bytes >= MAX_GROUP_BYTES {
                break;
            }
        }
        if !withheld.is_empty() {
            self.sync_archive()?;
            self.publish_blocks(withheld);
        }
        Ok(())
    }

    fn execute_block(&mut self, block: &CertifiedBlock) -> Result<Arc<FinalizedBlock>, Stopped> {
        let (state, started_at) = (&self.state, Instant::now());
        let finalized = state
            .archive_health
            .retry_operation(|| self.ledger.append_block(block.clone()))?;
        state
            .metrics
            .observe_stage("execution", started_at.elapsed());
        Ok(finalized)
    }

    fn sync_archive(&mut self) -> Result<(), Stopped> {
        self.state
            .archive_health
            .retry_operation(|| self.ledger.sync_archive().map(drop))
    }

    /// Passes `blocks` to the API, then reports them and the archive's progress to the core.
    fn publish_blocks(&mut self, blocks: Vec<Arc<FinalizedBlock>>) {
        let mut inputs = Vec::new();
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
            inputs.push(Input::Executed(link));
        }
        let durable_slot = self.state.reader.get_durable_slot();
        if durable_slot > self.archived_slot {
            self.archived_slot = durable_slot;
            inputs.push(Input::Archived(durable_slot));
        }
        if !inputs.is_empty() {
            self.inbox.send_command(Command::Handle {
                inputs,
                permits: Vec::new(),
            });
        }
    }
}
