//! The thread that checks peers' assertions against the ledger (R9). It may wait for the cold store.

use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use delmora_core::Input;
use delmora_storage::LedgerReader;
use delmora_types::Assertion;

use crate::Error;
use crate::inbox::Inbox;
use crate::log_throttle::LogThrottle;
use crate::threads::Threads;

/// Starts the thread, which exits when the sender is dropped.
pub(crate) fn start_attester(
    threads: &mut Threads,
    reader: LedgerReader,
    inbox: Inbox,
) -> Result<Sender<Assertion>, Error> {
    let (sender, receiver) = mpsc::channel::<Assertion>();
    threads.spawn_thread("attester", move || {
        let mut throttle = LogThrottle::default();
        for assertion in receiver {
            let is_confirmed = reader.check_assertion(&assertion).unwrap_or_else(|error| {
                if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
                    tracing::warn!(%error, suppressed_count, "cannot check an assertion");
                }
                false
            });
            inbox.send_input(Input::AssertionChecked(
                is_confirmed.then(|| assertion.compute_digest()),
            ));
        }
    })?;
    Ok(sender)
}
