//! Limits apply to each client, however many connections it opens.

use std::io::{ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::http::Request;
use bytes::Bytes;
use delmora_api::Limits;
use delmora_types::api::BINARY_CONTENT_TYPE;
use delmora_types::api::TransferStatus::Pending;
use futures_util::stream::{FuturesUnordered, StreamExt};
use h2::client::{ResponseFuture, SendRequest};
use reqwest::Client;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::authority::Authority;
use crate::fixture::*;

const MAX_MEMORY_BYTES: usize = 12 << 20;
/// The address of the client that exceeds a limit. The fixture's client has 127.0.0.1.
const BUSY_ADDRESS: [u8; 4] = [127, 0, 0, 2];

fn build_limits() -> Limits {
    Limits {
        max_memory_bytes: MAX_MEMORY_BYTES,
        max_connections: 64,
        ..Limits::default()
    }
}

async fn open_socket(fixture: &Fixture, source: [u8; 4]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(SocketAddr::from((source, 0))).unwrap();
    let (_, address) = fixture.url.split_once("//").unwrap();
    socket.connect(address.parse().unwrap()).await.unwrap()
}

async fn open_http2(fixture: &Fixture, window_bytes: u32) -> SendRequest<Bytes> {
    let socket = open_socket(fixture, BUSY_ADDRESS).await;
    socket.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    builder.initial_connection_window_size(8 << 20);
    let handshake = builder.initial_window_size(window_bytes).handshake(socket);
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

/// Sends a GET request, or a POST request if `body` is not empty.
fn send_request(sender: &SendRequest<Bytes>, path: &str, body: &[u8]) -> ResponseFuture {
    let request = Request::builder()
        .method(if body.is_empty() { "GET" } else { "POST" })
        .uri(format!("http://localhost{path}"))
        .header("content-type", BINARY_CONTENT_TYPE);
    let (response, mut stream) = (sender
        .clone()
        .send_request(request.body(()).unwrap(), false))
    .unwrap();
    stream.send_data(body.to_vec().into(), true).unwrap();
    response
}

/// Requires that a second client submits and streams, and that the busy one's probes are answered.
async fn assert_others_are_served(fixture: &Arc<Fixture>) {
    let results = fixture.submit_now(&fixture.sign_transfers(1, 0..100)).await;
    assert_eq!(get_statuses(&results), [Pending; 100]);
    assert_eq!(fixture.get_path("/v1/blocks").await.status(), 200);
    let builder = Client::builder()
        .no_proxy()
        .local_address(IpAddr::from(BUSY_ADDRESS));
    let probe = builder.build().unwrap();
    for path in ["/livez", "/readyz", "/metrics"] {
        assert_eq!(fixture.get_as(&probe, path).await.unwrap().status(), 200);
    }
    assert!(fixture.get_metric("memory_bytes").unwrap() < MAX_MEMORY_BYTES as u64);
}

#[tokio::test]
async fn waiting_requests_on_many_connections_are_refused_for_that_client_only() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let transfers = fixture.sign_transfers(0, [0]);
    let (path, body) = (
        "/v1/transfers?timeout_ms=60000",
        encode_submission(&transfers),
    );
    let mut responses = FuturesUnordered::new();
    for _ in 0..10 {
        let sender = open_http2(&fixture, 1 << 16).await;
        responses.extend((0..200).map(|_| {
            let response = send_request(&sender, path, &body);
            tokio::spawn(async { response.await.unwrap().status() })
        }));
        send_request(&sender, "/livez", &[]).await.unwrap();
    }
    // Each request takes over 6 KiB, so fewer than 1,400 fit in two thirds of the memory.
    for _ in 1400..2000 {
        assert_eq!(responses.next().await.unwrap().unwrap(), 429);
    }
    assert_others_are_served(&fixture).await;
    fixture.finalize_block(&transfers);
    let statuses: Vec<_> = responses.map(Result::unwrap).collect().await;
    assert!(statuses.iter().filter(|status| **status == 200).count() > 500);
}

#[tokio::test]
async fn stalled_streams_are_refused_for_that_client_only_and_released_on_disconnect() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    fixture.finalize_block(&fixture.sign_large_transfers(0..100));
    let mut responses = Vec::new();
    for _ in 0..10 {
        let sender = open_http2(&fixture, 1 << 10).await;
        for _ in 0..10 {
            responses.push(send_request(&sender, "/v1/blocks", &[]).await.unwrap());
        }
    }
    assert_eq!([responses[0].status(), responses[99].status()], [200, 429]);
    assert_others_are_served(&fixture).await;
    drop(responses);
    wait_until(|| fixture.get_metric("memory_bytes") < Some(1 << 20)).await;
}

#[tokio::test]
async fn the_kernels_queues_are_small_and_charged() {
    check_kernel_queues("").await;
    check_kernel_queues(&format!("Accept: {BINARY_CONTENT_TYPE}\r\n")).await;
}

async fn check_kernel_queues(accept_line: &str) {
    const SOCKET_COUNT: u64 = 8;
    let fixture = Fixture::start().await;
    let mut sockets = Vec::new();
    for _ in 0..SOCKET_COUNT {
        let mut socket = open_socket(&fixture, BUSY_ADDRESS).await;
        let request = format!("GET /v1/blocks HTTP/1.1\r\nHost: localhost\r\n{accept_line}\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.peek(&mut [0]).await.unwrap();
        sockets.push(socket);
    }
    fixture.get_path("/livez").await;
    let get_socket_bytes = || fixture.get_metric("memory_bytes").unwrap() / SOCKET_COUNT;
    let mut idle_bytes = get_socket_bytes();
    fixture.finalize_block(&fixture.sign_large_transfers(0..400));
    if accept_line.is_empty() {
        // All readers share one JSON encoding, which is charged once.
        let response = fixture.get_path("/v1/blocks?to=1").await;
        idle_bytes += response.bytes().await.unwrap().len() as u64 / SOCKET_COUNT;
    }
    wait_until(|| get_socket_bytes() > idle_bytes + (32 << 10)).await;
    let queue_bytes = get_socket_bytes() - idle_bytes;
    assert!(queue_bytes < 256 << 10, "{queue_bytes} bytes");
}

#[tokio::test]
async fn a_client_that_reads_no_refusal_loses_its_connection() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let sender = open_http2(&fixture, 0).await;
    let _responses = [(); 4000].map(|()| send_request(&sender, "/v1/genesis", &[]));
    fixture.wait_for_closures("max_memory_bytes", 1).await;
    assert_others_are_served(&fixture).await;
}

#[tokio::test]
async fn idle_connections_displace_only_the_idle_ones_of_the_largest_client() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let open_sockets = async |source, count| {
        let mut sockets = Vec::new();
        for _ in 0..count {
            sockets.push(open_socket(&fixture, source).await.into_std().unwrap());
        }
        sockets
    };
    let count_open = |sockets: &[std::net::TcpStream]| {
        let errors = sockets
            .iter()
            .filter_map(|mut socket| socket.read(&mut [0]).err());
        errors
            .filter(|error| error.kind() == ErrorKind::WouldBlock)
            .count()
    };
    let small_client = open_sockets([127, 0, 0, 4], 2).await;
    let sender = open_http2(&fixture, 1 << 16).await;
    let mut stream = send_request(&sender, "/v1/blocks", &[]).await.unwrap();
    let first_client = open_sockets(BUSY_ADDRESS, 100).await;
    wait_until(|| count_open(&first_client) == 47).await;
    let second_client = open_sockets([127, 0, 0, 3], 100).await;
    wait_until(|| [count_open(&first_client), count_open(&second_client)] == [30, 31]).await;

    assert_others_are_served(&fixture).await;
    assert_eq!(count_open(&small_client), 2);
    fixture.finalize_block(&[]);
    assert!(stream.body_mut().data().await.unwrap().is_ok());
}

/// KB694.
#[tokio::test]
async fn among_clients_with_one_connection_each_the_longest_idle_is_replaced() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let mut sockets = Vec::new();
    for address in 10..106 {
        let mut socket = open_socket(&fixture, [127, 0, 0, address]).await;
        let request = b"HEAD /livez HTTP/1.1\r\nHost: localhost\r\n\r\n";
        socket.write_all(request).await.unwrap();
        socket.peek(&mut [0]).await.unwrap();
        sockets.push(socket.into_std().unwrap());
    }
    let list_closed = || {
        let is_closed = |index: &usize| (&sockets[*index]).read_to_end(&mut Vec::new()).is_ok();
        Vec::from_iter((0..sockets.len()).filter(is_closed))
    };
    wait_until(|| list_closed().len() == 32).await;
    assert_eq!(list_closed(), Vec::from_iter(0..32));
}

/// KB680.
#[tokio::test]
async fn further_connections_of_a_client_replace_only_its_own() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let mut idle_sockets = Vec::new();
    for address in 10..73 {
        let socket = open_socket(&fixture, [127, 0, 0, address]).await;
        idle_sockets.push(socket.into_std().unwrap());
    }
    let mut streams = Vec::new();
    for _ in 0..5 {
        let sender = open_http2(&fixture, 1 << 16).await;
        streams.push(send_request(&sender, "/v1/blocks", &[]).await.unwrap());
    }
    for mut socket in idle_sockets {
        let error = socket.read(&mut [0]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::WouldBlock);
    }
}

/// KB680.
#[tokio::test]
async fn probes_are_answered_on_a_connection_whose_requests_are_refused() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let sender = open_http2(&fixture, 1 << 16).await;
    let wait_for_proof = |_| send_request(&sender, "/v1/checkpoints/9?timeout_ms=60000", &[]);
    let mut responses = FuturesUnordered::from_iter((0..900).map(wait_for_proof));
    assert_eq!(responses.next().await.unwrap().unwrap().status(), 429);
    for path in ["/v1/status?peers=false", "/livez", "/readyz", "/metrics"] {
        let response = send_request(&sender, path, &[]).await.unwrap();
        assert_eq!(response.status(), 200, "{path}");
    }
}

/// KB15.
#[tokio::test]
async fn a_saturated_admission_refuses_the_large_bank_and_serves_the_small_one() {
    let fixture = Fixture::start().await;
    let busy_threads = fixture.verifier.lock.write().await;
    let (large, small) = (
        open_http2(&fixture, 1 << 16).await,
        open_http2(&fixture, 1 << 16).await,
    );
    let submit = |sender, member, ids| {
        let body = encode_submission(&fixture.sign_transfers(member, ids));
        send_request(sender, "/v1/transfers?timeout_ms=0", &body)
    };
    let mut responses = vec![submit(&large, 0, 0..100)];
    wait_until(|| fixture.get_verified_count() == 100).await;
    responses.extend([submit(&large, 0, 100..200), submit(&small, 1, 0..2)]);
    for sender in [&large, &small].repeat(20) {
        send_request(sender, "/livez", &[]).await.unwrap();
    }
    tokio::time::pause();
    tokio::time::advance(std::time::Duration::from_secs(2)).await;
    tokio::time::resume();
    drop(busy_threads);
    for response in responses {
        assert_eq!(response.await.unwrap().status(), 200);
    }
    let count_results =
        |status| fixture.get_metric(&format!("transfer_results_total{{status=\"{status}\"}}"));
    assert_eq!(count_results("overloaded"), Some(100));
    assert_eq!(count_results("pending"), Some(102));
    assert_eq!(fixture.get_verified_count(), 102);
}

/// KB680.
#[tokio::test]
async fn a_handshake_finishes_while_the_io_thread_is_busy() {
    let authority = Authority::new();
    let fixture = authority.start_server(build_limits()).await;
    let probe = || authority.configure_client().build().unwrap();
    fixture.get_as(&probe(), "/livez").await.unwrap();
    let request = probe().get(format!("{}/livez", fixture.url));
    let request = request.timeout(std::time::Duration::from_millis(LONG_TIMEOUT_MS));
    let send_request = || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { request.send().await.unwrap().status() })
    };
    // The server runs on this thread.
    assert_eq!(std::thread::spawn(send_request).join().unwrap(), 200);
}

#[tokio::test]
async fn incomplete_handshakes_displace_no_authenticated_connection() {
    let authority = Authority::new();
    let fixture = authority.start_server(build_limits()).await;
    let auditor = authority.issue_client(&["auditor"]);
    let stream = fixture.get_as(&auditor, "/v1/blocks?to=1").await.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..100 {
        sockets.push(open_socket(&fixture, [127, 0, 0, 1]).await);
    }
    fixture.wait_for_closures("max_connections", 100 - 16).await;
    let operator = authority.issue_client(&["operator"]);
    assert_eq!(
        fixture
            .get_as(&operator, "/metrics")
            .await
            .unwrap()
            .status(),
        200
    );
    fixture.finalize_block(&[]);
    assert_eq!(stream.text().await.unwrap().lines().count(), 1);
}

#[tokio::test]
async fn all_certificates_of_a_member_share_its_limits() {
    let authority = Authority::new();
    let limits = Limits {
        max_connections: 8,
        ..Limits::default()
    };
    let fixture = authority.start_server(limits).await;
    let roles = ["member:0"; 7].into_iter().chain(["member:1"]);
    let clients = Vec::from_iter(roles.map(|role| authority.issue_client(&[role])));
    for client in &clients {
        fixture
            .get_as(client, "/livez")
            .await
            .unwrap()
            .text()
            .await
            .unwrap();
    }
    assert_eq!(fixture.get_metric("connections"), Some(7));
    assert_eq!(fixture.get_metric("refused_connections_total"), Some(1));
}

#[tokio::test]
async fn the_fields_of_an_open_request_are_charged() {
    let fixture = Fixture::start_with_limits(build_limits()).await;
    let sender = open_http2(&fixture, 1 << 16).await;
    let open_lookup = |()| {
        let mut request = Request::post("http://localhost/v1/lookups");
        for number in 0..400 {
            request = request.header(format!("{number:03}"), "x");
        }
        let request = request.body(()).unwrap();
        sender.clone().send_request(request, false).unwrap()
    };
    // Each head takes 80 kB while its body is late, so 200 exceed the memory.
    let (responses, _bodies): (FuturesUnordered<_>, Vec<_>) =
        [(); 200].map(open_lookup).into_iter().unzip();
    let (first, _) = responses.into_future().await;
    assert_eq!(first.unwrap().unwrap().status(), 429);
}

#[tokio::test]
async fn failed_requests_whose_bodies_have_arrived_stay_uncharged() {
    let fixture = Fixture::start_unready(Arc::default(), build_limits(), None).await;
    let sender = open_http2(&fixture, 1 << 16).await;
    for _ in 0..3000 {
        let response = send_request(&sender, "/v1/transfers", b"body").await;
        assert_eq!(response.unwrap().status(), 503);
    }
    // A new connection updates the gauge.
    fixture.get_path("/livez").await;
    assert!(fixture.get_metric("memory_bytes").unwrap() < 1 << 20);
}

#[tokio::test]
async fn a_paused_http2_reader_keeps_its_stream() {
    let fixture = Fixture::start().await;
    let socket = open_socket(&fixture, BUSY_ADDRESS).await;
    let (sender, mut connection) = h2::client::handshake(socket).await.unwrap();
    let mut stream = tokio::select! {
        response = send_request(&sender, "/v1/blocks", &[]) => response.unwrap().into_body(),
        result = &mut connection => panic!("the connection ended with {result:?}"),
    };
    tokio::time::pause();
    tokio::time::sleep(std::time::Duration::from_secs(600)).await;
    tokio::time::resume();
    tokio::spawn(connection);
    fixture.finalize_block(&[]);
    assert!(stream.data().await.unwrap().is_ok());
}
