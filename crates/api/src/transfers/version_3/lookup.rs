//! The results of lookups by key. An applied transfer is never `unknown` or `expired` (R7).

use delmora_mempool::can_be_second_use;
use delmora_types::api::TransferResult;
use delmora_types::api::TransferStatus::{Expired, Finalized, Indeterminate, Pending, Unknown};
use delmora_types::{AbsenceClaim, ChainState, HistoryQuery, IndexEntry, Parameters};
use tokio::time::{Instant, timeout_at};

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;
use crate::transfers::absences::{attach_absences, attach_optional_absences};
use crate::transfers::answer::Answer;
use crate::transfers::receipts::attach_receipts;
use crate::transfers::search::{search_history, search_index};
use crate::transfers::waiter::PERSISTENCE_TIMEOUT;

/// Returns one result for each of `claims`, whose expiry can be [`AbsenceClaim::UNKNOWN_EXPIRY`].
pub(in crate::transfers) async fn look_up_claims(
    state: &State,
    caller: &Caller,
    claims: &[AbsenceClaim],
    has_receipts: bool,
) -> Result<Vec<TransferResult>, ApiError> {
    // A transfer moves from the table to the index to the history, which are read in that order.
    let keys = Vec::from_iter(claims.iter().map(|claim| claim.key));
    let persistences = state.pending.find_keys(&keys);
    let entries = search_index(state, caller, keys).await?;
    let (configuration, plans) = {
        let tip = state.get_tip();
        let plan_claim = |(claim, entry): (&AbsenceClaim, &Option<IndexEntry>)| {
            let is_past_deadline = tip.find_history_query(claim).is_some();
            (is_past_deadline, plan_queries(&tip, claim, *entry))
        };
        let plans = Vec::from_iter(claims.iter().zip(&entries).map(plan_claim));
        (tip.get_configuration().clone(), plans)
    };
    let (parameters, finalized_slot) = (
        configuration.get_parameters(),
        state.chain.get_finalized_slot(),
    );

    let persistence_deadline = Instant::now() + PERSISTENCE_TIMEOUT;
    let (mut answers, mut query_indices, mut queries) = (Vec::new(), Vec::new(), Vec::new());
    for (((claim, entry), persistence), (is_past_deadline, planned_queries)) in
        (claims.iter().zip(entries.iter().copied()).zip(persistences)).zip(plans)
    {
        let published = entry.filter(|entry| entry.slot <= finalized_slot);
        let mut answer = match published {
            Some(entry) => Answer::new(claim.key, Finalized).with_slot(entry.slot),
            None => Answer::new(claim.key, Unknown),
        };
        // An entry that ends before the deadline is an earlier use, after which the claim can be pending.
        if published.is_none_or(|entry| is_earlier_use(&entry, find_deadline_ms(parameters, claim)))
            && let Some(persistence) = persistence
            && let Ok(Ok(())) = timeout_at(persistence_deadline, persistence).await
        {
            answer = Answer::new(claim.key, Pending);
        }
        // The pending body is another one if the claim is past its deadline.
        if answer.result.status != Pending || is_past_deadline {
            queries.extend(planned_queries.into_iter().flatten());
            query_indices.resize(queries.len(), answers.len());
        }
        answers.push(answer);
    }

    let live_entries = Vec::from_iter(query_indices.iter().map(|index| entries[*index]));
    let findings = search_history(state, caller, &queries, &live_entries, Instant::now()).await?;
    let (mut absences, mut searched_uses) = (Vec::new(), Vec::new());
    for (index, finding) in query_indices.into_iter().zip(findings) {
        let (claim, answer) = (claims[index], &mut answers[index]);
        let deadline_ms = find_deadline_ms(parameters, &claim);
        let has_later_use = answer.result.status == Finalized
            && entries[index].is_some_and(|entry| !is_earlier_use(&entry, deadline_ms));
        match finding {
            Ok(Some(entry)) => *answer = Answer::new(claim.key, Finalized).with_slot(entry.slot),
            Ok(None) if deadline_ms.is_some() && !has_later_use => {
                *answer = Answer::new(claim.key, Expired);
                absences.extend(has_receipts.then_some((index, claim)));
            }
            Err(reason) if deadline_ms.is_some() || answer.result.status == Unknown => {
                *answer = Answer::new(claim.key, Indeterminate).with_reason(reason);
            }
            _ => {}
        }
        if deadline_ms.is_some() && answer.result.status == Finalized {
            searched_uses.push((index, claim));
        }
    }
    attach_receipts(
        state,
        caller,
        &mut answers,
        has_receipts.then_some(WorkClass::Receipt),
    )
    .await?;
    attach_absences(state, caller, &mut answers, &absences, None).await?;
    searched_uses.retain(|(index, claim)| {
        let receipt = answers[*index].result.receipt.as_ref();
        receipt.is_some_and(|receipt| !receipt.precedes_deadline(*claim, parameters))
    });
    attach_optional_absences(state, caller, &mut answers, &searched_uses).await;
    Ok(answers.into_iter().map(|answer| answer.result).collect())
}

/// Returns the deadline of `claim`, or `None` in a lookup without one.
fn find_deadline_ms(parameters: &Parameters, claim: &AbsenceClaim) -> Option<u64> {
    claim
        .get_deadline_ms(parameters)
        .filter(|_| claim.has_expiry())
}

fn is_earlier_use(entry: &IndexEntry, deadline_ms: Option<u64>) -> bool {
    Some(entry.retain_until_ms) < deadline_ms
}

/// Returns what to ask the history about `claim`, for which the index has `entry`.
fn plan_queries(
    tip: &ChainState,
    claim: &AbsenceClaim,
    entry: Option<IndexEntry>,
) -> [Option<HistoryQuery>; 2] {
    let (key, parameters) = (claim.key, tip.get_configuration().get_parameters());
    if let Some(deadline_ms) = find_deadline_ms(parameters, claim) {
        let window_ms = parameters.get_deduplication_window_ms();
        let is_answered = entry.is_some_and(|entry| {
            !is_earlier_use(&entry, Some(deadline_ms))
                && !can_be_second_use(&entry, deadline_ms, window_ms)
        });
        return [tip.find_history_query(claim).filter(|_| !is_answered), None];
    }
    if entry.is_some() || !can_have_left_index(tip) {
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

/// The time in a UUIDv7 is no bound: with an expiry, its transfer can take effect long before.
fn can_have_left_index(tip: &ChainState) -> bool {
    let parameters = tip.get_configuration().get_parameters();
    let age_ms = tip.get_next_start_ms().abs_diff(parameters.genesis_time_ms);
    (parameters.deduplication_window_ms).is_some_and(|window_ms| age_ms > window_ms)
}
