//! The `[[changes]]` tables of a scenario, and the validators that they replace.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::selector::iter_spread_indexes;
use super::{Count, Scenario, ScheduledFault, TimeSpan};
use crate::regions::get_local_region;

/// The index of each retiring validator, by that of its successor.
pub type Replacements = BTreeMap<usize, usize>;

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

impl Scenario {
    /// Returns the number of members in the genesis.
    pub fn get_member_count(&self) -> u32 {
        let revokes_key = self
            .changes
            .iter()
            .any(|change| change.operation == PlannedOperation::RevokeKey);
        self.load.get_member_count() + u32::from(revokes_key)
    }

    /// Returns the validators that no fault of `schedule` disables, evenly spread.
    pub(crate) fn list_live_validators(&self, schedule: &[ScheduledFault]) -> Vec<usize> {
        let disabling = schedule.iter().filter(|fault| fault.effect.is_disabling());
        let faulty: BTreeSet<_> = disabling.flat_map(|fault| &fault.validators).collect();
        iter_spread_indexes(self.validators)
            .filter(|index| !faulty.contains(index))
            .collect()
    }

    /// Chooses each retiring validator from the region of its successor's index, where possible.
    pub fn list_replacements(&self) -> Result<Replacements> {
        let mut counts = self
            .changes
            .iter()
            .filter_map(|change| match change.operation {
                PlannedOperation::ReplaceValidators(count) => Some(count),
                _ => None,
            });
        let Some(count) = counts.next() else {
            return Ok(Replacements::new());
        };
        ensure!(
            counts.next().is_none(),
            "only one of changes may have replace_validators"
        );
        let mut candidates = self.list_live_validators(&self.build_fault_schedule()?);
        let count = count.resolve_count(self.validators);
        ensure!(
            (1..=candidates.len()).contains(&count),
            "replace_validators is {count}, expected 1 to {}, the number of validators without a fault",
            candidates.len()
        );
        let choose_retiring = |successor: usize| {
            let position = candidates
                .iter()
                .position(|index| get_local_region(*index) == get_local_region(successor));
            (successor, candidates.remove(position.unwrap_or(0)))
        };
        Ok((self.validators..)
            .take(count)
            .map(choose_retiring)
            .collect())
    }
}
