//! Reads through validators that lag, or that serve valid proofs of the wrong thing.

use std::time::Duration;

use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, reconcile_range};
use delmora_banking::verify::{SavedSlot, confirm_saved_slots};
use delmora_client::mock::Behavior;
use delmora_client::{Error, Lookup};
use delmora_types::Transfer;

use super::settlement::{HEADER, finalize_rows};
use super::*;

/// KB43.
#[tokio::test]
async fn a_paid_row_is_not_missing_if_the_clock_is_behind_and_validators_lag() {
    let (mock, mut network) = start_network().await;
    mock.set_lead_ms(600_000);
    let old_slot = mock.get_finalized_slot() + 10;
    mock.wait_for_block(old_slot).await;
    let row = "A,0,1,5,EUR,";
    finalize_rows(&mock, &[row]).await;
    let file = parse_text(&mock.keys.genesis, &format!("{HEADER}{row}"));
    let count_missing = async |network: &Network| {
        let mut output = Vec::new();
        let comparison =
            Comparison::new(&mock.keys.genesis, &file, MemberId(0), false, &mut output);
        let result = reconcile_range(network, Range::default(), comparison.ok()).await;
        result.map(|result| result.comparison.unwrap().missing)
    };
    (0..3).for_each(|index| mock.set_behavior(index, Behavior::CutOff(old_slot)));
    assert_eq!(count_missing(&network).await.unwrap(), 0);
    mock.set_behavior(3, Behavior::Delayed(Duration::from_millis(100)));
    let client = network.start_client().unwrap();
    assert!(client.get_finalized_slot().await.unwrap() > old_slot);

    mock.set_behavior(3, Behavior::CutOff(old_slot));
    network.set_timeout(Duration::from_secs(1));
    let error = count_missing(&network).await.unwrap_err();
    assert!(
        matches!(error.downcast_ref(), Some(Error::Unavailable { .. })),
        "{error:#}"
    );
}

/// Returns a halted chain whose last block has a row and `f + 1` execution votes, and is stamped `lag_ms` ago.
async fn halt_after_payment(lag_ms: u64) -> (MockNetwork, Network, Transfer) {
    let mock = MockNetwork::start_in_past(4, lag_ms).await;
    mock.withhold_quorum_votes();
    let block = finalize_rows(&mock, &["A,0,1,5,EUR,"]).await;
    mock.set_halted(true);
    let mut network = connect_network(&mock);
    network.set_timeout(Duration::from_secs(2));
    let transfer = block.iter_outcomes().next().unwrap().0.to_transfer();
    (mock, network, transfer)
}

async fn is_confirmed(network: &Network, transfer: &Transfer) -> bool {
    let lookup = network
        .start_client()
        .unwrap()
        .look_up_transfer(transfer)
        .await;
    matches!(lookup, Ok(Lookup::Finalized { .. }))
}

/// KB13. Retired keys that withhold all later blocks give the same responses, with any outcome.
#[tokio::test]
async fn an_old_receipt_needs_the_proof_of_a_quorum() {
    let (mock, mut network, transfer) = halt_after_payment(120_000).await;
    assert!(!is_confirmed(&network, &transfer).await);
    let submission = network
        .start_client()
        .unwrap()
        .submit_transfer(transfer.clone())
        .await;
    assert!(submission.is_err(), "{submission:?}");
    mock.set_halted(false);
    mock.wait_for_block(mock.get_finalized_slot() + 8).await;
    network.set_timeout(Duration::from_secs(60));
    assert!(is_confirmed(&network, &transfer).await);
}

/// KB13. A fresh receipt does not wait for the quorum, and the set may have ended in that minute.
#[tokio::test]
#[should_panic = "f + 1 keys prove an outcome"]
async fn a_recent_receipt_needs_the_proof_of_a_quorum() {
    let (_mock, mut network, transfer) = halt_after_payment(0).await;
    network.set_timeout(Duration::from_secs(60));
    assert!(
        !is_confirmed(&network, &transfer).await,
        "f + 1 keys prove an outcome"
    );
}

/// KB232. The mock signs the altered outcomes, so they have a valid proof, like a slot that an override gave up.
#[tokio::test]
async fn one_validator_neither_confirms_a_void_slot_nor_voids_a_valid_one() {
    let (mock, network) = start_network().await;
    let block = finalize_rows(&mock, &["A,0,1,5,EUR,"]).await;
    let slot = block.link.slot;
    mock.set_behavior(0, Behavior::FalseOutcomes);
    let void_proof = connect_network(&mock)
        .start_client()
        .unwrap()
        .fetch_slot_proof(slot)
        .await;
    let [void, valid] = [void_proof.unwrap(), mock.keys.prove_slot(&block)]
        .map(|proof| SavedSlot::from_proof(&proof).unwrap());
    assert_ne!(void, valid);
    confirm_saved_slots(&network, &[valid]).await.unwrap();
    let error = confirm_saved_slots(&network, &[void]).await.unwrap_err();
    assert!(error.to_string().contains("is VOID"), "{error:#}");
}

/// KB43. A chain that has halted at that slot gives the same responses to a clock that is right.
#[tokio::test]
#[should_panic = "an old slot is taken as current"]
async fn a_paid_row_is_not_missing_if_the_clock_is_behind_and_a_validator_denies_its_lag() {
    let (mock, network) = start_network().await;
    mock.set_lead_ms(600_000);
    let old_slot = mock.get_finalized_slot() + 10;
    mock.wait_for_block(old_slot.next()).await;
    mock.set_behavior(0, Behavior::DeniedLag(old_slot));
    (1..4).for_each(|index| mock.set_behavior(index, Behavior::CutOff(old_slot)));
    let result = network
        .start_client()
        .unwrap()
        .wait_for_current_slot()
        .await;
    assert!(result != Ok(old_slot), "an old slot is taken as current");
}
