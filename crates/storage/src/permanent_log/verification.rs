//! Verifies the log of a data directory, without a lock and without a change.

use std::cmp::Reverse;

use delmora_types::{ChainState, PermanentRecord};

use super::contents::Contents;
use super::file::{LogFile, PERMANENT_LOG_DIRECTORY, list_log_files};
use super::rebuild::{ReadUpdates, Rebuild};
use crate::{Directory, Result, StorageError};

/// Returns whether the records of `file` form the hash chain that its name states.
fn is_file_intact(directory: &Directory, file: &LogFile) -> Result<bool> {
    let records = file.read_records(directory)?.unwrap_or_default();
    let is_linked = |pair: &[PermanentRecord]| pair[0].compute_log() == pair[1].previous;
    Ok(!records.is_empty()
        && records.windows(2).all(is_linked)
        && LogFile::from_records(file.first_number, &Vec::from_iter(&records)) == *file)
}

/// Requires that the files in `root`, followed by the records of the later blocks, yield the log of `state`.
/// Returns `false` if that log has records and none is in a file, so that nothing was checked.
pub(crate) fn verify_permanent_log(
    root: &Directory,
    state: &ChainState,
    read_updates: ReadUpdates<'_>,
) -> Result<bool> {
    let (directory, log) = (
        root.get_subdirectory(PERMANENT_LOG_DIRECTORY),
        state.get_permanent_log(),
    );
    let build_error = |reason: String| StorageError::PermanentLog {
        directory: directory.get_path().into(),
        reason,
    };
    let (mut files, _) = list_log_files(&directory)?;
    // A running validator may have written later records, and may replace its newest file.
    files.retain(|file| file.last_number <= log.record_count);
    files.sort_by_key(|file| (file.last_number, Reverse(file.first_number)));
    let Some(newest) = files.last().copied() else {
        return Ok(log.record_count == 0);
    };
    let mut rebuild = Rebuild::new(Some(&newest), newest.last_slot);
    while rebuild.next_slot <= log.last_slot {
        rebuild.read_next_slot(read_updates)?;
        rebuild.records.clear();
    }
    if rebuild.log != log {
        return Err(build_error(format!(
            "record {} is of another chain",
            newest.last_number
        )));
    }
    let contents = Contents::new(newest.get_last_log(), files, Vec::new());
    if let Some(gap) = contents.find_gap() {
        let (first, last) = (gap.first_number, gap.last_number);
        return Err(build_error(format!(
            "records {first} to {last} are missing or of another chain"
        )));
    }
    for file in &contents.linked_files {
        let name = file.format_name();
        if !is_file_intact(&directory, file)?
            && (*file != newest || directory.list_files()?.contains(&name))
        {
            return Err(build_error(format!("{name} is damaged")));
        }
    }
    Ok(true)
}
