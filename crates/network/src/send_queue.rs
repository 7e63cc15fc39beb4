//! The byte-bounded send queue of one link.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::Lane;
use crate::message::MESSAGE_OVERHEAD_BYTES;

/// The number of entries that an empty queue keeps allocated.
const IDLE_CAPACITY: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PushOutcome {
    /// Queued, and the network thread must be notified.
    Scheduled,
    /// Queued behind a message of which the network thread was already notified.
    Appended,
    /// The peer is disconnected or the queue has overflowed.
    Dropped,
}

/// After an overflow the queue keeps what it holds and drops every new message until it has
/// drained. The peer thus receives a prefix, and one `Reset` covers the whole gap.
#[derive(Debug, Default)]
pub(crate) struct SendQueue {
    messages: VecDeque<Bytes>,
    queued_bytes: usize,

    is_open: bool,
    has_overflowed: bool,
}

impl SendQueue {
    pub fn push_message(
        &mut self,
        lane: Lane,
        payload: &Bytes,
        capacity_bytes: usize,
    ) -> PushOutcome {
        let lane_factor = if lane == Lane::Sync { 2 } else { 1 };
        let queued_bytes = self.queued_bytes + payload.len() + MESSAGE_OVERHEAD_BYTES;
        self.has_overflowed |= queued_bytes > lane_factor * capacity_bytes;
        if !self.is_open || self.has_overflowed {
            return PushOutcome::Dropped;
        }
        self.queued_bytes = queued_bytes;
        self.messages.push_back(payload.clone());
        if self.messages.len() == 1 {
            PushOutcome::Scheduled
        } else {
            PushOutcome::Appended
        }
    }

    pub fn pop_message(&mut self) -> Option<Bytes> {
        let payload = self.messages.pop_front()?;
        self.queued_bytes -= payload.len() + MESSAGE_OVERHEAD_BYTES;
        if self.messages.is_empty() {
            self.messages.shrink_to(IDLE_CAPACITY);
        }
        Some(payload)
    }

    /// Ends an overflow if the queue has drained, and returns whether it did.
    pub fn clear_overflow(&mut self) -> bool {
        self.messages.is_empty() && mem::take(&mut self.has_overflowed)
    }

    pub fn open_queue(&mut self) {
        self.is_open = true;
    }

    /// Closes the queue and returns the number of messages that it dropped.
    pub fn close_queue(&mut self) -> usize {
        self.is_open = false;
        self.has_overflowed = false;
        self.queued_bytes = 0;
        mem::take(&mut self.messages).len()
    }
}
