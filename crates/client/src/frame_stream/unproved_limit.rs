//! Bounds what a validator can make a reader hold without a proof.
//!
//! An honest one can need the size of 64 blocks. So the limit starts low, and grows with each excess
//! until a proof arrives. After an excess the reader tries the other validators first.

/// The entries of a member with 10,000 transfers a second, between two stored heads.
const FIRST_LIMIT_BYTES: usize = 32 << 20;
const GROWTH_FACTOR: usize = 4;

#[derive(Default)]
pub(crate) struct UnprovedLimit {
    /// The streams that have exceeded the limit since the last proof.
    excess_count: u32,
    max_proved_bytes: usize,
}

impl UnprovedLimit {
    pub fn get_max_bytes(&self, max_block_bytes: usize) -> usize {
        let first_bytes = FIRST_LIMIT_BYTES.max(2 * max_block_bytes.max(self.max_proved_bytes));
        first_bytes.saturating_mul(GROWTH_FACTOR.saturating_pow(self.excess_count))
    }

    pub fn record_excess(&mut self) {
        self.excess_count = self.excess_count.saturating_add(1);
    }

    /// Records a proof of `byte_count` bytes.
    pub fn record_proof(&mut self, byte_count: usize) {
        self.max_proved_bytes = self.max_proved_bytes.max(byte_count);
        self.excess_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excess_raises_the_limit_until_a_proof_shows_what_is_needed() {
        let mut limit = UnprovedLimit::default();
        let get_mebibytes = |limit: &UnprovedLimit| limit.get_max_bytes(2_000_000) >> 20;
        for (proved_bytes, expected) in [(1 << 20, 32), (100 << 20, 200)] {
            limit.record_excess();
            assert_eq!(get_mebibytes(&limit), 128);
            limit.record_proof(proved_bytes);
            assert_eq!(get_mebibytes(&limit), expected);
        }
        (0..100).for_each(|_| limit.record_excess());
        assert_eq!(limit.get_max_bytes(2_000_000), usize::MAX);
    }
}
