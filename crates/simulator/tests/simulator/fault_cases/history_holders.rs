//! Validators whose restoration of old blocks is paused do not count as holders of the chain.

use delmora_core::Retirement;
use delmora_simulator::{
    Crash, DiskLoss, Fault, PlannedChange, RetiredBehavior, Scenario, Simulation, ValidatorSet,
    Verdict,
};
use delmora_types::{Slot, ValidatorIndex};

use crate::support::{Steps, configure_validators, start_network};

/// An empty disk skips to a state, and its restoration pauses while its cold store is down.
fn limit_restoration(scenario: Scenario) -> Scenario {
    let mut scenario = configure_validators(scenario, |config| config.max_replayed_slots = 0);
    scenario.parameters.window = 8;
    scenario.parameters.deduplication_window_ms = Some(5_000);
    (scenario.local_budget_bytes, scenario.max_unevicted_bytes) = (Some(0), 1);
    scenario
}

fn count_missing_slots(simulation: &Simulation, validator: ValidatorIndex) -> u64 {
    let status = simulation.get_storage_status(validator);
    status.map_or(0, |status| status.missing_slot_count)
}

pub fn hand_over_to_a_set_without_cold_stores(mut scenario: Scenario) -> Verdict {
    scenario.retired_behavior = RetiredBehavior::Stop;
    let mut simulation = start_network(limit_restoration(scenario).with_changes(4), 40_000)?;
    let joining = ValidatorSet::from(4..8);
    simulation.start_fault(Fault::ColdStoreOutage(joining))?;
    let replacement = PlannedChange::ReplaceValidators {
        added_count: 4,
        removed_count: 4,
    };
    simulation.plan_change(0, replacement);
    simulation.require_planned_changes()?;
    simulation.run_for(10_000)?;
    assert!((joining.iter()).all(|validator| count_missing_slots(&simulation, validator) > 0));
    simulation.require_reconfiguration()
}

#[test]
fn a_validator_retires_only_after_its_successors_have_found_their_damage() -> Verdict {
    let mut scenario = Scenario::new(1, 4).with_changes(1);
    scenario.parameters.window = 8;
    let mut simulation = start_network(scenario, 200_000)?;
    let replacement = PlannedChange::ReplaceValidators {
        added_count: 1,
        removed_count: 1,
    };
    simulation.plan_change(0, replacement);
    simulation.run_until("the new set is scheduled", 300_000, |simulation| {
        let latest = simulation.get_governance().get_latest();
        (latest.get_validators().iter()).any(|validator| validator.index == ValidatorIndex(4))
    })?;
    // Each block keeps an intact copy.
    let validators = ValidatorSet::from(0..4);
    for validator in validators.iter() {
        simulation.damage_archive_unchecked(validator, Slot(10 + u64::from(validator.0)));
    }
    simulation.run_until("a validator retires", 300_000, |simulation| {
        (validators
            .iter()
            .filter_map(|validator| simulation.get_report(validator)))
        .any(|report| report.retirement == Some(Retirement::Complete))
    })?;
    let repaired = (validators.iter())
        .filter(|validator| {
            simulation
                .get_report(*validator)
                .unwrap()
                .retirement
                .is_none()
        })
        .filter_map(|validator| simulation.get_storage_status(validator))
        .filter(|status| status.restored_slot_count > 0);
    // With the joining validator, they are a quorum.
    assert!(repaired.count() >= 2, "a damaged block counts as stored");
    Ok(())
}

#[test]
fn slots_count_as_unverified_before_the_first_step_of_a_pass() -> Verdict {
    let mut scenario = Scenario::new(1, 4).with_changes(2);
    scenario.parameters.window = 8;
    let mut simulation = start_network(scenario, 100_000)?;
    let validator = ValidatorIndex(0);
    let get_slot_count = |simulation: &Simulation| {
        (simulation.get_storage_status(validator)).map(|status| status.unverified_slot_count)
    };
    let is_verified = |simulation: &Simulation| get_slot_count(simulation) == Some(0);
    assert!(is_verified(&simulation));
    // The second change finds the complete pass of the first.
    for _ in 0..2 {
        let addition = PlannedChange::ReplaceValidators {
            added_count: 1,
            removed_count: 0,
        };
        simulation.plan_change(0, addition);
        simulation.run_until("a pass is due", 300_000, |simulation| {
            get_slot_count(simulation) > Some(0)
        })?;
        simulation.run_until("the pass is complete", 10_000, is_verified)?;
    }
    // A start does not know the progress either.
    simulation.run_for(5_000)?;
    simulation.run_with_fault(Fault::Crash(validator.into(), Crash::Kill), 10)?;
    assert!(get_slot_count(&simulation) > Some(0));
    simulation.run_until("the saved pass is loaded", 10_000, is_verified)?;
    Ok(())
}

#[test]
fn a_second_disk_replacement_is_urgent_until_a_quorum_holds_the_chain() -> Verdict {
    let mut simulation = start_network(limit_restoration(Scenario::new(1, 4)), 40_000)?;
    let replaced = ValidatorSet::from(0..2);
    simulation.start_fault(Fault::ColdStoreOutage(replaced))?;
    for (validator, expected) in replaced.iter().zip([(3, false), (2, true)]) {
        simulation.lose_disk(validator, DiskLoss::Wipe)?;
        simulation.wait_for_signing(validator.into(), 60_000)?;
        simulation.run_for(3_000)?;
        assert!(count_missing_slots(&simulation, validator) > 0);
        let report = simulation.get_report(validator).unwrap();
        assert_eq!(
            (report.count_holders(), report.is_restoration_urgent(3)),
            expected
        );
    }
    simulation.require_full_recovery()?;
    simulation.run_until("all four hold the chain", 10_000, |simulation| {
        simulation
            .get_report(ValidatorIndex(0))
            .unwrap()
            .count_holders()
            == 4
    })?;

    // A validator that has evicted nothing still holds the chain when its cold store fails.
    simulation.run_until("all four have evicted a segment", 60_000, |simulation| {
        (simulation.get_all().iter())
            .filter_map(|validator| simulation.get_storage_status(validator))
            .all(|status| status.last_cold_slot > Slot(0))
    })?;

    // No restoration can finish while every copy of the evicted blocks is unreadable.
    simulation.start_fault(Fault::ColdStoreOutage(simulation.get_all()))?;
    simulation.run_with_fault(Fault::Crash(replaced, Crash::Kill), 100)?;
    simulation.run_for(10_000)?;
    let report = simulation.get_report(ValidatorIndex(0)).unwrap();
    assert_eq!(
        (report.count_holders(), report.is_restoration_urgent(3)),
        (0, false)
    );
    Ok(())
}

/// Only the local archive, and not `f + 1` peers, can supply the chain hash of such a gap.
#[test]
fn a_block_that_one_reachable_peer_holds_is_restored() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.local_budget_bytes = None;
    let (mut simulation, damaged) = (start_network(scenario, 40_000)?, ValidatorSet::from(0..2));
    simulation.start_fault(Fault::Crash(ValidatorIndex(2).into(), Crash::Kill))?;
    for repaired_count in 1..=5 {
        let slot = Slot(10 * repaired_count);
        (damaged.iter()).for_each(|validator| simulation.damage_archive(validator, slot));
        simulation.run_until("both restore the block", 20_000, |simulation| {
            (damaged
                .iter()
                .filter_map(|validator| simulation.get_storage_status(validator)))
            .all(|status| status.restored_slot_count == repaired_count)
        })?;
    }
    Ok(())
}

/// KB564. The restoration pauses after each piece, and so needs many evictions.
#[test]
fn a_paused_restoration_does_not_wait_for_the_interval_of_evictions() -> Verdict {
    for seed in 1..=8 {
        let mut simulation = start_network(limit_restoration(Scenario::new(seed, 4)), 40_000)?;
        let validator = ValidatorIndex(0);
        simulation.lose_disk(validator, DiskLoss::Wipe)?;
        simulation.run_until("a state is installed", 20_000, |simulation| {
            count_missing_slots(simulation, validator) > 0
        })?;
        simulation.run_until("the chain is restored", 20_000, |simulation| {
            count_missing_slots(simulation, validator) == 0
        })?;
    }
    Ok(())
}
