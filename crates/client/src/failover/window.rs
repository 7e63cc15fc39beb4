//! Flow control: the bytes that may be open at the active validator, which that validator states.

use super::message::Time;
use super::send_queue::Lane;
use super::timing::RECOVERY_PERIOD;
use super::uplink::Uplink;
use super::window_estimate::{DEFAULT_WINDOW_BYTES, WindowEstimate};

pub(super) const MAX_REQUEST_BYTES: usize = 256 << 10;
/// A lower stated window counts as this one.
const MIN_WINDOW_BYTES: usize = 4 << 10;
/// The bytes of expired transfers that may be open besides the window. No validator holds them.
const EXPIRED_WINDOW_BYTES: usize = 2 << 20;
/// A move with fewer open bytes adds little load. A faulty validator that decides little has such a window.
const MIN_BACKLOG_BYTES: usize = 256 << 10;
const MAX_OPEN_REQUEST_COUNT: usize = 960;

/// Returns the window of a validator that last stated `stated_bytes`.
pub(super) fn get_window_bytes(stated_bytes: Option<usize>) -> usize {
    stated_bytes.map_or(DEFAULT_WINDOW_BYTES, |bytes| bytes.max(MIN_WINDOW_BYTES))
}

#[derive(Default)]
pub(super) struct Window {
    pub stated_bytes: Option<usize>,
    pub estimate: WindowEstimate,
    pub uplink: Uplink,
    /// The requests at the active validator, and their bytes, the expired ones apart.
    open_count: usize,
    pub open_bytes: usize,
    open_expired_bytes: usize,
    /// Since when transfers have been waiting for the window without interruption.
    pub blocked_since: Option<Time>,
    backlogged_until: Time,
}

impl Window {
    fn get_limit_bytes(&self) -> usize {
        get_window_bytes((self.stated_bytes).or_else(|| Some(self.estimate.compute_window_bytes())))
    }

    fn get_open_bytes_mut(&mut self, is_expired: bool) -> &mut usize {
        match is_expired {
            true => &mut self.open_expired_bytes,
            false => &mut self.open_bytes,
        }
    }

    pub fn add_request(&mut self, byte_count: usize, is_expired: bool) {
        self.open_count += 1;
        *self.get_open_bytes_mut(is_expired) += byte_count;
    }

    pub fn remove_request(&mut self, byte_count: usize, is_expired: bool) {
        self.open_count -= 1;
        *self.get_open_bytes_mut(is_expired) -= byte_count;
    }

    /// Forgets the requests of the previous route.
    pub fn clear_requests(&mut self) {
        (self.open_count, self.open_bytes, self.open_expired_bytes) = (0, 0, 0);
        self.blocked_since = None;
    }

    /// Returns the size limit of the next request of `lane`, or 0 if none may be sent.
    ///
    /// A full window opens only once an eighth of it is free. Otherwise each response would release
    /// a request of its own size, and requests would only ever get smaller.
    pub fn get_request_bytes(&self, lane: Lane) -> usize {
        let (window_bytes, open_bytes) = match lane {
            Lane::Bypassed | Lane::Timely => (self.get_limit_bytes(), self.open_bytes),
            Lane::Late => (self.get_limit_bytes() / 2, self.open_bytes),
            Lane::Expired => (EXPIRED_WINDOW_BYTES, self.open_expired_bytes),
        };
        let uplink_bytes = self.uplink.get_window_bytes();
        // Only receipts show the progress of such a validator, and a response waits for its last transfer.
        let max_bytes = match self.stated_bytes {
            Some(_) => MAX_REQUEST_BYTES,
            None => MAX_REQUEST_BYTES.min(self.get_limit_bytes() / 4),
        };
        let window_bytes = window_bytes.min(uplink_bytes);
        let free_bytes = window_bytes.saturating_sub(open_bytes);
        let is_open = free_bytes >= MAX_REQUEST_BYTES.min(window_bytes / 8)
            && self.open_count < MAX_OPEN_REQUEST_COUNT;
        match is_open {
            true => free_bytes.min(max_bytes).min(uplink_bytes / 4),
            false => 0,
        }
    }

    /// Records the state after all permitted requests were sent. `is_blocked` if transfers still wait.
    pub fn record_usage(&mut self, now: Time, is_blocked: bool) {
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        let is_full = is_blocked || self.open_bytes > self.get_limit_bytes() / 2;
        if is_full && self.open_bytes >= MIN_BACKLOG_BYTES {
            self.backlogged_until = now + RECOVERY_PERIOD;
        }
    }

    /// Returns whether a large window was recently over half full. The bank's transfers then wait for
    /// each other, so their latency need not be the validator's fault.
    pub fn is_backlogged(&self, now: Time) -> bool {
        now < self.backlogged_until
    }
}
