//! Failover over HTTP. Its timing is tested on a virtual clock, in `tests/failover`.

use delmora_types::api::TransferStatus;
use delmora_types::{Slot, ValidatorIndex};
use futures_util::future::join_all;

use super::*;

#[tokio::test]
async fn leaves_a_failed_region_for_the_only_other_endpoint_and_returns() {
    let run_case = async |behavior| {
        let network = MockNetwork::start(7).await;
        let client = start_client_with(&network, |config| {
            config
                .endpoints
                .retain(|endpoint| [0, 1, 4].contains(&endpoint.validator.0))
        });
        let find_validator = async || {
            expect_finality(client.submit_transfer(create_transfer(&network)).await).validator
        };
        network.set_behavior(0, behavior);
        network.set_behavior(4, behavior);
        assert_eq!(find_validator().await, ValidatorIndex(1), "{behavior:?}");
        let statistics = client.get_statistics();
        let is_overloaded = behavior == Behavior::FixedStatus(TransferStatus::Overloaded);
        assert!(statistics.failover_count > 0, "{behavior:?}");
        assert_eq!(statistics.overloaded_transfer_count > 0, is_overloaded);

        network.set_behavior(0, Behavior::Honest);
        let return_home = async { while find_validator().await != ValidatorIndex(0) {} };
        let result = tokio::time::timeout(Duration::from_secs(60), return_home).await;
        assert!(result.is_ok(), "{behavior:?}");
    };
    let behaviors = [
        Behavior::Silent,
        Behavior::Unavailable,
        Behavior::CutOff(Slot(0)),
        Behavior::Withholding,
        Behavior::FixedStatus(TransferStatus::Pending),
        Behavior::FixedStatus(TransferStatus::Overloaded),
    ];
    join_all(behaviors.map(run_case)).await;
}

#[tokio::test]
async fn recovers_when_every_validator_was_unavailable() {
    let network = MockNetwork::start(4).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Unavailable));
    let submission = start_client(&network).submit_transfer(create_transfer(&network));
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.set_behavior(2, Behavior::Honest);
    assert_eq!(
        expect_finality(submission.await).validator,
        ValidatorIndex(2)
    );
}
