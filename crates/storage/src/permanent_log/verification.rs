//! Verifies the log of a data directory, without a lock and without a change.

use std::cmp::Reverse;

use delmora_types::{PermanentLogHead, Slot};

use super::contents::Contents;
use super::file::{LogFile, PERMANENT_LOG_DIRECTORY, list_log_files};
use super::rebuild::{ReadUpdates, Rebuild};
use crate::{Directory, Result, StorageError};

fn check_file(directory: &Directory, file: &LogFile) -> Result<bool> {
    let Some(records) = file.read_records(directory)? else {
        return Ok(false);
    };
    let last_hash = records.iter().try_fold(file.previous_hash, |hash, record| {
        (record.previous_hash == hash).then(|| record.compute_hash())
    });
    Ok(last_hash == Some(file.last_hash) && records.len() as u64 == file.last_number - file.first_number + 1)
}

/// Requires that the files in `root`, and then the blocks through `last_slot`, yield `head`.
/// `first_slot` is the first of protocol version 4.
pub(crate) fn verify_permanent_log(
    root: &Directory,
    head: PermanentLogHead,
    [first_slot, last_slot]: [Slot; 2],
    read_updates: ReadUpdates<'_>,
) -> Result<()> {
    let directory = root.get_subdirectory(PERMANENT_LOG_DIRECTORY);
    let build_error = |reason: String| StorageError::PermanentLog { directory: directory.get_path().into(), reason };
    let (mut files, _) = list_log_files(&directory)?;
    // A running validator may have written later records, and may replace its newest file.
    files.retain(|file| file.last_number <= head.record_count);
    files.sort_by_key(|file| (file.last_number, Reverse(file.first_number)));
    if let Some(newest) = files.last()
        && !check_file(&directory, newest)?
        && !directory.list_files()?.contains(&newest.format_name())
    {
        files.pop();
    }
    let mut rebuild = Rebuild::new(files.last(), first_slot);
    while rebuild.next_slot <= last_slot && rebuild.get_last_number() < head.record_count {
        rebuild.read_next_slot(read_updates)?;
        rebuild.first_number += std::mem::take(&mut rebuild.records).len() as u64;
    }
    if rebuild.last_hash != head.hash {
        return Err(build_error(format!("it does not yield the hash {} of slot {last_slot}", head.hash)));
    }
    let Some(newest) = files.last() else {
        return Ok(());
    };
    let stored_head = PermanentLogHead { hash: newest.last_hash, record_count: newest.last_number };
    let contents = Contents::new(stored_head, files, Vec::new());
    if let Some(gap) = contents.find_gap() {
        let (first, last) = (gap.first_number, gap.last_number);
        return Err(build_error(format!("records {first} to {last} are missing or of another chain")));
    }
    for file in &contents.linked_files {
        if !check_file(&directory, file)? {
            return Err(build_error(format!("{} is damaged", file.format_name())));
        }
    }
    Ok(())
}
