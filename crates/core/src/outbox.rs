//! Collects the components' output and timers, and withholds what depends on the WAL until its fsync (V1).

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use delmora_types::{Batch, Slot, ValidatorIndex};
use strum::EnumCount;

use crate::ingress::Bans;
use crate::message::Watermark;
use crate::timers::Timers;
use crate::{Action, Event, LogEntry, Message, Output, Record, Rejection, Stage, SyncId};

/// Actions that wait for one fsync.
struct PendingSync {
    id: SyncId,
    requested_ms: u64,
    watermark: Option<Watermark>,
    actions: Vec<Action>,
}

pub(crate) struct Outbox {
    own_index: ValidatorIndex,
    output: Output,
    /// Actions that wait for the next fsync request.
    withheld: Vec<Action>,
    pending_syncs: VecDeque<PendingSync>,
    last_sync: SyncId,
    is_sync_required: bool,
    /// Own messages addressed to this validator.
    pub loopback: VecDeque<Message>,
    /// The highest own watermark whose record is on disk.
    pub durable_watermark: Option<Watermark>,
    pub event_counts: [u64; Event::COUNT],
    pub timers: Timers,
    pub bans: Bans,
    /// Slots whose rules must be rechecked.
    pub dirty_slots: BTreeSet<Slot>,
    /// A proposal, vote or timeout was logged since the last watermark.
    pub is_watermark_stale: bool,
}

impl Outbox {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self {
            own_index,
            output: Output::default(),
            withheld: Vec::new(),
            pending_syncs: VecDeque::new(),
            last_sync: SyncId(0),
            is_sync_required: false,
            loopback: VecDeque::new(),
            durable_watermark: None,
            event_counts: [0; Event::COUNT],
            timers: Timers::default(),
            bans: Bans::default(),
            dirty_slots: BTreeSet::new(),
            is_watermark_stale: false,
        }
    }

    pub fn count_event(&mut self, event: Event) {
        self.event_counts[event as usize] += 1;
    }

    pub fn observe_stage(&mut self, stage: Stage, duration_ms: u64) {
        self.emit_action(Action::ObserveStage {
            stage,
            slot: None,
            duration_ms,
        });
    }

    /// D9. `cause` must be something that no honest validator does.
    pub fn ban_peer(&mut self, peer: ValidatorIndex, cause: Rejection, now_ms: u64) {
        if peer != self.own_index
            && let Some(duration_ms) = self.bans.start_ban(peer, now_ms)
        {
            self.count_event(Event::PeerBanned);
            self.emit_action(Action::BanPeer {
                peer,
                duration_ms,
                cause,
            });
        }
    }

    pub fn log_record(&mut self, retain_through: Slot, record: Record) {
        self.output.records.push(LogEntry {
            retain_through,
            record,
        });
    }

    pub fn log_batch(&mut self, retain_through: Slot, batch: Batch) {
        self.log_record(retain_through, Record::Batch(batch, retain_through));
    }

    pub fn prune_records(&mut self, through: Slot) {
        self.output.prune_through = Some(through);
    }

    pub fn emit_action(&mut self, mut action: Action) {
        if let Action::Send {
            recipients,
            message,
        } = &mut action
        {
            if let Some(index) = recipients.iter().position(|peer| *peer == self.own_index) {
                recipients.remove(index);
                self.loopback.push_back(message.clone());
            }
            if recipients.is_empty() {
                return;
            }
        }
        self.output.actions.push(action);
    }

    /// Emits `action` once every record logged so far is on disk.
    pub fn emit_after_sync(&mut self, action: Action) {
        self.withheld.push(action);
        self.require_sync();
    }

    pub fn send_message(&mut self, recipients: Vec<ValidatorIndex>, message: Message) {
        self.emit_action(Action::Send {
            recipients,
            message,
        });
    }

    pub fn send_after_sync(&mut self, recipients: Vec<ValidatorIndex>, message: Message) {
        self.emit_after_sync(Action::Send {
            recipients,
            message,
        });
    }

    /// V7: sends a proposal whose reservation is on disk, after the watermark that covers that (R6).
    pub fn send_reserved(&mut self, recipients: Vec<ValidatorIndex>, message: Message) {
        if let Some(watermark) = self.durable_watermark {
            self.send_message(recipients.clone(), Message::Watermark(watermark));
        }
        self.send_message(recipients, message);
        self.require_sync();
    }

    /// Returns the fsync request that will cover the records logged so far.
    pub fn get_next_sync(&self) -> SyncId {
        SyncId(self.last_sync.0 + 1)
    }

    pub fn is_synced(&self, id: SyncId) -> bool {
        id <= self.last_sync && (self.pending_syncs.front()).is_none_or(|pending| id < pending.id)
    }

    pub fn require_sync(&mut self) {
        self.is_sync_required = true;
    }

    pub fn is_sync_required(&self) -> bool {
        self.is_sync_required
    }

    /// Returns when the oldest fsync request that has not completed was made.
    fn get_oldest_request_ms(&self) -> Option<u64> {
        self.pending_syncs.front().map(|sync| sync.requested_ms)
    }

    /// Returns the age of that request, or 0 if there is none.
    pub fn get_pending_sync_ms(&self, now_ms: u64) -> u64 {
        (self.get_oldest_request_ms()).map_or(0, |requested_ms| now_ms - requested_ms)
    }

    /// Requests an fsync for the withheld actions. `watermark` becomes public with them.
    pub fn request_sync(&mut self, watermark: Option<Watermark>, now_ms: u64) -> SyncId {
        self.count_event(Event::SyncRequested);
        self.is_sync_required = false;
        self.last_sync.0 += 1;
        self.output.sync = Some(self.last_sync);
        let actions = mem::take(&mut self.withheld);
        self.pending_syncs.push_back(PendingSync {
            id: self.last_sync,
            requested_ms: now_ms,
            watermark,
            actions,
        });
        self.last_sync
    }

    /// Releases the actions of every request through `id`, preceded by the watermark (R6). Returns the
    /// time of the oldest request if one has a signed record, since others may have had nothing to write.
    pub fn release_actions(&mut self, id: SyncId, now_ms: u64) -> Option<u64> {
        let (mut actions, mut has_signed_record) = (Vec::new(), false);
        let oldest_ms = self.get_oldest_request_ms();
        while let Some(pending) = self.pending_syncs.pop_front_if(|pending| pending.id <= id) {
            self.observe_stage(Stage::Fsync, now_ms - pending.requested_ms);
            has_signed_record |= pending.watermark.is_some();
            self.durable_watermark = pending.watermark.or(self.durable_watermark);
            actions.extend(pending.actions);
        }
        // The order of recipients is the order of writes, so it is kept.
        let (mut watermark_recipients, mut seen) = (Vec::new(), BTreeSet::from([self.own_index]));
        for action in &actions {
            if let Action::Send { recipients, .. } = action {
                watermark_recipients.extend(recipients.iter().filter(|peer| seen.insert(**peer)));
            }
        }
        if let Some(watermark) = self.durable_watermark {
            self.send_message(watermark_recipients, Message::Watermark(watermark));
        }
        actions
            .into_iter()
            .for_each(|action| self.emit_action(action));
        oldest_ms.filter(|_| has_signed_record)
    }

    /// Releases the messages of request `id` without waiting for it: `Mutation::SendBeforeSync`.
    pub fn release_messages(&mut self, id: SyncId) {
        let pending = self
            .pending_syncs
            .iter_mut()
            .find(|pending| pending.id == id)
            .expect("the request is pending");
        let sends = pending
            .actions
            .extract_if(.., |action| matches!(action, Action::Send { .. }));
        sends
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|action| self.emit_action(action));
    }

    pub fn take_output(&mut self) -> Output {
        mem::take(&mut self.output)
    }
}
