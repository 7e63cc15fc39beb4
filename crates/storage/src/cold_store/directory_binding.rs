//! Tells the directory of a cold store from another one at its path, such as the empty mount point
//! of its volume. The next mount would hide the objects that were evicted to that.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::error::WithPath;
use crate::{Directory, OpenMode, Result};

/// In the directory of the objects. An operator creates an empty one to accept that directory.
const MARKER_FILE: &str = "store-id";
/// In the data directory.
const RECORD_FILE: &str = "cold-store.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoreRecord {
    version: delmora_types::file::FormatVersion<1>,
    path: PathBuf,
    /// The content of [`MARKER_FILE`].
    id: String,
    /// They identify the directory at `path` if it has been emptied.
    inode: u64,
    birth_time: Option<SystemTime>,
    /// Until then the directory may itself be the mount point, and gives way to one that has data.
    has_data: bool,
}

/// Returns whether `objects` holds a file whose local copy may be gone.
fn has_evicted_file(objects: &Directory) -> bool {
    let entries = fs::read_dir(objects.get_path()).into_iter().flatten();
    (entries.flatten()).any(|entry| {
        (entry.path().extension())
            .is_some_and(|extension| extension == "segment" || extension == "history")
    })
}

/// What a data directory knows of its cold store.
pub(super) struct DirectoryBinding {
    data_directory: Directory,
    /// The store must have this validator's objects, even without a record.
    has_evicted: bool,
    record: Option<StoreRecord>,
    is_saved: bool,
}

impl DirectoryBinding {
    /// A damaged record counts as missing.
    pub fn load(data_directory: &Directory, has_evicted: bool) -> Self {
        let file = data_directory.find_file(RECORD_FILE, OpenMode::Read);
        let content = file.ok().flatten().and_then(|file| file.read_all().ok());
        Self {
            data_directory: data_directory.clone(),
            has_evicted,
            record: content.and_then(|content| serde_json::from_slice(&content).ok()),
            is_saved: true,
        }
    }

    /// Fails unless `store`, with the subdirectory `objects`, is the known store or the first at its path.
    pub fn check_store(&mut self, store: &Directory, objects: &Directory) -> Result<()> {
        let (path, marker_path) = (store.get_path(), objects.get_file_path(MARKER_FILE));
        let metadata = fs::metadata(path).with_path(path)?;
        let (inode, birth_time) = (metadata.ino(), metadata.created().ok());
        let marker = match fs::read(&marker_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(String::from_utf8_lossy(&result.with_path(&marker_path)?).into_owned()),
        };
        let known = self.record.as_ref().filter(|record| record.path == path);
        let is_accepted = match known {
            Some(record) => {
                (marker.as_ref()).is_some_and(|id| id.is_empty() || *id == record.id)
                    || (record.inode, record.birth_time) == (inode, birth_time)
                    || (!record.has_data && has_evicted_file(objects))
            }
            // The store was moved, or an earlier release has left no record and no marker.
            None => !self.has_evicted || objects.get_path().exists(),
        };
        if !is_accepted {
            let advice = format!(
                "it is not the directory that this validator has used; mount its volume, \
                 or, if this one replaces it, create or empty the file {}",
                marker_path.display()
            );
            return Err(io::Error::other(advice)).with_path(path);
        }
        let id = match marker.filter(|id| !id.is_empty()) {
            Some(id) => id,
            None => {
                let id = format!("{:016x}\n", objects.generate_salt());
                objects.create_durably()?;
                objects.replace_file(MARKER_FILE, id.as_bytes())?;
                id
            }
        };
        let record = StoreRecord {
            version: Default::default(),
            path: path.to_owned(),
            id,
            inode,
            birth_time,
            has_data: known.is_some_and(|record| record.has_data) || has_evicted_file(objects),
        };
        if self.record.as_ref() != Some(&record) || !self.is_saved {
            // Only an eviction frees a full disk, so a failure delays none.
            self.is_saved = serde_json::to_vec(&record).is_ok_and(|bytes| {
                self.data_directory
                    .replace_file(RECORD_FILE, &bytes)
                    .is_ok()
            });
            self.record = Some(record);
        }
        Ok(())
    }
}
