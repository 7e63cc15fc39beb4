//! Detects connections that deliver nothing although the transport reports no error, as behind a
//! proxy that acknowledges data and discards it.

use std::mem;
use std::time::Duration;

/// The period of the check. Time is counted in checks, so a pause of the local process or an
/// overload of its network thread does not count as the peer's silence.
pub(crate) const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A keepalive is sent after this many checks without output.
const KEEPALIVE_CHECK_COUNT: u32 = 5;
/// The receive timeout as a multiple of the acknowledgement timeout.
pub(crate) const RECEIVE_TIMEOUT_FACTOR: u32 = 3;

/// The consecutive checks of one connection without input and without output.
#[derive(Default)]
pub(crate) struct IdleCounts {
    pub without_input: u32,
    pub without_output: u32,
}

impl IdleCounts {
    pub fn record_check(&mut self, is_input_expected: bool) {
        let previous_count = mem::take(&mut self.without_input);
        if is_input_expected {
            self.without_input = previous_count + 1;
        }
        self.without_output = self.without_output.saturating_add(1);
    }

    pub fn get_input_idle_time(&self) -> Duration {
        LIVENESS_CHECK_INTERVAL * self.without_input
    }

    pub fn is_keepalive_due(&self) -> bool {
        self.without_output >= KEEPALIVE_CHECK_COUNT
    }
}
