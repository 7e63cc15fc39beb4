//! The write-ahead log: opaque records in a pool of segment files that are overwritten in place.
//!
//! In steady state a sync is one direct write and one `fdatasync` that changes no file-system
//! metadata. `journal/wal.md` has the measurements behind this design.

mod error;
mod record;
mod recovery;
mod segment;

use std::collections::VecDeque;

pub use error::WalError;
use record::{HEADER_BYTES, RecordHeader};
pub use recovery::{DAMAGE_MARKER, WalRecovery};
use segment::{Segment, SegmentFile};

use crate::{Directory, File, OpenMode, Result};

/// Free files beyond this count are removed.
const MAX_FREE_FILE_COUNT: usize = 8;
/// A file grows in this many steps, so that most syncs change no metadata before its reuse either.
const GROWTH_STEP_COUNT: u64 = 16;
/// Capacity of the append buffer that is kept after a burst.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Returns whether `directory` has WAL files, and the name of each states `owner_id`.
pub(crate) fn has_owner(directory: &Directory, owner_id: u64) -> bool {
    let mut names = directory.list_files().unwrap_or_default();
    names.retain(|name| name.ends_with(".wal"));
    let states_owner = |name: &String| {
        SegmentFile::parse_name(name, owner_id).is_ok_and(|file| file.name == *name)
    };
    !names.is_empty() && names.iter().all(states_owner)
}

/// Settings of a [`Wal`].
#[derive(Clone, Copy, Debug)]
pub struct WalOptions {
    /// Part of each file's name: see [`crate::DataDirectory::get_owner_id`].
    pub owner_id: u64,
    /// A segment receives no further sync once it has this size.
    pub segment_bytes: u64,
    /// [`Wal::append`] refuses a record that would bring the unsynced bytes over this limit.
    pub max_unsynced_bytes: u32,
}

impl Default for WalOptions {
    fn default() -> Self {
        Self {
            owner_id: 0,
            segment_bytes: 4 << 20,
            max_unsynced_bytes: 256 << 20,
        }
    }
}

/// The write-ahead log (V1). A power loss keeps every synced record and a prefix of the others.
pub struct Wal {
    directory: Directory,
    options: WalOptions,
    /// Indexed by file number. The last file is empty and is never written.
    files: Vec<SegmentFile>,
    /// A file whose creation has not succeeded yet. Its name is kept for the retry.
    uncreated_file: Option<SegmentFile>,
    /// Oldest first. Includes pruned segments until a durable record states that they are pruned.
    segments: VecDeque<Segment>,
    /// The file of the last of `segments`, if the next write goes to it.
    open_file: Option<File>,
    /// Encoded records since the last successful sync.
    buffer: Vec<u8>,
    buffer_retain_through: u64,
    record_count: u64,
    durable_count: u64,
    pruned_count: u64,
    /// `record_count` at the open that reported damage, while [`DAMAGE_MARKER`] may exist.
    damaged_count: Option<u64>,
}

impl Wal {
    /// Recovers the log and calls `visit_record(retain_through, payload)` for each valid record, in
    /// append order, also after damage. Every delivered record is durable. Records that were pruned
    /// after the last sync are delivered again.
    pub fn open(
        directory: Directory,
        options: WalOptions,
        visit_record: impl FnMut(u64, &[u8]),
    ) -> Result<(Self, WalRecovery), WalError> {
        let log = recovery::recover_log(&directory, options.owner_id, visit_record)?;
        let is_damaged = log.recovery.is_damaged;
        let open_file = (log.segments.back())
            .filter(|last| !is_damaged && last.end_offset < options.segment_bytes)
            .map(|last| directory.open_file(&log.files[last.file_number].name, OpenMode::Write))
            .transpose()?;
        let wal = Self {
            directory,
            options,
            files: log.files,
            uncreated_file: None,
            open_file,
            segments: log.segments,
            buffer: Vec::new(),
            buffer_retain_through: 0,
            record_count: log.record_count,
            durable_count: log.record_count,
            pruned_count: log.pruned_count,
            damaged_count: is_damaged.then_some(log.record_count),
        };
        Ok((wal, log.recovery))
    }

    /// Buffers a record, without I/O. It is kept at least until `prune(retain_through)`. Segments
    /// are pruned oldest first, so a high `retain_through` also retains every later record.
    pub fn append(&mut self, retain_through: u64, payload: &[u8]) -> Result<(), WalError> {
        let record_bytes = HEADER_BYTES + payload.len();
        if self.buffer.len() + record_bytes > self.options.max_unsynced_bytes as usize {
            return Err(WalError::BufferFull {
                record_bytes,
                unsynced_bytes: self.buffer.len(),
                limit_bytes: self.options.max_unsynced_bytes,
            });
        }
        let header = RecordHeader {
            index: self.record_count,
            durable_count: self.durable_count,
            pruned_count: self.pruned_count,
            retain_through,
        };
        record::encode_record(&mut self.buffer, header, payload);
        self.buffer_retain_through = self.buffer_retain_through.max(retain_through);
        self.record_count += 1;
        Ok(())
    }

    /// Makes every appended record durable; does no I/O if there is none. After a failure the
    /// records stay buffered, and the next call writes all of them again.
    pub fn sync(&mut self) -> Result<(), WalError> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        if self.open_file.is_none() {
            self.start_segment()?;
        }
        let open_file = self.open_file.as_ref().expect("an open segment exists");
        let segment = self.segments.back_mut().expect("an open segment exists");
        let file = &mut self.files[segment.file_number];
        record::seal_records(&mut self.buffer, file.salt);
        // Each sync starts a new block, so a torn write cannot damage a synced record.
        let padded_bytes = self
            .buffer
            .len()
            .next_multiple_of(self.directory.get_block_bytes());
        let end_offset = segment.end_offset + padded_bytes as u64;
        let record_bytes = self.buffer.len();
        if end_offset > file.length {
            let step_bytes = (self.options.segment_bytes / GROWTH_STEP_COUNT).next_power_of_two();
            file.length = match end_offset < self.options.segment_bytes {
                true => end_offset.next_multiple_of(step_bytes),
                false => end_offset,
            };
            (self.buffer).resize((file.length - segment.end_offset) as usize, 0);
        }
        let result = open_file.write_at(segment.end_offset, &self.buffer);
        self.buffer.truncate(record_bytes);
        result?;
        open_file.sync_data()?;

        segment.end_index = self.record_count;
        segment.end_offset = end_offset;
        segment.retain_through = segment.retain_through.max(self.buffer_retain_through);
        self.open_file
            .take_if(|_| end_offset >= self.options.segment_bytes);
        self.durable_count = self.record_count;
        self.buffer_retain_through = 0;
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        // The new records carry `pruned_count`, so recovery no longer expects these segments.
        let is_pruned = |segment: &&Segment| segment.end_index <= self.pruned_count;
        let pruned_segment_count = self.segments.iter().take_while(is_pruned).count();
        self.segments.drain(..pruned_segment_count);
        Ok(())
    }

    /// Releases whole segments, oldest first, whose records all have `retain_through <= through`.
    /// Before it releases any, it syncs the appended records, which may supersede theirs.
    /// The newest segment is always kept.
    pub fn prune(&mut self, through: u64) -> Result<(), WalError> {
        let closed_count = self.segments.len().saturating_sub(1);
        let prunable_count = (self.segments.iter().take(closed_count))
            .take_while(|segment| {
                segment.retain_through <= through || segment.end_index <= self.pruned_count
            })
            .last()
            .map_or(0, |segment| segment.end_index);
        if prunable_count > self.pruned_count {
            self.sync()?;
            self.pruned_count = prunable_count;
        }
        if self.has_pruned_damage() {
            self.remove_damage_marker()?;
        }
        Ok(self.shrink_pool()?)
    }

    /// Durably removes the [`DAMAGE_MARKER`] of a damaged open, and does no I/O otherwise. The
    /// caller's own record of the loss must be durable.
    pub fn remove_damage_marker(&mut self) -> Result<()> {
        if self.damaged_count.is_some() {
            self.directory.remove_file(DAMAGE_MARKER)?;
            self.directory.sync_entries()?;
            self.damaged_count = None;
        }
        Ok(())
    }

    /// Returns the size of the records that wait for [`Wal::sync`].
    pub fn get_unsynced_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the size of all segment files, free ones included.
    pub fn get_disk_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.length).sum()
    }

    fn is_file_free(&self, file_number: usize) -> bool {
        self.segments
            .iter()
            .all(|segment| segment.file_number != file_number)
    }

    /// Starts a segment in the lowest free file, so that the highest files drain after a burst.
    fn start_segment(&mut self) -> Result<()> {
        let last_number = self.files.len() - 1;
        let mut is_free = vec![true; self.files.len()];
        for segment in &self.segments {
            is_free[segment.file_number] = false;
        }
        let free_number = is_free[..last_number].iter().position(|is_free| *is_free);
        if free_number.is_none() {
            self.grow_pool()?;
        }
        let file_number = free_number.unwrap_or(last_number);
        self.open_file = Some(self.files[file_number].open_file(&self.directory)?);
        self.segments.push_back(Segment {
            file_number,
            end_index: self.record_count,
            end_offset: 0,
            retain_through: 0,
        });
        Ok(())
    }

    fn grow_pool(&mut self) -> Result<()> {
        let file = match self.uncreated_file.take() {
            Some(file) => file,
            None => SegmentFile::generate(&self.directory, self.options.owner_id, self.files.len()),
        };
        self.uncreated_file
            .insert(file)
            .create_file(&self.directory)?;
        self.files.extend(self.uncreated_file.take());
        Ok(())
    }

    /// Removes at most one file, which bounds the delay of the next sync.
    fn shrink_pool(&mut self) -> Result<()> {
        let last_number = self.files.len() - 1;
        if last_number - self.segments.len() <= MAX_FREE_FILE_COUNT
            || !self.is_file_free(last_number - 1)
            || self.uncreated_file.is_some()
        {
            return Ok(());
        }
        self.files[last_number - 1].truncate_file(&self.directory, 0)?;
        // Until the removal is durable the file may exist, so a retry must use the same name.
        self.uncreated_file = self.files.pop();
        if let Some(file) = &self.uncreated_file {
            self.directory.remove_file(&file.name)?;
        }
        self.directory.sync_entries()?;
        self.uncreated_file = None;
        Ok(())
    }

    /// Returns whether no segment from before the damaged open is left, and a record appended
    /// since then is durable.
    fn has_pruned_damage(&self) -> bool {
        self.damaged_count.is_some_and(|damaged_count| {
            let is_after_damage = |oldest: &Segment| oldest.end_index > damaged_count;
            self.durable_count > damaged_count && self.segments.front().is_some_and(is_after_damage)
        })
    }
}
