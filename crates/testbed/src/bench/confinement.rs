//! Derives from a scenario how each validator's process is started.

use anyhow::Result;
use delmora_types::print_diagnostic;

use crate::network::{Confinement, Confinements, CoreAssignment, affinity};
use crate::scenario::{Effect, Scenario, ScheduledFault};

/// Returns the confinement of each of this machine's `validators`. If they get cores of their own,
/// it moves this process to the remaining ones.
pub(super) fn confine_validators(
    scenario: &Scenario,
    schedule: &[ScheduledFault],
    validators: &[usize],
) -> Result<Confinements> {
    let (count, cores) = (
        scenario.cores_per_validator,
        affinity::list_allowed_cores()?,
    );
    let mut validator_cores = Vec::new();
    if count > 0 {
        match CoreAssignment::divide_cores(&cores, validators.len(), count) {
            Some(assignment) => {
                print_diagnostic!(
                    "each validator has {count} cores, and the testbed {}",
                    assignment.load.len()
                );
                affinity::pin_own_process(&assignment.load)?;
                validator_cores = assignment.validators;
            }
            None => print_diagnostic!(
                "NOT PINNED: {} validators with cores_per_validator = {count} leave none of this \
                 process's {} cores for the testbed, so all share them",
                validators.len(),
                cores.len()
            ),
        }
    }
    let mut validator_cores = validator_cores.into_iter();
    let build_confinement = |&validator: &usize| {
        let confinement = Confinement {
            cores: validator_cores.next(),
            has_sync_delay: schedule.iter().any(|fault| {
                matches!(fault.effect, Effect::SyncDelayMs(_))
                    && fault.validators.contains(&validator)
            }),
        };
        (validator, confinement)
    };
    Ok(validators.iter().map(build_confinement).collect())
}
