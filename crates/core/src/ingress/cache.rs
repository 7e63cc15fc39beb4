//! Remembers verified signatures, so that overlapping certificates cost one verification each.

use std::collections::HashSet;
use std::mem;

use delmora_types::Hash;

/// Keys per validator in one generation: about one coin view's certificates.
const GENERATION_KEYS_PER_VALIDATOR: usize = 128;

/// A bounded set of hashes of verified signatures and coins. When the current generation is full,
/// the previous one is dropped.
pub(super) struct SignatureCache {
    generation_size: usize,
    current: HashSet<Hash>,
    previous: HashSet<Hash>,
}

impl SignatureCache {
    pub fn new(validator_count: usize) -> Self {
        Self {
            generation_size: validator_count * GENERATION_KEYS_PER_VALIDATOR,
            current: HashSet::new(),
            previous: HashSet::new(),
        }
    }

    pub fn contains(&self, cache_key: &Hash) -> bool {
        self.current.contains(cache_key) || self.previous.contains(cache_key)
    }

    pub fn insert(&mut self, cache_key: Hash) {
        if self.current.len() >= self.generation_size {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(cache_key);
    }
}
