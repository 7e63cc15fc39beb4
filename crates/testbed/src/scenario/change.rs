//! The `[[changes]]` tables of a scenario.

use serde::Deserialize;

use super::fault::TimeSpan;
use super::selector::Count;

/// What a change does.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlannedOperation {
    /// Adds this many members.
    AddMembers(u32),
    /// Replaces the key of the last member of the genesis, which is outside the load.
    RevokeKey,
    /// Replaces this many validators that no fault affects.
    ReplaceValidators(Count),
}

/// One `[[changes]]` table.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedChange {
    /// When it is submitted, after the warm-up. It also waits until the previous table's is executed.
    pub at: TimeSpan,
    /// What it does.
    pub operation: PlannedOperation,
}
