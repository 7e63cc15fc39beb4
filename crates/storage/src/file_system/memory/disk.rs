//! The state of a simulated disk, and the effect of each fault on it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use super::inode::{BLOCK_BYTES, Inode};
use super::namespace::{Entry, InodeNumber, Namespace};
use crate::file_system::SyncSite;

/// A fault for [`super::MemoryFileSystem::inject_fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum DiskFault {
    /// One durable byte is inverted.
    FlippedByte,
    /// Reads of one block fail with `ENODATA` until it is written.
    BadSector,
    /// One file is durably removed.
    DeletedFile,
    /// The next read fails with an error that is not a medium error.
    FailedRead,
    /// The next read returns the bytes at another offset or in another file.
    MisdirectedRead,
    /// The next write stops part-way and fails.
    FailedWrite,
    /// The next write succeeds without effect, so later reads return stale bytes.
    LostWrite,
    /// The next write succeeds, but at another offset or in another file.
    MisdirectedWrite,
    /// The next file sync fails and loses unsynced writes permanently, as Linux can.
    FailedSync,
}

#[derive(Clone)]
pub(super) struct Disk {
    pub namespace: Namespace,
    pub inodes: BTreeMap<InodeNumber, Inode>,
    /// Inodes without a name, which are freed once they are closed.
    unlinked_inodes: Vec<InodeNumber>,
    next_inode_number: InodeNumber,
    pub random: SmallRng,
    pub is_full: bool,
    /// Reads of the files with this path prefix fail with `EIO`.
    pub read_outage_prefix: Option<PathBuf>,
    /// Each applies to the next matching operation on a file with the path prefix.
    pub pending_faults: Vec<(DiskFault, PathBuf)>,
    pub remaining_operation_count: Option<u64>,
    pub reached_sync_sites: BTreeSet<SyncSite>,
    pub disabled_sync_site: Option<SyncSite>,
    pub read_bytes: u64,
    /// Runs after the next read of the file with this path.
    pub read_callback: Option<(PathBuf, Arc<dyn Fn() + Send + Sync>)>,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self {
            namespace: Namespace::default(),
            inodes: BTreeMap::new(),
            unlinked_inodes: Vec::new(),
            next_inode_number: 0,
            random: SmallRng::seed_from_u64(seed),
            is_full: false,
            read_outage_prefix: None,
            pending_faults: Vec::new(),
            remaining_operation_count: None,
            reached_sync_sites: BTreeSet::new(),
            disabled_sync_site: None,
            read_bytes: 0,
            read_callback: None,
        }
    }

    pub fn get_inode(&mut self, number: InodeNumber) -> &mut Inode {
        (self.inodes.get_mut(&number)).expect("a linked or open inode exists")
    }

    pub fn sync_directory(&mut self, path: &Path) {
        self.unlinked_inodes
            .extend(self.namespace.sync_changes(path));
        self.unlinked_inodes.retain(|number| {
            let is_open = self
                .inodes
                .get(number)
                .is_some_and(|inode| inode.handle_count > 0);
            if !is_open {
                self.inodes.remove(number);
            }
            is_open
        });
    }

    pub fn free_unused_inodes(&mut self) {
        let linked = self.namespace.list_linked_inodes();
        (self.inodes).retain(|number, inode| inode.handle_count > 0 || linked.contains(number));
    }

    pub fn inject_fault(&mut self, fault: DiskFault, prefix: &Path) -> Option<()> {
        match fault {
            DiskFault::FlippedByte => {
                let (number, offset) = self.draw_durable_byte(prefix)?;
                Arc::make_mut(&mut self.get_inode(number).durable_content)[offset] ^= 0xff;
            }
            DiskFault::BadSector => {
                let (number, offset) = self.draw_durable_byte(prefix)?;
                self.get_inode(number)
                    .bad_blocks
                    .insert(offset / BLOCK_BYTES);
            }
            DiskFault::DeletedFile => {
                let files = self.namespace.list_files(prefix);
                let (path, _) = files.choose(&mut self.random)?;
                self.namespace.move_file(path, None).ok()?;
                self.sync_directory(path.parent()?);
            }
            _ => self.pending_faults.push((fault, prefix.to_owned())),
        }
        Some(())
    }

    fn draw_durable_byte(&mut self, prefix: &Path) -> Option<(InodeNumber, usize)> {
        let files = self.namespace.list_files(prefix);
        let get_length = |file: &(_, InodeNumber)| self.inodes[&file.1].durable_content.len();
        let file = files.choose_weighted(&mut self.random, get_length).ok()?;
        Some((file.1, self.random.random_range(0..get_length(file))))
    }

    /// Consumes a pending `fault` that applies to `path`, and returns its path prefix.
    fn take_fault(&mut self, fault: DiskFault, path: &Path) -> Option<PathBuf> {
        let index = (self.pending_faults.iter())
            .position(|(pending, prefix)| *pending == fault && path.starts_with(prefix))?;
        Some(self.pending_faults.remove(index).1)
    }

    /// Returns the inode and the offset to which a pending `fault` redirects an operation.
    fn take_misdirection(&mut self, fault: DiskFault, path: &Path) -> Option<(InodeNumber, usize)> {
        let prefix = self.take_fault(fault, path)?;
        let (number, offset) = self.draw_durable_byte(&prefix)?;
        Some((number, offset - offset % BLOCK_BYTES))
    }

    /// Returns whether the fsync at `site` takes effect.
    pub fn record_sync(&mut self, site: SyncSite) -> bool {
        self.reached_sync_sites.insert(site);
        self.disabled_sync_site != Some(site)
    }

    pub fn create_file(&mut self, path: &Path) -> io::Result<InodeNumber> {
        if let Ok(number) = self.namespace.find_file(path) {
            self.get_inode(number).set_length(0);
            return Ok(number);
        }
        if self.is_full {
            return Err(Errno::NOSPC.into());
        }
        let number = self.next_inode_number;
        self.namespace.create_entry(path, Entry::File(number))?;
        self.inodes.insert(number, Inode::default());
        self.next_inode_number += 1;
        Ok(number)
    }

    pub fn read_at(
        &mut self,
        path: &Path,
        number: InodeNumber,
        offset: usize,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        if (self.read_outage_prefix.as_ref()).is_some_and(|prefix| path.starts_with(prefix)) {
            return Err(Errno::IO.into());
        }
        if self.take_fault(DiskFault::FailedRead, path).is_some() {
            return Err(Errno::TIMEDOUT.into());
        }
        let misdirection = self.take_misdirection(DiskFault::MisdirectedRead, path);
        let (number, offset) = misdirection.unwrap_or((number, offset));
        let bytes = self
            .get_inode(number)
            .read_at(offset, length)
            .ok_or(Errno::NODATA)?;
        self.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    pub fn write_at(
        &mut self,
        path: &Path,
        number: InodeNumber,
        offset: usize,
        bytes: &[u8],
    ) -> io::Result<()> {
        if self.is_full || self.take_fault(DiskFault::FailedWrite, path).is_some() {
            let written_bytes = self.random.random_range(0..=bytes.len());
            self.get_inode(number)
                .write_at(offset, bytes[..written_bytes].to_vec());
            return Err(if self.is_full {
                Errno::NOSPC
            } else {
                Errno::IO
            }
            .into());
        }
        let padding = &[0; BLOCK_BYTES][..bytes.len().wrapping_neg() % BLOCK_BYTES];
        let mut blocks = [bytes, padding].concat();
        let misdirection = self.take_misdirection(DiskFault::MisdirectedWrite, path);
        if misdirection.is_none() && self.take_fault(DiskFault::LostWrite, path).is_none() {
            self.get_inode(number).write_at(offset, blocks);
            return Ok(());
        }
        // The device is at fault, so the file system still updates the length of the intended file.
        let inode = self.get_inode(number);
        inode.set_length(inode.length.max(offset + blocks.len()));
        if let Some((number, offset)) = misdirection {
            let inode = self.get_inode(number);
            blocks.truncate(inode.length.saturating_sub(offset));
            inode.write_at(offset.min(inode.length), blocks);
        }
        Ok(())
    }

    pub fn sync_file(&mut self, path: &Path, number: InodeNumber) -> io::Result<()> {
        let is_failing = self.take_fault(DiskFault::FailedSync, path).is_some();
        let inode = self.inodes.get_mut(&number).expect("an open inode exists");
        if is_failing {
            inode.lose_unsynced_changes(&mut self.random);
            return Err(Errno::IO.into());
        }
        inode.sync_changes();
        Ok(())
    }
}
