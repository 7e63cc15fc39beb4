//! The ledger opens the files that earlier releases wrote (`docs/storage.md`).

use std::fs;

use delmora_storage::{ColdStoreConfig, LedgerOptions};
use delmora_types::{Genesis, Slot};

use crate::chain::{build_ascending_id, build_body};
use crate::cold_store::build_directory_config;
use crate::fixture::{Fixture, wait_until};
use crate::staging::{get_batches, stage_batches};
use crate::tarball::{export_sample, extract_sample};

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
    let bodies = (0..transfer_count).map(|index| build_body(0, build_id(index)));
    fixture.push_block(bodies.collect());
}

fn check_sample(fixture: &mut Fixture, config: ColdStoreConfig) {
    // A rebuild of the index would hide an unreadable format. It would remove this file.
    let marker_path = fixture.get_data_path().join("index/marker");
    fs::write(&marker_path, "").unwrap();
    let options = LedgerOptions {
        cold_store: Some(config),
        ..LedgerOptions::default()
    };
    let mut ledger = fixture.try_open(options).unwrap();
    assert!(!ledger.get_reader().is_slot_local(Slot(1)));
    fixture.check_reader(&ledger.get_reader());
    (0..800).for_each(|_| push_sample_block(fixture));
    fixture.extend_ledger(&mut ledger, 0, 0);
    fixture.check_reader(&ledger.get_reader());
    assert!(marker_path.exists());
}

#[test]
fn version_1_sample_opens_and_grows() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    extract_sample("ledger-v1", fixture.directory.path());
    fixture.genesis = Genesis::load(fixture.directory.path().join("genesis.json")).unwrap();
    (0..SLOT_COUNT).for_each(|_| push_sample_block(&mut fixture));
    let database_path = fixture.get_data_path().join("index/v1.sqlite");
    let database = rusqlite::Connection::open(database_path).unwrap();
    let has_both_kinds_of_pages = "SELECT 1 FROM ranges, appended_ranges";
    assert_eq!(
        database.query_row(has_both_kinds_of_pages, [], |row| row.get(0)),
        Ok(1)
    );
    drop(database);
    check_sample(&mut fixture, config);
}

#[test]
fn new_sample_opens_and_grows() {
    let mut fixture = Fixture::new();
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
    drop(ledger);
    let genesis_path = fixture.directory.path().join("genesis.json");
    fixture.genesis.save(genesis_path).unwrap();
    export_sample("ledger", fixture.directory.path());
    check_sample(&mut fixture, config);
}
