//! Learns a finalized slot's chain hash from `f + 1` equal replies, one of which is honest (R11).

use std::collections::BTreeMap;

use delmora_types::{Hash, Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::{SyncContent, SyncRequest};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Message, Mutation, timing};

pub(super) struct ChainHashQuery {
    request: SyncRequest,
    replies: BTreeMap<ValidatorIndex, Hash>,
    sent_ms: Option<u64>,
    pub attempt: u32,
    pub chain_hash: Option<Hash>,
}

impl ChainHashQuery {
    pub fn new(id: u64, slot: Slot) -> Self {
        Self {
            request: SyncRequest {
                id,
                content: SyncContent::ChainHash,
                last: slot,
                slot_count: 1,
            },
            replies: BTreeMap::new(),
            sent_ms: None,
            attempt: 0,
            chain_hash: None,
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &Context,
        peer: ValidatorIndex,
        id: u64,
        chain_hash: Hash,
    ) {
        if id != self.request.id {
            return;
        }
        self.replies.insert(peer, chain_hash);
        if self.count_replies(context, chain_hash) > context.committee.get_max_faults()
            || context.config.is_mutated(Mutation::TrustOneChainHash)
        {
            self.chain_hash.get_or_insert(chain_hash);
        }
    }

    /// Returns how many validators of the latest known set replied with `chain_hash`.
    pub fn count_replies(&self, context: &Context, chain_hash: Hash) -> usize {
        (context.committee.iter_validators())
            .filter(|peer| self.replies.get(peer) == Some(&chain_hash))
            .count()
    }

    /// Asks the peers that have not replied, until the result is known.
    pub fn send_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.chain_hash.is_none() {
            self.send_due_requests(context, outbox);
        }
    }

    /// Asks the peers that have not replied if the backoff has passed, and returns whether it has.
    pub fn send_due_requests(&mut self, context: &Context, outbox: &mut Outbox) -> bool {
        let is_due = self.get_due_ms(context) <= context.now.monotonic_ms;
        if is_due {
            let mut peers = context.get_all_peers();
            peers.retain(|peer| !self.replies.contains_key(peer));
            outbox.send_message(peers, Message::SyncRequest(self.request));
            self.sent_ms = Some(context.now.monotonic_ms);
            self.attempt += 1;
        }
        outbox
            .timers
            .advance_timer(Timer::Download, self.get_due_ms(context));
        is_due
    }

    /// It uses the current round trip, because the first samples after a start can be seconds too high.
    fn get_due_ms(&self, context: &Context) -> u64 {
        self.sent_ms.map_or(0, |sent_ms| {
            sent_ms
                + context.get_timing().quorum_round_trip_ms
                + timing::get_sync_backoff_ms(self.attempt - 1)
        })
    }
}
