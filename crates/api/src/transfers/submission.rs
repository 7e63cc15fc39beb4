//! The results of a submission. No replay of signed bytes can contradict one (R7).

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::TransferStatus::{Expired, Finalized, Indeterminate, Overloaded};
use delmora_types::api::{EvidenceVerifier, TransferResult};
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, ChainState, Fingerprints, HistoryQuery, Parameters,
    SlotProof, TransferRef,
};
use tokio::time::{Instant, timeout, timeout_at};

use super::absences::attach_absences;
use super::admission::{Admitter, RepeatPolicy};
use super::answer::{ANSWER_BYTES, Answer};
use super::candidate::{Admission, Admissions, Candidate};
use super::pending_transfer::PERSISTENCE_TIMEOUT;
use super::receipts::{attach_receipts, attach_repeat_receipts};
use super::search::{Finding, search_history, search_index};
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

/// The memory of one element while its request waits, a reason for its refusal included.
const ELEMENT_BYTES: usize = size_of::<Candidate>() + size_of::<Admission>() + 256;

/// The response to a [`Submission`].
pub(crate) struct SubmissionResults {
    /// One for each candidate.
    pub results: Vec<TransferResult>,
    /// The Unix time of the admission.
    pub admitted_at_ms: u64,
    /// Whether transfers were refused behind a queue that outlasts a `Retry-After`.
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
    pub has_receipts: bool,
}

impl Submission<'_> {
    pub async fn submit_transfers(
        &self,
        candidates: &[Candidate],
    ) -> Result<SubmissionResults, ApiError> {
        let copied_bytes: usize = candidates.iter().map(count_copied_bytes).sum();
        let byte_count = candidates.len() * ELEMENT_BYTES + copied_bytes;
        (self.caller.reservation).add_bytes(byte_count, Priority::Admission)?;
        let admissions = self
            .admit_transfers(candidates, RepeatPolicy::AnswerFromIndex, self.received_at)
            .await?;
        let (admitted_at_ms, has_queue_timeout) =
            (admissions.time_ms, admissions.has_queue_timeout());
        let (mut answers, unproved) = self.complete_admissions(candidates, admissions).await?;
        if !unproved.is_empty() {
            let repeats = Vec::from_iter(unproved.iter().map(|index| candidates[*index].clone()));
            let admitting =
                self.admit_transfers(&repeats, RepeatPolicy::RequireBlock, Instant::now());
            let (repeat_answers, _) = self.complete_admissions(&repeats, admitting.await?).await?;
            for (index, answer) in unproved.into_iter().zip(repeat_answers) {
                answers[index] = answer;
            }
        }
        let results = Vec::from_iter(answers.into_iter().map(|answer| answer.result));
        let refused = results.iter().find(|result| result.status == Overloaded);
        let is_backlogged = (refused.and_then(|result| result.debtor_member))
            .is_some_and(|member| has_queue_timeout || self.state.pending.is_backlogged(member));
        Ok(SubmissionResults {
            results,
            admitted_at_ms,
            is_backlogged,
        })
    }

    async fn admit_transfers(
        &self,
        candidates: &[Candidate],
        policy: RepeatPolicy,
        queued_at: Instant,
    ) -> Result<Admissions, ApiError> {
        let admitting = self
            .admitter
            .admit_transfers(self.caller, candidates, policy, queued_at);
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
        self.wait_for_answers(&admissions).await?;
        (self.caller.reservation)
            .add_bytes(admissions.len() * ANSWER_BYTES, Priority::Completion)?;
        let mut answers = Vec::from_iter(admissions.into_iter().map(Admission::into_answer));
        // Boxed, so that a waiting request does not hold the memory of these steps.
        if answers.iter().any(|answer| answer.is_provisional) {
            Box::pin(self.confirm_answers(candidates, &mut answers)).await;
        }
        let unproved = Box::pin(self.prove_answers(candidates, &mut answers)).await;
        Ok((answers, unproved))
    }

    /// Waits until every admission is resolved, the timeout passes or the server shuts down, and
    /// then until the unresolved ones are on disk.
    async fn wait_for_answers(&self, admissions: &[Admission]) -> Result<(), ApiError> {
        let iter_unresolved = || admissions.iter().filter_map(Admission::get_unresolved);
        // A block resolves entries in order, so waiting for the last one first takes one wake-up.
        let Some(last) = iter_unresolved().next_back() else {
            return Ok(());
        };
        if !self.wait_timeout.is_zero() {
            let all_resolved = async {
                last.answer.wait().await;
                for entry in iter_unresolved() {
                    entry.answer.wait().await;
                }
            };
            let waiting = timeout_at(self.arrival + self.wait_timeout, all_resolved);
            if let Some(Ok(())) = self.state.shutdown.run_until_cancelled(waiting).await {
                return Ok(());
            }
        }
        let all_persisted = async {
            for entry in iter_unresolved() {
                tokio::select! {
                    Ok(()) = entry.persistence.clone() => {}
                    _ = entry.answer.wait() => {}
                }
            }
        };
        timeout(PERSISTENCE_TIMEOUT, all_persisted)
            .await
            .map_err(|cause| ApiError::storage_failure("write the transfers to disk", cause))
    }

    /// Replaces each provisional answer whose key took effect.
    async fn confirm_answers(&self, candidates: &[Candidate], answers: &mut [Answer]) {
        let (state, caller) = (self.state, self.caller);
        let transfers =
            iter_transfers(candidates).filter(|(index, _)| answers[*index].is_provisional);
        let transfers = Vec::from_iter(transfers);
        let search = async {
            let keys = transfers.iter().map(|(_, transfer)| transfer.get_key());
            let entries = search_index(state, caller, keys.collect()).await?;
            let tip = state.reader.get_chain_state();
            let build_query =
                |(_, transfer): &(_, TransferRef<'_>)| find_history_query(&tip, *transfer);
            let (queries, live_entries): (Vec<_>, Vec<_>) = (transfers.iter().zip(&entries))
                .filter_map(|(item, entry)| Some((build_query(item)?, *entry)))
                .unzip();
            let wait_until = self.arrival + self.wait_timeout;
            let mut history = (search_history(state, caller, &queries, &live_entries, wait_until)
                .await?)
                .into_iter();
            let parameters = tip.get_configuration().get_parameters();
            let mut findings: Vec<Finding> = Vec::new();
            for (item, entry) in transfers.iter().zip(entries) {
                let deadline_ms = AbsenceClaim::from(item.1).get_deadline_ms(parameters);
                let entry = entry.filter(|entry| deadline_ms <= Some(entry.retain_until_ms));
                findings.push(
                    build_query(item)
                        .and_then(|_| history.next())
                        .unwrap_or(Ok(entry)),
                );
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
                        ..Answer::from_entry(key, &Fingerprints::compute(transfer), entry)
                    };
                }
                Ok(Err(reason)) => *answer = Answer::new(key, Indeterminate).with_reason(reason),
                Err(error) => answer.set_retryable(error),
            }
        }
    }

    /// Attaches the proofs that a client needs for a definite answer. Returns the indices of the
    /// transfers that must go through a block for one: their entries cover them only by an
    /// extension, and no recent block has skipped them.
    async fn prove_answers(&self, candidates: &[Candidate], answers: &mut [Answer]) -> Vec<usize> {
        let (state, caller) = (self.state, self.caller);
        // An error has made the affected answers retryable, here and below.
        let class = self.has_receipts.then_some(WorkClass::Submit);
        let _ = attach_receipts(state, caller, answers, class).await;
        let tip = state.reader.get_chain_state();
        let verifier = OwnEvidence(tip.get_configuration().get_parameters());
        let (mut claims, mut repeats) = (Vec::new(), Vec::new());
        for (index, transfer) in iter_transfers(candidates).filter(|_| self.has_receipts) {
            let result = &mut answers[index].result;
            (result.transfer).take_if(|applied| applied.as_ref().get_body() == transfer.get_body());
            // An entry of protocol version 1 does not recognize a body with another expiry.
            if (result.transfer.iter()).any(|applied| applied.as_ref().is_same_payment(transfer)) {
                result.status = Finalized;
            }
            let is_indefinite = result.status == Expired
                || result.transfer.is_some() && result.verify(transfer, &verifier) == Ok(None);
            if !is_indefinite {
                continue;
            }
            if find_history_query(&tip, transfer).is_none() {
                repeats.push((index, transfer));
            } else if let Some(receipt) = &result.receipt
                && receipt.precedes_deadline(transfer, verifier.0)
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
        if !repeats.is_empty() {
            attach_repeat_receipts(state, caller, answers, &repeats, tip.get_link().slot).await;
        }
        let mut unproved = Vec::new();
        for (index, transfer) in repeats {
            if !matches!(
                answers[index].result.verify(transfer, &verifier),
                Ok(Some(_))
            ) {
                answers[index].set_retryable("no block has skipped this body as a repeat");
                unproved.push(index);
            }
        }
        let _ = attach_absences(state, caller, answers, &claims).await;
        unproved
    }
}

/// Returns the bytes of `candidate` that are not part of the request's body.
fn count_copied_bytes(candidate: &Candidate) -> usize {
    match candidate {
        // Decoding gives each transfer of a bundle its own path.
        Ok(transfer) if transfer.as_ref().get_bundle().is_some() => transfer.as_bytes().len(),
        Ok(_) => 0,
        Err(malformed) => malformed.reason.len(),
    }
}

fn iter_transfers(candidates: &[Candidate]) -> impl Iterator<Item = (usize, TransferRef<'_>)> {
    (candidates.iter().enumerate())
        .filter_map(|(index, candidate)| Some((index, candidate.as_ref().ok()?.as_ref())))
}

fn find_history_query(tip: &ChainState, transfer: TransferRef<'_>) -> Option<HistoryQuery> {
    tip.find_history_query(&transfer.into())
}

/// Accepts the signatures that this validator has already verified.
struct OwnEvidence<'a>(&'a Parameters);

impl EvidenceVerifier for OwnEvidence<'_> {
    fn get_parameters(&self) -> Parameters {
        self.0.clone()
    }

    fn verify_slot_proof(&self, _: &SlotProof) -> delmora_types::Result<()> {
        Ok(())
    }

    fn verify_absence(
        &self,
        _: &AbsenceClaim,
        _: &AbsenceCertificate,
    ) -> delmora_types::Result<()> {
        Ok(())
    }
}
