//! Answers and their cost on an intact disk.

use std::sync::atomic::{AtomicU64, Ordering};

use delmora_storage::{DiskFileSystem, DiskIndex, IndexOptions};
use delmora_types::{MemberId, Slot, TransferIndex, TransferKey};

use crate::model::{Chain, Disks, WINDOW_MS, build_key, build_tip, get_time_ms, open_index};
use crate::upgrade::append_trailer;

/// The default proportions at about a thousandth of the size. Filters for 100,000 entries do not fit.
pub const MEDIUM: IndexOptions = IndexOptions {
    filter_memory_bytes: 90_000,
    flush_entry_count: 2_499,
    flush_slot_count: 256,
    merge_factor: 3,
    table_entry_count: 60_000,
};

fn count_reads(index: &DiskIndex, keys: impl Iterator<Item = TransferKey>) -> u64 {
    let previous_count = index.get_statistics().read_count;
    index.look_up_keys(&keys.collect::<Vec<_>>()).unwrap();
    index.get_statistics().read_count - previous_count
}

fn count_reads_of_absent_keys(index: &DiskIndex) -> u64 {
    count_reads(index, (0..10_000).map(|number| build_key(9, number, None)))
}

/// Returns a chain of `slot_count` slots with 2,500 keys each, which get their slot and a number.
pub fn build_large_chain(slot_count: u64, create_key: impl Fn(u64, u64) -> TransferKey) -> Chain {
    let mut chain = Chain::default();
    for slot in 1..=slot_count {
        chain.push_slot((0..2_500).map(|index| create_key(slot, slot * 2_500 + index)));
    }
    chain
}

fn build_medium_index(seed: u64, chain: &Chain, filter_memory_bytes: u64) -> DiskIndex {
    let options = IndexOptions {
        filter_memory_bytes,
        table_entry_count: 24_000,
        ..MEDIUM
    };
    build_index_with(seed, chain, options)
}

fn build_index_with(seed: u64, chain: &Chain, options: IndexOptions) -> DiskIndex {
    let index = Disks {
        options,
        ..Disks::new(seed, false)
    }
    .open_index();
    chain.catch_up(&index).unwrap();
    // Completes the running merges.
    (0..400).for_each(|_| chain.run_steps(&index).unwrap());
    index
}

#[test]
fn answers_match_the_model_through_many_windows_and_restarts() {
    for seed in 0..4 {
        let disks = Disks::new(seed, seed % 2 == 0);
        let (mut chain, _) = disks.build_index(0);
        for round in 0..8 {
            let index = disks.open_index();
            index.set_max_block_bytes(2_000_000 + round % 2 * 1_500);
            for _ in 0..10 + round {
                chain.push_mixed_slots(5);
                chain.catch_up(&index).unwrap();
                chain.check_entries(&index).unwrap();
            }
            chain.check_complete(&index);
        }
        assert!(chain.read_slots.lock().is_empty());
    }
}

#[test]
fn full_and_overflowing_pages_match_the_model_on_a_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(
        DiskFileSystem::get_directory(directory.path()).unwrap(),
        MEDIUM,
        None,
    )
    .unwrap();
    let chain = build_large_chain(70, |_, number| build_key(0, number, None));
    chain.catch_up(&index).unwrap();
    chain.check_entries(&index).unwrap();
    assert!(index.get_statistics().history_entry_count > 30_000);
}

#[test]
fn consecutive_ids_cost_about_one_read_and_spare_memory_removes_it() {
    let chain = build_large_chain(40, |_, number| TransferKey {
        id: u128::from(number).to_be_bytes(),
        ..build_key(0, 0, None)
    });
    for (memory_bytes, expected_reads) in [(90_000, 6_000..12_000), (1 << 20, 0..200)] {
        let index = build_medium_index(1, &chain, memory_bytes);
        let (statistics, read_count) = (index.get_statistics(), count_reads_of_absent_keys(&index));
        assert!(statistics.filter_bytes <= memory_bytes);
        assert!(
            statistics.table_bytes < 52 * statistics.entry_count,
            "{statistics:?}"
        );
        assert!(expected_reads.contains(&read_count), "{read_count} reads");
    }
}

#[test]
fn a_large_lookup_reads_each_page_once() {
    let chain = build_large_chain(12, |_, number| build_key(0, number, None));
    let index = build_medium_index(1, &chain, 1 << 20);
    let keys = (2_500..30_000).map(|number| build_key(0, number, None));
    let read_count = count_reads(&index, keys);
    assert!((200..1_000).contains(&read_count), "{read_count} reads");
    chain.check_entries(&index).unwrap();
}

#[test]
fn time_ordered_ids_need_no_read_even_if_another_member_sends_future_ids() {
    let chain = build_large_chain(20, |slot, number| match number % 100 {
        0 => build_key(1, number, Some(get_time_ms(slot) + WINDOW_MS)),
        1 => build_key(0, number, None),
        _ => build_key(0, number, Some(get_time_ms(slot))),
    });
    let index = build_medium_index(1, &chain, 0);
    let build_new_keys =
        |member| (0..100).map(move |number| build_key(member, number, Some(get_time_ms(21))));
    assert_eq!(count_reads(&index, build_new_keys(0)), 0);
    assert!(count_reads(&index, build_new_keys(1)) >= 100);
    chain.check_entries(&index).unwrap();
}

#[test]
fn the_late_ids_of_a_backlog_need_no_read_and_a_restart_forgets_no_entry() {
    // Member 1 is ten slots behind.
    let chain = build_large_chain(30, |slot, number| {
        let member = number % 2;
        build_key(
            member as u32,
            number,
            Some(get_time_ms(slot.saturating_sub(10 * member))),
        )
    });
    let options = IndexOptions {
        filter_memory_bytes: 0,
        ..MEDIUM
    };
    let disks = Disks {
        options,
        ..Disks::new(1, false)
    };
    let index = disks.open_index();
    chain.catch_up(&index).unwrap();
    let build_new_keys = || (0..100).map(|number| build_key(1, number, Some(get_time_ms(21))));
    assert_eq!(count_reads(&index, build_new_keys()), 0);
    chain.check_entries(&index).unwrap();
    drop(index);
    let index = disks.open_index();
    chain.catch_up(&index).unwrap();
    chain.check_entries(&index).unwrap();
}

#[test]
fn with_large_blocks_the_repeats_of_recently_flushed_slots_need_no_read() {
    let chain = build_large_chain(30, |_, number| build_key(0, number, None));
    let disks = Disks {
        options: MEDIUM,
        ..Disks::new(1, false)
    };
    let index = disks.open_index();
    index.set_max_block_bytes(2_125_000);
    chain.catch_up(&index).unwrap();
    let list_keys =
        |slot: u64| (slot * 2_500..(slot + 1) * 2_500).map(|number| build_key(0, number, None));
    assert!(index.get_flushed_slot() >= Slot(27));
    assert_eq!(count_reads(&index, list_keys(27)), 0);
    assert!(count_reads(&index, list_keys(5)) > 0);
    chain.check_entries(&index).unwrap();
}

/// KB950.
#[test]
fn with_unused_filter_memory_the_repeats_of_recently_flushed_slots_need_no_read() {
    let chain = build_large_chain(30, |_, number| build_key(0, number, None));
    for (filter_memory_bytes, has_reads) in [(256 << 20, false), (64 << 20, true)] {
        let index = build_medium_index(1, &chain, filter_memory_bytes);
        let keys = (50_000..52_500).map(|number| build_key(0, number, None));
        assert!(index.get_flushed_slot() >= Slot(27));
        assert_eq!(count_reads(&index, keys) > 0, has_reads);
        chain.check_entries(&index).unwrap();
    }
}

#[test]
fn post_dated_ids_are_recorded_across_a_restart_and_an_upgrade() {
    let disks = Disks::new(1, false);
    let (mut chain, index) = disks.build_index(0);
    chain.last_permanent_slot = 0;
    let [early_ms, post_dated_ms] =
        [WINDOW_MS, 9 * WINDOW_MS].map(|lead_ms| get_time_ms(1) + lead_ms);
    chain.push_slot([
        build_key(0, 0, Some(early_ms)),
        build_key(1, 1, Some(post_dated_ms)),
    ]);
    chain.catch_up(&index).unwrap();
    let slots = Slot(1)..=Slot(u64::MAX);
    let list_times = |index: &DiskIndex| {
        let local = index.get_post_dated_times(&slots);
        let times_ms = [0, 1].map(|member| local.times.get_time_ms(MemberId(member)));
        (times_ms, local.unknown_through_ms)
    };
    let exact = ([None, Some(post_dated_ms)], None);
    assert_eq!(list_times(&index), exact);
    (0..100).for_each(|_| chain.push_slot([]));
    chain.catch_up(&index).unwrap();
    drop(index);
    assert_eq!(list_times(&disks.open_index()), exact);
    // Release 0.4.0 recorded every id that was ahead of the chain.
    for name in ["v2-0.manifest", "v2-1.manifest"] {
        append_trailer(&disks.local, name, 2, &[4]);
    }
    let index = disks.open_index();
    let upgrade_ms = index.get_tip().link.window_start_ms;
    let inherited = ([Some(early_ms), Some(post_dated_ms)], Some(upgrade_ms));
    assert_eq!(list_times(&index), inherited);
    while index.run_post_dated_scan_step(&slots, &chain).unwrap() {}
    assert_eq!(list_times(&index), exact);
}

#[test]
fn ids_that_are_extended_in_every_slot_keep_few_entries() {
    let (mut chain, index) = Disks::new(1, false).build_index(0);
    chain.last_permanent_slot = 0;
    (0..400).for_each(|_| chain.push_slot((0..10).map(|number| build_key(0, number, None))));
    chain.catch_up(&index).unwrap();
    chain.check_complete(&index);
    assert!(
        index.get_statistics().entry_count <= 60,
        "{:?}",
        index.get_statistics()
    );
}

#[test]
fn execution_reuses_an_earlier_lookup_across_flushes() {
    let disks = Disks {
        options: IndexOptions {
            filter_memory_bytes: 0,
            ..IndexOptions::SMALL
        },
        ..Disks::new(1, false)
    };
    let (mut chain, index) = disks.build_index(30);
    let keys: Vec<_> = (0..50).map(|number| build_key(5, number, None)).collect();
    assert_eq!(index.find_cached_entries(&keys), None);
    assert_eq!(index.look_up_keys(&keys).unwrap(), [None; 50]);
    chain.push_slot([keys[0]]);
    chain.push_mixed_slots(20);
    chain.catch_up(&index).unwrap();
    assert_eq!(index.find_cached_entries(&keys[1..]).unwrap(), [None; 49]);
    assert_eq!(index.find_entries(&keys[1..]).unwrap(), [None; 49]);
    assert_eq!(index.get_statistics().execution_read_count, 0);
    assert_eq!(
        index.find_entries(&keys[..1]).unwrap()[0].unwrap().slot,
        Slot(31)
    );
}

#[test]
fn execution_and_a_late_prefetch_read_each_key_once() {
    let chain = build_large_chain(4, |_, number| build_key(0, number, None));
    let concurrent = build_medium_index(1, &chain, 0);
    let keys: Vec<_> = (0..10_000)
        .map(|number| build_key(9, number, None))
        .collect();
    std::thread::scope(|scope| {
        scope.spawn(|| concurrent.prefetch_keys(&keys).unwrap());
        concurrent.find_entries(&keys).unwrap();
    });
    // Adjacent probes of one page share a read only within a group of 1,024 prefetched keys, so the
    // counts must equal those of a sequential run in which the same groups were prefetched.
    let get_counts = |index: &DiskIndex| {
        let statistics = index.get_statistics();
        (statistics.read_count, statistics.execution_read_count)
    };
    let count_sequential_reads = |group_count: usize| {
        let index = build_medium_index(1, &chain, 0);
        let (prefetched, remaining) = keys.split_at(keys.len().min(1_024 * group_count));
        index.prefetch_keys(prefetched).unwrap();
        index.find_entries(remaining).unwrap();
        get_counts(&index)
    };
    let expected = Vec::from_iter((0..=keys.len().div_ceil(1_024)).map(count_sequential_reads));
    let counts = get_counts(&concurrent);
    assert!(
        expected.contains(&counts),
        "counts are {counts:?}, expected one of {expected:?}"
    );
}

#[test]
fn lookups_that_race_with_insertions_and_flushes_leave_no_stale_result() {
    let options = IndexOptions {
        filter_memory_bytes: 0,
        flush_entry_count: 4,
        ..IndexOptions::SMALL
    };
    let (mut chain, index) = Disks {
        options,
        ..Disks::new(1, false)
    }
    .build_index(0);
    chain.last_permanent_slot = u64::MAX;
    let build_keys = |slot: u64| (0..3).map(move |member| build_key(member, slot, None));
    let next_slot = AtomicU64::new(1);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for slot in 1..=600 {
                chain.push_slot(build_keys(slot));
                index.insert_slot(build_tip(slot), chain.key_lists.last().unwrap());
                next_slot.store(slot + 1, Ordering::Relaxed);
                chain.run_steps(&index).unwrap();
            }
        });
        while !writer.is_finished() {
            let slots = (next_slot.load(Ordering::Relaxed)..).take(3);
            let unknown_keys =
                (0..rand::random_range(0..60)).map(|_| build_key(9, rand::random(), None));
            count_reads(&index, slots.flat_map(build_keys).chain(unknown_keys));
        }
    });
    chain.check_entries(&index).unwrap();
}

#[test]
fn prefilled_index_costs_as_much_as_one_that_was_written_slot_by_slot() {
    // The root is distributed every 22,750 to 27,500 entries, and both indexes are between two of those.
    let chain = build_large_chain(36, |_, number| build_key(0, number, None));
    let measure_costs = |index: &DiskIndex| {
        let (initial, read_count) = (index.get_statistics(), count_reads_of_absent_keys(index));
        // Two further windows, in which all of the initial entries expire.
        let mut chain = Chain::default();
        (0..index.get_tip().link.slot.0).for_each(|_| chain.push_slot([]));
        for slot in 0..80 {
            chain.push_slot((0..2_500).map(|number| build_key(1, slot * 2_500 + number, None)));
        }
        chain.catch_up(index).unwrap();
        let last = index.get_statistics();
        [
            initial.entry_count,
            initial.table_bytes,
            read_count,
            last.written_bytes - initial.written_bytes,
            last.history_entry_count,
        ]
    };
    // The reads depend on the merges that are due, so several indexes of each kind are summed.
    let (mut written, mut prefilled) = ([0; 5], [0; 5]);
    for seed in 0..6 {
        let options = IndexOptions {
            filter_memory_bytes: 70_000 + 4_000 * seed,
            table_entry_count: 26_000,
            ..MEDIUM
        };
        let indexes =
            [&chain, &Chain::default()].map(|chain| build_index_with(seed, chain, options));
        indexes[1].prefill_entries(90_000).unwrap();
        for (totals, index) in [&mut written, &mut prefilled].into_iter().zip(&indexes) {
            (totals.iter_mut().zip(measure_costs(index))).for_each(|(total, cost)| *total += cost);
        }
    }
    for (expected, found) in written.into_iter().zip(prefilled) {
        assert!(
            expected.abs_diff(found) * 10 <= expected,
            "{written:?} {prefilled:?}"
        );
    }
}
