//! The pending runs of some members, indexed by the keys of their unresolved transfers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use ahash::{HashMap, RandomState};
use delmora_types::{ChainState, Configuration, IdRules, MemberId, TransferKey};
use hashbrown::HashTable;
use slab::Slab;

use super::run::{PendingRun, Resolution, Verdict, push_resolution};
use crate::{Run, Selection, get_valid_range_ms};

/// One unresolved transfer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub key: TransferKey,
    record_key: u32,
    index: u32,
}

pub(super) struct Record<W> {
    pub pending: Arc<PendingRun<W>>,
    /// Never empty.
    pub unresolved: Selection,
    /// No unresolved transfer has an earlier deadline.
    pub min_deadline_ms: u64,
    /// The latest start of a transfer's validity. Only a clock that was ahead admits one in the future.
    max_start_ms: u64,
}

pub(super) struct Shard<W> {
    pub records: Slab<Record<W>>,
    /// A key has one entry for each of its pending bodies.
    entries: HashTable<Entry>,
    hasher: RandomState,
    /// The number of records of each member that has any.
    record_counts: HashMap<MemberId, usize>,
    /// The configuration after the last resolved block.
    pub configuration: Configuration,
}

impl<W> Shard<W> {
    pub fn new(configuration: &Configuration) -> Self {
        Self {
            records: Slab::new(),
            entries: HashTable::new(),
            hasher: RandomState::new(),
            record_counts: HashMap::default(),
            configuration: configuration.clone(),
        }
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.record_counts.contains_key(&member)
    }

    /// Iterates over the unresolved transfers with `key`, in any order.
    pub fn iter_entries(&self, key: TransferKey) -> impl Iterator<Item = Entry> {
        let entries = self.entries.iter_hash(self.hasher.hash_one(key));
        entries.copied().filter(move |entry| entry.key == key)
    }

    /// Returns the record of `entry`, and its index in that run.
    pub fn get_record(&self, entry: Entry) -> (&Record<W>, usize) {
        (
            &self.records[entry.record_key as usize],
            entry.index as usize,
        )
    }

    /// Compares by address, because a retry can insert the same run again after its resolution.
    pub fn get_unresolved(&self, pending: &Arc<PendingRun<W>>) -> Selection {
        (self.records.get(pending.record_key))
            .filter(|record| Arc::ptr_eq(&record.pending, pending))
            .map_or_else(Selection::default, |record| record.unresolved)
    }

    /// Inserts the transfers of `run` in `unresolved`, which must not be empty.
    pub fn insert_run(
        &mut self,
        run: Run,
        unresolved: Selection,
        tip: &ChainState,
        admitted_ms: u64,
        waiter: W,
    ) -> Arc<PendingRun<W>> {
        let (record_key, hasher) = (self.records.vacant_key(), &self.hasher);
        for index in unresolved.iter() {
            let entry = Entry {
                key: run.get_transfer(index).get_key(),
                record_key: record_key as u32,
                index: index as u32,
            };
            let hash_entry = |entry: &Entry| hasher.hash_one(entry.key);
            (self.entries).insert_unique(hash_entry(&entry), entry, hash_entry);
        }
        *self.record_counts.entry(run.get_member()).or_default() += 1;
        let deadlines_ms = (run.iter()).map(|item| tip.find_end_ms(&item.into()).unwrap_or(0));
        let get_start_ms =
            |index| *get_valid_range_ms(run.get_transfer(index), tip.get_id_rules()).start();
        let max_start_ms = unresolved.iter().map(get_start_ms).max().unwrap_or(0);
        let pending = Arc::new(PendingRun {
            deadlines_ms: deadlines_ms.collect(),
            run,
            waiter,
            admitted_ms,
            record_key,
            needs_lookup: AtomicBool::new(false),
        });
        self.records.insert(Record {
            min_deadline_ms: pending.deadlines_ms.iter().copied().min().unwrap_or(0),
            max_start_ms,
            pending: pending.clone(),
            unresolved,
        });
        pending
    }

    /// Removes `entry`, and adds it to `resolutions`.
    pub fn resolve_entry(
        &mut self,
        entry: Entry,
        verdict: Verdict,
        resolutions: &mut Vec<Resolution<W>>,
    ) {
        let hash = self.hasher.hash_one(entry.key);
        let found = self.entries.find_entry(hash, |other| *other == entry);
        found.ok().expect("the transfer is unresolved").remove();
        let record = &mut self.records[entry.record_key as usize];
        push_resolution(resolutions, &record.pending, entry.index as usize, verdict);
        record.unresolved.remove(entry.index as usize);
        if record.unresolved.is_empty() {
            self.records.remove(entry.record_key as usize);
            let member = entry.key.debtor_member;
            match self.record_counts.get_mut(&member) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.record_counts.remove(&member),
            }
        }
    }

    /// Resolves those transfers of `pending` that are unresolved and for which `decide` has a verdict.
    pub fn resolve_run(
        &mut self,
        pending: &Arc<PendingRun<W>>,
        mut decide: impl FnMut(usize) -> Option<Verdict>,
        resolutions: &mut Vec<Resolution<W>>,
    ) {
        for index in self.get_unresolved(pending).iter() {
            if let Some(verdict) = decide(index) {
                let entry = Entry {
                    key: pending.run.get_transfer(index).get_key(),
                    record_key: pending.record_key as u32,
                    index: index as u32,
                };
                self.resolve_entry(entry, verdict, resolutions);
            }
        }
    }

    /// Returns the runs whose records satisfy `predicate`.
    pub fn list_runs(&self, predicate: impl Fn(&Record<W>) -> bool) -> Vec<Arc<PendingRun<W>>> {
        let records = self.records.iter().filter(|(_, record)| predicate(record));
        records.map(|(_, record)| record.pending.clone()).collect()
    }

    /// Resolves the transfers that no block from `next_start_ms` on can apply.
    pub fn resolve_past_deadline(
        &mut self,
        next_start_ms: u64,
        resolutions: &mut Vec<Resolution<W>>,
    ) {
        for pending in self.list_runs(|record| record.min_deadline_ms < next_start_ms) {
            let mut min_deadline_ms = u64::MAX;
            let decide = |index: usize| match pending.deadlines_ms[index] {
                deadline_ms if deadline_ms < next_start_ms => Some(Verdict::PastDeadline),
                deadline_ms => {
                    min_deadline_ms = min_deadline_ms.min(deadline_ms);
                    None
                }
            };
            self.resolve_run(&pending, decide, resolutions);
            if let Some(record) = self.records.get_mut(pending.record_key) {
                record.min_deadline_ms = min_deadline_ms;
            }
        }
    }

    /// Resolves the transfers whose validity starts after `max_start_ms`.
    pub fn resolve_early(&mut self, max_start_ms: u64, resolutions: &mut Vec<Resolution<W>>) {
        let rules = IdRules::from_configuration(&self.configuration);
        for pending in self.list_runs(|record| record.max_start_ms > max_start_ms) {
            let decide = |index| {
                let range_ms = get_valid_range_ms(pending.run.get_transfer(index), rules);
                (*range_ms.start() > max_start_ms).then_some(Verdict::Outdated)
            };
            self.resolve_run(&pending, decide, resolutions);
        }
    }

    /// Keeps room for the transfers that were pending before the last block, which `old_count` counts.
    pub fn release_spare_memory(&mut self, old_count: usize) {
        if self.entries.capacity() > 4 * old_count {
            let hasher = &self.hasher;
            (self.entries).shrink_to(2 * old_count, |entry| hasher.hash_one(entry.key));
            self.records.shrink_to_fit();
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }
}
