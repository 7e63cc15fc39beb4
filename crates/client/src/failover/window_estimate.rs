//! The window of validators that state none, as those of release 0.4.0. During a backlog it is the bytes
//! that were finalized in the last *period*, so that a move between saturated validators resends little.
//! The period exceeds the chain's latency, so the window grows for as long as nothing queues.

use std::collections::VecDeque;
use std::time::Duration;

use super::message::Time;

/// The window without a backlog, and its maximum.
pub(super) const DEFAULT_WINDOW_BYTES: usize = 4 << 20;
/// What a window has beyond the bytes of its period.
const SPARE_BYTES: usize = 4 << 10;
/// A longer gap between receipts counts as this one, so that a halt does not shrink the window.
const MAX_RECEIPT_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct WindowEstimate {
    /// The sum of the gaps between receipts, and the real time of the last.
    progress_time: Duration,
    receipt_at: Time,
    /// The progress time and the bytes of the last period's receipts.
    receipts: VecDeque<(Duration, usize)>,
    /// The progress time until which the bank counts as backlogged.
    backlog_until: Duration,
}

impl WindowEstimate {
    /// Records receipts for `byte_count` bytes that were submitted `latency` ago.
    pub fn record_receipts(
        &mut self,
        now: Time,
        byte_count: usize,
        latency: Duration,
        period: Duration,
    ) {
        let gap = now - std::mem::replace(&mut self.receipt_at, now);
        self.progress_time += gap.min(MAX_RECEIPT_GAP);
        let is_old = |(time, _): &mut (Duration, usize)| *time + period <= self.progress_time;
        while self.receipts.pop_front_if(is_old).is_some() {}
        self.receipts.push_back((self.progress_time, byte_count));
        if latency > period {
            self.backlog_until = self.progress_time + period;
        }
    }

    pub fn compute_window_bytes(&self) -> usize {
        if self.backlog_until <= self.progress_time {
            return DEFAULT_WINDOW_BYTES;
        }
        let receipt_bytes: usize = self.receipts.iter().map(|(_, byte_count)| byte_count).sum();
        DEFAULT_WINDOW_BYTES.min(receipt_bytes + SPARE_BYTES)
    }
}
