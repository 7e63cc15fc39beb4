//! The permanent log: no permanent id is lost, and its restoration reads no old slot (I6).

use std::sync::{Arc, LazyLock};

use delmora_storage::{
    BackgroundTask, DiskFault, INDEX_DIRECTORY, Ledger, LedgerReader, MemoryFileSystem,
    PERMANENT_LOG_DIRECTORY, Result,
};
use delmora_types::{GapContent, Slot};
use strum::VariantArray;

use crate::simulated::{Machine, ModelChain, invert_byte, read_file, run_tasks, write_file};

const LAST_SLOT: u64 = 400;
/// Its window has 8 slots.
static OLD_CHAIN: LazyLock<ModelChain> =
    LazyLock::new(|| ModelChain::generate(3, LAST_SLOT + 10, 2_000));

fn create_machine() -> Machine {
    Machine {
        chain: &OLD_CHAIN,
        ..Machine::new(MemoryFileSystem::new(1), false)
    }
}

fn list_files(machine: &Machine, directory: &str) -> Vec<String> {
    let directory = machine.disk.get_root().get_subdirectory(directory);
    let mut names = directory.list_files().unwrap();
    names.sort();
    names
}

fn remove_files(machine: &Machine, directory: &str) {
    for name in list_files(machine, directory) {
        let path = format!("{directory}/{name}");
        machine.disk.get_root().remove_file(&path).unwrap();
    }
}

#[track_caller]
fn assert_has_every_id(reader: &LedgerReader) {
    let blocks = (1..=reader.get_last_slot().0).map(|slot| OLD_CHAIN.get_block(slot));
    for block in blocks {
        let updates = block.list_index_updates(OLD_CHAIN.genesis.get_parameters());
        assert!(!updates.is_empty());
        let keys = Vec::from_iter(updates.iter().map(|update| update.key));
        let expected = Vec::from_iter(updates.iter().map(|update| Some(update.entry)));
        assert_eq!(reader.look_up_transfers(&keys).unwrap(), expected);
    }
}

#[track_caller]
fn assert_serves_every_record(reader: &LedgerReader) {
    let last_slot = reader.get_last_slot().0;
    let mut records = Vec::new();
    while let count = last_slot - records.len() as u64
        && count > 0
    {
        let part = reader.read_permanent_records(count).unwrap();
        assert!(!part.is_empty(), "record {count}");
        records.extend(part.into_iter().rev().map(Arc::unwrap_or_clone));
    }
    assert!(records == OLD_CHAIN.list_records(1..=last_slot));
}

/// Supplies records, and key lists as long as they can hold an entry that is not permanent. Returns
/// the lowest slot whose key list was supplied.
fn restore_without_blocks(ledger: &Ledger) -> Slot {
    let (reader, mut lowest_slot) = (ledger.get_reader(), Slot(u64::MAX));
    for _ in 0..LAST_SLOT {
        for gap in reader.list_gaps() {
            match gap.content {
                GapContent::KeyLists { live_from_ms } if gap.last + 32 < Slot(LAST_SLOT) => {
                    (reader.load_key_lists(gap.first..=gap.last, live_from_ms, &[])).unwrap()
                }
                GapContent::KeyLists { .. } => {
                    lowest_slot = lowest_slot.min(gap.last);
                    OLD_CHAIN.serve_gap(&reader, gap).unwrap()
                }
                GapContent::PermanentRecords => OLD_CHAIN.serve_gap(&reader, gap).unwrap(),
                GapContent::Blocks | GapContent::LoggedEntries => {}
            }
        }
        run_tasks(ledger, 1);
    }
    lowest_slot
}

#[test]
fn an_empty_validator_gets_every_permanent_id_without_an_old_block() {
    let machine = create_machine();
    let mut ledger = machine.open_ledger().unwrap();
    OLD_CHAIN.install_state(&mut ledger, LAST_SLOT).unwrap();
    run_tasks(&ledger, 2);
    assert!(
        OLD_CHAIN
            .append_through(&mut ledger, LAST_SLOT + 1)
            .is_err()
    );
    assert!(restore_without_blocks(&ledger) > Slot(LAST_SLOT - 40));
    OLD_CHAIN
        .append_through(&mut ledger, LAST_SLOT + 10)
        .unwrap();
    assert_has_every_id(&ledger.get_reader());
    assert_serves_every_record(&ledger.get_reader());
}

#[test]
fn key_lists_alone_do_not_complete_the_index() {
    let machine = create_machine();
    let mut ledger = machine.open_ledger().unwrap();
    OLD_CHAIN.install_state(&mut ledger, LAST_SLOT).unwrap();
    let reader = ledger.get_reader();
    (reader.load_key_lists(Slot(1)..=Slot(LAST_SLOT), 0, &[])).unwrap();
    run_tasks(&ledger, 2);
    assert_ne!(reader.list_missing_ranges(), []);
    drop((reader, ledger));
    let ledger = machine.open_ledger().unwrap();
    run_tasks(&ledger, 2);
    assert_ne!(ledger.get_reader().list_missing_ranges(), []);
}

#[test]
fn a_record_of_another_chain_is_not_stored() {
    let machine = create_machine();
    let mut ledger = machine.open_ledger().unwrap();
    OLD_CHAIN.install_state(&mut ledger, LAST_SLOT).unwrap();
    let mut records = OLD_CHAIN.list_records(LAST_SLOT..=LAST_SLOT);
    records[0].updates.pop();
    let reader = ledger.get_reader();
    (reader.restore_permanent_records(LAST_SLOT, &records)).unwrap();
    assert_eq!(reader.get_log_statistics().missing_record_count, LAST_SLOT);
}

#[test]
fn a_lost_index_or_log_is_rebuilt_without_a_peer() {
    let both = [INDEX_DIRECTORY, PERMANENT_LOG_DIRECTORY];
    for directories in [&both[..1], &both[1..], &both] {
        let machine = create_machine();
        drop(machine.fill_ledger(LAST_SLOT));
        (directories.iter()).for_each(|directory| remove_files(&machine, directory));
        let ledger = machine.open_ledger().unwrap();
        run_tasks(&ledger, 3);
        assert_eq!(ledger.get_reader().list_gaps(), [], "{directories:?}");
        assert_has_every_id(&ledger.get_reader());
        assert_serves_every_record(&ledger.get_reader());
    }
}

#[test]
fn the_scrub_replaces_a_damaged_file() {
    let machine = create_machine();
    let ledger = machine.fill_ledger(LAST_SLOT);
    let names = list_files(&machine, PERMANENT_LOG_DIRECTORY);
    assert!(names.len() > 4, "{names:?}");
    invert_byte(
        &machine.disk,
        &format!("{PERMANENT_LOG_DIRECTORY}/{}", names[2]),
        100,
    );
    run_tasks(&ledger, 200);
    let statistics = ledger.get_reader().get_log_statistics();
    assert_eq!(
        (statistics.lost_file_count, statistics.missing_record_count),
        (1, 0)
    );
    assert_serves_every_record(&ledger.get_reader());
}

#[test]
fn a_start_derives_the_records_that_were_in_no_file() {
    let machine = create_machine();
    for last_slot in (1..LAST_SLOT).step_by(23) {
        drop(machine.fill_ledger(last_slot));
        let reader = machine.open_ledger().unwrap().get_reader();
        assert_eq!(reader.get_last_slot(), Slot(last_slot));
        assert_serves_every_record(&reader);
    }
}

/// Runs the steps that change the index or the log, with records from peers, but reads no block.
fn run_restoration_step(ledger: &Ledger) -> Result<()> {
    let reader = ledger.get_reader();
    for gap in reader.list_gaps() {
        match gap.content {
            GapContent::KeyLists { live_from_ms } => {
                reader.load_key_lists(gap.first..=gap.last, live_from_ms, &[])?
            }
            GapContent::PermanentRecords => OLD_CHAIN.serve_gap(&reader, gap)?,
            GapContent::Blocks | GapContent::LoggedEntries => {}
        }
    }
    ledger.run_step(BackgroundTask::IndexRefill)?;
    ledger.run_step(BackgroundTask::IndexMaintain).map(drop)
}

#[test]
fn a_restoration_keeps_its_progress_over_a_power_loss_at_any_operation() {
    const SYNCED_SLOT: u64 = 60;
    let original = create_machine();
    OLD_CHAIN
        .install_state(&mut original.fill_ledger(20), SYNCED_SLOT)
        .unwrap();
    for operation_count in 0.. {
        let machine = Machine {
            disk: original.disk.create_snapshot(),
            ..create_machine()
        };
        let ledger = machine.open_ledger().unwrap();
        let count_missing = |ledger: &Ledger| {
            ledger
                .get_reader()
                .get_log_statistics()
                .missing_record_count
        };
        machine.disk.fail_after_operations(Some(operation_count));
        while !ledger.get_reader().list_missing_ranges().is_empty()
            && run_restoration_step(&ledger).is_ok()
        {}
        let (missing_count, has_crashed) = (count_missing(&ledger), machine.disk.has_crashed());
        drop(ledger);
        machine.disk.lose_power();
        machine.disk.fail_after_operations(None);

        let ledger = machine.open_ledger().unwrap();
        assert!(
            count_missing(&ledger) <= missing_count,
            "operation {operation_count}"
        );
        (0..SYNCED_SLOT).for_each(|_| run_restoration_step(&ledger).unwrap());
        assert_has_every_id(&ledger.get_reader());
        assert_serves_every_record(&ledger.get_reader());
        ledger.run_step(BackgroundTask::LogScrub).unwrap();
        let statistics = ledger.get_reader().get_log_statistics();
        assert_eq!(statistics.lost_file_count, 0);
        assert_eq!(
            list_files(&machine, PERMANENT_LOG_DIRECTORY).len() as u64,
            statistics.file_count
        );
        if !has_crashed {
            return assert!(operation_count > 100);
        }
    }
}

#[test]
fn a_power_loss_at_any_operation_of_a_flush_leaves_no_gap() {
    for operation_count in 0.. {
        let machine = create_machine();
        let mut ledger = machine.open_ledger().unwrap();
        machine.disk.fail_after_operations(Some(operation_count));
        let result = (1..=30).try_for_each(|slot| {
            OLD_CHAIN.append_through(&mut ledger, slot)?;
            ledger.sync_archive()?;
            ledger.run_step(BackgroundTask::IndexMaintain).map(drop)
        });
        drop(ledger);
        machine.disk.lose_power();
        machine.disk.fail_after_operations(None);
        let reader = machine.open_ledger().unwrap().get_reader();
        assert_eq!(reader.list_gaps(), [], "operation {operation_count}");
        assert_has_every_id(&reader);
        assert_serves_every_record(&reader);
        if result.is_ok() {
            return assert!(reader.get_log_statistics().file_count > 2);
        }
    }
}

#[test]
fn lost_tables_are_refilled_from_the_local_log_without_blocks_or_peers() {
    let machine = create_machine();
    let mut ledger = machine.open_ledger().unwrap();
    OLD_CHAIN.install_state(&mut ledger, LAST_SLOT).unwrap();
    restore_without_blocks(&ledger);
    drop(ledger);
    let mut names = list_files(&machine, INDEX_DIRECTORY);
    names.retain(|name| name.ends_with(".table"));
    for lost_names in names.chunks(1).chain([&names[..]]) {
        let machine = Machine {
            disk: machine.disk.create_snapshot(),
            ..create_machine()
        };
        for name in lost_names {
            (machine
                .disk
                .get_root()
                .remove_file(&format!("{INDEX_DIRECTORY}/{name}")))
            .unwrap();
        }
        let ledger = machine.open_ledger().unwrap();
        assert_ne!(ledger.get_reader().list_missing_ranges(), []);
        run_tasks(&ledger, 1);
        assert_has_every_id(&ledger.get_reader());
    }
}

/// The log is that of a fork, as after an override, or of an earlier or later time, as in a backup.
#[test]
fn files_of_a_fork_or_of_another_time_are_never_served_and_are_replaced() {
    let fork: &ModelChain = Box::leak(Box::new(ModelChain::generate_fork(3, 300, 2_000, 1)));
    assert_ne!(fork.list_records(10..=10), OLD_CHAIN.list_records(10..=10));
    for (chain, last_slot) in [(fork, 50), (fork, 300), (&OLD_CHAIN, 50), (&OLD_CHAIN, 300)] {
        for has_peers in [false, true] {
            let (source, machine) = (
                Machine {
                    chain,
                    ..create_machine()
                },
                create_machine(),
            );
            drop((source.fill_ledger(last_slot), machine.fill_ledger(150)));
            [PERMANENT_LOG_DIRECTORY, INDEX_DIRECTORY]
                .iter()
                .for_each(|name| remove_files(&machine, name));
            for name in list_files(&source, PERMANENT_LOG_DIRECTORY) {
                let path = format!("{PERMANENT_LOG_DIRECTORY}/{name}");
                write_file(&machine.disk, &path, &read_file(&source.disk, &path));
            }
            let ledger = machine.open_ledger().unwrap();
            let reader = ledger.get_reader();
            for _ in 0..150 {
                let records = reader.read_permanent_records(10).unwrap();
                assert!(
                    records
                        .last()
                        .is_none_or(|last| **last == OLD_CHAIN.list_records(10..=10)[0])
                );
                match has_peers {
                    true => run_restoration_step(&ledger).unwrap(),
                    false => run_tasks(&ledger, 1),
                }
            }
            assert_has_every_id(&reader);
            assert_serves_every_record(&reader);
            ledger.run_step(BackgroundTask::LogScrub).unwrap();
            let file_count = list_files(&machine, PERMANENT_LOG_DIRECTORY).len() as u64;
            assert_eq!(file_count, reader.get_log_statistics().file_count);
        }
    }
}

#[test]
fn disk_faults_in_the_log_never_change_a_record_and_are_repaired() {
    let mut lost_file_count = 0;
    for seed in 0..40 {
        let machine = Machine {
            disk: MemoryFileSystem::new(seed),
            ..create_machine()
        };
        let mut ledger = machine.fill_ledger(30);
        let reader = ledger.get_reader();
        for (round, fault) in (1..).zip(DiskFault::VARIANTS) {
            machine.disk.inject_fault(*fault, PERMANENT_LOG_DIRECTORY);
            let _ = OLD_CHAIN.append_through(&mut ledger, 30 + 8 * round);
            BackgroundTask::VARIANTS
                .iter()
                .for_each(|task| drop(ledger.run_step(*task)));
            for number in 1..=reader.get_last_slot().0 {
                let records = reader.read_permanent_records(number).unwrap_or_default();
                assert!(
                    records
                        .last()
                        .is_none_or(|last| **last == OLD_CHAIN.list_records(number..=number)[0])
                );
            }
        }
        machine.disk.clear_pending_faults();
        machine.repair_ledger(&ledger);
        assert_serves_every_record(&reader);
        lost_file_count += reader.get_log_statistics().lost_file_count;
    }
    assert!(lost_file_count > 40, "{lost_file_count}");
}
