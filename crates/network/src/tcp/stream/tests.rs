use std::net::TcpListener;

use delmora_types::ValidatorIndex;

use super::*;
use crate::Topology;
use crate::tcp::start_connect;
use crate::tests::harness::{deal_test_network, wait_until};

fn create_context(index: u16) -> TlsContext {
    let dealt = deal_test_network(1, &["a:1", "b:1", "c:1", "d:1"]);
    let topology = Topology::from_genesis(&dealt.genesis, ValidatorIndex(index));
    TlsContext::new(
        &topology,
        dealt.validator_keys[usize::from(index)].get_secret_key(),
    )
    .unwrap()
}

fn get_buffer_bytes(stream: &TlsStream) -> usize {
    SockRef::from(&stream.socket).recv_buffer_size().unwrap()
}

#[test]
fn the_receive_buffer_grows_only_after_authentication() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let dialed = start_connect(listener.local_addr().unwrap(), None).unwrap();
    let (accepted, _) = listener.accept().unwrap();
    accepted.set_nonblocking(true).unwrap();
    let mut client = TlsStream::new(dialed, Some(Lane::Sync));
    let mut server = TlsStream::new(TcpStream::from_std(accepted), None);
    let [client_context, server_context] = [0, 1].map(create_context);
    let initial_bytes = get_buffer_bytes(&server);
    assert!(server.advance_handshake(&server_context).is_err());
    assert_eq!(get_buffer_bytes(&server), initial_bytes);

    wait_until("both ends are authenticated", || {
        let _ = (client.advance_handshake(&client_context)).and_then(|_| client.flush_output());
        server.advance_handshake(&server_context).is_ok()
    });
    let reference = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    delmora_tcp::grow_receive_buffer(&reference).unwrap();
    let expected = SockRef::from(&reference).recv_buffer_size().unwrap();
    assert_eq!([&client, &server].map(get_buffer_bytes), [expected; 2]);
}
