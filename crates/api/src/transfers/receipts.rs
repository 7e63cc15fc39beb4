//! The receipts of finalized transfers (R7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::TransferStatus;
use delmora_types::{
    FinalizedBlock, Receipt, ReceiptBuilder, ReceiptPaths, Slot, TransferKey, TransferRef,
};
use tokio::time::{Instant, timeout, timeout_at};

use super::answer::{ANSWER_BYTES, Answer, PATH_BYTES};
use super::path_search::PathSearch;
use crate::backend::ReceiptSource;
use crate::chain::describe_read_failure;
use crate::error::{ApiError, log_storage_failure};
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;
use crate::state::State;

/// How long a request waits for the blocks and proofs of its receipts. A lookup has no partial
/// result, so it waits this long for each block.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time a request caches the paths that it reads, because its client may time out.
const PATH_CACHING_DELAY: Duration = Duration::from_millis(500);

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
    let started_at = Instant::now();
    let mut deadline = started_at + RECEIPT_TIMEOUT;
    // Newest first: those blocks are in memory, and the oldest may wait for the cold store.
    while let Some((slot, mut indices)) = groups.pop_last() {
        let attaching = async {
            state.chain.wait_for_slot(slot).await;
            match class {
                Some(class) => {
                    attach_slot_receipts(state, caller, answers, class, slot, &indices, started_at)
                        .await
                }
                None => Ok(()),
            }
        };
        match timeout_at(deadline, attaching).await {
            Ok(Ok(())) if matches!(class, Some(WorkClass::Receipt)) => {
                deadline = Instant::now() + RECEIPT_TIMEOUT
            }
            Ok(Ok(())) => {}
            Ok(Err(error)) => {
                // At once, because their receipts may be uncharged.
                (indices.iter()).for_each(|index| answers[*index].result.receipt = None);
                failures.push((error, indices));
            }
            Err(_) => {
                let detail = format!(
                    "a receipt's block or proof was not available within {RECEIPT_TIMEOUT:?}"
                );
                indices.extend(groups.into_values().flatten());
                failures.push((ApiError::service_unavailable(detail), indices));
                break;
            }
        }
    }
    for (error, indices) in &failures {
        indices
            .iter()
            .for_each(|index| answers[*index].set_retryable(error));
    }
    failures.pop().map_or(Ok(()), |(error, _)| Err(error))
}

/// Attaches a `repeat_receipt` to the answer of each of `repeats` that a recent block through
/// `tip_slot` has skipped. An answer whose block or proof is unavailable gets none.
pub(super) async fn attach_repeat_receipts(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    repeats: &[(usize, TransferRef<'_>)],
    tip_slot: Slot,
) {
    let attach_all = async {
        (caller.reservation).add_bytes(repeats.len() * ANSWER_BYTES, Priority::Completion)?;
        state.chain.wait_for_slot(tip_slot).await;
        let mut groups = BTreeMap::<Slot, Vec<_>>::new();
        for (index, transfer) in repeats {
            let location = (state.skipped_repeats).find_location(&transfer.compute_body_hash());
            if let Some((slot, block_index)) = location {
                groups.entry(slot).or_default().push((block_index, *index));
            }
        }
        for (slot, mut group) in groups {
            group.sort_unstable();
            let mut block_indexes = Vec::from_iter(group.iter().map(|(index, _)| *index));
            block_indexes.dedup();
            let job = move |finalized: Arc<FinalizedBlock>| {
                ReceiptBuilder::new(&finalized).build_all_paths(&block_indexes)
            };
            state.chain.wait_for_slot(slot).await;
            let building = (state.chain).process_block(caller, slot, WorkClass::Completion, job);
            let all_paths = building.await?;
            let proof = load_slot_proof(state, caller, slot).await?;
            (caller.reservation).add_bytes(proof.byte_size, Priority::Completion)?;
            for (copies, paths) in group.chunk_by(|a, b| a.0 == b.0).zip(all_paths) {
                let receipt = Box::new(paths.into_receipt(proof.value.clone()));
                for (_, index) in copies {
                    answers[*index].result.repeat_receipt = Some(receipt.clone());
                }
            }
        }
        Ok::<_, ApiError>(())
    };
    let _ = timeout(RECEIPT_TIMEOUT, attach_all).await;
}

async fn attach_slot_receipts(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    class: WorkClass,
    slot: Slot,
    indices: &[usize],
    started_at: Instant,
) -> Result<(), ApiError> {
    let (mut unread, mut read) = (Vec::new(), Vec::new());
    for &index in indices {
        let answer = &answers[index];
        if answer.result.slot == Some(slot)
            && answer.paths.is_none()
            && let Some(key) = answer.get_key()
        {
            match state
                .chain
                .path_cache
                .get_paths((slot, key), &caller.reservation)
            {
                Some(value) => read.push((index, value)),
                None => unread.push((key, index)),
            }
        }
    }
    if !unread.is_empty() {
        let keys = unread.iter().map(|(key, _)| *key);
        let search = state.chain.path_searches.join_search(slot, keys);
        run_search(state, caller, class, slot, &search).await?;
        let found = (search.found.wait().await.as_ref())
            .map_err(|cause| describe_read_failure(slot, cause))?;
        for (key, index) in unread {
            let Some(value) = found.get(&key) else {
                answers[index] = answer_missing_body(state, key, slot);
                continue;
            };
            if started_at.elapsed() >= PATH_CACHING_DELAY {
                state
                    .chain
                    .path_cache
                    .insert_paths((slot, key), value, &caller.connection.memory);
            }
            read.push((index, value.clone()));
        }
    }
    let mut byte_count = 0;
    for (index, (paths, transfer)) in read {
        byte_count += transfer.as_bytes().len();
        answers[index].paths = Some(paths);
        answers[index].result.transfer = Some(transfer);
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
    let results = indices.iter().map(|index| &answers[*index].result);
    let receipts = results
        .filter(|result| result.slot == Some(slot))
        .flat_map(|result| &result.receipt);
    // A batch's proof lists its skipped transfers, and is also encoded.
    let byte_count =
        (2 * Receipt::sum_shared_bytes(receipts)).saturating_sub(indices.len() * PATH_BYTES);
    match byte_count {
        0 => Ok(()),
        _ => (caller.reservation).add_bytes(byte_count, Priority::Completion),
    }
}

/// Returns the answer for an entry whose block lacks its body. The id stays used.
fn answer_missing_body(state: &State, key: TransferKey, slot: Slot) -> Answer {
    let cause = format!("the index names slot {slot}, which has no transfer with this id");
    // Before version 4 has imports, only damage explains it.
    let reason = match state.get_tip().get_absence_rules() {
        Some(_) => format!("{cause}; its member has imported it with a wrong slot"),
        None => {
            log_storage_failure("build a receipt", &cause);
            cause
        }
    };
    Answer::new(key, TransferStatus::Indeterminate).with_reason(reason)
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
    let job = move |source: &dyn ReceiptSource| job_search.search_source(source);
    tokio::select! {
        biased;
        _ = search.found.wait() => Ok(()),
        result = state.chain.process_receipts(caller, slot, class, job) => result,
    }
}
