//! Payments before the switch to protocol version 4, and the ids that version 3 paid.

use delmora_client::{Lookup, make_dated_id};

use super::*;

/// Returns a network of version 3 on which `[1; 16]` was paid ten windows ago, and that date.
async fn start_with_forgotten_id() -> (MockNetwork, u64) {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
    let date_ms = get_unix_time_ms() - 10 * WINDOW_MS;
    network
        .finalize_transfers(&[sign_body(&network, &build_dated_body([1; 16], date_ms))])
        .await;
    network.set_lag_ms(0).await;
    (network, date_ms)
}

#[tokio::test]
async fn a_forgotten_id_is_not_sent_again_and_an_unused_one_is() {
    let (network, paid_ms) = start_with_forgotten_id().await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let redated = build_dated_body([1; 16], now_ms);
    let (signed, unsigned) = tokio::join!(
        client.submit_transfer(sign_body(&network, &redated)),
        client.submit_body(&redated, get_secret_key(&network)),
    );
    for result in [signed, unsigned] {
        assert!(
            matches!(&result, Err(Error::Indeterminate { reason }) if reason.contains("under another deadline")),
            "{result:?}"
        );
    }
    let renewal = build_payment([1; 16], now_ms, Some(paid_ms));
    assert_eq!(
        submit_payment(&client, &network, &renewal).await.status,
        PaymentStatus::Finalized
    );
    assert!((0..4).all(|index| network.count_submissions(index).1 == 0));
    expect_finality(
        client
            .submit_body(&build_dated_body([2; 16], now_ms), get_secret_key(&network))
            .await,
    );

    // The same client carries on after the switch, which makes the refusal final.
    network.switch_to_version_4().await;
    let result = client.submit_body(&redated, get_secret_key(&network)).await;
    expect_finality(
        client
            .submit_body(&build_dated_body([3; 16], now_ms), get_secret_key(&network))
            .await,
    );
    assert!(
        !matches!(result, Ok(Resolution::Finalized(_))),
        "{result:?}"
    );
    let result = client.submit_body(&redated, get_secret_key(&network)).await;
    assert!(matches!(result, Ok(Resolution::Duplicate(_))), "{result:?}");
}

#[tokio::test]
async fn a_faulty_validator_cannot_hide_a_forgotten_id() {
    let (network, _) = start_with_forgotten_id().await;
    for behavior in [
        Behavior::WithheldEntries,
        Behavior::FalseAmounts,
        Behavior::CutOff(delmora_types::Slot(0)),
    ] {
        network.set_behavior(0, behavior);
        let body = build_dated_body([1; 16], get_unix_time_ms());
        let result = start_client(&network)
            .submit_body(&body, get_secret_key(&network))
            .await;
        assert!(
            matches!(result, Err(Error::Indeterminate { .. })),
            "{behavior:?}: {result:?}"
        );
    }
    assert!((0..4).all(|index| network.count_submissions(index).1 == 0));
}

#[tokio::test]
async fn a_permanent_id_is_withheld_until_the_statement_is_recent_enough() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, WINDOW_MS).await;
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_secs(2)
    });
    let body = build_dated_body([1; 16], get_unix_time_ms());
    let result = client.submit_body(&body, get_secret_key(&network)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert!((0..4).all(|index| network.count_submissions(index).1 == 0));
    let submission = start_client(&network).submit_body(&body, get_secret_key(&network));
    network.set_lag_ms(0).await;
    expect_finality(submission.await);
}

#[tokio::test]
async fn a_dated_id_needs_no_statement_and_a_long_statement_stops_other_ids() {
    let (network, _) = start_with_forgotten_id().await;
    let client = start_client_with(&network, |config| config.max_history_transfer_count = 0);
    let (secret_key, now_ms) = (get_secret_key(&network), get_unix_time_ms());
    expect_finality(client.submit_body(&build_body(), secret_key).await);
    assert!((0..4).all(|index| network.count_looked_up_keys(index) == 0));
    let body = build_dated_body([2; 16], now_ms);
    let result = client.submit_body(&body, secret_key).await;
    assert!(
        matches!(&result, Err(Error::Unsupported(reason)) if reason.contains("use dated ids")),
        "{result:?}"
    );
    let lookup = client.look_up_transfer(&body).await;
    assert!(
        matches!(lookup, Ok(Lookup::Indeterminate { .. })),
        "{lookup:?}"
    );
    let result = client
        .cancel_transfer(build_key([2; 16]), secret_key)
        .await
        .unwrap();
    assert!(
        result.status == PaymentStatus::Rejected && result.reason.contains("version 4"),
        "{result:?}"
    );

    network.switch_to_version_4().await;
    expect_finality(client.submit_body(&body, secret_key).await);
}

#[tokio::test]
async fn a_dated_id_that_was_renewed_under_version_3_is_not_renewed_again() {
    let (network, date_ms) = start_with_forgotten_id().await;
    let (client, id) = (start_client(&network), make_dated_id(date_ms, "rent"));
    let original = build_payment(id, date_ms, None);
    assert_eq!(
        submit_payment(&client, &network, &original).await.status,
        PaymentStatus::Expired { is_final: false }
    );
    let renewal = build_payment(id, get_unix_time_ms(), Some(date_ms));
    assert_eq!(
        submit_payment(&client, &network, &renewal).await.status,
        PaymentStatus::Finalized
    );
    network.switch_to_version_4().await;
    let client = start_client(&network);
    for is_migrated in [false, true] {
        if is_migrated {
            client
                .migrate_member(MemberId(0), get_secret_key(&network))
                .await
                .unwrap();
        }
        assert_eq!(
            look_up_payment(&client, &original).await.status,
            PaymentStatus::Finalized
        );
        assert_eq!(
            submit_payment(&client, &network, &renewal).await.status,
            PaymentStatus::Finalized
        );
    }
}

#[tokio::test]
async fn each_use_of_an_id_that_version_3_paid_twice_keeps_its_answer() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
    let (mut bodies, now_ms) = (Vec::new(), get_unix_time_ms());
    for (window_count, amount_minor) in [(10, 100), (5, 110)] {
        network.set_lag_ms(window_count * WINDOW_MS).await;
        let body = TransferBody {
            amount_minor,
            ..build_dated_body([1; 16], now_ms - window_count * WINDOW_MS)
        };
        network
            .finalize_transfers(&[sign_body(&network, &body)])
            .await;
        bodies.push(body);
    }
    network.set_lag_ms(0).await;
    assert_eq!(network.list_id_uses().len(), 2);
    let renewal = Payment {
        previous_date_ms: Some(now_ms - 10 * WINDOW_MS),
        ..build_dated_body([1; 16], now_ms).into()
    };
    for stage in ["version 3", "version 4", "migrated"] {
        match stage {
            "version 4" => network.switch_to_version_4().await,
            "migrated" => start_client(&network)
                .migrate_member(MemberId(0), get_secret_key(&network))
                .await
                .unwrap(),
            _ => {}
        }
        for behavior in [Behavior::Honest, Behavior::FirstUses] {
            network.set_behavior(0, behavior);
            let client = start_client(&network);
            assert_eq!(
                look_up_payment(&client, &renewal).await.status,
                PaymentStatus::Finalized,
                "{stage}"
            );
            for body in &bodies {
                let finality =
                    expect_finality(client.submit_body(body, get_secret_key(&network)).await);
                assert_eq!(finality.applied_transfer, None, "{stage}");
                let lookup = client.look_up_transfer(body).await;
                assert!(
                    matches!(&lookup, Ok(Lookup::Finalized { transfer, .. }) if transfer.as_ref().to_body() == *body),
                    "{stage}"
                );
            }
        }
        network.set_behavior(0, Behavior::Honest);
    }
}

#[tokio::test]
async fn nothing_is_signed_below_version_3() {
    let network =
        MockNetwork::start_with_version(4, 2, Parameters::new(get_unix_time_ms()), 0).await;
    let result = start_client(&network)
        .submit_body(&build_body(), get_secret_key(&network))
        .await;
    assert!(
        matches!(&result, Err(Error::Unsupported(reason)) if reason.contains("0.4.0")),
        "{result:?}"
    );
    assert_eq!(network.count_submissions(0), (0, 0));
}

#[tokio::test]
async fn a_check_that_starts_in_an_outage_ends_in_a_receipt() {
    let (network, _) = start_with_forgotten_id().await;
    for (byte, behavior) in (2..).zip([
        Behavior::Honest,
        Behavior::Unavailable,
        Behavior::WithheldProofs,
    ]) {
        let client = start_client_with(&network, |config| {
            config.read_timeout = Duration::from_millis(100)
        });
        network.set_halted(true);
        (0..4).for_each(|index| network.set_behavior(index, behavior));
        let body = build_dated_body([byte; 16], get_unix_time_ms());
        let submission = client.submit_body(&body, get_secret_key(&network));
        tokio::time::sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|index| network.set_behavior(index, Behavior::Honest));
        network.set_halted(false);
        expect_finality(submission.await);
    }
}

#[tokio::test]
async fn each_withheld_transfer_ends_at_its_own_timeout() {
    let (network, _) = start_with_forgotten_id().await;
    network.set_halted(true);
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Silent));
    tokio::time::pause();
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_secs(10);
        config.read_timeout = Duration::from_secs(600);
    });
    let measure_duration_s = async |delay_s: u8| {
        tokio::time::sleep(Duration::from_secs(delay_s.into())).await;
        let (body, started_at) = (
            build_dated_body([delay_s; 16], get_unix_time_ms()),
            tokio::time::Instant::now(),
        );
        let result = client.submit_body(&body, get_secret_key(&network)).await;
        assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
        started_at.elapsed().as_secs()
    };
    let durations_s = tokio::join!(
        measure_duration_s(0),
        measure_duration_s(2),
        measure_duration_s(9)
    );
    assert_eq!(durations_s, (10, 10, 10));
}

#[tokio::test]
async fn a_post_dated_uuid_v7_that_was_paid_early_is_not_sent_with_a_deadline_before_its_time() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
    let (id, now_ms) = (
        make_dated_id(get_unix_time_ms() + WINDOW_MS / 10, "early"),
        get_unix_time_ms(),
    );
    network
        .finalize_transfers(&[sign_body(
            &network,
            &build_dated_body(id, now_ms - 10 * WINDOW_MS),
        )])
        .await;
    network.set_lag_ms(0).await;
    let body = TransferBody {
        id,
        expires_at_ms: now_ms + 60_000,
        ..build_body()
    };
    expect_finality(
        start_client(&network)
            .submit_body(&body, get_secret_key(&network))
            .await,
    );
    assert_eq!(network.list_id_uses().len(), 1);
}

#[tokio::test]
async fn a_post_dated_uuid_v7_is_not_paid_again_through_validators_that_skipped_its_slot() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::SkippedSlots));
    let now_ms = get_unix_time_ms();
    let [paid_id, new_id] = ["paid", "new"].map(|reference| make_dated_id(now_ms, reference));
    let early = sign_body(
        &network,
        &build_dated_body(paid_id, now_ms - 10 * WINDOW_MS),
    );
    network.finalize_transfers(&[early]).await;
    network.set_lag_ms(0).await;
    let client = start_client(&network);
    for id in [paid_id, new_id] {
        let body = TransferBody { id, ..build_body() };
        expect_finality(client.submit_body(&body, get_secret_key(&network)).await);
    }
    assert_eq!(network.list_id_uses().len(), 2);
}

#[tokio::test]
async fn a_uuid_v7_that_version_3_paid_long_before_its_time_is_found_and_not_cancelled() {
    for lead_ms in [0, WINDOW_MS] {
        let network = MockNetwork::start_version_3(4, WINDOW_MS, 4 * WINDOW_MS).await;
        let now_ms = get_unix_time_ms();
        let id = make_dated_id(now_ms + lead_ms, "early");
        let early = sign_body(&network, &build_dated_body(id, now_ms - 4 * WINDOW_MS));
        network.finalize_transfers(&[early]).await;
        network.set_lag_ms(0).await;
        network.switch_to_version_4().await;
        let client = start_client(&network);
        if lead_ms > 0 {
            let lookup = client.look_up_transfer(build_key(id)).await.unwrap();
            assert!(matches!(lookup, Lookup::Finalized { .. }), "{lookup:?}");
        }
        let result = client
            .cancel_transfer(build_key(id), get_secret_key(&network))
            .await;
        assert_eq!(result.unwrap().status, PaymentStatus::Finalized);
    }
}

/// Returns a network whose version 3 has paid a dated id long before its date, that id and that date.
async fn start_with_early_payment() -> (MockNetwork, [u8; 16], u64) {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 8 * WINDOW_MS).await;
    let now_ms = get_unix_time_ms();
    let date_ms = now_ms - 2 * WINDOW_MS;
    let id = make_dated_id(date_ms, "early");
    let early = sign_body(&network, &build_dated_body(id, now_ms - 8 * WINDOW_MS));
    network.finalize_transfers(&[early]).await;
    network.set_lag_ms(4 * WINDOW_MS).await;
    network.switch_to_version_4().await;
    network.set_lag_ms(0).await;
    (network, id, date_ms)
}

#[tokio::test]
async fn a_uuid_v7_that_version_3_paid_long_before_its_time_is_not_renewed() {
    let (network, id, date_ms) = start_with_early_payment().await;
    let renewal = build_payment(id, date_ms + 2 * WINDOW_MS, Some(date_ms));
    let result = submit_payment(&start_client(&network), &network, &renewal).await;
    assert_eq!(result.status, PaymentStatus::Finalized, "{}", result.reason);
    assert_eq!(result.applied.unwrap().0.as_ref().get_id(), id);
}

#[tokio::test]
async fn a_uuid_v7_that_version_3_paid_over_a_window_before_its_time_is_not_paid_again() {
    for has_switched in [false, true] {
        let network = MockNetwork::start_version_3(4, WINDOW_MS, 2 * WINDOW_MS).await;
        let body = build_body();
        let early = build_dated_body(body.id, get_unix_time_ms() - 2 * WINDOW_MS);
        network
            .finalize_transfers(&[sign_body(&network, &early)])
            .await;
        network.set_lag_ms(0).await;
        if has_switched {
            network.switch_to_version_4().await;
        }
        expect_finality(
            start_client(&network)
                .submit_body(&body, get_secret_key(&network))
                .await,
        );
        let mut uses = network.list_id_uses();
        uses.retain(|(transfer, _)| !transfer.as_ref().is_marker());
        assert!(uses.len() == 1, "paid again; has_switched = {has_switched}");
    }
}

/// Submits an id that version 3 paid early, through a first validator that hides that. Returns the count of its payments.
async fn count_post_dated_payments(has_switched: bool, max_history_transfer_count: u64) -> usize {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 2 * WINDOW_MS).await;
    let body = build_body();
    let early = build_dated_body(body.id, get_unix_time_ms() - 2 * WINDOW_MS);
    (network.finalize_transfers(&[sign_body(&network, &early)])).await;
    network.set_lag_ms(0).await;
    if has_switched {
        network.switch_to_version_4().await;
    }
    network.set_behavior(0, Behavior::HiddenPostDating);
    (1..4).for_each(|index| {
        network.set_behavior(index, Behavior::Delayed(Duration::from_millis(50)))
    });
    let client = start_client_with(&network, |config| {
        config.max_history_transfer_count = max_history_transfer_count
    });
    expect_finality(client.submit_body(&body, get_secret_key(&network)).await);
    let uses = network.list_id_uses();
    (uses
        .iter()
        .filter(|(transfer, _)| !transfer.as_ref().is_marker()))
    .count()
}

/// KB405.
#[tokio::test]
async fn a_faulty_first_validator_does_not_have_a_post_dated_id_paid_again() {
    for has_switched in [false, true] {
        assert_eq!(
            count_post_dated_payments(has_switched, 100).await,
            1,
            "{has_switched}"
        );
    }
}

/// KB405.
#[tokio::test]
#[should_panic = "paid again"]
async fn a_post_dated_id_is_not_paid_again_if_the_statement_is_too_long_to_check() {
    assert!(count_post_dated_payments(true, 0).await == 1, "paid again");
}

/// KB512.
#[tokio::test]
async fn the_absence_of_a_whole_id_is_not_final_without_the_statement_or_the_migration() {
    let (network, id, date_ms) = start_with_early_payment().await;
    let now_ms = date_ms + 2 * WINDOW_MS;
    let client = start_client_with(&network, |config| config.max_history_transfer_count = 0);
    let result = look_up_payment(&client, &build_payment(id, date_ms, None)).await;
    assert!(!result.status.is_final(), "{:?}", result.status);
    let result = submit_payment(&client, &network, &build_payment(id, now_ms, Some(date_ms))).await;
    assert_eq!(result.status, PaymentStatus::Finalized, "{}", result.reason);
    assert_eq!(result.applied.unwrap().0.as_ref().get_id(), id);
}

/// KB863.
#[tokio::test]
async fn one_false_post_dated_time_does_not_stop_a_member_with_a_long_statement() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 0).await;
    (network.finalize_transfers(&[create_transfer(&network)])).await;
    network.set_behavior(3, Behavior::FalsePostDating);
    (0..3).for_each(|index| {
        network.set_behavior(index, Behavior::Delayed(Duration::from_millis(50)))
    });
    let client = start_client_with(&network, |config| config.max_history_transfer_count = 0);
    expect_finality(
        client
            .submit_body(&build_body(), get_secret_key(&network))
            .await,
    );
}

/// KB864. Version 3 paid the id twice, and the ledger has imported the second payment.
#[tokio::test]
async fn a_migrated_member_with_a_long_statement_gets_final_answers_for_an_id_of_version_3() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
    let now_ms = get_unix_time_ms();
    for (age, amount_minor) in [(10, 100), (8, 110)] {
        network.set_lag_ms(age * WINDOW_MS).await;
        let body = TransferBody {
            amount_minor,
            ..build_dated_body([1; 16], now_ms - age * WINDOW_MS)
        };
        (network.finalize_transfers(&[sign_body(&network, &body)])).await;
    }
    network.set_lag_ms(4 * WINDOW_MS).await;
    network.switch_to_version_4().await;
    network.set_lag_ms(0).await;
    let client = start_client_with(&network, |config| config.max_history_transfer_count = 0);
    (client
        .migrate_member(MemberId(0), get_secret_key(&network))
        .await)
        .unwrap();
    for (age, previous_age, expected) in [
        (0, None, PaymentStatus::Conflict),
        (5, None, PaymentStatus::PaidBeforeDate),
        (0, Some(10), PaymentStatus::Finalized),
    ] {
        let compute_date_ms = |age: u64| now_ms - age * WINDOW_MS;
        let payment = build_payment(
            [1; 16],
            compute_date_ms(age),
            previous_age.map(compute_date_ms),
        );
        let result = submit_payment(&client, &network, &payment).await;
        assert_eq!(result.status, expected, "{}", result.reason);
    }
}
