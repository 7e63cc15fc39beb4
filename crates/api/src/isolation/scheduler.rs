//! Round-robin access to the blocking threads: between clients, then between their connections.

use std::sync::Arc;

use strum::{EnumCount, VariantArray};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::error::ApiError;

/// One client's open requests for the peers' attestations.
pub(super) const ATTESTATIONS_PER_CLIENT: usize = 4;
/// The core's limit on the open requests of one scope.
const MAX_ATTESTATION_COUNT: usize = 16;
/// Those of the live index that take no permit, because they are for the absences of many clients.
pub(crate) const SHARED_ATTESTATION_COUNT: usize = 2;

/// Kinds of work. Each has its own permits, so none waits for another.
#[derive(Clone, Copy, EnumCount, VariantArray)]
pub(crate) enum WorkClass {
    /// Parsing of one submission, and its search for a bad signature.
    Submit,
    /// The receipts and the response of an admitted submission, which wait for no new one.
    Completion,
    /// Encodings of blocks and results for read requests.
    Query,
    /// Receipts of lookups: one short job per block, which must not each wait for an encoding.
    Receipt,
    /// The JSON encodings of recent blocks, which followers of the chain wait for.
    Tip,
    /// Index lookups of read requests.
    Index,
    /// Searches of the history, parts of which are in the cold store.
    History,
    /// An open request for the peers' attestations. It takes no thread.
    Attestation,
    /// The same for an assertion that can wait for the peers' cold stores.
    HistoryAttestation,
    /// An open request about a coverage, besides one of those two permits. It takes no thread.
    Coverage,
    /// Decoding or encoding a whole chain state, which is in memory only during the job.
    LocalState,
    /// The same for a state in the cold store.
    ColdState,
    /// Block reads from the local disk.
    Archive,
    /// Reads from the cold store, which may not answer for a long time.
    ColdStore,
    /// Holding a local block that is charged to no client. It takes no thread.
    LocalBlock,
    /// The same for a block of the cold store.
    ColdBlock,
}

impl WorkClass {
    /// Returns the permits of a connection, a client and the server, for a validator with two cores.
    fn get_permit_counts(self) -> [usize; 3] {
        match self {
            Self::Query | Self::Receipt | Self::Tip => [1, 2, 1],
            Self::Submit
            | Self::Completion
            | Self::Index
            | Self::History
            | Self::Archive
            | Self::ColdStore => [1, 2, 2],
            Self::LocalBlock | Self::ColdBlock => [1, 2, 4],
            Self::LocalState | Self::ColdState => [1, 1, 1],
            // The other half stays free for absences.
            Self::Coverage => [2, 2, MAX_ATTESTATION_COUNT / 2],
            Self::Attestation => [
                ATTESTATIONS_PER_CLIENT,
                ATTESTATIONS_PER_CLIENT,
                MAX_ATTESTATION_COUNT - SHARED_ATTESTATION_COUNT,
            ],
            Self::HistoryAttestation => [
                ATTESTATIONS_PER_CLIENT,
                ATTESTATIONS_PER_CLIENT,
                MAX_ATTESTATION_COUNT,
            ],
        }
    }
}

/// One FIFO semaphore per [`WorkClass`].
#[derive(Clone)]
pub(crate) struct Semaphores([Arc<Semaphore>; WorkClass::COUNT]);

impl Semaphores {
    fn new(get_permit_count: impl Fn(WorkClass) -> usize) -> Self {
        Self(std::array::from_fn(|index| {
            Arc::new(Semaphore::new(get_permit_count(WorkClass::VARIANTS[index])))
        }))
    }

    /// The classes that only compute get a permit for each of `thread_count` threads.
    pub fn for_server(thread_count: usize) -> Self {
        use WorkClass::*;
        Self::new(|class| match (class, class.get_permit_counts()[2]) {
            (Submit | Completion | Query | Receipt | Tip, count) => count.max(thread_count),
            (_, count) => count,
        })
    }

    pub fn for_client() -> Self {
        Self::new(|class| class.get_permit_counts()[1])
    }

    fn acquire_permit(
        &self,
        class: WorkClass,
    ) -> impl Future<Output = OwnedSemaphorePermit> + use<> {
        let semaphore = self.0[class as usize].clone();
        async move { (semaphore.acquire_owned().await).expect("no semaphore is closed") }
    }
}

/// A position in a connection's queue, with the permits of the connection and its client.
pub(crate) type ClientPermit = [OwnedSemaphorePermit; 3];
/// The permits of a connection, its client and the server.
pub(crate) type Permit = (ClientPermit, OwnedSemaphorePermit);

/// One connection's access to the permits.
pub(crate) struct JobQueue {
    max_length: usize,
    capacity: Semaphores,
    connection: Semaphores,
    client: Semaphores,
    server: Semaphores,
}

impl JobQueue {
    pub fn new(server: Semaphores, client: Semaphores, max_length: usize) -> Self {
        Self {
            max_length,
            capacity: Semaphores::new(|_| max_length),
            connection: Semaphores::new(|class| class.get_permit_counts()[0]),
            client,
            server,
        }
    }

    pub async fn acquire_permit(&self, class: WorkClass) -> Result<Permit, ApiError> {
        let client_permits = self.acquire_client_permit(class).await?;
        Ok((client_permits, self.server.acquire_permit(class).await))
    }

    /// Runs `job` on a blocking thread.
    pub async fn run_job<T: Send + 'static>(
        &self,
        class: WorkClass,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let client_permits = self.acquire_client_permit(class).await?;
        let thread_permit = self.server.acquire_permit(class);
        let (sender, receiver) = oneshot::channel();
        // A task of its own, so that a free thread does not wait for a busy client's run queue.
        tokio::spawn(async move {
            let permits = (client_permits, thread_permit.await);
            if !sender.is_closed() {
                tokio::task::spawn_blocking(move || {
                    let output = job();
                    drop(permits);
                    let _ = sender.send(output);
                });
            }
        });
        let result = receiver.await;
        result.map_err(|_| ApiError::service_unavailable("a blocking job panicked"))
    }

    async fn acquire_client_permit(&self, class: WorkClass) -> Result<ClientPermit, ApiError> {
        let capacity = self.capacity.0[class as usize].clone();
        let queued = capacity.try_acquire_owned().map_err(|_| {
            ApiError::too_many_requests("max_queued_jobs_per_connection", self.max_length)
        })?;
        let connection = self.connection.acquire_permit(class).await;
        Ok([queued, connection, self.client.acquire_permit(class).await])
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_job_does_not_wait_for_the_connections_of_another_client() {
        let server = Semaphores::for_server(1);
        let busy_thread = server.acquire_permit(WorkClass::Query).await;
        let completed_count = Arc::new(AtomicUsize::new(0));
        let spawn_job = |client: &Semaphores| {
            let queue = JobQueue::new(server.clone(), client.clone(), 1);
            let completed_count = completed_count.clone();
            let job = move || completed_count.fetch_add(1, Relaxed);
            tokio::spawn(async move { queue.run_job(WorkClass::Query, job).await })
        };
        let busy_client = Semaphores::for_client();
        let _backlog = [(); 40].map(|()| spawn_job(&busy_client));
        let job = spawn_job(&Semaphores::for_client());
        tokio::task::yield_now().await;
        drop(busy_thread);
        assert_eq!(job.await.unwrap().unwrap(), 2);
    }
}
