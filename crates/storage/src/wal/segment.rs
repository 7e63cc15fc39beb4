//! Names and in-memory descriptions of WAL segment files.

use super::WalError;
use crate::{Directory, File, OpenMode, Result};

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
    pub fn generate(directory: &Directory, owner_id: u64, number: usize) -> Self {
        Self::new(owner_id, number, directory.generate_salt())
    }

    fn new(owner_id: u64, number: usize, salt: u64) -> Self {
        Self {
            number,
            name: format!("v2-{owner_id:016x}-{number:06}-{salt:016x}.wal"),
            salt,
            length: 0,
        }
    }

    /// Creates the file durably. Idempotent.
    pub fn create_file(&self, directory: &Directory) -> Result<()> {
        directory.create_file_with_directory(&self.name)?;
        directory.sync_entries()
    }

    /// Opens the file for writing, and creates it again if it was removed. The next recovery reports
    /// damage if it had retained records.
    pub fn open_file(&self, directory: &Directory) -> Result<File> {
        if directory.find_file(&self.name, OpenMode::Read)?.is_none() {
            tracing::warn!(name = self.name, "a WAL file is missing; creating it again");
            self.create_file(directory).inspect_err(|_| {
                // The retry must not take an entry that is not durable for an existing file.
                let _ = directory.remove_file(&self.name);
            })?;
        }
        directory.open_file(&self.name, OpenMode::Write)
    }

    /// Shortens the file durably.
    pub fn truncate_file(&mut self, directory: &Directory, length: u64) -> Result<()> {
        if self.length > length {
            let file = self.open_file(directory)?;
            file.set_length(length)?;
            file.sync_data()?;
            self.length = length;
        }
        Ok(())
    }

    /// Parses a file name that ends with `.wal`. The result has the current format of the name, which
    /// is all that version 2 changed.
    pub fn parse_name(name: &str, owner_id: u64) -> Result<Self, WalError> {
        let parse_hex = |field| u64::from_str_radix(field, 16).ok();
        let parse_fields = || {
            let fields: Vec<_> = name.strip_suffix(".wal")?.split('-').collect();
            let (stated_id, number, salt) = match fields[..] {
                ["v1", number, salt] => (owner_id, number, salt),
                ["v2", stated_id, number, salt] => (parse_hex(stated_id)?, number, salt),
                _ => return None,
            };
            Some((stated_id, number.parse::<u16>().ok()?, parse_hex(salt)?))
        };
        let name = name.to_owned();
        match parse_fields() {
            Some((stated_id, number, salt)) if stated_id == owner_id => {
                Ok(Self::new(owner_id, number.into(), salt))
            }
            Some(_) => Err(WalError::WrongOwner { name }),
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
