//! The clocks that the core reads.

use std::time::Duration;

use delmora_core::Now;
use delmora_types::clock::{get_unix_time, get_unix_time_ms};
use nix::time::{ClockId, clock_gettime};

/// Returns the time since the host started. Unlike `Instant` it includes a suspend, which would
/// otherwise look like a forward step of the wall clock.
fn get_uptime() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME);
    time.expect("Linux has CLOCK_BOOTTIME").into()
}

/// Converts between the host's uptime and the core's milliseconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The uptime at which the core's monotonic clock is zero.
    origin: Duration,
}

impl Clock {
    /// Aligns the origin with a wall-clock millisecond, so that both clocks tick together and a
    /// timer for a wall-clock time fires once.
    pub fn new() -> Self {
        let phase = Duration::from_nanos(u64::from(get_unix_time().subsec_nanos() % 1_000_000));
        Self {
            origin: get_uptime().saturating_sub(phase),
        }
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic_ms: (get_uptime() - self.origin).as_millis() as u64,
            wall_ms: get_unix_time_ms(),
        }
    }

    /// Returns the host's uptime at `now`.
    pub fn get_uptime_ms(&self, now: Now) -> u64 {
        self.origin.as_millis() as u64 + now.monotonic_ms
    }

    /// Returns the time until `monotonic_ms` begins, or zero if it has begun.
    pub fn get_time_until(&self, monotonic_ms: u64) -> Duration {
        Duration::from_millis(monotonic_ms).saturating_sub(get_uptime() - self.origin)
    }
}
