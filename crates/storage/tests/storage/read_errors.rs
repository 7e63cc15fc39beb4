//! An outage of reads discards nothing, and a bad sector is repaired without losing its original.

use delmora_storage::{
    BackgroundTask, DiskFault, Ledger, MemoryFileSystem, StorageError, Wal, WalError, WalOptions,
};
use delmora_types::Slot;
use strum::VariantArray;

use crate::simulated::{
    CATALOG_PATHS, CHAIN, Machine, ModelChain, TABLE_BYTES, get_segment_path, list_block_gaps,
    read_file, run_tasks, scrub_ledger,
};

fn list_files(disk: &MemoryFileSystem, directory_name: &str, suffix: &str) -> Vec<String> {
    let directory = disk.get_root().get_subdirectory(directory_name);
    let names = directory.list_files().unwrap().into_iter();
    (names.filter(|name| name.ends_with(suffix)))
        .map(|name| format!("{directory_name}/{name}"))
        .collect()
}

fn read_files(disk: &MemoryFileSystem, directory_name: &str) -> Vec<Vec<u8>> {
    let paths = list_files(disk, directory_name, "");
    paths.iter().map(|path| read_file(disk, path)).collect()
}

fn run_failing_tasks(ledger: &Ledger) {
    for task in BackgroundTask::VARIANTS.repeat(40) {
        let _ = ledger.run_step(task);
    }
}

/// Requires every block and index entry after a restart, without peers.
#[track_caller]
fn check_nothing_is_lost(machine: &Machine, last_slot: u64) {
    let ledger = machine.open_ledger().unwrap();
    assert_eq!(ledger.get_reader().get_last_slot(), Slot(last_slot));
    assert_eq!(scrub_ledger(&ledger), []);
    assert_eq!(ledger.get_reader().list_gaps(), []);
    machine.chain.check_reader(&ledger.get_reader());
}

#[test]
fn commits_continue_during_an_outage_and_keep_the_slot_table() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    let mut ledger = machine.fill_ledger(12);
    machine.disk.set_read_outage(Some("archive"));
    CHAIN.append_through(&mut ledger, 14).unwrap();
    ledger.sync_archive().unwrap();
    machine.disk.set_read_outage(None);
    check_nothing_is_lost(&machine, 14);
}

#[test]
fn first_commit_after_a_start_waits_for_the_slot_table() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    machine.fill_ledger(12);
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.append_through(&mut ledger, 14).unwrap();
    machine.disk.set_read_outage(Some("archive"));
    let result = ledger.sync_archive();
    assert!(matches!(result, Err(StorageError::Unreadable { .. })));
    machine.disk.set_read_outage(None);
    ledger.sync_archive().unwrap();
    check_nothing_is_lost(&machine, 14);
}

#[test]
fn segment_with_bad_sectors_in_both_tables_is_kept_and_restored() {
    let (machine, path) = (
        Machine::new(MemoryFileSystem::new(1), false),
        get_segment_path(9),
    );
    machine.fill_ledger(12);
    let original = read_file(&machine.disk, &path);
    let mut ledger = machine.open_ledger().unwrap();
    for offset in [100, TABLE_BYTES + 100] {
        machine.disk.mark_bad_sector(&path, offset);
    }
    CHAIN.append_through(&mut ledger, 14).unwrap();
    ledger.sync_archive().unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [9..=12]);
    machine.repair_ledger(&ledger);
    let kept = read_file(&machine.disk, &format!("{path}.unreadable"));
    assert!(kept[2 * TABLE_BYTES..] == original[2 * TABLE_BYTES..] && kept[..96] == original[..96]);
}

#[test]
fn segment_with_a_persistent_error_is_reported_until_it_is_readable_or_moved_away() {
    for is_moved in [false, true] {
        let (machine, path) = (
            Machine::new(MemoryFileSystem::new(1), false),
            get_segment_path(9),
        );
        let mut ledger = machine.fill_ledger(400);
        let get_count = |ledger: &Ledger| ledger.get_reader().get_status().unreadable_segment_count;
        // Each fault fails one read with `ETIMEDOUT`.
        let run_failing_step = |ledger: &Ledger| {
            (0..8).for_each(|_| assert!(machine.disk.inject_fault(DiskFault::FailedRead, &path)));
            let result = ledger.run_step(BackgroundTask::LocalScrub);
            machine.disk.clear_pending_faults();
            result
        };
        assert!((0..200).any(|_| run_failing_step(&ledger).is_err()));
        // These steps include the skip of the segment, and restarts after it.
        for step in 1..=400 {
            if step % 110 == 0 {
                CHAIN.append_through(&mut ledger, 400 + step / 110).unwrap();
                ledger.sync_archive().unwrap();
                ledger = machine.open_ledger().unwrap();
            }
            _ = run_failing_step(&ledger);
            assert_eq!(get_count(&ledger), 1, "step {step}");
            assert_eq!(list_block_gaps(&ledger.get_reader()), []);
        }
        if is_moved {
            machine.disk.get_root().rename_file(&path, "moved").unwrap();
        }
        ledger.run_step(BackgroundTask::LocalScrub).unwrap();
        assert_eq!(get_count(&ledger), 0);
        let expected = Vec::from_iter(is_moved.then_some(9..=16));
        assert_eq!(list_block_gaps(&ledger.get_reader()), expected);
        machine.repair_ledger(&ledger);
    }
}

#[test]
fn start_during_an_outage_replaces_no_catalog_and_no_manifest() {
    for directory_name in ["archive", "index"] {
        let machine = Machine::new(MemoryFileSystem::new(1), false);
        machine.fill_ledger(40);
        let originals = read_files(&machine.disk, directory_name);
        machine.disk.set_read_outage(Some(directory_name));
        let error = machine.open_ledger().err();
        assert!(matches!(error, Some(StorageError::Unreadable { .. })));
        machine.disk.set_read_outage(None);
        assert!(read_files(&machine.disk, directory_name) == originals);
    }
}

#[test]
fn catalogs_with_bad_sectors_are_kept_each_time_and_the_segments_are_adopted() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    machine.fill_ledger(30);
    for (slot, suffix) in [(31, ".unreadable"), (32, ".unreadable-2")] {
        (CATALOG_PATHS.iter()).for_each(|path| machine.disk.mark_bad_sector(path, 20));
        CHAIN
            .install_state(&mut machine.open_ledger().unwrap(), slot)
            .unwrap();
        check_nothing_is_lost(&machine, slot);
        assert_eq!(list_files(&machine.disk, "archive", suffix).len(), 2);
    }
}

#[test]
fn staged_batch_is_lost_only_in_a_bad_sector() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    let ledger = machine.fill_ledger(12);
    let (mut stager, batch) = (
        ledger.create_stager(),
        &CHAIN.get_block(13).block.get_batches()[0],
    );
    let end_offset = read_file(&machine.disk, &get_segment_path(9)).len();
    let staged = stager.stage_batches(&[batch], Slot(13)).unwrap()[0];
    machine.disk.set_read_outage(Some("archive"));
    stager.read_batch(&staged).unwrap_err();
    machine.disk.set_read_outage(None);
    assert!(stager.read_batch(&staged).unwrap().is_some());
    machine
        .disk
        .mark_bad_sector(&get_segment_path(9), end_offset);
    assert!(stager.read_batch(&staged).unwrap().is_none());
}

/// Returns the number of records and whether the log is damaged.
fn open_wal(disk: &MemoryFileSystem) -> Result<(Wal, usize, bool), WalError> {
    let options = WalOptions {
        segment_bytes: 200,
        ..WalOptions::default()
    };
    let (directory, mut record_count) = (disk.get_root().create_subdirectory("wal")?, 0);
    let (wal, recovery) = Wal::open(directory, options, |_, _| record_count += 1)?;
    Ok((wal, record_count, recovery.is_damaged))
}

fn write_wal() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(1);
    let (mut wal, ..) = open_wal(&disk).unwrap();
    for _ in 0..6 {
        wal.append(1, &[7; 50]).and_then(|()| wal.sync()).unwrap();
    }
    disk
}

#[test]
fn outage_truncates_no_wal_file_and_is_no_damage() {
    let disk = write_wal();
    disk.set_read_outage(Some("wal"));
    assert!(open_wal(&disk).is_err());
    disk.set_read_outage(None);
    assert!(matches!(open_wal(&disk), Ok((_, 6, false))));
}

#[test]
fn bad_sector_keeps_every_wal_file() {
    let disk = write_wal();
    let (paths, mut expected) = (list_files(&disk, "wal", ""), read_files(&disk, "wal"));
    disk.mark_bad_sector(&paths[2], 128);
    expected[2][128..144].fill(0);
    for _ in 0..2 {
        assert!(matches!(open_wal(&disk), Ok((_, 5, true))));
    }
    for (path, expected) in paths.iter().zip(expected) {
        assert!(read_file(&disk, &format!("{path}.unreadable")) == expected);
    }
    assert_eq!(list_files(&disk, "wal", ".unreadable-2"), [""; 0]);
}

/// Returns a machine whose segments, history and statements await their upload.
fn prepare_uploads() -> (Machine, Ledger) {
    let mut machine = Machine::new(MemoryFileSystem::new(1), true);
    machine.chain = Box::leak(Box::new(ModelChain::generate_version_3(1, 200, 2_000, 0)));
    let mut ledger = machine.fill_ledger(100);
    machine.chain.append_through(&mut ledger, 200).unwrap();
    for task in [
        BackgroundTask::ArchiveSync,
        BackgroundTask::StatementWrite,
        BackgroundTask::IndexMaintain,
    ] {
        while ledger.run_step(task).unwrap() {}
    }
    assert_ne!(list_files(&machine.disk, "index", ".history"), [""; 0]);
    (machine, ledger)
}

#[test]
fn outage_uploads_no_zeros_and_discards_no_table() {
    for prefix in ["index", "statements", "archive", ""] {
        let (machine, ledger) = prepare_uploads();
        machine.disk.set_read_outage(Some(prefix));
        run_failing_tasks(&ledger);
        machine.disk.set_read_outage(None);
        let cold_disk = machine.cold_disk.as_ref().unwrap();
        for path in list_files(cold_disk, "", "") {
            assert!(
                read_file(cold_disk, &path).iter().any(|byte| *byte != 0),
                "{path}"
            );
        }
        assert_eq!(scrub_ledger(&ledger), []);
        let statistics = ledger.get_reader().get_index_statistics();
        assert_eq!(statistics.lost_table_count, 0, "{prefix}");
    }
}

#[test]
fn history_file_with_a_bad_sector_is_uploaded_and_repaired() {
    let (machine, ledger) = prepare_uploads();
    let path = list_files(&machine.disk, "index", ".history").remove(0);
    let original = read_file(&machine.disk, &path);
    machine.disk.mark_bad_sector(&path, 0);
    let cold_disk = machine.cold_disk.as_ref().unwrap();
    assert!((0..2_000).any(|_| {
        ledger.run_step(BackgroundTask::IndexHistory).unwrap();
        read_file(cold_disk, &path["index/".len()..]) == original
    }));
}

#[test]
fn outage_of_cold_reads_discards_no_history_and_keeps_the_summary() {
    let (mut machine, ledger) = prepare_uploads();
    run_tasks(&ledger, 2);
    let cold_disk = machine.cold_disk.clone().unwrap();
    let summary = read_file(&cold_disk, "v2-history.summary");
    cold_disk.set_read_outage(Some(""));
    run_failing_tasks(&ledger);
    assert_eq!(
        ledger.get_reader().get_index_statistics().lost_table_count,
        0
    );

    // An index that took the summary for empty would replace it by its own short history.
    cold_disk.set_read_outage(Some("v2-history.summary"));
    machine.disk = MemoryFileSystem::new(2);
    let mut ledger = machine.open_ledger().unwrap();
    machine.chain.append_through(&mut ledger, 60).unwrap();
    run_failing_tasks(&ledger);
    cold_disk.set_read_outage(None);
    assert!(read_file(&cold_disk, "v2-history.summary") == summary);
}
