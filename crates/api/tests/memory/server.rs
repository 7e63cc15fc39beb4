//! A server whose threads' allocations are counted, and one client's requests to it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use delmora_api::{Api, Backend, Config, Limits, Server};
use delmora_types::FinalizedBlock;
use h2::client::{ResponseFuture, SendRequest};
use prometheus_client::registry::Registry;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep};

use crate::allocator::ByteCounter;
use crate::fixture::*;

const MAX_MEMORY_BYTES: isize = 32 << 20;
/// The caches of blocks and proofs, and the two blocks under one client's permits.
const UNCHARGED_BYTES: isize = 8 << 20;
/// What the jobs that run at one time allocate.
const JOB_BYTES: isize = 24 << 20;
/// A server whose allocations change by less between two samples is at rest.
const REST_BYTES: usize = 256 << 10;
const WINDOW_BYTES: u32 = 16 << 10;

pub struct CountedServer {
    api: Api,
    address: SocketAddr,
    registry: Registry,
    counter: &'static ByteCounter,
    idle_bytes: isize,
    runtime: Option<Runtime>,
}

/// One request of a route.
pub struct Probe {
    pub path: String,
    /// A request with a body is a POST.
    pub body: Bytes,
    pub media_type: &'static str,
}

impl CountedServer {
    pub async fn start(fixture: &Fixture, is_observer: bool) -> Self {
        let mut backend = Backend::from(fixture.backend.clone());
        backend.submitter.take_if(|_| is_observer);
        let limits = Limits {
            max_memory_bytes: MAX_MEMORY_BYTES as usize,
            ..Limits::default()
        };
        let genesis = fixture.network.genesis.clone();
        let api = Api::new(genesis, fixture.verifier.clone(), backend, limits);
        let (mut registry, counter) = (Registry::default(), ByteCounter::create());
        api.register_metrics(&mut registry);
        api.set_ready();
        let mut builder = Builder::new_multi_thread();
        builder.on_thread_start(|| counter.attach_thread());
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let binding =
            runtime.spawn(async move { Server::bind(&Config { listen, tls: None }).await });
        let server = binding.await.unwrap().unwrap();
        let address = server.get_local_address();
        runtime.spawn(server.serve(api.clone(), std::future::pending()));
        let mut server = Self {
            api,
            address,
            registry,
            counter,
            idle_bytes: 0,
            runtime: Some(runtime),
        };
        server.read_charged_bytes().await;
        server.idle_bytes = counter.get_live_bytes();
        server
    }

    pub fn publish_block(&self, fixture: &Fixture, block: Arc<FinalizedBlock>) {
        (self.api).publish_execution_certificate(fixture.network.certify_execution(&block));
        self.api.publish_block(block);
    }

    /// Opens an HTTP/2 connection, on which an unread response stalls after [`WINDOW_BYTES`].
    pub async fn open_connection(&self) -> SendRequest<Bytes> {
        let socket = TcpStream::connect(self.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(1 << 30);
        let handshake = builder.initial_window_size(WINDOW_BYTES).handshake(socket);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        sender
    }

    async fn read_charged_bytes(&self) -> isize {
        // A new connection updates the gauge.
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        let request = b"GET /livez HTTP/1.0\r\nHost: localhost\r\n\r\n";
        let _ = socket.write_all(request).await;
        let _ = socket.read_to_end(&mut Vec::new()).await;
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        let mut values =
            (text.lines()).filter_map(|line| line.strip_prefix("delmora_api_memory_bytes "));
        values.next().unwrap().parse().unwrap()
    }

    /// Requires that the allocations stayed within the limit, and come to rest within the charge.
    pub async fn check_memory(&self, label: &str) {
        let deadline = Instant::now() + Duration::from_millis(LONG_TIMEOUT_MS);
        loop {
            let previous_bytes = self.counter.get_live_bytes() - self.idle_bytes;
            sleep(Duration::from_millis(15)).await;
            let live_bytes = self.counter.get_live_bytes() - self.idle_bytes;
            let peak_bytes = self.counter.take_peak_bytes() - self.idle_bytes;
            assert!(
                peak_bytes <= MAX_MEMORY_BYTES + UNCHARGED_BYTES + JOB_BYTES,
                "{label}: {peak_bytes} bytes were allocated"
            );
            if live_bytes.abs_diff(previous_bytes) > REST_BYTES && Instant::now() < deadline {
                continue;
            }
            let charged_bytes = self.read_charged_bytes().await;
            if live_bytes <= charged_bytes + UNCHARGED_BYTES {
                return;
            }
            assert!(
                Instant::now() < deadline,
                "{label}: {live_bytes} bytes stay allocated, and {charged_bytes} are charged"
            );
        }
    }
}

impl Drop for CountedServer {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

impl Probe {
    /// Returns `None` if the server has closed the connection.
    pub fn send_request(&self, connection: &SendRequest<Bytes>) -> Option<ResponseFuture> {
        let is_get = self.body.is_empty();
        let request = Request::builder()
            .method(if is_get { "GET" } else { "POST" })
            .uri(format!("http://localhost{}", self.path))
            .header("accept", self.media_type)
            .header("content-type", delmora_types::api::BINARY_CONTENT_TYPE);
        let sending = (connection.clone()).send_request(request.body(()).unwrap(), is_get);
        let (response, mut stream) = sending.ok()?;
        if !is_get {
            stream.send_data(self.body.clone(), true).ok()?;
        }
        Some(response)
    }
}
