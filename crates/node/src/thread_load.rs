//! How busy the threads are that every batch passes: `network`, `in-batch` and the core's (L8).
//! Busy time is elapsed time, so it includes a quota's suspensions and the time that a host steals.

use std::time::{Duration, Instant};

use delmora_core::LOAD_INTERVAL_MS;

const THREAD_COUNT: usize = 3;

pub(crate) struct LoadSampler {
    sampled_at: Instant,
    busy_times: [Duration; THREAD_COUNT],
}

impl LoadSampler {
    pub fn new(now: Instant) -> Self {
        Self {
            sampled_at: now,
            busy_times: Default::default(),
        }
    }

    /// Once in [`LOAD_INTERVAL_MS`], returns the percentage of the time since the last result in which the
    /// busiest thread worked. `read_busy_times` returns each thread's total.
    pub fn poll_busy_percent(
        &mut self,
        now: Instant,
        read_busy_times: impl FnOnce() -> [Duration; THREAD_COUNT],
    ) -> Option<u8> {
        let elapsed = now - self.sampled_at;
        if elapsed < Duration::from_millis(LOAD_INTERVAL_MS) {
            return None;
        }
        let busy_times = read_busy_times();
        let differences = (busy_times.iter().zip(self.busy_times)).map(|(new, old)| *new - old);
        let share = differences.max()?.div_duration_f64(elapsed);
        (self.sampled_at, self.busy_times) = (now, busy_times);
        Some((100.0 * share.min(1.0)).round() as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_interval_yields_the_share_of_its_busiest_thread() {
        let start = Instant::now();
        let mut sampler = LoadSampler::new(start);
        let samples = [(50, [9, 9, 9]), (100, [30, 95, 0]), (300, [130, 96, 0])];
        let results = samples.map(|(now_ms, busy_ms)| {
            let now = start + Duration::from_millis(now_ms);
            sampler.poll_busy_percent(now, || busy_ms.map(Duration::from_millis))
        });
        assert_eq!(results, [None, Some(95), Some(50)]);
    }
}
