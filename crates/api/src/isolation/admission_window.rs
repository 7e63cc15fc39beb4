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
/// The waits for the I/O thread between a response and the admission that replaces it, with a margin for growth.
const IO_WAITS_PER_CYCLE: u32 = 4;

/// Up to this many open submissions of all connections are answered without a noticeable delay.
const MAX_OPEN_REQUEST_COUNT: usize = 1024;
/// A request below this size costs more than its transfers.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// No request waits this long for a block in a healthy network.
const LATE_REQUEST_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// The bytes of the requests that wait for admission.
    queued_bytes: usize,
    /// The admitted bytes of the requests that wait for blocks.
    open_bytes: usize,
    /// When each request of either kind was received, ascending.
    request_times: VecDeque<Instant>,
    /// What is added to [`QUEUE_TIME`] for waits that other clients cause. A smaller window would not shorten
    /// them, so it would shrink in every cycle.
    io_wait: Duration,
    /// The admitted bytes, which decay with the sum of those times, as of a time.
    recent_bytes: Option<(f64, Instant)>,
    delayed_at: Option<Instant>,
}

impl State {
    /// Returns whether the requests are late, and would be cheaper as a few large ones.
    fn has_late_small_requests(&self, now: Instant) -> bool {
        let times = &self.request_times;
        let max_bytes = times.len().saturating_sub(1) * SMALL_REQUEST_BYTES;
        (times.front()).is_some_and(|oldest| now - *oldest >= LATE_REQUEST_AGE)
            && self.queued_bytes + self.open_bytes < max_bytes
    }

    fn get_recent_bytes(&self, now: Instant) -> f64 {
        self.recent_bytes.map_or(0.0, |(byte_count, updated_at)| {
            byte_count * (-(now - updated_at).div_duration_f64(QUEUE_TIME + self.io_wait)).exp()
        })
    }
}

/// It counts each transfer as if it were signed alone, as clients do.
pub(crate) struct AdmissionWindow {
    state: Mutex<State>,
    /// The [`OpenRequest`]s of all connections.
    total_open_count: Arc<AtomicUsize>,
}

/// A request that stays in the window until this is dropped.
pub(crate) struct OpenRequest<'a> {
    window: &'a AdmissionWindow,
    received_at: Instant,
    queued_bytes: usize,
    admitted_bytes: usize,
}

impl OpenRequest<'_> {
    /// Records that `byte_count` of its bytes were admitted, and the others refused. The request has
    /// since waited `io_wait` for the I/O thread.
    pub fn record_admission(&mut self, byte_count: usize, io_wait: Duration) {
        let (mut state, now) = (self.window.state.lock(), Instant::now());
        state.queued_bytes -= std::mem::take(&mut self.queued_bytes);
        self.admitted_bytes += byte_count;
        state.open_bytes += byte_count;
        state.recent_bytes = Some((state.get_recent_bytes(now) + byte_count as f64, now));
        let total_wait = now - self.received_at;
        if total_wait >= QUEUE_TIME {
            state.delayed_at = Some(now);
        }
        let sample = match total_wait.saturating_sub(io_wait) < QUEUE_TIME {
            true => IO_WAITS_PER_CYCLE * io_wait.min(total_wait),
            false => Duration::ZERO,
        };
        state.io_wait = sample.max((3 * state.io_wait + sample) / 4);
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.queued_bytes -= self.queued_bytes;
        state.open_bytes -= self.admitted_bytes;
        let index = (state.request_times).partition_point(|time| *time < self.received_at);
        state.request_times.remove(index);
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

    /// Records a request of `byte_count` bytes that waits for admission.
    pub fn open_request(&self, byte_count: usize, received_at: Instant) -> OpenRequest<'_> {
        let mut state = self.state.lock();
        state.queued_bytes += byte_count;
        let index = (state.request_times).partition_point(|time| *time <= received_at);
        state.request_times.insert(index, received_at);
        self.total_open_count.fetch_add(1, Relaxed);
        OpenRequest {
            window: self,
            received_at,
            queued_bytes: byte_count,
            admitted_bytes: 0,
        }
    }

    /// Returns the bytes that the client should have open at most. Unless its requests are delayed,
    /// it may send `burst_bytes` at once, as after a failover.
    ///
    /// Late small requests close the window if they are delayed, or the server has many. The client
    /// then gathers its new transfers into one request, so a delay lowers the cost of a transfer.
    pub fn get_window_bytes(&self, burst_bytes: usize) -> usize {
        let (state, now) = (self.state.lock(), Instant::now());
        let is_delayed = (state.delayed_at).is_some_and(|time| now < time + DELAY_MEMORY);
        let is_busy = is_delayed || self.total_open_count.load(Relaxed) > MAX_OPEN_REQUEST_COUNT;
        if is_busy && state.has_late_small_requests(now) {
            return state.open_bytes;
        }
        let min_bytes = if is_delayed {
            MIN_QUEUE_BYTES
        } else {
            burst_bytes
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

    fn admit_request(
        window: &AdmissionWindow,
        byte_count: usize,
        delay: Duration,
    ) -> OpenRequest<'_> {
        let mut request = window.open_request(byte_count, Instant::now() - delay);
        request.record_admission(byte_count, Duration::ZERO);
        request
    }

    /// Admits `rate` bytes a second for 5 s, each after `delay`, and returns the window in MB.
    async fn measure_window(window: &AdmissionWindow, rate: usize, delay: Duration) -> usize {
        for _ in 0..500 {
            advance(STEP).await;
            admit_request(window, rate / 100, delay);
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
            let admit = |_| admit_request(window, byte_count, Duration::ZERO);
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

    /// KB682.
    #[tokio::test(start_paused = true)]
    async fn a_full_window_grows_while_only_the_io_thread_is_late() {
        let window = AdmissionWindow::new(Arc::default());
        let mut byte_count = 1_000_000;
        for _ in 0..5 {
            advance(QUEUE_TIME).await;
            let mut request = window.open_request(byte_count, Instant::now());
            advance(QUEUE_TIME).await;
            request.record_admission(byte_count, QUEUE_TIME);
            advance(QUEUE_TIME).await;
            drop(request);
            byte_count = window.get_window_bytes(BURST_BYTES);
        }
        assert!(
            (2_000_000..BURST_BYTES).contains(&byte_count),
            "{byte_count}"
        );
    }

    /// KB15.
    #[tokio::test(start_paused = true)]
    async fn small_requests_that_wait_for_admission_close_the_window() {
        let window = AdmissionWindow::new(Arc::default());
        let mut requests = [(); 20].map(|()| window.open_request(1000, Instant::now()));
        advance(LATE_REQUEST_AGE).await;
        requests[0].record_admission(1000, Duration::ZERO);
        assert_eq!(window.get_window_bytes(BURST_BYTES), 1000);
        drop(requests);
        assert_eq!(window.get_window_bytes(BURST_BYTES), MIN_QUEUE_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_wait_for_a_block_take_none_of_the_queue() {
        let window = AdmissionWindow::new(Arc::default());
        let open_bytes = admit_request(&window, 1000, Duration::ZERO);
        advance(Duration::from_secs(60)).await;
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES + 1000);
        drop(open_bytes);
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES);
    }
}
