//! HTTP/1.1 and HTTP/2 on one connection.

use std::sync::{Arc, Once};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{Request, Version};
use delmora_types::api::SHORT_ACK_DELAY_HEADER;
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};

use super::pool::ConnectionPool;
use super::request::handle_request;
use crate::isolation::connection::Connection;
use crate::isolation::task_group::Spawner;
use crate::limits::HTTP_BUFFER_BYTES;

/// A bank with 1,000 requests a second keeps this many open during a 4 s stall.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// Windows that sustain full blocks (8 MB/s) over a 200 ms round trip.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// The kernel's initial receive window holds a body of this size.
const SMALL_BODY_BYTES: u64 = 64 << 10;
/// How long the kernel may keep the last response of a finished connection, which stays charged.
const LINGER_TIMEOUT: Duration = Duration::from_secs(60);
const LINGER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Serves requests until the client or a graceful shutdown ends the connection.
pub(super) async fn serve_http(
    pool: Arc<ConnectionPool>,
    router: Router,
    connection: Arc<Connection>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) {
    pool.update_gauges();
    let builder = configure_http(connection.spawner.clone());
    let (socket, shutdown) = (connection.socket.clone(), pool.state.shutdown.clone());
    let (buffer_growth, timeout_tuning) = (Once::new(), Once::new());
    let service = hyper::service::service_fn(move |request: Request<Incoming>| {
        // HTTP/1.1 does not read during a request, so pipelined bytes would fill a large buffer.
        if request.version() == Version::HTTP_2 || request.size_hint().lower() > SMALL_BODY_BYTES {
            buffer_growth.call_once(|| drop(connection.socket.grow_receive_buffer()));
        }
        timeout_tuning.call_once(|| {
            let (name, short) = SHORT_ACK_DELAY_HEADER;
            if request
                .headers()
                .get(name)
                .is_some_and(|value| value == short)
            {
                connection.socket.shorten_retransmission_timeout();
            }
        });
        let request = Box::new(request.map(Body::new));
        handle_request(pool.clone(), router.clone(), connection.clone(), request)
    });
    let http = builder.serve_connection(TokioIo::new(stream), service);
    tokio::pin!(http);
    let result = match shutdown.run_until_cancelled(&mut http).await {
        Some(result) => result,
        None => {
            http.as_mut().graceful_shutdown();
            http.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "API connection failed");
    }
    let lingering = async {
        while socket.measure_queues().send_bytes > 0 {
            tokio::time::sleep(LINGER_POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(LINGER_TIMEOUT, lingering).await;
}

fn configure_http(spawner: Spawner) -> Builder<Spawner> {
    let mut builder = Builder::new(spawner);
    builder
        .http1()
        .timer(TokioTimer::new())
        .max_buf_size(HTTP_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // A client that fails over cancels all its open requests at once.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_send_buf_size(HTTP_BUFFER_BYTES);
    builder
}
