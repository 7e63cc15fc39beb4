//! Pretends to seal the transfers that banks sent to any Byzantine validator, so that honest origins
//! with copies leave those members' backlogs to it (D10).

use std::collections::BTreeMap;

use delmora_core::message::Route;
use delmora_types::{Batch, Transfer};

use super::{Actor, Behavior};

const OFFER_INTERVAL_MS: u64 = 250;
/// The most recent transfers of each Byzantine validator that are searched for members.
const SEARCHED_TRANSFER_COUNT: usize = 256;
/// As many as an origin looks up in one offer.
const TRANSFERS_PER_OFFER: usize = 16;
/// No pool accepts a target this far ahead, so the offers cost no credit and reach no block.
const TARGET_LEAD_SLOTS: u64 = 1_000;

#[derive(Default)]
pub(super) struct FalseCoHolder {
    next_send_ms: u64,
}

impl Behavior for FalseCoHolder {
    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms < self.next_send_ms {
            return;
        }
        self.next_send_ms = actor.now_ms + OFFER_INTERVAL_MS;
        let mut latest = BTreeMap::<_, &Transfer>::new();
        for validator in (actor.scenario.get_validators() - actor.honest_validators).iter() {
            let accepted = actor.accepted_transfers[validator.to_usize()].iter();
            for transfer in accepted.rev().take(SEARCHED_TRANSFER_COUNT) {
                let member = transfer.as_ref().get_debtor_member();
                latest.entry(member).or_insert(transfer);
            }
        }
        // The largest banks come first.
        let transfers = Vec::from_iter(latest.into_values().take(TRANSFERS_PER_OFFER).cloned());
        let max_bytes = actor.committee.get_parameters().max_block_bytes / 2;
        if let Ok(batch) = Batch::from_transfers(&transfers)
            && batch.get_byte_size() <= max_bytes
        {
            actor.broadcast(actor.sign_offer(Route::Final, actor.tip + TARGET_LEAD_SLOTS, batch));
        }
    }
}
