//! Range sync (R10): an observer that is behind fetches certified blocks as their source stores them.
//!
//! A block stream would cost the source a decoding and an encoding of each block, and would hold
//! back up to a window of blocks until a checkpoint proves them.

use std::collections::VecDeque;
use std::sync::Arc;

use delmora_client::Error;
use delmora_core::message::{SyncContent, SyncPayload, SyncRequest};
use delmora_types::{CertifiedBlock, Slot};

use super::state::{ObserverState, Progress};
use super::sync_request::PendingReply;

/// A stream is up to this far behind the tip, and its source has those blocks in memory.
const NEAR_TIP_SLOTS: u64 = 4;
/// Full blocks of this total size may be requested at once, and at least [`MIN_REQUEST_COUNT`].
const WINDOW_BYTES: usize = 32_000_000;
/// One for each connection to a source.
const MIN_REQUEST_COUNT: usize = 6;
const MAX_REQUEST_COUNT: usize = 16;

pub(super) fn is_behind(progress: &Progress) -> bool {
    progress.network_slot > progress.delivered_slot + NEAR_TIP_SLOTS
}

/// The pipelined requests for consecutive blocks. Dropping it cancels them.
pub(super) struct RangeSync {
    state: Arc<ObserverState>,
    /// The last slot that is requested.
    last: Slot,
    requests: VecDeque<PendingReply>,
}

impl RangeSync {
    /// It starts after the delivered slot.
    pub fn new(state: &Arc<ObserverState>) -> Self {
        Self {
            state: Arc::clone(state),
            last: state.get_progress().delivered_slot,
            requests: VecDeque::new(),
        }
    }

    /// Returns the next block, or `None` near the sources' tip.
    pub async fn fetch_next_block(&mut self) -> Result<Option<CertifiedBlock>, Error> {
        if self.requests.is_empty() && self.last >= self.state.get_progress().network_slot {
            self.state.update_network_slot().await?;
            if !is_behind(&self.state.get_progress()) {
                return Ok(None);
            }
        }
        let max_block_bytes =
            (self.state.verifier.get_configuration().get_parameters()).max_block_bytes;
        let max_request_count =
            (WINDOW_BYTES / max_block_bytes).clamp(MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
        while self.requests.len() < max_request_count
            && self.last < self.state.get_progress().network_slot
        {
            self.last = self.last.next();
            let request = SyncRequest {
                id: 0,
                content: SyncContent::CertifiedBlocks,
                last: self.last,
                slot_count: 1,
            };
            self.requests
                .push_back(PendingReply::send_request(&self.state, request));
        }
        let Some(pending) = self.requests.pop_front() else {
            return Ok(None);
        };
        match pending.wait_for_reply().await?.payload {
            SyncPayload::CertifiedBlocks(mut blocks) => Ok(blocks.pop()),
            _ => unreachable!("a payload matches its request"),
        }
    }
}
