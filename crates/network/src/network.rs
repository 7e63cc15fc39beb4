//! Starts and stops the network thread.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use delmora_types::SecretKey;
use mio::{Poll, Waker};

use crate::connector::Connector;
use crate::handle::SharedState;
use crate::reactor::{Reactor, WAKER_TOKEN};
use crate::resolver::{Resolver, create_system_lookup};
use crate::spill::SpillStore;
use crate::tls::TlsContext;
use crate::{Config, Handle, Handler, StartError, Topology, tcp};

/// Owns the network thread. Dropping it closes all connections and discards queued messages.
#[derive(Debug)]
pub struct Network {
    handle: Handle,
    thread: Option<JoinHandle<()>>,
}

impl Network {
    /// Binds `config.listen` and connects to the peers of `topology`. Also raises the
    /// process's soft limit on file descriptors to the hard limit. Messages that do not fit the
    /// memory budgets go through temporary files in `spill_directory`.
    pub fn start(
        config: &Config,
        topology: Topology,
        secret_key: &SecretKey,
        spill_directory: &Path,
        handler: impl Handler,
    ) -> Result<Self, StartError> {
        let listener = TcpListener::bind(config.listen).map_err(|cause| StartError::Bind {
            parameter: "listen",
            address: config.listen.to_string(),
            cause,
        })?;
        Self::start_with_listener(
            listener,
            config,
            topology,
            secret_key,
            spill_directory,
            handler,
        )
    }

    /// Like [`Network::start`], but accepts on `listener` and ignores `config.listen`.
    pub fn start_with_listener(
        listener: TcpListener,
        config: &Config,
        topology: Topology,
        secret_key: &SecretKey,
        spill_directory: &Path,
        handler: impl Handler,
    ) -> Result<Self, StartError> {
        if let Some(ip) = config.source_ip {
            tcp::create_socket(ip, Some(ip)).map_err(|cause| StartError::Bind {
                parameter: "source_ip",
                address: ip.to_string(),
                cause,
            })?;
        }
        rlimit::increase_nofile_limit(u64::MAX)?;

        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let tls = TlsContext::new(&topology, secret_key)?;
        let connector = Connector::new(
            poll.registry().try_clone()?,
            tcp::prepare_listener(listener)?,
            config.source_ip,
            tls,
            Resolver::new(
                config.parse_overrides()?,
                create_system_lookup(config.source_ip),
            ),
        )?;
        let spill_store = SpillStore::start(spill_directory.to_owned())?;
        let shared = Arc::new(SharedState::new(topology, waker, spill_store));
        let coalescing_interval = Duration::from_millis(config.coalescing_interval_ms.into());
        let reactor = Reactor::new(poll, connector, Arc::clone(&shared), coalescing_interval);
        let thread = thread::Builder::new()
            .name("network".into())
            .spawn(|| reactor.run_loop(handler))?;
        Ok(Self {
            handle: Handle(shared),
            thread: Some(thread),
        })
    }

    /// Returns a handle for sending messages and reading counters.
    pub fn get_handle(&self) -> Handle {
        self.handle.clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        let shared = &self.handle.0;
        shared.is_stopping.store(true, Ordering::Release);
        shared.ready_links.request_turn();
        if self
            .thread
            .take()
            .is_some_and(|thread| thread.join().is_err())
        {
            tracing::error!("the network thread panicked");
        }
    }
}
