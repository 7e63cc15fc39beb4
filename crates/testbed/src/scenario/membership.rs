//! The members and validators that a scenario's changes and faults add, retire and disable.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use delmora_types::Configuration;

use super::change::PlannedOperation;
use super::definition::Scenario;
use super::fault::ScheduledFault;
use super::selector::iter_spread_indexes;
use crate::regions::get_local_region;

/// The index of each retiring validator, by that of its successor.
pub type Replacements = BTreeMap<usize, usize>;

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

    /// Returns each set of validators that serve no bank at one time while the others are a quorum.
    pub fn list_fault_sets(&self, schedule: &[ScheduledFault]) -> Vec<BTreeSet<usize>> {
        let times_ms = schedule
            .iter()
            .flat_map(|fault| [Some(fault.start_ms), fault.end_ms])
            .flatten();
        let sets = times_ms.map(|time_ms| {
            let is_active = |fault: &&ScheduledFault| {
                fault.effect.is_disabling()
                    && (fault.start_ms..fault.end_ms.unwrap_or(u64::MAX)).contains(&time_ms)
            };
            BTreeSet::from_iter(
                schedule
                    .iter()
                    .filter(is_active)
                    .flat_map(|fault| fault.validators.iter().copied()),
            )
        });
        let max_faults = Configuration::compute_max_faults(self.validators);
        let retiring =
            BTreeSet::from_iter(self.list_replacements().unwrap_or_default().into_values());
        let sets = sets
            .filter(|set| set.len() <= max_faults)
            .chain([BTreeSet::new()]);
        Vec::from_iter(BTreeSet::from_iter(sets.map(|set| &set | &retiring)))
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
