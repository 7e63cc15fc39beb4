//! Validators that answer and resolve transfers, but are behind the chain.

use delmora_client::failover::HOME;

use crate::INTERVALS_MS;
use crate::network::{Behavior, HEALTHY_LATENCY_MS, Network};

#[test]
fn a_validator_that_needs_two_intervals_for_each_slot_is_left_with_its_open_transfers() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        for lag_ms in (0..4000).step_by(10) {
            network.behaviors[HOME] = Behavior::Lagging(lag_ms);
            network.run_for(20);
        }
        network.drain_transfers();
        let max_ms = network.get_max_latency_ms();
        assert!(max_ms <= 1400, "{interval_ms}: {max_ms}");
        assert_eq!(network.count_moves().0, 1, "{interval_ms}");
    }
}

#[test]
fn a_validator_that_is_one_slot_behind_in_a_slow_chain_is_kept() {
    let mut network = Network::start("aab", 7);
    for step in 0..=50 {
        network.behaviors[HOME] = Behavior::Lagging(4 * step);
        network.agreement_ms = 270 + 6 * step;
        network.run_for(100);
    }
    let initial_count = network.failover.get_counters().probe_count;
    network.run_for(60_000);
    assert_eq!(network.count_moves().0, 0);
    // One a slot at the active validator, and up to one a second at each standby.
    let probe_count = network.failover.get_counters().probe_count - initial_count;
    assert!(probe_count <= 60 * (4 + 2), "{probe_count}");
}

#[test]
fn a_standby_that_only_claims_a_later_slot_moves_nothing() {
    let mut network = Network::start("aab", 7);
    network.behaviors[1..].fill(Behavior::Inflating);
    for agreement_ms in 270..600 {
        network.agreement_ms = agreement_ms;
        network.run_for(50);
    }
    assert_eq!(network.count_moves().0, 0);
}

#[test]
fn a_bank_without_recent_receipts_returns_only_once_its_home_has_caught_up() {
    let mut network = Network::start("aab", 0);
    network.behaviors[HOME] = Behavior::Frozen;
    network.submit_transfer();
    network.run_for(20_000);
    network.behaviors[HOME] = Behavior::Lagging(5000);
    network.run_for(20_000);
    network.latencies_ms.clear();
    network.submit_transfer();
    network.drain_transfers();
    assert!(network.get_max_latency_ms() <= HEALTHY_LATENCY_MS);
    network.behaviors[HOME] = Behavior::Honest;
    network.run_for(2500);
    assert_eq!(network.failover.get_active_endpoint(), HOME);
}
