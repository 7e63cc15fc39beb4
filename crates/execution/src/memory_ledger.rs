//! A ledger whose index is a hash map, for audits and as the reference in tests.

use std::collections::{BTreeMap, HashMap};

use delmora_types::mutation::WindowMutation;
use delmora_types::{
    CertifiedBlock, ChainState, FinalizedBlock, Genesis, IndexEntry, IndexUpdate,
    LocalPostDatedTimes, MemberId, PostDatedTimes, TransferKey,
};

use crate::block::execute_block;

/// Executes certified blocks in slot order, from slot 1.
#[derive(Clone, Debug)]
pub struct MemoryLedger {
    /// The state after the last block.
    pub state: ChainState,
    /// The latest entry of every applied key, also after its retention.
    pub index: HashMap<TransferKey, IndexEntry>,
    post_dated_times_ms: BTreeMap<MemberId, u64>,
}

impl MemoryLedger {
    /// Returns the ledger without blocks.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            state: ChainState::from_genesis(genesis),
            index: HashMap::new(),
            post_dated_times_ms: BTreeMap::new(),
        }
    }

    /// Returns each member's latest time of a UUIDv7 whose entry ends before its range does.
    pub fn get_post_dated_times(&self) -> LocalPostDatedTimes {
        LocalPostDatedTimes {
            times: PostDatedTimes::new(self.post_dated_times_ms.clone()),
            unknown_through_ms: None,
        }
    }

    /// Executes the verified block of the next slot.
    pub fn append_block(&mut self, certified: CertifiedBlock) -> FinalizedBlock {
        let Ok(executed) = execute_block(&self.state, &certified.block, &self.index);
        let finalized = executed.to_finalized(certified.certificate);
        let parameters = executed.state.get_configuration().get_parameters();
        for IndexUpdate { key, entry } in executed.index_updates {
            if key.is_post_dated(&entry, parameters.get_deduplication_window_ms()) {
                let latest_ms = self
                    .post_dated_times_ms
                    .entry(key.debtor_member)
                    .or_default();
                *latest_ms = key.get_time_ms().unwrap_or(0).max(*latest_ms);
            }
            self.index.insert(key, entry);
        }
        if WindowMutation::DropEntryByTimestamp.is_enabled() {
            let timestamp_ms = certified.block.get_header().timestamp_ms;
            self.index
                .retain(|_, entry| entry.retain_until_ms >= timestamp_ms);
        }
        self.state = executed.state;
        finalized
    }
}
