//! Delivery on healthy links.

use bytes::Bytes;
use delmora_types::ValidatorIndex;
use delmora_types::size_limits::MessageLimits;

use super::harness::*;
use crate::{Lane, MessageTooLarge, Outgoing, Scope};

#[test]
fn messages_of_every_size_arrive_in_order() {
    let cluster = Cluster::new();
    let [sender, mut receiver] = cluster.start_connected();
    let limits = MessageLimits::from_configuration(&cluster.dealt.genesis);
    for lane in Lane::ALL {
        let sizes = [
            4,
            16_384,
            131_068,
            131_069,
            limits.get_max_bytes(lane == Lane::Sync),
            100,
        ];
        let mut payloads: Vec<_> = (0..)
            .zip(sizes)
            .map(|(index, size)| build_payload(index, size))
            .collect();
        payloads.push(Bytes::new());
        sender.send_messages(receiver.index, lane, payloads.clone());
        payloads
            .iter()
            .for_each(|payload| receiver.expect_message(sender.index, lane, payload));
    }
}

#[test]
fn recipients_and_scopes_are_respected() {
    let cluster = Cluster::new();
    let [mut sender, mut near, mut far] = cluster.start_connected();
    let initial_counters = sender.handle.get_counters();
    let selection = vec![sender.index, far.index, ValidatorIndex(999)];
    let messages = [
        (selection, "some"),
        ((0..4).map(ValidatorIndex).collect(), "all"),
    ]
    .map(|(recipients, text)| Outgoing {
        recipients,
        lane: Lane::Batch,
        payload: text.into(),
    });
    sender.handle.send_messages(messages).unwrap();
    near.expect_message(sender.index, Lane::Batch, b"all");
    far.expect_message(sender.index, Lane::Batch, b"some");
    far.expect_message(sender.index, Lane::Batch, b"all");
    sender.assert_no_event();
    for (before, after) in initial_counters.iter().zip(sender.handle.get_counters()) {
        let expected = match (after.lane, after.scope) {
            (Lane::Batch, Scope::Region) => (1, 1, 0),
            // Both messages share a write, and validators 3 and 999 are disconnected.
            (Lane::Batch, Scope::CrossRegion) => (2, 1, 2),
            _ => (0, 0, 0),
        };
        let difference = (
            after.messages_sent - before.messages_sent,
            after.frames_sent - before.frames_sent,
            after.messages_dropped - before.messages_dropped,
        );
        assert_eq!(difference, expected, "{after:?}");
    }
}

#[test]
fn oversized_message_is_refused_and_the_others_are_sent() {
    let cluster = Cluster::new();
    let [sender, mut receiver] = cluster.start_connected();
    let (lane, limit_bytes) = (
        Lane::Sync,
        MessageLimits::from_configuration(&cluster.dealt.genesis).max_sync_bytes,
    );
    let messages = [vec![0; limit_bytes + 1], vec![1]].map(|payload| Outgoing {
        recipients: vec![receiver.index],
        lane,
        payload: payload.into(),
    });
    let expected = MessageTooLarge {
        lane,
        payload_bytes: limit_bytes + 1,
        limit_bytes,
    };
    assert_eq!(sender.handle.send_messages(messages), Err(expected));
    receiver.expect_message(sender.index, lane, &[1]);
}

#[test]
fn host_names_are_resolved() {
    let cluster = Cluster::new();
    let [mut left, mut right] = [0, 1].map(|index| {
        let mut config = cluster.build_config(index);
        let address = format!("localhost:{}", cluster.get_direct_address(1 - index).port());
        config
            .peer_addresses
            .insert((1 - index).to_string(), address);
        cluster
            .start_with_config(index, &config, &cluster.dealt)
            .unwrap()
    });
    exchange_on_all_lanes(&mut left, &mut right, b"resolved");
}
