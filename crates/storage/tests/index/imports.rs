//! An import makes an id permanent under any earlier slot and any fingerprint, also false ones.

use std::collections::BTreeMap;

use delmora_storage::{DiskIndex, HistoryAnswer, HistoryQuery};
use delmora_types::{IndexEntry, IndexUpdate, Slot, TransferKey};

use crate::model::{Chain, Disks, build_key, get_time_ms};

/// Adds a slot that imports each id of `chain` under `slot`, unless its entry is still live.
fn push_import(chain: &mut Chain, slot: u64) -> BTreeMap<TransferKey, IndexEntry> {
    let start_ms = get_time_ms(chain.get_last_slot() + 1);
    let entry = IndexEntry {
        slot: Slot(slot),
        fingerprint: [slot as u8; 16],
        retain_until_ms: IndexEntry::PERMANENT,
    };
    let dead = (chain.entries.iter())
        .filter(|(_, uses)| uses.iter().all(|entry| entry.retain_until_ms < start_ms));
    let imported = BTreeMap::from_iter(dead.map(|(key, _)| (*key, entry)));
    (chain.key_lists).push(Vec::from_iter(
        imported.keys().map(|&key| IndexUpdate { key, entry }),
    ));
    imported
}

fn look_up_history(index: &DiskIndex, key: TransferKey, deadline_ms: Option<u64>) -> HistoryAnswer {
    let answers = index.look_up_history(
        &[HistoryQuery { key, deadline_ms }],
        index.get_tip().link.slot,
    );
    answers.unwrap()[0]
}

#[track_caller]
fn check_imports(chain: &Chain, index: &DiskIndex, imported: &BTreeMap<TransferKey, IndexEntry>) {
    let entries = index
        .look_up_keys(&Vec::from_iter(imported.keys().copied()))
        .unwrap();
    assert!(entries.into_iter().eq(imported.values().copied().map(Some)));
    for (&key, &entry) in imported {
        let now_ms = get_time_ms(chain.get_last_slot());
        for deadline_ms in [None, Some(now_ms)] {
            assert_eq!(
                look_up_history(index, key, deadline_ms),
                HistoryAnswer::Applied(entry)
            );
        }
        // The deadline of each earlier use still finds that use.
        for used in &chain.entries[&key] {
            let answer = look_up_history(index, key, Some(get_time_ms(used.slot.0)));
            assert!(
                matches!(answer, HistoryAnswer::Applied(found) if found.slot == used.slot),
                "{answer:?} for {used:?}"
            );
        }
    }
}

#[test]
fn imported_entry_outranks_dead_ones_of_later_slots_through_every_merge() {
    let (disks, mut chain) = (Disks::new(1, true), Chain::default());
    chain.push_mixed_slots(150);
    let index = disks.open_index();
    let mut imported = push_import(&mut chain, 1);
    chain.catch_up(&index).unwrap();
    assert!(imported.len() > 300);
    check_imports(&chain, &index, &imported);

    // A second import raises the slot.
    let entry = IndexEntry {
        slot: Slot(2),
        fingerprint: [0; 16],
        retain_until_ms: IndexEntry::PERMANENT,
    };
    imported.values_mut().for_each(|stored| *stored = entry);
    (chain.key_lists).push(Vec::from_iter(
        imported.keys().map(|&key| IndexUpdate { key, entry }),
    ));
    let merge_count = index.get_statistics().merge_count;
    for round in 0..8 {
        for slot in 0..40 {
            chain.push_slot(
                (0..8).map(|number| build_key(7, round << 16 | slot << 8 | number, None)),
            );
        }
        chain.catch_up(&index).unwrap();
        check_imports(&chain, &index, &imported);
    }
    let statistics = index.get_statistics();
    assert!(statistics.merge_count > merge_count + 50 && statistics.history_entry_count > 2_000);
    assert_eq!(
        (
            statistics.missing_slot_count,
            statistics.missing_history_slot_count
        ),
        (0, 0)
    );
}
