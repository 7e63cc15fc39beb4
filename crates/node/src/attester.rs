//! The threads that check peers' assertions against the ledger (R9), one for each [`CheckScope`].

use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use delmora_core::{CheckScope, Input};
use delmora_persistence::find_check_scope;
use delmora_storage::LedgerReader;
use delmora_types::Assertion;

use crate::Error;
use crate::inbox::Inbox;
use crate::log_throttle::LogThrottle;
use crate::threads::Threads;

/// Starts the threads, and returns their senders by scope. Each exits when its sender is dropped.
pub(crate) fn start_attesters(
    threads: &mut Threads,
    reader: &LedgerReader,
    inbox: &Inbox,
) -> Result<Vec<Sender<Assertion>>, Error> {
    let start_thread = |scope| start_attester(threads, scope, reader.clone(), inbox.clone());
    CheckScope::ALL.into_iter().map(start_thread).collect()
}

fn start_attester(
    threads: &mut Threads,
    scope: CheckScope,
    reader: LedgerReader,
    inbox: Inbox,
) -> Result<Sender<Assertion>, Error> {
    let (sender, receiver) = mpsc::channel::<Assertion>();
    let name = match scope {
        CheckScope::LiveIndex => "attester",
        CheckScope::History => "attester-cold",
    };
    threads.spawn_thread(name, move || {
        let mut throttle = LogThrottle::default();
        for assertion in receiver {
            if scope == CheckScope::LiveIndex && find_check_scope(&reader, &assertion) != scope {
                inbox.send_input(Input::AssertionDeferred(assertion));
                continue;
            }
            let is_confirmed = reader.check_assertion(&assertion).unwrap_or_else(|error| {
                if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
                    tracing::warn!(%error, suppressed_count, "cannot check an assertion");
                }
                false
            });
            inbox.send_input(Input::AssertionChecked(
                scope,
                is_confirmed.then(|| assertion.compute_digest()),
            ));
        }
    })?;
    Ok(sender)
}
