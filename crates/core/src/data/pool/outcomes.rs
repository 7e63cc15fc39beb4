//! What a finalized block changes in the pool: it retires batches (D10), and counts for or against
//! their origins (D11).

use std::mem;

use delmora_mempool::{
    get_valid_range_ms, is_decisive, is_repetitive, iter_batch_outcomes, to_body_id,
};
use delmora_types::{Batch, FinalizedBlock, Hash, IdRules, Manifest, Outcome, Slot, TransferRef};

use super::{Content, OFFER_LIFETIME_SLOTS, Pool};
use crate::context::Context;
use crate::message::Envelope;

/// A superseded batch stays for this many slots, while a proposal that is on its way may still need it.
const SUPERSEDED_LIFETIME_SLOTS: u64 = 2;
/// That of a penalized origin stays charged for this many, which limits the rate at which the origin can
/// have copies verified. With many more, a member's copies would use up an honest origin's credit.
const PENALIZED_LIFETIME_SLOTS: u64 = 16;

impl Pool {
    /// D7: renews the credit for the batches of a certified block, which a busy validator may verify
    /// and execute much later.
    pub fn release_charges(&mut self, manifest: &Manifest) {
        for digest in manifest.get_digests() {
            for offer in
                (self.entries.get_mut(digest).into_iter()).flat_map(|entry| &mut entry.offers)
            {
                self.accounts[offer.envelope.origin]
                    .release_charge(mem::take(&mut offer.charge_bytes));
            }
        }
    }

    /// Retires a batch of the block that is delivered in `slot`.
    pub fn mark_finalized(&mut self, digest: Hash, slot: Slot) {
        let entry = self.entries.entry(digest).or_default();
        let byte_count = entry.content.get_batch().map_or(0, Batch::get_byte_size);
        *self.delivered_bytes.entry(slot).or_default() += byte_count;
        self.accounts.overload_limit.record_bytes(byte_count);
        entry.retire_batch(slot);
        entry.remove_fetch_charge(&mut self.fetched_bytes);
    }

    /// D7: returns whether the blocks that wait for execution exceed the credit of large blocks.
    pub(in crate::data) fn is_execution_late(&self, finalized: Slot) -> bool {
        let unexecuted = (self.delivered_bytes).range(finalized.next()..);
        let byte_count: usize = unexecuted.map(|(_, byte_count)| byte_count).sum();
        (self.accounts.find_chain_limit_bytes()).is_some_and(|limit_bytes| byte_count > limit_bytes)
    }

    /// Records the execution of a delivered block.
    pub fn record_outcomes(&mut self, context: &Context, finalized: &FinalizedBlock) {
        let (parameters, next) = (context.get_parameters(), finalized.link.slot.next());
        let lifetime_ms = OFFER_LIFETIME_SLOTS * parameters.slot_interval_ms;
        let start_ms = (context.chain.get_schedule(next)).map_or(0, |schedule| schedule.start_ms);
        // A transfer with a later deadline may have been valid when its origin sealed it.
        let rules = IdRules::from_configuration(context.get_committee(next));
        let is_stale = |transfer: TransferRef<'_>| {
            *get_valid_range_ms(transfer, rules).end() < start_ms.saturating_sub(lifetime_ms)
        };
        for (batch, outcomes) in iter_batch_outcomes(finalized) {
            self.record_batch_outcomes(finalized.link.slot, batch, outcomes, is_stale);
        }
        self.accounts.close_block();
        self.delivered_bytes = self.delivered_bytes.split_off(&next);
    }

    fn record_batch_outcomes(
        &mut self,
        slot: Slot,
        batch: &Batch,
        outcomes: &[Outcome],
        is_stale: impl Fn(TransferRef<'_>) -> bool,
    ) {
        let entry = self.entries.entry(batch.get_digest()).or_default();
        self.copies.record_outcomes(entry.holder, batch, outcomes);
        // A block is valid with any record, so the bytes of a record count as wasted.
        let (mut applied_bytes, mut wasted_bytes) = match batch.get_record() {
            Some(record) => (0, record.len()),
            None => (batch.get_byte_size(), 0),
        };
        if !outcomes.iter().all(|outcome| outcome.uses_id()) {
            // The signatures and proofs of bundles are divided among all transfers.
            let own_bytes: usize = batch.iter().map(|item| item.as_bytes().len()).sum();
            let share_bytes = (batch.get_byte_size() - own_bytes) / batch.get_transfer_count();
            applied_bytes = 0;
            for ((transfer, hash), outcome) in
                batch.iter().zip(batch.get_body_hashes()).zip(outcomes)
            {
                let byte_count = share_bytes + transfer.as_bytes().len();
                match outcome {
                    _ if outcome.uses_id() => applied_bytes += byte_count,
                    Outcome::Expired if !is_stale(transfer) => {}
                    // Anyone can copy a pending transfer into an earlier position.
                    _ if (self.copies.get_outcome(&to_body_id(hash)))
                        .is_some_and(Outcome::uses_id) => {}
                    _ => wasted_bytes += byte_count,
                }
            }
        }
        for offer in mem::take(&mut entry.offers) {
            let account = &mut self.accounts[offer.envelope.origin];
            account.release_charge(offer.charge_bytes);
            account.surplus_bytes += batch.get_byte_size();
            self.accounts
                .record_bytes(offer.envelope.origin, applied_bytes, wasted_bytes);
        }
        // Its origin may seal the same transfers again, which gives the same digest and a later target.
        if !outcomes.iter().copied().any(is_decisive) {
            (entry.retired_until, entry.finalized_slot) = (None, Some(slot));
        }
    }

    /// Retires the batches that missed `slot` and of which too much is decided or expired, or whose keys
    /// are revoked from the next slot on (S2).
    /// Their origins see the same blocks, and seal the remaining transfers again.
    pub fn retire_superseded_batches(&mut self, context: &Context, slot: Slot) {
        let next = slot.next();
        let start_ms = (context.chain.get_schedule(next)).map_or(0, |schedule| schedule.start_ms);
        let committee = context.get_committee(next);
        let rules = IdRules::from_configuration(committee);
        let get_deadline_ms =
            |transfer: TransferRef<'_>| *get_valid_range_ms(transfer, rules).end();
        let mut superseded = Vec::new();
        for entry in (self.entries.values_mut()).filter(|entry| entry.has_missed_slot(slot)) {
            let Some(batch) = entry.content.get_batch() else {
                continue;
            };
            let is_revoked = matches!(&entry.content, Content::Valid(_, verified) if !verified.is_batch_valid(context, batch, next));
            let decided_count = self.copies.count_decided(entry.holder);
            let iter_deadlines_ms = || batch.iter().map(get_deadline_ms);
            let min_deadline_ms = *(entry.min_deadline_ms)
                .get_or_insert_with(|| iter_deadlines_ms().min().unwrap_or(u64::MAX));
            let expired_count = match min_deadline_ms < start_ms {
                true => iter_deadlines_ms()
                    .filter(|time_ms| *time_ms < start_ms)
                    .count(),
                false => 0,
            };
            if is_revoked
                || (entry.pins.is_empty() && is_repetitive(batch, decided_count + expired_count))
            {
                superseded.push(entry);
            }
        }
        for entry in &mut superseded {
            entry.retire_batch(slot);
            entry.remove_from_index(&mut self.copies);
            for offer in &mut entry.offers {
                let Envelope { origin, target, .. } = offer.envelope;
                // Honest origins seal copies too: many while the chain is behind, and later fewer
                // than their applied bytes make up for.
                let is_on_time = target > context.pipeline.last_delayed;
                if offer.is_replay || (is_on_time && offer.is_copy) {
                    self.accounts
                        .record_bytes(origin, 0, offer.charge_bytes / 8);
                }
            }
        }
        // All penalties are recorded first, because the order of `superseded` is arbitrary.
        for offer in superseded.into_iter().flat_map(|entry| &mut entry.offers) {
            let origin = offer.envelope.origin;
            if self.accounts.is_penalized(origin) {
                offer.expires = offer.expires.min(slot + PENALIZED_LIFETIME_SLOTS);
            } else {
                offer.expires = slot + SUPERSEDED_LIFETIME_SLOTS;
                self.accounts[origin].release_charge(mem::take(&mut offer.charge_bytes));
            }
        }
    }
}
