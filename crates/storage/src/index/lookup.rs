//! Lookups of live entries, and the cache that lets execution reuse an earlier lookup's reads.

use std::sync::Arc;

use ahash::AHashMap;
use delmora_types::{IndexEntry, Slot, TransferIndex, TransferKey};

use super::DiskIndex;
use super::entry::{Entry, KeyHash};
use super::manifest::Manifest;
use super::table::{Probe, run_probes};
use crate::{Result, StorageError};

/// A full generation takes 8.7 MB.
const GENERATION_ENTRY_COUNT: usize = 229_000;

/// Results that needed a read. A key leaves when it enters the memtable, so no result is stale.
#[derive(Default)]
pub(super) struct LookupCache {
    /// The newer generation is first.
    generations: [AHashMap<KeyHash, Option<Box<Entry>>>; 2],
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

    fn find_result(&self, hash: KeyHash) -> Option<Option<Entry>> {
        let result = self
            .generations
            .iter()
            .find_map(|results| results.get(&hash))?;
        Some(result.as_deref().copied())
    }

    fn insert_result(&mut self, hash: KeyHash, entry: Option<Entry>) {
        if self.generations[0].len() >= GENERATION_ENTRY_COUNT {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(hash, entry.map(Box::new));
    }
}

/// A lookup after the search of the memtables and the cache.
struct PartialLookup {
    entries: Vec<Option<Entry>>,
    /// The index and hash of each key that neither has.
    unresolved: Vec<(usize, KeyHash)>,
    manifest: Arc<Manifest>,
    last_slot: Slot,
}

fn decode_entries(entries: &[Option<Entry>]) -> Vec<Option<IndexEntry>> {
    entries
        .iter()
        .map(|entry| entry.map(Entry::to_index_entry))
        .collect()
}

impl Manifest {
    /// Returns the reads of live tables for `hashes`, each of which has an index into `keys`.
    pub fn plan_probes(&self, keys: &[TransferKey], hashes: &[(usize, KeyHash)]) -> Vec<Probe<'_>> {
        let mut probes = Vec::new();
        for &(key_index, hash) in hashes {
            let time_ms = self.future_ids.get_ordered_time_ms(&keys[key_index]);
            let shard = &self.tree.shards[self.tree.find_shard_index(hash.get_position())];
            for table in self.tree.root.iter().chain(&shard.tables) {
                if time_ms <= table.descriptor.bounds.latest_id_time_ms
                    && let Some(probe) = table.plan_probe(key_index, hash)
                {
                    probes.push(probe);
                }
            }
        }
        probes
    }
}

impl DiskIndex {
    /// Returns the latest entry of each key, or possibly `None` for a dead one. The reads run in
    /// parallel, and a later lookup of these keys needs none.
    pub fn look_up_keys(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        Ok(self.read_entries(keys)?.0)
    }

    /// Like [`Self::look_up_keys`], but returns `None` instead of doing I/O or failing.
    pub fn find_cached_entries(&self, keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        let lookup = self.search_memory(keys).ok()?;
        let probes = lookup.manifest.plan_probes(keys, &lookup.unresolved);
        probes.is_empty().then(|| decode_entries(&lookup.entries))
    }

    fn search_memory(&self, keys: &[TransferKey]) -> Result<PartialLookup> {
        let mut unresolved = self.hash_keys(keys);
        let mut entries = vec![None; keys.len()];
        let state = self.lock_complete_state()?;
        unresolved.retain(|&(index, hash)| {
            let result = (state.find_recent_entries(hash).max().map(Some))
                .or_else(|| state.cache.find_result(hash));
            entries[index] = result.flatten();
            result.is_none()
        });
        Ok(PartialLookup {
            entries,
            unresolved,
            manifest: state.manifest.clone(),
            last_slot: state.active.tip.link.slot,
        })
    }

    /// Also returns the number of reads.
    fn read_entries(&self, keys: &[TransferKey]) -> Result<(Vec<Option<IndexEntry>>, u64)> {
        let PartialLookup {
            mut entries,
            unresolved,
            manifest,
            last_slot,
        } = self.search_memory(keys)?;
        let probes = manifest.plan_probes(keys, &unresolved);
        let read_count = run_probes(&probes, &mut |index, entry| {
            entries[index] = entries[index].max(Some(entry))
        })?;
        self.context.counters.read_count.add(read_count);
        let mut state = self.state.lock();
        // An update since `search_memory` is in a memtable, unless that was flushed too.
        if state.manifest.tip.link.slot <= last_slot {
            let is_unchanged = state.active.tip.link.slot == last_slot;
            for probe in &probes {
                if is_unchanged || state.find_recent_entries(probe.hash).next().is_none() {
                    state
                        .cache
                        .insert_result(probe.hash, entries[probe.key_index]);
                }
            }
        }
        drop(state);
        Ok((decode_entries(&entries), read_count))
    }
}

impl TransferIndex for DiskIndex {
    type Error = StorageError;

    fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<Option<IndexEntry>>> {
        let (entries, read_count) = self.read_entries(keys)?;
        self.context.counters.execution_read_count.add(read_count);
        Ok(entries)
    }
}
