//! No stream relies on signers that may belong to a validator set that has ended.

use delmora_types::Slot;
use delmora_types::governance::Operation;

use super::*;

/// Reads through `last_slot`, either the blocks or a statement.
async fn read_stream(client: &Client, is_statement: bool, last_slot: Slot) -> Result<(), Error> {
    if is_statement {
        let mut follower = client.follow_statement(MemberId(0), Slot(1), Some(last_slot));
        while follower.next_part().await?.is_some() {}
    } else {
        let mut follower = client.follow_blocks(Slot(1), Some(last_slot));
        while follower.next_block().await?.is_some() {}
    }
    Ok(())
}

/// KB1010.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_releases_no_slot_of_a_configuration_whose_proof_is_withheld() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::WithheldConfigurations);
    let id = MemberId(1);
    (network.execute_change(vec![Operation::SuspendMember { id }])).await;
    let last_slot =
        network.get_finalized_slot() + (network.keys.genesis.get_parameters().window + 1);
    network.wait_for_block(last_slot + 2).await;
    for is_statement in [false, true] {
        let client = start_client_with(&network, |config| {
            config.endpoints.truncate(1);
            config.read_timeout = Duration::ZERO;
        });
        let result = read_stream(&client, is_statement, last_slot).await;
        assert!(result.is_err(), "is_statement {is_statement}");

        let client = start_client(&network);
        read_stream(&client, is_statement, last_slot).await.unwrap();
        assert_eq!(client.get_configuration().get_number(), 1);
    }
}

/// KB13. Retired keys that withhold all later blocks give the same responses, with any outcome.
#[tokio::test(flavor = "multi_thread")]
async fn old_outcomes_in_a_stream_need_the_proof_of_a_quorum() {
    for is_statement in [false, true] {
        let network = MockNetwork::start_in_past(4, 120_000).await;
        network.withhold_quorum_votes();
        network.wait_for_block(Slot(2)).await;
        network.set_halted(true);
        // The mock has a checkpoint of every second slot.
        let last_slot = Slot(network.get_finalized_slot().0 / 2 * 2);
        let client = start_client_with(&network, |config| config.read_timeout = Duration::ZERO);
        let result = read_stream(&client, is_statement, last_slot).await;
        assert!(result.is_err(), "is_statement {is_statement}");

        network.set_halted(false);
        network.wait_for_block(last_slot + 8).await;
        (read_stream(&start_client(&network), is_statement, last_slot).await).unwrap();
    }
}

/// KB13.
#[tokio::test(flavor = "multi_thread")]
async fn every_endpoint_is_asked_for_configurations_before_old_outcomes_of_version_3() {
    let network = MockNetwork::start_version_3(4, WINDOW_MS, 120_000).await;
    let id = MemberId(1);
    network.wait_for_block(Slot(2)).await;
    (network.execute_change(vec![Operation::SuspendMember { id }])).await;
    network
        .wait_for_block(network.get_finalized_slot() + 9)
        .await;
    network.set_behavior(0, Behavior::WithheldConfigurations);
    for is_statement in [false, true] {
        let client = start_client(&network);
        read_stream(&client, is_statement, Slot(2)).await.unwrap();
        assert_eq!(client.get_configuration().get_number(), 1);
    }
}

/// KB43. The faulty validator's slot is stamped after the call, by a clock that is behind.
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_denies_its_lag_does_not_hide_a_slower_current_one() {
    let network = MockNetwork::start(4).await;
    network.set_lead_ms(600_000);
    let old_slot = network.get_finalized_slot() + 10;
    network.wait_for_block(old_slot.next()).await;
    network.set_behavior(0, Behavior::DeniedLag(old_slot));
    (1..3).for_each(|index| network.set_behavior(index, Behavior::CutOff(old_slot)));
    network.set_behavior(3, Behavior::Delayed(Duration::from_millis(50)));
    let slot = start_client(&network).wait_for_current_slot().await;
    assert!(slot.unwrap() > old_slot);
}

/// KB13. The last part has two slot proofs, and the first proves its entries.
#[tokio::test(flavor = "multi_thread")]
async fn a_true_end_does_not_confirm_a_forged_proof_of_old_entries() {
    let network = MockNetwork::start_in_past(4, 120_000).await;
    network.wait_for_block(Slot(1)).await;
    network.set_behavior(0, Behavior::ForgedHeadProofs);
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(1);
        config.read_timeout = Duration::ZERO;
    });
    let error = read_stream(&client, true, Slot(1))
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("a quorum has signed other outcomes"),
        "{error}"
    );
}

/// Returns a halted chain without a quorum's votes, and its last anchored slot. The mock streams no checkpoint of that.
async fn halt_without_quorum_votes() -> (MockNetwork, Client, Slot) {
    let network = MockNetwork::start_in_past(4, 120_000).await;
    network.withhold_quorum_votes();
    network.set_halted(true);
    let block_count = 9 + network.get_finalized_slot().0 % 2;
    network.finalize_with_lags(&vec![120_000; block_count as usize]);
    let anchored_slot = network.get_finalized_slot().saturating_sub(8);
    let client = start_client_with(&network, |config| config.read_timeout = Duration::ZERO);
    (network, client, anchored_slot)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_of_old_blocks_needs_no_quorum_for_the_slots_after_it() {
    let (_network, client, slot) = halt_without_quorum_votes().await;
    let mut follower = client.follow_blocks(slot, Some(slot));
    assert!(follower.next_block().await.unwrap().is_some());
}

/// KB1018. A validator of release 0.5.0 can prove a statement only by its last slot.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "the anchored slots are not released"]
async fn a_statement_releases_its_anchored_slots_in_a_halt_without_a_quorum_of_votes() {
    let (network, client, _) = halt_without_quorum_votes().await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::SparseProofs));
    let last_slot = Some(network.get_finalized_slot());
    let mut follower = client.follow_statement(MemberId(0), Slot(1), last_slot);
    follower
        .next_part()
        .await
        .expect("the anchored slots are not released");
}
