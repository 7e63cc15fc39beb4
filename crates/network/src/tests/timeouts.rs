//! Slow paths, and connections that deliver nothing.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use delmora_types::ValidatorIndex;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use socket2::{SockFilter, SockRef};

use super::harness::{GREETING, *};
use super::rejection::connect_from;
use super::slow_listener::{defer_accepts, delay_connects};
use crate::handshake::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT};
use crate::tls::TlsContext;
use crate::{Event, Lane, Topology};

/// Longer than the receive timeout.
const IDLE_TIME: Duration = Duration::from_secs(21);

/// Connects to validator 0 as `peer`, and sends only `greeting`.
pub fn connect_silent_peer(
    cluster: &Cluster,
    peer: usize,
    lane: Lane,
    greeting: &[u8],
) -> (rustls::Connection, TcpStream) {
    connect_late_peer(cluster, peer, lane, greeting, Duration::ZERO)
}

/// Like [`connect_silent_peer`], with `delay` before the first byte.
fn connect_late_peer(
    cluster: &Cluster,
    peer: usize,
    lane: Lane,
    greeting: &[u8],
    delay: Duration,
) -> (rustls::Connection, TcpStream) {
    let topology = Topology::from_genesis(&cluster.dealt.genesis, ValidatorIndex(peer as u16));
    let key = cluster.dealt.validator_keys[peer].get_secret_key();
    let context = TlsContext::new(&topology, key).unwrap();
    let mut session = context.create_client_session(lane).unwrap();
    let mut socket = connect_from(peer, cluster.get_direct_address(0));
    std::thread::sleep(delay);
    session.writer().write_all(greeting).unwrap();
    session.complete_io(&mut socket).unwrap();
    (session, socket)
}

#[test]
fn connections_that_a_proxy_discards_are_replaced() {
    let cluster = Cluster::new();
    let [mut left, mut right] = cluster.start_connected();
    cluster.proxy.blackhole_connections(&[0], &[1]).unwrap();
    exchange_on_all_lanes(&mut left, &mut right, b"replaced");
}

/// The kernel's own backoff reaches 1 s before the packets are counted.
#[test]
fn a_stalled_connection_retransmits_several_times_a_second() {
    const DROP_ALL: SockFilter = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    sockopt_impl!(
        MemoryInfo,
        GetOnly,
        libc::SOL_SOCKET,
        libc::SO_MEMINFO,
        [u32; libc::SK_MEMINFO_DROPS as usize + 1]
    );
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    let (_session, socket) = connect_silent_peer(&cluster, 2, Lane::Consensus, GREETING);
    validator.wait_for_event(|event| matches!(event, Event::Reset { .. }));
    std::thread::sleep(SILENCE);
    SockRef::from(&socket).attach_filter(&[DROP_ALL]).unwrap();
    validator.send_messages(ValidatorIndex(2), Lane::Consensus, ["vote".into()]);
    let [before_count, after_count] = [3_000, 2_000].map(|delay_ms| {
        std::thread::sleep(Duration::from_millis(delay_ms));
        getsockopt(&socket, MemoryInfo).unwrap()[libc::SK_MEMINFO_DROPS as usize]
    });
    // A network thread that is late lets the connection close, and dials as often.
    let is_closed = validator.handle.get_connected_peer_count() == 0;
    let packet_count = after_count - before_count;
    assert!(packet_count >= 4 || is_closed, "{packet_count} packets");
}

#[test]
fn a_silent_lane_is_closed() {
    let cluster = Cluster::new();
    let _validator = cluster.start_validator(0);
    let silent_peers = [
        (2, Lane::Consensus, GREETING),
        (3, Lane::Batch, GREETING),
        (3, Lane::Sync, GREETING),
        (1, Lane::Batch, b""),
    ];
    let connections = silent_peers
        .map(|(peer, lane, greeting)| connect_silent_peer(&cluster, peer, lane, greeting));
    for (_, mut socket) in connections {
        socket.set_nonblocking(true).unwrap();
        wait_until("the silent lane is closed", || {
            let result = socket.read_to_end(&mut Vec::new());
            result.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset)
        });
    }
}

#[test]
fn a_peer_of_release_0_3_1_is_refused() {
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    let plaintext = b"\0\0\0\x0aprocess1\0\x01\0\0\0\x02ok";
    let _peer = connect_silent_peer(&cluster, 1, Lane::Consensus, plaintext);
    validator.wait_for_event(|event| {
        assert!(!matches!(event, Event::Message { .. }), "{event:?}");
        matches!(event, Event::Disconnected { .. })
    });
}

#[test]
fn idle_links_and_links_with_a_full_window_stay_connected() {
    let cluster = Cluster::new();
    let [mut sender, mut receiver] = cluster.start_connected();
    sender.send_messages(receiver.index, Lane::Consensus, [build_payload(0, 1 << 20)]);
    let unprocessed = receiver.receive_event(TIMEOUT).unwrap();
    assert!(matches!(unprocessed, Event::Message { .. }));
    let expected_count = receiver.handle.get_peer_counters()[0].connection_count;
    std::thread::sleep(IDLE_TIME);
    sender.assert_no_event();
    receiver.assert_no_event();
    assert_eq!(
        receiver.handle.get_peer_counters()[0].connection_count,
        expected_count
    );
}

#[test]
fn a_handshake_above_the_handshake_timeout_connects() {
    let cluster = Cluster::new();
    // The proxy delays a new connection by a round trip, so a dial takes 11 s.
    let delay = Duration::from_millis(2750);
    cluster.proxy.set_delay(&[0, 1], &[0, 1], delay).unwrap();
    let [mut left, mut right] = [0, 1].map(|index| cluster.start_validator(index));
    exchange_on_all_lanes(&mut left, &mut right, b"connected");
}

#[test]
fn a_peer_is_reached_although_every_connect_exceeds_the_connect_timeout() {
    let cluster = Cluster::new();
    let delay = CONNECT_TIMEOUT + Duration::from_millis(500);
    let _guards = [0, 1].map(|index| delay_connects(&cluster.listeners[index], delay));
    let [mut left, mut right] = [0, 1].map(|index| {
        let (mut config, peer) = (cluster.build_config(index), 1 - index);
        config.peer_addresses = [(
            peer.to_string(),
            cluster.get_direct_address(peer).to_string(),
        )]
        .into();
        cluster
            .start_with_config(index, &config, &cluster.dealt)
            .unwrap()
    });
    exchange_on_all_lanes(&mut left, &mut right, b"connected");
}

/// Connects with a first `round_trip`, and returns the keepalives until the receive timeout. Both
/// count liveness checks, so speed has no effect.
fn count_keepalives(cluster: &Cluster, lane: Lane, round_trip: Duration) -> usize {
    let (mut session, mut socket) = connect_late_peer(cluster, 1, lane, GREETING, round_trip);
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    while session.read_tls(&mut socket).is_ok_and(|count| count > 0) {}
    let state = session.process_new_packets().unwrap();
    (state.plaintext_bytes_to_read() - GREETING.len()) / size_of::<u32>()
}

#[test]
fn an_earlier_expiry_does_not_lengthen_the_timeout_on_a_fast_path() {
    let cluster = Cluster::new();
    let _validator = cluster.start_validator(0);
    for _ in 0..2 {
        let keepalive_count = count_keepalives(&cluster, Lane::Consensus, Duration::ZERO);
        assert_eq!(keepalive_count, 3, "keepalives in 18 s");
    }
}

#[test]
fn a_fast_handshake_does_not_shorten_the_timeout_on_a_slow_path() {
    let cluster = Cluster::new();
    defer_accepts(&cluster.listeners[0]);
    let _validator = cluster.start_validator(0);
    count_keepalives(&cluster, Lane::Sync, Duration::from_secs(2));
    let keepalive_count = count_keepalives(&cluster, Lane::Sync, Duration::ZERO);
    assert_eq!(keepalive_count, 7, "keepalives in 36 s");
}

#[test]
fn idle_connections_do_not_extend_the_timeouts_of_pending_handshakes() {
    let cluster = Cluster::new();
    let _validator = cluster.start_validator(0);
    let mut sockets = Vec::from_iter((0..8).map(|_| {
        // Each connection expires in a separate timer period.
        std::thread::sleep(Duration::from_millis(200));
        let socket = connect_from(1, cluster.get_direct_address(0));
        socket.set_nonblocking(true).unwrap();
        socket
    }));
    wait_until("the idle connections are closed", || {
        sockets.retain_mut(|socket| {
            let result = socket.read_to_end(&mut Vec::new());
            result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
        sockets.is_empty()
    });
}

/// Opens an idle connection to validator 0, and returns the time until it is closed.
fn measure_idle_lifetime(cluster: &Cluster) -> Duration {
    let started_at = Instant::now();
    let mut socket = connect_from(1, cluster.get_direct_address(0));
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _ = socket.read_to_end(&mut Vec::new());
    started_at.elapsed()
}

fn assert_timeout_is_not_doubled(cluster: &Cluster) {
    let lifetime = measure_idle_lifetime(cluster);
    assert!(
        lifetime < 2 * HANDSHAKE_TIMEOUT,
        "an idle connection stayed open for {lifetime:?}"
    );
}

#[test]
fn the_accept_timeout_is_not_extended_while_all_links_are_up() {
    let cluster = Cluster::new();
    let mut first = cluster.start_validator(0);
    measure_idle_lifetime(&cluster);
    let mut peers = [1, 2, 3].map(|index| cluster.start_validator(index));
    for peer in &mut peers {
        exchange_on_all_lanes(&mut first, peer, b"connected");
    }
    assert_timeout_is_not_doubled(&cluster);
}

/// KB115.
#[test]
#[should_panic = "an idle connection stayed open"]
fn the_accept_timeout_is_not_extended_while_a_link_is_down() {
    let cluster = Cluster::new();
    let _validator = cluster.start_validator(0);
    measure_idle_lifetime(&cluster);
    assert_timeout_is_not_doubled(&cluster);
}

/// Until its first byte, this peer equals an idle host, which therefore gets the same timeout (KB115).
#[test]
fn a_peer_whose_first_byte_exceeds_the_accept_timeout_connects_at_its_next_attempt() {
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    measure_idle_lifetime(&cluster);
    let delay = HANDSHAKE_TIMEOUT + Duration::from_millis(500);
    let _peer = connect_late_peer(&cluster, 1, Lane::Consensus, GREETING, delay);
    validator.wait_for_event(|event| matches!(event, Event::Reset { .. }));
}
