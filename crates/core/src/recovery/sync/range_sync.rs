//! Range sync (R10): fetches the next blocks whole, for execution.

use delmora_types::{CertifiedBlock, Slot, ValidatorIndex};

use super::download::{Download, WindowLimits};
use crate::chain::iter_slots;
use crate::context::Context;
use crate::data::BlockStore;
use crate::message::{SyncContent, SyncPayload, SyncReply};
use crate::outbox::Outbox;

/// Slots this close to the peers' finalized slot are completed item by item while peers cache them.
const NEAR_TIP_SLOTS: u64 = 4;
/// Blocks of this total size may be requested or held ahead of the ledger.
const WINDOW_BYTES: usize = 64_000_000;
/// Large blocks take about five round trips each, and arrive out of order.
const MIN_WINDOW_SLOTS: usize = 12;
/// Beyond this size the window holds fewer full blocks, down to [`LARGE_WINDOW_SLOTS`]. Its requests
/// then cover half a second of 2.5 Gbit/s, and more would only delay the first block.
const LARGE_WINDOW_BYTES: usize = 256_000_000;
const LARGE_WINDOW_SLOTS: usize = 8;

/// Returns the last slot that is fetched whole without first asking for its items.
pub(in crate::recovery) fn get_last_distant_slot(context: &Context) -> Slot {
    context
        .peers
        .get_honest_finalized()
        .saturating_sub(NEAR_TIP_SLOTS)
}

/// Returns the most that the blocks take which are requested or held ahead of the ledger.
pub fn get_max_range_sync_bytes(max_block_bytes: usize) -> usize {
    (MIN_WINDOW_SLOTS * max_block_bytes)
        .clamp(WINDOW_BYTES, LARGE_WINDOW_BYTES)
        .max(LARGE_WINDOW_SLOTS * max_block_bytes)
}

/// Returns the limits on further requests while `synced_bytes` await their delivery.
fn get_window_limits(context: &Context, synced_bytes: usize) -> WindowLimits {
    let parameters = context.get_parameters();
    WindowLimits {
        piece_count: parameters.window as usize,
        byte_count: get_max_range_sync_bytes(parameters.max_block_bytes)
            .saturating_sub(synced_bytes),
    }
}

fn is_needed(context: &Context, blocks: &BlockStore, slot: Slot) -> bool {
    (context.chain.delivered.next()..=context.chain.get_window_end()).contains(&slot)
        && !blocks.is_complete(slot)
        && !context.is_excluded()
}

/// Returns whether `slot` may be requested or kept. The next slot always has room for a full block.
fn has_room(context: &Context, blocks: &BlockStore, slot: Slot) -> bool {
    slot == context.chain.delivered.next()
        || get_window_limits(context, blocks.get_synced_bytes()).byte_count
            >= 2 * context.get_parameters().max_block_bytes
}

pub(crate) struct RangeSync {
    pub(super) download: Download,
    /// The peers were above the window, and have not been reached since. Their messages were dropped,
    /// so the slots near the tip have no items to start from.
    has_missed_tip: bool,
}

impl RangeSync {
    pub(super) fn new(context: &Context, seed: u64) -> Self {
        Self {
            download: Download::new(seed, get_window_limits(context, 0)),
            has_missed_tip: false,
        }
    }

    /// `peer` has finalized `slot` and no longer serves its items.
    pub fn handle_archived_slot(
        &mut self,
        context: &Context,
        blocks: &BlockStore,
        peer: ValidatorIndex,
        slot: Slot,
    ) {
        if is_needed(context, blocks, slot) {
            (self.download.sources).record_claim(peer, slot, context.now.monotonic_ms);
            self.download.add_range(slot, slot);
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &Context,
        blocks: &BlockStore,
        peer: ValidatorIndex,
        reply: SyncReply,
    ) -> Vec<CertifiedBlock> {
        let mut received = match self.download.handle_reply(context, peer, reply) {
            Some(SyncPayload::CertifiedBlocks(received)) => received.clone(),
            _ => return Vec::new(),
        };
        // Blocks can be larger than those from which the number of requests was estimated.
        let slot = received[0].certificate.slot;
        // The ingress may have checked the certificate before the validators of `slot` were known.
        let has_quorum = (context.membership.find_signers(slot))
            .is_some_and(|signers| received[0].certificate.has_quorum(signers));
        if !has_quorum || !has_room(context, blocks, slot) {
            received.clear();
        }
        self.download.retain_pieces(|other| other != slot);
        received
    }

    /// Returns the last slot to fetch whole. It is requested once a peer reports it as finalized.
    fn select_last_slot(&mut self, context: &Context) -> Slot {
        let (chain, finalized) = (&context.chain, context.peers.get_honest_finalized());
        self.has_missed_tip |= finalized > chain.get_window_end();
        self.has_missed_tip &= finalized > chain.delivered;
        let last = match self.has_missed_tip {
            // The statuses of `f + 1` peers lag behind the tip.
            true => finalized + NEAR_TIP_SLOTS,
            false => get_last_distant_slot(context),
        };
        last.min(chain.get_window_end())
    }

    pub(super) fn send_requests(
        &mut self,
        context: &Context,
        blocks: &BlockStore,
        outbox: &mut Outbox,
    ) {
        let is_needed = |slot| is_needed(context, blocks, slot) && has_room(context, blocks, slot);
        let mut limits = get_window_limits(context, blocks.get_synced_bytes());
        // One block more than in `has_room`, so that varying sizes cause no discarded replies.
        limits.byte_count =
            (limits.byte_count).saturating_sub(3 * context.get_parameters().max_block_bytes);
        self.download.set_limits(limits);
        self.download.retain_pieces(is_needed);
        let last = self.select_last_slot(context);
        for slot in
            iter_slots(context.chain.delivered.next()..=last).filter(|slot| is_needed(*slot))
        {
            self.download.add_range(slot, slot);
        }
        self.download
            .send_requests(context, outbox, SyncContent::CertifiedBlocks);
    }
}
