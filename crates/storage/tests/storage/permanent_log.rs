//! The permanent log: no permanent id is lost, and its restoration reads no old slot (I6).

use std::sync::{Arc, LazyLock};

use delmora_storage::{
    INDEX_DIRECTORY, Ledger, LedgerReader, MemoryFileSystem, PERMANENT_LOG_DIRECTORY,
};
use delmora_types::{GapContent, Slot};

use crate::simulated::{Machine, ModelChain, invert_byte, run_tasks};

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
