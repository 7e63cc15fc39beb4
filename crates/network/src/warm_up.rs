//! Raises the pacing rate of TCP links with padding (`journal/link-warm-up.md`).
//!
//! BBR paces at about three times the largest burst that it has seen in one round trip. Without
//! padding, every burst would therefore take a third of a round trip to leave.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::{Duration, Instant};

use crate::Lane;
use crate::link::LinkId;

/// Every link is checked this often, because congestion lowers its rate for good.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The padding of all links, in bytes per second: 120 Mbit/s less the rate of received messages,
/// so that it yields to a backlog, and at least 8 Mbit/s.
const MAX_PADDING_RATE: f64 = 15e6;
const MIN_PADDING_RATE: f64 = 1e6;

/// Returns the pacing rate that `lane` needs, in bytes per second. A proposal or a certificate then
/// leaves within 2 ms, and a batch within 4 ms.
pub(crate) fn get_target_rate(lane: Lane) -> Option<u64> {
    match lane {
        Lane::Consensus => Some(2_000_000),
        Lane::Batch => Some(8_000_000),
        Lane::Sync => None,
    }
}

/// The links that may be below their target rate. They take turns.
pub(crate) struct WarmUpQueue {
    links: VecDeque<LinkId>,
    next_check: Instant,
    next_step: Instant,
    last_step: Instant,
    /// Message bytes since `last_step`.
    received_bytes: usize,
}

impl WarmUpQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            links: VecDeque::new(),
            next_check: now,
            next_step: now,
            last_step: now,
            received_bytes: 0,
        }
    }

    pub fn record_received_bytes(&mut self, byte_count: usize) {
        self.received_bytes += byte_count;
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_step
    }

    /// `write_padding` returns the bytes that it wrote to a link, or `None` if the link is finished.
    pub fn run_due_step(
        &mut self,
        now: Instant,
        link_count: usize,
        mut write_padding: impl FnMut(LinkId) -> Option<usize>,
    ) {
        if now < self.next_step {
            return;
        }
        if self.next_check <= now {
            self.next_check = now + CHECK_INTERVAL;
            let queued = BTreeSet::from_iter(self.links.iter().copied());
            let links = (0..link_count).map(LinkId::from_index);
            self.links
                .extend(links.filter(|link| !queued.contains(link)));
        }
        let elapsed = (now - mem::replace(&mut self.last_step, now)).max(STEP_INTERVAL);
        let received_rate = mem::take(&mut self.received_bytes) as f64 / elapsed.as_secs_f64();
        let padding_rate = (MAX_PADDING_RATE - received_rate).max(MIN_PADDING_RATE);
        let get_duration = |byte_count| Duration::from_secs_f64(byte_count as f64 / padding_rate);
        let (mut step_bytes, mut remaining_count) = (0, self.links.len());
        while get_duration(step_bytes) < STEP_INTERVAL
            && remaining_count > 0
            && let Some(link) = self.links.pop_front()
        {
            remaining_count -= 1;
            if let Some(byte_count) = write_padding(link) {
                step_bytes += byte_count;
                self.links.push_back(link);
            }
        }
        self.next_step = if self.links.is_empty() {
            self.next_check
        } else {
            now + STEP_INTERVAL.max(get_duration(step_bytes))
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_yields_to_received_messages() {
        for (received_rate, expected) in [
            (0, 15_000_000),
            (10_000_000, 5_000_000),
            (50_000_000, 1_000_000),
        ] {
            let start = Instant::now();
            let (mut queue, mut padding_bytes) = (WarmUpQueue::new(start), 0_usize);
            for time_ms in 0..10_000 {
                queue.record_received_bytes(received_rate / 1000);
                queue.run_due_step(start + Duration::from_millis(time_ms), 100, |_| {
                    padding_bytes += 50_000;
                    Some(50_000)
                });
            }
            assert!(
                (padding_bytes / 10).abs_diff(expected) < expected / 20,
                "{padding_bytes}"
            );
        }
    }

    #[test]
    fn links_take_turns_within_the_rate_and_are_checked_again() {
        let start = Instant::now();
        let mut queue = WarmUpQueue::new(start);
        let mut list_served = |step: u32, result| {
            let mut indexes = Vec::new();
            queue.run_due_step(start + STEP_INTERVAL * step, 3, |link| {
                indexes.push(link.to_index());
                result
            });
            indexes
        };
        assert_eq!(list_served(1, Some(150_000)), [0, 1]);
        assert!(list_served(1, Some(0)).is_empty());
        assert_eq!(list_served(2, Some(0)), [2, 0, 1]);
        assert_eq!(list_served(3, None), [2, 0, 1]);
        assert!(list_served(50, None).is_empty());
        assert_eq!(list_served(51, None), [0, 1, 2]);
    }
}
