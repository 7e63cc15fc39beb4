//! Sorted records in a temporary file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{IndexEntry, TransferKey};

const RECORD_BYTES: usize = 60;
/// The records of one read of a lookup: 4 kB.
const PAGE_RECORD_COUNT: u64 = 68;
/// The records of one read or write of a merge: 120 kB.
const BUFFER_RECORD_COUNT: u64 = 2048;

/// The updates of one key in consecutive slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub key: TransferKey,
    /// The result of the last update.
    pub entry: IndexEntry,
    /// The start of the slot of the first update, if that assumed that the key had no entry.
    /// Otherwise [`Self::NO_ASSUMPTION`].
    pub absent_at_ms: u64,
}

type Encoding = [u8; RECORD_BYTES];

impl Record {
    pub const NO_ASSUMPTION: u64 = u64::MAX;

    fn decode(encoding: &Encoding) -> Self {
        Self::try_from_slice(encoding).expect("any RECORD_BYTES bytes are a record")
    }
}

/// A range of records in the file of a [`Run`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Section {
    pub first_index: u64,
    pub record_count: u64,
}

/// A file without a name.
pub(super) struct RunFile {
    file: File,
    /// The kernel also admits one write at a time, but its lock spins.
    write_lock: Mutex<()>,
}

/// One section for each shard, in ascending order of hash and key.
pub(super) struct Run {
    pub file: RunFile,
    pub sections: Vec<Section>,
    /// How often its records have been merged.
    pub level: u32,
}

impl Run {
    /// Returns an empty run whose sections have room for `capacities` records.
    pub fn create(
        directory: &Path,
        capacities: impl Iterator<Item = u64>,
        level: u32,
    ) -> io::Result<Self> {
        let mut end_index = 0;
        let sections = capacities.map(|capacity| {
            end_index += capacity;
            Section {
                first_index: end_index - capacity,
                record_count: 0,
            }
        });
        Ok(Self {
            file: RunFile {
                file: tempfile::tempfile_in(directory)?,
                write_lock: Mutex::default(),
            },
            sections: sections.collect(),
            level,
        })
    }

    fn read_records(&self, first_index: u64, count: u64) -> io::Result<Vec<Encoding>> {
        let mut encodings = vec![[0; RECORD_BYTES]; count as usize];
        let offset = first_index * RECORD_BYTES as u64;
        (self.file.file).read_exact_at(encodings.as_flattened_mut(), offset)?;
        Ok(encodings)
    }

    /// Searches by interpolation, which takes about three reads because hashes are uniform.
    pub fn find_record(
        &self,
        shard: usize,
        key: TransferKey,
        hash_key: impl Fn(&TransferKey) -> u64,
    ) -> io::Result<Option<Record>> {
        let (section, hash) = (self.sections[shard], hash_key(&key));
        let mut indexes = section.first_index..section.first_index + section.record_count;
        let (mut low_hash, mut high_hash) = (0, u64::MAX);
        while !indexes.is_empty() {
            let count = indexes.end - indexes.start;
            let offset = u128::from(hash - low_hash) * u128::from(count)
                / (u128::from(high_hash - low_hash) + 1);
            let page_count = count.min(PAGE_RECORD_COUNT);
            let first_index = indexes.start
                + ((offset as u64).saturating_sub(page_count / 2)).min(count - page_count);
            let page = self.read_records(first_index, page_count)?;
            let get_order = |encoding: &Encoding| {
                let key = Record::decode(encoding).key;
                (hash_key(&key), key)
            };
            match page.binary_search_by_key(&(hash, key), get_order) {
                Ok(index) => return Ok(Some(Record::decode(&page[index]))),
                Err(0) => (indexes.end, high_hash) = (first_index, get_order(&page[0]).0),
                Err(index) if index == page.len() => {
                    indexes.start = first_index + page_count;
                    low_hash = get_order(&page[index - 1]).0;
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }

    pub fn read_section(&self, shard: usize) -> SectionReader<'_> {
        SectionReader {
            run: self,
            unread: self.sections[shard],
            buffer: Vec::new().into_iter(),
        }
    }
}

pub(super) struct SectionReader<'a> {
    run: &'a Run,
    unread: Section,
    buffer: std::vec::IntoIter<Encoding>,
}

impl SectionReader<'_> {
    pub fn read_record(&mut self) -> io::Result<Option<Record>> {
        if self.buffer.len() == 0 {
            let count = self.unread.record_count.min(BUFFER_RECORD_COUNT);
            self.buffer = (self.run.read_records(self.unread.first_index, count)?).into_iter();
            self.unread.first_index += count;
            self.unread.record_count -= count;
        }
        Ok(self.buffer.next().as_ref().map(Record::decode))
    }
}

/// Appends to one section. The sections of a file can be written at the same time.
pub(super) struct SectionWriter<'a> {
    file: &'a RunFile,
    section: &'a mut Section,
    buffer: Vec<u8>,
}

impl<'a> SectionWriter<'a> {
    pub fn new(file: &'a RunFile, section: &'a mut Section) -> Self {
        Self {
            file,
            section,
            buffer: Vec::new(),
        }
    }

    pub fn write_record(&mut self, record: &Record) -> io::Result<()> {
        record.serialize(&mut self.buffer)?;
        match self.buffer.len() < BUFFER_RECORD_COUNT as usize * RECORD_BYTES {
            true => Ok(()),
            false => self.flush_buffer(),
        }
    }

    pub fn flush_buffer(&mut self) -> io::Result<()> {
        let index = self.section.first_index + self.section.record_count;
        let _guard = self.file.write_lock.lock();
        (self.file.file).write_all_at(&self.buffer, index * RECORD_BYTES as u64)?;
        self.section.record_count += (self.buffer.len() / RECORD_BYTES) as u64;
        self.buffer.clear();
        Ok(())
    }
}
