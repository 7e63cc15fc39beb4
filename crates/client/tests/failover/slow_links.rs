//! Links on which the first timeouts are too short.

use delmora_client::failover::Failure;

use crate::network::{Behavior, Network};

#[test]
fn transfers_are_finalized_at_round_trips_beyond_the_first_timeout() {
    for (regions, one_way_ms) in [("a", 1500), ("aab", 1500), ("aab", 4000)] {
        let mut network = Network::start(regions, 0);
        network.one_way_ms.fill(one_way_ms);
        // After a failure, only an answered probe resumes submissions.
        network
            .behaviors
            .fill(Behavior::Failing(Failure::Unavailable));
        network.interval_ms = 500;
        network.run_for(6000);
        network.behaviors.fill(Behavior::Honest);
        network.run_for(70_000);
        network.drain_transfers();
        assert!(network.abandoned.is_empty(), "{regions} at {one_way_ms} ms");
    }
}

#[test]
fn a_batch_on_a_slow_uplink_takes_at_most_twice_its_transmission_time() {
    for (regions, bytes_per_ms) in [("aaaa", 250), ("aab", 625), ("a", 250)] {
        let mut network = Network::start(regions, 0);
        network.uplink_bytes_per_ms = Some(bytes_per_ms);
        // The link carries them in 16 s.
        for _ in 0..80 * bytes_per_ms {
            network.submit_transfer();
        }
        network.drain_transfers();
        let max_ms = network.get_max_latency_ms();
        assert!(
            network.abandoned.is_empty() && max_ms <= 32_000,
            "{regions} at {bytes_per_ms} bytes/ms: {max_ms} ms, {:?}",
            network.count_moves()
        );
    }
}

#[test]
fn a_lasting_rise_of_the_round_trip_ends_up_as_no_sign_of_overload() {
    let measure_probe_count = |network: &mut Network| {
        let initial_count = network.failover.get_counters().probe_count;
        network.run_for(10_000);
        network.failover.get_counters().probe_count - initial_count
    };
    let mut network = Network::start("a", 190);
    network.one_way_ms.fill(200);
    let paused_count = measure_probe_count(&mut network);
    network.run_for(60_000);
    let later_count = measure_probe_count(&mut network);
    assert!(
        later_count > paused_count * 5 / 4,
        "{paused_count} {later_count}"
    );
}
