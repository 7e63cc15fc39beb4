//! Submits any number of signed transfers through the client's bounded queue.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use delmora_client::Error;
use delmora_types::{MemberId, Transfer};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, sleep_until};

use crate::connection::Session;
use crate::results::Answer;
use crate::signing::SecretKeys;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the answer for each of `transfers`. It migrates each debtor with a key in `secret_keys` that
/// needs it, and fails once `timeout` has passed without any answer.
pub async fn submit_transfers(
    session: Session,
    transfers: Vec<Transfer>,
    secret_keys: SecretKeys,
    timeout: Duration,
) -> Result<Vec<Answer>, Error> {
    let mut answers = vec![None; transfers.len()];
    let mut unsent_indexes = VecDeque::from_iter(0..transfers.len());
    let (mut open_count, mut answered_at) = (transfers.len(), None::<Instant>);
    // Each migration's result, and when it ended.
    let mut migrations = BTreeMap::<MemberId, (Result<(), Error>, Instant)>::new();
    let (sender, mut receiver) = unbounded_channel();
    while open_count > 0 {
        let reserve_bytes = async {
            let byte_count = transfers[*unsent_indexes.front()?]
                .as_ref()
                .get_charged_size();
            let permit = (session.pending_bytes.clone()).acquire_many_owned(byte_count as u32);
            permit.await.ok()
        };
        let (index, sent_at, result) = tokio::select! {
            biased;
            Some(resolved) = receiver.recv() => resolved,
            Some(permit) = reserve_bytes => {
                let index = unsent_indexes.pop_front().expect("the permit is for the first index");
                let (sender, sent_at) = (sender.clone(), Instant::now());
                session.client.submit_with_callback(transfers[index].clone(), move |result| {
                    drop((permit, sender.send((index, sent_at, result))));
                });
                continue;
            }
        };
        let answer = match result {
            Ok(resolution) => Answer::from_resolution(&transfers[index], resolution),
            // Its request may have waited behind the others on a slow link.
            Err(Error::Timeout { .. })
                if answered_at.is_some_and(|time| time.elapsed() < timeout) =>
            {
                unsent_indexes.push_front(index);
                continue;
            }
            Err(error @ Error::Unmigrated { member, .. }) if secret_keys.contains_key(&member) => {
                if let Entry::Vacant(entry) = migrations.entry(member) {
                    let result = session
                        .client
                        .migrate_member(member, &secret_keys[&member])
                        .await;
                    entry.insert((result, Instant::now()));
                    answered_at = Some(Instant::now());
                }
                match &migrations[&member] {
                    // A validator that lags may not have executed the migration yet.
                    (Ok(()), ended_at) if ended_at.elapsed() < timeout => {
                        sleep_until(sent_at + RETRY_INTERVAL).await;
                        unsent_indexes.push_front(index);
                        continue;
                    }
                    (Ok(()), _) => error.into(),
                    (Err(failure), _) => convert_open_error(failure.clone())?,
                }
            }
            Err(error) => convert_open_error(error)?,
        };
        answers[index] = Some(answer);
        (open_count, answered_at) = (open_count - 1, Some(Instant::now()));
    }
    Ok(answers.into_iter().flatten().collect())
}

/// Returns the open status of one transfer, or `error` if it ends the whole call.
pub fn convert_open_error(error: Error) -> Result<Answer, Error> {
    match error {
        Error::Indeterminate { .. }
        | Error::Rejected { .. }
        | Error::OverQuota { .. }
        | Error::Unmigrated { .. } => Ok(error.into()),
        _ => Err(error),
    }
}
