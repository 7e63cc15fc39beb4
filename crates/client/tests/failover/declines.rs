//! KB1012. A transfer that fewer than `f + 1` validators decline stays open while another one may finalize it.

use delmora_client::failover::{AbandonReason, Failure, HOME, TransferResponse};

use crate::network::{Behavior, Network};

/// Returns a network of `f + 1` listed validators, whose first declines every transfer.
fn start_declining_network(second_behavior: Behavior) -> Network {
    let mut network = Network::start("ab", 0);
    network.failover.set_max_faults(1);
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Declined, None);
    network.behaviors[1] = second_behavior;
    network
}

#[test]
fn one_decline_ends_no_transfer_that_another_validator_only_delays() {
    let delays = [TransferResponse::Overloaded, TransferResponse::Pending];
    let behaviors = delays.map(|answer| (Behavior::Answering(answer, None), false));
    for (behavior, is_halted) in behaviors.into_iter().chain([(Behavior::Honest, true)]) {
        let mut network = start_declining_network(behavior);
        network.is_halted = is_halted;
        network.submit_transfers(15_000);
        network.run_for(15_000);
        let sent_count: usize = network
            .submissions
            .iter()
            .map(|request| request.2.len())
            .sum();
        assert!(sent_count <= 300_000, "{behavior:?}: {sent_count}");
        (network.behaviors[1], network.is_halted) = (Behavior::Honest, false);
        network.drain_transfers();
        assert_eq!(network.latencies_ms.len(), 15_000, "{behavior:?}");
    }
}

#[test]
fn a_declined_transfer_ends_as_unknown_if_another_validator_holds_it_until_the_timeout() {
    let mut network = start_declining_network(Behavior::Answering(TransferResponse::Pending, None));
    let id = network.submit_transfer();
    network.run_for(61_000);
    assert_eq!(network.abandoned.get(&id), Some(&AbandonReason::Timeout));
}

#[test]
fn a_declined_transfer_does_not_wait_its_timeout_for_a_validator_that_is_down() {
    for behavior in [Behavior::Frozen, Behavior::Failing(Failure::Unavailable)] {
        let mut network = start_declining_network(behavior);
        let id = network.submit_transfer();
        network.run_for(13_000);
        assert_eq!(network.abandoned.get(&id), Some(&AbandonReason::Declined));
    }
}

/// Each transfer is declined, and so referred, in a request of its own.
#[test]
fn the_referrals_of_a_halt_end_soon_after_it() {
    let mut network = start_declining_network(Behavior::Honest);
    (
        network.is_halted,
        network.interval_ms,
        network.has_seal_schedules,
    ) = (true, 10, false);
    network.run_for(20_000);
    network.is_halted = false;
    let resumed_ms = network.now_ms;
    network.drain_transfers();
    let drain_ms = network.now_ms - resumed_ms;
    assert!(
        network.abandoned.is_empty() && drain_ms <= 4000,
        "{drain_ms} ms"
    );
}
