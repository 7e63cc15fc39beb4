//! Answers at the edges of the deduplication window in protocol version 3 (R7).

use std::sync::Arc;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::*;
use delmora_types::api::{TransferResult, Verdict};
use delmora_types::{Assertion, Outcome, Slot, Transfer, TransferBody};

use crate::backend::MemoryBackend;
use crate::fixture::*;

const WINDOW_MS: u64 = DEDUPLICATION_WINDOW_MS;

/// Signs a transfer that expires `lifetime_ms` after the genesis.
pub fn sign_payment(fixture: &Fixture, id: u128, amount_minor: u64, lifetime_ms: u64) -> Transfer {
    fixture.sign_body(&TransferBody {
        amount_minor,
        expires_at_ms: GENESIS_TIME_MS + lifetime_ms,
        ..build_body(0, id)
    })
}

pub fn sign_undated(fixture: &Fixture, id: u128) -> Transfer {
    fixture.sign_body(&TransferBody {
        expires_at_ms: 0,
        ..build_body(0, id)
    })
}

pub fn build_uuid_v7(time_ms: u64, counter: u8) -> u128 {
    let builder = uuid::Builder::from_unix_timestamp_millis(time_ms, &[counter; 10]);
    builder.into_uuid().as_u128()
}

/// Finalizes a block that is stamped `delay_ms` after its slot's start.
pub fn finalize_next(fixture: &Fixture, transfers: &[&Transfer], delay_ms: u64) -> Vec<Outcome> {
    let tip = fixture.backend.executor.lock().state.clone();
    let offset_ms = tip.get_next_start_ms() - get_start_ms(tip.get_link().slot.0 + 1);
    let transfers = Vec::from_iter(transfers.iter().copied().cloned());
    fixture
        .finalize_late(&transfers, offset_ms + delay_ms)
        .outcomes
        .clone()
}

pub fn advance_time(fixture: &Fixture, duration_ms: u64) {
    finalize_next(fixture, &[], duration_ms);
    for _ in 1..WINDOW {
        finalize_next(fixture, &[], 0);
    }
}

/// Submits without waiting, and requires that the result's proofs show exactly its status.
pub async fn submit_verified(fixture: &Arc<Fixture>, transfer: &Transfer) -> TransferResult {
    let result = fixture
        .submit_now(std::slice::from_ref(transfer))
        .await
        .remove(0);
    assert_proved(fixture, &result, transfer);
    result
}

/// Returns whether the body in `result` has an earlier deadline than `transfer`, and was applied before
/// the date of `transfer`: 7/8 of a window before its deadline. A UUIDv7 has one date in all attempts.
fn is_paid_before_date(result: &TransferResult, transfer: &Transfer) -> bool {
    let body = transfer.as_ref().to_body();
    let (applied, receipt) = (
        result.transfer.as_ref().unwrap(),
        result.receipt.as_ref().unwrap(),
    );
    uuid::Uuid::from_bytes(body.id).get_version_num() != 7
        && applied.as_ref().get_expires_at_ms() < body.expires_at_ms
        && receipt.header.timestamp_ms + WINDOW_MS * 7 / 8 < body.expires_at_ms
}

pub fn assert_proved(fixture: &Fixture, result: &TransferResult, transfer: &Transfer) {
    let has_other_expiry = (result
        .transfer
        .iter()
        .map(|applied| applied.as_ref().get_expires_at_ms()))
    .any(|expiry_ms| ![0, transfer.as_ref().get_expires_at_ms()].contains(&expiry_ms));
    // A skip proves `Duplicate` only within the first retention, which is at least one window.
    let is_late_skip = (result.receipt.as_ref().zip(result.repeat_receipt.as_ref())).is_some_and(
        |(receipt, repeat)| repeat.header.timestamp_ms > receipt.header.timestamp_ms + WINDOW_MS,
    );
    let expected = match result.status {
        Finalized if has_other_expiry && is_late_skip => Some(Verdict::Skipped),
        Finalized if has_other_expiry && is_paid_before_date(result, transfer) => {
            Some(Verdict::Duplicate)
        }
        Finalized => Some(Verdict::Finalized),
        Conflict => Some(Verdict::Conflict),
        Expired => Some(Verdict::Expired {
            is_final: result.is_whole_id,
        }),
        _ => None,
    };
    let verifier = (&*fixture.network.genesis, &fixture.verifier.inner as _);
    assert_eq!(
        result.verify(transfer.as_ref(), &verifier),
        Ok(expected),
        "{result:?}"
    );
}

pub async fn look_up_with_expiry(fixture: &Fixture, transfer: &Transfer) -> TransferResult {
    let (path, expires_at_ms) = (
        build_lookup_path(transfer),
        transfer.as_ref().get_expires_at_ms(),
    );
    let response = fixture
        .get_path(&format!("{path}?expires_at_ms={expires_at_ms}"))
        .await;
    response.error_for_status().unwrap().json().await.unwrap()
}

#[tokio::test]
async fn a_body_that_outlives_its_entry_is_answered_only_after_a_block_has_skipped_it() {
    for (amount_minor, expected) in [(100, Finalized), (200, Conflict)] {
        let fixture = Fixture::start_version_3().await;
        let later = sign_payment(&fixture, 1, amount_minor, WINDOW_MS * 3 / 2);
        assert_eq!(submit_verified(&fixture, &later).await.status, Pending);
        finalize_next(&fixture, &[&sign_payment(&fixture, 1, 100, 0)], 0);
        advance_time(&fixture, WINDOW_MS / 2);
        assert_eq!(submit_verified(&fixture, &later).await.status, Pending);
        finalize_next(&fixture, &[&later], 0);

        let copies = [later.clone(), later.clone()];
        for result in fixture.submit_now(&copies).await {
            assert_eq!((result.status, result.slot), (expected, Some(Slot(1))));
            assert_proved(&fixture, &result, &later);
        }
        assert_eq!(fixture.get_submitted().len(), 1);

        // The extended entry covers the body, but after a restart only another block can prove that.
        let fixture = fixture.restart().await;
        let waiting = fixture.start_submit(std::slice::from_ref(&later), LONG_TIMEOUT_MS);
        fixture.wait_for_submitted(2).await;
        finalize_next(&fixture, &[&later], 0);
        let result = waiting.await.unwrap().remove(0);
        assert_eq!((result.status, result.slot), (expected, Some(Slot(1))));
        assert_proved(&fixture, &result, &later);

        advance_time(&fixture, 5 * WINDOW_MS);
        assert_eq!(
            submit_verified(&fixture, &later).await.status,
            Indeterminate
        );
        assert_eq!(
            look_up_with_expiry(&fixture, &later).await.slot,
            Some(Slot(1))
        );
    }
}

#[tokio::test]
async fn an_old_applied_transfer_is_finalized_or_indeterminate() {
    let fixture = Fixture::start_version_3().await;
    let random = sign_payment(&fixture, 1, 100, 0);
    let ordered = sign_undated(&fixture, build_uuid_v7(GENESIS_TIME_MS, 1));
    finalize_next(&fixture, &[&random, &ordered], 0);
    advance_time(&fixture, WINDOW_MS * 3 / 2);
    assert_eq!(fixture.look_up_transfer(&random).await.status, Finalized);
    advance_time(&fixture, 5 * WINDOW_MS);
    let fixture = fixture.restart().await;
    for transfer in [&random, &ordered] {
        fixture.assert_finalized(&submit_verified(&fixture, transfer).await, transfer, 1);
        fixture.assert_finalized(&look_up_with_expiry(&fixture, transfer).await, transfer, 1);
    }
    assert_eq!(fixture.look_up_transfer(&ordered).await.status, Finalized);
    let result = fixture.look_up_transfer(&random).await;
    assert_eq!(result.status, Indeterminate);
    assert!(result.reason.unwrap().contains("expires_at_ms"));

    fixture.backend.ledger.lock().is_history_missing = true;
    for transfer in [&random, &ordered] {
        assert_eq!(
            submit_verified(&fixture, transfer).await.status,
            Indeterminate
        );
        assert_eq!(
            look_up_with_expiry(&fixture, transfer).await.status,
            Indeterminate
        );
        assert_eq!(
            fixture.look_up_transfer(transfer).await.status,
            Indeterminate
        );
    }
    let recent = sign_undated(&fixture, build_uuid_v7(GENESIS_TIME_MS + 6 * WINDOW_MS, 2));
    assert_eq!(look_up_with_expiry(&fixture, &recent).await.status, Unknown);
    // Without the expiry, the id may be that of an old payment with a post-dated UUIDv7.
    let result = fixture.look_up_transfer(&recent).await;
    assert_eq!(result.status, Indeterminate);
    assert!(result.reason.unwrap().contains("expires_at_ms"));
    let valid = sign_payment(&fixture, 2, 100, 7 * WINDOW_MS);
    assert_eq!(look_up_with_expiry(&fixture, &valid).await.status, Unknown);
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test]
async fn a_repeat_gets_its_own_slot_after_its_payment_took_effect_again() {
    let fixture = Fixture::start_version_3().await;
    let first = sign_payment(&fixture, 1, 100, WINDOW_MS);
    assert_eq!(finalize_next(&fixture, &[&first], 0), [Outcome::Applied]);
    advance_time(&fixture, 2 * WINDOW_MS);
    let second = sign_payment(&fixture, 1, 100, 3 * WINDOW_MS);
    assert_eq!(finalize_next(&fixture, &[&second], 0), [Outcome::Applied]);
    for (transfer, slot) in [(first, Slot(1)), (second, Slot(WINDOW + 2))] {
        assert_eq!(submit_verified(&fixture, &transfer).await.slot, Some(slot));
        assert_eq!(
            look_up_with_expiry(&fixture, &transfer).await.slot,
            Some(slot)
        );
    }
}

#[tokio::test]
async fn a_lookup_without_the_history_names_no_other_use() {
    for looked_up_index in [0, 1] {
        let fixture = Fixture::start_version_3().await;
        let transfers =
            [0, 2 * WINDOW_MS].map(|lifetime_ms| sign_payment(&fixture, 1, 100, lifetime_ms));
        finalize_next(&fixture, &[&transfers[0]], 0);
        advance_time(&fixture, 3 * WINDOW_MS / 2);
        if looked_up_index == 0 {
            assert_eq!(
                finalize_next(&fixture, &[&transfers[1]], 0),
                [Outcome::Applied]
            );
        } else {
            advance_time(&fixture, WINDOW_MS);
        }
        fixture.backend.ledger.lock().is_history_missing = true;
        let result = look_up_with_expiry(&fixture, &transfers[looked_up_index]).await;
        assert_eq!(result.status, Indeterminate, "{looked_up_index}");
    }
}

#[tokio::test]
async fn a_live_entry_from_before_the_deadline_needs_no_history() {
    // A post-dated UUIDv7 and a skipped renewal both retain an entry beyond the deadline plus a window.
    for id in [build_uuid_v7(GENESIS_TIME_MS + WINDOW_MS / 2, 1), 1] {
        let fixture = Fixture::start_version_3().await;
        let transfer = sign_payment(&fixture, id, 100, 0);
        finalize_next(&fixture, &[&transfer], 0);
        advance_time(&fixture, WINDOW_MS / 4);
        if id == 1 {
            let renewal = sign_payment(&fixture, id, 100, WINDOW_MS * 5 / 4);
            let outcomes = finalize_next(&fixture, &[&renewal], 0);
            assert_eq!(outcomes, [Outcome::Duplicate]);
        }
        let fixture = fixture.restart().await;
        fixture.backend.ledger.lock().is_history_missing = true;
        fixture.backend.ledger.lock().corrupt_slots.insert(Slot(1));
        let result = look_up_with_expiry(&fixture, &transfer).await;
        assert_eq!(result.status, Indeterminate);
        fixture.backend.ledger.lock().corrupt_slots.clear();
        let result = look_up_with_expiry(&fixture, &transfer).await;
        fixture.assert_finalized(&result, &transfer, 1);
        fixture.assert_finalized(&submit_verified(&fixture, &transfer).await, &transfer, 1);
    }
}

#[tokio::test]
async fn a_paid_transfer_with_a_post_dated_uuid_v7_is_never_unknown() {
    let fixture = Fixture::start_version_3().await;
    let transfer = sign_payment(
        &fixture,
        build_uuid_v7(GENESIS_TIME_MS + 4 * WINDOW_MS, 1),
        100,
        0,
    );
    finalize_next(&fixture, &[&transfer], 0);
    advance_time(&fixture, 4 * WINDOW_MS);
    let fixture = fixture.restart().await;
    assert_eq!(
        fixture.look_up_transfer(&transfer).await.status,
        Indeterminate
    );
}

#[tokio::test]
async fn a_chain_of_version_1_is_read_only_and_its_receipts_are_attested() {
    let fixture =
        Fixture::start_unready(Arc::new(MemoryBackend::new(None)), Limits::default(), None).await;
    fixture.api.set_ready();
    let transfer = sign_undated(&fixture, 1);
    let body = encode_submission(std::slice::from_ref(&transfer));
    let problem = expect_problem(fixture.post_binary("/v1/transfers", body).await, 503, None).await;
    assert!(problem.detail.contains("release 0.4.0"), "{problem:?}");
    assert_eq!(fixture.get_submitted(), []);
    finalize_next(&fixture, &[&transfer], 0);
    advance_time(&fixture, 1000 * WINDOW_MS);
    fixture.assert_finalized(&fixture.look_up_transfer(&transfer).await, &transfer, 1);
    assert_eq!(
        fixture
            .look_up_transfer(&sign_undated(&fixture, 2))
            .await
            .status,
        Unknown
    );
    let assertions = &fixture.backend.ledger.lock().assertions;
    assert!(matches!(
        assertions[..],
        [Assertion::Outcomes { slot: Slot(1), .. }]
    ));
}
