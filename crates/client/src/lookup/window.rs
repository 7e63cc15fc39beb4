//! The number of open requests of a bulk lookup. A lookup of unused ids is cheap,
//! so with few open requests its time is that of the distance.

use std::time::Duration;

/// A response with receipts costs its validator block reads, and this client memory.
const MIN_REQUEST_COUNT: usize = 4;
const MAX_REQUEST_COUNT: usize = 16;
/// A request that takes longer waits in a queue, even if all do.
const MAX_LATENCY: Duration = Duration::from_secs(1);

/// It grows while that delays no request, so a slow link or validator gets no more work.
pub(crate) struct RequestWindow {
    request_count: usize,
    min_latency: Duration,
}

impl RequestWindow {
    pub fn new() -> Self {
        Self {
            request_count: MIN_REQUEST_COUNT,
            min_latency: Duration::MAX,
        }
    }

    pub fn get_request_count(&self) -> usize {
        self.request_count
    }

    pub fn record_response(&mut self, latency: Duration, has_proofs: bool) {
        self.min_latency = self.min_latency.min(latency);
        let request_count = match !has_proofs && latency <= MAX_LATENCY.min(2 * self.min_latency) {
            true => self.request_count + 1,
            false => self.request_count - 1,
        };
        self.request_count = request_count.clamp(MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
    }
}
