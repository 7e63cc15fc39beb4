//! A peer that closes each connection after its handshake (KB1033).

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use delmora_types::ValidatorIndex;

use super::harness::*;
use super::rejection::{connect_from, send_plaintext};
use crate::tls::TlsContext;
use crate::{Event, Topology};

/// Well above the burst of one link, and below that of one source address.
const CONNECTION_COUNT: u64 = 40;

/// A slow machine only raises the limit.
fn assert_rate(validator: &mut Validator, started_at: Instant) {
    let mut reset_count = 0;
    while let Some(event) = validator.receive_event(Duration::ZERO) {
        reset_count += u64::from(matches!(event, Event::Reset { .. }));
    }
    let limit = 18 + started_at.elapsed().as_secs();
    assert!(
        (1..=limit).contains(&reset_count),
        "{reset_count} connections, expected 1 to {limit}"
    );
}

#[test]
fn a_peer_that_closes_each_dialed_connection_is_dialed_at_a_limited_rate() {
    let (cluster, started_at) = (Cluster::new(), Instant::now());
    let mut validator = cluster.start_validator(0);
    let topology = Topology::from_genesis(&cluster.dealt.genesis, ValidatorIndex(1));
    let context = TlsContext::new(&topology, cluster.dealt.validator_keys[1].get_secret_key());
    let context = context.unwrap();
    let mut handshake_count = 0;
    while started_at.elapsed() < Duration::from_secs(3) || handshake_count < 3 {
        let (mut stream, _) = cluster.listeners[1].accept().unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut session = context.create_server_session().unwrap();
        session.writer().write_all(GREETING).unwrap();
        handshake_count += u64::from(session.complete_io(&mut stream).is_ok());
    }
    assert_rate(&mut validator, started_at);
    let limit = 3 * (18 + started_at.elapsed().as_secs());
    assert!(handshake_count <= limit, "{handshake_count} handshakes");
}

#[test]
fn a_peer_that_keeps_reconnecting_gets_connections_at_a_limited_rate_and_can_return() {
    let (cluster, started_at) = (Cluster::new(), Instant::now());
    let mut validator = cluster.start_validator(0);
    for _ in 0..CONNECTION_COUNT {
        let mut stream: TcpStream = connect_from(1, cluster.get_direct_address(0));
        let key = cluster.dealt.validator_keys[1].get_secret_key();
        send_plaintext(&cluster, &mut stream, key, b"");
        // Returns once the validator has sent its greeting or closed the connection.
        let _ = stream.read(&mut [0]);
    }
    assert_rate(&mut validator, started_at);
    exchange_on_all_lanes(&mut validator, &mut cluster.start_validator(1), b"state");
}
