//! Reconnection after restarts, resets and cuts.

use std::thread;
use std::time::Duration;

use super::harness::*;
use crate::{Event, Lane};

#[test]
fn messages_for_a_stopped_peer_are_dropped() {
    let cluster = Cluster::new();
    let [mut live_peer, stopped] = cluster.start_connected();
    let peer_index = stopped.index;
    drop(stopped);
    live_peer.wait_for_event(
        |event| matches!(event, Event::Disconnected { peer } if *peer == peer_index),
    );
    assert_eq!(live_peer.handle.get_connected_peer_count(), 0);
    live_peer.send_messages(peer_index, Lane::Consensus, ["stale".into()]);

    let mut restarted = cluster.start_validator(1);
    for validator in [&mut live_peer, &mut restarted] {
        validator.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    }
    live_peer.send_messages(peer_index, Lane::Consensus, ["fresh".into()]);
    restarted.expect_message(live_peer.index, Lane::Consensus, b"fresh");
    assert_eq!(live_peer.handle.get_connected_peer_count(), 1);
}

#[test]
fn peer_that_vanishes_and_restarts_replaces_all_lanes() {
    let cluster = Cluster::new();
    let [mut low, mut high] = [0, 1].map(|index| cluster.start_validator(index));
    exchange_on_all_lanes(&mut low, &mut high, b"initial");
    // The proxy acknowledges what it discards, so `live_peer` never detects the loss itself.
    cluster.proxy.blackhole_connections(&[0], &[1]).unwrap();
    drop(high);
    high = cluster.start_validator(1);
    exchange_on_all_lanes(&mut low, &mut high, b"high index restarted");
    cluster.proxy.blackhole_connections(&[0], &[1]).unwrap();
    drop(low);
    low = cluster.start_validator(0);
    exchange_on_all_lanes(&mut low, &mut high, b"low index restarted");
}

#[test]
fn simultaneous_dials_converge_on_one_connection_per_lane() {
    let cluster = Cluster::new();
    let nodes = [0, 1, 2, 3];
    cluster
        .proxy
        .set_delay(&nodes, &nodes, Duration::from_millis(10))
        .unwrap();
    cluster
        .proxy
        .set_jitter(&nodes, &nodes, Duration::from_millis(20))
        .unwrap();
    let mut validators = nodes.map(|index| cluster.start_validator(index));
    for state in ["first", "second", "third", "fourth", "fifth"] {
        cluster.proxy.reset_connections(&nodes, &nodes).unwrap();
        for pair in [[0, 1], [2, 3], [0, 2], [1, 3], [0, 3], [1, 2]] {
            let [left, right] = validators.get_disjoint_mut(pair).unwrap();
            exchange_on_all_lanes(left, right, state.as_bytes());
        }
        wait_until("18 connections remain", || {
            cluster.proxy.get_statistics().unwrap().connection_count == 18
        });
    }
}

#[test]
fn short_partition_loses_nothing() {
    let cluster = Cluster::new();
    let [mut sender, mut receiver] = cluster.start_connected();
    cluster.proxy.partition(&[0], &[1]).unwrap();
    sender.send_messages(receiver.index, Lane::Consensus, ["held".into()]);
    thread::sleep(Duration::from_secs(2));
    cluster.proxy.heal_all().unwrap();
    receiver.expect_message(sender.index, Lane::Consensus, b"held");
    sender.assert_no_event();
}

#[test]
fn peer_that_never_reads_is_disconnected_and_its_queue_released() {
    let cluster = Cluster::new();
    let [mut sender, mut frozen] = cluster.start_connected();
    cluster.proxy.partition(&[0], &[1]).unwrap();
    let payload = build_payload(0, 2_000_000);
    for lane in Lane::ALL {
        sender.send_messages(frozen.index, lane, vec![payload.clone(); 3]);
    }
    assert!(matches!(
        sender.receive_event(TIMEOUT),
        Some(Event::Disconnected { .. })
    ));
    assert!(payload.is_unique());
    cluster.proxy.heal_all().unwrap();
    exchange_on_all_lanes(&mut sender, &mut frozen, b"resumed");
}

#[test]
fn timed_out_lane_retains_nothing_while_the_consensus_lane_stays_up() {
    let cluster = Cluster::new();
    let [mut sender, mut frozen] = cluster.start_connected();
    cluster.proxy.partition(&[0], &[1]).unwrap();
    let payload = build_payload(0, 2_000_000);
    sender.send_messages(frozen.index, Lane::Batch, vec![payload.clone(); 3]);
    wait_until("the queue is released", || payload.is_unique());
    sender.send_messages(frozen.index, Lane::Batch, [payload.clone()]);
    assert!(payload.is_unique());
    sender.assert_no_event();
    cluster.proxy.heal_all().unwrap();
    assert!(matches!(
        sender.receive_event(TIMEOUT),
        Some(Event::Reset { .. })
    ));
    exchange_on_all_lanes(&mut sender, &mut frozen, b"resumed");
}

#[test]
fn banned_peer_is_disconnected_until_its_ban_ends() {
    let cluster = Cluster::new();
    let [mut local, mut banned] = cluster.start_connected();
    local.handle.ban_peer(banned.index, Duration::from_secs(1));
    wait_until("the ban ends", || {
        !local.handle.get_peer_counters()[1].is_banned
    });
    exchange_on_all_lanes(&mut local, &mut banned, b"after the ban");

    local.handle.ban_peer(banned.index, 10 * TIMEOUT);
    wait_until("the peer is disconnected", || {
        local.handle.get_connected_peer_count() == 0
    });
    while local.receive_event(SILENCE).is_some() {}
    banned.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    banned.send_messages(local.index, Lane::Consensus, ["during the ban".into()]);
    local.assert_no_event();
    let counters = local.handle.get_peer_counters()[1];
    assert_eq!((counters.is_banned, counters.ban_count), (true, 2));
}

#[test]
fn two_processes_with_one_key_are_reported_to_the_peer_and_to_both() {
    let cluster = Cluster::new();
    let [observer, first, second] = [0, 1, 1].map(|index| cluster.start_validator(index));
    wait_until("all three processes know of the duplicate key", || {
        let is_informed =
            |process: &Validator| process.handle.get_peer_counters()[0].reports_own_duplicate_key;
        observer.handle.get_peer_counters()[1].has_duplicate_key
            && is_informed(&first)
            && is_informed(&second)
    });
    assert!(!first.handle.get_peer_counters()[0].has_duplicate_key);
}
