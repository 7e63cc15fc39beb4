//! A deterministic in-memory [`FileSystem`] with fault injection.

mod disk;
mod inode;
mod namespace;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::Disk;
pub use disk::DiskFault;
use inode::{BLOCK_BYTES, Inode};
use namespace::{Entry, InodeNumber};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Directory, FileHandle, FileSystem, OpenMode, ReadRequest, SyncSite};

/// A handle to a simulated disk. `clone` shares the disk, and [`Self::create_snapshot`] copies it.
/// The seed and the sequence of calls determine every fault. Path arguments are relative to the root.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

fn resolve_path(path: &str) -> PathBuf {
    Path::new("/").join(path)
}

impl MemoryFileSystem {
    /// Returns an empty disk.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Disk::new(seed))))
    }

    /// Returns the root directory.
    pub fn get_root(&self) -> Directory {
        Directory::new(Arc::new(self.clone()), Path::new("/"))
    }

    /// Returns an independent copy of the disk, with a random sequence of its own. File contents are
    /// copied on write.
    pub fn create_snapshot(&self) -> Self {
        let original = &mut *self.0.lock();
        let mut disk = original.clone();
        disk.random = SmallRng::from_rng(&mut original.random);
        disk.inodes
            .values_mut()
            .for_each(|inode| inode.handle_count = 0);
        Self(Arc::new(Mutex::new(disk)))
    }

    /// Drops, tears or keeps each unsynced write and directory change independently. Files that are
    /// open must not be used afterwards.
    pub fn lose_power(&self) {
        let disk = &mut *self.0.lock();
        disk.namespace.lose_unsynced_changes(&mut disk.random);
        disk.free_unused_inodes();
        for inode in disk.inodes.values_mut() {
            inode.lose_unsynced_changes(&mut disk.random);
        }
    }

    /// Makes every write and directory change durable.
    pub fn flush_disk(&self) {
        let mut disk = self.0.lock();
        disk.namespace.sync_all_changes();
        disk.free_unused_inodes();
        disk.inodes.values_mut().for_each(Inode::sync_changes);
    }

    /// With `Some(count)`, lets `count` more mutating operations succeed and fails all later ones
    /// without effect, which simulates a crash at that boundary. `None` cancels it.
    pub fn fail_after_operations(&self, operation_count: Option<u64>) {
        self.0.lock().remaining_operation_count = operation_count;
    }

    /// Returns whether the count of [`Self::fail_after_operations`] has reached zero.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().remaining_operation_count == Some(0)
    }

    /// While the disk is full, file creations fail and writes stop part-way, with `ENOSPC`.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// With `Some(prefix)`, reads of that file or directory fail like a bad sector while writes
    /// succeed. The outage counts as shorter than the timeout of their retries. `None` ends it.
    pub fn set_read_outage(&self, prefix: Option<&str>) {
        self.0.lock().read_outage_prefix = prefix.map(resolve_path);
    }

    /// Injects `fault` into the file `prefix`, or a file below the directory `prefix`. Returns false
    /// if the fault applies to existing data and there is none.
    pub fn inject_fault(&self, fault: DiskFault, prefix: &str) -> bool {
        self.0
            .lock()
            .inject_fault(fault, &resolve_path(prefix))
            .is_some()
    }

    /// Cancels the injected faults that still wait for an operation, and an outage of reads.
    pub fn clear_pending_faults(&self) {
        self.set_read_outage(None);
        self.0.lock().pending_faults.clear();
    }

    /// Injects [`DiskFault::BadSector`] at `offset` in the file `path`, which must exist.
    pub fn mark_bad_sector(&self, path: &str, offset: usize) {
        let mut disk = self.0.lock();
        let number = disk
            .namespace
            .find_file(&resolve_path(path))
            .expect("the file exists");
        disk.get_inode(number)
            .bad_blocks
            .insert(offset / BLOCK_BYTES);
    }

    /// Returns the total length of the files below `prefix`.
    pub fn get_stored_bytes(&self, prefix: &str) -> u64 {
        let disk = self.0.lock();
        let files = disk.namespace.list_files(&resolve_path(prefix));
        files
            .iter()
            .map(|(_, number)| disk.inodes[number].length as u64)
            .sum()
    }

    /// Returns the total length of all reads so far.
    pub fn get_read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    /// Returns the source locations of all fsyncs so far.
    pub fn get_reached_sync_sites(&self) -> BTreeSet<SyncSite> {
        self.0.lock().reached_sync_sites.clone()
    }

    /// Makes the fsync at `site` succeed without effect, as if it were removed from the source.
    pub fn disable_sync_site(&self, site: Option<SyncSite>) {
        self.0.lock().disabled_sync_site = site;
    }

    /// Runs `callback` once, before the next read of `path` returns, as another thread could.
    pub fn interrupt_next_read(&self, path: &str, callback: impl Fn() + Send + Sync + 'static) {
        self.0.lock().read_callback = Some((resolve_path(path), Arc::new(callback)));
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.0.lock();
        match &mut disk.remaining_operation_count {
            Some(0) => return Err(io::Error::other("injected crash")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(disk)
    }

    fn open_inode(&self, disk: &mut Disk, path: &Path, number: InodeNumber) -> Box<dyn FileHandle> {
        disk.get_inode(number).handle_count += 1;
        Box::new(MemoryFile {
            file_system: self.clone(),
            path: path.to_owned(),
            number,
        })
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().random.random()
    }

    fn get_oldest_operation_age(&self) -> Duration {
        Duration::ZERO
    }

    fn get_read_retry_timeout(&self) -> Option<Duration> {
        (self.0.lock().read_outage_prefix.is_none()).then_some(Duration::ZERO)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_operation()?
            .namespace
            .create_entry(path, Entry::Directory)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.lock().namespace.list_directory(path)
    }

    fn sync_directory(&self, path: &Path, site: SyncSite) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        disk.namespace.check_directory(path)?;
        if disk.record_sync(site) {
            disk.sync_directory(path);
        }
        Ok(())
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn FileHandle>> {
        let mut disk = self.begin_operation()?;
        let number = disk.create_file(path)?;
        Ok(self.open_inode(&mut disk, path, number))
    }

    fn open_file(&self, path: &Path, _: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let mut disk = self.0.lock();
        let number = disk.namespace.find_file(path)?;
        Ok(self.open_inode(&mut disk, path, number))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.begin_operation()?.namespace.move_file(from, Some(to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.begin_operation()?.namespace.move_file(path, None)
    }

    fn read_ranges(&self, requests: &[ReadRequest<'_, dyn FileHandle>]) -> Vec<io::Result<Bytes>> {
        (requests.iter())
            .map(|request| request.file.read_at(request.offset, request.length))
            .collect()
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    path: PathBuf,
    number: InodeNumber,
}

impl FileHandle for MemoryFile {
    fn read_length(&self) -> io::Result<u64> {
        Ok(self.file_system.0.lock().get_inode(self.number).length as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut disk = self.file_system.0.lock();
        let bytes = disk.read_at(&self.path, self.number, offset as usize, length)?;
        if let Some((_, callback)) = disk.read_callback.take_if(|(path, _)| *path == self.path) {
            drop(disk);
            callback();
        }
        Ok(bytes.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.file_system.begin_operation()?;
        disk.write_at(&self.path, self.number, offset as usize, bytes)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut disk = self.file_system.begin_operation()?;
        disk.get_inode(self.number).set_length(length as usize);
        Ok(())
    }

    fn sync_file(&self, site: SyncSite) -> io::Result<()> {
        let mut disk = self.file_system.begin_operation()?;
        if disk.record_sync(site) {
            disk.sync_file(&self.path, self.number)?;
        }
        Ok(())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        self.file_system
            .0
            .lock()
            .get_inode(self.number)
            .handle_count -= 1;
    }
}
