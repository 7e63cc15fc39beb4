//! The sizes that shape the index. They can change between starts.

use delmora_types::Parameters;
use serde::{Deserialize, Deserializer, Serialize, de};

use super::entry::{ENTRY_BYTES, HashKey};

const MIN_FILTER_MEMORY_BYTES: u64 = 16 << 20;
/// A table of this many entries takes 2.2 GB.
const MAX_TABLE_ENTRY_COUNT: u64 = 48_000_000;

/// A row of 256 KiB for each of 64 inputs and outputs.
const MERGE_BUFFER_BYTES: usize = 16 << 20;
/// While execution waits, a loaded table has this many times the entries of a flushed one.
pub(super) const LOAD_SIZE_FACTOR: u64 = 10;

/// Execution waits for a flush only once the active memtable also has this fraction of
/// [`IndexOptions::get_recent_entry_count`], since a flush waits for the archive's next commit.
pub(super) const MEMTABLE_SLACK_DIVISOR: u64 = 12;

/// The entries of one generation of the lookup cache.
pub(super) const GENERATION_ENTRY_COUNT: usize = 229_000;
/// Two full generations, with 33 bytes for each bucket of their tables.
const MAX_CACHE_BYTES: usize = 2 * GENERATION_ENTRY_COUNT.next_power_of_two() * 33;

/// The flushed entries that stay in memory while the filters leave room: those of about 25 full default blocks.
const SPARE_RECENT_ENTRY_COUNT: u64 = 350_000;

/// Returns how many flushed entries `unused_bytes` of the filters' memory keep, and the bytes that remain.
/// The backlog of a stall has many repeats, and each would otherwise cost execution a read.
pub(super) fn split_unused_filter_bytes(unused_bytes: u64) -> (u64, u64) {
    let recent_bytes = SPARE_RECENT_ENTRY_COUNT * (ENTRY_BYTES as u64 + 16);
    match unused_bytes >= 4 * recent_bytes {
        true => (SPARE_RECENT_ENTRY_COUNT, unused_bytes - recent_bytes),
        false => (0, unused_bytes),
    }
}

/// The `[index]` table of a validator's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IndexConfig {
    /// See [`IndexOptions::filter_memory_bytes`].
    #[serde(deserialize_with = "deserialize_memory_bytes")]
    pub filter_memory_bytes: u64,
}

impl Default for IndexConfig {
    fn default() -> Self {
        Self {
            filter_memory_bytes: 256 << 20,
        }
    }
}

fn deserialize_memory_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match u64::deserialize(deserializer)? {
        bytes @ MIN_FILTER_MEMORY_BYTES.. => Ok(bytes),
        bytes => Err(de::Error::custom(format!(
            "filter_memory_bytes is {bytes}, expected at least {MIN_FILTER_MEMORY_BYTES}"
        ))),
    }
}

/// Settings of the transfer index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexOptions {
    /// Limit on the Bloom filters in memory. More memory means fewer reads and fewer rewrites.
    pub filter_memory_bytes: u64,
    /// The memtable is flushed at this many entries. Each index lowers it by up to 3/8.
    pub flush_entry_count: u64,
    /// It is also flushed after this many slots, which bounds the replay at a start.
    pub flush_slot_count: u64,
    /// Root tables are merged when the result is this many times the largest of them.
    pub merge_factor: u64,
    /// The size at which the root moves to the shards, and at which a shard splits. Each index lowers
    /// it by up to 1/8.
    pub table_entry_count: u64,
}

impl IndexOptions {
    /// Sizes at which a few hundred transfers reach every kind of merge, for simulations and tests.
    pub const SMALL: Self = Self {
        filter_memory_bytes: 48 << 10,
        flush_entry_count: 16,
        flush_slot_count: 16,
        merge_factor: 2,
        table_entry_count: 128,
    };

    /// Returns a bound on the memory of an index without a live gap.
    pub fn get_max_memory_bytes(&self) -> usize {
        // The active memtable can reach twice its size beside the frozen one, whose flush sorts a copy.
        let memtable_bytes = 4 * self.flush_entry_count as usize * (ENTRY_BYTES + 16);
        // A large merge holds the filters of one output and of its history, at 10 bits an entry.
        let entry_count = self.table_entry_count + self.get_history_filter_density();
        let merge_bytes = entry_count as usize * 10 / 8 + MERGE_BUFFER_BYTES;
        self.filter_memory_bytes as usize + memtable_bytes + MAX_CACHE_BYTES + merge_bytes
    }

    /// Returns how many flushed entries always stay in memory: about 30 full blocks, and none at the default size.
    pub(super) fn get_recent_entry_count(max_block_bytes: usize) -> u64 {
        (max_block_bytes.saturating_sub(Parameters::new(0).max_block_bytes) / 5) as u64
    }

    /// Returns what blocks of `max_block_bytes` add to [`Self::get_max_memory_bytes`].
    pub fn get_recent_entry_bytes(max_block_bytes: usize) -> usize {
        let entry_count = Self::get_recent_entry_count(max_block_bytes);
        // Both memtables and the sorted copy have the slack.
        (entry_count + 3 * entry_count / MEMTABLE_SLACK_DIVISOR) as usize * (ENTRY_BYTES + 16)
    }

    /// Returns what a live gap adds: the entries of one loaded table, and their sorted copy.
    pub fn get_max_load_bytes(&self) -> usize {
        (LOAD_SIZE_FACTOR * self.flush_entry_count) as usize * (2 * ENTRY_BYTES + 8)
    }

    /// Validators finalize the same blocks, and a quorum should not merge at once. So each index has
    /// its own periods, from its `hash_key`. Drawing each period anew would average out.
    pub(super) fn shift_phases(mut self, hash_key: HashKey) -> Self {
        let [flush_seed, table_seed] = hash_key.0;
        self.flush_entry_count -= self.flush_entry_count * (flush_seed % 1_024) * 3 / 8_192;
        self.table_entry_count -= self.table_entry_count * (table_seed % 1_024) / 8_192;
        self
    }

    /// Returns the entries for all positions from which a history table has no filter. The filters of
    /// such a history would not stay in memory, and so would save no read.
    pub(super) fn get_history_filter_density(&self) -> u64 {
        self.table_entry_count / 3
    }

    /// Returns how many entries one step adds to a merge.
    pub(super) fn get_step_entry_count(&self) -> u64 {
        (self.flush_entry_count / 4).max(64)
    }
}

impl From<IndexConfig> for IndexOptions {
    fn from(
        IndexConfig {
            filter_memory_bytes,
        }: IndexConfig,
    ) -> Self {
        Self {
            filter_memory_bytes,
            flush_entry_count: 104_000,
            flush_slot_count: 256,
            merge_factor: 7,
            table_entry_count: (filter_memory_bytes / 8).min(MAX_TABLE_ENTRY_COUNT),
        }
    }
}

impl Default for IndexOptions {
    fn default() -> Self {
        IndexConfig::default().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periods_of_indexes_spread_over_their_ranges_and_never_grow() {
        let options = IndexOptions::default();
        let list_percentages = |get_count: fn(&IndexOptions) -> u64| {
            let shifted = (0..2_000).map(|seed| options.shift_phases(HashKey([seed; 2])));
            std::collections::BTreeSet::from_iter(
                shifted.map(|shifted| 100 * get_count(&shifted) / get_count(&options)),
            )
        };
        assert!(
            list_percentages(|options| options.flush_entry_count)
                .into_iter()
                .eq(62..=100)
        );
        assert!(
            list_percentages(|options| options.table_entry_count)
                .into_iter()
                .eq(87..=100)
        );
    }
}
