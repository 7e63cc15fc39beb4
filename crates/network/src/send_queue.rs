//! The byte-bounded send queue of one link.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::Lane;
use crate::message::MESSAGE_OVERHEAD_BYTES;
use crate::permit::SMALL_MESSAGE_BYTES;
use crate::send_spill::SpilledFrames;
use crate::spill::SpillStore;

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
    /// The messages after `messages`.
    spilled: Option<SpilledFrames>,
    queued_bytes: usize,

    is_open: bool,
    has_overflowed: bool,
}

impl SendQueue {
    /// With a `spill_store`, the queue keeps at most `SMALL_MESSAGE_BYTES` more in memory.
    pub fn push_message(
        &mut self,
        lane: Lane,
        payload: &Bytes,
        capacity_bytes: usize,
        spill_store: Option<&SpillStore>,
    ) -> PushOutcome {
        let lane_factor = if lane == Lane::Sync { 2 } else { 1 };
        let queued_bytes = self.queued_bytes + payload.len() + MESSAGE_OVERHEAD_BYTES;
        self.has_overflowed |= queued_bytes > lane_factor * capacity_bytes;
        if !self.is_open || self.has_overflowed {
            return PushOutcome::Dropped;
        }
        self.queued_bytes = queued_bytes;
        let was_empty = self.is_empty();
        if let Some(store) = spill_store.filter(|_| queued_bytes > SMALL_MESSAGE_BYTES) {
            (self.spilled).get_or_insert_with(|| SpilledFrames::new(store.create_file()));
        }
        match &mut self.spilled {
            Some(frames) => frames.append_message(payload),
            None => self.messages.push_back(payload.clone()),
        }
        if was_empty {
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

    /// Removes the spilled messages, if no other precedes them.
    pub fn take_spilled(&mut self) -> Option<SpilledFrames> {
        let frames = self.spilled.take_if(|_| self.messages.is_empty())?;
        self.queued_bytes = 0;
        Some(frames)
    }

    fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.spilled.is_none()
    }

    /// Ends an overflow if the queue has drained, and returns whether it did.
    pub fn clear_overflow(&mut self) -> bool {
        self.is_empty() && mem::take(&mut self.has_overflowed)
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
            + self.spilled.take().map_or(0, |frames| frames.message_count)
    }
}
