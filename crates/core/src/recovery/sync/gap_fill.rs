//! Fills one gap from peers, newest slot first (R12).

use delmora_types::{Gap, GapContent};

use super::chain_hash_query::ChainHashQuery;
use super::download::{Download, WindowLimits};
use super::gap_verifier::{GapRules, GapVerifier};
use crate::Restoration;
use crate::context::Context;
use crate::message::{SyncContent, SyncPayload, SyncRequest};
use crate::outbox::Outbox;

/// The pieces that one [`Restoration`] combines.
const MAX_RESTORED_PIECE_COUNT: usize = 4;

pub(super) struct GapFill {
    /// It outlives a gap, so that peers' failures are remembered.
    pub download: Download,
    /// The slots that remain, and the chain hash of the last of them.
    pub remainder: Option<(Gap, ChainHashQuery)>,
}

pub(super) fn get_gap_rules(context: &Context) -> GapRules<'_> {
    GapRules {
        config: &context.config,
        configuration: &context.committee,
        state: &context.chain.state,
    }
}

/// Returns whether each block that `payload` adds to the archive has a quorum of its slot, or `None`
/// until the proofs show those validators. The ingress accepts a quorum of the last known set meanwhile.
fn check_certificates(context: &Context, gap: &Gap, payload: &SyncPayload) -> Option<bool> {
    let (GapContent::Blocks, SyncPayload::FinalizedBlocks(blocks)) = (gap.content, payload) else {
        return Some(true);
    };
    blocks.iter().try_fold(true, |has_quorums, block| {
        let signers = context.membership.find_signers(block.link.slot)?;
        Some(has_quorums && block.certificate.has_quorum(signers))
    })
}

impl GapFill {
    pub fn new(seed: u64, limits: WindowLimits) -> Self {
        Self {
            download: Download::new(seed, limits),
            remainder: None,
        }
    }

    /// Returns whether `gap` is the remainder, except for a few slots that storage filled by itself.
    pub fn is_filling(&self, gap: &Gap) -> bool {
        self.remainder.as_ref().is_some_and(|(remainder, _)| {
            // Storage rebuilds the permanent log from its oldest missing record.
            let has_same_start =
                remainder.first == gap.first || gap.content == GapContent::PermanentRecords;
            remainder.content == gap.content
                && has_same_start
                && (gap.last..=gap.last + SyncRequest::MAX_SLOT_COUNT).contains(&remainder.last)
        })
    }

    /// Takes a chain hash that storage found after the fill began, since `f + 1` peers may not know it.
    pub fn adopt_chain_hash(&mut self, gap: &Gap) {
        let is_waiting =
            (self.remainder.as_ref()).is_some_and(|(_, query)| query.chain_hash.is_none());
        if is_waiting && gap.last_chain_hash.is_some() {
            self.stop_filling();
            self.start_filling(*gap);
        }
    }

    pub fn stop_filling(&mut self) {
        self.remainder = None;
        self.download.retain_pieces(|_| false);
    }

    /// A gap of key lists must be within one protocol version.
    pub fn start_filling(&mut self, gap: Gap) {
        let mut query = ChainHashQuery::new(self.download.create_request_id(), gap.last);
        query.chain_hash = gap.last_chain_hash;
        self.remainder = Some((gap, query));
        self.download.has_record_numbers = gap.content == GapContent::PermanentRecords;
        self.download.add_range(gap.first, gap.last);
    }

    pub fn send_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        let mut content = SyncContent::FinalizedBlocks;
        if let Some((gap, query)) = &mut self.remainder {
            query.send_requests(context, outbox);
            content = get_gap_rules(context).select_content(gap);
        }
        self.download.send_requests(context, outbox, content);
    }

    /// Removes the newest slots that have arrived and are verified.
    pub fn take_restoration(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Restoration> {
        let (gap, query) = self.remainder.as_mut()?;
        let chain_hash = query.chain_hash.as_mut()?;
        let mut verifier = GapVerifier::new(get_gap_rules(context), *gap, *chain_hash);
        for _ in 0..MAX_RESTORED_PIECE_COUNT {
            let Some(payload) = self.download.get_first_payload() else {
                break;
            };
            let Some(has_quorums) = check_certificates(context, gap, payload) else {
                break;
            };
            if !has_quorums || !verifier.accept_payload(payload) {
                self.download.reject_first_payload(context, outbox);
                break;
            }
            self.download.accept_first_payload();
            if verifier.is_complete() {
                break;
            }
        }
        (*gap, *chain_hash) = (verifier.remainder, verifier.chain_hash);
        if verifier.is_complete() {
            self.stop_filling();
        }
        verifier.into_restoration()
    }
}
