//! The origins' offers of the pool's batches. Each is charged to its own origin and has its own
//! target, so that no origin can affect another's by offering the same batch.

use delmora_types::{Batch, Hash, Slot, ValidatorIndex};

use super::{Content, Pool, get_charge_bytes};
use crate::Message;
use crate::context::Context;
use crate::data::copies::{BodyId, is_repetitive};
use crate::message::{BatchOffer, Envelope, Route};

/// An offer lasts this many slots after its target or its arrival. It exceeds the time in which
/// full blocks empty the pool (D7).
pub(in crate::data) const OFFER_LIFETIME_SLOTS: u64 = 64;

pub(in crate::data) struct Offer {
    pub envelope: Envelope,
    pub(super) charge_bytes: usize,
    pub(super) expires: Slot,
    /// The pool had much of the batch's content before this offer.
    pub(super) is_copy: bool,
    /// When a relay of this region last forwarded it.
    pub relayed_ms: Option<u64>,
    /// How often this validator has forwarded it, and when it may again.
    pub forward_count: u32,
    pub next_forward_ms: u64,
}

/// An offer of a verified batch that no finalized block contains.
pub(in crate::data) struct Proposable<'a> {
    pub envelope: &'a Envelope,
    pub batch: &'a Batch,
    /// Its transfers that have another copy.
    pub repeats: &'a [BodyId],
}

impl Pool {
    pub(in crate::data) fn iter_offers(
        &self,
        digest: &Hash,
    ) -> impl Iterator<Item = &Offer> + use<'_> {
        self.entries
            .get(digest)
            .into_iter()
            .flat_map(|entry| &entry.offers)
    }

    /// Returns the offer of `origin`, unless its batch is retired, invalid or dropped.
    pub(in crate::data) fn find_live_offer(
        &mut self,
        digest: &Hash,
        origin: ValidatorIndex,
    ) -> Option<&mut Offer> {
        let entry = self.entries.get_mut(digest)?;
        let is_live = entry.retired_until.is_none() && entry.content.get_batch().is_some();
        (entry.offers.iter_mut()).find(|offer| is_live && offer.envelope.origin == origin)
    }

    /// Adds an offer unless its batch is retired or its origin has offered it already.
    pub(in crate::data) fn insert_offer(
        &mut self,
        envelope: Envelope,
        batch: &Batch,
        delivered: Slot,
        verify_by_ms: u64,
    ) {
        let digest = batch.get_digest();
        let entry = self.entries.entry(digest).or_default();
        if entry.retired_until.is_some()
            || entry
                .offers
                .iter()
                .any(|offer| offer.envelope.origin == envelope.origin)
        {
            return self.insert_fetched(batch);
        }
        if matches!(entry.content, Content::Missing) {
            entry.set_content(&mut self.copies, Content::Unverified(batch.clone()));
            entry.is_postponed = true;
            self.generation += 1;
        }
        let is_copy = !entry.offers.is_empty()
            || is_repetitive(batch, self.copies.get_repeats(entry.holder).len());
        if entry.is_postponed
            && (!is_copy
                || !entry.pins.is_empty()
                || self.accounts.has_copy_allowance(envelope.origin))
        {
            entry.is_postponed = false;
            let verify_by_ms = if entry.pins.is_empty() {
                verify_by_ms
            } else {
                0
            };
            self.verification_queue.insert(digest, verify_by_ms);
            self.queued_transfer_count += batch.get_transfer_count();
            self.unverified_targets.insert((envelope.target, digest));
        }
        let charge_bytes = get_charge_bytes(batch);
        self.accounts.get_mut(envelope.origin).usage_bytes += charge_bytes;
        entry.offers.reserve_exact(1);
        entry.offers.push(Offer {
            envelope,
            charge_bytes,
            expires: envelope.target.max(delivered) + OFFER_LIFETIME_SLOTS,
            is_copy,
            relayed_ms: None,
            forward_count: 0,
            next_forward_ms: 0,
        });
    }

    /// Returns whether the batch is a copy that is neither verified nor forwarded yet (D4).
    pub(in crate::data) fn is_postponed(&self, digest: &Hash) -> bool {
        (self.entries.get(digest)).is_some_and(|entry| entry.is_postponed)
    }

    /// Queues one allowance of the postponed batches that are still pending after `slot`, oldest
    /// first, since the other copies of their transfers may have failed.
    pub(super) fn resume_postponed_batches(&mut self, slot: Slot) {
        let mut entries: Vec<_> = (self.entries.iter_mut())
            .filter(|(_, entry)| entry.is_postponed && entry.has_missed_slot(slot))
            .collect();
        entries.sort_unstable_by_key(|(digest, entry)| (entry.offers[0].expires, **digest));
        let mut free_bytes = self.accounts.get_copy_allowance_bytes();
        for (digest, entry) in entries {
            if free_bytes == 0 {
                break;
            }
            free_bytes = free_bytes.saturating_sub(entry.offers[0].charge_bytes);
            entry.is_postponed = false;
            self.verification_queue.insert(*digest, 0);
        }
    }

    /// Answers a request for a batch. With the envelope, the requester can hold the origin to
    /// account for a batch that it sent only to the proposer (D11).
    pub fn build_reply(&self, digest: &Hash) -> Option<Message> {
        let batch = self.get_batch(digest)?.clone();
        Some(match self.iter_offers(digest).next() {
            Some(&Offer { envelope, .. }) => Message::BatchOffer(BatchOffer {
                route: Route::Reply,
                is_closing: false,
                envelope,
                batch,
            }),
            None => Message::Batch(batch),
        })
    }

    /// Returns the transfers of this batch that have another copy.
    pub(in crate::data) fn get_repeats(&self, digest: &Hash) -> &[BodyId] {
        self.copies
            .get_repeats(self.entries.get(digest).and_then(|entry| entry.holder))
    }

    pub(in crate::data) fn iter_proposable<'a>(
        &'a self,
        context: &'a Context,
        slot: Slot,
    ) -> impl Iterator<Item = Proposable<'a>> {
        let batches = self
            .entries
            .values()
            .filter_map(move |entry| match &entry.content {
                Content::Valid(batch, verified)
                    if entry.retired_until.is_none()
                        && context.is_batch_valid(batch, verified, slot) =>
                {
                    Some((entry, batch))
                }
                _ => None,
            });
        batches.flat_map(|(entry, batch)| {
            let repeats = self.copies.get_repeats(entry.holder);
            entry.offers.iter().map(move |offer| Proposable {
                envelope: &offer.envelope,
                batch,
                repeats,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::dealer::deal_network;
    use delmora_types::{Parameters, Signature, TransferBody};

    use super::*;

    const TARGET: Slot = Slot(4);

    /// Offers 63 fixed transfers and one that depends on `number`. Returns the batch's digest.
    fn offer_copy(pool: &mut Pool, origin: u16, number: u128) -> Hash {
        let signature = Signature([0; 64]);
        let build_transfer = |id: u128| {
            let body = TransferBody {
                id: id.to_be_bytes(),
                amount_minor: 1,
                currency: "EUR".to_owned(),
                ..TransferBody::default()
            };
            body.with_signature(signature).unwrap()
        };
        let transfers = Vec::from_iter((1..64).chain([64 + number]).map(build_transfer));
        let batch = Batch::from_transfers(&transfers).unwrap();
        let envelope = Envelope {
            origin: ValidatorIndex(origin),
            target: TARGET,
            is_bulk: false,
            signature,
        };
        pool.insert_offer(envelope, &batch, Slot(0), 1_000);
        batch.get_digest()
    }

    /// Returns a pool with 200 batches of origin 0, and the digest of the last.
    fn create_flooded_pool() -> (Pool, Hash) {
        let validators = [0, 1, 2, 3].map(|index| ("region", format!("validator-{index}:7000")));
        let network = deal_network(1, Parameters::new(0), &validators, 1).unwrap();
        let mut pool = Pool::default();
        pool.accounts.set_limits(&network.genesis);
        (1..200).for_each(|number| _ = offer_copy(&mut pool, 0, number));
        let digest = offer_copy(&mut pool, 0, 0);
        assert!(!pool.verification_queue.contains_key(&digest));
        (pool, digest)
    }

    #[test]
    fn copies_are_verified_on_arrival_only_within_their_origins_allowance() {
        let (mut pool, digest) = create_flooded_pool();
        let batch_bytes = pool.get_batch(&digest).unwrap().get_byte_size();
        let queued_bytes = pool.verification_queue.len() * batch_bytes;
        assert!(
            (400_000..=500_000).contains(&queued_bytes),
            "{queued_bytes}"
        );
        for number in [0, 200] {
            let digest = offer_copy(&mut pool, 1, number);
            assert_eq!(pool.verification_queue.get(&digest), Some(&1_000));
        }
    }

    #[test]
    fn a_postponed_copy_is_verified_when_a_block_needs_it() {
        let (mut pool, digest) = create_flooded_pool();
        pool.pin_batch(digest, TARGET);
        assert_eq!(pool.verification_queue.get(&digest), Some(&0));
    }

    #[test]
    fn postponed_copies_are_verified_at_a_limited_rate_after_their_target() {
        let (mut pool, digest) = create_flooded_pool();
        let charge_bytes = get_charge_bytes(pool.get_batch(&digest).unwrap());
        let initial_count = pool.verification_queue.len();
        for slot_count in 0..10 {
            pool.remove_expired(TARGET.saturating_sub(1) + slot_count as u64);
            let expected_count = initial_count + slot_count * 250_000_usize.div_ceil(charge_bytes);
            assert_eq!(pool.verification_queue.len(), expected_count.min(200));
        }
        assert_eq!(pool.verification_queue.len(), 200);
    }
}
