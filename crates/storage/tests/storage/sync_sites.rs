//! Every fsync in the source is necessary: without it, one of the crash tests fails.

use std::collections::BTreeSet;
use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use delmora_storage::{
    ColdStore, DataDirectory, DiskFileSystem, IndexOptions, MemoryFileSystem, OpenMode, SyncSite,
    open_index,
};
use delmora_types::{Hash, PublicKey, Slot};

use crate::archive::{
    run_interrupted_commit_and_state_sync, run_interrupted_commits, run_interrupted_restoration,
};
use crate::ledger_faults::run_ledger_crashes;
use crate::simulated::Machine;
use crate::wal::{
    run_wal_burst, run_wal_crashes, run_wal_damage, run_wal_kill, run_wal_torn_tails,
};

/// The real system calls, which have a test of their own below.
const UNSCANNED_FILES: [&str; 1] = ["file_system/disk.rs"];

/// Takes an empty disk and a seed, and panics if a promise is broken.
type CrashTest = fn(MemoryFileSystem, u64);

/// Each test with its number of seeds.
const CRASH_TESTS: [(CrashTest, u64); 12] = [
    (run_upload_crash, 20),
    (run_identity_crash, 20),
    (run_index_crash, 20),
    (run_wal_burst, 4),
    (run_wal_damage, 400),
    (run_wal_kill, 320),
    (run_wal_crashes, 300),
    (run_interrupted_commits, 640),
    (run_interrupted_commit_and_state_sync, 1_280),
    (run_wal_torn_tails, 2_000),
    (run_interrupted_restoration, 40),
    (run_ledger_crashes, 300),
];

fn run_identity_crash(disk: MemoryFileSystem, _: u64) {
    let open_directory =
        |key| DataDirectory::open_unlocked(disk.get_root(), &Hash([1; 32]), &PublicKey([key; 32]));
    open_directory(2).unwrap();
    disk.lose_power();
    open_directory(3).unwrap_err();
    open_directory(2).unwrap();
}

fn run_upload_crash(disk: MemoryFileSystem, seed: u64) {
    let local = MemoryFileSystem::new(seed).get_root();
    local.replace_file("file", &[7; 5000]).unwrap();
    let store = ColdStore::from_memory(&disk, 0);
    (store.upload_file("object", &local.open_file("file", OpenMode::Read).unwrap())).unwrap();
    disk.lose_power();
    assert!(store.read_range("object", 0, 6000).unwrap() == [7; 5000][..]);
}

/// The ledger replays a short chain into an empty index, which would hide the loss of the manifest.
fn run_index_crash(disk: MemoryFileSystem, _: u64) {
    let machine = Machine::new(disk, false);
    let read_flushed_slot = || {
        let (directory, genesis) = (machine.open_directory().unwrap(), &machine.chain.genesis);
        let index = open_index(&directory, genesis, IndexOptions::SMALL, None);
        index.unwrap().get_flushed_slot()
    };
    drop(machine.fill_ledger(20));
    let flushed_slot = read_flushed_slot();
    assert!(flushed_slot > Slot(0));
    machine.disk.lose_power();
    assert_eq!(read_flushed_slot(), flushed_slot);
}

/// Adds the file and line of each fsync below `path`, which is relative to the workspace.
fn collect_source_sites(path: &Path, sites: &mut BTreeSet<(String, u32)>) {
    let absolute_path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path);
    if absolute_path.is_dir() {
        for entry in absolute_path.read_dir().unwrap() {
            collect_source_sites(&path.join(entry.unwrap().file_name()), sites);
        }
    } else if !UNSCANNED_FILES.iter().any(|name| path.ends_with(name)) {
        for (number, line) in (1..).zip(fs::read_to_string(absolute_path).unwrap().lines()) {
            let calls = [
                ".sync_data(",
                ".sync_entries(",
                ".sync_all(",
                "::fsync(",
                "::fdatasync(",
            ];
            if calls.iter().any(|call| line.contains(call)) {
                sites.insert((path.display().to_string(), number));
            }
        }
    }
}

#[test]
fn crash_tests_pass_and_fail_without_any_one_fsync() {
    let mut runs = Vec::new();
    for (index, (run_test, seed_count)) in CRASH_TESTS.into_iter().enumerate() {
        for seed in 0..seed_count {
            let run_without = move |site: Option<SyncSite>| {
                catch_unwind(|| {
                    let disk = MemoryFileSystem::new(seed);
                    disk.disable_sync_site(site);
                    run_test(disk.clone(), seed);
                    disk.get_reached_sync_sites()
                })
            };
            let sites =
                run_without(None).unwrap_or_else(|_| panic!("test {index} fails with seed {seed}"));
            runs.push((run_without, sites));
        }
    }
    let reached_sites: BTreeSet<SyncSite> =
        runs.iter().flat_map(|(_, sites)| sites).copied().collect();
    let mut untested_sites = BTreeSet::new();
    collect_source_sites(Path::new("crates/storage/src"), &mut untested_sites);
    for site in reached_sites {
        if (runs.iter())
            .any(|(run_without, sites)| sites.contains(site) && run_without(Some(site)).is_err())
        {
            assert!(
                untested_sites.remove(&(site.file().to_owned(), site.line())),
                "the scan missed {site}"
            );
        }
    }
    assert!(
        untested_sites.is_empty(),
        "no test needs the fsyncs at {untested_sites:?}"
    );
}

/// The kernel refuses an fsync of a FIFO, so the error shows that the system call was made.
#[cfg(target_os = "linux")]
#[test]
fn real_file_system_makes_both_system_calls() {
    let temporary = tempfile::tempdir().unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, temporary.path().join("fifo"), 0o600.into()).unwrap();
    let directory = DiskFileSystem::get_directory(temporary.path()).unwrap();
    let file = directory.open_file("fifo", OpenMode::Write).unwrap();
    for result in [
        file.sync_data(),
        directory.get_subdirectory("fifo").sync_entries(),
    ] {
        assert!(result.unwrap_err().to_string().contains("Invalid argument"));
    }
}
