//! The receipts of finalized transfers (R7).

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use delmora_types::{
    FinalizedBlock, Outcome, ReceiptBuilder, ReceiptPaths, Slot, Transfer, TransferKey,
};
use tokio::time::timeout;

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::pending::Resolution;
use crate::slot_proofs::load_slot_proof;
use crate::state::State;

/// The indices of the results that have each key.
type ResultIndices = HashMap<TransferKey, Vec<usize>>;

/// How long a request waits for the blocks and proofs of its receipts.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

/// Gives a receipt to every result that has a slot, reading each block at most once. An unreadable
/// block does not affect the others; the last error is returned.
pub(crate) async fn attach_receipts(
    state: &State,
    caller: &Caller,
    resolutions: &mut [Resolution],
    class: WorkClass,
) -> Result<(), ApiError> {
    let attach_all = async {
        let mut outcome = Ok(());
        // Newest first: those blocks are in memory.
        for (slot, indices) in group_by_slot(resolutions).into_iter().rev() {
            let attaching = attach_slot_receipts(state, caller, resolutions, class, slot, indices);
            outcome = attaching.await.and(outcome);
        }
        outcome
    };
    timeout(RECEIPT_TIMEOUT, attach_all).await.map_err(|_| {
        ApiError::service_unavailable(format!(
            "a receipt's block or proof was not available within {RECEIPT_TIMEOUT:?}"
        ))
    })?
}

async fn attach_slot_receipts(
    state: &State,
    caller: &Caller,
    resolutions: &mut [Resolution],
    class: WorkClass,
    slot: Slot,
    mut indices: ResultIndices,
) -> Result<(), ApiError> {
    let all_indices: Vec<_> = indices.values().flatten().copied().collect();
    indices.retain(|_, indices| {
        indices
            .iter()
            .any(|index| resolutions[*index].paths.is_none())
    });
    if !indices.is_empty() {
        let block = state.chain.load_block(caller, slot).await?;
        let job = move || build_paths(&block, indices);
        for (index, paths, transfer) in caller.run_job(class, job).await?? {
            resolutions[index].paths = Some(paths);
            resolutions[index].result.transfer = Some(transfer);
        }
    }
    let slot_proof = load_slot_proof(state, caller, slot).await?;
    for index in all_indices {
        let Resolution { result, paths } = &mut resolutions[index];
        result.receipt = paths
            .take()
            .map(|paths| paths.into_receipt(slot_proof.clone()));
    }
    Ok(())
}

fn group_by_slot(resolutions: &[Resolution]) -> BTreeMap<Slot, ResultIndices> {
    let mut groups = BTreeMap::<Slot, ResultIndices>::new();
    for (index, Resolution { result, .. }) in resolutions.iter().enumerate() {
        if let (Some(debtor_member), Some(id), Some(slot), None) = (
            result.debtor_member,
            result.id,
            result.slot,
            &result.receipt,
        ) {
            let key = TransferKey {
                debtor_member,
                id: id.into_bytes(),
            };
            let group = groups.entry(slot).or_default();
            group.entry(key).or_default().push(index);
        }
    }
    groups
}

fn build_paths(
    finalized: &FinalizedBlock,
    mut indices: ResultIndices,
) -> Result<Vec<(usize, ReceiptPaths, Transfer)>, ApiError> {
    let builder = ReceiptBuilder::new(finalized);
    let mut receipts = Vec::with_capacity(indices.len());
    for (block_index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
        if outcome == Outcome::Applied
            && let Some(result_indices) = indices.remove(&transfer.get_key())
        {
            receipts.extend(result_indices.into_iter().filter_map(|index| {
                let receipt = builder.build_paths(block_index)?;
                Some((index, receipt, transfer.to_transfer()))
            }));
            if indices.is_empty() {
                return Ok(receipts);
            }
        }
    }
    let slot = finalized.link.slot;
    Err(ApiError::storage_failure(
        &format!("build a receipt from slot {slot}"),
        "the index names a transfer that the block does not apply",
    ))
}
