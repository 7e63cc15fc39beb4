//! The results of lookups by key. An applied transfer is never `unknown` or `expired` (R7).

use delmora_types::api::TransferResult;
use delmora_types::api::TransferStatus::{Expired, Finalized, Indeterminate, Pending, Unknown};
use delmora_types::{AbsenceClaim, ChainState, HistoryQuery, IndexEntry, TransferKey};
use tokio::time::{Instant, timeout_at};

use super::absences::attach_absences;
use super::answer::{ANSWER_BYTES, Answer};
use super::pending::PERSISTENCE_TIMEOUT;
use super::receipts::attach_receipts;
use super::search::{can_be_second_use, search_history, search_index};
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// Returns one result for each of `claims`, whose expiry can be [`AbsenceClaim::UNKNOWN_EXPIRY`].
pub(crate) async fn look_up_claims(
    state: &State,
    caller: &Caller,
    claims: &[AbsenceClaim],
    has_receipts: bool,
) -> Result<Vec<TransferResult>, ApiError> {
    for claim in claims {
        (caller.connection.roles).check_read_access(claim.key.debtor_member)?;
    }
    (caller.reservation).add_bytes(claims.len() * ANSWER_BYTES, Priority::Admission)?;
    // A transfer moves from the table to the index to the history, which are read in that order.
    let keys = Vec::from_iter(claims.iter().map(|claim| claim.key));
    let persistences = state.admitter.pending.find_keys(&keys);
    let entries = search_index(state, caller, keys).await?;
    let (tip, finalized_slot) = (
        state.backend.get_chain_state(),
        state.chain.get_finalized_slot(),
    );

    let persistence_deadline = Instant::now() + PERSISTENCE_TIMEOUT;
    let (mut answers, mut query_indices, mut queries) = (Vec::new(), Vec::new(), Vec::new());
    for ((claim, entry), persistence) in claims.iter().zip(entries).zip(persistences) {
        let slot = (entry.map(|entry| entry.slot)).filter(|slot| *slot <= finalized_slot);
        let mut answer = Answer::new(claim.key, Unknown);
        if let Some(slot) = slot {
            answer = Answer::new(claim.key, Finalized).with_slot(slot);
        } else if let Some(persistence) = persistence
            && let Ok(Ok(())) = timeout_at(persistence_deadline, persistence).await
        {
            answer = Answer::new(claim.key, Pending);
        }
        // The pending body is another one if the claim is past its deadline.
        if answer.result.status != Pending || tip.find_history_query(claim).is_some() {
            queries.extend(plan_queries(&tip, claim, entry).into_iter().flatten());
            query_indices.resize(queries.len(), answers.len());
        }
        answers.push(answer);
    }

    let findings = search_history(state, caller, &queries).await?;
    let mut absences = Vec::new();
    for (index, finding) in query_indices.into_iter().zip(findings) {
        let (claim, answer) = (claims[index], &mut answers[index]);
        let is_unknown = answer.result.status == Unknown;
        match finding {
            Ok(Some(entry)) => *answer = Answer::new(claim.key, Finalized).with_slot(entry.slot),
            Ok(None) if is_unknown && tip.find_history_query(&claim).is_some() => {
                *answer = Answer::new(claim.key, Expired);
                absences.extend(has_receipts.then_some((index, claim)));
            }
            Err(reason) if is_unknown => {
                *answer = Answer::new(claim.key, Indeterminate).with_reason(reason);
            }
            _ => {}
        }
    }
    attach_receipts(
        state,
        caller,
        &mut answers,
        has_receipts.then_some(WorkClass::Query),
    )
    .await?;
    attach_absences(state, caller, &mut answers, &absences).await?;
    Ok(answers.into_iter().map(|answer| answer.result).collect())
}

/// Returns what to ask the history about `claim`, for which the index has `entry`.
fn plan_queries(
    tip: &ChainState,
    claim: &AbsenceClaim,
    entry: Option<IndexEntry>,
) -> [Option<HistoryQuery>; 2] {
    let (key, parameters) = (claim.key, tip.get_configuration().get_parameters());
    let deadline_ms = claim.get_deadline_ms(parameters);
    if let Some(deadline_ms) =
        deadline_ms.filter(|time_ms| *time_ms != AbsenceClaim::UNKNOWN_EXPIRY)
    {
        let window_ms = parameters.get_deduplication_window_ms();
        let is_answered =
            entry.is_some_and(|entry| !can_be_second_use(&entry, deadline_ms, window_ms));
        return [tip.find_history_query(claim).filter(|_| !is_answered), None];
    }
    if entry.is_some() || !can_have_left_index(tip, &key) {
        return [None; 2];
    }
    // The time in a UUIDv7 suggests where to look, although the transfer may have had an expiry.
    let implied_claim = AbsenceClaim {
        key,
        expires_at_ms: 0,
    };
    [
        Some(HistoryQuery {
            key,
            deadline_ms: None,
        }),
        tip.find_history_query(&implied_claim),
    ]
}

fn can_have_left_index(tip: &ChainState, key: &TransferKey) -> bool {
    let (parameters, start_ms) = (
        tip.get_configuration().get_parameters(),
        tip.get_next_start_ms(),
    );
    parameters.deduplication_window_ms.is_some_and(|window_ms| {
        let is_recent = |time_ms: u64| time_ms.abs_diff(start_ms) <= window_ms;
        !is_recent(parameters.genesis_time_ms) && !key.get_time_ms().is_some_and(is_recent)
    })
}
