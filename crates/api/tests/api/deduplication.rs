//! Answers at the edges of the deduplication window in protocol version 3 (R7).

use std::sync::Arc;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::*;
use delmora_types::api::{IdUse, LookupRequest, TransferResult, Verdict};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{AbsenceClaim, Assertion, Outcome, Slot, Transfer, TransferBody, View};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::backend::MemoryBackend;
use crate::fixture::*;

const WINDOW_MS: u64 = DEDUPLICATION_WINDOW_MS;

/// Signs a transfer that expires `lifetime_ms` after the genesis.
fn sign_payment(fixture: &Fixture, id: u128, amount_minor: u64, lifetime_ms: u64) -> Transfer {
    fixture.sign_body(&TransferBody {
        amount_minor,
        expires_at_ms: GENESIS_TIME_MS + lifetime_ms,
        ..build_body(0, id)
    })
}

fn sign_undated(fixture: &Fixture, id: u128) -> Transfer {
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
async fn submit_verified(fixture: &Arc<Fixture>, transfer: &Transfer) -> TransferResult {
    let result = fixture
        .submit_now(std::slice::from_ref(transfer))
        .await
        .remove(0);
    assert_proved(fixture, &result, transfer);
    result
}

fn assert_proved(fixture: &Fixture, result: &TransferResult, transfer: &Transfer) {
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
        Finalized if has_other_expiry => {
            let (applied, receipt) = (
                result.transfer.as_ref().unwrap(),
                result.receipt.as_ref().unwrap(),
            );
            let id_use = IdUse::new(
                applied.as_ref(),
                receipt.header.timestamp_ms,
                Some(transfer.as_ref()),
            );
            Some(id_use.classify_payment(
                transfer.as_ref().into(),
                None,
                fixture.network.genesis.get_parameters(),
            ))
        }
        Finalized => Some(Verdict::Finalized),
        Conflict => Some(Verdict::Conflict),
        Expired => Some(Verdict::Expired { is_final: false }),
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
async fn a_missing_or_distant_deadline_is_rejected_unless_the_id_took_effect() {
    let fixture = Fixture::start_version_3().await;
    let undated = sign_undated(&fixture, 1);
    let distant = sign_payment(&fixture, 1, 100, get_unix_time_ms() + 2 * WINDOW_MS);
    for (transfer, advice) in [
        (&undated, "set expires_at_ms"),
        (&distant, "same id only if nobody will resubmit"),
    ] {
        let result = submit_verified(&fixture, transfer).await;
        assert_eq!(result.status, Rejected);
        assert!(result.reason.unwrap().contains(advice));
    }
    finalize_next(&fixture, &[&sign_payment(&fixture, 1, 100, 0)], 0);
    assert_eq!(submit_verified(&fixture, &undated).await.status, Finalized);
    assert_eq!(submit_verified(&fixture, &distant).await.status, Rejected);
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test]
async fn a_transfer_that_a_block_skips_as_early_stays_pending() {
    let fixture = Fixture::start_version_3().await;
    let transfer = sign_payment(&fixture, 1, 100, WINDOW_MS + 1);
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Pending);
    assert_eq!(
        finalize_next(&fixture, &[&transfer; 2], 0),
        [Outcome::Early; 2]
    );
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Pending);
    assert_eq!(fixture.get_submitted(), std::slice::from_ref(&transfer));
    finalize_next(&fixture, &[&transfer], 0);
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Finalized);
}

#[tokio::test]
async fn a_wall_clock_that_runs_ahead_admits_no_early_transfer() {
    let fixture = Fixture::start_version_3().await;
    let transfer = fixture.sign_body(&TransferBody {
        expires_at_ms: get_unix_time_ms() + WINDOW_MS,
        ..build_body(0, 1)
    });
    fixture.backend.ledger.lock().clock_offset_ms = -3_600_000;
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Rejected);
    fixture.backend.ledger.lock().clock_offset_ms = 0;
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Pending);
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
async fn an_expired_body_stays_expired_beside_a_pending_and_a_paid_renewal() {
    let fixture = Fixture::start_version_3().await;
    advance_time(&fixture, WINDOW_MS / 2);
    let [expired, renewal] =
        [0, WINDOW_MS].map(|lifetime_ms| sign_payment(&fixture, 1, 100, lifetime_ms));
    assert_eq!(submit_verified(&fixture, &renewal).await.status, Pending);
    assert_eq!(
        look_up_with_expiry(&fixture, &expired).await.status,
        Expired
    );
    finalize_next(&fixture, &[&renewal], 0);
    assert_eq!(submit_verified(&fixture, &expired).await.status, Expired);
    let result = look_up_with_expiry(&fixture, &expired).await;
    assert_eq!(result.transfer.as_ref(), Some(&renewal));
    let (absence, genesis) = (result.absence.unwrap(), &fixture.network.genesis);
    let verified = absence.verify(&expired.as_ref().into(), genesis, &fixture.verifier.inner);
    assert_eq!(verified, Ok(()));
    fixture.backend.ledger.lock().are_peers_silent = true;
    let result = look_up_with_expiry(&fixture, &expired).await;
    assert_eq!((result.transfer, result.absence), (Some(renewal), None));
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
async fn a_hung_history_is_indeterminate_and_delays_no_recent_answer() {
    let fixture = Fixture::start_version_3().await;
    advance_time(&fixture, 2 * WINDOW_MS);
    let (old, recent) = (
        sign_payment(&fixture, 1, 100, 0),
        sign_payment(&fixture, 2, 100, 3 * WINDOW_MS),
    );
    finalize_next(&fixture, &[&recent], 0);
    let _hung_cold_store = fixture.backend.cold_store_lock.write().await;
    let results = join_all([(); 4].map(|()| submit_verified(&fixture, &old))).await;
    assert_eq!(get_statuses(&results), [Indeterminate; 4]);
    assert_eq!(submit_verified(&fixture, &recent).await.status, Finalized);
    assert_eq!(fixture.look_up_transfer(&recent).await.status, Finalized);

    // The hung searches hold every permit of the history.
    let expired = sign_payment(&fixture, 3, 100, WINDOW_MS);
    (fixture.backend.ledger.lock().live_keys).insert(expired.as_ref().get_key());
    assert_eq!(submit_verified(&fixture, &expired).await.status, Expired);
}

#[tokio::test]
async fn a_submitted_repeat_waits_for_a_slow_history_until_its_timeout() {
    let fixture = Fixture::start_version_3().await;
    let transfers = [sign_payment(&fixture, 1, 100, 0)];
    finalize_next(&fixture, &[&transfers[0]], 0);
    advance_time(&fixture, 3 * WINDOW_MS);
    let slow_cold_store = fixture.backend.cold_store_lock.write().await;
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    for _ in 0..2 {
        assert_eq!(
            fixture.submit_now(&transfers).await[0].status,
            Indeterminate
        );
    }
    drop(slow_cold_store);
    assert_eq!(waiting.await.unwrap()[0].status, Finalized);
}

#[tokio::test]
async fn a_pending_transfer_that_a_skipped_slot_applied_is_not_expired() {
    let fixture = Fixture::start_version_3().await;
    let transfers = [sign_payment(&fixture, 1, 100, 0)];
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    let other = fixture.start_submit(&fixture.sign_transfers(0, [2]), LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    fixture.execute_block(&transfers, View(0), 0);
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(1));
    fixture.finalize_block(&[]);
    assert_eq!(waiting.await.unwrap()[0].status, Overloaded);
    let held = fixture.sign_transfers(0, [2]);
    assert_eq!(fixture.look_up_transfer(&held[0]).await.status, Pending);
    fixture.finalize_block(&held);
    assert_eq!(other.await.unwrap()[0].status, Finalized);
    let held_bytes = transfers[0].get_pending_size() as u64;
    assert_eq!(fixture.get_metric("pending_bytes"), Some(held_bytes));
    // The core releases a transfer that is past its deadline.
    let expired = fixture.backend.ledger.lock().held.pop().unwrap();
    let member = expired.as_ref().get_debtor_member();
    (fixture.api).release_quota([(member, expired.get_pending_size())].into());
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
    fixture.backend.ledger.lock().corrupt_slots.clear();
    assert_eq!(
        submit_verified(&fixture, &transfers[0]).await.status,
        Finalized
    );
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
}

#[tokio::test]
async fn a_held_transfer_that_the_index_has_gained_is_finalized_on_resubmission() {
    for is_restored in [false, true] {
        let fixture = Fixture::start_version_3().await;
        let transfers = fixture.sign_transfers(0, 0..2);
        if is_restored {
            fixture.finalize_block(&transfers[..1]);
            fixture.backend.ledger.lock().held = transfers.clone();
            fixture.api.restore_pending(&transfers);
        } else {
            fixture.submit_now(&transfers).await;
            fixture.execute_block(&transfers[..1], View(0), 0);
            fixture.finalize_block(&[]);
        }
        let (submitted, charged_bytes) =
            (fixture.get_submitted(), fixture.get_metric("pending_bytes"));
        fixture.backend.ledger.lock().is_index_corrupt = true;
        let results = fixture.submit_now(&transfers).await;
        assert_eq!(get_statuses(&results), [Pending; 2]);
        fixture.backend.ledger.lock().is_index_corrupt = false;
        for _ in 0..2 {
            let results = fixture.submit_now(&transfers).await;
            fixture.assert_finalized(&results[0], &transfers[0], 1);
            assert_eq!(results[1].status, Pending);
        }
        assert_eq!(fixture.get_submitted(), submitted);
        assert_eq!(fixture.get_metric("pending_bytes"), charged_bytes);
        fixture.finalize_block(&transfers);
        assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
    }
}

#[tokio::test]
async fn expired_needs_attestations_only_if_receipts_are_requested() {
    let fixture = Fixture::start_version_3().await;
    advance_time(&fixture, WINDOW_MS);
    let transfer = sign_payment(&fixture, 1, 100, 0);
    let result = look_up_with_expiry(&fixture, &transfer).await;
    assert_eq!(result.status, Expired);
    assert_proved(&fixture, &result, &transfer);

    fixture.backend.ledger.lock().are_peers_silent = true;
    assert_eq!(
        submit_verified(&fixture, &transfer).await.status,
        Overloaded
    );
    let body = LookupRequest::encode_claims(&[AbsenceClaim::from(transfer.as_ref())]);
    let response = fixture.post_binary("/v1/lookups?deadlines=true&receipts=false", body);
    assert_eq!(decode_results(response.await).await[0].status, Expired);
}

#[tokio::test]
async fn transfers_that_expire_together_share_attestations() {
    let fixture = Fixture::start_version_3().await;
    let transfers = Vec::from_iter((0..200).map(|id| sign_payment(&fixture, id, 100, 0)));
    let submit = |transfer| fixture.start_submit(transfer, LONG_TIMEOUT_MS);
    let requests = Vec::from_iter(transfers.chunks(1).map(submit));
    fixture.wait_for_submitted(transfers.len()).await;
    let slow_peers = fixture.backend.attestation_lock.write().await;
    advance_time(&fixture, WINDOW_MS);
    wait_until(|| fixture.backend.ledger.lock().history_query_count == transfers.len()).await;
    drop(slow_peers);
    for (request, transfer) in requests.into_iter().zip(&transfers) {
        let result = request.await.unwrap().remove(0);
        assert_eq!(result.status, Expired);
        assert_proved(&fixture, &result, transfer);
    }
    assert!(fixture.backend.ledger.lock().assertions.len() < 20);
}

#[tokio::test]
async fn open_attestation_requests_for_history_delay_none_for_the_live_index() {
    let fixture = Fixture::start_version_3().await;
    advance_time(&fixture, WINDOW_MS);
    let ids = 1..=4 * AbsenceClaim::MAX_COUNT as u128;
    let old = Vec::from_iter(ids.map(|id| sign_payment(&fixture, id, 100, 0)));
    let _hung_peers = fixture.backend.attestation_lock.write().await;
    let count_assertions = || fixture.backend.ledger.lock().assertions.len();
    let parts = old.chunks(AbsenceClaim::MAX_COUNT);
    let _old_requests = Vec::from_iter(parts.map(|part| fixture.start_submit(part, 0)));
    wait_until(|| count_assertions() == 4).await;
    let recent = [sign_payment(&fixture, 0, 100, 0)];
    (fixture.backend.ledger.lock().live_keys).insert(recent[0].as_ref().get_key());
    let _recent_request = fixture.start_submit(&recent, 0);
    wait_until(|| count_assertions() == 5).await;
}

#[tokio::test]
async fn full_attestation_requests_of_one_client_are_open_concurrently() {
    let fixture = Fixture::start_version_3().await;
    advance_time(&fixture, WINDOW_MS);
    let ids = 0..6 * AbsenceClaim::MAX_COUNT as u128;
    let transfers = Vec::from_iter(ids.map(|id| sign_payment(&fixture, id, 100, 0)));
    let slow_peers = fixture.backend.attestation_lock.write().await;
    let parts = transfers.chunks(AbsenceClaim::MAX_COUNT);
    let requests = Vec::from_iter(parts.clone().map(|part| fixture.start_submit(part, 0)));
    wait_until(|| {
        let ledger = fixture.backend.ledger.lock();
        ledger.history_query_count == transfers.len() && ledger.assertions.len() == 4
    })
    .await;
    drop(slow_peers);
    for (request, part) in requests.into_iter().zip(parts) {
        let results = request.await.unwrap();
        assert_eq!(get_statuses(&results), vec![Expired; part.len()]);
        assert_proved(&fixture, &results[0], &part[0]);
    }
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

/// Blocks replay arbitrary signed bodies of three ids while time passes, around the submissions.
#[tokio::test]
async fn no_replay_contradicts_an_answer() {
    let mut statuses = std::collections::HashSet::new();
    for seed in 0..20 {
        let (fixture, mut random) = (
            Fixture::start_version_3().await,
            StdRng::seed_from_u64(seed),
        );
        let sign_random = |index: u128| {
            let lifetime_ms = random.random_range(0..16) * WINDOW_MS / 4;
            sign_payment(&fixture, index % 3, random.random_range(1..3), lifetime_ms)
        };
        let transfers = Vec::from_iter((0..12).map(sign_random));
        let (mut answers, mut applications) = (Vec::new(), Vec::new());
        for step in 0..100 {
            let replayed = transfers.choose(&mut random).unwrap();
            let delay_ms = random.random_range(0..WINDOW_MS / 4);
            if finalize_next(&fixture, &[replayed], delay_ms) == [Outcome::Applied] {
                applications.push((step, replayed));
            }
            let transfer = transfers.choose(&mut random).unwrap();
            answers.push((
                step,
                transfer,
                submit_verified(&fixture, transfer).await.status,
            ));
            if applications.iter().any(|(_, applied)| *applied == transfer) {
                let result = look_up_with_expiry(&fixture, transfer).await;
                assert_eq!(result.transfer.as_ref(), Some(transfer), "seed {seed}");
                assert_ne!(fixture.look_up_transfer(transfer).await.status, Unknown);
            }
        }
        for (step, transfer, status) in answers {
            let is_consistent = match applications
                .iter()
                .find(|(_, applied)| *applied == transfer)
            {
                Some((applied_step, _)) if *applied_step <= step => status == Finalized,
                Some(_) => status == Pending,
                None => status != Overloaded,
            };
            assert!(is_consistent, "seed {seed}, step {step}: {status:?}");
            statuses.insert(status);
        }
    }
    assert_eq!(
        statuses,
        [Pending, Finalized, Conflict, Expired, Indeterminate].into()
    );
}
