//! Entries in memory, on their way to a table.

use std::collections::BTreeMap;
use std::sync::Arc;

use ahash::AHashMap;
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{IndexUpdate, MemberId, TransferKey};
use hashbrown::HashTable;

use super::entry::{Entry, EntrySorter, KeyHash};
use super::interval::Interval;
use super::table::{Bounds, Descriptor};
use super::table_writer::{NewTable, TableWriter};
use super::{Context, IndexTip};
use crate::Result;

/// For each member, the latest time of some of its UUIDv7s.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LatestIdTimes(pub BTreeMap<MemberId, u64>);

impl LatestIdTimes {
    /// Returns a time such that only tables with at least that `latest_id_time_ms` can hold `key`.
    pub fn get_ordered_time_ms(&self, key: &TransferKey) -> u64 {
        (key.get_time_ms())
            .filter(|time_ms| Some(time_ms) > self.0.get(&key.debtor_member))
            .unwrap_or(0)
    }

    pub fn add_all(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(member, time_ms)| self.add_id(*member, *time_ms));
    }

    /// Adds the id of `update` if its entry ends before its range does.
    pub fn add_post_dated_id(&mut self, IndexUpdate { key, entry }: &IndexUpdate, window_ms: u64) {
        if key.is_post_dated(entry, window_ms) {
            self.add_id(key.debtor_member, key.get_time_ms().unwrap_or(0));
        }
    }

    fn add_id(&mut self, member: MemberId, time_ms: u64) {
        let latest_ms = self.0.entry(member).or_default();
        *latest_ms = time_ms.max(*latest_ms);
    }
}

/// Bounds on the times of each member's UUIDv7s in some tables. A bank sends its ids about in order,
/// so this excludes the tables also while its backlog is older than other members' ids. It is not stored.
#[derive(Clone, Default)]
pub(super) struct MemberIdTimes {
    /// The bound for all members, from the tables that existed at the start.
    min_ms: u64,
    times_ms: AHashMap<MemberId, u64>,
}

impl MemberIdTimes {
    pub fn new(min_ms: u64) -> Self {
        Self {
            min_ms,
            times_ms: AHashMap::new(),
        }
    }

    pub fn get_bound_ms(&self, member: MemberId) -> u64 {
        (self.times_ms.get(&member)).map_or(self.min_ms, |time_ms| self.min_ms.max(*time_ms))
    }

    pub fn add_all(&mut self, other: &Self) {
        (other.times_ms.iter()).for_each(|(member, time_ms)| self.add_id(*member, *time_ms));
    }

    fn add_id(&mut self, member: MemberId, time_ms: u64) {
        let latest_ms = self.times_ms.entry(member).or_default();
        *latest_ms = time_ms.max(*latest_ms);
    }
}

/// Unsorted entries.
pub(super) struct EntryBuffer {
    pub entries: Vec<Entry>,
    pub bounds: Bounds,
    /// The ids that were ahead of the chain when they were inserted. They stay out of
    /// [`Bounds::latest_id_time_ms`], so they cost only their own member reads.
    pub future_ids: LatestIdTimes,
    pub member_times: MemberIdTimes,
    /// The ids whose entry ends before their range does. Only versions 2 and 3 make such entries.
    pub post_dated_ids: LatestIdTimes,
}

impl EntryBuffer {
    pub fn new(positions: Interval, slots: Interval) -> Self {
        Self {
            entries: Vec::new(),
            bounds: Bounds {
                positions,
                slots,
                latest_id_time_ms: 0,
            },
            future_ids: LatestIdTimes::default(),
            member_times: MemberIdTimes::default(),
            post_dated_ids: LatestIdTimes::default(),
        }
    }

    /// Adds those of `updates` that lie in the buffer's positions and in `retention`.
    pub fn add_updates(
        &mut self,
        context: &Context,
        tip: &IndexTip,
        updates: &[IndexUpdate],
        retention: Interval,
    ) {
        for updates in updates.chunk_by(|a, b| a.key.debtor_member == b.key.debtor_member) {
            if let Some(time_ms) =
                (updates.iter().filter_map(|update| update.key.get_time_ms())).max()
            {
                (self.member_times).add_id(updates[0].key.debtor_member, time_ms);
            }
        }
        for update @ IndexUpdate { key, entry } in updates {
            self.post_dated_ids.add_post_dated_id(update, tip.window_ms);
            let entry = Entry::new(context.hash_key.compute_hash(key), entry);
            if !self.bounds.positions.contains(entry.get_position())
                || !retention.contains(entry.get_retention_ms())
            {
                continue;
            }
            self.entries.push(entry);
            let time_ms = key.get_time_ms().unwrap_or(0);
            if time_ms > tip.link.window_start_ms {
                self.future_ids.add_id(key.debtor_member, time_ms);
            } else {
                self.bounds.latest_id_time_ms = time_ms.max(self.bounds.latest_id_time_ms);
            }
        }
    }

    pub fn write_table(&self, context: &Arc<Context>) -> Result<Option<NewTable>> {
        if self.entries.is_empty() {
            return Ok(None);
        }
        let plan = Descriptor::plan_table(context, self.bounds, self.entries.len() as u64, true);
        let mut writer = TableWriter::create(context, plan)?;
        writer.append_entries(
            EntrySorter::new(context.get_window_ms())
                .sort_entries(&self.entries, self.bounds.positions),
        )?;
        writer.finish_table()
    }
}

/// The searchable entries of the slots after the last flush.
pub(super) struct Memtable {
    pub buffer: EntryBuffer,
    /// The last inserted slot.
    pub tip: IndexTip,
    entry_indexes: HashTable<u32>,
    flush_entry_count: u64,
    flush_slot_count: u64,
}

impl Memtable {
    /// Returns an empty memtable for the slots after `tip`.
    pub fn new(context: &Context, tip: IndexTip) -> Self {
        let options = &context.options;
        let mut buffer =
            EntryBuffer::new(Interval::FULL, Interval::from_value(tip.link.slot.0 + 1));
        // Growth would copy and rehash on the thread that executes blocks.
        let capacity = options.flush_entry_count as usize * 11 / 10;
        buffer.entries.reserve(capacity);
        Self {
            buffer,
            tip,
            entry_indexes: HashTable::with_capacity(capacity),
            flush_entry_count: options.flush_entry_count,
            flush_slot_count: options.flush_slot_count,
        }
    }

    /// Returns an empty memtable for the slots after this one's. Large blocks overshoot the count at which
    /// a flush is due, so it has room for as many entries as this one.
    pub fn create_successor(&self, context: &Context) -> Self {
        let mut successor = Self::new(context, self.tip);
        successor.reserve_entries(self.buffer.entries.len() * 11 / 10);
        successor
    }

    fn reserve_entries(&mut self, count: usize) {
        let entries = &mut self.buffer.entries;
        entries.reserve(count);
        (self.entry_indexes).reserve(count, |index| entries[*index as usize].get_position());
    }

    pub fn insert_slot(&mut self, tip: IndexTip, slot_buffer: &EntryBuffer) {
        self.reserve_entries(slot_buffer.entries.len());
        let EntryBuffer {
            entries,
            bounds,
            future_ids,
            member_times,
            post_dated_ids,
        } = &mut self.buffer;
        for entry in &slot_buffer.entries {
            let get_position = |index: &u32| entries[*index as usize].get_position();
            (self.entry_indexes).insert_unique(
                entry.get_position(),
                entries.len() as u32,
                get_position,
            );
            entries.push(*entry);
        }
        *bounds = bounds.get_hull(slot_buffer.bounds);
        future_ids.add_all(&slot_buffer.future_ids);
        member_times.add_all(&slot_buffer.member_times);
        post_dated_ids.add_all(&slot_buffer.post_dated_ids);
        self.tip = tip;
    }

    /// Returns whether it holds `factor` times the entries or slots at which a flush is due, apart from
    /// `slack_count` entries.
    pub fn exceeds_limit(&self, factor: u64, slack_count: u64) -> bool {
        self.buffer.entries.len() as u64 > factor * self.flush_entry_count + slack_count
            || self.tip.link.slot.0 + 1 - self.buffer.bounds.slots.first
                >= factor * self.flush_slot_count
    }

    pub fn find_entries(&self, hash: KeyHash) -> impl Iterator<Item = Entry> {
        (self.entry_indexes.iter_hash(hash.get_position()))
            .map(|index| self.buffer.entries[*index as usize])
            .filter(move |entry| entry.get_hash() == hash)
    }
}
