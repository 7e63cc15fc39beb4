//! One simulated machine, and the validator process that may be running on it.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;

use delmora_core::{
    FairQueue, Ingress, Input, Lane, Membership, Replica, ReplyCredits, RuntimeRecord,
};
use delmora_persistence::{Finalizer, GroupWriter, LedgerTask, WalGroup};
use delmora_storage::{Ledger, MemoryFileSystem};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Checkpoint, Slot, ValidatorIndex};

use crate::ValidatorSet;
use crate::byzantine::Behavior;
use crate::cost::Processor;
use crate::disk::Disk;
use crate::packet::Packet;

/// The progress of one node's [`crate::absence_audit`].
#[derive(Default)]
pub(crate) struct AbsenceAudit {
    /// The lost tables and the missing history slots at the last complete audit. `None` after a
    /// start, and while the index refuses lookups.
    pub audited_gaps: Option<(u64, u64)>,
    pub next_index: usize,
}

pub(crate) struct Node {
    pub validator: ValidatorIndex,
    pub is_honest: bool,
    pub behaviors: Vec<Box<dyn Behavior>>,
    /// The validators that this node connects to. Twins differ in it.
    pub peers: ValidatorSet,
    pub clock_skew_ms: i64,
    pub processor: Processor,
    pub disk: Disk,
    /// Outlives the loss of `disk`.
    pub cold_disk: MemoryFileSystem,
    pub backup: Option<Disk>,
    /// The archive may be damaged: not every block has been read since the last fault.
    pub may_lack_blocks: bool,
    /// Not every block has been read since the last state sync. That is no fault.
    pub has_skipped_blocks: bool,
    /// The last slot before a state sync through which the archive had no gap.
    pub complete_through: Slot,
    /// The latest configuration for whose set every block has been read (G5).
    pub verified_configuration: u64,
    /// The slot of the last override that the running process received.
    pub overridden_slot: Option<Slot>,
    /// The content of the host's tmpfs, which a boot empties.
    pub runtime_record: Option<RuntimeRecord>,
    /// The monotonic clock of the last process minus the virtual clock, unless the host has booted since.
    pub monotonic_offset_ms: Option<i64>,
    /// Since when the running process has asked for `delmora resume`.
    pub awaits_resume_since_ms: Option<u64>,
    /// Counts crashes.
    pub incarnation: u32,
    pub process: Option<Process>,
    /// The highest slot shown to clients since the disk was last lost.
    pub published: Slot,
    /// R6.4: the disk was lost, and the validator has not finalized through a floor since.
    pub is_recovering: bool,
    pub absence_audit: AbsenceAudit,
}

/// An input that waits for the process.
pub(crate) enum Arrival {
    Message(ValidatorIndex, Rc<Packet>),
    Input(Box<Input>),
}

/// The production stores of a process.
pub(crate) struct Files {
    pub ledger: Ledger,
    pub wal: GroupWriter,
}

/// Everything that a crash destroys.
pub(crate) struct Process {
    pub replica: Replica,
    pub ingress: Ingress,
    pub peer_limits: PeerLimits,
    /// `None` unless [`crate::Scenario::uses_real_storage`].
    pub files: Option<Files>,
    pub finalizer: Finalizer,
    /// They reach `finalizer` in order, each no earlier than its time.
    pub delayed_ledger_tasks: VecDeque<(u64, LedgerTask)>,
    /// The monotonic clock is the virtual clock plus this.
    pub monotonic_offset_ms: i64,
    pub inbox: Vec<Arrival>,
    pub is_inbox_scheduled: bool,
    /// The virtual time of the earliest scheduled timer task.
    pub timer_ms: Option<u64>,
    /// Consecutive polls whose next deadline had already passed.
    pub overdue_poll_count: u32,
    /// Requests that have not reached the WAL.
    pub wal_group: WalGroup,
    /// Requests whose write has failed so far.
    pub unsynced_group: WalGroup,
    pub is_wal_write_scheduled: bool,
    /// The highest slot of an [`delmora_core::Action::Finalize`].
    pub delivered: Slot,
    /// The highest slot that the replica knows as executed.
    pub executed: Slot,
    /// The highest slot with agreement state in the WAL when the process started.
    pub restored_through: Slot,
    /// The highest slot that earlier processes on this disk showed to clients.
    pub published_before_start: Slot,
    pub trusted_configuration: Option<TrustedConfiguration>,
    pub is_ledger_retry_scheduled: bool,
    /// The last one that the replica published.
    pub checkpoint: Option<Checkpoint>,
}

/// What a process holds for its peers besides the replica.
pub(crate) struct PeerLimits {
    pub membership: Membership,
    /// By lane. They stand for the receive windows, the sockets and the senders' queues.
    pub queues: [FairQueue<Arrival>; Lane::ALL.len()],
    pub reply_credits: ReplyCredits,
    /// On the virtual clock.
    pub ban_end_ms: Vec<u64>,
}

impl PeerLimits {
    pub fn new(membership: &Membership) -> Self {
        Self {
            membership: membership.clone(),
            queues: Lane::ALL.map(|lane| lane.create_queue(membership)),
            reply_credits: ReplyCredits::default(),
            ban_end_ms: vec![0; ValidatorSet::CAPACITY],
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

    /// Writes the queued WAL requests. Returns those that have become durable, or `None` after a failure.
    pub fn write_wal_group(&mut self, is_disk_full: bool) -> Option<WalGroup> {
        let group = mem::take(&mut self.wal_group);
        let Some(Files { wal, .. }) = &mut self.files else {
            self.unsynced_group.append_group(group);
            return (!is_disk_full).then(|| mem::take(&mut self.unsynced_group));
        };
        self.unsynced_group.append_group(WalGroup::new(
            group.records.clone(),
            None,
            group.prune_through,
        ));
        wal.start_group(group);
        self.unsynced_group.sync = wal.sync_records().ok()?;
        // After a failure, the next group prunes.
        let _ = wal.prune_records();
        Some(mem::take(&mut self.unsynced_group))
    }

    pub fn get_wal_bytes(&self) -> u64 {
        self.files
            .as_ref()
            .map_or(0, |files| files.wal.get_disk_bytes())
    }
}
