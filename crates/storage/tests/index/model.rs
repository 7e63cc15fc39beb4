//! A random chain of key lists, and an index of it on a simulated disk.

use std::collections::BTreeMap;

use delmora_storage::{
    ColdStore, Directory, DiskIndex, HistoryAnswer, HistoryQuery, IndexOptions, IndexTip,
    KeyListSource, MemoryFileSystem, Result, StorageError,
};
use delmora_types::{
    ChainLink, Hash, IndexEntry, IndexUpdate, MemberId, Slot, TransferIndex, TransferKey,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

pub const SLOT_MS: u64 = 100;
pub const WINDOW_MS: u64 = 40 * SLOT_MS;
const GENESIS_MS: u64 = 1_800_000_000_000;

pub fn get_time_ms(slot: u64) -> u64 {
    GENESIS_MS + slot * SLOT_MS
}

pub fn build_tip(slot: u64) -> IndexTip {
    let link = ChainLink {
        slot: Slot(slot),
        chain_hash: Hash::compute(&[&slot.to_be_bytes()]),
        window_start_ms: get_time_ms(slot + 2),
    };
    IndexTip {
        first_logged_slot: None,
        link,
        next_start_ms: get_time_ms(slot + 1),
        window_ms: WINDOW_MS,
    }
}

/// Returns a UUIDv4, or with `time_ms` a UUIDv7.
pub fn build_key(member: u32, number: u64, time_ms: Option<u64>) -> TransferKey {
    let mut id = xxh3_128(&number.to_be_bytes()).to_be_bytes();
    (id[6], id[8]) = (0x40, 0x80);
    if let Some(time_ms) = time_ms {
        id[..6].copy_from_slice(&time_ms.to_be_bytes()[2..]);
        id[6] = 0x70;
    }
    TransferKey {
        debtor_member: MemberId(member),
        id,
    }
}

#[derive(Default)]
pub struct Chain {
    /// The key list of slot 1 is first.
    pub key_lists: Vec<Vec<IndexUpdate>>,
    /// For each key, the latest entry of each time that it was applied.
    pub entries: BTreeMap<TransferKey, Vec<IndexEntry>>,
    pub last_permanent_slot: u64,
    /// Earlier blocks are not restored.
    pub first_stored_slot: u64,
    pub read_slots: Mutex<Vec<u64>>,
}

impl KeyListSource for Chain {
    fn read_logged_updates(
        &self,
        _: Slot,
    ) -> delmora_storage::Result<Option<(Slot, Vec<IndexUpdate>)>> {
        Ok(None)
    }

    fn read_key_list(&self, slot: Slot) -> Result<(ChainLink, Vec<IndexUpdate>)> {
        if slot.0 < self.first_stored_slot {
            return Err(StorageError::Corrupt { slot });
        }
        self.read_slots.lock().push(slot.0);
        Ok((
            build_tip(slot.0).link,
            self.key_lists[slot.0 as usize - 1].clone(),
        ))
    }

    fn find_last_permanent_slot(&self, slot: Slot) -> Slot {
        slot.min(Slot(self.last_permanent_slot))
    }
}

impl Chain {
    pub fn get_last_slot(&self) -> u64 {
        self.key_lists.len() as u64
    }

    pub fn list_keys(&self) -> Vec<TransferKey> {
        self.entries.keys().copied().collect()
    }

    /// Adds a slot in which each of `keys` is applied, or extended if its entry is live.
    pub fn push_slot(&mut self, keys: impl IntoIterator<Item = TransferKey>) {
        let slot = self.get_last_slot() + 1;
        let time_ms = get_time_ms(slot);
        let mut updates = Vec::new();
        for key in keys {
            let entries = self.entries.entry(key).or_default();
            match entries
                .last_mut()
                .filter(|entry| entry.retain_until_ms >= time_ms)
            {
                Some(entry) if entry.retain_until_ms >= time_ms + WINDOW_MS => continue,
                Some(entry) => entry.retain_until_ms = time_ms + WINDOW_MS,
                None => entries.push(IndexEntry {
                    slot: Slot(slot),
                    fingerprint: (u128::from_be_bytes(key.id) ^ u128::from(slot)).to_le_bytes(),
                    retain_until_ms: match slot <= self.last_permanent_slot {
                        true => IndexEntry::PERMANENT,
                        false => IndexEntry::compute_retention_ms(&key, time_ms, WINDOW_MS),
                    },
                }),
            }
            updates.push(IndexUpdate {
                key,
                entry: *entries.last().unwrap(),
            });
        }
        self.key_lists.push(updates);
    }

    /// Adds slots with new, reused, extended, time-ordered and future ids. They depend only on the
    /// slot, so that a sample can be checked against them.
    pub fn push_mixed_slots(&mut self, slot_count: u64) {
        for slot in (self.get_last_slot() + 1..).take(slot_count as usize) {
            self.push_slot((0..slot * 7 % 13).map(|index| {
                let number = slot << 8 | index;
                let random = xxh3_64(&number.to_be_bytes());
                match random % 8 {
                    0 => build_key(0, random / 8 % 3, None),
                    1 => build_key(0, random / 8 % 60, None),
                    2 => build_key(1, number, Some(get_time_ms(slot) - random % 500)),
                    3 => build_key(2, number, Some(get_time_ms(slot) + random % WINDOW_MS)),
                    _ => build_key(random as u32 % 3, number, None),
                }
            }));
        }
    }

    /// Requires the exact live entries.
    pub fn check_entries(&self, index: &DiskIndex) -> Result<()> {
        let start_ms = get_time_ms(self.get_last_slot() + 1);
        let is_live = |entry: &IndexEntry| entry.retain_until_ms >= start_ms;
        for ((key, expected), found) in self
            .entries
            .iter()
            .zip(index.find_entries(&self.list_keys())?)
        {
            assert_eq!(
                found.filter(is_live),
                expected.last().copied().filter(is_live),
                "{key:?}"
            );
        }
        Ok(())
    }

    /// Asks for the deadlines in the middle of each entry's retention and around both edges of its
    /// window. Requires that no answer is wrong, and returns how many are indeterminate.
    pub fn check_history(&self, index: &DiskIndex) -> Result<usize> {
        let mut queries = Vec::new();
        for (&key, entries) in &self.entries {
            for entry in entries
                .iter()
                .filter(|entry| entry.retain_until_ms != IndexEntry::PERMANENT)
            {
                let deadline_ms = Some(entry.retain_until_ms.midpoint(get_time_ms(entry.slot.0)));
                queries.push(HistoryQuery { key, deadline_ms });
            }
            for time_ms in entries.iter().map(|entry| get_time_ms(entry.slot.0)) {
                let deadlines_ms = [
                    time_ms - 1,
                    time_ms,
                    time_ms + WINDOW_MS,
                    time_ms + WINDOW_MS + 1,
                ];
                queries.extend(
                    deadlines_ms
                        .map(Some)
                        .map(|deadline_ms| HistoryQuery { key, deadline_ms }),
                );
                let key = TransferKey {
                    debtor_member: MemberId(9),
                    ..key
                };
                queries.push(HistoryQuery {
                    key,
                    deadline_ms: Some(time_ms),
                });
            }
        }
        let answers = index.look_up_history(&queries, index.get_tip().link.slot)?;
        for (query, answer) in queries.iter().zip(&answers) {
            let entries = self.entries.get(&query.key).map_or(&[][..], Vec::as_slice);
            let expected = entries.iter().find(|entry| {
                (get_time_ms(entry.slot.0)..=entry.retain_until_ms)
                    .contains(&query.deadline_ms.unwrap())
            });
            match answer {
                HistoryAnswer::Applied(found) => {
                    let entry = expected
                        .or(entries.iter().find(|entry| entry.slot == found.slot))
                        .unwrap();
                    assert_eq!(
                        (found.slot, found.fingerprint),
                        (entry.slot, entry.fingerprint),
                        "{query:?}"
                    );
                    assert!(found.retain_until_ms <= entry.retain_until_ms);
                }
                HistoryAnswer::Absent => assert_eq!(expected, None, "{query:?}"),
                HistoryAnswer::Indeterminate => {}
            }
        }
        Ok(answers
            .iter()
            .filter(|answer| **answer == HistoryAnswer::Indeterminate)
            .count())
    }

    pub fn check_complete(&self, index: &DiskIndex) {
        self.check_entries(index).unwrap();
        assert_eq!(self.check_history(index).unwrap(), 0);
    }

    /// Runs each kind of background step once, and merges until they are on pace.
    pub fn run_steps(&self, index: &DiskIndex) -> Result<()> {
        while index.run_maintenance_step(index.get_tip().link.slot)? {}
        index.run_history_step(self)?;
        index.run_refill_step(self).map(drop)
    }

    /// Inserts the slots that `index` lacks, with background steps after each.
    pub fn catch_up(&self, index: &DiskIndex) -> Result<()> {
        for slot in index.get_tip().link.slot.0 + 1..=self.get_last_slot() {
            index.insert_slot(build_tip(slot), &self.key_lists[slot as usize - 1]);
            self.run_steps(index)?;
        }
        Ok(())
    }

    /// Retries until every answer is definite. No answer on the way may be wrong.
    pub fn wait_until_complete(&self, index: &DiskIndex) {
        let try_check = || {
            self.catch_up(index)?;
            (0..8).try_for_each(|_| self.run_steps(index))?;
            self.check_entries(index)?;
            self.check_history(index)
        };
        assert!(
            (0..200).any(|_| matches!(try_check(), Ok(0))),
            "{:?} {:?}",
            try_check(),
            index.get_statistics()
        );
    }
}

pub fn open_index(
    directory: Directory,
    options: IndexOptions,
    cold_store: Option<ColdStore>,
) -> Result<DiskIndex> {
    DiskIndex::open(directory, build_tip(0), options, cold_store)
}

pub struct Disks {
    pub local: MemoryFileSystem,
    pub cold: Option<MemoryFileSystem>,
    pub options: IndexOptions,
}

impl Disks {
    pub fn new(seed: u64, has_cold_store: bool) -> Self {
        Self {
            local: MemoryFileSystem::new(seed),
            cold: has_cold_store.then(|| MemoryFileSystem::new(!seed)),
            options: IndexOptions::SMALL,
        }
    }

    pub fn open_index(&self) -> DiskIndex {
        let cold_store = self
            .cold
            .as_ref()
            .map(|cold| ColdStore::from_memory(cold, 0));
        open_index(self.local.get_root(), self.options, cold_store).unwrap()
    }

    /// Returns a chain whose first 10 slots are permanent, and its index.
    pub fn build_index(&self, slot_count: u64) -> (Chain, DiskIndex) {
        let (mut chain, index) = (
            Chain {
                last_permanent_slot: 10,
                ..Chain::default()
            },
            self.open_index(),
        );
        chain.push_mixed_slots(slot_count);
        chain.catch_up(&index).unwrap();
        (chain, index)
    }
}

pub fn list_files(disk: &MemoryFileSystem, suffix: &str) -> Vec<String> {
    let names = disk.get_root().list_files().unwrap().into_iter();
    names.filter(|name| name.ends_with(suffix)).collect()
}
