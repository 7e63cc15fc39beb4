//! Establishes the connection to one validator, with one attempt at a time.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::dialer::connect_host;
use super::health::{Health, Urgency};
use super::socket::{Socket, SocketHandle};
use crate::error::RequestError;
use crate::failover::timing::{HANDSHAKE_TIMEOUT, MAX_REQUEST_TIMEOUT};
use crate::tls::{DiagnosedStream, TlsClient};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

#[derive(Clone)]
pub(super) struct Target {
    pub host: String,
    pub port: u16,
    pub source_ip: Option<IpAddr>,
    pub tls: Option<TlsClient>,
}

#[derive(Clone)]
pub(super) struct Sender {
    pub requests: SendRequest<Full<Bytes>>,
    pub failure: Arc<OnceLock<RequestError>>,
    pub has_short_ack_delay: bool,
    socket: SocketHandle,
}

#[derive(Default)]
struct State {
    sender: Option<Sender>,
    release_count: u64,
    health: Health,
    /// Until that time, requests fail with the error of the last connection.
    backoff: Option<(Instant, RequestError)>,
}

impl State {
    fn record_failure(&mut self, connected_at: Instant, error: RequestError) {
        self.sender = None;
        // The next attempt reloads the certificates, which an operator may have replaced.
        if !matches!(error, RequestError::Certificate(_)) {
            let delay = self.health.record_failure(connected_at.elapsed());
            self.backoff = Some((Instant::now() + delay, error));
        }
    }
}

pub(super) struct Connector {
    target: Target,
    state: Arc<Mutex<State>>,
    /// The attempt to connect, which concurrent requests share. It outlasts the request that started it.
    attempt: tokio::sync::Mutex<JoinSet<Result<Sender, RequestError>>>,
    /// The bytes that all its sockets have read.
    read_count: Arc<AtomicU64>,
}

impl Connector {
    pub fn new(target: Target) -> Self {
        Self {
            target,
            state: Arc::default(),
            attempt: Default::default(),
            read_count: Arc::default(),
        }
    }

    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    pub fn release_sender(&self) {
        let mut state = self.state.lock();
        state.release_count += u64::from(state.sender.take().is_some());
    }

    pub fn get_release_count(&self) -> u64 {
        self.state.lock().release_count
    }

    pub fn record_response(&self) {
        self.state.lock().health.clear_silence();
    }

    /// An attempt to connect has its own timeouts, and is never broken.
    pub fn is_broken(&self, urgency: Urgency) -> bool {
        let State { sender, health, .. } = &mut *self.state.lock();
        sender.as_ref().is_some_and(|sender| {
            let backoff = sender.socket.get_retransmission_backoff();
            health.record_timeout(Instant::now(), backoff, self.get_read_count(), urgency)
        })
    }

    /// Returns the open connection, or the error that delays the next attempt.
    fn find_sender(&self) -> Option<Result<Sender, RequestError>> {
        let state = self.state.lock();
        let sender = (state.sender.as_ref()).filter(|sender| !sender.requests.is_closed());
        sender.cloned().map(Ok).or_else(|| {
            let (ends_at, error) = state.backoff.as_ref()?;
            (Instant::now() < *ends_at).then(|| Err(error.clone()))
        })
    }

    pub async fn get_sender(&self) -> Result<Sender, RequestError> {
        if let Some(result) = self.find_sender() {
            return result;
        }
        let mut attempt = self.attempt.lock().await;
        // An attempt may have ended long ago, so only the state that it left counts.
        drop(attempt.try_join_next());
        if let Some(result) = self.find_sender() {
            return result;
        }
        if attempt.is_empty() {
            let (state, read_count) = (self.state.clone(), self.read_count.clone());
            attempt.spawn(connect_target(self.target.clone(), state, read_count));
        }
        let result = attempt.join_next().await.and_then(Result::ok);
        result.unwrap_or_else(|| Err(RequestError::from_transport("the runtime shut down")))
    }
}

/// Stores a new connection or its failure in `state`.
async fn connect_target(
    target: Target,
    state: Arc<Mutex<State>>,
    read_count: Arc<AtomicU64>,
) -> Result<Sender, RequestError> {
    let credentials = (target.tls.as_ref().map(TlsClient::reload_credentials)).transpose()?;
    let dialing = connect_host(&target.host, target.port, target.source_ip);
    let stream = (timeout(MAX_REQUEST_TIMEOUT, dialing).await)
        .map_err(|_| RequestError::Timeout(MAX_REQUEST_TIMEOUT))?
        .map_err(RequestError::from_transport)?;
    let handshake = Handshake {
        connected_at: Instant::now(),
        has_short_ack_delay: delmora_tcp::has_short_ack_delay(&stream),
        state,
        read_count,
    };
    handshake.state.lock().health.clear_silence();
    let socket = Socket::new(stream);
    let handle = socket.get_handle();
    let start_session = async {
        let Some(tls) = credentials else {
            return handshake.start_http2(socket, handle).await;
        };
        let stream = (timeout(HANDSHAKE_TIMEOUT, tls.connect_stream(&target.host, socket)).await)
            .map_err(|_| RequestError::Timeout(HANDSHAKE_TIMEOUT))??;
        handshake.start_http2(stream, handle).await
    };
    let record_failure = |error: &RequestError| {
        (handshake.state.lock()).record_failure(handshake.connected_at, error.clone());
    };
    start_session.await.inspect_err(record_failure)
}

/// An attempt whose TCP connection is established.
struct Handshake {
    connected_at: Instant,
    has_short_ack_delay: bool,
    state: Arc<Mutex<State>>,
    read_count: Arc<AtomicU64>,
}

impl Handshake {
    async fn start_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        socket: SocketHandle,
    ) -> Result<Sender, RequestError> {
        let failure = Arc::new(OnceLock::new());
        let stream = DiagnosedStream {
            stream,
            failure: failure.clone(),
            read_count: self.read_count.clone(),
        };
        let (requests, connection) = Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(256 << 10)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(|error| find_cause(&failure, error))?;
        let sender = Sender {
            requests,
            failure: failure.clone(),
            has_short_ack_delay: self.has_short_ack_delay,
            socket,
        };
        self.state.lock().sender = Some(sender.clone());
        // The connection ends when its last sender is dropped, so its task must not own `state`.
        let (state, connected_at) = (Arc::downgrade(&self.state), self.connected_at);
        tokio::spawn(async move {
            drop(connection.await);
            let Some(state) = state.upgrade() else { return };
            let mut state = state.lock();
            if (state.sender.as_ref()).is_some_and(|sender| Arc::ptr_eq(&sender.failure, &failure))
            {
                let error = find_cause(&failure, "the validator closed the connection");
                state.record_failure(connected_at, error);
            }
        });
        Ok(sender)
    }
}

/// Returns the `failure` of the stream, which says more than the `error` of HTTP/2.
pub(super) fn find_cause(
    failure: &OnceLock<RequestError>,
    error: impl std::fmt::Display,
) -> RequestError {
    (failure.get().cloned()).unwrap_or_else(|| RequestError::from_transport(error))
}
