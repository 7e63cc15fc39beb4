//! Entries that have left the window.

use delmora_storage::{HistoryAnswer, HistoryQuery, MemoryFileSystem};

use crate::model::{Disks, build_key, build_tip, get_time_ms, list_files};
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
