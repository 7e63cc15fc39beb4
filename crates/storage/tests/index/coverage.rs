//! The invariant of the index: each retained entry is in a readable table or in a gap.

use delmora_storage::{DiskIndex, HistoryAnswer, HistoryQuery, MemoryFileSystem};
use delmora_types::IndexEntry;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::{Chain, Disks, build_tip, list_files};
use crate::recovery::load_missing_slots;

/// Brings a newly opened `index` to the end of `chain` as a start does: by a replay if it has no
/// more than `max_replayed_count` slots to insert, and otherwise by a state sync.
pub fn start_index(chain: &Chain, index: &DiskIndex, max_replayed_count: u64) {
    let (index_slot, last_slot) = (index.get_tip().link.slot.0, chain.get_last_slot());
    if last_slot - index_slot > max_replayed_count {
        index.skip_to(build_tip(last_slot));
    }
    for slot in index.get_tip().link.slot.0 + 1..=last_slot {
        index.insert_slot(build_tip(slot), &chain.key_lists[slot as usize - 1]);
    }
    while load_missing_slots(chain, index, 50) {}
}

/// Returns the number of applied entries whose absence `index` confirms.
pub fn count_uncovered_entries(chain: &Chain, index: &DiskIndex) -> usize {
    let mut expected = Vec::new();
    for (&key, entries) in &chain.entries {
        expected.extend(entries.iter().map(|entry| {
            let deadline_ms =
                Some(entry.retain_until_ms).filter(|time_ms| *time_ms != IndexEntry::PERMANENT);
            (HistoryQuery { key, deadline_ms }, *entry)
        }));
    }
    let queries = Vec::from_iter(expected.iter().map(|(query, _)| *query));
    let answers = index.look_up_history(&queries, index.get_tip().link.slot);
    (answers.unwrap().into_iter().zip(expected))
        .filter(|(answer, (_, entry))| {
            ![HistoryAnswer::Applied(*entry), HistoryAnswer::Indeterminate].contains(answer)
        })
        .count()
}

/// Checks the invariant on a copy of `disks`, so that no repair of the original starts. A gap
/// also hides the holes of other slots, so the last round follows the refill of all gaps.
pub fn check_coverage(chain: &mut Chain, disks: &Disks) {
    let copy = Disks {
        local: disks.local.create_snapshot(),
        cold: disks.cold.as_ref().map(MemoryFileSystem::create_snapshot),
        options: disks.options,
    };
    let index = copy.open_index();
    let first_stored_slot = std::mem::replace(&mut chain.first_stored_slot, 1);
    for _ in 0..2 {
        start_index(chain, &index, u64::MAX);
        assert_eq!(count_uncovered_entries(chain, &index), 0);
        while index.get_statistics().missing_history_slot_count > 0 {
            index.run_refill_step(chain).unwrap();
        }
    }
    chain.first_stored_slot = first_stored_slot;
}

#[test]
fn backup_that_adopts_its_own_tables_as_lost_gets_a_gap_for_them() {
    let mut disks = Disks::new(1, true);
    let (mut chain, _) = disks.build_index(300);
    let backup = disks.local.create_snapshot();
    chain.first_stored_slot = u64::MAX;
    disks.cold = Some(MemoryFileSystem::new(2));
    let index = disks.open_index();
    start_index(&chain, &index, 20);
    assert_eq!(count_uncovered_entries(&chain, &index), 0);
    chain.push_mixed_slots(100);
    chain.catch_up(&index).unwrap();
    drop(index);

    disks.local = backup;
    let index = disks.open_index();
    start_index(&chain, &index, 20);
    (0..3).for_each(|_| chain.run_steps(&index).unwrap());
    check_coverage(&mut chain, &disks);
    chain.first_stored_slot = 1;
    chain.wait_until_complete(&index);
}

#[test]
fn random_losses_backups_and_adoptions_leave_every_entry_covered() {
    for seed in 0..16 {
        let (random, mut disks) = (&mut SmallRng::seed_from_u64(seed), Disks::new(seed, true));
        let (mut chain, mut index) = disks.build_index(120);
        let mut backups = vec![disks.local.create_snapshot()];
        for _ in 0..20 {
            drop(index);
            let mut remove_file = |disk: &MemoryFileSystem, suffix| {
                if let Some(name) = list_files(disk, suffix).choose(random) {
                    disk.get_root().remove_file(name).unwrap();
                }
            };
            let cold = disks.cold.as_ref().unwrap();
            match disks.local.get_root().generate_salt() % 10 {
                0..=2 => remove_file(cold, ".history"),
                3 => remove_file(&disks.local, ".table"),
                4 => disks.cold = Some(MemoryFileSystem::new(random.random())),
                5 => disks.local = MemoryFileSystem::new(random.random()),
                6 => backups.push(disks.local.create_snapshot()),
                _ => disks.local = backups.choose(random).unwrap().create_snapshot(),
            }
            index = disks.open_index();
            start_index(&chain, &index, 20);
            // Without old blocks, the refill of history stays incomplete.
            chain.first_stored_slot = random.random_range(1..4 * chain.get_last_slot());
            if random.random() {
                assert_eq!(count_uncovered_entries(&chain, &index), 0, "seed {seed}");
                start_index(&chain, &index, 20);
            }
            chain.push_mixed_slots(random.random_range(1..20));
            chain.catch_up(&index).unwrap();
            check_coverage(&mut chain, &disks);
        }
        chain.first_stored_slot = 1;
        chain.wait_until_complete(&index);
    }
}

#[test]
fn single_lost_object_is_covered_after_the_restore_of_a_backup() {
    // Dead entries that stay in a live table can keep the summary incomplete from an early time.
    for slot_count in (100..220).step_by(20) {
        let original = Disks::new(1, true);
        let (mut chain, _) = original.build_index(slot_count);
        chain.push_mixed_slots(10);
        chain.first_stored_slot = u64::MAX;
        for name in list_files(original.cold.as_ref().unwrap(), ".history") {
            let cold = original.cold.as_ref().unwrap().create_snapshot();
            cold.get_root().remove_file(&name).unwrap();
            let mut disks = Disks {
                cold: Some(cold),
                ..Disks::new(0, false)
            };
            for max_replayed_count in [u64::MAX, 0] {
                disks.local = original.local.create_snapshot();
                let index = disks.open_index();
                start_index(&chain, &index, max_replayed_count);
                index.run_history_step(&chain).unwrap();
                assert_eq!(count_uncovered_entries(&chain, &index), 0, "{name}");
                index.run_history_step(&chain).unwrap();
            }
            check_coverage(&mut chain, &disks);
        }
    }
}
