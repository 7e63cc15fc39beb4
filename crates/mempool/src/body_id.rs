//! The name of a body in hash tables, and what an outcome means for its other copies.

use delmora_types::{Batch, FinalizedBlock, Hash, Outcome};

/// The first half of the hash of a transfer's body.
pub type BodyId = [u8; 16];

pub fn to_body_id(body_hash: &Hash) -> BodyId {
    std::array::from_fn(|index| body_hash.0[index])
}

/// Returns whether another copy of a body with `outcome` would change nothing.
pub fn is_decisive(outcome: Outcome) -> bool {
    outcome.uses_id() || outcome.is_repeat()
}

/// Returns whether `outcome` ends a submission, although the same body can succeed in a new one.
pub fn is_refusal(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::OverQuota | Outcome::Unmigrated)
}

pub(crate) fn ends_submission(outcome: Outcome) -> bool {
    is_decisive(outcome) || is_refusal(outcome)
}

/// Iterates over the batches of a block with their outcomes.
pub fn iter_batch_outcomes(
    finalized: &FinalizedBlock,
) -> impl Iterator<Item = (&Batch, &[Outcome])> {
    let mut outcomes = &finalized.outcomes[..];
    finalized.block.get_batches().iter().map(move |batch| {
        let own_outcomes = outcomes.split_off(..batch.get_transfer_count());
        (batch, own_outcomes.expect("each transfer has an outcome"))
    })
}
