//! Each kind of damage to the local archive: its detection, its extent and its repair.

use delmora_persistence::BlockStore;
use delmora_storage::{DiskFault, Ledger, MemoryFileSystem, StorageError};
use delmora_types::Slot;

use crate::fixture::assert_corrupt;
use crate::simulated::{
    CATALOG_PATHS, CHAIN, Machine, OTHER_CHAIN, TABLE_BYTES, get_segment_path, invert_byte,
    list_block_gaps, read_file, run_tasks, scrub_ledger, write_file,
};

fn prepare_ledger(last_slot: u64) -> (Machine, Ledger) {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    let ledger = machine.fill_ledger(last_slot);
    (machine, ledger)
}

/// Kills a process in a commit, and cuts the power in the next process's commit to the same segment.
/// 64 seeds cover every pair of crash points.
pub fn run_interrupted_commits(disk: MemoryFileSystem, seed: u64) {
    let machine = Machine::new(disk.clone(), false);
    let mut durable_slot = machine.fill_ledger(1).get_reader().get_durable_slot();
    for operation_count in [seed % 8, seed / 8 % 8] {
        let mut ledger = machine.open_ledger().unwrap();
        CHAIN
            .append_through(&mut ledger, durable_slot.0 + 2)
            .unwrap();
        disk.fail_after_operations(Some(operation_count));
        let _ = ledger.sync_archive();
        disk.fail_after_operations(None);
        durable_slot = ledger.get_reader().get_durable_slot();
    }
    disk.lose_power();
    let reader = machine.open_ledger().unwrap().get_reader();
    assert!(reader.get_last_slot() >= durable_slot && reader.list_gaps().is_empty());
    CHAIN.check_reader(&reader);
}

/// Like [`run_interrupted_commits`], but the second commit replaces no entry of the first, so it has
/// no other fsync before it overwrites a table.
pub fn run_interrupted_commit_and_state_sync(disk: MemoryFileSystem, seed: u64) {
    let machine = Machine::new(disk.clone(), false);
    let mut ledger = machine.fill_ledger(1);
    CHAIN.append_through(&mut ledger, 3).unwrap();
    disk.fail_after_operations(Some(seed % 4));
    let _ = ledger.sync_archive();
    disk.fail_after_operations(None);
    ledger = machine.open_ledger().unwrap();
    // The permanent log is flushed first.
    disk.fail_after_operations(Some(seed / 4 % 16));
    let _ = CHAIN.install_state(&mut ledger, 5);
    disk.fail_after_operations(None);
    disk.lose_power();
    let reader = machine.open_ledger().unwrap().get_reader();
    assert!(*reader.read_block(Slot(1)).unwrap() == *CHAIN.get_block(1));
}

/// Kills a process while it fills a gap. What the next one adopts must survive a power loss.
pub fn run_interrupted_restoration(disk: MemoryFileSystem, seed: u64) {
    let machine = Machine::new(disk.clone(), false);
    let mut ledger = machine.fill_ledger(1);
    CHAIN.install_state(&mut ledger, 3).unwrap();
    disk.fail_after_operations(Some(seed % 4));
    let _ = ledger
        .get_reader()
        .restore_blocks(std::slice::from_ref(CHAIN.get_block(2)));
    disk.fail_after_operations(None);
    run_tasks(&machine.open_ledger().unwrap(), 2);
    disk.lose_power();
    CHAIN.check_reader(&machine.open_ledger().unwrap().get_reader());
}

#[test]
fn damaged_block_is_never_served_and_only_its_own_block_replaces_it() {
    let (machine, ledger) = prepare_ledger(30);
    let reader = ledger.get_reader();
    invert_byte(&machine.disk, &get_segment_path(9), 2 * TABLE_BYTES + 100);
    assert_corrupt(reader.read_block(Slot(9)), 9);
    run_tasks(&ledger, 1);
    assert_eq!(list_block_gaps(&reader), [9..=9]);
    let result = reader.restore_blocks(&[OTHER_CHAIN.get_block(9).clone()]);
    assert!(matches!(result, Err(StorageError::WrongBlock { .. })));
    reader
        .restore_blocks(&[
            CHAIN.get_block(9).clone(),
            OTHER_CHAIN.get_block(10).clone(),
        ])
        .unwrap();
    assert_eq!(reader.list_gaps(), []);
    CHAIN.check_reader(&reader);
}

#[test]
fn scrub_finds_each_kind_of_damage_without_a_read() {
    let other = Machine {
        chain: &OTHER_CHAIN,
        ..Machine::new(MemoryFileSystem::new(1), false)
    };
    other.fill_ledger(30);
    let path = &get_segment_path(9);
    let check_damage = |expected, damage_disk: &dyn Fn(&MemoryFileSystem)| {
        let (machine, ledger) = prepare_ledger(30);
        damage_disk(&machine.disk);
        assert_eq!(scrub_ledger(&ledger), [expected]);
        machine.repair_ledger(&ledger);
        let status = ledger.get_reader().get_status();
        assert_eq!(status.restored_slot_count, status.damaged_slot_count);
        assert!(status.local_scrub.pass_count > 1);
    };
    check_damage(9..=9, &|disk| {
        invert_byte(disk, path, 2 * TABLE_BYTES + 100)
    });
    check_damage(9..=9, &|disk| {
        disk.mark_bad_sector(path, 2 * TABLE_BYTES + 100)
    });
    check_damage(9..=16, &|disk| {
        assert!(disk.inject_fault(DiskFault::DeletedFile, path))
    });
    check_damage(16..=16, &|disk| {
        let content = read_file(disk, path);
        write_file(disk, path, &content[..content.len() - 100]);
    });
    // A stale version, the segment of other slots, and that of another network.
    check_damage(13..=16, &|disk| {
        write_file(disk, path, &read_file(&prepare_ledger(12).0.disk, path))
    });
    check_damage(9..=16, &|disk| {
        write_file(disk, path, &read_file(disk, &get_segment_path(1)))
    });
    check_damage(9..=16, &|disk| {
        write_file(disk, path, &read_file(&other.disk, path))
    });
}

#[test]
fn bad_sector_in_one_table_loses_nothing_and_is_rewritten() {
    let (machine, ledger) = prepare_ledger(30);
    for offset in [100, TABLE_BYTES + 100] {
        machine.disk.mark_bad_sector(&get_segment_path(9), offset);
        CHAIN.check_reader(&ledger.get_reader());
        assert_eq!(scrub_ledger(&ledger), []);
    }
}

#[test]
fn deleted_newest_segment_is_noticed_by_the_next_commit_and_blocks_no_start() {
    let (machine, mut ledger) = prepare_ledger(12);
    let batch = &CHAIN.get_block(13).block.get_batches()[0];
    ledger
        .create_stager()
        .stage_batches(&[batch], Slot(13))
        .unwrap();
    machine
        .disk
        .inject_fault(DiskFault::DeletedFile, &get_segment_path(9));
    CHAIN.append_through(&mut ledger, 14).unwrap();
    ledger.sync_archive().unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [9..=12]);

    let ledger = machine.open_ledger().unwrap();
    assert_eq!(ledger.get_reader().get_last_slot(), Slot(14));
    assert_eq!(scrub_ledger(&ledger), [9..=12]);
    machine.repair_ledger(&ledger);
}

#[test]
fn one_damaged_stale_or_missing_catalog_loses_nothing_and_is_rewritten() {
    let (machine, _) = prepare_ledger(5);
    let stale_copies = CATALOG_PATHS.map(|path| read_file(&machine.disk, path));
    machine.fill_ledger(20);
    let check_restart = || {
        assert_eq!(
            machine.fill_ledger(0).get_reader().get_last_slot(),
            Slot(20)
        )
    };
    for (path, stale_copy) in CATALOG_PATHS.iter().zip(stale_copies) {
        for fault in [
            DiskFault::FlippedByte,
            DiskFault::BadSector,
            DiskFault::DeletedFile,
        ] {
            machine.disk.inject_fault(fault, path);
            check_restart();
        }
        write_file(&machine.disk, path, &stale_copy);
        check_restart();
    }
}

#[test]
fn segments_are_adopted_after_the_loss_of_both_catalogs() {
    let (machine, _) = prepare_ledger(30);
    CATALOG_PATHS
        .iter()
        .for_each(|path| invert_byte(&machine.disk, path, 20));
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 31).unwrap();
    assert_eq!(scrub_ledger(&ledger), []);
    CHAIN.check_reader(&ledger.get_reader());
}

#[test]
fn installed_state_survives_a_restart_and_its_gap_is_filled_later() {
    let (machine, mut ledger) = prepare_ledger(3);
    CHAIN.install_state(&mut ledger, 100).unwrap();
    assert!(matches!(
        CHAIN.install_state(&mut ledger, 100),
        Err(StorageError::UnexpectedSlot { .. })
    ));
    machine.disk.lose_power();
    let mut ledger = machine.open_ledger().unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [4..=99]);
    assert_corrupt(ledger.get_reader().read_summary(Slot(50)), 50);
    machine.repair_ledger(&ledger);
    CHAIN.append_through(&mut ledger, 120).unwrap();
    assert_eq!(ledger.get_reader().get_status().damaged_slot_count, 0);
}

/// The core requires that no later slot is reported as archived before the state is installed.
#[test]
fn installation_that_fails_at_any_operation_is_invisible_and_can_be_repeated() {
    for operation_count in 0.. {
        let (machine, mut ledger) = prepare_ledger(3);
        machine.disk.fail_after_operations(Some(operation_count));
        if CHAIN.install_state(&mut ledger, 100).is_ok() {
            assert!(operation_count > 5);
            break;
        }
        machine.disk.fail_after_operations(None);
        run_tasks(&ledger, 1);
        let reader = ledger.get_reader();
        assert_eq!(
            (reader.get_last_slot(), reader.get_durable_slot()),
            (Slot(3), Slot(3))
        );
        CHAIN.install_state(&mut ledger, 100).unwrap();
        machine.disk.lose_power();
        let ledger = machine.open_ledger().unwrap();
        assert_eq!(list_block_gaps(&ledger.get_reader()), [4..=99]);
        machine.repair_ledger(&ledger);
    }
}

#[test]
fn summary_is_read_without_the_batches() {
    let (machine, ledger) = prepare_ledger(30);
    let start_bytes = machine.disk.get_read_bytes();
    let summary = ledger.get_reader().read_summary(Slot(9)).unwrap();
    assert_eq!(summary, CHAIN.get_block(9).into());
    assert_eq!(
        summary.get_commitment(),
        CHAIN.get_block(9).get_commitment()
    );
    let expected_bytes = 2 * TABLE_BYTES + borsh::object_length(&summary).unwrap();
    assert_eq!(
        machine.disk.get_read_bytes() - start_bytes,
        expected_bytes as u64
    );
}

#[test]
fn speculation_is_used_only_for_its_own_block() {
    let (_, mut ledger) = prepare_ledger(3);
    let next = CHAIN.get_block(4);
    assert_eq!(ledger.speculate_block(&CHAIN.get_block(5).block), None);
    assert_eq!(ledger.speculate_block(&next.block), Some(next.link));
    let header = next.block.get_header();
    let other = crate::chain::build_block(header.slot, header.timestamp_ms, header.anchor, []);
    assert_ne!(ledger.speculate_block(&other.block).unwrap(), next.link);
    CHAIN.append_through(&mut ledger, 6).unwrap();
}
