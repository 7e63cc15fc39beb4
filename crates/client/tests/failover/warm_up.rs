//! The padding that keeps TCP's slow start out of a failover.

use delmora_client::failover::Failure;
use delmora_types::api::MAX_PADDING_BYTES;

use crate::network::{Behavior, Network};

#[test]
fn a_distant_standby_gets_a_second_of_the_load_once_for_each_rate_and_connection() {
    let mut network = Network::start("aab", 2);
    network.run_for(30_000);
    assert!(
        matches!(network.paddings[..], [(2, 75_000..=125_000)]),
        "{:?}",
        network.paddings
    );
    network.paddings.clear();
    network.transfer_bytes = 10_000;
    network.run_for(30_000);
    assert_eq!(network.paddings.last(), Some(&(2, MAX_PADDING_BYTES)));
    assert!(network.paddings.len() <= 2, "{:?}", network.paddings);
    network.paddings.clear();
    network.behaviors[2] = Behavior::Failing(Failure::Unavailable);
    network.run_for(11_000);
    network.behaviors[2] = Behavior::Honest;
    network.run_for(30_000);
    assert_eq!(network.paddings, [(2, MAX_PADDING_BYTES)]);
}

#[test]
fn neither_a_small_bank_nor_a_file_on_a_slow_uplink_sends_padding() {
    let mut network = Network::start("aab", 20);
    network.run_for(10_000);
    network.uplink_bytes_per_ms = Some(625);
    (0..20_000).for_each(|_| _ = network.submit_transfer());
    network.drain_transfers();
    assert_eq!(network.paddings, []);
}
