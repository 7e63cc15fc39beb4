//! WAL recovery after arbitrary damage: it delivers only appended records, in order, and reports
//! a gap before the last fsync's records as damage.
#![no_main]

use delmora_fuzz::{Patch, apply_patch};
use delmora_storage::{MemoryFileSystem, OpenMode, Wal, WalOptions};

/// The `retain_through` and the payload of each record.
type Records = Vec<(u64, Vec<u8>)>;

fn open_log(disk: &MemoryFileSystem) -> (Wal, bool, Records) {
    let options = WalOptions {
        segment_bytes: 2048,
        ..WalOptions::default()
    };
    let mut records = Vec::new();
    let visit_record = |index, payload: &[u8]| records.push((index, payload.to_vec()));
    let (wal, recovery) = Wal::open(disk.get_root(), options, visit_record).unwrap();
    (wal, recovery.is_damaged, records)
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Patch>, Vec<Vec<u8>>)| {
    let (patches, payloads) = input;
    let disk = MemoryFileSystem::new(0);
    let (mut wal, ..) = open_log(&disk);
    for (index, payload) in (0..).zip(&payloads) {
        wal.append(index, payload).unwrap();
        wal.sync().unwrap();
    }
    let read_file = |name: String| {
        let file = disk.get_root().open_file(&name, OpenMode::Read).unwrap();
        (name, file.read_all().unwrap().to_vec())
    };
    let mut files: Vec<_> = disk
        .get_root()
        .list_files()
        .unwrap()
        .into_iter()
        .map(read_file)
        .collect();
    patches
        .iter()
        .for_each(|patch| apply_patch(&mut files, patch));
    for (name, content) in &files {
        let file = disk.get_root().create_file(name).unwrap();
        file.write_at(0, content).unwrap();
        file.set_length(content.len() as u64).unwrap();
    }

    let (_, is_damaged, records) = open_log(&disk);
    assert!(records.is_sorted_by(|left, right| left.0 < right.0));
    assert!(
        records
            .iter()
            .all(|(index, payload)| payloads[*index as usize] == *payload)
    );
    let is_prefix = records
        .last()
        .is_none_or(|(index, _)| *index as usize + 1 == records.len());
    assert!(is_prefix || is_damaged);
    assert!(!patches.is_empty() || (records.len() == payloads.len() && !is_damaged));
    let (_, is_still_damaged, records_again) = open_log(&disk);
    assert_eq!((is_still_damaged, records_again), (is_damaged, records));
});
