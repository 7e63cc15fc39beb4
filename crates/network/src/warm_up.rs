//! Raises the pacing rate of TCP links with padding (`journal/peer-transport.md`).
//!
//! BBR paces at about three times the largest burst that it has seen in one round trip. Without
//! padding, every burst would therefore take a third of a round trip to leave.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use crate::Lane;
use crate::link::LinkId;

/// Every link is checked this often, because congestion lowers its rate for good.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// A step ends after this much padding over all links, which is 120 Mbit/s.
const STEP_BYTES: usize = 300_000;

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
}

impl WarmUpQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            links: VecDeque::new(),
            next_check: now,
            next_step: now,
        }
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
        let (mut step_bytes, mut remaining_count) = (0, self.links.len());
        while step_bytes < STEP_BYTES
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
            now + STEP_INTERVAL
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_take_turns_within_the_step_bytes_and_are_checked_again() {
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
        assert_eq!(list_served(1, Some(STEP_BYTES / 2)), [0, 1]);
        assert!(list_served(1, Some(0)).is_empty());
        assert_eq!(list_served(2, Some(0)), [2, 0, 1]);
        assert_eq!(list_served(3, None), [2, 0, 1]);
        assert!(list_served(50, None).is_empty());
        assert_eq!(list_served(51, None), [0, 1, 2]);
    }
}
