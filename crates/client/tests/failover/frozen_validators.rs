//! KB951. Whatever earlier disturbances have left in the client's state, it leaves a frozen validator
//! for a listed one that works.

use delmora_client::failover::{Failure, HOME};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::{Behavior, Network};

const ENDPOINT_LISTS: [&str; 7] = ["ab", "aab", "aab", "aaab", "abab", "aaaab", "aabbcc"];

/// Applies one random disturbance, and ends it.
fn run_disturbance(network: &mut Network, random: &mut StdRng) {
    let (one_way_ms, behaviors) = (network.one_way_ms.clone(), network.behaviors.clone());
    let endpoint = random.random_range(0..one_way_ms.len());
    let duration_ms = random.random_range(100..5000);
    let delay_ms = random.random_range(50..2500);
    match random.random_range(0..8) {
        0 => return network.stall_bank(duration_ms),
        // A starved machine delays each request and response.
        1 => network.one_way_ms.fill(delay_ms),
        2 => network.one_way_ms[endpoint] = delay_ms,
        3 => network.one_way_ms[network.failover.get_active_endpoint()] = delay_ms,
        4 => network.behaviors[endpoint] = Behavior::Frozen,
        5 => network.is_halted = true,
        6 => network.drop_open_requests(endpoint),
        _ => {
            network.one_way_ms[endpoint] = delay_ms;
            network.run_for(duration_ms);
            network.drop_open_probes(endpoint);
        }
    }
    network.run_for(duration_ms);
    (network.one_way_ms, network.behaviors, network.is_halted) = (one_way_ms, behaviors, false);
}

/// Returns a network in which all validators but one have frozen, among random disturbances that have ended.
fn start_disturbed_network(seed: u64) -> Network {
    let random = &mut StdRng::seed_from_u64(seed);
    let regions = *ENDPOINT_LISTS.choose(random).unwrap();
    let mut network = Network::start(regions, *[190, 900, 3100].choose(random).unwrap());
    for _ in 0..random.random_range(0..12) {
        run_disturbance(&mut network, random);
    }
    network.run_for(*[0, 0, 500, 5000].choose(random).unwrap() + random.random_range(0..250));
    let working = random.random_range(0..regions.len());
    network.behaviors.fill(Behavior::Frozen);
    network.behaviors[working] = Behavior::Honest;
    for _ in 0..random.random_range(0..3) {
        run_disturbance(&mut network, random);
    }
    network
}

/// Runs for `duration_ms`, and returns the longest time in it for which a transfer has waited.
fn measure_wait_ms(network: &mut Network, duration_ms: u64) -> u64 {
    let (start_ms, mut max_wait_ms) = (network.now_ms, 0);
    while network.now_ms < start_ms + duration_ms {
        network.run_for(10);
        if let Some(submitted_ms) = network.find_oldest_submission_ms() {
            max_wait_ms = max_wait_ms.max(network.now_ms - submitted_ms.max(start_ms));
        }
    }
    max_wait_ms
}

/// A probe of 5 s spares its validator for up to 6 s, and extends the next timeout to 20 s. Only a bank with
/// more than three standbys waits for that. The single seeds reach rare states.
#[test]
fn a_frozen_validator_is_left_after_any_disturbances() {
    for seed in (0..250).chain([601, 760, 1018, 1467]) {
        let mut network = start_disturbed_network(seed);
        let limit_ms = match network.behaviors.len() {
            ..=4 => 11_000,
            _ => 20_000,
        };
        let wait_ms = measure_wait_ms(&mut network, 30_000);
        assert!(wait_ms <= limit_ms, "seed {seed}: {wait_ms} ms");
    }
}

#[test]
fn a_bank_does_not_return_to_a_home_that_has_frozen_since_its_last_answer() {
    for freeze_delay_ms in (6000..30_000).step_by(700) {
        let mut network = Network::start("aab", 3100);
        network.one_way_ms[HOME] = 1300;
        network.run_for(7000);
        network.one_way_ms[HOME] = 1;
        network.run_for(freeze_delay_ms);
        if network.failover.get_active_endpoint() != HOME {
            network.behaviors[HOME] = Behavior::Frozen;
            network.submissions.clear();
            network.run_for(40_000);
            let request = (network.submissions.iter()).find(|request| request.1 == HOME);
            assert_eq!(request, None, "{freeze_delay_ms} ms");
        }
    }
}

#[test]
fn frozen_standbys_do_not_displace_one_that_has_failed_later() {
    let mut network = Network::start("aaaab", 190);
    network.behaviors[1..4].fill(Behavior::Frozen);
    network.run_for(25_000);
    network.behaviors[4] = Behavior::Failing(Failure::Unavailable);
    network.run_for(11_000);
    (network.behaviors[HOME], network.behaviors[4]) = (Behavior::Frozen, Behavior::Honest);
    let wait_ms = measure_wait_ms(&mut network, 30_000);
    assert!(wait_ms <= 1500, "{wait_ms} ms");
}

/// KB951. Slow probes have extended the pause of the standby, or the timeouts of the frozen ones before it.
#[test]
#[should_panic = "the move waits for earlier slow probes"]
fn a_frozen_validator_is_left_within_three_seconds_after_slow_probes() {
    let waits_ms =
        [46, 1153].map(|seed| measure_wait_ms(&mut start_disturbed_network(seed), 30_000));
    assert!(
        waits_ms.iter().all(|wait_ms| *wait_ms <= 3000),
        "the move waits for earlier slow probes: {waits_ms:?}"
    );
}
