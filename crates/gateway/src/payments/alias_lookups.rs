//! Looks up the aliases of the ids that are about to be used. Concurrent messages share one request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_client::{Client, Error};
use delmora_types::TransferKey;
use delmora_types::clock::get_unix_time_ms;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::ledger_view::ClaimOutcome;

/// How long a lookup collects keys. A payment without claims waits that long.
const COLLECTION_DELAY: Duration = Duration::from_millis(10);
/// One key whose receipt is unreadable holds or fails a whole lookup. So after this long a message asks by itself.
const SHARED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// It bounds the further work that an overload causes.
const MAX_SEPARATE_LOOKUP_COUNT: usize = 256;

/// The outcomes of the keys that are used.
type LookupResult = Result<Arc<HashMap<TransferKey, ClaimOutcome>>, Error>;
type SharedResult = Shared<BoxFuture<'static, LookupResult>>;
type Batch = (Vec<TransferKey>, SharedResult);

pub(crate) struct AliasLookups {
    /// The lookup that has not started. The reservations of its messages bound it.
    batch: Arc<Mutex<Option<Batch>>>,
    separate_lookups: Semaphore,
}

impl Default for AliasLookups {
    fn default() -> Self {
        Self {
            batch: Arc::default(),
            separate_lookups: Semaphore::new(MAX_SEPARATE_LOOKUP_COUNT),
        }
    }
}

/// Returns the first success. `separate` starts once `shared` has failed or is late.
async fn race_lookups(
    shared: SharedResult,
    separate: impl Future<Output = LookupResult>,
) -> LookupResult {
    if let Ok(Ok(outcomes)) = timeout(SHARED_LOOKUP_TIMEOUT, shared.clone()).await {
        return Ok(outcomes);
    }
    tokio::select! {
        Ok(outcomes) = shared => Ok(outcomes),
        result = separate => result,
    }
}

async fn look_up_keys(client: Client, keys: Vec<TransferKey>) -> LookupResult {
    let uses = client.confirm_markers(&keys).await?;
    let outcomes = keys.into_iter().zip(uses).filter_map(|(key, id_use)| {
        id_use.map(|(transfer, finality)| (key, ClaimOutcome::from_use(&transfer, finality.slot)))
    });
    Ok(Arc::new(outcomes.collect()))
}

fn share_task(task: JoinHandle<LookupResult>) -> SharedResult {
    (task.map(|result| result.unwrap_or(Err(Error::Closed))))
        .boxed()
        .shared()
}

impl AliasLookups {
    /// Returns the result of a lookup that includes `keys`, and starts after this call.
    pub(super) fn look_up_aliases(
        &self,
        client: &Client,
        keys: &[TransferKey],
    ) -> impl Future<Output = LookupResult> {
        race_lookups(self.queue_keys(client, keys), async {
            let _permit = self.separate_lookups.acquire().await;
            Box::pin(look_up_keys(client.clone(), keys.into())).await
        })
    }

    fn queue_keys(&self, client: &Client, keys: &[TransferKey]) -> SharedResult {
        let window_ms = client
            .get_configuration()
            .get_parameters()
            .get_deduplication_window_ms();
        let has_ended = |key: &TransferKey| {
            (key.get_deadline_ms(0, window_ms)).is_some_and(|end_ms| end_ms < get_unix_time_ms())
        };
        // Validators search their history for such a key, which other messages need not wait for.
        if keys.iter().any(has_ended) {
            return share_task(tokio::spawn(look_up_keys(client.clone(), keys.into())));
        }
        let start_batch = || {
            let (batch, client) = (self.batch.clone(), client.clone());
            let task = tokio::spawn(async move {
                sleep(COLLECTION_DELAY).await;
                let (keys, _) = batch.lock().take().expect("only this task takes its batch");
                look_up_keys(client, keys).await
            });
            (Vec::new(), share_task(task))
        };
        let mut batch = self.batch.lock();
        let (batch_keys, result) = batch.get_or_insert_with(start_batch);
        batch_keys.extend(keys);
        result.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    /// KB1081.
    #[tokio::test]
    async fn a_message_outlasts_a_shared_lookup_that_fails_or_hangs() {
        for shared in [ready(Err(Error::Closed)).boxed(), pending().boxed()] {
            assert!(
                race_lookups(shared.shared(), ready(Ok(Arc::default())))
                    .await
                    .is_ok()
            );
        }
        let shared = ready(Ok(Arc::default())).boxed().shared();
        assert!(
            race_lookups(shared, async { panic!("it has asked by itself") })
                .await
                .is_ok()
        );
    }
}
