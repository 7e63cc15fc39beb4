//! The upload of one object to a directory, with direct I/O. Through the page cache, a segment would
//! displace the index's pages, and its one fsync would write gigabytes within a request's timeout.

use crate::{Directory, File, OpenMode, Result};

/// Its parts can be written concurrently.
pub(super) struct DirectoryUpload {
    directory: Directory,
    name: String,
    file: File,
}

/// Earlier releases began with this name too, so the next upload removes what they left.
fn format_staging_name(name: &str, number: u64) -> String {
    format!("{name}#{number}")
}

impl DirectoryUpload {
    /// `name` is relative to `root` and may contain `/`.
    pub fn start_upload(root: &Directory, name: &str) -> Result<Self> {
        let (directory, name) = match name.rsplit_once('/') {
            Some((parent, name)) => (root.get_subdirectory(parent), name),
            None => (root.clone(), name),
        };
        directory.create_durably()?;
        // A new file, because a write that exceeded its timeout may still reach the old one.
        for staging_name in (1..).map(|number| format_staging_name(name, number)) {
            if directory
                .find_file(&staging_name, OpenMode::ReadCached)?
                .is_none()
            {
                break;
            }
            directory.remove_file(&staging_name)?;
        }
        Ok(Self {
            file: directory.create_file(&format_staging_name(name, 1))?,
            directory,
            name: name.to_owned(),
        })
    }

    /// Every part but the last must have a multiple of [`Directory::get_block_bytes`].
    pub fn write_part(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_at(offset, bytes)
    }

    /// Makes the first `length` bytes durable, without the padding of the last part.
    pub fn sync_content(&self, length: u64) -> Result<()> {
        self.file.set_length(length)?;
        self.file.sync_data()
    }

    /// Atomically and durably creates or replaces the object, after [`Self::sync_content`].
    pub fn complete_upload(&self) -> Result<()> {
        (self.directory).rename_file(&format_staging_name(&self.name, 1), &self.name)?;
        self.directory.sync_entries()
    }

    pub fn abort_upload(&self) -> Result<()> {
        (self.directory).remove_file(&format_staging_name(&self.name, 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn a_completed_upload_survives_a_power_loss() {
        for seed in 0..50 {
            let file_system = MemoryFileSystem::new(seed);
            let get_root = || file_system.get_root().get_subdirectory("network/validator");
            let part_bytes = get_root().get_block_bytes();
            let content = Vec::from_iter((0..2 * part_bytes + 1).map(|index| index as u8 | 1));
            let upload = DirectoryUpload::start_upload(&get_root(), "history/object").unwrap();
            for (index, part) in content.chunks(part_bytes).enumerate().rev() {
                upload
                    .write_part((index * part_bytes) as u64, part)
                    .unwrap();
            }
            upload.sync_content(content.len() as u64).unwrap();
            upload.complete_upload().unwrap();
            drop(upload);
            file_system.lose_power();
            let object =
                (get_root().get_subdirectory("history")).open_file("object", OpenMode::Read);
            assert!(
                object.unwrap().read_all().unwrap() == content,
                "seed {seed}"
            );
        }
    }
}
