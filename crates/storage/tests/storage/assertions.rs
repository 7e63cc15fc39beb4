//! What a ledger confirms for attestations, through repairs and concurrent appends.

use delmora_storage::{BackgroundTask, IndexOptions, Ledger, LedgerReader, MemoryFileSystem};
use delmora_types::{Assertion, HistoryAnswer, HistoryQuery, Outcome, Slot};

use crate::simulated::{CHAIN, Machine, ModelChain, run_tasks};

const SLOT_COUNT: u64 = 1_000;

fn create_machine(slot_count: u64, window_ms: u64) -> Machine {
    Machine {
        chain: Box::leak(Box::new(ModelChain::generate_version_3(
            1, slot_count, window_ms, 0,
        ))),
        ..Machine::new(MemoryFileSystem::new(1), false)
    }
}

/// Returns a ledger without index tables, whose last flush is 232 slots old.
fn lose_tables(machine: &Machine) -> Ledger {
    let mut ledger = machine.open_ledger_with(IndexOptions::default()).unwrap();
    for slot in 1..=SLOT_COUNT {
        machine.chain.append_through(&mut ledger, slot).unwrap();
        ledger.sync_archive().unwrap();
        ledger.run_step(BackgroundTask::IndexMaintain).unwrap();
    }
    drop(ledger);
    let directory = machine.disk.get_root().get_subdirectory("index");
    for name in directory.list_files().unwrap() {
        if name.ends_with(".table") {
            directory.remove_file(&name).unwrap();
        }
    }
    machine.open_ledger_with(IndexOptions::default()).unwrap()
}

fn list_false_absences(chain: &ModelChain, reader: &LedgerReader) -> Vec<u64> {
    let is_confirmed_absent = |slot: &u64| {
        let finalized = chain.get_block(*slot);
        let (transfer, outcome) = finalized.iter_outcomes().nth(1).unwrap();
        assert_eq!(outcome, Outcome::Applied);
        let assertion = Assertion::Absences(vec![transfer.into()]);
        reader.check_assertion(&assertion).unwrap()
    };
    (1..=SLOT_COUNT).filter(is_confirmed_absent).collect()
}

#[test]
fn repair_of_lost_tables_confirms_no_absence_of_an_applied_transfer() {
    let machine = create_machine(SLOT_COUNT, 100_000);
    let ledger = lose_tables(&machine);
    let reader = ledger.get_reader();
    assert_ne!(reader.list_gaps(), []);
    while !reader.list_gaps().is_empty() {
        machine.chain.serve_gaps(&reader).unwrap();
    }
    assert_eq!(list_false_absences(machine.chain, &reader), [0; 0]);
    run_tasks(&ledger, 20);
    assert_eq!(reader.get_index_statistics().missing_history_slot_count, 0);
    assert_eq!(list_false_absences(machine.chain, &reader), [0; 0]);
}

#[test]
fn key_lists_that_omit_a_part_of_a_gap_leave_it_open() {
    let machine = create_machine(SLOT_COUNT, 100_000);
    let reader = lose_tables(&machine).get_reader();
    let (ranges, live_from_ms) = (
        reader.list_missing_ranges(),
        reader.get_state().get_next_start_ms(),
    );
    let parameters = machine.chain.genesis.get_parameters();
    let updates = (machine.chain.blocks.iter())
        .flat_map(|finalized| finalized.list_index_updates(parameters))
        .filter(|update| update.entry.retain_until_ms >= live_from_ms);
    (reader.load_key_lists(
        Slot(1)..=Slot(SLOT_COUNT),
        live_from_ms,
        &Vec::from_iter(updates),
    ))
    .unwrap();
    assert_ne!(ranges, []);
    assert_eq!(reader.list_missing_ranges(), ranges);
}

#[test]
fn outcomes_of_a_slot_with_an_execution_are_not_confirmed() {
    let ledger = Machine::new(MemoryFileSystem::new(1), false).fill_ledger(10);
    let finalized = CHAIN.get_block(5);
    let assertion = Assertion::Outcomes {
        slot: finalized.link.slot,
        outcomes_root: finalized.compute_outcomes_root(),
    };
    assert!(!ledger.get_reader().check_assertion(&assertion).unwrap());
}

#[test]
fn an_attempt_is_absent_if_its_permanent_id_was_used_only_after_its_deadline() {
    let reader = Machine::new(MemoryFileSystem::new(1), false)
        .fill_ledger(40)
        .get_reader();
    let block = &CHAIN.get_block(10).block;
    let key = block.iter_transfers().next().unwrap().get_key();
    let timestamp_ms = block.get_header().timestamp_ms;
    for (expires_at_ms, expected) in [(timestamp_ms - 1, true), (timestamp_ms, false)] {
        let assertion =
            Assertion::Absences(vec![delmora_types::AbsenceClaim { key, expires_at_ms }]);
        assert_eq!(reader.check_assertion(&assertion).unwrap(), expected);
    }
}

/// Slot 20 applies the first id of slot 10 again. An append updates the index before the ledger.
#[test]
fn lookup_during_an_append_finds_the_earlier_use_of_an_id() {
    let machine = create_machine(20, 2_000);
    let (genesis, options) = (&machine.chain.genesis, IndexOptions::default());
    let index =
        delmora_storage::open_index(&machine.open_directory().unwrap(), genesis, options, None)
            .unwrap();
    for (finalized, state) in machine.chain.blocks.iter().zip(&machine.chain.states) {
        index.insert_slot(
            state.into(),
            &finalized.list_index_updates(genesis.get_parameters()),
        );
    }
    let transfer = machine.chain.get_block(10).block.iter_transfers().next();
    let query = HistoryQuery {
        key: transfer.unwrap().get_key(),
        deadline_ms: None,
    };
    let find_slot = |last_slot| match index.look_up_history(&[query], Slot(last_slot)).unwrap()[0] {
        HistoryAnswer::Applied(entry) => Some(entry.slot.0),
        _ => None,
    };
    assert_eq!([19, 20].map(find_slot), [Some(10), Some(20)]);
}
