//! How the protocol versions differ. Validators run versions 3 and 4, but sync from the genesis and
//! audits execute the slots of every version again.

use crate::error::ensure;
use crate::{Parameters, Result};

/// The rules of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProtocolVersion {
    /// A fixed configuration, a rotation of leaders, and ids that are never forgotten.
    V1,
    /// Adds execution summaries, statements, governance and the deduplication window.
    V2,
    /// Adds salts, the expiry of changes, and leaders that span the regions.
    V3,
    /// Adds dated and permanent ids, markers, quotas, settlement, and the list of revoked keys.
    V4,
}

/// Selects two rules of version 4 in the slots from the execution of the switch until it is in
/// force: skipped leaders keep their turns (S6), and a validator can undo a change of its address
/// (G1). Every other rule is that of the version in force, and so must every new rule be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwitchRules {
    /// They apply at once. Validators execute by this.
    Scheduled,
    /// They apply once version 4 is in force, as in release 0.4.0. Only stored blocks have this.
    InForce,
}

impl SwitchRules {
    /// Returns the version whose rules apply in a slot of version `in_force`.
    pub(crate) fn select_version(
        self,
        in_force: ProtocolVersion,
        scheduled: ProtocolVersion,
    ) -> ProtocolVersion {
        match self {
            Self::Scheduled => scheduled,
            Self::InForce => in_force,
        }
    }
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

    /// Returns whether only a sample of the validators proposes in the first coin views (C7).
    pub fn has_sampled_views(self) -> bool {
        self >= Self::V3
    }

    /// Returns whether a leader reserves a view in its WAL before the slot is active (V7).
    pub fn has_reservations(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether execution votes are gathered up to a quorum, instead of `f + 1`.
    pub fn has_execution_quorum(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a change can require a fault margin of its validator set.
    pub fn has_fault_margins(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether validators rank the regions by their reports (S9).
    pub fn has_leader_reports(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a leader that was skipped before its slot started keeps its turns (S6).
    pub(crate) fn keeps_skipped_leaders(self) -> bool {
        self >= Self::V4
    }

    /// Returns whether a validator can change its address a second time, to undo a wrong one (G1).
    pub(crate) fn has_address_undo(self) -> bool {
        self >= Self::V4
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

    /// Returns whether a network can have caps and cycles (N1 to N4).
    pub fn has_settlement(self) -> bool {
        self >= Self::V4
    }

    /// Requires that `max_block_bytes` is within this version's limit.
    pub(crate) fn check_block_limit(self, parameters: &Parameters) -> Result<()> {
        const MAX_BYTES_BEFORE_V4: usize = 16_000_000;
        let byte_count = parameters.max_block_bytes;
        ensure!(
            self >= Self::V4 || byte_count <= MAX_BYTES_BEFORE_V4,
            "max_block_bytes",
            "{byte_count} exceeds {MAX_BYTES_BEFORE_V4}, which needs protocol version 4 in force"
        );
        Ok(())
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
}
