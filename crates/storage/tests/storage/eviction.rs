//! The archive with a simulated cold store: bounded local files, repair of objects, and adoption.

use std::sync::{Arc, OnceLock};

use std::sync::LazyLock;

use delmora_storage::{
    BackgroundTask, ColdStore, DiskFault, IndexOptions, Ledger, LedgerOptions, MemoryFileSystem,
    StorageError,
};
use delmora_types::{FinalizedBlock, MemberId, Parameters, Slot};
use strum::VariantArray;

use crate::fixture::assert_corrupt;
use crate::full_disk::run_in_child_process;
use crate::simulated::{
    CATALOG_PATHS, CHAIN, Machine, ModelChain, OTHER_CHAIN, SLOTS_PER_SEGMENT, TABLE_BYTES,
    get_object_name, get_segment_path, invert_byte, list_block_gaps, read_file, run_tasks,
    scrub_ledger, write_file,
};

pub fn prepare_ledger(last_slot: u64) -> (Machine, MemoryFileSystem, Ledger) {
    let machine = Machine::new(MemoryFileSystem::new(1), true);
    let (cold_disk, ledger) = (
        machine.cold_disk.clone().unwrap(),
        machine.fill_ledger(last_slot),
    );
    (machine, cold_disk, ledger)
}

fn count_local_segments(machine: &Machine) -> usize {
    let names = machine
        .disk
        .get_root()
        .get_subdirectory("archive")
        .list_files()
        .unwrap();
    names
        .iter()
        .filter(|name| name.ends_with(".segment"))
        .count()
}

#[test]
fn local_archive_does_not_grow_with_the_chain() {
    let machine = Machine::new(MemoryFileSystem::new(1), true);
    // A flush commits the archive, which pads a segment. These flushes are at fixed slots.
    let options = IndexOptions {
        flush_entry_count: 1_000,
        ..IndexOptions::SMALL
    };
    let fill_ledger = |last_slot| {
        let mut ledger = machine.open_ledger_with(options).unwrap();
        CHAIN.append_through(&mut ledger, last_slot).unwrap();
        run_tasks(&ledger, 2);
        ledger.get_reader()
    };
    fill_ledger(200);
    let young_bytes = machine.disk.get_stored_bytes("archive");
    let reader = fill_ledger(1_000);
    assert_eq!(
        (
            count_local_segments(&machine),
            machine.disk.get_stored_bytes("archive")
        ),
        (2, young_bytes)
    );
    assert!(!reader.is_slot_local(Slot(984)) && reader.is_slot_local(Slot(985)));
    CHAIN.check_reader(&machine.open_ledger().unwrap().get_reader());
}

#[test]
fn segments_that_the_index_has_not_flushed_stay_local() {
    let machine = Machine::new(MemoryFileSystem::new(1), true);
    let options = IndexOptions {
        flush_entry_count: 1_000,
        flush_slot_count: 100,
        ..IndexOptions::SMALL
    };
    let mut ledger = machine.open_ledger_with(options).unwrap();
    CHAIN.append_through(&mut ledger, 80).unwrap();
    run_tasks(&ledger, 2);
    assert_eq!(count_local_segments(&machine), 10);

    CHAIN.append_through(&mut ledger, 104).unwrap();
    run_tasks(&ledger, 2);
    assert_eq!(count_local_segments(&machine), 2);
    CHAIN.check_reader(&ledger.get_reader());
}

#[test]
fn scrub_finds_each_kind_of_damage_and_the_object_is_rewritten() {
    let other = Machine {
        chain: &OTHER_CHAIN,
        ..Machine::new(MemoryFileSystem::new(1), true)
    };
    other.fill_ledger(40);
    let name = &get_object_name(9);
    let check_damage = |expected: &[_], damage_disk: &dyn Fn(&MemoryFileSystem)| {
        let (machine, cold_disk, ledger) = prepare_ledger(40);
        damage_disk(&cold_disk);
        assert_eq!(scrub_ledger(&ledger), expected);
        for slot in expected.iter().cloned().flatten() {
            assert_corrupt(ledger.get_reader().read_block(Slot(slot)), slot);
        }
        machine.repair_ledger(&ledger);
        assert_eq!(count_local_segments(&machine), 2);
        let object = read_file(&cold_disk, name);
        assert!(object[..TABLE_BYTES] == object[TABLE_BYTES..2 * TABLE_BYTES]);
    };
    check_damage(&[9..=9], &|disk| {
        invert_byte(disk, name, 2 * TABLE_BYTES + 100)
    });
    check_damage(&[], &|disk| invert_byte(disk, name, 100));
    check_damage(&[9..=16], &|disk| {
        assert!(disk.inject_fault(DiskFault::DeletedFile, name))
    });
    check_damage(&[9..=16], &|disk| {
        write_file(disk, name, &read_file(disk, &get_object_name(1)))
    });
    check_damage(&[9..=16], &|disk| {
        write_file(
            disk,
            name,
            &read_file(other.cold_disk.as_ref().unwrap(), name),
        )
    });
}

#[test]
fn damaged_local_segment_is_uploaded_only_after_its_repair() {
    let (machine, cold_disk, mut ledger) = prepare_ledger(8);
    invert_byte(&machine.disk, &get_segment_path(1), 2 * TABLE_BYTES + 100);
    CHAIN.append_through(&mut ledger, 80).unwrap();
    run_tasks(&ledger, 2);
    assert_eq!(
        (
            cold_disk.get_stored_bytes(&get_object_name(1)),
            count_local_segments(&machine)
        ),
        (0, 3)
    );
    machine.repair_ledger(&ledger);
    assert_eq!(count_local_segments(&machine), 2);
}

#[test]
fn upload_that_the_store_loses_keeps_the_local_segment() {
    let (machine, cold_disk, mut ledger) = prepare_ledger(8);
    CHAIN.append_through(&mut ledger, 80).unwrap();
    ledger.sync_archive().unwrap();
    cold_disk.inject_fault(DiskFault::LostWrite, "");
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
    assert_eq!(count_local_segments(&machine), 10);
    assert!(
        ledger
            .get_reader()
            .get_status()
            .cold_store
            .unwrap()
            .error
            .unwrap()
            .contains("differs")
    );
    assert_eq!(scrub_ledger(&ledger), []);
}

#[test]
fn full_disk_is_freed_and_a_crash_then_loses_nothing() {
    let (machine, _, mut ledger) = prepare_ledger(8);
    CHAIN.append_through(&mut ledger, 80).unwrap();
    ledger.sync_archive().unwrap();
    machine.disk.set_full(true);
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
    assert_eq!(count_local_segments(&machine), 9);
    machine.disk.set_full(false);
    let ledger = machine.open_ledger().unwrap();
    assert_eq!(scrub_ledger(&ledger), []);
    CHAIN.check_reader(&ledger.get_reader());
}

#[test]
fn outage_is_reported_is_no_damage_and_delays_no_local_repair() {
    let (machine, cold_disk, _) = prepare_ledger(40);
    cold_disk.fail_after_operations(Some(0));
    let ledger = machine.open_ledger().unwrap();
    let reader = ledger.get_reader();
    assert!(matches!(
        reader.read_block(Slot(1)),
        Err(StorageError::ColdStore { .. })
    ));
    invert_byte(&machine.disk, &get_segment_path(25), 2 * TABLE_BYTES + 100);
    BackgroundTask::VARIANTS
        .iter()
        .for_each(|task| drop(ledger.run_step(*task)));
    assert_eq!(list_block_gaps(&reader), [25..=25]);
    CHAIN.serve_gaps(&reader).unwrap();
    reader.read_block(Slot(25)).unwrap();
    assert!(reader.get_status().cold_store.unwrap().error.is_some());

    cold_disk.fail_after_operations(None);
    assert_eq!(scrub_ledger(&ledger), []);
    assert_eq!(reader.get_status().cold_store.unwrap().error, None);
}

#[test]
fn restoration_of_old_blocks_waits_for_their_eviction() {
    let (machine, _, mut ledger) = prepare_ledger(0);
    CHAIN.install_state(&mut ledger, 400).unwrap();
    (0..200).for_each(|_| CHAIN.serve_gaps(&ledger.get_reader()).unwrap());
    assert!((3..8).contains(&count_local_segments(&machine)));
    machine.repair_ledger(&ledger);
    assert_eq!(
        (
            ledger.get_reader().get_status().missing_slot_count,
            count_local_segments(&machine)
        ),
        (0, 2)
    );
}

#[test]
fn restoration_within_the_local_budget_does_not_wait_for_the_cold_store() {
    let machine = Machine::new(MemoryFileSystem::new(1), true);
    let cold_disk = machine.cold_disk.as_ref().unwrap();
    let options = LedgerOptions {
        slots_per_segment: SLOTS_PER_SEGMENT,
        max_unevicted_bytes: 50_000,
        ..LedgerOptions::default()
    };
    let (directory, store) = (
        machine.open_directory(),
        ColdStore::from_memory(cold_disk, 1 << 30),
    );
    let mut ledger =
        Ledger::open_without_threads(&directory.unwrap(), &CHAIN.genesis, options, Some(store))
            .unwrap();
    cold_disk.fail_after_operations(Some(0));
    CHAIN.install_state(&mut ledger, 400).unwrap();
    for _ in 0..200 {
        CHAIN.serve_gaps(&ledger.get_reader()).unwrap();
        ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
    }
    assert_eq!(ledger.get_reader().get_status().missing_slot_count, 0);
}

#[test]
fn scrub_reads_more_than_the_chain_grows() {
    let (_machine, _, mut ledger) = prepare_ledger(400);
    let reader = ledger.get_reader();
    let count_verified_slots = || reader.get_status().cold_scrub.verified_slot_count;
    let initial_count = count_verified_slots();
    // The default rate covers 8 cold slots in a step.
    for step in 1..=10 {
        CHAIN.append_through(&mut ledger, 400 + 16 * step).unwrap();
        ledger.sync_archive().unwrap();
        ledger.run_step(BackgroundTask::ColdScrub).unwrap();
    }
    assert!(count_verified_slots() - initial_count > 160);
}

#[test]
fn empty_disk_adopts_its_cold_store() {
    let (mut machine, cold_disk, _) = prepare_ledger(800);
    let object = read_file(&cold_disk, &get_object_name(401));
    cold_disk.inject_fault(DiskFault::DeletedFile, &get_object_name(81));
    machine.disk = MemoryFileSystem::new(2);
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 810).unwrap();
    machine.repair_ledger(&ledger);
    // Peers supply the 25 slots that were never uploaded and the lost segment, three at a time.
    let status = ledger.get_reader().get_status();
    assert_eq!(
        (status.restored_slot_count, status.adopted_slot_count),
        (27 + 9, 809 - 36)
    );
    assert!(read_file(&cold_disk, &get_object_name(401)) == object);
    assert_eq!(count_local_segments(&machine), 2);
}

#[test]
fn partial_segment_of_an_old_disk_does_not_replace_its_object() {
    let (mut machine, cold_disk, _) = prepare_ledger(80);
    let object = read_file(&cold_disk, &get_object_name(1));
    machine.disk = MemoryFileSystem::new(2);
    let mut ledger = machine.fill_ledger(3);
    CHAIN.install_state(&mut ledger, 90).unwrap();
    machine.repair_ledger(&ledger);
    assert!(read_file(&cold_disk, &get_object_name(1)) == object);
    assert_eq!(count_local_segments(&machine), 2);
}

/// Replaces the disk, and lets peers restore segment 0 before the first adoption step.
fn restore_first_segment_from_peers(machine: &mut Machine) {
    machine.disk = MemoryFileSystem::new(2);
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 9).unwrap();
    (0..3).for_each(|_| CHAIN.serve_gaps(&ledger.get_reader()).unwrap());
    assert_eq!(ledger.get_reader().get_status().restored_slot_count, 8);
    CHAIN.append_through(&mut ledger, 80).unwrap();
    machine.repair_ledger(&ledger);
    assert_eq!(count_local_segments(machine), 2);
}

#[test]
fn segment_from_peers_does_not_replace_an_intact_object() {
    let (mut machine, cold_disk, _) = prepare_ledger(40);
    let object = read_file(&cold_disk, &get_object_name(1));
    restore_first_segment_from_peers(&mut machine);
    assert!(read_file(&cold_disk, &get_object_name(1)) == object);
}

static FORK: LazyLock<ModelChain> = LazyLock::new(|| {
    ModelChain::generate_fork(1, 40, Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS, 1)
});

#[test]
fn object_of_another_chain_with_the_same_genesis_is_kept_until_it_is_moved_away() {
    let (machine, ledger) = prepare_conflicting_object();
    let (cold_disk, name) = (machine.cold_disk.clone().unwrap(), &get_object_name(1));
    let object = read_file(&cold_disk, name);
    let reader = ledger.get_reader();
    let get_error = || reader.get_status().cold_store.unwrap().error;
    // Neither an object that cannot be read nor one of another chain is replaced.
    for outage_prefix in [Some(name.as_str()), None] {
        cold_disk.set_read_outage(outage_prefix);
        ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
        assert_eq!(count_local_segments(&machine), 3);
        assert!(get_error().is_some());
    }
    assert!(read_file(&cold_disk, name) == object);
    assert!(get_error().unwrap().contains("another chain"));

    cold_disk.get_root().rename_file(name, "fork").unwrap();
    machine.repair_ledger(&ledger);
    assert_eq!((count_local_segments(&machine), get_error()), (2, None));
}

/// Returns a ledger of 10 local segments, whose cold store has an object of [`FORK`] for the first.
fn prepare_conflicting_object() -> (Machine, Ledger) {
    let mut machine = Machine::new(MemoryFileSystem::new(1), true);
    machine.chain = &FORK;
    machine.fill_ledger(24);
    (machine.chain, machine.disk) = (&CHAIN, MemoryFileSystem::new(2));
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.append_through(&mut ledger, 80).unwrap();
    ledger.sync_archive().unwrap();
    while ledger.run_step(BackgroundTask::IndexMaintain).unwrap() {}
    (machine, ledger)
}

fn require_eviction_of_later_segments(machine: &Machine, ledger: &Ledger) {
    (0..10).for_each(|_| _ = ledger.run_step(BackgroundTask::ArchiveEvict));
    assert_eq!(
        count_local_segments(machine),
        3,
        "later segments stay local"
    );
}

#[test]
fn object_of_another_chain_does_not_block_the_eviction_of_later_segments() {
    let (machine, ledger) = prepare_conflicting_object();
    require_eviction_of_later_segments(&machine, &ledger);
}

#[test]
fn unreadable_object_does_not_block_the_eviction_of_later_segments() {
    let (machine, ledger) = prepare_conflicting_object();
    let cold_disk = machine.cold_disk.as_ref().unwrap();
    cold_disk.set_read_outage(Some(&get_object_name(1)));
    require_eviction_of_later_segments(&machine, &ledger);
}

#[test]
fn object_of_another_chain_does_not_block_the_eviction_of_statement_files() {
    let (machine, ledger) = prepare_conflicting_object();
    let directory = machine.disk.get_root().get_subdirectory("statements");
    ledger.run_step(BackgroundTask::StatementWrite).unwrap();
    while ledger.run_step(BackgroundTask::StatementRepair).unwrap() {}
    assert!(directory.list_files().unwrap().len() > 2);
    require_eviction_of_later_segments(&machine, &ledger);
    assert_eq!(directory.list_files().unwrap().len(), 2);
}

#[test]
fn object_of_another_chain_is_no_failure_of_the_store_and_hides_no_local_damage() {
    let (machine, ledger) = prepare_conflicting_object();
    let reader = ledger.get_reader();
    let is_failing_after_eviction = || {
        ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
        reader.get_status().cold_store.unwrap().is_failing()
    };
    assert!(!is_failing_after_eviction());
    let cold_disk = machine.cold_disk.as_ref().unwrap();
    cold_disk.set_read_outage(Some(&get_object_name(1)));
    assert!(is_failing_after_eviction());
    cold_disk.set_read_outage(None);
    assert!(!is_failing_after_eviction());

    invert_byte(&machine.disk, &get_segment_path(1), 2 * TABLE_BYTES + 100);
    (0..400).for_each(|_| _ = ledger.run_step(BackgroundTask::ColdScrub));
    assert_eq!(list_block_gaps(&reader), [1..=1]);
}

/// A read through `last_cold_slot` falls back to the object, which must not match a skipped segment.
#[test]
fn lost_local_segment_is_not_read_from_an_object_of_another_chain() {
    let (machine, ledger) = prepare_conflicting_object();
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
    assert!((machine.disk).inject_fault(DiskFault::DeletedFile, &get_segment_path(1)));
    assert_corrupt(ledger.get_reader().read_block(Slot(8)), 8);
    assert_corrupt(
        machine
            .open_ledger()
            .unwrap()
            .get_reader()
            .read_block(Slot(1)),
        1,
    );
}

/// Returns a machine of [`CHAIN`] with an empty disk, and the cold store of [`FORK`]'s first 40 slots.
fn prepare_cold_store_of_fork() -> Machine {
    let mut machine = Machine::new(MemoryFileSystem::new(1), true);
    machine.chain = &FORK;
    machine.fill_ledger(40);
    (machine.chain, machine.disk) = (&CHAIN, MemoryFileSystem::new(2));
    machine
}

#[test]
fn each_object_of_a_fork_is_logged_once() {
    run_in_child_process(|| {
        let log_file = tempfile::NamedTempFile::new().unwrap();
        let writer = log_file.reopen().unwrap();
        tracing_subscriber::fmt().with_writer(writer).init();
        let mut ledger = prepare_cold_store_of_fork().open_ledger().unwrap();
        CHAIN.append_through(&mut ledger, 80).unwrap();
        ledger.sync_archive().unwrap();
        while ledger.run_step(BackgroundTask::IndexMaintain).unwrap() {}
        (0..3).for_each(|_| _ = ledger.run_step(BackgroundTask::ArchiveEvict));
        let log = std::fs::read_to_string(log_file.path()).unwrap();
        let counts = [1, 9, 17].map(|slot| {
            let message = format!("object {} holds blocks of another", get_object_name(slot));
            log.matches(&message).count()
        });
        assert_eq!(counts, [1; 3]);
    });
}

/// Returns a ledger whose slots 1 to 40 are a gap below `last_cold_slot`.
fn skip_slots_of_fork(machine: &Machine) -> Ledger {
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 41).unwrap();
    let reader = ledger.get_reader();
    let list_updates =
        |block: &FinalizedBlock| block.list_index_updates(CHAIN.genesis.get_parameters());
    let updates = Vec::from_iter(CHAIN.blocks[..41].iter().flat_map(list_updates));
    reader
        .load_key_lists(Slot(1)..=Slot(41), 0, &updates)
        .unwrap();
    (reader.restore_permanent_records(41, &CHAIN.list_records(1..=41))).unwrap();
    reader.load_logged_entries().unwrap();
    CHAIN.append_through(&mut ledger, 100).unwrap();
    run_tasks(&ledger, 2);
    assert!(!reader.is_slot_local(Slot(1)));
    ledger
}

#[test]
fn restored_segment_is_not_read_from_an_object_of_a_fork() {
    let machine = prepare_cold_store_of_fork();
    let reader = skip_slots_of_fork(&machine).get_reader();
    reader.restore_blocks(&CHAIN.blocks[..40]).unwrap();
    assert!((machine.disk).inject_fault(DiskFault::DeletedFile, &get_segment_path(9)));
    assert_corrupt(reader.read_block(Slot(10)), 10);
}

#[test]
fn statement_file_of_a_fork_is_not_served_and_is_rebuilt() {
    let ledger = skip_slots_of_fork(&prepare_cold_store_of_fork());
    let reader = ledger.get_reader();
    for is_restored in [false, true] {
        if is_restored {
            reader.restore_blocks(&CHAIN.blocks[..40]).unwrap();
        }
        let results = [
            reader.read_period_state(Slot(16)).map(drop),
            reader.read_statement_head(MemberId(0), Slot(16)).map(drop),
            (reader.read_statement_page(MemberId(0), Slot(9), Slot(16))).map(drop),
        ];
        for result in results {
            assert!(matches!(
                result,
                Err(StorageError::StatementsUnavailable { .. })
            ));
        }
    }
    for _ in 0..10 {
        while ledger.run_step(BackgroundTask::StatementRepair).unwrap() {}
    }
    for slot in [8, 16, 24, 32, 40] {
        assert!(*reader.read_period_state(Slot(slot)).unwrap() == CHAIN.states[slot as usize - 1]);
    }
}

#[test]
fn object_that_a_fork_has_replaced_is_not_read() {
    let (name, fork_disk) = (&get_object_name(9), prepare_cold_store_of_fork().cold_disk);
    for is_evicted_by_earlier_release in [false, true] {
        let (machine, cold_disk, _) = prepare_ledger(40);
        write_file(
            &cold_disk,
            name,
            &read_file(fork_disk.as_ref().unwrap(), name),
        );
        let ledger = machine.open_ledger().unwrap();
        if is_evicted_by_earlier_release {
            assert!((machine.disk).inject_fault(DiskFault::DeletedFile, "segment-hashes/"));
            ledger.run_step(BackgroundTask::ColdScrub).unwrap();
        }
        assert_corrupt(ledger.get_reader().read_block(Slot(10)), 10);
    }
}

#[test]
fn local_records_of_a_fork_are_not_adopted_with_their_segment() {
    // The file of slots 9 to 16 is of the fork, and its catalog is lost.
    let mut machine = Machine::new(MemoryFileSystem::new(1), false);
    machine.chain = &FORK;
    machine.fill_ledger(16);
    for path in CATALOG_PATHS {
        machine.disk.get_root().remove_file(path).unwrap();
    }
    machine.chain = &CHAIN;
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 17).unwrap();
    // The process ends before a commit records this restoration.
    ledger
        .get_reader()
        .restore_blocks(&CHAIN.blocks[14..16])
        .unwrap();
    let ledger = machine.open_ledger().unwrap();
    ledger.run_step(BackgroundTask::ArchiveAdopt).unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [1..=14]);
    machine.repair_ledger(&ledger);
}

#[test]
fn gap_does_not_close_on_a_slot_of_another_chain() {
    for is_adopted in [false, true] {
        let (mut machine, ..) = prepare_ledger(if is_adopted { 40 } else { 0 });
        (machine.chain, machine.disk) = (&FORK, MemoryFileSystem::new(2));
        let mut ledger = machine.fill_ledger(8);
        CHAIN.install_state(&mut ledger, 17).unwrap();
        // A restart finds the conflict again.
        for _ in 0..2 {
            let reader = ledger.get_reader();
            let result = match is_adopted {
                true => ledger.run_step(BackgroundTask::ArchiveAdopt).map(drop),
                false => reader.restore_blocks(&CHAIN.blocks[8..16]),
            };
            assert!(matches!(
                result,
                Err(StorageError::Diverged { slot: Slot(8) })
            ));
            assert_eq!(reader.get_status().conflicting_slot, Some(Slot(8)));
            assert_eq!(list_block_gaps(&reader), [9..=16]);
            ledger = machine.open_ledger().unwrap();
        }
    }
}

#[test]
fn interrupted_upload_is_repeated_although_its_object_is_readable() {
    for operation_count in 0.. {
        let (_, cold_disk, mut ledger) = prepare_ledger(8);
        CHAIN.append_through(&mut ledger, 24).unwrap();
        ledger.sync_archive().unwrap();
        while ledger.run_step(BackgroundTask::IndexMaintain).unwrap() {}
        cold_disk.fail_after_operations(Some(operation_count));
        let _ = ledger.run_step(BackgroundTask::ArchiveEvict);
        let reader = ledger.get_reader();
        if !reader.is_slot_local(Slot(1)) {
            break;
        }
        cold_disk.fail_after_operations(None);
        ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
        let object_bytes = read_file(&cold_disk, &get_object_name(1)).len() as u64;
        assert!(reader.get_status().cold_store.unwrap().uploaded_bytes >= object_bytes);
    }
}

#[test]
fn bad_sector_in_an_object_is_repaired_and_an_unreadable_object_stops_no_scrub() {
    let (machine, cold_disk, ledger) = prepare_ledger(48);
    let reader = ledger.get_reader();
    let run_scrub =
        |step_count| (0..step_count).for_each(|_| _ = ledger.run_step(BackgroundTask::ColdScrub));
    cold_disk.set_read_outage(Some(&get_object_name(17)));
    // The next pass reaches that object.
    run_scrub(100);
    cold_disk.mark_bad_sector(&get_object_name(1), 2 * TABLE_BYTES + 100);
    run_scrub(400);
    // During an outage the simulated disk confirms no bad sector, so the readable ends of the object do.
    assert_eq!(list_block_gaps(&reader), [1..=1]);
    cold_disk.set_read_outage(None);
    machine.repair_ledger(&ledger);
    assert_eq!(count_local_segments(&machine), 2);
}

/// KB566. The two tables differ when the scrub reads them, as between the two writes of a commit. A
/// needless repair could recreate the segment after its eviction.
#[test]
fn scrub_does_not_repair_a_segment_whose_last_commit_overlaps_its_read() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    let (disk, path) = (machine.disk.clone(), get_segment_path(1));
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN
        .append_through(&mut ledger, SLOTS_PER_SEGMENT - 1)
        .unwrap();
    ledger.sync_archive().unwrap();
    CHAIN
        .append_through(&mut ledger, SLOTS_PER_SEGMENT)
        .unwrap();
    let mut tables = read_file(&disk, &path)[..TABLE_BYTES].to_vec();
    tables[20] ^= 1;
    let file = disk
        .get_root()
        .open_file(&path, delmora_storage::OpenMode::Write)
        .unwrap();
    file.write_at(0, &tables).unwrap();

    let (ledger, committed) = (Arc::new(ledger), Arc::new(OnceLock::new()));
    let captured = (ledger.clone(), committed.clone(), path.clone());
    machine.disk.interrupt_next_read(&path, move || {
        let (ledger, committed, path) = &captured;
        ledger.run_step(BackgroundTask::ArchiveSync).unwrap();
        committed.set(read_file(&disk, path)).unwrap();
    });
    ledger.run_step(BackgroundTask::LocalScrub).unwrap();
    assert_eq!(
        ledger.get_reader().get_durable_slot(),
        Slot(SLOTS_PER_SEGMENT)
    );
    assert!(
        committed.get() == Some(&read_file(&machine.disk, &path)),
        "the scrub has rewritten the segment"
    );
}

/// KB564.
#[test]
fn a_paused_restoration_requests_one_eviction() {
    let machine = Machine::new(MemoryFileSystem::new(1), true);
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 400).unwrap();
    let (reader, mut request_count) = (ledger.get_reader(), 0);
    for _ in 0..400 {
        CHAIN.serve_gaps(&reader).unwrap();
        ledger.run_step(BackgroundTask::IndexMaintain).unwrap();
        if ledger.is_eviction_requested() {
            request_count += 1;
            ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
            assert!(!ledger.is_eviction_requested());
        }
    }
    assert_eq!(reader.get_status().missing_slot_count, 0);
    assert!((2..100).contains(&request_count), "{request_count}");
}
