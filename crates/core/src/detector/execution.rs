//! Whether this validator's execution falls behind its certificates (L8).

use delmora_types::Slot;

/// The slots that are certified at one check must be finalized at the next.
const CHECK_INTERVAL_MS: u64 = 500;
/// A lag is reported until this long after the last check that failed.
const HOLD_MS: u64 = 2_000;

/// Receipts are late once a certified block has been waiting for its execution for this long without a break.
const MIN_BACKLOG_MS: u64 = 1_000;
/// Banks are told that until this long after it has ended, so that they do not return between two backlogs.
const IMPAIRMENT_HOLD_MS: u64 = 5_000;

/// It measures time and not slots, since a stalled chain certifies many slots at once.
#[derive(Default)]
pub(super) struct ExecutionMonitor {
    /// The slot that the next check requires, and the time of that check.
    expected: Slot,
    check_ms: u64,
    lagging_until_ms: u64,
    /// The last time at which every certified block was executed.
    current_ms: u64,
    impaired_until_ms: u64,
}

impl ExecutionMonitor {
    /// `get_certified` returns the last of the consecutive slots that have a certificate.
    pub fn update_verdict(
        &mut self,
        now_ms: u64,
        finalized: Slot,
        get_certified: impl FnOnce() -> Slot,
    ) -> bool {
        if now_ms >= self.check_ms {
            // After a pause of this process, the results of the ledger may still be in the queue.
            if finalized < self.expected && now_ms < self.check_ms + CHECK_INTERVAL_MS {
                self.lagging_until_ms = now_ms + HOLD_MS;
            }
            (self.expected, self.check_ms) = (get_certified(), now_ms + CHECK_INTERVAL_MS);
        }
        now_ms < self.lagging_until_ms
    }

    /// Returns whether banks should use another validator. That starts only if `should_move` holds too.
    pub fn update_impairment(
        &mut self,
        now_ms: u64,
        is_current: bool,
        should_move: impl FnOnce() -> bool,
    ) -> bool {
        if is_current {
            self.current_ms = now_ms;
        } else if self.current_ms + MIN_BACKLOG_MS <= now_ms && should_move() {
            self.impaired_until_ms = now_ms + IMPAIRMENT_HOLD_MS;
        }
        now_ms < self.impaired_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slot_that_stays_unexecuted_for_an_interval_is_a_lag() {
        let mut monitor = ExecutionMonitor::default();
        let verdicts = [
            (0, 0, 10),
            (400, 2, 12),
            (500, 10, 12),
            (1_000, 11, 14),
            (1_500, 14, 14),
            (3_000, 20, 20),
        ]
        .map(|(now_ms, finalized, certified)| {
            monitor.update_verdict(now_ms, Slot(finalized), || Slot(certified))
        });
        assert_eq!(verdicts, [false, false, false, true, true, false]);
    }
}
