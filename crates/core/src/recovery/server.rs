//! Answers peers' requests from the block store and the pool (R3).

use delmora_types::{Slot, ValidatorIndex};

use crate::context::Context;
use crate::data::DataStore;
use crate::fair_share::FairShare;
use crate::message::Item;
use crate::outbox::Outbox;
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
}

impl Server {
    pub fn apply_membership(&mut self, context: &Context) {
        let rate = BUDGET_BLOCKS_PER_SECOND * context.get_parameters().max_block_bytes;
        self.peer_bytes_per_second = rate.max(MIN_BUDGET_BYTES_PER_SECOND);
        self.share.bytes_per_second = SHARED_BUDGET_COUNT * self.peer_bytes_per_second;
    }

    /// Sends `reply` unless `peer` has used up its budget. A requester asks again.
    pub fn send_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        reply: Message,
    ) {
        self.share.decay_usage(context.now.monotonic_ms);
        if self.share.get_usage_bytes(peer) < self.peer_bytes_per_second
            && self.share.has_budget(peer)
        {
            let byte_count = borsh::object_length(&reply).expect("counting bytes cannot fail");
            self.share
                .charge_bytes(peer, byte_count + REPLY_OVERHEAD_BYTES);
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
                    store.fetcher.add_requester(slot, item, peer);
                }
            }
        }
        if is_incomplete && (Slot(1)..=context.chain.get_finalized()).contains(&slot) {
            self.send_reply(context, outbox, peer, Message::Archived(slot));
        }
    }
}
