//! Whether the process uses so much CPU time that its threads should work in parallel.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);
/// The process becomes busy above the first number of cores, and stays so down to the second.
const BUSY_CORES: f64 = 0.6;
const IDLE_CORES: f64 = 0.4;

pub(super) fn read_process_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID);
    time.expect("Linux has CLOCK_PROCESS_CPUTIME_ID").into()
}

pub(super) struct LoadMonitor {
    measured_at: Instant,
    cpu_time: Duration,
    is_busy: bool,
}

impl LoadMonitor {
    pub fn new(now: Instant, cpu_time: Duration) -> Self {
        Self {
            measured_at: now,
            cpu_time,
            is_busy: false,
        }
    }

    /// Calls `read_cpu_time` at most once in `MEASUREMENT_INTERVAL`.
    pub fn is_busy(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.measured_at;
        if elapsed >= MEASUREMENT_INTERVAL {
            let cpu_time = read_cpu_time();
            let cores = (cpu_time.saturating_sub(self.cpu_time)).div_duration_f64(elapsed);
            self.is_busy = cores > if self.is_busy { IDLE_CORES } else { BUSY_CORES };
            (self.measured_at, self.cpu_time) = (now, cpu_time);
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_between_the_thresholds_keeps_the_state() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut monitor = LoadMonitor::new(now, cpu_time);
        let results = [0.5, 0.7, 0.5, 0.3, 0.5].map(|cores| {
            monitor.is_busy(now + MEASUREMENT_INTERVAL / 2, || panic!("measured early"));
            now += MEASUREMENT_INTERVAL;
            cpu_time += MEASUREMENT_INTERVAL.mul_f64(cores);
            monitor.is_busy(now, || cpu_time)
        });
        assert_eq!(results, [false, true, true, false, false]);
    }
}
