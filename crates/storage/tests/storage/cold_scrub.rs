//! Evicted segments that the cold store does not supply must not count as stored.

use delmora_persistence::build_gap_report;
use delmora_storage::{BackgroundTask, DiskFault, Ledger};
use delmora_types::Slot;
use strum::VariantArray;

use crate::eviction::prepare_ledger;
use crate::simulated::{CHAIN, get_object_name, list_block_gaps, read_file};

/// Reads the intact slot 1 first, so that the last request has succeeded.
fn is_store_failing(ledger: &Ledger) -> bool {
    let reader = ledger.get_reader();
    reader.read_block(Slot(1)).unwrap();
    reader.get_status().cold_store.unwrap().is_failing()
}

#[test]
fn unreadable_evicted_object_is_a_failure_of_the_store_until_it_is_readable() {
    let (machine, cold_disk, mut ledger) = prepare_ledger(400);
    let name = &get_object_name(17);
    let object = read_file(&cold_disk, name);
    cold_disk.set_read_outage(Some(name));
    assert!((0..200).any(|_| ledger.run_step(BackgroundTask::ColdScrub).is_err()));
    // These steps include the skip of the segment by both passes, and restarts between passes.
    for step in 1..=400 {
        if step % 110 == 0 {
            CHAIN.append_through(&mut ledger, 400 + step / 110).unwrap();
            ledger.sync_archive().unwrap();
            ledger = machine.open_ledger().unwrap();
        }
        for task in BackgroundTask::VARIANTS {
            _ = ledger.run_step(*task);
        }
        assert!(is_store_failing(&ledger), "step {step}");
        assert_eq!(list_block_gaps(&ledger.get_reader()), []);
    }
    cold_disk.set_read_outage(None);
    ledger.run_step(BackgroundTask::ColdScrub).unwrap();
    assert!(!is_store_failing(&ledger));
    assert!(read_file(&cold_disk, name) == object);
}

#[test]
fn failed_read_is_a_failure_of_the_store_until_its_object_is_moved_away() {
    let (machine, cold_disk, ledger) = prepare_ledger(400);
    let name = &get_object_name(17);
    cold_disk.set_read_outage(Some(name));
    ledger.get_reader().read_block(Slot(20)).unwrap_err();
    assert!(is_store_failing(&ledger));

    cold_disk.get_root().rename_file(name, "moved").unwrap();
    cold_disk.set_read_outage(None);
    ledger.run_step(BackgroundTask::ColdScrub).unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [17..=24]);
    assert!(!is_store_failing(&ledger));
    machine.repair_ledger(&ledger);
}

#[test]
fn first_scrub_step_finds_every_segment_that_a_stale_store_lacks() {
    let (machine, cold_disk, _) = prepare_ledger(400);
    for first_slot in (201..=384).step_by(8) {
        assert!(cold_disk.inject_fault(DiskFault::DeletedFile, &get_object_name(first_slot)));
    }
    let ledger = machine.open_ledger().unwrap();
    ledger.run_step(BackgroundTask::ColdScrub).unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), [201..=384]);
    machine.repair_ledger(&ledger);
}

fn has_all_history(ledger: &Ledger) -> bool {
    build_gap_report(&ledger.get_reader()).has_all_history
}

/// KB288, KB330.
#[test]
fn no_tier_counts_as_stored_after_a_start_until_its_scrub_has_read_from_it() {
    let (machine, ..) = prepare_ledger(400);
    let tasks = [BackgroundTask::LocalScrub, BackgroundTask::ColdScrub];
    for first_index in 0..2 {
        let ledger = machine.open_ledger().unwrap();
        for index in [first_index, 1 - first_index] {
            assert!(!has_all_history(&ledger));
            ledger.run_step(tasks[index]).unwrap();
        }
        assert!(has_all_history(&ledger));
    }
}

/// Makes the object of `first_slot` unreadable between two passes, and returns whether the chain
/// counts as stored after the next step.
fn is_stored_after_an_outage(first_slot: u64) -> bool {
    let (_, cold_disk, ledger) = prepare_ledger(400);
    ledger.run_step(BackgroundTask::LocalScrub).unwrap();
    (0..20).for_each(|_| _ = ledger.run_step(BackgroundTask::ColdScrub).unwrap());
    assert!(has_all_history(&ledger));
    cold_disk.set_read_outage(Some(&get_object_name(first_slot)));
    _ = ledger.run_step(BackgroundTask::ColdScrub);
    has_all_history(&ledger)
}

/// KB288.
#[test]
fn the_oldest_object_stops_counting_in_the_step_after_it_becomes_unreadable() {
    assert!(!is_stored_after_an_outage(1));
}

/// KB288: `journal/bugs/kb288-unreadable-object-counts-as-stored.md`.
#[test]
#[should_panic = "an unreadable object counts as stored"]
fn any_object_stops_counting_in_the_step_after_it_becomes_unreadable() {
    assert!(
        !is_stored_after_an_outage(17),
        "an unreadable object counts as stored"
    );
}

/// KB810.
#[test]
fn a_start_without_the_cold_store_counts_every_evicted_slot_as_missing() {
    let (mut machine, cold_disk, ledger) = prepare_ledger(400);
    let last_cold_slot = ledger.get_reader().get_status().last_cold_slot;
    drop(ledger);
    machine.cold_disk = None;
    let mut ledger = machine.open_ledger().unwrap();
    assert_eq!(
        list_block_gaps(&ledger.get_reader()),
        [1..=last_cold_slot.0]
    );
    CHAIN.append_through(&mut ledger, 401).unwrap();
    ledger.sync_archive().unwrap();
    drop(ledger);

    machine.cold_disk = Some(cold_disk);
    let ledger = machine.open_ledger().unwrap();
    ledger.run_step(BackgroundTask::ArchiveAdopt).unwrap();
    assert_eq!(list_block_gaps(&ledger.get_reader()), []);
}
