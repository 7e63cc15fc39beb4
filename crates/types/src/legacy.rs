//! How the protocol versions differ. Validators run versions 3 and 4, but sync from the genesis and
//! audits execute the slots of every version again.

use crate::error::ensure;
use crate::governance::{GovernanceRecord, Operation};
use crate::{Configuration, Result, Slot, ValidatorIndex};

/// The rules of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProtocolVersion {
    /// A fixed configuration, a rotation of leaders, and ids that are never forgotten.
    V1,
    /// Adds execution summaries, statements, governance and the deduplication window.
    V2,
    /// Adds salts, the expiry of changes, and leaders that span the regions.
    V3,
    /// Adds dated and permanent ids, markers, quotas, and the list of revoked keys.
    V4,
}

impl ProtocolVersion {
    /// Returns the rules of version `number`. A later version than 4 can be scheduled, but this
    /// release signs none of its slots.
    pub fn from_number(number: u32) -> Self {
        match number {
            ..=1 => Self::V1,
            2 => Self::V2,
            3 => Self::V3,
            4.. => Self::V4,
        }
    }

    /// Returns whether a slot has an [`crate::ExecutionSummary`], statements and elected leaders.
    pub fn has_execution_summary(self) -> bool {
        self >= Self::V2
    }

    /// Returns whether commitments are salted.
    pub fn has_salts(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a change has an expiry.
    pub fn has_change_expiry(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a slot's leaders span all regions, so that fewer outages hit them all.
    pub(crate) fn has_spanning_leaders(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a cancellation without a key generation fails, instead of using its number.
    pub(crate) fn checks_cancellations(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a zero coin key or share discards all the records of its slot.
    pub(crate) fn discards_records_on_zero_key(self) -> bool {
        self < Self::V3
    }

    /// Returns whether ids are dated or permanent, with markers and limits (I1 to I4).
    pub fn has_permanent_ids(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether execution refuses a member key that a change has revoked.
    pub(crate) fn has_revoked_keys(self) -> bool {
        self >= Self::V4
    }

    /// Returns the distance from the slot that executes a change to its first slot (G3). The change
    /// from version 1 alters only execution, and its own slot must commit to it.
    pub(crate) fn get_change_delay(self, window: u64) -> u64 {
        match self {
            Self::V1 => 0,
            _ => window + 1,
        }
    }

    /// In version 1, the upgrade is the only record of its slot, because it takes effect at once.
    pub(crate) fn check_record(self, record: &GovernanceRecord, change_count: u64) -> Result<()> {
        self.require_upgrade(matches!(record, GovernanceRecord::Change { .. }) && change_count == 0)
    }

    /// In version 1, a change consists of the upgrade.
    pub(crate) fn check_operations(self, operations: &[Operation]) -> Result<()> {
        self.require_upgrade(matches!(operations, [Operation::SetProtocolVersion { .. }]))
    }

    fn require_upgrade(self, is_upgrade: bool) -> Result<()> {
        ensure!(
            self > Self::V1 || is_upgrade,
            "record",
            "protocol version 1 accepts only the change to version 2"
        );
        Ok(())
    }
}

/// Protocol version 1: a fixed rotation over which each region's validators are spread evenly.
pub(crate) fn rotate_leaders(
    configuration: &Configuration,
    slot: Slot,
    view_count: usize,
) -> Vec<ValidatorIndex> {
    let (regions, mut order) = (configuration.list_regions(), Vec::new());
    for (region, members) in regions.iter().enumerate() {
        for (index, validator) in members.iter().enumerate() {
            let phase = (index * regions.len() + region) as u64 * (1 << 32) / members.len() as u64;
            order.push((phase, *validator));
        }
    }
    order.sort_unstable();
    let rotation = order.iter().map(|(_, validator)| *validator).cycle();
    rotation
        .skip((slot.0 % order.len() as u64) as usize)
        .take(view_count)
        .collect()
}
