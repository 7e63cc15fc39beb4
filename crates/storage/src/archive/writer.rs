//! Durable additions to segment files.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use delmora_types::FinalizedBlock;

use super::gathered_write::GatheredWrite;
use super::layout::{Layout, Version};
use super::locator::BlockKeys;
use super::record::{BatchOffsets, append_record};
use super::segment::Source;
use super::staging::{SegmentEnd, Staging};
use super::table::{SlotTable, StoredTable, get_table_bytes};
use super::writable_directory::WritableDirectory;
use crate::checksum::encode_seeded;
use crate::{Directory, File, Result};

/// The only writer of records and tables. Every call starts from what the file holds, so a call
/// that failed at any step can be repeated.
pub(super) struct SegmentWriter {
    directory: WritableDirectory,
    layout: Layout,
    /// The last synced table of each of the newest segments, for a file that cannot be read.
    synced_tables: BTreeMap<u64, SlotTable>,
}

/// Encoded records and the range of the file that is reserved for them.
struct Allocation {
    records: GatheredWrite,
    batch_offsets: Vec<BatchOffsets>,
    end_offset: u64,
}

impl SegmentWriter {
    pub fn new(directory: Directory, layout: Layout) -> Self {
        Self {
            directory: WritableDirectory::new(directory),
            layout,
            synced_tables: BTreeMap::new(),
        }
    }

    /// Durably adds or replaces `blocks` in segment `number`, writes both copies of its table, and
    /// returns that table and the offsets of each block's batches.
    /// With `is_newest`, batches are staged in this segment from now on.
    ///
    /// A power loss can leave entries of torn records. They have no effect, because the catalog does
    /// not count their slots yet. An entry is replaced only by that of a durable record.
    pub fn write_blocks(
        &mut self,
        staging: &Staging,
        number: u64,
        blocks: &[&FinalizedBlock],
        is_newest: bool,
    ) -> Result<(SlotTable, Vec<BatchOffsets>)> {
        let name = self.layout.format_name(Version::Two, number);
        let (file, stored) = self.open_segment(&name, number)?;
        let (mut table, first_copy) = self.prepare_table(&file, stored)?;
        let is_replacing =
            (blocks.iter()).any(|block| table.entries.contains_key(&block.link.slot));
        let sync_file = || file.sync_data();
        let allocation =
            self.allocate_records(staging, &file, number, blocks, is_newest, &mut table)?;
        let table_bytes = encode_seeded(&table, self.layout.compute_seed(&name));
        let copy_bytes = self.get_table_bytes();
        let write_table = |copy| file.write_at(copy * copy_bytes, &table_bytes);
        (allocation.records.write_to(&file)).inspect_err(|_| {
            // The retries on a full disk then reuse the same range.
            let mut ends = staging.ends.lock();
            let reservation = (table.file_id, allocation.end_offset);
            if let Some(end) = ends
                .get_mut(&number)
                .filter(|end| (end.file_id, end.end_offset) == reservation)
            {
                end.end_offset = allocation.records.start_offset;
            }
        })?;
        if is_replacing {
            sync_file()?;
        }
        write_table(first_copy)?;
        sync_file()?;
        if is_newest {
            self.synced_tables.retain(|other, _| other + 1 >= number);
        }
        if is_newest || self.synced_tables.contains_key(&number) {
            self.synced_tables.insert(number, table.clone());
        }
        // This copy stays unsynced, so the next commit overwrites it first.
        write_table(1 - first_copy)?;
        Ok((table, allocation.batch_offsets))
    }

    fn get_table_bytes(&self) -> u64 {
        get_table_bytes(&self.layout, Version::Two) as u64
    }

    /// Opens or creates the file `name` of segment `number`, and returns its newest table.
    fn open_segment(
        &mut self,
        name: &str,
        number: u64,
    ) -> Result<(Arc<File>, Option<StoredTable>)> {
        let (layout, file) = (self.layout, Arc::new(self.directory.open_file(name)?));
        let read_table = || Source::Local(file.clone()).read_table(&layout, Version::Two, number);
        // One wrong read must not discard the entries.
        let stored = read_table()
            .transpose()
            .or_else(|| read_table().transpose())
            .transpose()?;
        // A lone copy that lacks a slot may be one commit old.
        let is_complete = (stored.as_ref())
            .is_some_and(|stored| stored.table.entries.len() as u64 == layout.slots_per_segment);
        if !file.has_bad_sector() {
            return Ok((file, stored));
        }
        if let Some(table) = self.synced_tables.get(&number).cloned() {
            let outdated_copy = stored.and_then(|stored| stored.outdated_copy);
            return Ok((
                file,
                Some(StoredTable {
                    table,
                    outdated_copy,
                }),
            ));
        }
        if is_complete {
            return Ok((file, stored));
        }
        // A new handle shows whether this read meets a bad sector too.
        let file = self.directory.open_file(name)?;
        let bytes = file.read_confirmed(0, 2 * self.get_table_bytes() as usize)?;
        let stored = StoredTable::decode(&layout, Version::Two, name, &bytes);
        if stored.is_none() && file.has_bad_sector() {
            self.directory.get_directory().keep_unreadable_file(name)?;
            return Ok((Arc::new(self.directory.open_file(name)?), None));
        }
        Ok((Arc::new(file), stored))
    }

    /// Returns the table with its next generation, and the copy that can be overwritten first.
    fn prepare_table(&self, file: &File, stored: Option<StoredTable>) -> Result<(SlotTable, u64)> {
        let Some(StoredTable {
            mut table,
            outdated_copy,
        }) = stored
        else {
            let file_id = self.directory.get_directory().generate_salt();
            return Ok((
                SlotTable {
                    file_id,
                    ..SlotTable::default()
                },
                0,
            ));
        };
        table.generation += 1;
        if let Some(copy) = outdated_copy {
            // An interrupted commit may have left the only valid copy unsynced.
            file.sync_data()?;
            table.generation += (table.generation + copy as u64) % 2;
        }
        let first_copy = table.generation % 2;
        Ok((table, first_copy))
    }

    /// Encodes `blocks`, reserves their space and enters them in `table`.
    fn allocate_records(
        &self,
        staging: &Staging,
        file: &Arc<File>,
        number: u64,
        blocks: &[&FinalizedBlock],
        is_newest: bool,
        table: &mut SlotTable,
    ) -> Result<Allocation> {
        // The whole file is preserved, because the WAL of an earlier process may refer to any of it.
        let length = file.read_length()?.max(2 * self.get_table_bytes());
        let block_bytes = self.directory.get_directory().get_block_bytes() as u64;
        let mut file_end = SegmentEnd::new(table.file_id, file.clone(), length, block_bytes);
        // Before the lock, which the WAL needs.
        let all_keys = Vec::from_iter(blocks.iter().map(|block| BlockKeys::new(block)));
        let mut ends = staging.ends.lock();
        if is_newest {
            ends.retain(|other, _| other + 1 >= number);
        }
        let end = match ends.entry(number) {
            Entry::Occupied(entry) => {
                let end = entry.into_mut();
                if end.file_id != table.file_id {
                    // The file or its tables were lost. A batch may still be on its way into it.
                    file_end.end_offset = file_end.end_offset.max(end.end_offset);
                    *end = file_end;
                }
                end
            }
            Entry::Vacant(entry) if is_newest => entry.insert(file_end),
            Entry::Vacant(_) => &mut file_end,
        };
        let (mut records, mut batch_offsets) = (GatheredWrite::new(end.end_offset), Vec::new());
        for (block, keys) in blocks.iter().zip(&all_keys) {
            let (entry, offsets) = append_record(&mut records, block, keys.as_ref(), |batch| {
                end.take_extent(&batch.get_digest())
            });
            batch_offsets.push(offsets);
            table.entries.insert(block.link.slot, entry);
            end.file
                .take_if(|_| block.link.slot == self.layout.get_last_slot(number));
        }
        end.reserve_bytes(records.get_byte_count());
        Ok(Allocation {
            end_offset: end.end_offset,
            records,
            batch_offsets,
        })
    }
}
