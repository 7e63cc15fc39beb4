//! The temporary directory of a benchmark: on a real disk, large enough, and always removed.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_types::print_diagnostic;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

const NAME_PREFIX: &str = "delmora-bench-";
/// Created once the directory is locked, so an unlocked directory with this file has no owner.
const MARKER_FILE: &str = "locked-by-bench";
/// A run ends before the disk is full, which would harm other programs and distort the result.
const RESERVED_BYTES: f64 = 1e9;
const FREE_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it removes the directory. After SIGKILL, the next benchmark removes it.
pub(super) struct WorkDirectory {
    directory: TempDir,
    _lock: File,
}

#[cfg(target_os = "linux")]
fn is_in_memory(path: &Path) -> Result<bool> {
    Ok(nix::sys::statfs::statfs(path)?.filesystem_type() == nix::sys::statfs::TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_path: &Path) -> Result<bool> {
    Ok(false)
}

fn read_free_bytes(path: &Path) -> Result<f64> {
    let statistics = statvfs(path)?;
    Ok(statistics.blocks_available() as f64 * statistics.fragment_size() as f64)
}

fn remove_abandoned_directories(parent: &Path) -> Result<()> {
    for entry in std::fs::read_dir(parent)?.flatten() {
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(NAME_PREFIX)
            && path.join(MARKER_FILE).exists()
            && let Ok(lock) = File::open(&path)
            && lock.try_lock().is_ok()
            && std::fs::remove_dir_all(&path).is_ok()
        {
            print_diagnostic!(
                "removed {}, which an earlier benchmark left",
                path.display()
            );
        }
    }
    Ok(())
}

impl WorkDirectory {
    /// Creates a directory in `parent`, by default in the temporary directory or else in `/var/tmp`.
    pub fn create_directory(parent: Option<&Path>, expected_bytes: u64) -> Result<Self> {
        let parent = match parent {
            Some(parent) => std::path::absolute(parent)?,
            None if is_in_memory(&std::env::temp_dir())? => PathBuf::from("/var/tmp"),
            None => std::path::absolute(std::env::temp_dir())?,
        };
        let name = parent.display();
        remove_abandoned_directories(&parent)
            .with_context(|| format!("cannot read work directory {name}"))?;
        ensure!(
            !is_in_memory(&parent)?,
            "{name} is in memory, where fsync costs nothing; set --work-dir to a disk"
        );
        let free_bytes = read_free_bytes(&parent)?;
        ensure!(
            expected_bytes as f64 + RESERVED_BYTES <= free_bytes,
            "the run writes about {:.1} GB, but {name} has {:.1} GB free, of which 1 GB stays reserved; \
             reduce --validators, --rate or --duration, or set --work-dir",
            expected_bytes as f64 / 1e9,
            free_bytes / 1e9
        );
        let directory = tempfile::Builder::new()
            .prefix(NAME_PREFIX)
            .tempdir_in(&parent)?;
        let lock = File::open(directory.path())?;
        lock.lock()?;
        File::create(directory.path().join(MARKER_FILE))?;
        Ok(Self {
            directory,
            _lock: lock,
        })
    }

    /// Returns only with an error, once the free space has fallen to the reserve.
    pub async fn monitor_free_space(&self) -> Result<()> {
        loop {
            ensure!(
                read_free_bytes(self.get_path())? > RESERVED_BYTES,
                "stopped the run because {} has less than 1 GB free",
                self.get_path().display()
            );
            tokio::time::sleep(FREE_SPACE_POLL_INTERVAL).await;
        }
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}
