//! The receipts of finalized transfers (R7).

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use delmora_types::{
    FinalizedBlock, Outcome, ReceiptBuilder, ReceiptPaths, Slot, Transfer, TransferKey,
};
use tokio::time::timeout;

use super::answer::Answer;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;
use crate::state::State;

/// The indices of the answers that have each key.
type AnswerIndices = HashMap<TransferKey, Vec<usize>>;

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
    let mut unread = AnswerIndices::new();
    for &index in indices {
        let answer = &answers[index];
        if answer.result.slot == Some(slot)
            && answer.paths.is_none()
            && let Some(key) = answer.get_key()
        {
            unread.entry(key).or_default().push(index);
        }
    }
    let mut byte_count = 0;
    if !unread.is_empty() {
        let job = move |finalized: std::sync::Arc<_>| build_paths(&finalized, unread);
        let (found, _) = state.chain.process_block(caller, slot, class, job).await?;
        for (indices, paths, transfer) in found? {
            for index in indices {
                byte_count += transfer.as_bytes().len();
                answers[index].paths = paths.clone();
                answers[index].result.transfer = Some(transfer.clone());
            }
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

/// An applied transfer with its paths, and the indices of the answers that need them.
type FoundTransfer = (Vec<usize>, Option<ReceiptPaths>, Transfer);

fn build_paths(
    finalized: &FinalizedBlock,
    mut unread: AnswerIndices,
) -> Result<Vec<FoundTransfer>, ApiError> {
    let builder = ReceiptBuilder::new(finalized);
    let mut found = Vec::with_capacity(unread.len());
    for (block_index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
        if outcome == Outcome::Applied
            && let Some(indices) = unread.remove(&transfer.get_key())
        {
            found.push((
                indices,
                builder.build_paths(block_index),
                transfer.to_transfer(),
            ));
            if unread.is_empty() {
                return Ok(found);
            }
        }
    }
    let slot = finalized.link.slot;
    Err(ApiError::storage_failure(
        &format!("build a receipt from slot {slot}"),
        "the index names a transfer that the block does not apply",
    ))
}
