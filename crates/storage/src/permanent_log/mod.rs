//! The log of the permanent index updates (I6): one record for each slot that has any, in a hash
//! chain whose head is in the chain state. The index holds only locally keyed hashes, so this is
//! what peers fetch, and what refills a lost table.
//!
//! It is derived data, and no append waits for it. Its files are written with the index's flushes,
//! and a start derives the later records from the blocks.

mod contents;
mod file;
mod rebuild;
mod verification;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use contents::Contents;
pub(crate) use contents::LogGap;
use delmora_types::{IndexUpdate, PermanentLog, PermanentRecord, Slot};
pub use file::PERMANENT_LOG_DIRECTORY;
use file::{LogFile, list_log_files, measure_record};
use parking_lot::Mutex;
use rebuild::{ReadUpdates, Rebuild};
pub(crate) use verification::verify_permanent_log;

use crate::{Directory, Result, StorageError};

/// A step of a rebuild reads at most this many slots.
const REBUILD_STEP_SLOT_COUNT: usize = 256;
/// A pass of the scrub takes at least this many steps.
const MIN_SCRUB_STEP_COUNT: u64 = 60;

/// The sizes of the permanent log, and its events since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PermanentLogStatistics {
    /// The records of the chain.
    pub record_count: u64,
    /// The records that this validator cannot serve, from its newest missing one down.
    pub missing_record_count: u64,
    pub file_count: u64,
    pub byte_count: u64,
    /// Files that were found damaged or missing.
    pub lost_file_count: u64,
}

/// Locks are taken in field order.
pub(crate) struct PermanentLogStore {
    directory: Directory,
    /// A smaller file is rewritten together with the records next to it.
    min_file_bytes: u64,
    rebuild: Mutex<Option<Rebuild>>,
    /// Held to create or remove files.
    write_lock: Mutex<()>,
    /// After the start, it is never held during I/O.
    contents: Mutex<Contents>,
    scrub_position: AtomicU64,
    lost_file_count: AtomicU64,
}

impl PermanentLogStore {
    /// Opens the log in the data directory `root`, for the chain with `log`. It reads no file.
    pub fn open(root: &Directory, log: PermanentLog, min_file_bytes: u64) -> Result<Self> {
        let directory = root.get_subdirectory(PERMANENT_LOG_DIRECTORY);
        let (files, unfinished_names) = list_log_files(&directory)?;
        Ok(Self {
            // Frequent restarts must not keep the scrub from any file.
            scrub_position: AtomicU64::new(if files.is_empty() {
                0
            } else {
                directory.generate_salt() >> 1
            }),
            directory,
            min_file_bytes,
            rebuild: Mutex::default(),
            write_lock: Mutex::default(),
            contents: Mutex::new(Contents::new(log, files, unfinished_names)),
            lost_file_count: AtomicU64::default(),
        })
    }

    /// Derives the newest records, unless one that is missing precedes `slots`. Call it before any append.
    pub fn recover_records(
        &self,
        slots: RangeInclusive<Slot>,
        read_updates: ReadUpdates<'_>,
    ) -> Result<()> {
        let mut contents = self.contents.lock();
        if !contents.linked_files.is_empty() || contents.find_gap().is_none() {
            return Ok(());
        }
        let mut rebuild = Rebuild::new(contents.unlinked_files.last(), *slots.start());
        while slots.contains(&rebuild.next_slot)
            && rebuild.log.record_count < contents.log.record_count
        {
            rebuild.read_next_slot(read_updates)?;
        }
        if rebuild.log.head == contents.log.head {
            contents
                .unflushed
                .extend(rebuild.records.into_iter().map(Arc::new));
            contents.link_files();
        }
        Ok(())
    }

    /// Adds the `record` that yields `log`, without I/O.
    pub fn append_record(&self, record: PermanentRecord, log: PermanentLog) {
        let mut contents = self.contents.lock();
        assert_eq!(
            record.previous, contents.log,
            "records are appended in order"
        );
        contents.unflushed.push_back(Arc::new(record));
        contents.log = log;
    }

    /// Advances to the `log` of a later slot. The records that are in no file become a gap.
    pub fn skip_to(&self, log: PermanentLog) {
        let _guard = self.write_lock.lock();
        self.contents.lock().skip_to(log);
    }

    /// Makes the records through `last_slot` durable.
    pub fn flush_records(&self, last_slot: Slot) -> Result<()> {
        let _guard = self.write_lock.lock();
        let contents = self.contents.lock();
        let due = contents
            .unflushed
            .iter()
            .take_while(|record| record.slot <= last_slot);
        let (first_number, records) = (
            contents.get_flushed_number() + 1,
            Vec::from_iter(due.cloned()),
        );
        drop(contents);
        self.write_oldest_first(
            first_number,
            &Vec::from_iter(records.iter().map(Arc::as_ref)),
        )
    }

    pub fn find_gap(&self) -> Option<LogGap> {
        self.contents.lock().find_gap()
    }

    /// Stores those of `records` that continue the gap downward. They form a hash chain, and descend
    /// from `last_number`.
    pub fn restore_records(&self, last_number: u64, records: &[PermanentRecord]) -> Result<()> {
        let _guard = self.write_lock.lock();
        while let Some(gap) = self.find_gap()
            && let Some(skipped_count) = last_number.checked_sub(gap.last_number)
            && let Some(needed @ [newest, ..]) = records.get(skipped_count as usize..)
            // A record states the hash of the one before, which spares hashing that.
            && match skipped_count.checked_sub(1) {
                Some(index) => records[index as usize].previous.head,
                None => newest.compute_log().head,
            } == gap.last_hash
        {
            let needed = needed
                .iter()
                .take((gap.last_number - gap.first_number + 1) as usize);
            let mut run = self.take_file_records(needed);
            run.reverse();
            let first_number = gap.last_number + 1 - run.len() as u64;
            let next_file = self.contents.lock().linked_files.back().copied();
            let next_records = self
                .read_small_file(next_file.filter(|file| file.first_number == gap.last_number + 1));
            run.extend(&next_records);
            self.write_file(first_number, &run)?;
        }
        Ok(())
    }

    /// Fills a part of the gap from the blocks of `slots`, which are those of protocol version 4.
    /// Its cost grows with the slots between the records, but it needs no peer. Returns whether the
    /// next step is due at once.
    pub fn run_rebuild_step(
        &self,
        slots: RangeInclusive<Slot>,
        read_updates: ReadUpdates<'_>,
    ) -> Result<bool> {
        let mut running = self.rebuild.lock();
        let contents = self.contents.lock();
        let (gap, previous_file) = (contents.find_gap(), contents.unlinked_files.last().copied());
        // An append or a state sync advances the log before the caller sees its slots.
        let has_later_records = contents.log.last_slot > *slots.end();
        drop(contents);
        running.take_if(|rebuild| {
            gap.is_none_or(|gap| {
                gap.first_number != rebuild.first_number
                    || gap.last_number < rebuild.log.record_count
            })
        });
        let Some(gap) = gap else {
            return Ok(false);
        };
        let rebuild =
            running.get_or_insert_with(|| Rebuild::new(previous_file.as_ref(), *slots.start()));
        for _ in 0..REBUILD_STEP_SLOT_COUNT {
            let is_filled = rebuild.log.record_count == gap.last_number;
            let is_at_end = is_filled || !slots.contains(&rebuild.next_slot);
            if is_at_end && !is_filled && has_later_records {
                return Ok(false);
            }
            if is_at_end || rebuild.byte_count >= self.min_file_bytes {
                let is_foreign = is_at_end && rebuild.log.head != gap.last_hash;
                let rebuild = running.take().expect("a rebuild is running");
                return self.finish_rebuild(&rebuild, gap, is_foreign);
            }
            match rebuild.read_next_slot(read_updates) {
                Err(StorageError::Corrupt { .. }) => return Ok(false),
                result => result?,
            }
        }
        Ok(true)
    }

    /// Returns whether the contents have changed.
    fn finish_rebuild(&self, rebuild: &Rebuild, gap: LogGap, is_foreign: bool) -> Result<bool> {
        let _guard = self.write_lock.lock();
        let mut contents = self.contents.lock();
        if contents.find_gap() != Some(gap) {
            return Ok(false);
        }
        if is_foreign {
            tracing::error!(
                record_count = gap.first_number - 1,
                "discarding a permanent log of another chain"
            );
            let files = std::mem::take(&mut contents.unlinked_files);
            contents
                .retired_names
                .extend(files.iter().map(LogFile::format_name));
            return Ok(!files.is_empty());
        }
        drop(contents);
        self.write_file(rebuild.first_number, &Vec::from_iter(&rebuild.records))?;
        Ok(true)
    }

    /// Returns the record `last_number` and some before it, oldest first, or none if it is missing.
    pub fn read_records(&self, last_number: u64) -> Result<Vec<Arc<PermanentRecord>>> {
        loop {
            let contents = self.contents.lock();
            if last_number > contents.get_flushed_number() {
                let count = last_number - contents.get_flushed_number();
                let is_appended = last_number <= contents.log.record_count;
                let records = contents
                    .unflushed
                    .iter()
                    .take(count as usize)
                    .filter(|_| is_appended);
                return Ok(records.cloned().collect());
            }
            let file = contents.find_linked_file(|file| file.first_number > last_number);
            drop(contents);
            let Some(file) = file else {
                return Ok(Vec::new());
            };
            if let Some(mut records) = self.read_file(&file)? {
                records.truncate((last_number - file.first_number + 1) as usize);
                return Ok(records.into_iter().map(Arc::new).collect());
            }
        }
    }

    /// Returns a slot up to `last_slot`, and all updates from it through `last_slot`. Returns `None`
    /// until the newest of those records is restored.
    pub fn read_updates(&self, last_slot: Slot) -> Result<Option<(Slot, Vec<IndexUpdate>)>> {
        let contents = self.contents.lock();
        let last_number = match contents.find_linked_file(|file| file.first_slot > last_slot) {
            _ if (contents.unflushed.front()).is_some_and(|record| record.slot <= last_slot) => {
                let records = contents.unflushed.iter();
                contents.get_flushed_number()
                    + records
                        .take_while(|record| record.slot <= last_slot)
                        .count() as u64
            }
            Some(file) => file.last_number,
            None => return Ok(contents.find_gap().is_none().then(|| (Slot(1), Vec::new()))),
        };
        drop(contents);
        let mut records = self.read_records(last_number)?;
        records.retain(|record| record.slot <= last_slot);
        let updates = records.iter().flat_map(|record| &record.updates).copied();
        Ok(records.first().map(|first| (first.slot, updates.collect())))
    }

    /// Reads the next file, and removes the retired ones.
    pub fn run_scrub_step(&self) -> Result<()> {
        let position = self.scrub_position.fetch_add(1, Ordering::Relaxed);
        let contents = self.contents.lock();
        let index = position % MIN_SCRUB_STEP_COUNT.max(contents.linked_files.len() as u64);
        let file = contents.linked_files.get(index as usize).copied();
        drop(contents);
        file.map(|file| self.read_file(&file)).transpose()?;
        let _guard = self.write_lock.lock();
        self.remove_retired_files()
    }

    pub fn get_statistics(&self) -> PermanentLogStatistics {
        let contents = self.contents.lock();
        let files = contents.linked_files.iter().chain(&contents.unlinked_files);
        PermanentLogStatistics {
            record_count: contents.log.record_count,
            missing_record_count: contents.find_gap().map_or(0, |gap| gap.last_number),
            file_count: files.clone().count() as u64,
            byte_count: files.map(|file| file.byte_count).sum(),
            lost_file_count: self.lost_file_count.load(Ordering::Relaxed),
        }
    }

    /// Returns `None` if the linked `file` has just been replaced, or is lost and has become a gap.
    fn read_file(&self, file: &LogFile) -> Result<Option<Vec<PermanentRecord>>> {
        let records = file.read_records(&self.directory)?;
        if records.is_none() && self.contents.lock().discard_file(file) {
            self.lost_file_count.fetch_add(1, Ordering::Relaxed);
            tracing::error!(
                file = file.format_name(),
                "a file of the permanent log is damaged or missing; restoring it"
            );
        }
        Ok(records)
    }

    /// Returns no records unless `file` is small and readable. The scrub handles damage.
    fn read_small_file(&self, file: Option<LogFile>) -> Vec<PermanentRecord> {
        file.filter(|file| file.byte_count < self.min_file_bytes)
            .and_then(|file| file.read_records(&self.directory).ok().flatten())
            .unwrap_or_default()
    }

    /// Returns the first of `records` that fill one file.
    fn take_file_records<'a>(
        &self,
        records: impl Iterator<Item = &'a PermanentRecord>,
    ) -> Vec<&'a PermanentRecord> {
        let mut byte_count = 0;
        let has_space = |record: &&PermanentRecord| {
            let previous_count = byte_count;
            byte_count += measure_record(record);
            previous_count < self.min_file_bytes
        };
        records.take_while(has_space).collect()
    }

    /// Writes the unflushed `records`, of which the first has `first_number`.
    fn write_oldest_first(
        &self,
        mut first_number: u64,
        mut records: &[&PermanentRecord],
    ) -> Result<()> {
        while !records.is_empty() {
            let mut run = self.take_file_records(records.iter().copied());
            // In a file of its own, a small remainder would be written again by the next flush.
            let remainder = &records[run.len()..];
            if remainder.iter().copied().map(measure_record).sum::<u64>() < self.min_file_bytes {
                run.extend(remainder);
            }
            let previous_file = self.contents.lock().linked_files.front().copied();
            let previous_records = self.read_small_file(previous_file);
            let file_records = Vec::from_iter(previous_records.iter().chain(run.iter().copied()));
            self.write_file(first_number - previous_records.len() as u64, &file_records)?;
            (first_number, records) = (first_number + run.len() as u64, &records[run.len()..]);
        }
        Ok(())
    }

    fn write_file(&self, first_number: u64, records: &[&PermanentRecord]) -> Result<()> {
        let file = LogFile::from_records(first_number, records);
        if let Err(error) = file.write_records(&self.directory, records) {
            // On a full disk, the next attempt has another name and needs this space.
            let _ = self
                .directory
                .remove_file(&format!("{}.tmp", file.format_name()));
            return Err(error);
        }
        self.contents.lock().insert_file(file);
        self.remove_retired_files()
    }

    /// A removal that a power loss undoes is repeated after the next start.
    fn remove_retired_files(&self) -> Result<()> {
        let names = std::mem::take(&mut self.contents.lock().retired_names);
        names
            .iter()
            .try_for_each(|name| self.directory.remove_file(name))
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::{IndexEntry, MemberId, TransferKey};

    use super::*;
    use crate::MemoryFileSystem;

    fn read_updates(slot: Slot) -> Result<Vec<IndexUpdate>> {
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: [slot.0 as u8; 16],
        };
        let entry = IndexEntry {
            slot,
            fingerprint: [1; 16],
            retain_until_ms: IndexEntry::PERMANENT,
        };
        Ok(vec![IndexUpdate { key, entry }])
    }

    /// KB536.
    #[test]
    fn a_large_flush_leaves_no_small_file_for_the_next_one_to_rewrite() {
        let create_record =
            |log, slot| PermanentRecord::new(log, slot, &read_updates(slot).unwrap());
        let mut log = PermanentLog::EMPTY;
        let min_file_bytes = 4 * measure_record(&create_record(log, Slot(1)).unwrap());
        let root = MemoryFileSystem::new(1).get_root();
        let store = PermanentLogStore::open(&root, log, min_file_bytes).unwrap();
        for slot in (1..=20).map(Slot) {
            let record = create_record(log, slot).unwrap();
            log = record.compute_log();
            store.append_record(record, log);
        }
        store.flush_records(Slot(10)).unwrap();
        let first_names = store.directory.list_files().unwrap();
        store.flush_records(Slot(20)).unwrap();
        assert!(
            store
                .directory
                .list_files()
                .unwrap()
                .starts_with(&first_names)
        );
        assert_eq!(
            store.read_records(20).unwrap().last().unwrap().slot,
            Slot(20)
        );
    }

    /// KB607.
    #[test]
    fn a_rebuild_step_with_the_slots_from_before_a_state_sync_discards_no_file() {
        let root = MemoryFileSystem::new(1).get_root();
        let store = PermanentLogStore::open(&root, PermanentLog::EMPTY, 1 << 20).unwrap();
        let mut log = PermanentLog::EMPTY;
        for slot in (1..=6).map(Slot) {
            let record = PermanentRecord::new(log, slot, &read_updates(slot).unwrap()).unwrap();
            log = record.compute_log();
            if slot <= Slot(3) {
                store.append_record(record, log);
            }
        }
        store.flush_records(Slot(3)).unwrap();
        store.skip_to(log);
        (store.run_rebuild_step(Slot(1)..=Slot(3), &read_updates)).unwrap();
        assert_eq!(store.find_gap().unwrap().first_number, 4);
        (store.run_rebuild_step(Slot(1)..=Slot(6), &read_updates)).unwrap();
        assert!(store.find_gap().is_none());
    }
}
