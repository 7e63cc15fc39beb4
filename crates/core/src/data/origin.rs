//! This validator's own transfers (D2): logged, sealed within its credit, and kept until a finalized
//! block decides them.

mod outcomes;
mod restored;
mod sealing;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use delmora_types::{Configuration, MemberId, Slot, Transfer, TransferRef, find_invalid};

pub(crate) use self::restored::RestoredTransfers;
use super::backlog::{Backlog, Queued, compute_max_start_ms, get_valid_range_ms};
use super::credit::CREDIT_BLOCKS;
use super::records::Records;
use super::repeats::Repeats;
use super::seal_clock::SealClock;
use crate::context::Context;
use crate::message::BatchOffer;
use crate::outbox::Outbox;
use crate::{Action, Committee, Record};

/// The largest [`Record::Submitted`].
const MAX_RECORD_BYTES: usize = 1 << 20;

/// Logs `transfers` in records of at most [`MAX_RECORD_BYTES`].
fn log_transfers(outbox: &mut Outbox, retain_through: Slot, transfers: &[Transfer]) {
    // 16 bytes cover the length prefixes.
    let max_transfer_bytes = transfers
        .iter()
        .map(|item| item.as_bytes().len() + 16)
        .max();
    for chunk in transfers.chunks(MAX_RECORD_BYTES / max_transfer_bytes.unwrap_or(1)) {
        outbox.log_record(retain_through, Record::Submitted(chunk.to_vec()));
    }
}

struct Sealed {
    offer: BatchOffer,
    /// Its transfers that no block has decided.
    transfers: Vec<Queued>,
    /// The monotonic time from which a block should hold it, or `None` if it is to be sent again.
    sent_ms: Option<u64>,
    resend_count: u32,
    /// The pool refused it when it was sealed, because a recent batch had the same digest.
    is_digest_retired: bool,
}

pub(crate) struct Origin {
    pub records: Records,
    /// Every transfer here is valid under this configuration, which is or was in force.
    committee: Arc<Committee>,
    /// Until this slot is finalized, that is not known of the transfers from the WAL.
    restored_through: Option<Slot>,
    backlog: Backlog,
    repeats: Repeats,
    /// Oldest first.
    sealed: Vec<Sealed>,
    clock: SealClock,
    /// The finalized slot at the latest resend. The usual relays may be why the batch was lost.
    resent_at: Option<Slot>,
    /// The pending size of each member's submitted and restored transfers, less what was released.
    charged_bytes: BTreeMap<MemberId, usize>,
}

impl Origin {
    pub fn new(context: &Context) -> Self {
        Self {
            records: Records::default(),
            committee: context
                .get_committee(context.chain.get_finalized().next())
                .clone(),
            restored_through: None,
            backlog: Backlog::new(CREDIT_BLOCKS * context.get_parameters().max_block_bytes),
            repeats: Repeats::default(),
            sealed: Vec::new(),
            clock: SealClock::default(),
            resent_at: None,
            charged_bytes: BTreeMap::new(),
        }
    }

    fn visit_transfers(&mut self, mut visit: impl FnMut(&mut Queued)) {
        let sealed = self.sealed.iter_mut();
        (sealed.flat_map(|sealed| &mut sealed.transfers)).for_each(&mut visit);
        self.repeats.visit_transfers(&mut visit);
        self.backlog.visit_transfers(visit);
    }

    /// Drops the transfers for which `is_retained` is false. It visits them in any order.
    fn retain_transfers(&mut self, mut is_retained: impl FnMut(&Queued) -> bool) {
        for sealed in &mut self.sealed {
            sealed.transfers.retain(&mut is_retained);
        }
        self.repeats.retain_transfers(&mut is_retained);
        self.backlog.retain_transfers(is_retained);
    }

    /// Drops the transfers that are expired or far from valid, and releases the quota of all that this
    /// origin no longer holds. Nothing else releases it, so the driver's quota bounds the backlog.
    pub fn release_quota(&mut self, context: &Context, outbox: &mut Outbox) {
        let next_start_ms = context.chain.state.get_next_start_ms();
        let now_ms = context.get_clock_ms().max(next_start_ms);
        let max_start_ms = compute_max_start_ms(now_ms, self.committee.get_parameters());
        let mut held_bytes = BTreeMap::<_, usize>::new();
        self.retain_transfers(|queued| {
            let is_held =
                *queued.valid_ms.end() >= next_start_ms && *queued.valid_ms.start() <= max_start_ms;
            if is_held {
                *held_bytes.entry(queued.get_member()).or_default() +=
                    queued.transfer.get_pending_size();
            }
            is_held
        });
        let mut released_bytes = mem::replace(&mut self.charged_bytes, held_bytes);
        released_bytes.retain(|member, byte_count| {
            *byte_count -= self.charged_bytes.get(member).unwrap_or(&0);
            *byte_count > 0
        });
        if !released_bytes.is_empty() {
            outbox.emit_action(Action::ReleaseQuota(released_bytes));
        }
    }

    fn charge_quota(&mut self, transfers: &[Transfer]) {
        for transfer in transfers {
            let member = transfer.as_ref().get_debtor_member();
            *self.charged_bytes.entry(member).or_default() += transfer.get_pending_size();
        }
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
        self.retain_transfers(|queued| !ids.contains(&queued.id));
    }

    /// S2: drops the transfers that are not valid under `configuration`, which has come into force.
    pub fn apply_configuration(&mut self, context: &Context, configuration: &Configuration) {
        if configuration.get_number() <= self.committee.get_number() {
            return;
        }
        let previous = mem::replace(
            &mut self.committee,
            context.membership.create_committee(configuration),
        );
        // Protocol version 4 confines a dated id to its range.
        self.visit_transfers(|queued| {
            queued.valid_ms = get_valid_range_ms(queued.transfer.as_ref(), configuration);
        });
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
        self.charge_quota(&transfers);
        self.apply_configuration(context, configuration);
        transfers.retain(|transfer| {
            self.committee
                .accepts_transfer(transfer.as_ref(), configuration)
        });
        let retain_through = context.get_retention_slot();
        for transfer in &transfers {
            let queued = Queued::new(context, transfer.clone(), &self.committee, retain_through);
            self.backlog.push_transfer(queued, false);
        }
        log_transfers(outbox, retain_through, &transfers);
    }

    /// Queues and returns the transfers of the WAL, whose signatures are verified once `restored_through` is
    /// finalized. They are logged again only before a prune, so a restart in a halt adds no copy.
    pub fn restore_transfers(
        &mut self,
        context: &Context,
        restored: RestoredTransfers,
        restored_through: Slot,
    ) -> Vec<Transfer> {
        let mut transfers = Vec::new();
        for transfer in restored.into_sorted() {
            let queued = Queued::new(context, transfer.clone(), &self.committee, Slot(0));
            self.backlog.push_transfer(queued, false);
            transfers.push(transfer);
        }
        self.charge_quota(&transfers);
        self.restored_through = (!transfers.is_empty()).then_some(restored_through);
        transfers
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
        log_transfers(outbox, retain_through, &transfers);
    }
}
