//! Finds a stream that is behind the chain and does not catch up. Only the order in which validators
//! are used depends on this machine's clock.

use std::time::Duration;

use crate::failover::timing::get_read_timeout;

/// A stream is behind if its last proved block is older.
const MAX_LAG: Duration = Duration::from_secs(3);
/// The chain time that such a stream must deliver for each unit of time that its reader waits.
const MIN_SPEED_RATIO: u32 = 2;

#[derive(Default)]
pub(crate) struct LagMonitor {
    /// The timestamp at which the measurement began, and the waiting time since.
    measurement: Option<(u64, Duration)>,
    /// The streams that were left since one was current. Each doubles the measurement's length,
    /// since the cause may be this client's link or clock.
    move_count: u32,
    /// Whether the last proved block was recent when it arrived.
    pub is_current: bool,
}

impl LagMonitor {
    /// Records a proof through a block of `timestamp_ms`, which took `wait`. Returns whether to
    /// continue with another validator.
    pub fn record_proof(&mut self, now_ms: u64, timestamp_ms: u64, wait: Duration) -> bool {
        self.is_current = Duration::from_millis(now_ms.saturating_sub(timestamp_ms)) <= MAX_LAG;
        if self.is_current {
            (self.measurement, self.move_count) = (None, 0);
            return false;
        }
        let Some((start_ms, total_wait)) = &mut self.measurement else {
            self.measurement = Some((timestamp_ms, Duration::ZERO));
            return false;
        };
        *total_wait += wait;
        if *total_wait < get_read_timeout(MAX_LAG, self.move_count) {
            return false;
        }
        let gain = Duration::from_millis(timestamp_ms.saturating_sub(*start_ms));
        let is_slow = gain < *total_wait * MIN_SPEED_RATIO;
        self.measurement = Some((timestamp_ms, Duration::ZERO));
        self.move_count += u32::from(is_slow);
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which a stream is left that starts `lag_ms` behind, and delivers
    /// `gain_ms` of the chain in each of 30 seconds.
    fn list_move_times(lag_ms: u64, gain_ms: u64) -> Vec<u64> {
        let mut monitor = LagMonitor::default();
        let is_left = |second: &u64| {
            let now_ms = lag_ms + 1000 * second;
            monitor.record_proof(now_ms, gain_ms * second, Duration::from_secs(1))
        };
        (0..30).filter(is_left).collect()
    }

    #[test]
    fn a_stream_that_is_behind_must_gain_on_the_chain() {
        assert_eq!(list_move_times(500, 1000), [0; 0]);
        assert_eq!(list_move_times(1_000_000, 2000), [0; 0]);
        assert_eq!(list_move_times(20_000, 1000), [3, 9, 21]);
        assert_eq!(list_move_times(500, 720), [12, 18]);
    }

    /// KB715. At one slot in 110 ms, a day of the chain takes over ten hours.
    #[test]
    #[should_panic = "the paced stream is kept"]
    fn a_stream_of_history_that_is_paced_is_left() {
        let move_times = list_move_times(86_400_000, 2270);
        assert!(!move_times.is_empty(), "the paced stream is kept");
    }
}
