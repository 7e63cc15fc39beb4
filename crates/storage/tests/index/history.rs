//! Entries that have left the window.

use std::ops::Range;

use delmora_storage::{
    ColdStore, DiskIndex, HistoryAnswer, HistoryQuery, IndexOptions, MemoryFileSystem, OpenMode,
    verify_cold_history,
};

use crate::model::{Chain, Disks, WINDOW_MS, build_key, build_tip, get_time_ms, list_files};
use crate::recovery::load_missing_slots;

#[test]
fn local_files_and_the_reads_of_a_lookup_do_not_grow_with_the_chain() {
    let disks = Disks::new(1, true);
    let (mut chain, index) = disks.build_index(0);
    let peak_bytes = [(); 5].map(|()| {
        let measure_bytes = |_| {
            chain.push_mixed_slots(10);
            chain.catch_up(&index).unwrap();
            disks.local.get_stored_bytes("")
        };
        (0..60).map(measure_bytes).max().unwrap()
    });
    assert!(peak_bytes[4] <= peak_bytes[1] * 5 / 4, "{peak_bytes:?}");
    // Catalogs list 16 items, so some of these are listed through two catalogs.
    assert!(list_files(disks.cold.as_ref().unwrap(), ".history").len() > 300);
    let query = HistoryQuery {
        key: build_key(9, 0, None),
        deadline_ms: Some(get_time_ms(500)),
    };
    assert_eq!(
        index
            .look_up_history(&[query], index.get_tip().link.slot)
            .unwrap(),
        [HistoryAnswer::Absent]
    );
    assert!((1..20).contains(&index.get_statistics().history_read_count));
    chain.check_complete(&index);
}

#[test]
fn query_without_a_deadline_is_absent_only_while_all_history_is_within_two_windows() {
    let (mut chain, index) = Disks::new(1, false).build_index(85);
    let [permanent, expired] = [1, 14].map(|slot_index| {
        let mut updates = chain.key_lists[slot_index..].iter().flatten();
        *updates
            .find(|update| update.key.debtor_member.0 == 1)
            .unwrap()
    });
    let keys = [permanent.key, expired.key, build_key(9, 0, None)];
    let queries = keys.map(|key| HistoryQuery {
        key,
        deadline_ms: None,
    });
    let expected = [
        HistoryAnswer::Applied(permanent.entry),
        HistoryAnswer::Applied(expired.entry),
        HistoryAnswer::Absent,
    ];
    assert_eq!(
        index
            .look_up_history(&queries, index.get_tip().link.slot)
            .unwrap(),
        expected
    );
    chain.push_mixed_slots(200);
    chain.catch_up(&index).unwrap();
    assert_eq!(
        index
            .look_up_history(&queries, index.get_tip().link.slot)
            .unwrap(),
        [
            expected[0],
            HistoryAnswer::Indeterminate,
            HistoryAnswer::Indeterminate
        ]
    );
}

#[test]
fn empty_disk_adopts_the_history_in_its_cold_store() {
    let mut disks = Disks::new(1, true);
    let (mut chain, _) = disks.build_index(400);
    for seed in [2, 3] {
        chain.push_mixed_slots(30);
        chain.read_slots.lock().clear();
        disks.local = MemoryFileSystem::new(seed);
        let index = disks.open_index();
        // An empty index must not replace the summary.
        chain.run_steps(&index).unwrap();
        index.skip_to(build_tip(chain.get_last_slot()));
        while load_missing_slots(&chain, &index, 50) {}
        chain.wait_until_complete(&index);
        assert!(
            chain
                .read_slots
                .lock()
                .iter()
                .all(|slot| slot + 250 > chain.get_last_slot())
        );
        chain.push_mixed_slots(200);
        chain.catch_up(&index).unwrap();
    }
    // Objects with the hash keys of all three indexes are lost.
    let cold = disks.cold.as_ref().unwrap();
    for name in list_files(cold, ".history").iter().step_by(5) {
        cold.get_root().remove_file(name).unwrap();
    }
    chain.wait_until_complete(&disks.open_index());
}

/// Returns a chain, and its index with the history of a fork that left it after `common_count` slots. All chains of
/// the model have the same links, so the adoption is unchecked, as in a release before 0.4.0.
fn adopt_history_of_a_fork(seed: u64, common_count: u64) -> (Chain, DiskIndex) {
    let mut disks = Disks::new(seed, true);
    drop(disks.build_index(400));
    let mut chain = Chain {
        last_permanent_slot: 10,
        ..Chain::default()
    };
    chain.push_mixed_slots(common_count);
    for slot in common_count..430 {
        chain.push_slot((0..5).map(|number| build_key(1, (1 << 32) + slot * 5 + number, None)));
    }
    disks.local = MemoryFileSystem::new(seed + 1);
    let index = disks.open_index();
    index.skip_to(build_tip(chain.get_last_slot()));
    index.run_history_step(&chain).unwrap();
    while load_missing_slots(&chain, &index, 50) {}
    (chain, index)
}

fn is_paid_id_absent(chain: &Chain, index: &DiskIndex, slot_index: usize) -> bool {
    let query = HistoryQuery {
        key: chain.key_lists[slot_index][0].key,
        deadline_ms: Some(get_time_ms(slot_index as u64 + 1)),
    };
    let answers = index.look_up_history(&[query], index.get_tip().link.slot);
    answers.unwrap() == [HistoryAnswer::Absent]
}

/// KB116.
#[test]
fn the_scrub_replaces_adopted_history_of_a_fork() {
    let (chain, index) = adopt_history_of_a_fork(1, 100);
    (0..10).for_each(|_| index.check_adopted_history(&chain).unwrap());
    chain.wait_until_complete(&index);
}

/// KB116. The fork has about a tenth of the history.
#[test]
fn the_first_check_finds_a_fork_in_the_last_slots_of_adopted_history() {
    let mut wrong_count = 0;
    for seed in 1..=10 {
        let (chain, index) = adopt_history_of_a_fork(seed, 290);
        // The slot at which the adopted history ends depends on the seed.
        wrong_count += u32::from(is_paid_id_absent(&chain, &index, 295));
        index.check_adopted_history(&chain).unwrap();
        assert!(!is_paid_id_absent(&chain, &index, 295), "seed {seed}");
        chain.wait_until_complete(&index);
    }
    assert!(wrong_count >= 5, "wrong_count is {wrong_count}");
}

#[test]
fn the_scrub_keeps_adopted_history_of_its_own_chain() {
    let mut disks = Disks::new(1, true);
    let (chain, _) = disks.build_index(400);
    disks.local = MemoryFileSystem::new(2);
    let index = disks.open_index();
    index.skip_to(build_tip(chain.get_last_slot()));
    while load_missing_slots(&chain, &index, 50) {}
    chain.wait_until_complete(&index);
    chain.read_slots.lock().clear();
    (0..2000).for_each(|_| index.check_adopted_history(&chain).unwrap());
    assert!(chain.read_slots.lock().len() > 1000);
    chain.check_complete(&index);
}

/// KB116: `journal/bugs/kb116-history-of-another-chain.md`.
#[test]
#[should_panic = "a paid id is absent"]
fn adopted_history_of_a_fork_gives_no_wrong_answer_before_the_scrub() {
    let (chain, index) = adopt_history_of_a_fork(1, 100);
    assert!(
        !is_paid_id_absent(&chain, &index, 150),
        "a paid id is absent"
    );
}

/// Returns an index whose history has most of 60,000 ids, from slots 1 to 200.
fn build_large_history(disks: &mut Disks, table_entry_count: u64) -> (Chain, DiskIndex) {
    disks.options = IndexOptions {
        flush_entry_count: 2000,
        table_entry_count,
        ..disks.options
    };
    let (mut chain, index) = (Chain::default(), disks.open_index());
    for slot in 0..200 {
        chain.push_slot((0..300).map(|number| build_key(1, slot * 300 + number, None)));
    }
    chain.catch_up(&index).unwrap();
    assert!(index.get_statistics().history_entry_count > 35_000);
    (chain, index)
}

/// Asks about the unused ids `numbers` for each of `deadlines_ms`. Returns the number of reads.
fn count_absence_reads(index: &DiskIndex, numbers: Range<u64>, deadlines_ms: &[u64]) -> u64 {
    let build_queries = |number| {
        deadlines_ms.iter().map(move |deadline_ms| HistoryQuery {
            key: build_key(9, number, None),
            deadline_ms: Some(*deadline_ms),
        })
    };
    let queries = Vec::from_iter(numbers.flat_map(build_queries));
    let previous_count = index.get_statistics().history_read_count;
    let answers = index.look_up_history(&queries, index.get_tip().link.slot);
    assert_eq!(answers.unwrap(), vec![HistoryAnswer::Absent; queries.len()]);
    index.get_statistics().history_read_count - previous_count
}

#[test]
fn unused_ids_of_a_large_file_are_cleared_by_the_cached_filters() {
    for has_cold_store in [false, true] {
        let mut disks = Disks::new(1, has_cold_store);
        disks.options.filter_memory_bytes = 1 << 20;
        let (chain, index) = build_large_history(&mut disks, 100_000);
        let deadlines_ms = [get_time_ms(80), get_time_ms(80) + WINDOW_MS];
        let first_count = count_absence_reads(&index, 0..1, &deadlines_ms);
        assert!(first_count >= 5, "{first_count}");
        assert!(count_absence_reads(&index, 0..1, &deadlines_ms) <= 1);
        // Without filters, each id would read as many pages as the first.
        let read_count: u64 = (0..100)
            .map(|part| count_absence_reads(&index, part * 50..part * 50 + 50, &deadlines_ms))
            .sum();
        assert!(read_count < 5000 * first_count / 50, "{read_count}");
        chain.check_complete(&index);
    }
}

#[test]
fn filter_pages_take_only_the_memory_that_live_filters_leave() {
    let mut disks = Disks::new(1, false);
    disks.options.filter_memory_bytes = 4096;
    let (chain, index) = build_large_history(&mut disks, 100_000);
    let [first_count, second_count] =
        [(); 2].map(|()| count_absence_reads(&index, 0..1, &[get_time_ms(80)]));
    assert!(first_count >= 5, "{first_count}");
    assert_eq!(second_count, first_count);
    chain.check_complete(&index);
}

#[test]
fn queries_of_one_call_read_each_page_once() {
    // These tables are too dense for filters.
    let (_, index) = build_large_history(&mut Disks::new(1, true), 3000);
    let deadline_ms = get_time_ms(80);
    let single_count = count_absence_reads(&index, 0..100, &[deadline_ms]);
    let double_count = count_absence_reads(&index, 0..100, &[deadline_ms, deadline_ms + 1]);
    assert!(single_count >= 100, "{single_count}");
    assert_eq!(double_count, single_count);
    // A page holds 94 entries on average. An overflow can read it once more.
    let page_count = index.get_statistics().history_entry_count / 94;
    let read_count = count_absence_reads(&index, 0..20_000, &[deadline_ms]);
    assert!(read_count < 2 * page_count, "{read_count} of {page_count}");
}

#[test]
fn query_that_needs_only_live_tables_is_recognized_and_reads_no_cold_store() {
    let disks = Disks::new(1, true);
    let (mut chain, index) = disks.build_index(100);
    (0..200).for_each(|_| chain.push_slot([]));
    chain.catch_up(&index).unwrap();
    disks.cold.as_ref().unwrap().fail_after_operations(Some(0));
    for (slot, is_live) in [(60, false), (299, true)] {
        let queries = [HistoryQuery {
            key: build_key(9, 0, None),
            deadline_ms: Some(get_time_ms(slot)),
        }];
        assert_eq!(index.can_answer_from_live_tables(&queries), is_live);
        assert_eq!(
            index
                .look_up_history(&queries, index.get_tip().link.slot)
                .is_ok(),
            is_live
        );
    }
}

/// KB1034.
#[test]
fn verification_finds_each_damaged_or_missing_history_object() {
    let disks = Disks::new(1, true);
    drop(disks.build_index(400));
    let cold = disks.cold.as_ref().unwrap();
    let (store, root) = (ColdStore::from_memory(cold, 0), cold.get_root());
    let verify = || verify_cold_history(&disks.local.get_root(), &store);
    let names = list_files(cold, ".history");
    // A catalog lists 16 items.
    assert!(names.len() > 32, "{names:?}");
    for name in &names {
        verify().unwrap();
        let assert_named = || assert!(verify().unwrap_err().to_string().contains(name), "{name}");
        let file = root.open_file(name, OpenMode::Write).unwrap();
        let content = file.read_all().unwrap();
        let mut damaged = content.to_vec();
        damaged[9] ^= 1;
        file.write_at(0, &damaged).unwrap();
        assert_named();
        root.remove_file(name).unwrap();
        assert_named();
        root.create_file(name)
            .unwrap()
            .write_at(0, &content)
            .unwrap();
    }
}

/// KB1112.
#[test]
fn one_lost_object_makes_the_scrub_find_all_others() {
    let disks = Disks::new(1, true);
    let (chain, index) = disks.build_index(400);
    let cold = disks.cold.as_ref().unwrap();
    for name in list_files(cold, ".history") {
        cold.get_root().remove_file(&name).unwrap();
    }
    // One step in four scrubs.
    (0..4).for_each(|_| index.run_history_step(&chain).unwrap());
    assert!(index.get_statistics().lost_table_count > 2);
    // This step saves the manifest.
    index.run_history_step(&chain).unwrap();
    verify_cold_history(&disks.local.get_root(), &ColdStore::from_memory(cold, 0)).unwrap();
}
