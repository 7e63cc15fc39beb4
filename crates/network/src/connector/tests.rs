use delmora_types::ValidatorIndex;
use mio::Poll;
use mio::net::TcpStream;

use super::*;
use crate::resolver::create_system_lookup;
use crate::tcp::create_socket;
use crate::tests::harness::deal_test_network;
use crate::tests::slow_listener::allow_ports;

const LINK: LinkId = LinkId {
    peer: ValidatorIndex(1),
    lane: Lane::Consensus,
};

/// Returns a connector whose links are down, and its listener's address, to which `LINK` leads.
fn create_connector() -> (Connector, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let dealt = deal_test_network(1, &["a:1", &address.to_string(), "c:1", "d:1"]);
    let topology = Topology::from_genesis(&dealt.genesis, ValidatorIndex(0));
    let tls = TlsContext::new(&topology, dealt.validator_keys[0].get_secret_key()).unwrap();
    let resolver = Resolver::new(Default::default(), create_system_lookup(None));
    let poll = Poll::new().unwrap();
    let registry = poll.registry().try_clone().unwrap();
    let mut connector = Connector::new(registry, listener, None, tls, resolver).unwrap();
    connector.set_topology(&topology, |_| false);
    (connector, address)
}

/// Sockets that never connect stand in for a slow path.
#[test]
fn one_dial_per_link_continues_after_the_connect_timeout() {
    let (mut connector, address) = create_connector();
    for _ in 0..2 {
        let socket = TcpStream::from_std(create_socket(address.ip(), None).unwrap().into());
        let stream = TlsStream::new(socket, Some(LINK.lane));
        let handshake = Handshake::new(stream, address, Some(LINK), HANDSHAKE_TIMEOUT);
        connector.insert_handshake(handshake).unwrap();
    }
    let started_at = Instant::now();
    for (age_s, expected_count) in [(3, 1), (15, 1), (21, 0)] {
        connector.expire_handshakes(started_at + Duration::from_secs(age_s));
        assert_eq!(connector.handshakes.len(), expected_count, "at {age_s} s");
    }
}

#[test]
fn dials_become_rare_while_a_peer_does_not_answer() {
    let (mut connector, _) = create_connector();
    allow_ports(&connector.listener, []);
    let mut now = Instant::now();
    for (round_trips_s, duration_s, expected_count) in [
        (&[][..], 10, 40),
        (&[], 10, 12),
        (&[], 60, 30),
        (&[1], 60, 6),
        (&[0; 29], 60, 6),
        (&[0], 60, 30),
    ] {
        for round_trip_s in round_trips_s {
            connector.paths[1].record_round_trip(Duration::from_secs(*round_trip_s));
        }
        let (previous_count, end) = (
            connector.handshakes.len(),
            now + Duration::from_secs(duration_s),
        );
        while now < end {
            connector.dial_if_due(LINK, now);
            now += TIMER_PERIOD;
        }
        assert_eq!(connector.handshakes.len() - previous_count, expected_count);
    }
}

/// Inserts an accepted connection, and returns its round trip.
fn insert_connection(connector: &mut Connector, address: SocketAddr) -> Duration {
    let socket = std::net::TcpStream::connect(address).unwrap();
    let stream = TlsStream::new(TcpStream::from_std(socket), None);
    let round_trip = stream.get_round_trip().unwrap();
    connector.insert_accepted_stream(stream, address).unwrap();
    round_trip
}

#[test]
fn the_accept_timeout_is_at_least_two_round_trips() {
    let (mut connector, address) = create_connector();
    connector.accept_timeout = AdaptiveTimeout::new(Duration::from_nanos(1));
    let round_trip = insert_connection(&mut connector, address);
    assert_eq!(connector.handshakes[0].timeout, 2 * round_trip);
}

#[test]
fn the_accept_timeout_does_not_decay_while_a_link_is_down() {
    let (mut connector, address) = create_connector();
    insert_connection(&mut connector, address);
    let expired_at = Instant::now() + HANDSHAKE_TIMEOUT;
    connector.expire_handshakes(expired_at);
    let timeout =
        (connector.accept_timeout).update_duration(expired_at + Duration::from_secs(3600));
    assert_eq!(timeout, 2 * HANDSHAKE_TIMEOUT);
}

/// KB800. The addresses are only labels of sockets that never connect.
#[test]
fn a_peer_outlasts_older_handshakes_from_many_addresses() {
    let (mut connector, address) = create_connector();
    let accept_from = |connector: &mut Connector, host: usize| {
        let socket = TcpStream::from_std(create_socket(address.ip(), None).unwrap().into());
        let source = SocketAddr::from(([127, 1, 0, host as u8], 1));
        (connector.insert_accepted_stream(TlsStream::new(socket, None), source)).unwrap();
        source.ip()
    };
    let max_count = connector.max_accepted_count;
    (1..=max_count).for_each(|host| _ = accept_from(&mut connector, host));
    let [peer_ip, ..] = Lane::ALL.map(|_| accept_from(&mut connector, 0));
    for host in max_count + 1..=2 * max_count - Lane::ALL.len() {
        accept_from(&mut connector, host);
    }
    assert_eq!(
        connector.accepted_counts.get(&peer_ip),
        Some(&Lane::ALL.len())
    );
}
