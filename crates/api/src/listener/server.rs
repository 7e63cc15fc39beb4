//! The TCP listener and graceful shutdown.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::accept::{accept_socket, create_listener};
use super::handshake::Handshaker;
use super::http::serve_http;
use super::pool::ConnectionPool;
use crate::access::Identity;
use crate::config::{BindError, Config};
use crate::handle::Api;
use crate::routes;
use crate::tls::acceptor::Acceptor;
use crate::tls::monitor::monitor_certificates;

/// How long connections get to deliver their last responses at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

enum Listener {
    Plain(TcpListener),
    Tls(Handshaker),
}

/// A bound API listener.
pub struct Server {
    listener: Listener,
    local_addr: SocketAddr,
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
        let local_addr = listener.local_addr().map_err(convert_error)?;
        let listener = match acceptor {
            Some(acceptor) => {
                Listener::Tls(Handshaker::start(acceptor, listener).map_err(convert_error)?)
            }
            None => Listener::Plain(listener),
        };
        Ok(Self {
            listener,
            local_addr,
        })
    }

    /// Returns the bound address, which has the assigned port if `listen` had port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_addr
    }

    /// Runs `configure` on the thread of the TLS handshakes, if there is one.
    pub fn configure_handshake_thread(&self, configure: impl FnOnce() + Send + 'static) {
        if let Listener::Tls(handshaker) = &self.listener {
            handshaker.run_on_thread(configure);
        }
    }

    /// Serves `api` until `shutdown` completes, then answers every waiting request and returns.
    /// The backend must keep persisting submissions until then.
    pub async fn serve(self, api: Api, shutdown: impl Future<Output = ()>) {
        let pool = ConnectionPool::new(api.state.clone());
        let router = routes::build_router(api.state, matches!(self.listener, Listener::Tls(_)));
        let mut accepting = JoinSet::new();
        let acceptor = match self.listener {
            Listener::Plain(listener) => {
                accepting.spawn(accept_plain_connections(listener, pool.clone(), router));
                None
            }
            Listener::Tls(handshaker) => {
                let acceptor = handshaker.acceptor.clone();
                handshaker.spawn_listener(&mut accepting, pool.clone(), router);
                Some(acceptor)
            }
        };
        let monitoring = async {
            if let Some(acceptor) = &acceptor {
                monitor_certificates(acceptor, &pool.connections, &pool.state.metrics).await;
            }
        };
        tokio::select! {
            () = shutdown => {}
            _ = async { tokio::join!(monitoring, pool.monitor_memory()) } => {}
        }
        accepting.shutdown().await;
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
}

async fn accept_plain_connections(
    listener: TcpListener,
    pool: Arc<ConnectionPool>,
    router: Router,
) {
    loop {
        let (socket, address) = accept_socket(&listener).await;
        let identity = Identity::from_loopback_address(address);
        pool.spawn_connection(identity, socket.clone(), |connection| {
            serve_http(pool.clone(), router.clone(), connection, socket)
        });
        // The new connection reads its request before the next one can evict it as idle.
        tokio::task::yield_now().await;
    }
}
