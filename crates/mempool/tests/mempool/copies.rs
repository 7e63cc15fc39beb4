//! Which bodies the index of copies tracks.

use delmora_mempool::CopyIndex;
use delmora_types::{Batch, Outcome, TransferBody, ValidatorIndex};

use crate::support::{build_body, sign_alone};

fn build_batch(bodies: &[(u32, u8)]) -> Batch {
    let bodies = bodies.iter().map(|(member, id)| build_body(*member, *id));
    Batch::from_transfers(&sign_alone(bodies)).unwrap()
}

fn get_origin(index: u16) -> Option<ValidatorIndex> {
    Some(ValidatorIndex(index))
}

#[test]
fn only_a_member_with_two_origins_is_indexed_and_only_while_it_has_them() {
    let mut copies = CopyIndex::default();
    let batch = build_batch(&[(0, 0), (1, 0), (0, 1)]);
    let first = copies.insert_batch(&batch, get_origin(0));
    copies.insert_batch(&build_batch(&[(2, 0)]), get_origin(1));
    copies.record_outcomes(Some(first), &batch, &[Outcome::Applied; 3]);
    assert_eq!(copies.get_body_count(), 0);

    let second = copies.insert_batch(&build_batch(&[(0, 1), (0, 2)]), get_origin(1));
    assert_eq!(copies.get_body_count(), 3);
    assert_eq!(
        copies.get_repeats(Some(first)),
        copies.get_repeats(Some(second))
    );
    assert_eq!(copies.count_decided(Some(second)), 1);

    copies.remove_batch(second);
    copies.insert_batch(&build_batch(&[(0, 3)]), get_origin(0));
    copies.remove_batch(first);
    assert_eq!(copies.get_body_count(), 0);
}

#[test]
fn after_a_failover_only_the_batches_with_overlapping_ids_are_indexed() {
    let mut copies = CopyIndex::default();
    let mut insert_batch = |first_id: u8, origin| {
        let batch = build_batch(&[(0, first_id), (0, first_id + 1)]);
        copies.insert_batch(&batch, get_origin(origin))
    };
    let holders = [0, 2, 4, 6].map(|first_id| insert_batch(first_id, 0));
    let resubmitted = [7, 9, 11].map(|first_id| insert_batch(first_id, 1));
    assert_eq!(copies.get_body_count(), 3);
    for holder in [holders[3], resubmitted[0]] {
        assert_eq!(copies.get_repeats(Some(holder)).len(), 1);
    }
}

#[test]
fn a_duplicate_in_a_block_exposes_the_repeats_of_one_origin() {
    let mut copies = CopyIndex::default();
    let batches = [1, 2, 3].map(|id| build_batch(&[(0, 0), (0, id)]));
    let holders = (batches.each_ref()).map(|batch| Some(copies.insert_batch(batch, get_origin(0))));
    copies.record_outcomes(holders[0], &batches[0], &[Outcome::Applied; 2]);
    copies.record_outcomes(
        holders[1],
        &batches[1],
        &[Outcome::Duplicate, Outcome::Applied],
    );
    assert_eq!(copies.count_decided(holders[2]), 1);
    assert_eq!(
        copies.get_outcome(&copies.get_repeats(holders[2])[0]),
        Some(Outcome::Applied)
    );
}

#[test]
fn a_synced_block_decides_the_copies_in_the_pool() {
    let mut copies = CopyIndex::default();
    let holder = copies.insert_batch(&build_batch(&[(0, 0), (0, 1)]), get_origin(0));
    copies.record_outcomes(
        None,
        &build_batch(&[(1, 0), (0, 1)]),
        &[Outcome::Applied; 2],
    );
    assert_eq!(copies.count_decided(Some(holder)), 1);
}

#[test]
fn a_large_member_is_indexed_only_for_another_origin_and_without_its_old_decided_batches() {
    let mut copies = CopyIndex::default();
    for id in 0..200 {
        let batch = build_batch(&[(0, id)]);
        let holder = copies.insert_batch(&batch, get_origin(0));
        if id >= 10 {
            copies.record_outcomes(Some(holder), &batch, &[Outcome::Applied]);
        }
    }
    copies.insert_batch(&build_batch(&[(0, 200)]), None);
    copies.record_outcomes(None, &build_batch(&[(0, 201)]), &[Outcome::Applied]);
    assert_eq!(copies.get_body_count(), 0);
    let holder = copies.insert_batch(&build_batch(&[(0, 0), (0, 199)]), get_origin(1));
    assert_eq!(copies.get_repeats(Some(holder)).len(), 2);
    assert_eq!(copies.get_body_count(), 10 + 127);
}

/// KB1001: comparing the ids of each batch with those of all earlier ones took quadratic time.
#[test]
fn a_flood_of_tiny_batches_is_indexed_instead_of_scanned_and_its_copies_are_found() {
    const BATCH_COUNT: u64 = 20_000;
    let mut copies = CopyIndex::default();
    let insert_batch = |copies: &mut CopyIndex, number: u64, origin| {
        let body = TransferBody {
            id: (u128::from(number) << 64).to_be_bytes(),
            ..build_body(0, 0)
        };
        let batch = Batch::from_transfers(&sign_alone([body])).unwrap();
        copies.insert_batch(&batch, get_origin(origin))
    };
    let honest = insert_batch(&mut copies, BATCH_COUNT, 0);
    let flood = Vec::from_iter((0..BATCH_COUNT).map(|id| insert_batch(&mut copies, id, 1)));
    assert_eq!(copies.get_body_count() as u64, BATCH_COUNT + 1);
    // The removals compact the member's list of parts several times.
    for (number, holder) in (0..).zip(flood) {
        assert!(copies.get_repeats(Some(holder)).is_empty());
        let copy = insert_batch(&mut copies, number, 2);
        assert_eq!(copies.get_repeats(Some(holder)).len(), 1, "{number}");
        copies.remove_batch(holder);
        copies.remove_batch(copy);
    }
    copies.remove_batch(honest);
    assert_eq!(copies.get_body_count(), 0);
}

/// KB1130: each transfer of a batch with many members cost a scan of up to 4,096 parts.
#[test]
fn a_member_is_indexed_instead_of_scanned_if_its_parts_have_few_transfers() {
    const BATCH_COUNT: u128 = 600;
    for (part_transfer_count, expected_body_count) in [(1, 2 * (BATCH_COUNT + 1)), (2, 0)] {
        let mut copies = CopyIndex::default();
        for number in 0..=BATCH_COUNT {
            let bodies = (0..2).flat_map(|member| {
                (0..part_transfer_count).map(move |index| TransferBody {
                    id: (number << 96 | index << 64).to_be_bytes(),
                    ..build_body(member, 0)
                })
            });
            let batch = Batch::from_transfers(&sign_alone(bodies)).unwrap();
            copies.insert_batch(&batch, get_origin((number > 0).into()));
        }
        assert_eq!(copies.get_body_count() as u128, expected_body_count);
    }
}
