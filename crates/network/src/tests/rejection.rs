//! Invalid configurations and misbehaving peers.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use delmora_link_proxy::get_source_ip;
use delmora_types::size_limits::MessageLimits;
use delmora_types::{SecretKey, ValidatorIndex};

use super::harness::{GREETING, *};
use crate::tcp::create_socket;
use crate::tls::TlsContext;
use crate::{Event, Lane, Network, Topology};

pub(super) fn connect_from(source_node: usize, address: SocketAddr) -> TcpStream {
    let socket = create_socket(address.ip(), Some(get_source_ip(source_node))).unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.connect(&address.into()).unwrap();
    // Below the handshake timeout, which would also close the connection.
    socket
        .set_read_timeout(Some(Duration::from_secs(8)))
        .unwrap();
    socket.into()
}

fn assert_closed(mut stream: &TcpStream) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
}

/// Completes a handshake on the consensus lane as the owner of `key`, and sends a greeting and
/// `plaintext`.
pub(super) fn send_plaintext(
    cluster: &Cluster,
    stream: &mut TcpStream,
    key: &SecretKey,
    plaintext: &[u8],
) {
    let context = TlsContext::new(
        &Topology::from_genesis(&cluster.dealt.genesis, ValidatorIndex(4)),
        key,
    )
    .unwrap();
    let mut session = context.create_client_session(Lane::Consensus).unwrap();
    session.writer().write_all(GREETING).unwrap();
    session.writer().write_all(plaintext).unwrap();
    session.complete_io(stream).unwrap();
}

#[test]
fn oversized_length_prefix_closes_the_link() {
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    let mut stream = connect_from(1, cluster.get_direct_address(0));
    let length =
        MessageLimits::from_configuration(&cluster.dealt.genesis).max_live_bytes as u32 + 1;
    let plaintext = [b"\0\0\0\x02ok".as_slice(), &length.to_be_bytes()].concat();
    send_plaintext(
        &cluster,
        &mut stream,
        cluster.dealt.validator_keys[1].get_secret_key(),
        &plaintext,
    );
    let Some(Event::Reset { peer }) = validator.receive_event(TIMEOUT) else {
        panic!("no Reset")
    };
    validator.expect_message(peer, Lane::Consensus, b"ok");
    assert!(matches!(
        validator.receive_event(TIMEOUT),
        Some(Event::Disconnected { .. })
    ));
    assert_closed(&stream);
}

#[test]
fn wrong_key_and_non_tls_input_produce_no_event() {
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    let mut stream = connect_from(1, cluster.get_direct_address(0));
    send_plaintext(
        &cluster,
        &mut stream,
        &SecretKey::from_seed([9; 32]),
        b"\0\0\0\x02ok",
    );
    assert_closed(&stream);
    // The second input is the start of a 16 KiB handshake record.
    let long_record = [b"\x16\x03\x03\x40\x00".as_slice(), &[1; 9000]].concat();
    for input in [b"GET / HTTP/1.1\r\n\r\n".as_slice(), &long_record] {
        let mut stream = connect_from(1, cluster.get_direct_address(0));
        stream.write_all(input).unwrap();
        assert_closed(&stream);
    }
    validator.assert_no_event();
}

#[test]
fn same_keys_on_another_network_do_not_connect() {
    let cluster = Cluster::new();
    // Other addresses give another `network_id`.
    let other = deal_test_network(
        1,
        &[0, 1, 2, 3]
            .map(|index| format!("localhost:{}", cluster.get_direct_address(index).port())),
    );
    assert_eq!(
        other.validator_keys[1].get_public_key(),
        cluster.dealt.validator_keys[1].get_public_key()
    );
    let mut validator = cluster.start_validator(0);
    let mut foreign = cluster
        .start_with_config(1, &cluster.build_config(1), &other)
        .unwrap();
    validator.assert_no_event();
    foreign.assert_no_event();
}

#[test]
fn another_validator_at_the_dialed_address_is_not_taken_for_the_peer() {
    let cluster = Cluster::new();
    cluster.proxy.partition(&[0], &[1]).unwrap();
    let mut config = cluster.build_config(0);
    config
        .peer_addresses
        .insert("2".into(), cluster.get_direct_address(1).to_string());
    let mut other = cluster.start_validator(1);
    let mut validator = cluster
        .start_with_config(0, &config, &cluster.dealt)
        .unwrap();
    validator.assert_no_event();
    other.assert_no_event();
}

#[test]
fn idle_connections_from_one_host_displace_only_its_own() {
    let cluster = Cluster::new();
    let mut validator = cluster.start_validator(0);
    let address = cluster.get_direct_address(0);
    let mut honest = connect_from(1, address);
    let idle_streams: Vec<_> = (0..200).map(|_| connect_from(9, address)).collect();
    // 4 validators permit 4 * 3 + 64 pending handshakes, one of which is `honest`.
    idle_streams[..200 - 75].iter().for_each(assert_closed);
    send_plaintext(
        &cluster,
        &mut honest,
        cluster.dealt.validator_keys[1].get_secret_key(),
        b"",
    );
    assert!(matches!(
        validator.receive_event(TIMEOUT),
        Some(Event::Reset { .. })
    ));
}

#[test]
fn invalid_configuration_is_named() {
    let cluster = Cluster::new();
    let genesis = &cluster.dealt.genesis;
    for (key, address, expected) in [
        (
            "65536",
            "localhost:1",
            r#"key "65536" is not a validator index"#,
        ),
        (
            "1",
            "localhost",
            r#"address "localhost" of validator 1 is not in host:port format"#,
        ),
    ] {
        let mut config = cluster.build_config(0);
        config.peer_addresses.insert(key.into(), address.into());
        let error = cluster
            .start_with_config(0, &config, &cluster.dealt)
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let config = cluster.build_config(0);
    let own_key = cluster.dealt.validator_keys[0].get_secret_key();
    let error = Network::start(
        &config,
        Topology::from_genesis(genesis, ValidatorIndex(0)),
        own_key,
        cluster.spill_directory.path(),
        drop,
    )
    .unwrap_err();
    assert!(
        error.to_string().contains("cannot bind network.listen"),
        "{error}"
    );
}
