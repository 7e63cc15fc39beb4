//! Answers peers' requests from the block store and the pool (R3).

use delmora_types::{Hash, Slot, ValidatorIndex};

use super::send_times::SendTimes;
use crate::context::Context;
use crate::data::DataStore;
use crate::fair_share::FairShare;
use crate::message::Item;
use crate::outbox::Outbox;
use crate::timing::BATCH_RESEND_DELAY_MS;
use crate::{Event, Message};

/// Each peer may pull this many blocks' worth of live data per second.
const BUDGET_BLOCKS_PER_SECOND: usize = 8;
const MIN_BUDGET_BYTES_PER_SECOND: usize = 1 << 20;
/// All peers together get this many budgets.
const SHARED_BUDGET_COUNT: usize = 4;
/// Charged for each reply on top of its bytes.
const REPLY_OVERHEAD_BYTES: usize = 1_024;

#[derive(Default)]
pub(crate) struct Server {
    peer_bytes_per_second: usize,
    share: FairShare,
    /// The replies with a batch that may still be in a queue.
    sent_batches: SendTimes<BATCH_RESEND_DELAY_MS>,
}

impl Server {
    pub fn apply_membership(&mut self, context: &Context) {
        let rate = BUDGET_BLOCKS_PER_SECOND * context.get_parameters().max_block_bytes;
        self.peer_bytes_per_second = rate.max(MIN_BUDGET_BYTES_PER_SECOND);
        self.share.bytes_per_second = SHARED_BUDGET_COUNT * self.peer_bytes_per_second;
    }

    /// Forgets the earlier replies to `peer`, which may be lost.
    pub fn record_link_reset(&mut self, peer: ValidatorIndex) {
        self.sent_batches.clear_peer(peer);
    }

    /// Frees the records of old replies, also if no new one follows.
    pub fn remove_expired(&mut self, now_ms: u64) {
        self.sent_batches.remove_expired(now_ms);
    }

    /// Returns whether a reply to `peer` is worth building.
    pub fn has_budget(&mut self, context: &Context, peer: ValidatorIndex) -> bool {
        self.share.decay_usage(context.now.monotonic_ms);
        self.share.get_usage_bytes(peer) < self.peer_bytes_per_second && self.share.has_budget(peer)
    }

    /// Sends `reply` unless `peer` has used up its budget, or `reply` holds a batch that `peer` was
    /// just sent. Such a duplicate is charged too. A requester asks again.
    pub fn send_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        reply: Message,
    ) {
        let now_ms = context.now.monotonic_ms;
        if self.has_budget(context, peer) {
            let byte_count = borsh::object_length(&reply).expect("counting bytes cannot fail");
            self.share
                .charge_bytes(peer, byte_count + REPLY_OVERHEAD_BYTES);
            if let Some(digest) = get_batch_digest(&reply) {
                if (self.sent_batches.get_send_ms(peer, digest, now_ms)).is_some() {
                    return;
                }
                self.sent_batches.record_send(peer, digest, now_ms);
            }
            outbox.send_message(vec![peer], reply);
        } else {
            outbox.count_event(Event::RequestRefused);
        }
    }

    pub fn handle_request(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        slot: Slot,
        items: Vec<Item>,
    ) {
        let is_regional =
            (context.membership.get_region_members(context.own_index)).contains(&peer);
        let mut is_incomplete = false;
        for item in items {
            let reply = match item {
                Item::Certificate => store
                    .blocks
                    .get_certificate(slot)
                    .map(|certificate| Message::Certificate(certificate.clone().into())),
                Item::Manifest(block_hash) => store
                    .blocks
                    .get_manifest(slot, &block_hash)
                    .cloned()
                    .map(Message::Manifest),
                Item::Batch(digest) => store.pool.build_reply(&digest),
            };
            match reply {
                Some(reply) => self.send_reply(context, outbox, peer, reply),
                None => {
                    is_incomplete = true;
                    // Another region gets the batch from its own repairer at about the same time.
                    if is_regional || !matches!(item, Item::Batch(_)) {
                        store.fetcher.add_requester(slot, item, peer);
                    }
                }
            }
        }
        if is_incomplete && (Slot(1)..=context.chain.get_finalized()).contains(&slot) {
            self.send_reply(context, outbox, peer, Message::Archived(slot));
        }
    }
}

fn get_batch_digest(reply: &Message) -> Option<Hash> {
    match reply {
        Message::Batch(batch) => Some(batch.get_digest()),
        Message::BatchOffer(offer) => Some(offer.batch.get_digest()),
        _ => None,
    }
}
