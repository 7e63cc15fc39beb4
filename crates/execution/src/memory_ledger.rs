//! A ledger whose index is a hash map, for audits and as the reference in tests.

use std::collections::{BTreeMap, HashMap};

use delmora_types::mutation::WindowMutation;
use delmora_types::{
    CertifiedBlock, ChainState, FinalizedBlock, Genesis, IndexEntry, MemberId, TransferKey,
};

use crate::block::execute_block;

/// Executes certified blocks in slot order, from slot 1.
#[derive(Clone, Debug)]
pub struct MemoryLedger {
    /// The state after the last block.
    pub state: ChainState,
    /// The latest entry of every applied key, also after its retention.
    pub index: HashMap<TransferKey, IndexEntry>,
}

impl MemoryLedger {
    /// Returns the ledger without blocks.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            state: ChainState::from_genesis(genesis),
            index: HashMap::new(),
        }
    }

    /// Returns each member's latest time of a UUIDv7 whose entry ends before its range does.
    pub fn get_post_dated_times_ms(&self) -> BTreeMap<MemberId, u64> {
        let parameters = self.state.get_configuration().get_parameters();
        let mut times_ms = BTreeMap::new();
        for (key, entry) in &self.index {
            if key.is_post_dated(entry, parameters.get_deduplication_window_ms()) {
                let latest_ms = times_ms.entry(key.debtor_member).or_default();
                *latest_ms = key.get_time_ms().unwrap_or(0).max(*latest_ms);
            }
        }
        times_ms
    }

    /// Executes the verified block of the next slot.
    pub fn append_block(&mut self, certified: CertifiedBlock) -> FinalizedBlock {
        let Ok(executed) = execute_block(&self.state, &certified.block, &self.index);
        let finalized = executed.to_finalized(certified.certificate);
        let updates = executed.index_updates.into_iter();
        self.index
            .extend(updates.map(|update| (update.key, update.entry)));
        if WindowMutation::DropEntryByTimestamp.is_enabled() {
            let timestamp_ms = certified.block.get_header().timestamp_ms;
            self.index
                .retain(|_, entry| entry.retain_until_ms >= timestamp_ms);
        }
        self.state = executed.state;
        finalized
    }
}
