//! Which batches a fresh block takes (D3, D11). See `journal/batch-selection.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use delmora_types::{Batch, Hash, Header, Slot, ValidatorIndex};
use foldhash::HashSet;

use super::accounts::Accounts;
use super::copies::{BodyId, is_repetitive};
use super::misses::is_chain_timely;
use super::pool::Proposable;
use super::{DataStore, Pool};
use crate::chain::iter_slots;
use crate::context::Context;
use crate::message::MAX_BLOCK_BATCHES;
use crate::timing;

/// Wasteful origins together fill at most this fraction of a block.
const WASTEFUL_FRACTION: usize = 8;
/// A proposer repeats the batches of late proposals only if there are at most this many.
const MAX_LATE_PROPOSAL_COUNT: usize = 2;

/// A batch that is still pending this many slots after its target is *overdue*.
const OVERDUE_SLOTS: u64 = 16;

/// A block that is being filled.
struct Draft<'a> {
    pool: &'a Pool,
    max_block_bytes: usize,
    digests: Vec<Hash>,
    free_bytes: usize,
    wasteful_bytes: usize,
    /// A block takes one record of each origin, which bounds the work of its execution (G2).
    record_origins: Vec<ValidatorIndex>,
    /// The pool's accounts after the known blocks and the batches taken so far.
    accounts: Accounts,
    /// What those blocks and batches hold. Only bodies with several copies are listed.
    covered_digests: HashSet<Hash>,
    covered_bodies: HashSet<BodyId>,
}

/// A batch belongs to the first slot from its target on whose block is not yet known. Concurrent
/// proposers therefore take disjoint batches without talking to each other.
pub(crate) fn select_batches(context: &Context, store: &DataStore, slot: Slot) -> Vec<Hash> {
    let (mut draft, mut unknown_slots) = (Draft::new(context, slot, &store.pool), Vec::new());
    // A proposal for a slot that has not started would otherwise reserve batches for a whole window.
    let has_started =
        |other: &Slot| *other <= slot || get_start_ms(context, *other) <= context.get_clock_ms();
    for other in iter_slots(context.chain.get_window()).take_while(has_started) {
        match store.blocks.get_expected(other) {
            Some(manifest) if other != slot => draft.add_known_block(manifest.get_digests()),
            None if other < slot && other > context.chain.delivered => unknown_slots.push(other),
            _ => {}
        }
    }
    let mut offers: Vec<_> = store
        .pool
        .iter_proposable(context, slot)
        .filter(|offer| offer.envelope.target <= slot)
        .collect();
    // If some earlier slot is always unknown, a batch that missed its target belongs to no slot.
    let is_own = |Proposable {
                      envelope, batch, ..
                  }: &mut Proposable<'_>| {
        Some(&envelope.target) > unknown_slots.last()
            || (envelope.target + OVERDUE_SLOTS <= context.chain.delivered
                && is_assigned(&batch.get_digest(), slot, context.get_parameters().window))
    };
    draft.add_offers(offers.extract_if(.., is_own).collect());
    // A late proposer may be faulty, and must not hold back the batches that have missed their target.
    if unknown_slots.len() <= MAX_LATE_PROPOSAL_COUNT && is_chain_timely(context) {
        offers.retain(|offer| !unknown_slots.contains(&offer.envelope.target));
        unknown_slots.retain(|other| !is_proposal_late(context, *other, slot));
        offers.retain(|offer| Some(&offer.envelope.target) > unknown_slots.last());
        draft.add_offers(offers);
    }
    draft.digests
}

/// Returns whether `slot` may take the overdue batch `digest`. Each batch has one slot in a window's
/// worth, so that a backlog spreads over concurrent slots. That slot is drawn anew each time, so
/// that the batch reaches every leader.
fn is_assigned(digest: &Hash, slot: Slot, window: u64) -> bool {
    let Hash(random) = Hash::compute(&[&digest.0, &(slot.0 / window).to_be_bytes()]);
    u64::from(u16::from_be_bytes([random[0], random[1]])) % window == slot.0 % window
}

fn get_start_ms(context: &Context, slot: Slot) -> u64 {
    context
        .chain
        .get_schedule(slot)
        .map_or(u64::MAX, |schedule| schedule.start_ms)
}

/// Returns whether a correct leader's proposal for `earlier` arrives before `slot` starts.
fn is_proposal_late(context: &Context, earlier: Slot, slot: Slot) -> bool {
    context
        .select_responsive_leader(earlier)
        .is_none_or(|leader| {
            let delay_ms = timing::get_proposal_delay_ms(
                context.peers.get_round_trip_ms(leader),
                context.peers.get_delays(),
            );
            get_start_ms(context, earlier) + delay_ms <= get_start_ms(context, slot)
        })
}

impl<'a> Draft<'a> {
    fn new(context: &Context, slot: Slot, pool: &'a Pool) -> Self {
        let max_block_bytes = context.get_committee(slot).get_parameters().max_block_bytes;
        Self {
            pool,
            max_block_bytes,
            digests: Vec::new(),
            free_bytes: max_block_bytes - Header::BYTE_SIZE,
            wasteful_bytes: 0,
            record_origins: Vec::new(),
            accounts: pool.accounts.clone(),
            covered_digests: HashSet::default(),
            covered_bodies: HashSet::default(),
        }
    }

    fn cover_batch(&mut self, digest: Hash) {
        self.covered_digests.insert(digest);
        self.covered_bodies.extend(self.pool.get_repeats(&digest));
        // Tiny batches would otherwise use up `MAX_BLOCK_BATCHES`.
        let byte_count = self
            .pool
            .get_batch(&digest)
            .map_or(0, Batch::get_byte_size)
            .max(self.max_block_bytes / MAX_BLOCK_BATCHES);
        for offer in self.pool.iter_offers(&digest) {
            self.accounts.get_mut(offer.envelope.origin).surplus_bytes += byte_count;
        }
    }

    fn add_known_block(&mut self, digests: &[Hash]) {
        digests.iter().for_each(|digest| self.cover_batch(*digest));
        self.accounts.close_block();
    }

    /// Origins take turns by bytes, each until its next batch does not fit. Batches that repeat
    /// too many transfers get what is left.
    fn add_offers(&mut self, mut offers: Vec<Proposable<'_>>) {
        offers.sort_by_cached_key(
            |Proposable {
                 envelope, batch, ..
             }| {
                (
                    envelope.is_bulk,
                    envelope.target,
                    batch.get_digest(),
                    envelope.origin,
                )
            },
        );
        let mut stacks = BTreeMap::<_, Vec<_>>::new();
        for (index, offer) in offers.iter().enumerate().rev() {
            stacks.entry(offer.envelope.origin).or_default().push(index);
        }
        let rank_offer = |accounts: &Accounts, index: usize| {
            let origin = offers[index].envelope.origin;
            Reverse((
                accounts.is_wasteful(origin),
                accounts.get(origin).surplus_bytes,
                index,
            ))
        };
        let mut turns: BinaryHeap<_> = stacks
            .values_mut()
            .filter_map(Vec::pop)
            .map(|index| rank_offer(&self.accounts, index))
            .collect();
        let mut repetitive = Vec::new();
        while let Some(Reverse((_, _, index))) = turns.pop() {
            let offer = &offers[index];
            if offer.batch.get_record().is_some() {
                let origin = offer.envelope.origin;
                if !self.record_origins.contains(&origin)
                    && !self.covered_digests.contains(&offer.batch.get_digest())
                    && self.try_take_offer(offer)
                {
                    self.record_origins.push(origin);
                }
            } else if is_repetitive(offer.batch, self.count_repeats(offer)) {
                repetitive.push(offer);
            } else if !self.try_take_offer(offer) {
                continue;
            }
            let next_index = stacks.get_mut(&offer.envelope.origin).and_then(Vec::pop);
            turns.extend(next_index.map(|index| rank_offer(&self.accounts, index)));
        }
        for offer in repetitive {
            if self.count_repeats(offer) < offer.batch.get_transfer_count() {
                self.try_take_offer(offer);
            }
        }
    }

    /// Counts the transfers of `offer` that are decided or covered.
    fn count_repeats(&self, offer: &Proposable<'_>) -> usize {
        if self.covered_digests.contains(&offer.batch.get_digest()) {
            return offer.batch.get_transfer_count();
        }
        let is_repeat = |id: &&BodyId| {
            self.covered_bodies.contains(*id) || self.pool.copies.get_outcome(id).is_some()
        };
        offer.repeats.iter().filter(is_repeat).count()
    }

    fn try_take_offer(&mut self, offer: &Proposable<'_>) -> bool {
        let (is_wasteful, byte_count) = (
            self.accounts.is_wasteful(offer.envelope.origin),
            offer.batch.get_byte_size(),
        );
        let has_room = byte_count <= self.free_bytes
            && self.digests.len() < MAX_BLOCK_BATCHES
            && (!is_wasteful || self.wasteful_bytes < self.max_block_bytes / WASTEFUL_FRACTION);
        if has_room {
            self.digests.push(offer.batch.get_digest());
            self.free_bytes -= byte_count;
            self.wasteful_bytes += if is_wasteful { byte_count } else { 0 };
            self.cover_batch(offer.batch.get_digest());
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn an_overdue_batch_has_one_slot_in_each_window_and_reaches_every_leader() {
        for (leader_count, window) in [(4, 64), (13, 64), (16, 4)] {
            let slots: Vec<_> = (0..256 * window)
                .filter(|slot| is_assigned(&Hash([1; 32]), Slot(*slot), window))
                .collect();
            assert!(slots.iter().map(|slot| slot / window).eq(0..256));
            let leaders: BTreeSet<_> = slots.iter().map(|slot| slot % leader_count).collect();
            assert_eq!(leaders.len() as u64, leader_count);
        }
    }
}
