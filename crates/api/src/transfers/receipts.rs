//! The receipts of finalized transfers (R7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::{ReceiptPaths, Slot};
use tokio::time::timeout;

use super::answer::Answer;
use super::path_search::PathSearch;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;
use crate::state::State;

/// How long a request waits for the blocks and proofs of its receipts.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

/// Waits until the slot of every answer is published (P3), then attaches the receipts unless `class`
/// is `None`. Each block is read at most once. An answer whose block or proof is unavailable becomes
/// retryable without affecting the others, and one such error is returned.
pub(super) async fn attach_receipts(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    class: Option<WorkClass>,
) -> Result<(), ApiError> {
    let mut groups = BTreeMap::<Slot, Vec<usize>>::new();
    for (index, answer) in answers.iter().enumerate() {
        let repeat_slot = answer.repeat.as_ref().map(|repeat| repeat.0);
        let other_slot = repeat_slot.filter(|_| repeat_slot != answer.result.slot);
        for slot in answer.result.slot.into_iter().chain(other_slot) {
            groups.entry(slot).or_default().push(index);
        }
    }
    let mut failures = Vec::new();
    let attach_all = async {
        // Newest first: those blocks are in memory, and the oldest may wait for the cold store.
        while let Some(group) = groups.last_entry() {
            state.chain.wait_for_slot(*group.key()).await;
            if let Some(class) = class
                && let Err(error) =
                    attach_slot_receipts(state, caller, answers, class, *group.key(), group.get())
                        .await
            {
                failures.push((error, group.get().clone()));
            }
            group.remove();
        }
    };
    if timeout(RECEIPT_TIMEOUT, attach_all).await.is_err() {
        let detail =
            format!("a receipt's block or proof was not available within {RECEIPT_TIMEOUT:?}");
        let indices = groups.into_values().flatten().collect();
        failures.push((ApiError::service_unavailable(detail), indices));
    }
    for (error, indices) in &failures {
        indices
            .iter()
            .for_each(|index| answers[*index].set_retryable(error));
    }
    failures.pop().map_or(Ok(()), |(error, _)| Err(error))
}

async fn attach_slot_receipts(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    class: WorkClass,
    slot: Slot,
    indices: &[usize],
) -> Result<(), ApiError> {
    let mut unread = Vec::new();
    for &index in indices {
        let answer = &answers[index];
        if answer.result.slot == Some(slot)
            && answer.paths.is_none()
            && let Some(key) = answer.get_key()
        {
            unread.push((key, index));
        }
    }
    let mut byte_count = 0;
    if !unread.is_empty() {
        let keys = unread.iter().map(|(key, _)| *key);
        let search = state.chain.path_searches.join_search(slot, keys);
        run_search(state, caller, class, slot, &search).await?;
        let found = search.found.wait().await;
        for (key, index) in unread {
            let (paths, transfer) = found.get(&key).cloned().ok_or_else(|| {
                ApiError::storage_failure(
                    &format!("build a receipt from slot {slot}"),
                    "the index names a transfer that the block does not apply",
                )
            })?;
            byte_count += transfer.as_bytes().len();
            answers[index].paths = Some(paths);
            answers[index].result.transfer = Some(transfer);
        }
    }
    let proof = load_slot_proof(state, caller, slot).await?;
    byte_count += proof.byte_size;
    caller
        .reservation
        .add_bytes(byte_count, Priority::Completion)?;
    let build_receipt = |paths: ReceiptPaths| paths.into_receipt(proof.value.clone());
    for &index in indices {
        let Answer {
            result,
            paths,
            repeat,
            ..
        } = &mut answers[index];
        if result.slot == Some(slot) {
            result.receipt = paths.take().map(build_receipt);
        }
        if let Some(repeat) = repeat.take_if(|repeat| repeat.0 == slot) {
            result.repeat_receipt = Some(Box::new(build_receipt(repeat.1)));
        }
    }
    Ok(())
}

/// Requests race to run `search`, so that none waits in the queues of another client.
async fn run_search(
    state: &State,
    caller: &Caller,
    class: WorkClass,
    slot: Slot,
    search: &Arc<PathSearch>,
) -> Result<(), ApiError> {
    let job_search = search.clone();
    let job = move |finalized: Arc<_>| job_search.search_block(&finalized);
    tokio::select! {
        biased;
        _ = search.found.wait() => Ok(()),
        result = state.chain.process_block(caller, slot, class, job) => result.map(drop),
    }
}
