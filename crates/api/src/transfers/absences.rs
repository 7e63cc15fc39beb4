//! Absence certificates, which the peers sign for many claims of one client at once (R9).

use std::time::Duration;

use delmora_types::api::TransferStatus;
use delmora_types::{AbsenceCertificate, AbsenceClaim};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until};

use super::answer::Answer;
use crate::error::ApiError;
use crate::isolation::client::MAX_WAITING_EXPIRY_COUNT;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::shared_absences::attest_absences;
use crate::state::State;

/// The memory of one signature with its signer.
const SIGNATURE_BYTES: usize = 66;
/// Half of a client's timeout for a lookup.
const OPTIONAL_ABSENCE_TIMEOUT: Duration = Duration::from_secs(1);
const OPTIONAL_ABSENCE_TIMEOUT_PER_KEY: Duration = Duration::from_millis(5);
/// How long the peers have to attest an absence in a halt, and the least stall that counts as one.
const HALT_TIMEOUT: Duration = Duration::from_secs(1);
/// A stall of more slot intervals counts as a halt.
const HALT_SLOT_COUNT: u32 = 4;

/// Lets the `expired` ones of `answers` wait for their proofs while the result lives, or else makes them retryable.
///
/// After a halt, their proofs take many seconds. Meanwhile they would hold the memory and the client's window
/// that new transfers need, which would then expire too. A client's first request always waits.
pub(super) fn limit_waiting_expiries(
    caller: &Caller,
    answers: &mut [Answer],
) -> Option<OwnedSemaphorePermit> {
    let is_expired = |answer: &Answer| answer.result.status == TransferStatus::Expired;
    let count = answers.iter().filter(|answer| is_expired(answer)).count();
    if count == 0 {
        return None;
    }
    let client = &caller.connection.client;
    let is_first = client.waiting_expiries.available_permits() == MAX_WAITING_EXPIRY_COUNT;
    let permit = (client.waiting_expiries.clone())
        .try_acquire_many_owned(count.min(MAX_WAITING_EXPIRY_COUNT) as u32)
        .ok()
        .filter(|_| is_first || !client.memory.is_budget_half_used());
    for answer in (answers.iter_mut()).filter(|answer| permit.is_none() && is_expired(answer)) {
        answer.set_retryable("too many expired transfers wait for their proofs");
    }
    permit
}

/// Replaces the answer at each index by `expired` with the certificate of its claim, or else makes it retryable.
///
/// From `wait_until` on, a halt or an impairment of this validator ends the wait, and without `wait_until` a halt
/// does. Otherwise the peers answer within a round trip, so a request with a short timeout gets its proofs too.
pub(super) async fn attach_absences(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    claims: &[(usize, AbsenceClaim)],
    wait_until: Option<Instant>,
) -> Result<(), ApiError> {
    let mut outcome = Ok(());
    for part in claims.chunks(AbsenceClaim::MAX_COUNT) {
        let (indices, claims): (Vec<_>, Vec<_>) = part.iter().copied().unzip();
        if outcome.is_ok() {
            let result = tokio::select! {
                biased;
                result = certify_absences(state, caller, claims) => result,
                Some(error) = wait_for_impairment(state, wait_until) => Err(error),
                error = wait_for_halt(state, wait_until) => Err(error),
            };
            outcome = result.map(|certificates| {
                for ((index, claim), certificate) in part.iter().zip(certificates) {
                    answers[*index] = Answer::from_absence(
                        claim.key,
                        claim.expires_at_ms == AbsenceClaim::WHOLE_ID,
                    );
                    answers[*index].result.absence = Some(certificate);
                }
            });
        }
        if let Err(error) = &outcome {
            indices
                .iter()
                .for_each(|index| answers[*index].set_retryable(error));
        }
    }
    outcome
}

/// Returns an error once [`HALT_TIMEOUT`] and `wait_until` have passed, and the validator finalizes no slot.
async fn wait_for_halt(state: &State, wait_until: Option<Instant>) -> ApiError {
    let slot_interval = Duration::from_millis(state.genesis.get_parameters().slot_interval_ms);
    let min_stall = HALT_TIMEOUT.max(HALT_SLOT_COUNT * slot_interval);
    let (mut slot, earliest) = (
        state.chain.get_finalized_slot(),
        Instant::now() + HALT_TIMEOUT,
    );
    sleep_until(wait_until.map_or(earliest, |time| time.max(earliest))).await;
    loop {
        // The health is expensive, so a chain that advances does not read it.
        let previous_slot = std::mem::replace(&mut slot, state.chain.get_finalized_slot());
        if slot == previous_slot
            && Duration::from_millis(state.health.get_health().stall_ms) >= min_stall
        {
            let detail = format!("the chain is halted at slot {slot}, and no absence was attested");
            return ApiError::service_unavailable(detail);
        }
        sleep(HALT_TIMEOUT / 4).await;
    }
}

/// Returns an error once `wait_until` has passed and the validator is impaired.
async fn wait_for_impairment(state: &State, wait_until: Option<Instant>) -> Option<ApiError> {
    sleep_until(wait_until?).await;
    let mut impairment = state.impairment.subscribe();
    impairment.wait_for(Option::is_some).await.ok()?;
    let detail = "this validator is impaired, and no absence was attested within timeout_ms";
    Some(ApiError::service_unavailable(detail))
}

/// Adds the certificate of its claim to the answer at each index, which has the receipt of a later use.
/// The receipt is an answer by itself, so a failure or a timeout leaves it unchanged.
pub(super) async fn attach_optional_absences(
    state: &State,
    caller: &Caller,
    answers: &mut [Answer],
    claims: &[(usize, AbsenceClaim)],
) {
    for part in claims.chunks(AbsenceClaim::MAX_COUNT) {
        let certifying = certify_absences(state, caller, part.iter().map(|item| item.1).collect());
        let timeout =
            OPTIONAL_ABSENCE_TIMEOUT + OPTIONAL_ABSENCE_TIMEOUT_PER_KEY * part.len() as u32;
        let Ok(Ok(certificates)) = tokio::time::timeout(timeout, certifying).await else {
            return;
        };
        for ((index, _), certificate) in part.iter().zip(certificates) {
            answers[*index].result.absence = Some(certificate);
        }
    }
}

async fn certify_absences(
    state: &State,
    caller: &Caller,
    claims: Vec<AbsenceClaim>,
) -> Result<Vec<AbsenceCertificate>, ApiError> {
    let (queries, awaited_slot) = {
        let tip = state.get_tip();
        let configuration = tip.get_configuration();
        let byte_count = claims.len() * configuration.get_quorum() * SIGNATURE_BYTES;
        (caller.reservation).add_bytes(byte_count, Priority::Completion)?;

        // A peer signs only after it has finalized the slot that passed the deadline.
        let margin_ms = 2 * configuration.get_parameters().slot_interval_ms;
        let deadlines_ms = claims.iter().filter_map(|claim| tip.find_end_ms(claim));
        let is_recent = deadlines_ms.max() >= tip.get_next_start_ms().checked_sub(margin_ms);
        let queries = (claims.iter()).filter_map(|claim| tip.find_required_query(claim));
        let awaited_slot = is_recent.then(|| (tip.get_link().slot.next(), margin_ms));
        (Vec::from_iter(queries), awaited_slot)
    };
    if let Some((slot, margin_ms)) = awaited_slot {
        let waiting = state.chain.wait_for_slot(slot);
        let _ = tokio::time::timeout(Duration::from_millis(margin_ms), waiting).await;
    }

    let client = &caller.connection.client;
    let (class, batcher) = match state.reader.can_answer_from_live_tables(&queries) {
        true => (WorkClass::Attestation, &client.absence_requests),
        false => (
            WorkClass::HistoryAttestation,
            &client.history_absence_requests,
        ),
    };
    let (attester, connection) = (state.get_attester()?.clone(), caller.connection.clone());
    let shared_absences = state.shared_absences.clone();
    let process = move |requests: Vec<(Vec<AbsenceClaim>, _)>| {
        let (attester, connection) = (attester.clone(), connection.clone());
        let shared_absences = shared_absences.clone();
        async move {
            let claims = Vec::from_iter(requests.iter().flat_map(|request| request.0.clone()));
            let sharing = shared_absences.certify_claims(attester.clone(), &claims);
            // The claims keep their position in the queue for a permit, so another client cannot deny them.
            let certificates = tokio::select! {
                biased;
                permit = connection.jobs.acquire_permit(class) => {
                    let _permit = permit?;
                    attest_absences(&*attester, claims.clone()).await?
                }
                Some(certificates) = sharing, if matches!(class, WorkClass::Attestation) => certificates,
            };
            let mut certificates = certificates.into_iter();
            let take_part =
                |(claims, _): &(Vec<_>, _)| certificates.by_ref().take(claims.len()).collect();
            Ok(requests.iter().map(take_part).collect())
        }
    };
    batcher
        .process_item(claims.len(), (claims, caller.reservation.clone()), process)
        .await
}
