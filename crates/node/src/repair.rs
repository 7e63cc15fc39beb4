//! The repair thread: reports the stores' gaps to the core, and stores what it fetched for them (R12).
//!
//! It is separate from the ledger thread, which may be waiting for the index to be complete.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use delmora_core::{Input, Restoration, StopReason};
use delmora_persistence::{build_gap_report, store_restoration};
use delmora_storage::IoPriority;

use crate::Error;
use crate::inbox::Inbox;
use crate::log_throttle::LogThrottle;
use crate::state::SharedState;
use crate::threads::Threads;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// After a failure the core fetches the same slots again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Reports the current gaps and starts the thread, which exits when the sender is dropped.
pub(crate) fn start_repair(
    threads: &mut Threads,
    state: Arc<SharedState>,
    inbox: Inbox,
) -> Result<Sender<Restoration>, Error> {
    let ((sender, receiver), reader) = (mpsc::channel(), state.reader.clone());
    inbox.send_input(Input::GapsListed(build_gap_report(&reader)));
    threads.spawn_thread("repair", move || {
        let mut throttle = LogThrottle::default();
        loop {
            // A restoration or the archive's own adoption has met another chain.
            if let Some(slot) = reader.get_status().conflicting_slot {
                _ = state.stop_reason.set(StopReason::ConflictingChain(slot));
                return;
            }
            match receiver.recv_timeout(REPORT_INTERVAL) {
                Ok(restoration) => {
                    // Execution waits for an incomplete index, and for no old block.
                    let priority = match restoration {
                        Restoration::Blocks(_) => IoPriority::Background,
                        _ if reader.list_missing_ranges().is_empty() => IoPriority::Background,
                        _ => IoPriority::Foreground,
                    };
                    if let Err(error) = priority.run_task(|| store_restoration(&reader, &restoration)) {
                        if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
                            tracing::error!(%error, suppressed_count, "cannot store restored history");
                        }
                        thread::sleep(RETRY_DELAY);
                    }
                    inbox.send_input(Input::Restored(build_gap_report(&reader)));
                }
                Err(RecvTimeoutError::Timeout) => inbox.send_input(Input::GapsListed(build_gap_report(&reader))),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    })?;
    Ok(sender)
}
