//! A certified block with the results of its execution.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::ensure;
use crate::outcomes::OutcomeTree;
use crate::{
    Block, ChainLink, ChainStep, CommitCertificate, Configuration, Error, ExecutionSummary, Hash,
    IdRules, IndexEntry, IndexUpdate, Outcome, Parameters, Result, SlotCommitment, StepResult,
    TransferRef, Verifier, codec,
};

/// The results of a version 2 slot that do not follow from its block and outcomes.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct ExecutionRecord {
    /// The preimage of the execution root.
    pub summary: ExecutionSummary,
    /// One update for each repeat that raised its index entry's retention, and for each imported id, in block order.
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    pub extensions: Vec<IndexUpdate>,
}

/// An executed block. Decoding checks that the fields are consistent, but no signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalizedBlock {
    /// The block.
    pub block: Block,
    /// Its commit certificate.
    pub certificate: CommitCertificate,
    /// One outcome per transfer, in block order.
    pub outcomes: Vec<Outcome>,
    /// `None` in a slot of protocol version 1.
    pub execution: Option<ExecutionRecord>,
    /// The chain hash of the previous slot.
    pub parent_chain_hash: Hash,
    /// The state of the chain after this block.
    pub link: ChainLink,
}

impl FinalizedBlock {
    /// Returns the binary encoding, which is also the borsh encoding.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_value(self)
    }

    /// Decodes the binary encoding and recomputes every hash in it.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        codec::decode_value("finalized block", bytes)
    }

    /// Iterates over the transfers with their outcomes, in block order.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (TransferRef<'_>, Outcome)> + Clone {
        self.block
            .iter_transfers()
            .zip(self.outcomes.iter().copied())
    }

    /// Returns the preimage of the chain hash of a version 2 slot.
    pub fn get_commitment(&self) -> Option<SlotCommitment> {
        Some(SlotCommitment {
            parent_chain_hash: self.parent_chain_hash,
            window_start_ms: self.link.window_start_ms,
            summary: self.execution.as_ref()?.summary,
        })
    }

    /// Returns the Merkle root of the outcomes, also in a slot of protocol version 1.
    pub fn compute_outcomes_root(&self) -> Hash {
        OutcomeTree::new(&self.block, &self.outcomes).compute_root()
    }

    /// Returns what the slot wrote to the index: the applied transfers in block order, then the
    /// extensions. `parameters` are those of this or any later slot.
    pub fn list_index_updates(&self, parameters: &Parameters) -> Vec<IndexUpdate> {
        let (Some(execution), Some(window_ms)) =
            (&self.execution, parameters.deduplication_window_ms)
        else {
            let fingerprints = IdRules::Version1.list_fingerprints(&self.block);
            return IdRules::Version1.list_insertions(&self.block, &fingerprints, &self.outcomes);
        };
        let rules = IdRules::Version4 { window_ms };
        let fingerprints = rules.list_fingerprints(&self.block);
        let list_updates = |rules: IdRules| {
            let mut updates = rules.list_insertions(&self.block, &fingerprints, &self.outcomes);
            updates.extend(&execution.extensions);
            updates
        };
        // A block does not state its protocol version. Only permanent entries differ, and `index_hash` decides.
        let updates = list_updates(rules);
        let has_permanent_entry =
            (updates.iter()).any(|update| update.entry.retain_until_ms == IndexEntry::PERMANENT);
        let compute_hash =
            || IndexUpdate::compute_list_hash(&updates, Some(self.block.compute_salt()));
        match !has_permanent_entry || compute_hash() == execution.summary.index_hash {
            true => updates,
            false => list_updates(IdRules::Windowed { window_ms }),
        }
    }

    /// Requires that `index_hash` covers [`Self::list_index_updates`]. Decoding checks every other
    /// field against the chain hash.
    pub fn check_index_updates(&self, parameters: &Parameters) -> Result<()> {
        if self.execution.is_some() {
            self.find_index_salt(&self.list_index_updates(parameters))?;
        }
        Ok(())
    }

    /// Returns the salt with which `updates` yield `index_hash`. A block does not state its protocol
    /// version, and the hash binds the updates in either form.
    pub fn find_index_salt(&self, updates: &[IndexUpdate]) -> Result<Option<Hash>> {
        let stated = (self.execution.as_ref()).map(|execution| execution.summary.index_hash);
        [Some(self.block.compute_salt()), None]
            .into_iter()
            .find(|salt| Some(IndexUpdate::compute_list_hash(updates, *salt)) == stated)
            .ok_or_else(|| {
                Error::reject_field("index_hash", "it does not cover the slot's updates")
            })
    }

    /// Requires consistent fields and a valid certificate. The outcomes are proved only by a
    /// [`crate::ChainProof`] of this or a later chain hash.
    pub fn verify(&self, configuration: &Configuration, verifier: &dyn Verifier) -> Result<()> {
        self.check_consistency()?;
        self.check_index_updates(configuration.get_parameters())?;
        self.certificate.verify(configuration, verifier)
    }

    pub(crate) fn check_consistency(&self) -> Result<()> {
        let Self {
            block,
            certificate,
            outcomes,
            execution,
            parent_chain_hash,
            link,
        } = self;
        certificate.check_header(block.get_header())?;
        let (expected_count, count) = (block.get_transfer_count(), outcomes.len());
        ensure!(
            count == expected_count,
            "outcomes",
            "expected {expected_count}, found {count}"
        );
        if let Some(execution) = execution {
            let (stated, computed) = (
                execution.summary.outcomes_root,
                self.compute_outcomes_root(),
            );
            ensure!(
                stated == computed,
                "outcomes_root",
                "expected {computed}, found {stated}"
            );
        }
        let computed = ChainLink {
            slot: block.get_header().slot,
            chain_hash: ChainStep::from(self).compute_chain_hash(parent_chain_hash),
            ..*link
        };
        ensure!(
            computed == *link,
            "chain_hash",
            "expected {computed:?}, found {link:?}"
        );
        Ok(())
    }
}

impl BorshSerialize for FinalizedBlock {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (
            &self.link,
            &self.parent_chain_hash,
            &self.certificate,
            &self.block,
        )
            .serialize(writer)?;
        codec::write_list(&self.outcomes, writer)?;
        self.execution.serialize(writer)
    }
}

impl BorshDeserialize for FinalizedBlock {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (link, parent_chain_hash, certificate, block) =
            BorshDeserialize::deserialize_reader(reader)?;
        let outcomes = codec::read_list(reader)?;
        let execution = Option::deserialize_reader(reader)?;
        let finalized = Self {
            block,
            certificate,
            outcomes,
            execution,
            parent_chain_hash,
            link,
        };
        finalized.check_consistency()?;
        Ok(finalized)
    }
}

impl From<&FinalizedBlock> for ChainStep {
    fn from(finalized: &FinalizedBlock) -> Self {
        let FinalizedBlock {
            block,
            outcomes,
            execution,
            link,
            ..
        } = finalized;
        build_step(block, link.window_start_ms, outcomes, execution.as_ref())
    }
}

pub(crate) fn build_step(
    block: &Block,
    window_start_ms: u64,
    outcomes: &[Outcome],
    execution: Option<&ExecutionRecord>,
) -> ChainStep {
    let result = match execution {
        Some(execution) => StepResult::ExecutionRoot(execution.summary.compute_root()),
        None => {
            let outcome_bytes: Vec<_> = outcomes.iter().map(|outcome| *outcome as u8).collect();
            StepResult::OutcomesHash(Hash::compute(&[&outcome_bytes]))
        }
    };
    ChainStep {
        block_hash: block.get_block_hash(),
        window_start_ms,
        result,
    }
}
