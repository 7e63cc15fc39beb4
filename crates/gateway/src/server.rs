//! The listener, and who may use it: a client with a certificate, or else a program on this machine.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::http::uri::Authority;
use axum::http::{Request, StatusCode, header};
use axum::response::IntoResponse;
use delmora_client::TlsConfig;
use delmora_types::file::check_secret_mode;
use delmora_types::pem::separate_sections;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::gateway::Gateway;
use crate::http_error::HttpError;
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

fn load_sections<T: PemObject>(path: &Path) -> Result<Vec<T>> {
    let parse_file = || {
        let content = separate_sections(&std::fs::read(path)?);
        let sections = T::pem_slice_iter(&content).collect::<Result<Vec<_>, _>>()?;
        ensure!(
            !sections.is_empty(),
            "the file has no PEM section of the expected type"
        );
        Ok(sections)
    };
    parse_file().with_context(|| path.display().to_string())
}

fn build_acceptor(files: &TlsConfig) -> Result<TlsAcceptor> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = rustls::RootCertStore::empty();
    for certificate in load_sections::<CertificateDer>(&files.ca_file)? {
        roots.add(certificate).context("ca_file")?;
    }
    let key = load_sections::<PrivateKeyDer>(&files.key_file)?.remove(0);
    check_secret_mode(&files.key_file)?;
    let mut config = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build()?,
        )
        .with_single_cert(load_sections(&files.certificate_file)?, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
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

/// A web page can make a browser send requests to loopback, also under a host name of its own.
fn check_source(request: &Request<Incoming>, has_tls: bool) -> Result<(), HttpError> {
    let detail = if request.headers().contains_key(header::ORIGIN) {
        "the request has an Origin header, and web pages may not use the gateway"
    } else if !has_tls && !has_loopback_host(request) {
        "without tls, the Host header must be localhost or a loopback address"
    } else {
        return Ok(());
    };
    Err(HttpError::new(StatusCode::FORBIDDEN, detail))
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    has_tls: bool,
) {
    let service = hyper::service::service_fn(move |request: Request<Incoming>| {
        let response = check_source(&request, has_tls).map(|()| router.clone().call(request));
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
        .header_read_timeout(IDLE_TIMEOUT);
    (builder.http2().max_concurrent_streams(MAX_STREAM_COUNT))
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    if let Err(error) = builder
        .serve_connection(TokioIo::new(stream), service)
        .await
    {
        tracing::debug!("a connection failed: {error}");
    }
}

/// A gateway that listens.
pub struct Server {
    gateway: Arc<Gateway>,
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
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
        Ok(Self {
            listener: bind_socket().with_context(|| format!("cannot listen on {address}"))?,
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
            tokio::spawn(async move {
                let _permit = permit;
                _ = stream.set_nodelay(true);
                let Some(acceptor) = acceptor else {
                    return serve_connection(stream, router, false).await;
                };
                match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
                    Ok(Ok(stream)) => serve_connection(stream, router, true).await,
                    Ok(Err(error)) => {
                        tracing::info!("the TLS handshake with {peer} failed: {error}")
                    }
                    Err(_) => {}
                }
            });
        }
    }

    /// Serves requests until the future is dropped.
    pub async fn serve_requests(self) -> ! {
        tokio::select! {
            never = self.accept_connections() => never,
            never = self.gateway.follow_directory() => never,
        }
    }
}
