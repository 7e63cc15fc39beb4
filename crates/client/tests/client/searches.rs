//! The searches that have a timeout find a use if one listed validator proves it.

use delmora_client::mock::Behavior;
use delmora_client::{Lookup, compute_expiry_ms};
use delmora_types::Parameters;
use delmora_types::clock::get_unix_time_ms;

use super::*;

/// Pays 100 UUIDv4 ids `window_count` windows ago, and returns them with a new date. The first two of
/// the client's three validators answer no lookup.
async fn start_with_hung_validators(window_count: u64) -> (MockNetwork, Client, Vec<Transfer>) {
    let (now_ms, parameters) = (get_unix_time_ms(), Parameters::new(0));
    let age_ms = window_count * parameters.get_deduplication_window_ms();
    let network = MockNetwork::start_in_past(7, age_ms).await;
    let [paid, redated] = [now_ms - age_ms, now_ms].map(|date_ms| {
        let build_uuid_body = |byte| TransferBody {
            id: *uuid::Builder::from_random_bytes([byte; 16])
                .as_uuid()
                .as_bytes(),
            expires_at_ms: compute_expiry_ms(date_ms, &parameters).unwrap(),
            ..build_body()
        };
        Vec::from_iter((0..100).map(|byte| sign_body(&network, &build_uuid_body(byte))))
    });
    network.finalize_transfers(&paid).await;
    network.set_lag_ms(0).await;
    (0..2).for_each(|index| network.set_behavior(index, Behavior::SlowLookups(0)));
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(3);
        config.submit_timeout = Duration::from_secs(14);
    });
    (network, client, redated)
}

#[tokio::test]
async fn hung_validators_hide_no_use_of_a_uuid() {
    let (network, client, transfers) = start_with_hung_validators(2).await;
    let mut submissions = Vec::new();
    // The second chunk arrives during the search for the first.
    for chunk in transfers.chunks(50) {
        submissions.extend(
            chunk
                .iter()
                .map(|item| client.submit_transfer(item.clone())),
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for submission in submissions {
        assert!(submission.await.is_err(), "the id is paid again");
    }
    assert!((0..3).all(|index| network.count_submissions(index).1 == 0));
}

#[tokio::test]
async fn hung_validators_hide_no_use_beyond_the_horizon() {
    let (_network, client, transfers) = start_with_hung_validators(12).await;
    let lookups = client.check_transfers(&Vec::from_iter(&transfers)).await;
    for lookup in lookups.unwrap() {
        assert!(
            matches!(&lookup, Lookup::Indeterminate { reason } if reason.contains("under another deadline")),
            "{lookup:?}"
        );
    }
}

#[tokio::test]
async fn a_chosen_id_is_withheld_until_protocol_version_1_is_confirmed() {
    let parameters = Parameters {
        deduplication_window_ms: None,
        ..Parameters::new(get_unix_time_ms())
    };
    let network = MockNetwork::start_with_parameters(4, parameters, 0).await;
    let body = TransferBody {
        id: [1; 16],
        expires_at_ms: get_unix_time_ms() + 600_000,
        ..build_body()
    };
    // To the client, this equals validators that lag behind an upgrade.
    network.set_halted(true);
    tokio::time::sleep(Duration::from_millis(100)).await;
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_secs(2);
        config.read_timeout = Duration::from_millis(100);
    });
    let result = client.submit_transfer(sign_body(&network, &body)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert!((0..4).all(|index| network.count_submissions(index).1 == 0));

    let submission = start_client(&network).submit_transfer(sign_body(&network, &body));
    network.set_halted(false);
    expect_finality(submission.await);
}
