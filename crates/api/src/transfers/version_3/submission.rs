//! The results of a submission. No replay of signed bytes can contradict one (R7).

use delmora_types::api::TransferResult;
use delmora_types::api::TransferStatus::{Expired, Indeterminate};
use delmora_types::{
    AbsenceClaim, ChainState, Fingerprints, HistoryQuery, Outcome, Parameters, TransferRef,
};
use tokio::time::Instant;

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::state::State;
use crate::transfers::absences::attach_absences;
use crate::transfers::answer::Answer;
use crate::transfers::candidate::{Candidate, iter_transfers};
use crate::transfers::receipts::attach_repeat_receipts;
use crate::transfers::search::{Finding, search_history, search_index};

/// Replaces each provisional answer whose key took effect.
pub(in crate::transfers) async fn confirm_answers(
    state: &State,
    caller: &Caller,
    wait_until: Instant,
    candidates: &[Candidate],
    answers: &mut [Answer],
) {
    let transfers = iter_transfers(candidates).filter(|(index, _)| answers[*index].is_provisional);
    let transfers = Vec::from_iter(transfers);
    let search = async {
        let keys = transfers.iter().map(|(_, transfer)| transfer.get_key());
        let entries = search_index(state, caller, keys.collect()).await?;
        let (configuration, planned_queries) = {
            let tip = state.get_tip();
            let queries =
                (transfers.iter()).map(|(_, transfer)| find_history_query(&tip, *transfer));
            (tip.get_configuration().clone(), Vec::from_iter(queries))
        };
        let (queries, live_entries): (Vec<_>, Vec<_>) = (planned_queries.iter().zip(&entries))
            .filter_map(|(query, entry)| Some(((*query)?, *entry)))
            .unzip();
        let mut history =
            (search_history(state, caller, &queries, &live_entries, wait_until).await?).into_iter();
        let parameters = configuration.get_parameters();
        let mut findings: Vec<Finding> = Vec::new();
        for ((item, entry), query) in transfers.iter().zip(entries).zip(planned_queries) {
            let deadline_ms = AbsenceClaim::from(item.1).get_deadline_ms(parameters);
            let entry = entry.filter(|entry| deadline_ms <= Some(entry.retain_until_ms));
            findings.push(query.and_then(|_| history.next()).unwrap_or(Ok(entry)));
        }
        Ok::<_, ApiError>(findings)
    };
    let findings = search.await;
    for (position, (index, transfer)) in transfers.into_iter().enumerate() {
        let (answer, key) = (&mut answers[index], transfer.get_key());
        match findings.as_ref().map(|findings| findings[position]) {
            Ok(Ok(None)) => {}
            Ok(Ok(Some(entry))) => {
                *answer = Answer {
                    repeat: answer.repeat.take(),
                    ..Answer::from_entry(key, Some(&Fingerprints::compute(transfer)), entry)
                };
            }
            Ok(Err(reason)) => *answer = Answer::new(key, Indeterminate).with_reason(reason),
            Err(error) => answer.set_retryable(error),
        }
    }
}

/// Attaches the proofs that a client needs besides a receipt. Returns the indices of the
/// transfers that must go through a block for one: their entries cover them only by an
/// extension, and no recent block has skipped them.
pub(in crate::transfers) async fn prove_repeats(
    state: &State,
    caller: &Caller,
    wait_until: Instant,
    candidates: &[Candidate],
    answers: &mut [Answer],
) -> Vec<usize> {
    let (mut claims, mut repeats) = (Vec::new(), Vec::new());
    let (configuration, tip_slot) = {
        let tip = state.get_tip();
        let parameters = tip.get_configuration().get_parameters();
        for (index, transfer) in iter_transfers(candidates) {
            let result = &answers[index].result;
            if result.status != Expired && is_decided(result, transfer, parameters) {
                continue;
            }
            if find_history_query(&tip, transfer).is_none() {
                repeats.push((index, transfer));
            } else if let Some(receipt) = &result.receipt
                && receipt.precedes_deadline(transfer, parameters)
            {
                // Peers attest no absence here: alone, it would read as `expired` for a repeat
                // that was reported `finalized`.
                let reason = format!(
                    "its id took effect in slot {}, over a window before its deadline; look the id up",
                    receipt.header.slot
                );
                answers[index] = Answer::new(transfer.get_key(), Indeterminate).with_reason(reason);
            } else {
                claims.push((index, transfer.into()));
            }
        }
        (tip.get_configuration().clone(), tip.get_link().slot)
    };
    let parameters = configuration.get_parameters();
    if !repeats.is_empty() {
        attach_repeat_receipts(state, caller, answers, &repeats, tip_slot).await;
    }
    let mut unproved = Vec::new();
    for (index, transfer) in repeats {
        if !is_decided(&answers[index].result, transfer, parameters) {
            answers[index].set_retryable("no block has skipped this body as a repeat");
            unproved.push(index);
        }
    }
    let _ = attach_absences(state, caller, answers, &claims, Some(wait_until)).await;
    unproved
}

fn find_history_query(tip: &ChainState, transfer: TransferRef<'_>) -> Option<HistoryQuery> {
    tip.find_history_query(&transfer.into())
}

/// Returns whether `result` needs no further proof about `submitted`. Clients of release 0.4.0 accept
/// another body's receipt only if its entry spans their deadline, or with a skip of their own body.
fn is_decided(
    result: &TransferResult,
    submitted: TransferRef<'_>,
    parameters: &Parameters,
) -> bool {
    let (Some(receipt), Some(applied)) = (&result.receipt, &result.transfer) else {
        return true;
    };
    receipt.decides_claim(applied.as_ref(), submitted.into(), parameters)
        || result.repeat_receipt.as_ref().is_some_and(|repeat| {
            applied.as_ref().is_same_payment(submitted)
                || repeat.find_outcome(submitted) == Ok(Outcome::Conflict)
        })
}
