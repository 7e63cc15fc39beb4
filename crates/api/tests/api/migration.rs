//! Answers across the switch from protocol version 3 to 4, and during a member's migration.

use std::sync::Arc;

use delmora_api::ChainReader;
use delmora_types::api::IdentityUsage;
use delmora_types::api::TransferStatus::*;
use delmora_types::governance::Operation;
use delmora_types::{
    Fingerprints, ImportedId, Marker, MemberId, Outcome, PostDatedTimes, Slot, Transfer,
    ValidatorIndex, derive_migrated_marker_id,
};

use crate::deduplication::{advance_time, build_uuid_v7, finalize_next, look_up_with_expiry};
use crate::fixture::*;
use crate::identity::*;

/// Returns a chain of version 3 on which member 0 has paid the id 1 in slot 1, two windows ago.
async fn start_with_payment() -> (Arc<Fixture>, Transfer) {
    let fixture = Fixture::start_version_3().await;
    let paid = sign_attempt(&fixture, 1, 9000);
    finalize_next(&fixture, &[&paid], 0);
    advance_time(&fixture, 2 * WINDOW_MS);
    (fixture, paid)
}

fn switch_version(fixture: &Fixture) {
    let operation = Operation::SetProtocolVersion {
        protocol_version: 4,
        deduplication_window_ms: None,
    };
    execute_operation(fixture, 1, operation);
    (0..=WINDOW).for_each(|_| drop(finalize_next(fixture, &[], 0)));
    assert!(fixture.backend.get_chain_state().get_identity().is_some());
}

fn sign_migrated_marker(fixture: &Fixture) -> Transfer {
    sign_marker(
        fixture,
        u128::from_be_bytes(derive_migrated_marker_id()),
        Marker::Migrated,
    )
}

/// Imports each of `transfers` with slot 1, and ends the migration.
fn migrate_member(fixture: &Fixture, transfers: &[&Transfer]) {
    let build_import = |transfer: &&Transfer| ImportedId {
        id: transfer.as_ref().get_id(),
        slot: Slot(1),
        fingerprint: Fingerprints::compute(transfer.as_ref()).undated,
    };
    let marker = Marker::Import(transfers.iter().map(build_import).collect());
    let import = sign_marker(
        fixture,
        build_uuid_v7(synchronize_clock(fixture), 9),
        marker,
    );
    let outcomes = finalize_next(fixture, &[&import, &sign_migrated_marker(fixture)], 0);
    assert_eq!(outcomes, [Outcome::Marked; 2]);
}

#[tokio::test]
async fn a_marker_is_rejected_until_version_4_is_in_force() {
    let (fixture, _) = start_with_payment().await;
    let marker = sign_migrated_marker(&fixture);
    let result = submit_one(&fixture, &marker).await;
    assert_eq!(result.status, Rejected);
    assert!(result.reason.unwrap().contains("protocol version 4"));
    switch_version(&fixture);
    assert_eq!(submit_one(&fixture, &marker).await.status, Pending);
}

#[tokio::test]
async fn transfers_that_are_pending_across_the_switch_get_an_answer() {
    let (fixture, _) = start_with_payment().await;
    let now_ms = synchronize_clock(&fixture);
    let dated_ids =
        [now_ms, now_ms - WINDOW_MS, now_ms + WINDOW_MS].map(|time_ms| build_uuid_v7(time_ms, 1));
    let ids = [2, dated_ids[0], dated_ids[1], dated_ids[2]];
    let attempts = ids.map(|id| sign_attempt(&fixture, id, WINDOW_MS / 2));
    let waiting = fixture.start_submit(&attempts, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(4).await;
    switch_version(&fixture);
    finalize_next(&fixture, &[&attempts[0], &attempts[1]], 0);
    assert_eq!(
        get_statuses(&waiting.await.unwrap()),
        [Unmigrated, Finalized, Overloaded, Overloaded]
    );
    // A block of version 3 can be stamped as late as the start of the slot a window after it.
    advance_time(&fixture, 0);
    let results = fixture.submit_now(&attempts).await;
    assert_eq!(
        get_statuses(&results),
        [Unmigrated, Finalized, Expired, Rejected]
    );
    assert!(
        results[0]
            .reason
            .as_ref()
            .unwrap()
            .contains("delmora transfer migrate")
    );
    assert_absent(&fixture, &results[2], &attempts[2], false);
}

#[tokio::test]
async fn a_post_dated_id_of_version_3_is_refused_until_its_member_has_migrated() {
    let fixture = Fixture::start_version_3().await;
    let id = build_uuid_v7(synchronize_clock(&fixture) + 3 * WINDOW_MS, 1);
    let paid = sign_attempt(&fixture, id, 9000);
    assert_eq!(finalize_next(&fixture, &[&paid], 0), [Outcome::Applied]);
    let response = fixture.get_path("/v1/identity-usage?member=0").await;
    let usage: IdentityUsage = response.json().await.unwrap();
    let time_ms = paid.as_ref().get_key().get_time_ms();
    assert_eq!(usage.members[0].post_dated_until_ms, time_ms);
    switch_version(&fixture);
    advance_time(&fixture, 3 * WINDOW_MS);
    let later_id = build_uuid_v7(synchronize_clock(&fixture) + 1, 2);
    let attempts = [id, later_id].map(|id| sign_attempt(&fixture, id, 100_000));
    let results = fixture.submit_now(&attempts).await;
    assert_eq!(get_statuses(&results), [Unmigrated, Pending]);
    migrate_member(&fixture, &[&paid]);
    let result = submit_one(&fixture, &attempts[0]).await;
    assert_eq!((result.status, result.slot), (Finalized, Some(Slot(1))));
}

/// Returns a chain of version 4 in the range of an id that version 3 has paid and forgotten, and that payment.
async fn start_with_post_dated_id() -> (Arc<Fixture>, Transfer, u128) {
    let fixture = Fixture::start_version_3().await;
    let id = build_uuid_v7(synchronize_clock(&fixture) + 3 * WINDOW_MS, 1);
    let paid = sign_attempt(&fixture, id, 9000);
    assert_eq!(finalize_next(&fixture, &[&paid], 0), [Outcome::Applied]);
    switch_version(&fixture);
    advance_time(&fixture, 3 * WINDOW_MS);
    (fixture, paid, id)
}

/// Executes a report in the name of `validator`, with the key of `signer_index`.
fn report_times(fixture: &Fixture, validator: u16, signer_index: usize, times: &PostDatedTimes) {
    let network = &fixture.network;
    let record = times.clone().sign_report(
        &network.genesis.get_network_id(),
        ValidatorIndex(validator),
        network.validator_keys[signer_index].get_secret_key(),
    );
    execute_record(fixture, &record);
}

async fn fetch_post_dated_time_ms(fixture: &Fixture) -> Option<u64> {
    let response = fixture.get_path("/v1/identity-usage?member=0").await;
    response.json::<IdentityUsage>().await.unwrap().members[0].post_dated_until_ms
}

#[tokio::test]
async fn a_post_dated_id_of_version_3_is_refused_after_a_state_sync() {
    let (fixture, paid, id) = start_with_post_dated_id().await;
    let times = fixture.backend.get_post_dated_times().times;
    *fixture.backend.has_skipped_version_3.lock() = true;
    let later_id = build_uuid_v7(synchronize_clock(&fixture) + 1, 2);
    let attempts = [id, later_id].map(|id| sign_attempt(&fixture, id, 100_000));
    assert_eq!(
        get_statuses(&fixture.submit_now(&attempts).await),
        [Overloaded; 2]
    );
    assert_eq!(fixture.look_up_transfer(&paid).await.status, Indeterminate);
    assert_eq!(
        fetch_post_dated_time_ms(&fixture).await,
        Some(PostDatedTimes::MAX_TIME_MS)
    );

    (0..2).for_each(|index| report_times(&fixture, index, index.into(), &times));
    assert_eq!(
        get_statuses(&fixture.submit_now(&attempts).await),
        [Unmigrated, Pending]
    );
    assert_eq!(fixture.look_up_transfer(&paid).await.status, Indeterminate);
    assert_eq!(
        fetch_post_dated_time_ms(&fixture).await,
        paid.as_ref().get_key().get_time_ms()
    );
}

#[tokio::test]
async fn a_member_can_migrate_through_a_validator_that_skipped_version_3() {
    let (fixture, paid, _) = start_with_post_dated_id().await;
    *fixture.backend.has_skipped_version_3.lock() = true;
    let new_id = build_uuid_v7(synchronize_clock(&fixture), 2);
    let import = Marker::Import(vec![ImportedId {
        id: paid.as_ref().get_id(),
        slot: Slot(1),
        fingerprint: Fingerprints::compute(paid.as_ref()).undated,
    }]);
    let markers = [
        sign_marker(&fixture, new_id + 1, import),
        sign_migrated_marker(&fixture),
    ];
    assert_eq!(
        get_statuses(&fixture.submit_now(&markers).await),
        [Pending; 2]
    );
    finalize_next(&fixture, &[&markers[0], &markers[1]], 0);
    let attempt = sign_attempt(&fixture, new_id, 100_000);
    assert_eq!(submit_one(&fixture, &attempt).await.status, Pending);
}

#[tokio::test]
async fn false_reports_do_not_count_and_a_faulty_origin_cannot_repeat_a_post_dated_id() {
    let (fixture, paid, id) = start_with_post_dated_id().await;
    let times = fixture.backend.get_post_dated_times().times;
    let get_agreed_times = || {
        fixture
            .backend
            .get_chain_state()
            .get_post_dated_times()
            .cloned()
    };
    let inflated_times = PostDatedTimes::new([(MemberId(0), u64::MAX)].into());
    // Validator 3 repeats its report, changes it, and signs in the names of others.
    for false_times in [PostDatedTimes::default(), inflated_times] {
        for validator in [3, 3, 2, 1, 9] {
            report_times(&fixture, validator, 3, &false_times);
        }
    }
    report_times(&fixture, 1, 1, &times);
    assert_eq!(get_agreed_times(), None);
    report_times(&fixture, 2, 2, &times);
    assert_eq!(get_agreed_times(), Some(times));

    let later_id = id + (1 << 80);
    let [repeat, later] = [id, later_id].map(|id| sign_attempt(&fixture, id, 100_000));
    assert_eq!(
        finalize_next(&fixture, &[&repeat, &later], 0),
        [Outcome::Unmigrated, Outcome::Applied]
    );
    migrate_member(&fixture, &[&paid]);
    assert_eq!(finalize_next(&fixture, &[&repeat], 0), [Outcome::Duplicate]);
}

#[tokio::test]
async fn a_post_dated_id_of_version_3_is_never_reported_as_unused() {
    let fixture = Fixture::start_version_3().await;
    let id = build_uuid_v7(synchronize_clock(&fixture) + 3 * WINDOW_MS, 1);
    let paid = sign_attempt(&fixture, id, 9000);
    assert_eq!(finalize_next(&fixture, &[&paid], 0), [Outcome::Applied]);
    switch_version(&fixture);
    // Within the id's range, and after it.
    for _ in 0..2 {
        advance_time(&fixture, 3 * WINDOW_MS);
        assert_eq!(fixture.look_up_transfer(&paid).await.status, Indeterminate);
    }
    migrate_member(&fixture, &[&paid]);
    let result = fixture.look_up_transfer(&paid).await;
    assert_eq!((result.status, result.slot), (Finalized, Some(Slot(1))));
}

#[tokio::test]
async fn a_migration_makes_the_answers_about_earlier_ids_definite() {
    let (fixture, paid) = start_with_payment().await;
    let old_dated = sign_attempt(&fixture, build_uuid_v7(GENESIS_TIME_MS + WINDOW_MS, 1), 0);
    switch_version(&fixture);
    advance_time(&fixture, 10 * WINDOW_MS);
    let attempts = [1, 2].map(|id| sign_attempt(&fixture, id, 100_000));
    assert_eq!(
        get_statuses(&fixture.submit_now(&attempts).await),
        [Unmigrated; 2]
    );
    for unproved in [&attempts[0], &old_dated] {
        assert_eq!(
            fixture.look_up_transfer(unproved).await.status,
            Indeterminate
        );
    }
    assert_used(
        &fixture,
        &look_up_with_expiry(&fixture, &paid).await,
        Finalized,
        &paid,
    );
    assert_absent(
        &fixture,
        &submit_one(&fixture, &old_dated).await,
        &old_dated,
        false,
    );

    migrate_member(&fixture, &[&paid]);
    assert_absent(
        &fixture,
        &submit_one(&fixture, &old_dated).await,
        &old_dated,
        true,
    );
    let query_count = fixture.backend.ledger.lock().history_query_count;
    assert_eq!(fixture.look_up_transfer(&attempts[1]).await.status, Unknown);
    let results = fixture.submit_now(&attempts).await;
    assert_used(&fixture, &results[0], Finalized, &paid);
    assert_eq!(results[1].status, Pending);
    assert_eq!(
        fixture.backend.ledger.lock().history_query_count,
        query_count
    );
}

#[tokio::test]
async fn a_false_import_is_indeterminate_and_affects_no_other_id() {
    let (fixture, paid) = start_with_payment().await;
    switch_version(&fixture);
    let unpaid = sign_attempt(&fixture, 2, 100_000);
    migrate_member(&fixture, &[&paid, &unpaid]);
    let results = fixture.submit_now(&[unpaid.clone(), paid.clone()]).await;
    assert_used(&fixture, &results[1], Finalized, &paid);
    for result in [&results[0], &fixture.look_up_transfer(&unpaid).await] {
        assert_eq!((result.status, result.slot), (Indeterminate, None));
        assert!(result.reason.as_ref().unwrap().contains("wrong slot"));
    }
}

#[tokio::test]
async fn a_migration_ends_although_another_body_has_used_its_marker_id() {
    let (fixture, _) = start_with_payment().await;
    switch_version(&fixture);
    let other = sign_marker(
        &fixture,
        u128::from_be_bytes(derive_migrated_marker_id()),
        Marker::Cancel,
    );
    finalize_next(&fixture, &[&other], 0);
    let marker = sign_migrated_marker(&fixture);
    assert_eq!(submit_one(&fixture, &marker).await.status, Pending);
    finalize_next(&fixture, &[&marker], 0);
    assert_used(
        &fixture,
        &submit_one(&fixture, &marker).await,
        Cancelled,
        &other,
    );
    assert_eq!(
        submit_one(&fixture, &sign_attempt(&fixture, 2, 9000))
            .await
            .status,
        Pending
    );
}
