//! The exclusive lock and the identity of a validator's data directory.

use std::fmt;
use std::fs::{self, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::{Hash, PublicKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::WithPath;
use crate::{Directory, DiskFileSystem, OpenMode, Result, StorageError, wal};

const IDENTITY_FILE: &str = "identity.json";

/// The version of the directory layout. A release refuses a higher one.
pub(crate) const LAYOUT_VERSION: u32 = 2;
/// A killed process holds its lock until its last thread has exited, so a restart waits up to 2 s.
const LOCK_RETRY_COUNT: u32 = 100;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The content of the identity file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub version: u32,
    pub network_id: Hash,
    pub public_key: PublicKey,
}

impl Identity {
    pub fn load(root: &Directory) -> Result<Self> {
        let cause = "the file is damaged; remove it if the directory belongs to this validator";
        (Self::read_file(root)?.ok_or(io::Error::other(cause)))
            .with_path(&root.get_file_path(IDENTITY_FILE))
    }

    /// Returns `None` if the file is damaged. An unreadable sector is an error however long it lasts,
    /// so that no start repairs other files during an outage of the volume.
    fn read_file(root: &Directory) -> Result<Option<Self>> {
        let file = root.open_file(IDENTITY_FILE, OpenMode::Read)?;
        match serde_json::from_slice::<Self>(&file.read_all()?) {
            _ if file.has_bad_sector() => Err(io::Error::other(
                "cannot read the file; remove it if the other files are readable",
            )),
            Ok(Self { version, .. }) if !(1..=LAYOUT_VERSION).contains(&version) => {
                Err(io::Error::other(format!(
                    "expected a version from 1 to {LAYOUT_VERSION}, found {version}"
                )))
            }
            result => Ok(result.ok()),
        }
        .with_path(file.get_path())
    }

    /// Replaces the file atomically and durably.
    pub fn save(&self, root: &Directory) -> Result<()> {
        let text = serde_json::to_string_pretty(self).expect("an identity is encodable") + "\n";
        root.replace_file(IDENTITY_FILE, text.as_bytes())
    }
}

struct DirectoryLock(fs::File);

impl DirectoryLock {
    /// The directory itself is locked, so there is no lock file to remove by mistake.
    fn acquire(path: &Path) -> Result<Self> {
        let file = fs::File::open(path).with_path(path)?;
        for _ in 0..LOCK_RETRY_COUNT {
            match file.try_lock() {
                Ok(()) => return Ok(Self(file)),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
                Err(TryLockError::Error(error)) => return Err(error).with_path(path),
            }
        }
        Err(StorageError::Locked {
            directory: path.to_owned(),
        })
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough while a child process between fork and exec shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// A locked data directory. The lock is released when the last clone is dropped or the process ends.
#[derive(Clone)]
pub struct DataDirectory {
    root: Directory,
    owner_id: u64,
    _lock: Option<Arc<DirectoryLock>>,
}

impl fmt::Debug for DataDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("DataDirectory")
            .field(&self.get_path())
            .finish()
    }
}

impl DataDirectory {
    /// Creates `path` if it is missing, locks it, and requires that it belongs to this network and validator.
    pub fn open(path: &Path, network_id: &Hash, public_key: &PublicKey) -> Result<Self> {
        let root = DiskFileSystem::get_directory(path)?;
        root.create_durably()?;
        let lock = DirectoryLock::acquire(path)?;
        Ok(Self {
            _lock: Some(Arc::new(lock)),
            ..Self::open_unlocked(root, network_id, public_key)?
        })
    }

    /// Like [`Self::open`], but fails if a validator or this function has used `path` before.
    pub fn create(path: &Path, network_id: &Hash, public_key: &PublicKey) -> Result<Self> {
        for name in [IDENTITY_FILE, "wal", "archive"] {
            let path = path.join(name);
            if path.try_exists().with_path(&path)? {
                return Err(io::Error::other("exists, so the data directory is not new"))
                    .with_path(&path);
            }
        }
        Self::open(path, network_id, public_key)
    }

    /// Like [`Self::open`], for an existing directory that no other process can reach.
    pub fn open_unlocked(
        root: Directory,
        network_id: &Hash,
        public_key: &PublicKey,
    ) -> Result<Self> {
        let owner_id = xxh3_64(&[network_id.0, public_key.0].concat());
        let expected = Identity {
            version: LAYOUT_VERSION,
            network_id: *network_id,
            public_key: *public_key,
        };
        // The file has no checksum, but the names of the WAL's files prove both of its fields.
        if root.find_file(IDENTITY_FILE, OpenMode::Read)?.is_none() {
            expected.save(&root)?;
        } else if Identity::read_file(&root)?.is_none_or(|stored| {
            (stored.network_id == *network_id) != (stored.public_key == *public_key)
        }) && wal::has_owner(&root.get_subdirectory("wal"), owner_id)
        {
            tracing::warn!("{IDENTITY_FILE} is damaged; writing it again");
            expected.save(&root)?;
        }
        let identity = Identity::load(&root)?;
        for (field, stored, configured) in [
            (
                "network_id",
                identity.network_id.to_string(),
                network_id.to_string(),
            ),
            (
                "validator key",
                identity.public_key.to_string(),
                public_key.to_string(),
            ),
        ] {
            if stored != configured {
                return Err(StorageError::WrongIdentity {
                    directory: root.get_path().to_owned(),
                    field,
                    stored,
                    configured,
                });
            }
        }
        Ok(Self {
            root,
            owner_id,
            _lock: None,
        })
    }

    /// Returns the directory.
    pub fn get_root(&self) -> &Directory {
        &self.root
    }

    /// Returns a hash of the network and the validator, which binds the WAL's files to them.
    pub fn get_owner_id(&self) -> u64 {
        self.owner_id
    }

    /// Returns the directory's absolute path.
    pub fn get_path(&self) -> &Path {
        self.root.get_path()
    }

    /// Returns the directory for [`crate::Wal::open`], which is created if it is missing.
    pub fn create_wal_directory(&self) -> Result<Directory> {
        self.root.create_subdirectory("wal")
    }
}
