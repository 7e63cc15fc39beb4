//! The dead entries of a version 2 index are loaded again before they confirm an absence.

use delmora_storage::{DiskIndex, HistoryAnswer, HistoryQuery, MemoryFileSystem, OpenMode};

use crate::model::{Chain, Disks, WINDOW_MS, build_key, build_tip, get_time_ms, list_files};
use crate::recovery::load_missing_slots;

/// Rewrites the file `name` as release 0.2.0 does.
fn remove_trailer(disk: &MemoryFileSystem, name: &str) {
    let file = disk.get_root().open_file(name, OpenMode::Read).unwrap();
    let bytes = file.read_all().unwrap();
    let length = 12 + u32::from_be_bytes(bytes[8..12].try_into().unwrap()) as usize;
    let file = disk.get_root().create_file(name).unwrap();
    file.write_at(0, &bytes[..length]).unwrap();
}

fn start_index(disks: &Disks, chain: &Chain) -> DiskIndex {
    let index = disks.open_index();
    let last_ms = build_tip(chain.get_last_slot()).link.window_start_ms;
    index.limit_recheck(get_time_ms(0) + WINDOW_MS..=last_ms);
    index
}

fn upgrade_index(disks: &Disks, chain: &Chain) -> DiskIndex {
    for name in list_files(&disks.local, ".manifest") {
        remove_trailer(&disks.local, &name);
    }
    start_index(disks, chain)
}

fn is_unused_id_absent(index: &DiskIndex, deadline_ms: u64) -> bool {
    let query = HistoryQuery {
        key: build_key(9, 0, None),
        deadline_ms: Some(deadline_ms),
    };
    let answers = index.look_up_history(&[query], index.get_tip().link.slot);
    answers.unwrap() == [HistoryAnswer::Absent]
}

#[test]
fn recent_windows_need_no_older_block_and_execution_never_waits() {
    let disks = Disks::new(1, true);
    let (mut chain, _) = disks.build_index(400);
    // The second upgrade follows a rollback.
    for _ in 0..2 {
        let mut index = upgrade_index(&disks, &chain);
        let upgrade_slot = chain.get_last_slot();
        let recent_ms = get_time_ms(upgrade_slot) - 2 * WINDOW_MS;
        chain.first_stored_slot = u64::MAX;
        for _ in 0..6 {
            chain.push_mixed_slots(1);
            chain.catch_up(&index).unwrap();
            chain.check_entries(&index).unwrap();
            assert!(index.get_statistics().is_rechecking_recent_history);
            assert!(!is_unused_id_absent(&index, recent_ms));
            drop(index);
            index = start_index(&disks, &chain);
        }
        chain.catch_up(&index).unwrap();
        assert!(is_unused_id_absent(&index, get_time_ms(upgrade_slot + 5)));

        // Five windows have 200 slots.
        chain.first_stored_slot = upgrade_slot - 200;
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        assert!(!index.get_statistics().is_rechecking_recent_history);
        assert!(is_unused_id_absent(&index, recent_ms));
        assert!(!is_unused_id_absent(&index, get_time_ms(100)));

        chain.first_stored_slot = 1;
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        chain.check_complete(&index);
    }
}

#[test]
fn the_gap_of_an_earlier_state_sync_delays_readiness_only_by_the_recent_windows() {
    let (disks, mut chain) = (Disks::new(1, false), Chain::default());
    chain.push_mixed_slots(400);
    let index = disks.open_index();
    index.skip_to(build_tip(400));
    while load_missing_slots(&chain, &index, 50) {}
    drop(index);

    let index = upgrade_index(&disks, &chain);
    chain.first_stored_slot = 180;
    chain.push_mixed_slots(6);
    chain.catch_up(&index).unwrap();
    (0..200).for_each(|_| chain.run_steps(&index).unwrap());
    assert!(!index.get_statistics().is_rechecking_recent_history);
    assert!(is_unused_id_absent(&index, get_time_ms(320)));
    assert!(chain.check_history(&index).unwrap() > 0);
}

#[test]
fn the_recheck_of_a_chain_with_few_transfers_keeps_its_progress_over_a_restart() {
    let (disks, mut chain) = (Disks::new(1, false), Chain::default());
    (0..10_000).for_each(|_| chain.push_slot([]));
    chain.catch_up(&disks.open_index()).unwrap();
    let mut index = upgrade_index(&disks, &chain);
    (0..6).for_each(|_| chain.push_slot([]));
    // Each process reads under half of the blocks.
    for _ in 0..3 {
        chain.catch_up(&index).unwrap();
        (0..300).for_each(|_| chain.run_steps(&index).unwrap());
        drop(index);
        index = start_index(&disks, &chain);
    }
    assert!(is_unused_id_absent(&index, get_time_ms(100)));
}

#[test]
fn only_the_recent_windows_load_without_pauses() {
    let disks = Disks::new(1, true);
    let (mut chain, _) = disks.build_index(400);
    let index = upgrade_index(&disks, &chain);
    chain.first_stored_slot = u64::MAX;
    chain.push_mixed_slots(6);
    chain.catch_up(&index).unwrap();
    chain.first_stored_slot = 1;
    let is_rechecking = || index.get_statistics().is_rechecking_recent_history;
    assert!(is_rechecking());
    while is_rechecking() {
        while (index.run_maintenance_step(index.get_tip().link.slot)).unwrap() {}
        assert_eq!(index.run_refill_step(&chain).unwrap(), is_rechecking());
    }
    assert!(!index.run_refill_step(&chain).unwrap());
    assert!(!is_unused_id_absent(&index, get_time_ms(100)));
}

#[test]
fn one_copy_without_a_trailer_starts_no_recheck() {
    for name in ["v2-0.manifest", "v2-1.manifest"] {
        let disks = Disks::new(1, false);
        let (chain, _) = disks.build_index(100);
        remove_trailer(&disks.local, name);
        let index = start_index(&disks, &chain);
        assert!(is_unused_id_absent(&index, get_time_ms(50)));
    }
}

#[test]
fn summary_is_complete_only_after_the_recheck() {
    for is_rechecked in [false, true] {
        let mut disks = Disks::new(1, true);
        let (mut chain, _) = disks.build_index(400);
        remove_trailer(disks.cold.as_ref().unwrap(), "v2-history.summary");
        let index = upgrade_index(&disks, &chain);
        chain.first_stored_slot = if is_rechecked { 1 } else { 200 };
        chain.push_mixed_slots(200);
        chain.catch_up(&index).unwrap();
        drop(index);

        disks.local = MemoryFileSystem::new(2);
        let index = disks.open_index();
        index.skip_to(build_tip(chain.get_last_slot()));
        while load_missing_slots(&chain, &index, 50) {}
        chain.first_stored_slot = 200;
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        assert_eq!(is_unused_id_absent(&index, get_time_ms(100)), is_rechecked);
    }
}

/// Known bug KB17: the time until readiness is that of reading at least three windows of blocks.
#[test]
#[should_panic = "readiness requires more than two windows of blocks"]
fn intact_index_is_ready_after_an_upgrade_without_reading_three_windows() {
    let disks = Disks::new(1, true);
    let (mut chain, _) = disks.build_index(400);
    let index = upgrade_index(&disks, &chain);
    // Two windows have 80 slots.
    chain.first_stored_slot = chain.get_last_slot() - 80;
    chain.push_mixed_slots(6);
    chain.catch_up(&index).unwrap();
    let is_ready_after_steps = |chain: &Chain| {
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        !index.get_statistics().is_rechecking_recent_history
    };
    let is_ready = is_ready_after_steps(&chain);
    chain.first_stored_slot = 1;
    assert!(is_ready_after_steps(&chain));
    assert!(
        is_ready,
        "readiness requires more than two windows of blocks"
    );
}
