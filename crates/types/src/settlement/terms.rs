//! The terms of settlement that the genesis and changes set.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::MAX_CURRENCY_COUNT;
use super::totals::{CurrencyCode, decimal_text};
use crate::error::{check_range, ensure};
use crate::{Hash, PublicKey, Result, codec};

/// Cycles close at the Unix times `offset_ms + k * interval_ms` (N4).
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
pub struct CycleSchedule {
    /// 1 second to 31 days.
    pub interval_ms: u64,
    /// Below `interval_ms`.
    pub offset_ms: u64,
}

impl CycleSchedule {
    /// Checks both fields against their ranges.
    pub fn validate_ranges(&self) -> Result<()> {
        check_range("interval_ms", self.interval_ms, 1_000..=31 * 86_400_000)?;
        check_range("offset_ms", self.offset_ms, 0..=self.interval_ms - 1)
    }

    /// Returns the first scheduled time after `time_ms`.
    pub fn compute_next_time_ms(&self, time_ms: u64) -> u64 {
        match time_ms.checked_sub(self.offset_ms) {
            Some(elapsed_ms) => {
                time_ms.saturating_add(self.interval_ms - elapsed_ms % self.interval_ms)
            }
            None => self.offset_ms,
        }
    }
}

/// What only a quorum of the operators can change.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct SettlementTerms {
    /// The key that signs the settlement agent's records.
    pub agent_public_key: Option<PublicKey>,
    /// Whether a payment over its debtor's cap is refused.
    pub are_caps_enforced: bool,
    /// Without it, only the agent closes cycles.
    pub schedule: Option<CycleSchedule>,
}

/// Every member's first cap in one currency.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct InitialCap {
    /// The currency.
    pub currency: CurrencyCode,
    /// The cap in its minor unit.
    #[serde(with = "decimal_text")]
    #[schema(value_type = String)]
    pub cap_minor: u64,
}

/// The settlement state of a genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InitialSettlement {
    /// They name an agent.
    pub terms: SettlementTerms,
    /// In ascending order of currency.
    pub caps: Vec<InitialCap>,
}

impl InitialSettlement {
    /// Returns the state in which `caps`, if there are any, are enforced.
    pub fn new(agent_public_key: PublicKey, mut caps: Vec<InitialCap>) -> Self {
        caps.sort_by_key(|cap| cap.currency);
        Self {
            terms: SettlementTerms {
                agent_public_key: Some(agent_public_key),
                are_caps_enforced: !caps.is_empty(),
                schedule: None,
            },
            caps,
        }
    }

    pub(crate) fn validate_contents(&self) -> Result<()> {
        let key = self.terms.agent_public_key;
        ensure!(key.is_some(), "agent_public_key", "it is missing");
        key.iter().try_for_each(PublicKey::validate_point)?;
        (self.terms.schedule.iter()).try_for_each(CycleSchedule::validate_ranges)?;
        let currency_count = self.caps.len() as u64;
        check_range(
            "currency count",
            currency_count,
            0..=MAX_CURRENCY_COUNT as u64,
        )?;
        for pair in self.caps.windows(2) {
            let (previous, currency) = (pair[0].currency, pair[1].currency);
            ensure!(
                previous < currency,
                "caps",
                "{currency} follows {previous}; expected each currency once, in ascending order"
            );
        }
        Ok(())
    }

    /// Returns what `network_id` covers.
    pub(crate) fn compute_hash(&self) -> Hash {
        Hash::compute_in_domain(
            "delmora/v4/initial-settlement",
            &[&codec::encode_value(self)],
        )
    }
}
