//! Fetches finalized history from peers: the next blocks (R10), a recent state (R11), and what the
//! archive and the index lack (R12).

mod chain_hash_query;
mod download;
mod gap_fill;
mod gap_verifier;
mod gaps;
mod range_sync;
mod reply;
mod sources;
mod state_confirmation;
mod state_refusal;
mod state_sync;
mod totals_download;

use delmora_types::{CertifiedBlock, Hash, ValidatorIndex};

use self::download::Download;
pub use self::gap_verifier::{GapRules, GapVerifier};
use self::gaps::Gaps;
pub use self::gaps::{
    get_max_block_restoration_bytes, get_max_key_list_bytes, get_restoration_pause_ms,
};
use self::range_sync::RangeSync;
pub(super) use self::range_sync::get_last_distant_slot;
pub use self::range_sync::get_max_range_sync_bytes;
pub use self::reply::{History, build_sync_reply, get_default_serving_rate};
pub use self::state_refusal::StateRefusal;
use self::state_sync::StateSync;
pub use self::state_sync::{
    get_anchored_state_slot, get_max_replayed_lag, restore_state, start_partial_snapshot,
};
use crate::context::Context;
use crate::data::BlockStore;
use crate::message::{SyncPayload, SyncReply};
use crate::outbox::Outbox;
use crate::{Event, VerifiedState};

/// Not the window `W`: if that is small, a distant validator may never come within it.
const MAX_READY_LAG_SLOTS: u64 = 64;
/// Further behind `f + 1` peers, a validator verifies no batches.
const MAX_VERIFYING_LAG_SLOTS: u64 = 2;
/// A longer lag behind a quorum is an impairment. Banks handle a shorter one themselves, and do not all
/// move at once.
const MAX_UNREPORTED_LAG_MS: u64 = 2_000;
/// That impairment outlasts the lag by this much. A laggard touches the tip with its ledger's work
/// still queued, and banks that return then wait for it.
const IMPAIRMENT_HOLD_MS: u64 = 2_000;

pub(crate) struct Synchronizer {
    pub range_sync: RangeSync,
    state_sync: StateSync,
    pub gaps: Gaps,
    is_lagging: bool,
    /// When the impairment of a long lag ends, or `u64::MAX` during that lag.
    impaired_until_ms: u64,
}

impl Synchronizer {
    pub fn new(context: &Context, nonce: [u8; 32]) -> Self {
        let mut random = Hash(nonce);
        let mut create_seed = || {
            random = Hash::compute(&[&random.0]);
            u64::from_be_bytes(std::array::from_fn(|index| random.0[index]))
        };
        Self {
            range_sync: RangeSync::new(context, create_seed()),
            state_sync: StateSync::new(create_seed()),
            gaps: Gaps::new(create_seed),
            is_lagging: false,
            impaired_until_ms: 0,
        }
    }

    /// Returns whether the index is incomplete, or `f + 1` peers are far ahead.
    pub fn is_catching_up(&self, context: &Context) -> bool {
        self.gaps.missing_key_list_count > 0
            || context.peers.get_honest_finalized()
                > context.chain.get_finalized() + MAX_READY_LAG_SLOTS
    }

    /// R13: returns whether to leave the verification of batches to the peers, which a certified block
    /// does not need. Only a quorum that is ahead counts, so that enough voters remain.
    pub fn update_lag(&mut self, context: &Context, outbox: &mut Outbox) -> bool {
        let (finalized, peers_finalized) = (
            context.chain.get_finalized(),
            context.peers.quorum_finalized,
        );
        if self.is_lagging {
            // Statuses are older than certificates, so the ledger's queue shows the rest of the lag.
            self.is_lagging = peers_finalized > finalized
                || (context.chain.delivered > finalized.next() && !context.peers.is_lag_common());
        } else if peers_finalized > finalized + MAX_VERIFYING_LAG_SLOTS {
            self.is_lagging = true;
            outbox.count_event(Event::VerificationPaused);
        }
        let lag_slots = peers_finalized.0.saturating_sub(finalized.0);
        let lag_ms = lag_slots.saturating_mul(context.get_parameters().slot_interval_ms);
        if !self.is_lagging {
            let end_ms = context.now.monotonic_ms + IMPAIRMENT_HOLD_MS;
            self.impaired_until_ms = self.impaired_until_ms.min(end_ms);
        } else if lag_ms > MAX_UNREPORTED_LAG_MS || self.is_impaired_by_lag(context) {
            self.impaired_until_ms = u64::MAX;
        }
        self.is_lagging
    }

    /// L8: returns whether banks should use another validator, because of a current or recent long lag.
    pub fn is_impaired_by_lag(&self, context: &Context) -> bool {
        context.now.monotonic_ms < self.impaired_until_ms
    }

    /// Repeats the open requests to `peer`, which may be lost, without waiting for their timeouts.
    pub fn record_link_reset(&mut self, peer: ValidatorIndex, now_ms: u64) {
        (self.iter_downloads()).for_each(|download| download.record_link_reset(peer, now_ms));
    }

    /// `peer` requests state after a loss of its own messages (R5), which can include replies. So a request
    /// with a doubled timeout is repeated.
    pub fn record_state_request(&mut self, peer: ValidatorIndex, now_ms: u64) {
        (self
            .iter_downloads()
            .filter(|download| download.has_backed_off_request(peer)))
        .for_each(|download| download.record_link_reset(peer, now_ms));
    }

    /// Returns the blocks that `reply` supplies to range sync.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        blocks: &BlockStore,
        peer: ValidatorIndex,
        reply: SyncReply,
    ) -> Vec<CertifiedBlock> {
        if let Some(totals) = &mut self.state_sync.totals
            && totals.has_request(peer, reply.id)
        {
            totals.handle_reply(reply);
            return Vec::new();
        }
        let (fills, confirmation) = (self.gaps.iter_fills(), &mut self.state_sync.confirmation);
        if let (Some(confirmation), SyncPayload::CertifiedBlocks(blocks)) =
            (confirmation.as_mut(), &reply.payload)
        {
            confirmation.handle_blocks(blocks);
        }
        if let SyncPayload::ChainHash(chain_hash) = reply.payload {
            let queries = fills.filter_map(|fill| Some(&mut fill.remainder.as_mut()?.1));
            for query in queries.chain(confirmation.as_mut().map(|state| &mut state.query)) {
                query.handle_reply(context, peer, reply.id, chain_hash);
            }
            return Vec::new();
        }
        let mut downloads = fills
            .map(|fill| &mut fill.download)
            .chain([&mut self.state_sync.download]);
        match downloads.find(|download| download.has_request(reply.id)) {
            Some(download) => {
                download.handle_reply(context, peer, reply);
                Vec::new()
            }
            None => self.range_sync.handle_reply(context, blocks, peer, reply),
        }
    }

    /// Sends the requests and restorations that are due. Returns a state for the caller to install.
    pub fn run_due_work(
        &mut self,
        context: &Context,
        blocks: &BlockStore,
        outbox: &mut Outbox,
    ) -> Option<VerifiedState> {
        let is_index_complete = self.gaps.missing_key_list_count == 0;
        self.gaps
            .fill_gaps(context, outbox, self.is_catching_up(context));
        // Range sync continues meanwhile, so liveness does not depend on state sync.
        self.range_sync.send_requests(context, blocks, outbox);
        let state = (self.state_sync).poll_state(context, outbox, is_index_complete);
        self.share_timeouts(context.now.monotonic_ms);
        state
    }

    fn iter_downloads(&mut self) -> impl Iterator<Item = &mut Download> {
        (self.gaps.iter_fills().map(|fill| &mut fill.download))
            .chain([&mut self.state_sync.download, &mut self.range_sync.download])
    }

    /// A recovery runs several downloads in turn, and each would otherwise wait for the same peers.
    fn share_timeouts(&mut self, now_ms: u64) {
        let timeouts = (self.iter_downloads()).flat_map(|download| download.new_timeouts.drain(..));
        for (peer, timeout_ms) in Vec::from_iter(timeouts) {
            self.iter_downloads()
                .for_each(|download| download.sources.adopt_timeout(peer, timeout_ms, now_ms));
        }
    }
}
