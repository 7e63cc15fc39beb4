//! One immutable file of consecutive records. Its name states its position in the hash chain.

use delmora_types::{Hash, PermanentLog, PermanentRecord, Slot};
use xxhash_rust::xxh3::xxh3_64;

use crate::checksum::{decode_seeded, encode_seeded};
use crate::{Directory, OpenMode, Result, StorageError};

/// The name of the log in a data directory.
pub const PERMANENT_LOG_DIRECTORY: &str = "permanent-log";
/// It names the format's version.
const FILE_PREFIX: &str = "v1-";
const FILE_SUFFIX: &str = ".records";

/// The content of a file's name. Records are numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LogFile {
    pub first_number: u64,
    pub last_number: u64,
    /// The slots of the first and of the last record.
    pub first_slot: Slot,
    pub last_slot: Slot,
    pub byte_count: u64,
    /// The updates in the whole log through the last record.
    pub total_entry_count: u64,
    /// The log's hash before the first record.
    pub previous_hash: Hash,
    /// The log's hash after the last record.
    pub last_hash: Hash,
}

pub(super) fn measure_record(record: &PermanentRecord) -> u64 {
    borsh::object_length(record).expect("counting bytes cannot fail") as u64
}

fn is_not_found<T>(result: &Result<T>) -> bool {
    matches!(result, Err(StorageError::Io { error, .. }) if error.kind() == std::io::ErrorKind::NotFound)
}

/// Returns the files in `directory`, which need not exist, and the names of unfinished writes.
pub(super) fn list_log_files(directory: &Directory) -> Result<(Vec<LogFile>, Vec<String>)> {
    let names = directory.list_files();
    let mut names = if is_not_found(&names) {
        Vec::new()
    } else {
        names?
    };
    let files = names
        .iter()
        .filter_map(|name| LogFile::parse_name(name))
        .collect();
    names.retain(|name| name.ends_with(".tmp"));
    Ok((files, names))
}

impl LogFile {
    /// Describes the non-empty `records`, of which the first has `first_number`.
    pub fn from_records(first_number: u64, records: &[&PermanentRecord]) -> Self {
        let last = records[records.len() - 1];
        let last_log = last.compute_log();
        Self {
            first_number,
            last_number: first_number + records.len() as u64 - 1,
            first_slot: records[0].slot,
            last_slot: last.slot,
            byte_count: records.iter().copied().map(measure_record).sum(),
            total_entry_count: last_log.entry_count,
            previous_hash: records[0].previous.head,
            last_hash: last_log.head,
        }
    }

    /// Returns the log that ends with this file.
    pub fn get_last_log(&self) -> PermanentLog {
        PermanentLog {
            head: self.last_hash,
            last_slot: self.last_slot,
            record_count: self.last_number,
            entry_count: self.total_entry_count,
        }
    }

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name
            .strip_prefix(FILE_PREFIX)?
            .strip_suffix(FILE_SUFFIX)?
            .split('-');
        let file = Self {
            first_number: fields.next()?.parse().ok()?,
            last_number: fields.next()?.parse().ok()?,
            first_slot: Slot(fields.next()?.parse().ok()?),
            last_slot: Slot(fields.next()?.parse().ok()?),
            byte_count: fields.next()?.parse().ok()?,
            total_entry_count: fields.next()?.parse().ok()?,
            previous_hash: fields.next()?.parse().ok()?,
            last_hash: fields.next()?.parse().ok()?,
        };
        ((1..=file.last_number).contains(&file.first_number) && file.format_name() == name)
            .then_some(file)
    }

    pub fn format_name(&self) -> String {
        let Self {
            first_number,
            last_number,
            first_slot: Slot(first_slot),
            last_slot: Slot(last_slot),
            byte_count,
            total_entry_count,
            previous_hash,
            last_hash,
        } = self;
        format!(
            "{FILE_PREFIX}{first_number:012}-{last_number:012}-{first_slot}-{last_slot}-{byte_count}-{total_entry_count}-{previous_hash}-{last_hash}{FILE_SUFFIX}"
        )
    }

    /// Atomically and durably creates the file, and `directory` if that is missing.
    pub fn write_records(&self, directory: &Directory, records: &[&PermanentRecord]) -> Result<()> {
        let name = self.format_name();
        let content = encode_seeded(&records, xxh3_64(name.as_bytes()));
        // Also if it exists: its creator may have crashed before that was durable.
        directory.create_durably()?;
        directory.replace_file(&name, &content)
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_records(&self, directory: &Directory) -> Result<Option<Vec<PermanentRecord>>> {
        let name = self.format_name();
        let Some(file) = directory.find_file(&name, OpenMode::Read)? else {
            return Ok(None);
        };
        let content = file.read_confirmed(0, file.read_length()? as usize)?;
        Ok(decode_seeded(&content, xxh3_64(name.as_bytes())))
    }
}
