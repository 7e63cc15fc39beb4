//! Looks up the aliases of the ids that are about to be used. Concurrent messages share one request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_client::{Client, Error};
use delmora_types::TransferKey;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::ledger_view::ClaimOutcome;

/// How long a lookup collects keys. The claims that run beside it take a slot.
const COLLECTION_DELAY: Duration = Duration::from_millis(20);
/// After this long the answer of one validator suffices, so that a frozen one delays no payment by its timeout.
const FURTHER_ANSWERS_TIMEOUT: Duration = Duration::from_millis(250);

/// The outcomes of the keys that are used.
type LookupResult = Result<Arc<HashMap<TransferKey, ClaimOutcome>>, Error>;
type Batch = (Vec<TransferKey>, Shared<BoxFuture<'static, LookupResult>>);

/// The lookup that has not started. The reservations of its messages bound it.
#[derive(Default)]
pub(crate) struct AliasLookups(Arc<Mutex<Option<Batch>>>);

async fn look_up_keys(client: Client, keys: Vec<TransferKey>) -> LookupResult {
    let ask_one_validator = async {
        sleep(FURTHER_ANSWERS_TIMEOUT).await;
        client.find_hinted_markers(&keys).await
    };
    let uses = tokio::select! {
        biased;
        uses = client.look_up_markers(&keys) => uses?,
        uses = ask_one_validator => uses?,
    };
    let outcomes = keys.into_iter().zip(uses).filter_map(|(key, id_use)| {
        id_use.map(|(transfer, finality)| (key, ClaimOutcome::from_use(&transfer, finality.slot)))
    });
    Ok(Arc::new(outcomes.collect()))
}

impl AliasLookups {
    /// Returns the result of a lookup that includes `keys`, and starts after this call.
    pub(super) fn queue_keys(
        &self,
        client: &Client,
        keys: &[TransferKey],
    ) -> impl Future<Output = LookupResult> + use<> {
        let start_batch = || {
            let (batch, client) = (self.0.clone(), client.clone());
            let task = tokio::spawn(async move {
                sleep(COLLECTION_DELAY).await;
                let (keys, _) = batch.lock().take().expect("only this task takes its batch");
                look_up_keys(client, keys).await
            });
            let result = task.map(|result| result.unwrap_or(Err(Error::Closed)));
            (Vec::new(), result.boxed().shared())
        };
        let mut batch = self.0.lock();
        let (batch_keys, result) = batch.get_or_insert_with(start_batch);
        batch_keys.extend(keys);
        result.clone()
    }
}
