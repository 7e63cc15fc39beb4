//! Withholds submitted transfers while the known configuration has protocol version 1. Its upgrade may
//! have set a shorter window, and a search with the default one would omit the latest uses of an id.

use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use crate::governance::POLL_INTERVAL;
use crate::submitter::Entry;
use crate::{Client, Error};

/// Transfers that are submitted within this time after a confirmation share it.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(10);

/// Asks every listed validator for the proof of an upgrade, until at least one answers.
/// `last_failure` receives the cause of each retry.
async fn confirm_window(client: &Client, last_failure: &mut String) -> Result<(), Error> {
    let update_configuration = |endpoint| client.pool.update_configuration(endpoint);
    loop {
        match client.pool.read_from_all(update_configuration).await {
            Err(Error::Unavailable {
                last_failure: cause,
            }) => *last_failure = cause,
            result => return result.map(drop),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Passes each entry of `receiver` to [`Client::route_entry`], or ends it with an error.
pub(crate) async fn run_window_checks(
    client: Client,
    submit_timeout: Duration,
    mut receiver: UnboundedReceiver<Entry>,
) {
    let mut confirmed_until = None;
    while let Some(entry) = receiver.recv().await {
        if confirmed_until < Some(entry.submitted_at) {
            let mut last_failure = "a request for configuration proofs is unanswered".into();
            let remaining_time = submit_timeout.saturating_sub(entry.submitted_at.elapsed());
            let result = timeout(remaining_time, confirm_window(&client, &mut last_failure)).await;
            let timeout_error = Error::Timeout {
                timeout: submit_timeout,
                last_failure,
            };
            if let Err(error) = result.unwrap_or(Err(timeout_error)) {
                entry.report_result(Err(error));
                continue;
            }
            confirmed_until = Some(Instant::now() + CONFIRMATION_INTERVAL);
        }
        client.route_entry(entry, client.get_configuration().get_parameters());
    }
}
