//! Whether this validator's fsyncs are slow (L8).

use crate::timing::{DISK_SETTLING_MS, SLOW_SYNC_MS};

/// The verdict changes once every fsync of `DISK_SETTLING_MS` has contradicted it, so one stall does not change it.
#[derive(Default)]
pub(crate) struct DiskMonitor {
    is_slow: bool,
    /// When the first of the consecutive fsyncs that contradict the verdict was requested.
    contradicted_since_ms: Option<u64>,
}

impl DiskMonitor {
    pub fn record_sync(&mut self, requested_ms: u64, completed_ms: u64) {
        if (completed_ms - requested_ms >= SLOW_SYNC_MS) == self.is_slow {
            self.contradicted_since_ms = None;
        } else if *self.contradicted_since_ms.get_or_insert(requested_ms) + DISK_SETTLING_MS
            <= requested_ms
        {
            (self.is_slow, self.contradicted_since_ms) = (!self.is_slow, None);
        }
    }

    /// `pending_ms` is the age of the oldest fsync request that has not completed.
    pub fn is_slow(&self, pending_ms: u64) -> bool {
        self.is_slow || pending_ms >= DISK_SETTLING_MS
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
            monitor.record_sync(requested_ms, requested_ms + duration_ms);
        }
        monitor.is_slow(0)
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
    }

    #[test]
    fn a_sync_that_does_not_complete_is_slow() {
        let monitor = DiskMonitor::default();
        assert_eq!([999, 1_000].map(|ms| monitor.is_slow(ms)), [false, true]);
    }
}
