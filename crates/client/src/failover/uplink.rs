//! Limits the open bytes while the bank's own uplink is the bottleneck.
//!
//! Probes and results then queue behind the bank's requests, so every validator appears to fail, and
//! each failover adds the same bytes to the link again.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 64 << 10;
/// Fewer open bytes delay a probe by under 2 s at 2 Mbit/s.
const MIN_CONGESTED_BYTES: usize = 512 << 10;
/// The routes that must end in silence, each with more open bytes than it resolved. One can be a
/// validator's failure.
const CONGESTED_ROUTE_COUNT: u32 = 2;
/// The window grows while requests take at most this much longer than the fastest.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Uplink {
    /// The window and the lowest latency since it was set; `None` without congestion.
    limit: Option<(usize, Duration)>,
    /// The bytes resolved since the last failover.
    resolved_bytes: usize,
    congested_route_count: u32,
}

impl Uplink {
    pub fn get_window_bytes(&self) -> usize {
        self.limit.map_or(usize::MAX, |(bytes, _)| bytes)
    }

    /// Records a resolved transfer whose request took `latency`.
    pub fn record_resolution(&mut self, byte_count: usize, latency: Duration) {
        self.resolved_bytes = self.resolved_bytes.saturating_add(byte_count);
        if let Some((window_bytes, min_latency)) = &mut self.limit {
            *min_latency = latency.min(*min_latency);
            if latency <= *min_latency + MAX_QUEUEING_DELAY {
                *window_bytes = window_bytes.saturating_add(byte_count / 2);
            }
        }
    }

    /// Records a failover from a route with `open_bytes`. Returns whether it shows congestion, which
    /// it does not if the validator answered its probes.
    pub fn record_failover(&mut self, open_bytes: usize, was_silent: bool) -> bool {
        let resolved_bytes = std::mem::take(&mut self.resolved_bytes);
        self.congested_route_count = match open_bytes > resolved_bytes.max(MIN_CONGESTED_BYTES) {
            true => self.congested_route_count + u32::from(was_silent),
            false => 0,
        };
        let is_congested = was_silent && self.congested_route_count >= CONGESTED_ROUTE_COUNT;
        if is_congested {
            self.limit = Some((MIN_WINDOW_BYTES, Duration::MAX));
        }
        is_congested
    }

    pub fn remove_limit(&mut self) {
        self.limit = None;
    }
}
