//! The stores of the data path, and the timing of their fetches.

use delmora_types::Slot;

use super::{Arrivals, BlockStore, Pool};
use crate::Setup;
use crate::context::Context;
use crate::recovery::Fetcher;
use crate::timing::{BEHIND_ALLOWANCE_MS, Timing};

/// The batches and blocks that a replica holds, and the requests for those that it lacks.
pub(crate) struct DataStore {
    pub pool: Pool,
    pub arrivals: Arrivals,
    pub blocks: BlockStore,
    pub fetcher: Fetcher,
}

impl DataStore {
    pub fn new(setup: &Setup) -> Self {
        Self {
            pool: Pool::default(),
            arrivals: Arrivals::default(),
            blocks: BlockStore::default(),
            fetcher: Fetcher::new(setup.nonce),
        }
    }

    /// R4: returns the timing of fetches. Only the credit that is in demand can queue ahead of missing
    /// data, unless this validator is downloading finalized blocks.
    pub fn get_fetch_timing(&self, context: &Context) -> Timing {
        if context.chain.delivered < context.peers.get_honest_finalized() {
            return context.get_timing();
        }
        context.get_timing_with(self.pool.accounts.scale_by_demand(BEHIND_ALLOWANCE_MS))
    }

    /// R4: returns when missing data of `slot` would have left the queues. None is on its way once
    /// peers report the slot as finalized.
    pub fn get_fetch_start_ms(&self, context: &Context, slot: Slot) -> u64 {
        let may_be_queued = slot > context.peers.get_honest_finalized();
        context.now.monotonic_ms
            + u64::from(may_be_queued) * self.get_fetch_timing(context).allowance_ms
    }
}
