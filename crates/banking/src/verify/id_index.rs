//! The transfer index of a replay, in bounded memory (`journal/audits.md`).
//!
//! It is a log-structured merge tree in temporary files. A new id is not looked up: its record states
//! that the id was absent, and the merge that meets an earlier record of the id checks that.

mod run;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use delmora_types::{IndexEntry, IndexUpdate, TransferKey};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use rayon::prelude::*;
use uuid::Uuid;

use self::run::{Record, Run, SectionWriter};

/// The unit of parallel work.
const SHARD_COUNT: usize = 64;

/// The sizes that shape an [`IdIndex`].
#[derive(Clone, Copy)]
pub(super) struct IndexSizes {
    /// The keys in memory.
    pub memory_key_count: usize,
    /// How many runs of one level are merged.
    pub merge_factor: usize,
}

impl IndexSizes {
    /// About 130 MB. The 1.3 billion ids of a reference day are written twice.
    pub const DEFAULT: Self = Self {
        memory_key_count: 1_750_000,
        merge_factor: 32,
    };
}

/// The records in memory. The table holds only indexes, so that an insertion misses few caches.
#[derive(Clone, Default)]
struct Shard {
    records: Vec<Record>,
    indexes: HashTable<u32>,
}

pub(super) struct IdIndex {
    sizes: IndexSizes,
    directory: PathBuf,
    hasher: ahash::RandomState,
    shards: Vec<Shard>,
    key_count: usize,
    /// Oldest first.
    runs: Vec<Run>,
}

/// Hash tables use the lowest and the highest bits, and the order within a section the highest.
fn select_shard(hash: u64) -> usize {
    (hash >> 24) as usize % SHARD_COUNT
}

/// Adds the `later` updates of its key to `record`, and checks what they assumed.
fn combine_records(record: &mut Record, later: &Record) -> Result<()> {
    ensure!(
        later.absent_at_ms == Record::NO_ASSUMPTION
            || record.entry.retain_until_ms < later.absent_at_ms,
        "slot {}: the id {} of member {} is used again after slot {}; expected the outcome duplicate or conflict",
        later.entry.slot,
        Uuid::from_bytes(record.key.id),
        record.key.debtor_member,
        record.entry.slot
    );
    record.entry = later.entry;
    Ok(())
}

impl IdIndex {
    /// Creates no file in `directory` until the keys exceed the memory.
    pub fn new(sizes: IndexSizes, directory: PathBuf) -> Self {
        Self {
            sizes,
            directory,
            hasher: ahash::RandomState::new(),
            shards: vec![Shard::default(); SHARD_COUNT],
            key_count: 0,
            runs: Vec::new(),
        }
    }

    fn hash_key(hasher: &ahash::RandomState, key: &TransferKey) -> u64 {
        hasher.hash_one((u128::from_ne_bytes(key.id), key.debtor_member))
    }

    fn explain_error(&self, error: anyhow::Error) -> anyhow::Error {
        match error.is::<io::Error>() {
            true => error.context(format!(
                "cannot keep the replayed ids in {}; set TMPDIR to a disk with 120 bytes for each transfer",
                self.directory.display()
            )),
            false => error,
        }
    }

    /// Writes `updates` in order. With `absent_at_ms`, the caller has assumed that no entry of their
    /// keys counts at that time. If one does, this call, a later one or [`Self::finish_checks`] fails.
    pub fn insert_updates(
        &mut self,
        updates: &[IndexUpdate],
        absent_at_ms: Option<u64>,
    ) -> Result<()> {
        let absent_at_ms = absent_at_ms.unwrap_or(Record::NO_ASSUMPTION);
        for &IndexUpdate { key, entry } in updates {
            let record = Record {
                key,
                entry,
                absent_at_ms,
            };
            let hash = Self::hash_key(&self.hasher, &key);
            let Shard { records, indexes } = &mut self.shards[select_shard(hash)];
            match indexes.entry(
                hash,
                |index| records[*index as usize].key == key,
                |index| Self::hash_key(&self.hasher, &records[*index as usize].key),
            ) {
                Entry::Occupied(earlier) => {
                    combine_records(&mut records[*earlier.get() as usize], &record)?
                }
                Entry::Vacant(vacant) => {
                    vacant.insert(records.len() as u32);
                    records.push(record);
                    self.key_count += 1;
                }
            }
            if self.key_count == self.sizes.memory_key_count {
                (self.flush_shards().and_then(|()| self.merge_full_levels()))
                    .map_err(|error| self.explain_error(error))?;
            }
        }
        Ok(())
    }

    /// Returns the latest entry of each of `keys` that has one.
    pub fn find_entries(&self, keys: &[TransferKey]) -> Result<Vec<(TransferKey, IndexEntry)>> {
        let (mut entries, mut older_keys) = (Vec::new(), Vec::new());
        for key in keys {
            let hash = Self::hash_key(&self.hasher, key);
            let Shard { records, indexes } = &self.shards[select_shard(hash)];
            match indexes.find(hash, |index| records[*index as usize].key == *key) {
                Some(index) => entries.push((*key, records[*index as usize].entry)),
                None => older_keys.push((*key, select_shard(hash))),
            }
        }
        let find_stored = |&(key, shard): &(TransferKey, usize)| {
            let hash_key = |key: &TransferKey| Self::hash_key(&self.hasher, key);
            (self.runs.iter().rev())
                .find_map(|run| run.find_record(shard, key, hash_key).transpose())
                .map(|record| Ok((key, record?.entry)))
        };
        let stored = older_keys
            .par_iter()
            .with_min_len(64)
            .filter_map(find_stored);
        let stored: Result<Vec<_>> = stored.collect();
        entries.extend(stored.map_err(|error| self.explain_error(error))?);
        Ok(entries)
    }

    /// Checks the assumptions that no merge has checked.
    pub fn finish_checks(mut self) -> Result<()> {
        if self.runs.is_empty() {
            return Ok(());
        }
        let check_shards = |index: &Self| {
            (0..SHARD_COUNT)
                .into_par_iter()
                .try_for_each(|shard| index.merge_shard(&index.runs, shard, |_| Ok(())))
        };
        (self.flush_shards().and_then(|()| check_shards(&self)))
            .map_err(|error| self.explain_error(error))
    }

    fn flush_shards(&mut self) -> Result<()> {
        let capacities = self.shards.iter().map(|shard| shard.records.len() as u64);
        let mut run = Run::create(&self.directory, capacities, 0)?;
        let pairs = self.shards.par_iter_mut().zip(&mut run.sections);
        pairs.try_for_each(|(shard, section)| {
            let get_hash = |record: &Record| Self::hash_key(&self.hasher, &record.key);
            let mut records = Vec::from_iter(
                shard
                    .records
                    .iter()
                    .map(|record| (get_hash(record), record)),
            );
            records.sort_unstable_by(|(left_hash, left), (right_hash, right)| {
                (left_hash.cmp(right_hash)).then_with(|| left.key.cmp(&right.key))
            });
            let mut writer = SectionWriter::new(&run.file, section);
            (records.iter()).try_for_each(|(_, record)| writer.write_record(record))?;
            shard.records.clear();
            shard.indexes.clear();
            writer.flush_buffer()
        })?;
        self.key_count = 0;
        self.runs.push(run);
        Ok(())
    }

    fn merge_full_levels(&mut self) -> Result<()> {
        // Levels never increase toward the newest run.
        while let Some(start) = self.runs.len().checked_sub(self.sizes.merge_factor)
            && self.runs[start].level == self.runs[self.runs.len() - 1].level
        {
            let inputs = self.runs.split_off(start);
            let count_records =
                |shard: usize| (inputs.iter().map(|run| run.sections[shard].record_count)).sum();
            let capacities = (0..SHARD_COUNT).map(count_records);
            let mut run = Run::create(&self.directory, capacities, inputs[0].level + 1)?;
            (run.sections.par_iter_mut().enumerate()).try_for_each(|(shard, section)| {
                let mut writer = SectionWriter::new(&run.file, section);
                self.merge_shard(&inputs, shard, |record| writer.write_record(record))?;
                anyhow::Ok(writer.flush_buffer()?)
            })?;
            self.runs.push(run);
        }
        Ok(())
    }

    /// Passes one combined record for each key of `shard` in the consecutive `runs` to `visit`, in order.
    fn merge_shard(
        &self,
        runs: &[Run],
        shard: usize,
        mut visit: impl FnMut(&Record) -> io::Result<()>,
    ) -> Result<()> {
        let mut readers = Vec::from_iter(runs.iter().map(|run| run.read_section(shard)));
        let (mut heads, mut heap) = (vec![None; runs.len()], BinaryHeap::new());
        let mut advance_reader = |index: usize, heap: &mut BinaryHeap<_>| {
            let next = readers[index].read_record()?;
            if let Some(Record { key, .. }) = next {
                heap.push(Reverse((Self::hash_key(&self.hasher, &key), key, index)));
            }
            io::Result::Ok(std::mem::replace(&mut heads[index], next))
        };
        for index in 0..runs.len() {
            advance_reader(index, &mut heap)?;
        }
        let mut current = None::<Record>;
        while let Some(Reverse((_, _, index))) = heap.pop() {
            let record = advance_reader(index, &mut heap)?.expect("the heap lists only heads");
            match &mut current {
                Some(current) if current.key == record.key => combine_records(current, &record)?,
                _ => current.replace(record).iter().try_for_each(&mut visit)?,
            }
        }
        Ok(current.iter().try_for_each(visit)?)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use delmora_types::{MemberId, Slot};
    use rand::prelude::*;

    use super::*;

    fn create_index(memory_key_count: usize) -> IdIndex {
        let sizes = IndexSizes {
            memory_key_count,
            merge_factor: 3,
        };
        IdIndex::new(sizes, std::env::temp_dir())
    }

    fn build_update(number: u32, slot: u64, retain_until_ms: u64) -> IndexUpdate {
        IndexUpdate {
            key: TransferKey {
                debtor_member: MemberId(number % 3),
                id: u128::from(number / 3).to_be_bytes(),
            },
            entry: IndexEntry {
                slot: Slot(slot),
                fingerprint: [slot as u8; 16],
                retain_until_ms,
            },
        }
    }

    #[test]
    fn lookups_equal_a_hash_map_through_flushes_and_merges() {
        let (mut index, mut model) = (create_index(5_000), HashMap::new());
        let mut random = StdRng::seed_from_u64(1);
        for slot in 1..=200 {
            for _ in 0..1_000 {
                let update = build_update(random.random_range(0..300_000), slot, slot + 20);
                let is_absent = (model.insert(update.key, update.entry))
                    .is_none_or(|earlier: IndexEntry| earlier.retain_until_ms < slot);
                (index.insert_updates(&[update], is_absent.then_some(slot))).unwrap();
            }
            let draw_key = |_| build_update(random.random_range(0..300_000), 0, 0).key;
            let keys = Vec::from_iter((0..200).map(draw_key));
            let expected = keys.iter().filter_map(|key| Some((*key, *model.get(key)?)));
            assert_eq!(
                HashMap::<_, _>::from_iter(index.find_entries(&keys).unwrap()),
                HashMap::from_iter(expected)
            );
            assert!(index.key_count < 5_000);
        }
        assert_eq!(index.runs[0].level, 3);
        index.finish_checks().unwrap();
    }

    #[test]
    fn a_second_use_fails_at_every_distance_until_the_retention_ends() {
        for distance in [0, 5, 10, 25, 95, 300] {
            for (retain_until_ms, is_valid) in [(99, true), (100, false), (u64::MAX, false)] {
                let mut index = create_index(10);
                let others = (1..=distance).map(|number| build_update(number, 2, u64::MAX));
                let mut updates = vec![build_update(0, 1, retain_until_ms)];
                updates.extend(others);
                index.insert_updates(&updates, Some(0)).unwrap();
                let result = (index.insert_updates(&[build_update(0, 3, 200)], Some(100)))
                    // An extension must not hide the assumption of the second use.
                    .and_then(|()| index.insert_updates(&[build_update(0, 3, 300)], None))
                    .and_then(|()| index.finish_checks());
                assert_eq!(result.is_ok(), is_valid, "{distance}, {retain_until_ms}");
                if let Err(error) = result {
                    let expected = "slot 3: the id 00000000-0000-0000-0000-000000000000 of member 0 is used again after slot 1";
                    assert!(error.to_string().starts_with(expected), "{error}");
                }
            }
        }
    }

    #[test]
    fn an_unusable_directory_is_named() {
        let mut index = create_index(1);
        index.directory = "/nonexistent".into();
        let error = (index.insert_updates(&[build_update(0, 1, 1)], None)).unwrap_err();
        assert!(error.to_string().contains("/nonexistent; set TMPDIR"));
    }
}
