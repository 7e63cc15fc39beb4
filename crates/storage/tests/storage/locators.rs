//! Receipts of archived blocks, from their batches alone.

use std::collections::BTreeMap;

use delmora_storage::{DataDirectory, Ledger, LedgerOptions, LedgerReader, MemoryFileSystem};
use delmora_types::{BodyHashes, FinalizedBlock, Hash, ReceiptBuilder, Slot, TransferKey};

use crate::chain::build_body;
use crate::cold_store::build_directory_config;
use crate::fixture::{Fixture, assert_corrupt, flip_byte, wait_until};
use crate::staging::{get_batches, get_segment_bytes, prepare_ledger, stage_batches};

fn list_keys(finalized: &FinalizedBlock) -> Vec<TransferKey> {
    (finalized.block.iter_transfers().map(|item| item.get_key())).collect()
}

/// Requires that the uses of `keys` have the transfers and the paths that the whole block yields.
#[track_caller]
fn check_uses(reader: &LedgerReader, finalized: &FinalizedBlock, keys: &[TransferKey]) {
    let (slot, builder) = (finalized.link.slot, ReceiptBuilder::new(finalized));
    let mut expected = BTreeMap::new();
    for (index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
        if outcome.uses_id() && keys.contains(&transfer.get_key()) {
            let item = (builder.build_paths(index).unwrap(), transfer.to_transfer());
            expected.insert(transfer.get_key(), borsh::to_vec(&item).unwrap());
        }
    }
    let locator = reader.read_locator(slot).unwrap().unwrap();
    let uses = reader.read_uses(slot, &locator, keys).unwrap();
    assert_eq!(uses.len(), expected.len());
    for item in uses {
        assert!(borsh::to_vec(&item).unwrap() == expected[&item.1.as_ref().get_key()]);
    }
}

fn archive_large_block() -> (Fixture, MemoryFileSystem, Ledger) {
    let (mut fixture, disk) = (Fixture::new(), MemoryFileSystem::new(1));
    fixture.push_block((0..100_000).map(|id| build_body(0, id)).collect());
    let genesis = &fixture.genesis;
    let public_key = genesis.get_validators()[0].public_key;
    let directory =
        DataDirectory::open_unlocked(disk.get_root(), &genesis.get_network_id(), &public_key);
    let mut ledger =
        Ledger::open_without_threads(&directory.unwrap(), genesis, LedgerOptions::default(), None)
            .unwrap();
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    (fixture, disk, ledger)
}

#[test]
fn a_receipt_reads_its_batch_and_not_its_block() {
    let (fixture, disk, ledger) = archive_large_block();
    let finalized = &fixture.blocks[0];
    let (reader, keys) = (ledger.get_reader(), list_keys(finalized));
    let block_bytes = finalized.block.get_byte_size() as u64;

    // One lookup, and a resent request. The tags of the latter collide in most batches.
    for range in [70_123..70_124, 40_050..41_050] {
        let start_bytes = disk.get_read_bytes();
        check_uses(&reader, finalized, &keys[range]);
        let read_bytes = disk.get_read_bytes() - start_bytes;
        assert!(
            read_bytes < block_bytes / 20,
            "{read_bytes} of {block_bytes} bytes were read"
        );
    }
}

#[test]
fn copies_are_found_in_their_batches_and_other_keys_cost_no_read() {
    let (fixture, disk, ledger) = archive_large_block();
    let (reader, block) = (ledger.get_reader(), &fixture.blocks[0].block);
    let (locator, keys) = (
        reader.read_locator(Slot(1)).unwrap().unwrap(),
        list_keys(&fixture.blocks[0]),
    );
    let bodies = keys.iter().copied().zip(block.iter_body_hashes().copied());
    let mut bodies = BodyHashes::from_iter(bodies.skip(40_050).take(200));
    bodies.insert(keys[40_060], Hash([0; 32]));
    for id in 200_000..200_800_u128 {
        let id = id.to_be_bytes();
        bodies.insert(TransferKey { id, ..keys[0] }, Hash([0; 32]));
    }
    let start_bytes = disk.get_read_bytes();
    let copies = reader.read_copies(Slot(1), &locator, &bodies).unwrap();
    let batch_bytes = block.get_batches()[0].get_byte_size() as u64;
    assert!(disk.get_read_bytes() - start_bytes < 4 * batch_bytes);

    let builder = ReceiptBuilder::new(&fixture.blocks[0]);
    let expected = (40_050..40_250).filter(|index| *index != 40_060);
    let expected = expected.map(|index| (builder.build_paths(index).unwrap(), keys[index]));
    assert!(copies.into_iter().eq(expected));
}

#[test]
fn staged_and_inline_batches_yield_every_use_and_no_skipped_transfer() {
    let (fixture, mut ledger) = prepare_ledger(2);
    stage_batches(&ledger, &get_batches(&fixture, 3)[5..]).unwrap();
    fixture.append_missing_blocks(&mut ledger);
    let reader = ledger.get_reader();
    assert!(reader.read_locator(Slot(3)).unwrap().is_none());
    ledger.sync_archive().unwrap();

    let keys = [list_keys(&fixture.blocks[1]), list_keys(&fixture.blocks[2])].concat();
    for finalized in &fixture.blocks[1..] {
        assert!(finalized.outcomes.iter().any(|outcome| !outcome.uses_id()));
        check_uses(&reader, finalized, &keys);
        check_uses(&reader, finalized, &keys[1990..2010]);
    }
}

#[test]
fn the_cold_store_serves_locators() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_ledger(Some(build_directory_config(&fixture, 0)));
    fixture.extend_ledger(&mut ledger, 1, 1000);
    fixture.extend_ledger(&mut ledger, 520, 1);
    wait_until(|| !fixture.get_segment_path(1).exists());
    let finalized = &fixture.blocks[0];
    check_uses(&ledger.get_reader(), finalized, &list_keys(finalized));
}

#[test]
fn a_damaged_batch_is_detected_and_an_outdated_locator_stays_correct() {
    let (fixture, mut ledger) = prepare_ledger(1);
    let offset = get_segment_bytes(&fixture);
    stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    let (reader, keys) = (ledger.get_reader(), list_keys(&fixture.blocks[1]));
    let locator = reader.read_locator(Slot(2)).unwrap().unwrap();
    let expected_count = reader.read_uses(Slot(2), &locator, &keys).unwrap().len();

    flip_byte(&fixture.get_segment_path(1), offset + 100);
    assert_corrupt(reader.read_uses(Slot(2), &locator, &keys), 2);
    reader.restore_blocks(&fixture.blocks[1..2]).unwrap();
    let uses = reader.read_uses(Slot(2), &locator, &keys).unwrap();
    assert_eq!(uses.len(), expected_count);
    check_uses(&reader, &fixture.blocks[1], &keys);
}

#[test]
fn a_damaged_locator_is_ignored() {
    let (fixture, mut ledger) = prepare_ledger(1);
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    let (path, finalized) = (fixture.get_segment_path(1), &fixture.blocks[1]);
    // Only the locator has the digests.
    let digest = finalized.block.get_manifest().get_digests()[0].0;
    let content = std::fs::read(&path).unwrap();
    let offset = content.windows(32).position(|bytes| bytes == digest);
    flip_byte(&path, offset.unwrap() as u64);

    let reader = ledger.get_reader();
    assert!(reader.read_locator(Slot(2)).unwrap().is_none());
    fixture.check_reader(&reader);
}
