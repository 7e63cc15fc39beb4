//! Batches that are written to the archive ahead of their block.

use std::fs;

use delmora_persistence::BlockStore;
use delmora_storage::{BackgroundTask, Ledger, StagedBatch};
use delmora_types::api::BlockSummary;
use delmora_types::{Batch, CertifiedBlock, FinalizedBlock, Parameters, Slot, dealer};

use crate::cold_store::{build_directory_config, get_object_path};
use crate::fixture::{Fixture, assert_corrupt, flip_byte, wait_until};
use crate::samples::open_sample;
use crate::simulated::list_block_gaps;

const TRANSFER_COUNT: usize = 2_000;

/// Returns a ledger that holds slot 1, and a model that has `block_count` further large blocks.
pub fn prepare_ledger(block_count: usize) -> (Fixture, Ledger) {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    fixture.extend_ledger(&mut ledger, 1, 1);
    fixture.generate_blocks(block_count, TRANSFER_COUNT);
    (fixture, ledger)
}

pub fn get_batches(fixture: &Fixture, slot: usize) -> Vec<&Batch> {
    fixture.blocks[slot - 1]
        .block
        .get_batches()
        .iter()
        .collect()
}

pub fn stage_batches(ledger: &Ledger, batches: &[&Batch]) -> Option<Vec<StagedBatch>> {
    ledger.create_stager().stage_batches(batches, Slot(1))
}

pub fn get_segment_bytes(fixture: &Fixture) -> u64 {
    fs::metadata(fixture.get_segment_path(1)).unwrap().len()
}

#[test]
fn block_refers_to_staged_batches_in_any_order() {
    let (fixture, mut ledger) = prepare_ledger(2);
    let mut batches = [get_batches(&fixture, 3), get_batches(&fixture, 2)].concat();
    batches.pop();
    batches.reverse();
    stage_batches(&ledger, &batches).unwrap();
    let staged_bytes = get_segment_bytes(&fixture);

    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    let block_bytes = fixture.blocks[1].block.get_byte_size() as u64;
    assert!(get_segment_bytes(&fixture) - staged_bytes < block_bytes / 4);
    drop(ledger);
    fixture.check_reader(&fixture.open_manual_ledger().get_reader());
}

#[test]
fn staged_batches_survive_restart_and_later_records() {
    let (fixture, ledger) = prepare_ledger(2);
    let batches = get_batches(&fixture, 3);
    let locations = stage_batches(&ledger, &batches).unwrap();
    drop(ledger);

    let mut ledger = fixture.open_manual_ledger();
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    let stager = ledger.create_stager();
    for (location, batch) in locations.iter().zip(batches) {
        assert_eq!(stager.read_batch(location).unwrap().as_ref(), Some(batch));
    }
    fixture.check_reader(&ledger.get_reader());
}

#[test]
fn staged_batches_are_served_from_the_cold_store() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_ledger(Some(build_directory_config(&fixture, 0)));
    fixture.extend_ledger(&mut ledger, 1, 1);
    fixture.generate_blocks(1, TRANSFER_COUNT);
    stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    fixture.extend_ledger(&mut ledger, 520, 1);
    wait_until(|| !fixture.get_segment_path(1).exists());
    fixture.check_reader(&ledger.get_reader());
}

#[test]
fn damaged_staged_batch_is_detected_and_repaired() {
    let (fixture, mut ledger) = prepare_ledger(1);
    let offset = get_segment_bytes(&fixture);
    let locations = stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();

    flip_byte(&fixture.get_segment_path(1), offset + 100);
    assert_eq!(
        ledger.create_stager().read_batch(&locations[0]).unwrap(),
        None
    );
    let reader = ledger.get_reader();
    assert_corrupt(reader.read_block(Slot(2)), 2);
    reader.restore_blocks(&fixture.blocks[1..2]).unwrap();
    fixture.check_reader(&reader);
}

#[test]
fn block_summary_reads_no_staged_batch() {
    let (fixture, mut ledger) = prepare_ledger(2);
    let offset = get_segment_bytes(&fixture);
    stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    fixture.append_missing_blocks(&mut ledger);
    ledger.sync_archive().unwrap();
    flip_byte(&fixture.get_segment_path(1), offset + 100);
    let reader = ledger.get_reader();
    for finalized in &fixture.blocks {
        let summary = reader.read_block_summary(finalized.link.slot).unwrap();
        assert_eq!(summary, BlockSummary::new(finalized, None));
    }
    assert_corrupt(reader.read_block(Slot(2)), 2);
}

#[test]
fn unused_batches_are_bounded() {
    let (fixture, ledger) = prepare_ledger(1);
    let batches = get_batches(&fixture, 2);
    assert_eq!(stage_batches(&ledger, &batches[..1]), None);
    let accepted_count = (0..1_000)
        .map_while(|_| stage_batches(&ledger, &batches))
        .count();
    assert!(accepted_count > 10);
    assert!(get_segment_bytes(&fixture) < 17 << 20);
}

#[test]
fn the_bound_on_unused_batches_holds_four_full_blocks() {
    let parameters = Parameters {
        max_block_bytes: 8 << 20,
        ..Parameters::new(0)
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 4).unwrap();
    let mut fixture = Fixture::from_genesis(network.genesis);
    let mut ledger = fixture.open_manual_ledger();
    fixture.extend_ledger(&mut ledger, 1, 1);
    fixture.generate_blocks(1, TRANSFER_COUNT);
    while stage_batches(&ledger, &get_batches(&fixture, 2)).is_some() {}
    assert!((31 << 20..33 << 20).contains(&get_segment_bytes(&fixture)));
}

/// A laggard seals for a slot near its peers' tip, and may evict the segment before it gets there.
#[test]
fn batch_that_could_outlive_its_segment_is_not_staged() {
    let (fixture, ledger) = prepare_ledger(1);
    let (mut stager, batches) = (ledger.create_stager(), get_batches(&fixture, 2));
    assert!(stager.stage_batches(&batches, Slot(257)).is_some());
    assert_eq!(stager.stage_batches(&batches, Slot(258)), None);
}

/// No commit happens from slot 231 to 271. Each block is staged while the one before it is open.
#[test]
fn batches_are_written_once_across_a_segment_boundary_while_commits_lag() {
    let (mut fixture, mut ledger) = prepare_ledger(1);
    stage_batches(&ledger, &get_batches(&fixture, 2)).unwrap();
    fixture.extend_ledger(&mut ledger, 228, 1);
    let get_stored_bytes = |fixture: &Fixture| -> u64 {
        let get_bytes = |slot| fs::metadata(fixture.get_segment_path(slot)).unwrap().len();
        [1, 257].map(get_bytes).iter().sum()
    };
    let initial_bytes = get_stored_bytes(&fixture);
    fixture.generate_blocks(41, TRANSFER_COUNT);
    stage_batches(&ledger, &get_batches(&fixture, 231)).unwrap();
    for slot in 231..=271 {
        if slot < 271 {
            stage_batches(&ledger, &get_batches(&fixture, slot + 1)).unwrap();
        }
        let FinalizedBlock {
            block, certificate, ..
        } = fixture.blocks[slot - 1].clone();
        ledger
            .append_block(CertifiedBlock { block, certificate })
            .unwrap();
    }
    ledger.sync_archive().unwrap();
    let block_bytes = fixture.blocks[230].block.get_byte_size() as u64;
    assert!(get_stored_bytes(&fixture) - initial_bytes < 43 * block_bytes);
    drop(ledger);
    fixture.check_reader(&fixture.open_manual_ledger().get_reader());
}

#[test]
fn executed_blocks_that_await_their_commit_do_not_count_as_unused_batches() {
    let (fixture, mut ledger) = prepare_ledger(45);
    (2..=30).for_each(|slot| _ = stage_batches(&ledger, &get_batches(&fixture, slot)).unwrap());
    for finalized in &fixture.blocks[1..30] {
        let FinalizedBlock {
            block, certificate, ..
        } = finalized.clone();
        ledger
            .append_block(CertifiedBlock { block, certificate })
            .unwrap();
    }
    assert_eq!(ledger.get_reader().get_durable_slot(), Slot(1));
    assert!((31..=46).all(|slot| stage_batches(&ledger, &get_batches(&fixture, slot)).is_some()));
    assert!(get_segment_bytes(&fixture) > 17 << 20);
}

#[test]
fn damaged_staged_batch_in_a_late_part_aborts_the_upload_until_its_repair() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    let mut ledger = open_sample(&fixture, &config).unwrap();
    // These blocks fill more parts than are sent at once.
    fixture.extend_ledger(&mut ledger, 55, TRANSFER_COUNT);
    let staged_offset = get_segment_bytes(&fixture);
    assert!(staged_offset > 20 << 20);
    fixture.generate_blocks(1, TRANSFER_COUNT);
    stage_batches(&ledger, &get_batches(&fixture, 56)).unwrap();
    fixture.extend_ledger(&mut ledger, 600, 0);
    // A segment stays local until the index is flushed beyond it, which takes two memtables.
    for _ in 0..2 {
        ledger.run_step(BackgroundTask::IndexMaintain).unwrap();
    }
    flip_byte(&fixture.get_segment_path(1), staged_offset + 100);

    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
    let reader = ledger.get_reader();
    assert_eq!(list_block_gaps(&reader), [56..=56]);
    assert_eq!(reader.get_status().cold_store.unwrap().error, None);
    let entries = fs::read_dir(get_object_path(&fixture, "")).unwrap();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    assert_eq!(names, ["store-id"]);

    reader.restore_blocks(&fixture.blocks[55..56]).unwrap();
    let content = fs::read(fixture.get_segment_path(1)).unwrap();
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
    assert!(!fixture.get_segment_path(1).exists());
    assert!(fs::read(get_object_path(&fixture, "v2-000000000001.segment")).unwrap() == content);
}
