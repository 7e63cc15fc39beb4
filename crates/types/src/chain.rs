//! What each slot adds to the chain hash (R7).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Genesis, Hash, Slot, codec};

/// The state of the chain after one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainLink {
    /// The finalized slot.
    pub slot: Slot,
    /// A commitment to all blocks and outcomes through `slot`.
    pub chain_hash: Hash,
    /// `start(slot + window)` (S5).
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub window_start_ms: u64,
}

impl ChainLink {
    /// Returns the link of slot 0, whose chain hash is `network_id`.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let parameters = genesis.get_parameters();
        let offset_ms = (parameters.window - 1) * parameters.slot_interval_ms;
        Self {
            slot: Slot(0),
            chain_hash: genesis.get_network_id(),
            window_start_ms: parameters.genesis_time_ms + offset_ms,
        }
    }
}

/// The result of executing one slot of protocol version 2. Its hash is the execution root.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ExecutionSummary {
    /// The Merkle root of the outcomes, with one leaf per batch.
    pub outcomes_root: Hash,
    /// The Merkle root of the members' statement heads after the slot.
    pub statements_root: Hash,
    /// The hash of the slot's index updates.
    pub index_hash: Hash,
    /// The highest `retain_until_ms` among those updates that are not permanent, or 0.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub index_retain_until_ms: u64,
    /// The hash of the latest configuration after this slot, which may not be in force yet.
    pub configuration_hash: Hash,
    /// The hash of the state that schedules the following slots.
    pub schedule_hash: Hash,
    /// `start(slot + 1)`. No later block is stamped below it (S2, S5).
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub next_start_ms: u64,
}

impl ExecutionSummary {
    /// Returns the execution root.
    pub fn compute_root(&self) -> Hash {
        Hash::compute_in_domain("delmora/v2/execution-root", &[&codec::encode_value(self)])
    }
}

/// The preimage of a version 2 chain hash, apart from the block hash.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct SlotCommitment {
    /// The chain hash of the previous slot.
    pub parent_chain_hash: Hash,
    /// See [`ChainLink::window_start_ms`]. No block through this slot is stamped above it.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub window_start_ms: u64,
    /// The result of the slot.
    pub summary: ExecutionSummary,
}

impl SlotCommitment {
    /// Returns the step of the slot whose block is `block_hash`.
    pub fn compute_step(&self, block_hash: Hash) -> ChainStep {
        ChainStep {
            block_hash,
            window_start_ms: self.window_start_ms,
            result: StepResult::ExecutionRoot(self.summary.compute_root()),
        }
    }

    /// Returns the chain hash of the slot whose block is `block_hash`.
    pub fn compute_chain_hash(&self, block_hash: Hash) -> Hash {
        (self.compute_step(block_hash)).compute_chain_hash(&self.parent_chain_hash)
    }
}

/// A slot's commitment to its execution.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum StepResult {
    /// Protocol version 1: SHA-256 of the outcomes, one byte each.
    OutcomesHash(Hash),
    /// Protocol version 2: see [`ExecutionSummary::compute_root`].
    ExecutionRoot(Hash),
}

/// What one slot adds to the chain hash. It links chain hashes without the block's transfers.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ChainStep {
    /// The hash of the slot's block.
    pub block_hash: Hash,
    /// See [`ChainLink::window_start_ms`].
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub window_start_ms: u64,
    /// The commitment to the slot's execution.
    #[serde(flatten)]
    pub result: StepResult,
}

impl ChainStep {
    /// Returns the chain hash of this step's slot.
    pub fn compute_chain_hash(&self, parent_chain_hash: &Hash) -> Hash {
        let (domain, result) = match &self.result {
            StepResult::OutcomesHash(hash) => ("delmora/v1/chain", hash),
            StepResult::ExecutionRoot(root) => ("delmora/v2/chain", root),
        };
        let parts = [
            &parent_chain_hash.0[..],
            &self.block_hash.0,
            &self.window_start_ms.to_be_bytes(),
            &result.0,
        ];
        Hash::compute_in_domain(domain, &parts)
    }
}
