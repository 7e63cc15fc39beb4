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

/// Returns a network of protocol version 1, and a transfer whose id the library did not generate.
async fn start_version_1_network(lag_ms: u64) -> (MockNetwork, Transfer) {
    let parameters = Parameters {
        deduplication_window_ms: None,
        ..Parameters::new(get_unix_time_ms() - lag_ms)
    };
    let network = MockNetwork::start_with_parameters(4, parameters, lag_ms).await;
    let body = TransferBody {
        id: [1; 16],
        expires_at_ms: get_unix_time_ms() + 600_000,
        ..build_body()
    };
    let transfer = sign_body(&network, &body);
    (network, transfer)
}

#[tokio::test]
async fn a_chosen_id_is_withheld_until_every_validator_is_asked_for_an_upgrade() {
    let (network, transfer) = start_version_1_network(0).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Unavailable));
    let client = start_client_with(&network, |config| {
        config.read_timeout = Duration::from_millis(100);
    });
    let submission = client.submit_transfer(transfer.clone());
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.set_behavior(3, Behavior::Honest);
    expect_finality(submission.await);
    assert!(network.count_configuration_requests(3) > 0);

    (0..3).for_each(|index| network.set_behavior(index, Behavior::Honest));
    expect_finality(start_client(&network).submit_transfer(transfer).await);
    assert!((0..4).all(|index| network.count_configuration_requests(index) > 0));
}

#[tokio::test]
async fn a_submission_under_protocol_version_1_needs_no_current_slot() {
    // To the client, this lag equals a local clock that is ahead.
    let (network, transfer) = start_version_1_network(300_000).await;
    for is_halted in [false, true] {
        network.set_halted(is_halted);
        let client = start_client(&network);
        expect_finality(client.submit_transfer(transfer.clone()).await);
    }
}
