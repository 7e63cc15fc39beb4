//! The open connections, and the enforcement of the limits on their number and memory.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::access::{ClientId, Identity};
use crate::isolation::client::ClientRegistry;
use crate::isolation::connection::Connection;
use crate::isolation::connection_table::{ConnectionTable, Registration, TableEntry};
use crate::isolation::memory::Priority;
use crate::isolation::socket::Socket;
use crate::isolation::task_group::TaskGroup;
use crate::state::State;

/// How often the kernel's queues are measured. At 1 Gbit/s they grow by 31 MB in between.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);
/// Descriptors that are left to the stores, or half of a lower limit.
const STORAGE_DESCRIPTOR_COUNT: usize = 2048;
const DESCRIPTORS_PER_PEER: usize = 3;
/// One TLS handshake may be in progress for this many of `max_connections`.
const CONNECTIONS_PER_HANDSHAKE: usize = 4;

pub(super) struct ConnectionPool {
    pub state: Arc<State>,
    pub connections: ConnectionTable<Arc<Connection>>,
    /// Separate, so that a client without a certificate cannot displace one that has one.
    pub handshakes: ConnectionTable<Socket>,
    clients: ClientRegistry,
}

impl ConnectionPool {
    pub fn new(state: Arc<State>) -> Arc<Self> {
        let pool = Self {
            connections: ConnectionTable::new(),
            handshakes: ConnectionTable::new(),
            clients: ClientRegistry::new(&state.compute_scaled_limits()),
            state,
        };
        let max_connections = pool.get_max_connections();
        if max_connections < pool.state.compute_scaled_limits().max_connections {
            tracing::warn!(
                max_connections,
                "RLIMIT_NOFILE limits the API's connections"
            );
        }
        Arc::new(pool)
    }

    /// Returns `max_connections`, or less if the peer links and the stores need the descriptors.
    fn get_max_connections(&self) -> usize {
        let limit = rlimit::Resource::NOFILE.get_soft();
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let reserved_count = STORAGE_DESCRIPTOR_COUNT.min(limit / 2)
            + DESCRIPTORS_PER_PEER * self.state.genesis.get_validator_count();
        let handshake_count =
            limit.saturating_sub(reserved_count) / (CONNECTIONS_PER_HANDSHAKE + 1);
        (handshake_count.max(1) * CONNECTIONS_PER_HANDSHAKE)
            .min(self.state.compute_scaled_limits().max_connections)
    }

    /// Returns `None` if `entry` is refused.
    fn register_entry<T: TableEntry>(
        &self,
        table: &ConnectionTable<T>,
        client: ClientId,
        entry: T,
        max_count: usize,
    ) -> Option<Registration<T>> {
        while table.is_full(&client, max_count) {
            let (metrics, owner) = (&self.state.metrics, table.evict_entry(&client, max_count));
            metrics.refused_connections.inc();
            let Some(owner) = owner else {
                let cause = format_args!("the limit of {max_count} handshakes is reached");
                metrics.report_closure("max_connections", &client, cause);
                return None;
            };
            let cause = format_args!("it has the largest share of {max_count} connections");
            metrics.report_closure("max_connections", &owner, cause);
        }
        Some(table.insert_entry(client, entry))
    }

    /// Returns `None` if the handshakes in progress leave no capacity for `socket`.
    pub fn register_handshake(
        &self,
        address: IpAddr,
        socket: Socket,
    ) -> Option<Registration<Socket>> {
        let max_count = (self.get_max_connections() / CONNECTIONS_PER_HANDSHAKE).max(1);
        let client = ClientId::Address(address);
        self.register_entry(&self.handshakes, client, socket, max_count)
    }

    /// Runs `serve` and the tasks that it spawns within the client's share, until it returns or
    /// the socket is closed.
    pub fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
        &self,
        identity: Identity,
        socket: Socket,
        serve: impl FnOnce(Arc<Connection>) -> F,
    ) {
        let (group, spawner) = TaskGroup::new();
        let connection = Connection::new(&self.clients, identity, socket.clone(), spawner);
        let (client, max_count) = (connection.client.id.clone(), self.get_max_connections());
        let Some(registration) =
            self.register_entry(&self.connections, client, connection.clone(), max_count)
        else {
            return;
        };
        let closed = socket.closed.clone();
        let serving = socket.limit_reads(serve(connection.clone()));
        let serving = futures_util::FutureExt::map(serving, move |()| {
            socket.close_socket();
        });
        connection.spawner.spawn_task(serving);
        connection.client.spawner.spawn_task(async move {
            closed.run_until_cancelled(group.run_nested_tasks()).await;
            drop(registration);
        });
    }

    /// Measures the connections and enforces the memory limit, for ever.
    pub async fn monitor_memory(&self) {
        loop {
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            for connection in self.connections.list_by_client().iter().flatten() {
                connection.measure_memory();
            }
            let max_bytes = self.state.compute_scaled_limits().max_memory_bytes;
            self.clients.memory.set_max_bytes(max_bytes);
            self.enforce_memory_limit();
            self.clients.remove_unused_clients();
            self.update_gauges();
        }
    }

    pub fn update_gauges(&self) {
        let (metrics, used_bytes) = (&self.state.metrics, self.clients.memory.get_used_bytes());
        metrics.memory_bytes.set(used_bytes as i64);
        let connection_count = self.connections.get_entry_count();
        metrics.connections.set(connection_count as i64);
    }

    /// Closes the largest connections of each client that is far beyond its share. Refusals cannot
    /// prevent that: connections, kernel queues and unread responses are charged after the fact.
    pub fn enforce_memory_limit(&self) {
        let get_bytes = |connection: &Arc<Connection>| connection.memory.get_used_bytes();
        let sum_bytes = |connections: &[Arc<Connection>]| connections.iter().map(get_bytes).sum();
        let mut clients: Vec<(usize, _)> = (self.connections.list_by_client().into_iter())
            .map(|mut connections| {
                connections.retain(|connection| !connection.socket.closed.is_cancelled());
                (sum_bytes(&connections), connections)
            })
            .collect();
        let mut total_bytes: usize = clients.iter().map(|(bytes, _)| bytes).sum();
        let max_bytes = self.clients.memory.get_max_bytes();
        let is_exceeded = |priority: Priority, client_bytes, total_bytes| {
            (priority.compute_headroom(client_bytes, total_bytes, max_bytes)).is_none()
        };
        clients.sort_unstable_by_key(|(bytes, _)| Reverse(*bytes));
        for (mut client_bytes, mut connections) in clients {
            if !is_exceeded(Priority::Completion, client_bytes, total_bytes) {
                return;
            }
            connections
                .sort_by_cached_key(|connection| (get_bytes(connection), !connection.is_busy()));
            while is_exceeded(Priority::Admission, client_bytes, total_bytes)
                && let Some(connection) = connections.pop()
            {
                let cause = format_args!("it holds {client_bytes} of {max_bytes} bytes");
                let metrics = &self.state.metrics;
                metrics.report_closure("max_memory_bytes", &connection.client.id, cause);
                client_bytes = client_bytes.saturating_sub(get_bytes(&connection));
                total_bytes = total_bytes.saturating_sub(get_bytes(&connection));
                connection.socket.close_socket();
            }
        }
    }
}
