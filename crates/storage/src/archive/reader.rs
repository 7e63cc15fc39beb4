//! Checksummed reads of the archive, from local files or through to the cold store.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use delmora_types::{Batch, CommitCertificate, FinalizedBlock, Header, Slot};

use super::StagedBatch;
use super::record::{Record, decode_trailer};
use super::table::{SLOTS_PER_SEGMENT, SlotTable, TABLE_BYTES, TableEntry};
use super::table::{format_segment_name, get_segment_number, parse_segment_name};
use crate::cold_store::ColdStore;
use crate::data_directory::Identity;
use crate::error::WithPath;
use crate::{ColdStoreConfig, Result, StorageError, direct_io, files};

/// An open segment file with a valid slot table.
pub(crate) struct LocalSegment {
    pub path: PathBuf,
    pub file: File,
    pub table: SlotTable,
}

fn open_existing_file(path: &Path) -> Result<Option<File>> {
    match direct_io::open_for_reading(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

/// An unreadable sector yields no bytes, so that the data counts as corrupt and is repaired.
fn read_sectors(file: &File, path: &Path, offset: u64, length: usize) -> Result<Bytes> {
    match direct_io::read_range(file, offset, length) {
        Err(error) if files::is_unreadable_sector(&error) => Ok(Bytes::new()),
        result => result.with_path(path),
    }
}

impl LocalSegment {
    /// Reads `length` bytes at `offset`, or fewer if they are missing or unreadable.
    pub fn read_range(&self, offset: u64, length: usize) -> Result<Bytes> {
        read_sectors(&self.file, &self.path, offset, length)
    }

    /// Requires valid checksums in every record.
    pub fn verify_records(&self) -> Result<()> {
        self.table.entries.iter().try_for_each(|entry| {
            Record::read(*entry, |offset, length| self.read_range(offset, length)).map(drop)
        })
    }
}

enum Source<'a> {
    Local(LocalSegment),
    Cold(&'a ColdStore),
}

impl Source<'_> {
    fn read_range(&self, slot: Slot, offset: u64, length: usize) -> Result<Bytes> {
        match self {
            Self::Local(segment) => segment.read_range(offset, length),
            Self::Cold(store) => store.read_range(
                &format_segment_name(get_segment_number(slot)),
                offset,
                length,
            ),
        }
    }
}

/// Read-only access to the durable blocks of a data directory. It takes no lock and writes
/// nothing there, so it also works while the validator runs.
#[derive(Clone)]
pub struct ArchiveReader {
    pub(super) directory: PathBuf,
    pub(crate) cold_store: Option<Arc<ColdStore>>,
}

impl ArchiveReader {
    /// Opens the archive of `data_directory`. Blocks that were moved to a cold store are readable
    /// only with its `cold_store` configuration.
    pub fn open(data_directory: &Path, cold_store: Option<&ColdStoreConfig>) -> Result<Self> {
        let identity = Identity::load(&crate::DiskFileSystem::get_directory(data_directory)?)?;
        let cold_store = cold_store.map(|config| ColdStore::open(config, &identity));
        Ok(Self {
            directory: data_directory.join("archive"),
            cold_store: cold_store.transpose()?.map(Arc::new),
        })
    }

    /// Returns the first slot of the oldest local segment. Earlier blocks can only be in a cold store.
    pub fn read_first_local_slot(&self) -> Result<Slot> {
        let number = self.list_segments()?.first().copied().unwrap_or(0);
        Ok(Slot(number * SLOTS_PER_SEGMENT + 1))
    }

    /// Returns the last archived slot, or 0.
    pub fn read_last_slot(&self) -> Result<Slot> {
        let Some(&number) = self.list_segments()?.last() else {
            return Ok(Slot(0));
        };
        let table = self.read_required_table(number)?;
        Ok(table
            .entries
            .last()
            .map_or(Slot(number * SLOTS_PER_SEGMENT), |entry| entry.link.slot))
    }

    /// Returns the block of `slot`, which must be between 1 and [`Self::read_last_slot`].
    /// Checksums and the batches root are verified, but no signature.
    pub fn read_block(&self, slot: Slot) -> Result<FinalizedBlock> {
        self.read_record(slot)?
            .decode_block()
            .ok_or(StorageError::Corrupt { slot })
    }

    pub(crate) fn read_record(&self, slot: Slot) -> Result<Record> {
        let (entry, source) = self.locate_record(slot)?;
        Record::read(entry, |offset, length| {
            source.read_range(slot, offset, length)
        })
    }

    /// Returns `None` if the batch is damaged or missing.
    pub(crate) fn read_staged_batch(&self, staged: &StagedBatch) -> Result<Option<Batch>> {
        let (path, extent) = (self.get_segment_path(staged.segment_number), staged.extent);
        let Some(file) = open_existing_file(&path)? else {
            return Ok(None);
        };
        let bytes = read_sectors(&file, &path, extent.offset, extent.length as usize)?;
        let content = extent.select_bytes(extent.offset, &bytes);
        Ok(content.and_then(|content| borsh::from_slice(content).ok()))
    }

    pub(crate) fn read_certified_header(&self, slot: Slot) -> Result<(Header, CommitCertificate)> {
        let (entry, source) = self.locate_record(slot)?;
        let offset = entry.offset + u64::from(entry.block_bytes);
        let trailer = source.read_range(slot, offset, entry.trailer_bytes as usize)?;
        decode_trailer(&entry, &trailer).ok_or(StorageError::Corrupt { slot })
    }

    pub(crate) fn read_entry(&self, slot: Slot) -> Result<TableEntry> {
        Ok(self.locate_record(slot)?.0)
    }

    /// Returns the local table of a segment without which the ledger cannot start.
    pub(crate) fn read_required_table(&self, number: u64) -> Result<SlotTable> {
        let table = self.open_segment(number)?.map(|segment| segment.table);
        table.ok_or_else(|| StorageError::UnreadableSegment {
            path: self.get_segment_path(number),
        })
    }

    /// Returns the numbers of the local segments, ascending.
    pub(crate) fn list_segments(&self) -> Result<Vec<u64>> {
        let names = files::list_directory(&self.directory).with_path(&self.directory)?;
        let mut numbers: Vec<_> = names
            .iter()
            .filter_map(|name| parse_segment_name(name))
            .collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(crate) fn get_segment_path(&self, number: u64) -> PathBuf {
        self.directory.join(format_segment_name(number))
    }

    /// Returns `None` if the file is missing or has no valid table.
    pub(crate) fn open_segment(&self, number: u64) -> Result<Option<LocalSegment>> {
        let path = self.get_segment_path(number);
        let Some(file) = open_existing_file(&path)? else {
            return Ok(None);
        };
        // A slow read can overlap the writes of both copies, so an invalid result is read again.
        for _ in 0..3 {
            let bytes = direct_io::read_range(&file, 0, 2 * TABLE_BYTES).with_path(&path)?;
            if let Some(table) = SlotTable::decode(&bytes) {
                return Ok(Some(LocalSegment { path, file, table }));
            }
        }
        Ok(None)
    }

    pub(crate) fn locate_local_record(
        &self,
        slot: Slot,
    ) -> Result<Option<(TableEntry, LocalSegment)>> {
        let segment = self.open_segment(get_segment_number(slot))?;
        Ok(segment.and_then(|segment| Some((segment.table.get_entry(slot)?, segment))))
    }

    fn locate_record(&self, slot: Slot) -> Result<(TableEntry, Source<'_>)> {
        if slot == Slot(0) {
            return Err(StorageError::NotFound { slot });
        }
        if let Some((entry, segment)) = self.locate_local_record(slot)? {
            return Ok((entry, Source::Local(segment)));
        }
        let number = get_segment_number(slot);
        if let Some(store) = &self.cold_store
            && let Some(entry) = SlotTable::decode(&store.read_range(
                &format_segment_name(number),
                0,
                2 * TABLE_BYTES,
            )?)
            .and_then(|table| table.get_entry(slot))
        {
            return Ok((entry, Source::Cold(store)));
        }
        Err(StorageError::Corrupt { slot })
    }
}
