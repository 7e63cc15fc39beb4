//! One authenticated connection, and one request's view of it.

use std::collections::VecDeque;
use std::sync::Arc;

use delmora_types::Slot;
use parking_lot::Mutex;

use super::admission_window::AdmissionWindow;
use super::client::{Client, ClientRegistry};
use super::connection_table::TableEntry;
use super::memory::{ConnectionMemory, Reservation};
use super::scheduler::{JobQueue, WorkClass};
use super::socket::Socket;
use super::task_group::Spawner;
use crate::access::{Identity, Roles};
use crate::error::ApiError;

pub(crate) struct Connection {
    pub client: Arc<Client>,
    pub roles: Roles,
    /// The Unix time at which the client's certificate chain expires.
    pub expires_at_seconds: Option<i64>,
    pub socket: Socket,
    pub memory: Arc<ConnectionMemory>,
    pub jobs: JobQueue,
    pub admission_window: AdmissionWindow,
    /// Runs the connection's requests.
    pub spawner: Spawner,
    /// Responses without a body that wait in the HTTP library for the socket to become writable.
    pub blocked_responses: Mutex<Vec<Arc<Reservation>>>,
    /// The slots of the last proofs in responses to requests that want each proof once.
    pub proved_slots: Mutex<VecDeque<Slot>>,
}

impl Connection {
    pub fn new(
        registry: &ClientRegistry,
        identity: Identity,
        socket: Socket,
        spawner: Spawner,
    ) -> Arc<Self> {
        let client = registry.get_or_create_client(identity.client);
        Arc::new(Self {
            roles: identity.roles,
            expires_at_seconds: identity.expires_at_seconds,
            socket,
            memory: client.memory.add_connection(),
            jobs: registry.create_job_queue(&client),
            admission_window: AdmissionWindow::new(registry.open_submission_count.clone()),
            spawner,
            blocked_responses: Mutex::default(),
            proved_slots: Mutex::default(),
            client,
        })
    }

    /// Updates the charges that follow the state of the socket.
    pub fn measure_memory(&self) {
        let queues = self.socket.measure_queues();
        self.memory
            .set_kernel_bytes(queues.send_bytes + queues.receive_bytes);
        if !self.socket.is_write_blocked() {
            *self.blocked_responses.lock() = Vec::new();
        }
    }
}

impl TableEntry for Arc<Connection> {
    fn get_socket(&self) -> &Socket {
        &self.socket
    }

    fn is_busy(&self) -> bool {
        self.memory.has_requests()
    }

    /// A new connection is never refused, because a health probe can share its address with the
    /// client that holds all the others.
    fn is_replaceable(&self, _: usize, _: usize) -> bool {
        true
    }
}

/// The party to which the work and the memory of one request are charged.
#[derive(Clone)]
pub(crate) struct Caller {
    pub connection: Arc<Connection>,
    /// Held until the last byte of the response is written to the socket.
    pub reservation: Arc<Reservation>,
}

impl Caller {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self {
            reservation: Arc::new(connection.memory.start_reservation()),
            connection,
        }
    }

    /// Returns keys that identify the client and the connection while `self` exists.
    pub fn get_flow_keys(&self) -> [usize; 2] {
        let connection = &self.connection;
        [
            Arc::as_ptr(&connection.client).addr(),
            Arc::as_ptr(connection).addr(),
        ]
    }

    /// Runs `job` on a blocking thread. It stays charged if the request is cancelled.
    pub async fn run_job<T: Send + 'static>(
        &self,
        class: WorkClass,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let caller = self.clone();
        let charged_job = move || {
            let _caller = caller;
            job()
        };
        self.connection.jobs.run_job(class, charged_job).await
    }
}
