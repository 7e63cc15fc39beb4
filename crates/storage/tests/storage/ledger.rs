//! The ledger against an in-memory model, across restarts, interrupted commits and damage.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_persistence::BlockStore;
use delmora_storage::{ArchiveReader, StorageError};
use delmora_types::dealer::deal_network;
use delmora_types::settlement::{CycleSchedule, InitialCap, InitialSettlement};
use delmora_types::{Outcome, Parameters, SecretKey, Slot};

use crate::chain::{GENESIS_TIME_MS, build_block};
use crate::fixture::{Fixture, wait_until};

#[test]
fn outcomes_match_the_model_across_flushes_and_restarts() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        let mut ledger = fixture.open_ledger(None);
        fixture.generate_blocks(100, 800);
        fixture.append_missing_blocks(&mut ledger);
        fixture.check_reader(&ledger.get_reader());
    }
    let mut ledger = fixture.open_ledger(None);
    fixture.append_missing_blocks(&mut ledger);
    wait_until(|| ledger.get_reader().get_durable_slot() == Slot(300));
    drop(ledger);
    let expected_links: Vec<_> = fixture.blocks[236..]
        .iter()
        .map(|block| block.link)
        .collect();
    assert_eq!(
        fixture.open_manual_ledger().get_recent_links(),
        expected_links
    );
}

#[test]
fn requested_sync_does_not_wait_for_the_interval() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    for last_slot in [10, 20] {
        // Most of these requests arrive during a sync.
        for _ in 0..10 {
            fixture.generate_blocks(1, 10);
            fixture.append_missing_blocks(&mut ledger);
            ledger.request_archive_sync();
        }
        wait_until(|| ledger.get_reader().get_durable_slot() == Slot(last_slot));
    }
}

#[test]
fn append_flushes_by_itself_when_the_background_threads_lag() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    fixture.generate_blocks(60, 9_000);
    fixture.append_missing_blocks(&mut ledger);
    assert!(ledger.get_reader().get_durable_slot() >= Slot(30));
    fixture.check_reader(&ledger.get_reader());
    assert!(ledger.get_reader().get_index_statistics().table_count > 0);
}

#[test]
fn lookups_are_coherent_with_concurrent_appends() {
    let mut fixture = Fixture::new();
    fixture.generate_blocks(150, 1_000);
    let mut ledger = fixture.open_ledger(None);
    let (reader, is_done) = (ledger.get_reader(), AtomicBool::new(false));
    let check_slot = |slot: Slot, must_exist: bool| {
        let Some(finalized) = fixture.blocks.get(slot.0 as usize - 1) else {
            return;
        };
        let applied = finalized
            .iter_outcomes()
            .filter(|(_, outcome)| *outcome == Outcome::Applied);
        let keys: Vec<_> = applied.map(|(transfer, _)| transfer.get_key()).collect();
        for entry in reader.look_up_transfers(&keys).unwrap() {
            assert!(entry.map_or(!must_exist, |entry| entry.slot == slot
                && slot <= reader.get_last_slot()));
        }
    };
    std::thread::scope(|scope| {
        let checker = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let last_slot = reader.get_last_slot();
                check_slot(last_slot.next(), false);
                (1..=last_slot.0)
                    .rev()
                    .step_by(20)
                    .for_each(|slot| check_slot(Slot(slot), true));
            }
        });
        let writer = scope
            .spawn(|| fixture.append_missing_blocks(&mut ledger))
            .join();
        is_done.store(true, Ordering::Relaxed);
        writer.and(checker.join()).unwrap();
    });
}

#[test]
fn wrong_slots_and_certificates_are_refused() {
    let mut fixture = Fixture::new();
    fixture.generate_blocks(2, 5);
    let mut ledger = fixture.open_manual_ledger();
    assert_eq!(ledger.get_recent_links().len(), 1);
    let result = ledger.append_block(fixture.get_certified_block(2));
    assert!(matches!(result, Err(StorageError::UnexpectedSlot { .. })));
    let mut certified = fixture.get_certified_block(1);
    certified.certificate = fixture.get_certified_block(2).certificate;
    assert!(matches!(
        ledger.append_block(certified),
        Err(StorageError::WrongBlock { .. })
    ));
    fixture.append_missing_blocks(&mut ledger);
    for slot in [0, 3, u64::MAX] {
        assert!(matches!(
            ledger.get_reader().read_block(Slot(slot)),
            Err(StorageError::NotFound { .. })
        ));
    }
}

#[test]
fn certified_anchor_that_contradicts_the_local_chain_stops_the_ledger() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    fixture.extend_ledger(&mut ledger, 70, 1);
    let other_anchor = fixture.get_anchor(Slot(70));
    let error = ledger
        .append_block(build_block(Slot(71), GENESIS_TIME_MS, other_anchor, []))
        .unwrap_err();
    assert!(
        matches!(error, StorageError::Diverged { slot: Slot(7) }),
        "{error}"
    );
    assert_eq!(ledger.get_reader().get_last_slot(), Slot(70));
}

#[test]
fn archive_is_readable_while_the_ledger_is_open() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    let archive = ArchiveReader::open(&fixture.get_data_path(), None).unwrap();
    assert_eq!(archive.read_last_slot().unwrap(), Slot(0));
    fixture.extend_ledger(&mut ledger, 256, 2);
    assert_eq!(archive.read_last_slot().unwrap(), Slot(256));
    assert!(archive.read_block(Slot(256)).unwrap() == fixture.blocks[255]);
}

#[test]
fn failed_sync_loses_nothing_and_can_be_retried() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    fixture.extend_ledger(&mut ledger, 250, 2);
    // A directory at this path makes the creation of the second segment fail.
    let segment_path = fixture.get_segment_path(257);
    fs::create_dir(&segment_path).unwrap();
    fixture.generate_blocks(20, 2);
    fixture.append_missing_blocks(&mut ledger);
    assert!(matches!(
        ledger.sync_archive(),
        Err(StorageError::Io { .. })
    ));
    // Memory is bounded: the 257th unsynced block is refused.
    fixture.generate_blocks(236, 2);
    fixture.append_missing_blocks(&mut ledger);
    fixture.generate_blocks(1, 2);
    assert!(matches!(
        ledger.append_block(fixture.get_certified_block(507)),
        Err(StorageError::Io { .. })
    ));
    let reader = ledger.get_reader();
    assert!(
        reader
            .get_sync_error()
            .unwrap()
            .contains("v2-000000000257.segment")
    );
    assert_eq!(reader.get_durable_slot(), Slot(250));
    fs::remove_dir(segment_path).unwrap();
    fixture.extend_ledger(&mut ledger, 0, 0);
    assert_eq!(reader.get_sync_error(), None);
    drop((ledger, reader));
    fixture.check_reader(&fixture.open_manual_ledger().get_reader());
}

/// KB695. With the totals of 20,000 members, one encoding of the state takes 65 MB.
#[test]
fn a_commit_holds_one_encoding_of_the_state() {
    let caps = (b'A'..=b'P').map(|letter| InitialCap {
        currency: format!("XX{}", letter as char).parse().unwrap(),
        cap_minor: 1,
    });
    let agent_key = SecretKey::from_seed([7; 32]).get_public_key();
    let mut settlement = InitialSettlement::new(agent_key, caps.collect());
    settlement.terms.schedule = Some(CycleSchedule {
        interval_ms: 1_000,
        offset_ms: 0,
    });
    let parameters = Parameters {
        settlement: Some(settlement.into()),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(1, parameters, &[("region", "host:1"); 4], 2_000).unwrap();
    let mut fixture = Fixture::from_genesis(network.genesis);
    let mut ledger = fixture.open_manual_ledger();
    // 16 cycles close.
    fixture.extend_ledger(&mut ledger, 80, 0);
    fixture.generate_blocks(1, 0);
    fixture.append_missing_blocks(&mut ledger);
    let snapshot = ledger.get_reader().get_state().to_snapshot();
    let state_bytes = borsh::object_length(&snapshot).unwrap() as u64;
    let allocations = allocation_counter::measure(|| _ = ledger.sync_archive().unwrap());
    assert!(
        allocations.bytes_max < state_bytes * 5 / 4,
        "{allocations:?} for a state of {state_bytes} bytes"
    );
}
