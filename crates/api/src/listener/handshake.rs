//! The TLS listener and its handshakes. They have a thread and an I/O driver of their own, so that a
//! burst of them delays no response, and a backlog of requests delays no handshake.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::accept::accept_socket;
use super::http::serve_http;
use super::pool::ConnectionPool;
use super::probe::serve_probe;
use crate::access::ClientId;
use crate::isolation::socket::Socket;
use crate::isolation::task_group::{Spawner, TaskGroup};
use crate::tls::acceptor::{Acceptor, get_failure_reason};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// These accepts take about as long as one turn of the handshakes.
const ACCEPTS_PER_TURN: usize = 8;

pub(super) struct Handshaker {
    pub acceptor: Acceptor,
    listener: TcpListener,
    runtime: Handle,
    queue: HandshakeQueue,
}

/// Runs handshakes on one thread, in equal turns for each address.
struct HandshakeQueue {
    thread: Spawner,
    groups: Mutex<HashMap<IpAddr, Weak<Spawner>>>,
}

impl HandshakeQueue {
    fn spawn_task(&self, address: IpAddr, task: impl Future<Output = ()> + Send + 'static) {
        let mut groups = self.groups.lock();
        let existing = groups.get(&address).and_then(Weak::upgrade);
        let spawner = existing.unwrap_or_else(|| {
            let (group, spawner) = TaskGroup::new();
            self.thread.spawn_task(group.run_nested_tasks());
            let spawner = Arc::new(spawner);
            groups.retain(|_, spawner| spawner.strong_count() > 0);
            groups.insert(address, Arc::downgrade(&spawner));
            spawner
        });
        let group_reference = spawner.clone();
        spawner.spawn_request(task.map(move |()| drop(group_reference)));
    }
}

impl Handshaker {
    /// Starts the thread, which exits when `self` and its handshakes are dropped.
    pub fn start(acceptor: Acceptor, listener: TcpListener) -> io::Result<Self> {
        let (group, thread) = TaskGroup::new();
        let (sender, receiver) = std::sync::mpsc::channel();
        let builder = std::thread::Builder::new().name("api-handshake".to_owned());
        builder.spawn(
            move || match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    drop(sender.send(Ok(runtime.handle().clone())));
                    // As a task, it takes turns with the listener.
                    drop(runtime.block_on(runtime.spawn(group.run_tasks(Arc::default()))));
                }
                Err(error) => drop(sender.send(Err(error))),
            },
        )?;
        let handle = receiver.recv().map_err(io::Error::other)??;
        let (groups, _context) = (Mutex::default(), handle.enter());
        Ok(Self {
            acceptor,
            listener: TcpListener::from_std(listener.into_std()?)?,
            runtime: handle.clone(),
            queue: HandshakeQueue { thread, groups },
        })
    }

    pub fn run_on_thread(&self, job: impl FnOnce() + Send + 'static) {
        self.runtime.spawn(async { job() });
    }

    /// Adds the task that accepts connections to `tasks`. The current runtime serves them.
    pub fn spawn_listener(
        self,
        tasks: &mut JoinSet<()>,
        pool: Arc<ConnectionPool>,
        router: Router,
    ) {
        let (serving_runtime, own_runtime) = (Handle::current(), self.runtime.clone());
        let accepting = async move {
            loop {
                for _ in 0..ACCEPTS_PER_TURN {
                    let (socket, address) = accept_socket(&self.listener).await;
                    let runtime = serving_runtime.clone();
                    self.spawn_connection(runtime, pool.clone(), router.clone(), socket, address);
                }
                tokio::task::yield_now().await;
            }
        };
        tasks.spawn_on(accepting, &own_runtime);
    }

    /// Authenticates the client, then serves it on `runtime` for as long as its certificate is valid.
    fn spawn_connection(
        &self,
        runtime: Handle,
        pool: Arc<ConnectionPool>,
        router: Router,
        mut socket: Socket,
        address: IpAddr,
    ) {
        let Some(registration) = pool.register_handshake(address, socket.clone()) else {
            return;
        };
        let accepting = self.acceptor.clone().accept_client(socket.clone());
        let (state, queued_socket) = (pool.state.clone(), socket.clone());
        let accepting = async move {
            // Under overload, most attempts are abandoned while they wait for this thread.
            if queued_socket.is_read_closed() {
                return Ok(None);
            }
            let (stream, session) = accepting.await?;
            let Some(session) = session else {
                // It stays within the thread, the count and the timeout of handshakes.
                let (group, spawner) = TaskGroup::new();
                tokio::select! {
                    () = serve_probe(state, ClientId::Address(address), spawner, stream) => {}
                    () = group.run_nested_tasks() => {}
                }
                return Ok(None);
            };
            Ok::<_, io::Error>(Some((stream, session)))
        };
        let (task, accepted) = accepting.remote_handle();
        self.queue.spawn_task(address, task);
        let closed = socket.closed.clone();
        let handshake = async move {
            let _registration = registration;
            let (stream, session) = match accepted.await {
                Ok(Some(accepted)) => accepted,
                Ok(None) => return,
                Err(error) => {
                    if let Some(error) = error.get_ref().and_then(|error| error.downcast_ref()) {
                        let (metrics, client) = (&pool.state.metrics, ClientId::Address(address));
                        metrics.report_closure(get_failure_reason(error), &client, error);
                    }
                    // Closing with unread data sends a reset, which would discard the TLS alert.
                    let _ = socket.shutdown().await;
                    let _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
                    return;
                }
            };
            let _context = runtime.enter();
            if let Err(error) = socket.move_to_current_runtime() {
                return tracing::debug!(%error, "API connection failed");
            }
            let (identity, serving_pool) = (session.identity.clone(), pool.clone());
            pool.spawn_connection(identity, socket, |connection| async move {
                let (state, client) = (serving_pool.state.clone(), connection.client.clone());
                tokio::select! {
                    biased;
                    error = session.chain.wait_until_invalid() => {
                        state.metrics.report_closure(get_failure_reason(&error), &client.id, error);
                    }
                    () = serve_http(serving_pool, router, connection, stream) => {}
                }
            });
        };
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake);
        tokio::spawn(closed.run_until_cancelled_owned(handshake));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_handshake_does_not_wait_for_the_backlog_of_another_address() {
        let (group, thread) = TaskGroup::new();
        let groups = Mutex::default();
        let queue = HandshakeQueue { thread, groups };
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        for host in [1; 40].into_iter().chain([2]) {
            let sender = sender.clone();
            queue.spawn_task(IpAddr::from([127, 0, 0, host]), async move {
                std::thread::sleep(Duration::from_millis(1));
                sender.send(host).unwrap();
            });
        }
        tokio::spawn(group.run_tasks(Arc::default()));
        assert_eq!(
            [receiver.recv().await, receiver.recv().await],
            [Some(1), Some(2)]
        );
    }
}
