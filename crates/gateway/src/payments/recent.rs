//! A map of bounded size.

use std::collections::HashMap;
use std::hash::Hash;

/// Keeps at least the last `COUNT` entries, and at most twice as many.
pub(super) struct RecentMap<K, V, const COUNT: usize> {
    /// The newer one is first.
    generations: [HashMap<K, V>; 2],
}

impl<K, V, const COUNT: usize> Default for RecentMap<K, V, COUNT> {
    fn default() -> Self {
        let generations = Default::default();
        Self { generations }
    }
}

impl<K: Hash + Eq, V, const COUNT: usize> RecentMap<K, V, COUNT> {
    pub fn get_value(&self, key: &K) -> Option<&V> {
        (self.generations.iter()).find_map(|generation| generation.get(key))
    }

    pub fn insert_value(&mut self, key: K, value: V) {
        if self.generations[0].len() == COUNT {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(key, value);
    }
}
