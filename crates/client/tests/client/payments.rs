//! Payments under protocol version 4.

use delmora_client::{Lookup, LookupKey, Renewal, Resolution, make_dated_id};
use delmora_types::api::TransferStatus;
use delmora_types::derive_renewal_id;
use uuid::Uuid;

use super::*;

const OPEN_EXPIRY: PaymentStatus = PaymentStatus::Expired { is_final: false };
const FINAL_EXPIRY: PaymentStatus = PaymentStatus::Expired { is_final: true };

/// Returns a network on which `ids` were paid `window_count` windows ago, and that date.
async fn start_with_old_payments(ids: &[[u8; 16]], window_count: u64) -> (MockNetwork, u64) {
    let network = MockNetwork::start_in_past(4, window_count * WINDOW_MS).await;
    let date_ms = get_unix_time_ms() - window_count * WINDOW_MS;
    let sign_id = |id: &[u8; 16]| sign_body(&network, &build_dated_body(*id, date_ms));
    network
        .finalize_transfers(&Vec::from_iter(ids.iter().map(sign_id)))
        .await;
    network.set_lag_ms(0).await;
    (network, date_ms)
}

#[tokio::test]
async fn no_id_is_paid_again_under_a_new_date_at_any_age_or_rate() {
    let build_id = |number: u128| match number % 2 {
        0 => uuid::Builder::from_random_bytes(number.to_be_bytes())
            .into_uuid()
            .into_bytes(),
        _ => number.to_be_bytes(),
    };
    let ids = Vec::from_iter((0..400).map(build_id));
    let (network, _) = start_with_old_payments(&ids, 120).await;
    network.set_behavior(0, Behavior::ShortAbsences);
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let submit_id = |id: &[u8; 16]| {
        client.submit_body(&build_dated_body(*id, now_ms), get_secret_key(&network))
    };
    for submission in Vec::from_iter(ids.iter().map(submit_id)) {
        let result = submission.await;
        assert!(matches!(result, Ok(Resolution::Duplicate(_))), "{result:?}");
    }
    assert_eq!(network.list_id_uses().len(), ids.len());
    assert!((0..4).all(|index| network.count_looked_up_keys(index) == 0));
}

#[tokio::test]
async fn a_use_before_the_first_date_is_another_payment() {
    let (network, paid_ms) = start_with_old_payments(&[[1; 16]], 10).await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let edited = TransferBody {
        amount_minor: 1,
        ..build_dated_body([1; 16], now_ms)
    };
    for (payment, expected) in [
        (
            build_payment([1; 16], paid_ms, None),
            PaymentStatus::Finalized,
        ),
        (
            build_payment([1; 16], now_ms, Some(paid_ms)),
            PaymentStatus::Finalized,
        ),
        (
            build_payment([1; 16], now_ms, None),
            PaymentStatus::PaidBeforeDate,
        ),
        (
            build_payment([1; 16], now_ms, Some(paid_ms + WINDOW_MS)),
            PaymentStatus::PaidBeforeDate,
        ),
        (edited.into(), PaymentStatus::Conflict),
    ] {
        let result = submit_payment(&client, &network, &payment).await;
        assert_eq!((result.status, result.was_submitted), (expected, false));
        assert_eq!(look_up_payment(&client, &payment).await.status, expected);
    }
}

#[tokio::test]
async fn the_attempts_of_a_clock_that_is_ahead_are_one_payment() {
    for (lead_ms, is_renewal_first) in [(3_600_000, false), (60_000, true)] {
        let network = MockNetwork::start_in_past(4, lead_ms).await;
        let (client, date_ms) = (start_client(&network), get_unix_time_ms() - 1000);
        let mut payments = [
            build_payment([1; 16], date_ms, None),
            build_payment([1; 16], date_ms + 500, Some(date_ms)),
        ];
        payments.rotate_left(usize::from(is_renewal_first));
        for payment in payments {
            assert_eq!(
                submit_payment(&client, &network, &payment).await.status,
                PaymentStatus::Finalized
            );
        }
    }
}

#[tokio::test]
async fn a_payment_of_yesterday_that_took_effect_today_is_not_that_of_today() {
    let network = MockNetwork::start(4).await;
    let (client, today_ms) = (start_client(&network), get_unix_time_ms() - 3_600_000);
    let yesterday_ms = today_ms - 24 * 3_600_000;
    for (date_ms, previous_date_ms, expected) in [
        (yesterday_ms, None, PaymentStatus::Finalized),
        (today_ms, None, PaymentStatus::PaidBeforeDate),
        (
            today_ms + 1000,
            Some(today_ms),
            PaymentStatus::PaidBeforeDate,
        ),
        (today_ms, Some(yesterday_ms), PaymentStatus::Finalized),
    ] {
        let payment = build_payment([1; 16], date_ms, previous_date_ms);
        assert_eq!(
            submit_payment(&client, &network, &payment).await.status,
            expected
        );
    }
}

#[tokio::test]
async fn a_plain_retry_finds_a_first_attempt_with_a_short_deadline() {
    let network = MockNetwork::start(4).await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let body = TransferBody {
        id: [1; 16],
        expires_at_ms: now_ms + 60_000,
        ..build_body()
    };
    expect_finality(client.submit_body(&body, get_secret_key(&network)).await);
    let retry = TransferBody {
        expires_at_ms: now_ms + 120_000,
        ..body
    };
    expect_finality(client.submit_body(&retry, get_secret_key(&network)).await);
}

#[tokio::test]
async fn a_distant_deadline_does_not_make_an_earlier_use_this_payment() {
    let network = MockNetwork::start_in_past(4, 3_600_000).await;
    let now_ms = get_unix_time_ms();
    let earlier = TransferBody {
        id: [1; 16],
        expires_at_ms: now_ms - 3_601_000 + WINDOW_MS,
        ..build_body()
    };
    network
        .finalize_transfers(&[sign_body(&network, &earlier)])
        .await;
    let result = look_up_payment(
        &start_client(&network),
        &build_payment([1; 16], now_ms, None),
    )
    .await;
    assert_eq!(result.status, PaymentStatus::PaidBeforeDate);
}

#[tokio::test]
async fn an_expired_attempt_stays_open_until_a_cancellation_excludes_a_withheld_renewal() {
    let (network, date_ms) = start_with_old_payments(&[], 2).await;
    let (client, payment) = (
        start_client(&network),
        build_payment([1; 16], date_ms, None),
    );
    let renewal = sign_body(&network, &build_dated_body([1; 16], get_unix_time_ms()));
    let status = look_up_payment(&client, &payment).await.status;
    assert_eq!((status, status.is_final()), (OPEN_EXPIRY, false));

    let result = client
        .cancel_transfer(build_key([1; 16]), get_secret_key(&network))
        .await
        .unwrap();
    assert_eq!(result.status, PaymentStatus::Cancelled);
    let block = network
        .finalize_transfers(std::slice::from_ref(&renewal))
        .await;
    assert!(!block.outcomes.contains(&delmora_types::Outcome::Applied));
    assert_eq!(
        look_up_payment(&client, &payment).await.status,
        PaymentStatus::Cancelled
    );
    assert!(matches!(
        client.look_up_transfer(&renewal).await,
        Ok(Lookup::Cancelled { .. })
    ));
    assert!(matches!(
        client.submit_transfer(renewal).await,
        Ok(Resolution::Cancelled(_))
    ));
}

#[tokio::test]
async fn a_late_cancellation_reports_the_payment() {
    let (network, _) = start_with_old_payments(&[[1; 16]], 1).await;
    let result = start_client(&network)
        .cancel_transfer(build_key([1; 16]), get_secret_key(&network))
        .await
        .unwrap();
    assert_eq!(result.status, PaymentStatus::Finalized);
    assert_eq!(result.applied.unwrap().0.as_ref().get_amount_minor(), 100);
}

#[tokio::test]
async fn two_machines_renew_an_ended_dated_id_once() {
    let (network, date_ms) = start_with_old_payments(&[], 2).await;
    let (id, now_ms) = (make_dated_id(date_ms, "rent"), get_unix_time_ms());
    let (original, client) = (build_payment(id, date_ms, None), start_client(&network));
    assert_eq!(
        submit_payment(&client, &network, &original).await.status,
        FINAL_EXPIRY
    );
    let redated = build_payment(id, now_ms, None);
    assert_eq!(
        submit_payment(&client, &network, &redated).await.status,
        FINAL_EXPIRY
    );
    assert!(network.list_id_uses().is_empty());

    let renew_on = async |date| {
        submit_payment(
            &start_client(&network),
            &network,
            &build_payment(id, date, Some(date_ms)),
        )
        .await
    };
    let (first, second) = tokio::join!(renew_on(now_ms - 1), renew_on(now_ms));
    let cancellation = client
        .cancel_transfer(build_key(id), get_secret_key(&network))
        .await
        .unwrap();
    for result in [
        first,
        second,
        look_up_payment(&client, &original).await,
        cancellation,
    ] {
        assert_eq!(result.status, PaymentStatus::Finalized);
        assert_eq!(
            result.applied.unwrap().0.as_ref().get_id(),
            derive_renewal_id(&id)
        );
    }
    // A job that repeats its stored transfers must not take them for unpaid.
    let stored = sign_body(&network, &build_dated_body(id, date_ms));
    let resolution = client.submit_transfer(stored.clone()).await.unwrap();
    assert!(
        matches!(resolution, Resolution::Finalized(_)),
        "{resolution:?}"
    );
    let lookup = client.look_up_transfer(&stored).await.unwrap();
    assert!(matches!(lookup, Lookup::Finalized { .. }), "{lookup:?}");
    assert_eq!(network.list_id_uses().len(), 1);
}

#[tokio::test]
async fn the_cancellation_of_an_ended_dated_id_excludes_its_renewal() {
    let (network, date_ms) = start_with_old_payments(&[], 2).await;
    let (client, id) = (start_client(&network), make_dated_id(date_ms, "rent"));
    let result = client
        .cancel_transfer(build_key(id), get_secret_key(&network))
        .await
        .unwrap();
    assert_eq!(result.status, PaymentStatus::Cancelled);
    for payment in [
        build_payment(id, get_unix_time_ms(), Some(date_ms)),
        build_payment(id, date_ms, None),
    ] {
        assert_eq!(
            submit_payment(&client, &network, &payment).await.status,
            PaymentStatus::Cancelled
        );
    }
}

#[tokio::test]
async fn only_an_expired_body_is_renewed_and_only_once() {
    let (network, date_ms) = start_with_old_payments(&[[1; 16]], 2).await;
    let (client, now_ms, dated_id) = (
        start_client(&network),
        get_unix_time_ms(),
        make_dated_id(date_ms, "a"),
    );
    let expires_at_ms = client.compute_expiry_ms(now_ms).await.unwrap();
    let bodies = [
        ([1; 16], date_ms),
        ([2; 16], date_ms),
        (dated_id, date_ms),
        ([3; 16], now_ms - 1),
    ]
    .map(|(id, date_ms)| build_dated_body(id, date_ms));
    let renew_bodies = async || {
        (client
            .renew_transfers(&bodies, expires_at_ms, |_| get_secret_key(&network))
            .await)
            .unwrap()
    };
    let renewals = renew_bodies().await;
    let [
        Renewal::NotSigned(Lookup::Finalized { .. }),
        Renewal::Signed(permanent),
        Renewal::Signed(dated),
        Renewal::NotSigned(Lookup::Unknown),
    ] = &renewals[..]
    else {
        panic!("{renewals:?}")
    };
    let offset_ms = permanent.as_ref().get_expires_at_ms() - expires_at_ms;
    assert_eq!(
        offset_ms,
        (bodies[1].expires_at_ms as i64 - expires_at_ms as i64).rem_euclid(9_973) as u64
    );
    for (transfer, id, date_ms) in [
        (permanent, [2; 16], now_ms + offset_ms),
        (dated, derive_renewal_id(&dated_id), now_ms),
    ] {
        let expected = TransferBody {
            expires_at_ms: expires_at_ms + date_ms - now_ms,
            ..build_dated_body(id, now_ms)
        };
        assert_eq!(transfer.as_ref().to_body(), expected);
        expect_finality(client.submit_transfer(transfer.clone()).await);
    }
    for renewal in &renew_bodies().await[..3] {
        assert!(
            matches!(renewal, Renewal::NotSigned(Lookup::Finalized { .. })),
            "{renewal:?}"
        );
    }
}

#[tokio::test]
async fn a_payment_that_cannot_be_signed_is_open_unless_it_has_a_receipt() {
    let (network, _) = start_with_old_payments(&[[1; 16]], 1).await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let future_id = make_dated_id(now_ms + WINDOW_MS, "a");
    for (payment, expected) in [
        (build_payment([2; 16], now_ms + 60_000, None), "date_ms"),
        (build_payment(future_id, now_ms, None), "UUIDv7"),
        (
            TransferBody {
                id: [2; 16],
                ..build_body()
            }
            .into(),
            "no deadline",
        ),
        (LookupKey::from(build_key([2; 16])).into(), "no body"),
    ] {
        let result = submit_payment(&client, &network, &payment).await;
        assert_eq!(
            (result.status, result.status.is_final()),
            (PaymentStatus::Rejected, false)
        );
        assert!(result.reason.contains(expected), "{}", result.reason);
    }
    let undated = TransferBody {
        id: [1; 16],
        ..build_body()
    };
    assert_eq!(
        submit_payment(&client, &network, &undated.into())
            .await
            .status,
        PaymentStatus::Finalized
    );
    assert_eq!(network.count_submissions(0), (0, 0));
}

#[tokio::test]
async fn a_full_quota_leaves_a_payment_open_and_stops_no_dated_id_or_cancellation() {
    let network = MockNetwork::start(4).await;
    network.set_id_quota(MemberId(0), 8).await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let submit_id = async |id| {
        submit_payment(&client, &network, &build_payment(id, now_ms, None))
            .await
            .status
    };
    for byte in 1..8 {
        assert_eq!(submit_id([byte; 16]).await, PaymentStatus::Finalized);
    }
    assert_eq!(submit_id([8; 16]).await, PaymentStatus::OverQuota);
    assert_eq!(
        submit_id(Uuid::now_v7().into_bytes()).await,
        PaymentStatus::Finalized
    );
    let result = client
        .cancel_transfer(build_key([9; 16]), get_secret_key(&network))
        .await
        .unwrap();
    assert_eq!(result.status, PaymentStatus::Cancelled);
    network.set_id_quota(MemberId(0), 16).await;
    assert_eq!(submit_id([8; 16]).await, PaymentStatus::Finalized);
}

#[tokio::test]
async fn one_validator_cannot_refuse_a_payment_as_over_quota_or_unmigrated() {
    let network = MockNetwork::start(4).await;
    for (byte, status) in [
        (1, TransferStatus::OverQuota),
        (2, TransferStatus::Unmigrated),
        (3, TransferStatus::Cancelled),
    ] {
        network.set_behavior(0, Behavior::FixedStatus(status));
        let transfer = sign_body(&network, &build_dated_body([byte; 16], get_unix_time_ms()));
        expect_finality(start_client(&network).submit_transfer(transfer).await);
    }
}

#[tokio::test]
async fn many_payments_wait_for_max_pending_bytes() {
    let network = MockNetwork::start(4).await;
    let client = start_client_with(&network, |config| config.max_pending_bytes = 5000);
    let (payments, mut indices) = ((0..300).map(|_| Payment::from(build_body())), Vec::new());
    let record_index = |index, result: delmora_client::PaymentResult| {
        assert_eq!(
            (result.status, result.was_submitted),
            (PaymentStatus::Finalized, true)
        );
        indices.push(index);
        Ok::<_, Error>(())
    };
    client
        .submit_payments(payments, |_| get_secret_key(&network), record_index)
        .await
        .unwrap();
    indices.sort_unstable();
    assert_eq!(indices, Vec::from_iter(0..300));
}

#[tokio::test]
async fn an_absence_without_a_quorum_is_open() {
    let (network, date_ms) = start_with_old_payments(&[], 2).await;
    let (client, body) = (start_client(&network), build_dated_body([1; 16], date_ms));
    (0..4).for_each(|index| network.set_behavior(index, Behavior::MinorityAbsences));
    let lookup = client.look_up_transfer(&body).await;
    assert!(
        matches!(lookup, Ok(Lookup::Indeterminate { .. })),
        "{lookup:?}"
    );
    let result = client.submit_body(&body, get_secret_key(&network)).await;
    assert!(
        matches!(&result, Err(Error::Indeterminate { reason }) if reason.contains("signers")),
        "{result:?}"
    );
    assert_eq!(client.get_statistics().failover_count, 0);

    network.set_behavior(3, Behavior::Honest);
    assert_eq!(
        client.look_up_transfer(&body).await,
        Ok(Lookup::Expired { is_final: false })
    );
    let result = client.submit_body(&body, get_secret_key(&network)).await;
    assert_eq!(result, Ok(Resolution::Expired { is_final: false }));
}

#[tokio::test]
async fn no_expiry_is_computed_from_outdated_parameters_or_a_future_date() {
    let network = MockNetwork::start(4).await;
    let (client, now_ms) = (start_client(&network), get_unix_time_ms());
    let parameters = network.keys.genesis.get_parameters();
    assert_eq!(
        client.compute_expiry_ms(now_ms).await.unwrap(),
        compute_expiry_ms(now_ms, parameters).unwrap()
    );
    let version_1 = Parameters {
        deduplication_window_ms: None,
        ..parameters.clone()
    };
    for (result, expected) in [
        (compute_expiry_ms(now_ms, &version_1), "protocol version 1"),
        (compute_expiry_ms(now_ms + 3_600_000, parameters), "date_ms"),
        (
            client.compute_expiry_ms(now_ms + 3_600_000).await,
            "date_ms",
        ),
    ] {
        assert!(result.unwrap_err().to_string().contains(expected));
    }
}

#[tokio::test]
async fn an_import_marker_whose_dated_id_has_ended_is_finally_expired() {
    let (network, date_ms) = start_with_old_payments(&[], 2).await;
    let import = delmora_types::ImportedId {
        id: [1; 16],
        slot: delmora_types::Slot(1),
        fingerprint: [0; 16],
    };
    let body = delmora_types::Marker::Import(vec![import])
        .to_body(build_key(make_dated_id(date_ms, "a")), 0);
    let result = start_client(&network)
        .submit_body(&body, get_secret_key(&network))
        .await;
    assert_eq!(result, Ok(Resolution::Expired { is_final: true }));
}
