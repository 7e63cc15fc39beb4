//! Send queue overflow and receive windows.

use super::harness::*;
use crate::lane::MESSAGE_OVERHEAD_BYTES;
use crate::{Event, Lane};

#[test]
fn overflow_delivers_a_prefix_and_then_one_reset() {
    const MESSAGE_COUNT: u32 = 400;
    const MESSAGE_BYTES: usize = 100_000;
    let cluster = Cluster::new();
    let [mut sender, mut receiver] = cluster.start_connected();
    let count_drops = |sender: &Validator| sender.sum_counter(|row| row.messages_dropped) as u32;
    let initial_drop_count = count_drops(&sender);
    cluster.proxy.cut(&[0], &[1]).unwrap();
    let payloads = (0..MESSAGE_COUNT).map(|sequence| build_payload(sequence, MESSAGE_BYTES));
    sender.send_messages(receiver.index, Lane::Batch, payloads);
    let accepted_count = MESSAGE_COUNT - (count_drops(&sender) - initial_drop_count);
    // The queue holds 65 of these messages, and the kernel a few more.
    assert!(
        (65..100).contains(&accepted_count),
        "accepted {accepted_count} messages"
    );
    sender.assert_no_event();

    cluster.proxy.heal_all().unwrap();
    for sequence in 0..accepted_count {
        receiver.expect_message(
            sender.index,
            Lane::Batch,
            &build_payload(sequence, MESSAGE_BYTES),
        );
    }
    assert!(
        matches!(sender.receive_event(TIMEOUT), Some(Event::Reset { peer }) if peer == receiver.index)
    );
    sender.send_messages(receiver.index, Lane::Batch, ["state".into()]);
    receiver.expect_message(sender.index, Lane::Batch, b"state");
    sender.assert_no_event();
}

#[test]
fn flood_stops_at_the_window_while_other_links_are_served() {
    const MESSAGE_COUNT: u32 = 40_000;
    let window_message_count = (1usize << 20).div_ceil(4 + MESSAGE_OVERHEAD_BYTES) as u32;
    let cluster = Cluster::new();
    let [mut receiver, flooder, honest] = cluster.start_connected();
    let payloads = (0..MESSAGE_COUNT).map(|sequence| build_payload(sequence, 4));
    flooder.send_messages(receiver.index, Lane::Batch, payloads);
    let unprocessed: Vec<_> = (0..window_message_count)
        .map(|_| receiver.receive_event(TIMEOUT).unwrap())
        .collect();
    receiver.assert_no_event();

    for (sender, lane) in [(&honest, Lane::Batch), (&flooder, Lane::Consensus)] {
        sender.send_messages(receiver.index, lane, ["served".into()]);
        receiver.expect_message(sender.index, lane, b"served");
    }
    drop(unprocessed);
    for sequence in window_message_count..MESSAGE_COUNT {
        receiver.expect_message(flooder.index, Lane::Batch, &build_payload(sequence, 4));
    }
}

#[test]
fn reconnecting_does_not_renew_the_window() {
    let cluster = Cluster::new();
    let [mut receiver, mut flooder] = cluster.start_connected();
    flooder.send_messages(receiver.index, Lane::Consensus, [build_payload(0, 1 << 20)]);
    let unprocessed = receiver.receive_event(TIMEOUT).unwrap();
    cluster.proxy.reset_connections(&[0], &[1]).unwrap();
    for validator in [&mut receiver, &mut flooder] {
        validator.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    }
    flooder.send_messages(receiver.index, Lane::Consensus, ["deferred".into()]);
    while let Some(event) = receiver.receive_event(SILENCE) {
        assert!(matches!(event, Event::Reset { .. }), "unexpected {event:?}");
    }
    drop(unprocessed);
    receiver.expect_message(flooder.index, Lane::Consensus, b"deferred");
}
