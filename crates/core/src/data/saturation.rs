//! How much of the time signature verification, and not block space, limits this validator (D7).

/// The time constant of the average.
const AVERAGING_MS: u64 = 1_000;

/// The recent fraction of the time in which a batch was waiting for a verification job to end.
#[derive(Clone, Copy, Default)]
pub(super) struct Saturation {
    millionths: u64,
    is_waiting: bool,
    updated_ms: u64,
}

impl Saturation {
    const ONE: u64 = 1_000_000;

    /// Records whether a batch is waiting from `now_ms` on.
    pub fn record_state(&mut self, now_ms: u64, is_waiting: bool) {
        let elapsed_ms = (now_ms - self.updated_ms).min(AVERAGING_MS);
        let sample = u64::from(self.is_waiting) * Self::ONE;
        self.millionths =
            (self.millionths * (AVERAGING_MS - elapsed_ms) + sample * elapsed_ms) / AVERAGING_MS;
        (self.is_waiting, self.updated_ms) = (is_waiting, now_ms);
    }

    /// Interpolates between `idle_bytes` at a saturation of 0 and `saturated_bytes` at 1.
    pub fn interpolate_bytes(self, idle_bytes: usize, saturated_bytes: usize) -> usize {
        let sum = idle_bytes as u64 * (Self::ONE - self.millionths)
            + saturated_bytes as u64 * self.millionths;
        (sum / Self::ONE) as usize
    }
}
