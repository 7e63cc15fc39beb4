//! A finalized slot without its batches.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChainLink, ChainStep, CommitCertificate, ExecutionSummary, FinalizedBlock, Hash, Header,
    SlotCommitment,
};

/// What the ledger knows about a slot without its batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotSummary {
    /// The slot and its chain hash.
    pub link: ChainLink,
    /// The chain hash of the previous slot.
    pub parent_chain_hash: Hash,
    /// The block's header.
    pub header: Header,
    /// The block's commit certificate.
    pub certificate: CommitCertificate,
    /// What leads from `parent_chain_hash` to `link`.
    pub step: ChainStep,
    /// `None` in a slot of protocol version 1.
    pub execution: Option<ExecutionSummary>,
}

impl SlotSummary {
    /// Returns the preimage of the chain hash of a version 2 slot.
    pub fn get_commitment(&self) -> Option<SlotCommitment> {
        Some(SlotCommitment {
            parent_chain_hash: self.parent_chain_hash,
            window_start_ms: self.link.window_start_ms,
            summary: self.execution?,
        })
    }
}

impl From<&FinalizedBlock> for SlotSummary {
    fn from(finalized: &FinalizedBlock) -> Self {
        Self {
            link: finalized.link,
            parent_chain_hash: finalized.parent_chain_hash,
            header: *finalized.block.get_header(),
            certificate: finalized.certificate.clone(),
            step: finalized.into(),
            execution: finalized
                .execution
                .as_ref()
                .map(|execution| execution.summary),
        }
    }
}
