//! The proxy's behaviour as seen through real sockets. Timing assertions are lower bounds only.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use delmora_link_proxy::{Destination, LinkProxy, ProxyConfig, get_source_ip};
use socket2::{Domain, Socket, Type};

const TIMEOUT: Duration = Duration::from_secs(30);
const SILENCE: Duration = Duration::from_millis(200);
const HOST_COUNT: usize = 3;

struct Fixture {
    proxy: LinkProxy,
    listeners: Vec<TcpListener>,
}

fn build_config(listeners: &[TcpListener]) -> ProxyConfig {
    let destinations = listeners
        .iter()
        .enumerate()
        .map(|(node, listener)| Destination {
            node,
            target: listener.local_addr().unwrap(),
            default_source: (node == 2).then_some(0),
        });
    let destinations = destinations.collect();
    ProxyConfig {
        node_count: HOST_COUNT,
        destinations,
        connection_count: 8,
        worker_command: None,
        seed: 1,
    }
}

impl Fixture {
    fn start() -> Self {
        let listeners: Vec<_> = (0..HOST_COUNT)
            .map(|_| TcpListener::bind("127.0.0.1:0").unwrap())
            .collect();
        Self {
            proxy: LinkProxy::start(&build_config(&listeners)).unwrap(),
            listeners,
        }
    }

    fn dial_node(&self, from: usize, to: usize) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket
            .bind(&SocketAddr::new(get_source_ip(from), 0).into())
            .unwrap();
        socket
            .connect(&self.proxy.get_listen_addresses()[to].into())
            .unwrap();
        socket.into()
    }

    fn connect_nodes(&self, from: usize, to: usize) -> (TcpStream, TcpStream) {
        (
            self.dial_node(from, to),
            self.listeners[to].accept().unwrap().0,
        )
    }

    fn wait_for_connection_count(&self, expected: u64) {
        let deadline = Instant::now() + TIMEOUT;
        while self.proxy.get_statistics().unwrap().connection_count != expected {
            assert!(
                Instant::now() < deadline,
                "connection_count did not reach {expected}"
            );
            thread::sleep(Duration::from_millis(5));
        }
    }
}

fn read_byte(mut stream: &TcpStream, timeout: Duration) -> Result<u8, ErrorKind> {
    let mut byte = [0];
    stream.set_read_timeout(Some(timeout)).unwrap();
    stream
        .read_exact(&mut byte)
        .map(|()| byte[0])
        .map_err(|error| error.kind())
}

fn measure_transit(mut sender: &TcpStream, receiver: &TcpStream) -> Duration {
    let started_at = Instant::now();
    sender.write_all(&[7]).unwrap();
    assert_eq!(read_byte(receiver, TIMEOUT), Ok(7));
    started_at.elapsed()
}

/// Sends a pattern and a FIN, and asserts that exactly these arrive.
fn transfer_pattern(mut sender: &TcpStream, mut receiver: &TcpStream, byte_count: usize) {
    let expected: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            sender.write_all(&expected).unwrap();
            sender.shutdown(Shutdown::Write).unwrap();
        });
        receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
        receiver.read_to_end(&mut received).unwrap();
    });
    assert!(
        received == expected,
        "the {} received bytes differ",
        received.len()
    );
}

#[test]
fn data_and_half_close_survive_jitter_and_loss() {
    let fixture = Fixture::start();
    let proxy = &fixture.proxy;
    proxy
        .set_delay(&[0, 1], &[0, 1], Duration::from_millis(2))
        .unwrap();
    proxy
        .set_jitter(&[0, 1], &[0, 1], Duration::from_millis(5))
        .unwrap();
    proxy.set_loss(&[0, 1], &[0, 1], 0.01).unwrap();
    let (dialer, server) = fixture.connect_nodes(0, 1);
    transfer_pattern(&dialer, &server, 10_000_000);
    transfer_pattern(&server, &dialer, 1_000_000);
    fixture.wait_for_connection_count(0);
    assert_eq!(proxy.get_statistics().unwrap().forwarded_bytes, 11_000_000);
}

#[test]
fn delay_applies_per_direction_and_changes_at_run_time() {
    let fixture = Fixture::start();
    let (dialer, server) = fixture.connect_nodes(0, 1);
    fixture
        .proxy
        .set_delay(&[1], &[0], Duration::from_secs(3600))
        .unwrap();
    for delay in [50, 120].map(Duration::from_millis) {
        fixture.proxy.set_delay(&[0], &[1], delay).unwrap();
        assert!(measure_transit(&dialer, &server) >= delay);
    }
    (&server).write_all(&[1]).unwrap();
    assert_eq!(read_byte(&dialer, SILENCE), Err(ErrorKind::WouldBlock));
}

#[test]
fn one_way_cut_holds_data_with_backpressure_until_healed() {
    let fixture = Fixture::start();
    let (mut dialer, mut server) = fixture.connect_nodes(0, 1);
    fixture.proxy.cut(&[0], &[1]).unwrap();
    dialer.set_write_timeout(Some(SILENCE)).unwrap();
    let mut sent_bytes = 0;
    while let Ok(byte_count) = dialer.write(&[5; 1 << 16]) {
        sent_bytes += byte_count;
        assert!(sent_bytes < 64 << 20, "the cut applies no backpressure");
    }
    assert_eq!(read_byte(&server, SILENCE), Err(ErrorKind::WouldBlock));
    measure_transit(&server, &dialer);
    fixture.proxy.heal(&[0], &[1]).unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    server.read_exact(&mut vec![0; sent_bytes]).unwrap();
    measure_transit(&dialer, &server);
}

#[test]
fn new_connection_hangs_during_a_partition() {
    let fixture = Fixture::start();
    fixture.proxy.partition(&[1], &[0]).unwrap();
    let held_dialer = fixture.dial_node(0, 1);
    (&held_dialer).write_all(&[1]).unwrap();
    assert_eq!(read_byte(&held_dialer, SILENCE), Err(ErrorKind::WouldBlock));
    // The first connection to reach the server is the later one, from outside the partition.
    let (dialer, server) = fixture.connect_nodes(2, 1);
    measure_transit(&dialer, &server);
    fixture.proxy.heal_all().unwrap();
    assert_eq!(
        read_byte(&fixture.listeners[1].accept().unwrap().0, TIMEOUT),
        Ok(1)
    );
}

#[test]
fn reset_reaches_both_ends_of_the_selected_connections() {
    let fixture = Fixture::start();
    let (dialer, server) = fixture.connect_nodes(0, 1);
    let (other_dialer, other_server) = fixture.connect_nodes(2, 1);
    fixture.proxy.reset_connections(&[1], &[0]).unwrap();
    assert_eq!(read_byte(&dialer, TIMEOUT), Err(ErrorKind::ConnectionReset));
    assert_eq!(read_byte(&server, TIMEOUT), Err(ErrorKind::ConnectionReset));
    measure_transit(&other_dialer, &other_server);
}

#[test]
fn blackhole_hides_data_and_close_but_admits_new_connections() {
    let fixture = Fixture::start();
    let (mut dialer, server) = fixture.connect_nodes(0, 1);
    fixture.proxy.blackhole_connections(&[0], &[1]).unwrap();
    dialer.write_all(&[1]).unwrap();
    drop(dialer);
    assert_eq!(read_byte(&server, SILENCE), Err(ErrorKind::WouldBlock));
    drop(server);
    fixture.wait_for_connection_count(0);
    let (dialer, server) = fixture.connect_nodes(0, 1);
    measure_transit(&dialer, &server);
}

#[test]
fn bandwidth_cap_is_shared_by_a_nodes_connections() {
    let fixture = Fixture::start();
    fixture.proxy.set_bandwidth(&[0], Some(40_000_000)).unwrap();
    for is_egress in [true, false] {
        let pairs = [fixture.connect_nodes(0, 1), fixture.connect_nodes(0, 2)];
        let started_at = Instant::now();
        thread::scope(|scope| {
            for (dialer, server) in &pairs {
                let (sender, receiver) = if is_egress {
                    (dialer, server)
                } else {
                    (server, dialer)
                };
                scope.spawn(|| transfer_pattern(sender, receiver, 1_000_000));
            }
        });
        assert!(started_at.elapsed() >= Duration::from_millis(400));
    }
}

#[test]
fn unknown_dialer_needs_a_default_source() {
    let fixture = Fixture::start();
    let addresses = fixture.proxy.get_listen_addresses();
    let refused = TcpStream::connect(addresses[1]).unwrap();
    assert_eq!(read_byte(&refused, TIMEOUT), Err(ErrorKind::UnexpectedEof));
    fixture.proxy.set_delay(&[0], &[2], SILENCE).unwrap();
    let dialer = TcpStream::connect(addresses[2]).unwrap();
    assert!(measure_transit(&dialer, &fixture.listeners[2].accept().unwrap().0) >= SILENCE);
}

#[test]
fn stopped_server_resets_the_dialer() {
    // The socket holds its port without listening, so no other process can receive the dial.
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket
        .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    let listeners = vec![socket.into()];
    let fixture = Fixture {
        proxy: LinkProxy::start(&build_config(&listeners)).unwrap(),
        listeners,
    };
    assert_eq!(
        read_byte(&fixture.dial_node(1, 0), TIMEOUT),
        Err(ErrorKind::ConnectionReset)
    );
    fixture.wait_for_connection_count(0);
}

#[test]
fn invalid_arguments_are_named() {
    let Fixture { proxy, listeners } = Fixture::start();
    let start_proxy = |config| LinkProxy::start(&config).map(drop);
    let config = build_config(&listeners);
    let worker_command = Some(vec!["/nonexistent".into()]);
    for (result, expected) in [
        (proxy.cut(&[0], &[3]), "node 3 is not below node_count 3"),
        (proxy.set_loss(&[0], &[1], f64::NAN), "loss probability NaN"),
        (proxy.set_jitter(&[0], &[1], Duration::MAX), "jitter"),
        (proxy.set_bandwidth(&[0], Some(0)), "bits_per_second"),
        (
            start_proxy(ProxyConfig {
                node_count: 2,
                ..config.clone()
            }),
            "node 2",
        ),
        (
            start_proxy(ProxyConfig {
                connection_count: 1 << 40,
                ..config.clone()
            }),
            "descriptor limit",
        ),
        (
            start_proxy(ProxyConfig {
                worker_command,
                ..config
            }),
            "/nonexistent",
        ),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}
