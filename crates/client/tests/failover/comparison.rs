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
    let canaries = network
        .submissions
        .iter()
        .filter(|(_, endpoint, _)| *endpoint != HOME);
    let canary_count: usize = canaries.map(|(.., transfers)| transfers.len()).sum();
    assert!((2..=24).contains(&canary_count), "{canary_count}");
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

#[test]
fn two_validators_that_finalize_in_bursts_are_left_for_the_third() {
    for regions in ["aab", "aba"] {
        for (interval_ms, period) in [(7, 8), (7, 16), (190, 8), (190, 16), (700, 16)] {
            let mut network = Network::start(regions, interval_ms);
            network.behaviors[..2].fill(Behavior::Intermittent(period));
            network.run_for(8000);
            for _ in 0..8 {
                let active = network.failover.get_active_endpoint();
                assert_eq!(active, 2, "{regions} {interval_ms} {period}");
                network.run_for(1000);
            }
            network.drain_transfers();
            let max_ms = network.get_max_latency_ms();
            assert!(max_ms <= 3500, "{regions} {interval_ms} {period}: {max_ms}");
        }
    }
}

#[test]
fn a_slow_period_of_the_chain_does_not_delay_the_next_failover() {
    let mut network = Network::start("aab", 20);
    for agreement_ms in (270..4000).step_by(10) {
        network.agreement_ms = agreement_ms;
        network.run_for(100);
    }
    (network.agreement_ms, network.interval_ms) = (270, 0);
    network.run_for(20_000);
    let active = network.failover.get_active_endpoint();
    (network.behaviors[active], network.interval_ms) = (Behavior::OutboundCut, 20);
    network.latencies_ms.clear();
    network.run_for(10_000);
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 2500, "{max_ms}");
}

#[test]
fn a_home_validator_that_stalled_is_not_used_again_after_one_timely_canary() {
    let mut network = Network::start("aab", 20);
    for _ in 0..3 {
        network.behaviors[HOME] = Behavior::OutboundCut;
        network.run_for(1500);
        network.behaviors[HOME] = Behavior::Honest;
        network.run_for(3500);
    }
    network.run_for(5000);
    let active = network.failover.get_active_endpoint();
    assert_eq!((active, network.count_moves().0), (HOME, 1));
}

#[test]
fn a_standby_that_has_restarted_gets_the_first_copy() {
    let mut network = Network::start("aab", 7);
    network.behaviors[2] = Behavior::Failing(Failure::Unavailable);
    network.run_for(7500);
    network.behaviors[2] = Behavior::Honest;
    network.run_for(1500);
    let id = network.submit_transfer();
    network.behaviors[..2].fill(Behavior::Censoring(id));
    network.run_for(5000);
    let latency_ms = network.latencies_ms[&id];
    assert!(latency_ms <= 1900, "{latency_ms}");
}
