//! How transfers leave the table.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use delmora_types::{ChainState, Configuration, FinalizedBlock, IndexEntry};
use parking_lot::MutexGuard;

use super::rules::{is_answered_by_entry, is_decided_by_outcome, is_outdated};
use super::run::{PendingRun, Resolution, Verdict};
use super::shard::Shard;
use super::table::{PendingTable, SHARD_COUNT, count_window_bytes, get_shard_index};
use crate::Run;
use crate::window::{BlockTiming, DecidedRange};

impl<W> PendingTable<W> {
    /// Resolves the transfers of `pending` that need no block. `lookups` has the index entry of each
    /// of its transfers. `tip` must be read after them, because the index drops entries by its time.
    pub fn apply_lookups(
        &self,
        pending: &Arc<PendingRun<W>>,
        lookups: &[Option<IndexEntry>],
        tip: &ChainState,
    ) -> Vec<Resolution<W>> {
        let next_start_ms = tip.get_next_start_ms();
        let decide = |index: usize| {
            let deadline_ms = pending.deadlines_ms[index];
            let entry = lookups[index].filter(|entry| {
                is_answered_by_entry(tip, pending.run.get_transfer(index), deadline_ms, entry)
            });
            (entry.map(Verdict::Indexed))
                .or((deadline_ms < next_start_ms).then_some(Verdict::PastDeadline))
        };
        self.resolve_run(pending, decide)
    }

    /// Resolves the rest of a run that the driver cannot pass to the core.
    pub fn withdraw_run(&self, pending: &Arc<PendingRun<W>>) -> Vec<Resolution<W>> {
        self.resolve_run(pending, |_| Some(Verdict::Withdrawn))
    }

    fn resolve_run(
        &self,
        pending: &Arc<PendingRun<W>>,
        decide: impl FnMut(usize) -> Option<Verdict>,
    ) -> Vec<Resolution<W>> {
        let mut resolutions = Vec::new();
        (self.lock_shard(pending.run.get_member())).resolve_run(pending, decide, &mut resolutions);
        self.release_windows(&resolutions);
        resolutions
    }

    /// Removes from their windows the transfers of `resolutions`, which no block has decided.
    fn release_windows(&self, resolutions: &[Resolution<W>]) {
        for range in resolutions.iter().map(measure_resolution) {
            (self.windows.lock()).remove_bytes(range.member, range.byte_count);
        }
    }

    /// Returns the unresolved transfers of `pending`, for the core. If that is a copy, the quota counts it too.
    pub fn extract_unresolved(&self, pending: &Arc<PendingRun<W>>) -> Option<Run> {
        let run = &pending.run;
        let unresolved = self.lock_shard(run.get_member()).get_unresolved(pending);
        match unresolved {
            unresolved if unresolved.is_empty() => None,
            unresolved if unresolved == run.select_all() => Some(run.clone()),
            unresolved => Some(self.charge_run(&run.extract_selection(unresolved))),
        }
    }

    /// Resolves the transfers that `finalized` decides, and then those that `tip` excludes. One that a
    /// skipped slot has decided remains until it is resubmitted or a block skips it.
    ///
    /// `publish` must make the block readable. It gets the longest wait of the block's own transfers in
    /// milliseconds, and runs before any caller can see that they have left the table.
    pub fn resolve_block(
        &self,
        finalized: &FinalizedBlock,
        tip: &ChainState,
        clock_ms: u64,
        monotonic_ms: u64,
        publish: impl FnOnce(u64),
    ) -> Vec<Resolution<W>> {
        let mut shards = self.shards.each_ref().map(|shard| shard.lock());
        let old_counts = shards.each_ref().map(|shard| shard.get_entry_count());
        let mut resolutions = Vec::new();
        if old_counts != [0; SHARD_COUNT] {
            resolve_matches(&mut shards, finalized, tip, &mut resolutions);
        }
        let admitted_ms = resolutions.iter().map(|item| item.run.admitted_ms).min();
        publish(admitted_ms.map_or(0, |admitted_ms| monotonic_ms.saturating_sub(admitted_ms)));
        let configuration = tip.get_configuration();
        self.quota.lock().apply_configuration(configuration);
        let timing = BlockTiming {
            slot: finalized.link.slot,
            slot_interval_ms: configuration.get_parameters().slot_interval_ms,
            latency_ms: clock_ms.saturating_sub(finalized.block.get_header().timestamp_ms),
            monotonic_ms,
        };
        let ranges = Vec::from_iter(resolutions.iter().map(measure_resolution));
        let decided_count = ranges.len();
        self.windows.lock().record_block(&timing, ranges);
        // After a state sync, the change may be as old as the previous block.
        let change_ms = (self.next_start_ms).swap(tip.get_next_start_ms(), Ordering::Relaxed);
        // D10: the backlog drops them at half a window, and no entry may outlive its copy there.
        let window_ms = configuration.get_parameters().get_deduplication_window_ms();
        let max_start_ms = (clock_ms.max(tip.get_next_start_ms())).saturating_add(window_ms / 4);
        for (mut shard, old_count) in shards.into_iter().zip(old_counts) {
            shard.resolve_past_deadline(tip.get_next_start_ms(), &mut resolutions);
            shard.resolve_early(max_start_ms, &mut resolutions);
            change_configuration(&mut shard, configuration, change_ms, &mut resolutions);
            shard.release_spare_memory(old_count);
        }
        self.release_windows(&resolutions[decided_count..]);
        resolutions
    }
}

fn measure_resolution<W>(Resolution { run, indexes, .. }: &Resolution<W>) -> DecidedRange {
    DecidedRange {
        member: run.run.get_member(),
        byte_count: count_window_bytes(&run.run, indexes),
        admitted_ms: run.admitted_ms,
    }
}

/// A use of a key decides all its bodies. In version 3, one that outlives the key's index entry stays
/// pending: its own appearance in a block then extends that entry.
fn resolve_matches<W>(
    shards: &mut [MutexGuard<'_, Shard<W>>],
    finalized: &FinalizedBlock,
    tip: &ChainState,
    resolutions: &mut Vec<Resolution<W>>,
) {
    let is_version_3 = tip.get_absence_rules().is_none();
    let parameters = shards[0].configuration.get_parameters();
    let window_ms = parameters.get_deduplication_window_ms();
    let timestamp_ms = finalized.block.get_header().timestamp_ms;
    let (mut batch_start, mut matches) = (0, Vec::new());
    for (batch_index, batch) in finalized.block.get_batches().iter().enumerate() {
        for (member, positions) in batch.iter_member_ranges() {
            let shard = &mut shards[get_shard_index(member)];
            if !shard.has_member(member) {
                continue;
            }
            for position in positions {
                let transfer = batch
                    .get_transfer(position)
                    .expect("the range is the batch's");
                let (key, block_index) = (transfer.get_key(), batch_start + position);
                let outcome = finalized.outcomes[block_index];
                matches.extend(shard.iter_entries(key).filter_map(|entry| {
                    let (record, index) = shard.get_record(entry);
                    let pending = &record.pending;
                    let is_same_body =
                        pending.run.get_body_hashes()[index] == batch.get_body_hashes()[position];
                    let is_covered = || {
                        !is_version_3
                            || pending.deadlines_ms[index]
                                <= IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms)
                    };
                    is_decided_by_outcome(outcome, is_same_body, is_covered)
                        .then_some((entry, is_same_body))
                }));
                // The order of a key's entries depends on a random hash.
                matches.sort_unstable();
                for (entry, is_same_body) in matches.drain(..) {
                    let verdict = Verdict::InBlock {
                        batch_index,
                        position,
                        block_index,
                        outcome,
                        is_same_body,
                    };
                    shard.resolve_entry(entry, verdict, resolutions);
                }
            }
        }
        batch_start += batch.get_transfer_count();
    }
}

/// Resolves the transfers that were admitted under a key or a deadline rule that `new` ends.
fn change_configuration<W>(
    shard: &mut Shard<W>,
    new: &Configuration,
    change_ms: u64,
    resolutions: &mut Vec<Resolution<W>>,
) {
    if new.get_number() == shard.configuration.get_number() {
        return;
    }
    let old = mem::replace(&mut shard.configuration, new.clone());
    for pending in shard.list_runs(|_| true) {
        let decide = |index: usize| {
            is_outdated(
                &old,
                new,
                (&pending.run, index),
                pending.deadlines_ms[index],
                change_ms,
            )
            .then_some(Verdict::Outdated)
        };
        shard.resolve_run(&pending, decide, resolutions);
    }
}
