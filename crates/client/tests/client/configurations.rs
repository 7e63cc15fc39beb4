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

#[tokio::test(flavor = "multi_thread")]
async fn a_withheld_configuration_is_fetched_from_slow_validators() {
    use delmora_client::mock::Behavior;
    use delmora_types::governance::Operation;

    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::WithheldConfigurations);
    for index in 1..4 {
        network.set_behavior(index, Behavior::Delayed(Duration::from_millis(2_200)));
    }
    let clients = [(); 2].map(|()| start_client(&network));
    let id = MemberId(1);
    network
        .execute_change(vec![Operation::SuspendMember { id }])
        .await;
    let changed_slot = network.get_finalized_slot();
    let proved_slot = changed_slot + (network.keys.genesis.get_parameters().window + 2);
    network.wait_for_block(proved_slot).await;
    let prove_current = async {
        clients[0].prove_current_configuration().await.unwrap();
        clients[0].get_configuration()
    };
    let fetch_after_commitments = async {
        for slot in [changed_slot, proved_slot] {
            clients[1].fetch_slot_proof(slot).await.unwrap();
        }
        clients[1].fetch_configuration().await.unwrap()
    };
    let (first, second) = tokio::join!(prove_current, fetch_after_commitments);
    assert_eq!([first.get_number(), second.get_number()], [1, 1]);
}
