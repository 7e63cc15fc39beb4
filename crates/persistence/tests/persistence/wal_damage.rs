//! Which damage a start counts as lost state (R6.2).

use std::fs;
use std::path::Path;

use delmora_core::{LogEntry, Record, RejoinState};
use delmora_persistence::{WalGroup, recover_wal};
use delmora_storage::{DAMAGE_MARKER, DataDirectory, Ledger, LedgerOptions, WalOptions};
use delmora_types::{Batch, Signature, Slot, Transfer, TransferBody};

use crate::support::{append_empty_block, create_genesis};

/// Opens the data directory `path`, logs each of `records` with its own fsync, and returns
/// whether the open counted lost state.
fn restart_and_log(path: &Path, records: &[Record]) -> bool {
    let genesis = &create_genesis();
    let public_key = &genesis.get_validators()[0].public_key;
    let directory = DataDirectory::open(path, &genesis.get_network_id(), public_key).unwrap();
    let options = LedgerOptions {
        min_staged_bytes: 1,
        ..LedgerOptions::default()
    };
    let mut ledger = Ledger::open(&directory, genesis, options).unwrap();
    // Batches are staged only in a segment that this process has committed a block to.
    append_empty_block(&mut ledger, genesis);
    ledger.sync_archive().unwrap();
    let (mut wal, is_damaged) =
        recover_wal(&directory, &ledger, WalOptions::default(), drop).unwrap();
    for record in records {
        let entry = LogEntry {
            retain_through: Slot(10),
            record: record.clone(),
        };
        wal.start_group(WalGroup::new(vec![entry], None, None));
        wal.sync_records().unwrap();
    }
    is_damaged
}

fn build_transfer(id: u8) -> Transfer {
    let body = TransferBody {
        id: [id; 16],
        amount_minor: 1,
        currency: "EUR".to_owned(),
        ..TransferBody::default()
    };
    body.with_signature(Signature([0; 64])).unwrap()
}

fn build_rejoin_record(is_state_lost: bool, is_floor_overridden: bool) -> Record {
    Record::Rejoin(RejoinState {
        is_state_lost,
        is_floor_overridden,
        ..RejoinState::default()
    })
}

/// Inverts one byte of the transfer `id` in the files of `directory`.
fn corrupt_transfer(directory: &Path, id: u8) {
    let mut corrupted_count = 0;
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let mut content = fs::read(&path).unwrap();
        if let Some(offset) = content.windows(16).position(|bytes| bytes == [id; 16]) {
            content[offset] ^= 0xff;
            fs::write(&path, content).unwrap();
            corrupted_count += 1;
        }
    }
    assert_eq!(corrupted_count, 1);
}

/// `build_record` returns a record whose transfer is stored in the subdirectory `store_name`.
fn assert_damage_counts_until_logged(store_name: &str, build_record: fn(u8) -> Record) {
    let root = tempfile::tempdir().unwrap();
    let (path, store) = (root.path(), root.path().join(store_name));
    assert!(!restart_and_log(
        path,
        &[build_record(0xa1), Record::FIRST_START]
    ));
    corrupt_transfer(&store, 0xa1);
    assert!(restart_and_log(path, &[]));

    let overridden = build_rejoin_record(false, true);
    let records = [
        build_rejoin_record(true, false),
        overridden.clone(),
        build_record(0xa2),
        overridden,
    ];
    assert!(restart_and_log(path, &records));
    assert!(!restart_and_log(path, &[]), "the same loss counts again");

    corrupt_transfer(&store, 0xa2);
    assert!(restart_and_log(path, &[]), "a later loss does not count");
}

#[test]
fn a_corrupt_record_counts_until_its_loss_is_logged() {
    assert_damage_counts_until_logged("wal", |id| {
        Record::Submitted(delmora_mempool::Run::from_transfers(&[build_transfer(id)]))
    });
}

#[test]
fn a_corrupt_staged_batch_counts_until_its_loss_is_logged() {
    assert_damage_counts_until_logged("archive", |id| {
        let batch = Batch::from_transfers(&[build_transfer(id)]).unwrap();
        Record::Batch(batch, Slot(10))
    });
}

#[test]
fn the_marker_counts_until_the_running_process_logs_an_override() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path();
    let (lost, overridden) = (
        build_rejoin_record(true, true),
        build_rejoin_record(false, true),
    );
    // A backup that contains an earlier loss and its override.
    assert!(!restart_and_log(path, &[lost.clone(), overridden.clone()]));
    fs::write(path.join("wal").join(DAMAGE_MARKER), "").unwrap();
    assert!(restart_and_log(path, &[]));
    assert!(restart_and_log(path, &[lost]));
    assert!(restart_and_log(path, &[overridden]));
    assert!(!restart_and_log(path, &[]), "the same loss counts again");
}
