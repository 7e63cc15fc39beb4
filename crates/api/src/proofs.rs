//! Proofs of chain hashes (R7): anchors for old slots, the latest checkpoint near the tip.

use delmora_types::{ChainProof, Checkpoint, SignatureSet, Slot};

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::state::State;

/// Blocks per anchor proof in a stream. Each proof costs a read, and the client must buffer
/// the blocks between two proofs.
const ANCHOR_INTERVAL: u64 = 8;

/// Returns the anchor proof of exactly `slot`, if the slot `window` later is finalized (S1).
async fn load_anchor_proof(
    state: &State,
    caller: &Caller,
    slot: Slot,
) -> Result<Option<ChainProof>, ApiError> {
    let Some(anchoring_slot) = find_anchoring_slot(state, slot) else {
        return Ok(None);
    };
    let summary = state
        .chain
        .load_slot_summary(caller, anchoring_slot)
        .await?;
    Ok(Some(ChainProof::Anchor {
        header: summary.header,
        certificate: summary.certificate.clone(),
    }))
}

fn find_anchoring_slot(state: &State, slot: Slot) -> Option<Slot> {
    let anchoring_slot = slot + state.genesis.get_parameters().window;
    (anchoring_slot <= state.chain.get_finalized_slot()).then_some(anchoring_slot)
}

/// G7: returns whether a client that knows the set in force accepts `f + 1` such `signatures`.
pub(crate) fn is_signed_by_current_set(state: &State, signatures: &SignatureSet) -> bool {
    let chain_state = state.get_tip();
    chain_state
        .get_configuration()
        .has_honest_signer(signatures)
}

/// G7: returns whether a client that knows the set in force accepts `checkpoint`.
fn is_acceptable(state: &State, checkpoint: &Checkpoint) -> bool {
    is_signed_by_current_set(state, &checkpoint.signatures) || state.reader.has_quorum(checkpoint)
}

/// Returns the latest checkpoint if it covers `slot` and its own block is readable.
fn find_checkpoint(state: &State, slot: Slot) -> Option<Checkpoint> {
    let checkpoint = state.reader.get_latest_checkpoint()?;
    let is_in_range = (slot..=state.chain.get_finalized_slot()).contains(&checkpoint.slot);
    (is_in_range && is_acceptable(state, &checkpoint)).then_some(checkpoint)
}

/// Returns a proof for `slot` or a later slot, if one exists yet.
pub(crate) async fn load_proof(
    state: &State,
    caller: &Caller,
    slot: Slot,
) -> Result<Option<ChainProof>, ApiError> {
    let anchor = load_anchor_proof(state, caller, slot).await?;
    Ok(anchor.or_else(|| find_checkpoint(state, slot).map(ChainProof::Checkpoint)))
}

/// Chooses the proofs that one block stream interleaves with its blocks.
pub(crate) struct StreamProver {
    /// The slot of the last proof sent; initially the slot before the stream's first.
    pub proved_slot: Slot,
    /// Kept until the stream reaches its slot, since a slow stream never reaches the latest one.
    next_checkpoint: Option<Checkpoint>,
}

impl StreamProver {
    pub fn new(proved_slot: Slot) -> Self {
        Self {
            proved_slot,
            next_checkpoint: None,
        }
    }

    /// Returns whether the next proof is for a block that has not been sent.
    pub fn needs_block(&self) -> bool {
        self.next_checkpoint.is_some()
    }

    /// Returns the proof that is due after the block of `sent_slot`, if any. The range ends at `to`.
    pub async fn poll_proof(
        &mut self,
        state: &State,
        caller: &Caller,
        sent_slot: Slot,
        to: Option<Slot>,
    ) -> Result<Option<ChainProof>, ApiError> {
        if sent_slot == self.proved_slot {
            return Ok(None);
        }
        // A stream that has passed `to` on its way to a checkpoint ends once `to` has an anchor.
        let last_slot = to.map_or(sent_slot, |to| to.min(sent_slot));
        if find_anchoring_slot(state, last_slot).is_some() {
            if last_slot < self.proved_slot + ANCHOR_INTERVAL && Some(last_slot) != to {
                return Ok(None);
            }
            *self = Self::new(last_slot);
            return load_anchor_proof(state, caller, last_slot).await;
        }
        (self.next_checkpoint).take_if(|checkpoint| !is_acceptable(state, checkpoint));
        if self.next_checkpoint.is_none() {
            self.next_checkpoint = find_checkpoint(state, self.proved_slot.next());
        }
        let is_due = |checkpoint: &mut Checkpoint| checkpoint.slot <= sent_slot;
        if let Some(checkpoint) = self.next_checkpoint.take_if(is_due) {
            self.proved_slot = checkpoint.slot;
            return Ok(Some(ChainProof::Checkpoint(checkpoint)));
        }
        // A validator that catches up has no checkpoint near its tip, but each block anchors an earlier one.
        let anchored_slot = sent_slot.saturating_sub(state.genesis.get_parameters().window);
        if anchored_slot < self.proved_slot + ANCHOR_INTERVAL {
            return Ok(None);
        }
        self.proved_slot = anchored_slot;
        load_anchor_proof(state, caller, anchored_slot).await
    }
}
