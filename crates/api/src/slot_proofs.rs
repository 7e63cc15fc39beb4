//! The proof that all receipts of one slot share (R7).

use std::sync::Arc;
use std::time::Duration;

use delmora_types::{
    Assertion, ChainProof, ExecutionProof, FinalizedBlock, Slot, SlotCommitment, SlotProof,
};
use tokio::time::{Instant, sleep_until};

use crate::attestations::gather_signatures;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::proof_cache::{ProofEntry, SharedProof};
use crate::proofs::{is_signed_by_current_set, load_proof};
use crate::state::State;

/// How long a request waits for execution votes or a checkpoint, which follow a block within a
/// round trip unless the chain halts.
const PROOF_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the proof of a published `slot`, and fails if it has none within [`PROOF_TIMEOUT`].
pub(crate) async fn load_slot_proof(
    state: &State,
    caller: &Caller,
    slot: Slot,
) -> Result<SharedProof, ApiError> {
    wait_for_slot_proof(state, caller, slot, Some(PROOF_TIMEOUT)).await
}

/// Returns the proof of a published `slot`. A response that has started passes no `timeout`.
///
/// Requests race to build it, because one that waited for another would wait in the queues of the
/// other's client.
pub(crate) async fn wait_for_slot_proof(
    state: &State,
    caller: &Caller,
    slot: Slot,
    timeout: Option<Duration>,
) -> Result<SharedProof, ApiError> {
    let mut entry = state.proof_cache.get_entry(slot);
    if let Some(proof) = entry.proof.get() {
        if (proof.value.get_minority_signatures())
            .is_none_or(|signatures| is_signed_by_current_set(state, signatures))
        {
            return Ok(proof.clone());
        }
        entry = state.proof_cache.reset_entry(slot);
    }
    let build_proof = async {
        let summary = state.chain.load_slot_summary(caller, slot).await?;
        let execution = match summary.get_commitment() {
            Some(commitment) => {
                wait_for_execution_proof(state, caller, &entry, slot, commitment, timeout).await?
            }
            None => attest_outcomes(state, caller, slot).await?,
        };
        let value = Arc::new(SlotProof {
            header: summary.header,
            certificate: summary.certificate.clone(),
            execution,
        });
        let byte_size = borsh::object_length(&value).expect("sequence lengths fit their prefixes");
        let proof = SharedProof { value, byte_size };
        let _ = entry.proof.set(proof.clone());
        Ok(proof)
    };
    tokio::select! {
        biased;
        proof = entry.proof.wait() => Ok(proof.clone()),
        result = Box::pin(build_proof) => result,
    }
}

async fn wait_for_execution_proof(
    state: &State,
    caller: &Caller,
    entry: &ProofEntry,
    slot: Slot,
    commitment: SlotCommitment,
    timeout: Option<Duration>,
) -> Result<ExecutionProof, ApiError> {
    let deadline = timeout.map(|timeout| Instant::now() + timeout);
    let mut changes = None;
    let proof = loop {
        let certificate = entry.certificate.get();
        if let Some(certificate) = certificate
            && is_signed_by_current_set(state, &certificate.signatures)
        {
            let signatures = certificate.signatures.clone();
            return Ok(ExecutionProof::Votes {
                commitment,
                signatures,
            });
        }
        if let Some(proof) = load_proof(state, caller, slot).await? {
            break Box::new(proof);
        }
        if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            let detail = format!("the execution of slot {slot} has no proof yet");
            return Err(ApiError::service_unavailable(detail));
        }
        tokio::select! {
            _ = entry.certificate.wait(), if certificate.is_none() => {}
            () = state.proof_watch.wait_for_change(&mut changes) => {}
            () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {}
        }
    };
    let mut steps = Vec::new();
    if let ChainProof::Checkpoint(checkpoint) = &*proof {
        for later_slot in (slot.0 + 1..=checkpoint.slot.0).map(Slot) {
            steps.push(
                state
                    .chain
                    .load_slot_summary(caller, later_slot)
                    .await?
                    .step,
            );
        }
    }
    Ok(ExecutionProof::Chain {
        commitment,
        steps,
        proof,
    })
}

async fn attest_outcomes(
    state: &State,
    caller: &Caller,
    slot: Slot,
) -> Result<ExecutionProof, ApiError> {
    let job = |finalized: Arc<FinalizedBlock>| finalized.compute_outcomes_root();
    let outcomes_root = state
        .chain
        .process_block(caller, slot, WorkClass::Query, job)
        .await?;
    let assertion = Assertion::Outcomes {
        slot,
        outcomes_root,
    };
    let needs_history = !state.reader.is_slot_local(slot);
    let request = gather_signatures(state, caller, assertion, needs_history);
    let signatures = request.await?.ok_or_else(|| {
        ApiError::service_unavailable(format!(
            "fewer than f + 1 validators attested the outcomes of slot {slot}"
        ))
    })?;
    Ok(ExecutionProof::Attestation {
        outcomes_root,
        signatures,
    })
}
