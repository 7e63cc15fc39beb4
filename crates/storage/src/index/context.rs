//! What all parts of one open index share.

use std::sync::atomic::{AtomicU64, Ordering};

use super::IndexOptions;
use super::entry::HashKey;
use crate::ColdStore;
use crate::file_system::Directory;

#[derive(Default)]
pub(super) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// [`super::IndexStatistics`] documents the fields.
#[derive(Default)]
pub(super) struct Counters {
    pub insertion_count: Counter,
    pub read_count: Counter,
    pub execution_read_count: Counter,
    pub history_read_count: Counter,
    pub written_bytes: Counter,
    pub merge_count: Counter,
    pub repaired_page_count: Counter,
    pub lost_table_count: Counter,
}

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
}
