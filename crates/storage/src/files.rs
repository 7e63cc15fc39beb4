//! File and directory operations shared by the stores.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use rustix::io::Errno;

/// Makes the creations, renames and removals of entries in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates `directory` and its missing ancestors, and makes each new entry durable.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let Some(parent) = directory.parent() else {
        return Ok(());
    };
    if !parent.exists() {
        create_directory(parent)?;
    }
    // Only the owner has access, because blocks and batches hold account data.
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&directory)?;
    // Also when the directory existed: its creator may have crashed before this step.
    sync_directory(parent)
}

/// Returns the names of the entries of `directory`, in no particular order.
pub(crate) fn list_directory(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect()
}

/// Returns whether a read failed in the device. The data then counts as corrupt and is replaced.
pub(crate) fn is_unreadable_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}
