//! The rate at which this validator's CPU verifies batches, which limits the credit (D7).
//!
//! The jobs have the lowest priority, so the rate also falls when other threads fill the cores.

/// The time constant of the measurement.
const DECAY_TIME_MS: u64 = 1_000;
/// Below this load of the workers, jobs are too small and too few to show the rate.
const MIN_LOAD_PERCENT: u64 = 30;
/// From this load on, a lower cost per signature matters more than a shorter job.
const SATURATED_PERCENT: u64 = 50;

/// Sums over recent jobs, which decay with [`DECAY_TIME_MS`].
#[derive(Clone, Copy, Default)]
pub(super) struct JobLoad {
    byte_count: u64,
    duration_us: u64,
    updated_ms: u64,
}

impl JobLoad {
    fn decay_sums(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.updated_ms);
        for sum in [&mut self.byte_count, &mut self.duration_us] {
            *sum = *sum * DECAY_TIME_MS / (DECAY_TIME_MS + elapsed_ms);
        }
        self.updated_ms += elapsed_ms;
    }

    pub fn record_job(&mut self, now_ms: u64, byte_count: usize, duration_ms: u64) {
        self.decay_sums(now_ms);
        self.byte_count += byte_count as u64;
        self.duration_us += 1_000 * duration_ms;
    }

    pub fn is_saturated(mut self, now_ms: u64, worker_count: usize) -> bool {
        self.decay_sums(now_ms);
        self.duration_us / worker_count as u64 >= DECAY_TIME_MS * 1_000 * SATURATED_PERCENT / 100
    }

    /// Returns the bytes of a job that takes `duration_ms`, or `None` if no job has taken measurable time.
    pub fn estimate_job_bytes(&self, duration_ms: u64) -> Option<usize> {
        Some((self.byte_count * duration_ms * 1_000).checked_div(self.duration_us)? as usize)
    }

    /// Returns the bytes that `worker_count` busy workers verify in `period_ms`, or `None` while they are mostly idle.
    pub fn estimate_bytes(
        mut self,
        now_ms: u64,
        worker_count: usize,
        period_ms: u64,
    ) -> Option<usize> {
        self.decay_sums(now_ms);
        let worker_us = self.duration_us / worker_count as u64;
        (worker_us > DECAY_TIME_MS * 1_000 * MIN_LOAD_PERCENT / 100)
            .then(|| (self.byte_count * period_ms * 1_000 / worker_us) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ends a job of 100 kB and `duration_ms` every 50 ms for 5 s.
    fn run_jobs(duration_ms: u64) -> JobLoad {
        let mut load = JobLoad::default();
        (1..=100).for_each(|index| load.record_job(50 * index, 100_000, duration_ms));
        load
    }

    #[test]
    fn only_busy_workers_yield_an_estimate_and_it_lapses() {
        let byte_count = run_jobs(100).estimate_bytes(5_000, 2, 1_000).unwrap();
        assert!(byte_count.abs_diff(2_000_000) < 1_000, "{byte_count}");
        assert_eq!(run_jobs(20).estimate_bytes(5_000, 2, 1_000), None);
        assert_eq!(run_jobs(100).estimate_bytes(5_000, 8, 1_000), None);
        assert_eq!(run_jobs(100).estimate_bytes(8_000, 2, 1_000), None);
    }
}
