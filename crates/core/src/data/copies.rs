//! Finds the transfers that several batches of the pool hold, or that a recent block has decided (D10).

use ahash::HashMap;
use delmora_types::{Batch, Hash, Outcome};

/// The first half of the hash of a transfer's body.
pub(super) type BodyId = [u8; 16];

pub(super) fn to_body_id(body_hash: &Hash) -> BodyId {
    std::array::from_fn(|index| body_hash.0[index])
}

pub(super) fn iter_body_ids(batch: &Batch) -> impl Iterator<Item = BodyId> {
    batch.get_body_hashes().iter().map(to_body_id)
}

/// Returns whether another copy of a body with `outcome` would change nothing.
pub(super) fn is_decisive(outcome: Outcome) -> bool {
    match outcome {
        Outcome::Applied
        | Outcome::Marked
        | Outcome::LimitExceeded
        | Outcome::Duplicate
        | Outcome::Conflict => true,
        Outcome::Early | Outcome::Expired | Outcome::OverQuota | Outcome::Unmigrated => false,
    }
}

/// Returns whether `outcome` ends a submission without using its id. The same body can succeed later.
pub(super) fn is_refusal(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::OverQuota | Outcome::Unmigrated)
}

/// Returns whether `repeat_count` of the transfers of `batch` are too many to spend space on.
pub(super) fn is_repetitive(batch: &Batch, repeat_count: usize) -> bool {
    repeat_count * 8 > batch.get_transfer_count()
}

/// Names one batch of the index.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct HolderId(u32);

struct Copies {
    count: u32,
    /// The first holder, until its list of repeats has this body.
    unlisted_holder: Option<HolderId>,
    /// The first decisive outcome.
    outcome: Option<Outcome>,
}

/// No output depends on the iteration order of its maps.
#[derive(Default)]
pub(super) struct CopyIndex {
    bodies: HashMap<BodyId, Copies>,
    /// The bodies of each batch that have or had another copy. Most batches have none.
    repeats: HashMap<HolderId, Vec<BodyId>>,
    last_holder: HolderId,
}

impl CopyIndex {
    pub fn insert_batch(&mut self, batch: &Batch) -> HolderId {
        self.last_holder.0 = self.last_holder.0.wrapping_add(1);
        let holder = self.last_holder;
        for id in iter_body_ids(batch) {
            let copies = self.bodies.entry(id).or_insert(Copies {
                count: 0,
                unlisted_holder: Some(holder),
                outcome: None,
            });
            copies.count += 1;
            if copies.count > 1 {
                for holder in copies.unlisted_holder.take().into_iter().chain([holder]) {
                    self.repeats.entry(holder).or_default().push(id);
                }
            }
        }
        holder
    }

    pub fn remove_batch(&mut self, holder: HolderId, batch: &Batch) {
        self.repeats.remove(&holder);
        for id in iter_body_ids(batch) {
            let copies = self.bodies.get_mut(&id).expect("the batch is indexed");
            copies.count -= 1;
            if copies.count == 0 {
                self.bodies.remove(&id);
            }
        }
    }

    /// Keeps room for about one more block.
    pub fn release_spare_memory(&mut self) {
        self.bodies.shrink_to(self.bodies.len() * 5 / 4);
        self.repeats.shrink_to_fit();
    }

    /// Records the outcomes of a block's batch. `holder` is that batch, if it is indexed.
    pub fn record_outcomes(
        &mut self,
        holder: Option<HolderId>,
        batch: &Batch,
        outcomes: &[Outcome],
    ) {
        for (id, outcome) in iter_body_ids(batch).zip(outcomes) {
            if let Some(copies) = self.bodies.get_mut(&id).filter(|_| is_decisive(*outcome)) {
                copies.outcome.get_or_insert(*outcome);
                if let Some(other) = copies
                    .unlisted_holder
                    .take_if(|other| Some(*other) != holder)
                {
                    self.repeats.entry(other).or_default().push(id);
                }
            }
        }
    }

    pub fn contains_body(&self, id: &BodyId) -> bool {
        self.bodies.contains_key(id)
    }

    /// Returns the first decisive outcome of a body, for as long as a batch holds it.
    pub fn get_outcome(&self, id: &BodyId) -> Option<Outcome> {
        self.bodies.get(id)?.outcome
    }

    /// Counts the transfers of a batch that a block has decided through another batch.
    pub fn count_decided(&self, holder: Option<HolderId>) -> usize {
        let repeats = self.get_repeats(holder).iter();
        repeats.filter(|id| self.get_outcome(id).is_some()).count()
    }

    pub fn get_repeats(&self, holder: Option<HolderId>) -> &[BodyId] {
        let repeats = holder.and_then(|holder| self.repeats.get(&holder));
        repeats.map_or(&[], Vec::as_slice)
    }
}
