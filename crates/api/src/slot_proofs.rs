//! The proof that all receipts of one slot share (R7).

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_types::{
    Assertion, ChainProof, ChainStep, ExecutionCertificate, ExecutionProof, FinalizedBlock, Slot,
    SlotCommitment, SlotProof,
};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::timeout;

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::proofs::{CHECKPOINT_POLL_INTERVAL, load_proof};
use crate::state::State;

/// Covers a window on each side of the tip. Older slots have an anchor.
const CACHED_SLOT_COUNT: usize = 128;

#[derive(Default)]
struct Entry {
    certificate: SetOnce<ExecutionCertificate>,
    proof: OnceCell<Arc<SlotProof>>,
}

/// The execution certificates and proofs of the highest slots.
#[derive(Default)]
pub(crate) struct SlotProofCache(Mutex<BTreeMap<Slot, Arc<Entry>>>);

impl SlotProofCache {
    fn get_entry(&self, slot: Slot) -> Arc<Entry> {
        let mut entries = self.0.lock();
        let entry = entries.entry(slot).or_default().clone();
        if entries.len() > CACHED_SLOT_COUNT {
            entries.pop_first();
        }
        entry
    }

    pub fn insert_certificate(&self, certificate: ExecutionCertificate) {
        // An error means that the slot already has one.
        let _ = self
            .get_entry(certificate.slot)
            .certificate
            .set(certificate);
    }
}

/// Returns the proof of a published `slot`. Near the tip it waits for one, without a timeout.
pub(crate) async fn load_slot_proof(
    state: &State,
    caller: &Caller,
    slot: Slot,
) -> Result<Arc<SlotProof>, ApiError> {
    let entry = state.slot_proofs.get_entry(slot);
    let build_proof = async || {
        let finalized = state.chain.load_block(caller, slot).await?;
        let execution = match finalized.get_commitment() {
            Some(commitment) => {
                wait_for_execution_proof(state, caller, &entry, slot, commitment).await?
            }
            None => attest_outcomes(state, &finalized).await?,
        };
        Ok(Arc::new(SlotProof::new(&finalized, execution)))
    };
    entry.proof.get_or_try_init(build_proof).await.cloned()
}

async fn wait_for_execution_proof(
    state: &State,
    caller: &Caller,
    entry: &Entry,
    slot: Slot,
    commitment: SlotCommitment,
) -> Result<ExecutionProof, ApiError> {
    let proof = loop {
        if let Some(certificate) = entry.certificate.get() {
            let signatures = certificate.signatures.clone();
            return Ok(ExecutionProof::Votes {
                commitment,
                signatures,
            });
        }
        if let Some(proof) = load_proof(state, caller, slot).await? {
            break Box::new(proof);
        }
        let _ = timeout(CHECKPOINT_POLL_INTERVAL, entry.certificate.wait()).await;
    };
    let mut steps = Vec::new();
    if let ChainProof::Checkpoint(checkpoint) = &*proof {
        for later_slot in slot.0 + 1..=checkpoint.slot.0 {
            let later = state.chain.load_block(caller, Slot(later_slot)).await?;
            steps.push(ChainStep::from(&*later));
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
    finalized: &FinalizedBlock,
) -> Result<ExecutionProof, ApiError> {
    let (slot, outcomes_root) = (finalized.link.slot, finalized.compute_outcomes_root());
    let request = state.backend.request_attestations(Assertion::Outcomes {
        slot,
        outcomes_root,
    });
    let signatures = request.await.map_err(|_| {
        ApiError::service_unavailable(format!(
            "fewer than f + 1 validators attested the outcomes of slot {slot}"
        ))
    })?;
    Ok(ExecutionProof::Attestation {
        outcomes_root,
        signatures,
    })
}
