//! Limits the open bytes while the bank's own uplink is the bottleneck.
//!
//! Probes and results then queue behind the bank's requests, so every validator appears to fail, and
//! each failover adds the same bytes to the link again.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 64 << 10;
/// Fewer open bytes delay a probe by under 2 s at 2 Mbit/s.
const MIN_CONGESTED_BYTES: usize = 512 << 10;
/// The consecutive routes that must end with more open bytes than they resolved. One can be a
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
    /// Whether a probe was late on one of those routes. Otherwise the backlog is the chain's.
    has_late_probe: bool,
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

    /// Records a failover from a route with `open_bytes`. Returns whether it shows congestion.
    pub fn record_failover(&mut self, open_bytes: usize, has_late_probe: bool) -> bool {
        if open_bytes > std::mem::take(&mut self.resolved_bytes).max(MIN_CONGESTED_BYTES) {
            self.congested_route_count += 1;
            self.has_late_probe |= has_late_probe;
        } else {
            (self.congested_route_count, self.has_late_probe) = (0, false);
        }
        let is_congested =
            self.has_late_probe && self.congested_route_count >= CONGESTED_ROUTE_COUNT;
        if is_congested {
            self.limit = Some((MIN_WINDOW_BYTES, Duration::MAX));
        }
        is_congested
    }

    pub fn remove_limit(&mut self) {
        self.limit = None;
    }
}
