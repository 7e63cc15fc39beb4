//! Keeps a connection's backlog in its client, and out of the queues for threads and old receipts.
//!
//! A member's window counts only admitted transfers. A client that filled it would have seconds of
//! requests waiting for admission, which then refuses them as late (`journal/api-flow-control.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A connection may queue what was admitted for it in about this time.
const QUEUE_TIME: Duration = Duration::from_millis(750);
/// For this long after a request has waited for [`QUEUE_TIME`], the connection gets no burst.
const DELAY_MEMORY: Duration = Duration::from_secs(4);
const MIN_QUEUE_BYTES: usize = 32 << 10;

#[derive(Default)]
struct State {
    /// The admitted bytes of the requests that wait for blocks.
    open_bytes: usize,
    /// The admitted bytes, which decay with [`QUEUE_TIME`], as of a time.
    recent_bytes: Option<(f64, Instant)>,
    delayed_at: Option<Instant>,
}

impl State {
    fn get_recent_bytes(&self, now: Instant) -> f64 {
        self.recent_bytes.map_or(0.0, |(byte_count, updated_at)| {
            byte_count * (-(now - updated_at).div_duration_f64(QUEUE_TIME)).exp()
        })
    }
}

/// It counts each transfer as if it were signed alone, as clients do.
#[derive(Default)]
pub(crate) struct AdmissionWindow(Mutex<State>);

/// Admitted bytes that stay in the window until this is dropped.
pub(crate) struct OpenBytes<'a>(&'a AdmissionWindow, usize);

impl Drop for OpenBytes<'_> {
    fn drop(&mut self) {
        self.0.0.lock().open_bytes -= self.1;
    }
}

impl AdmissionWindow {
    /// Records that `byte_count` bytes of a request from `received_at` were admitted.
    pub fn record_admission(&self, byte_count: usize, received_at: Instant) -> OpenBytes<'_> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.open_bytes += byte_count;
        state.recent_bytes = Some((state.get_recent_bytes(now) + byte_count as f64, now));
        if now - received_at >= QUEUE_TIME {
            state.delayed_at = Some(now);
        }
        OpenBytes(self, byte_count)
    }

    /// Returns the bytes that the client should have open at most. Unless its requests are delayed,
    /// it may send `burst_bytes` at once, as after a failover.
    pub fn get_window_bytes(&self, burst_bytes: usize) -> usize {
        let (state, now) = (self.0.lock(), Instant::now());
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
        let window = AdmissionWindow::default();
        assert_eq!(measure_window(&window, 2_000_000, STEP).await, 8);
        assert_eq!(measure_window(&window, 40_000_000, STEP).await, 30);
        assert_eq!(measure_window(&window, 2_000_000, QUEUE_TIME).await, 1);
        assert_eq!(measure_window(&window, 2_000_000, STEP).await, 8);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_wait_for_a_block_take_none_of_the_queue() {
        let window = AdmissionWindow::default();
        let open_bytes = window.record_admission(1000, Instant::now());
        advance(Duration::from_secs(60)).await;
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES + 1000);
        drop(open_bytes);
        assert_eq!(window.get_window_bytes(BURST_BYTES), BURST_BYTES);
    }
}
