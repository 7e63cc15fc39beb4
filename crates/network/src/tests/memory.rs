//! The memory that all peers together can occupy.

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc;

use delmora_types::ValidatorIndex;

use super::harness::{GREETING, *};
use super::timeouts::connect_silent_peer;
use crate::framing::encode_prefix;
use crate::permit::{MIN_WINDOW_BYTES, SMALL_MESSAGE_BYTES};
use crate::{Event, Lane};

const FAULTY_PEER_COUNT: usize = 33;
/// The budget of the sync lane under the default `max_block_bytes`.
const LANE_MEMORY_BYTES: usize = 24_000_000;
/// This many long messages use it up.
const OCCUPYING_PEER_COUNT: usize = 8;
const LONG_MESSAGE_BYTES: usize = LANE_MEMORY_BYTES / OCCUPYING_PEER_COUNT - 120;

/// A sync lane to validator 0, on which no receive timeout applies.
struct FaultyPeer(rustls::Connection, TcpStream);

impl FaultyPeer {
    /// Sends a long message without its last byte.
    fn start_message(cluster: &Cluster, index: usize) -> Self {
        let (session, socket) = connect_silent_peer(cluster, index, Lane::Sync, GREETING);
        let mut peer = Self(session, socket);
        peer.write_bytes(&(LONG_MESSAGE_BYTES as u32).to_be_bytes());
        peer.write_bytes(&build_payload(index as u32, LONG_MESSAGE_BYTES - 1));
        peer
    }

    fn write_bytes(&mut self, bytes: &[u8]) {
        self.0.set_buffer_limit(None);
        self.0.writer().write_all(bytes).unwrap();
        while self.0.wants_write() {
            self.0.write_tls(&mut self.1).unwrap();
        }
    }
}

/// Starts a receiver, an honest peer, and faulty peers from index 2 on that occupy the sync budget.
fn start_with_faulty_peers(
    cluster: &Cluster,
    peer_count: usize,
) -> ([Validator; 2], Vec<FaultyPeer>) {
    let validators = cluster.start_connected();
    let peers = (2..2 + peer_count).map(|index| FaultyPeer::start_message(cluster, index));
    let peers = Vec::from_iter(peers);
    wait_until("the incomplete messages are read", || {
        validators[0].sum_counter(|row| row.bytes_received) as usize
            > peer_count * LONG_MESSAGE_BYTES
    });
    (validators, peers)
}

/// Returns the size of this process's open files in the spill directory.
fn measure_spilled_bytes(cluster: &Cluster) -> usize {
    let directory = cluster.spill_directory.path().canonicalize().unwrap();
    let sizes = std::fs::read_dir("/proc/self/fd")
        .unwrap()
        .filter_map(|entry| {
            let path = entry.ok()?.path();
            let is_spilled = path.read_link().ok()?.starts_with(&directory);
            is_spilled.then_some(path.metadata().ok()?.len() as usize)
        });
    sizes.sum()
}

#[test]
fn incomplete_messages_of_faulty_peers_fit_the_memory_allowance() {
    let cluster = Cluster::with_validator_count(2 + FAULTY_PEER_COUNT);
    let ([mut receiver, _honest], mut peers) = start_with_faulty_peers(&cluster, FAULTY_PEER_COUNT);
    let memory = receiver.handle.0.receive_memory[Lane::Sync as usize].clone();
    let assert_bounded = || {
        let byte_count = memory.get_used_bytes();
        let limit_bytes =
            LANE_MEMORY_BYTES + FAULTY_PEER_COUNT * (MIN_WINDOW_BYTES + SMALL_MESSAGE_BYTES);
        assert!(
            byte_count <= limit_bytes,
            "messages retain {byte_count} bytes"
        );
    };
    assert_bounded();
    wait_until("the messages beyond the budget are in files", || {
        measure_spilled_bytes(&cluster)
            == (FAULTY_PEER_COUNT - OCCUPYING_PEER_COUNT) * (LONG_MESSAGE_BYTES - 1)
    });

    // Complete messages that wait for their turn take no more.
    (peers.iter_mut().zip(2..)).for_each(|(peer, index)| peer.write_bytes(&[index]));
    let events = Vec::from_iter(peers.iter().map(|_| receiver.receive_event(TIMEOUT)));
    assert_bounded();
    for event in events {
        let Some(Event::Message {
            peer,
            payload,
            mut permit,
            ..
        }) = event
        else {
            panic!("the next event is not a message");
        };
        let expected = build_payload(peer.0.into(), LONG_MESSAGE_BYTES);
        assert!(payload.load_bytes(&mut permit) == Some(expected));
    }
    wait_until("the memory and the files are released", || {
        memory.get_used_bytes() + measure_spilled_bytes(&cluster) == 0
    });
}

#[test]
fn faulty_peers_that_occupy_the_budget_block_no_message() {
    let cluster = Cluster::with_validator_count(2 + OCCUPYING_PEER_COUNT);
    let ([mut receiver, honest], _peers) = start_with_faulty_peers(&cluster, OCCUPYING_PEER_COUNT);
    assert_mixed_sizes_arrive(&honest, &mut receiver);
}

fn assert_mixed_sizes_arrive(sender: &Validator, receiver: &mut Validator) {
    let sizes = [
        4,
        SMALL_MESSAGE_BYTES,
        SMALL_MESSAGE_BYTES + 1,
        1000,
        LONG_MESSAGE_BYTES,
    ]
    .repeat(3);
    let payloads = Vec::from_iter(
        (0..)
            .zip(sizes)
            .map(|(sequence, size)| build_payload(sequence, size)),
    );
    sender.send_messages(receiver.index, Lane::Sync, payloads.clone());
    for payload in payloads {
        receiver.expect_message(sender.index, Lane::Sync, &payload);
    }
}

#[test]
fn a_window_is_small_while_the_budget_is_used_up() {
    let cluster = Cluster::with_validator_count(2 + OCCUPYING_PEER_COUNT);
    let ([mut receiver, sender], _peers) = start_with_faulty_peers(&cluster, OCCUPYING_PEER_COUNT);
    let payloads = [0, 1].map(|sequence| build_payload(sequence, MIN_WINDOW_BYTES));
    sender.send_messages(receiver.index, Lane::Sync, payloads.clone());
    let unprocessed = receiver.receive_event(TIMEOUT).unwrap();
    assert!(receiver.receive_event(SILENCE).is_none());
    drop(unprocessed);
    receiver.expect_message(sender.index, Lane::Sync, &payloads[1]);
}

#[test]
fn a_message_that_cannot_be_spilled_is_followed_by_a_reset() {
    let cluster = Cluster::with_validator_count(2 + OCCUPYING_PEER_COUNT);
    let ([mut receiver, mut sender], _peers) =
        start_with_faulty_peers(&cluster, OCCUPYING_PEER_COUNT);
    std::fs::remove_dir(&cluster.spill_directory).unwrap();
    sender.send_messages(
        receiver.index,
        Lane::Sync,
        [build_payload(0, LONG_MESSAGE_BYTES)],
    );
    let Some(Event::Message {
        payload,
        mut permit,
        ..
    }) = receiver.receive_event(TIMEOUT)
    else {
        panic!("the next event is not a message");
    };
    assert!(payload.load_bytes(&mut permit).is_none());
    drop(permit);
    sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    exchange_on_all_lanes(&mut receiver, &mut sender, b"reconnected");
}

/// A peer's sync queue is open while its consensus lane is up.
#[test]
fn unread_replies_to_faulty_peers_fit_the_memory_allowance_and_block_no_message() {
    const PEER_COUNT: usize = 8;
    let cluster = Cluster::with_validator_count(2 + PEER_COUNT);
    let [mut sender, mut honest] = cluster.start_connected();
    let limit_bytes = 4 * sender.handle.0.topology.lock().get_send_queue_bytes();
    let peers = Vec::from_iter((2..2 + PEER_COUNT).map(|index| {
        let connection = connect_silent_peer(&cluster, index, Lane::Consensus, GREETING);
        sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
        let replies = (0..100).map(|sequence| build_payload(sequence, 100_000));
        sender.send_messages(ValidatorIndex(index as u16), Lane::Sync, replies);
        connection
    }));
    let memory = &sender.handle.0.send_memory;
    wait_until("the replies beyond the budget are in files", || {
        memory.get_used_bytes() <= limit_bytes && measure_spilled_bytes(&cluster) > 0
    });
    for _ in 0..3 {
        assert_mixed_sizes_arrive(&sender, &mut honest);
    }
    drop(peers);
    wait_until("the memory and the files are released", || {
        memory.get_used_bytes() + measure_spilled_bytes(&cluster) == 0
    });
}

#[test]
fn unread_sync_replies_send_no_batch_through_a_file() {
    const PEER_COUNT: usize = 4;
    let cluster = Cluster::with_validator_count(2 + PEER_COUNT);
    let [mut sender, mut honest] = cluster.start_connected();
    let _peers = Vec::from_iter((2..2 + PEER_COUNT).map(|index| {
        let connection = connect_silent_peer(&cluster, index, Lane::Consensus, GREETING);
        sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
        let replies = (0..100).map(|sequence| build_payload(sequence, 100_000));
        sender.send_messages(ValidatorIndex(index as u16), Lane::Sync, replies);
        connection
    }));
    // It runs after the writes of the replies.
    let _blocker = block_spill_thread(&sender);
    let batch = build_payload(0, 500_000);
    sender.send_messages(honest.index, Lane::Batch, [batch.clone()]);
    honest.expect_message(sender.index, Lane::Batch, &batch);
}

/// Blocks the thread of `validator`'s temporary files until the result is dropped.
fn block_spill_thread(validator: &Validator) -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    let file = validator.handle.0.spill_store.create_file();
    let result = file.start_read(0..0, move || _ = receiver.recv());
    result.recv().unwrap().unwrap();
    sender
}

#[test]
fn unwritten_messages_are_bounded_while_the_disk_hangs() {
    let cluster = Cluster::new();
    let [mut sender, mut honest] = cluster.start_connected();
    let limit_bytes = 8 * sender.handle.0.topology.lock().get_send_queue_bytes();
    let blocker = block_spill_thread(&sender);
    let _other_queues =
        (sender.handle.0.send_memory).charge_payload(vec![0; limit_bytes / 2].into());
    // Each connection starts with an empty queue.
    for _ in 0..8 {
        let connection = connect_silent_peer(&cluster, 2, Lane::Consensus, GREETING);
        sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
        let replies = (0..100).map(|sequence| build_payload(sequence, 100_000));
        sender.send_messages(ValidatorIndex(2), Lane::Sync, replies);
        drop(connection);
        sender.wait_for_event(|event| matches!(event, Event::Disconnected { .. }));
    }
    let used_bytes = sender.handle.0.send_memory.get_used_bytes();
    assert!(
        used_bytes <= limit_bytes + SMALL_MESSAGE_BYTES,
        "used_bytes {used_bytes} exceeds {limit_bytes}"
    );

    exchange_on_all_lanes(&mut sender, &mut honest, b"short");
    sender.send_messages(honest.index, Lane::Sync, [build_payload(0, 200_000)]);
    // An earlier `Reset` would repeat the dropped message in a loop.
    sender.assert_no_event();
    drop(blocker);
    sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    assert_mixed_sizes_arrive(&sender, &mut honest);
}

/// A missing directory fails each write, like a full or read-only disk.
#[test]
fn an_unsent_message_that_cannot_be_spilled_is_released_and_followed_by_a_reset() {
    let cluster = Cluster::new();
    let [mut sender, mut receiver] = cluster.start_connected();
    let shared = sender.handle.0.clone();
    let budget_bytes = 4 * shared.topology.lock().get_send_queue_bytes();
    let other_queues = shared
        .send_memory
        .charge_payload(vec![0; budget_bytes].into());
    std::fs::remove_dir(&cluster.spill_directory).unwrap();
    sender.send_messages(receiver.index, Lane::Sync, [build_payload(0, 200_000)]);
    drop(other_queues);
    sender.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    assert_eq!(shared.send_memory.get_used_bytes(), 0);
    exchange_on_all_lanes(&mut sender, &mut receiver, b"reconnected");
}

#[test]
fn full_blocks_from_several_peers_stay_in_memory() {
    let cluster = Cluster::new();
    let [mut receiver, first, second, third] = cluster.start_connected();
    let block_bytes = cluster.dealt.genesis.get_parameters().max_block_bytes;
    for sender in [&first, &second, &third] {
        let blocks = [0, 1].map(|sequence| build_payload(sequence, block_bytes));
        sender.send_messages(receiver.index, Lane::Sync, blocks);
    }
    let events = Vec::from_iter((0..6).map(|_| receiver.receive_event(TIMEOUT)));
    for event in events {
        assert!(matches!(event, Some(Event::Message { payload, .. }) if !payload.is_spilled()));
    }
}

/// Writes messages as `peer` until the connection blocks or is closed.
fn flood_link(cluster: &Cluster, peer: usize, lane: Lane) -> TcpStream {
    let (mut session, mut socket) = connect_silent_peer(cluster, peer, lane, GREETING);
    socket.set_write_timeout(Some(5 * SILENCE)).unwrap();
    session.set_buffer_limit(None);
    let payload = build_payload(0, SMALL_MESSAGE_BYTES);
    let frame = [&encode_prefix(&payload), &payload[..]].concat();
    while session.write_tls(&mut socket).is_ok() {
        if !session.wants_write() {
            session.writer().write_all(&frame).unwrap();
        }
    }
    socket
}

/// Returns the bytes that the kernel queues for the connections that were accepted on `port`.
fn measure_unread_bytes(port: u16) -> usize {
    let measure_once = |_| {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        (table.lines())
            .map(|line| Vec::from_iter(line.split_whitespace()))
            .filter(|fields| fields[1].ends_with(&format!(":{port:04X}")))
            .map(|fields| usize::from_str_radix(fields[4].split_once(':').unwrap().1, 16).unwrap())
            .sum::<usize>()
    };
    // The table omits or repeats rows while other sockets close or open.
    let mut byte_counts = Vec::from_iter((0..5).map(measure_once));
    byte_counts.sort_unstable();
    byte_counts[2]
}

/// KB272.
#[test]
fn the_kernel_queues_of_faulty_peers_fit_the_fixed_allowance() {
    let cluster = &Cluster::with_validator_count(2 + FAULTY_PEER_COUNT);
    // It processes no message.
    let [mut receiver, honest] = cluster.start_connected();
    let _sockets = std::thread::scope(|scope| {
        let links = (2..2 + FAULTY_PEER_COUNT).flat_map(|peer| Lane::ALL.map(|lane| (peer, lane)));
        let floods = links.map(|(peer, lane)| scope.spawn(move || flood_link(cluster, peer, lane)));
        Vec::from_iter((Vec::from_iter(floods).into_iter()).map(|flood| flood.join().unwrap()))
    });
    let byte_count = measure_unread_bytes(cluster.get_direct_address(0).port());
    assert!(
        (32 << 20..=80 << 20).contains(&byte_count),
        "the kernel queues {byte_count} bytes"
    );

    // An honest burst fills its link's window, and keeps its connection.
    let payloads = (0..30).map(|sequence| build_payload(sequence, SMALL_MESSAGE_BYTES));
    honest.send_messages(receiver.index, Lane::Batch, payloads);
    let (mut unprocessed, mut message_count) = (Vec::new(), 0);
    while message_count < 30 {
        match receiver.receive_event(TIMEOUT).expect("the burst arrives") {
            Event::Message { peer, .. } if peer == honest.index => message_count += 1,
            event => unprocessed.push(event),
        }
    }
}
