//! The time that a new transfer would wait behind its member's pending ones.

use std::collections::VecDeque;

/// The period over which a member's rate of finalization is measured.
const RATE_PERIOD_MS: u64 = 2000;
/// A queue whose oldest bytes are younger than this is a burst, not a backlog: its rate of
/// finalization still reflects the earlier load, and not what the chain can take.
const MIN_BACKLOG_AGE_MS: u64 = 1000;
/// Bounds the estimate for a queue that has not moved, so that distant deadlines are never refused.
const MAX_ESTIMATE_MS: u64 = 60_000;

/// One member's pending bytes, as a FIFO queue. Times are those of the quota's progress clock.
#[derive(Default)]
pub(crate) struct MemberQueue {
    pub byte_count: usize,
    /// The pending bytes by their time of admission, oldest first.
    arrivals: VecDeque<(u64, usize)>,
    /// The bytes that blocks have finalized within [`RATE_PERIOD_MS`], oldest first.
    departures: VecDeque<(u64, usize)>,
}

fn append_bytes(samples: &mut VecDeque<(u64, usize)>, now_ms: u64, byte_count: usize) {
    match samples.back_mut() {
        Some((time_ms, bytes)) if *time_ms == now_ms => *bytes += byte_count,
        _ => samples.push_back((now_ms, byte_count)),
    }
}

impl MemberQueue {
    pub fn add_bytes(&mut self, now_ms: u64, byte_count: usize) {
        self.byte_count += byte_count;
        append_bytes(&mut self.arrivals, now_ms, byte_count);
    }

    /// Removes the oldest bytes, whichever transfer has left. One that is stuck therefore does not
    /// make the queue look old.
    pub fn remove_bytes(&mut self, mut byte_count: usize) {
        self.byte_count -= byte_count;
        while let Some((_, bytes)) = self
            .arrivals
            .pop_front_if(|(_, bytes)| *bytes <= byte_count)
        {
            byte_count -= bytes;
        }
        if let Some((_, bytes)) = self.arrivals.front_mut() {
            *bytes -= byte_count;
        }
    }

    pub fn record_finalized(&mut self, now_ms: u64, byte_count: usize) {
        let is_old = |(time_ms, _): &mut (u64, usize)| *time_ms + RATE_PERIOD_MS <= now_ms;
        while self.departures.pop_front_if(is_old).is_some() {}
        append_bytes(&mut self.departures, now_ms, byte_count);
    }

    /// Returns how long the queue needs at its recent rate, or 0 unless it is a backlog.
    pub fn estimate_wait_ms(&self, now_ms: u64) -> u64 {
        let age_ms = (self.arrivals.front()).map_or(0, |(time_ms, _)| now_ms - time_ms);
        if age_ms < MIN_BACKLOG_AGE_MS {
            return 0;
        }
        let period_ms = age_ms.min(RATE_PERIOD_MS);
        let recent = (self.departures.iter()).filter(|(time_ms, _)| time_ms + period_ms > now_ms);
        let finalized_bytes: usize = recent.map(|(_, bytes)| bytes).sum();
        (self.byte_count as u64 * period_ms)
            .checked_div(finalized_bytes as u64)
            .map_or(MAX_ESTIMATE_MS, |wait_ms| wait_ms.min(MAX_ESTIMATE_MS))
    }
}
