//! QUIC on paths that lose packets, and beside TCP.

use std::net::UdpSocket;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use delmora_link_proxy::get_source_ip;

use super::harness::*;
use super::packet_relay::PacketRelay;
use crate::{Event, Lane, Network, Topology, Transport};

fn start_relayed_pair(cluster: &Cluster) -> (PacketRelay, [Validator; 2]) {
    let relay = PacketRelay::new(cluster);
    let [mut left, mut right] = [0, 1].map(|index| relay.start_validator(cluster, index));
    exchange_on_all_lanes(&mut left, &mut right, b"connected");
    for validator in [&mut left, &mut right] {
        while validator.receive_event(SILENCE).is_some() {}
    }
    (relay, [left, right])
}

#[test]
fn lossy_path_gets_parity_and_delivers_in_order() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let (relay, [sender, mut receiver]) = start_relayed_pair(&cluster);
    send_with_loss(&relay, &sender, &mut receiver);
}

#[test]
fn shards_fit_a_path_with_a_small_mtu() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let relay = PacketRelay::new(&cluster);
    let direction = &relay.directions[0];
    // The first probe, of 1,321 bytes, fits only without a shard header.
    direction.max_datagram_bytes.store(1325, Ordering::Relaxed);
    let [mut sender, mut receiver] = [0, 1].map(|index| relay.start_validator(&cluster, index));
    exchange_on_all_lanes(&mut sender, &mut receiver, b"connected");
    while receiver.receive_event(SILENCE).is_some() {}
    send_with_loss(&relay, &sender, &mut receiver);
    assert_eq!(direction.oversized_shard_count.load(Ordering::Relaxed), 0);
}

fn send_with_loss(relay: &PacketRelay, sender: &Validator, receiver: &mut Validator) {
    relay.set_loss_periods([29, 29]);
    let mut sequence = 0;
    wait_until("1,000 shards are sent", || {
        sequence += 1;
        let payload = build_payload(sequence, 100_000);
        sender.send_messages(receiver.index, Lane::Batch, [payload.clone()]);
        receiver.expect_message(sender.index, Lane::Batch, &payload);
        relay.directions[0].shard_count.load(Ordering::Relaxed) >= 1000
    });
}

#[test]
fn short_partition_loses_nothing() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let (relay, [mut sender, mut receiver]) = start_relayed_pair(&cluster);
    relay.set_loss_periods([1, 1]);
    sender.send_messages(receiver.index, Lane::Consensus, ["held".into()]);
    thread::sleep(Duration::from_secs(2));
    relay.set_loss_periods([0, 0]);
    receiver.expect_message(sender.index, Lane::Consensus, b"held");
    sender.assert_no_event();
}

/// The receiver can time out first. It then closes each lane with a separate datagram.
#[test]
fn one_way_cut_times_out_and_reconnects_after_the_heal() {
    send_during_cut([1, 0], |payload| {
        wait_until("all lanes release the payload", || payload.is_unique())
    });
}

#[test]
fn own_timeout_releases_the_queues_of_all_lanes_at_once() {
    send_during_cut([1, 1], |payload| assert!(payload.is_unique()));
}

/// Calls `check_payload` after `Disconnected` and before the heal.
fn send_during_cut(loss_periods: [usize; 2], check_payload: impl Fn(&Bytes)) {
    let cluster = Cluster::with_transport(Transport::Quic);
    let (relay, [mut sender, mut receiver]) = start_relayed_pair(&cluster);
    relay.set_loss_periods(loss_periods);
    let payload = build_payload(0, 2_000_000);
    for lane in Lane::ALL {
        sender.send_messages(receiver.index, lane, vec![payload.clone(); 3]);
    }
    sender.wait_for_event(|event| matches!(event, Event::Disconnected { .. }));
    check_payload(&payload);
    relay.set_loss_periods([0, 0]);
    exchange_on_all_lanes(&mut sender, &mut receiver, b"resumed");
}

#[test]
fn peer_that_vanishes_and_restarts_replaces_all_lanes() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let (relay, [mut live_peer, mut restarted]) = start_relayed_pair(&cluster);
    for (index, state) in [(1, "high index restarted"), (0, "low index restarted")] {
        relay.set_loss_periods([1, 1]);
        drop(restarted);
        while live_peer.receive_event(SILENCE).is_some() {}
        relay.set_loss_periods([0, 0]);
        restarted = relay.start_validator(&cluster, index);
        exchange_on_all_lanes(&mut live_peer, &mut restarted, state.as_bytes());
        std::mem::swap(&mut live_peer, &mut restarted);
    }
}

#[test]
fn validators_with_different_transports_connect() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let mut config = cluster.build_config(1);
    config.transport = Transport::Tcp;
    let mut tcp_validator = cluster
        .start_with_config(1, &config, &cluster.dealt)
        .unwrap();
    exchange_on_all_lanes(
        &mut cluster.start_validator(0),
        &mut tcp_validator,
        b"mixed",
    );
}

#[test]
fn dials_come_from_source_ip() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let socket = UdpSocket::bind(cluster.get_direct_address(2)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let source_ips = [0, 1].map(get_source_ip);
    let [mut left, mut right] = [0, 1].map(|index| {
        let mut config = cluster.build_config(index);
        config.source_ip = Some(source_ips[index]);
        cluster
            .start_with_config(index, &config, &cluster.dealt)
            .unwrap()
    });
    assert!(source_ips.contains(&socket.recv_from(&mut [0; 1500]).unwrap().1.ip()));
    exchange_on_all_lanes(&mut left, &mut right, b"connected");
}

#[test]
fn malformed_datagrams_disturb_no_link() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let [sender, mut receiver] = cluster.start_connected();
    let socket = UdpSocket::bind("127.0.0.2:0").unwrap();
    for first_byte in [0x00, 0x40, 0xc0] {
        for byte_count in [0, 1, 9, 1200, 60_000] {
            socket
                .send_to(&vec![first_byte; byte_count], cluster.get_direct_address(1))
                .unwrap();
        }
    }
    sender.send_messages(receiver.index, Lane::Consensus, ["served".into()]);
    receiver.expect_message(sender.index, Lane::Consensus, b"served");
}

#[test]
fn two_processes_with_one_key_are_reported() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let [observer, first] = [0, 1].map(|index| cluster.start_validator(index));
    let mut config = cluster.build_config(1);
    config.listen.set_ip(get_source_ip(1));
    let key = cluster.dealt.validator_keys[1].get_secret_key();
    let topology = Topology::from_genesis(&cluster.dealt.genesis, first.index);
    let second = Network::start(&config, topology, key, drop).unwrap();
    let handles = [first.handle.clone(), second.get_handle()];
    wait_until("all three processes know of the duplicate key", || {
        observer.handle.get_peer_counters()[1].has_duplicate_key
            && (handles.iter())
                .all(|handle| handle.get_peer_counters()[0].reports_own_duplicate_key)
    });
}

#[test]
fn occupied_udp_port_is_named() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let _first = cluster.start_validator(0);
    let result = cluster.start_with_config(0, &cluster.build_config(0), &cluster.dealt);
    let error = result.err().unwrap().to_string();
    assert!(
        error.contains("network.listen") && error.contains("(UDP)"),
        "{error}"
    );
}

#[test]
fn full_flow_control_window_resumes_without_a_reconnection() {
    let cluster = Cluster::with_transport(Transport::Quic);
    let [mut sender, mut receiver] = cluster.start_connected();
    sender.send_messages(receiver.index, Lane::Sync, [build_payload(0, 1 << 20)]);
    let unprocessed = receiver.receive_event(TIMEOUT).unwrap();
    // Separate small writes fragment the receiver's buffer, and the large ones fill it.
    let get_size = |sequence| if sequence < 3000 { 200 } else { 3_000_000 };
    let payloads: Vec<_> = (0..3002)
        .map(|sequence| build_payload(sequence, get_size(sequence)))
        .collect();
    for payload in &payloads {
        sender.send_messages(receiver.index, Lane::Sync, [payload.clone()]);
        thread::sleep(Duration::from_micros(100));
    }
    receiver.assert_no_event();
    drop(unprocessed);
    for payload in &payloads {
        receiver.expect_message(sender.index, Lane::Sync, payload);
    }
    sender.assert_no_event();
}
