//! Keeps a connection's backlog in its client, and out of the queues for threads and old receipts.
//!
//! A member's window counts only admitted transfers. A client that filled it would have seconds of
//! requests waiting for admission, which then refuses them as late (`journal/api-flow-control.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A connection may queue what was admitted for it in about this time.
const QUEUE_TIME: Duration = Duration::from_millis(750);
/// For this long after a request has waited for [`QUEUE_TIME`], the connection gets no burst.
const DELAY_MEMORY: Duration = Duration::from_secs(4);
const MIN_QUEUE_BYTES: usize = 32 << 10;

/// Up to this many open submissions of all connections are answered without a noticeable delay.
const MAX_OPEN_REQUEST_COUNT: usize = 1024;
/// A request below this size costs more than its transfers.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// No request waits this long for a block in a healthy network.
const LATE_REQUEST_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// The admitted bytes of the requests that wait for blocks.
    open_bytes: usize,
    /// When each of those requests was admitted, ascending.
    admission_times: VecDeque<Instant>,
    /// The admitted bytes, which decay with [`QUEUE_TIME`], as of a time.
    recent_bytes: Option<(f64, Instant)>,
    delayed_at: Option<Instant>,
}

impl State {
    /// Returns whether the open requests are late, and would be cheaper as a few large ones.
    fn has_late_small_requests(&self, now: Instant) -> bool {
        let times = &self.admission_times;
        (times.front()).is_some_and(|oldest| now - *oldest >= LATE_REQUEST_AGE)
            && self.open_bytes < times.len().saturating_sub(1) * SMALL_REQUEST_BYTES
    }

    fn get_recent_bytes(&self, now: Instant) -> f64 {
        self.recent_bytes.map_or(0.0, |(byte_count, updated_at)| {
            byte_count * (-(now - updated_at).div_duration_f64(QUEUE_TIME)).exp()
        })
    }
}

/// It counts each transfer as if it were signed alone, as clients do.
pub(crate) struct AdmissionWindow {
    state: Mutex<State>,
    /// The requests that wait for blocks, of all connections.
    total_open_count: Arc<AtomicUsize>,
}

/// Admitted bytes that stay in the window until this is dropped.
pub(crate) struct OpenBytes<'a> {
    window: &'a AdmissionWindow,
    byte_count: usize,
    admitted_at: Instant,
}

impl Drop for OpenBytes<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.open_bytes -= self.byte_count;
        let index = (state.admission_times).partition_point(|time| *time < self.admitted_at);
        state.admission_times.remove(index);
        self.window.total_open_count.fetch_sub(1, Relaxed);
    }
}

impl AdmissionWindow {
    /// All windows of a server share `total_open_count`.
    pub fn new(total_open_count: Arc<AtomicUsize>) -> Self {
        Self {
            state: Mutex::default(),
            total_open_count,
        }
    }

    /// Records that `byte_count` bytes of a request from `received_at` were admitted.
    pub fn record_admission(&self, byte_count: usize, received_at: Instant) -> OpenBytes<'_> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.open_bytes += byte_count;
        state.admission_times.push_back(now);
        self.total_open_count.fetch_add(1, Relaxed);
        state.recent_bytes = Some((state.get_recent_bytes(now) + byte_count as f64, now));
        if now - received_at >= QUEUE_TIME {
            state.delayed_at = Some(now);
        }
        OpenBytes {
            window: self,
            byte_count,
            admitted_at: now,
        }
    }

    /// Returns the bytes that the client should have open at most. Unless its requests are delayed,
    /// it may send `burst_bytes` at once, as after a failover.
    ///
    /// While the server has many open requests, late small ones close the window. The client then
    /// gathers its new transfers into one request, so a halt leaves a bounded number to answer.
    pub fn get_window_bytes(&self, burst_bytes: usize) -> usize {
        let (state, now) = (self.state.lock(), Instant::now());
        if self.total_open_count.load(Relaxed) > MAX_OPEN_REQUEST_COUNT
            && state.has_late_small_requests(now)
        {
            return state.open_bytes;
        }
        let min_bytes = match state.delayed_at {
            Some(delayed_at) if now < delayed_at + DELAY_MEMORY => MIN_QUEUE_BYTES,
            _ => burst_bytes,
        };
        state.open_bytes + min_bytes.max(state.get_recent_bytes(now) as usize)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const BURST_BYTES: usize = 8_000_000;
    const STEP: Duration = Duration::from_millis(10);

    /// Admits `rate` bytes a second for 5 s, each after `delay`, and returns the window in MB.
    async fn measure_window(window: &AdmissionWindow, rate: usize, delay: Duration) -> usize {
        for _ in 0..500 {
            advance(STEP).await;
            window.record_admission(rate / 100, Instant::now() - delay);
        }
        window.get_window_bytes(BURST_BYTES) / 1_000_000
    }

    #[tokio::test(start_paused = true)]
    async fn the_queue_is_the_recent_admissions_or_an_undelayed_burst() {
        let window = AdmissionWindow::new(Arc::default());
        assert_eq!(measure_window(&window, 2_000_000, STEP).await, 8);
        assert_eq!(measure_window(&window, 40_000_000, STEP).await, 30);
        assert_eq!(measure_window(&window, 2_000_000, QUEUE_TIME).await, 1);
        assert_eq!(measure_window(&window, 2_000_000, STEP).await, 8);
    }

    /// KB680.
    #[tokio::test(start_paused = true)]
    async fn late_small_requests_close_the_window_while_the_server_has_many() {
        let total_count = Arc::<AtomicUsize>::default();
        let [small, large, other] = [(); 3].map(|()| AdmissionWindow::new(total_count.clone()));
        let admit = |window, byte_count, count| {
            let admit = |_| AdmissionWindow::record_admission(window, byte_count, Instant::now());
            Vec::from_iter((0..count).map(admit))
        };
        let is_open = |window: &AdmissionWindow| window.get_window_bytes(BURST_BYTES) > BURST_BYTES;
        let (oldest, _large) = (admit(&small, 400, 1), admit(&large, 8000, 10));
        advance(LATE_REQUEST_AGE).await;
        let _recent = admit(&small, 400, 9);
        assert!(is_open(&small));
        let others = admit(&other, 400, MAX_OPEN_REQUEST_COUNT);
        assert_eq!(small.get_window_bytes(BURST_BYTES), 4000);
        assert!(is_open(&large) && is_open(&other));
        drop(oldest);
        assert!(is_open(&small));
        drop(others);
        assert_eq!(total_count.load(Relaxed), 19);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_wait_for_a_block_take_none_of_the_queue() {
        let window = AdmissionWindow::new(Arc::default());
        let open_bytes = window.record_admission(1000, Instant::now());
        advance(Duration::from_secs(60)).await;
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES + 1000);
        drop(open_bytes);
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES);
    }
}
