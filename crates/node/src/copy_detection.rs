//! Detects a WAL that was copied file by file, as from a backup, and so may be stale (R6.2).
//!
//! [`ORIGIN_FILE`] records its own birth time, which no copy preserves. A block-level snapshot
//! does preserve it, so the runbook has operators mark such a backup.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use delmora_storage::{DAMAGE_MARKER, DataDirectory, Directory, OpenMode, StorageError};

const ORIGIN_FILE: &str = "origin";
const TEMPORARY_FILE: &str = "origin.tmp";

/// The inode number is for file systems without birth times. It is weaker, since it is reused.
fn list_identifiers(metadata: &Metadata) -> Vec<String> {
    let birth_time = (metadata.created().ok())
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
        .map(|time| format!("birth_time_ns={}\n", time.as_nanos()));
    let inode = format!("inode={}\n", metadata.ino());
    birth_time.into_iter().chain([inode]).collect()
}

fn attach_path<T>(result: io::Result<T>, path: &Path) -> Result<T, StorageError> {
    result.map_err(|error| StorageError::Io {
        path: path.to_owned(),
        error,
    })
}

/// A WAL without [`ORIGIN_FILE`] is from an earlier release, or an operator vouches for it.
/// A bad sector counts as a copy, because a copy can have one too.
fn is_copy(wal: &Directory) -> Result<bool, StorageError> {
    let Some(file) = wal.find_file(ORIGIN_FILE, OpenMode::Read)? else {
        return Ok(false);
    };
    let (recorded, path) = (file.wait_for_content()?, file.get_path());
    if file.has_bad_sector() {
        return Ok(true);
    }
    let identifiers = list_identifiers(&attach_path(fs::metadata(path), path)?);
    Ok(!identifiers.iter().any(|text| text.as_bytes() == recorded))
}

/// Replaces [`ORIGIN_FILE`] by a new file, so that a restore which overwrites files in place is detected too.
pub(crate) fn renew_origin(directory: &DataDirectory) {
    // A validator must start on a full disk. The previous file then stays valid.
    if let Err(error) = write_origin(directory) {
        tracing::warn!(%error, "cannot record the origin of the WAL");
    }
}

fn write_origin(directory: &DataDirectory) -> Result<(), StorageError> {
    let wal = directory.create_wal_directory()?;
    wal.remove_file(TEMPORARY_FILE)?;
    let (file, path) = (
        wal.create_file(TEMPORARY_FILE)?,
        wal.get_file_path(TEMPORARY_FILE),
    );
    let identifier = list_identifiers(&attach_path(fs::metadata(&path), &path)?).remove(0);
    file.write_at(0, identifier.as_bytes())?;
    file.set_length(identifier.len() as u64)?;
    file.sync_data()?;
    wal.rename_file(TEMPORARY_FILE, ORIGIN_FILE)?;
    wal.sync_entries()
}

/// Marks the WAL of `directory` as damaged if it is a copy, and records it as the original.
pub(crate) fn mark_copied_wal(directory: &DataDirectory) -> Result<(), StorageError> {
    let wal = directory.create_wal_directory()?;
    if is_copy(&wal)? {
        tracing::warn!(path = %wal.get_path().display(), "the WAL is a copy or its origin is unreadable, which counts as lost state");
        wal.create_file(DAMAGE_MARKER)?;
        wal.sync_entries()?;
    }
    renew_origin(directory);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;
    use std::time::Duration;

    use delmora_storage::MemoryFileSystem;
    use delmora_types::{Hash, PublicKey};

    use super::*;

    /// Runs `script` after a backup and a restart, and returns whether the next start marks the WAL.
    fn is_marked_after(script: &str) -> bool {
        let root = tempfile::tempdir().unwrap();
        let start_and_run = |script: &str| {
            let path = root.path().join("data");
            let directory = DataDirectory::open(&path, &Hash([1; 32]), &PublicKey([2; 32]));
            mark_copied_wal(&directory.unwrap()).unwrap();
            // Birth times advance with the kernel's tick, which is at most 10 ms.
            thread::sleep(Duration::from_millis(20));
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(root.path());
            assert!(command.status().unwrap().success());
        };
        for script in ["cp -a data backup", script, "true"] {
            start_and_run(script);
        }
        root.path().join("data/wal").join(DAMAGE_MARKER).exists()
    }

    #[test]
    fn every_restore_of_copied_files_is_marked() {
        for script in [
            "rm -r data && cp -a backup data",
            "rm -r data && mv backup data",
            "cp -a backup/. data",
        ] {
            assert!(is_marked_after(script), "{script}");
        }
    }

    #[test]
    fn the_original_and_a_copy_without_origin_are_not_marked() {
        for script in [
            "mv data moved && chmod -R g+r moved && mv moved data",
            "cp -a data copy && rm -r data copy/wal/origin && mv copy data",
        ] {
            assert!(!is_marked_after(script), "{script}");
        }
    }

    #[test]
    fn unreadable_origin_is_marked_for_a_bad_sector_and_not_for_an_outage() {
        let disk = MemoryFileSystem::new(1);
        let directory =
            DataDirectory::open_unlocked(disk.get_root(), &Hash([1; 32]), &PublicKey([2; 32]))
                .unwrap();
        let wal = directory.create_wal_directory().unwrap();
        wal.replace_file(ORIGIN_FILE, b"inode=1\n").unwrap();

        disk.set_read_outage(Some("wal/origin"));
        let result = mark_copied_wal(&directory);
        assert!(matches!(result, Err(StorageError::Unreadable { .. })));
        assert_eq!(wal.list_files().unwrap(), [ORIGIN_FILE]);

        disk.set_read_outage(None);
        disk.mark_bad_sector("wal/origin", 0);
        mark_copied_wal(&directory).unwrap();
        assert!(
            wal.list_files()
                .unwrap()
                .contains(&DAMAGE_MARKER.to_owned())
        );
    }
}
