//! The results of a submission. No replay of signed bytes can contradict one (R7).

use std::sync::Arc;
use std::time::Duration;

use delmora_mempool::{Overload, Run};
use delmora_types::Fingerprints;
use delmora_types::api::TransferResult;
use delmora_types::api::TransferStatus::{Expired, Indeterminate};
use delmora_types::clock::get_unix_time_ms;
use tokio::time::{Instant, timeout, timeout_at};

use super::absences::{attach_absences, limit_waiting_expiries};
use super::admission::{Admitter, RepeatPolicy};
use super::answer::{ANSWER_BYTES, Answer};
use super::candidate::{Admission, Admissions, Candidate, count_transfers, iter_transfers};
use super::copies::Copies;
use super::copy_search::find_copies;
use super::id_state::{IdState, find_id_states};
use super::receipts::attach_receipts;
use super::version_3;
use super::waiter::PERSISTENCE_TIMEOUT;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// The memory of one element besides its bytes while its request waits, a reason for its refusal included.
const ELEMENT_BYTES: usize = size_of::<Admission>() + 320;

/// The response to a [`Submission`].
pub(crate) struct SubmissionResults {
    /// One for each candidate.
    pub results: Vec<TransferResult>,
    /// The Unix time of the admission.
    pub admitted_at_ms: u64,
    /// Whether transfers were refused because of a queue, so that an immediate retry would be too.
    pub is_backlogged: bool,
}

/// One request to `POST /v1/transfers`.
pub(crate) struct Submission<'a> {
    pub state: &'a State,
    pub admitter: &'a Arc<Admitter>,
    pub caller: &'a Caller,
    pub arrival: Instant,
    /// When the last byte of the body arrived.
    pub received_at: Instant,
    pub wait_timeout: Duration,
    pub ends_on_impairment: bool,
    pub has_receipts: bool,
}

impl Submission<'_> {
    pub async fn submit_transfers(
        &self,
        candidates: &[Candidate],
    ) -> Result<SubmissionResults, ApiError> {
        let byte_count =
            count_transfers(candidates) * ELEMENT_BYTES + candidates.len() * Run::OVERHEAD_BYTES;
        (self.caller.reservation).add_bytes(byte_count, Priority::Admission)?;
        let charged_bytes: usize =
            (iter_transfers(candidates).map(|(_, transfer)| transfer.get_charged_size())).sum();
        let window = &self.caller.connection.admission_window;
        let mut open_request = window.open_request(charged_bytes, self.received_at);
        let copies = Arc::new(match self.has_receipts {
            true => find_copies(self.state, self.caller, candidates).await,
            false => Copies::default(),
        });
        // If the wait for decoding counted, a long queue there would make every request late.
        let admissions =
            (self.admit_transfers(candidates, copies, RepeatPolicy::AnswerFromIndex)).await?;
        let byte_count =
            charged_bytes * admissions.count_admitted() / count_transfers(candidates).max(1);
        let admitted_at_ms = admissions.time_ms;
        let io_wait = Duration::from_millis(get_unix_time_ms().saturating_sub(admitted_at_ms));
        open_request.record_admission(byte_count, io_wait);
        let is_backlogged = [Overload::Window, Overload::Bytes, Overload::Verification]
            .into_iter()
            .any(|cause| admissions.has_refusal(cause));
        self.wait_for_answers(&admissions.items).await?;
        drop(open_request);
        let (mut answers, unproved) = self.complete_admissions(candidates, admissions).await?;
        if !unproved.is_empty() {
            let transfers = iter_transfers(candidates)
                .filter(|(index, _)| unproved.binary_search(index).is_ok())
                .map(|(_, transfer)| transfer.to_transfer());
            let runs = Run::from_transfers(&Vec::from_iter(transfers));
            let repeats = Vec::from_iter(runs.into_iter().map(Candidate::Run));
            let admissions =
                (self.admit_transfers(&repeats, Arc::default(), RepeatPolicy::RequireBlock))
                    .await?;
            self.wait_for_answers(&admissions.items).await?;
            let (repeat_answers, _) = self.complete_admissions(&repeats, admissions).await?;
            for (index, answer) in unproved.into_iter().zip(repeat_answers) {
                answers[index] = answer;
            }
        }
        let results = Vec::from_iter(answers.into_iter().map(|answer| answer.result));
        Ok(SubmissionResults {
            results,
            admitted_at_ms,
            is_backlogged,
        })
    }

    async fn admit_transfers(
        &self,
        candidates: &[Candidate],
        copies: Arc<Copies>,
        policy: RepeatPolicy,
    ) -> Result<Admissions, ApiError> {
        let admitting = self
            .admitter
            .admit_transfers(self.caller, candidates, copies, policy);
        let result = timeout(self.wait_timeout + PERSISTENCE_TIMEOUT, admitting).await;
        result.map_err(|_| ApiError::service_unavailable("the admission timed out; resubmit"))?
    }

    /// Returns the answers, and the indices of those that are retryable for lack of a `repeat_receipt`.
    async fn complete_admissions(
        &self,
        candidates: &[Candidate],
        Admissions {
            items: admissions, ..
        }: Admissions,
    ) -> Result<(Vec<Answer>, Vec<usize>), ApiError> {
        let answer_count = count_transfers(candidates);
        (self.caller.reservation).add_bytes(answer_count * ANSWER_BYTES, Priority::Completion)?;
        let mut answers = Vec::with_capacity(answer_count);
        (admissions.into_iter()).for_each(|admission| admission.append_answers(&mut answers));
        let _permit =
            (self.has_receipts).then(|| limit_waiting_expiries(self.caller, &mut answers));
        // Boxed, so that a waiting request does not hold the memory of these steps.
        if answers.iter().any(|answer| answer.is_provisional) {
            Box::pin(self.confirm_answers(candidates, &mut answers)).await;
        }
        let unproved = Box::pin(self.prove_answers(candidates, &mut answers)).await;
        Ok((answers, unproved))
    }

    /// Waits until every admission is resolved, the timeout passes or the wait is interrupted, and
    /// then until the unresolved ones are on disk.
    async fn wait_for_answers(&self, admissions: &[Admission]) -> Result<(), ApiError> {
        let iter_unresolved = || admissions.iter().filter_map(Admission::get_unresolved);
        // A block resolves runs in order, so waiting for the last one first takes one wake-up.
        let Some(last) = iter_unresolved().next_back() else {
            return Ok(());
        };
        if !self.wait_timeout.is_zero() {
            let all_resolved = async {
                for (pending, indexes) in [last].into_iter().chain(iter_unresolved()) {
                    pending.waiter.wait_for_resolution(indexes).await;
                }
            };
            let waiting = timeout_at(self.arrival + self.wait_timeout, all_resolved);
            tokio::select! {
                biased;
                result = waiting => if result.is_ok() {
                    return Ok(());
                },
                () = self.wait_for_interruption() => {}
            }
        }
        let all_persisted = async {
            for (pending, indexes) in iter_unresolved() {
                tokio::select! {
                    Ok(()) = pending.waiter.persistence.clone() => {}
                    () = pending.waiter.wait_for_resolution(indexes) => {}
                }
            }
        };
        timeout(PERSISTENCE_TIMEOUT, all_persisted)
            .await
            .map_err(|cause| ApiError::storage_failure("write the transfers to disk", cause))
    }

    /// Waits for the shutdown, or for an impairment if that ends this submission.
    async fn wait_for_interruption(&self) {
        let mut impairment = self.state.impairment.subscribe();
        tokio::select! {
            () = self.state.shutdown.cancelled() => {}
            _ = impairment.wait_for(Option::is_some), if self.ends_on_impairment => {}
        }
    }

    /// Replaces each provisional answer whose id is used.
    async fn confirm_answers(&self, candidates: &[Candidate], answers: &mut [Answer]) {
        let (state, caller) = (self.state, self.caller);
        let wait_until = self.arrival + self.wait_timeout;
        if state.get_tip().get_absence_rules().is_none() {
            return version_3::submission::confirm_answers(
                state, caller, wait_until, candidates, answers,
            )
            .await;
        }
        let transfers =
            iter_transfers(candidates).filter(|(index, _)| answers[*index].is_provisional);
        let transfers = Vec::from_iter(transfers);
        let claims = Vec::from_iter(transfers.iter().map(|(_, transfer)| (*transfer).into()));
        let id_states = find_id_states(state, caller, &claims, wait_until).await;
        for (position, (index, transfer)) in transfers.into_iter().enumerate() {
            let (answer, key) = (&mut answers[index], transfer.get_key());
            let is_expired = answer.result.status == Expired;
            match id_states.as_ref().map(|id_states| id_states[position]) {
                Ok(IdState::Used(entry)) => {
                    *answer =
                        Answer::from_entry(key, Some(&Fingerprints::compute(transfer)), entry);
                }
                Ok(IdState::Absent { is_whole_id }) if is_expired => {
                    *answer = Answer::from_absence(key, is_whole_id);
                }
                Ok(IdState::Open) if is_expired => {
                    let reason =
                        "no absence can be attested for this expires_at_ms; look the id up";
                    *answer = Answer::new(key, Indeterminate).with_reason(reason);
                }
                Ok(IdState::Absent { .. } | IdState::Open) => {}
                Ok(IdState::Indeterminate(reason)) => {
                    *answer = Answer::new(key, Indeterminate).with_reason(reason);
                }
                Err(error) => answer.set_retryable(error),
            }
        }
    }

    /// Attaches the proofs that a client needs for a definite answer. Returns the indices of the
    /// transfers that must go through a block for one, which only version 3 has.
    async fn prove_answers(&self, candidates: &[Candidate], answers: &mut [Answer]) -> Vec<usize> {
        let (state, caller) = (self.state, self.caller);
        // An error has made the affected answers retryable, here and below.
        let class = self.has_receipts.then_some(WorkClass::Completion);
        let _ = attach_receipts(state, caller, answers, class).await;
        let is_complete =
            |answer: &Answer| answer.result.transfer.is_none() && answer.result.status != Expired;
        if !self.has_receipts || answers.iter().all(is_complete) {
            return Vec::new();
        }
        for (index, transfer) in iter_transfers(candidates) {
            answers[index].compare_bodies(Some(transfer));
        }
        let wait_until = self.arrival + self.wait_timeout;
        if state.get_tip().get_absence_rules().is_none() {
            return version_3::submission::prove_repeats(
                state, caller, wait_until, candidates, answers,
            )
            .await;
        }
        let expired = iter_transfers(candidates)
            .filter(|(index, _)| answers[*index].result.status == Expired);
        let claims = Vec::from_iter(
            expired.map(|(index, transfer)| (index, answers[index].select_claim(transfer.into()))),
        );
        let _ = attach_absences(state, caller, answers, &claims, Some(wait_until)).await;
        Vec::new()
    }
}
