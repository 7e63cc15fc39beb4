//! Accounting for the memory that clients make a validator hold.
//!
//! A client may hold a multiple of what remains free, and a connection a multiple of what remains
//! of its client's share. So the largest consumer is refused first, and a small one is admitted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::error::ApiError;

/// The TLS and HTTP buffers, the tasks and the kernel's socket structure of one connection.
const CONNECTION_BYTES: usize = 64 << 10;
/// Request memory that is charged with a connection, so that a small request is never refused.
const GUARANTEED_REQUEST_BYTES: usize = 16 << 10;
/// What the HTTP/2 tables keep of a stream. They double and never shrink, so the peak counts.
const STREAM_ENTRY_BYTES: usize = 1024;
/// The streams that HTTP/2 remembers after it has reset them.
const MAX_RESET_STREAMS: usize = 8192;
/// How long it remembers each.
const RESET_STREAM_RETENTION: Duration = Duration::from_secs(5);
/// The part of the limit that only the admitted work of small clients may use. The shares alone leave
/// a part only while the clients are few.
const COMPLETION_RESERVE_DIVISOR: usize = 16;
/// A client is small while it holds at most this part of the limit.
const SMALL_CLIENT_DIVISOR: usize = 128;
/// A [`Priority`] times this is the multiple of the free memory outside the reserve that a client may hold.
const UNRESERVED_FACTOR: usize = 3;

/// What memory is for. The value is the multiple of the free memory that a client may hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A buffer that only saves time: up to half of the limit.
    Cache = 1,
    /// New work: up to two thirds.
    Admission = 2,
    /// The response to admitted work: up to six sevenths. Beyond that, connections are closed.
    Completion = 6,
}

impl Priority {
    /// Returns the bytes that a client may add, or `None` if it exceeds its share.
    pub fn compute_headroom(
        self,
        client_bytes: usize,
        total_bytes: usize,
        max_bytes: usize,
    ) -> Option<usize> {
        let compute_share = |factor: usize, limit_bytes: usize| {
            let free_bytes = limit_bytes.saturating_sub(total_bytes);
            Some((factor * free_bytes).checked_sub(client_bytes)? / (factor + 1))
        };
        let headroom = compute_share(self as usize, max_bytes);
        if self == Self::Completion && client_bytes <= max_bytes / SMALL_CLIENT_DIVISOR {
            return headroom;
        }
        let unreserved_bytes = max_bytes - max_bytes / COMPLETION_RESERVE_DIVISOR;
        headroom.min(compute_share(
            UNRESERVED_FACTOR * self as usize,
            unreserved_bytes,
        ))
    }
}

/// The memory of all clients.
pub(crate) struct MemoryBudget {
    max_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` that belongs to no client.
    shared_bytes: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            max_bytes: max_bytes.into(),
            used_bytes: AtomicUsize::new(0),
            shared_bytes: AtomicUsize::new(0),
        })
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes.load(Relaxed)
    }

    pub fn set_max_bytes(&self, max_bytes: usize) {
        self.max_bytes.store(max_bytes, Relaxed);
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn add_client(self: &Arc<Self>) -> Arc<ClientMemory> {
        Arc::new(ClientMemory {
            budget: self.clone(),
            used_bytes: AtomicUsize::new(0),
        })
    }
}

/// A buffer that all clients share, which is charged to the budget until it is dropped.
struct SharedBuffer {
    bytes: Bytes,
    budget: Arc<MemoryBudget>,
}

impl AsRef<[u8]> for SharedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for SharedBuffer {
    fn drop(&mut self) {
        for counter in [&self.budget.used_bytes, &self.budget.shared_bytes] {
            counter.fetch_sub(self.bytes.len(), Relaxed);
        }
    }
}

/// The memory of one client.
pub(crate) struct ClientMemory {
    budget: Arc<MemoryBudget>,
    used_bytes: AtomicUsize,
}

impl ClientMemory {
    pub fn add_connection(self: &Arc<Self>) -> Arc<ConnectionMemory> {
        self.replace_charge(0, Usage::default().get_total_bytes());
        Arc::new(ConnectionMemory {
            client: self.clone(),
            usage: parking_lot::Mutex::default(),
        })
    }

    /// Returns whether all clients together hold over half of the budget.
    pub fn is_budget_half_used(&self) -> bool {
        self.budget.get_used_bytes() > self.budget.get_max_bytes() / 2
    }

    pub fn get_headroom(&self, priority: Priority) -> Option<usize> {
        let (budget, client_bytes) = (&self.budget, self.used_bytes.load(Relaxed));
        priority.compute_headroom(
            client_bytes,
            budget.get_used_bytes(),
            budget.get_max_bytes(),
        )
    }

    fn replace_charge(&self, old_bytes: usize, new_bytes: usize) {
        for counter in [&self.used_bytes, &self.budget.used_bytes] {
            counter.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        }
    }
}

#[derive(Default)]
struct Usage {
    request_bytes: usize,
    kernel_bytes: usize,
    open_count: usize,
    peak_open_count: usize,
    /// The times of the resets that HTTP/2 still remembers.
    reset_times: VecDeque<Instant>,
    peak_reset_count: usize,
}

impl Usage {
    fn get_total_bytes(&self) -> usize {
        let entry_count = self.peak_open_count + self.peak_reset_count;
        CONNECTION_BYTES
            + entry_count * STREAM_ENTRY_BYTES
            + self.request_bytes.max(GUARANTEED_REQUEST_BYTES)
            + self.kernel_bytes
    }
}

/// The memory of one connection.
pub(crate) struct ConnectionMemory {
    client: Arc<ClientMemory>,
    usage: parking_lot::Mutex<Usage>,
}

impl ConnectionMemory {
    pub fn get_used_bytes(&self) -> usize {
        self.usage.lock().get_total_bytes()
    }

    /// Charges `bytes` to the budget of all clients, unless shared buffers would exceed a quarter of it.
    pub fn share_buffer(&self, bytes: Bytes) -> Option<Bytes> {
        let (budget, byte_count) = (self.client.budget.clone(), bytes.len());
        budget.used_bytes.fetch_add(byte_count, Relaxed);
        let shared_bytes = budget.shared_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        let is_admitted = shared_bytes <= budget.get_max_bytes() / 4;
        let buffer = SharedBuffer { bytes, budget };
        is_admitted.then(|| Bytes::from_owner(buffer))
    }

    pub fn has_requests(&self) -> bool {
        self.usage.lock().open_count > 0
    }

    /// Records the measured size of the socket's queues.
    pub fn set_kernel_bytes(&self, byte_count: usize) {
        self.update_usage(|usage| usage.kernel_bytes = byte_count);
    }

    /// Records a request that was answered before the end of its body.
    pub fn add_reset_stream(&self, now: Instant) {
        self.update_usage(|usage| {
            let times = &mut usage.reset_times;
            times.drain(..times.partition_point(|time| *time + RESET_STREAM_RETENTION < now));
            if times.len() < MAX_RESET_STREAMS {
                times.push_back(now);
            }
            usage.peak_reset_count = usage.peak_reset_count.max(times.len());
        });
    }

    pub fn start_reservation(self: &Arc<Self>) -> Reservation {
        self.update_usage(|usage| {
            usage.open_count += 1;
            usage.peak_open_count = usage.peak_open_count.max(usage.open_count);
        });
        Reservation {
            connection: self.clone(),
            byte_count: AtomicUsize::new(0),
        }
    }

    fn has_capacity(&self, byte_count: usize, priority: Priority) -> bool {
        let request_bytes = self.usage.lock().request_bytes + byte_count;
        let headroom = self.client.get_headroom(priority);
        let remaining_bytes = headroom.and_then(|bytes| bytes.checked_sub(byte_count));
        request_bytes <= GUARANTEED_REQUEST_BYTES
            || remaining_bytes.is_some_and(|bytes| request_bytes <= priority as usize * bytes)
    }

    fn update_usage(&self, update: impl FnOnce(&mut Usage)) {
        let mut usage = self.usage.lock();
        let old_bytes = usage.get_total_bytes();
        update(&mut usage);
        self.client
            .replace_charge(old_bytes, usage.get_total_bytes());
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        self.client.replace_charge(self.get_used_bytes(), 0);
    }
}

/// Memory of one request, released on drop.
pub(crate) struct Reservation {
    connection: Arc<ConnectionMemory>,
    byte_count: AtomicUsize,
}

impl Reservation {
    /// Reserves `byte_count` more bytes before they are allocated.
    pub fn add_bytes(&self, byte_count: usize, priority: Priority) -> Result<(), ApiError> {
        if !self.connection.has_capacity(byte_count, priority) {
            let limit = self.connection.client.budget.get_max_bytes();
            return Err(ApiError::share_exhausted("max_memory_bytes", limit));
        }
        self.byte_count.fetch_add(byte_count, Relaxed);
        self.connection
            .update_usage(|usage| usage.request_bytes += byte_count);
        Ok(())
    }

    /// Sets the size to `byte_count` bytes that are already allocated, whatever the limit.
    pub fn set_bytes(&self, byte_count: usize) {
        let old_bytes = self.byte_count.swap(byte_count, Relaxed);
        self.connection.update_usage(|usage| {
            usage.request_bytes = usage.request_bytes + byte_count - old_bytes;
        });
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_bytes(0);
        self.connection.update_usage(|usage| usage.open_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn fill_connection(client: &Arc<ClientMemory>) -> Reservation {
        let reservation = client.add_connection().start_reservation();
        while reservation.add_bytes(4096, Priority::Admission).is_ok() {}
        reservation
    }

    #[test]
    fn only_the_reset_streams_that_were_remembered_together_stay_charged() {
        let connection = MemoryBudget::new(90 * MIB).add_client().add_connection();
        let (idle_bytes, start) = (connection.get_used_bytes(), Instant::now());
        for second in 0..10_000 {
            connection.add_reset_stream(start + Duration::from_secs(second));
        }
        assert_eq!(
            connection.get_used_bytes(),
            idle_bytes + 6 * STREAM_ENTRY_BYTES
        );
    }

    /// KB680.
    #[test]
    fn thousands_of_clients_leave_memory_for_their_admitted_requests() {
        let budget = MemoryBudget::new(1024 * MIB);
        let connect = |_| budget.add_client().add_connection().start_reservation();
        let reservations = Vec::from_iter((0..2000).map(connect));
        for reservation in reservations.iter().cycle().take(2000 * 100) {
            let _ = reservation.add_bytes(8 << 10, Priority::Admission);
        }
        for reservation in &reservations {
            assert!(reservation.add_bytes(8 << 10, Priority::Admission).is_err());
            reservation
                .add_bytes(24 << 10, Priority::Completion)
                .unwrap();
        }
    }

    /// KB910.
    #[test]
    fn clients_that_read_no_responses_leave_memory_for_new_work() {
        for client_count in [1, 3, 10] {
            let budget = MemoryBudget::new(256 * MIB);
            let clients = Vec::from_iter((0..client_count).map(|_| budget.add_client()));
            // Responses are charged after the fact, until their client would lose its connections.
            while clients
                .iter()
                .all(|client| client.get_headroom(Priority::Completion) > Some(0))
            {
                (clients.iter()).for_each(|client| client.replace_charge(0, 4096));
            }
            let headroom = budget.add_client().get_headroom(Priority::Admission);
            assert!(
                headroom > Some(10 * MIB / client_count),
                "{client_count}: {headroom:?}"
            );
        }
    }

    #[test]
    fn more_connections_do_not_enlarge_the_share_of_a_client() {
        let budget = MemoryBudget::new(90 * MIB);
        let client = budget.add_client();
        let reservations = [(); 20].map(|()| fill_connection(&client));
        let get_bytes = |reservation: &Reservation| reservation.byte_count.load(Relaxed);
        assert_eq!(get_bytes(&reservations[0]).div_ceil(MIB), 40);
        assert_eq!(get_bytes(&reservations[19]), GUARANTEED_REQUEST_BYTES);
        let connection_bytes = reservations.len() * Usage::default().get_total_bytes();
        assert!(budget.get_used_bytes() <= 60 * MIB + connection_bytes);
        assert!(get_bytes(&fill_connection(&budget.add_client())) > 12 * MIB);
        drop(reservations);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
