//! Derives from a scenario how each validator's process is started.

use anyhow::Result;
use delmora_types::print_diagnostic;

use crate::network::{Confinement, Confinements, CoreAssignment, affinity};
use crate::scenario::{Effect, Scenario, ScheduledFault};

/// The cores of a validator in the reference setting.
const REFERENCE_CORE_COUNT: usize = 2;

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
    let mut shared_cores = cores.iter().copied().cycle();
    let limited_count = if count > 0 {
        count
    } else {
        REFERENCE_CORE_COUNT
    };
    let build_confinement = |&validator: &usize| {
        let has_fault = |is_selected: fn(Effect) -> bool| {
            (schedule.iter())
                .any(|fault| is_selected(fault.effect) && fault.validators.contains(&validator))
        };
        // A share of each core limits the total only together with the number of cores.
        let take_shared_cores = || {
            has_fault(|effect| matches!(effect, Effect::CpuPercent(_)))
                .then(|| shared_cores.by_ref().take(limited_count).collect())
        };
        let confinement = Confinement {
            cores: validator_cores.next().or_else(take_shared_cores),
            has_sync_delay: has_fault(|effect| matches!(effect, Effect::SyncDelayMs(_))),
        };
        (validator, confinement)
    };
    Ok(validators.iter().map(build_confinement).collect())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_validators_with_a_cpu_limit_are_pinned_by_default() {
        let scenario = Scenario::load_by_name("uneven").unwrap();
        let schedule = scenario.build_fault_schedule().unwrap();
        let confinements = confine_validators(&scenario, &schedule, &Vec::from_iter(0..100));
        for (validator, confinement) in confinements.unwrap() {
            let expected = schedule[0].validators.contains(&validator).then_some(2);
            assert_eq!(confinement.cores.map(|cores| cores.len()), expected);
        }
    }
}
