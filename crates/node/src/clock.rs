//! The clocks that the core reads.

use std::time::Duration;

use delmora_core::Now;
use delmora_types::clock::{get_unix_time, get_unix_time_ms};
use nix::time::ClockId;
#[cfg(not(test))]
use nix::time::clock_gettime;

#[cfg(test)]
use self::tests::read_clock_after_suspend as clock_gettime;

/// Returns the time since the host started. Unlike `Instant` it includes a suspend, which would
/// otherwise look like a forward step of the wall clock.
pub(crate) fn get_uptime() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME);
    time.expect("Linux has CLOCK_BOOTTIME").into()
}

/// Converts between the host's uptime and the core's milliseconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The uptime at which the core's monotonic clock is zero. It is below 1 ms in every process.
    origin: Duration,
}

impl Clock {
    /// Aligns the origin with a wall-clock millisecond, so that both clocks tick together and a
    /// timer for a wall-clock time fires once.
    pub fn new() -> Self {
        let phase = Duration::from_nanos(u64::from(get_unix_time().subsec_nanos() % 1_000_000));
        let aligned = get_uptime().saturating_sub(phase);
        Self {
            origin: Duration::from_nanos(u64::from(aligned.subsec_nanos() % 1_000_000)),
        }
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic_ms: (get_uptime() - self.origin).as_millis() as u64,
            wall_ms: get_unix_time_ms(),
        }
    }

    /// Returns the time until `monotonic_ms` begins, or zero if it has begun.
    pub fn get_time_until(&self, monotonic_ms: u64) -> Duration {
        Duration::from_millis(monotonic_ms).saturating_sub(get_uptime() - self.origin)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use nix::sys::time::TimeSpec;

    use super::*;

    thread_local! {
        static SUSPEND_DURATION: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    /// As in Linux, `CLOCK_BOOTTIME` includes `SUSPEND_DURATION`, and `CLOCK_MONOTONIC` does not.
    pub(super) fn read_clock_after_suspend(clock_id: ClockId) -> nix::Result<TimeSpec> {
        let time = nix::time::clock_gettime(clock_id)?;
        Ok(match clock_id {
            ClockId::CLOCK_BOOTTIME => time + SUSPEND_DURATION.get().into(),
            _ => time,
        })
    }

    #[test]
    fn the_monotonic_clock_and_timers_include_a_suspend() {
        let (clock, suspend_ms) = (Clock::new(), 86_400_000);
        let wake_ms = clock.get_now().monotonic_ms + suspend_ms;
        assert!(!clock.get_time_until(wake_ms).is_zero());
        SUSPEND_DURATION.set(Duration::from_millis(suspend_ms));
        assert!(clock.get_now().monotonic_ms >= wake_ms);
        assert!(clock.get_time_until(wake_ms).is_zero());
    }
}
