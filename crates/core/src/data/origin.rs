//! This validator's own transfers (D2): logged, sealed within its credit, and kept until a finalized
//! block decides them.

mod outcomes;
mod sealing;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use delmora_types::{Configuration, Slot, Transfer, TransferRef, find_invalid};

use super::backlog::{Backlog, Queued};
use super::credit::CREDIT_BLOCKS;
use super::records::Records;
use super::repeats::Repeats;
use super::seal_clock::SealClock;
use crate::context::Context;
use crate::message::BatchOffer;
use crate::outbox::Outbox;
use crate::{Committee, Record};

struct Sealed {
    offer: BatchOffer,
    /// Its transfers that no block has decided.
    transfers: Vec<Queued>,
    /// The monotonic time from which a block should hold it, or `None` if it is to be sent again.
    sent_ms: Option<u64>,
    resend_count: u32,
}

pub(crate) struct Origin {
    pub records: Records,
    /// Every transfer here is valid under this configuration, which is or was in force.
    committee: Arc<Committee>,
    /// Until this slot is finalized, that is not known of the transfers from the WAL.
    pub restored_through: Option<Slot>,
    backlog: Backlog,
    repeats: Repeats,
    /// Oldest first.
    sealed: Vec<Sealed>,
    clock: SealClock,
    /// The finalized slot at the latest resend. The usual relays may be why the batch was lost.
    resent_at: Option<Slot>,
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
                CREDIT_BLOCKS * context.get_parameters().max_block_bytes,
                context.own_index.0.into(),
            ),
            repeats: Repeats::default(),
            sealed: Vec::new(),
            clock: SealClock::default(),
            resent_at: None,
        }
    }

    fn visit_transfers(&mut self, mut visit: impl FnMut(&mut Queued)) {
        let sealed = self.sealed.iter_mut();
        (sealed.flat_map(|sealed| &mut sealed.transfers)).for_each(&mut visit);
        self.repeats.visit_transfers(&mut visit);
        self.backlog.visit_transfers(visit);
    }

    /// Drops the transfers that `find_dropped` selects by index.
    fn drop_transfers(&mut self, find_dropped: impl FnOnce(&[TransferRef<'_>]) -> Vec<usize>) {
        let mut held = Vec::new();
        self.visit_transfers(|queued| held.push((queued.id, queued.transfer.clone())));
        let transfers: Vec<_> = held.iter().map(|(_, transfer)| transfer.as_ref()).collect();
        let ids: BTreeSet<_> = find_dropped(&transfers)
            .into_iter()
            .map(|index| held[index].0)
            .collect();
        for id in &ids {
            self.backlog.remove_transfer(id);
            self.repeats.remove_transfer(id);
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
            + self.repeats.byte_count
            + batch_sizes.sum::<usize>()
    }

    /// D10: looks for own transfers in another origin's `offer`.
    pub fn record_offer(&mut self, context: &Context, offer: &BatchOffer) {
        (self.repeats).record_offer(&self.backlog, offer, context.get_clock_ms());
    }

    /// Logs again the pending transfers whose records a prune through `slot` may delete.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        let (retain_through, mut transfers) = (context.get_retention_slot(), Vec::new());
        self.visit_transfers(|queued| {
            if queued.retained_through <= slot {
                queued.retained_through = retain_through;
                transfers.push(queued.transfer.clone());
            }
        });
        if !transfers.is_empty() {
            outbox.log_record(retain_through, Record::Submitted(transfers));
        }
    }
}
