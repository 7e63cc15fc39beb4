//! The total credit while every quorum has an overloaded validator (D7). The credit waits in that
//! validator's receive queue, ahead of the batches that its vote needs. See `journal/request-window.md`.

/// The time constant of the chain's measured rate.
const DECAY_TIME_MS: u64 = 1_000;
/// The limit is what the chain delivers in this time, a little over that from a seal to its certificate.
const LIMIT_MS: u64 = 700;
/// One second of the slowest measured quorum. Faulty validators can report overloads and delay slots.
const MIN_LIMIT_BYTES: usize = 8_000_000;
/// After the overload, each block raises the limit by this fraction.
const GROWTH_DIVISOR: usize = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct OverloadLimit {
    /// The bytes of delivered blocks, which decay with [`DECAY_TIME_MS`].
    recent_bytes: u64,
    updated_ms: u64,
    limit_bytes: Option<usize>,
}

impl OverloadLimit {
    pub fn get_limit_bytes(&self) -> Option<usize> {
        self.limit_bytes
    }

    /// Call in every poll, so that the limit also falls while no block is delivered.
    pub fn update_limit(&mut self, now_ms: u64, is_quorum_overloaded: bool) {
        let elapsed_ms = now_ms.saturating_sub(self.updated_ms);
        self.recent_bytes = self.recent_bytes * DECAY_TIME_MS / (DECAY_TIME_MS + elapsed_ms);
        self.updated_ms += elapsed_ms;
        if is_quorum_overloaded {
            let byte_count = (self.recent_bytes * LIMIT_MS / DECAY_TIME_MS) as usize;
            self.limit_bytes = Some(byte_count.max(MIN_LIMIT_BYTES));
        }
    }

    pub fn record_bytes(&mut self, byte_count: usize) {
        self.recent_bytes += byte_count as u64;
    }

    /// The limit ends when it reaches `max_bytes`.
    pub fn close_block(&mut self, max_bytes: usize) {
        self.limit_bytes = (self.limit_bytes)
            .map(|byte_count| byte_count + byte_count / GROWTH_DIVISOR)
            .filter(|byte_count| *byte_count < max_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_rate_during_an_overload_and_then_ends() {
        let (mut limit, mut now_ms) = (OverloadLimit::default(), 0);
        let mut measure_limit_mb = |bytes_per_ms, is_overloaded| {
            for _ in 0..10_000 {
                now_ms += 1;
                limit.record_bytes(bytes_per_ms);
                if now_ms % 250 == 0 {
                    limit.close_block(192_000_000);
                }
                limit.update_limit(now_ms, is_overloaded);
            }
            (limit.get_limit_bytes()).map(|byte_count| (byte_count + 500_000) / 1_000_000)
        };
        assert_eq!(measure_limit_mb(60_000, false), None);
        assert_eq!(measure_limit_mb(20_000, true), Some(14));
        assert_eq!(measure_limit_mb(0, true), Some(8));
        assert_eq!(measure_limit_mb(0, false), None);
    }
}
