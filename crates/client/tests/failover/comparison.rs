//! Leaving a validator that works, but is slower than another.

use delmora_client::failover::{Failure, HOME};

use crate::INTERVALS_MS;
use crate::network::{Behavior, HEALTHY_LATENCY_MS, Network};

/// Returns the longest latency of the transfers of the next 10 s.
fn measure_max_latency_ms(network: &mut Network) -> u64 {
    network.run_for(2000);
    network.latencies_ms.clear();
    network.run_for(10_000);
    network.get_max_latency_ms()
}

#[test]
fn a_validator_with_a_slow_disk_is_left_until_it_recovers() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        // A ramp, so that no gap between results resembles a stall.
        for lag_ms in (0..=700).step_by(10) {
            network.behaviors[HOME] = Behavior::Lagging(lag_ms);
            network.run_for(100);
        }
        network.run_for(3000 + 4 * interval_ms);
        assert_ne!(
            network.failover.get_active_endpoint(),
            HOME,
            "{interval_ms}"
        );
        network.run_for(60_000);
        assert_eq!(network.count_moves().0, 1, "{interval_ms}");
        network.behaviors[HOME] = Behavior::Honest;
        network.run_for(20_000);
        assert_eq!(
            network.failover.get_active_endpoint(),
            HOME,
            "{interval_ms}"
        );
        assert!(measure_max_latency_ms(&mut network) <= HEALTHY_LATENCY_MS);
    }
}

#[test]
fn a_slow_validator_is_kept_if_the_others_are_as_slow() {
    let mut network = Network::start("aab", 7);
    for lag_ms in (0..=700).step_by(10) {
        network.behaviors.fill(Behavior::Lagging(lag_ms));
        network.run_for(100);
    }
    network.run_for(60_000);
    let (failover_count, resubmitted_count) = network.count_moves();
    assert!(
        failover_count == 0 && resubmitted_count <= 2,
        "{resubmitted_count}"
    );
    let trials = network
        .submissions
        .iter()
        .filter(|(_, endpoint, _)| *endpoint != HOME);
    let trial_count: usize = trials.map(|(.., transfers)| transfers.len()).sum();
    assert!((2..=24).contains(&trial_count), "{trial_count}");
}

#[test]
fn a_skipped_transfer_passes_two_censoring_validators() {
    let mut network = Network::start("aba", 7);
    let id = network.submit_transfer();
    network.behaviors[..2].fill(Behavior::Censoring(id));
    network.run_for(5000);
    assert!(
        network.latencies_ms[&id] <= 3500,
        "{}",
        network.latencies_ms[&id]
    );
    // Its request, of at most a slot's 36 transfers, is copied twice.
    assert!(
        network.count_moves().1 <= 2 * 36,
        "{:?}",
        network.count_moves()
    );
}

#[test]
fn the_latency_is_normal_after_rolling_restarts() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        for endpoint in [0, 1, 2, 1, 0, 2] {
            network.behaviors[endpoint] = Behavior::Failing(Failure::Unavailable);
            network.run_for(4000);
            network.behaviors[endpoint] = Behavior::Honest;
            network.run_for(1000);
        }
        network.run_for(5000);
        assert_eq!(
            network.failover.get_active_endpoint(),
            HOME,
            "{interval_ms}"
        );
        assert!(measure_max_latency_ms(&mut network) <= HEALTHY_LATENCY_MS);
    }
}

#[test]
fn a_skipped_transfer_is_not_delayed_by_a_halt_that_has_cleared() {
    let mut network = Network::start("aab", 20);
    (network.is_halted, network.batch_capacity) = (true, 50);
    network.run_for(15_000);
    network.is_halted = false;
    network.run_for(10_000);
    let id = network.submit_transfer();
    network.behaviors[HOME] = Behavior::Censoring(id);
    network.run_for(7000);
    assert!(
        network.latencies_ms[&id] <= 1900,
        "{}",
        network.latencies_ms[&id]
    );
}
