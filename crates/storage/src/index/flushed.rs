//! The last flushed memtables. With large blocks a memtable holds one slot, so each repeat of a recent
//! transfer would cost a read, and a block of repeats would stall execution for seconds.

use std::collections::VecDeque;
use std::sync::Arc;

use super::IndexTip;
use super::buffer::Memtable;
use super::entry::{Entry, KeyHash};

/// Memtables of consecutive slots, newest first.
#[derive(Clone, Default)]
pub(super) struct FlushedMemtables(VecDeque<Arc<Memtable>>);

impl FlushedMemtables {
    /// Adds the memtable of the latest flush.
    pub fn push_memtable(&mut self, memtable: Arc<Memtable>) {
        let first_slot = memtable.buffer.bounds.slots.first;
        if (self.0.front()).is_some_and(|last| last.tip.link.slot.0 + 1 != first_slot) {
            self.0.clear();
        }
        self.0.push_front(memtable);
    }

    /// Keeps the newest memtables that have at most `max_entry_count` together.
    pub fn limit_entries(&mut self, max_entry_count: u64) {
        let mut entry_count = 0;
        self.0.retain(|memtable| {
            entry_count += memtable.buffer.entries.capacity() as u64;
            entry_count <= max_entry_count
        });
    }

    /// Returns the latest entry of `hash` in the tables through `tip`, if it is known.
    pub fn find_entry(&self, tip: &IndexTip, hash: KeyHash) -> Option<Entry> {
        self.0.front().filter(|last| last.tip.link == tip.link)?;
        self.0.iter().find_map(|memtable| {
            let mut latest = None;
            (memtable.find_entries(hash)).for_each(|entry| entry.update_latest(&mut latest));
            latest
        })
    }
}
