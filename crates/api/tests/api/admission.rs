//! Quotas, retries, durability and races with finalization.

use std::collections::HashSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::{
    Conflict, Finalized, Overloaded, Pending, Rejected, Unknown,
};
use delmora_types::{Signature, Transfer, TransferBody, View};

use crate::fixture::*;

fn limit_member_to(transfer_count: usize) -> Limits {
    Limits {
        max_member_pending_bytes: get_run_bytes(transfer_count),
        ..Limits::default()
    }
}

pub fn forge_transfer(member: u32, id: u128) -> Transfer {
    let signature = Signature([1; 64]);
    build_body(member, id).with_signature(signature).unwrap()
}

#[tokio::test]
async fn a_retry_attaches_without_a_second_verification_or_submission() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, [1, 1, 2]);
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    let verified_count = fixture.get_verified_count();
    assert_eq!(
        get_statuses(&fixture.submit_now(&transfers).await),
        [Pending; 3]
    );
    assert_eq!(fixture.get_verified_count(), verified_count);
    assert_eq!(fixture.get_submitted(), transfers[1..]);
    assert_eq!(
        fixture.submit_now(&[forge_transfer(0, 1)]).await[0].status,
        Rejected
    );
    fixture.finalize_block(&transfers[1..]);
    for (result, transfer) in waiting.await.unwrap().iter().zip(&transfers) {
        fixture.assert_finalized(result, transfer, 1);
    }
}

#[tokio::test]
async fn a_full_quota_refuses_before_verification_and_spares_other_members() {
    let fixture = Fixture::start_with_limits(limit_member_to(2)).await;
    let transfers = fixture.sign_transfers(0, 0..1000);
    let body = encode_submission(&transfers[..3]);
    let response = (fixture.post_binary("/v1/transfers?timeout_ms=0", body)).await;
    assert_eq!(response.headers()["retry-after"], "1");
    let results = decode_results(response).await;
    assert_eq!(get_statuses(&results), [Pending, Pending, Overloaded]);
    let verified_count = fixture.get_verified_count();
    fixture.expect_full_window(&transfers[2..]).await;
    let results = fixture.submit_now(&transfers[1..4]).await;
    assert_eq!(get_statuses(&results), [Pending, Overloaded, Overloaded]);
    assert_eq!(fixture.get_verified_count(), verified_count);
    let other_member = fixture.sign_transfers(1, [0]);
    assert_eq!(fixture.submit_now(&other_member).await[0].status, Pending);

    fixture.finalize_block(&transfers[..2]);
    let results = fixture.submit_now(&transfers[2..5]).await;
    assert_eq!(get_statuses(&results), [Pending, Pending, Overloaded]);
    let metrics = fixture.get_path("/metrics").await.text().await.unwrap();
    assert!(
        metrics.contains(&format!(
            "delmora_api_pending_bytes {}\n",
            get_run_bytes(2) + PENDING_BYTES
        )),
        "{metrics}"
    );
    assert!(metrics.contains("delmora_api_transfer_results_total{status=\"overloaded\"} 1002\n"));
}

#[tokio::test]
async fn forged_transfers_use_no_quota_and_do_not_fail_their_neighbours() {
    for forged_count in [3, 600] {
        let limits = Limits {
            max_member_pending_bytes: 2 * PENDING_BYTES,
            ..Limits::default()
        };
        let fixture = Fixture::start_with_limits(limits).await;
        let valid = fixture.sign_transfers(0, [0, 1]);
        let mut transfers: Vec<_> = (0..forged_count).map(|id| forge_transfer(0, id)).collect();
        transfers.insert(1, valid[0].clone());
        transfers.push(valid[1].clone());
        let mut expected = vec![Rejected; transfers.len()];
        (expected[1], expected[transfers.len() - 1]) = (Pending, Pending);
        assert_eq!(
            get_statuses(&fixture.submit_now(&transfers).await),
            expected
        );
        assert_eq!(fixture.get_submitted(), valid);
    }
}

#[tokio::test]
async fn pending_is_answered_only_after_the_disk_write() {
    let fixture = Fixture::start().await;
    fixture.backend.ledger.lock().deferred_writes = Some(Vec::new());
    let transfers = fixture.sign_transfers(0, [1]);
    let original = fixture.start_submit(&transfers, 0);
    fixture.wait_for_submitted(1).await;
    let retry = fixture.start_submit(&transfers, 0);
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(!original.is_finished() && !retry.is_finished());
    let writes = fixture.backend.ledger.lock().deferred_writes.take();
    writes.unwrap().remove(0).send(()).unwrap();
    assert_eq!(original.await.unwrap()[0].status, Pending);
    assert_eq!(retry.await.unwrap()[0].status, Pending);
}

#[tokio::test]
async fn a_failed_disk_write_is_never_reported_as_pending() {
    let fixture = Fixture::start().await;
    fixture.backend.ledger.lock().deferred_writes = Some(Vec::new());
    let transfers = fixture.sign_transfers(0, [1]);
    let response = fixture.post_binary("/v1/transfers?timeout_ms=0", encode_submission(&transfers));
    let (response, ()) = tokio::join!(response, async {
        fixture.wait_for_submitted(1).await;
        fixture.backend.ledger.lock().deferred_writes = None;
    });
    expect_problem(response, 503, None).await;
    assert_eq!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Unknown
    );
}

#[tokio::test]
async fn a_block_published_during_the_index_lookup_resolves_the_transfer() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, [1]);
    let (publisher, block_transfers) = (fixture.clone(), transfers.clone());
    let publish = move || drop(publisher.finalize_block(&block_transfers));
    fixture.backend.ledger.lock().lookup_hook = Some(Box::new(publish));
    fixture.assert_finalized(&fixture.submit_now(&transfers).await[0], &transfers[0], 1);
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test]
async fn an_indexed_block_is_invisible_until_it_is_published() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, [1]);
    let block = fixture.execute_block(&transfers, View(0), 0);
    assert_eq!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Unknown
    );
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    wait_until(|| fixture.get_verified_count() == 1).await;
    fixture.api.publish_block(block);
    fixture.assert_finalized(&waiting.await.unwrap()[0], &transfers[0], 1);
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submissions_that_race_with_finalization_all_get_the_right_slot() {
    let fixture = Fixture::start().await;
    for slot in 1..=200 {
        let transfers = fixture.sign_transfers(0, (0..3).map(|index| u128::from(slot * 3 + index)));
        let requests = [(); 4].map(|()| fixture.start_submit(&transfers, LONG_TIMEOUT_MS));
        std::thread::sleep(Duration::from_micros(slot * 5));
        fixture.finalize_block(&transfers);
        for request in requests {
            for (result, transfer) in request.await.unwrap().iter().zip(&transfers) {
                fixture.assert_finalized(result, transfer, slot);
            }
        }
    }
    // Only the submissions that reached the backend after their block are still charged.
    let (held, mut runs): (Vec<_>, Vec<_>) =
        (fixture.backend.ledger.lock().held.iter().cloned()).unzip();
    runs.dedup();
    let expected_bytes = runs
        .into_iter()
        .map(|run| run.get_pending_size() as u64)
        .sum();
    assert_eq!(fixture.get_metric("pending_bytes"), Some(expected_bytes));
    // The core seals those, and releases them when a block skips them.
    fixture.finalize_block(&held);
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
    let submitted = fixture.get_submitted();
    let keys = HashSet::<_>::from_iter(submitted.iter().map(|item| item.as_ref().get_key()));
    assert_eq!(
        keys.len(),
        submitted.len(),
        "a transfer was submitted twice"
    );
}

#[tokio::test]
async fn an_index_failure_is_retryable() {
    let fixture = Fixture::start_with_limits(limit_member_to(1)).await;
    let transfers = fixture.sign_transfers(0, [1]);
    fixture.backend.ledger.lock().is_index_corrupt = true;
    assert_eq!(fixture.submit_now(&transfers).await[0].status, Overloaded);
    fixture.backend.ledger.lock().is_index_corrupt = false;
    assert_eq!(fixture.submit_now(&transfers).await[0].status, Pending);
    assert_eq!(fixture.get_submitted(), transfers);
}

#[tokio::test]
async fn restored_transfers_are_pending_and_charged_even_without_an_index() {
    let fixture = Fixture::start_with_limits(limit_member_to(1)).await;
    let transfers = fixture.sign_transfers(0, 0..4);
    fixture.backend.ledger.lock().is_index_corrupt = true;
    fixture.restore_transfers(&transfers[1..3]);
    fixture.backend.ledger.lock().is_index_corrupt = false;
    assert_eq!(
        fixture.look_up_transfer(&transfers[1]).await.status,
        Pending
    );
    let results = fixture.submit_now(&transfers[1..]).await;
    assert_eq!(get_statuses(&results), [Pending, Pending, Overloaded]);
    for (transfer, expected) in transfers[1..].iter().zip([Pending, Pending, Unknown]) {
        assert_eq!(fixture.look_up_transfer(transfer).await.status, expected);
    }
    assert_eq!(fixture.get_submitted(), []);
    fixture.finalize_block(&transfers[1..3]);
    assert_eq!(fixture.submit_now(&transfers[3..]).await[0].status, Pending);
}

/// KB1004. The archive lacks the chain's first change, which gave the member the key of this transfer.
#[tokio::test]
async fn a_restored_transfer_of_a_later_key_is_not_recorded_under_the_key_of_the_genesis() {
    let fixture = Fixture::start_with_limits(limit_member_to(1)).await;
    let network_id = fixture.network.genesis.get_network_id();
    let later_key = delmora_types::SecretKey::from_seed([100; 32]);
    let transfers = [build_body(0, 1).sign(&network_id, &later_key).unwrap()];
    fixture.restore_transfers(&transfers);
    assert_ne!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Pending
    );
    fixture.finalize_block(&transfers);
    assert_eq!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Finalized
    );
}

#[tokio::test]
async fn a_resolved_transfer_stays_charged_until_the_backend_releases_it() {
    let fixture = Fixture::start_with_limits(limit_member_to(1)).await;
    let transfers = fixture.sign_transfers(0, 0..2);
    let waiting = fixture.start_submit(&transfers[..1], LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    fixture.finalize_block(&[fixture.sign_body(&TransferBody {
        amount_minor: 1,
        ..build_body(0, 0)
    })]);
    assert_eq!(waiting.await.unwrap()[0].status, Conflict);
    fixture.expect_full_window(&transfers[1..]).await;
    fixture.finalize_block(&transfers[..1]);
    assert_eq!(fixture.submit_now(&transfers[1..]).await[0].status, Pending);
}

#[tokio::test]
async fn a_transfer_that_the_index_answers_is_released_at_once() {
    let fixture = Fixture::start_with_limits(limit_member_to(1)).await;
    let transfers = fixture.sign_transfers(0, 0..2);
    fixture.finalize_block(&transfers);
    for transfer in &transfers {
        let results = fixture.submit_now(std::slice::from_ref(transfer)).await;
        fixture.assert_finalized(&results[0], transfer, 1);
    }
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
}

#[tokio::test]
async fn a_resend_of_recently_finalized_transfers_is_neither_verified_nor_read_from_the_archive() {
    let fixture = Fixture::start().await;
    fixture.backend.ledger.lock().is_index_cached = true;
    let mut transfers = fixture.sign_transfers(0, 0..120);
    fixture.finalize_block(&transfers);
    transfers.swap(3, 70);
    let results = fixture.submit_now(&transfers).await;
    let read_count = fixture.backend.block_read_count.load(Ordering::Relaxed);
    assert_eq!((fixture.get_verified_count(), read_count), (0, 0));
    for (result, transfer) in results.iter().zip(&transfers) {
        fixture.assert_finalized(result, transfer, 1);
    }
    let new = fixture.sign_transfers(0, [200]).remove(0);
    let mixed = [transfers[0].clone(), forge_transfer(0, 1), new];
    assert_eq!(
        get_statuses(&fixture.submit_now(&mixed).await),
        [Finalized, Rejected, Pending]
    );
}

#[tokio::test]
async fn transfers_that_wait_too_long_for_a_thread_are_refused_unverified() {
    // The larger request has several parts.
    for count in [10, 1200] {
        let fixture = Fixture::start().await;
        let transfers = fixture.sign_transfers(0, 0..2 * count as u128);
        let (first, second) = transfers.split_at(count);
        let blocking = || std::thread::sleep(Duration::from_secs(3));
        fixture.backend.ledger.lock().lookup_hook = Some(Box::new(blocking));
        let admitted = fixture.start_submit(first, 0);
        wait_until(|| fixture.get_verified_count() > 0).await;
        let body = encode_submission(&[&first[..1], second].concat());
        let response = fixture
            .post_binary("/v1/transfers?timeout_ms=0", body)
            .await;
        assert_eq!(response.headers()["retry-after"], "1");
        let statuses = get_statuses(&decode_results(response).await);
        assert_eq!(statuses, [vec![Pending], vec![Overloaded; count]].concat());
        assert_eq!(get_statuses(&admitted.await.unwrap()), vec![Pending; count]);
        assert_eq!(fixture.get_verified_count(), count);
    }
}
