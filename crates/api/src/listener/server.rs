//! The TCP listener and graceful shutdown.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

use super::handshake::Handshaker;
use super::http::serve_http;
use super::pool::ConnectionPool;
use crate::access::Identity;
use crate::config::{BindError, Config};
use crate::handle::Api;
use crate::isolation::socket::Socket;
use crate::routes;
use crate::tls::acceptor::Acceptor;
use crate::tls::monitor::monitor_certificates;

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long connections get to deliver their last responses at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A bound API listener.
pub struct Server {
    listener: TcpListener,
    local_addr: SocketAddr,
    handshaker: Option<Handshaker>,
}

impl Server {
    /// Validates `config` and binds its address.
    pub async fn bind(config: &Config) -> Result<Self, BindError> {
        let address = config.listen;
        if config.tls.is_none() && !address.ip().is_loopback() {
            return Err(BindError::TlsRequired(address));
        }
        let acceptor = config.tls.as_ref().map(Acceptor::load).transpose()?;
        let convert_error = |error| BindError::Socket(address, error);
        let listener = create_listener(address).map_err(convert_error)?;
        let handshaker = acceptor.map(Handshaker::start).transpose();
        Ok(Self {
            local_addr: listener.local_addr().map_err(convert_error)?,
            listener,
            handshaker: handshaker.map_err(convert_error)?,
        })
    }

    /// Returns the bound address, which has the assigned port if `listen` had port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_addr
    }

    /// Serves `api` until `shutdown` completes, then answers every waiting request and returns.
    /// The backend must keep persisting submissions until then.
    pub async fn serve(self, api: Api, shutdown: impl Future<Output = ()>) {
        let pool = ConnectionPool::new(api.state.clone());
        let router = routes::build_router(api.state, self.handshaker.is_some());
        let accepting = async {
            loop {
                if let Err(error) = self.accept_connection(&pool, &router).await {
                    tracing::warn!(%error, "failed to accept an API connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
                // The new connection reads its request before the next one can evict it as idle.
                tokio::task::yield_now().await;
            }
        };
        let monitoring = async {
            if let Some(Handshaker { acceptor, .. }) = &self.handshaker {
                monitor_certificates(acceptor, &pool.connections, &pool.state.metrics).await;
            }
        };
        tokio::select! {
            () = shutdown => {}
            _ = async { tokio::join!(accepting, monitoring, pool.monitor_memory()) } => {}
        }
        drop(self);
        pool.handshakes.close_all();
        pool.state.shutdown.cancel();
        let draining = async {
            while pool.connections.get_entry_count() > 0 {
                sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        tokio::pin!(draining);
        if timeout(DRAIN_TIMEOUT, &mut draining).await.is_err() {
            tracing::debug!("closing the API connections that are still open at shutdown");
            pool.connections.close_all();
            draining.await;
        }
    }

    async fn accept_connection(
        &self,
        pool: &Arc<ConnectionPool>,
        router: &Router,
    ) -> io::Result<()> {
        let (stream, address) = self.listener.accept().await?;
        let (socket, address, router) = (Socket::new(stream)?, address.ip(), router.clone());
        match &self.handshaker {
            Some(handshaker) => handshaker.spawn_connection(pool.clone(), router, socket, address),
            None => {
                let identity = Identity::from_loopback_address(address);
                pool.spawn_connection(identity, socket.clone(), |connection| {
                    serve_http(pool.clone(), router, connection, socket)
                });
            }
        }
        Ok(())
    }
}

fn create_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
