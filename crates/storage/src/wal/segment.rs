//! Names and in-memory descriptions of WAL segment files.

use super::WalError;
use crate::{Directory, OpenMode, Result};

const FORMAT_VERSION: &str = "v1";

/// One file of the pool. Files are numbered consecutively from 0 and the last one is always empty,
/// so recovery notices any missing file.
pub(super) struct SegmentFile {
    pub number: usize,
    pub name: String,
    pub salt: u64,
    pub length: u64,
}

impl SegmentFile {
    /// Chooses the name of a new file.
    pub fn generate(directory: &Directory, number: usize) -> Self {
        let salt = directory.generate_salt();
        Self {
            number,
            name: format!("{FORMAT_VERSION}-{number:06}-{salt:016x}.wal"),
            salt,
            length: 0,
        }
    }

    /// Creates the file durably. Idempotent.
    pub fn create_file(&self, directory: &Directory) -> Result<()> {
        directory.create_file(&self.name)?;
        directory.sync_entries()
    }

    /// Shortens the file durably.
    pub fn truncate_file(&mut self, directory: &Directory, length: u64) -> Result<()> {
        if self.length > length {
            let file = directory.open_file(&self.name, OpenMode::Write)?;
            file.set_length(length)?;
            file.sync_data()?;
            self.length = length;
        }
        Ok(())
    }

    /// Parses a file name that ends with `.wal`.
    pub fn parse_name(name: String) -> Result<Self, WalError> {
        let parse_fields = || {
            let fields = name.strip_suffix(".wal")?.strip_prefix(FORMAT_VERSION)?;
            let (number, salt) = fields.strip_prefix('-')?.split_once('-')?;
            let number = number.parse::<u16>().ok()?;
            Some((usize::from(number), u64::from_str_radix(salt, 16).ok()?))
        };
        match parse_fields() {
            Some((number, salt)) => Ok(Self {
                number,
                name,
                salt,
                length: 0,
            }),
            None => Err(WalError::UnsupportedFile { name }),
        }
    }
}

/// A file that holds records which recovery would deliver.
pub(super) struct Segment {
    pub file_number: usize,
    /// One above the index of the last record.
    pub end_index: u64,
    /// Aligned offset of the next write.
    pub end_offset: u64,
    /// The highest `retain_through` of the records.
    pub retain_through: u64,
}
