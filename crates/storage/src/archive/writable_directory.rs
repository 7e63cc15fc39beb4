//! Opens files by name for each write, so that a removed file or directory is created again.

use crate::{Directory, File, OpenMode, Result};

pub(super) struct WritableDirectory {
    directory: Directory,
    /// Initially true, because an earlier process may have crashed after a creation.
    has_unsynced_entry: bool,
}

impl WritableDirectory {
    pub fn new(directory: Directory) -> Self {
        Self {
            directory,
            has_unsynced_entry: true,
        }
    }

    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Opens or creates the file `name`. Its directory entry is durable.
    pub fn open_file(&mut self, name: &str) -> Result<File> {
        let file = match self.directory.find_file(name, OpenMode::Write)? {
            Some(file) => file,
            None => {
                self.has_unsynced_entry = true;
                self.directory.create_durably()?;
                self.directory.create_file(name)?
            }
        };
        if self.has_unsynced_entry {
            self.directory.sync_entries()?;
            self.has_unsynced_entry = false;
        }
        Ok(file)
    }
}
