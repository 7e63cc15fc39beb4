//! The exclusive lock and the identity of a validator's data directory.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use delmora_types::file::{FileMode, FormatVersion, create_json, load_json};
use delmora_types::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::error::WithPath;
use crate::{Result, StorageError, files};

const IDENTITY_FILE: &str = "identity.json";
/// A killed process holds its lock until its last thread has exited, so a restart waits up to 2 s.
const LOCK_RETRY_COUNT: u32 = 100;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The content of the identity file. Its version covers the directory layout and the archive format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    version: FormatVersion<1>,
    pub network_id: Hash,
    pub public_key: PublicKey,
}

impl Identity {
    pub fn load(directory: &Path) -> Result<Self> {
        load_json(&directory.join(IDENTITY_FILE)).map_err(StorageError::IdentityFile)
    }
}

#[derive(Debug)]
struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough while a child process between fork and exec shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// A locked data directory. The lock is released when the last clone is dropped or the process ends.
#[derive(Clone, Debug)]
pub struct DataDirectory {
    path: PathBuf,
    _lock: Arc<DirectoryLock>,
}

impl DataDirectory {
    /// Creates `path` if it is missing, locks it, and requires that it belongs to this network and validator.
    pub fn open(path: &Path, network_id: &Hash, public_key: &PublicKey) -> Result<Self> {
        files::create_directory(path).with_path(path)?;
        // The directory itself is locked, so there is no lock file to remove by mistake.
        let lock = File::open(path).with_path(path)?;
        match acquire_lock(&lock) {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return Err(StorageError::Locked {
                    directory: path.to_owned(),
                });
            }
            Err(TryLockError::Error(error)) => return Err(error).with_path(path),
        }
        let lock = DirectoryLock(lock);
        let identity_path = path.join(IDENTITY_FILE);
        if !identity_path.try_exists().with_path(&identity_path)? {
            let identity = Identity {
                version: FormatVersion,
                network_id: *network_id,
                public_key: *public_key,
            };
            create_json(&identity_path, &identity, FileMode::Public)
                .map_err(StorageError::IdentityFile)?;
        }
        let identity = Identity::load(path)?;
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
                    directory: path.to_owned(),
                    field,
                    stored,
                    configured,
                });
            }
        }
        Ok(Self {
            path: path.to_owned(),
            _lock: Arc::new(lock),
        })
    }

    /// Returns the path that was passed to [`Self::open`].
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the directory of the WAL.
    pub fn get_wal_path(&self) -> PathBuf {
        self.path.join("wal")
    }
}

fn acquire_lock(file: &File) -> Result<(), TryLockError> {
    for _ in 0..LOCK_RETRY_COUNT {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
            result => return result,
        }
    }
    file.try_lock()
}
