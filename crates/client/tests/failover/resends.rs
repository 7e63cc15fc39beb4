//! A large bank's resends among validators that are slow or pause, but do not fail.

use delmora_client::failover::HOME;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::{Behavior, Network};
use crate::silence::start_large_bank;

/// Drains `network`, and returns the resubmitted share of its transfers.
fn measure_resubmitted_percent(mut network: Network) -> f64 {
    network.behaviors.fill(Behavior::Honest);
    network.drain_transfers();
    assert!(network.abandoned.is_empty());
    100.0 * network.count_moves().1 as f64 / network.latencies_ms.len() as f64
}

#[test]
fn a_lagging_validator_gets_no_new_transfers_and_keeps_the_open_ones() {
    let mut network = start_large_bank(10);
    for lag_ms in (0..4000).step_by(10) {
        network.behaviors[HOME] = Behavior::Lagging(lag_ms);
        network.run_for(20);
    }
    assert_eq!(network.count_moves(), (1, 0));
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 2500, "{max_ms}");
}

#[test]
fn validators_that_are_all_late_by_changing_amounts_cause_few_resends() {
    for seed in 0..3 {
        let (mut network, mut random) = (start_large_bank(10), StdRng::seed_from_u64(seed));
        let (mut lags_ms, mut targets_ms) = ([0_u64; 3], [0; 3]);
        for step in 0..1500 {
            if step % 150 == 0 {
                targets_ms.fill_with(|| random.random_range(800..3500));
            }
            for (index, lag_ms) in lags_ms.iter_mut().enumerate() {
                *lag_ms = targets_ms[index].clamp(lag_ms.saturating_sub(15), *lag_ms + 15);
                network.behaviors[index] = Behavior::Lagging(*lag_ms);
            }
            network.run_for(20);
        }
        let percent = measure_resubmitted_percent(network);
        assert!(percent <= 3.0, "seed {seed}: {percent}");
    }
}

#[test]
fn repeated_pauses_of_the_active_validator_cause_few_resends() {
    for (pause_ms, max_percent) in [(450, 0.5), (900, 10.0)] {
        let mut network = start_large_bank(10);
        for _ in 0..10 {
            let active = network.failover.get_active_endpoint();
            network.behaviors[active] = Behavior::Frozen;
            network.run_for(300);
            network.unheard = vec![active];
            network.run_for(pause_ms - 300);
            (network.behaviors[active], network.unheard) = (Behavior::Honest, Vec::new());
            network.run_for(3510);
        }
        let percent = measure_resubmitted_percent(network);
        assert!(percent <= max_percent, "{pause_ms}: {percent}");
    }
}

#[test]
fn a_late_chain_gets_a_megabyte_of_resends_a_second_until_their_validator_has_failed() {
    let mut network = start_large_bank(10);
    for agreement_ms in (270..2500).step_by(5) {
        network.agreement_ms = agreement_ms;
        network.run_for(10);
    }
    let active = network.failover.get_active_endpoint();
    let initial_count = network.count_moves().1;
    (network.behaviors[active], network.unheard) = (Behavior::Frozen, vec![active]);
    network.run_for(1900);
    let byte_count = (network.count_moves().1 - initial_count) * network.transfer_bytes as u64;
    assert!((1..=2_000_000).contains(&byte_count), "{byte_count}");
    network.drain_transfers();
    let max_ms = network.get_max_latency_ms();
    assert!(network.abandoned.is_empty() && max_ms <= 8000, "{max_ms}");
}
