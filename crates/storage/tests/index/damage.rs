//! Disk faults never cause a wrong answer, and cost only the repair of the damaged part.

use delmora_storage::{DiskFault, MemoryFileSystem, OpenMode, StorageError};
use strum::VariantArray;

use crate::lookups::{MEDIUM, build_large_chain};
use crate::model::{Disks, build_key, list_files};

const PAGE_BYTES: usize = 4096;

fn read_file(disk: &MemoryFileSystem, name: &str) -> Vec<u8> {
    disk.get_root()
        .open_file(name, OpenMode::Read)
        .unwrap()
        .read_all()
        .unwrap()
        .to_vec()
}

fn overwrite_pages(disk: &MemoryFileSystem, name: &str, page_index: usize, bytes: &[u8]) {
    let file = disk.get_root().open_file(name, OpenMode::Write).unwrap();
    file.write_at((page_index * PAGE_BYTES) as u64, bytes)
        .unwrap();
    file.sync_data().unwrap();
}

#[test]
fn stale_torn_and_misdirected_pages_are_repaired_from_parity() {
    let disks = Disks {
        options: MEDIUM,
        ..Disks::new(1, false)
    };
    let chain = build_large_chain(10, |_, number| build_key(0, number, None));
    chain.catch_up(&disks.open_index()).unwrap();
    let mut names = list_files(&disks.local, ".table");
    names.sort_by_key(|name| read_file(&disks.local, name).len());
    let name = names.pop().unwrap();
    let (original, other) = (
        read_file(&disks.local, &name),
        read_file(&disks.local, &names[0]),
    );
    let last_filter_page = original.len() / PAGE_BYTES - 12;
    let damages: [(usize, &[u8]); 5] = [
        (3, &other[3 * PAGE_BYTES..][..PAGE_BYTES]),
        (4, &original[..PAGE_BYTES]),
        (5, &[0; 512]),
        (30, &[0; 5 * PAGE_BYTES]),
        (last_filter_page, &[0; PAGE_BYTES]),
    ];
    for (page_index, bytes) in damages {
        overwrite_pages(&disks.local, &name, page_index, bytes);
        let index = disks.open_index();
        chain.check_entries(&index).unwrap();
        assert!(
            index.get_statistics().repaired_page_count > 0,
            "page {page_index}"
        );
        assert!(
            read_file(&disks.local, &name) == original,
            "page {page_index}"
        );
    }
}

#[test]
fn scrub_repairs_pages_and_parity_that_no_lookup_reads() {
    let disks = Disks::new(1, true);
    let (chain, index) = disks.build_index(120);
    (0..20).for_each(|_| chain.run_steps(&index).unwrap());
    let mut originals = Vec::new();
    for (disk, suffix) in [
        (&disks.local, ".table"),
        (disks.cold.as_ref().unwrap(), ".history"),
    ] {
        for (file_index, name) in list_files(disk, suffix).into_iter().enumerate() {
            let original = read_file(disk, &name);
            overwrite_pages(
                disk,
                &name,
                file_index % (original.len() / PAGE_BYTES),
                &[7; 16],
            );
            originals.push((disk, name, original));
        }
    }
    (0..20_000).for_each(|_| chain.run_steps(&index).unwrap());
    for (disk, name, original) in originals {
        assert!(read_file(disk, &name) == original, "{name}");
    }
    assert!(chain.read_slots.lock().is_empty());
}

#[test]
fn lost_table_is_restored_from_recent_and_permanent_slots_only() {
    let original = Disks::new(1, false);
    let (chain, _) = original.build_index(400);
    for name in list_files(&original.local, ".table") {
        let disks = Disks {
            local: original.local.create_snapshot(),
            ..Disks::new(0, false)
        };
        disks.local.get_root().remove_file(&name).unwrap();
        let index = disks.open_index();
        assert!(matches!(
            chain.check_entries(&index),
            Err(StorageError::IndexUnavailable)
        ));
        chain.wait_until_complete(&index);
        assert_eq!(index.get_statistics().lost_table_count, 1);
        let read_slots = std::mem::take(&mut *chain.read_slots.lock());
        assert!(
            read_slots.iter().all(|slot| !(11..240).contains(slot)),
            "{read_slots:?}"
        );
    }
}

#[test]
fn either_copy_of_the_manifest_suffices_even_if_the_other_is_stale() {
    for name in ["v2-0.manifest", "v2-1.manifest"] {
        let disks = Disks::new(1, false);
        let (mut chain, index) = disks.build_index(50);
        let stale = read_file(&disks.local, name);
        chain.push_mixed_slots(50);
        chain.catch_up(&index).unwrap();
        for content in [&stale[..], &[0; 16]] {
            overwrite_pages(&disks.local, name, 0, content);
            assert_eq!(
                disks.open_index().get_flushed_slot(),
                index.get_flushed_slot()
            );
        }
    }
}

#[test]
fn stale_manifests_are_detected_by_their_missing_tables() {
    let disks = Disks::new(1, false);
    let (mut chain, index) = disks.build_index(100);
    let stale = read_file(&disks.local, "v2-0.manifest");
    chain.push_mixed_slots(50);
    chain.catch_up(&index).unwrap();
    drop(index);
    for name in list_files(&disks.local, ".manifest") {
        overwrite_pages(&disks.local, &name, 0, &stale);
    }
    let index = disks.open_index();
    assert!(index.get_statistics().lost_table_count > 0);
    chain.wait_until_complete(&index);
}

#[test]
fn random_faults_of_both_disks_cause_no_wrong_answer() {
    let (mut repaired_count, mut lost_count) = (0, 0);
    for seed in 0..6 {
        let disks = Disks::new(seed, seed % 2 == 0);
        let (mut chain, index) = disks.build_index(30);
        for round in 0..27 {
            let fault = DiskFault::VARIANTS[round % DiskFault::VARIANTS.len()];
            for disk in [&disks.local].into_iter().chain(&disks.cold) {
                (0..=round % 4).for_each(|_| _ = disk.inject_fault(fault, ""));
            }
            chain.push_mixed_slots(6);
            chain.wait_until_complete(&index);
        }
        repaired_count += index.get_statistics().repaired_page_count;
        lost_count += index.get_statistics().lost_table_count;
    }
    assert!(
        repaired_count > 20 && lost_count > 20,
        "{repaired_count} {lost_count}"
    );
}

#[test]
fn full_disk_changes_no_answer_and_leaves_no_file() {
    let disks = Disks::new(1, false);
    let (mut chain, index) = disks.build_index(0);
    for _ in 0..20 {
        disks.local.set_full(true);
        chain.push_mixed_slots(7);
        let failure_count = std::iter::from_fn(|| chain.catch_up(&index).err()).count();
        assert!(failure_count > 0);
        chain.check_complete(&index);
        disks.local.set_full(false);
        chain.run_steps(&index).unwrap();
    }
    (0..100).for_each(|_| chain.run_steps(&index).unwrap());
    assert_eq!(
        list_files(&disks.local, ".table").len() as u64,
        index.get_statistics().table_count
    );
}
