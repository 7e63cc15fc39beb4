//! Executes blocks on a ledger's state and index, and hands the results to it (R7).

use std::sync::Arc;

use delmora_storage::{Ledger, Result};
use delmora_types::{Block, CertifiedBlock, ChainLink, ExecutedBlock, FinalizedBlock};

/// Executes each block of one ledger once, whether or not it was decided at that time.
#[derive(Default)]
pub struct BlockExecutor {
    /// The last result of [`Self::speculate_block`].
    speculation: Option<ExecutedBlock>,
}

impl BlockExecutor {
    /// Returns the link that the valid `block` yields if it is decided, and keeps the result for
    /// [`Self::append_block`]. Returns `None` unless the block can be appended now.
    pub fn speculate_block(&mut self, ledger: &Ledger, block: &Block) -> Option<ChainLink> {
        let executed = self.execute_block(ledger, block).ok()?;
        Some(self.speculation.insert(executed).state.get_link())
    }

    /// Appends the verified block of the next slot. After an error nothing was appended.
    pub fn append_block(
        &mut self,
        ledger: &mut Ledger,
        certified: CertifiedBlock,
    ) -> Result<Arc<FinalizedBlock>> {
        let executed = self.execute_block(ledger, &certified.block)?;
        ledger.append_executed_block(executed, certified.certificate)
    }

    fn execute_block(&mut self, ledger: &Ledger, block: &Block) -> Result<ExecutedBlock> {
        let state = ledger.get_parent_state(block.get_header())?;
        match self.speculation.take() {
            Some(executed) if executed.block.get_block_hash() == block.get_block_hash() => {
                Ok(executed)
            }
            _ => delmora_execution::execute_block(&state, block, ledger.get_index()),
        }
    }
}
