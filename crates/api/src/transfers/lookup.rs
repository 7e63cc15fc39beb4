//! The results of lookups by key. A used id is never `unknown` or `expired` (R7).

use delmora_types::AbsenceClaim;
use delmora_types::api::TransferResult;
use delmora_types::api::TransferStatus::{Indeterminate, Pending, Unknown};
use tokio::time::{Instant, timeout_at};

use super::absences::attach_absences;
use super::answer::{ANSWER_BYTES, Answer};
use super::id_state::{IdState, find_id_states};
use super::receipts::attach_receipts;
use super::version_3;
use super::waiter::PERSISTENCE_TIMEOUT;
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
    if state.get_tip().get_absence_rules().is_none() {
        return version_3::lookup::look_up_claims(state, caller, claims, has_receipts).await;
    }
    // A transfer moves from the table to the index to the history, which are read in that order.
    let persistences =
        (state.pending).find_keys(&Vec::from_iter(claims.iter().map(|claim| claim.key)));
    let id_states = find_id_states(state, caller, claims, Instant::now()).await?;
    let finalized_slot = state.chain.get_finalized_slot();
    let persistence_deadline = Instant::now() + PERSISTENCE_TIMEOUT;
    let (mut answers, mut absences) = (Vec::new(), Vec::new());
    for ((claim, id_state), persistence) in claims.iter().zip(id_states).zip(persistences) {
        let key = claim.key;
        answers.push(match id_state {
            IdState::Used(entry) if entry.slot <= finalized_slot => {
                Answer::from_entry(key, None, entry)
            }
            IdState::Absent { is_whole_id } => {
                let answer = Answer::from_absence(key, is_whole_id);
                absences.extend(has_receipts.then(|| (answers.len(), answer.select_claim(*claim))));
                answer
            }
            _ if let Some(persistence) = persistence
                && let Ok(Ok(())) = timeout_at(persistence_deadline, persistence).await =>
            {
                Answer::new(key, Pending)
            }
            IdState::Indeterminate(reason) => Answer::new(key, Indeterminate).with_reason(reason),
            IdState::Used(_) | IdState::Open => Answer::new(key, Unknown),
        });
    }
    let class = has_receipts.then_some(WorkClass::Receipt);
    attach_receipts(state, caller, &mut answers, class).await?;
    answers
        .iter_mut()
        .for_each(|answer| answer.compare_bodies(None));
    attach_absences(state, caller, &mut answers, &absences, None).await?;
    Ok(answers.into_iter().map(|answer| answer.result).collect())
}
