//! The repair thread: reports the stores' gaps to the core, and stores what it fetched for them (R12).
//!
//! It is separate from the ledger thread, which may be waiting for the index to be complete.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use delmora_core::{Input, Restoration, StopReason};
use delmora_persistence::{build_gap_report, store_restoration};
use delmora_storage::{IoPriority, LedgerReader};

use crate::Error;
use crate::inbox::Inbox;
use crate::log_throttle::LogThrottle;
use crate::node_state::NodeState;
use crate::threads::Threads;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const INCOMPLETE_INDEX_REPORT_INTERVAL: Duration = Duration::from_millis(25);
/// After a failure the core fetches the same slots again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Reports the current gaps and starts the thread, which exits when the sender is dropped.
pub(crate) fn start_repair(
    threads: &mut Threads,
    state: Arc<NodeState>,
    inbox: Inbox,
) -> Result<Sender<Restoration>, Error> {
    let ((sender, receiver), reader) = (mpsc::channel(), state.reader.clone());
    inbox.send_input(Input::GapsListed(build_gap_report(&reader)));
    let loader = start_loader(threads, reader.clone())?;
    threads.spawn_thread("repair", move || {
        let mut throttle = LogThrottle::default();
        loop {
            // A restoration or the archive's own adoption has met another chain.
            if let Some(slot) = reader.get_status().conflicting_slot {
                _ = state.stop_reason.set(StopReason::ConflictingChain(slot));
                return;
            }
            let timeout = match reader.list_missing_ranges().is_empty() {
                true => REPORT_INTERVAL,
                false => INCOMPLETE_INDEX_REPORT_INTERVAL,
            };
            match receiver.recv_timeout(timeout) {
                Ok(restoration) => {
                    let priority = match restoration {
                        Restoration::Blocks(_) => IoPriority::Background,
                        _ => select_index_priority(&reader),
                    };
                    let result = priority.run_task(|| store_restoration(&reader, &restoration));
                    pause_after_error(result, &mut throttle);
                    if matches!(restoration, Restoration::PermanentRecords { .. }) {
                        // A full channel holds a wake-up already.
                        let _ = loader.try_send(());
                    }
                    inbox.send_input(Input::Restored(build_gap_report(&reader)));
                }
                Err(RecvTimeoutError::Timeout) => {
                    inbox.send_input(Input::GapsListed(build_gap_report(&reader)))
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    })?;
    Ok(sender)
}

/// Starts the thread that loads restored permanent records into the index, while the next are stored.
fn start_loader(threads: &mut Threads, reader: LedgerReader) -> Result<SyncSender<()>, Error> {
    let (sender, wake_ups) = mpsc::sync_channel(1);
    threads.spawn_thread("repair-index", move || {
        let mut throttle = LogThrottle::default();
        for () in wake_ups {
            let result = select_index_priority(&reader).run_task(|| reader.load_logged_entries());
            pause_after_error(result, &mut throttle);
        }
    })?;
    Ok(sender)
}

/// Execution waits for an incomplete index.
fn select_index_priority(reader: &LedgerReader) -> IoPriority {
    match reader.list_missing_ranges().is_empty() {
        true => IoPriority::Background,
        false => IoPriority::Foreground,
    }
}

fn pause_after_error(result: delmora_storage::Result<()>, throttle: &mut LogThrottle) {
    if let Err(error) = result {
        if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
            tracing::error!(%error, suppressed_count, "cannot store restored history");
        }
        thread::sleep(RETRY_DELAY);
    }
}
