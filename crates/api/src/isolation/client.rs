//! The resources that all connections of one client share.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};

use delmora_types::{AbsenceCertificate, AbsenceClaim};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::batcher::Batcher;
use super::memory::{ClientMemory, MemoryBudget, Reservation};
use super::scheduler::{ATTESTATIONS_PER_CLIENT, JobQueue, Semaphores};
use super::task_group::{Spawner, TaskGroup};
use crate::access::ClientId;
use crate::limits::Limits;

/// It exceeds what the client library sends of transfers that it knows to have expired.
pub(crate) const MAX_WAITING_EXPIRY_COUNT: usize = 16_000;

type AbsenceBatcher = Batcher<(Vec<AbsenceClaim>, Arc<Reservation>), Vec<AbsenceCertificate>>;

pub(crate) struct Client {
    pub id: ClientId,
    pub memory: Arc<ClientMemory>,
    /// Runs the client's connections.
    pub spawner: Spawner,
    /// One for each client: a certificate has hashes of the other claims in its batch.
    pub absence_requests: Arc<AbsenceBatcher>,
    /// The same for claims that can wait for the peers' cold stores.
    pub history_absence_requests: Arc<AbsenceBatcher>,
    /// The expired transfers of its submissions that wait for their proofs.
    pub waiting_expiries: Arc<Semaphore>,
    semaphores: Semaphores,
}

/// The clients that have a connection or a running job.
pub(crate) struct ClientRegistry {
    pub memory: Arc<MemoryBudget>,
    /// The submissions that wait for blocks.
    pub open_submission_count: Arc<AtomicUsize>,
    /// See [`TaskGroup::run_tasks`].
    backlog_count: Arc<AtomicUsize>,
    semaphores: Semaphores,
    max_queued_jobs: usize,
    clients: Mutex<HashMap<ClientId, Weak<Client>>>,
}

impl ClientRegistry {
    pub fn new(limits: &Limits) -> Self {
        Self {
            memory: MemoryBudget::new(limits.max_memory_bytes),
            open_submission_count: Arc::default(),
            backlog_count: Arc::default(),
            semaphores: Semaphores::for_server(limits.thread_count),
            max_queued_jobs: limits.max_queued_jobs_per_connection,
            clients: Mutex::default(),
        }
    }

    pub fn get_or_create_client(&self, id: ClientId) -> Arc<Client> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&id).and_then(Weak::upgrade) {
            return client;
        }
        let (group, spawner) = TaskGroup::new();
        tokio::spawn(group.run_tasks(self.backlog_count.clone()));
        let client = Arc::new(Client {
            id: id.clone(),
            memory: self.memory.add_client(),
            spawner,
            absence_requests: Batcher::new(AbsenceClaim::MAX_COUNT, ATTESTATIONS_PER_CLIENT),
            history_absence_requests: Batcher::new(
                AbsenceClaim::MAX_COUNT,
                ATTESTATIONS_PER_CLIENT,
            ),
            waiting_expiries: Arc::new(Semaphore::new(MAX_WAITING_EXPIRY_COUNT)),
            semaphores: Semaphores::for_client(),
        });
        clients.insert(id, Arc::downgrade(&client));
        client
    }

    pub fn create_job_queue(&self, client: &Client) -> JobQueue {
        let (server, client) = (self.semaphores.clone(), client.semaphores.clone());
        JobQueue::new(server, client, self.max_queued_jobs)
    }

    pub fn remove_unused_clients(&self) {
        let mut clients = self.clients.lock();
        clients.retain(|_, client| client.strong_count() > 0);
    }
}
