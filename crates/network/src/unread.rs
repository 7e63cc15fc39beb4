//! The budget of the received bytes that wait in the kernel, for all links together.
//!
//! Nothing but closing a connection frees them. The connection that has held the most for the
//! longest is closed, so an honest link outlasts those that a faulty peer keeps full.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::link::LinkId;

struct Backlog {
    byte_count: usize,
    started_at: Instant,
}

#[derive(Default)]
pub(crate) struct UnreadBytes {
    backlogs: BTreeMap<LinkId, Backlog>,
    total_bytes: usize,
}

impl UnreadBytes {
    /// Sets the kernel memory of the receive queue of `link`.
    pub fn record_bytes(&mut self, link: LinkId, byte_count: usize, now: Instant) {
        let previous = self.backlogs.remove(&link);
        self.total_bytes -= previous.as_ref().map_or(0, |backlog| backlog.byte_count);
        if byte_count > 0 {
            self.total_bytes += byte_count;
            let started_at = previous.map_or(now, |backlog| backlog.started_at);
            let backlog = Backlog {
                byte_count,
                started_at,
            };
            self.backlogs.insert(link, backlog);
        }
    }

    /// Returns the link to close, if the total exceeds `limit_bytes`.
    pub fn select_excess_link(&self, limit_bytes: usize, now: Instant) -> Option<LinkId> {
        if self.total_bytes <= limit_bytes {
            return None;
        }
        let compute_cost = |backlog: &Backlog| {
            ((now - backlog.started_at).as_millis() + 1) * backlog.byte_count as u128
        };
        (self.backlogs.iter())
            .max_by_key(|(_, backlog)| compute_cost(backlog))
            .map(|(link, _)| *link)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_short_burst_outlasts_a_smaller_backlog_that_persists() {
        let ([persistent, bursty], start) = ([0, 1].map(LinkId::from_index), Instant::now());
        let (mut unread, now) = (UnreadBytes::default(), start + Duration::from_millis(100));
        unread.record_bytes(persistent, 10, start);
        unread.record_bytes(bursty, 40, start);
        unread.record_bytes(bursty, 0, start);
        unread.record_bytes(persistent, 10, now);
        unread.record_bytes(bursty, 40, now);
        assert_eq!(unread.select_excess_link(50, now), None);
        assert_eq!(unread.select_excess_link(49, now), Some(persistent));
    }
}
