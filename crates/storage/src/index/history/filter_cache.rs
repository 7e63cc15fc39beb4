//! The cache of the history's filter pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::paged_file::{PAGE_BYTES, PagedFile};

/// The memory of a cached page, with its allocation's size class and its map entry.
const CACHED_PAGE_BYTES: u64 = PAGE_BYTES as u64 * 5 / 4 + 64;

/// A hash of the page's address, the file's id and the page's number.
type PageKey = (u64, u64, u64);

pub(super) fn build_page_key(file: &PagedFile, page_number: u64) -> PageKey {
    let id = file.layout.id;
    let hash = xxh3_64_with_seed(&page_number.to_le_bytes(), id);
    (hash, id, page_number)
}

/// It evicts at random. Requests visit the tables in one order, which would always miss under LRU.
#[derive(Default)]
pub(in crate::index) struct FilterPageCache {
    pub payloads: BTreeMap<PageKey, Arc<[u8]>>,
    max_page_count: usize,
}

impl FilterPageCache {
    pub fn set_memory_bytes(&mut self, memory_bytes: u64) {
        self.max_page_count = (memory_bytes / CACHED_PAGE_BYTES) as usize;
        while self.payloads.len() > self.max_page_count {
            self.payloads.pop_first();
        }
    }

    pub fn insert_page(&mut self, key: PageKey, payload: &[u8]) {
        self.payloads.insert(key, payload.into());
        if self.payloads.len() > self.max_page_count {
            let mut keys = (self.payloads.range(key..).skip(1)).chain(&self.payloads);
            let evicted_key = keys.next().map_or(key, |(key, _)| *key);
            self.payloads.remove(&evicted_key);
        }
    }
}
