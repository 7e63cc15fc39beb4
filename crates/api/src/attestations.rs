//! Requests for the peers' attestations (R9), whose work no cancellation ends.

use delmora_types::{Assertion, SignatureSet};

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// Returns the signatures that prove `assertion`, or `None` if too few arrive in time.
pub(crate) async fn gather_signatures(
    state: &State,
    caller: &Caller,
    assertion: Assertion,
    needs_history: bool,
) -> Result<Option<SignatureSet>, ApiError> {
    let (attester, jobs) = (state.get_attester()?, &caller.connection.jobs);
    let coverage_permit = match assertion {
        Assertion::Coverage(_) => Some(jobs.acquire_permit(WorkClass::Coverage).await?),
        Assertion::Absences(_) | Assertion::Outcomes { .. } => None,
    };
    let class = match needs_history {
        true => WorkClass::HistoryAttestation,
        false => WorkClass::Attestation,
    };
    let permit = jobs.acquire_permit(class).await?;
    // The caller keeps its client's permits from being replaced by those of a new connection.
    let charges = (coverage_permit, permit, caller.clone());
    let request = attester.request_attestations(assertion);
    let task = tokio::spawn(async move {
        let _charges = charges;
        request.await.ok()
    });
    Ok(task.await.ok().flatten())
}
