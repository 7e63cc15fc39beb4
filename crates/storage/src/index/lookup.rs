//! Lookups of live entries, and the cache that lets execution reuse an earlier lookup's reads.

use std::sync::Arc;

use delmora_types::{IndexEntry, Slot, TransferIndex, TransferKey};

use super::DiskIndex;
use super::entry::{Entry, KeyHash};
use super::filter::Block;
use super::manifest::Manifest;
use super::table::{Probe, run_probes};
use crate::{Result, StorageError};

/// An execution that needs a read waits for the prefetch of at most this many keys.
const PREFETCH_GROUP_KEY_COUNT: usize = 1024;
/// An execution searches this many keys at a time, so that their hashes stay in the CPU's cache.
const SEARCH_GROUP_KEY_COUNT: usize = 2048;
/// The filter blocks of this many keys are loaded together.
const FILTER_GROUP_KEY_COUNT: usize = 32;
/// From this many probes on, enough of them meet one page that sorting them saves reads.
const MIN_SORTED_PROBE_COUNT: usize = 16_384;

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
    /// Returns the highest `latest_id_time_ms` of the live tables, if there is one.
    pub fn find_latest_id_time_ms(&self) -> Option<u64> {
        let shard_tables = self.tree.shards.iter().flat_map(|shard| &shard.tables);
        let tables = self.tree.root.iter().chain(shard_tables);
        (tables.map(|table| table.descriptor.bounds.latest_id_time_ms)).max()
    }

    /// Returns a time such that only live tables with at least that `latest_id_time_ms` can hold `key`.
    #[inline]
    fn get_ordered_time_ms(&self, key: &TransferKey) -> u64 {
        let time_ms = self.future_ids.get_ordered_time_ms(key);
        match &self.member_times {
            Some(times) if time_ms > times.get_bound_ms(key.debtor_member) => u64::MAX,
            _ => time_ms,
        }
    }

    /// Returns the reads of live tables for `hashes`, each of which has an index into `keys`.
    /// Removes from `hashes` the ids that are later than every table's.
    pub fn plan_probes(
        &self,
        keys: &[TransferKey],
        hashes: &mut Vec<(usize, KeyHash)>,
    ) -> Vec<Probe<'_>> {
        let (mut probes, mut candidates) = (Vec::new(), Vec::new());
        for group in std::mem::take(hashes).chunks(FILTER_GROUP_KEY_COUNT) {
            for &(key_index, hash) in group {
                let time_ms = self.get_ordered_time_ms(&keys[key_index]);
                let shard = &self.tree.shards[self.tree.find_shard_index(hash.get_position())];
                let previous_count = candidates.len();
                for table in self.tree.root.iter().chain(&shard.tables) {
                    let bounds = &table.descriptor.bounds;
                    if time_ms <= bounds.latest_id_time_ms
                        && bounds.positions.contains(hash.get_position())
                    {
                        let block = table.filter.as_ref().map(|filter| filter.get_block(hash));
                        candidates.push((block, table, key_index, hash));
                    }
                }
                hashes.extend((candidates.len() > previous_count).then_some((key_index, hash)));
            }
            Block::load_blocks(candidates.iter().filter_map(|(block, ..)| *block));
            for (block, table, key_index, hash) in candidates.drain(..) {
                if block.is_none_or(|block| block.may_contain(hash)) {
                    probes.push(table.create_probe(key_index, hash));
                }
            }
        }
        probes
    }

    /// Like [`Self::plan_probes`], for the latest entries. It sets those that need no read in `entries`,
    /// and removes them from `hashes` too.
    fn plan_reads(
        &self,
        keys: &[TransferKey],
        hashes: &mut Vec<(usize, KeyHash)>,
        entries: &mut [Option<Entry>],
    ) -> Vec<Probe<'_>> {
        let mut probes = self.plan_probes(keys, hashes);
        let probe_count = probes.len();
        probes.retain(|probe| {
            let entry = &mut entries[probe.key_index];
            *entry = entry.or_else(|| self.flushed.find_entry(&self.tip, probe.hash));
            entry.is_none()
        });
        if probes.len() < probe_count {
            hashes.retain(|(index, _)| entries[*index].is_none());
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

    /// Reads the entries of `keys` ahead of their execution.
    pub fn prefetch_keys(&self, keys: &[TransferKey]) -> Result<()> {
        let manifest = self.get_manifest();
        let latest_ms = manifest.find_latest_id_time_ms();
        // A new dated id is in no table, so only its execution hashes it.
        let may_be_stored = |key: &&_| Some(manifest.get_ordered_time_ms(key)) <= latest_ms;
        let keys = Vec::from_iter(keys.iter().filter(may_be_stored).copied());
        keys.chunks(PREFETCH_GROUP_KEY_COUNT).try_for_each(|group| {
            let _guard = self.read_lock.lock();
            self.read_entries(group).map(drop)
        })
    }

    /// Like [`Self::look_up_keys`], but returns `None` instead of doing I/O or failing.
    pub fn find_cached_entries(&self, keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        let mut lookup = self.search_memory(keys).ok()?;
        let probes = lookup
            .manifest
            .plan_reads(keys, &mut lookup.unresolved, &mut lookup.entries);
        probes.is_empty().then(|| decode_entries(&lookup.entries))
    }

    fn search_memory(&self, keys: &[TransferKey]) -> Result<PartialLookup> {
        let mut unresolved = self.hash_keys(keys);
        let mut entries = vec![None; keys.len()];
        let state = self.lock_complete_state()?;
        // One short loop for each hash table, so that its cache misses overlap.
        for memtable in state.frozen.as_deref().into_iter().chain([&state.active]) {
            for &(index, hash) in &unresolved {
                for entry in memtable.find_entries(hash) {
                    entry.update_latest(&mut entries[index]);
                }
            }
        }
        unresolved.retain(|&(index, _)| entries[index].is_none());
        for results in (state.cache.generations.iter()).filter(|results| !results.is_empty()) {
            unresolved.retain(|(index, hash)| {
                let result = results.get(hash);
                if let Some(Some(entry)) = result {
                    entries[*index] = Some(**entry);
                }
                result.is_none()
            });
        }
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
            mut unresolved,
            manifest,
            last_slot,
        } = self.search_memory(keys)?;
        let mut probes = manifest.plan_reads(keys, &mut unresolved, &mut entries);
        if probes.len() >= MIN_SORTED_PROBE_COUNT {
            probes.sort_unstable_by_key(Probe::get_page);
        }
        let read_count = run_probes(&probes, &mut |index, entry| {
            entry.update_latest(&mut entries[index])
        })?;
        self.context.counters.read_count.add(read_count);
        let mut state = self.state.lock();
        // An update since `search_memory` is in a memtable, unless that was flushed too.
        if state.manifest.tip.link.slot <= last_slot {
            let is_unchanged = state.active.tip.link.slot == last_slot;
            for (key_index, hash) in unresolved {
                if is_unchanged || state.find_recent_entries(hash).next().is_none() {
                    state.cache.insert_result(hash, entries[key_index]);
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
        let (mut entries, mut indexes) = (Vec::with_capacity(keys.len()), Vec::new());
        for group in keys.chunks(SEARCH_GROUP_KEY_COUNT) {
            let mut lookup = self.search_memory(group)?;
            let probes =
                lookup
                    .manifest
                    .plan_reads(group, &mut lookup.unresolved, &mut lookup.entries);
            indexes.extend(probes.iter().map(|probe| entries.len() + probe.key_index));
            entries.extend((lookup.entries.iter()).map(|entry| entry.map(Entry::to_index_entry)));
        }
        if keys.is_empty() {
            drop(self.lock_complete_state()?);
        }
        if indexes.is_empty() {
            return Ok(entries);
        }
        // Only the keys that need a read are searched again, since a prefetch may be reading them.
        indexes.dedup();
        let unread_keys = Vec::from_iter(indexes.iter().map(|index| keys[*index]));
        let _guard = self.read_lock.lock();
        let (read_entries, read_count) = self.read_entries(&unread_keys)?;
        self.context.counters.execution_read_count.add(read_count);
        for (index, entry) in indexes.into_iter().zip(read_entries) {
            entries[index] = entry;
        }
        Ok(entries)
    }
}
