//! Ends a connection's retransmission backoff early, so that it resumes soon after a short partition.
//!
//! Linux has no limit on the backoff below 1 s, but never sets its timer beyond the acknowledgement
//! timeout. While that timeout is kept just ahead of a stall's age, the kernel retransmits at that
//! distance. If the network thread is too late to raise it, the connection closes and is redialed.

use std::time::{Duration, Instant};

use delmora_tcp::SendState;

use crate::stream::ACKNOWLEDGEMENT_TIMEOUT;

/// The period of the check. A stall's age is overestimated by up to this much.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The period while a connection is stalled.
pub(crate) const STALLED_CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// The least distance of the timeout from the stall's age.
const MIN_TIMEOUT_LEAD: Duration = Duration::from_millis(150);

pub(crate) struct StallState {
    /// The last check that found no loss recovery. The kernel's timeout counts from a later time.
    healthy_at: Instant,
}

impl StallState {
    pub fn new(now: Instant) -> Self {
        Self { healthy_at: now }
    }

    /// Returns the acknowledgement timeout to use in place of `timeout`, while retransmissions are
    /// unanswered. A longer `timeout` than the initial one shows a slow path, which is left alone.
    pub fn compute_short_timeout(
        &mut self,
        state: SendState,
        timeout: Duration,
        now: Instant,
    ) -> Option<Duration> {
        if !state.is_recovering {
            self.healthy_at = now;
        }
        let short_timeout = now - self.healthy_at + MIN_TIMEOUT_LEAD.max(state.round_trip);
        (state.backoff > Some(MIN_TIMEOUT_LEAD)
            && short_timeout < timeout
            && timeout <= ACKNOWLEDGEMENT_TIMEOUT)
            .then_some(short_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_timeout_counts_from_before_the_recovery_and_ends_at_the_regular_one() {
        let start = Instant::now();
        let mut stall = StallState::new(start);
        let mut check_state = |elapsed_ms, is_recovering, backoff_ms: Option<u64>, timeout_s| {
            let state = SendState {
                has_unacknowledged_data: true,
                is_recovering,
                backoff: backoff_ms.map(Duration::from_millis),
                round_trip: Duration::from_millis(70),
            };
            let now = start + Duration::from_millis(elapsed_ms);
            (stall.compute_short_timeout(state, Duration::from_secs(timeout_s), now))
                .map(|timeout| timeout.as_millis())
        };
        assert_eq!(check_state(1_000, false, None, 6), None);
        assert_eq!(check_state(1_200, true, None, 6), None);
        assert_eq!(check_state(1_300, true, Some(100), 6), None);
        assert_eq!(check_state(1_400, true, Some(400), 6), Some(550));
        assert_eq!(check_state(1_400, true, Some(400), 12), None);
        assert_eq!(check_state(6_849, true, Some(400), 6), Some(5_999));
        assert_eq!(check_state(6_850, true, Some(400), 6), None);
    }
}
