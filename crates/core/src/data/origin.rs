//! This validator's own transfers (D1): queued by member, sealed just in time for a slot's
//! proposer, and kept until a finalized block holds them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use delmora_types::{Batch, Block, Header, MemberId, Slot, Transfer, ValidatorIndex};

use super::flow_control::FlowControl;
use super::pool::{OFFER_LIFETIME_SLOTS, Pool, get_charge_bytes};
use super::relay::disseminate_batch;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Event, Record, Stage};

/// A batch of this size is sealed at once, which spreads a busy origin's traffic over the slot.
const FULL_BATCH_BYTES: usize = 32 * 1_024;
/// A batch is sent again after this many blocks with enough free bytes left it out.
const MAX_MISS_COUNT: u32 = 3;

struct Queued {
    transfer: Transfer,
    submitted_ms: u64,
    retained_through: Slot,
}

struct Sealed {
    batch: Batch,
    target: Slot,
    miss_count: u32,
    retained_through: Slot,
}

pub(crate) struct Origin {
    queues: BTreeMap<MemberId, VecDeque<Queued>>,
    queued_bytes: usize,
    /// The member that was served last.
    last_member: MemberId,
    sealed: Vec<Sealed>,
    /// The slot that is being sealed for, and the bytes sent for it so far.
    target: Slot,
    target_bytes: usize,
    /// The target for which a seal is scheduled, or slot 0.
    scheduled_target: Slot,
    last_seal_ms: u64,
    flow_control: FlowControl,
}

/// Returns the last monotonic time at which a batch reaches `proposer` before `slot` starts.
fn get_last_send_ms(
    context: &Context,
    slot: Slot,
    proposer: Option<ValidatorIndex>,
) -> Option<u64> {
    let round_trip_ms = match proposer {
        Some(proposer) => context.peers.get_round_trip_ms(proposer),
        None => context.peers.get_delays().quorum_round_trip_ms,
    };
    let start_ms = context.to_monotonic_ms(context.chain.get_schedule(slot)?.start_ms);
    Some(start_ms.saturating_sub(round_trip_ms / 2))
}

impl Origin {
    pub fn new(now_ms: u64) -> Self {
        Self {
            queues: BTreeMap::new(),
            queued_bytes: 0,
            last_member: MemberId::default(),
            sealed: Vec::new(),
            target: Slot(0),
            target_bytes: 0,
            scheduled_target: Slot(0),
            last_seal_ms: 0,
            flow_control: FlowControl::new(now_ms),
        }
    }

    /// Returns the monotonic time at which the last batch for `slot` is sealed.
    pub fn get_seal_ms(
        context: &Context,
        slot: Slot,
        proposer: Option<ValidatorIndex>,
    ) -> Option<u64> {
        let last_send_ms = get_last_send_ms(context, slot, proposer)?;
        Some(last_send_ms.saturating_sub(context.config.seal_margin_ms))
    }

    /// Logs and queues verified transfers.
    pub fn submit_transfers(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        transfers: Vec<Transfer>,
    ) {
        let (submitted_ms, retained_through) =
            (context.now.monotonic_ms, context.get_retention_slot());
        for transfer in &transfers {
            self.queued_bytes += transfer.as_ref().as_bytes().len();
            let queued = Queued {
                transfer: transfer.clone(),
                submitted_ms,
                retained_through,
            };
            self.queues
                .entry(transfer.as_ref().get_debtor_member())
                .or_default()
                .push_back(queued);
        }
        outbox.log_record(retained_through, Record::Submitted(transfers));
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.queued_bytes
            + self
                .sealed
                .iter()
                .map(|sealed| sealed.batch.get_byte_size())
                .sum::<usize>()
    }

    /// Seals and sends what is due. `get_proposer` names a slot's expected proposer, if it has one.
    pub fn seal_due_batches(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        get_proposer: impl Fn(&Context, Slot) -> Option<ValidatorIndex>,
    ) {
        let is_resend_due = |sealed: &Sealed| sealed.miss_count >= MAX_MISS_COUNT;
        if self.queued_bytes == 0 && !self.sealed.iter().any(is_resend_due) {
            return;
        }
        let seal_ms = self.update_target(context, &get_proposer);
        let proposer = get_proposer(context, self.target);
        for sealed in self
            .sealed
            .iter_mut()
            .filter(|sealed| is_resend_due(sealed))
        {
            outbox.count_event(Event::BatchResent);
            (sealed.target, sealed.miss_count) = (self.target, 0);
            Self::send_batch(
                context,
                pool,
                outbox,
                sealed,
                proposer,
                &mut self.target_bytes,
                false,
            );
        }
        let max_block_bytes = context.get_parameters().max_block_bytes;
        let batch_bytes = FULL_BATCH_BYTES.min((max_block_bytes - Header::BYTE_SIZE) / 4);
        let limit_bytes = self.flow_control.get_target_limit_bytes(context);
        while self.queued_bytes > batch_bytes
            && self.target_bytes < limit_bytes
            && self.try_admit_batch(context, pool)
        {
            self.seal_batch(context, pool, outbox, batch_bytes, proposer, false);
        }
        self.scheduled_target = if self.queued_bytes > 0 {
            self.target
        } else {
            Slot(0)
        };
        if self.queued_bytes > 0
            && outbox
                .timers
                .poll_deadline(Timer::Seal, seal_ms, context.now)
                .is_ready()
        {
            self.scheduled_target = Slot(0);
            // This batch ignores the limit: members take turns, so it holds the small members' transfers.
            if self.try_admit_batch(context, pool) {
                self.seal_batch(context, pool, outbox, batch_bytes, proposer, true);
            }
            self.last_seal_ms = context.now.monotonic_ms;
            self.set_target(
                self.target
                    .next()
                    .min(context.chain.get_window_end().next()),
            );
            self.target_bytes = 0;
            if self.queued_bytes > 0 {
                outbox
                    .timers
                    .set_timer(Timer::Seal, context.now.monotonic_ms + 1);
            }
        }
    }

    fn try_admit_batch(&mut self, context: &Context, pool: &Pool) -> bool {
        let charged_bytes: usize = self
            .sealed
            .iter()
            .map(|sealed| get_charge_bytes(&sealed.batch))
            .sum();
        self.flow_control
            .try_admit_batch(context, pool, charged_bytes)
    }

    fn set_target(&mut self, target: Slot) {
        if target > self.target {
            (self.target, self.target_bytes) = (target, 0);
        }
    }

    /// Moves the target to the first slot that a batch can still reach, and returns when to seal for it.
    fn update_target(
        &mut self,
        context: &Context,
        get_proposer: impl Fn(&Context, Slot) -> Option<ValidatorIndex>,
    ) -> u64 {
        let finalized = (context.chain.delivered).max(context.peers.get_honest_finalized());
        self.set_target(finalized.next());
        // If this clock lags the proposers', every target can be finalized before its seal time.
        if (Slot(1)..=finalized).contains(&self.scheduled_target) {
            return context.now.monotonic_ms;
        }
        while let Some(last_send_ms) =
            get_last_send_ms(context, self.target, get_proposer(context, self.target))
        {
            // A scheduled seal happens even if its poll is late, or late polls would starve the queue.
            if last_send_ms > context.now.monotonic_ms || self.target == self.scheduled_target {
                return last_send_ms.saturating_sub(context.config.seal_margin_ms);
            }
            self.set_target(self.target.next());
        }
        // Every slot of the window is overdue, so the next one starts as soon as it enters.
        self.last_seal_ms + context.get_parameters().slot_interval_ms
    }

    /// Seals up to `batch_bytes`, and at least one transfer, taking members in turn.
    fn seal_batch(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        batch_bytes: usize,
        proposer: Option<ValidatorIndex>,
        is_closing: bool,
    ) {
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        let (mut oldest_ms, mut retained_through) = (u64::MAX, Slot(u64::MAX));
        while let Some(member) = self.get_next_member() {
            let queue = self
                .queues
                .get_mut(&member)
                .expect("the member has a queue");
            let get_size = |queued: &Queued| queued.transfer.as_ref().as_bytes().len();
            let Some(queued) = queue.pop_front_if(|queued| {
                byte_count == 0 || byte_count + get_size(queued) <= batch_bytes
            }) else {
                break;
            };
            if queue.is_empty() {
                self.queues.remove(&member);
            }
            self.last_member = member;
            byte_count += get_size(&queued);
            oldest_ms = oldest_ms.min(queued.submitted_ms);
            retained_through = retained_through.min(queued.retained_through);
            transfers.push(queued.transfer);
        }
        self.queued_bytes -= byte_count;
        let batch = Batch::from_transfers(&transfers).expect("a batch takes at least one transfer");
        if pool.is_finalized(&batch.get_digest()) {
            return;
        }
        outbox.count_event(Event::BatchSealed);
        outbox.observe_stage(Stage::BatchWait, context.now.monotonic_ms - oldest_ms);
        if let Some(schedule) = context.chain.get_schedule(self.target) {
            outbox.observe_stage(
                Stage::SealToSlotStart,
                schedule.start_ms.saturating_sub(context.get_clock_ms()),
            );
        }
        let sealed = Sealed {
            batch,
            target: self.target,
            miss_count: 0,
            retained_through,
        };
        Self::send_batch(
            context,
            pool,
            outbox,
            &sealed,
            proposer,
            &mut self.target_bytes,
            is_closing,
        );
        self.sealed.push(sealed);
    }

    fn get_next_member(&self) -> Option<MemberId> {
        let mut later = self
            .queues
            .range(self.last_member..)
            .skip_while(|(member, _)| **member == self.last_member);
        later
            .next()
            .or(self.queues.first_key_value())
            .map(|(member, _)| *member)
    }

    fn send_batch(
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        sealed: &Sealed,
        proposer: Option<ValidatorIndex>,
        target_bytes: &mut usize,
        is_closing: bool,
    ) {
        let Sealed { batch, target, .. } = sealed;
        let retain_through = context.get_retention_slot().max(*target);
        pool.insert_valid(context.own_index, batch, retain_through);
        pool.set_target(&batch.get_digest(), *target);
        // After a restart, a block may be waiting for the batch that was just sealed again.
        outbox
            .dirty_slots
            .extend(pool.iter_pinning_slots(&batch.get_digest()));
        outbox.log_batch(retain_through, batch.clone());
        disseminate_batch(
            context,
            outbox,
            batch,
            *target,
            proposer,
            *target_bytes,
            is_closing,
        );
        *target_bytes += batch.get_byte_size();
    }

    /// Removes the batches that `block` holds, and counts a miss for those that it should have held.
    pub fn handle_finalized_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        block: &Block,
    ) {
        let (slot, max_block_bytes) = (
            block.get_header().slot,
            context.get_parameters().max_block_bytes,
        );
        let is_behind = slot + 2 < context.peers.get_honest_finalized();
        let (mut included_bytes, mut backlog_bytes) = (0, 0);
        self.sealed.retain_mut(|sealed| {
            let byte_size = sealed.batch.get_byte_size();
            if block
                .get_manifest()
                .get_digests()
                .contains(&sealed.batch.get_digest())
            {
                included_bytes += byte_size;
                return false;
            }
            if sealed.target <= slot {
                backlog_bytes += byte_size;
                if sealed.target == slot {
                    outbox.count_event(Event::BatchMissedTarget);
                }
                if is_behind && slot < sealed.target + OFFER_LIFETIME_SLOTS {
                    // A later block that this validator has yet to finalize may hold the batch.
                } else if sealed.target + OFFER_LIFETIME_SLOTS / 2 <= slot {
                    sealed.miss_count = MAX_MISS_COUNT;
                } else if block.get_byte_size() + byte_size <= max_block_bytes {
                    sealed.miss_count += 1;
                }
            }
            true
        });
        self.flow_control
            .record_block(context, block, included_bytes, backlog_bytes);
    }

    /// Logs again the pending transfers whose records a prune through `slot` may delete.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let (retain_through, mut transfers) = (context.get_retention_slot(), Vec::new());
        for sealed in self
            .sealed
            .iter_mut()
            .filter(|sealed| sealed.retained_through <= slot)
        {
            sealed.retained_through = retain_through;
            transfers.extend(sealed.batch.iter().map(|transfer| transfer.to_transfer()));
        }
        for queued in self
            .queues
            .values_mut()
            .flatten()
            .filter(|queued| queued.retained_through <= slot)
        {
            queued.retained_through = retain_through;
            transfers.push(queued.transfer.clone());
        }
        if !transfers.is_empty() {
            outbox.log_record(retain_through, Record::Submitted(transfers));
        }
    }

    /// Drops queued transfers that `block` holds. After a restart the queue has transfers that were
    /// sealed before it.
    pub fn drop_queued_duplicates(&mut self, block: &Block) {
        if self.queued_bytes == 0 {
            return;
        }
        let own = block
            .iter_transfers()
            .filter(|transfer| self.queues.contains_key(&transfer.get_debtor_member()));
        let finalized: BTreeSet<_> = own.map(|transfer| transfer.as_bytes()).collect();
        self.queues.retain(|_, queue| {
            queue.retain(|queued| {
                let bytes = queued.transfer.as_ref().as_bytes();
                let is_finalized = finalized.contains(bytes);
                self.queued_bytes -= if is_finalized { bytes.len() } else { 0 };
                !is_finalized
            });
            !queue.is_empty()
        });
    }
}
