//! Answers under faults and replays, for the ids of version 3 and for each kind of id of version 4.

use std::collections::HashSet;
use std::sync::Arc;

use delmora_types::api::TransferStatus::*;
use delmora_types::api::{Impairment, LookupRequest, TransferResult};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{AbsenceClaim, Outcome, Slot, Transfer, TransferBody, View};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::IdScheme::*;
use crate::deduplication::{
    advance_time, assert_proved, build_uuid_v7, finalize_next, look_up_with_expiry, sign_payment,
    sign_undated, submit_verified,
};
use crate::fixture::*;
use crate::identity::{WINDOW_MS, assert_used, synchronize_clock};

/// A protocol version with a kind of id.
#[derive(Clone, Copy, PartialEq)]
enum IdScheme {
    Version3,
    Dated,
    Permanent,
}

impl IdScheme {
    async fn start_fixture(self) -> Arc<Fixture> {
        match self {
            Version3 => Fixture::start_version_3().await,
            Dated | Permanent => Fixture::start().await,
        }
    }

    fn build_id(self, number: u128) -> u128 {
        self.build_id_at(GENESIS_TIME_MS, number)
    }

    /// Only a dated id contains `time_ms`.
    fn build_id_at(self, time_ms: u64, number: u128) -> u128 {
        match self {
            Dated => build_uuid_v7(time_ms, 0) + number,
            Version3 | Permanent => number,
        }
    }

    /// Returns whether old entries move from the index to the history.
    fn has_history(self) -> bool {
        self != Permanent
    }
}

/// Defines `NAME::version_3`, `NAME::dated` and `NAME::permanent` for each function `NAME`.
macro_rules! test_each_scheme {
    ($($name:ident,)*) => {$(
        mod $name {
            #[tokio::test]
            async fn version_3() {
                super::$name(super::Version3).await;
            }

            #[tokio::test]
            async fn dated() {
                super::$name(super::Dated).await;
            }

            #[tokio::test]
            async fn permanent() {
                super::$name(super::Permanent).await;
            }
        }
    )*};
}

test_each_scheme! {
    a_missing_or_distant_deadline_is_rejected_unless_the_id_took_effect,
    a_transfer_that_a_block_skips_as_early_stays_pending,
    a_wall_clock_that_runs_ahead_admits_no_early_transfer,
    an_expired_body_is_answered_beside_a_pending_and_a_paid_renewal,
    a_hung_history_delays_no_answer_of_the_live_index,
    a_submitted_repeat_waits_for_a_slow_history_until_its_timeout,
    a_pending_transfer_that_a_skipped_slot_applied_is_not_expired,
    a_held_transfer_that_the_index_has_gained_is_finalized_on_resubmission,
    expired_needs_attestations_only_if_receipts_are_requested,
    transfers_that_expire_together_share_attestations,
    open_attestation_requests_for_history_delay_none_for_the_live_index,
    full_attestation_requests_of_one_client_are_open_concurrently,
    in_a_halt_the_timeout_ends_the_wait_for_an_absence,
    a_halt_ends_the_wait_for_an_absence_before_any_impairment,
    clients_that_wait_for_a_permit_share_their_assertions,
    no_replay_contradicts_an_answer,
}

async fn a_missing_or_distant_deadline_is_rejected_unless_the_id_took_effect(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    if scheme == Dated {
        // Otherwise the id's range has ended by the validator's clock.
        synchronize_clock(&fixture);
    }
    let distant_advice = match scheme {
        Version3 => "same id only if nobody will resubmit",
        Dated | Permanent => "sign an earlier one with the same id",
    };
    let undated = sign_undated(&fixture, scheme.build_id(1));
    let distant = sign_payment(
        &fixture,
        scheme.build_id(1),
        100,
        get_unix_time_ms() + 2 * WINDOW_MS,
    );
    for (transfer, advice) in [(&undated, "set expires_at_ms"), (&distant, distant_advice)] {
        if scheme == Dated && *transfer == undated {
            continue; // The end of the id's range is its deadline.
        }
        let result = submit_verified(&fixture, transfer).await;
        assert_eq!(result.status, Rejected);
        assert!(result.reason.unwrap().contains(advice));
    }
    finalize_next(
        &fixture,
        &[&sign_payment(&fixture, scheme.build_id(1), 100, 0)],
        0,
    );
    assert_eq!(submit_verified(&fixture, &undated).await.status, Finalized);
    // In version 3, the distant body could take effect after the entry has expired.
    let expected = if scheme == Version3 {
        Rejected
    } else {
        Finalized
    };
    assert_eq!(submit_verified(&fixture, &distant).await.status, expected);
    assert_eq!(fixture.get_submitted(), []);
}

async fn a_transfer_that_a_block_skips_as_early_stays_pending(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    let transfer = sign_payment(&fixture, scheme.build_id(1), 100, WINDOW_MS + 1);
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

async fn a_wall_clock_that_runs_ahead_admits_no_early_transfer(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    let transfer = fixture.sign_body(&TransferBody {
        expires_at_ms: get_unix_time_ms() + WINDOW_MS,
        ..build_body(0, scheme.build_id_at(get_unix_time_ms(), 1))
    });
    fixture.backend.ledger.lock().clock_offset_ms = -3_600_000;
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Rejected);
    fixture.backend.ledger.lock().clock_offset_ms = 0;
    assert_eq!(submit_verified(&fixture, &transfer).await.status, Pending);
}

async fn an_expired_body_is_answered_beside_a_pending_and_a_paid_renewal(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS / 2);
    let [expired, renewal] = [0, WINDOW_MS]
        .map(|lifetime_ms| sign_payment(&fixture, scheme.build_id(1), 100, lifetime_ms));
    assert_eq!(submit_verified(&fixture, &renewal).await.status, Pending);
    assert_eq!(
        look_up_with_expiry(&fixture, &expired).await.status,
        Expired
    );
    finalize_next(&fixture, &[&renewal], 0);
    if scheme != Version3 {
        assert_used(
            &fixture,
            &submit_verified(&fixture, &expired).await,
            Finalized,
            &renewal,
        );
        assert_used(
            &fixture,
            &look_up_with_expiry(&fixture, &expired).await,
            Finalized,
            &renewal,
        );
        return;
    }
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

async fn a_hung_history_delays_no_answer_of_the_live_index(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, 2 * WINDOW_MS);
    let (old, recent) = (
        sign_payment(&fixture, scheme.build_id(1), 100, 0),
        sign_payment(
            &fixture,
            scheme.build_id_at(GENESIS_TIME_MS + 2 * WINDOW_MS, 2),
            100,
            3 * WINDOW_MS,
        ),
    );
    finalize_next(&fixture, &[&recent], 0);
    let _hung_cold_store = fixture.backend.cold_store_lock.write().await;
    let results = join_all([(); 4].map(|()| submit_verified(&fixture, &old))).await;
    let expected = if scheme.has_history() {
        Indeterminate
    } else {
        Expired
    };
    assert_eq!(get_statuses(&results), [expected; 4]);
    assert_eq!(look_up_with_expiry(&fixture, &old).await.status, expected);
    assert_eq!(submit_verified(&fixture, &recent).await.status, Finalized);
    assert_eq!(fixture.look_up_transfer(&recent).await.status, Finalized);

    // The hung searches hold every permit of the history.
    let expired = sign_payment(&fixture, scheme.build_id(3), 100, WINDOW_MS);
    (fixture.backend.ledger.lock().live_keys).insert(expired.as_ref().get_key());
    assert_eq!(submit_verified(&fixture, &expired).await.status, Expired);
}

async fn a_submitted_repeat_waits_for_a_slow_history_until_its_timeout(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    let transfers = [sign_payment(&fixture, scheme.build_id(1), 100, 0)];
    finalize_next(&fixture, &[&transfers[0]], 0);
    advance_time(&fixture, 3 * WINDOW_MS);
    let slow_cold_store = fixture.backend.cold_store_lock.write().await;
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    let expected = if scheme.has_history() {
        Indeterminate
    } else {
        Finalized
    };
    for _ in 0..2 {
        assert_eq!(fixture.submit_now(&transfers).await[0].status, expected);
    }
    drop(slow_cold_store);
    assert_eq!(waiting.await.unwrap()[0].status, Finalized);
}

async fn a_pending_transfer_that_a_skipped_slot_applied_is_not_expired(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    let transfers = [sign_payment(&fixture, scheme.build_id(1), 100, 0)];
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    let other = fixture.start_submit(
        &fixture.sign_transfers(0, [scheme.build_id(2)]),
        LONG_TIMEOUT_MS,
    );
    fixture.wait_for_submitted(2).await;
    fixture.execute_block(&transfers, View(0), 0);
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(1));
    fixture.finalize_block(&[]);
    assert_eq!(waiting.await.unwrap()[0].status, Overloaded);
    let held = fixture.sign_transfers(0, [scheme.build_id(2)]);
    assert_eq!(fixture.look_up_transfer(&held[0]).await.status, Pending);
    fixture.finalize_block(&held);
    assert_eq!(other.await.unwrap()[0].status, Finalized);
    let held_bytes = PENDING_BYTES as u64;
    assert_eq!(fixture.get_metric("pending_bytes"), Some(held_bytes));
    // The core releases a transfer that is past its deadline.
    fixture.backend.ledger.lock().held.pop().unwrap();
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
    fixture.backend.ledger.lock().corrupt_slots.clear();
    assert_eq!(
        submit_verified(&fixture, &transfers[0]).await.status,
        Finalized
    );
    assert_eq!(fixture.get_metric("pending_bytes"), Some(0));
}

async fn a_held_transfer_that_the_index_has_gained_is_finalized_on_resubmission(scheme: IdScheme) {
    for is_restored in [false, true] {
        let fixture = scheme.start_fixture().await;
        let transfers = fixture.sign_transfers(0, [0, 1].map(|id| scheme.build_id(id)));
        if is_restored {
            fixture.finalize_block(&transfers[..1]);
            fixture.restore_transfers(&transfers);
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

async fn expired_needs_attestations_only_if_receipts_are_requested(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let transfer = sign_payment(&fixture, scheme.build_id(1), 100, 0);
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

async fn transfers_that_expire_together_share_attestations(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    let transfers =
        Vec::from_iter((0..200).map(|id| sign_payment(&fixture, scheme.build_id(id), 100, 0)));
    let submit = |transfer| fixture.start_submit(transfer, LONG_TIMEOUT_MS);
    let requests = Vec::from_iter(transfers.chunks(1).map(submit));
    fixture.wait_for_submitted(transfers.len()).await;
    let admission_query_count = fixture.backend.ledger.lock().index_query_count;
    let slow_peers = fixture.backend.attestation_lock.write().await;
    advance_time(&fixture, WINDOW_MS);
    wait_until(|| {
        let ledger = fixture.backend.ledger.lock();
        match scheme.has_history() {
            true => ledger.history_query_count == transfers.len(),
            false => ledger.index_query_count >= admission_query_count + transfers.len(),
        }
    })
    .await;
    drop(slow_peers);
    for (request, transfer) in requests.into_iter().zip(&transfers) {
        let result = request.await.unwrap().remove(0);
        assert_eq!(result.status, Expired);
        assert_proved(&fixture, &result, transfer);
    }
    assert!(fixture.backend.ledger.lock().assertions.len() < 20);
}

/// KB539.
async fn clients_that_wait_for_a_permit_share_their_assertions(scheme: IdScheme) {
    const PERMIT_COUNT: u8 = 14;
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    fixture.backend.ledger.lock().hung_assertion_count = PERMIT_COUNT.into();
    let submit_as_client = |number: u8| {
        let transfer = sign_payment(&fixture, scheme.build_id(number.into()), 100, 0);
        (fixture.backend.ledger.lock().live_keys).insert(transfer.as_ref().get_key());
        let builder = reqwest::Client::builder().no_proxy();
        let client = builder.local_address(std::net::IpAddr::from([127, 0, 1, number]));
        let request = client
            .build()
            .unwrap()
            .post(format!("{}/v1/transfers", fixture.url));
        let request = use_binary(request).body(encode_submission(std::slice::from_ref(&transfer)));
        tokio::spawn(async move {
            (
                decode_results(request.send().await.unwrap()).await,
                transfer,
            )
        })
    };
    let _hung_requests = Vec::from_iter((1..=PERMIT_COUNT).map(submit_as_client));
    wait_until(|| fixture.backend.ledger.lock().assertions.len() == usize::from(PERMIT_COUNT))
        .await;
    let requests = Vec::from_iter((100..130).map(submit_as_client));
    wait_until(|| requests.iter().all(|request| request.is_finished())).await;
    for request in requests {
        let (results, transfer) = request.await.unwrap();
        assert_eq!(results[0].status, Expired);
        assert_proved(&fixture, &results[0], &transfer);
    }
}

/// KB527.
async fn in_a_halt_the_timeout_ends_the_wait_for_an_absence(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let transfers = [sign_payment(&fixture, scheme.build_id(0), 100, 0)];
    let halted_peers = fixture.backend.attestation_lock.write().await;
    fixture.api.set_impairment(Some(Impairment::Isolated));
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    let short = fixture.start_submit(&transfers, 100);
    wait_until(|| short.is_finished()).await;
    assert_eq!(get_statuses(&short.await.unwrap()), [Overloaded]);
    drop(halted_peers);
    assert_proved(&fixture, &waiting.await.unwrap()[0], &transfers[0]);
}

/// KB527. The peers never answer, so only the halt ends the lookup and the short submission.
async fn a_halt_ends_the_wait_for_an_absence_before_any_impairment(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let transfers = [sign_payment(&fixture, scheme.build_id(0), 100, 0)];
    let halted_peers = fixture.backend.attestation_lock.write().await;
    fixture.backend.ledger.lock().stall_ms = 2000;
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    let short = fixture.start_submit(&transfers, 100);
    wait_until(|| short.is_finished()).await;
    assert_eq!(get_statuses(&short.await.unwrap()), [Overloaded]);
    let expires_at_ms = transfers[0].as_ref().get_expires_at_ms();
    let path = format!(
        "{}?expires_at_ms={expires_at_ms}",
        build_lookup_path(&transfers[0])
    );
    assert_eq!(fixture.get_path(&path).await.status(), 503);
    drop(halted_peers);
    assert_proved(&fixture, &waiting.await.unwrap()[0], &transfers[0]);
}

async fn open_attestation_requests_for_history_delay_none_for_the_live_index(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let ids = 1..=4 * AbsenceClaim::MAX_COUNT as u128;
    let old_scheme = if scheme.has_history() { scheme } else { Dated };
    let old = Vec::from_iter(ids.map(|id| sign_payment(&fixture, old_scheme.build_id(id), 100, 0)));
    let _hung_peers = fixture.backend.attestation_lock.write().await;
    let count_assertions = || fixture.backend.ledger.lock().assertions.len();
    let parts = old.chunks(AbsenceClaim::MAX_COUNT);
    let _old_requests = Vec::from_iter(parts.map(|part| fixture.start_submit(part, 0)));
    wait_until(|| count_assertions() == 4).await;
    let recent = [sign_payment(&fixture, scheme.build_id(0), 100, 0)];
    (fixture.backend.ledger.lock().live_keys).insert(recent[0].as_ref().get_key());
    let _recent_request = fixture.start_submit(&recent, 0);
    wait_until(|| count_assertions() == 5).await;
}

async fn full_attestation_requests_of_one_client_are_open_concurrently(scheme: IdScheme) {
    let fixture = scheme.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let ids = 0..6 * AbsenceClaim::MAX_COUNT as u128;
    let transfers =
        Vec::from_iter(ids.map(|id| sign_payment(&fixture, scheme.build_id(id), 100, 0)));
    let slow_peers = fixture.backend.attestation_lock.write().await;
    let parts = transfers.chunks(AbsenceClaim::MAX_COUNT);
    let requests = Vec::from_iter(parts.clone().map(|part| fixture.start_submit(part, 0)));
    let query_count = if scheme.has_history() {
        transfers.len()
    } else {
        0
    };
    wait_until(|| {
        let ledger = fixture.backend.ledger.lock();
        ledger.history_query_count == query_count && ledger.assertions.len() == 4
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
async fn expired_transfers_beyond_a_limit_do_not_wait_for_their_attestations() {
    let fixture = Dated.start_fixture().await;
    advance_time(&fixture, WINDOW_MS);
    let ids = 0..17 * AbsenceClaim::MAX_COUNT as u128;
    let transfers =
        Vec::from_iter(ids.map(|id| sign_payment(&fixture, Dated.build_id(id), 100, 0)));
    let slow_peers = fixture.backend.attestation_lock.write().await;
    let parts = transfers.chunks(AbsenceClaim::MAX_COUNT);
    let requests = Vec::from_iter(parts.map(|part| fixture.start_submit(part, 0)));
    wait_until(|| requests.iter().any(|request| request.is_finished())).await;
    drop(slow_peers);
    let results = Vec::from_iter(
        join_all(requests)
            .await
            .into_iter()
            .flat_map(Result::unwrap),
    );
    let (expired, refused): (Vec<_>, Vec<_>) =
        results.iter().partition(|result| result.status == Expired);
    assert!(!expired.is_empty() && !refused.is_empty());
    for result in refused {
        let reason = "too many expired transfers wait for their proofs";
        assert_eq!(
            (result.status, result.reason.as_deref()),
            (Overloaded, Some(reason))
        );
    }
}

/// Blocks replay arbitrary signed bodies of three ids while time passes, around the submissions.
async fn no_replay_contradicts_an_answer(scheme: IdScheme) {
    let mut statuses = HashSet::new();
    for seed in 0..20 {
        let (fixture, mut random) = (scheme.start_fixture().await, StdRng::seed_from_u64(seed));
        let sign_random = |index: u128| {
            let lifetime_ms = random.random_range(0..16) * WINDOW_MS / 4;
            let id =
                scheme.build_id_at(GENESIS_TIME_MS + (index % 3) as u64 * WINDOW_MS, index % 3);
            sign_payment(&fixture, id, random.random_range(1..3), lifetime_ms)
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
            answers.push((step, transfer, submit_verified(&fixture, transfer).await));
            if applications.iter().any(|(_, applied)| *applied == transfer) {
                let result = look_up_with_expiry(&fixture, transfer).await;
                assert_eq!(result.transfer.as_ref(), Some(transfer), "seed {seed}");
                assert_ne!(fixture.look_up_transfer(transfer).await.status, Unknown);
            }
        }
        for (step, transfer, result) in answers {
            let status = result.status;
            let is_consistent = match applications
                .iter()
                .find(|(_, applied)| *applied == transfer)
            {
                Some((applied_step, _)) if *applied_step <= step => status == Finalized,
                Some(_) => status == Pending,
                None => status != Overloaded,
            };
            assert!(is_consistent, "seed {seed}, step {step}: {status:?}");
            if scheme != Version3 {
                assert_first_use_decides(&result, step, transfer, &applications);
            }
            statuses.insert(status);
        }
    }
    let mut expected = HashSet::from([Pending, Finalized, Conflict, Expired]);
    expected.extend((scheme == Version3).then_some(Indeterminate));
    assert_eq!(statuses, expected);
}

/// Checks the `result` that `transfer` got at `step` against all `applications`, by the rules of version 4.
fn assert_first_use_decides(
    result: &TransferResult,
    step: usize,
    transfer: &Transfer,
    applications: &[(usize, &Transfer)],
) {
    let body = transfer.as_ref().to_body();
    let uses = applications
        .iter()
        .filter(|(_, applied)| applied.as_ref().get_id() == body.id);
    let expected: &[_] = match Vec::from_iter(uses)[..] {
        [] => &[Pending, Expired],
        [(applied_step, _)] if *applied_step > step => {
            assert!(!result.is_whole_id, "step {step}: {result:?}");
            &[Pending, Expired]
        }
        [(_, applied)] if applied.as_ref().to_body().amount_minor == body.amount_minor => {
            &[Finalized]
        }
        [_] => &[Conflict],
        _ => panic!("the id of {body:?} was applied more than once"),
    };
    assert!(expected.contains(&result.status), "step {step}: {result:?}");
}
