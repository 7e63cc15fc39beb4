//! Confirms the chain hash of a synced state with a quorum (R11, G7). `f + 1` replies do not suffice,
//! because the latest known set may have ended before the state's slot.

use delmora_types::{CertifiedBlock, ChainLink, Hash};

use super::chain_hash_query::ChainHashQuery;
use crate::context::Context;
use crate::message::{SyncContent, SyncRequest};
use crate::outbox::Outbox;
use crate::{Message, Mutation};

/// A state whose slot `f + 1` peers have not finalized after this many queries is replaced.
const MAX_QUERY_ATTEMPTS: u32 = 10;
/// After this many queries without a quorum, an older state is better than waiting for a header.
const MAX_QUORUM_ATTEMPTS: u32 = 5;

/// A quorum of equal replies takes one round trip. If faulty peers withhold theirs, the certified
/// header one window later confirms the chain hash.
pub(super) struct StateConfirmation {
    pub query: ChainHashQuery,
    link: ChainLink,
    header_request: SyncRequest,
    anchor: Option<Hash>,
}

impl StateConfirmation {
    pub fn new(context: &Context, id: u64, link: ChainLink) -> Self {
        Self {
            query: ChainHashQuery::new(id, link.slot),
            link,
            header_request: SyncRequest {
                id,
                content: SyncContent::CertifiedBlocks,
                last: link.slot + context.get_parameters().window,
                slot_count: 1,
            },
            anchor: None,
        }
    }

    /// The ingress has verified the certificates of `blocks`.
    pub fn handle_blocks(&mut self, blocks: &[CertifiedBlock]) {
        let mut headers = blocks.iter().map(|certified| certified.block.get_header());
        if let Some(header) = headers.find(|header| header.slot == self.header_request.last) {
            self.anchor = Some(header.anchor);
        }
    }

    /// Returns whether the state is on the chain, or `None` after sending the requests that are due.
    pub fn poll_result(&mut self, context: &Context, outbox: &mut Outbox) -> Option<bool> {
        let expected = self.link.chain_hash;
        match (self.anchor, self.query.chain_hash) {
            (Some(anchor), _) => return Some(anchor == expected),
            (_, Some(replied)) if replied != expected => return Some(false),
            (_, Some(_)) if self.has_quorum(context) => return Some(true),
            (_, None) if self.query.attempt > MAX_QUERY_ATTEMPTS => return Some(false),
            _ => {}
        }
        if self.query.send_due_requests(context, outbox) {
            self.request_header(context, outbox);
        }
        None
    }

    /// Returns whether too few peers reply and the header is not finalized, as in a halt that needs
    /// this validator for its quorum.
    pub fn is_stalled(&self, context: &Context) -> bool {
        self.query.attempt > MAX_QUORUM_ATTEMPTS
            && self.query.chain_hash == Some(self.link.chain_hash)
            && !self.has_quorum(context)
            && context.peers.get_honest_finalized() < self.header_request.last
    }

    fn has_quorum(&self, context: &Context) -> bool {
        self.query.count_replies(context, self.link.chain_hash) >= context.committee.get_quorum()
            || context.config.is_mutated(Mutation::TrustOneChainHash)
            || context
                .config
                .is_mutated(Mutation::ConfirmStateWithoutQuorum)
    }

    /// The peers that have finalized the header's slot take turns.
    fn request_header(&self, context: &Context, outbox: &mut Outbox) {
        let holders: Vec<_> = (context.peers.iter_statuses())
            .filter(|(_, status)| status.finalized >= self.header_request.last)
            .collect();
        if let Some(index) = (self.query.attempt as usize).checked_rem(holders.len()) {
            let request = Message::SyncRequest(self.header_request);
            outbox.send_message(vec![holders[index].0], request);
        }
    }
}
