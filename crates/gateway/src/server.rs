//! The listener, and who may use it: a client with a certificate, or else an allowed user of this machine.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::Router;
use axum::http::uri::Authority;
use axum::http::{Request, StatusCode, header};
use axum::response::IntoResponse;
use delmora_api::{Acceptor, BindError, TlsConfig};
use delmora_types::file::check_secret_mode;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tower_service::Service;

use crate::config::{GatewayConfig, TlsFiles};
use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::local_user::find_user_id;
use crate::routes::build_router;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(3_600);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// With HTTP/1.1, each open payment has a connection.
const MAX_OPEN_FILE_COUNT: u64 = 65_536;
/// For the connections to validators.
const RESERVED_FILE_COUNT: u64 = 256;
const MAX_STREAM_COUNT: u32 = 65_536;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// It also limits a request's head.
const HTTP_BUFFER_BYTES: usize = 64 << 10;
/// A peer that takes no byte of a response for this long loses its connection, and with it its reservations.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Names the file by the gateway's setting.
fn describe_tls_error(error: &BindError) -> String {
    match error {
        BindError::TlsFile {
            setting,
            path,
            cause,
        } => {
            format!(
                "{} = {path:?}: {cause}",
                setting.trim_start_matches("client_")
            )
        }
        error => error.to_string(),
    }
}

fn build_acceptor(files: &TlsFiles) -> Result<Acceptor> {
    let acceptor = Acceptor::load(&TlsConfig {
        certificate_file: files.certificate_file.clone(),
        key_file: files.key_file.clone(),
        client_ca_file: files.ca_file.clone(),
        client_crl_file: files.crl_file.clone(),
    });
    let acceptor = acceptor.map_err(|error| anyhow!(describe_tls_error(&error)))?;
    check_secret_mode(&files.key_file)?;
    Ok(acceptor)
}

/// Applies changed files, and logs each new error.
async fn reload_tls_files(acceptor: Option<Acceptor>) -> ! {
    let Some(acceptor) = acceptor else {
        loop {
            std::future::pending::<()>().await;
        }
    };
    let mut last_errors = Vec::new();
    loop {
        sleep(RELOAD_INTERVAL).await;
        let acceptor = acceptor.clone();
        let errors = tokio::task::spawn_blocking(move || acceptor.reload_files()).await;
        let errors = Vec::from_iter(
            errors
                .iter()
                .flatten()
                .map(|error| describe_tls_error(error)),
        );
        for error in errors.iter().filter(|error| !last_errors.contains(*error)) {
            tracing::warn!(
                "tls.{error}; the previous content stays in force, with any further revocations that are readable"
            );
        }
        last_errors = errors;
    }
}

fn has_loopback_host(request: &Request<Incoming>) -> bool {
    let parse_header = || Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok();
    (request.uri().authority().cloned().or_else(parse_header)).is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host
                .parse::<IpAddr>()
                .is_ok_and(|address| address.is_loopback())
    })
}

/// Who has opened a connection.
enum Caller {
    Certified,
    AllowedUser,
    /// With the reason for its refusal.
    OtherUser(String),
}

fn identify_local_caller(config: &GatewayConfig, stream: &TcpStream, peer: SocketAddr) -> Caller {
    match stream
        .local_addr()
        .and_then(|address| find_user_id(peer, address))
    {
        Ok(user_id) if config.is_user_allowed(user_id) => Caller::AllowedUser,
        Ok(user_id) => Caller::OtherUser(format!(
            "the user {user_id} may not use this gateway; add it to allowed_user_ids, or set tls"
        )),
        Err(error) => Caller::OtherUser(format!(
            "without tls, the client's user must be known: {error}"
        )),
    }
}

/// A web page can make a browser send requests to loopback, also under a host name of its own.
fn check_source(request: &Request<Incoming>, caller: &Caller) -> Result<(), HttpError> {
    let detail = match caller {
        _ if request.headers().contains_key(header::ORIGIN) => {
            "the request has an Origin header, and web pages may not use the gateway"
        }
        Caller::Certified => return Ok(()),
        _ if !has_loopback_host(request) => {
            "without tls, the Host header must be localhost or a loopback address"
        }
        // A health check often runs as a user of its own.
        Caller::OtherUser(reason) if request.uri().path() != "/readyz" => reason,
        _ => return Ok(()),
    };
    Err(HttpError::new(StatusCode::FORBIDDEN, detail))
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    caller: Caller,
) {
    let service = hyper::service::service_fn(move |request: Request<Incoming>| {
        let response = check_source(&request, &caller).map(|()| router.clone().call(request));
        async move {
            match response {
                Ok(future) => future.await,
                Err(error) => Ok(error.into_response()),
            }
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .max_buf_size(HTTP_BUFFER_BYTES)
        .header_read_timeout(IDLE_TIMEOUT);
    (builder.http2().max_concurrent_streams(MAX_STREAM_COUNT))
        // A hub may cancel all its open requests at once.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    if let Err(error) = builder
        .serve_connection(TokioIo::new(stream), service)
        .await
    {
        tracing::debug!("a connection failed: {error}");
    }
}

/// Serves a client for as long as its certificate is valid.
async fn serve_tls_connection(
    acceptor: Acceptor,
    stream: TcpStream,
    peer: SocketAddr,
    router: Router,
) {
    match timeout(HANDSHAKE_TIMEOUT, acceptor.accept_stream(stream)).await {
        Ok(Ok((stream, Some(chain)))) => tokio::select! {
            biased;
            error = chain.wait_until_invalid() => tracing::info!("the connection of {peer} is closed: {error}"),
            () = serve_connection(stream, router, Caller::Certified) => {}
        },
        Ok(Ok((_, None))) => {
            tracing::info!("the TLS handshake with {peer} failed: it sent no certificate")
        }
        Ok(Err(error)) => tracing::info!("the TLS handshake with {peer} failed: {error}"),
        Err(_) => {}
    }
}

/// A gateway that listens.
pub struct Server {
    gateway: Arc<Gateway>,
    listener: TcpListener,
    acceptor: Option<Acceptor>,
}

impl Server {
    /// Loads the certificates and binds the address of the gateway's config.
    pub fn bind_listener(gateway: Arc<Gateway>) -> Result<Self> {
        let address = gateway.config.listen;
        let acceptor = gateway
            .config
            .tls
            .as_ref()
            .map(build_acceptor)
            .transpose()
            .context("tls")?;
        let bind_socket = || {
            let socket = if address.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(4_096)
        };
        let listener = bind_socket().with_context(|| format!("cannot listen on {address}"))?;
        if acceptor.is_none() {
            let find_own_user = || {
                let address = listener.local_addr()?;
                let stream = std::net::TcpStream::connect(address)?;
                find_user_id(stream.local_addr()?, address)
            };
            find_own_user().context("this kernel does not report the user of a connection (NETLINK_SOCK_DIAG), so set tls")?;
        }
        Ok(Self {
            listener,
            gateway,
            acceptor,
        })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    async fn accept_connections(&self) -> ! {
        let router = build_router(self.gateway.clone());
        let file_count = rlimit::increase_nofile_limit(MAX_OPEN_FILE_COUNT).unwrap_or(1_024);
        let connections = Arc::new(Semaphore::new(
            file_count.saturating_sub(RESERVED_FILE_COUNT).max(1) as usize,
        ));
        loop {
            let permit = connections.clone().acquire_owned().await;
            let (stream, peer) = match self.listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (router, acceptor) = (router.clone(), self.acceptor.clone());
            let gateway = self.gateway.clone();
            tokio::spawn(async move {
                let _permit = permit;
                _ = stream.set_nodelay(true);
                _ = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT));
                match acceptor {
                    Some(acceptor) => {
                        Box::pin(serve_tls_connection(acceptor, stream, peer, router)).await
                    }
                    None => {
                        let caller = identify_local_caller(&gateway.config, &stream, peer);
                        serve_connection(stream, router, caller).await
                    }
                }
            });
        }
    }

    /// Serves requests until the future is dropped.
    pub async fn serve_requests(self) -> ! {
        tokio::select! {
            never = self.accept_connections() => never,
            never = reload_tls_files(self.acceptor.clone()) => never,
            never = self.gateway.follow_directory() => never,
        }
    }
}
