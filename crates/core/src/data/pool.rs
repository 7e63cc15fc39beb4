//! The batch pool (D4, R3): batches by digest, with quotas, pins and expiry.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use delmora_types::{Batch, Genesis, Hash, Slot, ValidatorIndex};

use crate::job::BatchVerdict;
use crate::message::Envelope;

/// An unpinned batch is dropped this many slots after its target.
pub(super) const OFFER_LIFETIME_SLOTS: u64 = 16;
/// Charged per batch on top of its bytes, so that a quota also bounds the entry count.
const ENTRY_OVERHEAD_BYTES: usize = 512;

pub(super) fn get_charge_bytes(batch: &Batch) -> usize {
    batch.get_byte_size() + ENTRY_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) enum Content {
    #[default]
    Missing,
    Unverified(Batch),
    Valid(Batch),
    Invalid,
}

impl Content {
    fn get_batch(&self) -> Option<&Batch> {
        match self {
            Self::Unverified(batch) | Self::Valid(batch) => Some(batch),
            Self::Missing | Self::Invalid => None,
        }
    }
}

/// A block needs the batch, so it may be fetched (R4).
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// The validator whose quota pays for it.
    pub quota_owner: ValidatorIndex,
    /// The block is certified or is the next to finalize, so no quota applies.
    pub is_urgent: bool,
}

#[derive(Default)]
struct Entry {
    content: Content,
    /// An envelope that is not verified yet. Until it is, the deliverer pays for the batch.
    envelope: Option<Envelope>,
    charge: Option<(ValidatorIndex, usize)>,
    /// The first slot that may propose the batch. `None` if it was never offered.
    target: Option<Slot>,
    arrival_index: u64,
    /// The target under which a relay of this region forwarded the batch.
    relayed_target: Option<Slot>,
    /// The quota owners of all demands for the batch while it is missing, in ascending order.
    quota_owners: Vec<ValidatorIndex>,
    is_urgent: bool,
    /// The number of blocks in each slot that contain the batch.
    pins: BTreeMap<Slot, u32>,
    logged_through: Slot,
    is_finalized: bool,
    expires: Slot,
}

/// A verified batch that no finalized block contains.
pub(super) struct Proposable {
    pub digest: Hash,
    pub owner: ValidatorIndex,
    pub target: Slot,
    pub arrival_index: u64,
    pub byte_size: usize,
}

pub(crate) struct Pool {
    /// No output depends on its iteration order.
    entries: HashMap<Hash, Entry>,
    usage_bytes: Vec<usize>,
    quota_bytes: usize,
    arrival_count: u64,
    /// Unverified batches that no job holds, with the time by which a job should start.
    pub(super) verification_queue: BTreeMap<Hash, u64>,
    /// Offered batches that are unverified, in a job or not, by target.
    unverified_targets: BTreeSet<(Slot, Hash)>,
    /// Slots whose proposer waits for a verification result.
    waiting_slots: BTreeSet<Slot>,
    /// The offered transfers that were queued for verification since the last job started.
    pub(super) queued_transfer_count: usize,
    /// Changes whenever an incomplete block could have become complete or fetchable.
    pub(super) generation: u64,
}

impl Pool {
    pub fn new(genesis: &Genesis) -> Self {
        let validator_count = genesis.get_validator_count();
        // The quotas of f validators stay under about 270 blocks in a large network.
        let quota_blocks = (800 / validator_count).clamp(3, 8);
        Self::with_quota(
            validator_count,
            quota_blocks * genesis.get_parameters().max_block_bytes,
        )
    }

    fn with_quota(validator_count: usize, quota_bytes: usize) -> Self {
        Self {
            entries: HashMap::new(),
            usage_bytes: vec![0; validator_count],
            quota_bytes,
            arrival_count: 0,
            verification_queue: BTreeMap::new(),
            unverified_targets: BTreeSet::new(),
            waiting_slots: BTreeSet::new(),
            queued_transfer_count: 0,
            generation: 0,
        }
    }

    pub(super) fn get_quota_bytes(&self) -> usize {
        self.quota_bytes
    }

    fn has_capacity(&self, owner: ValidatorIndex) -> bool {
        self.usage_bytes[owner.to_usize()] < self.quota_bytes
    }

    /// Returns the usage of all validators, counting at most `cap_bytes` of each. An origin that stops
    /// when this sum at its own usage reaches a limit gets a max-min fair share of that limit.
    pub(super) fn sum_capped_usage(&self, cap_bytes: usize) -> usize {
        self.usage_bytes
            .iter()
            .map(|usage_bytes| cap_bytes.min(*usage_bytes))
            .sum()
    }

    fn set_charge(
        usage_bytes: &mut [usize],
        entry: &mut Entry,
        charge: Option<(ValidatorIndex, usize)>,
    ) {
        if let Some((owner, byte_count)) = std::mem::replace(&mut entry.charge, charge) {
            usage_bytes[owner.to_usize()] -= byte_count;
        }
        if let Some((owner, byte_count)) = charge {
            usage_bytes[owner.to_usize()] += byte_count;
        }
    }

    pub(super) fn get_content(&self, digest: &Hash) -> &Content {
        self.entries
            .get(digest)
            .map_or(&Content::Missing, |entry| &entry.content)
    }

    /// Returns the batch whether or not its signatures are checked; its digest identifies it.
    pub fn get_batch(&self, digest: &Hash) -> Option<&Batch> {
        self.get_content(digest).get_batch()
    }

    /// Returns who pays for a missing batch that a block needs, unless all their quotas are used up.
    /// The proposals of a coin view share most batches, so the least used quota pays.
    pub fn get_quota_owner(&self, digest: &Hash) -> Option<ValidatorIndex> {
        let entry = (self.entries.get(digest))
            .filter(|entry| matches!(entry.content, Content::Missing) && !entry.pins.is_empty())?;
        (entry.quota_owners.iter().copied())
            .min_by_key(|quota_owner| self.usage_bytes[quota_owner.to_usize()])
            .filter(|quota_owner| entry.is_urgent || self.has_capacity(*quota_owner))
    }

    /// Returns one of the validators that proposed a missing batch, and so should hold it.
    pub fn select_source(&self, digest: &Hash, offset: usize) -> Option<ValidatorIndex> {
        let quota_owners = &self.entries.get(digest)?.quota_owners;
        Some(quota_owners[offset.checked_rem(quota_owners.len())?])
    }

    /// Returns whether a recently finalized block holds the batch.
    pub(super) fn is_finalized(&self, digest: &Hash) -> bool {
        self.entries
            .get(digest)
            .is_some_and(|entry| entry.is_finalized)
    }

    fn set_content(
        &mut self,
        owner: ValidatorIndex,
        batch: &Batch,
        content: Content,
    ) -> &mut Entry {
        self.arrival_count += 1;
        self.generation += 1;
        let entry = self.entries.entry(batch.get_digest()).or_default();
        (entry.content, entry.arrival_index) = (content, self.arrival_count);
        Self::set_charge(
            &mut self.usage_bytes,
            entry,
            Some((owner, get_charge_bytes(batch))),
        );
        entry
    }

    /// Adds a batch that a block needs, if it may be fetched.
    pub fn insert_fetched(&mut self, batch: &Batch) -> bool {
        let Some(quota_owner) = self.get_quota_owner(&batch.get_digest()) else {
            return false;
        };
        self.set_content(quota_owner, batch, Content::Unverified(batch.clone()));
        self.verification_queue.insert(batch.get_digest(), 0);
        true
    }

    /// Adds a batch that `sender` pushed, and returns whether the pool now holds it for proposals.
    pub(super) fn insert_offered(
        &mut self,
        sender: ValidatorIndex,
        envelope: Envelope,
        batch: &Batch,
        verify_by_ms: u64,
    ) -> bool {
        let digest = batch.get_digest();
        let is_finalized = self.is_finalized(&digest);
        if matches!(self.get_content(&digest), Content::Missing) {
            if is_finalized || !self.has_capacity(sender) {
                self.insert_fetched(batch);
                return false;
            }
            let entry = self.set_content(sender, batch, Content::Unverified(batch.clone()));
            entry.envelope = Some(envelope).filter(|envelope| envelope.origin != sender);
            let verify_by_ms = if entry.pins.is_empty() {
                verify_by_ms
            } else {
                0
            };
            self.verification_queue.insert(digest, verify_by_ms);
            self.queued_transfer_count += batch.get_transfer_count();
            self.unverified_targets.insert((envelope.target, digest));
        }
        self.set_target(&digest, envelope.target);
        !is_finalized && self.get_batch(&digest).is_some()
    }

    /// Adds a batch whose signatures are already checked: an own batch, or one from the WAL.
    pub fn insert_valid(&mut self, owner: ValidatorIndex, batch: &Batch, logged_through: Slot) {
        let entry = self.set_content(owner, batch, Content::Valid(batch.clone()));
        entry.logged_through = entry.logged_through.max(logged_through);
    }

    /// Returns the slots that have a block with this batch.
    pub(super) fn iter_pinning_slots(&self, digest: &Hash) -> impl Iterator<Item = Slot> + use<'_> {
        self.entries
            .get(digest)
            .into_iter()
            .flat_map(|entry| entry.pins.keys().copied())
    }

    /// A repeated offer can only make a batch eligible sooner and keep it longer.
    pub(super) fn set_target(&mut self, digest: &Hash, target: Slot) {
        if let Some(entry) = self.entries.get_mut(digest) {
            entry.target = Some(entry.target.map_or(target, |previous| previous.min(target)));
            entry.expires = entry.expires.max(target + OFFER_LIFETIME_SLOTS);
        }
    }

    pub(super) fn mark_relayed(&mut self, digest: &Hash, target: Slot) {
        if let Some(entry) = self.entries.get_mut(digest) {
            entry.relayed_target = Some(target);
        }
    }

    pub(super) fn is_relayed(&self, digest: &Hash, target: Slot) -> bool {
        self.entries
            .get(digest)
            .is_some_and(|entry| entry.relayed_target == Some(target))
    }

    /// Removes a batch from the verification queue and returns what a job needs.
    pub(super) fn take_unverified(&mut self, digest: &Hash) -> Option<(Batch, Option<Envelope>)> {
        self.verification_queue.remove(digest);
        match self.entries.get(digest)? {
            Entry {
                content: Content::Unverified(batch),
                envelope,
                ..
            } => Some((batch.clone(), *envelope)),
            _ => None,
        }
    }

    /// Returns the highest target of the unverified batches, or slot 0.
    pub(super) fn get_last_unverified_target(&self) -> Slot {
        self.unverified_targets
            .last()
            .map_or(Slot(0), |(target, _)| *target)
    }

    /// Starts verifying the batches that `slot` could propose, and returns whether there are any.
    /// The slot is rechecked after the next verification.
    pub fn expedite_verification(&mut self, slot: Slot) -> bool {
        let mut is_waiting = false;
        for (_, digest) in self
            .unverified_targets
            .iter()
            .take_while(|(target, _)| *target <= slot)
        {
            self.verification_queue
                .entry(*digest)
                .and_modify(|deadline_ms| *deadline_ms = 0);
            is_waiting = true;
        }
        self.waiting_slots.insert(slot);
        is_waiting
    }

    /// Applies a job's verdicts and returns the slots that wait for them. An invalid batch stays
    /// charged until it expires, which bounds the verification that one sender can cause.
    pub(super) fn apply_verdicts(&mut self, verdicts: &[BatchVerdict]) -> BTreeSet<Slot> {
        let mut slots = std::mem::take(&mut self.waiting_slots);
        self.generation += 1;
        for verdict in verdicts {
            let Some(entry) = self.entries.get_mut(&verdict.digest) else {
                continue;
            };
            let Content::Unverified(batch) = &entry.content else {
                continue;
            };
            let (batch, envelope) = (batch.clone(), entry.envelope.take());
            slots.extend(entry.pins.keys());
            entry.content = if verdict.are_transfers_valid {
                Content::Valid(batch.clone())
            } else {
                Content::Invalid
            };
            let Some(Envelope { origin, .. }) = envelope.filter(|_| verdict.is_origin_proven)
            else {
                continue;
            };
            let is_kept =
                self.usage_bytes[origin.to_usize()] < self.quota_bytes || !entry.pins.is_empty();
            Self::set_charge(
                &mut self.usage_bytes,
                entry,
                is_kept.then(|| (origin, get_charge_bytes(&batch))),
            );
            if !is_kept {
                entry.content = Content::Missing;
            }
        }
        let is_unverified = |digest| {
            matches!(
                self.entries.get(&digest),
                Some(Entry {
                    content: Content::Unverified(_),
                    ..
                })
            )
        };
        self.unverified_targets
            .retain(|(_, digest)| is_unverified(*digest));
        slots
    }

    pub(super) fn pin_batch(&mut self, digest: Hash, slot: Slot) {
        *self
            .entries
            .entry(digest)
            .or_default()
            .pins
            .entry(slot)
            .or_default() += 1;
        self.verification_queue
            .entry(digest)
            .and_modify(|deadline_ms| *deadline_ms = 0);
    }

    /// Content outlives its last pin until [`Pool::remove_expired`], since a WAL replay may pin it again.
    pub(super) fn unpin_batch(&mut self, digest: &Hash, slot: Slot) {
        let entry = self.entries.get_mut(digest).expect("a pinned entry exists");
        let count = entry.pins.get_mut(&slot).expect("the slot holds a pin");
        *count -= 1;
        if *count == 0 {
            entry.pins.remove(&slot);
        }
        if entry.pins.is_empty() && matches!(entry.content, Content::Missing) && !entry.is_finalized
        {
            self.entries.remove(digest);
        }
    }

    pub(super) fn add_demand(&mut self, digest: &Hash, demand: Demand) {
        let entry = self.entries.get_mut(digest).expect("a pinned entry exists");
        entry.is_urgent |= demand.is_urgent;
        if let Err(index) = entry.quota_owners.binary_search(&demand.quota_owner) {
            entry.quota_owners.insert(index, demand.quota_owner);
        }
    }

    /// Returns a valid batch if the WAL does not retain it through `needed_through`, and records
    /// that the caller logs it through the returned slot: `retain_through`, or its target or last
    /// pinning slot if later.
    pub(super) fn take_unlogged(
        &mut self,
        digest: &Hash,
        needed_through: Slot,
        retain_through: Slot,
    ) -> Option<(Batch, Slot)> {
        let entry = self
            .entries
            .get_mut(digest)
            .filter(|entry| entry.logged_through < needed_through)?;
        let Content::Valid(batch) = &entry.content else {
            return None;
        };
        let last_slot = entry.pins.keys().next_back().copied().max(entry.target);
        entry.logged_through = retain_through.max(last_slot.unwrap_or_default());
        Some((batch.clone(), entry.logged_through))
    }

    pub(super) fn iter_proposable(&self) -> impl Iterator<Item = Proposable> + '_ {
        self.entries
            .iter()
            .filter(|(_, entry)| !entry.is_finalized)
            .filter_map(|(digest, entry)| {
                let Content::Valid(batch) = &entry.content else {
                    return None;
                };
                Some(Proposable {
                    digest: *digest,
                    owner: entry.charge?.0,
                    target: entry.target?,
                    arrival_index: entry.arrival_index,
                    byte_size: batch.get_byte_size(),
                })
            })
    }

    /// Remembers that `slot` finalized the batch, so that a late copy is not proposed again.
    pub fn mark_finalized(&mut self, digest: Hash, slot: Slot) {
        let entry = self.entries.entry(digest).or_default();
        entry.is_finalized = true;
        entry.expires = slot + 2 * OFFER_LIFETIME_SLOTS;
        Self::set_charge(&mut self.usage_bytes, entry, None);
    }

    pub fn remove_expired(&mut self, finalized: Slot) {
        self.generation += 1;
        self.entries.retain(|_, entry| {
            if !entry.pins.is_empty() {
                return true;
            }
            let is_kept = entry.expires > finalized;
            if entry.is_finalized || !is_kept {
                entry.content = Content::Missing;
                Self::set_charge(&mut self.usage_bytes, entry, None);
            }
            is_kept
        });
        self.entries.shrink_to_fit();
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_byte_count(&self) -> usize {
        let batches = self
            .entries
            .values()
            .filter_map(|entry| entry.content.get_batch());
        batches.map(Batch::get_byte_size).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_fetched_while_any_of_its_proposers_has_quota() {
        let (mut pool, digest) = (Pool::with_quota(4, 1_000), Hash([1; 32]));
        pool.pin_batch(digest, Slot(1));
        let build_demand = |index, is_urgent| Demand {
            quota_owner: ValidatorIndex(index),
            is_urgent,
        };
        pool.add_demand(&digest, build_demand(1, false));
        pool.add_demand(&digest, build_demand(2, false));
        pool.usage_bytes = vec![0, 999, 1_000, 0];
        assert_eq!(pool.get_quota_owner(&digest), Some(ValidatorIndex(1)));
        pool.usage_bytes[1] = 1_001;
        assert_eq!(pool.get_quota_owner(&digest), None);
        pool.add_demand(&digest, build_demand(1, true));
        assert_eq!(pool.get_quota_owner(&digest), Some(ValidatorIndex(2)));
    }
}
