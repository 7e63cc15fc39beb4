//! The byte-bounded send queue of one link.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::Lane;
use crate::budgets::SEND_MEMORY_FACTOR;
use crate::lane::MESSAGE_OVERHEAD_BYTES;
use crate::permit::SMALL_MESSAGE_BYTES;
use crate::send_spill::{SendMemory, SpilledFrames};
use crate::spill::SpillStore;

/// The number of entries that an empty queue keeps allocated.
const IDLE_CAPACITY: usize = 16;
/// [`SEND_MEMORY_FACTOR`] with the messages that wait for the disk.
const MAX_SEND_MEMORY_FACTOR: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PushOutcome {
    /// Queued, and the network thread must be notified.
    Scheduled,
    /// Queued behind a message of which the network thread was already notified.
    Appended,
    /// The peer is disconnected or the queue has overflowed.
    Dropped,
    /// Like `Dropped`, and the network thread must be notified of the overflow.
    DroppedAndScheduled,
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
    /// Once `memory` is used up, the queue keeps at most `SMALL_MESSAGE_BYTES` more in memory. It
    /// spills the rest, and overflows if the disk is too slow for that. Sync replies spill earlier, so
    /// that those to slow laggards send no live message through a file.
    pub fn push_message(
        &mut self,
        lane: Lane,
        payload: &Bytes,
        capacity_bytes: usize,
        memory: &SendMemory,
        spill_store: &SpillStore,
    ) -> PushOutcome {
        let (lane_factor, memory_factor) = match lane {
            Lane::Sync => (2, SEND_MEMORY_FACTOR - 1),
            Lane::Consensus | Lane::Batch => (1, SEND_MEMORY_FACTOR),
        };
        let queued_bytes = self.queued_bytes + payload.len() + MESSAGE_OVERHEAD_BYTES;
        self.has_overflowed |= queued_bytes > lane_factor * capacity_bytes;
        if !self.is_open || self.has_overflowed {
            return PushOutcome::Dropped;
        }
        self.queued_bytes = queued_bytes;
        let was_empty = self.is_empty();
        let used_bytes = memory.get_used_bytes();
        if used_bytes > memory_factor * capacity_bytes && queued_bytes > SMALL_MESSAGE_BYTES {
            (self.spilled).get_or_insert_with(|| SpilledFrames::new(spill_store.create_file()));
        }
        match &mut self.spilled {
            Some(_) if used_bytes > MAX_SEND_MEMORY_FACTOR * capacity_bytes => {
                self.has_overflowed = true
            }
            Some(frames) => frames.append_message(payload, memory),
            None => self.messages.push_back(payload.clone()),
        }
        match (self.has_overflowed, was_empty) {
            (false, true) => PushOutcome::Scheduled,
            (false, false) => PushOutcome::Appended,
            (true, true) => PushOutcome::DroppedAndScheduled,
            (true, false) => PushOutcome::Dropped,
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
