//! Peers that join, move and leave while the network runs.

use super::harness::{Cluster, exchange_on_all_lanes, wait_until};
use crate::{Event, Topology};

#[test]
fn removed_peer_is_refused_until_it_is_added_and_then_dialed_at_its_new_address() {
    let cluster = Cluster::new();
    let [mut remote, mut local] = cluster.start_connected();
    let complete = Topology::from_genesis(&cluster.dealt.genesis, local.index);
    let mut reduced = complete.clone();
    reduced.peers.remove(0);
    local.handle.set_topology(reduced);
    local.wait_for_event(|event| matches!(event, Event::Disconnected { .. }));
    local.assert_no_event();

    // The remote validator cannot dial, and the last validator's listener never answers.
    let mut moved = complete.clone();
    moved.peers[0].identity.address = cluster.get_direct_address(3).to_string();
    let mut undialed = complete.clone();
    undialed.peers[0].is_dialed = false;
    for topology in [undialed, moved] {
        local.handle.set_topology(topology);
        local.assert_no_event();
    }
    local.handle.set_topology(complete);
    wait_until("the peer is connected", || {
        local.handle.get_connected_peer_count() == 1
    });
    exchange_on_all_lanes(&mut local, &mut remote, b"added");
}
