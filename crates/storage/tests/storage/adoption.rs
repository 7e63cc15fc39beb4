//! An adoption that overlaps the restoration of the same slots from peers.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_storage::{
    BackgroundTask, ColdStore, DataDirectory, Directory, FileHandle, FileSystem, IndexOptions,
    Ledger, LedgerOptions, MemoryFileSystem, OpenMode, ReadRequest, SyncSite,
};
use delmora_types::{FinalizedBlock, Slot};
use parking_lot::Mutex;

use crate::eviction::prepare_ledger;
use crate::simulated::{CHAIN, SLOTS_PER_SEGMENT, get_segment_path, list_block_gaps};

type Callback = Box<dyn FnOnce() + Send>;

/// Runs `callback` once, between the next attempt to open `path` and the return of its result.
struct CallbackFileSystem {
    disk: MemoryFileSystem,
    path: PathBuf,
    callback: Mutex<Option<Callback>>,
}

impl FileSystem for CallbackFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let result = self.disk.open_file(path, mode);
        let callback = self.callback.lock().take_if(|_| path == self.path);
        if let Some(callback) = callback {
            callback();
        }
        result
    }

    fn get_block_bytes(&self) -> usize {
        self.disk.get_block_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.disk.generate_salt()
    }

    fn get_oldest_operation_age(&self) -> Duration {
        self.disk.get_oldest_operation_age()
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn sync_directory(&self, path: &Path, site: SyncSite) -> io::Result<()> {
        self.disk.sync_directory(path, site)
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn FileHandle>> {
        self.disk.create_file(path)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn read_ranges(&self, requests: &[ReadRequest<'_, dyn FileHandle>]) -> Vec<io::Result<Bytes>> {
        self.disk.read_ranges(requests)
    }
}

/// Runs one adoption step for slots 1 to 40 on an empty disk with an unlimited local budget.
/// `restored_blocks` are written right after the first local read of slot 40 has found no file.
fn adopt_during_restoration(
    cold_disk: &MemoryFileSystem,
    restored_blocks: &'static [FinalizedBlock],
) -> Ledger {
    let file_system = Arc::new(CallbackFileSystem {
        disk: MemoryFileSystem::new(2),
        path: Path::new("/").join(get_segment_path(33)),
        callback: Mutex::default(),
    });
    let genesis = &CHAIN.genesis;
    let directory = DataDirectory::open_unlocked(
        Directory::new(file_system.clone(), Path::new("/")),
        &genesis.get_network_id(),
        &genesis.get_validators()[0].public_key,
    );
    let options = LedgerOptions {
        slots_per_segment: SLOTS_PER_SEGMENT,
        index: IndexOptions::SMALL,
        ..LedgerOptions::default()
    };
    let cold_store = Some(ColdStore::from_memory(cold_disk, u64::MAX));
    let mut ledger =
        Ledger::open_without_threads(&directory.unwrap(), genesis, options, cold_store).unwrap();
    CHAIN.install_state(&mut ledger, 41).unwrap();
    let reader = ledger.get_reader();
    let restore_blocks = move || reader.restore_blocks(restored_blocks).unwrap();
    *file_system.callback.lock() = Some(Box::new(restore_blocks));
    ledger.run_step(BackgroundTask::ArchiveAdopt).unwrap();
    let status = ledger.get_reader().get_status();
    assert_eq!(status.restored_slot_count, restored_blocks.len() as u64);
    ledger
}

#[test]
fn segments_within_the_budget_stay_local_after_a_concurrent_restoration() {
    for restored_blocks in [&CHAIN.blocks[37..40], &CHAIN.blocks[32..40]] {
        let (machine, cold_disk, _) = prepare_ledger(0);
        let mut ledger = adopt_during_restoration(&cold_disk, restored_blocks);
        machine.repair_ledger(&ledger);
        CHAIN.append_through(&mut ledger, 100).unwrap();
        machine.repair_ledger(&ledger);
        let mut names = cold_disk.get_root().list_files().unwrap();
        names.retain(|name| name.ends_with(".segment"));
        let last_cold_slot = ledger.get_reader().get_status().last_cold_slot;
        assert_eq!((last_cold_slot, names.len()), (Slot(0), 0));
    }
}

#[test]
fn slots_only_in_the_cold_store_are_readable_after_a_concurrent_restoration() {
    let (_, cold_disk, _) = prepare_ledger(80);
    for (first_index, expected_slot) in [(37, 40), (33, 40), (32, 32)] {
        let ledger = adopt_during_restoration(&cold_disk, &CHAIN.blocks[first_index..40]);
        let reader = ledger.get_reader();
        assert_eq!(reader.get_status().last_cold_slot, Slot(expected_slot));
        assert_eq!(list_block_gaps(&reader), []);
        CHAIN.check_reader(&reader);
    }
}
