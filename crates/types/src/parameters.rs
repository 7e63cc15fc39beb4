//! Protocol parameters and their ranges.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::settlement::InitialSettlement;
use crate::{Hash, Result};

/// The largest integer that every JSON parser represents exactly.
pub(crate) const MAX_JSON_INTEGER: u64 = (1 << 53) - 1;
const HOUR_MS: u64 = 3_600_000;

/// The protocol parameters of a [`crate::Configuration`].
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// `start(1)`, in Unix milliseconds (S5).
    pub genesis_time_ms: u64,
    /// Minimum distance between the starts of consecutive slots.
    pub slot_interval_ms: u64,
    /// Limit on [`crate::Block::get_byte_size`] (S2).
    pub max_block_bytes: usize,
    /// Number of slots that may be undecided at once (S4), 2 to 64.
    pub window: u64,
    /// Number of leader views between view 0 and the first coin view.
    pub backup_views: u32,
    /// How long an applied id stays in the index (R7). Absent under protocol version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deduplication_window_ms: Option<u64>,
    /// The members' initial quota of permanent ids (I2), if a genesis of protocol version 4 states
    /// another than the default. A stored configuration takes it from the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub permanent_id_quota: Option<u64>,
    /// The first settlement agent and caps, if a genesis of protocol version 4 has them. A stored
    /// configuration takes them from the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    #[schema(value_type = Option<InitialSettlement>)]
    pub settlement: Option<Arc<InitialSettlement>>,
    /// Whether the settlement agent's records enter the salts, which hides the caps that precede all
    /// transfers. Only a genesis of protocol version 4 sets it, and a stored configuration takes it
    /// from the genesis.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[borsh(skip)]
    pub salts_agent_records: bool,
}

impl Parameters {
    /// The default of `deduplication_window_ms`: 72 hours.
    pub const DEFAULT_DEDUPLICATION_WINDOW_MS: u64 = 72 * HOUR_MS;
    /// The highest `max_block_bytes` that any configuration can have.
    pub const MAX_BLOCK_BYTES: usize = 64_000_000;

    /// Returns the default parameters of a network that starts at `genesis_time_ms`.
    pub const fn new(genesis_time_ms: u64) -> Self {
        Self {
            genesis_time_ms,
            slot_interval_ms: 250,
            max_block_bytes: 2_000_000,
            window: 64,
            backup_views: 3,
            deduplication_window_ms: Some(Self::DEFAULT_DEDUPLICATION_WINDOW_MS),
            permanent_id_quota: None,
            settlement: None,
            salts_agent_records: false,
        }
    }

    /// Returns the window that bounds deadlines. Under protocol version 1 it is the default, so
    /// that transfers which are admitted before the upgrade stay valid after it.
    pub fn get_deduplication_window_ms(&self) -> u64 {
        (self.deduplication_window_ms).unwrap_or(Self::DEFAULT_DEDUPLICATION_WINDOW_MS)
    }

    /// Returns the rate of full blocks.
    pub fn get_capacity_bytes_per_second(&self) -> usize {
        self.max_block_bytes * 1_000 / self.slot_interval_ms as usize
    }

    /// Returns the bytes of the parameters that `network_id` covers.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.extend(self.genesis_time_ms.to_be_bytes());
        bytes.extend(self.slot_interval_ms.to_be_bytes());
        bytes.extend((self.max_block_bytes as u64).to_be_bytes());
        bytes.extend(self.window.to_be_bytes());
        bytes.extend(self.backup_views.to_be_bytes());
        if let Some(window_ms) = self.deduplication_window_ms {
            bytes.extend(window_ms.to_be_bytes());
        }
        if let Some(quota) = self.permanent_id_quota {
            bytes.extend(quota.to_be_bytes());
        }
        if let Some(settlement) = &self.settlement {
            bytes.extend(settlement.compute_hash().0);
        }
        if self.salts_agent_records {
            bytes.extend(Hash::compute_in_domain("delmora/v4/salts-agent-records", &[]).0);
        }
        bytes
    }

    /// Checks each parameter against its range.
    pub fn validate_ranges(&self) -> Result<()> {
        check_range(
            "genesis_time_ms",
            self.genesis_time_ms,
            0..=MAX_JSON_INTEGER,
        )?;
        check_range("slot_interval_ms", self.slot_interval_ms, 1..=60_000)?;
        check_range(
            "max_block_bytes",
            self.max_block_bytes as u64,
            256..=Self::MAX_BLOCK_BYTES as u64,
        )?;
        check_range("window", self.window, 2..=64)?;
        check_range(
            "deduplication_window_ms",
            self.get_deduplication_window_ms(),
            1_000..=31 * 24 * HOUR_MS,
        )?;
        check_range(
            "permanent_id_quota",
            self.permanent_id_quota.unwrap_or(0),
            0..=MAX_JSON_INTEGER,
        )?;
        (self.settlement.iter()).try_for_each(|settlement| settlement.validate_contents())?;
        check_range("backup_views", self.backup_views.into(), 0..=64)
    }
}
