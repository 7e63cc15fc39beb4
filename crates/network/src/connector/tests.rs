use delmora_types::ValidatorIndex;
use mio::Poll;
use mio::net::TcpStream;

use super::*;
use crate::resolver::create_system_lookup;
use crate::tcp::create_socket;
use crate::tests::harness::deal_test_network;

/// The link proxy answers a SYN at once, so sockets that never connect stand in for a slow path.
#[test]
fn one_dial_per_link_continues_after_the_connect_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let dealt = deal_test_network(1, &["a:1", "b:1", "c:1", "d:1"]);
    let topology = Topology::from_genesis(&dealt.genesis, ValidatorIndex(0));
    let tls = TlsContext::new(&topology, dealt.validator_keys[0].get_secret_key()).unwrap();
    let resolver = Resolver::new(Default::default(), create_system_lookup(None));
    let poll = Poll::new().unwrap();
    let registry = poll.registry().try_clone().unwrap();
    let mut connector = Connector::new(registry, listener, None, tls, resolver).unwrap();
    connector.set_topology(&topology, |_| false);
    let link = LinkId {
        peer: ValidatorIndex(1),
        lane: Lane::Consensus,
    };
    for _ in 0..2 {
        let socket = TcpStream::from_std(create_socket(address.ip(), None).unwrap().into());
        let stream = TlsStream::new(socket, Some(link.lane));
        let handshake = Handshake::new(stream, address, Some(link), HANDSHAKE_TIMEOUT);
        connector.insert_handshake(handshake).unwrap();
    }
    let started_at = Instant::now();
    for (age_s, expected_count) in [(3, 1), (15, 1), (21, 0)] {
        connector.expire_handshakes(started_at + Duration::from_secs(age_s));
        assert_eq!(connector.handshakes.len(), expected_count, "at {age_s} s");
    }
}
