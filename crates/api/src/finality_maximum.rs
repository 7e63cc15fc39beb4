//! The highest finality latency of the last five minutes.

use std::collections::VecDeque;

const PERIOD_MS: u64 = 300_000;

/// The samples that can still become the maximum: times ascend, and latencies descend.
#[derive(Default)]
pub(crate) struct FinalityMaximum(VecDeque<(u64, u64)>);

impl FinalityMaximum {
    pub fn record_latency(&mut self, now_ms: u64, latency_ms: u64) {
        while self
            .0
            .pop_back_if(|(_, earlier_ms)| *earlier_ms <= latency_ms)
            .is_some()
        {}
        while self
            .0
            .pop_front_if(|(time_ms, _)| *time_ms + PERIOD_MS <= now_ms)
            .is_some()
        {}
        self.0.push_back((now_ms, latency_ms));
    }

    pub fn get_latency_ms(&self, now_ms: u64) -> Option<u64> {
        let sample = self
            .0
            .iter()
            .find(|(time_ms, _)| time_ms + PERIOD_MS > now_ms);
        sample.map(|(_, latency_ms)| *latency_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_latency_counts_for_five_minutes() {
        let mut maximum = FinalityMaximum::default();
        for (now_ms, latency_ms) in [(0, 300), (1000, 9000), (2000, 200), (3000, 400)] {
            maximum.record_latency(now_ms, latency_ms);
        }
        let latencies = [300_999, 301_000, 303_000].map(|now_ms| maximum.get_latency_ms(now_ms));
        assert_eq!(latencies, [Some(9000), Some(400), None]);
    }
}
