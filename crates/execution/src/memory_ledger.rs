//! A ledger whose index is a hash map, for audits and as the reference in tests.

use std::collections::HashMap;

use delmora_types::mutation::WindowMutation;
use delmora_types::{CertifiedBlock, ChainState, FinalizedBlock, Genesis, IndexEntry, TransferKey};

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
