//! Compares the active stream with a hedge: a second validator's stream from the same slot.

use std::time::Duration;

use crate::attempts::HEDGE_DELAY;
use crate::failover::timing::REQUEST_TIMEOUT;

/// A hedge with fewer bytes has only just begun, so its rate is unknown.
const MIN_SAMPLE_BYTES: u64 = 16 << 10;

/// What a stream has delivered since the race began.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    pub proved_slot_count: u64,
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The hedge replaces the active stream.
    Won,
    Lost,
    /// Neither stream has a proof, and the hedge had over twice the bytes throughout. It replaces the
    /// active stream too, so that two faulty validators cannot exclude the others.
    Expired,
}

pub(super) struct Race {
    pub active: Progress,
    pub hedge: Progress,
    /// It counts only the time in which the streams are read.
    pub duration: Duration,
    /// Whether the hedge's validator contradicts the unproved bytes of the active stream.
    pub is_disputed: bool,
    max_duration: Duration,
    /// `duration` and both byte counts at the last check.
    last_check: (Duration, u64, u64),
}

impl Race {
    pub fn new(max_duration: Duration) -> Self {
        Self {
            active: Progress::default(),
            hedge: Progress::default(),
            duration: Duration::ZERO,
            is_disputed: false,
            max_duration,
            last_check: Default::default(),
        }
    }

    pub fn get_check_delay(&self) -> Duration {
        (self.last_check.0 + HEDGE_DELAY).saturating_sub(self.duration)
    }

    /// Compares the proved slots, since bytes can be invented.
    pub fn is_hedge_ahead(&self) -> bool {
        2 * self.hedge.proved_slot_count > 3 * self.active.proved_slot_count
    }

    /// Returns the verdict, or `None` if the race continues.
    pub fn find_verdict(&mut self) -> Option<Verdict> {
        if self.is_hedge_ahead() && (self.duration >= HEDGE_DELAY || self.active.byte_count == 0) {
            return Some(Verdict::Won);
        }
        if !self.get_check_delay().is_zero() {
            return None;
        }
        let check = (self.duration, self.active.byte_count, self.hedge.byte_count);
        let (_, active_start, hedge_start) = std::mem::replace(&mut self.last_check, check);
        let (active_bytes, hedge_bytes) = (check.1 - active_start, check.2 - hedge_start);
        // Two honest streams share a link about equally, so that ends their race.
        let is_faster =
            hedge_bytes > 2 * active_bytes || self.hedge.byte_count > 2 * self.active.byte_count;
        if self.hedge.proved_slot_count == 0 && is_faster {
            let verdict = match self.active.proved_slot_count {
                0 => Verdict::Expired,
                _ => Verdict::Lost,
            };
            return (self.duration >= self.max_duration).then_some(verdict);
        }
        // Only a proof shows which of the two is faulty. Each reader limits its bytes without one.
        if self.is_disputed && self.active.proved_slot_count == 0 {
            let is_ended = self.duration >= self.max_duration && hedge_bytes < MIN_SAMPLE_BYTES;
            return is_ended.then_some(Verdict::Lost);
        }
        // It may still be connecting, or its validator reading slots without transfers.
        let is_starting = (hedge_start == 0 && hedge_bytes < MIN_SAMPLE_BYTES
            || hedge_bytes <= active_bytes / 4)
            && self.duration < REQUEST_TIMEOUT;
        (!is_starting).then_some(Verdict::Lost)
    }
}
