//! P6 across the deduplication window: no block contradicts an answer that a client could hold.
//! It follows `docs/encodings.md`, and shares no logic with the ledger.

use delmora_types::{AbsenceClaim, FinalizedBlock, Hash, Slot, TransferKey};
use rustc_hash::FxHashMap;

use crate::Verdict;
use crate::violation::require;

#[derive(Default)]
struct KeyAnswers {
    /// A receipt rules out every other body whose deadline is at most this.
    covered_until_ms: Option<u64>,
    /// The bodies that were applied, or skipped as repeats.
    settled_bodies: Vec<Hash>,
    applied_expiries_ms: Vec<u64>,
    absent_expiries_ms: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct Answers {
    keys: FxHashMap<TransferKey, KeyAnswers>,
    /// The claim that each applied transfer refutes, and its slot.
    pub applied: Vec<(AbsenceClaim, Slot)>,
}

impl Answers {
    pub fn record_block(&mut self, finalized: &FinalizedBlock, window_ms: u64) -> Verdict {
        let (slot, timestamp_ms) = (
            finalized.link.slot,
            finalized.block.get_header().timestamp_ms,
        );
        for (transfer, outcome) in finalized.iter_outcomes() {
            let (key, body_hash) = (transfer.get_key(), transfer.compute_body_hash());
            let answers = self.keys.entry(key).or_default();
            if outcome.uses_id() {
                let expires_at_ms = transfer.get_expires_at_ms();
                let is_covered =
                    answers.covered_until_ms >= transfer.get_deadline_ms(window_ms).or(Some(0));
                require!(
                    !is_covered && !answers.settled_bodies.contains(&body_hash),
                    ExactlyOnce,
                    "{key:?} took effect again in slot {slot}"
                );
                require!(
                    !answers.absent_expiries_ms.contains(&expires_at_ms),
                    ExactlyOnce,
                    "{key:?} took effect in slot {slot}, after its absence was attested"
                );
                let id_time_ms = key
                    .get_time_ms()
                    .filter(|time_ms| *time_ms <= timestamp_ms + window_ms);
                answers.covered_until_ms = Some(match finalized.execution {
                    Some(_) => timestamp_ms.max(id_time_ms.unwrap_or(0)) + window_ms,
                    None => u64::MAX,
                });
                answers.applied_expiries_ms.push(expires_at_ms);
                self.applied.push((transfer.into(), slot));
            }
            if (outcome.uses_id() || outcome.is_repeat())
                && !answers.settled_bodies.contains(&body_hash)
            {
                answers.settled_bodies.push(body_hash);
            }
        }
        Ok(())
    }

    /// Records that a validator signs `claim`.
    pub fn record_absence(&mut self, claim: &AbsenceClaim) -> Verdict {
        let answers = self.keys.entry(claim.key).or_default();
        require!(
            !answers.applied_expiries_ms.contains(&claim.expires_at_ms),
            ExactlyOnce,
            "{claim:?} is attested, but it took effect"
        );
        answers.absent_expiries_ms.push(claim.expires_at_ms);
        Ok(())
    }
}
