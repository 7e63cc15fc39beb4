//! Finds the finalized bodies of a large resend in their batches, before admission.
//!
//! The index reads one page for each old key, which made a few resending banks use up the disk.
//! Transfers that were sent together are adjacent in a block, so one key locates hundreds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{BodyHashes, Hash, TransferKey};
use tokio::time::timeout;

use super::candidate::Candidate;
use super::copies::Copies;
use super::search::search_index;
use crate::backend::ReceiptSource;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// Fewer transfers are left to the index.
const MIN_TRANSFER_COUNT: usize = 16;
/// The index has a younger dated id in memory, if at all. Any other id needs a read even if it is new.
const MIN_ID_AGE_MS: u64 = 1000;
const MAX_LOOKUP_COUNT: usize = 16;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

fn iter_bodies(candidates: &[Candidate]) -> impl Iterator<Item = (TransferKey, Hash)> {
    let runs = candidates
        .iter()
        .filter_map(|candidate| candidate.get_new_run());
    runs.flat_map(|run| {
        (run.iter().map(|item| item.get_key())).zip(run.get_body_hashes().iter().copied())
    })
}

/// Returns some or all of the copies. Admission finds the others in the index, also after a failure here.
pub(super) async fn find_copies(
    state: &State,
    caller: &Caller,
    candidates: &[Candidate],
) -> Copies {
    let mut copies = Copies::default();
    let is_old = |(key, _): (TransferKey, _)| {
        (key.get_time_ms()).is_some_and(|time_ms| time_ms + MIN_ID_AGE_MS < get_unix_time_ms())
    };
    if iter_bodies(candidates).next().is_some_and(is_old)
        && iter_bodies(candidates).nth(MIN_TRANSFER_COUNT).is_some()
    {
        let searching = search_slots(state, caller, candidates, &mut copies);
        let _ = Box::pin(timeout(SEARCH_TIMEOUT, searching)).await;
    }
    copies
}

async fn search_slots(
    state: &State,
    caller: &Caller,
    candidates: &[Candidate],
    copies: &mut Copies,
) -> Result<(), ApiError> {
    let (mut last_position, mut searched_slots) = (None, BTreeSet::new());
    for _ in 0..MAX_LOOKUP_COUNT {
        let iter_remaining =
            || iter_bodies(candidates).filter(|(key, _)| !copies.0.contains_key(key));
        let mut keys = iter_bodies(candidates).map(|(key, _)| key).enumerate();
        let is_next = |(position, key): &(usize, _)| {
            Some(*position) > last_position && !copies.0.contains_key(key)
        };
        let Some((position, first_key)) = keys.find(is_next) else {
            break;
        };
        last_position = Some(position);
        let entries = search_index(state, caller, vec![first_key]).await?;
        let slot = (entries[0].map(|entry| entry.slot)).filter(|slot| {
            *slot <= state.chain.get_finalized_slot() && state.reader.is_slot_local(*slot)
        });
        let Some(slot) = slot else { break };
        if !searched_slots.insert(slot) {
            continue;
        }
        let bodies = Arc::new(BodyHashes::from_iter(iter_remaining()));
        let job_bodies = bodies.clone();
        let job = move |source: &dyn ReceiptSource| source.read_copies(&job_bodies);
        let found = (state.chain).process_receipts(caller, slot, WorkClass::Completion, job);
        let found = found.await?.unwrap_or_default();
        if found.is_empty() {
            break;
        }
        (copies.0)
            .extend((found.into_iter()).map(|(paths, key)| (key, (bodies[&key], slot, paths))));
    }
    Ok(())
}
