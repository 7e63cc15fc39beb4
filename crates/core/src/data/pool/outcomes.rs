//! What a finalized block changes in the pool: it retires batches (D10), and counts for or against
//! their origins (D11).

use delmora_types::{Batch, FinalizedBlock, Hash, Outcome, Slot};

use super::{Content, OFFER_LIFETIME_SLOTS, Pool};
use crate::context::Context;
use crate::data::copies::{is_decisive, is_repetitive, iter_body_ids};
use crate::message::{BatchOffer, Envelope};

/// A retired batch is remembered for this many slots, so that a late offer is not proposed again.
const RETIREMENT_SLOTS: u64 = 32;
/// A batch that others have overtaken stays for this many slots, while a proposal that is on its
/// way may still need it. A copy stays longer and charged, which limits the rate at which an origin
/// can have copies verified.
const OVERTAKEN_ORIGINAL_SLOTS: u64 = 2;
const OVERTAKEN_COPY_SLOTS: u64 = 16;

/// Iterates over the batches of a block with their outcomes.
pub(in crate::data) fn iter_batch_outcomes(
    finalized: &FinalizedBlock,
) -> impl Iterator<Item = (&Batch, &[Outcome])> {
    let mut outcomes = &finalized.outcomes[..];
    finalized.block.get_batches().iter().map(move |batch| {
        let own_outcomes = outcomes.split_off(..batch.get_transfer_count());
        (batch, own_outcomes.expect("each transfer has an outcome"))
    })
}

fn is_halted(context: &Context) -> bool {
    context.get_overdue_slot_count() > context.get_parameters().window / 4
}

impl Pool {
    /// Counts a reply against its origin if a block waits for it, since every validator may be
    /// fetching that batch from one proposer. Call it before inserting the batch.
    pub(in crate::data) fn record_reply(&mut self, context: &Context, offer: &BatchOffer) {
        let Envelope { origin, target, .. } = offer.envelope;
        let is_excused = is_halted(context)
            || context.get_timing().is_saturated()
            || context.chain.delivered <= self.halt_aftermath_end
            || context.was_disconnected(origin, target);
        if !is_excused && self.get_quota_owner(&offer.batch.get_digest()).is_some() {
            self.accounts
                .record_bytes(origin, 0, offer.batch.get_byte_size());
        }
    }

    /// Retires a batch of the block that is delivered in `slot`.
    pub fn mark_finalized(&mut self, digest: Hash, slot: Slot) {
        let entry = self.entries.entry(digest).or_default();
        entry.retired_until = Some(slot + RETIREMENT_SLOTS);
        entry.remove_fetch_charge(&mut self.fetched_bytes);
    }

    /// Records the execution of a delivered block.
    pub fn record_outcomes(&mut self, context: &Context, finalized: &FinalizedBlock) {
        let (slot, window) = (finalized.link.slot, context.get_parameters().window);
        if is_halted(context) {
            self.halt_aftermath_end = slot + window + OFFER_LIFETIME_SLOTS;
        }
        for (batch, outcomes) in iter_batch_outcomes(finalized) {
            self.record_batch_outcomes(slot, batch, outcomes);
        }
        self.accounts.close_block();
    }

    fn record_batch_outcomes(&mut self, slot: Slot, batch: &Batch, outcomes: &[Outcome]) {
        let entry = self.entries.entry(batch.get_digest()).or_default();
        self.copies.record_outcomes(entry.holder, batch, outcomes);
        // Any bytes pass as a record, so records count against their origin.
        let (mut applied_bytes, mut wasted_bytes) = (0, batch.get_record().map_or(0, <[u8]>::len));
        // The signatures and proofs of bundles are divided among all transfers.
        let own_bytes: usize = batch.iter().map(|item| item.as_bytes().len()).sum();
        let share_bytes = (batch.get_byte_size() - own_bytes) / batch.get_transfer_count().max(1);
        for ((transfer, id), outcome) in batch.iter().zip(iter_body_ids(batch)).zip(outcomes) {
            let byte_count = share_bytes + transfer.as_bytes().len();
            match outcome {
                Outcome::Applied => applied_bytes += byte_count,
                Outcome::Expired if slot <= self.halt_aftermath_end => {}
                // Anyone can copy a pending transfer into an earlier position.
                _ if self.copies.get_outcome(&id) == Some(Outcome::Applied) => {}
                _ => wasted_bytes += byte_count,
            }
        }
        for offer in std::mem::take(&mut entry.offers) {
            let account = self.accounts.get_mut(offer.envelope.origin);
            account.usage_bytes -= offer.charge_bytes;
            account.surplus_bytes += batch.get_byte_size();
            self.accounts
                .record_bytes(offer.envelope.origin, applied_bytes, wasted_bytes);
        }
        // Its origin may seal the same transfers again, which gives the same digest.
        if !outcomes.iter().copied().any(is_decisive) {
            entry.retired_until = None;
        }
    }

    /// Retires the batches that missed `slot` and of which other batches have decided too much, or
    /// whose keys are revoked from the next slot on (S2).
    /// Their origins see the same blocks, and seal the remaining transfers again.
    pub fn retire_overtaken_batches(&mut self, context: &Context, slot: Slot) {
        let is_decided = |id: &&_| self.copies.get_outcome(id).is_some();
        let mut overtaken = Vec::new();
        for entry in self.entries.values_mut() {
            if entry.has_missed_slot(slot)
                && let Some(batch) = entry.content.get_batch()
                && (matches!(&entry.content, Content::Valid(_, verified) if !context.is_batch_valid(batch, verified, slot.next()))
                    || (entry.pins.is_empty()
                        && is_repetitive(
                            batch,
                            self.copies
                                .get_repeats(entry.holder)
                                .iter()
                                .filter(is_decided)
                                .count(),
                        )))
            {
                overtaken.push(entry);
            }
        }
        for entry in overtaken {
            entry.retired_until = Some(slot + RETIREMENT_SLOTS);
            entry.remove_from_index(&mut self.copies);
            for offer in &mut entry.offers {
                offer.expires = slot + OVERTAKEN_COPY_SLOTS;
                if !offer.is_copy {
                    offer.expires = slot + OVERTAKEN_ORIGINAL_SLOTS;
                    self.accounts.get_mut(offer.envelope.origin).usage_bytes -=
                        std::mem::take(&mut offer.charge_bytes);
                }
            }
        }
    }
}
