//! Follows the chain across validator failures, releasing only blocks whose outcomes are proved.

mod reader;
mod stripes;

use std::collections::VecDeque;
use std::sync::Arc;

use delmora_types::{ChainProof, ChainStep, FinalizedBlock, Slot};

use self::reader::{BlockCursor, BlockReader};
use crate::frame_stream::Follower;
use crate::pool::Pool;
use crate::{ChainEvidence, ChainVerifier, Error};

/// In blocks and bytes. Old blocks have a proof every eight slots.
const UNPROVED_LIMIT: (usize, u64) = (10, 128 << 20);

/// Yields verified blocks in slot order, with no gap or repeat. It buffers at most one window of blocks
/// for each of two validators.
pub struct BlockFollower {
    follower: Follower<BlockReader>,
    last_slot: Option<Slot>,
    /// The proved blocks that were not returned, and the proof of the last proved one.
    blocks: VecDeque<FinalizedBlock>,
    proof: Option<ChainProof>,
}

impl BlockFollower {
    pub(crate) fn new(pool: Arc<Pool>, first_slot: Slot, last_slot: Option<Slot>) -> Self {
        Self::from_range(pool, first_slot, last_slot, false)
    }

    /// Like [`Self::new`] without an end, for a reader that executes the blocks and has another way to catch up.
    pub(crate) fn for_observer(pool: Arc<Pool>, first_slot: Slot) -> Self {
        Self::from_range(pool, first_slot, None, true)
    }

    fn from_range(
        pool: Arc<Pool>,
        first_slot: Slot,
        last_slot: Option<Slot>,
        is_executed: bool,
    ) -> Self {
        let first_slot = first_slot.max(Slot(1));
        let cursor = BlockCursor {
            chain: ChainVerifier::new(pool.verifier.clone(), first_slot),
            last_slot,
            unproved_limit: is_executed.then_some(UNPROVED_LIMIT),
            is_executed,
        };
        Self {
            follower: Follower::new(pool, cursor, first_slot, last_slot),
            last_slot,
            blocks: VecDeque::new(),
            proof: None,
        }
    }

    /// Returns the next block, or `None` after the last slot of the range. It is cancel safe: the
    /// next call continues the same wait, with its timeouts.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without progress, also in a halt. Calling again resumes.
    pub async fn next_block(&mut self) -> Result<Option<FinalizedBlock>, Error> {
        if self.blocks.is_empty()
            && let Some((blocks, proof)) = self.follower.next_item().await?
        {
            (self.blocks, self.proof) = (blocks.into(), Some(proof));
        }
        let is_in_range =
            |block: &FinalizedBlock| self.last_slot.is_none_or(|last| block.link.slot <= last);
        Ok(match self.blocks.front().is_some_and(is_in_range) {
            true => self.blocks.pop_front(),
            false => None,
        })
    }

    /// Returns offline evidence for the block that [`Self::next_block`] returned last, if there is one.
    pub fn build_evidence(&self) -> Option<ChainEvidence> {
        Some(ChainEvidence {
            steps: self.blocks.iter().map(ChainStep::from).collect(),
            proof: self.proof.clone()?,
        })
    }
}
