//! Whether this validator is short of CPU time for its peers' messages, while others are not (L8).

/// A thread that is busy for this share of a measurement has a growing queue.
const OVERLOADED_PERCENT: u8 = 90;
/// An overloaded validator relays nothing, which lowers its load. So it stays overloaded down to this share.
const RECOVERED_PERCENT: u8 = 65;
/// A peer must be less busy by this much. If all are near their limits, moved work only overloads the next.
const MIN_EXCESS_PERCENT: u8 = 35;
/// An overload is reported until this long after the last measurement that showed it.
const HOLD_MS: u64 = 500;
/// Each measurement moves the typical load by this fraction of the difference.
const SMOOTHING_DIVISOR: u16 = 8;

pub(super) struct LoadMonitor {
    overloaded_until_ms: u64,
    /// The typical load times `SMOOTHING_DIVISOR`.
    smoothed_sum_percent: u16,
}

impl Default for LoadMonitor {
    /// A load that is not measured yet must not make peers seem overloaded.
    fn default() -> Self {
        Self {
            overloaded_until_ms: 0,
            smoothed_sum_percent: 100 * SMOOTHING_DIVISOR,
        }
    }
}

impl LoadMonitor {
    /// `peer_percent` is the lowest typical load of a peer.
    pub fn record_load(&mut self, now_ms: u64, busy_percent: u8, peer_percent: u8) {
        self.smoothed_sum_percent -= u16::from(self.get_typical_percent());
        self.smoothed_sum_percent += u16::from(busy_percent);
        let min_percent = match self.is_overloaded(now_ms) {
            true => RECOVERED_PERCENT,
            false => OVERLOADED_PERCENT,
        };
        if busy_percent >= min_percent.max(peer_percent.saturating_add(MIN_EXCESS_PERCENT)) {
            self.overloaded_until_ms = now_ms + HOLD_MS;
        }
    }

    pub fn get_typical_percent(&self) -> u8 {
        (self.smoothed_sum_percent / SMOOTHING_DIVISOR) as u8
    }

    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        now_ms < self.overloaded_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_between_the_thresholds_keeps_the_verdict() {
        let mut monitor = LoadMonitor::default();
        let samples = [(0, 80), (100, 95), (500, 70), (900, 30), (1_000, 30)];
        let verdicts = samples.map(|(now_ms, busy_percent)| {
            monitor.record_load(now_ms, busy_percent, 30);
            monitor.is_overloaded(now_ms)
        });
        assert_eq!(verdicts, [false, true, true, true, false]);
    }

    #[test]
    fn a_load_that_all_peers_nearly_share_is_no_overload() {
        let mut monitor = LoadMonitor::default();
        (0..100).for_each(|index| monitor.record_load(100 * index, 100, 70));
        assert!(!monitor.is_overloaded(9_900));
        assert_eq!(monitor.get_typical_percent(), 100);
    }
}
