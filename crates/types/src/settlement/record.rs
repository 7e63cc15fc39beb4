//! What the settlement agent signs (N3).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::totals::{CurrencyCode, decimal_text};
use crate::{Hash, MemberId, build_signed_message, codec};

/// One new cap.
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
#[serde(deny_unknown_fields)]
pub struct CapSetting {
    /// Without it, the cap is that of all members that have none of their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// The currency.
    pub currency: CurrencyCode,
    /// The highest unsettled net debit, in the minor unit.
    #[serde(with = "decimal_text")]
    #[schema(value_type = String)]
    pub cap_minor: u64,
}

/// The effect of an [`AgentRecord`], from the slot after its block on. In JSON, `type` names the variant.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum AgentAction {
    /// Sets all of `caps` in order, or none.
    SetCaps { caps: Vec<CapSetting> },
    /// Closes the open cycle, which must have this number.
    CloseCycle { cycle: u64 },
    /// Declares the oldest unsettled cycle settled. It must be closed, and have this number.
    Settle { cycle: u64 },
}

/// A numbered action of the settlement agent.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct AgentRecord {
    /// One more than the number of the agent's records that were executed before it.
    pub number: u64,
    /// No block with a later timestamp executes it.
    pub expires_at_ms: u64,
    /// Its effect.
    pub action: AgentAction,
}

impl AgentRecord {
    /// Returns the bytes that the agent signs.
    pub fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message(
            "delmora/v4/agent-record",
            &[&network_id.0, &codec::encode_value(self)],
        )
    }
}
