//! The results of recent lookups.

use ahash::AHashMap;

use super::entry::{Entry, KeyHash};
use super::options::GENERATION_ENTRY_COUNT;

/// Results from tables and their filters. A key leaves when it enters the memtable, so no result is stale.
#[derive(Default)]
pub(super) struct LookupCache {
    /// The newer generation is first.
    pub generations: [AHashMap<KeyHash, Option<Box<Entry>>>; 2],
}

impl LookupCache {
    pub fn remove_results(&mut self, entries: &[Entry]) {
        for generation in self
            .generations
            .iter_mut()
            .filter(|results| !results.is_empty())
        {
            entries
                .iter()
                .for_each(|entry| drop(generation.remove(&entry.get_hash())));
        }
    }

    pub fn insert_result(&mut self, hash: KeyHash, entry: Option<Entry>) {
        if self.generations[0].len() >= GENERATION_ENTRY_COUNT {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(hash, entry.map(Box::new));
    }
}
