//! The backlog's parts, and what submissions, blocks and configurations change in them.

use std::mem;

use ahash::{HashMap, HashSet};
use delmora_types::{
    Batch, Configuration, FinalizedBlock, Hash, IdRange, IdRules, MemberId, Slot, TransferRef,
    ValidatorIndex,
};

use super::deferrals::{DeferralTimes, Deferrals};
use super::member_usage::MemberUsage;
use super::queued::Queued;
use super::queues::Queues;
use crate::body_id::{BodyId, ends_submission, iter_batch_outcomes, to_body_id};
use crate::{Run, Selection};

/// At most this many transfers of another origin's batch are looked up.
const SAMPLE_COUNT: usize = 16;

/// An offer is compared with this many runs of a member. Beyond them it uses the set of the member's bodies,
/// which is built once for each block.
const MAX_SCANNED_RUN_COUNT: usize = 1024;

/// Returns `false` only if none of `runs` matches. It reads at most [`MAX_SCANNED_RUN_COUNT`] + 1.
fn may_have_match<T>(runs: impl Iterator<Item = T>, is_match: impl Fn(T) -> bool) -> bool {
    (runs.enumerate()).any(|(index, run)| index >= MAX_SCANNED_RUN_COUNT || is_match(run))
}

/// An own batch that no block has held.
pub(super) struct Sealed {
    pub digest: Hash,
    pub target: Slot,
    pub is_bulk: bool,
    /// Its transfers that no block has decided.
    pub parts: Vec<Queued>,
}

/// The accepted transfers of an origin that no block has decided: queued, deferred or sealed (D2, D10).
/// Its work is proportional to the runs, unless other origins hold transfers of the same members.
pub struct Backlog {
    /// Every transfer here is valid under this configuration, which is or was in force.
    pub(super) configuration: Configuration,
    pub(super) queues: Queues,
    pub(super) deferrals: Deferrals,
    /// Oldest first.
    pub(super) sealed: Vec<Sealed>,
    /// The bodies that were unsealed since the last block, of the members that other origins' batches have had since.
    unsealed_bodies: HashMap<MemberId, HashSet<BodyId>>,
    /// Runs were queued since the members' classes were computed.
    pub(super) are_classes_stale: bool,
}

impl Backlog {
    /// `usage_bytes` is the argument of [`Self::close_block`] until the first block.
    pub fn new(configuration: &Configuration, usage_bytes: usize) -> Self {
        Self {
            configuration: configuration.clone(),
            queues: Queues::new(MemberUsage::new(usage_bytes)),
            deferrals: Deferrals::default(),
            sealed: Vec::new(),
            unsealed_bodies: HashMap::default(),
            are_classes_stale: false,
        }
    }

    /// Returns the bytes that wait for a seal in the bulk class or in the other.
    pub fn get_class_bytes(&self, is_bulk: bool) -> usize {
        self.queues.get_byte_count(is_bulk)
    }

    /// Returns the bytes that wait for a seal.
    pub fn get_queued_bytes(&self) -> usize {
        self.get_class_bytes(false) + self.get_class_bytes(true)
    }

    /// Returns the bytes that are queued or deferred.
    pub fn get_unsealed_bytes(&self) -> usize {
        self.get_queued_bytes() + self.deferrals.byte_count
    }

    /// Applies `update` to every part of the members that `is_selected`, and drops those that it empties.
    fn update_parts(
        &mut self,
        is_selected: impl Fn(MemberId) -> bool,
        mut update: impl FnMut(&mut Queued),
    ) {
        for sealed in &mut self.sealed {
            let parts = sealed.parts.iter_mut();
            (parts.filter(|queued| is_selected(queued.get_member()))).for_each(&mut update);
        }
        self.deferrals.update_parts(&is_selected, &mut update);
        self.queues.update_parts(&is_selected, update);
    }

    fn drop_transfers(&mut self, mut select: impl FnMut(&Queued) -> Selection) {
        self.update_parts(|_| true, |queued| queued.remove_selection(select(queued)));
    }

    /// Queues the transfers of `run` that are still valid, and returns them. They were verified under
    /// `verified`, which [`Self::apply_configuration`] has seen. The WAL keeps them through `retained_through`.
    pub fn push_run(
        &mut self,
        run: Run,
        verified: &Configuration,
        monotonic_ms: u64,
        retained_through: Slot,
    ) -> Option<Run> {
        let rules = IdRules::from_configuration(&self.configuration);
        let mut queued = Queued::new(run, rules, monotonic_ms, retained_through);
        queued.remove_selection(select_invalid(&queued, &self.configuration, verified));
        let run = (!queued.is_empty()).then(|| queued.to_run())?;
        if let Some(bodies) = self.unsealed_bodies.get_mut(&run.get_member()) {
            bodies.extend(run.get_body_hashes().iter().map(to_body_id));
        }
        self.queues.push_part(queued, false);
        self.are_classes_stale = true;
        Some(run)
    }

    /// S2: drops the transfers that are not valid under `configuration`, which has come into force,
    /// unless their signatures are still to be checked.
    pub fn apply_configuration(&mut self, configuration: &Configuration, is_verified: bool) {
        let previous = mem::replace(&mut self.configuration, configuration.clone());
        // Protocol version 4 confines a dated id to its range.
        let rules = IdRules::from_configuration(configuration);
        self.update_parts(|_| true, |queued| queued.set_rules(rules));
        if is_verified && previous.get_members() != configuration.get_members() {
            self.drop_transfers(|queued| select_invalid(queued, configuration, &previous));
        }
    }

    /// Drops the transfers whose indexes `find_invalid` returns, in ascending order.
    pub fn drop_invalid(&mut self, find_invalid: impl FnOnce(&[TransferRef<'_>]) -> Vec<usize>) {
        let mut parts = Vec::new();
        self.update_parts(|_| true, |queued| parts.push(queued.clone()));
        let transfers = parts.iter().flat_map(|queued| {
            (queued.get_selection().iter()).map(|index| queued.run.get_transfer(index))
        });
        let invalid = find_invalid(&Vec::from_iter(transfers));
        let mut flags = (0..).map(|index| invalid.binary_search(&index).is_ok());
        self.drop_transfers(|queued| {
            queued
                .get_selection()
                .filter(|_| flags.next() == Some(true))
        });
    }

    /// Drops the transfers that no block from `next_start_ms` on applies. D10: also drops those whose validity
    /// starts over half a window after `clock_ms`, which is due to a clock that was ahead, or to a dated id
    /// from before version 4. The margin tolerates a clock that steps back.
    pub fn drop_untimely(&mut self, next_start_ms: u64, clock_ms: u64) {
        let window_ms = (self.configuration.get_parameters()).get_deduplication_window_ms();
        let max_start_ms = clock_ms.max(next_start_ms).saturating_add(window_ms / 2);
        self.drop_transfers(|queued| queued.select_untimely(max_start_ms, next_start_ms));
    }

    /// Returns the transfers whose records a prune through `slot` may delete, for the caller to log
    /// again through `retain_through`.
    pub fn renew_runs(&mut self, slot: Slot, retain_through: Slot) -> Vec<Run> {
        let mut runs = Vec::new();
        let renew = |queued: &mut Queued| {
            if queued.retained_through <= slot && !queued.is_empty() {
                queued.retained_through = retain_through;
                runs.push(queued.to_run());
            }
        };
        self.update_parts(|_| true, renew);
        runs
    }

    fn iter_unsealed(&self, member: MemberId) -> impl Iterator<Item = &Queued> {
        (self.queues.iter_parts(member)).chain(self.deferrals.iter_parts(member))
    }

    /// D10: notes another `origin` as a co-holder if its `batch` has an unsealed own transfer.
    pub fn record_offer(&mut self, origin: ValidatorIndex, batch: &Batch, clock_ms: u64) {
        if self.get_unsealed_bytes() == 0 {
            return;
        }
        let step = batch.get_transfer_count() / SAMPLE_COUNT + 1;
        for (member, indexes, ids) in batch.iter_member_ids() {
            let samples = (indexes.start.next_multiple_of(step)..indexes.end).step_by(step);
            let overlaps = |queued: &Queued| queued.overlaps(ids);
            if samples.len() == 0 || !may_have_match(self.iter_unsealed(member), overlaps) {
                continue;
            }
            if !self.unsealed_bodies.contains_key(&member) {
                let bodies = self.iter_unsealed(member).flat_map(|queued| {
                    (queued.get_selection().iter()).map(|index| queued.get_body_id(index))
                });
                self.unsealed_bodies.insert(member, bodies.collect());
            }
            let mut ids = samples.map(|index| to_body_id(&batch.get_body_hashes()[index]));
            if ids.any(|id| self.unsealed_bodies[&member].contains(&id)) {
                self.deferrals.record_co_holder(member, origin, clock_ms);
            }
        }
    }

    /// Forgets the transfers that `finalized` decides or refuses.
    pub fn record_outcomes(&mut self, finalized: &FinalizedBlock) {
        self.unsealed_bodies = HashMap::default();
        let mut other_batches = Vec::new();
        for (batch, outcomes) in iter_batch_outcomes(finalized) {
            let digest = batch.get_digest();
            let mut own = (self
                .sealed
                .iter_mut()
                .filter(|sealed| sealed.digest == digest))
            .peekable();
            if own.peek().is_none() || !outcomes.iter().all(|outcome| outcome.uses_id()) {
                other_batches.push((batch, outcomes));
            } else {
                own.for_each(|sealed| sealed.parts.clear());
            }
        }
        let mut sealed_ids = HashMap::<MemberId, IdRange>::default();
        for queued in self.sealed.iter().flat_map(|sealed| &sealed.parts) {
            extend_ids(&mut sealed_ids, queued.get_member(), queued.run.get_ids());
        }
        if sealed_ids.is_empty() && self.get_unsealed_bytes() == 0 {
            return;
        }
        let (mut ended_ids, mut ended) = (HashMap::default(), HashSet::default());
        for (batch, outcomes) in other_batches {
            for (member, indexes, ids) in batch.iter_member_ids() {
                if sealed_ids.get(&member).is_some_and(|own| own.overlaps(ids))
                    || self
                        .iter_unsealed(member)
                        .any(|queued| queued.overlaps(ids))
                {
                    extend_ids(&mut ended_ids, member, ids);
                    let indexes = indexes.filter(|index| ends_submission(outcomes[*index]));
                    ended.extend(indexes.map(|index| to_body_id(&batch.get_body_hashes()[index])));
                }
            }
        }
        if !ended.is_empty() {
            let remove_ended = |queued: &mut Queued| {
                if queued.overlaps(ended_ids[&queued.get_member()]) {
                    queued.remove_selection(queued.select_bodies(|id| ended.contains(id)));
                }
            };
            self.update_parts(|member| ended_ids.contains_key(&member), remove_ended);
        }
    }

    /// Ends the work on the block of `slot`. It queues again the transfers of the batches that `find_lost` names,
    /// and those whose deferral has ended. `find_lost` also tells whether only the batch's digest was at fault.
    /// Members share `usage_bytes` before they are bulk. Only an origin that `is_sealing` a backlog stays a co-holder.
    pub fn close_block(
        &mut self,
        slot: Slot,
        usage_bytes: usize,
        times: DeferralTimes,
        is_sealing: impl Fn(ValidatorIndex) -> bool,
        find_lost: impl Fn(&Hash) -> Option<bool>,
    ) {
        let mut parts = self.deferrals.take_due_parts(times, is_sealing);
        let usage = &mut self.queues.usage;
        usage.close_block(usage_bytes);
        self.sealed.retain_mut(|sealed| {
            sealed.parts.retain(|queued| !queued.is_empty());
            let Some(is_digest_retired) = find_lost(&sealed.digest) else {
                for queued in sealed.parts.iter().filter(|_| sealed.target <= slot) {
                    let (member, byte_count) = (queued.get_member(), queued.get_charged_size());
                    usage.record_overdue(member, byte_count, sealed.is_bulk);
                }
                return true;
            };
            for queued in &mut sealed.parts {
                // Only other transfers beside it change a retired digest.
                queued.requeue_count = match is_digest_retired {
                    true => 0,
                    false => queued.requeue_count.saturating_add(1),
                };
            }
            parts.append(&mut sealed.parts);
            false
        });
        self.sealed.shrink_to(2 * self.sealed.len());
        self.queues.remove_empty_queues();
        self.queues.update_classes();
        for queued in parts.into_iter().rev() {
            self.queues.push_part(queued, true);
            self.are_classes_stale = true;
        }
    }
}

fn extend_ids(member_ids: &mut HashMap<MemberId, IdRange>, member: MemberId, ids: IdRange) {
    let known = member_ids.entry(member).or_insert(ids);
    *known = known.join(ids);
}

/// Selects the transfers of `queued` that were `verified` under one configuration and are invalid under `other`.
pub(super) fn select_invalid(
    queued: &Queued,
    other: &Configuration,
    verified: &Configuration,
) -> Selection {
    let mut invalid = Selection::default();
    if other.get_number() != verified.get_number() {
        let (run, mut unknown_indexes) = (&queued.run, Vec::new());
        invalid = queued
            .get_selection()
            .filter(|index| match run.find_signer(index) {
                Some(key) => {
                    !other.accepts_key(run.get_member(), key)
                        || !other.accepts_fields(run.get_transfer(index))
                }
                None => {
                    unknown_indexes.push(index);
                    false
                }
            });
        let transfers = unknown_indexes.iter().map(|index| run.get_transfer(*index));
        (other.iter_invalid_transfers(transfers, verified))
            .for_each(|position| invalid.insert(unknown_indexes[position]));
    }
    invalid
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB1103.
    #[test]
    fn an_offer_scans_a_bounded_part_of_a_queue() {
        assert!(!may_have_match(0..MAX_SCANNED_RUN_COUNT, |_| false));
        assert!(may_have_match(0..10, |index| index == 9));
        let mut runs = 0..100_000;
        assert!(may_have_match(&mut runs, |_| false));
        assert_eq!(runs.start, MAX_SCANNED_RUN_COUNT + 1);
    }
}
