//! Power losses, state sync and an archive that is behind the index.

use delmora_storage::{DiskIndex, StorageError, SyncSite};
use delmora_types::Slot;

use crate::model::{Chain, Disks, build_tip};

/// Cuts the power after each operation of a few flushes and merges. Returns whether the index
/// always kept its flushed slots and its files, and the fsyncs that it reached.
fn run_power_losses(disabled_site: Option<SyncSite>) -> (bool, Vec<SyncSite>) {
    let original = Disks::new(1, false);
    let (mut chain, index) = original.build_index(60);
    let flushed_slot = index.get_flushed_slot();
    drop(index);
    chain.push_mixed_slots(25);
    for operation_count in 0.. {
        let disks = Disks {
            local: original.local.create_snapshot(),
            ..Disks::new(0, false)
        };
        disks.local.disable_sync_site(disabled_site);
        // The second power loss interrupts the recovery from the first.
        for operation_count in [operation_count, operation_count % 7] {
            let index = disks.open_index();
            disks.local.fail_after_operations(Some(operation_count));
            if chain.catch_up(&index).is_ok() && operation_count >= 7 {
                assert!(index.get_statistics().history_entry_count > 0);
                return (true, Vec::from_iter(disks.local.get_reached_sync_sites()));
            }
            drop(index);
            disks.local.lose_power();
            disks.local.fail_after_operations(None);
        }
        let index = disks.open_index();
        let has_kept_slots = index.get_flushed_slot() >= flushed_slot;
        chain.wait_until_complete(&index);
        let statistics = index.get_statistics();
        if !has_kept_slots || statistics.lost_table_count + statistics.repaired_page_count > 0 {
            break;
        }
    }
    (false, Vec::new())
}

#[test]
fn power_loss_at_every_operation_loses_nothing_and_each_fsync_is_necessary() {
    let (is_intact, sites) = run_power_losses(None);
    assert!(is_intact);
    assert_eq!(sites.len(), 3);
    for site in sites {
        assert!(!run_power_losses(Some(site)).0, "{site}");
    }
}

/// Sends the live updates of the last `slot_count` missing slots, as a peer does.
pub fn load_missing_slots(chain: &Chain, index: &DiskIndex, slot_count: u64) -> bool {
    let Some(missing) = index.list_missing_ranges().into_iter().next() else {
        return false;
    };
    let (first, last) = (
        missing
            .end()
            .saturating_sub(slot_count - 1)
            .max(*missing.start()),
        *missing.end(),
    );
    let mut updates = chain.key_lists[first.0 as usize - 1..last.0 as usize].concat();
    let live_from_ms = index.get_live_from_ms();
    updates.retain(|update| update.entry.retain_until_ms >= live_from_ms);
    index
        .load_key_lists(first..=last, live_from_ms, &updates)
        .unwrap();
    true
}

#[test]
fn state_sync_resumes_after_a_power_loss_and_history_follows_the_restored_blocks() {
    for backup_slot in [0, 120] {
        let disks = Disks::new(1, false);
        let (mut chain, index) = disks.build_index(backup_slot);
        chain.push_mixed_slots(300 - backup_slot);
        chain.first_stored_slot = 301;
        index.skip_to(build_tip(300));
        (0..6).for_each(|_| assert!(load_missing_slots(&chain, &index, 6)));
        assert!(matches!(
            chain.check_history(&index),
            Err(StorageError::IndexUnavailable)
        ));
        drop(index);
        disks.local.lose_power();

        let index = disks.open_index();
        assert!(*index.list_missing_ranges()[0].end() < Slot(280));
        // The network has moved on.
        chain.push_mixed_slots(20);
        chain.first_stored_slot = 321;
        index.skip_to(build_tip(320));
        assert_eq!(index.list_missing_ranges().len(), 2);
        while load_missing_slots(&chain, &index, 6) {}
        chain.push_mixed_slots(10);
        chain.catch_up(&index).unwrap();
        chain.check_entries(&index).unwrap();

        let indeterminate_counts = [321, 200, 1].map(|first_stored_slot| {
            chain.first_stored_slot = first_stored_slot;
            (0..400).for_each(|_| chain.run_steps(&index).unwrap());
            chain.check_history(&index).unwrap()
        });
        assert!(
            indeterminate_counts.is_sorted_by(|earlier, later| earlier > later),
            "{indeterminate_counts:?}"
        );
        chain.check_complete(&index);
    }
}

#[test]
fn discarded_index_is_refilled_from_a_shorter_chain() {
    for slot_count in [20, 130, 195] {
        let disks = Disks::new(1, false);
        disks.build_index(200);
        let (mut chain, _) = Disks::new(2, false).build_index(slot_count);
        let index = disks.open_index();
        index.discard_slots(build_tip(0)).unwrap();
        index.skip_to(build_tip(slot_count));
        while index.run_refill_step(&chain).unwrap() {}
        while chain.get_last_slot() < 220 {
            chain.check_entries(&index).unwrap();
            chain.push_mixed_slots(9);
            chain.catch_up(&index).unwrap();
        }
        chain.wait_until_complete(&index);
    }
}
