//! Finds the transfers that several batches of the pool hold, or that a recent block has decided (D10).
//!
//! Nearly every transfer comes from one origin, which seals it once. So a member's bodies are indexed only
//! where their [`IdRange`] overlaps that of another origin's batch, or of a duplicate that a block skipped.

use std::collections::hash_map::Entry;
use std::ops::Range;

use ahash::HashMap;
use delmora_types::{Batch, IdRange, MemberId, Outcome, ValidatorIndex};
use smallvec::SmallVec;

use crate::Run;
use crate::body_id::{BodyId, is_decisive, to_body_id};

/// Indexing more batches at once would hold up a validator that is already late. So of a member with more,
/// older decided ones are skipped, and all are if only a fetched or synced batch suggests copies.
const MAX_CATCH_UP_BATCHES: usize = 128;

/// A member with more parts is *crowded*: all of them count as overlapping, so that no query scans them. Otherwise
/// a flood of tiny batches would take quadratic time.
const MAX_SCANNED_PARTS: usize = 4096;

/// A member is also crowded with more parts than this for each transfer of its mean part. One batch can
/// have a part of hundreds of members, so the scans must be bounded by the transfers that pay for them.
const MAX_SCANNED_PARTS_PER_TRANSFER: usize = 512;

/// Returns whether `repeat_count` of the transfers of `batch` are too many to spend space on.
pub fn is_repetitive(batch: &Batch, repeat_count: usize) -> bool {
    repeat_count * 8 > batch.get_transfer_count()
}

/// Names one batch of the index.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct HolderId(u32);

/// The first origin that offered a batch. A fetched or restored batch has none.
type Origin = Option<ValidatorIndex>;

/// Consecutive transfers of one member in a batch.
struct Segment {
    member: MemberId,
    indexes: Range<u32>,
    ids: IdRange,
    is_indexed: bool,
}

impl Segment {
    fn get_indexes(&self) -> Range<usize> {
        self.indexes.start as usize..self.indexes.end as usize
    }
}

struct Holder {
    batch: Batch,
    origin: Origin,
    /// Sorted by member.
    segments: Vec<Segment>,
    /// Empty until a block holds the batch.
    outcomes: Box<[Outcome]>,
}

type Holders = HashMap<HolderId, Holder>;

impl Holder {
    fn get_decisive_outcome(&self, index: usize) -> Option<Outcome> {
        (self.outcomes.get(index).copied()).filter(|outcome| is_decisive(*outcome))
    }

    /// Iterates over the members, each with its ids and its number of transfers.
    fn iter_members(&self) -> impl Iterator<Item = (MemberId, IdRange, u32)> {
        self.segments
            .chunk_by(|a, b| a.member == b.member)
            .map(|segments| {
                let ids = segments.iter().map(|segment| segment.ids);
                let counts = segments.iter().map(|segment| segment.indexes.len() as u32);
                (
                    segments[0].member,
                    ids.fold(segments[0].ids, IdRange::join),
                    counts.sum(),
                )
            })
    }
}

/// The transfers of one member in one batch.
struct Part {
    holder: HolderId,
    origin: Origin,
    ids: IdRange,
    transfer_count: u32,
    /// Also set if it was skipped as old.
    is_indexed: bool,
}

#[derive(Default)]
struct Member {
    /// The number of batches with its transfers from each origin that has any.
    origin_counts: SmallVec<[(Origin, u32); 2]>,
    /// Oldest first. It can list removed batches.
    parts: SmallVec<[Part; 2]>,
    /// The sum over `parts`.
    transfer_count: usize,
    /// This many of the oldest parts are indexed or removed.
    indexed_prefix_length: usize,
    /// The batches that have an indexed part.
    indexed_count: u32,
}

impl Member {
    fn is_crowded(&self) -> bool {
        let part_count = self.parts.len();
        part_count > MAX_SCANNED_PARTS
            || part_count * part_count > MAX_SCANNED_PARTS_PER_TRANSFER * self.transfer_count
    }

    /// Iterates over the parts that overlap `ids` and that `is_selected`, newest first.
    fn iter_overlaps(
        &self,
        holders: &Holders,
        ids: IdRange,
        is_selected: impl Fn(&Part) -> bool,
    ) -> impl Iterator<Item = &Part> {
        self.parts.iter().rev().filter(move |part| {
            part.ids.overlaps(ids) && is_selected(part) && holders.contains_key(&part.holder)
        })
    }

    /// Returns whether few parts that overlap `ids` wait to be indexed.
    fn is_small(&self, holders: &Holders, ids: IdRange) -> bool {
        let mut unindexed = self.iter_overlaps(holders, ids, |part| !part.is_indexed);
        match self.is_crowded() {
            true => self.parts.len() - self.indexed_prefix_length <= MAX_CATCH_UP_BATCHES,
            false => unindexed.nth(MAX_CATCH_UP_BATCHES).is_none(),
        }
    }

    /// Returns whether a batch overlaps `ids` whose origin `is_selected`.
    fn has_overlap(
        &self,
        holders: &Holders,
        ids: IdRange,
        is_selected: impl Fn(Origin) -> bool,
    ) -> bool {
        let mut overlaps = self.iter_overlaps(holders, ids, |part| is_selected(part.origin));
        (self.origin_counts.iter()).any(|(origin, _)| is_selected(*origin))
            && (self.is_crowded() || overlaps.next().is_some())
    }

    /// Returns whether a batch of `origin` with `ids` may share a body with that of another origin.
    fn may_have_copies(&self, holders: &Holders, ids: IdRange, origin: Origin) -> bool {
        origin.is_some()
            && self.has_overlap(holders, ids, |other| other.is_some() && other != origin)
            || self.has_overlap(holders, ids, |other| other != origin)
                && self.is_small(holders, ids)
    }
}

enum Copies {
    /// One batch has had the body, at this index. Its outcome is that batch's.
    Sole(HolderId, u32),
    /// The lists of repeats of this many batches have it.
    Listed {
        count: u32,
        /// A decisive outcome: the use of its id, if it had one.
        outcome: Option<Outcome>,
    },
}

/// The indexed bodies.
#[derive(Default)]
struct Bodies {
    copies: HashMap<BodyId, Copies>,
    /// The bodies of each batch that have or had another copy. Most batches have none.
    repeats: HashMap<HolderId, Vec<BodyId>>,
}

impl Bodies {
    /// Lists the body among the repeats of its sole holder, and returns its count and its outcome.
    fn list_body(
        &mut self,
        holders: &Holders,
        id: BodyId,
    ) -> Option<(&mut u32, &mut Option<Outcome>)> {
        let copies = self.copies.get_mut(&id)?;
        if let Copies::Sole(holder, index) = *copies {
            self.repeats.entry(holder).or_default().push(id);
            let outcome = holders[&holder].get_decisive_outcome(index as usize);
            *copies = Copies::Listed { count: 1, outcome };
        }
        match copies {
            Copies::Listed { count, outcome } => Some((count, outcome)),
            Copies::Sole(..) => None,
        }
    }

    /// Indexes the transfers at `indexes` of the batch `id`.
    fn insert_bodies(&mut self, holders: &Holders, id: HolderId, indexes: Range<usize>) {
        let holder = &holders[&id];
        for index in indexes {
            let body_id = to_body_id(&holder.batch.get_body_hashes()[index]);
            if let Entry::Vacant(entry) = self.copies.entry(body_id) {
                entry.insert(Copies::Sole(id, index as u32));
            } else if let Some((count, outcome)) = self.list_body(holders, body_id) {
                *count += 1;
                merge_outcome(outcome, holder.get_decisive_outcome(index));
                self.repeats.entry(id).or_default().push(body_id);
            }
        }
    }

    fn remove_body(&mut self, id: BodyId) {
        let Entry::Occupied(mut entry) = self.copies.entry(id) else {
            panic!("the body is not indexed");
        };
        match entry.get_mut() {
            Copies::Listed {
                count: count @ 2.., ..
            } => *count -= 1,
            _ => _ = entry.remove(),
        }
    }

    /// Records the outcomes of the transfers at `indexes` of a block's batch, which is `holder` if the index has it.
    fn record_outcomes(
        &mut self,
        holders: &Holders,
        holder: Option<HolderId>,
        (batch, outcomes): (&Batch, &[Outcome]),
        indexes: Range<usize>,
    ) {
        for index in indexes.filter(|index| is_decisive(outcomes[*index])) {
            let id = to_body_id(&batch.get_body_hashes()[index]);
            if !matches!(self.copies.get(&id), Some(Copies::Sole(sole, _)) if Some(*sole) == holder)
                && let Some((_, outcome)) = self.list_body(holders, id)
            {
                merge_outcome(outcome, Some(outcomes[index]));
            }
        }
    }
}

fn merge_outcome(known: &mut Option<Outcome>, new: Option<Outcome>) {
    if !known.is_some_and(Outcome::uses_id) {
        *known = new.or(*known);
    }
}

/// No output depends on the iteration order of its maps.
#[derive(Default)]
pub struct CopyIndex {
    holders: Holders,
    members: HashMap<MemberId, Member>,
    bodies: Bodies,
    last_holder: HolderId,
}

impl CopyIndex {
    pub fn insert_batch(&mut self, batch: &Batch, origin: Origin) -> HolderId {
        self.last_holder.0 = self.last_holder.0.wrapping_add(1);
        let id = self.last_holder;
        let mut segments =
            Vec::from_iter(batch.iter_member_ids().map(|(member, range, ids)| Segment {
                member,
                indexes: range.start as u32..range.end as u32,
                ids,
                is_indexed: false,
            }));
        segments.sort_by_key(|segment| segment.member);
        let holder = Holder {
            batch: batch.clone(),
            origin,
            segments,
            outcomes: Box::default(),
        };
        let mut shared_members = Vec::new();
        for (member_id, ids, transfer_count) in holder.iter_members() {
            let member = self.members.entry(member_id).or_default();
            let is_shared = member.may_have_copies(&self.holders, ids, origin);
            shared_members.extend(is_shared.then_some((member_id, ids)));
            member.parts.push(Part {
                holder: id,
                origin,
                ids,
                transfer_count,
                is_indexed: false,
            });
            member.transfer_count += transfer_count as usize;
            match (member.origin_counts.iter_mut()).find(|(other, _)| *other == origin) {
                Some((_, count)) => *count += 1,
                None => member.origin_counts.push((origin, 1)),
            }
        }
        self.holders.insert(id, holder);
        (shared_members.into_iter()).for_each(|(member, ids)| self.index_overlaps(member, ids));
        id
    }

    pub fn remove_batch(&mut self, id: HolderId) {
        let holder = self.holders.remove(&id).expect("the batch is in the index");
        self.bodies.repeats.remove(&id);
        for segment in holder.segments.iter().filter(|segment| segment.is_indexed) {
            for body_hash in &holder.batch.get_body_hashes()[segment.get_indexes()] {
                self.bodies.remove_body(to_body_id(body_hash));
            }
        }
        for segments in holder.segments.chunk_by(|a, b| a.member == b.member) {
            let member_id = segments[0].member;
            let member = (self.members.get_mut(&member_id)).expect("a batch's member is listed");
            member.indexed_count -= u32::from(segments[0].is_indexed);
            member.origin_counts.retain(|(origin, count)| {
                *count -= u32::from(*origin == holder.origin);
                *count > 0
            });
            let batch_count: u32 = member.origin_counts.iter().map(|(_, count)| count).sum();
            if batch_count == 0 {
                self.members.remove(&member_id);
            } else if member.parts.len() > 2 * batch_count as usize {
                (member.parts).retain(|part| self.holders.contains_key(&part.holder));
                member.indexed_prefix_length = 0;
                member.transfer_count = (member.parts.iter())
                    .map(|part| part.transfer_count as usize)
                    .sum();
            }
        }
    }

    /// Indexes the bodies of `member` in the batches that overlap `ids`.
    fn index_overlaps(&mut self, member: MemberId, ids: IdRange) {
        let Some(state) = self.members.get_mut(&member) else {
            return;
        };
        let (is_crowded, first_index) = (state.is_crowded(), state.indexed_prefix_length);
        if is_crowded {
            state.indexed_prefix_length = state.parts.len();
        }
        let unindexed = (state.parts[first_index..].iter_mut()).filter(|part| {
            !part.is_indexed
                && (is_crowded || part.ids.overlaps(ids))
                && self.holders.contains_key(&part.holder)
        });
        let unindexed = Vec::from_iter(unindexed);
        let old_count = unindexed.len().saturating_sub(MAX_CATCH_UP_BATCHES);
        for (position, part) in unindexed.into_iter().enumerate() {
            let id = part.holder;
            part.is_indexed = true;
            let holder = self.holders.get_mut(&id);
            let Some(Holder { segments, .. }) =
                holder.filter(|holder| position >= old_count || holder.outcomes.is_empty())
            else {
                continue;
            };
            state.indexed_count += 1;
            let first = segments.partition_point(|segment| segment.member < member);
            let segments = (segments[first..].iter_mut()).take_while(|item| item.member == member);
            let mark_indexed = |segment: &mut Segment| {
                segment.is_indexed = true;
                segment.get_indexes()
            };
            for indexes in Vec::from_iter(segments.map(mark_indexed)) {
                self.bodies.insert_bodies(&self.holders, id, indexes);
            }
        }
    }

    /// Keeps room for half as much again, so that a steady load rehashes nothing.
    pub fn release_spare_memory(&mut self) {
        let copies = &mut self.bodies.copies;
        copies.shrink_to(copies.len() * 3 / 2);
        self.bodies.repeats.shrink_to_fit();
        self.holders.shrink_to(2 * self.holders.len());
        self.members.shrink_to(2 * self.members.len());
    }

    /// Records the outcomes of a block's batch. `holder` is that batch, if the index has it.
    pub fn record_outcomes(
        &mut self,
        holder: Option<HolderId>,
        batch: &Batch,
        outcomes: &[Outcome],
    ) {
        for (member, indexes, ids) in batch.iter_member_ids() {
            let is_small = |state: &Member| state.is_small(&self.holders, ids);
            if outcomes[indexes].contains(&Outcome::Duplicate)
                || holder.is_none() && self.members.get(&member).is_some_and(is_small)
            {
                self.index_overlaps(member, ids);
            }
        }
        let Some(id) = holder else {
            for (member, indexes, ids) in batch.iter_member_ids() {
                if self.has_indexed_overlap(member, ids) {
                    (self.bodies).record_outcomes(&self.holders, None, (batch, outcomes), indexes);
                }
            }
            return;
        };
        (self
            .holders
            .get_mut(&id)
            .expect("the batch is in the index"))
        .outcomes = outcomes.into();
        if self.bodies.repeats.contains_key(&id) {
            for segment in self.holders[&id]
                .segments
                .iter()
                .filter(|segment| segment.is_indexed)
            {
                let indexes = segment.get_indexes();
                (self.bodies).record_outcomes(&self.holders, holder, (batch, outcomes), indexes);
            }
        }
    }

    /// Iterates over the origins of the batches that hold transfers of `member`.
    pub(crate) fn iter_origins(&self, member: MemberId) -> impl Iterator<Item = Origin> {
        let member = self.members.get(&member).into_iter();
        (member.flat_map(|member| &member.origin_counts)).map(|(origin, _)| *origin)
    }

    fn has_indexed_overlap(&self, member: MemberId, ids: IdRange) -> bool {
        let member = (self.members.get(&member)).filter(|member| member.indexed_count > 0);
        member.is_some_and(|member| {
            let mut overlaps = member.iter_overlaps(&self.holders, ids, |part| part.is_indexed);
            member.is_crowded() || overlaps.next().is_some()
        })
    }

    /// Indexes the batches of other origins than `own_origin` that may hold transfers of `run`. Returns
    /// whether an indexed batch may hold one.
    pub(crate) fn index_copies(&mut self, run: &Run, own_origin: Origin) -> bool {
        let (member, ids) = (run.get_member(), run.get_ids());
        let is_shared =
            |state: &Member| state.has_overlap(&self.holders, ids, |origin| origin != own_origin);
        if self.members.get(&member).is_some_and(is_shared) {
            self.index_overlaps(member, ids);
        }
        self.has_indexed_overlap(member, ids)
    }

    pub(crate) fn contains_body(&self, id: &BodyId) -> bool {
        self.bodies.copies.contains_key(id)
    }

    /// Returns the decisive outcome of an indexed body, for as long as a batch holds it.
    pub fn get_outcome(&self, id: &BodyId) -> Option<Outcome> {
        match self.bodies.copies.get(id)? {
            Copies::Sole(holder, index) => {
                self.holders[holder].get_decisive_outcome(*index as usize)
            }
            Copies::Listed { outcome, .. } => *outcome,
        }
    }

    /// Counts the transfers of a batch that a block has decided through another batch.
    pub fn count_decided(&self, holder: Option<HolderId>) -> usize {
        let repeats = self.get_repeats(holder).iter();
        repeats.filter(|id| self.get_outcome(id).is_some()).count()
    }

    /// Returns the transfers of a batch that have or had another copy.
    pub fn get_repeats(&self, holder: Option<HolderId>) -> &[BodyId] {
        let repeats = holder.and_then(|holder| self.bodies.repeats.get(&holder));
        repeats.map_or(&[], Vec::as_slice)
    }

    /// Returns the number of indexed bodies.
    pub fn get_body_count(&self) -> usize {
        self.bodies.copies.len()
    }
}
