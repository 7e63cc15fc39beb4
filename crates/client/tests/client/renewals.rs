use std::time::Duration;

use delmora_client::mock::Behavior;
use delmora_client::{Error, Lookup, Renewal, compute_expiry_ms};
use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;
use uuid::Uuid;

use super::*;

/// Returns a network, a body that it paid 2.5 windows ago, and the expiry for the current date.
async fn start_network_with_old_payment() -> (MockNetwork, TransferBody, u64) {
    start_network_with_paid_id([1; 16]).await
}

async fn start_network_with_paid_id(id: [u8; 16]) -> (MockNetwork, TransferBody, u64) {
    let (now_ms, parameters) = (get_unix_time_ms(), Parameters::new(0));
    let age_ms = parameters.get_deduplication_window_ms() * 5 / 2;
    let network = MockNetwork::start_in_past(4, age_ms).await;
    let paid = TransferBody {
        id,
        expires_at_ms: compute_expiry_ms(now_ms - age_ms, &parameters).unwrap(),
        ..build_body()
    };
    network
        .finalize_transfers(&[sign_body(&network, &paid)])
        .await;
    network.set_lag_ms(0).await;
    (
        network,
        paid,
        compute_expiry_ms(now_ms, &parameters).unwrap(),
    )
}

#[tokio::test]
async fn only_an_expired_body_is_renewed_and_only_once() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let build_body = |id, expires_at_ms| TransferBody {
        id: [id; 16],
        expires_at_ms,
        ..paid.clone()
    };
    let bodies = [
        paid.clone(),
        build_body(2, paid.expires_at_ms),
        build_body(3, expires_at_ms - 1),
    ];
    let (client, secret_key) = (
        start_client(&network),
        &network.keys.member_keys[0].secret_key,
    );
    let renew_bodies = async || {
        client
            .renew_transfers(&bodies, expires_at_ms, |_| secret_key)
            .await
            .unwrap()
    };
    let renewals = renew_bodies().await;
    let [
        Renewal::NotSigned(Lookup::Finalized { .. }),
        Renewal::Signed(renewed),
        Renewal::NotSigned(Lookup::Unknown),
    ] = &renewals[..]
    else {
        panic!("{renewals:?}")
    };
    assert_eq!(renewed.as_ref().to_body(), build_body(2, expires_at_ms));
    expect_finality(client.submit_transfer(renewed.clone()).await);
    assert!(matches!(
        renew_bodies().await[1],
        Renewal::NotSigned(Lookup::Finalized { .. })
    ));
}

#[tokio::test]
async fn the_receipt_of_an_earlier_use_decides_no_lookup() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let (client, body) = (
        start_client(&network),
        TransferBody {
            expires_at_ms,
            ..paid
        },
    );
    // The body takes effect below, so no answer before that may close it.
    let is_open_beside_use = |lookup: &Lookup| matches!(lookup, Lookup::Indeterminate { reason } if reason.contains("under another deadline"));
    assert_eq!(client.look_up_transfer(&body).await, Ok(Lookup::Unknown));
    let lookups = client.check_transfers(&[&body]).await.unwrap();
    assert!(
        matches!(&lookups[..], [lookup] if is_open_beside_use(lookup)),
        "{lookups:?}"
    );

    network.set_behavior(0, Behavior::FirstUses);
    let lookup = client.look_up_transfer(&body).await;
    assert!(lookup.as_ref().is_ok_and(is_open_beside_use), "{lookup:?}");
    let expected = sign_body(&network, &body);
    network
        .finalize_transfers(std::slice::from_ref(&expected))
        .await;
    let lookup = client.look_up_transfer(&body).await;
    assert!(
        matches!(&lookup, Ok(Lookup::Finalized { transfer, .. }) if *transfer == expected),
        "{lookup:?}"
    );
}

#[tokio::test]
async fn a_check_waits_while_another_process_has_the_id_pending() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let body = TransferBody {
        id: [2; 16],
        expires_at_ms,
        ..paid
    };
    let (client, keys) = (start_client(&network), [&body]);
    let set_behaviors = |behavior| (0..4).for_each(|index| network.set_behavior(index, behavior));
    set_behaviors(Behavior::FixedStatus(
        delmora_types::api::TransferStatus::Pending,
    ));
    let lookups = client.check_transfers(&keys).await.unwrap();
    assert!(
        matches!(lookups[..], [Lookup::Indeterminate { .. }]),
        "{lookups:?}"
    );

    let finalize_body = async {
        network
            .finalize_transfers(&[sign_body(&network, &body)])
            .await;
        set_behaviors(Behavior::Honest);
    };
    let lookups = tokio::join!(client.check_transfers(&keys), finalize_body)
        .0
        .unwrap();
    assert!(
        matches!(lookups[..], [Lookup::Pending | Lookup::Finalized { .. }]),
        "{lookups:?}"
    );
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
async fn a_plain_submission_under_a_new_date_does_not_pay_an_id_again() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let client = start_client(&network);
    let build_body = |id| TransferBody {
        id,
        expires_at_ms,
        ..paid.clone()
    };
    let (redated, secret_key) = (build_body(paid.id), &network.keys.member_keys[0].secret_key);
    let (signed, unsigned, unused) = tokio::join!(
        client.submit_transfer(sign_body(&network, &redated)),
        client.submit_body(&redated, secret_key),
        client.submit_body(&build_body([2; 16]), secret_key),
    );
    for result in [signed, unsigned] {
        assert!(
            matches!(&result, Err(Error::Indeterminate { reason }) if reason.contains("reuses_ids")),
            "{result:?}"
        );
    }
    expect_finality(unused);
    assert_eq!(client.look_up_transfer(&redated).await, Ok(Lookup::Unknown));

    let reusing_client = start_client_with(&network, |config| config.reuses_ids = true);
    let finality = expect_finality(reusing_client.submit_body(&redated, secret_key).await);
    let repeat = expect_finality(client.submit_body(&redated, secret_key).await);
    assert_eq!(repeat.slot, finality.slot);
}

#[tokio::test]
async fn only_a_generated_uuid_is_sent_without_an_answer_about_earlier_windows() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let sign_id = |id| {
        let body = TransferBody {
            id,
            expires_at_ms,
            ..paid.clone()
        };
        sign_body(&network, &body)
    };
    (0..4).for_each(|index| network.set_behavior(index, Behavior::SlowLookups(0)));
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_millis(300);
    });
    let result = client.submit_transfer(sign_id(paid.id)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert!((0..4).all(|index| network.count_submissions(index).1 == 0));

    let client = start_client(&network);
    let withheld = client.submit_transfer(sign_id([2; 16]));
    let random_id = uuid::Builder::from_random_bytes([3; 16]).into_uuid();
    for id in [
        delmora_client::generate_transfer_id(),
        random_id.into_bytes(),
    ] {
        expect_finality(client.submit_transfer(sign_id(id)).await);
    }
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Honest));
    expect_finality(withheld.await);
}

#[tokio::test]
async fn an_expiry_needs_a_recent_block_of_the_known_validators() {
    let network = MockNetwork::start_in_past(4, 3_600_000).await;
    network.set_lag_ms(3_600_000).await;
    let expired = TransferBody {
        expires_at_ms: 1,
        ..build_body()
    };
    let client = start_client(&network);
    let lookup = client.look_up_transfer(&expired).await;
    assert!(
        matches!(lookup, Ok(Lookup::Indeterminate { .. })),
        "{lookup:?}"
    );
    let result = client.submit_transfer(sign_body(&network, &expired)).await;
    assert!(
        matches!(&result, Err(Error::Indeterminate { reason }) if reason.contains("clock")),
        "{result:?}"
    );
    network.set_lag_ms(0).await;
    assert_eq!(client.look_up_transfer(&expired).await, Ok(Lookup::Expired));
}

#[tokio::test]
async fn a_search_that_starts_in_an_outage_ends_in_a_receipt() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    let client = start_client_with(&network, |config| {
        config.read_timeout = Duration::from_millis(100);
    });
    let no_proof = Behavior::FixedStatus(delmora_types::api::TransferStatus::Indeterminate);
    for (id, behavior) in (2..).zip([Behavior::Honest, Behavior::Unavailable, no_proof]) {
        network.set_halted(true);
        (0..4).for_each(|index| network.set_behavior(index, behavior));
        let body = TransferBody {
            id: [id; 16],
            expires_at_ms,
            ..paid.clone()
        };
        let resolution = client.submit_transfer(sign_body(&network, &body));
        tokio::time::sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|index| network.set_behavior(index, Behavior::Honest));
        network.set_halted(false);
        expect_finality(resolution.await);
    }
}

#[tokio::test]
async fn a_hung_validator_delays_only_the_first_search() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    network.set_behavior(1, Behavior::SlowLookups(0));
    let client = start_client(&network);
    for id in [[2; 16], [3; 16]] {
        let key_count = network.count_looked_up_keys(1);
        let body = TransferBody {
            id,
            expires_at_ms,
            ..paid.clone()
        };
        expect_finality(client.submit_transfer(sign_body(&network, &body)).await);
        assert_eq!(network.count_looked_up_keys(1), key_count);
        network.set_behavior(1, Behavior::Honest);
    }
}

/// Returns whether `id`, which was paid two windows ago, is refused after `preceding_count` new UUIDv4 ids.
async fn is_redated_id_refused(id: Uuid, preceding_count: u8, first_behavior: Behavior) -> bool {
    let (now_ms, parameters) = (get_unix_time_ms(), Parameters::new(0));
    let age_ms = 2 * parameters.get_deduplication_window_ms();
    let network = MockNetwork::start_in_past(4, age_ms).await;
    let sign_id = |id: Uuid, date_ms| {
        let body = TransferBody {
            id: id.into_bytes(),
            expires_at_ms: compute_expiry_ms(date_ms, &parameters).unwrap(),
            ..build_body()
        };
        sign_body(&network, &body)
    };
    network
        .finalize_transfers(&[sign_id(id, now_ms - age_ms)])
        .await;
    network.set_lag_ms(0).await;
    network.set_behavior(0, first_behavior);
    let client = start_client(&network);
    for byte in 0..preceding_count {
        drop(client.submit_transfer(sign_id(build_uuid_v4(byte), now_ms)));
    }
    let result = client.submit_transfer(sign_id(id, now_ms)).await;
    matches!(result, Err(Error::Indeterminate { reason }) if reason.contains("reuses_ids"))
}

fn build_uuid_v4(byte: u8) -> Uuid {
    uuid::Builder::from_random_bytes([byte; 16]).into_uuid()
}

#[tokio::test]
async fn a_post_dated_uuid_v7_is_not_paid_again_at_its_time() {
    assert!(is_redated_id_refused(Uuid::now_v7(), 0, Behavior::Honest).await);
}

#[tokio::test]
async fn a_uuid_v4_is_not_paid_again_under_a_new_date() {
    for behavior in [
        Behavior::Honest,
        Behavior::Unavailable,
        Behavior::CutOff(delmora_types::Slot(0)),
        Behavior::ShortAbsences,
    ] {
        assert!(
            is_redated_id_refused(build_uuid_v4(255), 99, behavior).await,
            "{behavior:?}"
        );
    }
}

#[tokio::test]
async fn retries_of_a_refused_uuid_are_refused_beyond_the_search_budget() {
    let id = build_uuid_v4(1).into_bytes();
    let (network, mut body, expires_at_ms) = start_network_with_paid_id(id).await;
    body.expires_at_ms = expires_at_ms;
    let (client, transfer) = (start_client(&network), sign_body(&network, &body));
    for attempt_count in [1, 200] {
        let attempts = (0..attempt_count).map(|_| client.submit_transfer(transfer.clone()));
        for attempt in Vec::from_iter(attempts) {
            let result = attempt.await;
            assert!(
                matches!(result, Err(Error::Indeterminate { .. })),
                "{result:?}"
            );
        }
    }
}

/// A limit: `journal/bugs/kb4-plain-submission-pays-a-new-date.md`.
#[tokio::test]
#[should_panic = "the id is paid again"]
async fn a_uuid_v4_beyond_the_search_budget_is_not_paid_again() {
    let is_refused = is_redated_id_refused(build_uuid_v4(255), 200, Behavior::Honest).await;
    assert!(is_refused, "the id is paid again");
}

#[tokio::test]
async fn each_withheld_transfer_ends_at_its_own_timeout() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    network.set_halted(true);
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Silent));
    tokio::time::pause();
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_secs(10);
        config.read_timeout = Duration::from_secs(600);
    });
    // The last two share the search that starts when the first one ends.
    let measure_duration_s = async |delay_s: u8| {
        tokio::time::sleep(Duration::from_secs(delay_s.into())).await;
        let body = TransferBody {
            id: [delay_s; 16],
            expires_at_ms,
            ..paid.clone()
        };
        let started_at = tokio::time::Instant::now();
        let result = client.submit_transfer(sign_body(&network, &body)).await;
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
async fn a_uuid_search_ends_before_the_deadline_of_each_transfer() {
    let (network, paid, expires_at_ms) = start_network_with_old_payment().await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::SlowLookups(0)));
    let client = start_client(&network);
    let submit_uuid = |byte, expires_at_ms| {
        let body = TransferBody {
            id: build_uuid_v4(byte).into_bytes(),
            expires_at_ms,
            ..paid.clone()
        };
        client.submit_transfer(sign_body(&network, &body))
    };
    let _searched = submit_uuid(1, expires_at_ms);
    // The next transfer is queued behind that search, whose timeout is 10 s.
    tokio::time::sleep(Duration::from_millis(10)).await;
    expect_finality(submit_uuid(2, get_unix_time_ms() + 9_000).await);
}

#[tokio::test]
async fn an_id_from_generate_transfer_id_is_not_searched() {
    let (network, ..) = start_network_with_old_payment().await;
    expect_finality(
        start_client(&network)
            .submit_transfer(create_transfer(&network))
            .await,
    );
    assert!((0..4).all(|index| network.count_looked_up_keys(index) == 0));
}
