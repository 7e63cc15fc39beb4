//! The governance records of which this validator is the origin (G2).

use std::collections::BTreeSet;

use delmora_types::governance::GovernanceRecord;
use delmora_types::{Batch, Block, Header, PostDatedTimes, Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::MAX_BATCH_BYTES;

/// Limit on the records from the driver. Further ones are dropped, and their senders repeat them.
const MAX_SUBMITTED_COUNT: usize = 64;

/// Execution accepts a new address for an hour. Its sender repeats it for as long as it waits.
const ADDRESS_LIFETIME_SLOTS: u64 = 64;

fn get_chain_position(context: &Context) -> (Slot, u64) {
    let latest = context.chain.state.get_governance().get_latest();
    (context.chain.get_finalized(), latest.get_number())
}

#[derive(Default)]
pub(crate) struct Records {
    /// Each with the participant that sent it, until a block holds it.
    pending: Vec<(Option<ValidatorIndex>, Batch)>,
    checked_senders: BTreeSet<ValidatorIndex>,
    /// The finalized slot and the latest configuration's number when the oldest pending address was added.
    oldest_address_at: Option<(Slot, u64)>,
}

impl Records {
    /// Returns whether `sender` has no record here, and then reserves its turn.
    pub fn start_check(&mut self, sender: ValidatorIndex) -> bool {
        self.pending.iter().all(|(other, _)| *other != Some(sender))
            && self.checked_senders.insert(sender)
    }

    pub fn add_records(
        &mut self,
        context: &Context,
        sender: Option<ValidatorIndex>,
        records: &[GovernanceRecord],
    ) {
        self.checked_senders.retain(|other| Some(*other) != sender);
        let max_bytes =
            MAX_BATCH_BYTES.min(context.get_parameters().max_block_bytes - Header::BYTE_SIZE);
        for batch in records.iter().map(GovernanceRecord::to_batch) {
            if batch.get_byte_size() <= max_bytes
                && self.pending.iter().all(|(_, other)| *other != batch)
                && self
                    .pending
                    .iter()
                    .filter(|(other, _)| *other == sender)
                    .count()
                    < MAX_SUBMITTED_COUNT
            {
                if batch
                    .get_record()
                    .is_some_and(GovernanceRecord::is_address_change)
                {
                    self.oldest_address_at
                        .get_or_insert(get_chain_position(context));
                }
                self.pending.push((sender, batch));
            }
        }
    }

    /// I7: adds this validator's report of `times`, if the next slot would count it.
    pub fn report_post_dated_times(&mut self, context: &Context, times: &PostDatedTimes) {
        let (state, own_index) = (&context.chain.state, context.own_index);
        if (state.get_identity())
            .is_some_and(|identity| identity.is_post_dated_report_due(own_index))
            && state
                .get_configuration()
                .find_validator(own_index)
                .is_some()
        {
            let record =
                (times.clone()).sign_report(&context.network_id, own_index, &context.secret_key);
            self.add_records(context, None, &[record]);
        }
    }

    /// G1: returns whether a pending address may precede a later change of it, and then starts a new period.
    pub(super) fn take_address_expiry(&mut self, context: &Context) -> bool {
        let (slot, number) = get_chain_position(context);
        let is_expired = |(added_slot, added_number): &mut (Slot, u64)| {
            *added_number != number || *added_slot + ADDRESS_LIFETIME_SLOTS < slot
        };
        self.oldest_address_at.take_if(is_expired).is_some()
    }

    pub(super) fn remove_included(&mut self, block: &Block) {
        self.pending
            .retain(|(_, batch)| !block.get_batches().contains(batch));
    }

    /// Removes and returns the batches whose record `is_stale` selects.
    pub(super) fn remove_stale(&mut self, is_stale: impl Fn(&[u8]) -> bool) -> Vec<Batch> {
        let stale =
            (self.pending).extract_if(.., |(_, batch)| batch.get_record().is_some_and(&is_stale));
        stale.map(|(_, batch)| batch).collect()
    }

    pub(super) fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        self.pending.iter().map(|(_, batch)| batch)
    }
}
