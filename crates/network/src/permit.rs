//! Receive backpressure: a byte window per peer and lane, within a memory budget per lane.
//!
//! Faulty peers can occupy a whole budget, so no link waits for it. Without it a link has a small
//! window, and its long messages go through a file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::{Condvar, Mutex};

use crate::Lane;
use crate::lane::MESSAGE_OVERHEAD_BYTES;
use crate::link::{LinkId, ReadyLinks};

/// A link's window on the batch and sync lanes is its lane's budget divided by this.
const WINDOWS_PER_BUDGET: usize = 6;
const CONSENSUS_WINDOW_BYTES: usize = 256 << 10;
/// A link's window while its lane's budget is used up.
pub(crate) const MIN_WINDOW_BYTES: usize = 16 << 10;
/// A message of up to this size, such as a vote or a batch, is in memory whatever the budget.
pub(crate) const SMALL_MESSAGE_BYTES: usize = 72 << 10;

/// The memory of the received messages of one lane.
#[derive(Debug, Default)]
pub(crate) struct LaneMemory {
    used_bytes: AtomicUsize,
    limit_bytes: AtomicUsize,
    /// Whether a spilled message is loaded and unprocessed.
    is_load_locked: Mutex<bool>,
    load_unlocked: Condvar,
}

impl LaneMemory {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(SeqCst)
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes.load(SeqCst)
    }

    pub fn raise_limit(&self, limit_bytes: usize) {
        self.limit_bytes.fetch_max(limit_bytes, SeqCst);
    }
}

/// Counts the bytes of a link's delivered but unprocessed messages. It outlives connections, so
/// reconnecting gains a peer no space.
#[derive(Debug)]
pub(crate) struct ReceiveWindow {
    link: LinkId,
    used_bytes: AtomicUsize,
    memory: Arc<LaneMemory>,
    /// Whether the network thread waits for space.
    needs_wake_up: AtomicBool,
    /// Why a delivered message could not be loaded.
    loss: Mutex<Option<io::Error>>,
    ready_links: Arc<ReadyLinks>,
}

impl ReceiveWindow {
    pub fn new(link: LinkId, memory: Arc<LaneMemory>, ready_links: Arc<ReadyLinks>) -> Arc<Self> {
        Arc::new(Self {
            link,
            used_bytes: AtomicUsize::new(0),
            memory,
            needs_wake_up: AtomicBool::new(false),
            loss: Mutex::default(),
            ready_links,
        })
    }

    fn get_limit_bytes(&self) -> usize {
        match self.link.lane {
            Lane::Consensus => CONSENSUS_WINDOW_BYTES,
            Lane::Batch | Lane::Sync => self.memory.get_limit_bytes() / WINDOWS_PER_BUDGET,
        }
    }

    pub fn is_full(&self) -> bool {
        let used_bytes = self.used_bytes.load(SeqCst);
        used_bytes >= self.get_limit_bytes()
            || (used_bytes >= MIN_WINDOW_BYTES
                && self.memory.get_used_bytes() >= self.memory.get_limit_bytes())
    }

    /// Returns whether one more message, of any permitted size, may be received. If not, the link
    /// becomes ready once its own permits have released enough.
    pub fn has_space(&self) -> bool {
        if !self.is_full() {
            return true;
        }
        self.needs_wake_up.store(true, SeqCst);
        // The last permit may have been dropped before that store.
        !self.is_full()
    }

    /// Returns whether a message with `payload_bytes` may be received into memory.
    pub fn has_memory_for(&self, payload_bytes: usize) -> bool {
        payload_bytes <= SMALL_MESSAGE_BYTES
            || self.memory.get_used_bytes() + payload_bytes <= self.memory.get_limit_bytes()
    }

    /// Returns a permit that occupies none of the window yet.
    pub fn reserve_memory(self: &Arc<Self>, payload_bytes: usize) -> Permit {
        let memory_bytes = payload_bytes + MESSAGE_OVERHEAD_BYTES;
        self.memory.used_bytes.fetch_add(memory_bytes, SeqCst);
        Permit {
            window: Arc::clone(self),
            memory_bytes,
            window_bytes: 0,
            has_load_lock: false,
        }
    }

    /// Fails once after a message was lost.
    pub fn check_loss(&self) -> io::Result<()> {
        self.loss.lock().take().map_or(Ok(()), Err)
    }
}

/// A received message's share of its link's receive window and of its lane's memory, released on
/// drop. The network does not read from a link whose window is full.
#[derive(Debug)]
pub struct Permit {
    window: Arc<ReceiveWindow>,
    memory_bytes: usize,
    window_bytes: usize,
    has_load_lock: bool,
}

impl Permit {
    fn add_window_bytes(&mut self, byte_count: usize) {
        self.window_bytes += byte_count;
        self.window.used_bytes.fetch_add(byte_count, SeqCst);
    }

    pub(crate) fn charge_window(mut self) -> Self {
        self.add_window_bytes(self.memory_bytes);
        self
    }

    pub(crate) fn fill_window(mut self) -> Self {
        self.add_window_bytes(self.window.get_limit_bytes());
        self
    }

    /// Waits until no other permit of the lane has the lock.
    pub(crate) fn acquire_load_lock(&mut self) {
        let memory = &self.window.memory;
        let mut is_locked = memory.is_load_locked.lock();
        (memory.load_unlocked).wait_while(&mut is_locked, |is_locked| *is_locked);
        (*is_locked, self.has_load_lock) = (true, true);
    }

    pub(crate) fn report_loss(&self, error: io::Error) {
        let window = &self.window;
        *window.loss.lock() = Some(error);
        window.ready_links.add_links(&[window.link]);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (window, memory) = (&self.window, &self.window.memory);
        memory.used_bytes.fetch_sub(self.memory_bytes, SeqCst);
        window.used_bytes.fetch_sub(self.window_bytes, SeqCst);
        if self.has_load_lock {
            *memory.is_load_locked.lock() = false;
            memory.load_unlocked.notify_one();
        }
        if !window.is_full() && window.needs_wake_up.swap(false, SeqCst) {
            window.ready_links.add_links(&[window.link]);
        }
    }
}
