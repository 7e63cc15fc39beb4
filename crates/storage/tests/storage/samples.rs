//! The ledger opens the files that earlier releases wrote (`docs/storage.md`).

use std::fs;
use std::path::Path;
use std::time::Duration;

use delmora_storage::{
    ArchiveReader, BackgroundTask, ColdStoreConfig, Ledger, LedgerOptions, LedgerReader,
    PERMANENT_LOG_DIRECTORY,
};
use delmora_types::{Configuration, Genesis, MemberId, Slot, StatementHead, TransferBody};

use crate::chain::{GENESIS_TIME_MS, build_ascending_id, build_body, deal_genesis};
use crate::cold_store::{build_directory_config, get_object_path};
use crate::fixture::{Fixture, assert_corrupt, flip_byte, wait_until};
use crate::simulated::{list_block_gaps, run_tasks};
use crate::staging::{get_batches, stage_batches};
use crate::tarball::{export_sample, extract_sample};

const WINDOW_MS: u64 = 3_600_000;
const SLOT_COUNT: u64 = 520;
const STAGED_SLOTS: [u64; 2] = [10, 300];

/// Adds the next block of the sample's chain to the model. It uses no random generator, whose
/// output could change. The ids are ascending, late, of another UUID version, and repeated.
fn push_sample_block(fixture: &mut Fixture) {
    let slot = fixture.blocks.len() as u64 + 1;
    let transfer_count = match slot {
        _ if STAGED_SLOTS.contains(&slot) => 400,
        _ if slot.is_multiple_of(40) => 8,
        _ => 0,
    };
    let build_id = |index: u64| match index % 4 {
        0 => build_ascending_id(1_000 * slot + index),
        1 => build_ascending_id(slot + index),
        2 => u128::from(1_000 * slot + index) | 4 << 76,
        _ => 1,
    };
    let deadline_ms = GENESIS_TIME_MS + 250 * slot + WINDOW_MS;
    let expires_at_ms = if fixture.genesis.get_protocol_version() == 1 {
        0
    } else {
        deadline_ms
    };
    let bodies = (0..transfer_count).map(|index| TransferBody {
        expires_at_ms,
        ..build_body(0, build_id(index))
    });
    fixture.push_block(bodies.collect());
}

/// Unpacks the sample `name`, whose genesis has `deduplication_window_ms`, and builds its model.
pub fn load_sample(name: &str, deduplication_window_ms: Option<u64>) -> (Fixture, ColdStoreConfig) {
    let protocol_version = name.strip_prefix("ledger-v").unwrap()[..1].parse().unwrap();
    let genesis = deal_genesis(deduplication_window_ms).with_protocol_version(protocol_version);
    let mut fixture = Fixture::from_genesis(genesis.unwrap());
    let config = build_directory_config(&fixture, 0);
    extract_sample(name, fixture.directory.path());
    assert_eq!(
        Genesis::load(fixture.directory.path().join("genesis.json")).unwrap(),
        fixture.genesis
    );
    (0..SLOT_COUNT).for_each(|_| push_sample_block(&mut fixture));
    (fixture, config)
}

/// Opens a ledger whose background threads never run.
pub fn open_sample(fixture: &Fixture, config: &ColdStoreConfig) -> delmora_storage::Result<Ledger> {
    fixture.try_open(LedgerOptions {
        sync_interval: Duration::from_secs(86_400),
        cold_store: Some(config.clone()),
        ..LedgerOptions::default()
    })
}

/// Reads each stored file, before any task can rebuild it.
fn check_statement_index(fixture: &Fixture, reader: &LedgerReader) {
    let (member, mut head, mut slot) = (MemberId(1), StatementHead::EMPTY, Slot(0));
    while slot + reader.get_statement_period() <= Slot(SLOT_COUNT) {
        let page = reader
            .read_statement_page(member, slot.next(), Slot(SLOT_COUNT))
            .unwrap();
        head = page
            .slots
            .iter()
            .fold(head, |head, slot| head.append_step(&slot.compute_step()));
        slot = page.last_slot;
        let (_, path) = reader.read_statement_head(member, slot).unwrap().unwrap();
        let commitment = fixture.blocks[slot.0 as usize - 1]
            .get_commitment()
            .unwrap();
        assert_eq!(
            head.compute_root(member, &path),
            commitment.summary.statements_root
        );
    }
}

fn check_sample(fixture: &mut Fixture, config: ColdStoreConfig, is_index_rebuilt: bool) {
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    assert_eq!(
        archive.read_first_local_slot().unwrap()..=archive.read_last_slot().unwrap(),
        Slot(257)..=Slot(SLOT_COUNT)
    );
    assert!(archive.read_block(Slot(10)).unwrap() == fixture.blocks[9]);
    archive.verify_permanent_log(&fixture.genesis).unwrap();
    archive.verify_cold_indexes(&fixture.genesis).unwrap();

    let mut ledger = open_sample(fixture, &config).unwrap();
    // A replay from slot 1 would hide an unreadable index. It would leave no table.
    assert_eq!(
        ledger.get_reader().get_index_statistics().table_count == 0,
        is_index_rebuilt
    );
    let log = ledger.get_reader().get_log_statistics();
    let has_log = fixture.genesis.get_protocol_version() >= 4;
    assert_eq!((log.file_count > 0, log.missing_record_count), (has_log, 0));
    while is_index_rebuilt && ledger.run_step(BackgroundTask::IndexRefill).unwrap() {}
    fixture.check_reader(&ledger.get_reader());
    if fixture.genesis.get_protocol_version() >= 2 {
        check_statement_index(fixture, &ledger.get_reader());
    }
    (0..800).for_each(|_| push_sample_block(fixture));
    fixture.extend_ledger(&mut ledger, 0, 0);
    run_tasks(&ledger, 2);
    drop(ledger);
    let ledger = open_sample(fixture, &config).unwrap();
    let reader = ledger.get_reader();
    assert!(!reader.is_slot_local(Slot(SLOT_COUNT)));
    fixture.check_reader(&reader);
}

/// Changes every chain hash in both tables of a version 1 segment, and keeps all checksums valid.
fn replace_chain_hashes(path: &Path) {
    let mut content = fs::read(path).unwrap();
    for table in content[..2 * 24_576].chunks_mut(24_576) {
        let encoding = &mut table[12..][..4 + 256 * 92];
        encoding[4..]
            .chunks_mut(92)
            .for_each(|entry| entry[52] ^= 0xff);
        let checksum = xxhash_rust::xxh3::xxh3_64(encoding);
        table[..8].copy_from_slice(&checksum.to_be_bytes());
    }
    fs::write(path, content).unwrap();
}

#[test]
fn version_1_object_of_another_chain_is_neither_served_nor_replaced() {
    let (fixture, config) = load_sample("ledger-v1", None);
    let object_path = get_object_path(&fixture, "v1-000000000001.segment");
    replace_chain_hashes(&object_path);
    let ledger = open_sample(&fixture, &config).unwrap();
    let reader = ledger.get_reader();
    assert_corrupt(reader.read_block(Slot(10)), 10);
    run_tasks(&ledger, 1);
    assert_eq!(list_block_gaps(&reader), [1..=256]);
    reader.restore_blocks(&fixture.blocks).unwrap();
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err();
    fs::remove_file(object_path).unwrap();
    run_tasks(&ledger, 1);
    assert!(!fixture.get_segment_path(1).exists());
    fixture.check_reader(&reader);
}

#[test]
fn lost_version_1_segment_stops_the_migration_but_later_hides_no_older_one() {
    let (fixture, config) = load_sample("ledger-v1", None);
    let path = fixture
        .get_data_path()
        .join("archive/v1-000000000257.segment");
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    let error = open_sample(&fixture, &config).err().unwrap();
    assert!(
        error
            .to_string()
            .contains("v1-000000000257.segment is missing"),
        "{error}"
    );

    fs::write(&path, content).unwrap();
    let reader = open_sample(&fixture, &config).unwrap().get_reader();
    fs::remove_file(&path).unwrap();
    assert_corrupt(reader.read_block(Slot(300)), 300);
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    assert!(archive.read_block(Slot(10)).unwrap() == fixture.blocks[9]);
}

#[test]
fn version_4_sample_opens_and_grows() {
    let (mut fixture, config) = load_sample("ledger-v4", Some(WINDOW_MS));
    check_sample(&mut fixture, config, false);
}

/// KB1034.
#[test]
fn verification_finds_a_damaged_or_missing_statement_object() {
    let (fixture, config) = load_sample("ledger-v4", Some(WINDOW_MS));
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    let verify = || archive.verify_cold_indexes(&fixture.genesis);
    assert_eq!(verify().unwrap(), 0);
    let path = crate::cold_store::get_object_path(&fixture, "v1-000000000001.statements");
    let content = fs::read(&path).unwrap();
    // Zeros pad the file to a block of the disk.
    let length = content.iter().rposition(|byte| *byte != 0).unwrap();
    for offset in (0..length).step_by(23) {
        let mut damaged = content.clone();
        damaged[offset] ^= 1;
        for bytes in [&damaged, &content[..offset.max(1)]] {
            fs::write(&path, bytes).unwrap();
            let error = verify().unwrap_err().to_string();
            assert!(
                error.contains("v1-000000000001.statements"),
                "{offset}: {error}"
            );
        }
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(verify().unwrap(), 1);
}

#[test]
fn verification_finds_a_damaged_permanent_log() {
    let (fixture, config) = load_sample("ledger-v4", Some(WINDOW_MS));
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    let directory = fixture.get_data_path().join(PERMANENT_LOG_DIRECTORY);
    let path = directory
        .read_dir()
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let name = path.file_name().unwrap().to_str().unwrap();
    let assert_error = |expected: &str| {
        let error = archive.verify_permanent_log(&fixture.genesis).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    flip_byte(&path, 200);
    assert_error("is damaged");
    let later_path = directory.join(name.replace("v1-000000000001", "v1-000000000002"));
    fs::rename(&path, &later_path).unwrap();
    assert_error("records 1 to 1 are missing");
    let foreign_name = format!("{}{}.records", &name[..name.len() - 72], "0".repeat(64));
    fs::rename(later_path, directory.join(foreign_name)).unwrap();
    assert_error("is of another chain");
}

/// KB1110.
#[test]
fn verification_reports_a_permanent_log_without_files() {
    let (fixture, config) = load_sample("ledger-v4", Some(WINDOW_MS));
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    assert!(archive.verify_permanent_log(&fixture.genesis).unwrap());
    fs::remove_dir_all(fixture.get_data_path().join(PERMANENT_LOG_DIRECTORY)).unwrap();
    assert!(!archive.verify_permanent_log(&fixture.genesis).unwrap());
}

#[test]
fn version_3_sample_opens_and_grows() {
    for name in ["ledger-v3", "ledger-v3-release-0.4.0"] {
        let (mut fixture, config) = load_sample(name, Some(WINDOW_MS));
        check_sample(&mut fixture, config, false);
    }
}

#[test]
fn version_2_sample_opens_and_grows() {
    let (mut fixture, config) = load_sample("ledger-v2", Some(WINDOW_MS));
    check_sample(&mut fixture, config, true);
}

#[test]
fn version_1_sample_opens_and_grows() {
    for (name, is_index_rebuilt) in [("ledger-v1", true), ("ledger-v1-release-0.4.0", false)] {
        let (mut fixture, config) = load_sample(name, None);
        check_sample(&mut fixture, config, is_index_rebuilt);
    }
}

#[test]
fn new_sample_opens_and_grows() {
    for protocol_version in 2..=Configuration::MAX_PROTOCOL_VERSION {
        check_new_sample(protocol_version);
    }
}

fn check_new_sample(protocol_version: u32) {
    let genesis = deal_genesis(Some(WINDOW_MS)).with_protocol_version(protocol_version);
    let mut fixture = Fixture::from_genesis(genesis.unwrap());
    let config = build_directory_config(&fixture, 0);
    let mut ledger = fixture.open_ledger(Some(config.clone()));
    for slot in 1..=SLOT_COUNT {
        push_sample_block(&mut fixture);
        if STAGED_SLOTS.contains(&slot) {
            ledger.sync_archive().unwrap();
            stage_batches(&ledger, &get_batches(&fixture, slot as usize)).unwrap();
        }
        fixture.append_missing_blocks(&mut ledger);
    }
    ledger.sync_archive().unwrap();
    wait_until(|| !fixture.get_segment_path(1).exists());
    wait_until(|| {
        fixture
            .get_data_path()
            .join("statements/v1-000000000449.statements")
            .exists()
    });
    wait_until(|| protocol_version < 4 || ledger.get_reader().get_log_statistics().file_count > 0);
    drop(ledger);
    let genesis_path = fixture.directory.path().join("genesis.json");
    fixture.genesis.save(genesis_path).unwrap();
    export_sample(
        &format!("ledger-v{protocol_version}"),
        fixture.directory.path(),
    );
    check_sample(&mut fixture, config, false);
}
