//! The behavior and the counters of one mock validator.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::TransferStatus;
use delmora_types::{ChainStep, FinalizedBlock, Outcome, Slot, Transfer, ValidatorIndex};
use http_body_util::combinators::UnsyncBoxBody;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::chain::Chain;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) type Body = UnsyncBoxBody<Bytes, Infallible>;

/// How a mock validator answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Follows the API.
    Honest,
    /// Follows the API as it is for a member's certificate, which cannot read blocks.
    ForbiddenBlocks,
    /// Follows the API as it is for a certificate that may not submit.
    ForbiddenSubmissions,
    /// Follows the API, but never answers a lookup of more than this many keys.
    SlowLookups(usize),
    /// Follows the API, and answers each request after this delay.
    Delayed(Duration),
    /// Like [`Self::Delayed`], only for chain proofs.
    DelayedProofs(Duration),
    /// Follows the API, but has not read the slots that its state sync skipped.
    SkippedSlots,
    /// Follows the API, but serves no anchor and no statement from before this slot.
    MissingHistory(Slot),
    /// Streams blocks that commit to another configuration, and no chain proof.
    FalseConfigurations,
    /// Serves no proof of a configuration, and follows the API otherwise.
    WithheldConfigurations,
    /// Follows the API as if earlier responses had carried every slot proof.
    OmittedSlotProofs,
    /// Proves the outcomes of each receipt by the steps to its latest slot.
    PaddedSlotProofs,
    /// Answers each request for a slot's proof with that of slot 1.
    FirstSlotProofs,
    /// Answers each request for a slot's proof with the execution votes of a quorum.
    QuorumSlotProofs,
    /// Keeps its sockets open and answers nothing.
    Silent,
    /// Answers every request with 503.
    Unavailable,
    /// Answers, but finalizes nothing after this slot and forwards no transfer.
    CutOff(Slot),
    /// Finalizes nothing after this slot, and states that the whole chain is halted there.
    DeniedLag(Slot),
    /// Follows the chain, but forwards no transfer.
    Withholding,
    /// Gives every transfer this status, without a receipt.
    FixedStatus(TransferStatus),
    /// Invents blocks and receipts, with one signature short of a quorum.
    ShortCertificates,
    /// Reports a transfer that a block skipped as finalized, with the receipt of that occurrence.
    SkippedReceipts,
    /// Answers with the receipt of an id's first use, whatever the deadline.
    FirstUses,
    /// Proves that a transfer expired, and omits the uses of its id after the deadline.
    HiddenLaterUses,
    /// Answers `indeterminate` for each id that took effect, and follows the API for the others.
    UnreadableUses,
    /// States that no id is post-dated, and admits those that are.
    HiddenPostDating,
    /// States that every id is post-dated.
    FalsePostDating,
    /// Proves the expiry of an attempt in place of that of its whole id.
    AttemptAbsences,
    /// Gives every derived id this status in a lookup, and follows the API otherwise.
    DerivedStatus(TransferStatus),
    /// Reports every transfer as expired, with the signatures of f validators.
    ShortAbsences,
    /// Proves expiries with the signatures of f + 1 validators, as release 0.4.0 does.
    MinorityAbsences,
    /// Answers `overloaded`, and proves coverage with `f + 1` signatures, or with those of another claim.
    UnprovedCoverage {
        /// Selects the former.
        is_minority: bool,
    },
    /// Marks every transfer in the block stream with another outcome.
    FalseOutcomes,
    /// Omits every third block from the stream, and its transfers from statements.
    OmittedBlocks,
    /// Changes the amounts in statements.
    FalseAmounts,
    /// Replaces the transfers of statements by their steps.
    WithheldEntries,
    /// Starts statements with the proof of their first slot, in place of the one before.
    LateStartProofs,
    /// Proves the heads of statements with `f + 1` signatures on another commitment, and their ends correctly.
    ForgedHeadProofs,
    /// Sends statements without their proofs.
    WithheldProofs,
    /// Proves only the last slot of a statement, and follows the API otherwise.
    SparseProofs,
    /// Like [`Self::SparseProofs`], and changes the amounts before that slot.
    UnprovedFalseAmounts,
    /// States an ever increasing finalized slot far beyond the chain.
    InflatedSlot,
}

pub(super) struct Validator {
    pub index: ValidatorIndex,
    pub chain: Arc<Chain>,
    pub behavior: Mutex<Behavior>,
    pub submission_counts: Mutex<(usize, usize)>,
    pub submitted_transfers: Mutex<Vec<Transfer>>,
    pub looked_up_key_count: Mutex<usize>,
    pub configuration_request_count: Mutex<usize>,
}

impl Validator {
    pub fn new(index: ValidatorIndex, chain: Arc<Chain>) -> Self {
        Self {
            index,
            chain,
            behavior: Mutex::new(Behavior::Honest),
            submission_counts: Mutex::default(),
            submitted_transfers: Mutex::default(),
            looked_up_key_count: Mutex::default(),
            configuration_request_count: Mutex::default(),
        }
    }

    /// Returns the behavior once it is not `Silent`.
    pub async fn wait_until_responsive(&self) -> Behavior {
        loop {
            let behavior = *self.behavior.lock();
            if let Behavior::Delayed(delay) = behavior {
                sleep(delay).await;
                return Behavior::Honest;
            }
            if behavior != Behavior::Silent {
                return behavior;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn wait_for_block(&self, slot: Slot) -> (FinalizedBlock, Behavior) {
        loop {
            let behavior = self.wait_until_responsive().await;
            match self.get_block(slot, behavior) {
                Some(block) => return (block, behavior),
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    pub fn get_block(&self, slot: Slot, behavior: Behavior) -> Option<FinalizedBlock> {
        let mut block = self.chain.get_block(slot)?;
        match behavior {
            Behavior::CutOff(last_slot) | Behavior::DeniedLag(last_slot) if slot > last_slot => {
                return None;
            }
            Behavior::ShortCertificates => {
                let signatures = block
                    .certificate
                    .signatures
                    .iter()
                    .skip(1)
                    .map(|(signer, signature)| (signer, *signature));
                block.certificate.signatures = signatures.collect();
            }
            Behavior::FalseOutcomes => {
                block.outcomes.iter_mut().for_each(|outcome| {
                    *outcome = if *outcome == Outcome::Applied {
                        Outcome::Duplicate
                    } else {
                        Outcome::Applied
                    }
                });
                let outcomes_root = block.compute_outcomes_root();
                if let Some(execution) = &mut block.execution {
                    execution.summary.outcomes_root = outcomes_root;
                }
                block.link.chain_hash =
                    ChainStep::from(&block).compute_chain_hash(&block.parent_chain_hash);
            }
            Behavior::FalseConfigurations => {
                block.execution.as_mut()?.summary.configuration_hash = block.link.chain_hash;
                if let Some(parent) = self.get_block(slot.saturating_sub(1), behavior) {
                    block.parent_chain_hash = parent.link.chain_hash;
                }
                block.link.chain_hash =
                    ChainStep::from(&block).compute_chain_hash(&block.parent_chain_hash);
            }
            _ => {}
        }
        Some(block)
    }
}
