//! Reads of the index and of the history of applied transfers, off the I/O thread.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_types::{HistoryAnswer, HistoryQuery, IndexEntry, TransferKey};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::error::{ApiError, log_storage_failure};
use crate::isolation::charged::StateGuard;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// Up to this many keys are first looked up in memory on the I/O thread.
const MAX_INLINE_KEYS: usize = 128;
/// The history can be in a cold store that does not answer. Clients wait 2 s for a small read.
const HISTORY_TIMEOUT: Duration = Duration::from_millis(1500);
const HISTORY_TIMEOUT_PER_KEY: Duration = Duration::from_millis(5);
/// The unit in which requests take turns on the history's threads.
const QUERIES_PER_JOB: usize = 1000;

/// The entry of an applied key, `None` if it was not applied, or why the history cannot tell.
pub(super) type Finding = Result<Option<IndexEntry>, &'static str>;

pub(super) async fn search_index(
    state: &State,
    caller: &Caller,
    keys: Vec<TransferKey>,
) -> Result<Vec<Option<IndexEntry>>, ApiError> {
    match keys.is_empty() {
        true => Ok(Vec::new()),
        false => Ok(search_index_at_tip(state, caller, keys).await?.1),
    }
}

/// Returns the entries of `keys`, with the state just before the search, whose blocks they reflect.
pub(super) async fn search_index_at_tip(
    state: &State,
    caller: &Caller,
    keys: Vec<TransferKey>,
) -> Result<(StateGuard, Vec<Option<IndexEntry>>), ApiError> {
    if keys.len() <= MAX_INLINE_KEYS
        && let (tip, Some(entries)) = (state.get_tip(), state.reader.find_cached_entries(&keys))
    {
        return Ok((tip, entries));
    }
    let reader = state.reader.clone();
    let job = move || (reader.get_chain_state(), reader.look_up_transfers(&keys));
    let (tip, result) = caller.run_job(WorkClass::Index, job).await?;
    let entries =
        result.map_err(|cause| ApiError::storage_failure("read the transfer index", cause))?;
    Ok((tip.into(), entries))
}

/// Answers `queries`, whose deadlines the caller has seen to be past. `live_entries` has the index
/// entry of each query's key. The history's timeout lasts at least until `wait_until`.
///
/// Where the history cannot tell, an entry is the answer if it spans the deadline from its block's
/// timestamp on: an earlier entry that reached the deadline would have made that block skip the key.
pub(super) async fn search_history(
    state: &State,
    caller: &Caller,
    queries: &[HistoryQuery],
    live_entries: &[Option<IndexEntry>],
    wait_until: Instant,
) -> Result<Vec<Finding>, ApiError> {
    let mut findings = read_history(state, caller, queries, wait_until).await?;
    let mut candidates_by_slot = BTreeMap::<_, Vec<_>>::new();
    for (index, (query, entry)) in queries.iter().zip(live_entries).enumerate() {
        if let (Err(_), Some(deadline_ms), Some(entry)) =
            (findings[index], query.deadline_ms, entry)
            && entry.retain_until_ms >= deadline_ms
            && entry.slot <= state.chain.get_finalized_slot()
        {
            let candidates = candidates_by_slot.entry(entry.slot).or_default();
            candidates.push((index, deadline_ms));
        }
    }
    // Newest first, since the oldest blocks may wait for the cold store.
    for (slot, candidates) in candidates_by_slot.into_iter().rev() {
        let loading = timeout(HISTORY_TIMEOUT, state.chain.load_slot_summary(caller, slot));
        let Ok(summary) = loading.await else { break };
        let Ok(summary) = summary else { continue };
        for (index, deadline_ms) in candidates {
            if summary.header.timestamp_ms <= deadline_ms {
                findings[index] = Ok(live_entries[index]);
            }
        }
    }
    Ok(findings)
}

pub(super) async fn read_history(
    state: &State,
    caller: &Caller,
    queries: &[HistoryQuery],
    wait_until: Instant,
) -> Result<Vec<Finding>, ApiError> {
    let mut findings = Vec::with_capacity(queries.len());
    for part in queries.chunks(QUERIES_PER_JOB) {
        let (reader, job_queries) = (state.reader.clone(), part.to_vec());
        // A hung cold store can hold every permit of the history.
        let class = match reader.can_answer_from_live_tables(part) {
            true => WorkClass::Index,
            false => WorkClass::History,
        };
        let job = caller.run_job(class, move || reader.look_up_history(&job_queries));
        let max_duration = HISTORY_TIMEOUT + HISTORY_TIMEOUT_PER_KEY * part.len() as u32;
        let timer = async {
            sleep(max_duration).await;
            (state.shutdown.run_until_cancelled(sleep_until(wait_until))).await
        };
        let result = tokio::select! {
            biased;
            result = job => result?,
            _ = timer => Err("the search timed out".into()),
        };
        let answers = match result {
            Ok(answers) => answers,
            Err(cause) => {
                log_storage_failure("read the history of transfers", cause);
                break;
            }
        };
        findings.extend(part.iter().zip(answers).map(|(query, answer)| match answer {
            HistoryAnswer::Applied(entry) => Ok(Some(entry)),
            HistoryAnswer::Absent => Ok(None),
            HistoryAnswer::Indeterminate if query.deadline_ms.is_some() => {
                Err("this validator lacks the history of that time; ask another one")
            }
            HistoryAnswer::Indeterminate => {
                Err("the id is not in this validator's recent history; look it up with expires_at_ms")
            }
        }));
    }
    findings.resize(
        queries.len(),
        Err("failed to read the history; retry, or ask another validator"),
    );
    Ok(findings)
}
