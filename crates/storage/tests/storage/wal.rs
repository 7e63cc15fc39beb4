//! WAL recovery under crashes, power loss, I/O errors and damage.

use delmora_storage::{
    Directory, DiskFault, DiskFileSystem, MemoryFileSystem, OpenMode, Wal, WalError, WalOptions,
};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngAlgorithm, TestRng, TestRunner};

const OPTIONS: WalOptions = WalOptions {
    owner_id: 1,
    segment_bytes: 300,
    max_unsynced_bytes: 1 << 22,
};

type Records = Vec<(u64, Vec<u8>)>;

fn open_wal(directory: Directory) -> Result<(Wal, Records, bool), WalError> {
    let mut records = Vec::new();
    let (wal, recovery) = Wal::open(directory, OPTIONS, |retain_through, payload| {
        records.push((retain_through, payload.to_vec()));
    })?;
    Ok((wal, records, recovery.is_damaged))
}

#[derive(Clone, Debug)]
enum Step {
    Append {
        payload_bytes: usize,
        retention: u64,
    },
    Sync,
    Prune {
        lag: u64,
    },
    FailSync,
    SyncOnFullDisk,
    Restart {
        is_power_lost: bool,
    },
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        12 => (0..300usize, 0..4u64).prop_map(|(payload_bytes, retention)| Step::Append { payload_bytes, retention }),
        8 => Just(Step::Sync),
        3 => (0..40u64).prop_map(|lag| Step::Prune { lag }),
        1 => Just(Step::FailSync),
        1 => Just(Step::SyncOnFullDisk),
        2 => any::<bool>().prop_map(|is_power_lost| Step::Restart { is_power_lost }),
    ];
    prop::collection::vec(step, 0..120)
}

/// What recovery may and must deliver.
#[derive(Default)]
struct Model {
    records: Records,
    durable_count: usize,
    pruned_through: Option<u64>,
    append_count: u64,
}

impl Model {
    /// Checks that `delivered` is a contiguous range with every durable record that is not pruned.
    fn check_recovery(&mut self, delivered: Records) {
        let start = match delivered.first() {
            Some(first) => self
                .records
                .iter()
                .position(|record| record == first)
                .expect("known record"),
            None => 0,
        };
        let end = start + delivered.len();
        assert_eq!(delivered, self.records[start..end]);
        assert!(end >= self.durable_count, "a synced record was lost");
        assert!(
            self.records[..start]
                .iter()
                .all(|record| Some(record.0) <= self.pruned_through)
        );
        self.durable_count = delivered.len();
        self.records = delivered;
    }

    /// Reopens until no injected fault interrupts recovery.
    fn restart_wal(&mut self, disk: &MemoryFileSystem) -> Wal {
        loop {
            let Ok((wal, delivered, is_damaged)) = open_wal(disk.get_root()) else {
                disk.lose_power();
                disk.fail_after_operations(None);
                continue;
            };
            assert!(!is_damaged);
            self.check_recovery(delivered);
            return wal;
        }
    }

    fn sync_wal(&mut self, wal: &mut Wal) {
        if wal.sync().is_ok() {
            self.durable_count = self.records.len();
        }
    }

    /// Runs `steps` with a power loss after `operation_count` disk operations.
    fn run_steps(disk: MemoryFileSystem, seed: u64, steps: &[Step], operation_count: u64) {
        let mut model = Self::default();
        disk.fail_after_operations(Some(operation_count));
        let mut wal = model.restart_wal(&disk);
        for step in steps {
            match *step {
                Step::Append {
                    payload_bytes,
                    retention,
                } => {
                    model.append_count += 1;
                    let mut payload = vec![0; payload_bytes];
                    payload.extend(model.append_count.to_be_bytes());
                    wal.append(model.append_count + retention, &payload)
                        .unwrap();
                    model
                        .records
                        .push((model.append_count + retention, payload));
                }
                Step::Sync => model.sync_wal(&mut wal),
                Step::Prune { lag } => {
                    let through = model.append_count.saturating_sub(lag);
                    model.pruned_through = model.pruned_through.max(Some(through));
                    let _ = wal.prune(through);
                }
                Step::FailSync => assert!(disk.inject_fault(DiskFault::FailedSync, "")),
                Step::SyncOnFullDisk => {
                    disk.set_full(true);
                    model.sync_wal(&mut wal);
                    disk.set_full(false);
                }
                Step::Restart { is_power_lost } => {
                    if is_power_lost {
                        disk.lose_power();
                    }
                    wal = model.restart_wal(&disk);
                }
            }
            if disk.has_crashed() {
                disk.lose_power();
                // A second power loss, during this recovery or soon after it.
                disk.fail_after_operations(Some(seed.wrapping_add(operation_count) % 24));
                wal = model.restart_wal(&disk);
            }
        }
        disk.lose_power();
        model.restart_wal(&disk);
    }
}

/// Runs random steps, with a crash at a random operation.
pub fn run_wal_crashes(disk: MemoryFileSystem, seed: u64) {
    let random = TestRng::from_seed(RngAlgorithm::ChaCha, &seed.to_le_bytes().repeat(4));
    let mut runner = TestRunner::new_with_rng(ProptestConfig::default(), random);
    let (steps, operation_count) = (generate_steps(), 0..200u64)
        .new_tree(&mut runner)
        .unwrap()
        .current();
    Model::run_steps(disk, seed, &steps, operation_count);
}

/// Kills the process in a sync or in the recovery of a damaged log. A power loss after the next
/// recovery must not change its result.
pub fn run_wal_kill(disk: MemoryFileSystem, seed: u64) {
    write_groups(&disk, &[2, 2, 1]);
    if seed.is_multiple_of(2) {
        disk.inject_fault(DiskFault::DeletedFile, "");
    }
    disk.fail_after_operations(Some(seed / 2 % 16));
    let _ = open_wal(disk.get_root()).and_then(|(mut wal, ..)| {
        (0..2).try_for_each(|_| wal.append(9, &[1; 200]).and_then(|()| wal.sync()))
    });
    disk.fail_after_operations(None);
    let (mut wal, mut expected, was_damaged) = open_wal(disk.get_root()).unwrap();
    for _ in 0..2 {
        let snapshot = disk.create_snapshot();
        snapshot.lose_power();
        let (_, delivered, is_damaged) = open_wal(snapshot.get_root()).unwrap();
        assert_eq!((&delivered, is_damaged), (&expected, was_damaged));
        wal.append(10, &[2]).and_then(|()| wal.sync()).unwrap();
        expected.push((10, vec![2]));
    }
}

/// Tears two syncs in a row, which use the same indexes. Recovery must not join their records.
pub fn run_wal_torn_tails(disk: MemoryFileSystem, _: u64) {
    let mut appended = write_groups(&disk, &[1]);
    for (attempt, record_count) in [(1, 4), (2, 1), (3, 0)] {
        let (mut wal, delivered, _) = open_wal(disk.get_root()).unwrap();
        assert!(appended.starts_with(&delivered));
        appended = [delivered, vec![(attempt, vec![0; 8]); record_count]].concat();
        (0..record_count).for_each(|_| wal.append(attempt, &[0; 8]).unwrap());
        disk.fail_after_operations(Some(1));
        let _ = wal.sync();
        disk.fail_after_operations(None);
        disk.lose_power();
    }
}

/// Lets the pool shrink after a burst, and then cuts the power.
pub fn run_wal_burst(disk: MemoryFileSystem, _: u64) {
    write_groups(&disk, &[2; 100]);
    let (mut wal, ..) = open_wal(disk.get_root()).unwrap();
    assert_eq!(wal.get_disk_bytes(), 100 * 312);
    for slot in 200..400 {
        wal.append(slot, &[0; 264]).unwrap();
        wal.prune(slot - 1).unwrap();
        wal.sync().unwrap();
    }
    assert!(wal.get_disk_bytes() <= 12 * 320);
    disk.lose_power();
    assert!(!open_wal(disk.get_root()).unwrap().2);
}

/// Removes one file, which must count as damage across crashes until it is pruned. 80 seeds cover
/// every file and every crash point.
pub fn run_wal_damage(disk: MemoryFileSystem, seed: u64) {
    write_groups(&disk, &[2; 4]);
    let names = disk.get_root().list_files().unwrap();
    assert_eq!(names.len(), 5);
    assert!(disk.inject_fault(DiskFault::DeletedFile, &names[seed as usize % 5]));
    disk.fail_after_operations(Some(seed / 5 % 16));
    drop(open_wal(disk.get_root()));
    disk.fail_after_operations(None);
    disk.lose_power();
    let (mut wal, _, is_damaged) = open_wal(disk.get_root()).unwrap();
    assert!(is_damaged);
    for _ in 0..3 {
        wal.append(100, b"state was lost").unwrap();
        wal.sync().unwrap();
        wal.prune(99).unwrap();
    }
    disk.lose_power();
    let (_, delivered, is_damaged) = open_wal(disk.get_root()).unwrap();
    assert_eq!((delivered.len(), is_damaged), (3, false));
}

proptest! {
    #[test]
    fn power_loss_at_every_operation_keeps_synced_records(seed: u64, steps in generate_steps()) {
        for operation_count in 0..200 {
            Model::run_steps(MemoryFileSystem::new(seed), seed, &steps, operation_count);
        }
    }

    #[test]
    fn flipped_byte_is_harmless_reported_or_in_the_last_sync(seed: u64, group_sizes in prop::collection::vec(1..4usize, 1..12)) {
        let disk = MemoryFileSystem::new(seed);
        let expected = write_groups(&disk, &group_sizes);
        prop_assert!(disk.inject_fault(DiskFault::FlippedByte, ""));
        let (_, delivered, is_damaged) = open_wal(disk.get_root()).unwrap();
        if is_damaged {
            prop_assert_eq!(delivered.len(), expected.len() - 1);
            prop_assert!(delivered.iter().all(|record| expected.contains(record)));
        } else {
            prop_assert!(expected.starts_with(&delivered));
            prop_assert!(delivered.len() >= expected.len() - group_sizes.last().unwrap());
        }
        disk.lose_power();
        let (_, delivered_again, is_damaged_again) = open_wal(disk.get_root()).unwrap();
        prop_assert_eq!((delivered_again, is_damaged_again), (delivered, is_damaged));
    }
}

/// Appends and syncs one group of records for each of `group_sizes`.
fn write_groups(disk: &MemoryFileSystem, group_sizes: &[usize]) -> Records {
    let (mut wal, mut records, _) = open_wal(disk.get_root()).unwrap();
    for &group_size in group_sizes {
        for _ in 0..group_size {
            let record = (records.len() as u64, vec![records.len() as u8; 100]);
            wal.append(record.0, &record.1).unwrap();
            records.push(record);
        }
        wal.sync().unwrap();
    }
    records
}

#[test]
fn lost_or_misdirected_write_before_the_last_sync_is_harmless_or_reported() {
    let mut damaged_count = 0;
    for seed in 0..200 {
        let disk = MemoryFileSystem::new(seed);
        let (mut wal, mut expected, _) = open_wal(disk.get_root()).unwrap();
        for index in 0..12 {
            if index == 1 + seed % 9 {
                disk.inject_fault(
                    [DiskFault::LostWrite, DiskFault::MisdirectedWrite][seed as usize % 2],
                    "",
                );
            }
            wal.append(index, &[1; 50])
                .and_then(|()| wal.sync())
                .unwrap();
            expected.push((index, vec![1; 50]));
        }
        let (_, delivered, is_damaged) = open_wal(disk.get_root()).unwrap();
        assert!(is_damaged || delivered == expected, "seed {seed}");
        damaged_count += usize::from(is_damaged);
    }
    assert!(damaged_count > 150);
}

#[test]
fn bad_sector_in_the_last_sync_is_damage_and_spares_the_other_records() {
    let disk = MemoryFileSystem::new(1);
    let expected = write_groups(&disk, &[1, 1]);
    disk.mark_bad_sector(&disk.get_root().list_files().unwrap()[0], 200);
    let (_, delivered, is_damaged) = open_wal(disk.get_root()).unwrap();
    assert_eq!((&delivered[..], is_damaged), (&expected[..1], true));
}

#[test]
fn log_of_another_owner_is_refused() {
    let disk = MemoryFileSystem::new(1);
    write_groups(&disk, &[1]);
    let result = Wal::open(
        disk.get_root(),
        WalOptions {
            owner_id: 2,
            ..OPTIONS
        },
        |_, _| {},
    );
    assert!(matches!(result, Err(WalError::WrongOwner { .. })));
}

#[test]
fn record_embedded_in_a_payload_is_never_delivered() {
    let other_disk = MemoryFileSystem::new(1);
    write_groups(&other_disk, &[1, 1]);
    let name = other_disk.get_root().list_files().unwrap().remove(0);
    let file = other_disk
        .get_root()
        .open_file(&name, OpenMode::Read)
        .unwrap();
    let embedded = file.read_all().unwrap();

    let disk = MemoryFileSystem::new(2);
    let (mut wal, ..) = open_wal(disk.get_root()).unwrap();
    wal.append(0, &embedded).unwrap();
    wal.sync().unwrap();
    let name = disk.get_root().list_files().unwrap().remove(0);
    let file = disk.get_root().open_file(&name, OpenMode::Write).unwrap();
    file.write_at(0, &[0; 16]).unwrap();
    let (_, delivered, is_damaged) = open_wal(disk.get_root()).unwrap();
    assert_eq!((delivered.len(), is_damaged), (0, false));
}

#[test]
fn clean_sync_does_no_io_and_oversized_append_is_refused() {
    let disk = MemoryFileSystem::new(1);
    let (mut wal, ..) = open_wal(disk.get_root()).unwrap();
    disk.fail_after_operations(Some(0));
    let error = wal.append(0, &vec![0; 1 << 22]).unwrap_err();
    assert!(matches!(error, WalError::BufferFull { .. }));
    wal.sync().unwrap();
}

#[test]
fn real_directory_recovers_records_and_refuses_an_unknown_version() {
    let directory = tempfile::tempdir().unwrap();
    let open_directory = || open_wal(DiskFileSystem::get_directory(directory.path()).unwrap());
    let mut expected = Records::new();
    for (slot, payload_bytes) in [0, 1, 4040, 5000, (2 << 20) - 56, 3_000_000]
        .into_iter()
        .enumerate()
    {
        let (mut wal, delivered, is_damaged) = open_directory().unwrap();
        assert_eq!((&delivered, is_damaged), (&expected, false));
        let payload: Vec<u8> = (0..payload_bytes)
            .map(|index| (index % 251) as u8)
            .collect();
        wal.append(slot as u64, &payload).unwrap();
        wal.sync().unwrap();
        expected.push((slot as u64, payload));
    }
    assert_eq!(open_directory().unwrap().1, expected);
    std::fs::write(directory.path().join("v2-000000-00.wal"), b"").unwrap();
    assert!(matches!(
        open_directory(),
        Err(WalError::UnsupportedFile { .. })
    ));
}

/// KB536: the fsync of a write that extends its file also has to write metadata.
#[test]
fn few_syncs_extend_a_new_file_and_its_padding_is_no_damage() {
    let disk = MemoryFileSystem::new(1);
    let (mut wal, _) = Wal::open(disk.get_root(), WalOptions::default(), |_, _| {}).unwrap();
    let mut lengths = Vec::from_iter((0..200).map(|slot| {
        wal.append(slot, &[7; 4_000]).unwrap();
        wal.sync().unwrap();
        let name = &disk.get_root().list_files().unwrap()[0];
        let file = disk.get_root().open_file(name, OpenMode::Read).unwrap();
        file.read_length().unwrap()
    }));
    lengths.dedup();
    assert_eq!(lengths, [1, 2, 3, 4].map(|count| count * (256 << 10)));
    disk.lose_power();
    let mut slots = Vec::new();
    let visit_record = |slot, _: &[u8]| slots.push(slot);
    let (_, recovery) = Wal::open(disk.get_root(), WalOptions::default(), visit_record).unwrap();
    assert!(!recovery.is_damaged && slots.into_iter().eq(0..200));
}
