//! The index opens the files of each format version (`docs/storage.md`).

use std::fs;
use std::path::Path;

use delmora_storage::{
    ColdStore, DiskFileSystem, DiskIndex, IndexOptions, MemoryFileSystem, OpenMode,
};

use crate::coverage::{count_uncovered_entries, start_index};
use crate::model::{Chain, Disks, build_tip, open_index};
use crate::recovery::load_missing_slots;
use crate::tarball::{export_sample, extract_sample};
use crate::upgrade::append_trailer;

const SLOT_COUNT: u64 = 400;

fn save_files(disk: &MemoryFileSystem, directory: &Path) {
    fs::create_dir(directory).unwrap();
    for name in disk.get_root().list_files().unwrap() {
        let file = disk.get_root().open_file(&name, OpenMode::Read).unwrap();
        fs::write(directory.join(name), file.read_all().unwrap()).unwrap();
    }
}

fn load_files(directory: &Path) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(0);
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        let (file, bytes) = (
            disk.get_root()
                .create_file(entry.file_name().to_str().unwrap()),
            fs::read(entry.path()),
        );
        file.unwrap().write_at(0, &bytes.unwrap()).unwrap();
    }
    disk
}

/// A repair would hide a change of the format.
fn assert_undamaged(index: &DiskIndex) {
    let statistics = index.get_statistics();
    assert_eq!(
        (statistics.lost_table_count, statistics.repaired_page_count),
        (0, 0)
    );
}

fn build_chain() -> Chain {
    let mut chain = Chain {
        last_permanent_slot: 10,
        ..Chain::default()
    };
    chain.push_mixed_slots(SLOT_COUNT);
    chain
}

fn check_sample(directory: &Path, version: u32) {
    let mut chain = build_chain();
    let disks = Disks {
        cold: Some(load_files(&directory.join("cold"))),
        ..Disks::new(2, false)
    };
    let index = disks.open_index();
    index.skip_to(build_tip(SLOT_COUNT));
    while load_missing_slots(&chain, &index, 50) {}
    chain.first_stored_slot = 200;
    if version < 5 {
        // The summary identifies no chain, so the history is rebuilt from the blocks.
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        assert!(chain.check_history(&index).unwrap() > 0);
        chain.first_stored_slot = 1;
    }
    chain.wait_until_complete(&index);
    assert_undamaged(&index);

    let cold_disk = load_files(&directory.join("cold"));
    let cold_store = ColdStore::from_memory(&cold_disk, 0);
    let local = DiskFileSystem::get_directory(&directory.join("index")).unwrap();
    let index = open_index(local, IndexOptions::SMALL, Some(cold_store)).unwrap();
    if version == 2 {
        assert_eq!(index.get_flushed_slot().0, 0);
        start_index(&chain, &index, 0);
        chain.wait_until_complete(&index);
    }
    assert!(index.get_flushed_slot().0 > SLOT_COUNT - 10);
    chain.first_stored_slot = 200;
    chain.catch_up(&index).unwrap();
    chain.check_complete(&index);
    // The first history step rewrites the summary, so an empty disk needs no old block.
    chain.run_steps(&index).unwrap();
    let disks = Disks {
        cold: Some(cold_disk.create_snapshot()),
        ..Disks::new(3, false)
    };
    let adopting_index = disks.open_index();
    start_index(&chain, &adopting_index, 0);
    chain.wait_until_complete(&adopting_index);
    assert_undamaged(&adopting_index);
    // The scrub compares the parity.
    (0..500).for_each(|_| chain.run_steps(&index).unwrap());
    chain.push_mixed_slots(20);
    chain.catch_up(&index).unwrap();
    chain.check_complete(&index);
    assert_undamaged(&index);
}

#[test]
fn version_2_sample_opens_and_grows() {
    let directory = tempfile::tempdir().unwrap();
    extract_sample("index-v2", directory.path());
    check_sample(directory.path(), 2);
}

#[test]
fn version_3_sample_opens_and_grows() {
    let directory = tempfile::tempdir().unwrap();
    extract_sample("index-v3", directory.path());
    check_sample(directory.path(), 3);
}

#[test]
fn version_4_sample_opens_and_grows() {
    let directory = tempfile::tempdir().unwrap();
    extract_sample("index-v4", directory.path());
    check_sample(directory.path(), 4);
}

#[test]
fn version_5_sample_opens_and_grows() {
    let directory = tempfile::tempdir().unwrap();
    extract_sample("index-v5", directory.path());
    check_sample(directory.path(), 5);
}

/// Release 0.3.1 restored this index from a backup, and adopted its own tables as lost.
#[test]
fn version_3_index_and_summary_with_lost_files_confirm_no_absence_until_the_rebuild() {
    let (directory, mut chain) = (tempfile::tempdir().unwrap(), build_chain());
    extract_sample("index-hole-v3", directory.path());
    let load_disks = || Disks {
        local: load_files(&directory.path().join("index")),
        cold: Some(load_files(&directory.path().join("cold"))),
        options: IndexOptions::SMALL,
    };
    // Without the rebuild, the sample gives wrong answers.
    let control_disks = load_disks();
    append_trailer(&control_disks.local, "v2-0.manifest", 2, &[4]);
    assert!(count_uncovered_entries(&chain, &control_disks.open_index()) > 0);

    for has_empty_disk in [false, true] {
        let mut disks = load_disks();
        if has_empty_disk {
            disks.local = MemoryFileSystem::new(2);
        }
        let index = disks.open_index();
        start_index(&chain, &index, 20);
        chain.first_stored_slot = 300;
        for _ in 0..10 {
            assert_eq!(count_uncovered_entries(&chain, &index), 0);
            chain.push_mixed_slots(2);
            chain.catch_up(&index).unwrap();
        }
        chain.first_stored_slot = 1;
        chain.wait_until_complete(&index);
        drop(index);
        // The next start needs no rebuild.
        let index = disks.open_index();
        start_index(&chain, &index, u64::MAX);
        chain.check_complete(&index);
    }
}

#[test]
fn new_sample_opens_and_grows() {
    let (directory, disks) = (tempfile::tempdir().unwrap(), Disks::new(1, true));
    disks.build_index(SLOT_COUNT);
    save_files(&disks.local, &directory.path().join("index"));
    save_files(&disks.cold.unwrap(), &directory.path().join("cold"));
    export_sample("index", directory.path());
    check_sample(directory.path(), 5);
}
