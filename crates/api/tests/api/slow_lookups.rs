//! Lookups whose receipts are in many old blocks on a slow disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use delmora_types::api::{LookupRequest, TransferStatus};
use delmora_types::{Batch, SkippedTransfer, Slot, Transfer, TransferBody, View};
use reqwest::RequestBuilder;

use crate::admission::forge_transfer;
use crate::backend::GENESIS_TIME_MS;
use crate::deduplication::build_uuid_v7;
use crate::fixture::*;

/// Finalizes each of 12 transfers in a block of its own, whose read then takes `read_delay`.
async fn start_with_old_blocks(read_delay: Duration) -> (Arc<Fixture>, Vec<Transfer>) {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..12);
    // Each block exceeds half of the cache of old blocks.
    for (index, transfer) in (1..).zip(&transfers) {
        let mut block = fixture.sign_large_transfers(1000 * index..1000 * index + 300);
        block.push(transfer.clone());
        fixture.finalize_block(&block);
    }
    let fixture = fixture.restart().await;
    // The lock is fair, so a waiting read runs between two of these holds.
    let backend = fixture.backend.clone();
    tokio::spawn(async move {
        loop {
            let _guard = backend.archive_lock.write().await;
            tokio::time::sleep(read_delay).await;
        }
    });
    (fixture, transfers)
}

fn build_lookup(fixture: &Fixture, transfers: &[Transfer]) -> RequestBuilder {
    let keys = Vec::from_iter(transfers.iter().map(|transfer| transfer.as_ref().get_key()));
    use_binary(fixture.build_post("/v1/lookups")).body(LookupRequest { keys }.encode())
}

async fn assert_receipts(fixture: &Fixture, response: reqwest::Response, transfers: &[Transfer]) {
    let results = decode_results(response).await;
    assert_eq!(results.len(), transfers.len());
    for (slot, (result, transfer)) in (1..).zip(results.iter().zip(transfers)) {
        fixture.assert_finalized(result, transfer, slot);
        assert_eq!(result.transfer.as_ref(), Some(transfer));
    }
}

#[tokio::test]
async fn a_lookup_that_reads_blocks_does_not_time_out() {
    let (fixture, transfers) = start_with_old_blocks(Duration::from_millis(1000)).await;
    let response = build_lookup(&fixture, &transfers).send().await.unwrap();
    assert_receipts(&fixture, response, &transfers).await;
}

#[tokio::test]
async fn the_retry_of_a_cancelled_lookup_makes_progress() {
    let (fixture, transfers) = start_with_old_blocks(Duration::from_millis(250)).await;
    for _ in 0..15 {
        // Reading all blocks takes 3 s.
        let request = build_lookup(&fixture, &transfers).timeout(Duration::from_secs(2));
        if let Ok(response) = request.send().await {
            return assert_receipts(&fixture, response, &transfers).await;
        }
    }
    panic!("every attempt timed out");
}

#[tokio::test]
async fn lookups_and_resends_of_old_transfers_read_no_block() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..4);
    for transfer in transfers.chunks(1) {
        fixture.finalize_block(transfer);
    }
    let fixture = fixture.restart().await;
    // These reads cache the slots' proofs, which this backend derives from whole blocks.
    for slot in 1..=transfers.len() {
        let response = fixture.get_path(&format!("/v1/slots/{slot}/proof")).await;
        assert_eq!(response.status(), 200);
    }
    fixture.backend.ledger.lock().has_receipt_sources = true;
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(4));
    fixture.backend.block_read_count.store(0, Relaxed);

    let response = build_lookup(&fixture, &transfers[..3]).send().await;
    assert_receipts(&fixture, response.unwrap(), &transfers[..3]).await;
    let results = fixture.submit_now(&transfers).await;
    (0..3).for_each(|index| {
        fixture.assert_finalized(&results[index], &transfers[index], index as u64 + 1)
    });
    assert_eq!(results[3].status, TransferStatus::Overloaded);
    assert_eq!(fixture.backend.block_read_count.load(Relaxed), 0);
    assert_eq!(fixture.backend.ledger.lock().receipt_source_read_count, 4);
}

#[tokio::test]
async fn a_resend_of_old_transfers_looks_up_one_key_for_each_slot() {
    for has_receipt_sources in [true, false] {
        let fixture = Fixture::start().await;
        let get_id = |index| build_uuid_v7(GENESIS_TIME_MS, 0) + index;
        let mut transfers = fixture.sign_transfers(0, (0..301).map(get_id));
        for block in transfers[..300].chunks(150) {
            fixture.finalize_block(block);
        }
        let fixture = fixture.restart().await;
        fixture.backend.ledger.lock().has_receipt_sources = has_receipt_sources;
        transfers[10] = forge_transfer(0, get_id(10));
        transfers[20] = fixture.sign_body(&TransferBody {
            amount_minor: 7,
            ..build_body(0, get_id(20))
        });
        let start_count = fixture.backend.ledger.lock().index_query_count;
        let results = fixture.submit_now(&transfers).await;
        for (index, (result, transfer)) in results.iter().zip(&transfers).enumerate() {
            match index {
                10 => assert_eq!(result.status, TransferStatus::Rejected),
                20 => assert_eq!(result.status, TransferStatus::Conflict),
                300 => assert_eq!(result.status, TransferStatus::Pending),
                _ => fixture.assert_finalized(result, transfer, 1 + index as u64 / 150),
            }
        }
        let key_count = fixture.backend.ledger.lock().index_query_count - start_count;
        assert!(key_count < 10, "{key_count} keys were looked up");
    }
}

const CONFLICT_COUNT: usize = 300;
const SKIPPED_BYTES: usize = CONFLICT_COUNT * size_of::<SkippedTransfer>();

/// Finalizes batches of conflicts and one transfer each. Also returns a transfer of an older block.
async fn start_with_conflicts(batch_count: usize) -> (Arc<Fixture>, Vec<Transfer>, Transfer) {
    let fixture = Fixture::start().await;
    let ids = 0..CONFLICT_COUNT as u128;
    let mut used = fixture.sign_transfers(0, ids.clone());
    fixture.finalize_block(&used);
    let conflicts = Vec::from_iter(ids.map(|id| {
        fixture.sign_body(&TransferBody {
            amount_minor: 1,
            ..build_body(0, id)
        })
    }));
    let paid = fixture.sign_transfers(0, 1000..1000 + batch_count as u128);
    let build_batch = |last| Batch::from_transfers(&[&conflicts[..], last].concat()).unwrap();
    fixture.execute_batches(paid.chunks(1).map(build_batch).collect(), View(0), 0);
    // The first server's metrics would precede those of the second.
    fixture.backend.ledger.lock().registry = Default::default();
    (fixture.restart().await, paid, used.remove(0))
}

/// Looks up `transfers` while no block can be read, until `byte_count` bytes are charged.
async fn wait_for_charge(fixture: &Fixture, transfers: &[Transfer], byte_count: usize) {
    let _guard = fixture.backend.archive_lock.write().await;
    tokio::select! {
        response = build_lookup(fixture, transfers).send() => {
            let text = response.unwrap().text().await.unwrap();
            panic!("{byte_count} bytes were not charged before the response {text:.200}")
        }
        () = wait_until(|| fixture.get_metric("memory_bytes") > Some(byte_count as u64)) => {}
    }
}

#[tokio::test]
async fn each_copy_of_cached_paths_is_charged() {
    const COPY_COUNT: usize = delmora_types::api::MAX_KEYS_PER_LOOKUP - 1;
    let (fixture, paid, older) = start_with_conflicts(1).await;
    // This lookup waits long enough to cache its paths.
    let guard = fixture.backend.archive_lock.write().await;
    let lookup = tokio::spawn(build_lookup(&fixture, &paid).send());
    tokio::time::sleep(Duration::from_secs(3)).await;
    drop(guard);
    assert_eq!(lookup.await.unwrap().unwrap().status(), 200);

    let transfers = [vec![paid[0].clone(); COPY_COUNT], vec![older]].concat();
    wait_for_charge(&fixture, &transfers, COPY_COUNT * (2048 + SKIPPED_BYTES)).await;
}

#[tokio::test]
async fn the_shared_proof_of_each_batch_is_charged() {
    const BATCH_COUNT: usize = 40;
    let (fixture, paid, older) = start_with_conflicts(BATCH_COUNT).await;
    // This lookup caches the newer block, and no paths that the next one needs.
    let response = build_lookup(&fixture, &paid[..1]).send().await;
    assert_eq!(response.unwrap().status(), 200);

    let transfers = [&paid[1..], &[older]].concat();
    wait_for_charge(&fixture, &transfers, 2 * (BATCH_COUNT - 1) * SKIPPED_BYTES).await;
}
