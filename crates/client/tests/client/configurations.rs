//! Any one honest endpoint must be able to show that a validator set has ended.

use super::*;

const VALIDATOR_COUNT: usize = 7;

fn list_request_counts(network: &MockNetwork) -> Vec<usize> {
    Vec::from_iter((0..VALIDATOR_COUNT).map(|index| network.count_configuration_requests(index)))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_endpoint_is_asked_for_configurations_before_the_first_absence() {
    let network = MockNetwork::start(VALIDATOR_COUNT).await;
    let sign_expired = || {
        sign_body(
            &network,
            &TransferBody {
                expires_at_ms: 1,
                ..build_body()
            },
        )
    };
    let client = start_client(&network);
    assert_eq!(
        client.submit_transfer(sign_expired()).await,
        Ok(Resolution::Expired { is_final: false })
    );
    assert!(!list_request_counts(&network).contains(&0));

    let previous_counts = list_request_counts(&network);
    let key = sign_expired().as_ref().get_key();
    start_client(&network)
        .look_up_transfers(&[key])
        .await
        .unwrap();
    let counts = list_request_counts(&network);
    assert!(
        counts
            .iter()
            .zip(previous_counts)
            .all(|(count, previous)| *count > previous)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn every_endpoint_is_asked_for_configurations_before_an_old_receipt() {
    let network = MockNetwork::start_in_past(VALIDATOR_COUNT, 120_000).await;
    let transfer = create_transfer(&network);
    network
        .finalize_transfers(std::slice::from_ref(&transfer))
        .await;
    expect_finality(start_client(&network).submit_transfer(transfer).await);
    assert!(!list_request_counts(&network).contains(&0));
}

#[tokio::test]
async fn the_proof_of_an_earlier_slot_is_not_taken_for_a_current_one() {
    let network = MockNetwork::start(4).await;
    network.wait_for_block(delmora_types::Slot(10)).await;
    assert!(start_client(&network).fetch_current_hash().await.is_ok());
    (0..4).for_each(|index| {
        network.set_behavior(index, delmora_client::mock::Behavior::FirstSlotProofs)
    });
    let client = start_client_with(&network, |config| {
        config.read_timeout = Duration::from_secs(1)
    });
    assert!(client.fetch_current_hash().await.is_err());
}
