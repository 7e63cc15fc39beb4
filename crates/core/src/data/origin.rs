//! This validator's own transfers (D1, D10): sealed just in time for a slot's proposer unless
//! another origin's copy can still succeed, and kept until a finalized block decides them.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use delmora_types::{
    Batch, Configuration, FinalizedBlock, Header, Outcome, Slot, Transfer, TransferRef,
    ValidatorIndex, find_invalid,
};

use super::Pool;
use super::backlog::{Backlog, Queued};
use super::copies::{is_decisive, iter_body_ids};
use super::deferred::Deferred;
use super::flow_control::FlowControl;
use super::misses::Misses;
use super::pool::iter_batch_outcomes;
use super::records::Records;
use super::relay::disseminate_offer;
use super::seal_clock::SealClock;
use crate::context::Context;
use crate::message::{BatchOffer, Envelope, Route};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Committee, Event, Record, Stage};

/// A batch of this size is sealed at once, which spreads a busy origin's traffic over the slot.
const FULL_BATCH_BYTES: usize = 32 * 1_024;
/// An origin uses other relays for this many slots after a resend.
const ALTERNATE_RELAY_SLOTS: u64 = 64;
/// An origin that is further behind sends nothing, since the blocks that it lacks may hold its transfers.
const MAX_LAG_SLOTS: u64 = 8;
/// Transfers are sealed in random order for this many slots after another origin sealed one of them.
const CONTENTION_SLOTS: u64 = 16;

struct Sealed {
    offer: BatchOffer,
    /// Its transfers that no block has decided.
    transfers: Vec<Queued>,
    misses: Misses,
    sent_ms: u64,
}

pub(crate) struct Origin {
    pub records: Records,
    /// Every transfer here is valid under this configuration, which is or was in force.
    committee: Arc<Committee>,
    /// Until this slot is finalized, that is not known of the transfers from the WAL.
    pub restored_through: Option<Slot>,
    backlog: Backlog,
    deferred: Deferred,
    /// Oldest first.
    sealed: Vec<Sealed>,
    clock: SealClock,
    flow_control: FlowControl,
    /// Origins with equal backlogs would otherwise seal the same transfers at the same moment.
    contention_end: Slot,
    /// The finalized slot at the latest resend. The usual relays may be why the batch was lost.
    resent_at: Option<Slot>,
}

fn get_batch_bytes(context: &Context) -> usize {
    FULL_BATCH_BYTES.min((context.get_parameters().max_block_bytes - Header::BYTE_SIZE) / 4)
}

impl Origin {
    pub fn new(context: &Context) -> Self {
        Self {
            records: Records::default(),
            committee: context
                .get_committee(context.chain.get_finalized().next())
                .clone(),
            restored_through: None,
            backlog: Backlog::new(
                context.get_parameters().max_block_bytes / 4,
                context.own_index.0.into(),
            ),
            deferred: Deferred::default(),
            sealed: Vec::new(),
            clock: SealClock::default(),
            flow_control: FlowControl::new(context.now.monotonic_ms),
            contention_end: Slot(0),
            resent_at: None,
        }
    }

    /// Drops the transfers that `find_dropped` selects by index.
    fn drop_transfers(&mut self, find_dropped: impl FnOnce(&[TransferRef<'_>]) -> Vec<usize>) {
        let mut held = Vec::new();
        let mut add_transfer =
            |queued: &mut Queued| held.push((queued.id, queued.transfer.clone()));
        self.sealed
            .iter_mut()
            .flat_map(|sealed| &mut sealed.transfers)
            .for_each(&mut add_transfer);
        self.deferred.visit_transfers(&mut add_transfer);
        self.backlog.visit_transfers(add_transfer);
        let transfers: Vec<_> = held.iter().map(|(_, transfer)| transfer.as_ref()).collect();
        let ids: BTreeSet<_> = find_dropped(&transfers)
            .into_iter()
            .map(|index| held[index].0)
            .collect();
        for id in &ids {
            self.backlog.remove_transfer(id);
            self.deferred.remove_transfer(id);
        }
        for sealed in &mut self.sealed {
            sealed.transfers.retain(|queued| !ids.contains(&queued.id));
        }
    }

    /// S2: drops the transfers that are not valid under `configuration`, which has come into force.
    fn apply_configuration(&mut self, context: &Context, configuration: &Configuration) {
        if configuration.get_number() <= self.committee.get_number() {
            return;
        }
        let previous = mem::replace(
            &mut self.committee,
            context.membership.create_committee(configuration),
        );
        if self.restored_through.is_none() && previous.get_members() != configuration.get_members()
        {
            self.drop_transfers(|transfers| {
                (0..transfers.len())
                    .filter(|index| !configuration.accepts_transfer(transfers[*index], &previous))
                    .collect()
            });
        }
    }

    /// Returns whether the transfers from the WAL are verified. That waits for the WAL's blocks, which
    /// may hold the configuration that admitted them.
    fn verify_restored(&mut self, context: &Context) -> bool {
        if self
            .restored_through
            .take_if(|slot| *slot <= context.chain.get_finalized())
            .is_some()
            && self.committee.get_number() > 0
        {
            let verifier = self.committee.verifier.clone();
            self.drop_transfers(|transfers| {
                find_invalid(transfers, |transfers| verifier.verify_batch(&[], transfers))
            });
        }
        self.restored_through.is_none()
    }

    /// Logs and queues transfers that were verified under `configuration`.
    pub fn submit_transfers(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut transfers: Vec<Transfer>,
        configuration: &Configuration,
    ) {
        self.apply_configuration(context, configuration);
        transfers.retain(|transfer| {
            self.committee
                .accepts_transfer(transfer.as_ref(), configuration)
        });
        for transfer in &transfers {
            self.backlog
                .push_transfer(Queued::new(context, transfer.clone()), false);
        }
        outbox.log_record(context.get_retention_slot(), Record::Submitted(transfers));
    }

    pub fn get_pending_bytes(&self) -> usize {
        let batch_sizes = self
            .sealed
            .iter()
            .map(|sealed| sealed.offer.batch.get_byte_size());
        self.backlog.get_byte_count(false)
            + self.backlog.get_byte_count(true)
            + self.deferred.byte_count
            + batch_sizes.sum::<usize>()
    }

    /// Seals and sends what is due. `get_proposer` names a slot's expected proposer, if it has one.
    pub fn seal_due_batches(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        get_proposer: impl Fn(&Context, Slot) -> Option<ValidatorIndex>,
    ) {
        let is_unsealed = |batch: &&Batch| {
            self.sealed
                .iter()
                .all(|sealed| sealed.offer.batch != **batch)
        };
        let records: Vec<_> = self
            .records
            .iter_batches()
            .filter(is_unsealed)
            .cloned()
            .collect();
        let is_idle = self.backlog.is_empty()
            && records.is_empty()
            && !self
                .sealed
                .iter()
                .any(|sealed| sealed.misses.is_exhausted());
        if !self.verify_restored(context)
            || is_idle
            || context.is_excluded()
            || context
                .membership
                .find_committee_of(context.own_index)
                .is_none()
            || context.chain.get_finalized() + MAX_LAG_SLOTS < context.peers.get_honest_finalized()
        {
            self.clock.is_seal_scheduled = false;
            return;
        }
        let seal_ms = self
            .clock
            .update_target(context, |slot| get_proposer(context, slot));
        let proposer = get_proposer(context, self.clock.target);
        let mut offers: Vec<_> = records
            .into_iter()
            .map(|batch| self.offer_batch(context, pool, outbox, batch, Vec::new(), false))
            .collect();
        for sealed in self
            .sealed
            .iter_mut()
            .filter(|sealed| sealed.misses.is_exhausted())
        {
            outbox.count_event(Event::BatchResent);
            self.resent_at = Some(context.chain.delivered);
            sealed.misses = Misses::since_now(context);
            sealed.sent_ms = context.now.monotonic_ms;
            offers.push(sealed.offer.clone());
        }
        let mut sent_bytes = self.clock.sealed_bytes.iter().sum();
        let limit_bytes = self.flow_control.get_target_limit_bytes(context, pool);
        for is_bulk in [false, true] {
            // Bulk transfers get what the others leave of the limit.
            while self.backlog.get_byte_count(is_bulk) > get_batch_bytes(context)
                && self.clock.sealed_bytes[..=usize::from(is_bulk)]
                    .iter()
                    .sum::<usize>()
                    < limit_bytes
                && self.flow_control.try_admit_batch(context, pool)
            {
                offers.extend(self.seal_batch(context, pool, outbox, is_bulk));
            }
        }
        self.clock.is_seal_scheduled = !self.backlog.is_empty();
        if self.clock.is_seal_scheduled
            && outbox
                .timers
                .poll_deadline(Timer::Seal, seal_ms, context.now)
                .is_ready()
        {
            // These batches ignore the limit, so that every member progresses.
            for is_bulk in [false, true] {
                if self.backlog.get_byte_count(is_bulk) > 0
                    && self.flow_control.try_admit_batch(context, pool)
                {
                    let offer = self.seal_batch(context, pool, outbox, is_bulk);
                    offers.extend(offer.map(|offer| BatchOffer {
                        is_closing: true,
                        ..offer
                    }));
                }
            }
            self.clock.close_target(context);
            if !self.backlog.is_empty() {
                outbox
                    .timers
                    .set_timer(Timer::Seal, context.now.monotonic_ms + 1);
            }
        }
        self.resent_at
            .take_if(|slot| *slot + ALTERNATE_RELAY_SLOTS < context.chain.delivered);
        let relay_offset = self.resent_at.map_or(0, |slot| slot.0);
        for offer in offers {
            disseminate_offer(context, outbox, &offer, proposer, sent_bytes, relay_offset);
            sent_bytes += offer.batch.get_byte_size();
        }
    }

    /// Takes one batch's worth of transfers from the members in turn, and defers those that must wait.
    fn take_transfers(
        &mut self,
        context: &Context,
        pool: &Pool,
        outbox: &mut Outbox,
        is_bulk: bool,
    ) -> Vec<Queued> {
        let (mut transfers, mut free_bytes) = (Vec::new(), get_batch_bytes(context));
        while let Some(mut queued) = self
            .backlog
            .pop_transfer(is_bulk, context.chain.delivered < self.contention_end)
        {
            let (outcome, byte_count) = (
                pool.copies.get_outcome(&queued.id),
                (queued.transfer)
                    .get_appended_size(transfers.last().map(|last: &Queued| &last.transfer)),
            );
            if outcome == Some(Outcome::Applied) {
                continue;
            }
            let is_valid = context
                .chain
                .state
                .get_governance()
                .get_configuration(self.clock.target)
                .accepts_transfer(queued.transfer.as_ref(), &self.committee);
            // A skipped body was submitted again to prove its outcome, which needs another block.
            if outcome.is_some() || !is_valid || !queued.valid_ms.contains(&context.get_clock_ms())
            {
                self.deferred.insert_transfer(self.clock.target, queued);
            } else if pool.copies.contains_body(&queued.id)
                && !mem::replace(&mut queued.has_waited, true)
            {
                outbox.count_event(Event::TransferDeferred);
                self.contention_end = context.chain.delivered + CONTENTION_SLOTS;
                self.deferred.insert_transfer(self.clock.target, queued);
            } else if byte_count <= free_bytes || transfers.is_empty() {
                free_bytes = free_bytes.saturating_sub(byte_count);
                transfers.push(queued);
            } else {
                self.backlog.return_transfer(queued, is_bulk);
                break;
            }
        }
        transfers
    }

    /// Returns the offer to send, unless all transfers were deferred.
    fn seal_batch(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        is_bulk: bool,
    ) -> Option<BatchOffer> {
        let (transfers, target) = (
            self.take_transfers(context, pool, outbox, is_bulk),
            self.clock.target,
        );
        let oldest_ms = transfers.iter().map(|queued| queued.submitted_ms).min()?;
        let contents: Vec<_> = transfers
            .iter()
            .map(|queued| queued.transfer.clone())
            .collect();
        let batch = Batch::from_transfers(&contents).expect("the batch has a transfer");
        outbox.count_event(Event::BatchSealed);
        outbox.observe_stage(Stage::BatchWait, context.now.monotonic_ms - oldest_ms);
        if let Some(schedule) = context.chain.get_schedule(target) {
            outbox.observe_stage(
                Stage::SealToSlotStart,
                schedule.start_ms.saturating_sub(context.get_clock_ms()),
            );
        }
        self.clock.sealed_bytes[usize::from(is_bulk)] += batch.get_byte_size();
        Some(self.offer_batch(context, pool, outbox, batch, transfers, is_bulk))
    }

    fn offer_batch(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        batch: Batch,
        transfers: Vec<Queued>,
        is_bulk: bool,
    ) -> BatchOffer {
        let target = self.clock.target;
        let envelope = Envelope::sign(
            &*context.signer,
            &context.network_id,
            context.own_index,
            target,
            is_bulk,
            &batch,
        );
        let retain_through = context.get_retention_slot().max(target);
        pool.insert_logged(&batch, Some(self.committee.clone()), retain_through);
        pool.insert_offer(envelope, &batch, context.chain.delivered, 0);
        // After a restart, a block may be waiting for the batch that was just sealed again.
        outbox
            .dirty_slots
            .extend(pool.iter_pinning_slots(&batch.get_digest()));
        outbox.log_batch(retain_through, batch.clone());
        let offer = BatchOffer {
            route: Route::Final,
            is_closing: false,
            envelope,
            batch,
        };
        self.sealed.push(Sealed {
            offer: offer.clone(),
            transfers,
            misses: Misses::default(),
            sent_ms: context.now.monotonic_ms,
        });
        offer
    }

    /// Forgets the transfers that `finalized` decides. Call it after [`Pool::record_outcomes`].
    pub fn handle_outcomes(&mut self, context: &Context, pool: &Pool, finalized: &FinalizedBlock) {
        self.records.remove_included(&finalized.block);
        self.apply_configuration(context, context.chain.state.get_configuration());
        let (mut included_bytes, mut applied_count) = (0, 0);
        for (batch, outcomes) in iter_batch_outcomes(finalized) {
            for (id, outcome) in iter_body_ids(batch).zip(outcomes) {
                applied_count += usize::from(*outcome == Outcome::Applied);
                if is_decisive(*outcome)
                    && self
                        .backlog
                        .remove_transfer(&id)
                        .or(self.deferred.remove_transfer(&id))
                        .is_some()
                {
                    self.contention_end = context.chain.delivered + CONTENTION_SLOTS;
                }
            }
            for sealed in self
                .sealed
                .iter_mut()
                .filter(|sealed| sealed.offer.batch == *batch)
            {
                included_bytes += batch.get_byte_size();
                sealed
                    .transfers
                    .retain(|queued| pool.copies.get_outcome(&queued.id).is_none());
                if !outcomes.iter().copied().all(is_decisive) {
                    sealed
                        .transfers
                        .iter_mut()
                        .for_each(|queued| queued.restrict_to_deadline(context));
                }
            }
        }
        let validators = context.committee.iter_validators();
        let reset_ms = validators
            .map(|peer| context.peers.get_reset_ms(peer))
            .max();
        let (block, mut backlog_bytes) = (&finalized.block, 0);
        for sealed in &mut self.sealed {
            let BatchOffer {
                envelope, batch, ..
            } = &sealed.offer;
            if !pool.get_repeats(&batch.get_digest()).is_empty() {
                self.contention_end = context.chain.delivered + CONTENTION_SLOTS;
                sealed
                    .transfers
                    .retain(|queued| pool.copies.get_outcome(&queued.id).is_none());
            }
            if envelope.target <= finalized.link.slot
                && (!sealed.transfers.is_empty() || batch.get_record().is_some())
            {
                backlog_bytes += batch.get_byte_size();
                if Some(sealed.sent_ms) < reset_ms {
                    sealed.misses.exhaust_count();
                } else if block.get_byte_size() + batch.get_byte_size()
                    <= context.get_parameters().max_block_bytes
                    || included_bytes == 0
                {
                    sealed.misses.count_block(context, block.get_header());
                } else {
                    // A full block that serves this origin shows that its batches arrive.
                    sealed.misses = Misses::since_now(context);
                }
            }
        }
        let applied_bytes = block.get_byte_size() * applied_count / finalized.outcomes.len().max(1);
        let is_full = applied_bytes >= context.get_parameters().max_block_bytes / 10 * 9;
        self.flow_control
            .record_block(is_full, included_bytes, backlog_bytes);
    }

    /// Queues again the transfers whose batch the pool no longer offers, or whose wait has ended.
    pub fn requeue_transfers(
        &mut self,
        context: &Context,
        pool: &mut Pool,
        outbox: &mut Outbox,
        finalized: &FinalizedBlock,
    ) {
        let (block, slot) = (&finalized.block, finalized.link.slot);
        let has_room = block.get_byte_size() + get_batch_bytes(context)
            <= context.get_parameters().max_block_bytes;
        let mut transfers = self
            .deferred
            .take_due_transfers(context, block.get_header(), has_room);
        self.sealed.retain_mut(|sealed| {
            let is_offered = pool
                .find_live_offer(&sealed.offer.batch.get_digest(), context.own_index)
                .is_some();
            if !is_offered {
                transfers.append(&mut sealed.transfers);
            } else if sealed.offer.envelope.target == slot {
                outbox.count_event(Event::BatchMissedTarget);
            }
            is_offered
        });
        self.sealed.shrink_to_fit();
        let next_start_ms = context
            .chain
            .get_schedule(slot.next())
            .map_or(0, |schedule| schedule.start_ms);
        for queued in transfers
            .into_iter()
            .rev()
            .filter(|queued| *queued.valid_ms.end() >= next_start_ms)
        {
            self.backlog.push_transfer(queued, true);
        }
    }

    /// Logs again the pending transfers whose records a prune through `slot` may delete.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let (retain_through, mut transfers) = (context.get_retention_slot(), Vec::new());
        let mut renew_record = |queued: &mut Queued| {
            if queued.retained_through <= slot {
                queued.retained_through = retain_through;
                transfers.push(queued.transfer.clone());
            }
        };
        self.sealed
            .iter_mut()
            .flat_map(|sealed| &mut sealed.transfers)
            .for_each(&mut renew_record);
        self.deferred.visit_transfers(&mut renew_record);
        self.backlog.visit_transfers(renew_record);
        if !transfers.is_empty() {
            outbox.log_record(retain_through, Record::Submitted(transfers));
        }
    }
}
