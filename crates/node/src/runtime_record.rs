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

/// The content of a file. One write to one page replaces it, so a kill cannot tear it.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredRecord {
    format_version: u8,
    boot_id_hash: Hash,
    /// A record says nothing of the WAL in another directory.
    data_directory_hash: Hash,
    record: RuntimeRecord,
}

/// The files of one validator key, in every usable directory.
pub(crate) struct RuntimeRecordFiles {
    files: Vec<(PathBuf, File)>,
    boot_id_hash: Hash,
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

/// Identifies a data directory by its absolute path.
pub(crate) fn hash_data_directory(path: &Path) -> Hash {
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    Hash::compute(&[path.as_os_str().as_bytes()])
}

impl RuntimeRecordFiles {
    /// A validator runs without a record, so an unusable path is only logged.
    pub fn open(paths: Vec<PathBuf>) -> Self {
        let files = paths.into_iter().filter_map(|path| match open_verified_file(&path) {
            Ok(file) => Some((path, file)),
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot keep the runtime record here; without one, a restart counts as a reboot");
                None
            }
        });
        Self {
            files: files.collect(),
            // A boot also empties every tmpfs.
            boot_id_hash: Hash::compute(&[&fs::read(BOOT_ID_PATH).unwrap_or_default()]),
        }
    }

    /// Iterates over the records of this boot.
    fn iter_records(&self) -> impl Iterator<Item = (&Path, StoredRecord)> {
        self.files.iter().filter_map(|(path, file)| {
            let mut bytes = [0; 256];
            let byte_count = file.read_at(&mut bytes, 0).ok()?;
            let stored = StoredRecord::deserialize_reader(&mut &bytes[..byte_count]).ok()?;
            (stored.format_version == FORMAT_VERSION && stored.boot_id_hash == self.boot_id_hash)
                .then_some((path.as_path(), stored))
        })
    }

    /// Returns the latest record, if it is about the WAL of that data directory.
    pub fn read_record(&self, data_directory_hash: Hash) -> Option<RuntimeRecord> {
        let (_, latest) = (self.iter_records()).max_by_key(|(_, stored)| stored.record.position)?;
        (latest.data_directory_hash == data_directory_hash).then_some(latest.record)
    }

    /// Returns a file which shows that the key has signed.
    pub fn find_signing_record(&self) -> Option<&Path> {
        let initial = RuntimeRecord::FIRST_START.position;
        (self.iter_records())
            .find_map(|(path, stored)| (stored.record.position > initial).then_some(path))
    }

    /// Replaces the record. A file that cannot be written is emptied.
    ///
    /// # Panics
    /// If that fails too: the stale record would confirm a stale WAL.
    pub fn write_record(&mut self, data_directory_hash: Hash, record: RuntimeRecord) {
        let stored = StoredRecord {
            format_version: FORMAT_VERSION,
            boot_id_hash: self.boot_id_hash,
            data_directory_hash,
            record,
        };
        let bytes = borsh::to_vec(&stored).expect("a record is encodable");
        self.files.retain(|(path, file)| {
            let Err(error) = file.write_all_at(&bytes, 0) else {
                return true;
            };
            tracing::warn!(path = %path.display(), %error, "cannot write the runtime record; without one, a restart counts as a reboot");
            file.set_len(0).expect("a file on a tmpfs can be emptied");
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;

    use delmora_core::message::Position;

    use super::*;

    const DATA_DIRECTORY: Hash = Hash([1; 32]);

    fn build_record(wal_sequence: u64) -> RuntimeRecord {
        RuntimeRecord {
            position: Position {
                wal_sequence,
                ..Position::default()
            },
            process_tag: 2,
            clock_offset_ms: Some(3),
        }
    }

    #[test]
    fn the_latest_record_counts_for_its_boot_and_data_directory() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let paths = ["unit/record", "manual/record"].map(|name| root.path().join(name));
        let mut files = RuntimeRecordFiles::open(paths.to_vec());
        assert_eq!(files.read_record(DATA_DIRECTORY), None);
        files.write_record(DATA_DIRECTORY, RuntimeRecord::FIRST_START);
        assert_eq!(files.find_signing_record(), None);
        RuntimeRecordFiles::open(paths[1..].to_vec()).write_record(DATA_DIRECTORY, build_record(5));

        let mut files = RuntimeRecordFiles::open(paths.to_vec());
        assert_eq!(files.read_record(DATA_DIRECTORY), Some(build_record(5)));
        assert_eq!(files.find_signing_record(), Some(paths[1].as_path()));
        assert_eq!(files.read_record(Hash([2; 32])), None);
        files.boot_id_hash = Hash([3; 32]);
        assert_eq!(files.read_record(DATA_DIRECTORY), None);
    }

    /// The next release reads it after an upgrade without a reboot.
    #[test]
    fn a_record_of_release_0_5_0_is_read() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = root.path().join("unit/record");
        let files = RuntimeRecordFiles::open(vec![path.clone()]);
        let fields: [&[u8]; 8] = [
            &[1],
            &files.boot_id_hash.0,
            &DATA_DIRECTORY.0,
            &0u64.to_be_bytes(),
            &5u64.to_le_bytes(),
            &2u32.to_le_bytes(),
            &[1],
            &3i64.to_le_bytes(),
        ];
        fs::write(path, fields.concat()).unwrap();
        assert_eq!(files.read_record(DATA_DIRECTORY), Some(build_record(5)));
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
