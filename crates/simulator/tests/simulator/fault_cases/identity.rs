//! Protocol version 4: renewals, cancellations and migrations under tiny limits and a short window,
//! through the switch, halts and lost disks.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, Invariant, Misbehavior, PlannedChange, Simulation, Verdict,
};
use delmora_storage::IndexOptions;
use delmora_types::mutation::{ENABLED_MUTATION, WindowMutation};
use delmora_types::{Assertion, Outcome, Slot, ValidatorIndex};

use crate::support::{Steps, create_scenario, start_network};

const WINDOW_MS: u64 = 4_000;

fn set_limits(simulation: &mut Simulation, quota: u64, import_allowance: u64) -> Verdict {
    simulation.plan_change(
        0,
        PlannedChange::SetIdLimits {
            quota,
            import_allowance,
        },
    );
    simulation.require_planned_changes()
}

fn run_attack(run_index: u64) -> Verdict<Simulation> {
    let mut scenario = create_scenario().with_changes(0);
    scenario.seed = scenario.seed.wrapping_add(run_index);
    scenario.parameters.deduplication_window_ms = Some(WINDOW_MS);
    (scenario.parameters.window, scenario.protocol_version) = (4, 3);
    scenario.index_options = IndexOptions::SMALL;
    (scenario.attacks_window, scenario.attacks_identity) = (true, true);
    scenario.misbehaviors = vec![(ValidatorIndex(2), Misbehavior::WindowReplayer)];
    let mut simulation = start_network(scenario, 5 * WINDOW_MS)?;
    let claim = simulation.submit_stale_dated_id(ValidatorIndex(1));
    simulation.run_for(WINDOW_MS / 2)?;
    // Without load, no import precedes the first allowance.
    simulation.set_load_running(false);
    simulation.plan_change(0, PlannedChange::RaiseProtocolVersion);
    set_limits(&mut simulation, 16, 60)?;
    // The load's first markers complete the migrations, often before it has asked for such an absence.
    simulation.run_for(2 * WINDOW_MS)?;
    simulation.request_attestations(ValidatorIndex(1), Assertion::Absences(vec![claim]));
    simulation.run_for(WINDOW_MS / 4)?;
    simulation.set_load_running(true);
    for (loss, quota) in [(DiskLoss::Wipe, 400), (DiskLoss::Rollback, 4_000)] {
        simulation.create_backup(ValidatorIndex(0));
        simulation.run_for(8 * WINDOW_MS)?;
        set_limits(&mut simulation, quota, 1_000_000)?;
        simulation.run_with_fault(
            Fault::Crash(simulation.get_all(), Crash::PowerLoss),
            3 * WINDOW_MS,
        )?;
        simulation.run_for(8 * WINDOW_MS)?;
        simulation.lose_disk(ValidatorIndex(0), loss)?;
        simulation.wait_for_signing(ValidatorIndex(0).into(), 20_000)?;
    }
    simulation.require_full_recovery()?;
    Ok(simulation)
}

#[test]
fn no_id_is_used_twice_across_the_switch() -> Verdict {
    use Outcome::*;
    (1..3).try_for_each(|run_index| run_attack(run_index).map(drop))?;
    let simulation = run_attack(0)?;
    let first_slot = simulation.get_governance().get_latest().get_first_slot();
    let blocks = (first_slot.0..).map_while(|slot| simulation.get_block(Slot(slot)));
    let results = Vec::from_iter(blocks.flat_map(|block| block.iter_outcomes()));
    let payment_outcomes = [
        Applied, Duplicate, Conflict, Expired, Early, OverQuota, Unmigrated,
    ];
    let marker_results = [
        ("#CA", Marked),
        ("#CA", Conflict),
        ("#IM", Marked),
        ("#IM", OverQuota),
        ("#MI", Marked),
    ];
    for expected in payment_outcomes
        .map(|outcome| ("EUR", outcome))
        .into_iter()
        .chain(marker_results)
    {
        let mut found = results
            .iter()
            .map(|(transfer, outcome)| (transfer.get_currency(), *outcome));
        assert!(found.any(|result| result == expected), "{expected:?}");
    }
    assert!(simulation.has_agreed_post_dated_times());
    for event in [Event::AssertionAttested, Event::StateInstalled] {
        assert!(simulation.get_event_count(event) > 0, "{event:?}");
    }
    Ok(())
}

#[test]
fn removing_any_rule_of_version_4_violates_the_model() {
    use WindowMutation::*;
    assert_eq!(run_attack(0).err(), None);
    let mutations = [
        IgnoreIdRange,
        ForgetPermanentId,
        AcceptUnmigrated,
        IgnoreQuota,
        ReserveNothingForMarkers,
        IgnoreImportAllowance,
        ImportAfterMigration,
        AttestUnmigratedId,
    ];
    let is_undetected = |mutation: &WindowMutation| {
        ENABLED_MUTATION.set(Some(*mutation));
        let violation = run_attack(0).err();
        ENABLED_MUTATION.set(None);
        violation.is_none_or(|violation| violation.invariant != Invariant::ExactlyOnce)
    };
    assert_eq!(
        Vec::from_iter(mutations.into_iter().filter(is_undetected)),
        []
    );
}
