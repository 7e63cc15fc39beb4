//! WAL recovery: decides which records to deliver and whether state was lost (R6.2).

use std::collections::{BTreeMap, VecDeque};

use super::WalError;
use super::record::{Record, scan_records};
use super::segment::{Segment, SegmentFile};
use crate::{Directory, OpenMode};

/// An empty file that states that any record may be missing, also the last. Operators, the node and
/// the recovery create it. [`super::Wal::remove_damage_marker`] removes it, as does a prune of all older records.
pub const DAMAGE_MARKER: &str = "damaged";

/// What [`super::Wal::open`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalRecovery {
    /// R6.2: a record is invalid although a later fsync began, a segment file is missing, or
    /// [`DAMAGE_MARKER`] exists. Every open reports it until [`super::Wal::prune`] has passed the damage, so
    /// the caller must append its own record of the loss before it prunes.
    pub is_damaged: bool,
    /// This many of the last delivered records follow all damage. It is 0 if [`DAMAGE_MARKER`] exists.
    pub intact_suffix_count: usize,
}

/// The state of the log after recovery.
pub(super) struct RecoveredLog {
    pub files: Vec<SegmentFile>,
    pub segments: VecDeque<Segment>,
    pub pruned_count: u64,
    pub record_count: u64,
    pub recovery: WalRecovery,
}

struct ScannedFile {
    file: SegmentFile,
    records: Vec<Record>,
}

/// Delivers the retained records in order, and leaves the directory ready for appends.
/// A power loss at any step leaves a directory from which this function gets the same result.
pub(super) fn recover_log(
    directory: &Directory,
    owner_id: u64,
    mut visit_record: impl FnMut(u64, &[u8]),
) -> Result<RecoveredLog, WalError> {
    // After a process crash, entries and content can be visible without being durable.
    directory.sync_entries()?;
    let names = directory.list_files()?;
    let has_marker = names.iter().any(|name| name == DAMAGE_MARKER);
    let mut has_bad_sector = false;
    let mut scanned_files = BTreeMap::new();
    for name in names.into_iter().filter(|name| name.ends_with(".wal")) {
        let mut file = SegmentFile::parse_name(&name, owner_id)?;
        if scanned_files.contains_key(&file.number) {
            return Err(WalError::DuplicateFile { name });
        }
        if name != file.name {
            // Both names are valid, so a power loss may undo this.
            directory.rename_file(&name, &file.name)?;
        }
        let handle = directory.open_file(&file.name, OpenMode::Write)?;
        handle.sync_data()?;
        let content = handle.wait_for_content()?;
        // It may hold the last fsync, whose loss would otherwise pass for a torn tail.
        has_bad_sector |= handle.has_bad_sector();
        file.length = content.len() as u64;
        let records = scan_records(&content, file.salt);
        scanned_files.insert(file.number, ScannedFile { file, records });
    }

    let (pruned_count, record_count) = find_retained_range(&scanned_files);
    let mut retained_count = 0;
    for scanned in scanned_files.values_mut() {
        let records = &mut scanned.records;
        records.retain(|record| (pruned_count..record_count).contains(&record.header.index));
        retained_count += records.len() as u64;
    }
    // The last file is always empty, so a last file with content had a successor.
    let file_count = scanned_files.last_key_value().map_or(0, |(number, last)| {
        number + 1 + usize::from(last.file.length > 0)
    });
    let may_lack_any_record = has_marker || has_bad_sector || file_count != scanned_files.len();
    let is_damaged = may_lack_any_record || retained_count != record_count - pruned_count;
    let intact_suffix_count = match may_lack_any_record {
        true => 0,
        false => count_consecutive_suffix(&scanned_files, record_count),
    };
    if is_damaged && intact_suffix_count == 0 {
        // The repairs below remove evidence, so the marker must be durable first. A gap that
        // precedes a retained record needs none, because every later open detects it again.
        directory.create_file(DAMAGE_MARKER)?;
        directory.sync_entries()?;
    }
    if has_bad_sector {
        (scanned_files.values())
            .try_for_each(|scanned| keep_original(directory, &scanned.file.name))?;
    }

    let mut files = Vec::new();
    let mut records_by_file = Vec::new();
    for number in 0..file_count.max(1) {
        let Some(ScannedFile { mut file, records }) = scanned_files.remove(&number) else {
            let file = SegmentFile::generate(directory, owner_id, number);
            file.create_file(directory)?;
            files.push(file);
            continue;
        };
        // The indexes of a torn tail are used again, so no part of it may stay on disk.
        let end_offset = records.last().map_or(0, |record| record.payload.end as u64);
        file.truncate_file(directory, end_offset)?;
        files.push(file);
        if let Some(first) = records.first() {
            records_by_file.push((first.header.index, number, records));
        }
    }

    records_by_file.sort_unstable_by_key(|(first_index, ..)| *first_index);
    let block_bytes = directory.get_block_bytes() as u64;
    let mut segments = VecDeque::new();
    for (_, file_number, records) in records_by_file {
        let file = &files[file_number];
        // Read again, so that memory holds one segment at a time.
        let content = directory
            .open_file(&file.name, OpenMode::Read)?
            .wait_for_content()?;
        let mut segment = Segment {
            file_number,
            end_index: 0,
            end_offset: file.length.next_multiple_of(block_bytes),
            retain_through: 0,
        };
        for record in records {
            let payload = record.get_payload(&content);
            let payload = payload.ok_or_else(|| WalError::UnstableFile {
                name: file.name.clone(),
            })?;
            visit_record(record.header.retain_through, payload);
            segment.end_index = record.header.index + 1;
            segment.retain_through = segment.retain_through.max(record.header.retain_through);
        }
        segments.push_back(segment);
    }
    Ok(RecoveredLog {
        files,
        segments,
        pruned_count,
        record_count,
        recovery: WalRecovery {
            is_damaged,
            intact_suffix_count,
        },
    })
}

/// Returns how many of the last records, in delivery order, have consecutive indexes that end at
/// `record_count - 1`.
fn count_consecutive_suffix(
    scanned_files: &BTreeMap<usize, ScannedFile>,
    record_count: u64,
) -> usize {
    let mut files: Vec<_> = scanned_files.values().collect();
    files.sort_by_key(|scanned| scanned.records.first().map(|first| first.header.index));
    let records = files.into_iter().flat_map(|scanned| &scanned.records);
    (records.rev().zip((0..record_count).rev()))
        .take_while(|(record, expected_index)| record.header.index == *expected_index)
        .count()
}

/// Keeps the content of the file `name` under another name. A bad sector in one file makes the
/// recovery truncate the others too, and they are needed if the device recovers.
fn keep_original(directory: &Directory, name: &str) -> crate::Result<()> {
    let file = directory.open_file(name, OpenMode::Read)?;
    let content = file.wait_for_content()?;
    if file.has_bad_sector() {
        directory.keep_unreadable_file(name)?;
        directory.replace_file(name, &content)
    } else {
        directory.replace_file(&directory.find_unreadable_name(name)?, &content)
    }
}

/// Returns the range of indexes that the log must hold: from the first one that is not pruned to
/// the first one that is missing from the last fsync, which may have been torn.
fn find_retained_range(scanned_files: &BTreeMap<usize, ScannedFile>) -> (u64, u64) {
    let iterate_headers = || {
        scanned_files
            .values()
            .flat_map(|scanned| &scanned.records)
            .map(|record| record.header)
    };
    let mut record_count = iterate_headers()
        .map(|header| header.durable_count)
        .max()
        .unwrap_or(0);
    // The records of one fsync are in one file, in order.
    for header in iterate_headers() {
        record_count += u64::from(header.index == record_count);
    }
    let pruned_count = iterate_headers()
        .filter(|header| header.index < record_count)
        .map(|header| header.pruned_count)
        .max();
    (pruned_count.unwrap_or(0), record_count)
}
