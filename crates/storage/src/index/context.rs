//! What all parts of one open index share.

use std::sync::atomic::{AtomicU64, Ordering};

use super::IndexOptions;
use super::entry::HashKey;
use super::paged_file::format_file_name;
use super::statistics::Counters;
use super::table::Descriptor;
use crate::ColdStore;
use crate::file_system::Directory;

pub(super) struct Context {
    pub directory: Directory,
    pub cold_store: Option<ColdStore>,
    pub options: IndexOptions,
    /// That of the latest tip.
    pub window_ms: AtomicU64,
    pub hash_key: HashKey,
    pub counters: Counters,
}

impl Context {
    pub fn get_window_ms(&self) -> u64 {
        self.window_ms.load(Ordering::Relaxed)
    }

    pub fn set_window_ms(&self, window_ms: u64) {
        self.window_ms.store(window_ms, Ordering::Relaxed);
    }

    /// Selects one of `tables` in proportion to its entries, and one of its pages.
    pub fn select_random_page<'a, T: AsRef<Descriptor>>(
        &self,
        mut tables: impl Iterator<Item = &'a T> + Clone,
    ) -> Option<(&'a T, u64)> {
        let entry_count: u64 = tables.clone().map(|table| table.as_ref().entry_count).sum();
        let entry_index = self.directory.generate_salt().checked_rem(entry_count)?;
        let mut end_index = 0;
        let table = tables.find(|table| {
            end_index += table.as_ref().entry_count;
            entry_index < end_index
        })?;
        Some((table, entry_index % table.as_ref().layout.page_count))
    }

    pub fn report_lost_table(&self, descriptor: &Descriptor) {
        self.counters.lost_table_count.add(1);
        tracing::error!(
            file = format_file_name(descriptor.layout.id, ""),
            first_slot = descriptor.bounds.slots.first,
            last_slot = descriptor.bounds.slots.last,
            "a file of the transfer index is missing or damaged beyond its parity; restoring it from the key lists of its slots"
        );
    }
}
