//! This validator as an origin (D2): it logs the runs of its [`Backlog`], has them sealed within its credit,
//! and offers each batch until a finalized block holds it.

mod outcomes;
mod sealing;

use std::sync::Arc;

use delmora_mempool::{Backlog, RestoredTransfers, Run};
use delmora_types::governance::GovernanceRecord;
use delmora_types::{Configuration, Slot, find_invalid};

use super::credit::get_max_usage_bytes;
use super::record_filter::find_switch_version;
use super::records::Records;
use super::relay_delays::RelayDelays;
use super::seal_clock::SealClock;
use crate::context::Context;
use crate::key_generation::is_next_quorum_active;
use crate::message::BatchOffer;
use crate::outbox::Outbox;
use crate::{Committee, Record};

/// The largest [`Record::Submitted`]. It exceeds the largest run.
const MAX_RECORD_BYTES: usize = 1 << 20;

/// Logs `runs` in records of at most [`MAX_RECORD_BYTES`].
fn log_runs(outbox: &mut Outbox, retain_through: Slot, mut runs: &[Run]) {
    while !runs.is_empty() {
        // Each transfer has at most one length prefix.
        let sizes = (runs.iter()).map(|run| run.as_bytes().len() + 4 * run.get_transfer_count());
        let totals = sizes.scan(16, |total_bytes, byte_count| {
            *total_bytes += byte_count;
            (*total_bytes <= MAX_RECORD_BYTES).then_some(())
        });
        let (first, rest) = runs.split_at(totals.count().max(1));
        outbox.log_record(retain_through, Record::Submitted(first.to_vec()));
        runs = rest;
    }
}

struct Sealed {
    offer: BatchOffer,
    /// The monotonic time from which a block should hold it, or `None` if it is to be sent again.
    sent_ms: Option<u64>,
    resend_count: u32,
    /// The resends that a link reset caused.
    reset_count: u32,
    /// The pool refused it when it was sealed, because a recent batch had the same digest.
    is_digest_retired: bool,
}

pub(crate) struct Origin {
    pub records: Records,
    pub relay_delays: RelayDelays,
    /// Every transfer of `backlog` is valid under this configuration, which is or was in force.
    committee: Arc<Committee>,
    /// Until this slot is finalized, that is not known of the transfers from the WAL.
    restored_through: Option<Slot>,
    backlog: Backlog,
    /// Oldest first.
    sealed: Vec<Sealed>,
    clock: SealClock,
    /// The finalized slot at the latest resend. The usual relays may be why the batch was lost.
    resent_at: Option<Slot>,
    /// The batches with a target through this slot may be late for a cause that is no leader's (S9).
    excused_through: Slot,
}

impl Origin {
    pub fn new(context: &Context) -> Self {
        let committee = context.get_committee(context.chain.get_finalized().next());
        let usage_bytes = get_max_usage_bytes(context.get_parameters().max_block_bytes);
        Self {
            records: Records::default(),
            relay_delays: RelayDelays::default(),
            committee: committee.clone(),
            restored_through: None,
            backlog: Backlog::new(committee, usage_bytes),
            sealed: Vec::new(),
            clock: SealClock::default(),
            resent_at: None,
            excused_through: Slot(0),
        }
    }

    /// S2: drops the transfers that are not valid under `configuration`, which has come into force.
    pub fn apply_configuration(&mut self, context: &Context, configuration: &Configuration) {
        if configuration.get_number() > self.committee.get_number() {
            self.committee = context.membership.create_committee(configuration);
            (self.backlog).apply_configuration(configuration, self.restored_through.is_none());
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
            let verifier = &self.committee.verifier;
            self.backlog.drop_invalid(|transfers| {
                find_invalid(transfers, |transfers| verifier.verify_batch(&[], transfers))
            });
        }
        self.restored_through.is_none()
    }

    /// Logs and queues runs that were verified under `configuration`.
    pub fn submit_runs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        runs: Vec<Run>,
        configuration: &Configuration,
    ) {
        self.apply_configuration(context, configuration);
        let (now_ms, retain_through) = (context.now.monotonic_ms, context.get_retention_slot());
        let push_run = |run| (self.backlog).push_run(run, configuration, now_ms, retain_through);
        let runs = Vec::from_iter(runs.into_iter().filter_map(push_run));
        log_runs(outbox, retain_through, &runs);
    }

    /// Queues and returns the runs of the WAL, whose signatures are verified once `restored_through` is
    /// finalized. They are logged again only before a prune, so a restart in a halt adds no copy.
    pub fn restore_runs(
        &mut self,
        context: &Context,
        restored: RestoredTransfers,
        restored_through: Slot,
    ) -> Vec<Run> {
        let (runs, now_ms) = (restored.into_runs(), context.now.monotonic_ms);
        for run in &runs {
            (self.backlog).push_run(run.clone(), &self.committee, now_ms, Slot(0));
        }
        self.restored_through = (!runs.is_empty()).then_some(restored_through);
        runs
    }

    /// Stops offering the records that `is_stale` selects. Their senders repeat them while they apply.
    fn withdraw_records(&mut self, is_stale: impl Fn(&[u8]) -> bool) {
        for batch in self.records.remove_stale(is_stale) {
            self.sealed.retain(|sealed| sealed.offer.batch != batch);
        }
    }

    /// G8: withdraws each switch of the version, since the peer of a reset link may run another release.
    pub fn withdraw_switches(&mut self) {
        self.withdraw_records(|record| find_switch_version(record).is_some());
    }

    /// G4: withdraws the reviews and reveals unless a quorum of the next set can sign.
    fn withdraw_stale_reviews(&mut self, context: &Context) {
        self.withdraw_records(|record| {
            GovernanceRecord::is_review_or_reveal(record) && !is_next_quorum_active(context)
        });
    }

    /// G1: withdraws the new addresses that could undo a later change.
    fn withdraw_stale_addresses(&mut self, context: &Context) {
        if self.records.take_address_expiry(context) {
            self.withdraw_records(GovernanceRecord::is_address_change);
        }
    }

    pub fn get_pending_bytes(&self) -> usize {
        let batch_sizes = self
            .sealed
            .iter()
            .map(|sealed| sealed.offer.batch.get_byte_size());
        self.backlog.get_unsealed_bytes() + batch_sizes.sum::<usize>()
    }

    /// D10: looks for own transfers in another origin's `offer`.
    pub fn record_offer(&mut self, context: &Context, offer: &BatchOffer) {
        if offer.envelope.origin != context.own_index {
            (self.backlog).record_offer(
                offer.envelope.origin,
                &offer.batch,
                context.get_clock_ms(),
            );
        }
    }

    /// Logs again the pending transfers whose records a prune through `slot` may delete.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let retain_through = context.get_retention_slot();
        log_runs(
            outbox,
            retain_through,
            &self.backlog.renew_runs(slot, retain_through),
        );
    }
}
