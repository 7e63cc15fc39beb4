//! One simulated machine, and the validator process that may be running on it.

use std::collections::VecDeque;
use std::rc::Rc;

use delmora_core::{FairQueue, Ingress, Input, Lane, LogEntry, Replica, SyncId};
use delmora_storage::Wal;
use delmora_types::{Genesis, Slot, ValidatorIndex};

use crate::ValidatorSet;
use crate::byzantine::Behavior;
use crate::cost::Processor;
use crate::disk::Disk;
use crate::packet::Packet;

pub(crate) struct Node {
    pub validator: ValidatorIndex,
    pub is_honest: bool,
    pub behaviors: Vec<Box<dyn Behavior>>,
    /// The validators that this node connects to. Twins differ in it.
    pub peers: ValidatorSet,
    pub clock_skew_ms: i64,
    pub processor: Processor,
    pub disk: Disk,
    pub backup: Option<Disk>,
    /// Counts crashes.
    pub incarnation: u32,
    pub process: Option<Process>,
    /// The highest slot shown to clients since the disk was last lost.
    pub published: Slot,
    /// R6.4: the disk was lost, and the validator has not finalized through a floor since.
    pub is_recovering: bool,
}

/// An input that waits for the process.
pub(crate) enum Arrival {
    Message(ValidatorIndex, Rc<Packet>),
    Input(Box<Input>),
}

/// The WAL work of one [`delmora_core::Output`].
pub(crate) struct WalWrite {
    pub entries: Vec<LogEntry>,
    pub sync: Option<SyncId>,
    pub prune_through: Option<Slot>,
}

/// Everything that a crash destroys.
pub(crate) struct Process {
    pub replica: Replica,
    pub ingress: Ingress,
    pub peer_limits: PeerLimits,
    pub wal: Wal,
    /// The monotonic clock is the virtual clock plus this.
    pub monotonic_offset_ms: i64,
    pub inbox: Vec<Arrival>,
    pub is_inbox_scheduled: bool,
    /// The virtual time of the earliest scheduled timer task.
    pub timer_ms: Option<u64>,
    /// Consecutive polls whose next deadline had already passed.
    pub overdue_poll_count: u32,
    /// Writes that have not reached the WAL, oldest first.
    pub wal_writes: VecDeque<WalWrite>,
    /// Entries that were appended to the WAL and not synced.
    pub unsynced_entries: Vec<LogEntry>,
    pub is_wal_write_scheduled: bool,
    /// The highest slot of an [`delmora_core::Action::Finalize`].
    pub delivered: Slot,
    /// A delivered block that is not executed yet is missing from the WAL.
    pub has_unlogged_block: bool,
    /// The highest slot that the replica knows as executed.
    pub executed: Slot,
    /// The highest slot with agreement state in the WAL when the process started.
    pub restored_through: Slot,
    pub is_archive_sync_scheduled: bool,
}

/// What a process holds for its peers besides the replica.
pub(crate) struct PeerLimits {
    /// By lane. They stand for the receive windows, the sockets and the senders' queues.
    pub queues: [FairQueue<Arrival>; Lane::ALL.len()],
    /// On the virtual clock.
    pub ban_end_ms: Vec<u64>,
}

impl PeerLimits {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            queues: Lane::ALL.map(|lane| lane.create_queue(genesis)),
            ban_end_ms: vec![0; genesis.get_validator_count()],
        }
    }

    pub fn is_banned(&self, peer: ValidatorIndex, now_ms: u64) -> bool {
        now_ms < self.ban_end_ms[peer.to_usize()]
    }
}

impl Process {
    /// Returns the monotonic time of the next step that needs no input.
    pub fn get_next_deadline_ms(&self) -> u64 {
        let retries_ms = self
            .peer_limits
            .queues
            .iter()
            .filter_map(FairQueue::get_retry_ms);
        retries_ms.fold(self.replica.get_next_deadline_ms(), u64::min)
    }
}
