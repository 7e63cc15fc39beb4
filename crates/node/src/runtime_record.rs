//! Keeps the core's [`RuntimeRecord`] on a tmpfs, where it outlives the process but not the boot,
//! and where no backup or disk snapshot can roll it back (R6.1).

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_core::RuntimeRecord;
use delmora_types::{Hash, PublicKey};
use rustix::fs::{Mode, OFlags};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The `RuntimeDirectory` of the systemd unit, which a start by hand must keep current too.
const UNIT_DIRECTORY: &str = "/run/delmora";
const TMPFS_MAGIC: u64 = 0x0102_1994;
const FORMAT_VERSION: u8 = 1;

/// The start of a file, which release 0.5.0 reads and writes too. One write to one page replaces
/// it and its [`Extension`], so a kill cannot tear them.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredRecord {
    format_version: u8,
    boot_id_hash: Hash,
    /// Release 0.5.0 ignores the record of another path.
    data_directory_hash: Hash,
    record: RuntimeRecord,
}

/// Follows the [`StoredRecord`].
#[derive(BorshSerialize, BorshDeserialize)]
struct Extension {
    /// Release 0.5.0 replaces the record, and leaves an outdated extension behind it.
    record_hash: Hash,
    backward_step_ms: u64,
}

/// The files of one validator key, in every usable directory.
pub(crate) struct RuntimeRecordFiles {
    files: Vec<(PathBuf, File)>,
    boot_id_hash: Hash,
    data_directory_hash: Hash,
    /// The record that was last written, or else the latest one at the start.
    latest: Option<RuntimeRecord>,
}

fn get_user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// Lists the paths at which a validator of this user keeps its runtime record. Deleting them has the
/// effect of a reboot on its next start.
pub fn list_runtime_record_paths(network_id: &Hash, public_key: &PublicKey) -> Vec<PathBuf> {
    let variable = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or_default();
    let mut directories = Vec::from_iter(std::env::split_paths(&variable).take(1));
    directories.push(UNIT_DIRECTORY.into());
    directories.retain(|directory| directory.is_dir());
    directories.dedup();
    directories.push(format!("/dev/shm/delmora-{}", get_user_id()).into());
    let name = format!("{network_id}-{public_key}");
    Vec::from_iter(directories.iter().map(|directory| directory.join(&name)))
}

/// Opens or creates `path`, if its directory is on a tmpfs and only this user can write to it.
fn open_verified_file(path: &Path) -> io::Result<File> {
    let (parent, name) = (path.parent().zip(path.file_name())).expect("the path names a file");
    // The checks below reject a directory that another user has created.
    let _ = DirBuilder::new().mode(0o700).create(parent);
    let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let directory = rustix::fs::open(parent, flags | OFlags::DIRECTORY, Mode::empty())?;
    let directory = File::from(directory);
    let metadata = directory.metadata()?;
    if metadata.uid() != get_user_id() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can write to its directory"));
    }
    let flags = flags | OFlags::RDWR | OFlags::CREATE;
    if u64::try_from(rustix::fs::fstatfs(&directory)?.f_type) != Ok(TMPFS_MAGIC) {
        return Err(io::Error::other("its directory is not on a tmpfs"));
    }
    Ok(rustix::fs::openat(&directory, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

/// Returns the record in `file`, if it is of this boot.
fn read_record(file: &File, boot_id_hash: Hash) -> Option<RuntimeRecord> {
    let mut bytes = [0; 256];
    let byte_count = file.read_at(&mut bytes, 0).ok()?;
    let mut rest = &bytes[..byte_count];
    let stored = StoredRecord::deserialize_reader(&mut rest).ok()?;
    let record_hash = Hash::compute(&[&bytes[..byte_count - rest.len()]]);
    let extension = (Extension::deserialize_reader(&mut rest).ok())
        .filter(|extension| extension.record_hash == record_hash);
    (stored.format_version == FORMAT_VERSION && stored.boot_id_hash == boot_id_hash).then(|| {
        RuntimeRecord {
            backward_step_ms: extension.map_or(0, |extension| extension.backward_step_ms),
            ..stored.record
        }
    })
}

fn is_file_at_path(file: &File, path: &Path) -> bool {
    let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    (file.metadata().map(get_id).ok()) == (path.symlink_metadata().map(get_id).ok())
}

impl RuntimeRecordFiles {
    /// A validator runs without a record, so an unusable path is only logged.
    pub fn open(paths: Vec<PathBuf>, data_directory: &Path) -> Self {
        let files = Vec::from_iter(paths.into_iter().filter_map(|path| match open_verified_file(&path) {
            Ok(file) => Some((path, file)),
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot keep the runtime record here; without one, a restart counts as a reboot");
                None
            }
        }));
        // A boot also empties every tmpfs.
        let boot_id_hash = Hash::compute(&[&fs::read(BOOT_ID_PATH).unwrap_or_default()]);
        let records = (files.iter()).filter_map(|(_, file)| read_record(file, boot_id_hash));
        let path = fs::canonicalize(data_directory).unwrap_or_else(|_| data_directory.to_owned());
        Self {
            latest: records.max_by_key(|record| record.position),
            files,
            boot_id_hash,
            data_directory_hash: Hash::compute(&[path.as_os_str().as_bytes()]),
        }
    }

    /// Returns the latest record of the key. Its position identifies a WAL at any path.
    pub fn get_record(&self) -> Option<RuntimeRecord> {
        self.latest
    }

    /// Returns a file which shows that the key has signed.
    pub fn find_signing_record(&self) -> Option<&Path> {
        let initial = RuntimeRecord::FIRST_START.position;
        let (path, _) = self.files.iter().find(|(_, file)| {
            read_record(file, self.boot_id_hash).is_some_and(|record| record.position > initial)
        })?;
        Some(path)
    }

    /// Replaces the record. A file that cannot be written is emptied.
    ///
    /// # Panics
    /// If that fails too: the stale record would confirm a stale WAL.
    pub fn write_record(&mut self, record: RuntimeRecord) {
        self.latest = Some(record);
        let stored = StoredRecord {
            format_version: FORMAT_VERSION,
            boot_id_hash: self.boot_id_hash,
            data_directory_hash: self.data_directory_hash,
            record,
        };
        let mut bytes = borsh::to_vec(&stored).expect("a record is encodable");
        let extension = Extension {
            record_hash: Hash::compute(&[&bytes]),
            backward_step_ms: record.backward_step_ms,
        };
        (extension.serialize(&mut bytes)).expect("an extension is encodable");
        self.files.retain(|(path, file)| {
            let Err(error) = file.write_all_at(&bytes, 0) else {
                return true;
            };
            tracing::warn!(path = %path.display(), %error, "cannot write the runtime record; without one, a restart counts as a reboot");
            file.set_len(0).expect("a file on a tmpfs can be emptied");
            false
        });
    }

    /// Writes the record again to each path whose file was deleted or replaced, as by a cleanup of `/dev/shm`.
    pub fn restore_deleted_files(&mut self) {
        let mut is_restored = false;
        for (path, file) in &mut self.files {
            // After a failure the next call tries again.
            if !is_file_at_path(file, path)
                && let Ok(new_file) = open_verified_file(path)
            {
                tracing::warn!(path = %path.display(), "the runtime record was deleted; writing it again");
                (*file, is_restored) = (new_file, true);
            }
        }
        if let Some(record) = self.latest.filter(|_| is_restored) {
            self.write_record(record);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;

    use delmora_core::message::Position;

    use super::*;

    fn build_record(wal_sequence: u64) -> RuntimeRecord {
        RuntimeRecord {
            position: Position {
                wal_sequence,
                ..Position::default()
            },
            process_tag: 2,
            clock_offset_ms: Some(3),
            backward_step_ms: 4,
        }
    }

    fn open_files(paths: &[PathBuf]) -> RuntimeRecordFiles {
        RuntimeRecordFiles::open(paths.to_vec(), "/data".as_ref())
    }

    fn encode_as_release_0_5_0(files: &RuntimeRecordFiles, wal_sequence: u64) -> Vec<u8> {
        let fields: [&[u8]; 8] = [
            &[1],
            &files.boot_id_hash.0,
            &Hash::compute(&[b"/data"]).0,
            &0u64.to_be_bytes(),
            &wal_sequence.to_le_bytes(),
            &2u32.to_le_bytes(),
            &[1],
            &3i64.to_le_bytes(),
        ];
        fields.concat()
    }

    #[test]
    fn the_latest_record_counts_for_its_boot_and_any_data_directory() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let paths = ["unit/record", "manual/record"].map(|name| root.path().join(name));
        let mut files = open_files(&paths);
        assert_eq!(files.get_record(), None);
        files.write_record(RuntimeRecord::FIRST_START);
        assert_eq!(files.find_signing_record(), None);
        open_files(&paths[1..]).write_record(build_record(5));

        let files = RuntimeRecordFiles::open(paths.to_vec(), "/other".as_ref());
        assert_eq!(files.get_record(), Some(build_record(5)));
        assert_eq!(files.find_signing_record(), Some(paths[1].as_path()));
        assert_eq!(read_record(&files.files[1].1, Hash([3; 32])), None);
    }

    /// A rollback and an upgrade without a reboot keep the record.
    #[test]
    fn release_0_5_0_reads_and_replaces_the_record() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let paths = [root.path().join("unit/record")];
        let mut files = open_files(&paths);
        files.write_record(build_record(5));
        let content = fs::read(&paths[0]).unwrap();
        assert!(content.starts_with(&encode_as_release_0_5_0(&files, 5)));

        let expected = RuntimeRecord {
            backward_step_ms: 0,
            ..build_record(6)
        };
        let (file, content) = (&files.files[0].1, encode_as_release_0_5_0(&files, 6));
        file.write_all_at(&content, 0).unwrap();
        assert_eq!(open_files(&paths).get_record(), Some(expected));
        file.set_len(content.len() as u64).unwrap();
        assert_eq!(open_files(&paths).get_record(), Some(expected));
    }

    /// KB608. A process that has not signed restores the record of its predecessor.
    #[test]
    fn a_deleted_record_is_written_again() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let paths = [root.path().join("unit/record")];
        open_files(&paths).write_record(build_record(5));
        let mut files = open_files(&paths);
        fs::remove_dir_all(root.path().join("unit")).unwrap();
        files.restore_deleted_files();
        assert_eq!(open_files(&paths).get_record(), Some(build_record(5)));
        files.write_record(build_record(6));
        assert_eq!(open_files(&paths).get_record(), Some(build_record(6)));
    }

    #[test]
    fn a_directory_must_be_private_and_on_a_tmpfs() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let [shared, link] = ["shared", "link"].map(|name| root.path().join(name));
        fs::create_dir(&shared).unwrap();
        fs::set_permissions(&shared, Permissions::from_mode(0o777)).unwrap();
        std::os::unix::fs::symlink(root.path(), &link).unwrap();
        let on_disk = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        for directory in [&shared, &link, on_disk.path()] {
            assert!(
                open_verified_file(&directory.join("record")).is_err(),
                "{directory:?}"
            );
        }
        assert!(open_verified_file(&root.path().join("record")).is_ok());
    }
}
