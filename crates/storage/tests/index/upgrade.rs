//! An index of an earlier release is rebuilt, unless release 0.4.0 has checked it.

use delmora_storage::{
    DiskIndex, HistoryAnswer, HistoryQuery, MemoryFileSystem, OpenMode, StorageError,
};
use delmora_types::Slot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::model::{Chain, Disks, build_key, build_tip, get_time_ms, list_files};
use crate::recovery::load_missing_slots;

/// Rewrites the file `name` as release 0.2.0 does.
fn remove_trailer(disk: &MemoryFileSystem, name: &str) {
    let file = disk.get_root().open_file(name, OpenMode::Read).unwrap();
    let bytes = file.read_all().unwrap();
    let length = 12 + u32::from_be_bytes(bytes[8..12].try_into().unwrap()) as usize;
    let file = disk.get_root().create_file(name).unwrap();
    file.write_at(0, &bytes[..length]).unwrap();
}

/// Appends the trailer with `content` to the file `name`, after its first `value_count` values.
pub fn append_trailer(disk: &MemoryFileSystem, name: &str, value_count: usize, content: &[u8]) {
    let file = disk.get_root().open_file(name, OpenMode::Read).unwrap();
    let mut bytes = file.read_all().unwrap().to_vec();
    let skip_value = |offset: usize, _| {
        offset + 12 + u32::from_be_bytes(bytes[offset + 8..][..4].try_into().unwrap()) as usize
    };
    bytes.truncate((0..value_count).fold(0, skip_value));
    bytes.extend(xxh3_64_with_seed(content, xxh3_64(&bytes)).to_be_bytes());
    bytes.extend((content.len() as u32).to_be_bytes());
    bytes.extend(content);
    let file = disk.get_root().create_file(name).unwrap();
    file.write_at(0, &bytes).unwrap();
}

fn start_index(disks: &Disks, chain: &Chain) -> DiskIndex {
    let index = disks.open_index();
    if index.get_flushed_slot() == Slot(0) {
        index.skip_to(build_tip(chain.get_last_slot()));
    }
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
fn index_of_version_2_answers_nothing_until_its_live_entries_are_rebuilt() {
    let disks = Disks::new(1, false);
    let (mut chain, _) = disks.build_index(400);
    // The second upgrade follows a rollback.
    for _ in 0..2 {
        let index = upgrade_index(&disks, &chain);
        let result = chain.check_entries(&index);
        assert!(matches!(result, Err(StorageError::IndexUnavailable)));
        chain.first_stored_slot = u64::MAX;
        chain.run_steps(&index).unwrap();
        assert_eq!(list_files(&disks.local, ".history"), [""; 0]);
        while load_missing_slots(&chain, &index, 50) {}
        chain.check_entries(&index).unwrap();

        // Five windows have 200 slots.
        chain.first_stored_slot = 200;
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        assert!(is_unused_id_absent(&index, get_time_ms(320)));
        assert!(!is_unused_id_absent(&index, get_time_ms(100)));
        chain.first_stored_slot = 1;
        chain.wait_until_complete(&index);
    }
}

#[test]
fn recheck_of_release_0_4_0_counts_once_it_has_added_its_gaps() {
    for has_gaps in [false, true] {
        let disks = Disks::new(1, false);
        disks.build_index(100);
        for name in list_files(&disks.local, ".manifest") {
            let recheck = [&[3, 1][..], &[0; 16], &[has_gaps.into()]].concat();
            append_trailer(&disks.local, &name, 1, &recheck);
            append_trailer(&disks.local, &name, 2, &[4]);
        }
        assert_eq!(disks.open_index().get_flushed_slot() > Slot(0), has_gaps);
    }
}

#[test]
fn the_rebuild_of_a_chain_with_few_transfers_keeps_its_progress_over_a_restart() {
    let (disks, mut chain) = (Disks::new(1, false), Chain::default());
    (0..10_000).for_each(|_| chain.push_slot([]));
    chain.catch_up(&disks.open_index()).unwrap();
    let mut index = upgrade_index(&disks, &chain);
    // Each process reads under half of the blocks.
    for _ in 0..3 {
        (0..300).for_each(|_| chain.run_steps(&index).unwrap());
        drop(index);
        index = start_index(&disks, &chain);
    }
    assert!(is_unused_id_absent(&index, get_time_ms(100)));
}

#[test]
fn one_copy_without_a_trailer_starts_no_rebuild() {
    for name in ["v2-0.manifest", "v2-1.manifest"] {
        let disks = Disks::new(1, false);
        let (chain, _) = disks.build_index(100);
        remove_trailer(&disks.local, name);
        let index = start_index(&disks, &chain);
        assert!(is_unused_id_absent(&index, get_time_ms(50)));
    }
}

#[test]
fn summary_is_complete_only_after_the_rebuild() {
    for is_rebuilt in [false, true] {
        let mut disks = Disks::new(1, true);
        let (mut chain, _) = disks.build_index(400);
        remove_trailer(disks.cold.as_ref().unwrap(), "v2-history.summary");
        let index = upgrade_index(&disks, &chain);
        while load_missing_slots(&chain, &index, 50) {}
        chain.first_stored_slot = if is_rebuilt { 1 } else { 200 };
        chain.push_mixed_slots(200);
        chain.catch_up(&index).unwrap();
        drop(index);

        disks.local = MemoryFileSystem::new(2);
        let index = start_index(&disks, &chain);
        while load_missing_slots(&chain, &index, 50) {}
        chain.first_stored_slot = 200;
        (0..200).for_each(|_| chain.run_steps(&index).unwrap());
        assert_eq!(is_unused_id_absent(&index, get_time_ms(100)), is_rebuilt);
    }
}
