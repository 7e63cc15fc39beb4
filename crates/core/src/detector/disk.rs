//! Whether this validator's fsyncs are slow (L8).

use crate::timing::DISK_SETTLING_MS;

/// Each fsync moves the typical duration by this fraction of the difference.
const SMOOTHING_DIVISOR: u64 = 8;

/// The verdict changes once every fsync of `DISK_SETTLING_MS` has contradicted it, so one stall does not change it.
#[derive(Default)]
pub(super) struct DiskMonitor {
    is_slow: bool,
    /// When the first of the consecutive fsyncs that contradict the verdict was requested.
    contradicted_since_ms: Option<u64>,
    /// The typical duration times `SMOOTHING_DIVISOR`.
    smoothed_sum_ms: u64,
    /// The longest recent duration, which decays with each fsync.
    peak_ms: u64,
}

impl DiskMonitor {
    /// An fsync is slow from `threshold_ms` on.
    pub fn record_sync(&mut self, requested_ms: u64, duration_ms: u64, threshold_ms: u64) {
        self.smoothed_sum_ms = self.smoothed_sum_ms - self.get_typical_ms() + duration_ms;
        self.peak_ms = duration_ms.max(self.peak_ms - self.peak_ms.div_ceil(SMOOTHING_DIVISOR));
        if (duration_ms >= threshold_ms) == self.is_slow {
            self.contradicted_since_ms = None;
        } else if *self.contradicted_since_ms.get_or_insert(requested_ms) + DISK_SETTLING_MS
            <= requested_ms
        {
            (self.is_slow, self.contradicted_since_ms) = (!self.is_slow, None);
        }
    }

    pub fn get_typical_ms(&self) -> u64 {
        self.smoothed_sum_ms / SMOOTHING_DIVISOR
    }

    pub fn get_peak_ms(&self) -> u64 {
        self.peak_ms
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests an fsync of `duration_ms` every 100 ms of `interval_ms`, and returns the verdict.
    fn run_syncs(
        monitor: &mut DiskMonitor,
        interval_ms: std::ops::Range<u64>,
        duration_ms: u64,
    ) -> bool {
        for requested_ms in interval_ms.step_by(100) {
            monitor.record_sync(requested_ms, duration_ms, 100);
        }
        monitor.is_slow()
    }

    #[test]
    fn the_verdict_changes_only_after_a_second_of_contradicting_syncs() {
        let monitor = &mut DiskMonitor::default();
        assert!(!run_syncs(monitor, 0..900, 200));
        assert!(!run_syncs(monitor, 900..1_000, 5));
        assert!(!run_syncs(monitor, 1_000..2_000, 200));
        assert!(run_syncs(monitor, 2_000..2_100, 200));
        assert!(run_syncs(monitor, 2_100..3_100, 5));
        assert!(!run_syncs(monitor, 3_100..3_200, 5));
        run_syncs(monitor, 3_200..9_000, 5);
        assert_eq!(monitor.get_typical_ms(), 5);
    }
}
