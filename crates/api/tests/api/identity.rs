//! Answers about ids and markers in protocol version 4.

use std::sync::Arc;

use delmora_api::ChainReader;
use delmora_types::api::TransferStatus::{self, *};
use delmora_types::api::{BlockSummary, SubmitResponse, TransferResult};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{
    AbsenceClaim, Hash, Marker, MemberId, Outcome, Transfer, TransferBody, TransferKey, View,
    derive_batch_marker_id,
};

use crate::configuration::{approve_change, build_change};
use crate::deduplication::{advance_time, build_uuid_v7, finalize_next, look_up_with_expiry};
use crate::fixture::*;

pub const WINDOW_MS: u64 = DEDUPLICATION_WINDOW_MS;

/// Returns the start of the next slot, and sets the validator's clock to it.
pub fn synchronize_clock(fixture: &Fixture) -> u64 {
    let now_ms = fixture.backend.get_chain_state().get_next_start_ms();
    fixture.backend.ledger.lock().clock_offset_ms = now_ms as i64 - get_unix_time_ms() as i64;
    now_ms
}

/// Signs a payment of member 0 that expires `lifetime_ms` after the start of the next slot.
pub fn sign_attempt(fixture: &Fixture, id: u128, lifetime_ms: u64) -> Transfer {
    fixture.sign_body(&TransferBody {
        expires_at_ms: synchronize_clock(fixture) + lifetime_ms,
        ..build_body(0, id)
    })
}

pub fn sign_marker(fixture: &Fixture, id: u128, marker: Marker) -> Transfer {
    let key = TransferKey {
        debtor_member: MemberId(0),
        id: id.to_be_bytes(),
    };
    fixture.sign_body(&marker.to_body(key, synchronize_clock(fixture) + WINDOW_MS / 2))
}

pub fn execute_operation(fixture: &Fixture, number: u64, operation: Operation) {
    let change = Change {
        operations: vec![operation],
        ..build_change(number)
    };
    execute_record(fixture, &approve_change(fixture, change, 3).into());
}

pub fn execute_record(fixture: &Fixture, record: &GovernanceRecord) {
    let batch = record.to_batch();
    let tip = fixture.backend.get_chain_state();
    let delay_ms = tip.get_next_start_ms() - get_start_ms(tip.get_link().slot.0 + 1);
    (fixture.api).publish_block(fixture.execute_batches(vec![batch], View(0), delay_ms));
}

pub fn set_quota(fixture: &Fixture, number: u64, quota: u64) {
    let operation = Operation::SetIdLimits {
        id: Some(MemberId(0)),
        quota: Some(quota),
        import_allowance: None,
    };
    execute_operation(fixture, number, operation);
}

pub async fn submit_one(fixture: &Arc<Fixture>, transfer: &Transfer) -> TransferResult {
    fixture
        .submit_now(std::slice::from_ref(transfer))
        .await
        .remove(0)
}

/// Requires `status` with the receipt of `used`, and no other proof.
#[track_caller]
pub fn assert_used(
    fixture: &Fixture,
    result: &TransferResult,
    status: TransferStatus,
    used: &Transfer,
) {
    assert_eq!(result.status, status, "{result:?}");
    fixture.assert_receipt(result, used);
    assert!(result.transfer.iter().all(|transfer| transfer == used));
    assert!(result.repeat_receipt.is_none() && result.absence.is_none());
}

/// Requires a valid absence of the whole id or of `attempt`, which validators would attest.
#[track_caller]
pub fn assert_absent(
    fixture: &Fixture,
    result: &TransferResult,
    attempt: &Transfer,
    is_whole_id: bool,
) {
    assert_eq!(
        (result.status, result.is_whole_id),
        (Expired, is_whole_id),
        "{result:?}"
    );
    let mut claim = AbsenceClaim::from(attempt.as_ref());
    if is_whole_id {
        claim.expires_at_ms = AbsenceClaim::WHOLE_ID;
    }
    let absence = result.absence.as_ref().unwrap();
    assert_eq!(
        absence.verify(&claim, &fixture.network.genesis, &fixture.verifier.inner),
        Ok(())
    );
    assert!(
        fixture
            .backend
            .get_chain_state()
            .find_history_query(&claim)
            .is_some()
    );
}

#[tokio::test]
async fn the_first_use_decides_every_attempt_at_any_age_without_a_block_or_the_history() {
    let fixture = Fixture::start().await;
    let (paid, earlier) = (
        sign_attempt(&fixture, 1, 9000),
        sign_attempt(&fixture, 1, 1000),
    );
    finalize_next(&fixture, &[&paid], 0);
    advance_time(&fixture, 100 * WINDOW_MS);
    fixture.backend.ledger.lock().is_history_missing = true;
    let (later, too_early) = (
        sign_attempt(&fixture, 1, WINDOW_MS),
        sign_attempt(&fixture, 1, 3 * WINDOW_MS),
    );
    for attempt in [&paid, &earlier, &later, &too_early] {
        let result = submit_one(&fixture, attempt).await;
        assert_used(&fixture, &result, Finalized, &paid);
        assert_eq!(result.transfer.is_none(), *attempt == paid);
        assert_used(
            &fixture,
            &look_up_with_expiry(&fixture, attempt).await,
            Finalized,
            &paid,
        );
    }
    let edited = fixture.sign_body(&TransferBody {
        amount_minor: 7,
        ..later.as_ref().to_body()
    });
    for other in [edited, sign_marker(&fixture, 1, Marker::Cancel)] {
        assert_used(
            &fixture,
            &submit_one(&fixture, &other).await,
            Conflict,
            &paid,
        );
    }
    let unused = sign_attempt(&fixture, 2, 0);
    assert_eq!(fixture.look_up_transfer(&unused).await.status, Unknown);
    finalize_next(&fixture, &[], 0);
    assert_absent(
        &fixture,
        &submit_one(&fixture, &unused).await,
        &unused,
        false,
    );
    assert_eq!(fixture.get_submitted(), []);
    assert_eq!(fixture.backend.ledger.lock().history_query_count, 0);
}

#[tokio::test]
async fn a_cancel_is_admitted_beside_the_most_attempts_and_ends_them_all() {
    let fixture = Fixture::start().await;
    let attempts = Vec::from_iter((1..=5).map(|index| sign_attempt(&fixture, 1, index * 100_000)));
    let statuses = get_statuses(&fixture.submit_now(&attempts).await);
    assert_eq!(statuses, [Pending, Pending, Pending, Pending, Overloaded]);
    let cancel = sign_marker(&fixture, 1, Marker::Cancel);
    let all = [&attempts[..4], std::slice::from_ref(&cancel)].concat();
    let waiting = fixture.start_submit(&all, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(5).await;
    finalize_next(&fixture, &[&cancel, &attempts[0]], 0);
    let mut results = waiting.await.unwrap();
    results.extend(fixture.submit_now(&all).await);
    results.push(fixture.look_up_transfer(&cancel).await);
    for result in &results {
        assert_used(&fixture, result, Cancelled, &cancel);
    }
    assert_eq!(results[0].transfer, Some(cancel));
    let body = encode_submission(&attempts[4..]);
    let response = fixture
        .post_binary("/v1/transfers?receipts=false", body)
        .await;
    assert_eq!(get_statuses(&decode_results(response).await), [Cancelled]);
}

#[tokio::test]
async fn a_pending_cancel_loses_to_its_payment() {
    let fixture = Fixture::start().await;
    let bodies = [
        sign_attempt(&fixture, 1, 9000),
        sign_marker(&fixture, 1, Marker::Cancel),
    ];
    let waiting = fixture.start_submit(&bodies, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    finalize_next(&fixture, &[&bodies[0]], 0);
    let results = waiting.await.unwrap();
    assert_used(&fixture, &results[0], Finalized, &bodies[0]);
    assert_used(&fixture, &results[1], Conflict, &bodies[0]);
}

#[tokio::test]
async fn a_marker_has_a_receipt_in_json_and_is_in_no_count() {
    let fixture = Fixture::start().await;
    let batch = Marker::Batch {
        row_count: 3,
        digest: Hash([1; 32]),
    };
    let marker = sign_marker(
        &fixture,
        u128::from_be_bytes(derive_batch_marker_id("payroll", 1)),
        batch,
    );
    let request =
        (fixture.build_post("/v1/transfers")).json(&serde_json::json!({ "transfers": [marker] }));
    let waiting = tokio::spawn(request.send());
    fixture.wait_for_submitted(1).await;
    assert_eq!(finalize_next(&fixture, &[&marker], 0), [Outcome::Marked]);
    let response: SubmitResponse = waiting.await.unwrap().unwrap().json().await.unwrap();
    assert_used(&fixture, &response.results[0], Finalized, &marker);
    assert_used(
        &fixture,
        &fixture.look_up_transfer(&marker).await,
        Finalized,
        &marker,
    );
    let response = fixture.get_path("/v1/block-summaries?from=1&to=1").await;
    assert_eq!(
        response.json::<BlockSummary>().await.unwrap().applied_count,
        0
    );
}

#[tokio::test]
async fn an_attempt_of_a_dated_id_ends_with_its_range() {
    let fixture = Fixture::start().await;
    advance_time(&fixture, 2 * WINDOW_MS);
    let now_ms = synchronize_clock(&fixture);
    let future = sign_attempt(
        &fixture,
        build_uuid_v7(now_ms + WINDOW_MS / 4, 1),
        WINDOW_MS,
    );
    let result = submit_one(&fixture, &future).await;
    assert_eq!(result.status, Rejected);
    assert!(result.reason.unwrap().contains("the time in this UUIDv7"));

    let [unpaid_id, paid_id] = [2, 3].map(|counter| build_uuid_v7(now_ms - WINDOW_MS / 2, counter));
    let (short, paid) = (
        sign_attempt(&fixture, unpaid_id, 0),
        sign_attempt(&fixture, paid_id, 0),
    );
    finalize_next(&fixture, &[&paid], 0);
    assert_absent(&fixture, &submit_one(&fixture, &short).await, &short, false);
    let long = sign_attempt(&fixture, unpaid_id, WINDOW_MS);
    let waiting = fixture.start_submit(std::slice::from_ref(&long), LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    advance_time(&fixture, WINDOW_MS / 2);
    assert_absent(&fixture, &waiting.await.unwrap()[0], &long, true);

    advance_time(&fixture, 10 * WINDOW_MS);
    let cancel = sign_marker(&fixture, unpaid_id, Marker::Cancel);
    for body in [&short, &cancel] {
        assert_absent(&fixture, &submit_one(&fixture, body).await, body, true);
        assert_absent(&fixture, &fixture.look_up_transfer(body).await, body, true);
    }
    let renewal = sign_attempt(&fixture, paid_id, 9000);
    assert_used(
        &fixture,
        &submit_one(&fixture, &renewal).await,
        Finalized,
        &paid,
    );
    assert_used(
        &fixture,
        &fixture.look_up_transfer(&renewal).await,
        Finalized,
        &paid,
    );
    fixture.backend.ledger.lock().is_history_missing = true;
    assert_eq!(submit_one(&fixture, &renewal).await.status, Indeterminate);
    assert_eq!(fixture.get_submitted(), [long]);
}

#[tokio::test]
async fn bytes_that_were_over_the_quota_succeed_once_it_is_raised() {
    let fixture = Fixture::start().await;
    set_quota(&fixture, 1, 1);
    let attempts = [1, 2].map(|id| sign_attempt(&fixture, id, 100_000));
    let waiting = fixture.start_submit(&attempts, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    finalize_next(&fixture, &[&attempts[0], &attempts[1]], 0);
    for results in [waiting.await.unwrap(), fixture.submit_now(&attempts).await] {
        assert_eq!(get_statuses(&results), [Finalized, OverQuota]);
        assert!(
            results[1]
                .reason
                .as_ref()
                .unwrap()
                .contains("use dated ids")
        );
    }
    assert_eq!(fixture.get_submitted().len(), 2);
    assert_eq!(fixture.look_up_transfer(&attempts[1]).await.status, Unknown);
    set_quota(&fixture, 2, 8);
    assert_eq!(submit_one(&fixture, &attempts[1]).await.status, Pending);
    finalize_next(&fixture, &[&attempts[1]], 0);
    assert_used(
        &fixture,
        &submit_one(&fixture, &attempts[1]).await,
        Finalized,
        &attempts[1],
    );
}
